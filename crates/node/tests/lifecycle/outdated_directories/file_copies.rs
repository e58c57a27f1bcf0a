//! Directories whose fingerprints reveal them as copies: backups, moves and false alarms.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use tailwater_node::{RecoveryError, TrustDiskError};
use tailwater_types::{NodeId, Outcome, StreamError, Trust};
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::identity::{assert_no_quorum, get_startup_trust};
use crate::ownership::{STREAM_COUNT, disconnect_store};
use crate::store_binding::copy_bucket;
use crate::{build_name, check_streams, create_streams};

/// Runs `test` on a single node and on three, after they have created streams.
fn run_with_both_sizes(test: impl AsyncFn(&mut Launcher, Vec<Machine>, Vec<Process>)) {
    for node_count in [1, 3] {
        run_test(async |mut launcher| {
            launcher.seed_count = node_count;
            let machines: Vec<_> = (0..node_count).map(|_| Machine::default()).collect();
            let processes = start_all(&mut launcher, &machines);
            processes[0].node.initialize_cluster(8, None).await.unwrap();
            create_streams(&processes[0], 0..STREAM_COUNT).await;
            sleep(Duration::from_secs(6)).await;
            test(&mut launcher, machines, processes).await;
        });
    }
}

fn start_all(launcher: &mut Launcher, machines: &[Machine]) -> Vec<Process> {
    (1..).zip(machines).map(|(id, machine)| launcher.start_node(id, machine).unwrap()).collect()
}

async fn stop_all(launcher: &Launcher, processes: Vec<Process>) {
    for process in processes {
        process.node.record_clean_stop(launcher.store_url, None).await;
    }
}

fn copy_all(machines: &[Machine]) -> Vec<Machine> {
    machines.iter().map(Machine::copy_files).collect()
}

async fn back_up_bucket(launcher: &Launcher) -> Arc<InMemory> {
    let backup = Arc::new(InMemory::new());
    copy_bucket(&launcher.object_store, &backup).await;
    backup
}

/// Asserts that no group serves, even after `cluster resume`, and returns the advice of `cluster status`.
async fn assert_refusal(processes: &[Process]) -> String {
    sleep(Duration::from_secs(8)).await;
    assert!(!processes[0].node.resume_serving().await);
    sleep(Duration::from_secs(4)).await;
    let status = processes[0].node.get_cluster_status().await;
    assert_eq!(status.groups_available, 0);
    assert!(processes[0].node.find_unready_cause().await.unwrap().contains("`tailwater cluster recover`"));
    status.remedies.concat()
}

/// Runs `cluster recover`, and asserts that the first `stream_count` streams are intact and closed.
async fn recover_and_check_streams(process: &Process, stream_count: usize) {
    let plan = process.node.plan_recovery().await.unwrap();
    process.node.force_recovery(&plan.plan_id).await.unwrap();
    check_streams(process, stream_count).await;
    let result = process.wait_for_router().await.submit_write(build_name(0), build_append("other")).await;
    assert!(matches!(result, Ok(Outcome::Rejected(StreamError::Closed { .. }))), "{result:?}");
}

async fn assert_append_succeeds(process: &Process) {
    let result = process.wait_for_router().await.submit_write(build_name(0), build_append("more")).await;
    assert!(matches!(result, Ok(Outcome::Appended(_))), "{result:?}");
}

#[test]
fn refuse_restored_backup_of_disks_and_bucket_until_recovery() {
    run_with_both_sizes(async |launcher, machines, processes| {
        stop_all(launcher, processes).await;
        let (backups, bucket_backup) = (copy_all(&machines), back_up_bucket(launcher).await);
        assert_append_succeeds(&start_all(launcher, &machines)[0]).await;

        launcher.object_store = bucket_backup;
        // Neither a clean stop, a further move, nor a crash ends the refusal.
        let processes = start_all(launcher, &backups);
        assert!(assert_refusal(&processes).await.contains("If it is a restored backup"));
        stop_all(launcher, processes).await;
        let backups = copy_all(&backups);
        assert_refusal(&start_all(launcher, &backups)).await;
        let processes = start_all(launcher, &backups);
        assert_refusal(&processes).await;
        recover_and_check_streams(&processes[0], STREAM_COUNT).await;
        drop(processes);
        create_streams(&start_all(launcher, &backups)[0], STREAM_COUNT..2 * STREAM_COUNT).await;
    });
}

