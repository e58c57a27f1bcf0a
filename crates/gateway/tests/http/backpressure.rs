//! Clients that together need more memory than the budgets have. They wait, and none is refused or aborted.

use std::cell::Cell;
use std::future::poll_fn;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use h2::client::{ResponseFuture, SendRequest};
use tailwater_gateway::GatewayConfig;
use tailwater_types::Request;
use tailwater_types::limits::MAX_APPEND_BYTES;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::{pause, sleep, timeout};

use crate::client::{CLOSED, JSON, TEXT, connect_in_memory, read_until_closed};
use crate::server::{TestServer, run_test, run_test_with_config, wait_until};

const SHARE_BYTES: usize = 2 * MAX_APPEND_BYTES;

fn run_with_smallest_budgets(test: impl AsyncFnOnce(TestServer)) {
    run_test_with_config(
        GatewayConfig { max_buffered_body_bytes: SHARE_BYTES, ..GatewayConfig::default() },
        test,
    );
}

/// Returns text in which no part repeats.
pub fn generate_text(length: usize) -> String {
    (0..length / 8).map(|index| format!("{index:07} ")).collect()
}

/// Opens an HTTP/2 connection whose responses stop after `window_bytes`, until they are read.
pub async fn connect_with_window(server: &TestServer, window_bytes: u32) -> SendRequest<Bytes> {
    let socket = server.send_raw("").await;
    socket.set_nodelay(true).unwrap();
    start_http2(socket, window_bytes).await
}

pub async fn start_http2(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    window_bytes: u32,
) -> SendRequest<Bytes> {
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(window_bytes).initial_connection_window_size(1 << 30);
    let (sender, connection) = builder.handshake(socket).await.unwrap();
    tokio::spawn(connection);
    sender
}

pub async fn open_body(sender: &mut SendRequest<Bytes>, target: &str) -> h2::RecvStream {
    let request = http::Request::get(format!("http://test/v1/stream/{target}")).body(()).unwrap();
    let response = sender.send_request(request, true).unwrap().0.await.unwrap();
    assert_eq!(response.status(), 200);
    response.into_body()
}

pub async fn read_text(mut body: h2::RecvStream) -> String {
    let mut bytes = Vec::new();
    while let Some(data) = body.data().await.map(Result::unwrap) {
        body.flow_control().release_capacity(data.len()).unwrap();
        bytes.extend_from_slice(&data);
    }
    String::from_utf8(bytes).unwrap()
}

#[test]
fn serve_other_readers_beside_stalled_ones_which_later_continue() {
    run_with_smallest_budgets(async |server| {
        let (client, metrics) = (server.create_http1_client(), server.gateway.get_metrics());
        let text = generate_text(1_500_000);
        client.create_stream("s", &[TEXT, CLOSED], &text).await;
        let (mut sender, mut stalled_bodies) = (connect_with_window(&server, 10_000).await, Vec::new());
        for offset in 0..120 {
            let download = open_body(&mut sender, &format!("s?offset={offset}")).await;
            stalled_bodies
                .push((download, open_body(&mut sender, &format!("s?offset={offset}&live=sse")).await));
            assert!(
                metrics.budgets.get_response_bytes() + metrics.budgets.get_backlog_bytes() <= SHARE_BYTES
            );
        }
        assert!(read_text(open_body(&mut sender, "s").await).await == text);

        for (offset, (download, events)) in stalled_bodies.into_iter().enumerate().step_by(59) {
            assert!(read_text(download).await == text[offset..]);
            let events = read_text(events).await;
            let data_lines =
                events.split("event: data\ndata:").skip(1).filter_map(|event| event.lines().next());
            assert!(
                data_lines.map(|line| line.strip_prefix(' ').unwrap_or(line)).collect::<String>()
                    == text[offset..]
            );
        }
        wait_until(|| metrics.budgets.get_response_bytes() + metrics.budgets.get_backlog_bytes() == 0).await;
        assert_eq!(metrics.evicted_clients.get_value(), 0);
    });
}

