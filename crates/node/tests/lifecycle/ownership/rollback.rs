//! A bucket that returns to an earlier state at the same address.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tailwater_node::BucketClaimError;
use tailwater_tiering::Ownership;
use tailwater_types::{ReadRequest, ReadStart};
use tokio::time::sleep;

use super::{STREAM_COUNT, assert_no_answer, create_tiered_cluster, wait_for_ownership};
use crate::cluster::{Launcher, Machine, Process, run_test};
use crate::membership::grow_cluster;
use crate::restore::{
    UPLOAD_DELAY, check_streams_absent, copy_objects, enable_frequent_erasure, erase_streams,
};
use crate::restore_branches::{append_and_upload, run_restore};
use crate::store_binding::{connect_faulty_store, copy_bucket, wait_until_trimmed};
use crate::{build_name, check_streams, create_streams};

pub async fn list_paths(store: &InMemory) -> Vec<Path> {
    store.list(None).map_ok(|object| object.location).try_collect().await.unwrap()
}

/// Returns a running cluster whose bucket has just lost all uploads, and the bucket's state before that.
async fn roll_back_bucket(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>, InMemory) {
    enable_frequent_erasure(launcher);
    let (machines, processes) = launcher.create_cluster().await;
    let earlier_state = launcher.object_store.fork();
    create_streams(&processes[0], 0..STREAM_COUNT).await;
    wait_until_trimmed(&processes).await;
    sleep(Duration::from_secs(6)).await;
    let latest_state = launcher.object_store.fork();
    replace_bucket(launcher, &earlier_state).await;
    (machines, processes, latest_state)
}

pub async fn replace_bucket(launcher: &Launcher, state: &InMemory) {
    for path in list_paths(&launcher.object_store).await {
        launcher.object_store.delete(&path).await.unwrap();
    }
    copy_bucket(state, &launcher.object_store).await;
}

#[test]
fn answer_nothing_after_restart_on_rolled_back_bucket() {
    run_test(async |mut launcher| {
        let (machines, _, latest_state) = roll_back_bucket(&mut launcher).await;
        let paths = list_paths(&launcher.object_store).await;
        let processes = launcher.start_nodes(&machines);
        assert_no_answer(&processes[0]).await;
        assert_eq!(list_paths(&launcher.object_store).await, paths);
        copy_bucket(&latest_state, &launcher.object_store).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

/// The operator discards the outdated bucket, and with it all that the cluster would have uploaded there.
#[test]
fn keep_appends_on_nodes_while_bucket_is_rolled_back() {
    run_test(async |mut launcher| {
        let (_machines, processes, latest_state) = roll_back_bucket(&mut launcher).await;
        sleep(Duration::from_secs(2)).await;
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(Duration::from_secs(20)).await;
        replace_bucket(&launcher, &latest_state).await;
        wait_for_ownership(&processes, Ownership::Owner).await;
        wait_until_trimmed(&processes).await;
        check_streams(&processes[0], 2 * STREAM_COUNT).await;
    });
}

/// The uploads precede the coordinator's listing.
#[test]
fn keep_hot_copies_of_uploads_to_rolled_back_bucket() {
    run_test(async |mut launcher| {
        launcher.hot_retention = Duration::from_secs(12);
        let store = connect_faulty_store(&mut launcher);
        let (_machines, processes, latest_state) = roll_back_bucket(&mut launcher).await;
        store.state.lock().list_latency = Duration::from_secs(8);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        wait_for_ownership(&processes, Ownership::RolledBack).await;
        assert!(!copy_objects(&launcher, 0).await.is_empty());
        store.state.lock().list_latency = Duration::ZERO;
        sleep(Duration::from_secs(20)).await;
        replace_bucket(&launcher, &latest_state).await;
        wait_until_trimmed(&processes).await;
        check_streams(&processes[0], 2 * STREAM_COUNT).await;
    });
}

/// With a `hot_retention` of zero, a node drops its copy of an object as soon as it has found it in the bucket.
#[test]
fn commit_no_upload_to_rolled_back_bucket_before_verdict() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (_machines, processes, latest_state) = roll_back_bucket(&mut launcher).await;
        store.state.lock().list_latency = Duration::from_secs(8);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        wait_for_ownership(&processes, Ownership::RolledBack).await;
        assert!(!copy_objects(&launcher, 0).await.is_empty());
        store.state.lock().list_latency = Duration::ZERO;
        replace_bucket(&launcher, &latest_state).await;
        wait_for_ownership(&processes, Ownership::Owner).await;
        wait_until_trimmed(&processes).await;
        check_streams(&processes[0], 2 * STREAM_COUNT).await;
    });
}

