//! Old data directories of a node that is a quorum by itself: with one replica, or after `cluster recover`.

use std::time::Duration;

use tailwater_node::{MemberChange, RecoveryError};
use tailwater_tiering::Ownership;
use tailwater_types::{CloseReason, NodeId, Outcome, Trust};
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::forced_recovery::try_recovery;
use crate::forced_recovery::{STREAM_COUNT, get_stream_info, lose_majority, recover_groups};
use crate::identity::{assert_no_quorum, get_startup_trust, snapshot_to_new_machine};
use crate::ownership::{disconnect_store, snapshot_machines, wait_for_ownership};
use crate::store_binding::{connect_faulty_store, copy_bucket};
use crate::{check_streams, create_streams};

/// Exceeds the pause between two publications of a WAL position by one of three nodes.
const PUBLICATION_DELAY: Duration = Duration::from_secs(18);

/// Returns three nodes with one replica of each group, and the index of one without the metadata group.
async fn create_unreplicated_cluster(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>, usize) {
    let machines = Default::default();
    let processes = launcher.start_nodes(&machines);
    processes[0].node.initialize_cluster(8, Some(1)).await.unwrap();
    create_streams(&processes[0], 0..STREAM_COUNT).await;
    sleep(Duration::from_secs(3)).await;
    let coordinator = processes[0].node.get_cluster_status().await.coordinator.unwrap();
    (machines, processes, coordinator as usize % 3)
}

fn restart_node(launcher: &mut Launcher, processes: &mut Vec<Process>, index: usize, machine: &Machine) {
    drop(processes.remove(index));
    processes.insert(index, launcher.start_node(index as u32 + 1, machine).unwrap());
}

async fn assert_remedy(process: &Process, expected_text: &str) {
    let remedies = process.node.get_cluster_status().await.remedies.concat();
    assert!(remedies.contains(expected_text), "{remedies}");
}

#[test]
fn lead_no_group_on_old_directory_beside_running_nodes() {
    for (is_moved, stops_cleanly) in [(true, true), (true, false), (false, false)] {
        run_test(async |mut launcher| {
            let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
            if stops_cleanly {
                processes[index].node.record_clean_stop(launcher.store_url, None).await;
            }
            let (mut old, mut latest) = (machines[index].clone(), snapshot_to_new_machine(&machines[index]));
            if is_moved {
                restart_node(&mut launcher, &mut processes, index, &latest);
            } else {
                std::mem::swap(&mut old, &mut latest);
            }
            create_streams(&processes[index], STREAM_COUNT..2 * STREAM_COUNT).await;
            sleep(PUBLICATION_DELAY).await;

            restart_node(&mut launcher, &mut processes, index, &old);
            assert_no_quorum(&[&processes[index]]).await;
            assert!(!processes[index].is_ready().await);
            assert_remedy(&processes[0], "has served from a later data directory").await;
            processes[0].node.trust_disk(NodeId(index as u32 + 1), true).await.unwrap_err();

            disconnect_store(&mut launcher);
            restart_node(&mut launcher, &mut processes, index, &old);
            assert_no_quorum(&[&processes[index]]).await;

            launcher.node_stores.clear();
            restart_node(&mut launcher, &mut processes, index, &latest);
            check_streams(&processes[0], 2 * STREAM_COUNT).await;
        });
    }
}

#[test]
fn close_streams_of_old_directory_in_recovery() {
    run_test(async |mut launcher| {
        let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let backup = snapshot_to_new_machine(&machines[index]);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(PUBLICATION_DELAY).await;
        restart_node(&mut launcher, &mut processes, index, &backup);
        sleep(Duration::from_secs(3)).await;

        let plan = processes[0].node.plan_recovery().await.unwrap();
        assert_eq!(plan.groups.len(), processes[index].node.list_group_statuses().await.len());
        processes[0].node.force_recovery(&plan.plan_id).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        // The recovered directory has replaced the lost one's position.
        restart_node(&mut launcher, &mut processes, index, &backup);
        check_streams(&processes[0], STREAM_COUNT).await;
        for stream_index in 0..STREAM_COUNT {
            let group = crate::build_name(stream_index).get_group(8);
            let is_recovered = plan.groups.iter().any(|planned| planned.group == group);
            let close_reason = get_stream_info(&processes[0], stream_index).await.close_reason;
            assert_eq!(close_reason, is_recovered.then_some(CloseReason::Failed));
        }
    });
}

