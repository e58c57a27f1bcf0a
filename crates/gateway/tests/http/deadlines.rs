//! Requests that wait in queues or take many steps. The clock is paused, so these tests do not take real time.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tailwater_gateway::GatewayConfig;
use tailwater_types::limits::MAX_APPEND_BYTES;
use tailwater_types::{ForkStep, Operation, ReadRequest, ReadStart, Request, StreamCommand};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::{Instant, pause, sleep};

use crate::backpressure::generate_text;
use crate::client::{Client, JSON, Reply, TEXT};
use crate::server::{ReadLimits, TestServer, run_test, run_test_with_config, wait_until};

/// Below the router's first attempt timeout.
const STORE_LATENCY: Duration = Duration::from_secs(2);

async fn expect_timely_reply(request: impl Future<Output = Reply>) -> Reply {
    tokio::time::timeout(Duration::from_secs(30), request).await.expect("no answer within 30 s")
}

async fn send_fork(client: &Client, name: &str, source: &str) -> Reply {
    client.send("PUT", name, &[("stream-forked-from", &format!("/v1/stream/{source}"))], "").await
}

fn delay_page_reads(server: &TestServer) {
    server.set_reply_delay(|request| match request {
        Request::Read(read) if read.max_bytes > 0 => STORE_LATENCY,
        _ => Duration::ZERO,
    });
}

#[test]
fn refuse_queued_large_writes_in_time_without_a_leader() {
    // The writes wait for upload memory, or for the scheduler.
    for max_buffered_body_bytes in [2 * MAX_APPEND_BYTES, 256 << 20] {
        run_test_with_config(
            GatewayConfig { max_buffered_body_bytes, ..Default::default() },
            async |server| {
                let (client, body) = (&server.create_memory_client(), "x".repeat(1 << 20));
                let batch = format!(
                    "{{\"stream\":\"s\",\"content-type\":\"text/plain\",\"length\":{}}}\n{body}",
                    body.len()
                );
                server.depose_leader();
                pause();
                let small_appends = join_all((0..200).map(async |index| {
                    sleep(Duration::from_millis(100 * index)).await;
                    client.send("POST", "s", &[TEXT], "x").await
                }));
                let requests = [("POST", "s", &body), ("PUT", "s", &body), ("POST", "/v1/batch", &batch)];
                let large_writes =
                    join_all(requests.iter().cycle().take(90).map(async |(method, target, body)| {
                        let start_time = Instant::now();
                        let result = client.send(method, target, &[TEXT], body).await.read_body().await;
                        assert!(start_time.elapsed() < Duration::from_secs(30), "{method} {target}");
                        assert!(str::from_utf8(&result).unwrap().contains("\"status\":503"), "{result:?}");
                    }));
                tokio::join!(large_writes, small_appends);
            },
        );
    }
}

/// Sends the head of a largest append, and the first `byte_count` bytes of its body.
async fn begin_largest_append(server: &TestServer, byte_count: usize) -> DuplexStream {
    let (mut socket, server_socket) = tokio::io::duplex(2 * MAX_APPEND_BYTES);
    tokio::task::spawn_local(server.gateway.clone().serve_tls_connection(server_socket, None));
    let request = format!(
        "POST /v1/stream/s HTTP/1.1\r\nhost: test\r\ncontent-type: text/plain\r\n\
         content-length: {MAX_APPEND_BYTES}\r\n\r\n{}",
        "x".repeat(byte_count)
    );
    socket.write_all(request.as_bytes()).await.unwrap();
    socket
}

