//! Responses that wait for HTTP/2 windows or for their pages.

use std::time::Duration;

use tailwater_gateway::GatewayConfig;
use tailwater_http::frame;
use tailwater_http::hpack::RequestEncoder;
use tailwater_router::TailPolicy;
use tailwater_types::Request;
use tokio::io::AsyncWriteExt;

use crate::backpressure::{connect_with_window, generate_text, open_body, read_text, start_http2};
use crate::client::{JSON, TEXT, connect_in_memory};
use crate::server::{TestServer, run_test, run_test_with_config, wait_until};

/// Starts to replay 4 MB of JSON messages, so that nearly every part ends inside an event.
async fn open_json_replay(server: &TestServer, message_bytes: usize) -> h2::RecvStream {
    let messages = vec![format!("\"{}\"", generate_text(message_bytes)); 4_000_000 / message_bytes];
    server.create_http1_client().create_stream("s", &[JSON], format!("[{}]", messages.join(","))).await;
    open_body(
        &mut start_http2(connect_in_memory(&server.gateway), 100_000).await,
        "s?offset=-1&live=sse&heartbeat=1",
    )
    .await
}

#[test]
fn end_replay_after_open_event_when_node_gives_up_its_tails() {
    run_test(async |server| {
        let body = open_json_replay(&server, 400_000).await;
        // A younger tail stays open.
        tokio::time::sleep(Duration::from_millis(1300)).await;
        server.router.set_tail_policy(TailPolicy::EndActive);
        let events = read_text(body).await;
        assert!(events.len() < 1_000_000 && events.ends_with("\n\n"), "{} bytes", events.len());
    });
}

#[test]
fn abort_open_event_that_cut_off_node_cannot_complete() {
    run_test(async |server| {
        let mut body = open_json_replay(&server, 4_000_000).await;
        server.depose_leader();
        server.router.set_tail_policy(TailPolicy::EndAll { remaining_time: Duration::ZERO });
        let read_until_abort = async {
            while let Ok(data) = body.data().await.expect("the response ended cleanly") {
                _ = body.flow_control().release_capacity(data.len());
            }
        };
        // Without the abort, the response ends only after several reads have timed out.
        tokio::time::pause();
        tokio::time::timeout(Duration::from_secs(15), read_until_abort)
            .await
            .expect("the response stays open");
    });
}

#[test]
fn hold_little_output_for_sse_response_that_waits_for_its_window() {
    run_test(async |server| {
        let (client, metrics) = (server.create_http1_client(), server.gateway.get_metrics());
        client.create_stream("s", &[TEXT], generate_text(200_000)).await;
        let mut sender = connect_with_window(&server, 60_000).await;
        for encoding in ["", "&encoding=base64"] {
            let mut body = open_body(&mut sender, &format!("s?offset=0&live=sse{encoding}")).await;
            let mut received_bytes = 0;
            while received_bytes < 60_000 {
                received_bytes += body.data().await.unwrap().unwrap().len();
            }
            assert!(metrics.budgets.get_backlog_bytes() < 4 << 10);
        }
    });
}

#[test]
fn keep_responses_that_wait_for_the_window_of_an_advancing_connection() {
    let config = GatewayConfig { client_timeout: Duration::from_secs(1), ..GatewayConfig::default() };
    run_test_with_config(config, async |server| {
        server.create_http1_client().create_stream("s", &[TEXT], generate_text(100_000)).await;
        // Nothing is read, so only the updates below open the connection's window.
        let (mut input, mut encoder) = (frame::PREFACE.to_vec(), RequestEncoder::default());
        frame::write_settings(&mut input, &[(frame::SETTINGS_INITIAL_WINDOW_SIZE, 1 << 20)]);
        for stream_id in (1..200).step_by(2) {
            frame::write_headers(&mut input, stream_id, true, |output| {
                for (name, value) in [(":method", "GET"), (":scheme", "http"), (":path", "/v1/stream/s")] {
                    encoder.encode_field(name, value.as_bytes(), output);
                }
            });
        }
        let (mut socket, metrics) = (server.send_raw(input).await, server.gateway.get_metrics());
        socket.set_nodelay(true).unwrap();
        wait_until(|| metrics.reads.get_value() == 100).await;
        for _ in 0..50 {
            let mut update = Vec::new();
            frame::write_window_update(&mut update, 0, 1);
            socket.write_all(&update).await.unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        assert_eq!(metrics.timed_out_connections.get_value(), 0);
    });
}

#[test]
fn resume_hot_stream_beside_cold_replays_on_the_same_connection() {
    run_test(async |server| {
        let (client, text) = (server.create_http1_client(), generate_text(1_200_000));
        client.create_stream("cold", &[TEXT], &text).await;
        client.create_stream("hot", &[TEXT], &text).await;
        server.set_reply_delay(|request| match request {
            Request::Read(read) if read.name.as_str() == "cold" && !read.subscribes && read.renews_ttl => {
                Duration::from_secs(2)
            }
            _ => Duration::ZERO,
        });
        let (mut sender, mut replays) =
            (start_http2(connect_in_memory(&server.gateway), 1 << 20).await, Vec::new());
        for _ in 0..40 {
            replays.push(open_body(&mut sender, "cold?offset=-1&live=sse").await);
        }
        tokio::time::pause();
        let download = async { read_text(open_body(&mut sender, "hot").await).await };
        assert!(tokio::time::timeout(Duration::from_secs(8), download).await.unwrap() == text);
    });
}
