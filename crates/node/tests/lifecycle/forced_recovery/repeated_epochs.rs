//! A bucket that is restored from a backup hands out the epoch of a discarded recovery again.

use std::time::Duration;

use object_store::memory::InMemory;
use tailwater_node::NodeError;
use tailwater_types::{ClusterVersion, StreamError};
use tokio::time::{sleep, timeout};

use super::{STREAM_COUNT, recover_groups, wait_until_replicated};
use crate::cluster::{Launcher, Machine, Process, run_test};
use crate::ownership::rollback::replace_bucket;
use crate::store_binding::connect_faulty_store;
use crate::{build_name, check_streams, create_streams};

/// Recovers node 1 alone, from `backup` and `bucket`.
async fn recover_backup(launcher: &mut Launcher, backup: &Machine, bucket: &InMemory) -> (Machine, Process) {
    replace_bucket(launcher, bucket).await;
    let machine = backup.copy_files();
    let process = launcher.start_node(1, &machine).unwrap();
    sleep(Duration::from_secs(5)).await;
    recover_groups(&process).await;
    (machine, process)
}

/// Restores one backup twice, with `accepted_epoch` the second time. Returns node 1 after the second recovery, with
/// the machines of nodes 2 and 3 and the bucket after the first.
async fn recover_backup_twice(
    launcher: &mut Launcher,
    accepted_epoch: u32,
) -> (Machine, Process, [Machine; 2], InMemory) {
    let (machines, processes) = launcher.create_cluster().await;
    sleep(Duration::from_secs(6)).await;
    drop(processes);
    let bucket = launcher.object_store.fork();
    let (_, first) = recover_backup(launcher, &machines[0], &bucket).await;
    let others = [Machine::default(), Machine::default()];
    let processes = [2, 3].map(|id| launcher.start_node(id, &others[id as usize - 2]).unwrap());
    wait_until_replicated(&[&first, &processes[0], &processes[1]]).await;
    create_streams(&first, STREAM_COUNT..3 * STREAM_COUNT).await;
    drop((first, processes));
    let discarded_bucket = launcher.object_store.fork();

    launcher.lifecycle.accepted_epoch = accepted_epoch;
    let (machine, survivor) = recover_backup(launcher, &machines[0], &bucket).await;
    create_streams(&survivor, 0..STREAM_COUNT).await;
    (machine, survivor, others, discarded_bucket)
}

fn start_other_nodes(launcher: &mut Launcher, machines: &[Machine; 2]) -> [Process; 2] {
    [2, 3].map(|id| launcher.start_node(id, &machines[id as usize - 2]).unwrap())
}

async fn assert_nodes_are_refused(processes: [Process; 2]) {
    for mut process in processes {
        let result = timeout(Duration::from_secs(1), &mut process.task).await;
        assert!(matches!(result, Ok(Ok(Err(NodeError::DiscardedRecovery { epoch: 1, .. })))), "{result:?}");
    }
}

#[test]
fn refuse_nodes_of_discarded_recovery_until_they_have_empty_disks() {
    for (accepted_epoch, uses_discarded_bucket) in [(0, false), (1, false), (0, true)] {
        run_test(async |mut launcher| {
            let (_, survivor, others, bucket) = recover_backup_twice(&mut launcher, accepted_epoch).await;
            if uses_discarded_bucket {
                let bucket = std::sync::Arc::new(bucket);
                launcher.node_stores.extend([(2, bucket.clone() as _), (3, bucket as _)]);
            }
            let processes = start_other_nodes(&mut launcher, &others);
            sleep(Duration::from_secs(30)).await;
            check_streams(&survivor, STREAM_COUNT).await;
            assert_nodes_are_refused(processes).await;

            launcher.node_stores.clear();
            let processes = start_other_nodes(&mut launcher, &Default::default());
            wait_until_replicated(&[&survivor, &processes[0], &processes[1]]).await;
            check_streams(&processes[0], STREAM_COUNT).await;
        });
    }
}

#[test]
fn start_no_node_of_discarded_recovery_without_bucket_and_running_peer() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (machine, survivor, others, _) = recover_backup_twice(&mut launcher, 0).await;
        drop(survivor);
        store.state.lock().is_down = true;
        let processes = start_other_nodes(&mut launcher, &others);
        let survivor = launcher.start_node(1, &machine).unwrap();
        sleep(Duration::from_secs(30)).await;
        store.state.lock().is_down = false;
        sleep(Duration::from_secs(30)).await;
        check_streams(&survivor, STREAM_COUNT).await;
        assert_nodes_are_refused(processes).await;
    });
}

