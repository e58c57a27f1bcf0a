//! Joint consensus, removal and tombstones.

use tailwater_model_check::cluster::{Cluster, Envelope, Fault};
use tailwater_types::{LogIndex, NodeId, Payload, RaftBody, RaftMessage, Term};

use crate::support::*;

fn advance_membership(cluster: &mut Cluster, target: &[NodeId]) {
    cluster.call_replica(A, |replica, _| replica.advance_membership(target, None));
}

/// Returns a cluster whose leader A has just appended the joint membership of A, B, C and `target`.
fn begin_joint_consensus(target: &[NodeId]) -> Cluster {
    let mut cluster = create_cluster(3, 5);
    advance_membership(&mut cluster, target);
    cluster.deliver_all();
    exchange_heartbeat(&mut cluster, A, &[A, B, C, D, E]);
    advance_membership(&mut cluster, target);
    assert_eq!(cluster.get_replica(A).get_log().get_membership().outgoing_voters[..], [A, B, C]);
    cluster
}

fn is_final_membership(envelope: &Envelope) -> bool {
    let RaftBody::Append { entries, .. } = &envelope.message.body else { return false };
    entries.iter().any(|entry| matches!(&entry.payload, Payload::Membership(membership) if membership.outgoing_voters.is_empty()))
}

fn is_removed(cluster: &Cluster, id: NodeId) -> bool {
    cluster.get_replica(id).get_hard_state().removed_at.is_some()
}

#[test]
fn promote_learner_only_after_catch_up() {
    let mut cluster = create_cluster(3, 4);
    for _ in 0..3 {
        advance_membership(&mut cluster, &[A, B, D]);
        exchange_heartbeat(&mut cluster, A, &[A, B, C]);
    }
    assert_eq!(cluster.get_replica(A).get_log().get_membership().learners[..], [D]);
    assert!(!commit_command(&mut cluster, A, "x", &[A, D]), "a learner does not count");
    assert_recovery(&mut cluster, &[A, B, D]);
}

#[test]
fn require_both_majorities_in_joint_consensus() {
    for nodes in [[A, B, C], [A, D, E]] {
        let mut cluster = begin_joint_consensus(&[A, D, E]);
        assert!(!commit_command(&mut cluster, A, "x", &nodes));
        cluster.restart_node(A, Fault::Crash);
        assert!(!run_election(&mut cluster, A, &nodes));
        assert!(run_election(&mut cluster, A, &[A, B, D]));
        assert!(cluster.get_replica(A).get_log().get_membership().outgoing_voters.is_empty());
    }
}

#[test]
fn revert_membership_with_truncated_entry() {
    let mut cluster = begin_joint_consensus(&[A, D, E]);
    cluster.network.clear();
    assert!(run_election(&mut cluster, B, &[B, C]));
    exchange_heartbeat(&mut cluster, B, &[A, B, C]);
    assert_eq!(cluster.get_replica(A).get_log().get_membership().voters[..], [A, B, C]);
}

#[test]
fn hand_over_leadership_after_own_removal() {
    let mut cluster = begin_joint_consensus(&[B, C, D]);
    cluster.deliver_all();
    assert!(cluster.find_leader().is_some_and(|leader| leader != A));
    assert!(!run_election(&mut cluster, A, &[A, B, C, D]));
    assert!(is_removed(&cluster, A));
}

#[test]
fn veto_outdated_membership_with_tombstone() {
    let mut cluster = begin_joint_consensus(&[A, D, E]);
    cluster.deliver_within(&[A, B, D, E]);
    assert!(is_removed(&cluster, B));
    lose_power(&mut cluster);
    cluster.restart_node(A, SILENT_ROLLBACK);
    assert!(!run_election(&mut cluster, C, &[A, B, C]));
    assert_recovery(&mut cluster, &[A, D, E]);
}

