//! Oversized, aborted and slow requests.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tailwater_gateway::GatewayConfig;
use tailwater_http::frame;
use tailwater_types::limits::MAX_APPEND_BYTES;
use tailwater_types::{ReadRequest, ReadStart, Request, StreamCommand, StreamName};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{pause, sleep};

use crate::client::{Reply, TEXT, read_until_closed};
use crate::server::{TestServer, run_test, run_test_with_config, wait_until};

const APPEND_HEAD: &str =
    "POST /v1/stream/s HTTP/1.1\r\nhost: test\r\ncontent-type: text/plain\r\nconnection: close\r\n";

fn build_short_timeout_config() -> GatewayConfig {
    GatewayConfig { client_timeout: Duration::from_millis(500), ..GatewayConfig::default() }
}

#[test]
fn refuse_oversized_body_and_head() {
    run_test(async |server| {
        let body = "x".repeat(MAX_APPEND_BYTES + 1);
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "").await;
        for client in [&client, &server.create_http2_client().await] {
            client.send("POST", "s", &[TEXT], &body).await.assert_problem(413, "body_too_large").await;
        }
        let chunked = [TEXT, ("transfer-encoding", "chunked")];
        client.send("POST", "s", &chunked, &body).await.assert_problem(413, "body_too_large").await;

        let announced = format!("{APPEND_HEAD}expect: 100-continue\r\ncontent-length: 99999999999\r\n\r\n");
        assert!(read_until_closed(server.send_raw(announced).await).await.starts_with("HTTP/1.1 413"));
        let long_head = format!("{APPEND_HEAD}x: {}", &body[..64 << 10]);
        assert!(read_until_closed(server.send_raw(long_head).await).await.starts_with("HTTP/1.1 431"));
        assert_eq!(client.send_get("s").await.get_next_offset(), 0);
    });
}

#[test]
fn store_nothing_from_aborted_uploads() {
    run_test(async |server| {
        let (client, metrics) = (server.create_http1_client(), server.gateway.get_metrics());
        client.create_stream("s", &[TEXT], "").await;
        let wait_for_buffered =
            async |is_held| wait_until(|| (metrics.budgets.get_request_bytes() > 0) == is_held).await;
        for rest in ["content-length: 9\r\n\r\nabc", "transfer-encoding: chunked\r\n\r\n3\r\nabc\r\n"] {
            let socket = server.send_raw(format!("{APPEND_HEAD}{rest}")).await;
            wait_for_buffered(true).await;
            drop(socket);
            wait_for_buffered(false).await;
        }
        let (mut sender, connection) = h2::client::handshake(server.send_raw("").await).await.unwrap();
        tokio::spawn(connection);
        for reason in [h2::Reason::CANCEL, h2::Reason::NO_ERROR] {
            let request =
                http::Request::post("http://test/v1/stream/s").header(TEXT.0, TEXT.1).body(()).unwrap();
            let (_response, mut upload) = sender.send_request(request, false).unwrap();
            upload.send_data("abc".into(), false).unwrap();
            wait_for_buffered(true).await;
            upload.send_reset(reason);
            wait_for_buffered(false).await;
        }
        assert_eq!(client.send("POST", "s", &[TEXT], "x").await.get_next_offset(), 1);
    });
}

#[test]
fn disconnect_slow_and_idle_clients_but_not_idle_tails() {
    let config = GatewayConfig { idle_timeout: Duration::from_millis(500), ..build_short_timeout_config() };
    run_test_with_config(config, async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "a").await;
        let mut tail = client.send_get("s?offset=0&live=sse").await;
        let slow_head = server.send_raw(APPEND_HEAD).await;
        let slow_body = server.send_raw(format!("{APPEND_HEAD}content-length: 9\r\n\r\nabc")).await;
        let silent = server.send_raw("").await;
        assert_eq!(read_until_closed(slow_head).await, "");
        assert!(read_until_closed(slow_body).await.starts_with("HTTP/1.1 408"));
        assert_eq!(read_until_closed(silent).await, "");

        client.append_bytes("s", &[TEXT], "b").await;
        assert_eq!([tail.read_frame().await, tail.read_frame().await], [("a".into(), 1), ("b".into(), 2)]);
    });
}

#[test]
fn release_pages_of_blocked_readers() {
    run_test_with_config(build_short_timeout_config(), async |server| {
        let (client, metrics) = (server.create_http2_client().await, server.gateway.get_metrics());
        let body = vec![b'x'; MAX_APPEND_BYTES];
        client.create_stream("s", &[TEXT], &body).await;
        client.append_bytes("s", &[TEXT], &body).await;

        let unread = client.send_get("s").await;
        wait_until(|| metrics.budgets.get_response_bytes() >= 2 << 20).await;
        wait_until(|| metrics.budgets.get_response_bytes() == 0).await;
        assert!(unread.try_read_body().await.is_err());

        let _blocked =
            server.send_raw("GET /v1/stream/s?offset=0&live=sse HTTP/1.1\r\nhost: test\r\n\r\n").await;
        wait_until(|| metrics.timed_out_connections.get_value() == 1).await;
        assert_eq!(metrics.budgets.get_tail_count(), 0);
    });
}

