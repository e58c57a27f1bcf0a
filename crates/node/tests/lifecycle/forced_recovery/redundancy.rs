//! A recovery destroys no intact replica before another one has copied the survivor.

use std::time::Duration;

use object_store::ObjectStoreExt;
use tailwater_node::RecoveryError;
use tailwater_raft::get_epoch;
use tailwater_storage::Disk;
use tailwater_types::{LogIndex, NodeId};
use tokio::time::{sleep, timeout};

use super::{
    GROUP_COUNT, STREAM_COUNT, get_stream_info, lose_majority, recover_groups, try_recovery,
    wait_until_replicated,
};
use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::disk_faults::corrupt_hot_files;
use crate::identity::snapshot_to_new_machine;
use crate::ownership::undetected::{append_text, find_leader_index};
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

fn list_node_ids(processes: &[Process]) -> Vec<u32> {
    processes.iter().map(|process| process.node.get_config().node_id.0).collect()
}

#[test]
fn keep_acknowledged_append_in_second_recovery_beside_voter_that_missed_election() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_untiered_cluster(&mut launcher).await;
        let lagging_id = list_node_ids(&processes)[find_leader_index(&processes).await];
        processes.remove(lagging_id as usize - 1);
        sleep(Duration::from_secs(5)).await;
        let (ids, leader_index) = (list_node_ids(&processes), find_leader_index(&processes).await);
        let end = append_text(&processes[leader_index], "last").await.unwrap();
        drop(processes);

        launcher.switch_to_new_network();
        for ids in [&[ids[leader_index]][..], &[ids[1 - leader_index], lagging_id]] {
            let start_node = |&id| launcher.start_node(id, &machines[id as usize - 1]).unwrap();
            processes = ids.iter().map(start_node).collect();
            sleep(Duration::from_secs(5)).await;
            recover_groups(&processes[0]).await;
            if ids.contains(&lagging_id) {
                let tail_offset = get_stream_info(&processes[0], 0).await.tail_offset;
                assert_eq!(tail_offset, end.offset, "an acknowledged append is cut");
            }
            drop(processes);
        }
    });
}

/// Two leaders each write an append that no other voter receives, because the third needs a snapshot.
fn assert_conflicting_append_is_cut(saves_kept_logs: bool) {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_untiered_cluster(&mut launcher).await;
        let leader_index = find_leader_index(&processes).await;
        processes.rotate_left(leader_index);
        let [old_id, new_id, lagging_id] = list_node_ids(&processes)[..] else { unreachable!() };
        let get_machine = |id: u32| &machines[id as usize - 1];
        processes.pop();
        let text = "x".repeat(500_000).leak();
        for _ in 0..40 {
            append_text(&processes[0], text).await.unwrap();
        }
        sleep(3 * SETTLE_DURATION).await;
        let length = get_stream_info(&processes[0], 0).await.tail_offset.0;
        let old_leader = processes.remove(find_leader_index(&processes).await);
        assert_eq!(old_leader.node.get_config().node_id.0, old_id);
        launcher.add_faults(|faults| {
            faults.drops_snapshots = true;
            faults.cut_links.insert((old_id, new_id));
        });
        timeout(Duration::from_millis(50), append_text(&old_leader, "old")).await.ok();
        drop(old_leader);
        let lagging_node = launcher.start_node(lagging_id, get_machine(lagging_id)).unwrap();
        sleep(Duration::from_secs(4)).await;
        timeout(Duration::from_secs(1), append_text(&processes[0], "newer")).await.ok();
        drop(processes);

        let copy = get_machine(old_id).copy_files();
        for (id, machine, expected_length) in
            [(old_id, &copy, length + 3), (new_id, get_machine(new_id), length)]
        {
            let survivor = launcher.start_node(id, machine).unwrap();
            sleep(Duration::from_secs(6)).await;
            try_recovery(&lagging_node).await.unwrap();
            let tail_offset = get_stream_info(&survivor, 0).await.tail_offset.0;
            assert!(tail_offset <= expected_length, "an offset has two values");
            assert_eq!(tail_offset, expected_length, "node {id}");
            if !saves_kept_logs {
                let cluster_id = survivor.node.get_descriptor().unwrap().cluster_id;
                launcher
                    .object_store
                    .delete(&format!("{cluster_id}/kept-logs/{:010}", 1).into())
                    .await
                    .unwrap();
            }
        }
    });
}

