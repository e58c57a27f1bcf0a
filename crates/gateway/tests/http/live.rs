//! Long-poll and SSE.

use std::time::Duration;

use futures::future::join_all;
use tailwater_gateway::GatewayConfig;
use tailwater_types::Unavailability;

use crate::client::{CLOSED, EVENT_SOURCE, TEXT};
use crate::server::{ReadLimits, run_test, run_test_with_config, wait_until};

#[test]
fn answer_long_poll_on_append_closure_and_deletion() {
    run_test(async |server| {
        let (client, metrics) = (server.create_http1_client(), server.gateway.get_metrics());
        let poll_during = async |name: &str, method, headers, body| {
            let target = format!("{name}?offset=1&live=long-poll");
            client.create_stream(name, &[TEXT], "a").await;
            let write = async {
                wait_until(|| metrics.budgets.get_tail_count() == 1).await;
                client.send(method, name, headers, body).await
            };
            tokio::join!(client.send_get(&target), write).0
        };
        let appended = poll_during("a", "POST", &[TEXT], "bc").await;
        assert!(appended.get_header("stream-cursor").is_some());
        assert_eq!((appended.get_next_offset(), appended.read_body().await), (3, "bc".into()));
        let closed = poll_during("b", "POST", &[CLOSED], "").await;
        assert_eq!((closed.get_status(), closed.get_header("stream-closed")), (204, Some("true")));
        poll_during("c", "DELETE", &[], "").await.assert_problem(404, "stream_not_found").await;
    });
}

#[test]
fn answer_long_poll_with_410_on_soft_deletion() {
    run_test(async |server| {
        let (client, metrics) = (server.create_http1_client(), server.gateway.get_metrics());
        client.create_stream("s", &[TEXT], "a").await;
        client.create_stream("fork", &[("stream-forked-from", "/v1/stream/s")], "").await;
        let delete = async {
            wait_until(|| metrics.budgets.get_tail_count() == 1).await;
            // Replies keep their order, so the tail is open after this one.
            client.send_get("s").await;
            client.send("DELETE", "s", &[], "").await
        };
        let response = tokio::join!(client.send_get("s?offset=1&live=long-poll"), delete).0;
        response.assert_problem(410, "stream_soft_deleted").await;
    });
}

#[test]
fn time_out_long_poll_with_advanced_cursor() {
    let config = GatewayConfig { long_poll_timeout: Duration::from_millis(20), ..GatewayConfig::default() };
    run_test_with_config(config, async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "a").await;
        let reply = client.send_get("s?offset=now&live=long-poll&cursor=900000000").await;
        assert_eq!((reply.get_status(), reply.get_next_offset()), (204, 1));
        assert!(reply.get_header("stream-cursor").unwrap().parse::<u64>().unwrap() > 900_000_000);
    });
}

#[test]
fn end_long_poll_after_heartbeat_seconds() {
    let config = GatewayConfig { long_poll_timeout: Duration::from_secs(3600), ..GatewayConfig::default() };
    run_test_with_config(config, async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "a").await;
        let reply = client.send_get("s?offset=now&live=long-poll&heartbeat=1").await;
        assert_eq!((reply.get_status(), reply.get_next_offset()), (204, 1));
    });
}

#[test]
fn deliver_exact_text_and_resume_from_last_event_id() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "Hello").await;
        let mut tail = client.send_get("s?offset=-1&live=sse").await;
        assert_eq!(tail.read_frame().await, ("Hello".into(), 5));
        client.append_bytes("s", &[TEXT], b" w\xe2\x82").await;
        assert_eq!(tail.read_frame().await, (" w".into(), 7));
        client.append_bytes("s", &[TEXT], b"\xac").await;
        let event = tail.read_event().await.unwrap();
        let (lines, event_id) = event.split_once("\nid:").unwrap();
        assert_eq!(lines, "event: data\ndata:€");

        client.append_bytes("s", &[TEXT, CLOSED], "!").await;
        let mut resumed =
            client.send("GET", "s?offset=-1&live=sse", &[("last-event-id", event_id)], "").await;
        assert_eq!(resumed.read_event_data("data").await, "!");
        assert_eq!(resumed.read_control().await["streamClosed"], true);
        assert_eq!(resumed.read_event().await, None);
    });
}

