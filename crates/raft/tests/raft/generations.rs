//! Second disks and processes with one node ID, and disks that an operator trusts.

use tailwater_model_check::cluster::{Cluster, DuplicateDisk, Fault};
use tailwater_types::{Generation, LogIndex, NodeId, RaftBody, Trust};

use crate::support::*;

fn get_trust(cluster: &Cluster, id: NodeId) -> Trust {
    cluster.get_replica(id).get_hard_state().trust
}

/// Starts a copy of the disk of the follower `id`, and lets it rejoin until its generation is confirmed.
fn move_follower(cluster: &mut Cluster, id: NodeId) {
    cluster.start_duplicate(id, DuplicateDisk::Copy);
    (0..3).for_each(|_| exchange_heartbeat(cluster, A, &[A, B, C]));
    assert_eq!(get_trust(cluster, id), Trust::Verified);
}

#[test]
fn refuse_vote_of_superseded_disk() {
    let mut cluster = create_cluster(3, 3);
    move_follower(&mut cluster, B);
    assert!(commit_command(&mut cluster, A, "x", &[A, B]));
    cluster.write_checkpoint(C, LogIndex::MAX);
    cluster.restart_node(C, Fault::Crash);
    cluster.switch_process(B);
    assert!(!run_election(&mut cluster, B, &[B, C]));
    assert!(!run_election(&mut cluster, C, &[B, C]));
    assert_eq!(get_trust(&cluster, B), Trust::Lost);
    assert_recovery(&mut cluster, &[A, B, C]);
    assert_eq!(list_commands(&cluster, B), ["x", "recovery"]);
}

#[test]
fn refuse_acknowledgement_of_superseded_process() {
    let mut cluster = create_cluster(3, 3);
    move_follower(&mut cluster, B);
    cluster.switch_process(B);
    cluster.start_read(A);
    assert!(!commit_command(&mut cluster, A, "x", &[A, B]));
    assert!(cluster.get_node(A).has_pending_read());
}

#[test]
fn supersede_disk_in_unanimous_election() {
    let mut cluster = create_cluster(3, 3);
    cluster.start_duplicate(B, DuplicateDisk::Copy);
    cluster.restart_node(A, Fault::Reboot);
    assert!(run_election(&mut cluster, A, &[A, B, C]));
    assert!(commit_command(&mut cluster, A, "x", &[A, B]));
    cluster.switch_process(B);
    assert!(!run_election(&mut cluster, C, &[B, C]));
}

#[test]
fn receive_generations_in_snapshot() {
    let mut cluster = create_cluster(3, 3);
    move_follower(&mut cluster, B);
    cluster.write_checkpoint(A, LogIndex::MAX);
    cluster.restart_node(C, Fault::Wipe);
    cluster.send_heartbeat(A);
    cluster.deliver_matching(
        |envelope| !matches!(&envelope.message.body, RaftBody::Append { entries, .. } if !entries.is_empty()),
    );
    let member = cluster.get_replica(C).get_log().get_generations().find_member(B).unwrap();
    assert_eq!(member.current, cluster.get_replica(B).get_hard_state().generation);
}

#[test]
fn refuse_unanimous_election_with_two_superseded_disks() {
    let mut cluster = create_cluster(3, 3);
    move_follower(&mut cluster, B);
    move_follower(&mut cluster, C);
    assert!(run_election(&mut cluster, B, &[B, C]));
    assert!(commit_command(&mut cluster, B, "x", &[B, C]));
    cluster.switch_process(B);
    cluster.switch_process(C);
    lose_power(&mut cluster);
    assert!(!cluster.run_recovery(&[A, B, C]));
    cluster.switch_process(B);
    assert_recovery(&mut cluster, &[A, B, C]);
    assert_eq!(list_commands(&cluster, C), ["x", "recovery"]);
}

#[test]
fn recover_from_power_loss_between_unanimous_election_and_verification() {
    let mut cluster = create_cluster(3, 3);
    lose_power(&mut cluster);
    cluster.start_campaign(A);
    let mut has_power = true;
    cluster.deliver_matching(|envelope| {
        has_power &= !matches!(envelope.message.body, RaftBody::Verify { .. });
        has_power
    });
    lose_power(&mut cluster);
    assert_recovery(&mut cluster, &[A, B, C]);
}

