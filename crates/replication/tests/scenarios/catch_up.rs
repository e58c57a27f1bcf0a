//! Followers that need a snapshot.

use std::time::Duration;

use tailwater_replication::{FetchedSnapshot, Job, NodeCondition, REPAIR_INTERVAL, TICK_INTERVAL};
use tailwater_types::{Bytes, Fitness, LogIndex, Message, NodeId, Reply};

use crate::cluster::{GROUP, NODES, TestCluster, build_append};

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

/// Returns whether node 3 is promoted within 10 s of 2,000 appends a second, if its Raft messages take `delay`.
fn is_learner_promoted(delay: Duration) -> bool {
    let mut cluster = TestCluster::create_with(&[1, 2], |_| {});
    cluster[1].shard.set_target(GROUP, &NODES.map(NodeId), &[]);
    for sequence in 0..20_000 {
        let due_time = cluster.now.saturating_sub(delay);
        cluster.delay_packets(move |packet| {
            packet.source == 3 && matches!(packet.message, Message::Raft { .. }) && packet.sent_at > due_time
        });
        cluster.send_request(1, 1, build_append(sequence, 10));
        if sequence % 40 == 0 {
            let raft_state = cluster[1].run_checkpoint();
            cluster.advance_time(TICK_INTERVAL);
            if find_fetch_source(&cluster).is_some() {
                complete_fetch(&mut cluster, &raft_state);
            }
        }
    }
    assert!(cluster[3].get_status().commit_index > LogIndex(1000), "node 3 does not follow the log");
    cluster[1].get_status().membership.voters.contains(&NodeId(3))
}

#[test]
fn promote_learner_that_lags_by_many_entries_but_little_time() {
    assert!(is_learner_promoted(Duration::from_millis(300)));
    assert!(!is_learner_promoted(Duration::from_millis(1200)));
}

/// Ends the fetch of node 3 with the snapshot that has `raft_state`, and returns whether it was installed.
fn complete_fetch(cluster: &mut TestCluster, raft_state: &Bytes) -> bool {
    cluster[3].jobs.clear();
    let snapshot = FetchedSnapshot { raft_state, header: None, is_delta: false };
    let is_installed = cluster[3].shard.complete_snapshot_fetch(GROUP, Some(snapshot));
    if is_installed {
        cluster[3].run_checkpoint();
    }
    is_installed
}

/// Node 1 gets 80 KiB/s, and each node has 256 KiB of log memory.
struct BusyGroup {
    cluster: TestCluster,
    next_sequence: u64,
    /// Of the last checkpoint of node 1.
    raft_state: Bytes,
    is_follower_corrupt: bool,
    /// For how long the appends have been refused or uncommitted, at present and at most.
    outage_durations: (Duration, Duration),
}

impl BusyGroup {
    fn new() -> Self {
        let mut cluster = TestCluster::create_with(&NODES, |config| config.log_cache_bytes = 256 << 10);
        let raft_state = cluster[1].run_checkpoint();
        Self {
            cluster,
            next_sequence: 0,
            raft_state,
            is_follower_corrupt: false,
            outage_durations: Default::default(),
        }
    }

    fn run_load(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / REPAIR_INTERVAL.as_millis() {
            if self.is_follower_corrupt {
                self.cluster[3].shard.repair_replica(GROUP);
            }
            let request_id = self.cluster.send_request(1, 1, build_append(self.next_sequence, 8 << 10));
            self.cluster.advance_time(REPAIR_INTERVAL);
            let (current, max) = &mut self.outage_durations;
            if matches!(self.cluster.find_reply(request_id), Some(Reply::Applied { .. })) {
                (self.next_sequence, *current) = (self.next_sequence + 1, Duration::ZERO);
            } else {
                *current += REPAIR_INTERVAL;
                *max = *current.max(max);
            }
            if !std::mem::take(&mut self.cluster[1].jobs).is_empty() {
                self.write_checkpoint();
            }
        }
    }

