//! Output that a busy node holds back.

use std::time::Duration;

use tailwater_gateway::WriteDelay;
use tokio::time::timeout;

use crate::client::TEXT;
use crate::server::{run_test, wait_until};

const LONG_DELAY: WriteDelay =
    WriteDelay { packet_cost: Duration::MAX, max_interval: Duration::from_secs(3600) };

#[test]
fn hold_small_http2_output_until_it_is_due_and_keep_its_order() {
    run_test(async |server| {
        let (writer, reader) = (server.create_http1_client(), server.create_http2_client().await);
        writer.create_stream("s", &[TEXT], "a").await;
        let (mut tail, metrics) =
            (reader.send_get("s?offset=0&live=sse").await, server.gateway.get_metrics());
        assert_eq!(tail.read_frame().await.0, "a");

        server.gateway.begin_cycle(LONG_DELAY);
        writer.append_bytes("s", &[TEXT], "b").await;
        assert_eq!(tail.read_frame().await.0, "b", "an idle connection does not wait");
        for large_text in [Some("x".repeat(40_000)), None] {
            for text in ["c", "d"] {
                let event_count = metrics.sse_events.get_value();
                writer.append_bytes("s", &[TEXT], text).await;
                wait_until(|| metrics.sse_events.get_value() > event_count).await;
            }
            assert!(timeout(Duration::from_millis(20), tail.read_frame()).await.is_err());
            match &large_text {
                Some(text) => writer.append_bytes("s", &[TEXT], text).await,
                None => server.gateway.begin_cycle(WriteDelay::default()),
            }
            for expected_text in ["c", "d"].into_iter().chain(large_text.as_deref()) {
                assert!(tail.read_frame().await.0 == expected_text);
            }
        }
    });
}

#[test]
fn hold_due_output_until_next_cycle() {
    run_test(async |server| {
        let (writer, reader) = (server.create_http1_client(), server.create_http2_client().await);
        writer.create_stream("s", &[TEXT], "a").await;
        let mut tail = reader.send_get("s?offset=0&live=sse").await;
        assert_eq!(tail.read_frame().await.0, "a");

        let short_delay = WriteDelay { max_interval: Duration::from_nanos(1), ..LONG_DELAY };
        server.gateway.begin_cycle(short_delay);
        for text in ["b", "c"] {
            let metrics = server.gateway.get_metrics();
            let event_count = metrics.sse_events.get_value();
            server.gateway.hold_writes();
            writer.append_bytes("s", &[TEXT], text).await;
            wait_until(|| metrics.sse_events.get_value() > event_count).await;
            assert!(timeout(Duration::from_millis(20), tail.read_frame()).await.is_err());
            server.gateway.begin_cycle(short_delay);
            assert_eq!(tail.read_frame().await.0, text);
        }
    });
}
