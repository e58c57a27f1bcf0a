//! Corrupt files, failed and hung syncs, and full disks.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tailwater_node::{Budgets, NodeError};
use tailwater_router::{RouteError, UnavailableCause};
use tailwater_storage::{Disk, DiskOperation, FreshnessMarker};
use tailwater_types::*;
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::forced_recovery::get_stream_info;
use crate::ownership::disconnect_store;
use crate::restore::copy_objects;
use crate::{build_name, check_streams, create_streams};

const STREAM_COUNT: usize = 40;

/// Returns a cluster whose streams are checkpointed and in no object.
pub async fn create_cluster_with_fragments(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    launcher.flush_interval = Duration::from_secs(3600);
    let (machines, processes) = launcher.create_cluster().await;
    create_streams(&processes[0], 0..STREAM_COUNT).await;
    sleep(Duration::from_secs(11)).await;
    (machines, processes)
}

fn list_paths(machine: &Machine, directory: &str) -> Vec<String> {
    machine.disk.list_files(directory).unwrap().iter().map(|name| format!("{directory}/{name}")).collect()
}

/// Flips a bit in every fragment.
pub fn corrupt_hot_files(machine: &Machine) {
    for path in list_paths(machine, "hot") {
        let bit_count = 8 * machine.disk.open_file(&path).unwrap().get_length().unwrap();
        (0..bit_count).step_by(401).for_each(|bit_index| machine.disk.flip_bit(&path, bit_index).unwrap());
    }
}

pub async fn count_snapshots(process: &Process) -> u64 {
    process.node.get_stats().await.shards.iter().map(|shard| shard.installed_snapshot_count).sum()
}

async fn count_leaders(process: &Process) -> usize {
    process.node.get_stats().await.shards.iter().map(|shard| shard.leader_count).sum()
}

/// Reads every stream from the first node's own files: the others have lost theirs.
async fn check_streams_on_first_node(machines: &[Machine], processes: &[Process]) {
    machines[1..].iter().for_each(corrupt_hot_files);
    check_streams(&processes[0], STREAM_COUNT).await;
}

#[test]
fn answer_reads_from_peers_and_repair_two_corrupt_nodes() {
    run_test(async |mut launcher| {
        let (machines, processes) = create_cluster_with_fragments(&mut launcher).await;
        machines[..2].iter().for_each(corrupt_hot_files);
        check_streams(&processes[0], STREAM_COUNT).await;
        create_streams(&processes[1], STREAM_COUNT..2 * STREAM_COUNT).await;
        wait_until(async || count_snapshots(&processes[0]).await == 8).await;
        check_streams_on_first_node(&machines, &processes).await;
        check_streams(&processes[2], 2 * STREAM_COUNT).await;
    });
}

#[test]
fn read_object_if_checkpoint_replaces_corrupt_fragment_during_read() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        while copy_objects(&launcher, 0).await.is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        launcher.add_faults(|faults| faults.hung_checkpoint_nodes.extend([1, 2, 3]));
        sleep(Duration::from_secs(6)).await;
        machines.iter().for_each(corrupt_hot_files);
        launcher.add_faults(|faults| faults.defers_reads = true);
        tokio::join!(check_streams(&processes[0], 1), async {
            sleep(Duration::from_millis(50)).await;
            launcher.clear_faults();
        });
    });
}

#[test]
fn find_and_repair_latent_corruption_without_reads() {
    run_test(async |mut launcher| {
        let (machines, processes) = create_cluster_with_fragments(&mut launcher).await;
        corrupt_hot_files(&machines[0]);
        wait_until(async || count_snapshots(&processes[0]).await == 8).await;
        wait_until(async || processes[0].node.get_stats().await.corrupt_replica_count == 0).await;
        check_streams_on_first_node(&machines, &processes).await;
    });
}

