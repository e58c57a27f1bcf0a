//! The memory of requests that wait in the gateway.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tailwater_gateway::GatewayConfig;
use tailwater_http::frame;
use tailwater_http::hpack::RequestEncoder;
use tailwater_types::{ReadPage, ReadStart, Request};
use tokio::io::{AsyncWriteExt, DuplexStream};
use tokio::time::{pause, sleep};

use crate::backpressure::connect_with_window;
use crate::client::{Headers, JSON, TEXT};
use crate::server::{TestServer, run_test, run_test_with_config, wait_until};

thread_local! {
    static ALLOCATED_BYTES: Cell<isize> = const { Cell::new(0) };
}

/// Counts the live allocations of each thread.
struct CountingAllocator;

// SAFETY: each method passes its arguments to `System`.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as isize);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() - layout.size() as isize);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Returns the input of an HTTP/2 connection with `count` equal requests. `target` is a method and a path.
fn encode_requests(count: usize, target: &str, headers: Headers<'_>, body: &str) -> Vec<u8> {
    let (mut input, mut encoder) = (frame::PREFACE.to_vec(), RequestEncoder::default());
    let (method, path) = target.split_once(' ').unwrap();
    frame::write_settings(&mut input, &[]);
    for stream_id in (1..).step_by(2).take(count) {
        frame::write_headers(&mut input, stream_id, body.is_empty(), |output| {
            for (name, value) in
                [(":method", method), (":scheme", "http"), (":path", path)].iter().chain(headers)
            {
                encoder.encode_field(name, value.as_bytes(), output);
            }
        });
        if !body.is_empty() {
            frame::write_data(&mut input, stream_id, body.as_bytes(), true);
        }
    }
    input
}

/// Sends `input` on a new connection, whose buffers stay small and whose output is discarded.
async fn send_input(server: &TestServer, input: &[u8]) -> DuplexStream {
    let (mut client_end, server_end) = tokio::io::duplex(16 << 10);
    let socket = tokio::io::join(server_end, tokio::io::sink());
    tokio::task::spawn_local(server.gateway.clone().serve_tls_connection(socket, None));
    client_end.write_all(input).await.unwrap();
    client_end
}