/// Uploads a largest append in 17 s to a group without a leader, while another upload holds the memory for
/// `hold_seconds`. Its 503 must come within `expected_seconds` of its start.
fn check_refusal_of_slow_upload(hold_seconds: u64, expected_seconds: Range<u64>) {
    let config = GatewayConfig { max_buffered_body_bytes: 2 * MAX_APPEND_BYTES, ..Default::default() };
    run_test_with_config(config, async |server| {
        server.depose_leader();
        pause();
        let other_socket = begin_largest_append(&server, MAX_APPEND_BYTES - 1).await;
        sleep(Duration::from_secs(1)).await;
        tokio::task::spawn_local(async move {
            drop((sleep(Duration::from_secs(hold_seconds)).await, other_socket))
        });
        let start_time = Instant::now();
        let mut socket = begin_largest_append(&server, 1 << 20).await;
        sleep(Duration::from_secs(17)).await;
        socket.write_all(&vec![b'x'; MAX_APPEND_BYTES - (1 << 20)]).await.unwrap();
        let mut status_line = [0; 12];
        socket.read_exact(&mut status_line).await.unwrap();
        let duration = start_time.elapsed();
        assert!(
            expected_seconds.contains(&duration.as_secs()),
            "{duration:?} with hold_seconds={hold_seconds}"
        );
        assert_eq!(str::from_utf8(&status_line), Ok("HTTP/1.1 503"));
    });
}

#[test]
fn count_slow_upload_toward_its_waits_for_memory_and_for_a_leader() {
    for hold_seconds in [18, 60] {
        check_refusal_of_slow_upload(hold_seconds, 19..28);
    }
}

#[test]
fn keep_all_waits_of_slow_upload_that_did_not_lack_memory() {
    check_refusal_of_slow_upload(0, 17 + 19..17 + 28);
}

#[test]
fn let_slow_upload_wait_for_memory_that_is_free_before_its_deadline() {
    check_refusal_of_slow_upload(22, 22..30);
}

#[test]
fn answer_long_fork_in_time_and_continue_it_when_repeated() {
    run_test(async |server| {
        let (client, text) = (server.create_memory_client(), generate_text(200_000));
        client.create_stream("s", &[TEXT], &text).await;
        server.read_limits.set(ReadLimits { max_page_bytes: Some(10_000), max_concurrent_count: None });
        delay_page_reads(&server);
        pause();
        expect_timely_reply(send_fork(&client, "fork", "s"))
            .await
            .assert_problem(504, "outcome_unknown")
            .await;
        assert_eq!(expect_timely_reply(send_fork(&client, "fork", "s")).await.get_status(), 201);
        server.set_reply_delay(|_| Duration::ZERO);
        assert!(client.send_get("fork").await.read_body().await == text);
    });
}

#[test]
fn copy_few_large_forks_at_once_and_let_small_ones_pass() {
    run_test(async |server| {
        let (client, begin_count) = (server.create_memory_client(), Rc::new(Cell::new(0)));
        client.create_stream("large", &[TEXT], generate_text(100_000)).await;
        client.create_stream("small", &[TEXT], "text").await;
        let counter = begin_count.clone();
        server.set_reply_delay(move |request| match request {
            Request::Read(read) if read.name.as_str() == "large" && read.max_bytes > 0 => STORE_LATENCY,
            Request::Write(StreamCommand { operation: Operation::Fork(step), .. }) => {
                counter.set(counter.get() + usize::from(matches!(**step, ForkStep::Begin(_))));
                Duration::ZERO
            }
            _ => Duration::ZERO,
        });
        pause();
        let forks = join_all((0..100).map(async |index| {
            expect_timely_reply(send_fork(&client, &format!("fork-{index}"), "large")).await.get_status()
        }));
        let (statuses, ()) = tokio::join!(forks, async {
            sleep(STORE_LATENCY / 2).await;
            assert_eq!(begin_count.get(), 8);
            assert_eq!(send_fork(&client, "fork", "small").await.get_status(), 201);
            assert!(begin_count.get() <= 17);
        });
        // A refused fork has not begun.
        assert!(statuses.iter().all(|status| matches!(status, 201 | 503)), "{statuses:?}");
        assert_eq!(statuses.iter().filter(|&&status| status == 201).count(), begin_count.get() - 1);
    });
}

