//! What the official clients need from a cluster, and faults that other stream servers have had.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Barrier;
use std::thread;

use tailwater_testkit::{ClusterOptions, HttpResponse, TestCluster, wait_until};
use tailwater_types::StreamOffset;

use crate::support::{
    BINARY_TYPE, EventReader, assert_problem, create_stream_per_group, get_next_offset, send_once,
    send_with_retries, start_cluster, wait_until_leaders_balanced,
};

const CLOSED: (&str, &str) = ("stream-closed", "true");

/// Creates `name` and returns its URL on each node.
fn create_stream(cluster: &TestCluster, name: &str, headers: &[(&str, &str)], body: &[u8]) -> [String; 3] {
    let urls = [0, 1, 2].map(|index| cluster.get_stream_url(index, name));
    assert_eq!(send_with_retries("PUT", &urls[0], headers, body).status, 201);
    urls
}

fn send_tuple(url: &str, epoch: u64, sequence: u64, headers: &[(&str, &str)], body: &[u8]) -> HttpResponse {
    let (epoch, sequence) = (epoch.to_string(), sequence.to_string());
    let tuple = [("producer-id", "p"), ("producer-epoch", &epoch), ("producer-seq", &sequence)];
    send_once("POST", url, &[&tuple, headers].concat(), body)
}

fn read_stream(url: &str, query: &str) -> HttpResponse {
    send_once("GET", &format!("{url}?{query}"), &[], &[])
}

/// Runs `task` with each index below `count`, on threads that start together.
fn run_concurrently<T: Send>(count: usize, task: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let (barrier, task) = (&Barrier::new(count), &task);
    thread::scope(|scope| {
        let spawn_task = |index| scope.spawn(move || (barrier.wait(), task(index)).1);
        (0..count)
            .map(spawn_task)
            .collect::<Vec<_>>()
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .collect()
    })
}

/// Returns the responses to a long-poll and an SSE read that are both waiting when `action` runs.
fn wait_on_node(cluster: &TestCluster, url: &str, offset: &str, action: impl FnOnce()) -> [HttpResponse; 2] {
    let count_tails = || cluster.get_metric(1, "tailwater_http_tails");
    wait_until("earlier tails have ended", || count_tails() == 0.0);
    thread::scope(|scope| {
        let readers = ["long-poll", "sse"]
            .map(|mode| scope.spawn(move || read_stream(url, &format!("offset={offset}&live={mode}"))));
        wait_until("both readers wait", || count_tails() == 2.0);
        action();
        readers.map(|reader| reader.join().unwrap())
    })
}

fn start_with_long_polls() -> TestCluster {
    start_cluster(ClusterOptions::default().with_setting("http.long_poll_timeout", "50s"))
}

#[test]
fn hide_election_and_store_each_plain_append_once() {
    let mut cluster = start_cluster(ClusterOptions::default());
    let streams = create_stream_per_group(&cluster);
    wait_until_leaders_balanced(&cluster);
    let urls: Vec<_> = streams.iter().map(|stream| stream.get_url(1).to_owned()).collect();
    let append_bytes = |index: usize| {
        (0..60).for_each(|byte| {
            assert_eq!(send_once("POST", &urls[index], &[BINARY_TYPE], &[byte]).status, 204)
        });
    };
    thread::scope(|scope| {
        scope.spawn(|| run_concurrently(urls.len(), append_bytes));
        wait_until("appends have started", || read_stream(&urls[0], "offset=-1").body.len() > 5);
        cluster.kill_node(0);
    });
    urls.iter().for_each(|url| assert_eq!(read_stream(url, "offset=-1").body, Vec::from_iter(0..60)));
}

#[test]
fn accept_producer_requests_in_reverse_order_also_in_new_epoch() {
    let cluster = start_cluster(ClusterOptions::default());
    let urls = create_stream(&cluster, "chat", &[], b"");
    for epoch in 0..2 {
        // Each request is written to its own connection before its predecessor is.
        let send_request = |sequence: usize| {
            let address = cluster.get_node_url(sequence % 3).trim_start_matches("http://");
            let mut connection = TcpStream::connect(address).unwrap();
            let request = format!(
                "POST /v1/stream/chat HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\ncontent-length: 1\r\n\
                 content-type: application/octet-stream\r\nproducer-id: p\r\nproducer-epoch: {epoch}\r\n\
                 producer-seq: {sequence}\r\n\r\n{sequence}"
            );
            connection.write_all(request.as_bytes()).unwrap();
            connection
        };
        for mut connection in [4, 3, 2, 1, 0].map(send_request) {
            let mut response = String::new();
            connection.read_to_string(&mut response).unwrap();
            assert!(response.starts_with("HTTP/1.1 200"), "{response}");
        }
    }
    assert_eq!(read_stream(&urls[1], "offset=-1").get_text(), "0123401234");
}

