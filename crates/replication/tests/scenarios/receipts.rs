//! Retries of appends that a checkpoint has saved.

use tailwater_replication::Job;
use tailwater_types::*;

use crate::cluster::*;

#[test]
fn answer_retries_from_memory_also_at_a_new_leader() {
    let mut cluster = TestCluster::create_with(&[1, 2, 3], |config| config.receipt_cache_bytes = 1 << 20);
    for sequence in 0..64 {
        cluster.append_bytes(1, sequence, 3);
        if sequence % 10 == 9 {
            let applied_index = cluster[1].get_status().applied_index;
            cluster.wait_until(|cluster| {
                [2, 3].map(|id| cluster[id].get_status().applied_index) == [applied_index; 2]
            });
            (1..=3).for_each(|id| _ = cluster[id].run_checkpoint());
        }
    }
    let check_retries = |cluster: &mut TestCluster, leader: u32| {
        for sequence in 0..64 {
            let reply = cluster.call_node(leader, build_append(sequence, 3));
            let Reply::Applied { outcome: Outcome::Duplicate(acknowledgement), .. } = reply else {
                panic!("the retry of {sequence} got {reply:?}")
            };
            assert_eq!(acknowledgement.end.offset, StreamOffset(3 * (sequence + 1)));
        }
        assert!(!cluster[leader].jobs.iter().any(|job| matches!(job, Job::FindReceipt { .. })));
        let cached_count = cluster[leader].shard.get_stats().cached_receipt_count;
        assert_eq!(cached_count, 60, "node {leader}");
    };
    check_retries(&mut cluster, 1);
    cluster.isolate_node(1);
    let leader = cluster.wait_for_leader(&[2, 3]);
    check_retries(&mut cluster, leader);
}