#[test]
fn charge_each_waiting_request_its_real_memory() {
    const REQUEST_COUNT: usize = 64;
    /// What the router's budget and the connection cover of each request.
    const OTHER_BYTES: usize = 1792;
    let (long_text, fork) = ("0".repeat(8000), ("stream-forked-from", "/v1/stream/s"));
    let (long_tag, long_host) = (("if-none-match", &*long_text), ("host", &*long_text));
    let long_admin_target = format!("GET /{long_text}?wait");
    let nested_patch = format!(r#"{{"attributes":{{"a":[{}0]}}}}"#, r#"{"":{"":{"":0}}},"#.repeat(50));
    let requests: &[(&str, Headers<'_>, &str)] = &[
        ("PUT /v1/stream/t", &[TEXT], "x"),
        ("PUT /v1/stream/t", &[long_host], "x"),
        ("PUT /v1/stream/t", &[fork], ""),
        ("PUT /v1/stream/t", &[fork, long_host], "x"),
        ("POST /v1/stream/s", &[TEXT], "x"),
        ("POST /v1/stream/s", &[("stream-barrier", "1"), ("stream-incarnation", "1")], ""),
        (
            "POST /v1/stream/s",
            &[("producer-id", "p"), ("producer-epoch", "1"), ("producer-fence", "true")],
            "",
        ),
        ("POST /v1/batch", &[], "{\"stream\":\"s\",\"content-type\":\"text/plain\",\"length\":1}\nx"),
        ("PATCH /v1/stream/s", &[], "{}"),
        ("PATCH /v1/stream/s", &[], &nested_patch),
        ("DELETE /v1/stream/s", &[], ""),
        ("DELETE /v1/stream/s?purge=true", &[], ""),
        ("POST /v1/trim/s?offset=1", &[], ""),
        ("HEAD /v1/stream/s", &[], ""),
        ("HEAD /v1/stream/s", &[long_tag], ""),
        ("HEAD /v1/stream/s?incarnation=true", &[], ""),
        ("GET /v1/stream/s", &[], ""),
        ("GET /v1/stream/s?tail_bytes=1", &[], ""),
        ("GET /v1/stream/s?tail_bytes=1", &[long_tag], ""),
        ("GET /v1/stream/s?offset=now&live=long-poll", &[], ""),
        ("GET /v1/stream/s?tail_bytes=1&live=long-poll", &[], ""),
        ("GET /v1/stream/s?offset=now&live=long-poll", &[long_tag], ""),
        ("GET /v1/stream/s?offset=now&live=sse", &[], ""),
        ("POST /v1/read?live=sse", &[], r#"{"stream":"s","offset":"now"}"#),
        ("GET /v1/metadata/s", &[], ""),
        ("GET /v1/inspect/s", &[], ""),
        ("GET /v1/streams", &[], ""),
        ("GET /readyz?wait", &[], ""),
        (&long_admin_target, &[], ""),
    ];
    for &(target, headers, body) in requests {
        run_test(async |server| {
            server.create_memory_client().create_stream("s", &[TEXT], "x").await;
            // The router keeps each request, and the leader no reply.
            server.ignore_requests();
            pause();
            let (input, metrics) =
                (encode_requests(REQUEST_COUNT, target, headers, body), server.gateway.get_metrics());
            let measure_bytes = async || {
                sleep(Duration::from_millis(50)).await;
                let charged_bytes =
                    metrics.budgets.get_request_bytes() + (metrics.budgets.get_tail_count() << 12);
                (ALLOCATED_BYTES.get(), charged_bytes)
            };
            let (initial_bytes, _) = measure_bytes().await;
            let socket = send_input(&server, &input).await;
            let (allocated_bytes, charged_bytes) = measure_bytes().await;
            let [allocated_bytes, charged_bytes] =
                [(allocated_bytes - initial_bytes) as usize, charged_bytes]
                    .map(|bytes| bytes / REQUEST_COUNT);
            assert_eq!(metrics.client_errors.get_value(), 0, "{target:.50}");
            assert!(
                allocated_bytes <= charged_bytes + OTHER_BYTES,
                "{target:.50} holds {allocated_bytes} bytes, and is charged {charged_bytes}"
            );
            drop(socket);
            assert_eq!(measure_bytes().await.1, 0, "{target:.50} outlives its client");
        });
    }
}

#[test]
fn bound_the_pages_that_wait_while_a_response_searches_its_end() {
    let config = GatewayConfig { max_buffered_body_bytes: 16 << 20, ..Default::default() };
    run_test_with_config(config, async |server| {
        server
            .create_memory_client()
            .create_stream("s", &[JSON], format!("\"{}\"", "x".repeat(2 << 20)))
            .await;
        let (second_read_count, max_bytes) = (Rc::new(Cell::new(0)), 500_000);
        let counter = second_read_count.clone();
        // Each page has its own buffer, as it does from another node. The search gets no byte in time.
        server.set_read_filter(move |result| {
            result.map(|page| ReadPage {
                data: if page.offset.0 == 0 { page.data.to_vec().into() } else { Default::default() },
                ..page
            })
        });
        server.set_reply_delay(move |request| match request {
            Request::Read(read) if read.start != ReadStart::Beginning => {
                counter.set(counter.get() + 1);
                Duration::from_secs(60)
            }
            _ => Duration::ZERO,
        });
        pause();
        let (input, initial_bytes) = (
            encode_requests(100, &format!("GET /v1/stream/s?max_bytes={max_bytes}"), &[], ""),
            ALLOCATED_BYTES.get(),
        );
        let _socket = send_input(&server, &input).await;
        wait_until(|| second_read_count.get() >= 100).await;
        let allocated_bytes = ALLOCATED_BYTES.get() - initial_bytes;
        assert!(allocated_bytes < 8 << 20, "{allocated_bytes} bytes");
    });
}

#[test]
fn begin_few_requests_of_each_connection_in_one_turn() {
    run_test(async |server| {
        let (input, metrics) = (encode_requests(2000, "GET /", &[], ""), server.gateway.get_metrics());
        let (mut client_end, server_end) = tokio::io::duplex(input.len());
        client_end.write_all(&input).await.unwrap();
        let socket = tokio::io::join(server_end, tokio::io::sink());
        let mut connection = std::pin::pin!(server.gateway.clone().serve_tls_connection(socket, None));
        while metrics.requests.get_value() < 2000 {
            let previous_count = metrics.requests.get_value();
            assert!(futures::poll!(&mut connection).is_pending());
            assert!(metrics.requests.get_value() - previous_count <= 256);
            tokio::task::yield_now().await;
        }
    });
}

/// Runs `test` with the budgets of a worker that has 256 MiB.
fn run_with_smallest_worker(test: impl AsyncFnOnce(TestServer)) {
    run_test_with_config(GatewayConfig { max_buffered_body_bytes: 16 << 20, ..Default::default() }, test);
}

#[test]
fn admit_a_burst_of_listings_or_health_checks_from_one_client() {
    const REQUEST_COUNT: usize = 1000;
    // The first health check of a connection needs no permit.
    for (target, expected_kib) in
        [("GET /v1/inspect/s", 8 * REQUEST_COUNT), ("GET /readyz?wait", 3 * (REQUEST_COUNT - 1))]
    {
        run_with_smallest_worker(async |server| {
            server.ignore_requests();
            pause();
            let _socket = send_input(&server, &encode_requests(REQUEST_COUNT, target, &[], "")).await;
            sleep(Duration::from_millis(50)).await;
            let request_bytes = server.gateway.get_metrics().budgets.get_request_bytes();
            assert_eq!(request_bytes, expected_kib << 10, "{target}");
        });
    }
}

/// Expected to fail. See `journal/bugs/large-bursts-are-refused-or-reset.md`.
#[test]
#[should_panic(expected = "reads were refused")]
fn admit_a_burst_of_reads_from_the_end() {
    run_with_smallest_worker(async |server| {
        server.ignore_requests();
        pause();
        let input = encode_requests(2000, "GET /v1/stream/s?tail_bytes=1", &[], "");
        let _socket = send_input(&server, &input).await;
        sleep(Duration::from_millis(50)).await;
        let refused_count = server.gateway.get_metrics().server_errors.get_value();
        assert!(refused_count == 0, "{refused_count} reads were refused");
    });
}

#[test]
fn reset_only_the_blocked_responses_beyond_half_of_their_budget_while_memory_is_low() {
    run_with_smallest_worker(async |server| {
        let metrics = server.gateway.get_metrics();
        metrics.budgets.set_restricted(true);
        let mut open_responses = Vec::new();
        let mut open_blocked_responses = async |count: usize| {
            let mut sender = connect_with_window(&server, 0).await.ready().await.unwrap();
            for _ in 0..count {
                let request = http::Request::get("http://test/").body(()).unwrap();
                sender = sender.ready().await.unwrap();
                open_responses.push(sender.send_request(request, true).unwrap().0.await);
            }
            metrics.budgets.get_backlog_bytes()
        };
        assert!(open_blocked_responses(1).await > 0, "the first response was reset");
        let mut backlog_bytes = 0;
        for _ in 0..20 {
            backlog_bytes = open_blocked_responses(1000).await;
        }
        assert!(backlog_bytes.abs_diff(8 << 20) < 64 << 10, "backlog_bytes is {backlog_bytes}");
        assert_eq!(metrics.evicted_clients.get_value(), 0);
        let response = open_responses.pop().unwrap();
        let read_body = async { response?.into_body().data().await.unwrap() };
        let result =
            tokio::time::timeout(Duration::from_secs(20), read_body).await.expect("the response waits");
        assert_eq!(result.unwrap_err().reason(), Some(h2::Reason::INTERNAL_ERROR));
    });
}
