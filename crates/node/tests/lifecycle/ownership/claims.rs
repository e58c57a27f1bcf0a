//! What `cluster claim-bucket` and `cluster recover` report, and what they leave of a superseded cluster's original.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStore;
use tailwater_node::{BucketClaimError, RecoveryError};
use tailwater_placement::MemberChange;
use tailwater_tiering::Ownership;
use tailwater_types::NodeId;
use tokio::time::sleep;

use super::{STREAM_COUNT, create_tiered_cluster, delete_streams, snapshot_machines, wait_for_ownership};
use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::disk_faults::{corrupt_hot_files, create_cluster_with_fragments};
use crate::forced_recovery::{check_streams_closed, get_stream_info, recover_groups, try_recovery};
use crate::restore::{copy_objects, erase_streams};
use crate::store_binding::connect_faulty_store;
use crate::{check_streams, create_streams};

async fn create_waiting_cluster(launcher: &mut Launcher) -> Vec<Process> {
    let (machines, processes) = launcher.create_cluster().await;
    wait_for_ownership(&processes, Ownership::Owner).await;
    drop(processes);
    let processes = launcher.start_nodes(&snapshot_machines(&machines));
    wait_for_ownership(&processes, Ownership::Waiting).await;
    processes
}

#[test]
fn never_apply_claim_that_has_failed_in_outage() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let processes = create_waiting_cluster(&mut launcher).await;
        let (result, ()) = tokio::join!(processes[0].node.claim_bucket(false), async {
            sleep(Duration::from_secs(2)).await;
            store.state.lock().is_down = true;
        });
        assert_eq!(result, Err(BucketClaimError::Unavailable));
        store.state.lock().is_down = false;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(processes[0].node.get_bucket_ownership(), Some(Ownership::Waiting));
    });
}

/// The claim's ownership probe is written, and its heartbeat is committed but not written.
#[test]
fn report_success_or_unknown_outcome_after_failed_heartbeat() {
    for (outage_seconds, expected) in [(5, Ok(())), (70, Err(BucketClaimError::OutcomeUnknown))] {
        run_test(async |mut launcher| {
            let store = connect_faulty_store(&mut launcher);
            let processes = create_waiting_cluster(&mut launcher).await;
            let (result, ()) = tokio::join!(processes[0].node.claim_bucket(false), async {
                sleep(Duration::from_secs(2)).await;
                store.state.lock().max_put_bytes = Some(0);
                sleep(Duration::from_secs(outage_seconds)).await;
                store.state.lock().max_put_bytes = None;
            });
            assert_eq!(result, expected);
            wait_for_ownership(&processes, Ownership::Owner).await;
        });
    }
}

/// An original can merge and delete objects without writing a heartbeat.
#[test]
fn refuse_claim_of_copy_that_has_just_started_beside_idle_original() {
    run_test(async |mut launcher| {
        let (machines, originals) = create_tiered_cluster(&mut launcher).await;
        launcher.switch_to_new_network();
        let store = connect_faulty_store(&mut launcher);
        store.state.lock().slow_list_path = Some(("/0/0", Duration::from_secs(15)));
        let copies = launcher.start_nodes(&snapshot_machines(&machines));
        copies[0].wait_for_router().await;
        assert_eq!(copies[0].node.get_bucket_ownership(), None);
        let (result, ()) = tokio::join!(copies[0].node.claim_bucket(false), async {
            sleep(Duration::from_secs(10)).await;
            drop(originals);
        });
        assert_eq!(result, Err(BucketClaimError::Superseded));
        assert_eq!(copies[0].node.claim_bucket(true).await, Err(BucketClaimError::Superseded));
        sleep(Duration::from_secs(25)).await;
        assert_eq!(copies[0].node.get_bucket_ownership(), Some(Ownership::Superseded));
    });
}