/// One of the running nodes was down when the lost heartbeats were announced.
#[test]
fn detect_rollback_without_coordinator() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = grow_cluster(&mut launcher, 5).await;
        let map = processes[&1].node.get_cluster_map().unwrap();
        let voter_ids: Vec<_> =
            map.get_group(map.get_metadata_group()).voters.iter().map(|id| id.0).collect();
        let (client_id, stopped_ids) = (voter_ids[0], &voter_ids[1..]);
        let outdated_id = (1..=5).find(|id| !voter_ids.contains(id)).unwrap();
        let has_majority = |&index: &usize| {
            let voters = &map.get_group(build_name(index).get_group(8)).voters;
            voters.iter().filter(|id| stopped_ids.contains(&id.0)).count() < 2
        };
        let indexes: Vec<_> = (100..140).filter(has_majority).collect();
        assert!(!indexes.is_empty());

        processes.remove(&outdated_id);
        let earlier_state = launcher.object_store.fork();
        create_streams(&processes[&client_id], 40..60).await;
        sleep(Duration::from_secs(15)).await;
        processes.retain(|id, _| !stopped_ids.contains(id));
        let latest_state = launcher.object_store.fork();
        replace_bucket(&launcher, &earlier_state).await;
        let process = launcher.start_node(outdated_id, &machines[outdated_id as usize - 1]).unwrap();
        processes.insert(outdated_id, process);
        let client = &processes[&client_id];
        for &index in &indexes {
            create_streams(client, index..index + 1).await;
        }
        sleep(Duration::from_secs(45)).await;
        let remedies = client.node.get_cluster_status().await.remedies.concat();

        replace_bucket(&launcher, &latest_state).await;
        wait_until_trimmed(std::slice::from_ref(client)).await;
        for name in indexes.into_iter().map(build_name) {
            let start = ReadStart::Beginning;
            let request = ReadRequest {
                name: name.clone(),
                start,
                max_bytes: 100,
                renews_ttl: false,
                subscribes: false,
            };
            let result = client.wait_for_router().await.submit_read(request).await;
            assert_eq!(result.unwrap().unwrap().data, name.as_str());
        }
        let expected =
            format!("last heartbeat, as seen from the nodes {:?}", Vec::from_iter(processes.keys()));
        assert!(remedies.contains(&expected), "{remedies}");
    });
}

