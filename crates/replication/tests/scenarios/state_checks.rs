//! Replicas whose apply differs, because one of them closes the stream `faulty` when it creates it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tailwater_replication::{FetchedSnapshot, ForcedEpoch, GroupStatus, Job, NodeCondition};
use tailwater_streams::Command;
use tailwater_types::*;

use crate::cluster::{GROUP, NODES, Packet, TestCluster, build_append, build_name, build_read};

const FAULTY_NAME: &str = "faulty";
const STATE_CHECK_INTERVAL: Duration = Duration::from_secs(3);

/// `faulty_nodes` have the fault, and run `faulty_binary_id` instead of binary zero.
pub fn create_cluster(faulty_nodes: &[u32], faulty_binary_id: u32) -> TestCluster {
    TestCluster::create_with(&NODES, |config| {
        config.state_check_interval = STATE_CHECK_INTERVAL;
        if faulty_nodes.contains(&config.node_id.0) {
            (config.faulty_stream_name, config.binary_id) = (Some(FAULTY_NAME), faulty_binary_id);
        }
    })
}

pub fn create_faulty_stream(cluster: &mut TestCluster) {
    let (content_type, expiry, data) = ("text/plain".into(), Expiry::Retention, Bytes::new());
    let operation =
        Operation::Create(Create { content_type, expiry, data, close: None, writer_timeout_seconds: None });
    let command = StreamCommand { name: build_name(FAULTY_NAME), session: None, condition: None, operation };
    let reply = cluster.call_node(1, Request::Write(command));
    assert!(matches!(reply, Reply::Applied { outcome: Outcome::Created(_), .. }), "{reply:?}");
}

fn create_diverged_cluster(faulty_node: u32, faulty_binary_id: u32) -> TestCluster {
    let mut cluster = create_cluster(&[faulty_node], faulty_binary_id);
    create_faulty_stream(&mut cluster);
    cluster.wait_until(|cluster| list_diverged_nodes(cluster) == [faulty_node]);
    cluster
}

fn list_diverged_nodes(cluster: &TestCluster) -> Vec<u32> {
    NODES.into_iter().filter(|&id| cluster[id].get_status().is_diverged).collect()
}

fn find_state_check(packet: &Packet) -> Option<StateCheckMessage> {
    match packet.message {
        Message::Raft { message: RaftMessage { body: RaftBody::StateCheck(message), .. }, .. } => {
            Some(message)
        }
        _ => None,
    }
}

fn has_rebuild_job(cluster: &TestCluster, id: u32) -> bool {
    cluster[id]
        .jobs
        .iter()
        .any(|job| matches!(job, Job::FetchSnapshot { divergence_index: Some(_), accepts_delta: false, .. }))
}

fn offer_snapshot(cluster: &mut TestCluster, id: u32, raft_state: &[u8]) -> bool {
    cluster[id].jobs.clear();
    cluster[id]
        .shard
        .complete_snapshot_fetch(GROUP, Some(FetchedSnapshot { raft_state, header: None, is_delta: false }))
}

#[test]
fn compare_during_appends_and_send_nothing_while_idle() {
    let mut cluster = create_cluster(&[], 0);
    // Without a retention, a leader keeps logging its service time.
    let condition = NodeCondition { retention_ms: 86_400_000, ..NodeCondition::default() };
    NODES.into_iter().for_each(|id| cluster[id].shard.set_condition(condition));
    for sequence in 0..450 {
        cluster.append_bytes(1, sequence, 10);
        cluster.advance_time(STATE_CHECK_INTERVAL / 150);
    }
    let stats = cluster[1].shard.get_stats();
    assert!(
        (4..=6).contains(&stats.compared_checksum_count) && stats.checksum_mismatch_count == 0,
        "{stats:?}"
    );
    cluster.advance_time(7 * STATE_CHECK_INTERVAL);
    let message_count = Rc::new(Cell::new(0));
    let counter = message_count.clone();
    cluster.drop_packets(move |packet| {
        find_state_check(packet).inspect(|_| counter.set(counter.get() + 1)).is_some()
    });
    cluster.advance_time(20 * STATE_CHECK_INTERVAL);
    assert_eq!(message_count.get(), 0);
}

/// Seals segment 0 through node 1, at the version from which an upload needs a comparison.
fn seal_first_segment(cluster: &mut TestCluster) {
    let term = cluster[1].shard.iter_led_groups().next().unwrap().term;
    for command in
        [Command::ActivateVersion(ClusterVersion::RELEASE_0_4), Command::Seal { segment_id: SegmentId(0) }]
    {
        cluster[1].shard.propose_command(GROUP, term, command, 0);
    }
    cluster
        .wait_until(|cluster| cluster[1].shard.iter_led_groups().any(|led| led.status.open_segment.0 == 1));
}

