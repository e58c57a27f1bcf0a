//! What a lone survivor keeps.

use crate::cluster::{GROUP, TestCluster, build_append};

#[test]
fn keep_appends_whose_commit_survivor_learned_before_its_restart() {
    let mut cluster = TestCluster::create();
    (0..10).for_each(|sequence| cluster.append_bytes(1, sequence, 1));
    cluster.isolate_node(3);
    cluster.restart_node(3);
    let report = cluster[3].shard.list_replica_reports().remove(0);
    assert_eq!(report.uncommitted.operation_count, 1);
    cluster[3].shard.force_recovery(GROUP, 1, report.last, Some(report.evidence.commit_index));
    cluster.wait_for_leader(&[3]);
    assert_eq!(cluster.read_stream(3, false).data.len(), 9);
}

#[test]
fn refuse_to_drop_entries_appended_after_report() {
    let mut cluster = TestCluster::create();
    cluster.isolate_node(1);
    let report = cluster[1].shard.list_replica_reports().remove(0);
    cluster.send_request(1, 1, build_append(0, 1));
    cluster[1].shard.force_recovery(GROUP, 1, report.last, Some(report.evidence.commit_index));
    let report = cluster[1].shard.list_replica_reports().remove(0);
    assert_eq!((report.epoch, report.uncommitted.operation_count), (0, 1));
}