#[test]
fn copy_each_page_once_for_equal_concurrent_forks() {
    run_test(async |server| {
        let (client, text) = (server.create_memory_client(), generate_text(200_000));
        client.create_stream("s", &[TEXT], &text).await;
        let copied_bytes = Rc::new(Cell::new(0));
        let counter = copied_bytes.clone();
        server.set_reply_delay(move |request| {
            if let Request::Write(StreamCommand { operation: Operation::Fork(step), .. }) = request
                && let ForkStep::Copy { data, .. } = &**step
            {
                counter.set(counter.get() + data.len());
            }
            Duration::from_millis(10)
        });
        pause();
        let replies = join_all((0..40).map(|_| send_fork(&client, "fork", "s"))).await;
        assert_eq!(replies.iter().filter(|reply| reply.get_status() == 200).count(), 39);
        assert!(copied_bytes.get() <= text.len(), "equal forks repeat their pages: {copied_bytes:?}");
    });
}

#[test]
fn purge_two_levels_of_forks_with_a_linear_number_of_requests() {
    run_test(async |server| {
        let (client, request_count) = (server.create_http2_client().await, Rc::new(Cell::new(0)));
        client.create_stream("root", &[TEXT], "x").await;
        for index in 0..100 {
            send_fork(&client, &format!("child-{index}"), "root").await;
            send_fork(&client, &format!("grandchild-{index}"), &format!("child-{index}")).await;
        }
        let counter = request_count.clone();
        server.set_reply_delay(move |_| {
            counter.set(counter.get() + 1);
            Duration::ZERO
        });
        assert_eq!(client.send("DELETE", "root?purge=true", &[], "").await.get_status(), 204);
        assert!(request_count.get() < 1000, "{} requests", request_count.get());
        let listing = client.send_get("/v1/streams").await.read_body().await;
        assert!(!str::from_utf8(&listing).unwrap().contains("child"), "{listing:?}");
        client.create_stream("root", &[TEXT], "").await;
    });
}

#[test]
fn answer_long_purge_in_time_and_finish_it_afterwards() {
    run_test(async |server| {
        let client = server.create_memory_client();
        client.create_stream("0", &[TEXT], "x").await;
        for index in 1..10 {
            send_fork(&client, &index.to_string(), &(index - 1).to_string()).await;
        }
        server.set_reply_delay(|_| STORE_LATENCY);
        pause();
        let reply = expect_timely_reply(client.send("DELETE", "0?purge=true", &[], "")).await;
        reply.assert_problem(504, "outcome_unknown").await;
        server.set_reply_delay(|_| Duration::ZERO);
        while client.send_get("0").await.get_status() != 404 {
            sleep(STORE_LATENCY).await;
        }
    });
}

#[test]
fn continue_only_few_purges_after_their_deadline() {
    run_test(async |server| {
        let client = server.create_memory_client();
        for chain in 0..12 {
            client.create_stream(&format!("{chain}/0"), &[TEXT], "x").await;
            for index in 1..10 {
                send_fork(&client, &format!("{chain}/{index}"), &format!("{chain}/{}", index - 1)).await;
            }
        }
        server.set_reply_delay(|_| STORE_LATENCY);
        pause();
        let send_to_roots = async |method, query| {
            join_all((0..12).map(async |chain| {
                client.send(method, &format!("{chain}/0{query}"), &[], "").await.get_status()
            }))
            .await
        };
        assert_eq!(send_to_roots("DELETE", "?purge=true").await, [504; 12]);
        server.set_reply_delay(|_| Duration::ZERO);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(send_to_roots("HEAD", "").await.iter().filter(|&&status| status == 404).count(), 8);
    });
}

#[test]
fn find_end_of_large_cold_message_in_time() {
    run_test(async |server| {
        let client = server.create_memory_client();
        client.create_stream("s", &[JSON], "").await;
        for length in [8_300_000, 8_300_000, 8_300_000, 8] {
            client.append_bytes("s", &[JSON], format!("\"{}\"", "x".repeat(length))).await;
        }
        delay_page_reads(&server);
        pause();
        let reply = expect_timely_reply(client.send_get("s?offset=-1&live=long-poll")).await;
        assert_eq!((reply.get_status(), reply.get_next_offset()), (200, 3 * 8_300_003));
    });
}

