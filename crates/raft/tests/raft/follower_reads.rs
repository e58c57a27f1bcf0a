//! Read indexes for followers, and commit notices.

use tailwater_model_check::cluster::{Cluster, Envelope};
use tailwater_types::{FollowerDemand, LogIndex, NodeId, RaftBody};

use crate::support::*;

fn request_read_index(cluster: &mut Cluster, id: NodeId, notice_index: LogIndex) -> u64 {
    let demand = FollowerDemand { notice_index, has_subscribers: false };
    cluster
        .call_replica(id, |replica, environment| replica.request_read_index(demand, environment))
        .flatten()
        .expect("the follower knows its leader")
}

fn is_notice(envelope: &Envelope) -> bool {
    matches!(envelope.message.body, RaftBody::CommitNotice { .. })
}

#[test]
fn answer_verified_follower_in_one_round_trip() {
    let mut cluster = create_cluster(3, 3);
    let index = cluster.propose_command(A, "x").unwrap();
    cluster.deliver_all();
    assert!(cluster.get_replica(B).get_commit_index() < index);
    let number = request_read_index(&mut cluster, B, LogIndex::ZERO);
    assert_eq!(deliver_and_delay(&mut cluster, is_append), []);
    assert_eq!(cluster.get_replica(B).find_read_index(number), Some(index));
    assert_eq!(cluster.get_replica(B).get_commit_index(), index);
    assert_eq!(cluster.get_replica(B).find_read_index(number + 1), None);
}

#[test]
fn give_no_read_index_without_quorum() {
    let mut cluster = create_cluster(5, 5);
    let number = request_read_index(&mut cluster, B, LogIndex::ZERO);
    cluster.deliver_within(&[A, B]);
    assert_eq!(cluster.get_replica(B).find_read_index(number), None);
    exchange_heartbeat(&mut cluster, A, &[A, C]);
    assert_eq!(cluster.get_replica(B).find_read_index(number), None, "the response was dropped");
    let number = request_read_index(&mut cluster, B, LogIndex::ZERO);
    cluster.deliver_within(&[A, B, C]);
    assert!(cluster.get_replica(B).find_read_index(number).is_some());
}

#[test]
fn answer_first_request_while_later_ones_arrive() {
    let mut cluster = create_cluster(5, 5);
    let first_number = request_read_index(&mut cluster, B, LogIndex::ZERO);
    let first_round = deliver_and_delay(&mut cluster, is_append);
    for _ in 0..3 {
        request_read_index(&mut cluster, B, LogIndex::ZERO);
        deliver_and_delay(&mut cluster, is_append);
    }
    cluster.network.extend(first_round);
    cluster.deliver_all();
    assert!(cluster.get_replica(B).find_read_index(first_number).is_some());
    assert_eq!(cluster.get_replica(B).find_read_index(first_number + 1), None);
}

#[test]
fn announce_commits_only_through_notice_index() {
    let mut cluster = create_cluster(3, 3);
    let notice_index = cluster.get_replica(A).get_commit_index() + 2;
    request_read_index(&mut cluster, B, notice_index);
    cluster.deliver_all();
    for _ in 0..3 {
        let index = cluster.propose_command(A, "x").unwrap();
        let notices = deliver_and_delay(&mut cluster, is_notice);
        let destinations: Vec<_> = notices.iter().map(|notice| notice.destination).collect();
        assert_eq!(destinations, if index <= notice_index { &[B][..] } else { &[] });
        cluster.network.extend(notices);
        cluster.deliver_all();
        assert_eq!(cluster.get_replica(B).get_commit_index(), index.min(notice_index));
    }
}

#[test]
fn ignore_notice_of_entry_that_log_lacks() {
    let mut cluster = create_cluster(3, 3);
    request_read_index(&mut cluster, B, LogIndex(100));
    cluster.deliver_all();
    let index = cluster.propose_command(A, "x").unwrap();
    cluster.deliver_matching(|envelope| !(is_append(envelope) && envelope.destination == B));
    assert_eq!(cluster.get_replica(A).get_commit_index(), index);
    assert_eq!(cluster.get_replica(B).get_commit_index(), index - 1);
}