#[test]
fn cut_append_in_second_recovery_that_conflicts_with_first() {
    assert_conflicting_append_is_cut(true);
}

/// Expected to fail. journal/copy-before-erasure.md shows why.
#[test]
#[should_panic(expected = "an offset has two values")]
fn cut_append_in_second_recovery_that_conflicts_with_first_of_release_0_3() {
    assert_conflicting_append_is_cut(false);
}

#[test]
#[should_panic(expected = "a group stays on one disk; is_corrupt: true")]
fn replicate_groups_of_corrupt_sole_survivor() {
    for is_corrupt in [false, true] {
        run_test(async |mut launcher| {
            let (machines, processes) = create_untiered_cluster(&mut launcher).await;
            drop(processes);
            if is_corrupt {
                corrupt_hot_files(&machines[0]);
            }
            let processes =
                launcher.start_nodes(&[machines[0].copy_files(), Machine::default(), Machine::default()]);
            sleep(Duration::from_secs(5)).await;
            recover_groups(&processes[0]).await;
            sleep(3 * SETTLE_DURATION).await;
            let group_count = processes[0].node.get_cluster_status().await.groups_under_replicated;
            assert_eq!(group_count, 0, "a group stays on one disk; is_corrupt: {is_corrupt}");
        });
    }
}

/// Node 1 returns on a directory from before some of its groups moved to node 4. Only their zone survives, so each
/// group keeps one voter, which removes no other replica.
#[test]
fn finish_recovery_on_survivor_with_outdated_replica_of_moved_group() {
    run_test(async |mut launcher| {
        launcher.zones.extend([(1, "a"), (2, "b"), (3, "c"), (4, "a")]);
        let (machines, mut processes) = create_untiered_cluster(&mut launcher).await;
        let (old_machine, new_machine) = (snapshot_to_new_machine(&machines[0]), Machine::default());
        processes.push(launcher.start_node(4, &new_machine).unwrap());
        wait_until(async || {
            let status = processes[0].node.get_cluster_status().await;
            let holder_count = status.nodes.iter().filter(|node| node.replica_count > 0).count();
            status.groups_to_move == Some(0) && holder_count == 4
        })
        .await;
        sleep(SETTLE_DURATION).await;
        drop(processes);

        // Before the recovery, node 4 would answer a vote request with the removal.
        launcher.add_faults(|faults| faults.cut_links.extend([(1, 4), (4, 1)]));
        let first = launcher.start_node(1, &old_machine).unwrap();
        let fourth = launcher.start_node(4, &new_machine).unwrap();
        sleep(Duration::from_secs(5)).await;
        let heal_links = async {
            wait_until(async || count_replicas_of_epoch(&fourth, 1).await > 0).await;
            launcher.clear_faults();
        };
        tokio::join!(try_recovery(&fourth), heal_links).0.unwrap();

        drop(first);
        old_machine.reboot(1);
        check_streams(&launcher.start_node(1, &old_machine).unwrap(), STREAM_COUNT).await;
    });
}

/// Expected to fail. See `journal/bugs/recovery-erases-intact-replicas.md`.
#[test]
#[should_panic(expected = "CorruptSurvivor")]
fn combine_corrupt_survivor_with_lagging_intact_replica() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_untiered_cluster(&mut launcher).await;
        processes.remove(1);
        let shared_names = machines[0].disk.list_files("hot").unwrap();
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(SETTLE_DURATION).await;
        drop(processes);
        let machines = machines.map(|machine| machine.copy_files());
        // Node 2 has an intact copy of these bytes.
        for path in shared_names.iter().map(|name| format!("hot/{name}")) {
            let content = machines[0].disk.read_file(&path).unwrap().unwrap();
            if let Some(index) = content.windows(7).position(|window| window == b"stream-") {
                machines[0].disk.flip_bit(&path, 8 * index as u64).unwrap();
            }
        }
        let processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(Duration::from_secs(5)).await;
        try_recovery(&processes[0]).await.unwrap();
        check_streams(&processes[0], 2 * STREAM_COUNT).await;
    });
}
