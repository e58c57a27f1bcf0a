//! Votes, `cluster trust-disk` and `cluster recover` use the same verdict on each replica, also after a restart.

use std::time::Duration;

use tailwater_types::{ClusterVersion, NodeId, VersionRange};
use tokio::time::{sleep, timeout};

use super::{get_stream_info, recover_groups, try_recovery};
use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::identity::snapshot_to_new_machine;
use crate::membership::grow_cluster;
use crate::ownership::undetected::{append_text, find_leader_index};
use crate::ownership::{create_tiered_cluster, snapshot_machines};
use crate::store_binding::connect_faulty_store;
use crate::{build_name, check_streams, create_streams};

fn get_node_id(process: &Process) -> u32 {
    process.node.get_config().node_id.0
}

/// Node 3 is rebuilt during an outage of the store, and loses power. The first stream's leader then acknowledges an
/// append and dies. Returns the other voter, node 3, and the length of the stream.
async fn start_rebuilt_voter_beside_dead_leader(launcher: &mut Launcher) -> ([Process; 2], u64) {
    let store = connect_faulty_store(launcher);
    let (machines, mut processes) = create_tiered_cluster(launcher).await;
    store.state.lock().is_down = true;
    processes.pop();
    let replacement = Machine::default();
    let rebuilt = launcher.start_node(3, &replacement).unwrap();
    wait_until(async || rebuilt.is_ready().await).await;
    sleep(Duration::from_secs(3)).await;
    drop(rebuilt);
    replacement.reboot(0);
    store.state.lock().is_down = false;

    sleep(Duration::from_secs(3)).await;
    let leader_index = find_leader_index(&processes).await;
    let end = append_text(&processes[leader_index], "last").await.unwrap();
    drop(processes);
    let machines = [(2 - leader_index as u32, &machines[1 - leader_index]), (3, &replacement)];
    let processes = machines.map(|(id, machine)| launcher.start_node(id, machine).unwrap());
    sleep(Duration::from_secs(5)).await;
    (processes, end.offset.0)
}

#[test]
fn keep_acknowledged_append_beside_rebuilt_voter_that_has_not_published() {
    run_test(async |mut launcher| {
        let (processes, length) = start_rebuilt_voter_beside_dead_leader(&mut launcher).await;
        recover_groups(&processes[0]).await;
        let tail_offset = get_stream_info(&processes[0], 0).await.tail_offset;
        assert_eq!(tail_offset.0, length, "an acknowledged append is cut");
    });
}

#[test]
fn trust_rebuilt_disk_that_has_not_published() {
    run_test(async |mut launcher| {
        let (processes, length) = start_rebuilt_voter_beside_dead_leader(&mut launcher).await;
        assert_eq!(processes[0].node.get_cluster_status().await.nodes[2].lost_replica_count, 0);
        assert_eq!(processes[0].node.trust_disk(NodeId(3), false).await.unwrap(), 9);
        wait_until(async || processes[0].node.get_cluster_status().await.groups_available == 8).await;
        assert_eq!(append_text(&processes[0], "more").await.unwrap().offset.0, length + 4);
    });
}

