//! Disks that rows or untiered bytes have filled.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tailwater_node::Budgets;
use tailwater_router::{RouteError, UnavailableCause};
use tailwater_storage::{Disk, RowStore};
use tailwater_types::{GroupId, Operation, Outcome};
use tokio::time::{Instant, sleep};

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::restore::{UPLOAD_DELAY, copy_objects, enable_frequent_erasure};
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
        // The nodes remove their spare WAL files, which would add to the free space below.
        machines.iter().for_each(|Machine { disk, .. }| disk.set_capacity(disk.get_used_bytes() + (1 << 20)));
        sleep(Duration::from_secs(1)).await;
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

fn shrink_reserve(launcher: &mut Launcher) -> &mut Budgets {
    let budgets = launcher.start_node(1, &Machine::default()).unwrap().node.get_config().get_budgets();
    launcher.tuning.budgets.insert(Budgets { reserved_disk_bytes: SMALL_RESERVE_BYTES, ..budgets })
}

fn generate_bytes(seed: usize, byte_count: u64) -> Vec<u8> {
    let mut data = vec![0; byte_count as usize];
    StdRng::seed_from_u64(seed as u64).fill_bytes(&mut data);
    data
}

/// Node 3 misses twice its reserve during an outage of the store, and a quorum then needs it. Its disk keeps its size.
async fn recover_full_follower(mut launcher: Launcher, log_bytes: usize) {
    shrink_reserve(&mut launcher).log_bytes = log_bytes;
    let store = connect_faulty_store(&mut launcher);
    let (machines, mut processes) = launcher.create_cluster().await;
    create_streams(&processes[0], 0..16).await;
    sleep(Duration::from_secs(10)).await;
    let disk = &machines[2].disk;
    disk.set_capacity(disk.get_used_bytes() + SMALL_RESERVE_BYTES * 5 / 4);
    store.state.lock().is_down = true;
    let router = processes[0].wait_for_router().await;
    for index in 0..160 {
        let data = generate_bytes(index, SMALL_RESERVE_BYTES / 64);
        router.submit_write(build_name(index % 16), build_append(data)).await.unwrap();
        sleep(Duration::from_millis(20)).await;
    }
    let untiered_bytes = processes[2].node.get_stats().await.store.untiered_bytes;
    assert!(untiered_bytes < SMALL_RESERVE_BYTES / 2, "node 3 has taken {untiered_bytes} bytes");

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

async fn start_node_with_local_bucket(launcher: &mut Launcher, machine: &Machine) -> Process {
    (launcher.store_url, launcher.seed_count) = ("file:///bucket", 1);
    let process = launcher.start_node(1, machine).unwrap();
    process.node.initialize_cluster(1, Some(1)).await.unwrap();
    process
}

/// Leaves `free_bytes`, less the growth of the bucket, until `is_finished`. Returns the least free space.
async fn charge_bucket_to_disk(
    launcher: &Launcher,
    machine: &Machine,
    free_bytes: u64,
    is_finished: impl AsyncFn() -> bool,
) -> u64 {
    let get_bucket_bytes =
        async || copy_objects(launcher, 0).await.values().map(|bytes| bytes.len() as u64).sum::<u64>();
    let (capacity_bytes, mut min_bytes) = (get_bucket_bytes().await + free_bytes, free_bytes);
    while !is_finished().await {
        let available_bytes = capacity_bytes.saturating_sub(get_bucket_bytes().await);
        machine.disk.set_capacity(machine.disk.get_used_bytes() + available_bytes);
        min_bytes = min_bytes.min(available_bytes);
        sleep(Duration::from_millis(10)).await;
    }
    min_bytes
}

#[test]
fn delay_merge_of_archive_until_it_fits_on_disk_that_holds_the_bucket() {
    const RESERVE_BYTES: u64 = 16 << 10;
    run_test(async |mut launcher| {
        shrink_reserve(&mut launcher).reserved_disk_bytes = RESERVE_BYTES;
        enable_frequent_erasure(&mut launcher);
        launcher.lifecycle.archive_delay = Duration::from_secs(2);
        launcher.lifecycle.archive_cache_bytes = Some(0);
        launcher.lifecycle.erasure_deadline = Duration::from_secs(20);
        launcher.tuning.tiering.archive.table_bytes = 4 << 10;
        let machine = Machine::default();
        let process = start_node_with_local_bucket(&mut launcher, &machine).await;
        create_streams(&process, 0..3000).await;
        let get_archive = || process.node.open_view(GroupId(0))?.get_header()?.archive.clone();
        wait_until(async || get_archive().is_some_and(|archive| archive.archived_count == 3000)).await;
        sleep(Duration::from_secs(15)).await;
        let table_bytes: u64 = get_archive().unwrap().runs.iter().map(|run| run.byte_count).sum();
        assert!(table_bytes > RESERVE_BYTES, "table_bytes is {table_bytes}");

        assert!(!is_write_refused(&process, 0, Operation::Delete).await);
        sleep(Duration::from_secs(5)).await;
        let end_time = Instant::now() + Duration::from_secs(20);
        let is_finished = async || Instant::now() >= end_time;
        let min_bytes = charge_bucket_to_disk(&launcher, &machine, RESERVE_BYTES, is_finished).await;
        assert!(min_bytes >= RESERVE_BYTES / 2, "the free space fell to {min_bytes} bytes");
        assert!(!is_write_refused(&process, 1, Operation::Delete).await);
        assert!(get_archive().unwrap().unmerged_since.is_some());

        let is_merged = async || get_archive().unwrap().merged_marker_count == 2;
        charge_bucket_to_disk(&launcher, &machine, 8 * table_bytes, is_merged).await;
    });
}

#[test]
fn keep_space_for_uploads_to_disk_that_holds_the_bucket() {
    run_test(async |mut launcher| {
        shrink_reserve(&mut launcher);
        let store = connect_faulty_store(&mut launcher);
        let machine = Machine::default();
        let process = start_node_with_local_bucket(&mut launcher, &machine).await;
        create_streams(&process, 0..1).await;
        // Uploads fall behind.
        store.state.lock().is_down = true;
        machine.disk.set_capacity(machine.disk.get_used_bytes() + 6 * SMALL_RESERVE_BYTES);
        let mut seed = 0;
        while !is_write_refused(&process, 0, build_append(generate_bytes(seed, 256 << 10))).await {
            seed += 1;
            sleep(Duration::from_millis(500)).await;
            let available_bytes = machine.disk.get_available_bytes().unwrap();
            let untiered_bytes = process.node.get_stats().await.store.untiered_bytes;
            assert!(
                available_bytes > untiered_bytes,
                "{untiered_bytes} bytes do not fit in {available_bytes}"
            );
        }
    });
}

fn count_archived_streams(process: &Process) -> u64 {
    let view = process.node.open_view(GroupId(0)).unwrap();
    view.get_header().unwrap().archive.as_ref().map_or(0, |archive| archive.archived_count)
}

#[test]
fn delay_evictions_while_disk_refuses_deletions() {
    run_test(async |mut launcher| {
        launcher.seed_count = 1;
        let machine = Machine::default();
        let process = launcher.start_node(1, &machine).unwrap();
        process.node.initialize_cluster(1, Some(1)).await.unwrap();
        create_streams(&process, 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(20)).await;
        drop(process);
        launcher.lifecycle.archive_delay = Duration::from_secs(8);
        let process = launcher.start_node(1, &machine).unwrap();
        let end_time = Instant::now() + Duration::from_secs(20);
        while Instant::now() < end_time {
            let free_bytes = machine.rows.get_usage().live_bytes * 9 / 10;
            machine.disk.set_capacity(machine.disk.get_used_bytes() + free_bytes);
            sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(count_archived_streams(&process), 0);
        assert!(is_write_refused(&process, 0, Operation::Delete).await);
        machine.disk.set_capacity(u64::MAX);
        wait_until(async || count_archived_streams(&process) == STREAM_COUNT as u64).await;
    });
}

#[test]
fn delay_evictions_while_quorum_needs_follower_whose_disk_refuses_deletions() {
    run_test(async |mut launcher| {
        let machines = [(); 3].map(|()| Machine::default());
        let processes = launcher.start_nodes(&machines);
        processes[0].node.initialize_cluster(1, Some(3)).await.unwrap();
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(20)).await;
        drop(processes);
        launcher.lifecycle.archive_delay = Duration::from_secs(8);
        let processes = launcher.start_nodes(&machines);
        let limit_disks = async |machines: &[Machine], duration| {
            let end_time = Instant::now() + duration;
            while Instant::now() < end_time {
                for machine in machines {
                    let free_bytes = machine.rows.get_usage().live_bytes * 9 / 10;
                    machine.disk.set_capacity(machine.disk.get_used_bytes() + free_bytes);
                }
                sleep(Duration::from_millis(10)).await;
            }
        };
        limit_disks(&machines[1..], Duration::from_secs(30)).await;
        assert_eq!(count_archived_streams(&processes[0]), 0);
        // The quorum then does not need node 3.
        machines[1].disk.set_capacity(u64::MAX);
        limit_disks(&machines[2..], Duration::from_secs(30)).await;
        assert_eq!(count_archived_streams(&processes[0]), STREAM_COUNT as u64);
    });
}

#[test]
fn archive_idle_streams_while_full_disk_stops_the_service_clock() {
    run_test(async |mut launcher| {
        launcher.lifecycle.archive_delay = Duration::from_secs(20);
        launcher.seed_count = 1;
        let machine = Machine::default();
        let process = launcher.start_node(1, &machine).unwrap();
        process.node.initialize_cluster(1, Some(1)).await.unwrap();
        create_streams(&process, 0..10).await;
        sleep(Duration::from_secs(2)).await;
        let reserved_bytes = process.node.get_config().get_budgets().reserved_disk_bytes;
        machine.disk.set_capacity(machine.disk.get_used_bytes() + reserved_bytes / 2);
        sleep(Duration::from_secs(15)).await;
        assert_eq!(count_archived_streams(&process), 0);
        sleep(Duration::from_secs(45)).await;
        assert!(is_write_refused(&process, 0, build_append("x")).await);
        assert_eq!(count_archived_streams(&process), 10, "idle streams stay on the full disk");
    });
}

#[test]
fn delay_restore_until_its_object_fits_on_disk_that_holds_the_bucket() {
    run_test(async |mut launcher| {
        let source = start_node_with_local_bucket(&mut launcher, &Machine::default()).await;
        create_streams(&source, 0..2).await;
        assert!(!is_write_refused(&source, 1, build_append(generate_bytes(0, 1 << 20))).await);
        sleep(2 * UPLOAD_DELAY).await;
        drop(source);
        let objects = copy_objects(&launcher, 0).await;

        let machine = Machine::default();
        let process = launcher.start_node(1, &machine).unwrap();
        machine.disk.set_capacity(machine.disk.get_used_bytes() + (32 << 20));
        process.node.restore_cluster(Default::default(), Some(1)).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        assert!(copy_objects(&launcher, 0).await == objects, "the restore has used the last free space");

        machine.disk.set_capacity(u64::MAX);
        wait_until(async || process.node.get_cluster_status().await.groups_available == 1).await;
        check_streams(&process, 1).await;
    });
}

/// Expected to fail. See `journal/bugs/full-disk-stops-archive.md`.
#[test]
#[should_panic(expected = "idle streams stay on the full disks")]
fn archive_idle_streams_while_only_followers_are_full() {
    run_test(async |mut launcher| {
        launcher.lifecycle.archive_delay = Duration::from_secs(20);
        let machines: [Machine; 3] = Default::default();
        let processes = launcher.start_nodes(&machines);
        processes[0].node.initialize_cluster(1, None).await.unwrap();
        create_streams(&processes[0], 0..10).await;
        sleep(Duration::from_secs(2)).await;
        let leader_index = crate::ownership::undetected::find_leader_index(&processes).await;
        let leader = &processes[leader_index];
        let reserved_bytes = leader.node.get_config().get_budgets().reserved_disk_bytes;
        for offset in [1, 2] {
            let disk = &machines[(leader_index + offset) % 3].disk;
            disk.set_capacity(disk.get_used_bytes() + reserved_bytes / 2);
        }
        sleep(Duration::from_secs(60)).await;
        assert!(is_write_refused(leader, 0, build_append("x")).await);
        assert_eq!(count_archived_streams(leader), 10, "idle streams stay on the full disks");
    });
}
