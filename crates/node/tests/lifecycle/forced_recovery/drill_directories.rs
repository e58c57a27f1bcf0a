//! A directory has a recovery that the cluster's bucket lacks, as after a test of a backup.

use std::time::Duration;

use tailwater_node::NodeError;
use tailwater_types::StreamError;
use tokio::time::{sleep, timeout};

use super::{STREAM_COUNT, recover_groups, wait_until_replicated};
use crate::cluster::{Launcher, Machine, Process, run_test};
use crate::ownership::rollback::replace_bucket;
use crate::{build_name, check_streams, create_streams};

/// Recovers a copy of a stopped cluster with a copy of its bucket. Returns the machines of the original and of the copy.
async fn run_drill(launcher: &mut Launcher) -> ([Machine; 3], [Machine; 3]) {
    let (machines, processes) = launcher.create_cluster().await;
    sleep(Duration::from_secs(6)).await;
    drop(processes);
    let bucket = launcher.object_store.fork();
    let copies = [machines[0].copy_files(), Machine::default(), Machine::default()];
    let survivor = launcher.start_node(1, &copies[0]).unwrap();
    sleep(Duration::from_secs(5)).await;
    recover_groups(&survivor).await;
    let others = [2, 3].map(|id| launcher.start_node(id, &copies[id as usize - 1]).unwrap());
    wait_until_replicated(&[&survivor, &others[0], &others[1]]).await;
    drop((survivor, others));
    replace_bucket(launcher, &bucket).await;
    (machines, copies)
}

#[test]
fn refuse_directory_of_drill_beside_original_majority() {
    for starts_first in [false, true] {
        run_test(async |mut launcher| {
            let (machines, copies) = run_drill(&mut launcher).await;
            let mut processes = launcher.start_nodes(&machines);
            create_streams(&processes[0], 0..STREAM_COUNT).await;
            // The original's heartbeats overtake those of the drill.
            sleep(Duration::from_secs(45)).await;
            processes.remove(1);
            processes.truncate(if starts_first { 0 } else { 2 });
            let mut copy = launcher.start_node(2, &copies[1]).unwrap();
            sleep(Duration::from_secs(10)).await;
            if starts_first {
                processes
                    .extend([1, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap()));
            }
            sleep(Duration::from_secs(15)).await;
            check_streams(&processes[0], STREAM_COUNT).await;
            let result = timeout(Duration::from_secs(1), &mut copy.task).await;
            assert!(matches!(result, Ok(Ok(Err(NodeError::ForeignRecovery { epoch: 1 })))), "{result:?}");
        });
    }
}

#[test]
fn start_recovered_nodes_on_earlier_bucket_after_resume() {
    run_test(async |mut launcher| {
        let (_, copies) = run_drill(&mut launcher).await;
        let processes = launcher.start_nodes(&copies);
        sleep(Duration::from_secs(10)).await;
        let remedies = processes[0].node.get_cluster_status().await.remedies.concat();
        assert!(remedies.contains("cluster resume"), "{remedies}");
        assert!(processes[0].node.resume_serving().await);
        for process in &processes {
            timeout(Duration::from_secs(60), process.wait_for_router()).await.unwrap();
        }
    });
}