#[test]
fn limit_connections_and_tails() {
    let config = GatewayConfig { max_connection_count: 1, max_tail_count: 1, ..GatewayConfig::default() };
    run_test_with_config(config, async |server| {
        let client = server.create_http2_client().await;
        client.create_stream("s", &[TEXT], "").await;
        let _tail = client.send_get("s?offset=0&live=sse").await;
        client.send_get("s?offset=0&live=long-poll").await.assert_problem(503, "overloaded").await;
        client.send_get("t?offset=0&live=long-poll").await.assert_problem(503, "overloaded").await;
        wait_until(|| server.is_reported_as_delayed("t")).await;
        let refused = TcpStream::connect(server.address).await.unwrap();
        assert!(read_until_closed(refused).await.starts_with("HTTP/1.1 503"));
        client.append_bytes("s", &[TEXT], "x").await;
    });
}

#[test]
fn report_lookups_batches_and_shared_reads_that_are_refused_at_the_connection_limit() {
    let config = GatewayConfig { max_connection_count: 1, ..GatewayConfig::default() };
    run_test_with_config(config, async |server| {
        let client = server.create_http2_client().await;
        client.create_stream("s", &[TEXT], "").await;
        // The last body never arrives.
        for (line, body, name) in [
            ("HEAD /v1/stream/a?incarnation=true", "", Some("a")),
            ("HEAD /v1/stream/b", "", Some("b")),
            ("POST /v1/read?live=sse", r#"{"stream":"c","offset":"-1"}"#, Some("c")),
            ("POST /v1/batch", "{\"stream\":\"d\",\"length\":1}\nx", Some("d")),
            ("POST /v1/read?live=sse", "", None),
        ] {
            assert!(!server.has_report_of_unknown_streams(), "all timers have paused before {line}");
            let length = name.map_or(100, |_| body.len());
            let request = format!("{line} HTTP/1.1\r\nhost: test\r\ncontent-length: {length}\r\n\r\n{body}");
            let mut status_line = [0; 12];
            server.send_raw(&request).await.read_exact(&mut status_line).await.unwrap();
            assert_eq!(&status_line, b"HTTP/1.1 503", "{line}");
            wait_until(|| {
                name.map_or(server.has_report_of_unknown_streams(), |name| {
                    server.is_reported_as_delayed(name)
                })
            })
            .await;
        }
    });
}

#[test]
fn report_refused_read_until_its_retry_after() {
    run_test(async |server| {
        let client = server.create_memory_client();
        server.refusal.set(Some(tailwater_types::Unavailability::StorageUnavailable));
        pause();
        // The delay grows with the age of the backlog.
        for _ in 0..150 {
            join_all((0..60).map(|_| client.send_get("other"))).await;
            sleep(Duration::from_millis(200)).await;
        }
        assert_reports_until_retry(&server, client.send_get("s").await, &["s"]).await;
    });
}

#[test]
fn report_refused_append_and_batch_item_until_their_retry_after() {
    run_test(async |server| {
        let client = server.create_memory_client();
        let build_item =
            |name| format!("{{\"stream\":\"{name}\",\"content-type\":\"text/plain\",\"length\":1}}\nx");
        server.refusal.set(Some(tailwater_types::Unavailability::Overloaded));
        pause();
        let send_batch =
            async |body: String| client.send("POST", "/v1/batch", &[], body).await.read_body().await;
        let other_batches = join_all((0..100).map(async |index| {
            sleep(Duration::from_millis(200 * index)).await;
            send_batch(build_item("other").repeat(1000)).await
        }));
        let (_, (lines, reply)) = tokio::join!(other_batches, async {
            sleep(Duration::from_millis(19_700)).await;
            tokio::join!(send_batch(build_item("item")), client.send("POST", "s", &[TEXT], "x"))
        });
        assert!(str::from_utf8(&lines).unwrap().contains("overloaded"), "{lines:?}");
        assert_reports_until_retry(&server, reply, &["s", "item"]).await;
    });
}

/// Checks the reports of `names` against the `Retry-After` of `reply`, to which a client adds up to half.
async fn assert_reports_until_retry(server: &TestServer, reply: Reply, names: &[&str]) {
    let delay_seconds: u64 = reply.get_header("retry-after").unwrap().parse().unwrap();
    assert!(delay_seconds >= 6, "Retry-After is {delay_seconds}");
    // A report holds the timers for 4 s.
    sleep(Duration::from_millis(1500 * delay_seconds - 4000)).await;
    for is_reported in [true, false] {
        server.clear_delay_reports();
        sleep(Duration::from_secs(4)).await;
        for name in names {
            assert_eq!(server.is_reported_as_delayed(name), is_reported, "{name} with {delay_seconds} s");
        }
        sleep(Duration::from_secs(4)).await;
    }
}

#[test]
fn reserve_connections_for_requests_other_than_tails() {
    run_test_with_config(
        GatewayConfig { max_connection_count: 16, ..GatewayConfig::default() },
        async |server| {
            let (producer, metrics) = (server.create_http2_client().await, server.gateway.get_metrics());
            producer.create_stream("s", &[TEXT], "").await;
            let request = "GET /v1/stream/s?offset=0&live=sse HTTP/1.1\r\nhost: test\r\n\r\n";
            let mut tails = join_all((0..14).map(|_| server.send_raw(request))).await;
            wait_until(|| metrics.budgets.get_tail_count() == 14).await;
            for _ in 0..4 {
                let response = read_until_closed(server.send_raw(request).await).await;
                assert!(
                    response.starts_with("HTTP/1.1 503") && response.contains("live reads"),
                    "{response}"
                );
                wait_until(|| metrics.open_connections.get_value() == 15).await;
            }
            server.create_http2_client().await.append_bytes("s", &[TEXT], "x").await;
            tails.pop();
            wait_until(|| metrics.budgets.get_tail_count() == 13).await;
            assert_eq!(producer.send_get("s?offset=0&live=sse").await.read_frame().await.0, "x");
        },
    );
}

#[test]
fn answer_health_check_beyond_connection_limit() {
    run_test_with_config(
        GatewayConfig { max_connection_count: 0, ..GatewayConfig::default() },
        async |server| {
            for path in ["/healthz", "/readyz", "/metrics"] {
                let response = read_until_closed(
                    server.send_raw(format!("GET {path} HTTP/1.1\r\nhost: test\r\n\r\n")).await,
                )
                .await;
                // This is the answer of the test server's admin handler.
                assert!(response.starts_with("HTTP/1.1 404"), "{response}");
            }
        },
    );
}

#[test]
fn answer_writes_after_half_close() {
    run_test(async |server| {
        server.create_http1_client().create_stream("s", &[TEXT], "").await;
        for (length, expected_start) in [(3, "HTTP/1.1 204"), (9, "HTTP/1.1 400")] {
            let mut socket =
                server.send_raw(format!("{APPEND_HEAD}content-length: {length}\r\n\r\nabc")).await;
            socket.shutdown().await.unwrap();
            assert!(read_until_closed(socket).await.starts_with(expected_start));
        }
    });
}

#[test]
fn answer_pipelined_requests_in_order_to_late_reader() {
    const REQUEST_COUNT: usize = 2000;
    run_test(async |server| {
        server.create_http1_client().create_stream("s", &[TEXT], "x".repeat(10_000)).await;
        let build_request =
            |offset| format!("GET /v1/stream/s?offset={offset} HTTP/1.1\r\nhost: test\r\n\r\n");
        let requests: String = (0..REQUEST_COUNT).map(build_request).collect();
        let (mut reader, mut writer) = server.send_raw("").await.into_split();
        let input = format!("{requests}{APPEND_HEAD}content-length: 1\r\n\r\ny");
        let sender = tokio::spawn(async move { writer.write_all(input.as_bytes()).await.map(|()| writer) });
        wait_until(|| server.gateway.get_metrics().reads.get_value() > 100).await;

        let mut output = String::new();
        reader.read_to_string(&mut output).await.unwrap();
        sender.await.unwrap().unwrap();
        let bodies =
            output.split("HTTP/1.1 ").skip(1).map(|response| response.split_once("\r\n\r\n").unwrap().1);
        assert!(bodies.map(str::len).eq((0..REQUEST_COUNT).map(|offset| 10_000 - offset).chain([0])));
    });
}

#[test]
fn refuse_only_new_tails_while_the_process_is_nearly_out_of_memory() {
    run_test_with_config(GatewayConfig { max_tail_count: 8, ..GatewayConfig::default() }, async |server| {
        let (client, metrics) = (server.create_http2_client().await, server.gateway.get_metrics());
        client.create_stream("s", &[TEXT], "").await;
        let mut tail = client.send_get("s?offset=now&live=sse").await;
        tail.read_control().await;
        metrics.budgets.set_restricted(true);
        client.send_get("s?offset=now&live=sse").await.assert_problem(503, "overloaded").await;
        client.append_bytes("s", &[TEXT], "x").await;
        assert_eq!(tail.read_frame().await.0, "x");
        metrics.budgets.set_restricted(false);
        assert_eq!(client.send_get("s?offset=now&live=sse").await.get_status(), 200);
    });
}

#[test]
fn close_connection_with_unsent_output_after_oversized_field_block() {
    run_test(async |server| {
        // Each length moves the excess to another position in the turn's input.
        for payload_length in (2000..=frame::MAX_PAYLOAD_BYTES).step_by(1000) {
            let mut input = frame::PREFACE.to_vec();
            frame::write_settings(&mut input, &[]);
            let payload = vec![0; payload_length];
            (0..4).for_each(|_| frame::write_frame(&mut input, u8::MAX, 0, 0, &payload));
            frame::write_frame(&mut input, frame::HEADERS, 0, 1, &payload);
            (0..100).for_each(|_| frame::write_frame(&mut input, frame::CONTINUATION, 0, 1, &payload));
            let (mut input_writer, input_reader) = tokio::io::duplex(input.len());
            input_writer.write_all(&input).await.unwrap();
            let (output_writer, mut output_reader) = tokio::io::duplex(1);
            let socket = tokio::io::join(input_reader, output_writer);
            let task = tokio::task::spawn_local(server.gateway.clone().serve_tls_connection(socket, None));
            let mut output = Vec::new();
            output_reader.read_to_end(&mut output).await.unwrap();
            drop(input_writer);
            task.await.unwrap();
            assert!(output.ends_with(b"a field block is too large"), "{}", output.escape_ascii());
        }
    });
}

#[test]
fn let_event_source_reconnect_at_connection_limit() {
    let mut config = GatewayConfig { max_connection_count: 0, ..GatewayConfig::default() };
    config.access.allowed_origins = "http://page".parse().unwrap();
    run_test_with_config(config, async |server| {
        let fields =
            "host: test\r\norigin: http://page\r\naccept: text/event-stream\r\ncache-control: no-cache";
        let socket =
            server.send_raw(format!("GET /v1/stream/s?offset=0&live=sse HTTP/1.1\r\n{fields}\r\n\r\n")).await;
        let response = read_until_closed(socket).await;
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
        assert!(response.contains("access-control-allow-origin: http://page\r\n"), "{response}");
        assert!(response.contains("\r\n\r\nretry:1000\n:{\"code\":\"overloaded\""), "{response}");
        server.create_http1_client().send("PUT", "s", &[], "").await.assert_problem(503, "overloaded").await;
    });
}

#[test]
fn refuse_whole_streams_and_only_for_writes_while_the_process_is_nearly_out_of_memory() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "text").await;
        server.gateway.get_metrics().budgets.set_restricted(true);
        server.set_reply_delay(|request| match request {
            Request::Read(ReadRequest { name, .. }) | Request::Write(StreamCommand { name, .. })
                if name.as_str() == "s" =>
            {
                Duration::from_secs(600)
            }
            _ => Duration::ZERO,
        });
        let build_item =
            |name: &str| format!("{{\"stream\":\"{name}\",\"content-type\":\"text/plain\",\"length\":1}}\nx");
        let count_refusals = async || {
            let batch: String = (0..100).map(|index| build_item(&format!("other-{index}"))).collect();
            let results = client.send("POST", "/v1/batch", &[], batch).await.read_body().await;
            str::from_utf8(&results).unwrap().lines().filter(|line| line.contains("\"status\":503")).count()
        };
        let name = StreamName::parse("s").unwrap();
        let read = ReadRequest {
            name,
            start: ReadStart::Beginning,
            max_bytes: 1 << 20,
            renews_ttl: false,
            subscribes: false,
        };
        let reads: Vec<_> = (0..4).map(|_| server.router.submit_read(read.clone())).collect();
        assert_eq!(count_refusals().await, 0);
        drop(reads);

        let refusal_count = tokio::select! {
            _ = client.send("POST", "s", &[TEXT], vec![b'x'; 5 << 19]) => panic!("the append is not delayed"),
            count = wait_until(|| server.router.get_stats().request_bytes > 2 << 20).then(|()| count_refusals()) => count,
        };
        assert!((20..80).contains(&refusal_count), "{refusal_count} streams are refused");
    });
}

/// Chromium accepts a head that ends early, unless that lacks the allowed origin.
#[test]
fn send_allowed_origin_after_all_headers_that_a_page_reads() {
    let mut config = GatewayConfig::default();
    config.access.allowed_origins = "http://page".parse().unwrap();
    run_test_with_config(config, async |server| {
        let fields = "host: test\r\norigin: http://page\r\nconnection: close";
        let request = format!("HEAD /v1/stream/s?incarnation=true HTTP/1.1\r\n{fields}\r\n\r\n");
        let response = read_until_closed(server.send_raw(request).await).await;
        let (earlier, later) = response.split_once("access-control-allow-origin:").unwrap();
        assert!(
            earlier.contains("access-control-expose-headers:") && !later.contains("stream-"),
            "{response}"
        );
    });
}
