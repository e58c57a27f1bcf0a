//! What a lone survivor keeps.

use crate::cluster::{GROUP, TestCluster, build_append};
use tailwater_replication::{ForcedEpoch, ReplicaReport};

fn plan_first_epoch(report: &ReplicaReport) -> ForcedEpoch {
    let kept_index = Some(report.evidence.commit_index);
    ForcedEpoch { epoch: 1, expected_last: report.last, kept_index, ..ForcedEpoch::default() }
}

#[test]
fn keep_appends_whose_commit_survivor_learned_before_its_restart() {
    let mut cluster = TestCluster::create();
    (0..10).for_each(|sequence| cluster.append_bytes(1, sequence, 1));
    cluster.isolate_node(3);
    cluster.restart_node(3);
    let report = cluster[3].shard.list_replica_reports().remove(0);
    assert_eq!(report.uncommitted.operation_count, 1);
    cluster[3].shard.force_recovery(GROUP, plan_first_epoch(&report));
    cluster.wait_for_leader(&[3]);
    assert_eq!(cluster.read_stream(3, false).data.len(), 9);
}

#[test]
fn refuse_to_drop_entries_appended_after_report() {
    let mut cluster = TestCluster::create();
    cluster.isolate_node(1);
    let report = cluster[1].shard.list_replica_reports().remove(0);
    cluster.send_request(1, 1, build_append(0, 1));
    cluster[1].shard.force_recovery(GROUP, plan_first_epoch(&report));
    let report = cluster[1].shard.list_replica_reports().remove(0);
    assert_eq!((report.epoch, report.uncommitted.operation_count), (0, 1));
}
