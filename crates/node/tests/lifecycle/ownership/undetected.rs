//! Copies that leave no evidence in the bucket or on a peer. Only a fingerprint reveals them.
//! The tests without one are expected to fail, and journal/bugs/undetectable-copies.md shows why.

use std::time::Duration;

use tailwater_tiering::Ownership;
use tailwater_types::{OffsetToken, Operation, Outcome};
use tokio::time::{sleep, timeout};

use super::memory_snapshots::{SHORT_GC_INTERVAL, resume_memory_snapshot};
use super::reachable::{Contact, start_copies_with_contact};
use super::{
    STREAM_COUNT, create_cluster_without_heartbeats, create_tiered_cluster, snapshot_machines,
    wait_for_ownership,
};
use crate::cluster::{Machine, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::forced_recovery::{get_stream_info, recover_groups};
use crate::identity::snapshot_to_new_machine;
use crate::restore::copy_objects;
use crate::store_binding::connect_faulty_store;
use crate::{build_name, create_streams};

/// Returns the end of the append if it is acknowledged.
pub async fn append_text(process: &Process, text: &'static str) -> Option<OffsetToken> {
    match process.wait_for_router().await.submit_write(build_name(0), build_append(text)).await {
        Ok(Outcome::Appended(acknowledgement)) => Some(acknowledgement.end),
        _ => None,
    }
}

#[test]
#[should_panic(expected = "an offset has two values")]
fn refuse_appends_on_snapshots_newer_than_all_evidence_in_bucket() {
    run_test(async |mut launcher| {
        let (machines, originals) = create_tiered_cluster(&mut launcher).await;
        let snapshots = snapshot_machines(&machines);
        let end = append_text(&originals[0], "new").await.unwrap();
        drop(originals);
        let copies = launcher.start_nodes(&snapshots);
        assert_ne!(append_text(&copies[0], "old").await, Some(end), "an offset has two values");
    });
}

/// Each heartbeat reveals all earlier snapshots, whatever the size of the cluster.
#[test]
fn write_heartbeat_within_seconds_of_upload() {
    run_test(async |mut launcher| {
        launcher.flush_interval = Duration::from_secs(60);
        let store = connect_faulty_store(&mut launcher);
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        for _ in 0..3 {
            let object_count = copy_objects(&launcher, 0).await.len();
            wait_until(async || copy_objects(&launcher, 0).await.len() > object_count).await;
            store.state.lock().puts.clear();
            sleep(Duration::from_secs(8)).await;
            let has_heartbeat =
                store.state.lock().puts.iter().any(|(path, _)| path.as_ref().contains("/owners/"));
            assert!(has_heartbeat, "no heartbeat follows the upload");
        }
    });
}

fn assert_copies_of_running_machines_refuse_appends(copy_machine: fn(&Machine) -> Machine) {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (machines, originals) = create_tiered_cluster(&mut launcher).await;
        store.state.lock().is_down = true;
        launcher.switch_to_new_network();
        launcher.node_stores.clear();
        let moved = launcher.start_nodes(&machines.each_ref().map(copy_machine));
        let end = append_text(&moved[0], "new").await;
        append_text(&originals[0], "old").await.unwrap();
        assert_eq!(end, None, "an offset has two values");
    });
}

#[test]
fn refuse_appends_on_copies_of_running_machines_without_bucket() {
    assert_copies_of_running_machines_refuse_appends(Machine::copy_files);
}

/// Expected to fail: a snapshot has the fingerprint of its source.
#[test]
#[should_panic(expected = "an offset has two values")]
fn refuse_appends_on_snapshots_of_running_machines_without_bucket() {
    assert_copies_of_running_machines_refuse_appends(snapshot_to_new_machine);
}

#[test]
fn refuse_appends_on_copies_newer_than_all_evidence_in_bucket() {
    run_test(async |mut launcher| {
        let (machines, originals) = create_tiered_cluster(&mut launcher).await;
        let backups = machines.each_ref().map(Machine::copy_files);
        let end = append_text(&originals[0], "new").await.unwrap();
        drop(originals);
        let copies = launcher.start_nodes(&backups);
        assert_ne!(append_text(&copies[0], "old").await, Some(end), "an offset has two values");
    });
}

fn assert_replacement_refuses_appends(contact: Contact) {
    run_test(async |mut launcher| {
        let (originals, _, copies) = start_copies_with_contact(&mut launcher, contact).await;
        let end = append_text(&originals[0], "new").await.unwrap();
        launcher.clear_faults();
        assert_ne!(append_text(&copies[0], "old").await, Some(end), "an offset has two values");
    });
}

#[test]
fn refuse_appends_on_copy_that_has_replaced_stopped_node_of_original() {
    assert_replacement_refuses_appends(Contact::FileCopyReplacesStoppedNode);
}

/// Expected to fail: a snapshot has the fingerprint of its source.
#[test]
#[should_panic(expected = "an offset has two values")]
fn refuse_appends_on_snapshot_that_has_replaced_stopped_node_of_original() {
    assert_replacement_refuses_appends(Contact::ReplacesStoppedNode);
}