fn may_upload(cluster: &TestCluster, id: u32) -> bool {
    (cluster[id].shard.iter_led_groups())
        .any(|led| led.status.first_uncommitted_segment < led.first_unverified_segment)
}

#[test]
fn allow_an_upload_soon_after_the_seal_with_one_follower_down() {
    let mut cluster =
        TestCluster::create_with(&NODES, |config| config.state_check_interval = Duration::MAX / 100);
    cluster.isolate_node(3);
    seal_first_segment(&mut cluster);
    assert!(cluster.wait_until(|cluster| may_upload(cluster, 1)) < Duration::from_secs(1));
}

#[test]
fn allow_an_upload_without_waiting_for_the_periodic_heartbeat() {
    for phase_ms in [0, 100, 200, 300, 400] {
        let mut cluster = create_cluster(&[], 0);
        cluster.advance_time(Duration::from_millis(phase_ms));
        seal_first_segment(&mut cluster);
        let delay = cluster.wait_until(|cluster| may_upload(cluster, 1));
        assert!(delay <= Duration::from_millis(60), "the comparison took {delay:?} at phase {phase_ms} ms");
    }
}

#[test]
fn allow_an_upload_if_reports_lag_by_more_than_the_interval() {
    let mut cluster = create_cluster(&[], 0);
    let now = Rc::new(Cell::new(cluster.now));
    let clock = now.clone();
    cluster.delay_packets(move |packet| {
        matches!(find_state_check(packet), Some(StateCheckMessage::Report { .. }))
            && clock.get() < packet.sent_at + STATE_CHECK_INTERVAL * 3 / 2
    });
    seal_first_segment(&mut cluster);
    for sequence in 0..150 {
        cluster.append_bytes(1, sequence, 10);
        cluster.advance_time(STATE_CHECK_INTERVAL / 30);
        now.set(cluster.now);
    }
    assert!(may_upload(&cluster, 1), "no comparison has finished");
}

#[test]
fn allow_no_upload_of_a_leader_that_matches_no_majority() {
    let mut cluster = create_cluster(&[1], 0);
    cluster.isolate_node(3);
    create_faulty_stream(&mut cluster);
    seal_first_segment(&mut cluster);
    cluster.advance_time(3 * STATE_CHECK_INTERVAL);
    assert!(cluster[1].shard.get_stats().checksum_mismatch_count > 0 && !may_upload(&cluster, 1));
    cluster.heal_network();
    cluster.wait_until(|cluster| {
        assert!(!may_upload(cluster, 1));
        may_upload(cluster, 2) || may_upload(cluster, 3)
    });
}

#[test]
fn replace_a_diverged_leader_and_end_its_subscriptions() {
    let mut cluster = create_cluster(&[1], 1);
    create_faulty_stream(&mut cluster);
    cluster.read_stream(1, true);
    cluster.wait_until(|cluster| list_diverged_nodes(cluster) == [1]);
    assert!(
        cluster.router_inbox.iter().any(|packet| matches!(packet.message, Message::SubscriptionsLost { .. }))
    );
    let leader = cluster.wait_for_leader(&[2, 3]);
    let reply = cluster.call_node(leader, build_read(FAULTY_NAME, false));
    assert!(matches!(&reply, Reply::Read(Ok(page)) if page.info.close_reason.is_none()), "{reply:?}");
}

#[test]
fn repeat_the_comparison_until_a_diverged_follower_has_heard_the_result() {
    let mut cluster = create_cluster(&[3], 0);
    cluster
        .drop_packets(|packet| matches!(find_state_check(packet), Some(StateCheckMessage::Diverged { .. })));
    create_faulty_stream(&mut cluster);
    cluster.wait_until(|cluster| cluster[1].shard.get_stats().checksum_mismatch_count > 0);
    assert_eq!(list_diverged_nodes(&cluster), []);
    cluster.heal_network();
    cluster.wait_until(|cluster| list_diverged_nodes(cluster) == [3]);
}

