//! Carries a worker's messages through a third node while its direct path to a node is cut.
//!
//! Raft survives a partial or one-way partition, but a gateway that cannot reach a healthy leader
//! would have no path to it. A worker therefore probes each path that it uses. If direct probes go
//! unanswered while a relayed one returns, all its messages take that relay until the path recovers.
//!
//! The transport's contract holds end to end: relayed messages are numbered, and a gap or a change
//! of path is reported as a link reset. Only the messages of a [`Body::Report`] have no number.

mod path;

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_types::{
    BorrowedAppend, Bytes, GroupId, Message, NodeId, Outbox, RunId, SequencePosition, WorkerIndex, codec,
    extensible,
};

use self::path::{Path, PathAction};
use crate::forwarding::{ANSWER_SUPPRESSION_DURATION, HopSender, is_delay_probe_answer};
use crate::local_node::LocalNode;
use crate::relay_payload::{Body, Envelope};
use crate::{AddressBook, Event, Mailboxes, MessageDispatcher, PeerSender, RelayedOrder};

/// A search for a relay begins with this many nodes, which follow this one in the order of IDs, active ones first. Otherwise
/// slow paths would open connections to the whole cluster. It continues with all active nodes, at its decreasing rate.
const MAX_CANDIDATE_COUNT: usize = 8;
/// In a larger cluster, the timers of all paths slow down in proportion. A node that stalls is probed
/// by every other node at once, and those probes must not keep it overloaded. With a grid, only its neighbors probe it.
const MAX_FULL_RATE_NODE_COUNT: usize = 100;

/// A [`PeerSender`] that routes around cut paths.
pub(crate) struct RelayingSender<S> {
    transport: S,
    node_id: NodeId,
    run_id: RunId,
    worker: WorkerIndex,
    addresses: AddressBook,
    mailboxes: Mailboxes,
    /// Delivers the relayed messages that arrive here.
    dispatcher: MessageDispatcher,
    paths: BTreeMap<NodeId, Path>,
    /// The next position from each worker that has relayed to this node.
    expected_positions: BTreeMap<(NodeId, WorkerIndex), SequencePosition>,
    session_count: u64,
    /// Rotates the candidates for a relay.
    search_count: usize,
    last_tick_at: Duration,
    /// The clock of the paths, as of the last tick. See [`MAX_FULL_RATE_NODE_COUNT`].
    now: Duration,
}

impl<S: PeerSender> RelayingSender<S> {
    pub fn new(transport: S, node: &LocalNode, worker: WorkerIndex) -> Self {
        Self {
            transport,
            node_id: node.config.node_id,
            run_id: node.environment.run_id,
            worker,
            addresses: node.addresses.clone(),
            mailboxes: node.workers.mailboxes.clone(),
            dispatcher: MessageDispatcher::new(node.workers.mailboxes.clone(), worker),
            paths: BTreeMap::new(),
            expected_positions: BTreeMap::new(),
            session_count: 0,
            search_count: 0,
            last_tick_at: Duration::ZERO,
            now: Duration::ZERO,
        }
    }

    /// Returns whether messages to `node` take a relay, so that a failure of the direct path loses none.
    pub fn is_relayed(&self, node: NodeId) -> bool {
        self.paths.get(&node).is_some_and(|path| path.session.is_some())
    }