#[test]
fn add_removed_replica_again() {
    let mut cluster = begin_joint_consensus(&[A, B, D]);
    cluster.deliver_all();
    assert!(is_removed(&cluster, C));
    assert!(commit_command(&mut cluster, A, "x", &[A, B]));
    assert_recovery(&mut cluster, &[A, B, C]);
    assert_eq!(list_commands(&cluster, C), ["x", "recovery"]);
    assert!(is_removed(&cluster, D));
}

/// Only D has the final membership, and its commit index predates its own promotion.
#[test]
fn elect_outgoing_voter_with_longest_log() {
    let mut cluster = begin_joint_consensus(&[D, B, C]);
    cluster.deliver_matching(|envelope| !matches!(envelope.message.body, RaftBody::Campaign));
    assert!(run_election(&mut cluster, D, &[B, C, D]));
    for _ in 0..2 {
        exchange_heartbeat(&mut cluster, D, &[B, C, D, E]);
        cluster.call_replica(D, |replica, _| replica.advance_membership(&[B, C, E], None));
        cluster.deliver_matching(|envelope| !is_final_membership(envelope));
    }
    exchange_heartbeat(&mut cluster, D, &[B, C, D, E]);
    cluster.call_replica(D, |replica, _| replica.advance_membership(&[B, C, E], None));
    cluster.deliver_matching(|envelope| !is_final_membership(envelope));
    assert_eq!(cluster.get_replica(D).get_log().get_membership().voters[..], [B, C, E]);
    assert!(cluster.get_replica(D).is_leader());
    lose_power(&mut cluster);
    assert_recovery(&mut cluster, &[B, C, E]);
}

/// Sends the notice of a removal that precedes the membership which added the receiver.
fn deliver_outdated_removal(cluster: &mut Cluster, destination: NodeId) {
    let message = RaftMessage { term: Term(2), body: RaftBody::Removed { index: LogIndex(1) } };
    cluster.deliver_message(Envelope { source: B, destination, message });
}

#[test]
fn ignore_outdated_removal_before_final_membership_commits() {
    let mut cluster = begin_joint_consensus(&[B, C, D]);
    cluster.deliver_matching(|envelope| !is_final_membership(envelope));
    cluster.restart_node(A, Fault::Crash);
    deliver_outdated_removal(&mut cluster, A);
    assert!(!is_removed(&cluster, A), "the joint membership still needs A");
}

#[test]
fn recover_from_power_loss_with_outdated_tombstone() {
    let mut cluster = begin_joint_consensus(&[A, B, D]);
    cluster.deliver_all();
    lose_power(&mut cluster);
    cluster.restart_node(D, Fault::Wipe);
    deliver_outdated_removal(&mut cluster, D);
    assert!(is_removed(&cluster, D));
    assert_recovery(&mut cluster, &[A, B, D]);
}

/// A needs the vote of D for its uncommitted joint membership, and B and C need the vote of A.
#[test]
fn elect_learner_with_longest_log() {
    let mut cluster = begin_joint_consensus(&[B, C, D]);
    cluster.network.clear();
    cluster.start_campaign(C);
    let votes =
        deliver_and_delay(&mut cluster, |envelope| envelope.destination == A || is_vote_request(envelope));
    votes.into_iter().filter(|vote| vote.destination == B).for_each(|vote| cluster.deliver_message(vote));
    cluster.syncs_immediately = false;
    cluster.deliver_within(&[B, C, D]);
    cluster.sync_node(D);
    cluster.network.clear();
    lose_power(&mut cluster);
    assert!([A, B, C].iter().all(|&id| cluster.get_replica(id).get_log().get_last().term == Term(2)));
    assert_eq!(cluster.get_replica(D).get_log().get_last().term, Term(3));
    assert_recovery(&mut cluster, &[B, C, D]);
}

#[test]
fn keep_learner_from_campaigning_unless_it_blocks_an_election() {
    let mut cluster = begin_joint_consensus(&[B, C, D]);
    cluster.network.clear();
    assert!(!run_election(&mut cluster, D, &[B, C, D]));
}
