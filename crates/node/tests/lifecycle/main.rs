//! Bootstrapping, restarts and fatal errors of whole nodes.

mod backlogs;
mod cluster;
mod disk_faults;
mod failover;
mod feeds;
mod forced_recovery;
mod format_versions;
mod full_disks;
mod identity;
mod interrupted_restarts;
mod large_snapshots;
mod links;
mod membership;
mod old_rows;
mod outdated_directories;
mod ownership;
mod pending_tasks;
mod pipelining;
mod readiness;
mod repair_timeout;
mod restore;
mod restore_branches;
mod retention;
mod sole_voters;
mod store_binding;
mod triples;
mod trust_all_disks;
mod upgrades;
mod worker_roles;

use std::time::Duration;

use cluster::{Machine, Process, run_test, wait_until};
use tailwater_node::{InitError, NodeError};
use tailwater_storage::{Disk, DiskOperation};
use tailwater_types::StreamOffset;
use tailwater_types::*;
use tokio::time::sleep;

fn build_name(index: usize) -> StreamName {
    StreamName::parse(&format!("stream-{index}")).unwrap()
}

/// Creates streams that hold their own names.
async fn create_streams(process: &Process, indexes: std::ops::Range<usize>) {
    let router = process.wait_for_router().await;
    for name in indexes.map(build_name) {
        let data = Bytes::from(name.to_string());
        let create = Create {
            writer_timeout_seconds: None,
            content_type: "text/plain".into(),
            expiry: Expiry::Retention,
            data,
            close: None,
        };
        let result = router.submit_write(name, Operation::Create(create)).await;
        assert!(matches!(result, Ok(Outcome::Created(_))), "{result:?}");
    }
}

async fn check_streams(process: &Process, stream_count: usize) {
    let router = process.wait_for_router().await;
    for name in (0..stream_count).map(build_name) {
        let start = ReadStart::Beginning;
        let request =
            ReadRequest { name: name.clone(), start, max_bytes: 100, renews_ttl: false, subscribes: false };
        assert_eq!(router.submit_read(request).await.unwrap().unwrap().data, name.as_str());
    }
}

/// The metrics show this rate.
#[test]
fn report_no_catch_up_rate_before_the_replicas_are_open() {
    run_test(async |mut launcher| {
        let process = launcher.start_node(1, &Machine::default()).unwrap();
        assert_eq!(process.node.get_load_limits().catch_up_bytes_per_second, 0);
    });
}

#[test]
fn create_one_cluster_from_concurrent_attempts() {
    run_test(async |mut launcher| {
        let processes = launcher.start_nodes(&Default::default());
        sleep(Duration::from_secs(10)).await;
        assert!(processes.iter().all(|process| process.node.get_descriptor().is_none()));

        let attempts = processes.iter().map(|process| process.node.initialize_cluster(8, None));
        let (successes, failures): (Vec<_>, Vec<_>) =
            futures::future::join_all(attempts).await.into_iter().partition(Result::is_ok);
        assert_eq!(successes.len(), 1);
        assert!(failures.iter().all(|result| matches!(result, Err(InitError::AlreadyInitialized { .. }))));
        for process in &processes {
            assert_eq!(process.node.get_descriptor().as_deref(), successes[0].as_ref().ok());
            assert!(process.is_ready().await);
        }
    });
}

#[test]
fn refuse_to_initialize_without_every_seed() {
    run_test(async |mut launcher| {
        let mut processes = launcher.start_nodes(&Default::default());
        processes.pop();
        let result = processes[0].node.initialize_cluster(8, Some(1)).await;
        assert!(matches!(result, Err(InitError::SeedUnavailable { address, .. }) if address == "a3"));
        assert!(processes.iter().all(|process| process.node.get_descriptor().is_none()));
    });
}

#[test]
fn keep_data_through_power_loss_and_change_of_worker_count() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..20).await;
        wait_until(async || processes[0].node.get_stats().await.store.live_bytes > 0).await;
        create_streams(&processes[1], 20..40).await;
        drop(processes);
        for (seed, machine) in (0..).zip(&machines) {
            machine.reboot(seed);
        }

        launcher.worker_count = 3;
        launcher.address_prefix = "b";
        let processes = launcher.start_nodes(&machines);
        assert!(!processes[2].is_ready().await);
        check_streams(&processes[2], 40).await;
    });
}

