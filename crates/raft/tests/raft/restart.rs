//! Restarts with a current, old or empty disk.

use tailwater_model_check::cluster::{Cluster, Fault};
use tailwater_types::{LogIndex, RaftBody, Trust, VotePhase};

use crate::support::*;

/// A and B hold a write, C lags, and B restarts. The caller keeps A cut off.
fn restart_second_holder(fault: Fault) -> Cluster {
    let mut cluster = create_cluster(3, 3);
    cluster.back_up_disk(B);
    assert!(commit_command(&mut cluster, A, "x", &[A, B]));
    cluster.restart_node(B, fault);
    cluster
}

#[test]
fn refuse_quorum_with_old_or_empty_disk() {
    for fault in [Fault::Reboot, SILENT_ROLLBACK, Fault::Rollback { is_detected: true }, Fault::Wipe] {
        let mut cluster = restart_second_holder(fault);
        assert!(!run_election(&mut cluster, B, &[B, C]), "{fault:?}");
        assert!(!run_election(&mut cluster, C, &[B, C]), "{fault:?}");
        assert_recovery(&mut cluster, &[A, B, C]);
        assert_eq!(list_commands(&cluster, B), ["x", "recovery"], "{fault:?}");
    }
}

#[test]
fn resume_without_third_voter_after_crash() {
    let mut cluster = restart_second_holder(Fault::Crash);
    assert!(run_election(&mut cluster, B, &[B, C]));
    assert!(commit_command(&mut cluster, B, "y", &[B, C]));
    assert_eq!(list_commands(&cluster, C), ["x", "y"]);
}

#[test]
fn rejoin_only_after_other_voters_commit() {
    let mut cluster = restart_second_holder(Fault::Wipe);
    assert!(!commit_command(&mut cluster, A, "y", &[A, B]));
    assert_eq!(list_commands(&cluster, B), ["x", "y"]);
    cluster.start_read(A);
    cluster.deliver_within(&[A, B]);
    assert!(cluster.get_node(A).has_pending_read());
    cluster.restart_node(B, Fault::Crash);
    assert_eq!(cluster.get_replica(B).get_hard_state().trust, Trust::Lost);
    exchange_heartbeat(&mut cluster, A, &[A, B, C]);
    assert!(cluster.get_replica(B).is_verified());
    assert!(cluster.get_replica(B).get_hard_state().has_voted);
    assert!(commit_command(&mut cluster, A, "z", &[A, B]));
}

#[test]
fn rejoin_by_snapshot() {
    let mut cluster = restart_second_holder(Fault::Wipe);
    assert!(commit_command(&mut cluster, A, "y", &[A, C]));
    cluster.write_checkpoint(A, LogIndex::MAX);
    assert_recovery(&mut cluster, &[A, B, C]);
    assert_eq!(list_commands(&cluster, B), ["recovery"]);
    assert_eq!(cluster.history.count_elections(), 1);
}

#[test]
fn ignore_verification_of_earlier_run() {
    let mut cluster = restart_second_holder(Fault::Reboot);
    cluster.send_heartbeat(A);
    let verifications =
        deliver_and_delay(&mut cluster, |envelope| matches!(envelope.message.body, RaftBody::Verify { .. }));
    assert!(!verifications.is_empty());
    cluster.restart_node(B, Fault::Reboot);
    verifications.into_iter().for_each(|verification| cluster.deliver_message(verification));
    assert!(!cluster.get_replica(B).is_verified());
}

#[test]
fn require_all_voters_after_power_loss() {
    let mut cluster = restart_second_holder(SILENT_ROLLBACK);
    lose_power(&mut cluster);
    assert!(!run_election(&mut cluster, A, &[A, B]));
    assert!(!run_election(&mut cluster, C, &[A, B, C]), "C lacks the write");
    assert!(run_election(&mut cluster, A, &[A, B, C]));
    assert!(cluster.get_replica(A).is_established_leader());
    for id in [A, B, C] {
        assert!(cluster.get_replica(id).is_verified());
        assert_eq!(list_commands(&cluster, id), ["x"]);
    }
}

#[test]
fn recover_from_power_loss_before_wiped_voter_catches_up() {
    let mut cluster = restart_second_holder(Fault::Wipe);
    lose_power(&mut cluster);
    cluster.start_campaign(A);
    cluster.deliver_matching(|envelope| {
        !matches!(&envelope.message.body, RaftBody::Append { previous, .. } if previous.index == LogIndex::ZERO)
    });
    assert!(commit_command(&mut cluster, A, "y", &[A, C]));
    assert!(!cluster.get_replica(B).is_verified());
}

#[test]
fn refuse_automatic_recovery_with_lost_majority() {
    let mut cluster = restart_second_holder(Fault::Wipe);
    cluster.restart_node(A, Fault::Rollback { is_detected: true });
    assert!(!cluster.run_recovery(&[A, B, C]));
    assert_eq!(cluster.find_leader(), None);
}

#[test]
fn recover_when_leader_is_only_verified_voter() {
    let mut cluster = restart_second_holder(Fault::Reboot);
    cluster.restart_node(C, Fault::Reboot);
    assert!(!commit_command(&mut cluster, A, "y", &[A, B, C]));
    assert_recovery(&mut cluster, &[A, B, C]);
}

/// C has every vote of term 2, but A voted before, and B after, the two of them committed in term 3.
#[test]
fn ignore_unanimous_election_with_outdated_vote() {
    let mut cluster = Cluster::create(3, 3);
    cluster.start_campaign(C);
    let delayed_messages = deliver_and_delay(&mut cluster, |envelope| {
        let is_vote = matches!(envelope.message.body, RaftBody::VoteResponse { phase: VotePhase::Vote, .. });
        is_vote || (is_vote_request(envelope) && envelope.destination == B)
    });
    assert!(run_election(&mut cluster, A, &[A, B]));
    assert!(commit_command(&mut cluster, A, "x", &[A, B]));
    cluster.restart_node(B, SILENT_ROLLBACK);
    for envelope in delayed_messages {
        cluster.deliver_message(envelope);
        cluster.deliver_within(&[B, C]);
    }
    assert!(cluster.get_replica(C).is_leader());
    assert_eq!(cluster.history.get_violation(), None);
    assert!(!cluster.get_replica(B).is_verified());
    assert_recovery(&mut cluster, &[A, B, C]);
    assert_eq!(list_commands(&cluster, C), ["x", "recovery"]);
}