#[test]
#[should_panic(expected = "an offset has two values")]
fn refuse_appends_on_memory_snapshot_before_it_reads_bucket() {
    resume_memory_snapshot(
        SHORT_GC_INTERVAL,
        async |_, originals| append_text(&originals[0], "new").await.unwrap(),
        async |_, copies, _, end| {
            assert_ne!(append_text(&copies[0], "old").await, Some(end), "an offset has two values");
        },
    );
}

#[test]
#[should_panic(expected = "the original's object is deleted")]
fn keep_upload_that_no_heartbeat_follows_beside_memory_snapshot() {
    resume_memory_snapshot(
        SHORT_GC_INTERVAL,
        async |launcher, originals| {
            let object_count = copy_objects(launcher, 0).await.len();
            append_text(&originals[0], "new").await.unwrap();
            wait_until(async || copy_objects(launcher, 0).await.len() > object_count).await;
            copy_objects(launcher, 0).await
        },
        async |launcher, _, _, objects| {
            sleep(Duration::from_secs(10)).await;
            assert!(copy_objects(launcher, 0).await == objects, "the original's object is deleted");
        },
    );
}

/// An idle cluster of release 0.1 sends no request to the bucket, so this test needs no process for it.
#[test]
#[should_panic(expected = "the copy owns the bucket")]
fn refuse_claim_beside_idle_release_0_1() {
    run_test(async |mut launcher| {
        let machines = create_cluster_without_heartbeats(&mut launcher).await;
        let copies = launcher.start_nodes(&snapshot_machines(&machines));
        wait_for_ownership(&copies, Ownership::Unclaimed).await;
        copies[0].node.claim_bucket(false).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        assert_ne!(copies[0].node.get_bucket_ownership(), Some(Ownership::Owner), "the copy owns the bucket");
    });
}

#[test]
#[should_panic(expected = "the original is fenced")]
fn serve_original_after_recovery_of_its_copy() {
    run_test(async |mut launcher| {
        let (machines, _) = create_tiered_cluster(&mut launcher).await;
        let copy = launcher.start_node(1, &snapshot_machines(&machines)[0]).unwrap();
        sleep(Duration::from_secs(2)).await;
        recover_groups(&copy).await;
        drop(copy);
        let originals = launcher.start_nodes(&machines);
        assert!(append_text(&originals[0], "more").await.is_some(), "the original is fenced");
    });
}

#[test]
#[should_panic(expected = "an acknowledged append is cut")]
fn keep_acknowledged_append_whose_commit_survivor_has_not_saved() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        // Every quorum includes node 1.
        processes.pop();
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(6)).await;
        let end = append_text(&processes[0], "last").await.unwrap();
        drop(processes);
        let survivor = launcher.start_node(1, &machines[0]).unwrap();
        sleep(Duration::from_secs(2)).await;
        recover_groups(&survivor).await;
        assert_eq!(
            get_stream_info(&survivor, 0).await.tail_offset,
            end.offset,
            "an acknowledged append is cut"
        );
    });
}

/// A drill has taken over the bucket. Of the voters with the append, only the leader returns.
#[test]
fn keep_acknowledged_append_of_superseded_original_beside_dead_voter() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        let leader_index = find_leader_index(&processes).await;
        let lagging_index = (leader_index + 1) % 3;
        let leader = processes.remove(leader_index);
        processes.retain(|process| process.node.get_config().node_id.0 != lagging_index as u32 + 1);
        let snapshots = snapshot_machines(&machines);
        let end = append_text(&leader, "last").await.unwrap();
        drop((leader, processes));
        let copies = launcher.start_nodes(&snapshots);
        sleep(Duration::from_secs(30)).await;
        drop(copies);

        let originals = [leader_index, lagging_index]
            .map(|index| launcher.start_node(index as u32 + 1, &machines[index]).unwrap());
        wait_for_ownership(&originals, Ownership::Superseded).await;
        recover_groups(&originals[0]).await;
        let tail_offset = get_stream_info(&originals[0], 0).await.tail_offset;
        assert_eq!(tail_offset, end.offset, "an acknowledged append is cut");
    });
}

/// What shows that a leader's last append was not acknowledged by a voter that is now missing.
#[derive(Clone, Copy, PartialEq)]
enum CutEvidence {
    /// The leader has stepped down without its commit.
    Resignation,
    /// The bucket has a later position of the voter that runs on a copy.
    Position,
}

/// Returns the index of the process that leads the first stream's group.
pub async fn find_leader_index(processes: &[Process]) -> usize {
    for (index, process) in processes.iter().enumerate() {
        let statuses = process.node.list_group_statuses().await;
        if statuses.iter().any(|status| status.group == build_name(0).get_group(8) && status.is_available) {
            return index;
        }
    }
    panic!("the group has no leader");
}