#[test]
fn mark_every_conflict_that_is_not_a_gap() {
    let cluster = start_cluster(ClusterOptions::default());
    let [url, ..] = create_stream(&cluster, "chat", &[], b"");
    assert_eq!(send_tuple(&url, 0, 0, &[BINARY_TYPE, ("stream-seq", "b")], b"x").status, 200);
    let assert_conflict = |headers: &[_], code| {
        let response = send_tuple(&url, 0, 1, headers, b"y");
        assert_problem(&response, 409, code);
        assert_eq!(response.get_header("producer-expected-seq"), Some("1"));
        assert_eq!(response.get_header("producer-received-seq"), Some("1"));
    };
    assert_conflict(&[("content-type", "text/plain")], "content_type_mismatch");
    assert_conflict(&[BINARY_TYPE, ("stream-seq", "a")], "stream_seq_regression");
    send_once("POST", &url, &[CLOSED], b"");
    assert_conflict(&[BINARY_TYPE], "stream_closed");
    assert_eq!(send_tuple(&url, 0, 0, &[BINARY_TYPE], b"x").status, 204);
}

#[test]
fn agree_on_offsets_of_concurrent_writers_through_every_node() {
    let cluster = start_cluster(ClusterOptions::default());
    let urls = create_stream(&cluster, "chat", &[], b"");
    let appends = run_concurrently(15, |writer| {
        let append_record = |index| {
            let record = format!("<{writer}:{index}>");
            let end =
                get_next_offset(&send_once("POST", &urls[writer % 3], &[BINARY_TYPE], record.as_bytes()));
            // The offset is valid at once on a node whose replica may lag.
            assert_eq!(read_stream(&urls[(writer + 1) % 3], &format!("offset={end}")).status, 200);
            (end, record)
        };
        (0..10).map(append_record).collect::<Vec<_>>()
    });
    let mut appends = appends.concat();
    appends.sort();
    let expected: String = appends.iter().map(|(_, record)| &record[..]).collect();
    for url in &urls {
        let responses = [read_stream(url, "offset=-1"), send_once("HEAD", url, &[], &[])];
        assert_eq!(responses[0].get_text(), expected);
        assert_eq!(responses.each_ref().map(get_next_offset), [appends[149].0; 2]);
    }
    assert!(appends.iter().all(|(end, record)| expected[..end.offset.0 as usize].ends_with(record)));
}

#[test]
fn store_one_copy_of_tuple_sent_through_all_nodes() {
    let cluster = start_cluster(ClusterOptions::default());
    let urls = create_stream(&cluster, "chat", &[], b"");
    for sequence in 0..20 {
        let responses =
            run_concurrently(3, |index| send_tuple(&urls[index], 0, sequence, &[BINARY_TYPE], b"x"));
        let mut answers: Vec<_> =
            responses.iter().map(|response| (response.status, get_next_offset(response).offset)).collect();
        answers.sort_unstable();
        assert_eq!(answers, [200, 204, 204].map(|status| (status, StreamOffset(sequence + 1))));
    }
    assert_eq!(read_stream(&urls[0], "offset=-1").body, [b'x'; 20]);
}

#[test]
fn close_only_on_true_and_serve_remaining_bytes_afterwards() {
    let cluster = start_cluster(ClusterOptions::default());
    let cases = [("TRUE", true), ("True", true), ("yes", false), ("1", false), ("false", false), ("", false)];
    for (value, is_closing) in cases {
        let headers = [BINARY_TYPE, ("stream-closed", value)];
        let created_urls = create_stream(&cluster, &format!("created-{value}"), &headers, b"abc");
        let appended_urls = create_stream(&cluster, &format!("appended-{value}"), &[], b"a");
        assert_eq!(send_once("POST", &appended_urls[0], &headers, b"bc").status, 204);
        for url in [&created_urls[1], &appended_urls[1]] {
            for query in ["offset=1", "offset=1&live=long-poll"] {
                let response = read_stream(url, query);
                assert_eq!(response.get_text(), "bc");
                assert_eq!(response.get_header("stream-closed").is_some(), is_closing, "{value:?}");
            }
            if is_closing {
                [1, 3]
                    .into_iter()
                    .for_each(|offset| EventReader::open(url, offset).assert_receives_closure(b"abc"));
            }
        }
    }
}

