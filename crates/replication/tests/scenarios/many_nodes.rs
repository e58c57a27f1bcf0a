//! What one leader sends to, and accepts from, the routers of many nodes at once.

use std::time::Duration;

use tailwater_types::*;

use crate::cluster::{GROUP, NODES, TestCluster, build_append, build_read};

const ROUTER_NODES: std::ops::Range<u32> = 10..70;
/// Half of what all links of a worker hold at least.
const MAX_TOTAL_BYTES: usize = 40 << 20;

/// Returns a cluster with the budgets of a small node. Its pages count as queued until the test says otherwise.
fn create_cluster() -> TestCluster {
    TestCluster::create_with(&NODES, |config| {
        (config.read_budget_bytes, config.log_cache_bytes) = (20 << 20, 30 << 20);
    })
}

fn find_page_bytes(cluster: &TestCluster, request_id: u64) -> Option<usize> {
    let Reply::Read(Ok(page)) = cluster.find_reply(request_id)? else {
        panic!("request {request_id} has no page")
    };
    Some(page.data.len())
}

#[test]
fn bound_the_pages_of_all_nodes_together() {
    let mut cluster = create_cluster();
    cluster.append_bytes(1, 0, 1 << 20);
    let nodes = ROUTER_NODES.cycle().take(4000);
    let request_ids: Vec<_> =
        nodes.map(|node| cluster.send_request(node, 1, build_read("stream", false))).collect();
    let total_bytes: usize = request_ids.iter().filter_map(|&id| find_page_bytes(&cluster, id)).sum();
    assert!(total_bytes <= MAX_TOTAL_BYTES, "{total_bytes} bytes are queued");
    // Each time that the links are empty, over a thousand further pages fit.
    for _ in 0..3 {
        cluster[1].shard.update_send_queues(|_| 0);
        cluster.advance_time(Duration::from_millis(40));
    }
    assert!(request_ids.iter().all(|&id| find_page_bytes(&cluster, id).is_some()));
}

#[test]
fn push_only_the_end_of_a_large_append_to_many_nodes() {
    let mut cluster = create_cluster();
    ROUTER_NODES.for_each(|node| _ = cluster.send_request(node, 1, build_read("stream", true)));
    cluster.append_bytes(1, 0, 8 << 20);
    let mut total_bytes = 0;
    for packet in &cluster.router_inbox {
        let Message::Push { event: TailEvent::Appended { offset, data, .. }, .. } = &packet.message else {
            panic!("expected a push to node {}", packet.destination)
        };
        assert!(!data.is_empty() && *offset + data.len() as u64 == StreamOffset(8 << 20));
        total_bytes += data.len();
    }
    assert_eq!(cluster.router_inbox.len(), ROUTER_NODES.len());
    assert!(total_bytes <= MAX_TOTAL_BYTES, "{total_bytes} bytes are queued");
}

#[test]
fn grant_large_writes_in_turn() {
    let mut cluster = create_cluster();
    let build_attempt = |node: u32| AttemptId { group: GROUP, worker: 0, request_id: 1000 + u64::from(node) };
    for node in ROUTER_NODES {
        let offer = WriteOffer { attempt: build_attempt(node), byte_count: 8 << 20 };
        cluster.send_message(node, 1, Message::OfferWrite(offer));
    }
    let list_nodes = |cluster: &TestCluster, reply: Reply| -> Vec<_> {
        ROUTER_NODES
            .filter(|&node| cluster.find_reply(build_attempt(node).request_id) == Some(&reply))
            .collect()
    };
    assert_eq!(list_nodes(&cluster, Reply::Granted(GROUP)), [10]);
    let (request_id, request) = (build_attempt(10).request_id, Box::new(build_append(0, 1)));
    let write =
        Message::Request { group: GROUP, worker: 0, request_id, context: Default::default(), request };
    cluster.send_message(10, 1, write);
    cluster.send_message(11, 1, Message::Cancel(build_attempt(11)));
    let now = cluster.now;
    cluster[1].shard.handle_link_reset(NodeId(12), now);
    cluster.advance_time(Duration::from_millis(2100));
    assert_eq!(list_nodes(&cluster, Reply::Granted(GROUP)), [11, 12, 13]);
    assert_eq!(list_nodes(&cluster, Reply::Refused(Unavailability::GroupOverloaded)), Vec::from_iter(14..70));
}
