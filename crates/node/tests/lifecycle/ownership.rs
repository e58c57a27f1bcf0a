//! Copies of a whole cluster that use the original's bucket.

use std::time::Duration;

use tailwater_router::{RouteError, UnavailableCause};
use tailwater_tiering::Ownership;
use tailwater_types::{Operation, ReadRequest, ReadStart};
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::restore::{copy_objects, enable_frequent_erasure, erase_streams};
use crate::store_binding::wait_until_trimmed;
use crate::{build_name, check_streams, create_streams};

const STREAM_COUNT: usize = 24;

async fn create_tiered_cluster(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    enable_frequent_erasure(launcher);
    let (machines, processes) = launcher.create_cluster().await;
    create_streams(&processes[0], 0..STREAM_COUNT).await;
    wait_until_trimmed(&processes).await;
    // The last heartbeat that reports progress is written.
    sleep(Duration::from_secs(6)).await;
    (machines, processes)
}

fn copy_machines(machines: &[Machine; 3]) -> [Machine; 3] {
    machines.each_ref().map(|machine| Machine { marker: Default::default(), ..machine.copy_disk() })
}

async fn wait_for_ownership(processes: &[Process], expected: Ownership) {
    wait_until(async || {
        processes.iter().all(|process| process.node.get_bucket_ownership() == Some(expected))
    })
    .await;
}

async fn delete_streams(process: &Process) {
    let router = process.wait_for_router().await;
    for name in (0..STREAM_COUNT).map(build_name) {
        router.submit_write(name, Operation::Delete).await.unwrap();
    }
    sleep(Duration::from_secs(20)).await;
}

#[test]
fn refuse_requests_in_copy_of_running_cluster() {
    for is_copy_current in [true, false] {
        run_test(async |mut launcher| {
            let (machines, originals) = create_tiered_cluster(&mut launcher).await;
            let snapshots = copy_machines(&machines);
            let stream_count = if is_copy_current { STREAM_COUNT } else { 2 * STREAM_COUNT };
            create_streams(&originals[0], STREAM_COUNT..stream_count).await;
            // The original uploads, and merges each group into one object.
            sleep(Duration::from_secs(20)).await;
            let objects = copy_objects(&launcher, 0).await;

            launcher.switch_to_new_network();
            let copies = launcher.start_nodes(&snapshots);
            sleep(Duration::from_secs(20)).await;
            let result =
                copies[0].wait_for_router().await.submit_write(build_name(0), Operation::Delete).await;
            assert_eq!(result, Err(RouteError::Unavailable(UnavailableCause::ClusterSuperseded)));
            for name in (0..stream_count).map(build_name) {
                let start = ReadStart::Beginning;
                let request =
                    ReadRequest { name, start, max_bytes: 100, renews_ttl: false, subscribes: false };
                let result = copies[0].wait_for_router().await.submit_read(request).await;
                assert_eq!(result.err(), Some(RouteError::Unavailable(UnavailableCause::ClusterSuperseded)));
            }
            for copy in &copies {
                assert!(copy.node.find_unready_cause().await.unwrap().contains("another copy"));
            }
            assert!(copies[1].node.claim_bucket());
            sleep(Duration::from_secs(20)).await;
            assert_eq!(copies[1].node.get_bucket_ownership(), Some(Ownership::Superseded));
            assert_eq!(copy_objects(&launcher, 0).await, objects);
            check_streams(&originals[0], stream_count).await;
            erase_streams(&launcher, &originals[0], stream_count, 0).await;
        });
    }
}

#[test]
fn keep_objects_of_stopped_cluster_until_it_claims_them() {
    run_test(async |mut launcher| {
        let (machines, _) = create_tiered_cluster(&mut launcher).await;
        let snapshots = copy_machines(&machines);
        // A restart in place does not end the delay.
        wait_for_ownership(&launcher.start_nodes(&snapshots), Ownership::Waiting).await;
        let copies = launcher.start_nodes(&snapshots);
        wait_for_ownership(&copies, Ownership::Waiting).await;
        delete_streams(&copies[0]).await;
        drop(copies);

        let originals = launcher.start_nodes(&machines);
        wait_for_ownership(&originals, Ownership::Superseded).await;
        assert!(originals[2].node.claim_bucket());
        wait_for_ownership(&originals, Ownership::Owner).await;
        wait_until(async || originals[0].node.find_unready_cause().await.is_none()).await;
        check_streams(&originals[0], STREAM_COUNT).await;
        // This also waits for the sweep of the copy's objects, which have later terms.
        erase_streams(&launcher, &originals[0], STREAM_COUNT, 0).await;
    });
}

#[test]
fn delete_nothing_while_two_copies_run() {
    run_test(async |mut launcher| {
        launcher.lifecycle.takeover_delay = Some(Duration::from_secs(20));
        let (machines, originals) = create_tiered_cluster(&mut launcher).await;
        let objects = copy_objects(&launcher, 0).await;
        launcher.add_faults(|faults| faults.paused_nodes.extend([1, 2, 3]));
        let original_network = launcher.switch_to_new_network();
        let copies = launcher.start_nodes(&copy_machines(&machines));
        wait_for_ownership(&copies, Ownership::Waiting).await;
        launcher.network = original_network;
        launcher.clear_faults();
        for processes in [&originals, &copies] {
            wait_for_ownership(processes, Ownership::Contested).await;
            delete_streams(&processes[0]).await;
        }
        let remaining_objects = copy_objects(&launcher, 0).await;
        assert!(objects.iter().all(|(path, bytes)| remaining_objects.get(path) == Some(bytes)));

        drop(copies);
        assert!(originals[0].node.claim_bucket());
        wait_until(async || copy_objects(&launcher, 0).await.is_empty()).await;
    });
}

#[test]
fn take_over_bucket_after_delay_when_all_nodes_have_moved() {
    run_test(async |mut launcher| {
        launcher.lifecycle.takeover_delay = Some(Duration::from_secs(40));
        let (machines, _) = create_tiered_cluster(&mut launcher).await;
        let processes = launcher.start_nodes(&copy_machines(&machines));
        sleep(Duration::from_secs(39)).await;
        assert_eq!(processes[0].node.get_bucket_ownership(), Some(Ownership::Waiting));
        erase_streams(&launcher, &processes[0], STREAM_COUNT, 0).await;
    });
}

#[test]
fn stay_owner_while_nodes_move_one_at_a_time() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        for index in 0..3 {
            processes.remove(index);
            let process = launcher.start_node(index as u32 + 1, &copy_machines(&machines)[index]).unwrap();
            wait_until(async || process.is_ready().await).await;
            processes.insert(index, process);
        }
        erase_streams(&launcher, &processes[0], STREAM_COUNT, 0).await;
    });
}
