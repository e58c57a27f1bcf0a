//! Leader weights, and the pace of catch-up.

use std::time::Duration;

use tailwater_replication::{LoadLimits, NodeCondition};
use tailwater_types::{CommitDelay, Fitness, LeaderCapacity, NodeId};

use crate::cluster::{GROUP, NODES, TestCluster};

const MAX_WEIGHT: u8 = LeaderCapacity::MAX_WEIGHT;
const APPEND_BYTES: usize = 32 << 10;
const LARGE_APPEND_BYTES: usize = 2 << 20;

fn set_limits(cluster: &mut TestCluster, id: u32, limits: LoadLimits) {
    cluster[id].shard.set_condition(NodeCondition { limits, ..Default::default() });
}

/// Gives each node a weight and a commit delay in milliseconds, and returns the leader 5 s later. Node 1 is preferred.
fn find_leader_with(cluster: &mut TestCluster, capacities: [(u8, u64); 3]) -> Option<u32> {
    for (id, (weight, delay_ms)) in NODES.into_iter().zip(capacities) {
        let commit_delay = Some(CommitDelay { mean: Duration::from_millis(delay_ms), min: Duration::ZERO });
        set_limits(
            cluster,
            id,
            LoadLimits { leader_capacity: LeaderCapacity { weight, commit_delay }, ..Default::default() },
        );
        cluster[id].shard.set_preferred_leader(GROUP, &NODES.map(NodeId));
    }
    cluster.advance_time(Duration::from_secs(5));
    cluster.find_leader(&NODES)
}

#[test]
fn shed_group_only_to_faster_node_that_accepts_it() {
    let mut cluster = TestCluster::create();
    assert_eq!(find_leader_with(&mut cluster, [(MAX_WEIGHT, 20), (0, 5), (MAX_WEIGHT, 18)]), Some(1));
    assert_eq!(find_leader_with(&mut cluster, [(0, 20), (0, 5), (MAX_WEIGHT, 18)]), Some(1));
    assert_eq!(find_leader_with(&mut cluster, [(0, 20), (0, 5), (MAX_WEIGHT, 8)]), Some(3));
    assert_eq!(find_leader_with(&mut cluster, [(0, 2), (0, 5), (MAX_WEIGHT, 8)]), Some(3));
    assert_eq!(find_leader_with(&mut cluster, [(MAX_WEIGHT, 8); 3]), Some(1));
}

#[test]
fn elect_node_that_accepts_group_after_failure() {
    for (weights, expected_leader) in [([MAX_WEIGHT, 0, MAX_WEIGHT], 3), ([MAX_WEIGHT, MAX_WEIGHT, 0], 2)] {
        let mut cluster = TestCluster::create();
        assert_eq!(find_leader_with(&mut cluster, weights.map(|weight| (weight, 8))), Some(1));
        cluster.isolate_node(1);
        assert_eq!(cluster.wait_for_leader(&[2, 3]), expected_leader);
    }
}

#[test]
fn divide_groups_of_stopping_node_in_proportion_to_weights() {
    let find_successor = |&seed: &u64| {
        let mut cluster = TestCluster::create_with(&NODES, |config| config.seed += 10 * seed);
        assert_eq!(find_leader_with(&mut cluster, [(MAX_WEIGHT, 8), (1, 8), (3, 8)]), Some(1));
        cluster[1].shard.set_condition(NodeCondition { fitness: Fitness::Unfit, ..Default::default() });
        cluster.wait_for_leader(&[2, 3])
    };
    let move_count = (0..100).filter(|seed| find_successor(seed) == 2).count();
    assert!((15..=35).contains(&move_count), "node 2 got the group in {move_count} of 100 clusters");
}

/// Node 3 lacks 2 MiB, and node 1 may send it 1 MiB/s.
fn create_cluster_with_lagging_follower() -> TestCluster {
    let mut cluster = TestCluster::create();
    set_limits(&mut cluster, 1, LoadLimits { catch_up_bytes_per_second: 1 << 20, ..Default::default() });
    cluster.isolate_node(3);
    cluster.advance_time(Duration::from_secs(1));
    (0..64).for_each(|sequence| cluster.append_bytes(1, sequence, APPEND_BYTES));
    cluster.heal_network();
    cluster
}

#[test]
fn reduce_lag_at_catch_up_rate_although_appends_are_faster() {
    let (mut cluster, mut tick_count) = (create_cluster_with_lagging_follower(), 0);
    while cluster[3].get_status().commit_index + 2 < cluster[1].get_status().commit_index && tick_count < 500
    {
        cluster.append_bytes(1, 64 + tick_count, APPEND_BYTES);
        cluster.advance_time(tailwater_replication::TICK_INTERVAL);
        tick_count += 1;
    }
    assert!((80..130).contains(&tick_count), "the follower caught up after {tick_count} ticks");
}

/// Node 3 lacks four appends of 2 MiB, and node 1 may send it 1 MiB/s.
fn create_cluster_with_large_lag() -> TestCluster {
    let mut cluster = TestCluster::create();
    set_limits(&mut cluster, 1, LoadLimits { catch_up_bytes_per_second: 1 << 20, ..Default::default() });
    cluster.isolate_node(3);
    cluster.advance_time(Duration::from_secs(1));
    (0..4).for_each(|sequence| cluster.append_bytes(1, sequence, LARGE_APPEND_BYTES));
    cluster.heal_network();
    cluster
}

#[test]
fn reduce_lag_although_each_append_exceeds_the_rate_between_two_appends() {
    let mut cluster = create_cluster_with_large_lag();
    for sequence in 4..14 {
        cluster.append_bytes(1, sequence, LARGE_APPEND_BYTES);
        cluster.advance_time(Duration::from_secs(1));
    }
    assert_eq!(cluster[3].get_status().commit_index, cluster[1].get_status().commit_index);
}

#[test]
fn report_writes_and_steady_use_of_the_rate_while_follower_lags_by_large_appends() {
    let mut cluster = create_cluster_with_large_lag();
    cluster.advance_time(Duration::from_millis(500));
    cluster.append_bytes(1, 4, LARGE_APPEND_BYTES);
    let health = cluster[1].shard.get_health();
    assert!(health.lagging_write_rate >= LARGE_APPEND_BYTES as u64, "{health:?}");
    cluster.advance_time(Duration::from_millis(100));
    let used_bytes = cluster[1].shard.get_health().catch_up_bytes - health.catch_up_bytes;
    assert!((100_000..110_000).contains(&used_bytes), "used_bytes is {used_bytes} after 100 ms");
    cluster.advance_time(Duration::from_secs(10));
    assert_eq!(cluster[1].shard.get_health().lagging_write_rate, 0);
}

#[test]
fn report_catch_up_as_urgent_once_quorum_needs_it() {
    let mut cluster = create_cluster_with_lagging_follower();
    cluster.advance_time(Duration::from_millis(300));
    assert!(!cluster[1].shard.get_health().is_catch_up_urgent);
    cluster.isolate_node(2);
    assert!(
        cluster.wait_until(|cluster| cluster[1].shard.get_health().is_catch_up_urgent)
            < Duration::from_secs(1)
    );
}