#[test]
fn keep_empty_or_old_disk_out_of_quorum_until_it_catches_up() {
    for is_wiped in [true, false] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = launcher.create_cluster().await;
            let replacement = if is_wiped { Machine::default() } else { machines[1].snapshot_disk() };
            // Only the nodes 1 and 2 hold the streams.
            processes.pop();
            create_streams(&processes[0], 0..20).await;
            processes.clear();

            let processes = [
                launcher.start_node(2, &replacement).unwrap(),
                launcher.start_node(3, &machines[2]).unwrap(),
            ];
            let result = processes[0].node.initialize_cluster(8, None).await;
            assert!(matches!(result, Err(InitError::AlreadyInitialized { .. })));
            sleep(Duration::from_secs(15)).await;
            assert_eq!(processes[0].node.get_cluster_status().await.groups_available, 0);
            assert!(!processes[0].is_ready().await);

            let first_process = launcher.start_node(1, &machines[0]).unwrap();
            wait_until(async || processes[0].is_ready().await).await;
            drop(first_process);
            check_streams(&processes[0], 20).await;
        });
    }
}

#[test]
fn write_nothing_while_idle() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..20).await;
        sleep(Duration::from_secs(20)).await;
        let earlier_stats = processes[0].node.get_stats().await;
        assert_eq!((earlier_stats.store.untiered_bytes, earlier_stats.store.live_bytes), (0, 0));
        sleep(Duration::from_secs(20)).await;
        let stats = processes[0].node.get_stats().await;
        assert_eq!(stats.checkpoint_count, earlier_stats.checkpoint_count);
        assert_eq!(stats.wal_sync_count, earlier_stats.wal_sync_count);
        check_streams(&processes[0], 20).await;
    });
}

#[test]
fn stop_node_after_failed_fsync() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        machines[2].disk.inject_error(DiskOperation::Sync, 0);
        create_streams(&processes[0], 0..20).await;
        let error = (&mut processes[2].task).await.unwrap().unwrap_err();
        assert!(error.to_string().starts_with("cannot write and fsync the WAL"), "{error}");
        check_streams(&processes[1], 20).await;
    });
}

#[test]
fn refuse_foreign_or_corrupt_data_directory() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        drop(processes);
        assert!(matches!(launcher.start_node(2, &machines[0]), Err(NodeError::WrongNode { .. })));
        let identity_paths = ["identity", "identity.backup"];
        identity_paths.iter().for_each(|path| machines[0].disk.flip_bit(path, 100).unwrap());
        assert!(matches!(launcher.start_node(1, &machines[0]), Err(NodeError::Identity(_))));
        identity_paths.iter().for_each(|path| machines[0].disk.remove_file(path).unwrap());
        assert!(matches!(launcher.start_node(1, &machines[0]), Err(NodeError::Identity(_))));

        let (_machines, mut processes) = launcher.create_cluster().await;
        processes.pop();
        let mut process = launcher.start_node(3, &machines[2]).unwrap();
        assert!(matches!((&mut process.task).await.unwrap(), Err(NodeError::WrongCluster { .. })));
    });
}

#[test]
fn acknowledge_overwritten_append_only_after_its_retry() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[2], 0..20).await;
        let append_to_streams = async |process: &Process, data| {
            let router = process.wait_for_router().await;
            let appends =
                (0..20).map(|index| router.submit_write(build_name(index), failover::build_append(data)));
            futures::future::join_all(appends).await
        };
        // Node 3 logs its appends in the groups that it leads. Their next leaders use the same indexes.
        launcher.add_faults(|faults| faults.cut_links.extend([(1, 3), (2, 3), (3, 1), (3, 2)]));
        let overwrite_and_heal = async {
            assert!(append_to_streams(&processes[0], "first").await.iter().all(Result::is_ok));
            launcher.clear_faults();
        };
        let (results, ()) = tokio::join!(append_to_streams(&processes[2], "second"), overwrite_and_heal);
        let router = processes[1].wait_for_router().await;
        for (name, result) in (0..).map(build_name).zip(results) {
            let Ok(Outcome::Appended(acknowledgement)) = result else { panic!("{result:?}") };
            let (expected_data, start) = (format!("{name}firstsecond"), ReadStart::Beginning);
            assert_eq!(acknowledgement.end.offset, StreamOffset(expected_data.len() as u64));
            let request = ReadRequest { name, start, max_bytes: 100, renews_ttl: false, subscribes: false };
            assert_eq!(router.submit_read(request).await.unwrap().unwrap().data, expected_data);
        }
    });
}

#[test]
fn refuse_to_initialize_nodes_with_one_address() {
    run_test(async |mut launcher| {
        let process = launcher.start_node_at(4, "a1", &Machine::default()).unwrap();
        let _seeds = launcher.start_nodes(&Default::default());
        let message = process.node.initialize_cluster(8, None).await.unwrap_err().to_string();
        assert!(message.contains("more than one node advertises \"a1\""), "{message}");
    });
}