#[test]
fn keep_generation_after_delayed_request_to_rejoin() {
    let mut cluster = create_cluster(3, 3);
    cluster.restart_node(B, Fault::Reboot);
    cluster.send_heartbeat(A);
    let responses = deliver_and_delay(&mut cluster, |envelope| envelope.source == B);
    exchange_heartbeat(&mut cluster, A, &[A, B, C]);
    cluster.network.extend(responses);
    assert!(commit_command(&mut cluster, A, "x", &[A, B]));
}

#[test]
fn resume_beside_dead_voter_with_trusted_disk() {
    for (rebooted_nodes, leader) in [(&[B][..], A), (&[A], A), (&[A], B), (&[A, B], B)] {
        let mut cluster = create_cluster(3, 3);
        assert!(commit_command(&mut cluster, A, "x", &[A, B]));
        rebooted_nodes.iter().for_each(|&id| cluster.restart_node(id, Fault::Reboot));
        exchange_heartbeat(&mut cluster, A, &[A, B]);
        assert!(rebooted_nodes.iter().all(|&id| cluster.trust_disk(id)));
        assert!(run_election(&mut cluster, leader, &[A, B]));
        assert!(commit_command(&mut cluster, leader, "y", &[A, B]));
        for &id in rebooted_nodes {
            assert_eq!(list_commands(&cluster, id), ["x", "y"]);
            assert_eq!(get_trust(&cluster, id), Trust::Verified);
            assert!(cluster.get_replica(id).get_hard_state().generation > Generation::ZERO);
        }
        assert_recovery(&mut cluster, &[A, B, C]);
    }
}

#[test]
fn trust_disk_for_one_run_and_never_after_detected_loss() {
    let mut cluster = create_cluster(3, 3);
    cluster.restart_node(B, Fault::Reboot);
    assert!(cluster.trust_disk(B));
    cluster.restart_node(B, Fault::Crash);
    assert!(!commit_command(&mut cluster, A, "x", &[A, B]));
    cluster.restart_node(B, Fault::Wipe);
    assert_eq!(cluster.call_replica(B, |replica, _| replica.trust_disk()), Some(false));
    assert!(!commit_command(&mut cluster, A, "y", &[A, B]));
}

#[test]
fn detect_disk_that_has_run_in_copy_of_group() {
    let mut cluster = create_cluster(3, 3);
    let mut copy = cluster.clone();
    lose_power(&mut copy);
    assert_recovery(&mut copy, &[A, B, C]);
    assert!(!is_disk_forked(&copy, B));
    cluster.start_on_disk(B, copy.get_node(B).get_disk().clone(), Trust::Unverified);
    // The WAL records the commit with the entries.
    let committed = copy.get_replica(B).get_commit_position();
    cluster.call_replica(B, |replica, _| replica.restore_commit_position(committed));
    assert!(is_disk_forked(&cluster, B));
}

#[test]
fn accept_disk_of_interrupted_unanimous_election_beside_trusted_disks() {
    let mut cluster = create_cluster(3, 3);
    assert!(commit_command(&mut cluster, A, "x", &[A, B, C]));
    lose_power(&mut cluster);
    // B and C confirm the election by answering a heartbeat, but receive no entry.
    cluster.start_campaign(A);
    cluster.deliver_matching(|envelope| !is_append(envelope));
    cluster.send_heartbeat(A);
    cluster.deliver_matching(
        |envelope| !matches!(&envelope.message.body, RaftBody::Append { entries, .. } if !entries.is_empty()),
    );
    assert!(!commit_command(&mut cluster, A, "uncommitted", &[A]));
    let member = cluster.get_replica(A).get_log().get_generations().find_member(A).unwrap();
    assert!(member.confirmed > cluster.get_replica(B).get_log().get_last().index);

    assert!(cluster.trust_disk(B) && cluster.trust_disk(C));
    assert!(run_election(&mut cluster, B, &[B, C]));
    assert!(commit_command(&mut cluster, B, "y", &[B, C]));
    assert!(!is_disk_forked(&cluster, A));
    assert_recovery(&mut cluster, &[A, B, C]);
}