#[test]
fn restart_recovered_nodes_during_store_outage() {
    run_test(async |mut launcher| {
        // The reads during the outage need local copies.
        launcher.hot_retention = Duration::from_secs(3600);
        let store = connect_faulty_store(&mut launcher);
        let (machine, survivor, _, _) = recover_backup_twice(&mut launcher, 0).await;
        let others = Default::default();
        let [second, third] = start_other_nodes(&mut launcher, &others);
        wait_until_replicated(&[&survivor, &second, &third]).await;
        store.state.lock().is_down = true;
        drop(survivor);
        let first = launcher.start_node(1, &machine).unwrap();
        check_streams(&first, STREAM_COUNT).await;

        drop((first, second, third));
        let _others = start_other_nodes(&mut launcher, &others);
        let first = launcher.start_node(1, &machine).unwrap();
        sleep(Duration::from_secs(10)).await;
        assert!(first.node.resume_serving().await);
        check_streams(&first, STREAM_COUNT).await;
    });
}

/// Expected to fail. See `journal/bugs/restored-bucket-reuses-epoch.md`.
#[test]
#[should_panic(expected = "an acknowledged stream is lost")]
fn keep_streams_beside_nodes_of_discarded_recovery_at_cluster_version_8() {
    run_test(async |mut launcher| {
        launcher.tuning.supported_versions.newest = ClusterVersion::RELEASE_0_4_FINAL;
        let store = connect_faulty_store(&mut launcher);
        let (_, survivor, others, _) = recover_backup_twice(&mut launcher, 0).await;
        // The bucket's heartbeat would stop the discarded nodes.
        store.state.lock().is_down = true;
        let _processes = start_other_nodes(&mut launcher, &others);
        sleep(Duration::from_secs(30)).await;
        let router = survivor.wait_for_router().await;
        for name in (0..STREAM_COUNT).map(build_name) {
            let result = router.inspect_stream(&name).await;
            assert_ne!(result, Err(StreamError::NotFound.into()), "an acknowledged stream is lost");
        }
    });
}

#[test]
fn refuse_nodes_that_have_joined_discarded_recovery_during_store_outage() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let ([backup, second, third], processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(6)).await;
        drop(processes);
        let (bucket, others) = (launcher.object_store.fork(), [second, third]);
        let first = recover_backup(&mut launcher, &backup, &bucket).await;
        store.state.lock().is_down = true;
        let processes = start_other_nodes(&mut launcher, &others);
        sleep(Duration::from_secs(20)).await;
        drop((first, processes));
        store.state.lock().is_down = false;

        let _survivor = recover_backup(&mut launcher, &backup, &bucket).await;
        let processes = start_other_nodes(&mut launcher, &others);
        sleep(Duration::from_secs(10)).await;
        assert_nodes_are_refused(processes).await;
    });
}

#[test]
fn keep_refusing_nodes_of_discarded_recovery_while_survivor_is_paused() {
    run_test(async |mut launcher| {
        let (_, _survivor, others, bucket) = recover_backup_twice(&mut launcher, 0).await;
        let bucket = std::sync::Arc::new(bucket);
        launcher.node_stores.extend([(2, bucket.clone() as _), (3, bucket as _)]);
        let processes = start_other_nodes(&mut launcher, &others);
        sleep(Duration::from_secs(10)).await;
        assert_nodes_are_refused(processes).await;

        launcher.add_faults(|faults| faults.hung_control_nodes.extend([1]));
        for mut process in start_other_nodes(&mut launcher, &others) {
            let result = timeout(Duration::from_secs(10), &mut process.task).await;
            assert!(matches!(result, Ok(Ok(Err(NodeError::ForkedLog(_))))), "{result:?}");
        }
    });
}

/// Expected to fail. See `journal/bugs/restored-bucket-reuses-epoch.md`.
#[test]
#[should_panic(expected = "an acknowledged stream is lost")]
fn keep_streams_beside_nodes_of_discarded_recovery_that_start_during_pause_of_survivor() {
    run_test(async |mut launcher| {
        let (_, survivor, others, bucket) = recover_backup_twice(&mut launcher, 0).await;
        // The survivor has already replicated to other runs of these node IDs.
        let processes = start_other_nodes(&mut launcher, &Default::default());
        wait_until_replicated(&[&survivor, &processes[0], &processes[1]]).await;
        drop(processes);
        let bucket = std::sync::Arc::new(bucket);
        launcher.node_stores.extend([(2, bucket.clone() as _), (3, bucket as _)]);
        launcher.add_faults(|faults| faults.paused_nodes.extend([1]));
        launcher.add_faults(|faults| faults.hung_control_nodes.extend([1]));
        let _processes = start_other_nodes(&mut launcher, &others);
        sleep(Duration::from_secs(10)).await;
        launcher.clear_faults();
        sleep(Duration::from_secs(20)).await;
        let router = survivor.wait_for_router().await;
        for name in (0..STREAM_COUNT).map(build_name) {
            let result = router.inspect_stream(&name).await;
            assert_ne!(result, Err(StreamError::NotFound.into()), "an acknowledged stream is lost");
        }
    });
}
