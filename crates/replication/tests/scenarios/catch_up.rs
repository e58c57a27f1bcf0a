//! Followers that need a snapshot.

use std::time::Duration;

use tailwater_replication::{FetchedSnapshot, Job, NodeCondition, REPAIR_INTERVAL};
use tailwater_types::{Fitness, NodeId};

use crate::cluster::{GROUP, NODES, TestCluster};

/// Node 3 is fetching a snapshot from node 1. Only the nodes in `small_log_nodes` have dropped what it lacks.
pub fn create_cluster_with_fetching_follower(small_log_nodes: &[u32]) -> TestCluster {
    let mut cluster = TestCluster::create_with(&NODES, |config| {
        if small_log_nodes.contains(&config.node_id.0) {
            config.log_cache_bytes = 256 << 10;
        }
    });
    cluster.isolate_node(3);
    (0..16).for_each(|sequence| cluster.append_bytes(1, sequence, 32 << 10));
    cluster.advance_time(Duration::from_secs(1));
    cluster[1].run_checkpoint();
    cluster[2].run_checkpoint();
    cluster.heal_network();
    cluster.wait_until(|cluster| find_fetch_source(cluster) == Some(1));
    cluster
}

fn find_fetch_source(cluster: &TestCluster) -> Option<u32> {
    cluster[3].jobs.iter().find_map(|job| match job {
        Job::FetchSnapshot { source, .. } => Some(source.0),
        _ => None,
    })
}

fn assert_fetch_cancelled_after_failover(mut cluster: TestCluster) {
    let is_cancelled = |cluster: &TestCluster| {
        cluster[3].jobs.iter().any(|job| matches!(job, Job::CancelSnapshotFetches { source: NodeId(1) }))
    };
    assert!(!is_cancelled(&cluster));
    cluster.isolate_node(1);
    assert!(cluster.wait_until(is_cancelled) < Duration::from_secs(3));
}

/// Bug 6.
#[test]
fn cancel_fetch_from_silent_node_when_new_leader_offers_snapshot() {
    assert_fetch_cancelled_after_failover(create_cluster_with_fetching_follower(&[1, 2]));
}

/// The fetch would hold a transfer slot that other groups wait for.
#[test]
fn cancel_fetch_from_silent_node_when_new_leader_sends_log() {
    assert_fetch_cancelled_after_failover(create_cluster_with_fetching_follower(&[1]));
}

/// Bug 7.
#[test]
fn fetch_snapshot_from_other_voter_when_leader_is_corrupt() {
    let mut cluster = create_cluster_with_fetching_follower(&[1, 2]);
    // Node 2 would otherwise take over, which a group of five with two lagging followers cannot do.
    cluster[2].shard.set_condition(NodeCondition { fitness: Fitness::Unfit, ..Default::default() });
    cluster.advance_time(Duration::from_secs(1));
    for _ in 0..200 {
        if find_fetch_source(&cluster) == Some(1) {
            cluster[3].jobs.clear();
            cluster[3].shard.complete_snapshot_fetch(GROUP, None);
        }
        cluster[1].shard.repair_replica(GROUP);
        cluster.advance_time(REPAIR_INTERVAL);
    }
    assert_eq!((cluster.find_leader(&NODES), find_fetch_source(&cluster)), (Some(1), Some(2)));
}

/// Bug 3: by the next heartbeat, the leader's log would have moved past the snapshot.
#[test]
fn continue_by_log_as_soon_as_snapshot_is_installed() {
    let mut cluster = create_cluster_with_fetching_follower(&[1]);
    cluster.append_bytes(1, 16, 10);
    let raft_state = cluster[1].run_checkpoint();
    cluster.append_bytes(1, 17, 10);

    let snapshot = FetchedSnapshot { raft_state: &raft_state, header: None, is_delta: false };
    assert!(cluster[3].shard.complete_snapshot_fetch(GROUP, Some(snapshot)));
    cluster[3].run_checkpoint();
    cluster.heal_network();
    let [leader_last, follower_last] = [1, 3].map(|id| cluster[id].shard.list_replica_reports()[0].last);
    assert_eq!(follower_last, leader_last);
}
