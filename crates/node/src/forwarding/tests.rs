//! Nine nodes in three rows. Nodes 1 and 5 share no row and no column.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;

use tailwater_types::{DelayProbe, DelayProbeAnswer, GroupId};

use super::*;
use crate::forwarding_grid::Grid;
use crate::forwarding_grid::tests::build_map;

const SOURCE: NodeId = NodeId(1);
const DESTINATION: NodeId = NodeId(5);

#[derive(Default)]
struct Hops {
    messages: VecDeque<(NodeId, Message)>,
    unreachable_nodes: Vec<NodeId>,
}

impl Outbox for Hops {
    fn send(&mut self, destination: NodeId, message: Message) {
        self.messages.push_back((destination, message));
    }
}

impl HopSender for Hops {
    fn is_reachable(&self, node: NodeId) -> bool {
        !self.unreachable_nodes.contains(&node)
    }
}

struct Cluster(BTreeMap<NodeId, (Forwarding, Hops)>);

impl Cluster {
    fn new() -> Self {
        let map = build_map(9, 3);
        let create_node = |&node: &NodeId| {
            let topology = Topology { grid: Grid::build(&map, node, 0).map(Arc::new), ..Topology::default() };
            (node, (Forwarding::new(node, RunId(1), 0, &Mailboxes::new(1), topology), Hops::default()))
        };
        Self(map.members.keys().map(create_node).collect())
    }

    fn get_node(&mut self, node: NodeId) -> &mut (Forwarding, Hops) {
        self.0.get_mut(&node).unwrap()
    }

    /// Sends a message that names `number`, and returns the node that gets it first.
    fn send_number(&mut self, number: u32) -> NodeId {
        let (forwarding, hops) = self.get_node(SOURCE);
        forwarding.send_message(DESTINATION, Message::SubscriptionsLost { group: GroupId(number) }, hops);
        let next_hop = forwarding.get_next_hop(DESTINATION);
        self.deliver_messages(SOURCE);
        next_hop
    }

    fn deliver_messages(&mut self, sender: NodeId) {
        while let Some((receiver, message)) = self.get_node(sender).1.messages.pop_front() {
            let (forwarding, hops) = self.get_node(receiver);
            match message {
                Message::Forwarded(message) => forwarding.receive_message(sender, message, hops),
                message => forwarding.dispatcher.dispatch_message(sender, message, 0),
            }
        }
    }

    fn reset_link(&mut self, node: NodeId, peer: NodeId) {
        let (forwarding, hops) = self.get_node(node);
        forwarding.handle_link_reset(peer, hops);
    }

    fn advance_source_clock(&mut self, unready_nodes: &[NodeId]) {
        let (forwarding, hops) = self.get_node(SOURCE);
        let unready_nodes = Arc::new(unready_nodes.iter().copied().collect());
        let topology = Topology { unready_nodes, ..forwarding.topology.clone() };
        forwarding.handle_tick(forwarding.now + AVOIDANCE_DURATION, topology, hops);
    }

    /// Returns the numbers that have arrived at one end from the other. A link reset is `None`.
    fn take_events(&mut self, node: NodeId) -> Vec<Option<u32>> {
        let (forwarding, mut events) = (&mut self.get_node(node).0, Vec::new());
        forwarding.flush_batches();
        forwarding.mailboxes.take_events(0, &mut events, Waker::noop());
        let peer = if node == SOURCE { DESTINATION } else { SOURCE };
        let convert_event = |event| match event {
            Event::Message(sender, Message::SubscriptionsLost { group }) if sender == peer => Some(group.0),
            Event::LinkReset(sender) if sender == peer => None,
            _ => panic!("unexpected event"),
        };
        events.into_iter().map(convert_event).collect()
    }
}

