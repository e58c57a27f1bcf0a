//! Elections and leadership transfer.

use tailwater_model_check::cluster::{Cluster, Fault};
use tailwater_types::{LogIndex, Term};

use crate::support::*;

#[test]
fn elect_single_voter_only_after_sync() {
    let mut cluster = Cluster::create(1, 1);
    cluster.syncs_immediately = false;
    assert!(!run_election(&mut cluster, A, &[A]));
    cluster.sync_node(A);
    cluster.deliver_all();
    assert!(cluster.get_replica(A).is_leader());
    assert_eq!(cluster.get_replica(A).get_commit_index(), LogIndex::ZERO);
    cluster.sync_node(A);
    assert!(cluster.get_replica(A).is_established_leader());
}

#[test]
fn require_majority_for_election() {
    let mut cluster = Cluster::create(5, 5);
    assert!(!run_election(&mut cluster, A, &[A, B]));
    assert_eq!(cluster.get_replica(A).get_term(), Term(1), "a failed pre-vote keeps the term");
    assert!(run_election(&mut cluster, A, &[A, B, C]));
}

#[test]
fn refuse_pre_vote_while_leader_is_alive() {
    let mut cluster = create_cluster(3, 3);
    cluster.start_campaign(C);
    for envelope in std::mem::take(&mut cluster.network) {
        cluster.call_replica(envelope.destination, |replica, environment| {
            environment.is_leader_alive = true;
            replica.receive_message(envelope.source, envelope.message, environment);
        });
    }
    cluster.deliver_all();
    assert_eq!(cluster.find_leader(), Some(A));
    assert_eq!(cluster.get_replica(C).get_term(), Term(2));
}

#[test]
fn refuse_candidate_with_older_log() {
    let mut cluster = create_cluster(3, 3);
    assert!(commit_command(&mut cluster, A, "x", &[A, B]));
    assert!(!run_election(&mut cluster, C, &[B, C]));
    assert!(run_election(&mut cluster, B, &[B, C]));
    assert_eq!(list_commands(&cluster, C), ["x"]);
}

#[test]
fn grant_one_vote_per_term_across_crash() {
    let mut cluster = Cluster::create(3, 3);
    cluster.start_campaign(A);
    cluster.start_campaign(C);
    let requests = deliver_and_delay(&mut cluster, is_vote_request);
    for request in requests.into_iter().filter(|request| request.destination == B) {
        cluster.deliver_message(request);
        cluster.restart_node(B, Fault::Crash);
    }
    cluster.deliver_matching(|envelope| !is_append(envelope));
    assert!(cluster.get_replica(A).is_leader());
    assert!(!cluster.get_replica(C).is_leader());
}

#[test]
fn resign_without_active_quorum() {
    let mut cluster = create_cluster(3, 3);
    for (nodes, is_leader_expected) in [(&[A, B, C][..], true), (&[A, B], true), (&[A], false)] {
        exchange_heartbeat(&mut cluster, A, nodes);
        cluster.call_replica(A, |replica, environment| replica.check_quorum(environment));
        assert_eq!(cluster.get_replica(A).is_leader(), is_leader_expected, "reachable nodes {nodes:?}");
    }
    cluster.deliver_all();
    assert_eq!(cluster.get_replica(B).get_leader(), None);
}

#[test]
fn transfer_leadership_after_target_catches_up() {
    let mut cluster = create_cluster(3, 3);
    assert!(commit_command(&mut cluster, A, "x", &[A, B]));
    cluster.call_replica(A, |replica, _| replica.set_transfer_target(Some(C)));
    cluster.deliver_all();
    assert_eq!(cluster.find_leader(), Some(A));
    assert_eq!(cluster.propose_command(A, "refused"), None);
    exchange_heartbeat(&mut cluster, A, &[A, B, C]);
    assert_eq!(cluster.find_leader(), Some(C));
    assert_eq!(list_commands(&cluster, C), ["x"]);
}

#[test]
fn accept_proposals_after_cancelled_transfer() {
    let mut cluster = create_cluster(3, 3);
    cluster.call_replica(A, |replica, _| replica.set_transfer_target(Some(C)));
    cluster.deliver_within(&[A, B]);
    cluster.call_replica(A, |replica, _| replica.set_transfer_target(None));
    assert!(commit_command(&mut cluster, A, "x", &[A, B]));
}