    /// Iterates over the nodes for which [`Self::is_relayed`] holds.
    pub fn iter_relayed_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.paths.iter().filter(|(_, path)| path.session.is_some()).map(|(node, _)| *node)
    }

    /// Handles an [`Event::LinkBacklog`].
    pub fn record_backlog(&mut self, node: NodeId) {
        if let Some(path) = self.paths.get_mut(&node) {
            path.record_backlog(self.now);
        }
    }

    pub fn handle_tick(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.last_tick_at, now));
        let probing_node_count =
            if self.addresses.get_topology().grid.is_some() { 1 } else { self.addresses.count_nodes() };
        self.now += elapsed / probing_node_count.div_ceil(MAX_FULL_RATE_NODE_COUNT).max(1) as u32;
        let now = self.now;
        self.paths.retain(|_, path| !path.is_idle(now));
        let actions: Vec<_> =
            self.paths.iter_mut().filter_map(|(node, path)| Some((*node, path.take_action(now)?))).collect();
        for (node, action) in actions {
            match action {
                PathAction::Probe => self.probe_paths(node),
                PathAction::Start(relay) => self.change_path(node, Some(relay)),
                PathAction::End => self.change_path(node, None),
            }
        }
    }

    /// Handles a [`Message::Relay`] from `sender`.
    pub fn receive_payload(&mut self, sender: NodeId, worker: WorkerIndex, payload: &[u8]) {
        match extensible::decode(payload) {
            Ok(Envelope::Direct(body)) => self.receive_body(sender, None, worker, body),
            Ok(Envelope::Forwarded { source, body }) => self.receive_body(source, Some(sender), worker, body),
            Ok(Envelope::Forward { destination, body }) => {
                self.send_envelope(destination, worker, &Envelope::Forwarded { source: sender, body });
            }
            Err(error) => tracing::warn!(%sender, %error, "dropping an invalid relay message"),
        }
    }

    fn receive_body(&mut self, source: NodeId, relay: Option<NodeId>, worker: WorkerIndex, body: Body) {
        match body {
            Body::Probe => self.answer_probe(source, relay, worker),
            Body::Answer(relay) => match (self.paths.get_mut(&source), relay) {
                (Some(path), Some(relay)) => path.record_relayed_answer(relay, self.now),
                (Some(path), None) => path.record_direct_answer(self.now),
                (None, _) => {}
            },
            Body::Backlog => self.dispatcher.broadcast_backlog(source, false),
            Body::Data { position, message } => self.receive_data(source, worker, position, &message),
            Body::Report(message) => match codec::decode(&message) {
                Ok(decoded) => self.dispatcher.dispatch_message(source, decoded, message.len()),
                Err(error) => tracing::warn!(%source, %error, "dropping an invalid relayed report"),
            },
        }
    }

    /// A relay may work in one direction only, so a relayed probe is also answered over other paths.
    fn answer_probe(&mut self, source: NodeId, probed_relay: Option<NodeId>, worker: WorkerIndex) {
        self.send_body(source, None, worker, Body::Answer(probed_relay));
        let Some(probed_relay) = probed_relay else { return };
        let mut relays = match self.paths.get_mut(&source) {
            Some(Path { session: Some(session), .. }) => vec![session.relay],
            Some(path) if path.is_working(self.now) => {
                // Only a used path is probed, so an unused one would still count as working after a cut.
                if path.record_use(self.now) {
                    self.send_body(source, None, self.worker, Body::Probe);
                }
                Vec::new()
            }
            _ => self.choose_candidates(source),
        };
        relays.retain(|&relay| relay != probed_relay);
        for relay in relays.into_iter().chain([probed_relay]) {
            self.send_body(source, Some(relay), worker, Body::Answer(Some(probed_relay)));
        }
    }

    fn receive_data(
        &mut self,
        source: NodeId,
        worker: WorkerIndex,
        position: SequencePosition,
        message: &[u8],
    ) {
        // The first relayed message follows a change of path, and no session has this number.
        let unused_position = SequencePosition { session: 0, sequence: 0, ..position };
        let expected = self.expected_positions.entry((source, worker)).or_insert(unused_position);
        let Some(has_gap) = expected.advance_past(position) else { return };
        if has_gap {
            self.dispatcher.report_link_reset(source);
        }
        self.dispatcher.dispatch_encoded_message(source, message);
    }

    fn probe_paths(&mut self, node: NodeId) {
        self.send_body(node, None, self.worker, Body::Probe);
        let relays = match self.paths[&node].session {
            Some(session) => {
                self.send_data(node, Bytes::new());
                vec![session.relay]
            }
            None => self.choose_candidates(node),
        };
        relays.into_iter().for_each(|relay| self.send_body(node, Some(relay), self.worker, Body::Probe));
    }

    /// Returns one node with a working path and one other node, in rotation.
    fn choose_candidates(&mut self, destination: NodeId) -> Vec<NodeId> {
        self.search_count += 1;
        let is_working = |node: &NodeId| self.paths.get(node).is_some_and(|path| path.is_working(self.now));
        let mut nodes = self.addresses.list_nodes();
        nodes.retain(|node| ![self.node_id, destination].contains(node));
        if nodes.len() > MAX_CANDIDATE_COUNT {
            let first_index = nodes.partition_point(|&node| node < self.node_id);
            nodes.rotate_left(first_index);
            nodes.sort_by_cached_key(|&node| !self.addresses.is_active(node));
            let is_extended =
                self.paths.get(&destination).is_some_and(|path| path.is_search_overdue(self.now));
            let active_count = nodes.partition_point(|&node| self.addresses.is_active(node));
            nodes.truncate(MAX_CANDIDATE_COUNT.max(if is_extended { active_count } else { 0 }));
        }
        let (working_nodes, other_nodes): (Vec<_>, Vec<_>) = nodes.into_iter().partition(is_working);
        // A multiplicative hash keeps concurrent searches from each seeing only some of the candidates.
        let index = ((self.search_count as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
        let choose_node = |nodes: Vec<NodeId>| Some(nodes[index.checked_rem(nodes.len())?]);
        [working_nodes, other_nodes].into_iter().filter_map(choose_node).collect()
    }

    /// Messages on the previous path may be lost or late, so both ends get a link reset.
    fn change_path(&mut self, node: NodeId, relay: Option<NodeId>) {
        tracing::info!(peer = %node, relay = relay.map(|relay| relay.0), worker = self.worker, "changing the path to a peer");
        self.session_count += 1;
        let path = self.paths.get_mut(&node).expect("an action belongs to a path");
        path.answer_suppression_end = self.now + ANSWER_SUPPRESSION_DURATION;
        match relay {
            Some(relay) => {
                path.start_session(relay, self.session_count, self.now);
                self.send_data(node, Bytes::new());
            }
            None => {
                path.session = None;
                let position =
                    SequencePosition { run_id: self.run_id, session: self.session_count, sequence: 0 };
                self.send_body(node, None, self.worker, Body::Data { position, message: Bytes::new() });
            }
        }
        self.mailboxes.push_event(self.worker.into(), Event::LinkReset(node));
    }

    fn send_data(&mut self, destination: NodeId, message: Bytes) {
        let session = self.paths.get_mut(&destination).and_then(|path| path.session.as_mut());
        let session = session.expect("data is relayed only within a session");
        let position = SequencePosition {
            run_id: self.run_id,
            session: session.number,
            sequence: session.next_sequence,
        };
        session.next_sequence += 1;
        let relay = session.relay;
        self.send_body(destination, Some(relay), self.worker, Body::Data { position, message });
    }

    fn send_body(&mut self, destination: NodeId, relay: Option<NodeId>, worker: WorkerIndex, body: Body) {
        match relay {
            Some(relay) => self.send_envelope(relay, worker, &Envelope::Forward { destination, body }),
            None => self.send_envelope(destination, worker, &Envelope::Direct(body)),
        }
    }

    fn send_envelope(&mut self, destination: NodeId, worker: WorkerIndex, envelope: &Envelope) {
        let message = Message::Relay { worker, payload: codec::encode(envelope).into() };
        let (Envelope::Forward { body, .. } | Envelope::Forwarded { body, .. }) = envelope else {
            return self.transport.send(destination, message);
        };
        match body {
            Body::Data { .. } => self.transport.send_relayed(destination, message, RelayedOrder::Numbered),
            Body::Report(_) => self.transport.send_relayed(destination, message, RelayedOrder::Urgent),
            Body::Probe | Body::Answer(_) | Body::Backlog => self.transport.send(destination, message),
        }
    }
}

impl<S: PeerSender> RelayingSender<S> {
    /// Passes `content` to `send_directly`, or relays the result of `encode`.
    #[inline]
    fn send_on_path<T>(
        &mut self,
        destination: NodeId,
        content: T,
        encode: impl FnOnce(T) -> Vec<u8>,
        send_directly: impl FnOnce(&mut S, T),
    ) {
        let path = self.paths.entry(destination).or_default();
        let needs_probe = path.record_use(self.now);
        if path.session.is_some() {
            return self.send_data(destination, encode(content).into());
        }
        send_directly(&mut self.transport, content);
        if needs_probe {
            self.send_body(destination, None, self.worker, Body::Probe);
        }
    }
}

impl<S: PeerSender> Outbox for RelayingSender<S> {
    fn send(&mut self, destination: NodeId, message: Message) {
        if message.is_repeated_report()
            && let Some(path) = self.paths.get(&destination)
        {
            if self.now < path.answer_suppression_end && is_delay_probe_answer(&message) {
                return;
            }
            if let Some(session) = path.session {
                let body = Body::Report(codec::encode(&message).into());
                return self.send_body(destination, Some(session.relay), self.worker, body);
            }
        }
        let encode = |message| codec::encode(&message);
        self.send_on_path(destination, message, encode, |transport, message| {
            transport.send(destination, message)
        });
    }

    fn send_append(&mut self, destination: NodeId, group: GroupId, append: BorrowedAppend<'_>) {
        let encode = |append: BorrowedAppend<'_>| codec::encode(&append.into_encodable(group));
        self.send_on_path(destination, append, encode, |transport, append| {
            transport.send_append(destination, group, append)
        });
    }
}

impl<S: PeerSender> HopSender for RelayingSender<S> {
    fn is_reachable(&self, node: NodeId) -> bool {
        self.paths.get(&node).is_none_or(|path| path.session.is_some() || !path.is_suspect(self.now))
    }
}

impl<S: PeerSender> PeerSender for RelayingSender<S> {
    fn flush(&mut self) {
        self.dispatcher.flush_batches();
        self.transport.flush();
    }

    fn get_loss_rate(&self, node: NodeId) -> tailwater_types::LossRate {
        self.transport.get_loss_rate(node)
    }

    fn get_queued_bytes(&self, node: NodeId) -> usize {
        let session = self.paths.get(&node).and_then(|path| path.session);
        self.transport.get_queued_bytes(session.map_or(node, |session| session.relay))
    }
}

#[cfg(test)]
pub(crate) fn trace_layouts(tracer: &mut tailwater_layouts::LayoutTracer) {
    tracer.trace_type::<Envelope>("Message::Relay");
}

#[cfg(test)]
mod tests {
    use super::*;

    impl PeerSender for Vec<(NodeId, Message)> {
        fn flush(&mut self) {}
    }

    /// Returns node 1's sender in a cluster of four nodes.
    fn create_sender() -> RelayingSender<Vec<(NodeId, Message)>> {
        let (addresses, mailboxes) = (AddressBook::default(), Mailboxes::new(1));
        (1..=4).for_each(|id| addresses.set_address(NodeId(id), &format!("node-{id}")));
        RelayingSender {
            transport: Vec::new(),
            node_id: NodeId(1),
            run_id: RunId(1),
            worker: 0,
            addresses,
            dispatcher: MessageDispatcher::new(mailboxes.clone(), 0),
            mailboxes,
            paths: BTreeMap::new(),
            expected_positions: BTreeMap::new(),
            session_count: 0,
            search_count: 0,
            last_tick_at: Duration::ZERO,
            now: Duration::ZERO,
        }
    }

    /// Asserts that `report` and an earlier numbered message are both delivered if `report` arrives first.
    fn assert_overtaking(report: Message) {
        let (mut sender, mut receiver, relay) = (create_sender(), create_sender(), NodeId(3));
        let earlier_message = Message::SubscriptionsLost { group: GroupId(0) };
        sender.paths.entry(NodeId(2)).or_default().start_session(relay, 1, Duration::ZERO);
        sender.send(NodeId(2), earlier_message.clone());
        sender.send(NodeId(2), report.clone());
        for (_, message) in sender.transport.drain(..).rev() {
            let Message::Relay { payload, .. } = message else { panic!("{message:?} is not relayed") };
            let Ok(Envelope::Forward { body, .. }) = codec::decode(&payload) else {
                panic!("expected Forward")
            };
            receiver.receive_body(NodeId(1), Some(relay), 0, body);
        }
        receiver.flush();
        let mut events = Vec::new();
        receiver.mailboxes.take_events(0, &mut events, std::task::Waker::noop());
        let messages = events.into_iter().filter_map(|event| match event {
            Event::Message(_, message) => Some(message),
            _ => None,
        });
        assert!(messages.eq([report, earlier_message]));
    }

    #[test]
    fn deliver_report_of_delays_ahead_of_earlier_relayed_messages() {
        assert_overtaking(Message::DelayedRequests { group: GroupId(0), is_write: true, names: Vec::new() });
    }

    #[test]
    fn deliver_pings_and_pongs_ahead_of_earlier_relayed_messages() {
        assert_overtaking(Message::Ping { worker: 0 });
        assert_overtaking(Message::Pong { worker: 0, run_id: RunId(1) });
    }

    /// Returns whether `sender` passes `message` for node 2 to its transport.
    fn is_sent(sender: &mut RelayingSender<Vec<(NodeId, Message)>>, message: &Message) -> bool {
        sender.transport.clear();
        sender.send(NodeId(2), message.clone());
        !sender.transport.is_empty()
    }

    #[test]
    fn send_no_answer_to_a_delay_probe_ahead_of_the_repeated_reports_on_a_new_path() {
        let answer = crate::forwarding::tests::build_delay_probe_answer();
        let forwarded_answer = Message::Forwarded(tailwater_types::ForwardedMessage {
            source: NodeId(4),
            destination: NodeId(2),
            worker: 0,
            content: tailwater_types::ForwardedContent::Report(codec::encode(&answer).into()),
        });
        let report = Message::DelayedRequests { group: GroupId(0), is_write: true, names: Vec::new() };
        let (mut sender, messages) = (create_sender(), [answer, forwarded_answer, report]);
        assert_eq!(messages.each_ref().map(|message| is_sent(&mut sender, message)), [true; 3]);
        for relay in [Some(NodeId(3)), None] {
            sender.change_path(NodeId(2), relay);
            sender.now += ANSWER_SUPPRESSION_DURATION / 2;
            let results = messages.each_ref().map(|message| is_sent(&mut sender, message));
            assert_eq!(results, [false, false, true], "relay={relay:?}");
            sender.now += ANSWER_SUPPRESSION_DURATION / 2;
            assert_eq!(messages.each_ref().map(|message| is_sent(&mut sender, message)), [true; 3]);
        }
    }

    #[test]
    fn answer_through_another_relay_if_unused_path_is_cut() {
        let (mut sender, source, probed_relay, other_relay) =
            (create_sender(), NodeId(2), NodeId(3), NodeId(4));
        sender.send(source, Message::Relay { worker: 0, payload: Bytes::new() });
        sender.receive_body(source, None, 0, Body::Answer(None));

        // The direct path is now cut, and this worker has no further message for `source`.
        for tick_index in 1..=20 {
            sender.transport.clear();
            sender.handle_tick(Duration::from_millis(100) * tick_index);
            sender.receive_body(source, Some(probed_relay), 0, Body::Probe);
            let answer = Envelope::Forward { destination: source, body: Body::Answer(Some(probed_relay)) };
            let is_expected_answer = |(relay, message): &(NodeId, Message)| {
                *relay == other_relay
                    && matches!(message, Message::Relay { payload, .. } if payload[..] == codec::encode(&answer)[..])
            };
            if sender.transport.iter().any(is_expected_answer) {
                return;
            }
        }
        panic!("no answer took relay {other_relay} within 2 s");
    }
}