#[test]
fn deliver_large_message_to_live_and_late_readers() {
    run_with_smallest_budgets(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[JSON], "").await;
        let open_tails = || join_all((0..8).map(|_| client.send_get("s?offset=-1&live=sse")));
        let mut tails = open_tails().await;
        join_all(tails.iter_mut().map(|tail| tail.read_control())).await;
        let array = format!("[\"{}\"]", generate_text(7_000_000));
        client.append_bytes("s", &[JSON, CLOSED], &array).await;
        tails.extend(open_tails().await);
        let expected_start = format!("event: data\ndata:{array}\nid:");
        for tail in tails {
            assert!(tail.read_body().await.starts_with(expected_start.as_bytes()));
        }
    });
}

#[test]
fn finish_open_event_before_draining() {
    run_with_smallest_budgets(async |server| {
        let message = format!("\"{}\"", generate_text(1_000_000));
        server.create_http1_client().create_stream("s", &[JSON], format!("[{message},{message}]")).await;
        let body = open_body(&mut connect_with_window(&server, 10_000).await, "s?offset=-1&live=sse").await;
        server.gateway.begin_drain();
        let events = read_text(body).await;
        assert!(events.starts_with(&format!("event: data\ndata:[{message}]\n")) && events.ends_with("\n\n"));
    });
}

#[test]
fn queue_large_uploads_and_keep_capacity_for_small_appends() {
    run_with_smallest_budgets(async |server| {
        let clients = [server.create_http1_client(), server.create_http2_client().await];
        let (metrics, body) = (server.gateway.get_metrics(), vec![b'x'; MAX_APPEND_BYTES]);
        clients[0].create_stream("s", &[TEXT], "").await;
        let head =
            "POST /v1/stream/s HTTP/1.1\r\nhost: test\r\ncontent-type: text/plain\r\nconnection: close";
        let mut socket =
            server.send_raw(format!("{head}\r\ncontent-length: {MAX_APPEND_BYTES}\r\n\r\n")).await;
        socket.write_all(&body[1..]).await.unwrap();
        wait_until(|| metrics.budgets.get_request_bytes() >= MAX_APPEND_BYTES).await;

        let request_count = metrics.requests.get_value();
        let queued_appends =
            join_all((0..4).map(|index| clients[index % 2].append_bytes("s", &[TEXT], &body)));
        tokio::join!(queued_appends, async {
            wait_until(|| metrics.requests.get_value() == request_count + 4).await;
            assert_eq!(clients[1].send("POST", "s", &[TEXT], "small").await.get_next_offset(), 5);
            socket.write_all(b"x").await.unwrap();
            assert!(read_until_closed(socket).await.starts_with("HTTP/1.1 204"));
        });
        assert_eq!(metrics.budgets.get_request_bytes(), 0);
    });
}

#[test]
fn bound_requests_that_await_their_bodies_without_refusing_other_connections() {
    run_with_smallest_budgets(async |server| {
        let mut sender = connect_with_window(&server, 10_000).await;
        let mut begin_upload = |_| {
            let request = http::Request::post("http://test/v1/stream/s").body(()).unwrap();
            sender.send_request(request, false).unwrap()
        };
        let mut uploads: Vec<_> = (0..5000).map(&mut begin_upload).collect();
        assert_eq!((&mut uploads[4999].0).await.unwrap().status(), 503);
        server.create_http1_client().create_stream("s", &[TEXT], "small").await;
    });
}

#[test]
fn answer_each_item_of_large_batch_and_bound_error_body() {
    run_with_smallest_budgets(async |server| {
        let client = server.create_http2_client().await;
        client.create_stream("s", &[JSON], "").await;
        let messages: Vec<_> = (0..9).map(|index| format!("\"{index}{}\"", generate_text(200_000))).collect();
        let build_item = |message: &String| {
            format!(
                "{{\"stream\":\"s\",\"content-type\":\"{}\",\"length\":{}}}\n{message}",
                JSON.1,
                message.len()
            )
        };
        let body: String = messages.iter().map(build_item).collect();
        let results = client.send("POST", "/v1/batch", &[], body).await.read_body().await;
        let results = String::from_utf8_lossy(&results);
        assert!(
            (0..9).all(|index| results.contains(&format!("{{\"index\":{index},\"status\":204"))),
            "{results}"
        );
        assert!(client.send_get("s").await.read_body().await == format!("[{}]", messages.join(",")));

        for length in [60_000, 8_000_000] {
            let line = format!("{{\"stream\":\"s\",\"length\":\"{}\"}}", "\x7f".repeat(length));
            let reply = client.send("POST", "/v1/batch", &[], line).await;
            assert!(reply.get_status() == 400 && reply.read_body().await.len() < 1000);
        }
    });
}