#[test]
fn report_corruption_and_keep_data_when_every_copy_is_corrupt() {
    run_test(async |mut launcher| {
        let (machines, processes) = create_cluster_with_fragments(&mut launcher).await;
        machines.iter().for_each(corrupt_hot_files);
        let request = ReadRequest {
            name: build_name(0),
            start: ReadStart::Beginning,
            max_bytes: 100,
            renews_ttl: false,
            subscribes: false,
        };
        let result = processes[0].wait_for_router().await.submit_read(request).await;
        assert!(matches!(result, Err(RouteError::Corrupt)), "{result:?}");
        sleep(Duration::from_secs(10)).await;
        // Flipping the same bits again restores the files, which must all still exist.
        corrupt_hot_files(&machines[1]);
        sleep(Duration::from_secs(70)).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

/// Clients do not retry `Corrupt`, and a disk that fails reads may still have the bytes.
#[test]
fn report_no_corruption_while_the_intact_copies_are_unreadable() {
    run_test(async |mut launcher| {
        let (machines, processes) = create_cluster_with_fragments(&mut launcher).await;
        corrupt_hot_files(&machines[0]);
        machines[1..].iter().for_each(|machine| machine.disk.inject_error(DiskOperation::Read, 0));
        let router = processes[0].wait_for_router().await;
        for name in (0..STREAM_COUNT).map(build_name) {
            let start = ReadStart::Beginning;
            let request = ReadRequest { name, start, max_bytes: 100, renews_ttl: false, subscribes: false };
            let result = router.submit_read(request).await;
            assert!(matches!(result, Err(RouteError::Unavailable(_))), "{result:?}");
        }
        machines.iter().for_each(|machine| machine.disk.clear_errors());
        wait_until(async || processes[0].node.get_stats().await.corrupt_replica_count == 0).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn recover_from_flipped_bit_truncation_or_removal_of_any_file() {
    let faults: [fn(&Machine, &str, u64); 4] = [
        |machine, path, length| machine.disk.flip_bit(path, 8 * (length - 1).min(20)).unwrap(),
        |machine, path, length| machine.disk.flip_bit(path, 4 * length).unwrap(),
        |machine, path, _| machine.disk.open_file(path).unwrap().set_length(10).unwrap(),
        |machine, path, _| machine.disk.remove_file(path).unwrap(),
    ];
    for (fault, directory) in
        faults.into_iter().flat_map(|fault| ["", "wal", "hot"].map(|directory| (fault, directory)))
    {
        for file_index in 0.. {
            let mut has_file = false;
            run_test(async |mut launcher| {
                let (machines, mut processes) = create_cluster_with_fragments(&mut launcher).await;
                create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
                processes.remove(0);
                let mut paths = list_paths(&machines[0], directory);
                paths.retain(|path| !path.ends_with("initialized"));
                let Some(path) = paths.get(file_index).map(|path| path.trim_start_matches('/')) else {
                    return;
                };
                has_file = true;
                fault(&machines[0], path, machines[0].disk.open_file(path).unwrap().get_length().unwrap());
                processes.insert(0, launcher.start_node(1, &machines[0]).unwrap());
                sleep(Duration::from_secs(10)).await;
                assert!(processes[0].is_ready().await, "{path}");
                check_streams_on_first_node(&machines, &processes).await;
                check_streams(&processes[0], 2 * STREAM_COUNT).await;
            });
            if !has_file {
                assert!(file_index > 0, "directory {directory:?} has no files");
                break;
            }
        }
    }
}

#[test]
fn stop_after_failed_checkpoint_sync_and_rejoin() {
    run_test(async |mut launcher| {
        launcher.flush_interval = Duration::from_secs(3600);
        let (machines, mut processes) = launcher.create_cluster().await;
        launcher.add_faults(|faults| faults.hung_checkpoint_nodes.extend([3]));
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(6)).await;
        machines[2].disk.inject_error(DiskOperation::Sync, 0);
        launcher.clear_faults();
        let error = (&mut processes[2].task).await.unwrap().unwrap_err();
        assert!(matches!(error, NodeError::Disk { .. }), "{error}");
        processes.pop();
        machines[2].disk.lose_power(1);
        processes.push(launcher.start_node(3, &machines[2]).unwrap());
        wait_until(async || processes[2].is_ready().await).await;
        processes.remove(0);
        check_streams(&processes[1], STREAM_COUNT).await;
    });
}

#[test]
fn hand_over_leadership_while_checkpoint_hangs() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        launcher.add_faults(|faults| faults.hung_checkpoint_nodes.extend([1]));
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        assert!(count_leaders(&processes[0]).await > 0);
        wait_until(async || count_leaders(&processes[0]).await == 0).await;
        check_streams(&processes[0], STREAM_COUNT).await;
        launcher.clear_faults();
        wait_until(async || count_leaders(&processes[0]).await > 0).await;
    });
}

/// Leaves less free space than the reserve.
fn fill_disk(machine: &Machine, process: &Process) {
    let reserved_bytes = process.node.get_config().get_budgets().reserved_disk_bytes;
    machine.disk.set_capacity(machine.disk.get_used_bytes() + reserved_bytes / 2);
}

#[test]
fn refuse_appends_on_full_disks_drain_and_resume() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        machines.iter().zip(&processes).for_each(|(machine, process)| fill_disk(machine, process));
        sleep(Duration::from_millis(300)).await;
        let result =
            processes[0].wait_for_router().await.submit_write(build_name(0), build_append("x")).await;
        assert!(
            matches!(result, Err(RouteError::Unavailable(UnavailableCause::HotBudgetExhausted))),
            "{result:?}"
        );
        sleep(Duration::from_secs(10)).await;
        for process in &processes {
            assert_eq!(process.node.get_stats().await.store.live_bytes, 0);
        }
        check_streams(&processes[1], STREAM_COUNT).await;
        machines.iter().for_each(|machine| machine.disk.set_capacity(u64::MAX));
        sleep(Duration::from_millis(300)).await;
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
    });
}