#[test]
fn serve_without_bucket_until_restart_and_then_wait_for_operator() {
    run_test(async |mut launcher| {
        let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let store = disconnect_store(&mut launcher);
        store.state.lock().is_down = false;
        restart_node(&mut launcher, &mut processes, index, &machines[index]);
        check_streams(&processes[0], STREAM_COUNT).await;
        store.state.lock().is_down = true;
        create_streams(&processes[0], STREAM_COUNT..STREAM_COUNT + 8).await;

        restart_node(&mut launcher, &mut processes, index, &machines[index]);
        assert_no_quorum(&[&processes[index]]).await;
        assert_remedy(&processes[0], "--skip-bucket-check").await;
        assert_ne!(processes[0].node.trust_disk(NodeId(index as u32 + 1), true).await.unwrap(), 0);
        create_streams(&processes[0], STREAM_COUNT + 8..2 * STREAM_COUNT).await;

        machines[index].marker.clear_position();
        restart_node(&mut launcher, &mut processes, index, &machines[index]);
        assert_no_quorum(&[&processes[index]]).await;
        assert_remedy(&processes[0], "--skip-bucket-check").await;
        let result = processes[0].node.plan_recovery().await;
        assert!(matches!(result, Err(RecoveryError::NodeStarting(_))), "{result:?}");
        processes[0].node.trust_disk(NodeId(index as u32 + 1), true).await.unwrap();
        create_streams(&processes[0], 2 * STREAM_COUNT..3 * STREAM_COUNT).await;
        store.state.lock().is_down = false;
        check_streams(&processes[0], 3 * STREAM_COUNT).await;
    });
}

#[test]
fn resume_all_sole_voters_after_crash_without_bucket() {
    run_test(async |mut launcher| {
        let (machines, processes, _) = create_unreplicated_cluster(&mut launcher).await;
        drop(processes);
        disconnect_store(&mut launcher);
        let processes = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(5)).await;
        assert!(processes[0].node.resume_serving().await);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
    });
}

#[test]
fn ignore_positions_of_drill_after_recovery() {
    run_test(async |mut launcher| {
        let (machines, processes, _) = create_unreplicated_cluster(&mut launcher).await;
        drop(processes);
        let copies = launcher.start_nodes(&snapshot_machines(&machines));
        sleep(PUBLICATION_DELAY).await;
        drop(copies);

        let originals = launcher.start_nodes(&machines);
        wait_for_ownership(&originals, Ownership::Superseded).await;
        try_recovery(&originals[0]).await.unwrap();
        check_streams(&originals[0], STREAM_COUNT).await;
    });
}