/// Only node 2 knows the last position of node 1's replaced disk, and it is cut off right after the rejoin.
#[test]
fn elect_leaders_with_rejoined_voter_whose_observer_has_missed_the_rejoin() {
    for (is_wiped, answers_at_start) in [(false, true), (false, false), (true, false)] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = launcher.create_cluster().await;
            sleep(Duration::from_secs(3)).await;
            let machine = if is_wiped { Machine::default() } else { snapshot_to_new_machine(&machines[0]) };
            create_streams(&processes[0], 0..20).await;
            sleep(Duration::from_millis(300)).await;
            let observer = processes.remove(1);
            drop(processes);
            let third = launcher.start_node(3, &machines[2]).unwrap();
            wait_until(async || observer.node.get_cluster_status().await.groups_available == 8).await;
            launcher.add_faults(|faults| faults.hung_control_nodes.extend((!answers_at_start).then_some(2)));
            let first = launcher.start_node(1, &machine).unwrap();
            wait_until(async || first.is_ready().await).await;
            launcher.add_faults(|faults| {
                faults.hung_control_nodes.insert(2);
                faults.cut_links.extend([(1, 2), (2, 1), (2, 3), (3, 2)]);
            });
            sleep(Duration::from_secs(8)).await;
            create_streams(&first, 20..40).await;

            drop((first, third));
            machine.reboot(0);
            launcher.clear_faults();
            let _processes = [(1, machine), (3, Machine::default())]
                .map(|(id, machine)| launcher.start_node(id, &machine).unwrap());
            sleep(Duration::from_secs(15)).await;
            let available_count = observer.node.get_cluster_status().await.groups_available;
            assert_eq!(available_count, 8, "is_wiped: {is_wiped}, answers_at_start: {answers_at_start}");
            check_streams(&observer, 40).await;
        });
    }
}

/// What happens between the start of an outdated copy and the recovery.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Interruption {
    /// The node on the copy restarts, and so does the only observer that knew its later position.
    Restart,
    /// That observer answers no request until the copy has run for a while.
    SilentObserver,
}

/// Two voters replace their crashed leader's last append, and then lose their disks. One of them starts on a copy.
fn assert_overwritten_append_is_cut(interruption: Interruption) {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (machines, mut processes) = grow_cluster(&mut launcher, 4).await;
        sleep(Duration::from_secs(6)).await;
        let (name, get_machine) = (build_name(0), |id: u32| &machines[id as usize - 1]);
        let map = processes[&1].node.get_cluster_map().unwrap();
        let voter_ids = map.get_group(name.get_group(8)).voters.iter().map(|node| node.0);
        let mut voters: Vec<_> = voter_ids.map(|id| processes.remove(&id).unwrap()).collect();
        let (observer_id, mut observer) = processes.pop_first().unwrap();
        let leader = voters.remove(find_leader_index(&voters).await);
        let (leader_id, copied_id) = (get_node_id(&leader), get_node_id(&voters[0]));
        store.state.lock().is_down = true;
        let copy = get_machine(copied_id).copy_files();
        launcher.add_faults(|faults| faults.cut_links.extend((1..=4).map(|id| (leader_id, id))));
        timeout(Duration::from_millis(50), append_text(&leader, "old")).await.ok();
        drop(leader);
        wait_until(async || append_text(&voters[0], "new").await.is_some()).await;
        sleep(Duration::from_millis(300)).await;

        drop(voters);
        launcher.clear_faults();
        store.state.lock().is_down = false;
        let is_silent = interruption == Interruption::SilentObserver;
        launcher.add_faults(|faults| faults.hung_control_nodes.extend(is_silent.then_some(observer_id)));
        let _leader = launcher.start_node(leader_id, get_machine(leader_id)).unwrap();
        let mut copied = launcher.start_node(copied_id, &copy).unwrap();
        sleep(Duration::from_secs(6)).await;
        launcher.clear_faults();
        if interruption == Interruption::Restart {
            drop((copied, observer));
            observer = launcher.start_node(observer_id, get_machine(observer_id)).unwrap();
            copied = launcher.start_node(copied_id, &copy).unwrap();
        }
        sleep(Duration::from_secs(6)).await;
        try_recovery(&copied).await.unwrap();
        let tail_offset = get_stream_info(&observer, 0).await.tail_offset;
        assert_eq!(tail_offset.0, name.as_str().len() as u64, "an offset has two values");
    });
}

#[test]
fn cut_overwritten_append_after_restart_of_outdated_copy() {
    assert_overwritten_append_is_cut(Interruption::Restart);
}

#[test]
fn cut_overwritten_append_beside_copy_whose_observer_was_silent_at_its_start() {
    assert_overwritten_append_is_cut(Interruption::SilentObserver);
}