async fn create_cluster_with_short_log(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    let budgets = launcher.start_node(1, &Machine::default()).unwrap().node.get_config().get_budgets();
    launcher.tuning.budgets = Some(Budgets { log_bytes: 1 << 20, ..budgets });
    create_cluster_with_fragments(launcher).await
}

/// Appends more to stream 0 than the short log keeps.
async fn overflow_log(process: &Process) {
    // The appends fill no segment: a snapshot after an upload frees space, and so may always use the reserve.
    let router = process.wait_for_router().await;
    for _ in 0..48 {
        router.submit_write(build_name(0), build_append(vec![0; 64 << 10])).await.unwrap();
        sleep(Duration::from_millis(200)).await;
    }
    sleep(Duration::from_secs(11)).await;
}

/// Leaves node 3 with its reserve divided by `reserve_divisor`, lets it miss more of stream 0 than the log keeps,
/// and reboots node 2.
async fn reboot_beside_full_follower(launcher: &mut Launcher, reserve_divisor: u64) -> Vec<Process> {
    let (machines, mut processes) = create_cluster_with_short_log(launcher).await;
    let reserved_bytes = processes[2].node.get_config().get_budgets().reserved_disk_bytes;
    machines[2].disk.set_capacity(machines[2].disk.get_used_bytes() + reserved_bytes / reserve_divisor);
    sleep(Duration::from_secs(5)).await;
    overflow_log(&processes[0]).await;
    processes.remove(1);
    machines[1].marker.clear_position();
    processes.insert(1, launcher.start_node(2, &machines[1]).unwrap());
    sleep(Duration::from_secs(20)).await;
    processes
}

#[test]
fn verify_rebooted_node_beside_full_follower_that_needs_a_snapshot() {
    run_test(async |mut launcher| {
        let processes = reboot_beside_full_follower(&mut launcher, 2).await;
        processes[0].wait_for_router().await.submit_write(build_name(0), build_append("x")).await.unwrap();
        assert!(count_snapshots(&processes[2]).await > 0);
    });
}

