//! The route map, its hints, and readiness.

use std::thread;

use serde_json::Value;
use tailwater_testkit::{ClusterOptions, TestCluster, send_request, wait_until};
use tailwater_types::StreamName;

use crate::support::*;

fn fetch_routes(cluster: &TestCluster, node_index: usize) -> Value {
    fetch_json(cluster, node_index, "/v1/routes")
}

fn list_readiness(routes: &Value) -> Vec<bool> {
    routes["nodes"].as_array().unwrap().iter().map(|node| node["ready"] == true).collect()
}

/// Returns the index of the node that `routes` names as the leader of the stream `chat`.
fn get_leader_index(routes: &Value) -> usize {
    let group = StreamName::parse("chat").unwrap().get_group(routes["group_count"].as_u64().unwrap() as u32);
    routes["leaders"][group.0 as usize].as_u64().unwrap() as usize - 1
}

#[test]
fn name_the_leader_in_map_and_hints_and_follow_a_failover() {
    let mut cluster = start_cluster(ClusterOptions::default());
    let stream = RecordedStream::create(&cluster, 0, "chat");
    wait_until_leaders_balanced(&cluster);
    let wait_for_agreement = |cluster: &TestCluster, node_index, expected_readiness: &[bool]| {
        wait_until("the hints name the leader in the route map", || {
            let routes = fetch_routes(cluster, node_index);
            let (leader_index, url) = (get_leader_index(&routes), stream.get_url(node_index));
            let response = send_with_retries("GET", &format!("{url}?route=unknown"), &[], &[]);
            list_readiness(&routes) == expected_readiness
                && response.get_header("stream-preferred-endpoint")
                    == Some(cluster.get_node_url(leader_index))
                && response.get_header("stream-route") == routes["nodes"][leader_index]["route"].as_str()
        });
    };
    (0..3).for_each(|node_index| wait_for_agreement(&cluster, node_index, &[true; 3]));
    wait_until("a batch's result names the leader only through another node", || {
        let leader_index = get_leader_index(&fetch_routes(&cluster, 0));
        (0..3).all(|node_index| {
            let url = format!("{}/v1/batch", cluster.get_node_url(node_index));
            let item = br#"{"stream":"chat","length":0,"stream-keep-alive":true}"#;
            let result: Value =
                serde_json::from_slice(&send_with_retries("POST", &url, &[], item).body).unwrap();
            let expected_key = (node_index != leader_index).then(|| format!("n{}", leader_index + 1));
            result["status"] == 204 && result["stream-route"].as_str() == expected_key.as_deref()
        })
    });
    assert_eq!(fetch_routes(&cluster, 0)["nodes"][1]["peers"], serde_json::json!([1, 3]));
    let url = format!("{}/v1/routes", cluster.get_node_url(0));
    wait_until("the map is unchanged between two polls", || {
        let response = send_once("GET", &url, &[], &[]);
        send_once("GET", &url, &[("if-none-match", response.get_header("etag").unwrap())], &[]).status == 304
    });

    let leader_index = get_leader_index(&fetch_routes(&cluster, 0));
    cluster.kill_node(leader_index);
    wait_for_agreement(&cluster, (leader_index + 1) % 3, &[0, 1, 2].map(|index| index != leader_index));
}

#[test]
fn send_changes_that_turn_an_earlier_map_into_the_current_one() {
    let mut cluster = start_cluster(ClusterOptions::default());
    let url = format!("{}/v1/routes", cluster.get_node_url(0));
    let poll_routes = |query: &str| {
        let response = send_once("GET", &format!("{url}{query}"), &[], &[]);
        let version = response.get_header("etag").unwrap().replace('"', "");
        (version, serde_json::from_str::<Value>(&response.get_text()).unwrap())
    };
    wait_until("all nodes are in the map", || fetch_routes(&cluster, 0)["nodes"][2]["ready"] == true);
    let (mut version, mut map) = poll_routes("");
    cluster.kill_node(2);
    let mut has_received_changes = false;
    wait_until("the changes have led to a map without the node", || {
        let body;
        (version, body) = poll_routes(&format!("?since={version}"));
        if let Some(leaders) = body["changed_leaders"].as_array() {
            has_received_changes = true;
            leaders
                .iter()
                .for_each(|pair| map["leaders"][pair[0].as_u64().unwrap() as usize] = pair[1].clone());
            for node in body["changed_nodes"].as_array().unwrap() {
                let mut nodes = map["nodes"].as_array_mut().unwrap().iter_mut();
                *nodes.find(|known| known["id"] == node["id"]).unwrap() = node.clone();
            }
        } else {
            map = body;
        }
        let (latest_version, latest_map) = poll_routes("");
        assert!(latest_version != version || latest_map == map);
        has_received_changes && map["nodes"][2]["ready"] == false
    });
}

#[test]
fn fail_readiness_and_end_tails_while_cut_off() {
    let cluster = start_cluster(ClusterOptions::default().with_setting("http.sse_rotation_interval", "0s"));
    let url = format!("{}?offset=now&live=sse", RecordedStream::create(&cluster, 0, "chat").get_url(0));
    let tail = thread::spawn(move || send_once("GET", &url, &[], &[]));
    wait_until("the tail is open", || cluster.get_metric(0, "tailwater_router_subscriptions") == 1.0);
    [1, 2].into_iter().for_each(|index| cluster.pause_node(index));
    let url = format!("{}/readyz", cluster.get_node_url(0));
    wait_until("the node is cut off", || send_once("GET", &url, &[], &[]).get_text().contains("cut off"));
    assert_eq!(tail.join().unwrap().status, 200);
    [1, 2].into_iter().for_each(|index| cluster.resume_node(index));
    cluster.wait_until_ready();
}

#[test]
fn serve_with_failing_readiness_between_two_terminations() {
    let mut cluster = start_cluster(ClusterOptions::default().with_setting("http.shutdown_delay", "1h"));
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    cluster.wait_until_ready();
    cluster.send_sigterm(0);
    let url = format!("{}/readyz", cluster.get_node_url(0));
    wait_until("the node is unready", || send_once("GET", &url, &[], &[]).status == 503);
    wait_until("the node has left the map", || {
        list_readiness(&fetch_routes(&cluster, 1)) == [false, true, true]
    });
    wait_until("the node leads no group", || cluster.get_metric(0, "tailwater_leaders") == 0.0);
    stream.append_bytes(0, b"still served");
    cluster.terminate_node(0);
    assert!(send_request("GET", &url, &[], &[]).is_err());
}