#[test]
fn switch_to_base64_after_invalid_text() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], b"a\xe2").await;
        let mut tail = client.send_get("s?offset=0&live=sse").await;
        assert_eq!(tail.read_frame().await, ("a".into(), 1));
        client.append_bytes("s", &[TEXT], "b").await;
        assert_eq!(tail.read_event().await, None);

        let mut resumed = client.send_get("s?offset=1&live=sse").await;
        assert_eq!(resumed.get_header("stream-sse-data-encoding"), Some("base64"));
        assert_eq!(resumed.read_frame().await, ("4mI=".into(), 3));
        let mut requested = client.send_get("s?offset=2&live=sse&encoding=base64").await;
        assert_eq!(requested.read_frame().await, ("Yg==".into(), 3));
    });
}

#[test]
fn send_heartbeats_and_rotate() {
    let heartbeat_config =
        GatewayConfig { sse_heartbeat_interval: Duration::from_millis(10), ..GatewayConfig::default() };
    let rotation_config =
        GatewayConfig { sse_rotation_interval: Some(Duration::from_millis(10)), ..GatewayConfig::default() };
    for (config, expected_event) in [(heartbeat_config, Some(":")), (rotation_config, None)] {
        run_test_with_config(config, async |server| {
            let client = server.create_http1_client();
            client.create_stream("s", &[TEXT], "").await;
            let start_time = std::time::Instant::now();
            let mut tail = client.send_get("s?offset=now&live=sse").await;
            assert_eq!(tail.read_control().await["upToDate"], true);
            assert_eq!(tail.read_event().await.as_deref(), expected_event);
            // The official client stops after three responses that end within their first second.
            assert!(expected_event.is_some() || start_time.elapsed() >= Duration::from_secs(1));
        });
    }
}

#[test]
fn serve_thousands_of_tails_on_one_http2_connection_and_drain() {
    run_test(async |server| {
        let (client, metrics) = (server.create_http2_client().await, server.gateway.get_metrics());
        client.create_stream("s", &[TEXT], "a").await;
        let mut tails = join_all((0..2500).map(|_| client.send_get("s?offset=0&live=sse"))).await;
        client.append_bytes("s", &[TEXT], "b").await;
        for tail in &mut tails {
            assert_eq!(
                [tail.read_frame().await, tail.read_frame().await],
                [("a".into(), 1), ("b".into(), 2)]
            );
        }
        tails.truncate(500);
        wait_until(|| metrics.budgets.get_tail_count() == 500).await;
        server.gateway.begin_drain();
        for tail in &mut tails {
            assert_eq!(tail.read_event().await, None);
        }
        wait_until(|| metrics.open_connections.get_value() == 0).await;
    });
}

#[test]
fn deliver_long_backlog_and_later_append_despite_short_or_refused_pages() {
    run_test(async |server| {
        let (client, metrics) = (server.create_http2_client().await, server.gateway.get_metrics());
        let mut content: String = (0..600_000).map(|number| format!("{number:09}€")).collect();
        client.create_stream("s", &[TEXT], &content).await;
        for (max_page_bytes, is_refused) in [(None, false), (Some(300_001), false), (None, true)] {
            server.read_limits.set(ReadLimits { max_page_bytes, max_concurrent_count: None });
            let mut tail = client.send_get("s?offset=-1&live=sse").await;
            // More than one page shows that the backlog is read ahead.
            wait_until(|| metrics.budgets.get_response_bytes() > 1 << 20).await;
            server.refusal.set(is_refused.then_some(Unavailability::Overloaded));
            let mut received = String::new();
            let receive_events = async {
                while received.len() <= content.len() {
                    let (text, offset) = tail.read_frame().await;
                    received += &text;
                    assert_eq!(offset, received.len() as u64);
                }
            };
            let append_after_backlog = async {
                wait_until(|| metrics.budgets.get_response_bytes() == 0).await;
                server.refusal.set(None);
                client.append_bytes("s", &[TEXT], "!").await;
            };
            tokio::join!(receive_events, append_after_backlog);
            content.push('!');
            assert!(received == content, "page limit {max_page_bytes:?}, refusal {is_refused}");
        }
    });
}

