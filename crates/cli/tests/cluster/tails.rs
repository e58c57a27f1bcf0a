//! Live reads through a node that does not lead the stream.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::sync::mpsc;
use std::thread;

use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};
use tailwater_types::StreamOffset;

use crate::support::{
    EventReader, RecordedStream, append_to_streams, create_stream_per_group, fetch_json, get_next_offset,
    send_once, start_cluster, wait_until_leaders_balanced,
};

/// Tails every group through node 1 while `stop_node` takes away the leaders on node 0.
fn check_tails_across_leader_change(stop_node: fn(&mut TestCluster)) {
    let mut cluster = start_cluster(ClusterOptions::default());
    let mut streams = create_stream_per_group(&cluster);
    wait_until_leaders_balanced(&cluster);
    let mut readers: Vec<_> = streams.iter().map(|stream| EventReader::open(stream.get_url(1), 0)).collect();
    append_to_streams(&mut streams, 2, 300);
    readers
        .iter_mut()
        .zip(&streams)
        .for_each(|(reader, stream)| reader.assert_receives(stream.get_content()));

    append_to_streams(&mut streams, 2, 300);
    stop_node(&mut cluster);
    append_to_streams(&mut streams, 2, 300);
    for (reader, stream) in readers.into_iter().zip(&streams) {
        stream.close_stream(2);
        reader.assert_receives_closure(stream.get_content());
    }
}

#[test]
fn keep_tails_open_when_leader_is_killed() {
    check_tails_across_leader_change(|cluster| cluster.kill_node(0));
}

#[test]
fn keep_tails_open_when_leader_is_paused() {
    check_tails_across_leader_change(|cluster| cluster.pause_node(0));
}

#[test]
fn keep_tails_open_when_leader_shuts_down() {
    check_tails_across_leader_change(|cluster| cluster.terminate_node(0));
}

/// Opens a response with 1,000 tails of `chat`, and returns its lines.
fn open_many_tails(node_url: &str) -> impl Iterator<Item = String> + use<> {
    let mut socket = TcpStream::connect(node_url.trim_start_matches("http://")).unwrap();
    let body = "{\"stream\": \"chat\", \"offset\": \"-1\"}\n".repeat(1000);
    let head = format!(
        "POST /v1/read?live=sse&encoding=base64 HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\ncontent-length: {}",
        body.len()
    );
    socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
    BufReader::new(socket).lines().map_while(Result::ok)
}

/// A node that knows no ready peer keeps its tails, and stops at once.
fn wait_until_first_node_knows_ready_peer(cluster: &TestCluster) {
    wait_until("node 0 knows a ready peer", || {
        fetch_json(cluster, 0, "/v1/routes")["nodes"][1]["ready"] == true
    });
}

#[test]
fn serve_remaining_tails_while_stopping_node_ends_others() {
    const RESPONSE_COUNT: usize = 16;
    let mut cluster = start_cluster(ClusterOptions::default().with_setting("http.shutdown_delay", "0s"));
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    wait_until_first_node_knows_ready_peer(&cluster);
    let (sender, has_delivery) = mpsc::channel();
    for _ in 0..RESPONSE_COUNT {
        let (sender, mut lines) = (sender.clone(), open_many_tails(cluster.get_node_url(0)));
        // That is the start of the append in Base64.
        thread::spawn(move || sender.send(lines.any(|line| line.contains("bGF0ZSBi"))));
    }
    drop(sender);
    wait_until("all tails are open", || {
        cluster.get_metric(0, "tailwater_http_tails") == 1000.0 * RESPONSE_COUNT as f64
    });
    cluster.send_sigterm(0);
    assert_eq!(has_delivery.recv(), Ok(false));
    stream.append_bytes(1, b"late bytes");
    assert!(has_delivery.iter().any(|has_delivery| has_delivery), "all responses have ended at once");
    cluster.terminate_node(0);
}

#[test]
fn lead_until_tails_have_left_and_route_new_tails_to_replica_with_fewest() {
    let mut cluster = start_cluster(ClusterOptions::default().with_setting("http.shutdown_delay", "0s"));
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    wait_until_leaders_balanced(&cluster);
    wait_until_first_node_knows_ready_peer(&cluster);
    // The drain ends three responses in two seconds.
    for node_index in [0; 16].into_iter().chain([1; 2]) {
        let lines = open_many_tails(cluster.get_node_url(node_index));
        thread::spawn(move || lines.count());
    }
    wait_until("the status has all tails", || {
        let nodes = &fetch_json(&cluster, 2, "/v1/cluster/status")["nodes"];
        nodes[0]["tail_count"] == 16_000 && nodes[1]["tail_count"] == 2_000
    });
    cluster.send_sigterm(0);
    wait_until("the map names other nodes for the tails of the draining node's groups", || {
        let map = fetch_json(&cluster, 2, "/v1/routes");
        let list_values = |name: &str| map[name].as_array().unwrap();
        let led_count = list_values("leaders").iter().filter(|leader| **leader == 1).count();
        let count_groups = |node| list_values("tail_nodes").iter().filter(|pair| pair[1] == node).count();
        (map["nodes"][0]["ready"] == false && map["nodes"][0]["draining"] == true)
            && led_count > 0
            && count_groups(2) + count_groups(3) == led_count
            && count_groups(2) <= count_groups(3)
    });
    stream.append_bytes(0, b"still served");
    cluster.terminate_node(0);
    wait_until("the map has no draining node", || {
        let map = fetch_json(&cluster, 2, "/v1/routes");
        map["nodes"][0]["draining"] == false && map["tail_nodes"] == serde_json::json!([])
    });
}

#[test]
fn answer_waiting_long_poll_with_next_append() {
    let cluster = start_cluster(ClusterOptions::default().with_setting("http.long_poll_timeout", "50s"));
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    stream.append_bytes(0, b"Hello");
    let url = format!("{}?offset=5&live=long-poll", stream.get_url(1));
    let long_poll = thread::spawn(move || send_once("GET", &url, &[], &[]));
    wait_until("the long-poll waits", || cluster.get_metric(1, "tailwater_http_tails") == 1.0);
    stream.append_bytes(2, b", world");
    let response = long_poll.join().unwrap();
    assert_eq!((response.status, response.get_text()), (200, ", world".into()));
    assert_eq!(get_next_offset(&response).offset, StreamOffset(12));
}

#[test]
fn answer_idle_long_poll_without_content() {
    let cluster = start_cluster(ClusterOptions::default().with_setting("http.long_poll_timeout", "200ms"));
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    stream.append_bytes(0, b"Hello");
    let response = send_once("GET", &format!("{}?offset=now&live=long-poll", stream.get_url(1)), &[], &[]);
    assert_eq!((response.status, get_next_offset(&response).offset), (204, StreamOffset(5)));
}