#[test]
fn abort_longest_stalled_download_when_downloads_exceed_their_budget() {
    let config =
        GatewayConfig { max_buffered_body_bytes: SHARE_BYTES, max_tail_count: 1, ..Default::default() };
    run_test_with_config(
        GatewayConfig { client_timeout: Duration::from_secs(600), ..config },
        async |server| {
            let (metrics, name, text) = (server.gateway.get_metrics(), "n".repeat(1000), generate_text(3000));
            server.create_http1_client().create_stream(&name, &[TEXT], &text).await;
            let (mut sender, mut bodies) = (connect_with_window(&server, 100).await, Vec::new());
            while metrics.evicted_clients.get_value() == 0 {
                assert!(bodies.len() < 5000, "no download is aborted");
                bodies.push(open_body(&mut sender, &name).await);
            }
            assert!(read_text(bodies.pop().unwrap()).await == text);
            while bodies[0].data().await.expect("the oldest response ended cleanly").is_ok() {}
        },
    );
}

/// Returns the number of reads from now on that renew a TTL.
fn count_renewals(server: &TestServer) -> Rc<Cell<u32>> {
    let renewal_count = Rc::new(Cell::new(0));
    let counter = renewal_count.clone();
    server.set_reply_delay(move |request| {
        if matches!(request, Request::Read(read) if read.renews_ttl) {
            counter.set(counter.get() + 1);
        }
        Duration::ZERO
    });
    renewal_count
}

#[test]
fn renew_long_ttl_soon_after_first_page_and_at_end_of_download() {
    run_test(async |server| {
        let (client, text) = (server.create_http1_client(), generate_text(3000));
        client.create_stream("s", &[TEXT, ("stream-ttl", "3600")], &text).await;
        let body = open_body(&mut connect_with_window(&server, 100).await, "s").await;
        let renewal_count = count_renewals(&server);
        wait_until(|| renewal_count.get() >= 1).await;
        assert!(read_text(body).await == text);
        wait_until(|| renewal_count.get() >= 2).await;
    });
}

#[test]
fn renew_ttl_until_slow_download_ends() {
    run_test(async |server| {
        let (client, text) = (server.create_http1_client(), generate_text(3000));
        client.create_stream("s", &[TEXT, ("stream-ttl", "1")], &text).await;
        let body = open_body(&mut connect_with_window(&server, 100).await, "s").await;
        let renewal_count = count_renewals(&server);
        wait_until(|| renewal_count.get() >= 2).await;
        assert!(read_text(body).await == text);

        // The leader receives this request after every renewal that was submitted earlier.
        client.send("HEAD", "s", &[], "").await;
        renewal_count.set(0);
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(renewal_count.get(), 0, "renewals continue after the response");
    });
}