/// Otherwise the leader would take their streams for idle, and let their timers fire.
#[test]
fn report_appends_that_wait_for_upload_memory_or_for_the_scheduler() {
    for max_buffered_body_bytes in [2 * MAX_APPEND_BYTES, 256 << 20] {
        run_test_with_config(
            GatewayConfig { max_buffered_body_bytes, ..Default::default() },
            async |server| {
                let (client, metrics) = (&server.create_memory_client(), server.gateway.get_metrics());
                let body = "x".repeat(1 << 20);
                let batch = format!("{{\"stream\":\"item\",\"length\":{}}}\n{body}", body.len());
                server.depose_leader();
                pause();
                let small_appends = join_all((0..200).map(async |index| {
                    sleep(Duration::from_millis(100 * index)).await;
                    client.send("POST", "other", &[TEXT], "x").await
                }));
                let earlier_appends = join_all((0..30).map(|_| client.send("POST", "other", &[TEXT], &body)));
                let check_reports = async {
                    wait_until(|| metrics.budgets.get_request_bytes() > 12 << 20).await;
                    sleep(Duration::from_secs(1)).await;
                    let later_appends = join_all([
                        client.send("POST", "s", &[TEXT], &body),
                        client.send("POST", "/v1/batch", &[], &batch),
                    ]);
                    assert!(tokio::time::timeout(Duration::from_secs(3), later_appends).await.is_err());
                    assert!(server.is_reported_as_delayed("s"));
                    // A batch's names are known only once its body has arrived.
                    let is_body_paused = max_buffered_body_bytes == 2 * MAX_APPEND_BYTES;
                    assert_eq!(server.has_report_of_unknown_streams(), is_body_paused);
                    assert!(server.is_reported_as_delayed("item") || is_body_paused);
                };
                tokio::select! {
                    _ = futures::future::join(small_appends, earlier_appends) => panic!("no append is waiting"),
                    () = check_reports => {}
                }
            },
        );
    }
}

#[test]
fn continue_repeated_forks_before_new_ones_begin() {
    run_test(async |server| {
        let client = server.create_memory_client();
        client.create_stream("s", &[TEXT], generate_text(200_000)).await;
        server.read_limits.set(ReadLimits { max_page_bytes: Some(10_000), max_concurrent_count: None });
        delay_page_reads(&server);
        pause();
        let start_time = Instant::now();
        let list_statuses = async |name: String| {
            let mut statuses = vec![send_fork(&client, &name, "s").await.get_status()];
            while statuses.last() != Some(&201) && start_time.elapsed() < Duration::from_secs(30) {
                sleep(Duration::from_secs(1)).await;
                statuses.push(send_fork(&client, &name, "s").await.get_status());
            }
            statuses
        };
        let histories = join_all((0..24).map(|index| list_statuses(format!("fork-{index}")))).await;
        assert_eq!(histories.iter().filter(|statuses| **statuses == [504, 201]).count(), 8, "{histories:?}");
        // The others wait for the 40 s of those copies.
        assert_eq!(
            histories.iter().filter(|statuses| statuses.iter().all(|&status| status == 503)).count(),
            16,
            "{histories:?}"
        );
    });
}