#[test]
fn verify_rebooted_node_beside_follower_with_an_eighth_of_its_reserve() {
    run_test(async |mut launcher| {
        let processes = reboot_beside_full_follower(&mut launcher, 8).await;
        processes[0].wait_for_router().await.submit_write(build_name(0), build_append("x")).await.unwrap();
    });
}

#[test]
fn accept_appends_in_other_groups_while_full_follower_blocks_one() {
    run_test(async |mut launcher| {
        let processes = reboot_beside_full_follower(&mut launcher, 32).await;
        let router = processes[0].wait_for_router().await;
        for name in (0..STREAM_COUNT).map(build_name) {
            if name.get_group(8) != build_name(0).get_group(8) {
                router.submit_write(name, build_append("x")).await.unwrap();
            }
        }
        assert!(router.submit_write(build_name(0), build_append("x")).await.is_err());
    });
}

/// Node 3 misses more of stream 0 than the log keeps, and node 2 is then full. Returns the nodes 1 and 2.
async fn fill_follower_beside_stopped_voter(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    let (machines, mut processes) = create_cluster_with_short_log(launcher).await;
    processes.pop();
    overflow_log(&processes[0]).await;
    fill_disk(&machines[1], &processes[1]);
    sleep(Duration::from_secs(2)).await;
    (machines, processes)
}

#[test]
fn serve_reads_with_full_follower_beside_voter_that_waits_for_snapshot() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = fill_follower_beside_stopped_voter(&mut launcher).await;
        launcher.add_faults(|faults| faults.drops_snapshots = true);
        let _third = launcher.start_node(3, &machines[2]).unwrap();
        sleep(Duration::from_secs(5)).await;
        processes.remove(0);
        let first = launcher.start_node(1, &machines[0]).unwrap();
        sleep(Duration::from_secs(10)).await;
        assert!(get_stream_info(&first, 0).await.tail_offset.0 > 1 << 20);
    });
}

#[test]
fn use_reserve_for_snapshot_of_empty_voter_beside_full_follower() {
    run_test(async |mut launcher| {
        let (_machines, _processes) = fill_follower_beside_stopped_voter(&mut launcher).await;
        let machine = Machine::default();
        let third = launcher.start_node(3, &machine).unwrap();
        fill_disk(&machine, &third);
        sleep(Duration::from_secs(30)).await;
        let view = third.node.open_view(build_name(0).get_group(8)).unwrap();
        assert!(view.get_header().is_some(), "node 3 refuses the snapshot that a quorum needs");
    });
}

/// Expected to fail. See `journal/bugs/full-follower-refuses-needed-snapshot.md`.
#[test]
#[should_panic(expected = "the group is unavailable")]
fn serve_group_beside_full_follower_whose_backlog_does_not_fit() {
    run_test(async |mut launcher| {
        let processes = reboot_beside_full_follower(&mut launcher, 32).await;
        let result =
            processes[0].wait_for_router().await.submit_write(build_name(0), Operation::Delete).await;
        assert!(result.is_ok(), "the group is unavailable: {result:?}");
    });
}

#[test]
fn move_replicas_of_removed_node_past_a_full_destination() {
    run_test(async |mut launcher| {
        launcher.tuning.planner.move_timeout = Duration::from_secs(10);
        let (machines, mut processes) = crate::membership::grow_cluster(&mut launcher, 6).await;
        fill_disk(&machines[4], &processes[&5]);
        processes.remove(&6);
        let node = &processes[&1].node;
        sleep(Duration::from_secs(5)).await;
        node.change_members(tailwater_node::MemberChange::Remove(vec![NodeId(6)])).await.unwrap();
        wait_until(async || node.get_cluster_status().await.nodes.len() == 5).await;
        check_streams(&processes[&1], STREAM_COUNT).await;
    });
}