#[test]
fn refuse_trimmed_offsets_and_wait_when_every_byte_is_trimmed() {
    let cluster = start_with_long_polls();
    let urls = create_stream(&cluster, "chat", &[], b"abcdef");
    let trim_stream = |offset| {
        let url = format!("{}/v1/trim/chat?offset={offset}", cluster.get_node_url(0));
        assert_eq!(send_once("POST", &url, &[], &[]).status, 204);
    };
    trim_stream("4");
    for mode in ["false", "long-poll", "sse"] {
        assert_problem(&read_stream(&urls[1], &format!("offset=3&live={mode}")), 410, "offset_trimmed");
    }
    assert_eq!(read_stream(&urls[1], "offset=-1").get_text(), "ef");
    trim_stream("now");
    let append_byte = || drop(send_once("POST", &urls[2], &[BINARY_TYPE, CLOSED], b"g"));
    let [long_poll, events] = wait_on_node(&cluster, &urls[1], "-1", append_byte);
    assert_eq!(long_poll.get_text(), "g");
    assert!(events.get_text().contains("data:Zw==\n"), "{}", events.get_text());
}

#[test]
fn stop_writer_and_tails_when_another_device_closes() {
    let cluster = start_with_long_polls();
    let urls = create_stream(&cluster, "chat", &[], b"");
    send_tuple(&urls[0], 0, 0, &[BINARY_TYPE], b"x");
    let close_stream =
        || drop(send_once("POST", &urls[2], &[CLOSED, ("stream-close-reason", "cancelled")], b""));
    let [long_poll, events] = wait_on_node(&cluster, &urls[1], "1", close_stream);
    assert!(events.get_text().contains(r#""closeReason":"cancelled""#));
    let refusals =
        [send_tuple(&urls[0], 0, 1, &[BINARY_TYPE], b"y"), send_once("POST", &urls[0], &[BINARY_TYPE], b"y")];
    refusals.iter().for_each(|response| assert_problem(response, 409, "stream_closed"));
    for response in refusals.iter().chain([&long_poll]) {
        assert_eq!(response.get_header("stream-closed"), Some("true"));
        assert_eq!(response.get_header("stream-close-reason"), Some("cancelled"));
    }
}

#[test]
fn learn_closure_that_happened_while_node_was_cut_off() {
    let cluster = start_cluster(ClusterOptions::default());
    let streams = create_stream_per_group(&cluster);
    let readers: Vec<_> = streams.iter().map(|stream| EventReader::open(stream.get_url(1), 0)).collect();
    cluster.pause_node(1);
    wait_until("the leaders have dropped the silent node's subscriptions", || {
        [0, 2].into_iter().all(|index| cluster.get_metric(index, "tailwater_subscriptions") == 0.0)
    });
    streams.iter().for_each(|stream| stream.close_stream(0));
    cluster.resume_node(1);
    readers.into_iter().for_each(|reader| reader.assert_receives_closure(b""));
}

#[test]
fn release_waiting_readers_on_deletion_soft_deletion_and_expiry() {
    let cluster = start_with_long_polls();
    let assert_released = |url: &str, (status, code), action: &dyn Fn()| {
        let [long_poll, events] = wait_on_node(&cluster, url, "now", action);
        assert_problem(&long_poll, status, code);
        assert!(!events.get_text().contains("streamClosed"));
    };
    let not_found = (404, "stream_not_found");
    for (name, problem) in [("plain", not_found), ("source", (410, "stream_soft_deleted"))] {
        let urls = create_stream(&cluster, name, &[], b"x");
        if name == "source" {
            create_stream(&cluster, "fork", &[("stream-forked-from", "/v1/stream/source")], b"");
        }
        assert_released(&urls[1], problem, &|| drop(send_once("DELETE", &urls[0], &[], &[])));
    }
    let deadline = std::time::SystemTime::now() + std::time::Duration::from_secs(5);
    let deadline = humantime::format_rfc3339_millis(deadline).to_string();
    let urls = create_stream(&cluster, "expiring", &[("stream-expires-at", &deadline)], b"x");
    assert_released(&urls[1], not_found, &|| ());
}