#[test]
fn continue_count_of_sub_offset_messages_when_fork_is_repeated() {
    run_test(async |server| {
        let client = server.create_memory_client();
        let messages: Vec<_> = (0..150).map(|index| format!("\"{index:01000}\"")).collect();
        client.create_stream("s", &[JSON], format!("[{}]", messages.join(","))).await;
        server.read_limits.set(ReadLimits { max_page_bytes: Some(10_000), max_concurrent_count: None });
        delay_page_reads(&server);
        pause();
        let headers = [
            ("stream-forked-from", "/v1/stream/s"),
            ("stream-fork-offset", "0000000000000000_0000000000000000"),
            ("stream-fork-sub-offset", "149"),
        ];
        assert_eq!(client.send("PUT", "fork", &headers, "").await.get_status(), 504);
        let first_offset = Rc::new(Cell::new(None));
        let recorded_offset = first_offset.clone();
        server.set_reply_delay(move |request| {
            if let Request::Read(ReadRequest { start: ReadStart::Pinned(token), .. }) = request {
                recorded_offset.set(recorded_offset.get().or(Some(token.offset.0)));
            }
            Duration::ZERO
        });
        assert_eq!(client.send("PUT", "fork", &headers, "").await.get_status(), 201);
        assert!(first_offset.get() > Some(100_000), "the count began again at {first_offset:?}");
        assert!(
            client.send_get("fork").await.read_body().await == format!("[{}]", messages[..149].join(","))
        );
    });
}

#[test]
fn free_source_before_acknowledging_deletion_whose_first_reply_was_lost() {
    // The writes are the leaf's deletion, and the unpin that removes the middle stream.
    for lost_write_index in 0..2 {
        run_test(async |server| {
            let (client, write_count) = (server.create_memory_client(), Cell::new(0));
            client.create_stream("root", &[TEXT], "x").await;
            // After its first incarnation condition, a group saves no names in sessions.
            let head = client.send("HEAD", "root", &[], "").await;
            let condition = ("stream-incarnation", head.get_header("stream-incarnation").unwrap());
            client.append_bytes("root", &[TEXT, condition], "y").await;
            for (name, source) in [("middle", "root"), ("leaf", "middle")] {
                assert_eq!(send_fork(&client, name, source).await.get_status(), 201);
                assert_eq!(client.send("DELETE", source, &[], "").await.get_status(), 204);
            }
            server.set_reply_delay(move |request| match request {
                Request::Write(_) if write_count.replace(write_count.get() + 1) == lost_write_index => {
                    Duration::from_secs(60)
                }
                _ => Duration::ZERO,
            });
            pause();
            assert_eq!(client.send("DELETE", "leaf", &[], "").await.get_status(), 204);
            assert_eq!(
                client.send("HEAD", "root", &[], "").await.get_status(),
                404,
                "write {lost_write_index}"
            );
        });
    }
}

#[test]
fn acknowledge_no_deletion_of_a_fork_whose_source_does_not_answer() {
    run_test(async |server| {
        let client = server.create_memory_client();
        client.create_stream("root", &[TEXT], "x").await;
        assert_eq!(send_fork(&client, "fork", "root").await.get_status(), 201);
        server.set_reply_delay(|request| match request {
            Request::Write(command) if command.name.as_str() == "root" => Duration::from_secs(60),
            _ => Duration::ZERO,
        });
        pause();
        let reply = expect_timely_reply(client.send("DELETE", "fork", &[], "")).await;
        reply.assert_problem(504, "outcome_unknown").await;
    });
}

/// Expected to fail. See `journal/bugs/source-outlives-last-fork.md`.
#[test]
#[should_panic(expected = "the deletion has no definite answer")]
fn confirm_deletion_of_a_fork_whose_source_does_not_answer() {
    run_test(async |server| {
        let client = server.create_memory_client();
        client.create_stream("root", &[TEXT], "x").await;
        assert_eq!(send_fork(&client, "fork", "root").await.get_status(), 201);
        server.set_reply_delay(|request| match request {
            Request::Write(command) if command.name.as_str() == "root" => Duration::from_secs(60),
            _ => Duration::ZERO,
        });
        pause();
        let status = client.send("DELETE", "fork", &[], "").await.get_status();
        assert_eq!(client.send_get("fork").await.get_status(), 404);
        assert_eq!(status, 204, "the deletion has no definite answer");
    });
}

/// Expected to fail. See `journal/bugs/burst-of-large-appends-exceeds-limits.md`.
#[test]
#[should_panic(expected = "s with hold_seconds=0")]
fn answer_slow_upload_within_30_s_of_its_first_byte() {
    check_refusal_of_slow_upload(0, 0..30);
}