#[test]
fn erase_mostly_deleted_object_on_nearly_full_disk_that_holds_the_bucket() {
    run_test(async |mut launcher| {
        crate::restore::enable_frequent_erasure(&mut launcher);
        (launcher.store_url, launcher.seed_count) = ("file:///bucket", 1);
        let machine = Machine::default();
        let process = launcher.start_node(1, &machine).unwrap();
        process.node.initialize_cluster(1, Some(1)).await.unwrap();
        let (router, mut data) = (process.wait_for_router().await, vec![0; 100_000]);
        StdRng::seed_from_u64(1).fill_bytes(&mut data);
        create_streams(&process, 0..2).await;
        router.submit_write(build_name(1), build_append(data)).await.unwrap();
        router.submit_write(build_name(0), build_append("more")).await.unwrap();
        let get_bucket_bytes =
            async || copy_objects(&launcher, 0).await.values().map(Bytes::len).sum::<usize>();
        wait_until(async || get_bucket_bytes().await > 100_000).await;
        machine.disk.set_capacity(machine.disk.get_used_bytes() + (8 << 20));
        sleep(Duration::from_secs(1)).await;
        router.submit_write(build_name(1), Operation::Delete).await.unwrap();
        wait_until(async || get_bucket_bytes().await < 10_000).await;
    });
}

#[test]
fn erase_deleted_object_behind_mostly_live_one_on_nearly_full_disk() {
    run_test(async |mut launcher| {
        crate::restore::enable_frequent_erasure(&mut launcher);
        (launcher.store_url, launcher.seed_count) = ("file:///bucket", 1);
        let machine = Machine::default();
        let process = launcher.start_node(1, &machine).unwrap();
        process.node.initialize_cluster(1, Some(1)).await.unwrap();
        let (router, mut generator) = (process.wait_for_router().await, StdRng::seed_from_u64(1));
        let get_bucket_bytes =
            async || copy_objects(&launcher, 0).await.values().map(Bytes::len).sum::<usize>();
        // The first object holds streams 0 and 1, and the second, which is too large for a merge, stream 2.
        for (indexes, byte_count) in [(0..2, 100_000), (2..3, 400_000)] {
            let (name, mut data) = (build_name(indexes.end - 1), vec![0; byte_count]);
            generator.fill_bytes(&mut data);
            create_streams(&process, indexes).await;
            router.submit_write(name, build_append(data)).await.unwrap();
            wait_until(async || get_bucket_bytes().await > byte_count).await;
        }
        machine.disk.set_capacity(machine.disk.get_used_bytes() + (8 << 20));
        sleep(Duration::from_secs(1)).await;
        for index in [0, 2] {
            router.submit_write(build_name(index), Operation::Delete).await.unwrap();
        }
        sleep(Duration::from_secs(30)).await;
        let was_erased = get_bucket_bytes().await < 200_000;
        machine.disk.set_capacity(u64::MAX);
        wait_until(async || get_bucket_bytes().await < 200_000).await;
        assert!(was_erased, "a deleted object waits behind a rewrite that does not fit");
    });
}