#[test]
fn refuse_plan_whose_objects_original_has_deleted_since() {
    run_test(async |mut launcher| {
        let (machines, originals) = create_tiered_cluster(&mut launcher).await;
        launcher.switch_to_new_network();
        let copies = launcher.start_nodes(&snapshot_machines(&machines));
        wait_for_ownership(&copies, Ownership::Superseded).await;
        let plan = copies[0].node.plan_recovery().await.unwrap();
        assert!(plan.is_superseded && plan.missing_objects.is_empty());
        erase_streams(&launcher, &originals[0], STREAM_COUNT, 0).await;
        drop(originals);
        let result = copies[0].node.force_recovery(&plan.plan_id).await;
        assert!(matches!(result, Err(RecoveryError::PlanChanged(_))), "{result:?}");
    });
}

#[test]
fn keep_objects_after_recovery_from_copies_until_epoch_is_accepted() {
    run_test(async |mut launcher| {
        let (machines, _) = create_tiered_cluster(&mut launcher).await;
        let (machines, objects) =
            (machines.map(|machine| machine.copy_files()), copy_objects(&launcher, 0).await);
        let copies = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(3)).await;
        assert_eq!(recover_groups(&copies[0]).await, 1);
        copies[0].node.claim_bucket(false).await.unwrap();
        delete_streams(&copies[0]).await;
        let remaining_objects = copy_objects(&launcher, 0).await;
        assert!(objects.keys().all(|path| remaining_objects.contains_key(path)));
        let remedies = copies[0].node.get_cluster_status().await.remedies.concat();
        assert!(remedies.contains("tiering.accepted_epoch=1"), "{remedies}");
        drop(copies);
        launcher.lifecycle.accepted_epoch = 1;
        let _copies = launcher.start_nodes(&machines);
        wait_until(async || copy_objects(&launcher, 0).await.is_empty()).await;
    });
}

/// No disk records the commit of a group's last entry.
#[test]
fn keep_last_acknowledged_writes_in_recovery_from_copies_of_crashed_nodes() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        drop(processes);
        let copies = launcher.start_nodes(&machines.map(|machine| machine.copy_files()));
        sleep(Duration::from_secs(30)).await;
        recover_groups(&copies[0]).await;
        check_streams(&copies[0], STREAM_COUNT).await;
        check_streams_closed(&copies[0], 0..STREAM_COUNT).await;
    });
}

#[test]
fn use_other_stream_ids_when_restored_bucket_repeats_epoch() {
    run_test(async |mut launcher| {
        let (machines, _) = launcher.create_cluster().await;
        let (bucket_backup, mut stream_ids) = (launcher.object_store.fork(), Vec::new());
        for _ in 0..2 {
            launcher.object_store = bucket_backup.fork().into();
            let copies = launcher.start_nodes(&machines.each_ref().map(|machine| machine.copy_files()));
            sleep(Duration::from_secs(3)).await;
            assert_eq!(recover_groups(&copies[0]).await, 1);
            create_streams(&copies[0], 0..1).await;
            stream_ids.push(get_stream_info(&copies[0], 0).await.stream_id);
        }
        assert_ne!(stream_ids[0], stream_ids[1]);
    });
}

#[test]
fn serve_no_open_stream_after_interrupted_recovery_of_superseded_cluster() {
    for delay_ms in (0..2000).step_by(100) {
        run_test(async |mut launcher| {
            let (machines, _) = create_tiered_cluster(&mut launcher).await;
            // The copy stops before it publishes a position, so all groups of the original elect leaders.
            wait_for_ownership(&launcher.start_nodes(&snapshot_machines(&machines)), Ownership::Waiting)
                .await;
            let processes = launcher.start_nodes(&machines);
            wait_for_ownership(&processes, Ownership::Superseded).await;
            let duration =
                tailwater_node::RECOVERY_OWNERSHIP_PROBE_DURATION + Duration::from_millis(delay_ms);
            tokio::time::timeout(duration, try_recovery(&processes[0])).await.ok();
            sleep(Duration::from_secs(10)).await;
            if processes[0].node.get_bucket_ownership() == Some(Ownership::Superseded) {
                try_recovery(&processes[1]).await.unwrap();
            }
            for process in &processes {
                check_streams_closed(process, 0..STREAM_COUNT).await;
            }
        });
    }
}

