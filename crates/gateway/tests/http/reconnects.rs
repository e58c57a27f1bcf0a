//! Live reads on a node that gives up its readers.

use std::time::Duration;

use tailwater_gateway::GatewayConfig;
use tailwater_router::TailPolicy;
use tailwater_types::{Append, MediaType, Operation, StreamName};

use crate::client::TEXT;
use crate::multi_tail::{open_tails, read_next_event};
use crate::server::{run_test_with_config, wait_until};

#[test]
fn serve_live_reads_after_goaway_until_the_policy_ends_them() {
    let never = Duration::from_hours(1);
    let config =
        GatewayConfig { long_poll_timeout: never, sse_heartbeat_interval: never, ..GatewayConfig::default() };
    run_test_with_config(config, async |server| {
        let (client, metrics) = (server.create_http2_client().await, server.gateway.get_metrics());
        client.create_stream("active", &[TEXT], "").await;
        client.create_stream("idle", &[TEXT], "").await;
        let mut events = client.send_get("active?offset=-1&live=sse").await;
        events.read_control().await;
        let mut tails = open_tails(&client, "", &[("idle", "-1")]).await;
        read_next_event(&mut tails).await.unwrap();
        let stop_node = async {
            wait_until(|| server.router.get_stats().open_tail_count == 3).await;
            server.gateway.close_connections();
            let append = Operation::Append(Append {
                media_type: Some(MediaType::PlainText),
                data: "a".into(),
                producer: None,
                stream_sequence: None,
                close: None,
            });
            server.router.submit_write(StreamName::parse("active").unwrap(), append).await.unwrap();
            assert_eq!(events.read_frame().await, ("a".into(), 1));
            server.router.set_tail_policy(TailPolicy::EndAll { remaining_time: never });
            assert_eq!((events.read_event().await, read_next_event(&mut tails).await), (None, None));
        };
        let (long_poll, ()) = tokio::join!(client.send_get("idle?offset=now&live=long-poll"), stop_node);
        assert_eq!(long_poll.get_status(), 204);
        wait_until(|| metrics.open_connections.get_value() == 0).await;
    });
}

#[test]
fn keep_idle_tail_of_an_ejected_node_until_it_has_a_delivery() {
    let config =
        GatewayConfig { sse_heartbeat_interval: Duration::from_millis(500), ..GatewayConfig::default() };
    run_test_with_config(config, async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "").await;
        let mut events = client.send_get("s?offset=-1&live=sse").await;
        events.read_control().await;
        server.router.set_tail_policy(TailPolicy::EndActive);
        for _ in 0..4 {
            assert_eq!(events.read_event().await.as_deref(), Some(":"));
        }
        client.append_bytes("s", &[TEXT], "a").await;
        assert!(String::from_utf8_lossy(&events.read_body().await).contains("data:a\n"));
    });
}