    fn write_checkpoint(&mut self) {
        let shard = &mut self.cluster[1].shard;
        shard.begin_checkpoint();
        self.raft_state =
            shard.capture_checkpoint(1).pop().map_or(self.raft_state.clone(), |capture| capture.raft_state);
        shard.finish_checkpoint();
    }

    /// Lets the next fetch of node 3 take `duration`. Returns whether its snapshot was installed, or `None` without a fetch.
    fn run_transfer(&mut self, duration: Duration) -> Option<bool> {
        (0..50).find(|_| {
            self.run_load(REPAIR_INTERVAL);
            find_fetch_source(&self.cluster).is_some()
        })?;
        let raft_state = self.raft_state.clone();
        self.run_load(duration);
        Some(complete_fetch(&mut self.cluster, &raft_state))
    }

    /// Node 3 is corrupt, and has discarded a snapshot that its log no longer reached.
    fn create_with_outdated_repair() -> Self {
        let mut group = Self { is_follower_corrupt: true, ..Self::new() };
        assert_eq!(group.run_transfer(Duration::from_secs(8)), Some(false));
        group
    }

    /// Node 3 has been absent. Returns whether it catches up within five transfers of `duration`.
    fn catch_up(&mut self, duration: Duration) -> bool {
        self.cluster.isolate_node(3);
        self.run_load(Duration::from_secs(5));
        self.cluster.heal_network();
        (0..6).any(|_| self.run_transfer(duration).is_none())
    }
}

#[test]
fn repair_corrupt_follower_although_appends_overwrite_its_log_during_each_transfer() {
    let mut group = BusyGroup::create_with_outdated_repair();
    assert_eq!(group.run_transfer(Duration::from_secs(8)), Some(true));
    assert_eq!(group.outage_durations.1, Duration::ZERO);
}

#[test]
fn accept_entries_during_repair_if_the_quorum_needs_them() {
    for is_peer_down in [true, false] {
        let mut group = BusyGroup::create_with_outdated_repair();
        group.cluster.drop_packets(move |packet| {
            [packet.source, packet.destination].contains(&2)
                && (is_peer_down || matches!(packet.message, Message::Raft { .. }))
        });
        group.run_load(Duration::from_secs(5));
        assert!(group.outage_durations.1 <= Duration::from_millis(1200), "{:?}", group.outage_durations);
    }
}

#[test]
fn report_transfer_and_writes_at_each_source_of_a_repair() {
    let mut group = BusyGroup { is_follower_corrupt: true, ..BusyGroup::new() };
    group.run_load(Duration::from_secs(3));
    for id in [1, 2] {
        let health = group.cluster[id].shard.get_health();
        assert!(health.snapshot_group_count == 1 && health.lagging_write_rate >= 70 << 10, "{health:?}");
    }
}

#[test]
fn catch_up_although_each_transfer_takes_several_times_as_long_as_the_log_lasts() {
    let mut group = BusyGroup::new();
    assert!(group.catch_up(Duration::from_secs(8)));
    group.cluster.advance_time(Duration::from_secs(1));
    assert_eq!(group.cluster[3].get_status().commit_index, group.cluster[1].get_status().commit_index);
    assert!(group.outage_durations.1 <= Duration::from_secs(10), "{:?}", group.outage_durations);
}

#[test]
fn refuse_no_write_for_follower_that_would_need_a_longer_refusal() {
    let mut group = BusyGroup::new();
    group.catch_up(Duration::from_secs(15));
    assert_eq!(group.outage_durations.1, Duration::ZERO);
}

/// Expected to fail. See "What remains" in journal/catch-up.md.
#[test]
#[should_panic(expected = "node 3 still fetches snapshots")]
fn catch_up_although_each_transfer_exceeds_the_longest_refusal() {
    assert!(BusyGroup::new().catch_up(Duration::from_secs(15)), "node 3 still fetches snapshots");
}

/// Expected to fail. See `journal/bugs/slower-learner-is-never-promoted.md`.
#[test]
#[should_panic(expected = "the learner is not promoted")]
fn promote_learner_that_lags_by_over_a_second() {
    assert!(is_learner_promoted(Duration::from_secs(2)), "the learner is not promoted");
}