#[test]
fn report_rollback_under_coordinator_without_saved_heartbeat() {
    run_test(async |mut launcher| {
        let (machines, mut processes, _) = roll_back_bucket(&mut launcher).await;
        wait_for_ownership(&processes, Ownership::RolledBack).await;
        processes.remove(1);
        processes.insert(1, launcher.start_node(2, &Machine::default()).unwrap());
        loop {
            sleep(Duration::from_secs(4)).await;
            let Some(id) = processes[1].node.get_cluster_status().await.coordinator else { continue };
            if id == 2 {
                break;
            }
            processes.remove(id as usize - 1);
            processes.insert(id as usize - 1, launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        }
        sleep(Duration::from_secs(5)).await;
        assert_eq!(processes[1].node.get_bucket_ownership(), Some(Ownership::RolledBack));
    });
}

#[test]
fn upload_to_rolled_back_bucket_after_operator_accepts_loss() {
    for restarts in [false, true] {
        run_test(async |mut launcher| {
            let (machines, mut processes, _) = roll_back_bucket(&mut launcher).await;
            if restarts {
                drop(processes);
                processes = launcher.start_nodes(&machines);
            }
            sleep(Duration::from_secs(5)).await;
            let restriction = processes[0].node.get_bucket_ownership().unwrap().describe_restriction();
            assert!(restriction.is_some_and(|text| text.contains("--accept-loss")), "{restriction:?}");
            let result = processes[0].node.claim_bucket(false).await;
            assert!(matches!(result, Err(BucketClaimError::MissingObjects { .. })), "{result:?}");
            processes[0].node.claim_bucket(true).await.unwrap();
            wait_for_ownership(&processes, Ownership::Owner).await;
            create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
            wait_until_trimmed(&processes).await;
        });
    }
}

/// Returns `earlier_state` to the bucket, accepts that, and waits for the uploads of `indexes`.
async fn accept_rollback(
    launcher: &Launcher,
    processes: &[Process],
    earlier_state: &InMemory,
    indexes: std::ops::Range<usize>,
) {
    replace_bucket(launcher, earlier_state).await;
    wait_for_ownership(processes, Ownership::RolledBack).await;
    processes[0].node.claim_bucket(true).await.unwrap();
    wait_for_ownership(processes, Ownership::Owner).await;
    create_streams(&processes[0], indexes).await;
    sleep(2 * UPLOAD_DELAY).await;
}

/// The bucket loses the records of the current runs, and of ended ones whose objects the leaders upload again.
#[test]
fn restore_uploads_of_runs_whose_records_were_rolled_back() {
    for old_stream_count in [0, STREAM_COUNT] {
        run_test(async |mut launcher| {
            launcher.hot_retention = Duration::from_secs(600);
            let (machines, mut processes) = launcher.create_cluster().await;
            let earlier_state = launcher.object_store.fork();
            for indexes in [0..old_stream_count, 0..0] {
                for (id, machine) in (1..).zip(&machines) {
                    processes.remove(0);
                    processes.push(launcher.start_node(id, machine).unwrap());
                    sleep(Duration::from_secs(3)).await;
                }
                create_streams(&processes[0], indexes).await;
                sleep(UPLOAD_DELAY).await;
            }
            accept_rollback(&launcher, &processes, &earlier_state, old_stream_count..2 * STREAM_COUNT).await;
            drop(processes);
            let restored = run_restore(&mut launcher, Default::default()).await.unwrap();
            assert_eq!(restored[0].node.get_cluster_status().await.restore_errors, Default::default());
            check_streams(&restored[0], 2 * STREAM_COUNT).await;
        });
    }
}

#[test]
fn restore_erased_group_whose_reference_list_was_rolled_back() {
    run_test(async |mut launcher| {
        let (_machines, processes) = create_tiered_cluster(&mut launcher).await;
        let earlier_state = launcher.object_store.fork();
        erase_streams(&launcher, &processes[0], STREAM_COUNT, 0).await;
        accept_rollback(&launcher, &processes, &earlier_state, STREAM_COUNT..2 * STREAM_COUNT).await;
        drop(processes);
        let restored = run_restore(&mut launcher, Default::default()).await.unwrap();
        assert_eq!(restored[0].node.get_cluster_status().await.restore_errors, Default::default());
        check_streams_absent(&restored[0], STREAM_COUNT).await;
    });
}

#[test]
fn upload_while_heartbeat_is_unreadable() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (_machines, processes) = create_tiered_cluster(&mut launcher).await;
        store.state.lock().failed_head_path = Some("/owners/");
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        tokio::time::timeout(Duration::from_secs(20), wait_until_trimmed(&processes)).await.unwrap();
    });
}

/// No heartbeat reports a merge, so only the missing object shows this rollback.
#[test]
fn keep_inputs_of_merge_that_running_cluster_has_lost() {
    run_test(async |mut launcher| {
        enable_frequent_erasure(&mut launcher);
        launcher.lifecycle.gc_grace = Duration::from_secs(15);
        let processes = launcher.start_nodes(&Default::default());
        processes[0].node.initialize_cluster(1, None).await.unwrap();
        create_streams(&processes[0], 0..1).await;
        for is_output_lost in [false, true] {
            for _ in 0..2 {
                append_and_upload(&processes[0], 0..1, "more").await;
            }
            let mut objects = copy_objects(&launcher, 0).await;
            let (output, _) = objects.pop_last().unwrap();
            if is_output_lost {
                launcher.object_store.delete(&output).await.unwrap();
                // With both inputs, the leader would repeat the merge.
                launcher.object_store.delete(&objects.pop_last().unwrap().0).await.unwrap();
            }
            sleep(Duration::from_secs(25)).await;
            let (last_input, _) = objects.pop_last().unwrap();
            assert_eq!(copy_objects(&launcher, 0).await.contains_key(&last_input), is_output_lost);
        }
    });
}