#[test]
fn renew_ttl_that_is_set_during_a_download() {
    for expiry in [None, Some(("stream-ttl", "3600")), Some(("stream-expires-at", "2100-01-01T00:00:00Z"))] {
        run_test(async |server| {
            let (client, text) = (server.create_http1_client(), generate_text(3000));
            client.create_stream("s", &[&[TEXT], expiry.as_slice()].concat(), &text).await;
            let body = open_body(&mut connect_with_window(&server, 100).await, "s").await;
            let renewal_count = count_renewals(&server);
            wait_until(|| renewal_count.get() >= 1).await;
            assert_eq!(client.send("PATCH", "s", &[], r#"{"ttl_seconds":1}"#).await.get_status(), 204);
            wait_until(|| renewal_count.get() >= 5).await;
            assert!(read_text(body).await == text);
        });
    }
}

#[test]
fn accept_other_large_appends_beside_two_slow_uploads() {
    run_with_smallest_budgets(async |server| {
        let (client, metrics) = (server.create_http1_client(), server.gateway.get_metrics());
        client.create_stream("s", &[TEXT], "").await;
        let head =
            format!("POST /v1/stream/s HTTP/1.1\r\nhost: test\r\ncontent-length: {MAX_APPEND_BYTES}\r\n\r\n");
        let mut sockets = [server.send_raw(&head).await, server.send_raw(&head).await];
        // First the uploads have just begun, and then they have nearly filled the budgets.
        for (slow_lengths, append_length) in [([2_200_000, 40_000], 3 << 20), ([4_000_000; 2], 100_000)] {
            for (socket, length) in sockets.iter_mut().zip(slow_lengths) {
                let previous_bytes = metrics.budgets.get_request_bytes();
                socket.write_all(&vec![b'x'; length]).await.unwrap();
                wait_until(|| metrics.budgets.get_request_bytes() > previous_bytes).await;
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            client.append_bytes("s", &[TEXT], vec![b'y'; append_length]).await;
            assert_eq!(metrics.client_errors.get_value(), 0, "a slow upload has timed out");
        }
    });
}

/// Creates streams whose listing has about 1 MB, and requests it `count` times.
async fn send_listings(
    server: &TestServer,
    sender: &mut SendRequest<Bytes>,
    count: usize,
) -> Vec<ResponseFuture> {
    let client = server.create_memory_client();
    for index in 0..1000 {
        client.send("PUT", &format!("key:{index:0900}"), &[TEXT], "").await;
    }
    let mut responses = Vec::new();
    for _ in 0..count {
        let request = http::Request::get("http://test/v1/streams?prefix=key:&limit=1000").body(()).unwrap();
        poll_fn(|context| sender.poll_ready(context)).await.unwrap();
        responses.push(sender.send_request(request, true).unwrap().0);
    }
    responses
}

#[test]
fn send_large_listing_pages_at_the_pace_of_their_connection() {
    run_with_smallest_budgets(async |server| {
        pause();
        let mut sender = start_http2(connect_in_memory(&server.gateway), 65_535).await;
        let responses = send_listings(&server, &mut sender, 40).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(server.gateway.get_metrics().evicted_clients.get_value(), 0);
        let pages =
            responses.into_iter().map(async |response| read_text(response.await.unwrap().into_body()).await);
        assert!(join_all(pages).await.iter().all(|page| page.len() > 900_000));
    });
}

/// A proxy's connection carries the requests of many clients.
#[test]
fn delay_listings_only_once_for_pages_that_nobody_reads() {
    run_with_smallest_budgets(async |server| {
        pause();
        let mut sender = start_http2(connect_in_memory(&server.gateway), 65_535).await;
        let _unread_responses = join_all(send_listings(&server, &mut sender, 4).await).await;
        for max_delay in [Duration::from_secs(6), Duration::from_secs(1)] {
            let response = send_listings(&server, &mut sender, 1).await.remove(0);
            let response = timeout(max_delay, response).await.unwrap().unwrap();
            assert!(read_text(response.into_body()).await.len() > 900_000);
        }
    });
}

/// Reads one page of `responses` per second. Returns their statuses.
async fn read_pages_slowly(responses: Vec<ResponseFuture>) -> Vec<u16> {
    let mut responses: FuturesUnordered<_> = responses.into_iter().collect();
    let mut statuses = Vec::new();
    while let Some(response) = responses.next().await {
        let (head, body) = response.unwrap().into_parts();
        sleep(Duration::from_secs(head.status.is_success().into())).await;
        let text = read_text(body).await;
        assert!(text.len() > 900_000 || text.contains("overloaded"), "{text}");
        statuses.push(head.status.as_u16());
    }
    statuses
}

#[test]
fn answer_small_listing_while_large_pages_of_its_connection_wait() {
    run_with_smallest_budgets(async |server| {
        pause();
        let mut sender = start_http2(connect_in_memory(&server.gateway), 65_535).await;
        let _unread_responses = send_listings(&server, &mut sender, 20).await;
        sleep(Duration::from_secs(1)).await;
        let request = http::Request::get("http://test/v1/streams?prefix=other:").body(()).unwrap();
        let response = sender.send_request(request, true).unwrap().0;
        assert_eq!(timeout(Duration::from_secs(1), response).await.unwrap().unwrap().status(), 200);
    });
}

#[test]
fn refuse_listings_as_overloaded_if_their_connection_reads_too_slowly() {
    run_with_smallest_budgets(async |server| {
        pause();
        let mut sender = start_http2(connect_in_memory(&server.gateway), 65_535).await;
        let statuses = read_pages_slowly(send_listings(&server, &mut sender, 60).await).await;
        assert!(statuses.contains(&200) && statuses.contains(&503), "{statuses:?}");
    });
}