/// The copy is from the time in which the survivor was the only voter.
#[test]
fn rejoin_with_old_directory_of_survivor() {
    run_test(async |mut launcher| {
        let (machines, survivor) = lose_majority(&mut launcher).await;
        recover_groups(&survivor).await;
        let backup = snapshot_to_new_machine(&machines[2]);
        let others = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        create_streams(&survivor, STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(PUBLICATION_DELAY).await;
        drop(survivor);

        launcher.add_faults(|faults| faults.cut_links.extend([(1, 3), (2, 3), (3, 1), (3, 2)]));
        let copy = launcher.start_node(3, &backup).unwrap();
        assert_no_quorum(&[&copy]).await;
        launcher.clear_faults();
        wait_until(async || copy.is_ready().await).await;
        let [first, _second] = others;
        drop(first);
        check_streams(&copy, 2 * STREAM_COUNT).await;
    });
}

#[test]
fn lead_after_recovery_has_discarded_winner_of_clean_stop() {
    run_test(async |mut launcher| {
        let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        processes[index].node.record_clean_stop(launcher.store_url, None).await;
        let network = launcher.switch_to_new_network();
        launcher
            .start_node(index as u32 + 1, &snapshot_to_new_machine(&machines[index]))
            .unwrap()
            .wait_for_router()
            .await;
        launcher.network = network;
        restart_node(&mut launcher, &mut processes, index, &machines[index]);
        assert_no_quorum(&[&processes[index]]).await;
        try_recovery(&processes[0]).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        restart_node(&mut launcher, &mut processes, index, &machines[index]);
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn lead_no_group_on_backup_after_store_error_at_clean_stop() {
    check_backup_after_store_fault_at_clean_stop(false);
}

#[test]
fn lead_no_group_on_backup_after_unanswered_put_at_clean_stop() {
    check_backup_after_store_fault_at_clean_stop(true);
}

/// The store refuses every position for the first half second of the stop, and with `stalls_retry` never answers
/// one retry. No observer outlives the stop.
fn check_backup_after_store_fault_at_clean_stop(stalls_retry: bool) {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (mut machines, processes, index) = create_unreplicated_cluster(&mut launcher).await;
        machines[index] = snapshot_to_new_machine(&machines[index]);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        store.state.lock().max_put_bytes = Some(0);
        let end_errors = async {
            sleep(Duration::from_millis(100)).await;
            store.state.lock().is_stalled = stalls_retry;
            sleep(Duration::from_millis(400)).await;
            store.state.lock().is_stalled = false;
            store.state.lock().max_put_bytes = None;
        };
        futures::join!(processes[index].node.record_clean_stop(launcher.store_url, None), end_errors);
        drop(processes);
        let processes = launcher.start_nodes(&machines);
        assert_no_quorum(&[&processes[index]]).await;
    });
}

#[test]
fn lead_no_group_after_lost_claim() {
    run_test(async |mut launcher| {
        let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        processes[index].node.record_clean_stop(launcher.store_url, None).await;
        let winner = snapshot_to_new_machine(&machines[index]);
        restart_node(&mut launcher, &mut processes, index, &winner);
        processes[index].wait_for_router().await;
        // The winner has published no position yet.
        for _ in 0..2 {
            restart_node(&mut launcher, &mut processes, index, &machines[index]);
            assert_no_quorum(&[&processes[index]]).await;
        }
        restart_node(&mut launcher, &mut processes, index, &winner);
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

/// The copy is newer than its node's last position from before the removal.
#[test]
fn lead_no_group_on_old_directory_of_removed_node() {
    run_test(async |mut launcher| {
        let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let (id, backup) = (index as u32 + 1, snapshot_to_new_machine(&machines[index]));
        processes[0].node.change_members(MemberChange::Remove(vec![NodeId(id)])).await.unwrap();
        wait_until(async || processes[(index + 1) % 3].node.get_cluster_status().await.nodes.len() == 2)
            .await;
        processes.remove(index);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(PUBLICATION_DELAY).await;

        launcher.switch_to_new_network();
        assert_no_quorum(&[&launcher.start_node(id, &backup).unwrap()]).await;
    });
}

#[test]
fn lead_no_group_on_copy_that_lacks_position_known_to_peer() {
    run_test(async |mut launcher| {
        let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let backup = snapshot_to_new_machine(&machines[index]);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(Duration::from_millis(200)).await;
        restart_node(&mut launcher, &mut processes, index, &backup);
        assert_no_quorum(&[&processes[index]]).await;
        assert_remedy(&processes[0], "has served from a later data directory").await;
        restart_node(&mut launcher, &mut processes, index, &machines[index]);
        check_streams(&processes[0], 2 * STREAM_COUNT).await;
    });
}

/// The position shows that the later directory has served in this cluster, so it is no copy that a claim discards.
#[test]
fn lead_no_group_after_claim_on_copy_that_lacks_position_known_to_peer() {
    run_test(async |mut launcher| {
        let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let backup = snapshot_to_new_machine(&machines[index]);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(Duration::from_millis(200)).await;
        restart_node(&mut launcher, &mut processes, index, &backup);
        sleep(Duration::from_secs(3)).await;
        processes[0].node.claim_bucket(true).await.unwrap();
        sleep(Duration::from_secs(15)).await;
        assert_no_quorum(&[&processes[index]]).await;
        let remedies = processes[0].node.get_cluster_status().await.remedies.concat();
        assert!(remedies.contains("cluster recover") && !remedies.contains("claim-bucket"), "{remedies}");
    });
}

fn assert_recent_copy_leads_no_group(copy_machine: fn(&Machine) -> Machine) {
    run_test(async |mut launcher| {
        let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let backup = copy_machine(&machines[index]);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        restart_node(&mut launcher, &mut processes, index, &backup);
        assert_no_quorum(&[&processes[index]]).await;
    });
}

/// See journal/bugs/copy-after-last-publication.md.
#[test]
fn lead_no_group_on_copy_from_after_last_publication() {
    assert_recent_copy_leads_no_group(Machine::copy_files);
}

/// Expected to fail: a snapshot has the fingerprint of its source.
#[test]
#[should_panic(expected = "is_available: true")]
fn lead_no_group_on_snapshot_from_after_last_publication() {
    assert_recent_copy_leads_no_group(snapshot_to_new_machine);
}

#[test]
fn refuse_appends_on_old_machine_of_moved_node_without_bucket() {
    run_test(async |mut launcher| {
        let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let statuses = processes[index].node.list_group_statuses().await;
        let name = (0..STREAM_COUNT)
            .map(crate::build_name)
            .find(|name| statuses.iter().any(|status| status.group == name.get_group(8)))
            .unwrap();
        let append_text = async |process: &Process, text| {
            let router = process.wait_for_router().await;
            match router.submit_write(name.clone(), crate::failover::build_append(text)).await {
                Ok(Outcome::Appended(acknowledgement)) => Some(acknowledgement.end),
                _ => None,
            }
        };
        drop(processes.remove(index));
        let moved =
            launcher.start_node(index as u32 + 1, &snapshot_to_new_machine(&machines[index])).unwrap();
        let end = append_text(&moved, "new").await.unwrap();
        sleep(PUBLICATION_DELAY).await;
        drop(moved);

        disconnect_store(&mut launcher);
        let old = launcher.start_node(index as u32 + 1, &machines[index]).unwrap();
        assert_ne!(append_text(&old, "old").await, Some(end), "an offset has two values");
    });
}

fn assert_original_leads_after_unused_copy(copy_machine: fn(&Machine) -> Machine) {
    run_test(async |mut launcher| {
        let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        restart_node(&mut launcher, &mut processes, index, &copy_machine(&machines[index]));
        sleep(PUBLICATION_DELAY).await;
        restart_node(&mut launcher, &mut processes, index, &machines[index]);
        sleep(Duration::from_secs(30)).await;
        let statuses = processes[index].node.list_group_statuses().await;
        assert!(statuses.iter().any(|status| status.is_available), "the original leads no group");
    });
}

/// See journal/bugs/copy-outdates-sole-voter.md.
#[test]
fn lead_on_original_directory_after_unused_copy_has_run() {
    assert_original_leads_after_unused_copy(Machine::copy_files);
}

/// Expected to fail: a snapshot has the fingerprint of its source.
#[test]
#[should_panic(expected = "the original leads no group")]
fn lead_on_original_directory_after_unused_snapshot_has_run() {
    assert_original_leads_after_unused_copy(snapshot_to_new_machine);
}

/// The bucket still shows the removal of the earlier node with that ID.
#[test]
fn lead_with_reused_id_before_first_publication() {
    run_test(async |mut launcher| {
        let (_machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let (id, machine) = (index as u32 + 1, Machine::default());
        let other_node = processes[(index + 1) % 3].node.clone();
        other_node.change_members(MemberChange::Remove(vec![NodeId(id)])).await.unwrap();
        wait_until(async || other_node.get_cluster_status().await.nodes.len() == 2).await;
        sleep(PUBLICATION_DELAY).await;

        disconnect_store(&mut launcher);
        restart_node(&mut launcher, &mut processes, index, &machine);
        wait_until(async || {
            processes[index].node.list_group_statuses().await.iter().any(|status| status.is_available)
        })
        .await;
        sleep(Duration::from_secs(5)).await;
        launcher.node_stores.clear();
        restart_node(&mut launcher, &mut processes, index, &machine);
        create_streams(&processes[index], STREAM_COUNT..2 * STREAM_COUNT).await;
    });
}

#[test]
fn name_recovery_as_remedy_for_empty_disk() {
    run_test(async |mut launcher| {
        let (_machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        restart_node(&mut launcher, &mut processes, index, &Machine::default());
        sleep(Duration::from_secs(10)).await;
        assert_remedy(&processes[0], "cluster recover").await;
    });
}

#[test]
fn lead_on_new_disk_after_its_first_publication() {
    run_test(async |mut launcher| {
        let mut processes = launcher.start_nodes(&Default::default());
        processes[0].node.initialize_cluster(72, Some(1)).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        let (node, machine) = (processes[0].node.clone(), Machine::default());
        let count_replicas = async || node.get_cluster_status().await.nodes[2].replica_count;
        node.change_members(MemberChange::Drain(vec![NodeId(3)])).await.unwrap();
        wait_until(async || count_replicas().await == 0).await;
        sleep(Duration::from_secs(3)).await;
        processes.pop();
        node.change_members(MemberChange::Undrain(vec![NodeId(3)])).await.unwrap();
        processes.push(launcher.start_node(3, &machine).unwrap());
        while !node.get_cluster_map().unwrap().list_used_nodes().contains(&NodeId(3)) {
            sleep(Duration::from_millis(1)).await;
        }
        // The moves from the node that does not coordinate outlast the first publication.
        let source_id = 3 - node.get_cluster_status().await.coordinator.unwrap();
        launcher.add_faults(|faults| faults.hung_wal_nodes.extend([source_id]));
        sleep(Duration::from_secs(4)).await;
        launcher.clear_faults();
        restart_node(&mut launcher, &mut processes, 2, &machine);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(node.get_cluster_status().await.groups_available, 72);
    });
}

/// Drains a node, gives it an empty disk and replicas during an outage of the store, and restarts it at the outage's end.
fn restart_new_disk_before_first_publication(stops_cleanly: bool, restarts_observers: bool) {
    run_test(async |mut launcher| {
        let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let (id, other_index, machine) = (NodeId(index as u32 + 1), (index + 1) % 3, Machine::default());
        processes[other_index].node.change_members(MemberChange::Drain(vec![id])).await.unwrap();
        wait_until(async || processes[index].node.list_group_statuses().await.is_empty()).await;
        sleep(Duration::from_millis(200)).await;
        if stops_cleanly {
            processes[index].node.record_clean_stop(launcher.store_url, None).await;
        }
        launcher.add_faults(|faults| faults.paused_nodes.extend([id.0]));
        for observer_index in [other_index, (index + 2) % 3].into_iter().filter(|_| restarts_observers) {
            restart_node(&mut launcher, &mut processes, observer_index, &machines[observer_index]);
        }
        disconnect_store(&mut launcher);
        restart_node(&mut launcher, &mut processes, index, &machine);
        launcher.clear_faults();
        sleep(Duration::from_secs(5)).await;
        processes[other_index].node.change_members(MemberChange::Undrain(vec![id])).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        assert!(!processes[index].node.list_group_statuses().await.is_empty());

        launcher.node_stores.clear();
        restart_node(&mut launcher, &mut processes, index, &machine);
        sleep(Duration::from_secs(10)).await;
        let available_count = processes[0].node.get_cluster_status().await.groups_available;
        assert_eq!(available_count, 8, "the new disk leads no group");
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

/// No node can replace the removed directory's position with the key of its removal.
/// Expected to fail. See journal/bugs/removed-position-outdates-reused-id.md.
#[test]
#[should_panic(expected = "the new node leads no group")]
fn lead_with_id_that_was_removed_and_reused_during_store_outage() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (_machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let (node, machine) = (processes[(index + 1) % 3].node.clone(), Machine::default());
        store.state.lock().is_down = true;
        node.change_members(MemberChange::Remove(vec![NodeId(index as u32 + 1)])).await.unwrap();
        wait_until(async || node.get_cluster_status().await.nodes.len() == 2).await;
        restart_node(&mut launcher, &mut processes, index, &machine);
        sleep(Duration::from_secs(20)).await;
        assert!(!processes[index].node.list_group_statuses().await.is_empty());

        let backup = snapshot_to_new_machine(&machine);
        restart_node(&mut launcher, &mut processes, index, &machine);
        store.state.lock().is_down = false;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(node.get_cluster_status().await.groups_available, 8, "the new node leads no group");
        check_streams(&processes[index], STREAM_COUNT).await;

        // A position of the same admission still counts, also without the observers.
        sleep(PUBLICATION_DELAY).await;
        drop(processes);
        let process = launcher.start_node(index as u32 + 1, &backup).unwrap();
        sleep(Duration::from_secs(5)).await;
        assert_remedy(&process, "has served from a later data directory").await;
    });
}

#[test]
fn lead_on_disk_that_was_replaced_during_store_outage() {
    restart_new_disk_before_first_publication(false, false);
    restart_new_disk_before_first_publication(true, false);
}

/// Expected to fail. See journal/bugs/replaced-sole-voter-counts-as-outdated.md.
#[test]
#[should_panic(expected = "the new disk leads no group")]
fn lead_on_disk_that_was_replaced_without_store_and_observers() {
    restart_new_disk_before_first_publication(false, true);
}

/// Expected to fail. See journal/bugs/second-bucket-copy-outdates-sole-voter.md.
#[test]
#[should_panic(expected = "the new disk leads no group")]
fn lead_on_new_disk_after_position_of_replaced_one_returns() {
    run_test(async |mut launcher| {
        let (mut machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let (id, node) = (NodeId(index as u32 + 1), processes[(index + 1) % 3].node.clone());
        let (destination, machine) = (launcher.object_store.fork(), Machine::default());
        node.change_members(MemberChange::Drain(vec![id])).await.unwrap();
        wait_until(async || processes[index].node.list_group_statuses().await.is_empty()).await;
        restart_node(&mut launcher, &mut processes, index, &machine);
        node.change_members(MemberChange::Undrain(vec![id])).await.unwrap();
        sleep(2 * PUBLICATION_DELAY).await;
        drop(processes);

        copy_bucket(&launcher.object_store, &destination).await;
        (launcher.object_store, machines[index]) = (destination.into(), machine);
        let processes = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(10)).await;
        let status = processes[0].node.get_cluster_status().await;
        assert_eq!(status.groups_available, 8, "the new disk leads no group: {:?}", status.remedies);
    });
}

#[test]
fn admit_id_of_removed_coordinator_through_seed_with_outdated_map() {
    check_join_with_id_of_removed_coordinator(true);
}

/// Expected to fail. See journal/bugs/join-through-outdated-seed.md.
#[test]
#[should_panic(expected = "the empty node has not joined")]
fn admit_id_of_removed_coordinator_that_first_reaches_only_outdated_seed() {
    check_join_with_id_of_removed_coordinator(false);
}

/// The seed's outdated map names only the removed node for the metadata group.
fn check_join_with_id_of_removed_coordinator(reaches_current_member: bool) {
    run_test(async |mut launcher| {
        let (machines, mut processes, seed_index) = create_unreplicated_cluster(&mut launcher).await;
        let node = processes[(seed_index + 1) % 3].node.clone();
        let (seed_id, id) = (seed_index as u32 + 1, node.get_cluster_status().await.coordinator.unwrap());
        let is_member = || node.get_cluster_map().unwrap().iter_members().any(|(member, _)| member.0 == id);
        node.change_members(MemberChange::Drain(vec![NodeId(seed_id)])).await.unwrap();
        wait_until(async || processes[seed_index].node.list_group_statuses().await.is_empty()).await;
        processes.remove(seed_index);
        node.change_members(MemberChange::Remove(vec![NodeId(id)])).await.unwrap();
        wait_until(async || !is_member()).await;
        processes.retain(|process| process.node.get_config().node_id.0 != id);

        let network = launcher.switch_to_new_network();
        let seed = launcher.start_node(seed_id, &machines[seed_index]).unwrap();
        let seed_network = launcher.switch_to_new_network();
        launcher.network.route_address(&seed);
        if reaches_current_member {
            launcher.network.route_address(&processes[0]);
        }
        (launcher.address_prefix, launcher.seed_count) = ("b", 1);
        launcher.network.aliases.lock().insert("b1".into(), vec![format!("a{seed_id}")]);
        let process = launcher.start_node_at(id, &format!("a{id}"), &Machine::default()).unwrap();
        sleep(Duration::from_secs(1)).await;
        for network in [&network, &seed_network, &launcher.network] {
            [&seed, &process, &processes[0]].into_iter().for_each(|process| network.route_address(process));
        }
        sleep(Duration::from_secs(15)).await;
        assert!(is_member(), "the empty node has not joined");
    });
}

#[test]
fn trust_new_disk_after_return_of_former_observer() {
    check_new_disk_beside_former_observer(false);
}

/// Expected to fail. See journal/bugs/former-witness-refutes-new-disk.md.
#[test]
#[should_panic(expected = "which a peer has heard of")]
fn trust_new_disk_beside_former_observer_after_restart_of_current_ones() {
    check_new_disk_beside_former_observer(true);
}

/// Node 4 is an observer of node 3 instead of node 1 while the disk of node 3 is replaced.
fn check_new_disk_beside_former_observer(restarts_observers: bool) {
    run_test(async |mut launcher| {
        let (machines, mut processes, _) = create_unreplicated_cluster(&mut launcher).await;
        let (node, machine) = (processes[0].node.clone(), Machine::default());
        let fourth_machine = Machine::default();
        processes.push(launcher.start_node(4, &fourth_machine).unwrap());
        sleep(Duration::from_secs(10)).await;
        node.change_members(MemberChange::Drain(vec![NodeId(3)])).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        if restarts_observers {
            restart_node(&mut launcher, &mut processes, 1, &machines[1]);
            restart_node(&mut launcher, &mut processes, 3, &fourth_machine);
        }
        restart_node(&mut launcher, &mut processes, 2, &machine);
        node.change_members(MemberChange::Undrain(vec![NodeId(3)])).await.unwrap();
        sleep(PUBLICATION_DELAY).await;
        processes.remove(2);
        node.change_members(MemberChange::Drain(vec![NodeId(4)])).await.unwrap();
        disconnect_store(&mut launcher);
        let _third = launcher.start_node(3, &machine).unwrap();
        sleep(Duration::from_secs(5)).await;
        node.trust_disk(NodeId(3), true).await.unwrap();
    });
}

#[test]
fn lead_on_real_disk_after_start_without_volume_during_drain() {
    run_test(async |mut launcher| {
        let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        restart_node(&mut launcher, &mut processes, index, &Machine::default());
        let change = MemberChange::Drain(vec![NodeId(index as u32 + 1)]);
        processes[(index + 1) % 3].node.change_members(change).await.unwrap();
        // An idle node publishes after a minute.
        sleep(Duration::from_secs(65)).await;
        restart_node(&mut launcher, &mut processes, index, &snapshot_to_new_machine(&machines[index]));
        sleep(Duration::from_secs(10)).await;
        assert_eq!(processes[0].node.get_cluster_status().await.groups_available, 8);
    });
}

#[test]
fn lead_on_recovered_backup_after_immediate_restart() {
    run_test(async |mut launcher| {
        let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let backup = snapshot_to_new_machine(&machines[index]);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(PUBLICATION_DELAY).await;
        restart_node(&mut launcher, &mut processes, index, &backup);
        sleep(Duration::from_secs(3)).await;
        let plan = processes[index].node.plan_recovery().await.unwrap();
        processes[index].node.force_recovery(&plan.plan_id).await.unwrap();
        restart_node(&mut launcher, &mut processes, index, &backup);
        sleep(Duration::from_secs(10)).await;
        let status = processes[0].node.get_cluster_status().await;
        assert_eq!(status.groups_available, 8, "the recovered groups are unavailable");
    });
}

#[test]
fn lead_on_recovered_empty_disk_after_immediate_restart() {
    run_test(async |mut launcher| {
        let (_machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let machine = Machine::default();
        restart_node(&mut launcher, &mut processes, index, &machine);
        sleep(Duration::from_secs(3)).await;
        let plan = processes[index].node.plan_recovery().await.unwrap();
        processes[index].node.force_recovery(&plan.plan_id).await.unwrap();
        restart_node(&mut launcher, &mut processes, index, &machine);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(processes[0].node.get_cluster_status().await.groups_available, 8);
    });
}

#[test]
fn fail_recovery_until_survivor_has_replaced_positions() {
    run_test(async |mut launcher| {
        let (_machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let (machine, store) = (Machine::default(), connect_faulty_store(&mut launcher));
        store.state.lock().failed_delete_count = usize::MAX;
        restart_node(&mut launcher, &mut processes, index, &machine);
        sleep(Duration::from_secs(3)).await;
        let node = processes[(index + 1) % 3].node.clone();
        let run_recovery = async || node.force_recovery(&node.plan_recovery().await?.plan_id).await;
        // The second plan is empty.
        for _ in 0..2 {
            let error = run_recovery().await.unwrap_err();
            assert!(error.to_string().contains("run the recovery again"), "{error}");
        }
        store.state.lock().failed_delete_count = 0;
        assert_eq!(run_recovery().await.unwrap(), 1);
        restart_node(&mut launcher, &mut processes, index, &machine);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(node.get_cluster_status().await.groups_available, 8);
    });
}

#[test]
fn own_bucket_on_latest_disks_after_start_on_backups() {
    run_test(async |mut launcher| {
        // No upload causes a heartbeat.
        launcher.flush_interval = Duration::from_secs(3600);
        let (machines, processes, _) = create_unreplicated_cluster(&mut launcher).await;
        sleep(Duration::from_secs(5)).await;
        let backups = machines.each_ref().map(snapshot_to_new_machine);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(PUBLICATION_DELAY).await;
        drop(processes);
        let copies = launcher.start_nodes(&backups);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(copies[0].node.get_cluster_status().await.groups_available, 0);
        drop(copies);
        let processes = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(10)).await;
        let ownership = processes[0].node.get_bucket_ownership();
        assert_ne!(
            ownership,
            Some(tailwater_tiering::Ownership::Superseded),
            "the latest disks are superseded"
        );
    });
}

#[test]
fn recover_unreplicated_cluster_on_backups_of_all_nodes() {
    run_test(async |mut launcher| {
        // No upload causes a heartbeat.
        launcher.flush_interval = Duration::from_secs(3600);
        let (machines, processes, _) = create_unreplicated_cluster(&mut launcher).await;
        sleep(Duration::from_secs(5)).await;
        let backups = machines.each_ref().map(snapshot_to_new_machine);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(PUBLICATION_DELAY).await;
        drop(processes);
        let processes = launcher.start_nodes(&backups);
        wait_for_ownership(&processes, Ownership::Superseded).await;
        let plan = processes[0].node.plan_recovery().await.unwrap();
        processes[0].node.force_recovery(&plan.plan_id).await.unwrap();
        drop(processes);
        check_streams(&launcher.start_nodes(&backups)[0], STREAM_COUNT).await;
    });
}

/// The metadata group leads on the backup, and the other nodes give it the permit.
#[test]
fn lead_on_latest_disk_of_coordinator_after_start_on_backup() {
    run_test(async |mut launcher| {
        // No upload causes a heartbeat.
        launcher.flush_interval = Duration::from_secs(3600);
        let (machines, mut processes, other_index) = create_unreplicated_cluster(&mut launcher).await;
        let index = (other_index + 2) % 3;
        sleep(Duration::from_secs(5)).await;
        let backup = snapshot_to_new_machine(&machines[index]);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(PUBLICATION_DELAY).await;
        restart_node(&mut launcher, &mut processes, index, &backup);
        sleep(Duration::from_secs(10)).await;
        restart_node(&mut launcher, &mut processes, index, &machines[index]);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(processes[0].node.get_cluster_status().await.groups_available, 8);
        check_streams(&processes[0], 2 * STREAM_COUNT).await;
    });
}

/// Only the metadata group leads on the backup, so it must not tell the restarted observers its position.
#[test]
fn lead_on_latest_disk_of_coordinator_after_start_on_backup_without_bucket() {
    run_test(async |mut launcher| {
        let (machines, processes, other_index) = create_unreplicated_cluster(&mut launcher).await;
        let index = (other_index + 2) % 3;
        let mut disks = machines.clone();
        disks[index] = snapshot_to_new_machine(&machines[index]);
        drop(processes);
        let store = disconnect_store(&mut launcher);
        launcher.node_stores = [(index as u32 + 1, store as _)].into();
        let mut processes = launcher.start_nodes(&disks);
        sleep(Duration::from_secs(10)).await;
        launcher.node_stores.clear();
        restart_node(&mut launcher, &mut processes, index, &machines[index]);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(processes[0].node.get_cluster_status().await.groups_available, 8);
    });
}

/// The backup runs on the machine of the latest directory, and so replaces the freshness marker's position.
#[test]
fn lead_on_latest_directory_after_refused_backup_on_its_machine() {
    for stops_cleanly in [false, true] {
        run_test(async |mut launcher| {
            let (machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
            let backups = [(); 2].map(|()| machines[index].snapshot_disk());
            create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
            let latest = &machines[index];
            for machine in [&backups[0], &backups[0], latest, &backups[1], &backups[0], latest] {
                if stops_cleanly {
                    processes[index].node.record_clean_stop(launcher.store_url, None).await;
                }
                restart_node(&mut launcher, &mut processes, index, machine);
                sleep(Duration::from_secs(5)).await;
                let statuses = processes[index].node.list_group_statuses().await;
                let is_latest = std::ptr::eq(machine, latest);
                assert!(statuses.iter().all(|status| status.is_available == is_latest), "{statuses:?}");
            }
            check_streams(&processes[0], 2 * STREAM_COUNT).await;
        });
    }
}

/// After a reboot, the backups' runs give the freshness marker its first position.
#[test]
fn lead_on_latest_directory_after_reboot_and_refused_backup_on_its_machine() {
    for index in 0..3 {
        run_test(async |mut launcher| {
            let (machines, mut processes, _) = create_unreplicated_cluster(&mut launcher).await;
            let backups = [(); 2].map(|()| machines[index].snapshot_disk());
            create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
            sleep(PUBLICATION_DELAY).await;
            machines[index].marker.clear_position();
            for machine in [&backups[0], &backups[0], &backups[1], &machines[index]] {
                restart_node(&mut launcher, &mut processes, index, machine);
                sleep(Duration::from_secs(10)).await;
                let available_count = processes[0].node.get_cluster_status().await.groups_available;
                assert_eq!(available_count == 8, std::ptr::eq(machine, &machines[index]), "index {index}");
            }
            check_streams(&processes[0], 2 * STREAM_COUNT).await;
        });
    }
}

#[test]
fn distrust_latest_directory_after_backup_has_rejoined_on_its_machine() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        let backup = machines[1].snapshot_disk();
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        restart_node(&mut launcher, &mut processes, 1, &backup);
        wait_until(async || processes[1].is_ready().await).await;
        sleep(Duration::from_millis(200)).await;
        drop(processes);
        assert_eq!(get_startup_trust(&mut launcher, &machines[1]).await, Trust::Lost);
    });
}

/// The drill has the node's latest directory, and the original only its backup.
#[test]
fn close_streams_on_backup_after_recovery_has_discarded_drill() {
    run_test(async |mut launcher| {
        let (mut machines, processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let backup = snapshot_to_new_machine(&machines[index]);
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(PUBLICATION_DELAY).await;
        drop(processes);
        let copies = launcher.start_nodes(&snapshot_machines(&machines));
        sleep(PUBLICATION_DELAY).await;
        drop(copies);

        machines[index] = backup;
        let originals = launcher.start_nodes(&machines);
        wait_for_ownership(&originals, Ownership::Superseded).await;
        try_recovery(&originals[0]).await.unwrap();
        crate::forced_recovery::check_streams_closed(&originals[0], 0..STREAM_COUNT).await;
    });
}

#[test]
fn refuse_recovery_through_removed_node() {
    run_test(async |mut launcher| {
        let (_machines, mut processes, index) = create_unreplicated_cluster(&mut launcher).await;
        let node = processes[index].node.clone();
        node.change_members(MemberChange::Remove(vec![NodeId(index as u32 + 1)])).await.unwrap();
        wait_until(async || node.get_cluster_status().await.nodes.len() == 2).await;
        processes.remove((index + 1) % 3);
        sleep(Duration::from_secs(3)).await;
        let error = node.plan_recovery().await.unwrap_err();
        assert!(error.to_string().contains("was removed"), "{error}");
    });
}
