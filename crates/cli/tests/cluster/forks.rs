//! Forks, listing, inspection, trimming and writer timeouts, over HTTP and through the commands.

use std::thread;

use serde_json::{Value, json};
use tailwater_testkit::{ClusterOptions, HttpResponse, TestCluster, send_request, wait_until};
use tailwater_types::StreamOffset;

use crate::support::{
    BINARY_TYPE, EventReader, MIB, RecordedStream, assert_bytes_equal, assert_problem, build_tiering_options,
    get_next_offset, run_tailwater, send_once, send_with_retries, start_cluster, wait_until_tiered,
};

fn send_to_stream(cluster: &TestCluster, method: &str, target: &str) -> HttpResponse {
    send_with_retries(method, &cluster.get_stream_url(1, target), &[], &[])
}

fn create_fork(cluster: &TestCluster, source: &str, name: &str, body: &[u8]) -> HttpResponse {
    let source_path = format!("/v1/stream/{source}");
    send_with_retries("PUT", &cluster.get_stream_url(2, name), &[("stream-forked-from", &source_path)], body)
}

fn get_json(cluster: &TestCluster, path: &str) -> Value {
    let response = send_with_retries("GET", &format!("{}{path}", cluster.get_node_url(1)), &[], &[]);
    serde_json::from_slice(&response.body).unwrap()
}

fn run_command(cluster: &TestCluster, command_line: &str, input: &[u8]) -> String {
    let arguments: Vec<_> = command_line.split(' ').chain(["--endpoint", cluster.get_node_url(1)]).collect();
    String::from_utf8(run_tailwater(&arguments, input).expect_success()).unwrap()
}

