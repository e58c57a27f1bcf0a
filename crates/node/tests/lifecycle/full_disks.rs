//! Disks that rows or untiered bytes have filled.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tailwater_node::Budgets;
use tailwater_router::{RouteError, UnavailableCause};
use tailwater_storage::{Disk, RowStore};
use tailwater_types::{Operation, Outcome};
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::store_binding::connect_faulty_store;
use crate::{build_name, check_streams, create_streams};

/// Their rows are much larger than a WAL file, whose creation lowers the free space for a moment.
const STREAM_COUNT: usize = 10_000;

async fn is_write_refused(process: &Process, index: usize, operation: Operation) -> bool {
    match process.wait_for_router().await.submit_write(build_name(index), operation).await {
        Err(RouteError::Unavailable(UnavailableCause::HotBudgetExhausted)) => true,
        result @ (Err(_) | Ok(Outcome::Rejected(_))) => panic!("stream {index}: {result:?}"),
        Ok(_) => false,
    }
}

/// Keeps the free space of `machine` at `capacity_bytes` less the size of its rows, which are in memory.
fn charge_rows_to_disk(machine: &Machine, capacity_bytes: u64) {
    let (disk, rows) = (machine.disk.clone(), machine.rows.clone());
    tokio::task::spawn_local(async move {
        loop {
            disk.set_capacity(disk.get_used_bytes() + capacity_bytes - rows.get_usage().live_bytes);
            sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn serve_reads_and_deletions_on_full_disks_and_resume_after_nodes_are_added() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT + 2).await;
        sleep(Duration::from_secs(20)).await;
        let reserved_bytes = processes[0].node.get_config().get_budgets().reserved_disk_bytes;
        let capacity_bytes = reserved_bytes + machines[0].rows.get_usage().live_bytes * 9 / 10;
        machines.iter().for_each(|machine| charge_rows_to_disk(machine, capacity_bytes));
        sleep(Duration::from_secs(30)).await;
        assert!(is_write_refused(&processes[0], STREAM_COUNT, build_append("x")).await);
        assert!(!is_write_refused(&processes[0], STREAM_COUNT + 1, Operation::Delete).await);
        check_streams(&processes[0], STREAM_COUNT).await;

        for id in 4..=6 {
            let machine = Machine::default();
            charge_rows_to_disk(&machine, capacity_bytes);
            processes.push(launcher.start_node(id, &machine).unwrap());
        }
        for process in &processes[..3] {
            wait_until(async || process.node.measure_storage_usage().await.unwrap().disk_headroom_bytes > 0)
                .await;
        }
        wait_until(async || processes[0].node.get_cluster_status().await.groups_to_move == Some(0)).await;
        // The last moved replicas are dropped by the next checkpoints.
        sleep(Duration::from_secs(5)).await;
        assert!(!is_write_refused(&processes[0], STREAM_COUNT, build_append("x")).await);
        create_streams(&processes[0], STREAM_COUNT + 2..STREAM_COUNT + 40).await;
        check_streams(&processes[5], STREAM_COUNT).await;
        assert!(processes.iter().all(|process| !process.task.is_finished()));
    });
}

#[test]
fn restore_redundancy_by_moving_replicas_off_a_full_follower() {
    run_test(async |mut launcher| {
        let (machines, processes) = crate::membership::grow_cluster(&mut launcher, 4).await;
        let reserved_bytes = processes[&1].node.get_config().get_budgets().reserved_disk_bytes;
        charge_rows_to_disk(&machines[3], reserved_bytes / 2);
        sleep(Duration::from_secs(2)).await;
        create_streams(&processes[&1], 40..80).await;
        wait_until(async || {
            let status = processes[&1].node.get_cluster_status().await;
            status.nodes[3].replica_count == 0 && status.groups_under_replicated == 0
        })
        .await;
        check_streams(&processes[&4], 80).await;
    });
}

#[test]
fn refuse_deletions_before_they_exhaust_the_disk() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(20)).await;
        for (row_share_percent, expects_refusal) in [(90, true), (1000, false)] {
            for Machine { disk, rows, .. } in &machines {
                disk.set_capacity(
                    disk.get_used_bytes() + rows.get_usage().live_bytes * row_share_percent / 100,
                );
            }
            sleep(Duration::from_millis(300)).await;
            assert_eq!(is_write_refused(&processes[0], 0, Operation::Delete).await, expects_refusal);
        }
    });
}

const SMALL_RESERVE_BYTES: u64 = 8 << 20;

/// Node 3 misses twice its reserve during an outage of the store, and a quorum then needs it. Its disk keeps its size.
async fn recover_full_follower(mut launcher: Launcher, log_bytes: usize) {
    let budgets = launcher.start_node(1, &Machine::default()).unwrap().node.get_config().get_budgets();
    launcher.tuning.budgets =
        Some(Budgets { reserved_disk_bytes: SMALL_RESERVE_BYTES, log_bytes, ..budgets });
    let store = connect_faulty_store(&mut launcher);
    let (machines, mut processes) = launcher.create_cluster().await;
    create_streams(&processes[0], 0..16).await;
    sleep(Duration::from_secs(10)).await;
    let disk = &machines[2].disk;
    disk.set_capacity(disk.get_used_bytes() + SMALL_RESERVE_BYTES * 5 / 4);
    store.state.lock().is_down = true;
    let (router, mut generator) = (processes[0].wait_for_router().await, StdRng::seed_from_u64(1));
    for index in 0..160 {
        let mut data = vec![0; SMALL_RESERVE_BYTES as usize / 64];
        generator.fill_bytes(&mut data);
        router.submit_write(build_name(index % 16), build_append(data)).await.unwrap();
        sleep(Duration::from_millis(20)).await;
    }
    assert!(processes[2].node.get_stats().await.is_disk_full);

    processes.remove(1);
    for _ in 0..1500 {
        let available_bytes = disk.get_available_bytes().unwrap();
        assert!(available_bytes > SMALL_RESERVE_BYTES / 16, "available_bytes is {available_bytes}");
        assert!(!processes[1].task.is_finished(), "node 3 has run out of space");
        sleep(Duration::from_millis(10)).await;
    }
    processes.insert(1, launcher.start_node(2, &machines[1]).unwrap());
    store.state.lock().is_down = false;
    wait_until(async || processes[2].node.get_stats().await.store.live_bytes == 0).await;
    wait_until(async || !processes[2].node.get_stats().await.is_disk_full).await;
    processes.remove(1);
    create_streams(&processes[0], 16..64).await;
}

#[test]
fn recover_full_follower_whose_missed_entries_do_not_fit() {
    run_test(async |launcher| recover_full_follower(launcher, 64 << 20).await);
}

#[test]
fn recover_full_follower_whose_snapshots_do_not_fit() {
    run_test(async |launcher| recover_full_follower(launcher, 1 << 20).await);
}
