//! Packet loss as evidence that a node is slow.

use std::time::Duration;

use tailwater_types::{LossRate, NodeId, Slowness};

use crate::cluster::{NODES, TestCluster};

/// Returns the leader's votes on nodes 2 and 3, when the connections `(source, destination)` lose 3%.
fn find_votes(lossy_connections: &[(u32, u32)]) -> [Option<Slowness>; 2] {
    find_votes_in(TestCluster::create(), lossy_connections)
}

fn find_votes_in(mut cluster: TestCluster, lossy_connections: &[(u32, u32)]) -> [Option<Slowness>; 2] {
    for source in NODES {
        let is_lossy = |NodeId(destination)| lossy_connections.contains(&(source, destination));
        cluster[source].shard.update_loss_rates(|node| LossRate(if is_lossy(node) { 30 } else { 0 }));
    }
    for sequence in 0..10 {
        cluster.append_bytes(1, sequence, 300);
        cluster.advance_time(Duration::from_millis(100));
    }
    [2, 3].map(|id| cluster[id].shard.get_health().slowness_votes.iter().map(|(_, vote)| *vote).max())
}

#[test]
fn find_node_slow_that_loses_packets_in_either_direction() {
    for connection in [(1, 3), (3, 1)] {
        assert_eq!(find_votes(&[connection]), [Some(Slowness::None), Some(Slowness::Severe)]);
    }
}

#[test]
fn find_no_node_slow_if_all_connections_lose_packets() {
    assert_eq!(find_votes(&[(1, 2), (1, 3)]), [Some(Slowness::None); 2]);
    assert_eq!(find_votes(&[(2, 1), (3, 1)]), [Some(Slowness::None); 2]);
}

#[test]
fn find_node_slow_unless_its_own_large_message_is_the_cause() {
    for (is_large_message, expected_vote) in [(false, Some(Slowness::Severe)), (true, None)] {
        let mut cluster = TestCluster::create();
        cluster[1].shard.handle_link_backlog(NodeId(3), is_large_message, Duration::ZERO);
        assert_eq!(find_votes_in(cluster, &[(3, 1)])[1], expected_vote);
    }
}