#[test]
fn let_event_source_reconnect_after_retryable_error() {
    run_test(async |server| {
        let client = server.create_http1_client();
        let connect = async || client.send("GET", "s?offset=-1&live=sse", &EVENT_SOURCE, "").await;
        connect().await.assert_problem(404, "stream_not_found").await;
        client.create_stream("s", &[TEXT], "a").await;
        server.refusal.set(Some(tailwater_types::Unavailability::StorageUnavailable));
        client.send_get("s?offset=-1&live=sse").await.assert_problem(503, "storage_unavailable").await;
        let reply = connect().await;
        assert_eq!((reply.get_status(), reply.get_header("content-type")), (200, Some("text/event-stream")));
        let body = reply.read_body().await;
        assert!(body.starts_with(b"retry:1000\n:{\"code\":\"storage_unavailable\""), "{body:?}");
        assert!(!body.ends_with(b"\n\n"), "an empty event can reset Last-Event-ID");
        server.refusal.set(None);
        assert_eq!(connect().await.read_frame().await, ("a".into(), 1));
    });
}

#[test]
fn keep_sending_text_to_event_source_after_invalid_text() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], b"a\xf0\x9f").await;
        let mut tail = client.send("GET", "s?offset=0&live=sse", &EVENT_SOURCE, "").await;
        assert_eq!(tail.read_frame().await, ("a".into(), 1));
        assert!(tail.read_event().await.unwrap().starts_with("retry:"));
        client.append_bytes("s", &[TEXT], "b").await;
        let mut resumed = client.send("GET", "s?offset=1&live=sse", &EVENT_SOURCE, "").await;
        assert_eq!(resumed.get_header("stream-sse-data-encoding"), None);
        for tail in [&mut tail, &mut resumed] {
            assert_eq!(tail.read_frame().await, ("\u{fffd}b".into(), 4));
        }
    });
}

#[test]
fn give_event_source_a_short_retry_delay_only_while_it_gets_bytes() {
    run_test(async |server| {
        let client = server.create_memory_client();
        client.create_stream("s", &[TEXT], "").await;
        tokio::time::pause();
        let mut tail = client.send("GET", "s?offset=0&live=sse&heartbeat=1", &EVENT_SOURCE, "").await;
        // Returns whether the next delay is short, and the number of heartbeats before it.
        let mut read_delay = async || {
            let mut heartbeat_count = 0;
            loop {
                let event = tail.read_event().await.unwrap();
                heartbeat_count += usize::from(event == ":");
                if let Some(delay_ms) = event.strip_prefix("retry:").map(|text| text.parse().unwrap()) {
                    assert!((250..3000).contains(&delay_ms), "{event}");
                    return (delay_ms < 500, heartbeat_count);
                }
            }
        };
        assert_eq!(read_delay().await, (false, 0));
        client.append_bytes("s", &[TEXT], "a").await;
        assert_eq!(read_delay().await, (true, 0));
        assert!(matches!(read_delay().await, (false, 10..=11)));
        client.append_bytes("s", &[TEXT], "b").await;
        assert_eq!(read_delay().await, (true, 0));
        client.append_bytes("s", &[TEXT, CLOSED], "c").await;
        assert_eq!(read_delay().await, (false, 0));
    });
}

#[test]
fn send_heartbeats_at_the_requested_interval() {
    let config =
        GatewayConfig { sse_heartbeat_interval: Duration::from_secs(3600), ..GatewayConfig::default() };
    run_test_with_config(config, async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "").await;
        client.send_get("s?offset=now&live=sse&heartbeat=0").await.assert_problem(400, "invalid_query").await;
        let mut tail = client.send_get("s?offset=now&live=sse&heartbeat=1").await;
        assert_eq!(tail.get_header("stream-heartbeat-interval"), Some("1"));
        tail.read_control().await;
        assert_eq!(tail.read_event().await.as_deref(), Some(":"));
    });
}

#[test]
fn keep_each_response_on_its_request_when_the_table_shrinks_after_a_burst() {
    run_test(async |server| {
        let (client, metrics) = (server.create_http2_client().await, server.gateway.get_metrics());
        let names: Vec<_> = (0..20).map(|index| format!("s{index}")).collect();
        client.create_stream("burst", &[TEXT], "").await;
        let burst = join_all((0..2000).map(|_| client.send_get("burst?offset=0&live=sse"))).await;
        let mut tails = Vec::new();
        for name in &names {
            client.create_stream(name, &[TEXT], "").await;
            tails.push(client.send_get(&format!("{name}?offset=0&live=sse")).await);
        }
        client.append_bytes("burst", &[CLOSED], "").await;
        join_all(burst.into_iter().map(|reply| reply.read_body())).await;
        assert_eq!(metrics.budgets.get_tail_count(), names.len());
        for (name, mut tail) in names.iter().zip(tails) {
            client.append_bytes(name, &[TEXT], name).await;
            tail.read_control().await;
            assert_eq!(tail.read_frame().await.0, *name);
        }
    });
}