/// Recovers node 1 alone, and rolls the bucket back. Returns the machines, the stale nodes 2 and 3, and node 1.
async fn start_survivor_beside_stale_nodes(launcher: &mut Launcher) -> ([Machine; 3], [Process; 2], Process) {
    let (machines, processes) = launcher.create_cluster().await;
    sleep(Duration::from_secs(6)).await;
    drop(processes);
    let bucket = launcher.object_store.fork();
    let survivor = launcher.start_node(1, &machines[0]).unwrap();
    sleep(Duration::from_secs(5)).await;
    recover_groups(&survivor).await;
    create_streams(&survivor, 0..STREAM_COUNT).await;
    drop(survivor);
    replace_bucket(launcher, &bucket).await;
    let stale_nodes = [2, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
    let survivor = launcher.start_node(1, &machines[0]).unwrap();
    sleep(Duration::from_secs(30)).await;
    (machines, stale_nodes, survivor)
}

/// Expected to fail. See `journal/bugs/stale-nodes-refuse-survivor.md`.
#[test]
#[should_panic(expected = "an acknowledged stream is lost")]
fn keep_streams_of_survivor_beside_stale_nodes_after_rollback_of_bucket() {
    run_test(async |mut launcher| {
        let (_, stale_nodes, _survivor) = start_survivor_beside_stale_nodes(&mut launcher).await;
        let result = stale_nodes[0].wait_for_router().await.inspect_stream(&build_name(0)).await;
        assert_ne!(result, Err(StreamError::NotFound.into()), "an acknowledged stream is lost");
    });
}

#[test]
fn resume_survivor_that_stale_nodes_have_refused() {
    run_test(async |mut launcher| {
        let (machines, stale_nodes, mut survivor) = start_survivor_beside_stale_nodes(&mut launcher).await;
        let result = timeout(Duration::from_secs(1), &mut survivor.task).await;
        assert!(matches!(result, Ok(Ok(Err(NodeError::ForeignRecovery { epoch: 1 })))), "{result:?}");

        drop((stale_nodes, survivor));
        let survivor = launcher.start_node(1, &machines[0]).unwrap();
        sleep(Duration::from_secs(10)).await;
        assert!(survivor.node.resume_serving().await);
        let _others = [2, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        check_streams(&survivor, STREAM_COUNT).await;
    });
}

#[test]
fn enter_no_epoch_without_its_recovery_id() {
    run_test(async |mut launcher| {
        let store = crate::store_binding::connect_faulty_store(&mut launcher);
        let (machines, processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(6)).await;
        drop(processes);
        let bucket = launcher.object_store.fork();
        for is_discarded in [true, false] {
            store.state.lock().is_down = false;
            replace_bucket(&launcher, &bucket).await;
            let machine = machines[0].copy_files();
            let survivor = launcher.start_node(1, &machine).unwrap();
            sleep(Duration::from_secs(5)).await;
            recover_groups(&survivor).await;
            let stream_count = if is_discarded { 0 } else { STREAM_COUNT };
            create_streams(&survivor, 0..stream_count).await;
            // Neither the bucket nor the survivor tells the ID of the discarded recovery.
            store.state.lock().is_down = true;
            launcher.add_faults(|faults| {
                faults.hung_control_nodes = [1].into_iter().filter(|_| is_discarded).collect()
            });
            let _others = [2, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
            sleep(Duration::from_secs(30)).await;
            launcher.add_faults(|faults| faults.hung_control_nodes.clear());
            for name in (0..stream_count).map(build_name) {
                let result = survivor.wait_for_router().await.inspect_stream(&name).await;
                assert_ne!(result, Err(StreamError::NotFound.into()), "an acknowledged stream is lost");
            }
        }
    });
}

/// Expected to fail. See `journal/bugs/drill-directory-erases-majority.md`.
#[test]
#[should_panic(expected = "an original node has entered the drill's epoch")]
fn refuse_directory_of_drill_at_cluster_version_8() {
    run_test(async |mut launcher| {
        launcher.tuning.supported_versions.newest = tailwater_types::ClusterVersion::RELEASE_0_4_FINAL;
        let (machines, copies) = run_drill(&mut launcher).await;
        let mut processes = launcher.start_nodes(&machines);
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(45)).await;
        processes.remove(1);
        let _copy = launcher.start_node(2, &copies[1]).unwrap();
        sleep(Duration::from_secs(25)).await;
        for process in &processes {
            let statuses = process.node.list_group_statuses().await;
            let is_original = statuses.iter().all(|status| tailwater_raft::get_epoch(status.term) == 0);
            assert!(is_original, "an original node has entered the drill's epoch");
        }
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}
