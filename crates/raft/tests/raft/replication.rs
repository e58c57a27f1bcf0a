//! Replication, conflicts, reads and snapshots.

use tailwater_model_check::cluster::{Cluster, Fault};
use tailwater_types::{LogIndex, RaftBody, Term};

use crate::support::*;

#[test]
fn commit_only_after_quorum_has_synced() {
    let mut cluster = create_cluster(3, 3);
    cluster.syncs_immediately = false;
    let index = cluster.propose_command(A, "x").unwrap();
    cluster.deliver_all();
    cluster.sync_node(B);
    cluster.deliver_all();
    assert_eq!(cluster.get_replica(A).get_commit_index(), index - 1);
    cluster.sync_node(C);
    cluster.deliver_all();
    assert_eq!(cluster.get_replica(A).get_commit_index(), index, "the leader's own sync is not needed");
    cluster.restart_node(A, Fault::Crash);
    assert!(list_commands(&cluster, A).is_empty());
    assert_recovery(&mut cluster, &[A, B, C]);
    assert_eq!(list_commands(&cluster, A), ["x", "recovery"]);
}

#[test]
fn replace_conflicting_suffix_durably() {
    let mut cluster = create_cluster(3, 3);
    assert!(commit_command(&mut cluster, A, "kept", &[A, B, C]));
    for command in ["stale 1", "stale 2", "stale 3"] {
        assert!(!commit_command(&mut cluster, A, command, &[A]));
    }
    assert!(run_election(&mut cluster, B, &[B, C]));
    assert!(commit_command(&mut cluster, B, "new", &[A, B, C]));
    cluster.restart_node(A, Fault::Crash);
    assert_eq!(list_commands(&cluster, A), ["kept", "new"]);
}

#[test]
fn commit_earlier_term_only_through_current_term() {
    let mut cluster = create_cluster(3, 3);
    let commit_index = cluster.get_replica(A).get_commit_index();
    // An entry of this size travels in its own message.
    cluster.propose_command(A, vec![b'x'; 256 << 10]);
    cluster.network.clear();
    cluster.restart_node(A, Fault::Crash);
    cluster.start_campaign(A);
    let mut first_destinations = std::collections::BTreeSet::new();
    cluster.deliver_matching(|envelope| match &envelope.message.body {
        RaftBody::Append { entries, .. } if entries.iter().any(|entry| entry.term > Term(2)) => {
            // Only the first attempt is delivered. It is rejected, which starts the catch-up.
            first_destinations.insert(envelope.destination)
        }
        _ => true,
    });
    assert!(cluster.get_replica(A).iter_followers().all(|follower| follower.match_index == commit_index + 1));
    assert!(cluster.get_replica(A).get_commit_index() <= commit_index);
    assert_recovery(&mut cluster, &[A, B, C]);
}

#[test]
fn resume_after_losing_full_window() {
    let mut cluster = create_cluster(3, 3);
    for _ in 0..20_000 {
        cluster.propose_command(A, "x");
    }
    assert!(cluster.network.len() < 2 * 17_000, "{} appends are in flight", cluster.network.len());
    cluster.network.clear();
    exchange_heartbeat(&mut cluster, A, &[A, B, C]);
    assert_eq!(cluster.get_replica(A).get_commit_index(), LogIndex(20_002));
}

#[test]
fn confirm_read_only_with_later_round() {
    let mut cluster = create_cluster(3, 3);
    cluster.start_read(A);
    let earlier_responses = deliver_and_delay(&mut cluster, |envelope| envelope.destination == A);
    cluster.start_read(A);
    earlier_responses.into_iter().for_each(|response| cluster.deliver_message(response));
    assert!(cluster.get_node(A).has_pending_read());
    cluster.deliver_within(&[A, B]);
    assert!(!cluster.get_node(A).has_pending_read());
    assert!(cluster.get_replica(A).is_leader());
}

#[test]
fn refuse_read_on_deposed_leader() {
    let mut cluster = create_cluster(3, 3);
    assert!(run_election(&mut cluster, B, &[B, C]));
    assert!(commit_command(&mut cluster, B, "x", &[B, C]));
    cluster.start_read(A);
    assert!(cluster.get_node(A).has_pending_read());
    cluster.deliver_all();
    assert!(!cluster.get_replica(A).is_leader());
    assert_eq!(cluster.history.get_violation(), None);
}

#[test]
fn delay_read_until_first_commit_of_term() {
    let mut cluster = create_cluster(3, 3);
    let index = cluster.propose_command(A, "x").unwrap();
    cluster.deliver_all();
    cluster.start_campaign(B);
    cluster.deliver_matching(|envelope| !is_append(envelope));
    assert!(cluster.get_replica(B).get_commit_index() < index);
    let read = cluster.call_replica(B, |replica, _| replica.request_read()).flatten();
    assert_eq!(read, Some((2, index + 1)));
}

#[test]
fn catch_up_by_snapshot_after_compaction() {
    let mut cluster = create_cluster(3, 3);
    assert!(commit_command(&mut cluster, A, "compacted", &[A, B]));
    cluster.write_checkpoint(A, LogIndex::MAX);
    exchange_heartbeat(&mut cluster, A, &[A, C]);
    assert!(commit_command(&mut cluster, A, "x", &[A, C]));
    assert_eq!(cluster.get_replica(C).get_log().get_base(), cluster.get_replica(A).get_log().get_base());
    assert_eq!(list_commands(&cluster, C), ["x"]);
}

#[test]
fn keep_matching_suffix_after_snapshot() {
    let mut cluster = create_cluster(3, 3);
    cluster.propose_command(A, "in snapshot");
    cluster.propose_command(A, "after snapshot");
    cluster.deliver_all();
    let mut replica = cluster.get_replica(B).clone();
    let snapshot = cluster.get_replica(A).build_saved_state(LogIndex(3));
    assert!(replica.restore_snapshot(snapshot.clone()));
    assert_eq!(
        (replica.get_log().get_base().index, replica.get_log().get_last().index),
        (LogIndex(3), LogIndex(4))
    );
    assert!(!replica.restore_snapshot(snapshot), "a snapshot must advance the commit index");
}

/// B's entry at index 3 has a higher term than the entry that A commits there afterward.
#[test]
fn reject_deposed_leader_after_snapshot() {
    let mut cluster = Cluster::create(5, 5);
    assert!(run_election(&mut cluster, A, &[A, B, C, D, E]));
    assert!(!commit_command(&mut cluster, A, "x", &[A]));
    cluster.start_campaign(B);
    cluster.deliver_matching(|envelope| envelope.destination != A && !is_append(envelope));
    exchange_heartbeat(&mut cluster, A, &[A, C]);
    assert!(run_election(&mut cluster, A, &[A, C, D]));
    let snapshot = cluster.get_replica(A).build_saved_state(LogIndex(3));
    let mut replica = cluster.get_replica(E).clone();
    assert!(replica.restore_snapshot(snapshot));
    assert!(replica.get_term() > cluster.get_replica(B).get_term(), "B could extend a prefix that it lacks");
}