/// What a drill starts before it runs `cluster recover`.
#[derive(Debug, Clone, Copy)]
enum Drill {
    /// Copies of all directories, from before or after the last append.
    Copies { has_append: bool },
    /// A snapshot of one follower, which leaves no sign of a copy.
    Snapshot { has_append: bool },
}

/// Of the two voters with the last append, only the follower returns.
fn assert_append_of_original_is_kept(drill: Drill, version: ClusterVersion) {
    run_test(async |mut launcher| {
        launcher.tuning.supported_versions.newest = version;
        let (mut machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        let leader_index = find_leader_index(&processes).await;
        let leader = processes.remove(leader_index);
        let follower_ids = [0, 1].map(|index| get_node_id(&processes[index]));
        processes.pop();
        let earlier_copies = machines.each_ref().map(Machine::copy_files);
        let end = append_text(&leader, "last").await.unwrap();
        drop((leader, processes));
        let processes = match drill {
            Drill::Copies { has_append: false } => launcher.start_nodes(&earlier_copies),
            Drill::Copies { has_append: true } => {
                launcher.start_nodes(&machines.each_ref().map(Machine::copy_files))
            }
            Drill::Snapshot { has_append } => {
                let id = follower_ids[usize::from(!has_append)];
                vec![launcher.start_node(id, &snapshot_machines(&machines)[id as usize - 1]).unwrap()]
            }
        };
        sleep(Duration::from_secs(3)).await;
        recover_groups(&processes[0]).await;
        sleep(Duration::from_secs(20)).await;
        drop(processes);

        machines[leader_index] = Machine::default();
        let originals = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(5)).await;
        recover_groups(&originals[0]).await;
        let tail_offset = get_stream_info(&originals[0], 0).await.tail_offset;
        assert_eq!(tail_offset, end.offset, "an acknowledged append is cut after {drill:?}");
    });
}

#[test]
fn keep_acknowledged_append_of_original_after_recovered_drill() {
    for has_append in [true, false] {
        assert_append_of_original_is_kept(Drill::Copies { has_append }, VersionRange::SUPPORTED.newest);
    }
}

#[test]
fn keep_acknowledged_append_of_original_after_recovered_drill_on_snapshot() {
    for has_append in [true, false] {
        assert_append_of_original_is_kept(Drill::Snapshot { has_append }, VersionRange::SUPPORTED.newest);
    }
}

/// The leader's snapshot has an append that the other voters replace before the first recovery.
fn assert_overwritten_append_is_cut_on_snapshots(is_recovered_from_copies: bool) {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        let leader_index = find_leader_index(&processes).await;
        let leader = processes.remove(leader_index);
        let leader_id = get_node_id(&leader);
        launcher.add_faults(|faults| faults.cut_links.extend((1..=3).map(|id| (leader_id, id))));
        timeout(Duration::from_millis(50), append_text(&leader, "old")).await.ok();
        drop(leader);
        let snapshots = snapshot_machines(&machines);
        wait_until(async || append_text(&processes[0], "new").await.is_some()).await;
        sleep(Duration::from_secs(20)).await;
        let snapshot_id = get_node_id(&processes[0]);
        launcher.clear_faults();
        processes.truncate(usize::from(!is_recovered_from_copies));
        if is_recovered_from_copies {
            processes = launcher.start_nodes(&machines.each_ref().map(Machine::copy_files));
        }
        sleep(Duration::from_secs(3)).await;
        recover_groups(&processes[0]).await;
        drop(processes);

        let processes =
            [leader_id, snapshot_id].map(|id| launcher.start_node(id, &snapshots[id as usize - 1]).unwrap());
        sleep(Duration::from_secs(5)).await;
        recover_groups(&processes[0]).await;
        let tail_offset = get_stream_info(&processes[0], 0).await.tail_offset;
        assert_eq!(tail_offset.0, build_name(0).as_str().len() as u64, "an offset has two values");
    });
}