/// Only the diverged replica has the last entry, so only it can win the election.
#[test]
fn pass_the_log_of_a_diverged_replica_on_without_answering() {
    let mut cluster = create_diverged_cluster(3, 1);
    cluster.isolate_node(2);
    cluster.append_bytes(1, 0, 10);
    cluster.drop_packets(|packet| {
        [packet.source, packet.destination].contains(&1)
            || matches!(
                packet.message,
                Message::Raft { message: RaftMessage { body: RaftBody::Campaign, .. }, .. }
            )
    });
    cluster.wait_until(|cluster| cluster[3].get_status().leader == Some(NodeId(3)));
    for _ in 0..20 {
        for request in [build_read("stream", false), build_append(1, 10)] {
            let reply = cluster.call_node(3, request);
            assert!(matches!(reply, Reply::NotLeader { .. }), "{reply:?}");
        }
        assert_eq!((cluster.find_leader(&[3]), cluster[3].shard.iter_led_groups().count()), (None, 0));
        cluster.advance_time(Duration::from_millis(100));
    }
    cluster.isolate_node(1);
    cluster.wait_for_leader(&[2]);
    cluster.append_bytes(2, 1, 10);
    assert_eq!(cluster.read_stream(2, false).data.len(), 20);
}

#[test]
fn stop_no_replica_without_a_matching_majority() {
    let mut cluster = create_cluster(&[2], 0);
    cluster.isolate_node(3);
    create_faulty_stream(&mut cluster);
    cluster.advance_time(8 * STATE_CHECK_INTERVAL);
    assert!(cluster[1].get_status().has_state_conflict);
    assert_eq!(list_diverged_nodes(&cluster), []);
    cluster.heal_network();
    cluster.wait_until(|cluster| list_diverged_nodes(cluster) == [2]);
    assert!(!cluster[1].get_status().has_state_conflict);
}

#[test]
fn keep_the_outvoted_state_while_two_replicas_of_another_binary_share_a_fault() {
    let mut cluster = create_cluster(&[1, 2], 1);
    create_faulty_stream(&mut cluster);
    cluster.wait_until(|cluster| list_diverged_nodes(cluster) == [3]);
    cluster[3].run_checkpoint();
    cluster.advance_time(STATE_CHECK_INTERVAL);
    assert!(!has_rebuild_job(&cluster, 3));
    let raft_state = cluster[1].run_checkpoint();
    assert!(!offer_snapshot(&mut cluster, 3, &raft_state));
}

#[test]
fn rebuild_only_after_a_checkpoint_and_while_all_voters_are_up() {
    let mut cluster = create_diverged_cluster(3, 0);
    cluster.advance_time(STATE_CHECK_INTERVAL);
    assert!(!has_rebuild_job(&cluster, 3));
    cluster.isolate_node(2);
    cluster.advance_time(Duration::from_secs(1));
    cluster[3].run_checkpoint();
    cluster.advance_time(STATE_CHECK_INTERVAL);
    assert!(!has_rebuild_job(&cluster, 3));
    cluster.heal_network();
    cluster.wait_until(|cluster| has_rebuild_job(cluster, 3));
    let (previous_status, raft_state) = (cluster[3].get_status(), cluster[1].run_checkpoint());
    assert!(offer_snapshot(&mut cluster, 3, &raft_state));
    let status = cluster[3].get_status();
    assert_eq!(
        status,
        GroupStatus { is_diverged: false, cluster_version: status.cluster_version, ..previous_status }
    );
}

#[test]
fn refuse_the_snapshot_of_a_diverged_replica() {
    let mut cluster = create_diverged_cluster(3, 1);
    cluster.isolate_node(2);
    cluster.append_bytes(1, 0, 10);
    cluster.advance_time(Duration::from_secs(1));
    let [diverged_state, intact_state] = [3, 1].map(|id| cluster[id].run_checkpoint());
    assert!(!offer_snapshot(&mut cluster, 2, &diverged_state));
    assert!(offer_snapshot(&mut cluster, 2, &intact_state));
}

#[test]
fn answer_again_as_the_survivor_of_a_forced_recovery() {
    let mut cluster = create_diverged_cluster(3, 0);
    cluster.isolate_node(3);
    cluster[3].shard.force_recovery(GROUP, ForcedEpoch { epoch: 1, ..ForcedEpoch::default() });
    cluster.wait_for_leader(&[3]);
    cluster.read_stream(3, false);
}

/// Expected to fail. See `journal/state-checksums.md`.
#[test]
#[should_panic(expected = "the diverged leader answers wrongly")]
fn answer_no_read_from_diverged_state_before_the_comparison() {
    let mut cluster = create_cluster(&[1], 1);
    create_faulty_stream(&mut cluster);
    let reply = cluster.call_node(1, build_read(FAULTY_NAME, false));
    assert!(
        !matches!(&reply, Reply::Read(Ok(page)) if page.info.close_reason.is_some()),
        "the diverged leader answers wrongly"
    );
}