#[test]
fn report_loss_on_second_hop_to_both_ends() {
    let mut cluster = Cluster::new();
    let forwarder = cluster.send_number(1);
    cluster.deliver_messages(forwarder);
    assert_eq!([SOURCE, DESTINATION].map(|node| cluster.take_events(node)), [vec![], vec![Some(1)]]);

    cluster.send_number(2);
    cluster.get_node(forwarder).1.messages.clear();
    cluster.reset_link(forwarder, DESTINATION);
    cluster.reset_link(DESTINATION, forwarder);
    cluster.deliver_messages(forwarder);
    assert_eq!([SOURCE, DESTINATION].map(|node| cluster.take_events(node)), [[None], [None]]);
    assert_eq!(cluster.send_number(3), forwarder);
    cluster.deliver_messages(forwarder);
    assert_eq!(cluster.take_events(DESTINATION), [None, Some(3)]);
}

#[test]
fn use_other_forwarder_then_direct_link_and_drop_late_messages() {
    let mut cluster = Cluster::new();
    let first_forwarder = cluster.send_number(1);
    cluster.get_node(SOURCE).1.unreachable_nodes.push(first_forwarder);
    cluster.advance_source_clock(&[]);
    let second_forwarder = cluster.send_number(2);
    cluster.deliver_messages(second_forwarder);
    cluster.deliver_messages(first_forwarder);
    assert_eq!(cluster.take_events(DESTINATION), [None, Some(2)]);

    cluster.reset_link(SOURCE, second_forwarder);
    assert_eq!(cluster.send_number(3), DESTINATION);
    assert_eq!(cluster.take_events(DESTINATION), [None, Some(3)]);
    for _ in 0..MIN_DIRECT_DURATION.as_secs() {
        cluster.advance_source_clock(&[]);
        assert_eq!(cluster.send_number(3), DESTINATION);
    }
    cluster.advance_source_clock(&[]);
    assert_eq!(cluster.send_number(4), second_forwarder);
    assert_eq!(cluster.take_events(SOURCE), [None; 3]);
}

#[test]
fn leave_unready_forwarder_only_for_a_ready_one() {
    let mut cluster = Cluster::new();
    let first_forwarder = cluster.send_number(1);
    cluster.advance_source_clock(&[first_forwarder]);
    let second_forwarder = cluster.send_number(2);
    assert!(![first_forwarder, DESTINATION].contains(&second_forwarder));
    for unready_nodes in [&[first_forwarder, second_forwarder][..], &[]] {
        cluster.advance_source_clock(unready_nodes);
        assert_eq!(cluster.send_number(3), second_forwarder);
    }
}

pub(crate) fn build_delay_probe_answer() -> Message {
    let probe = DelayProbe { run_id: RunId(1), worker: 0, time_ms: 1 };
    let run_id = Some(RunId(2));
    Message::DelayProbeAnswer(DelayProbeAnswer {
        probe,
        worker: 0,
        worker_count: 1,
        unnamed_wait_ms: 0,
        run_id,
    })
}

#[test]
fn send_no_answer_to_a_delay_probe_ahead_of_the_repeated_reports_on_a_new_route() {
    let mut cluster = Cluster::new();
    let is_answer_sent = |cluster: &mut Cluster, elapsed| {
        let (forwarding, hops) = cluster.get_node(SOURCE);
        forwarding.handle_tick(forwarding.now + elapsed, forwarding.topology.clone(), hops);
        forwarding.send_message(DESTINATION, build_delay_probe_answer(), hops);
        hops.messages.drain(..).any(|(_, message)| is_delay_probe_answer(&message))
    };
    assert!(is_answer_sent(&mut cluster, Duration::ZERO));
    // The second failure makes the route direct.
    for _ in 0..2 {
        let forwarder = cluster.send_number(1);
        cluster.get_node(SOURCE).1.unreachable_nodes.push(forwarder);
        assert!(!is_answer_sent(&mut cluster, Duration::ZERO));
        assert!(!is_answer_sent(&mut cluster, ANSWER_SUPPRESSION_DURATION / 2));
        assert!(is_answer_sent(&mut cluster, ANSWER_SUPPRESSION_DURATION / 2));
    }
}