/// The snapshots are fenced like the originals of a drill, but the first recovery did not start from copies.
#[test]
fn cut_overwritten_append_on_snapshots_from_before_earlier_recovery() {
    assert_overwritten_append_is_cut_on_snapshots(false);
}

/// Only the log that the first recovery has kept tells these snapshots from the originals of a drill.
#[test]
fn cut_overwritten_append_on_snapshots_from_before_recovery_from_copies() {
    assert_overwritten_append_is_cut_on_snapshots(true);
}

/// Returns the index of the process that wins the first stream's next election, before it has synced its first entry.
async fn wait_for_election(processes: &[Process]) -> usize {
    loop {
        for (index, process) in processes.iter().enumerate() {
            let (group, leader) = (build_name(0).get_group(8), Some(NodeId(get_node_id(process))));
            let statuses = process.node.list_group_statuses().await;
            if statuses.iter().any(|status| (status.group, status.leader) == (group, leader)) {
                return index;
            }
        }
        sleep(Duration::from_millis(1)).await;
    }
}

/// The drill keeps a leader's last append, which the originals replace. They then lose their new leader's disk.
#[test]
fn keep_acknowledged_append_of_original_that_has_replaced_entry_of_drill() {
    for copies_follower in [true, false] {
        run_test(async |mut launcher| {
            let store = connect_faulty_store(&mut launcher);
            let (machines, mut processes) = create_tiered_cluster(&mut launcher).await;
            let get_machine = |id: u32| &machines[id as usize - 1];
            let old_leader = processes.remove(find_leader_index(&processes).await);
            let old_id = get_node_id(&old_leader);
            launcher.add_faults(|faults| faults.cut_links.extend((1..=3).map(|id| (old_id, id))));
            timeout(Duration::from_millis(50), append_text(&old_leader, "old")).await.ok();
            drop(old_leader);
            let copies = machines.each_ref().map(Machine::copy_files);
            // The bucket gets no position that would show the copies to be outdated.
            store.state.lock().is_down = true;
            let leader_index = wait_for_election(&processes).await;
            // The follower gets the append before any commit of the new term.
            launcher
                .add_faults(|faults| faults.hung_wal_nodes.extend([get_node_id(&processes[leader_index])]));
            let finish_sync = async {
                sleep(Duration::from_millis(50)).await;
                launcher.add_faults(|faults| faults.hung_wal_nodes.clear());
            };
            let end = tokio::join!(append_text(&processes[leader_index], "newer"), finish_sync).0.unwrap();
            let [new_id, follower_id] =
                [leader_index, 1 - leader_index].map(|index| get_node_id(&processes[index]));
            drop(processes);
            launcher.clear_faults();
            store.state.lock().is_down = false;

            let drill = [old_id, if copies_follower { follower_id } else { new_id }]
                .map(|id| launcher.start_node(id, &copies[id as usize - 1]).unwrap());
            sleep(Duration::from_secs(3)).await;
            recover_groups(&drill[0]).await;
            assert_eq!(get_stream_info(&drill[0], 0).await.tail_offset.0, end.offset.0 - 2);
            drop(drill);

            let originals = [old_id, follower_id].map(|id| launcher.start_node(id, get_machine(id)).unwrap());
            sleep(Duration::from_secs(5)).await;
            recover_groups(&originals[0]).await;
            let tail_offset = get_stream_info(&originals[0], 0).await.tail_offset;
            assert_eq!(
                tail_offset, end.offset,
                "an acknowledged append is cut; copies_follower: {copies_follower}"
            );
        });
    }
}

#[test]
fn keep_acknowledged_append_after_recovered_drill_on_snapshot_below_cluster_version_8() {
    for version in [ClusterVersion::STORED_WRITER_TIMEOUT, ClusterVersion::RELEASE_0_4] {
        for has_append in [true, false] {
            assert_append_of_original_is_kept(Drill::Snapshot { has_append }, version);
        }
    }
}
