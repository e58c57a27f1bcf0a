//! A recovery destroys no intact replica before another one has copied the survivor.

use std::time::Duration;

use tailwater_node::RecoveryError;
use tailwater_raft::get_epoch;
use tailwater_types::{LogIndex, NodeId};
use tokio::time::sleep;

use super::{GROUP_COUNT, STREAM_COUNT, lose_majority, recover_groups, try_recovery, wait_until_replicated};
use crate::cluster::{Launcher, Machine, Process, run_test};
use crate::disk_faults::corrupt_hot_files;
use crate::{check_streams, create_streams};

/// Longer than a checkpoint interval.
const SETTLE_DURATION: Duration = Duration::from_secs(20);

/// Returns a cluster whose streams are in its checkpoints, and not in the bucket.
async fn create_untiered_cluster(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    launcher.flush_interval = Duration::from_secs(3600);
    let (machines, processes) = launcher.create_cluster().await;
    create_streams(&processes[0], 0..STREAM_COUNT).await;
    sleep(SETTLE_DURATION).await;
    (machines, processes)
}

async fn count_replicas_of_epoch(process: &Process, epoch: u32) -> usize {
    let statuses = process.node.list_group_statuses().await.into_iter();
    statuses.filter(|status| get_epoch(status.term) == epoch && status.applied_index > LogIndex::ZERO).count()
}

#[test]
fn recover_again_from_fenced_replicas_if_survivor_fails_before_its_copy() {
    for restarts_fenced_nodes in [false, true] {
        run_test(async |mut launcher| {
            let (machines, processes) = create_untiered_cluster(&mut launcher).await;
            drop(processes);
            let machines = machines.map(|machine| machine.copy_files());
            let mut processes = launcher.start_nodes(&machines);
            sleep(Duration::from_secs(5)).await;
            launcher.add_faults(|faults| faults.drops_snapshots = true);
            recover_groups(&processes[0]).await;
            sleep(SETTLE_DURATION).await;
            for process in &processes[..2] {
                assert_eq!(count_replicas_of_epoch(process, 0).await, GROUP_COUNT);
            }

            processes.pop();
            if restarts_fenced_nodes {
                processes.clear();
                processes
                    .extend([1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap()));
            }
            launcher.clear_faults();
            processes.push(launcher.start_node(3, &Machine::default()).unwrap());
            sleep(Duration::from_secs(5)).await;
            assert_eq!(recover_groups(&processes[0]).await, 2);
            wait_until_replicated(&processes.iter().collect::<Vec<_>>()).await;
            check_streams(&processes[0], STREAM_COUNT).await;
        });
    }
}

#[test]
fn refuse_corrupt_survivor_that_lagging_replica_cannot_repair() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_untiered_cluster(&mut launcher).await;
        processes.remove(1);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(SETTLE_DURATION).await;
        drop(processes);
        let machines = machines.map(|machine| machine.copy_files());
        corrupt_hot_files(&machines[0]);
        let [corrupt_node, intact_node] =
            [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(Duration::from_secs(5)).await;
        let result = try_recovery(&corrupt_node).await;
        assert!(matches!(result, Err(RecoveryError::CorruptSurvivor(NodeId(1), _))), "{result:?}");

        drop(corrupt_node);
        assert_eq!(recover_groups(&intact_node).await, 1);
        check_streams(&intact_node, STREAM_COUNT).await;
    });
}

#[test]
fn count_metadata_group_as_under_replicated() {
    run_test(async |mut launcher| {
        let (_machines, survivor) = lose_majority(&mut launcher).await;
        recover_groups(&survivor).await;
        sleep(SETTLE_DURATION).await;
        assert_eq!(survivor.node.get_cluster_status().await.groups_under_replicated, GROUP_COUNT);
    });
}

/// The bucket is from a backup that precedes the recovery for which the setting was made.
#[test]
fn start_no_epoch_that_earlier_setting_accepts() {
    run_test(async |mut launcher| {
        launcher.lifecycle.accepted_epoch = 1;
        let (machines, survivor) = lose_majority(&mut launcher).await;
        recover_groups(&survivor).await;
        drop(survivor);
        let survivor = launcher.start_node(3, &machines[2]).unwrap();
        sleep(SETTLE_DURATION).await;
        assert!(survivor.node.has_unaccepted_recovery().await.unwrap());
    });
}
