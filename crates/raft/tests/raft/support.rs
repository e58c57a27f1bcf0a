//! Steps and assertions that the scenarios share.

use tailwater_model_check::cluster::{Cluster, Envelope, Fault};
use tailwater_types::{NodeId, Payload, RaftBody, VotePhase};

pub const A: NodeId = NodeId(0);
pub const B: NodeId = NodeId(1);
pub const C: NodeId = NodeId(2);
pub const D: NodeId = NodeId(3);
pub const E: NodeId = NodeId(4);

pub const SILENT_ROLLBACK: Fault = Fault::Rollback { is_detected: false };

/// Returns a cluster whose voters follow A.
pub fn create_cluster(voter_count: u32, node_count: u32) -> Cluster {
    let mut cluster = Cluster::create(voter_count, node_count);
    cluster.start_campaign(A);
    cluster.deliver_all();
    assert!(cluster.get_replica(A).is_established_leader());
    cluster
}

/// Lets `candidate` campaign among `nodes`, and returns whether it leads.
pub fn run_election(cluster: &mut Cluster, candidate: NodeId, nodes: &[NodeId]) -> bool {
    cluster.start_campaign(candidate);
    cluster.deliver_within(nodes);
    cluster.get_replica(candidate).is_leader()
}

/// Proposes `command` on `leader`, replicates among `nodes`, and returns whether it is committed.
pub fn commit_command(
    cluster: &mut Cluster,
    leader: NodeId,
    command: &'static str,
    nodes: &[NodeId],
) -> bool {
    let index = cluster.propose_command(leader, command).expect("the leader accepts proposals");
    cluster.deliver_within(nodes);
    exchange_heartbeat(cluster, leader, nodes);
    cluster.get_replica(leader).get_commit_index() >= index
}

pub fn exchange_heartbeat(cluster: &mut Cluster, leader: NodeId, nodes: &[NodeId]) {
    cluster.send_heartbeat(leader);
    cluster.deliver_within(nodes);
}

/// Delivers all messages except those that `is_delayed` selects, and returns those.
pub fn deliver_and_delay(cluster: &mut Cluster, is_delayed: impl Fn(&Envelope) -> bool) -> Vec<Envelope> {
    let mut delayed_messages = Vec::new();
    cluster.deliver_matching(|envelope| {
        delayed_messages.extend(is_delayed(envelope).then(|| envelope.clone()));
        !is_delayed(envelope)
    });
    delayed_messages
}

pub fn is_append(envelope: &Envelope) -> bool {
    matches!(envelope.message.body, RaftBody::Append { .. })
}

pub fn is_vote_request(envelope: &Envelope) -> bool {
    matches!(envelope.message.body, RaftBody::VoteRequest { phase: VotePhase::Vote, .. })
}

pub fn lose_power(cluster: &mut Cluster) {
    cluster.list_nodes().for_each(|id| cluster.restart_node(id, Fault::Reboot));
}

/// Returns the commands in a node's retained log.
pub fn list_commands(cluster: &Cluster, id: NodeId) -> Vec<&str> {
    let log = cluster.get_replica(id).get_log();
    let commands = log.iter_from(log.get_base().index + 1).filter_map(|entry| match &entry.payload {
        Payload::Command(command, _) => Some(std::str::from_utf8(command).unwrap()),
        _ => None,
    });
    commands.collect()
}

#[track_caller]
pub fn assert_recovery(cluster: &mut Cluster, voters: &[NodeId]) {
    let is_recovered = cluster.run_recovery(voters);
    assert_eq!(cluster.history.get_violation(), None);
    assert!(is_recovered, "the group did not recover to the voters {voters:?}");
}

/// Returns whether the other nodes' reports would refuse a start of `id` on its disk.
pub fn is_disk_forked(cluster: &Cluster, id: NodeId) -> bool {
    let peers = cluster.list_nodes().filter(|&peer| peer != id);
    let reports: Vec<_> = peers.filter_map(|peer| cluster.get_replica(peer).build_term_report()).collect();
    cluster.get_node(id).get_disk().is_forked_from(cluster.get_replica(id).get_commit_position(), &reports)
}