/// The round that cannot finish does not cover the later deletion.
#[test]
fn erase_later_deletion_while_a_round_waits_for_disk_space() {
    run_test(async |mut launcher| {
        crate::restore::enable_frequent_erasure(&mut launcher);
        (launcher.store_url, launcher.seed_count) = ("file:///bucket", 1);
        let machine = Machine::default();
        let process = launcher.start_node(1, &machine).unwrap();
        process.node.initialize_cluster(1, Some(1)).await.unwrap();
        let (router, mut generator) = (process.wait_for_router().await, StdRng::seed_from_u64(1));
        let get_bucket_bytes =
            async || copy_objects(&launcher, 0).await.values().map(Bytes::len).sum::<usize>();
        // The third object holds stream 2 beside the live stream 3. No object is small enough for a merge.
        for (indexes, byte_count) in [(0..1, 50_000), (1..2, 200_000), (2..4, 700_000)] {
            let (name, mut data) = (build_name(indexes.end - 1), vec![0; byte_count]);
            generator.fill_bytes(&mut data);
            create_streams(&process, indexes).await;
            router.submit_write(name, build_append(data)).await.unwrap();
            wait_until(async || get_bucket_bytes().await > byte_count).await;
        }
        machine.disk.set_capacity(machine.disk.get_used_bytes() + (8 << 20));
        sleep(Duration::from_secs(1)).await;
        let delete_stream = async |index| router.submit_write(build_name(index), Operation::Delete).await;
        futures::try_join!(delete_stream(0), delete_stream(2)).unwrap();
        wait_until(async || get_bucket_bytes().await < 925_000).await;
        delete_stream(1).await.unwrap();
        wait_until(async || get_bucket_bytes().await < 725_000).await;

        machine.disk.set_capacity(u64::MAX);
        wait_until(async || {
            let header = process.node.open_view(GroupId(0)).unwrap().get_header().cloned().unwrap();
            header.erasure.segments.is_empty() && header.erasure.erased_bytes == header.removed_bytes
        })
        .await;
        assert!(get_bucket_bytes().await > 700_000, "the live stream is erased");
    });
}

/// The bucket keeps the first run's WAL position, so the third run must still know the first.
#[test]
fn lead_as_sole_voter_after_a_run_on_a_full_disk() {
    run_test(async |mut launcher| {
        let machines = Default::default();
        let processes = launcher.start_nodes(&machines);
        processes[0].node.initialize_cluster(8, Some(1)).await.unwrap();
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(18)).await;
        drop(processes);

        machines.iter().for_each(|machine| machine.disk.set_capacity(machine.disk.get_used_bytes()));
        disconnect_store(&mut launcher);
        let processes = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(5)).await;
        drop(processes);

        machines.iter().for_each(|machine| machine.disk.set_capacity(u64::MAX));
        launcher.node_stores.clear();
        let processes = launcher.start_nodes(&machines);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        check_streams(&processes[0], 2 * STREAM_COUNT).await;
    });
}

#[test]
fn skip_ahead_on_full_follower_while_appends_continue() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        fill_disk(&machines[0], &processes[0]);
        sleep(Duration::from_millis(300)).await;
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        assert_eq!(count_leaders(&processes[0]).await, 0);
        wait_until(async || count_snapshots(&processes[0]).await >= 8).await;
        wait_until(async || processes[0].node.get_stats().await.store.live_bytes == 0).await;
        machines[0].disk.set_capacity(u64::MAX);
        processes.pop();
        sleep(Duration::from_millis(300)).await;
        create_streams(&processes[0], 2 * STREAM_COUNT..3 * STREAM_COUNT).await;
        check_streams(&processes[0], 3 * STREAM_COUNT).await;
    });
}

#[test]
fn keep_log_after_power_loss_if_marker_has_shown_corruption_to_be_harmless() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        drop(processes);
        let position = machines[0].marker.load_position().unwrap();
        let mut recover_node = |machine: &Machine| {
            let process = launcher.start_node(1, machine).unwrap();
            let joined = futures::FutureExt::now_or_never(process.node.wait_for_cluster()).unwrap().unwrap();
            process.node.recover(joined, tailwater_node::StopClaim::Absent).unwrap().trust
        };
        let mut harmless_count = 0;
        for path in list_paths(&machines[0], "wal") {
            let bit_count = 8 * machines[0].disk.open_file(&path).unwrap().get_length().unwrap();
            for bit_index in (100..bit_count).step_by(8 * 4096) {
                let machine = Machine { marker: Default::default(), ..machines[0].snapshot_disk() };
                machine.marker.store_position(position);
                machine.disk.flip_bit(&path, bit_index).unwrap();
                if recover_node(&machine) == Trust::Verified {
                    harmless_count += 1;
                    machine.marker.clear_position();
                    assert_eq!(recover_node(&machine), Trust::Unverified, "bit {bit_index} of {path}");
                }
            }
        }
        assert!(harmless_count > 0);
    });
}