#[test]
fn continue_copy_of_cold_bytes_after_every_node_is_killed() {
    let mut cluster = start_cluster(build_tiering_options());
    let mut source = RecordedStream::create(&cluster, 0, "source");
    (0..5).for_each(|_| source.append_generated_bytes(0, MIB));
    wait_until_tiered(&cluster, &[0, 1, 2]);
    let report = get_json(&cluster, "/v1/inspect/source");
    assert_eq!(report["cold_range"], json!({ "start": 0, "end": 5 * MIB }));
    assert_eq!(report["hot_range"], json!({ "start": 5 * MIB, "end": 5 * MIB }));

    cluster.set_store_faults(r#"{"stall": true}"#);
    let url = cluster.get_stream_url(0, "fork");
    let request =
        thread::spawn(move || send_request("PUT", &url, &[("stream-forked-from", "/v1/stream/source")], &[]));
    wait_until("the source is pinned", || get_json(&cluster, "/v1/inspect/source")["fork_count"] == 1);
    assert_problem(&send_to_stream(&cluster, "GET", "fork"), 404, "stream_not_found");
    assert_eq!(run_command(&cluster, "list", b""), "source\n");
    cluster.kill_all_nodes();
    assert!(!request.join().unwrap().is_ok_and(|response| response.status < 500));

    cluster.set_store_faults("{}");
    (0..3).for_each(|index| cluster.restart_node(index));
    cluster.wait_until_ready();
    assert_eq!(send_to_stream(&cluster, "HEAD", "fork").status, 404);
    assert_eq!(
        get_next_offset(&create_fork(&cluster, "source", "fork", b"")).offset,
        StreamOffset(5 * MIB as u64)
    );
    assert_eq!(send_to_stream(&cluster, "DELETE", "source").status, 204);
    assert_bytes_equal(&send_to_stream(&cluster, "GET", "fork").body, source.get_content(), "fork");
    assert_eq!(send_to_stream(&cluster, "DELETE", "fork").status, 204);
    wait_until("the source is released", || send_to_stream(&cluster, "HEAD", "source").status == 404);
}

#[test]
fn accept_only_own_and_inherited_tokens() {
    let cluster = start_cluster(ClusterOptions::default());
    let create_stream = |name| {
        get_next_offset(&send_with_retries("PUT", &cluster.get_stream_url(0, name), &[BINARY_TYPE], b"abc"))
    };
    let (source_token, deleted_token) = (create_stream("source"), create_stream("fork"));
    send_to_stream(&cluster, "DELETE", "fork");
    let fork_token = get_next_offset(&create_fork(&cluster, "source", "fork", b"def"));
    assert!(fork_token.to_string() > source_token.to_string());
    let later_token =
        get_next_offset(&send_once("POST", &cluster.get_stream_url(0, "source"), &[BINARY_TYPE], b"x"));
    assert_eq!(send_to_stream(&cluster, "GET", &format!("fork?offset={source_token}")).get_text(), "def");
    for token in [deleted_token, later_token] {
        assert_problem(
            &send_to_stream(&cluster, "GET", &format!("fork?offset={token}")),
            410,
            "stream_recreated",
        );
    }
}

#[test]
fn create_one_fork_from_concurrent_requests_and_purge_all_descendants() {
    let cluster = start_cluster(ClusterOptions::default());
    let mut root = RecordedStream::create(&cluster, 0, "root");
    root.append_generated_bytes(0, 3 * MIB);
    let url = cluster.get_stream_url(2, "a");
    let send_fork =
        || send_with_retries("PUT", &url, &[("stream-forked-from", "/v1/stream/root")], &[]).status;
    let mut statuses =
        thread::scope(|scope| [(); 4].map(|()| scope.spawn(send_fork)).map(|task| task.join().unwrap()));
    statuses.sort_unstable();
    assert_eq!(statuses, [200, 200, 200, 201]);
    assert_bytes_equal(&send_to_stream(&cluster, "GET", "a").body, root.get_content(), "fork");

    for pair in ["root b", "a c", "c d"] {
        run_command(&cluster, &format!("fork {pair} --offset 5"), b"");
    }
    run_command(&cluster, "delete c", b"");
    assert_problem(&send_to_stream(&cluster, "GET", "c"), 410, "stream_soft_deleted");
    assert_problem(&send_to_stream(&cluster, "PUT", "c"), 409, "held_by_forks");
    assert_eq!(run_command(&cluster, "list", b""), "a\nb\nd\nroot\n");
    run_command(&cluster, "delete a --purge", b"");
    assert_eq!(run_command(&cluster, "list", b""), "b\nroot\n");
    assert_eq!(get_json(&cluster, "/v1/inspect/root")["fork_count"], 1);
    run_command(&cluster, "delete root --purge", b"");
    for name in ["root", "a", "b", "c", "d"] {
        assert_eq!(get_json(&cluster, &format!("/v1/inspect/{name}"))["code"], "stream_not_found");
    }
}

#[test]
fn list_saved_and_unsaved_streams_in_pages() {
    let cluster = start_cluster(build_tiering_options());
    let send_to_range = |method, numbers: &mut dyn Iterator<Item = usize>| {
        numbers.for_each(|number| {
            assert!(send_to_stream(&cluster, method, &format!("u/{number:03}")).status < 300)
        });
    };
    send_to_range("PUT", &mut (0..200).step_by(2));
    ["u", "u0", "t/1"].into_iter().for_each(|name| drop(send_to_stream(&cluster, "PUT", name)));
    wait_until_tiered(&cluster, &[0, 1, 2]);
    send_to_range("PUT", &mut (1..200).step_by(2));
    send_to_range("DELETE", &mut (0..200).step_by(3));
    let expected: Vec<_> =
        (0..200).filter(|number| number % 3 != 0).map(|number| format!("u/{number:03}")).collect();
    for limit in [1, 7, 1000] {
        let (mut names, mut after) = (Vec::new(), Some(String::new()));
        while let Some(name) = after {
            let page = get_json(&cluster, &format!("/v1/streams?prefix=u/&limit={limit}&after={name}"));
            let streams = page["streams"].as_array().unwrap();
            assert!(streams.len() <= limit);
            names.extend(streams.iter().map(|stream| stream["name"].as_str().unwrap().to_owned()));
            after = page["next_after"].as_str().map(str::to_owned);
        }
        assert_eq!(names, expected, "limit {limit}");
    }
    assert_eq!(run_command(&cluster, "list u/ --after u/001 --limit 2", b""), "u/002\nu/004\n");
    assert_eq!(get_json(&cluster, "/v1/streams?limit=1001")["code"], "invalid_query");
}

#[test]
fn trim_json_stream_only_between_messages() {
    let cluster = start_cluster(ClusterOptions::default());
    run_command(&cluster, "create chat --content-type application/json", b"");
    run_command(&cluster, "append chat", b"10 20 30");
    let url = format!("{}/v1/trim/chat", cluster.get_node_url(0));
    assert_problem(&send_once("POST", &format!("{url}?offset=4"), &[], &[]), 400, "offset_inside_message");
    assert_problem(&send_once("POST", &format!("{url}?offset=10"), &[], &[]), 400, "offset_beyond_tail");
    assert_problem(&send_once("POST", &url, &[], &[]), 400, "invalid_query");
    assert!(run_command(&cluster, "trim chat --offset 3", b"").ends_with("003\n"));
    assert!(run_command(&cluster, "trim chat --offset 0", b"").ends_with("003\n"));
    run_command(&cluster, "fork chat copy", b"");
    assert_eq!(run_command(&cluster, "read copy", b""), "20\n30\n");
}

#[test]
fn close_stream_after_writer_timeout_and_leader_failure() {
    let mut cluster = start_cluster(build_tiering_options());
    run_command(&cluster, "create chat --writer-timeout 5s", b"");
    run_command(&cluster, "create long-timeout --writer-timeout 1h", b"");
    send_once("POST", &cluster.get_stream_url(0, "chat"), &[BINARY_TYPE], b"Hel");
    let leader_index = get_json(&cluster, "/v1/inspect/chat")["leader"].as_u64().unwrap() as usize - 1;
    let reader_index = (leader_index + 1) % 3;
    let reader = EventReader::open(&cluster.get_stream_url(reader_index, "chat"), 0);
    cluster.kill_node(leader_index);
    reader.assert_receives_closure(b"Hel");
    for (name, expected_reason) in [("chat", Some("failed")), ("long-timeout", None)] {
        let response = send_with_retries("HEAD", &cluster.get_stream_url(reader_index, name), &[], &[]);
        assert_eq!(response.get_header("stream-close-reason"), expected_reason);
    }
}

#[test]
fn report_producers_readers_and_close_reason() {
    let cluster = start_cluster(ClusterOptions::default());
    run_command(&cluster, "create chat", b"");
    (0..6).for_each(|_| drop(run_command(&cluster, "append chat", b"x")));
    let _reader = EventReader::open(&cluster.get_stream_url(2, "chat"), 0);
    let report: Value = serde_json::from_str(&run_command(&cluster, "inspect chat --json", b"")).unwrap();
    assert_eq!(report["producers"].as_array().unwrap().len(), 6);
    assert_eq!(report["readers"], json!([{ "node": 3, "worker_count": 1 }]));
    assert_eq!(report["hot_range"], json!({ "start": 0, "end": 6 }));

    run_command(&cluster, "close chat --reason cancelled", b"");
    assert!(run_command(&cluster, "inspect chat", b"").contains("close reason    cancelled\n"));
    assert!(run_command(&cluster, "list --json", b"").contains(r#""close_reason":"cancelled""#));
    for query in ["offset=-1", "offset=6&live=long-poll"] {
        let response = send_to_stream(&cluster, "GET", &format!("chat?{query}"));
        assert_eq!(response.get_header("stream-close-reason"), Some("cancelled"));
    }
    let events = send_to_stream(&cluster, "GET", "chat?offset=0&live=sse").get_text();
    assert!(events.contains(r#""closeReason":"cancelled""#), "{events}");
}

#[test]
fn inherit_current_range_when_continuing_interrupted_copy() {
    let mut cluster = start_cluster(build_tiering_options());
    let mut source = RecordedStream::create(&cluster, 0, "source");
    source.append_generated_bytes(0, 100);
    wait_until_tiered(&cluster, &[0, 1, 2]);
    cluster.set_store_faults(r#"{"stall": true}"#);
    let url = cluster.get_stream_url(0, "fork");
    let request =
        thread::spawn(move || send_request("PUT", &url, &[("stream-forked-from", "/v1/stream/source")], &[]));
    wait_until("the source is pinned", || get_json(&cluster, "/v1/inspect/source")["fork_count"] == 1);
    cluster.kill_node(0);
    assert!(!request.join().unwrap().is_ok_and(|response| response.status < 500));
    cluster.set_store_faults("{}");

    source.append_generated_bytes(1, 20);
    assert_eq!(get_next_offset(&create_fork(&cluster, "source", "fork", b"")).offset, StreamOffset(120));
    assert_bytes_equal(&send_to_stream(&cluster, "GET", "fork").body, source.get_content(), "fork");
}

#[test]
fn refuse_tokens_of_deleted_fork_in_its_successor() {
    let cluster = start_cluster(ClusterOptions::default());
    send_with_retries("PUT", &cluster.get_stream_url(0, "source"), &[BINARY_TYPE], b"question;");
    create_fork(&cluster, "source", "fork", b"");
    let metadata = send_to_stream(&cluster, "HEAD", "fork");
    send_to_stream(&cluster, "DELETE", "fork");
    create_fork(&cluster, "source", "fork", b"second answer");
    for header in ["stream-start-offset", "stream-next-offset"] {
        let target = format!("fork?offset={}", metadata.get_header(header).unwrap());
        assert_problem(&send_to_stream(&cluster, "GET", &target), 410, "stream_recreated");
        let trim_url = format!("{}/v1/trim/{target}", cluster.get_node_url(0));
        assert_problem(&send_with_retries("POST", &trim_url, &[], &[]), 410, "stream_recreated");
    }
}