/// The backup has the last fingerprint, and the restore keeps each file's inode.
#[test]
fn refuse_hot_backup_that_is_written_over_its_source_after_crash() {
    run_with_both_sizes(async |launcher, machines, processes| {
        let backups: Vec<_> = machines.iter().map(Machine::snapshot_disk).collect();
        let bucket_backup = back_up_bucket(launcher).await;
        assert_append_succeeds(&processes[0]).await;
        drop(processes);

        launcher.object_store = bucket_backup;
        for machine in &backups {
            machine.disk.advance_change_times();
            machine.reboot(0);
        }
        assert_refusal(&start_all(launcher, &backups)).await;
        let processes = start_all(launcher, &backups);
        assert!(assert_refusal(&processes).await.contains("If it is a restored backup"));
        recover_and_check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn keep_streams_open_after_change_of_owner() {
    run_with_both_sizes(async |launcher, machines, processes| {
        let change_owners = || machines.iter().for_each(|machine| machine.disk.advance_change_times());
        let reboot_all = || machines.iter().for_each(|machine| machine.reboot(0));
        let restart_and_append = async |launcher: &mut Launcher| {
            let processes = start_all(launcher, &machines);
            assert_append_succeeds(&processes[0]).await;
            processes
        };
        // The running node, the freshness marker and the stop record each show that no file was restored.
        change_owners();
        sleep(Duration::from_secs(11)).await;
        drop(processes);
        reboot_all();
        drop(restart_and_append(launcher).await);
        change_owners();
        let processes = restart_and_append(launcher).await;
        sleep(Duration::from_secs(6)).await;
        stop_all(launcher, processes).await;
        change_owners();
        reboot_all();
        let processes = restart_and_append(launcher).await;

        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        drop(processes);
        reboot_all();
        change_owners();
        let processes = start_all(launcher, &machines);
        assert!(assert_refusal(&processes).await.contains("only its owner or mode has changed"));
        for id in 1..=processes.len() as u32 {
            processes[0].node.trust_disk(NodeId(id), false).await.unwrap();
        }
        let result = processes[0]
            .wait_for_router()
            .await
            .submit_write(build_name(2 * STREAM_COUNT - 1), build_append("more"))
            .await;
        assert!(matches!(result, Ok(Outcome::Appended(_))), "{result:?}");
    });
}

/// The metadata group elects a leader meanwhile, whose first check may find the cluster superseded.
#[test]
fn recover_restored_backup_at_any_time_after_start() {
    for (delay_ms, restores_bucket) in
        (0..6000).step_by(750).flat_map(|delay_ms| [(delay_ms, false), (delay_ms, true)])
    {
        run_with_both_sizes(async |launcher, machines, processes| {
            stop_all(launcher, processes).await;
            let (backups, bucket_backup) = (copy_all(&machines), back_up_bucket(launcher).await);
            assert_append_succeeds(&start_all(launcher, &machines)[0]).await;
            if restores_bucket {
                launcher.object_store = bucket_backup;
            }
            let processes = start_all(launcher, &backups);
            sleep(Duration::from_millis(delay_ms)).await;
            let is_starting = async || {
                matches!(processes[0].node.plan_recovery().await, Err(RecoveryError::NodeStarting(_)))
            };
            if delay_ms == 0 && is_starting().await {
                sleep(Duration::from_millis(100)).await;
            }
            recover_and_check_streams(&processes[0], STREAM_COUNT).await;
        });
    }
}

#[test]
fn continue_after_move_with_bucket_once_disks_are_trusted() {
    for store_url in ["s3://bucket", "s3://other"] {
        run_with_both_sizes(async |launcher, machines, processes| {
            stop_all(launcher, processes).await;
            (launcher.object_store, launcher.store_url) = (back_up_bucket(launcher).await, store_url);
            let moved = copy_all(&machines);
            let processes = start_all(launcher, &moved);
            assert!(assert_refusal(&processes).await.contains("cluster trust-disk"));
            for id in 1..=processes.len() as u32 {
                processes[0].node.trust_disk(NodeId(id), false).await.unwrap();
            }
            check_streams(&processes[0], STREAM_COUNT).await;
            drop(processes);
            assert_append_succeeds(&start_all(launcher, &moved)[0]).await;
        });
    }
}

#[test]
fn continue_after_move_that_follows_clean_stop_despite_store_outage() {
    run_with_both_sizes(async |launcher, machines, processes| {
        stop_all(launcher, processes).await;
        let store = disconnect_store(launcher);
        let processes = start_all(launcher, &copy_all(&machines));
        sleep(Duration::from_secs(20)).await;
        store.state.lock().is_down = false;
        check_streams(&processes[0], STREAM_COUNT).await;
        assert_append_succeeds(&processes[0]).await;
    });
}

/// The copies are current, so this is also what a file system causes that changes its fingerprints.
#[test]
fn keep_acknowledged_bytes_through_recovery_of_copies_of_crashed_nodes() {
    run_with_both_sizes(async |launcher, machines, processes| {
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        drop(processes);
        let copies = copy_all(&machines);
        assert_refusal(&start_all(launcher, &copies)).await;
        let processes = start_all(launcher, &copies);
        assert!(!assert_refusal(&processes).await.contains("trust-disk"));
        let result = processes[0].node.trust_disk(NodeId(1), true).await;
        assert!(matches!(result, Err(TrustDiskError::Superseded(..))), "{result:?}");
        recover_and_check_streams(&processes[0], 2 * STREAM_COUNT).await;
    });
}

/// Only the nodes 1 and 3 have acknowledged the last streams.
#[test]
fn keep_acknowledged_bytes_through_recovery_of_two_copies_without_third_disk() {
    for is_disk_replaced in [false, true] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = launcher.create_cluster().await;
            create_streams(&processes[0], 0..STREAM_COUNT).await;
            processes.remove(1);
            create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
            drop(processes);
            let mut disks = copy_all(&machines[..2]);
            disks.extend(is_disk_replaced.then(Machine::default));
            assert_refusal(&start_all(&mut launcher, &disks)).await;
            let processes = start_all(&mut launcher, &disks);
            assert_refusal(&processes).await;
            recover_and_check_streams(&processes[0], 2 * STREAM_COUNT).await;
        });
    }
}