fn assert_overwritten_append_is_cut(evidence: CutEvidence, copy_machine: fn(&Machine) -> Machine) {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        let (name, leader_index) = (build_name(0), find_leader_index(&processes).await);
        let (leader, leader_id) = (processes.remove(leader_index), leader_index as u32 + 1);
        store.state.lock().is_down = evidence == CutEvidence::Resignation;
        let copied_id = processes[0].node.get_config().node_id.0;
        let copy = copy_machine(&machines[copied_id as usize - 1]);
        let links = (1..=3).filter(|&id| id != leader_id).flat_map(|id| [(id, leader_id), (leader_id, id)]);
        launcher.add_faults(|faults| faults.cut_links.extend(links));
        let isolation_ms = if evidence == CutEvidence::Resignation { 5000 } else { 50 };
        timeout(Duration::from_millis(isolation_ms), append_text(&leader, "old")).await.ok();
        let leader = (evidence == CutEvidence::Resignation).then_some(leader);
        append_text(&processes[0], "new").await.unwrap();
        if evidence == CutEvidence::Position {
            sleep(Duration::from_secs(30)).await;
        }

        drop((leader, processes));
        launcher.clear_faults();
        store.state.lock().is_down = false;
        let survivor = launcher.start_node(leader_id, &machines[leader_index]).unwrap();
        let _copy = launcher.start_node(copied_id, &copy).unwrap();
        sleep(Duration::from_secs(3)).await;
        recover_groups(&survivor).await;
        let tail_offset = get_stream_info(&survivor, 0).await.tail_offset;
        assert_eq!(tail_offset.0, name.as_str().len() as u64, "an offset has two values");
    });
}

/// See journal/bugs/recovery-beside-undetected-copy.md.
#[test]
fn cut_overwritten_append_beside_undetected_copy_of_voter() {
    assert_overwritten_append_is_cut(CutEvidence::Resignation, Machine::copy_files);
}

/// Expected to fail: a snapshot has the fingerprint of its source.
#[test]
#[should_panic(expected = "an offset has two values")]
fn cut_overwritten_append_beside_snapshot_of_voter() {
    assert_overwritten_append_is_cut(CutEvidence::Resignation, snapshot_to_new_machine);
}

#[test]
fn cut_overwritten_append_of_crashed_leader_beside_outdated_copy_of_voter() {
    assert_overwritten_append_is_cut(CutEvidence::Position, Machine::copy_files);
}

/// Only the leader's copy has the append, which the original replaces afterwards.
fn assert_recovery_of_all_voters_cuts_overwritten_append(copy_machine: fn(&Machine) -> Machine) {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        let leader = processes.remove(find_leader_index(&processes).await);
        let leader_id = leader.node.get_config().node_id.0;
        launcher.add_faults(|faults| faults.cut_links.extend((1..=3).map(|id| (leader_id, id))));
        timeout(Duration::from_millis(50), append_text(&leader, "old")).await.ok();
        drop(leader);
        let copies = machines.each_ref().map(copy_machine);
        append_text(&processes[0], "new").await.unwrap();
        sleep(Duration::from_secs(30)).await;

        drop(processes);
        launcher.clear_faults();
        let processes = launcher.start_nodes(&copies);
        sleep(Duration::from_secs(10)).await;
        recover_groups(&processes[0]).await;
        let tail_offset = get_stream_info(&processes[0], 0).await.tail_offset;
        assert_eq!(tail_offset.0, build_name(0).as_str().len() as u64, "an offset has two values");
    });
}

#[test]
fn cut_overwritten_append_in_recovery_of_outdated_copies() {
    assert_recovery_of_all_voters_cuts_overwritten_append(Machine::copy_files);
}

/// Expected to fail. See journal/bugs/recovery-of-snapshots-keeps-replaced-append.md.
#[test]
#[should_panic(expected = "an offset has two values")]
fn cut_overwritten_append_in_recovery_of_outdated_snapshots() {
    assert_recovery_of_all_voters_cuts_overwritten_append(snapshot_to_new_machine);
}

fn assert_copy_of_survivor_refuses_appends(copy_machine: fn(&Machine) -> Machine) {
    run_test(async |mut launcher| {
        let (machines, _) = create_tiered_cluster(&mut launcher).await;
        let survivor = launcher.start_node(1, &machines[0]).unwrap();
        sleep(Duration::from_secs(2)).await;
        recover_groups(&survivor).await;
        survivor.wait_for_router().await.submit_write(build_name(0), Operation::Delete).await.unwrap();
        create_streams(&survivor, 0..1).await;
        sleep(Duration::from_secs(20)).await;
        let copy = copy_machine(&machines[0]);
        let end = append_text(&survivor, "new").await.unwrap();
        drop(survivor);
        let copy = launcher.start_node(1, &copy).unwrap();
        assert_ne!(append_text(&copy, "old").await, Some(end), "an offset has two values");
    });
}

/// See journal/bugs/copy-after-last-publication.md.
#[test]
fn refuse_appends_on_copy_of_survivor_from_after_last_publication() {
    assert_copy_of_survivor_refuses_appends(Machine::copy_files);
}

/// Expected to fail: a snapshot has the fingerprint of its source.
#[test]
#[should_panic(expected = "an offset has two values")]
fn refuse_appends_on_snapshot_of_survivor_from_after_last_publication() {
    assert_copy_of_survivor_refuses_appends(snapshot_to_new_machine);
}
