//! Reads that find a corrupt file.

use std::time::Duration;

use tailwater_replication::{Job, StoredReadFailure};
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
    cluster.advance_time(Duration::from_secs(1));
    cluster[1].shard.repair_replica(GROUP);
    cluster[1].shard.complete_stored_read(ticket, Err(StoredReadFailure::Corrupt));
    cluster.wait_until(|cluster| cluster.find_reply(request_id).is_some());
    cluster.find_reply(request_id).unwrap().clone()
}

#[test]
fn redirect_read_while_intact_replicas_are_unreachable() {
    let reply = read_corrupt_file(|cluster| cluster.isolate_node(1));
    assert!(matches!(reply, Reply::NotLeader { .. }), "{reply:?}");
}

#[test]
fn report_corruption_when_every_replica_has_it() {
    let reply = read_corrupt_file(|cluster| (2..=3).for_each(|id| cluster[id].shard.repair_replica(GROUP)));
    assert_eq!(reply, Reply::Refused(Unavailability::StorageCorrupt));
}
