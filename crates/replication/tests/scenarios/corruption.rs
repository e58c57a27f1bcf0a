//! Reads that find a corrupt file.

use std::time::Duration;

use tailwater_replication::{FetchedSnapshot, Job, REPAIR_INTERVAL, StoredReadFailure};
use tailwater_types::{Reply, Unavailability};

use crate::cluster::{GROUP, TestCluster, build_read};

/// Returns the leader's reply to a read that finds corruption after `inject_fault`.
fn read_corrupt_file(inject_fault: impl FnOnce(&mut TestCluster)) -> Reply {
    let mut cluster = TestCluster::create();
    cluster.append_bytes(1, 0, 10);
    cluster[1].run_checkpoint();
    let request_id = cluster.send_request(1, 1, build_read("stream", false));
    let Some(Job::ReadStored { ticket, .. }) = cluster[1].jobs.pop() else {
        panic!("expected a stored read")
    };
    inject_fault(&mut cluster);
    cluster[1].shard.repair_replica(GROUP);
    cluster[1].shard.complete_stored_read(ticket, Err(StoredReadFailure::Corrupt));
    cluster.wait_until(|cluster| cluster.find_reply(request_id).is_some());
    cluster.find_reply(request_id).unwrap().clone()
}

/// Reports the replicas of `nodes` as corrupt for `duration`, as their owners would.
fn report_corruption(cluster: &mut TestCluster, nodes: &[u32], duration: Duration) {
    for _ in 0..duration.as_millis() / REPAIR_INTERVAL.as_millis() {
        nodes.iter().for_each(|&id| cluster[id].shard.repair_replica(GROUP));
        cluster.advance_time(REPAIR_INTERVAL);
    }
}

#[test]
fn redirect_read_while_intact_replicas_are_unreachable() {
    let reply = read_corrupt_file(|cluster| {
        cluster.isolate_node(1);
        cluster.advance_time(Duration::from_secs(1));
    });
    assert!(matches!(reply, Reply::NotLeader { .. }), "{reply:?}");
}

#[test]
fn redirect_read_if_corruption_of_peers_has_ended_without_a_snapshot() {
    let reply = read_corrupt_file(|cluster| report_corruption(cluster, &[2, 3], Duration::from_secs(2)));
    assert!(matches!(reply, Reply::NotLeader { .. }), "{reply:?}");
}

#[test]
fn redirect_read_that_fails_while_a_snapshot_replaces_the_replica() {
    let reply = read_corrupt_file(|cluster| {
        cluster.isolate_node(1);
        let leader = cluster.wait_for_leader(&[2, 3]);
        cluster.append_bytes(leader, 1, 10);
        cluster.wait_until(|cluster| cluster.find_leader(&[1]).is_none());
        let raft_state = cluster[leader].run_checkpoint();
        let snapshot = FetchedSnapshot { raft_state: &raft_state, header: None, is_delta: false };
        assert!(cluster[1].shard.complete_snapshot_fetch(GROUP, Some(snapshot)));
    });
    assert!(matches!(reply, Reply::NotLeader { .. }), "{reply:?}");
}

#[test]
fn report_corruption_when_every_replica_has_it() {
    let reply = read_corrupt_file(|cluster| report_corruption(cluster, &[1, 2, 3], Duration::from_secs(2)));
    assert_eq!(reply, Reply::Refused(Unavailability::StorageCorrupt));
}