#[test]
fn continue_on_originals_after_refused_copies() {
    run_with_both_sizes(async |launcher, machines, processes| {
        drop(processes);
        assert_refusal(&start_all(launcher, &copy_all(&machines))).await;
        assert_append_succeeds(&start_all(launcher, &machines)[0]).await;
    });
}

#[test]
fn rejoin_on_one_copy_without_operator_or_bucket() {
    for stops_cleanly in [false, true] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = launcher.create_cluster().await;
            create_streams(&processes[0], 0..STREAM_COUNT).await;
            stop_all(&launcher, processes.drain(1..2).filter(|_| stops_cleanly).collect()).await;
            disconnect_store(&mut launcher);
            let copy = machines[1].copy_files();
            let process = launcher.start_node(2, &copy).unwrap();
            wait_until(async || {
                process.is_ready().await && process.node.find_unready_cause().await.is_none()
            })
            .await;
            drop(processes.remove(0));
            check_streams(&process, STREAM_COUNT).await;
            drop((process, processes));
            assert_eq!(get_startup_trust(&mut launcher, &copy).await, Trust::Verified);
        });
    }
}

#[test]
fn elect_no_leader_with_two_copies_beside_lagging_original() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        processes.pop();
        let mut disks = copy_all(&machines[..2]);
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        drop(processes);
        disks.push(machines[2].clone());
        assert_no_quorum(&start_all(&mut launcher, &disks).iter().collect::<Vec<_>>()).await;
    });
}