/// The drill has published a position for a node that has no replica during the recovery.
#[test]
fn lead_after_crash_on_node_that_gets_its_first_replica_after_recovery() {
    run_test(async |mut launcher| {
        let machines = <[Machine; 3]>::default();
        let processes = launcher.start_nodes(&machines);
        processes[0].node.initialize_cluster(1, Some(1)).await.unwrap();
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(6)).await;
        drop(processes);
        let is_used = async |process: &Process| !process.node.list_group_statuses().await.is_empty();
        let mut unused_id = 0;
        for (is_drill, machines) in [(true, &snapshot_machines(&machines)), (false, &machines)] {
            let processes = launcher.start_nodes(machines);
            wait_for_ownership(&processes, if is_drill { Ownership::Waiting } else { Ownership::Superseded })
                .await;
            for (id, process) in (1..).zip(&processes) {
                if is_drill && !is_used(process).await {
                    unused_id = id;
                }
            }
            if !is_drill {
                let cluster_id = processes[0].node.get_descriptor().unwrap().cluster_id;
                let prefix = format!("{cluster_id}/positions/{unused_id}").into();
                let list_positions =
                    async || launcher.object_store.list(Some(&prefix)).try_collect::<Vec<_>>().await.unwrap();
                let drill_positions = list_positions().await;
                assert!(!drill_positions.is_empty());
                try_recovery(&processes[0]).await.unwrap();
                assert_ne!(list_positions().await, drill_positions, "node {unused_id} has published nothing");
            }
            let other_nodes = (1..=3).filter(|&id| id != unused_id).map(NodeId).collect();
            processes[0].node.change_members(MemberChange::Drain(other_nodes)).await.unwrap();
            let node = &processes[unused_id as usize - 1].node;
            wait_until(async || node.list_group_statuses().await.iter().any(|status| status.is_available))
                .await;
            sleep(Duration::from_secs(if is_drill { 5 } else { 0 })).await;
        }
        check_streams(&launcher.start_nodes(&machines)[0], STREAM_COUNT).await;
    });
}

/// The other replicas erase themselves once a survivor is chosen.
#[test]
fn lose_nothing_to_undetected_corruption_of_one_replica_in_recovery() {
    for corrupt_index in 0..3 {
        run_test(async |mut launcher| {
            let (machines, _) = create_cluster_with_fragments(&mut launcher).await;
            let machines = machines.map(|machine| machine.copy_files());
            let copies = launcher.start_nodes(&machines);
            sleep(Duration::from_secs(5)).await;
            corrupt_hot_files(&machines[corrupt_index]);
            recover_groups(&copies[0]).await;
            check_streams(&copies[0], STREAM_COUNT).await;
        });
    }
}

/// Only node 1 has the last writes. The drill's positions hide that node 3 has been rolled back.
#[test]
fn keep_writes_of_one_log_in_recovery_after_rollback_and_drill() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(6)).await;
        processes.remove(1);
        sleep(Duration::from_secs(6)).await;
        let [_, _, backup] = snapshot_machines(&machines);
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        drop(processes);
        let [first, second, _] = snapshot_machines(&machines);
        let machines = [first, second, backup];
        let drill = launcher.start_nodes(&snapshot_machines(&machines));
        check_streams(&drill[0], STREAM_COUNT).await;
        sleep(Duration::from_secs(5)).await;
        drop(drill);
        let processes = launcher.start_nodes(&machines);
        wait_for_ownership(&processes, Ownership::Superseded).await;
        recover_groups(&processes[0]).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}
