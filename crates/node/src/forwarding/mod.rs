//! In a large cluster, sends the messages for most nodes through one *forwarder* of a [`crate::address_book::Grid`].
//!
//! Otherwise clients that ignore the route map would connect all pairs of nodes, and each request would be a packet. This
//! layer deals only with forwarders that fail. Below it, [`crate::relay`] carries each hop around a cut path. The
//! transport's contract holds end to end: messages are numbered, and a gap, a change of path or a failed hop is reported
//! as a link reset. See `journal/forwarding-grid.md`.

#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tailwater_types::{
    Bytes, ForwardedContent, ForwardedMessage, Message, NodeId, Outbox, RunId, SequencePosition, WorkerIndex,
    codec,
};

use crate::address_book::Topology;
use crate::mailbox::Event;
use crate::{Mailboxes, MessageDispatcher};

/// A forwarder gets no messages for this long after a link reset. By then, probes show whether it is gone.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(1);
/// A route that has become direct stays so for this long. In an overload, slow forwarders would otherwise cause link resets
/// several times a second.
const MIN_DIRECT_DURATION: Duration = Duration::from_secs(10);
/// After a change of path, answers to delay probes are dropped for this long, in which the router repeats its reports.
/// An answer vouches for all earlier reports, but on the new path it would overtake them, and the notice of the change too.
pub(crate) const ANSWER_SUPPRESSION_DURATION: Duration = Duration::from_millis(400);

/// Returns whether `message` is a [`Message::DelayProbeAnswer`], or forwards one.
pub(crate) fn is_delay_probe_answer(message: &Message) -> bool {
    match message {
        Message::Forwarded(ForwardedMessage { content: ForwardedContent::Report(encoded), .. }) => {
            matches!(codec::decode(encoded), Ok(Message::DelayProbeAnswer(_)))
        }
        _ => matches!(message, Message::DelayProbeAnswer(_)),
    }
}

/// The links to the next hops.
pub(crate) trait HopSender: Outbox {
    /// Returns false while `node` answers on no path.
    fn is_reachable(&self, node: NodeId) -> bool;
}

/// This worker's messages to one node.
struct Route {
    forwarder: Option<NodeId>,
    next_position: SequencePosition,
    /// Whether this worker has had a link reset for the messages through `forwarder`.
    has_failed: bool,
    /// A message after this time makes the worker choose `forwarder` again.
    next_check_time: Duration,
    /// See [`ANSWER_SUPPRESSION_DURATION`].
    answer_suppression_end: Duration,
}

/// One remote worker's messages to this node.
struct Origin {
    expected_position: SequencePosition,
    /// That of the last message, until its failure has been reported.
    forwarder: Option<NodeId>,
}

/// One worker's part in forwarding: as source, forwarder and destination.
pub(crate) struct Forwarding {
    node_id: NodeId,
    run_id: RunId,
    worker: WorkerIndex,
    mailboxes: Mailboxes,
    dispatcher: MessageDispatcher,
    topology: Topology,
    routes: FxHashMap<NodeId, Route>,
    origins: FxHashMap<(NodeId, WorkerIndex), Origin>,
    /// The pairs for which this worker has forwarded since it last told them of a failure. The lower ID is first.
    served_pairs: FxHashSet<[NodeId; 2]>,
    /// The last link reset of each node that has had one within [`AVOIDANCE_DURATION`].
    reset_times: BTreeMap<NodeId, Duration>,
    /// The time of the last tick.
    now: Duration,
}

impl Forwarding {
    pub fn new(
        node_id: NodeId,
        run_id: RunId,
        worker: WorkerIndex,
        mailboxes: &Mailboxes,
        topology: Topology,
    ) -> Self {
        Self {
            node_id,
            run_id,
            worker,
            mailboxes: mailboxes.clone(),
            dispatcher: MessageDispatcher::new(mailboxes.clone(), worker),
            topology,
            routes: FxHashMap::default(),
            origins: FxHashMap::default(),
            served_pairs: FxHashSet::default(),
            reset_times: BTreeMap::new(),
            now: Duration::ZERO,
        }
    }

    /// Returns the node whose link gets the messages to `destination`.
    pub fn get_next_hop(&self, destination: NodeId) -> NodeId {
        self.routes.get(&destination).and_then(|route| route.forwarder).unwrap_or(destination)
    }

    /// Hands the messages that have arrived to their workers.
    pub fn flush_batches(&mut self) {
        self.dispatcher.flush_batches();
    }

    pub fn handle_tick(&mut self, now: Duration, topology: Topology, hops: &impl HopSender) {
        (self.now, self.topology) = (now, topology);
        self.reset_times.retain(|_, time| now < *time + AVOIDANCE_DURATION);
        self.fail_routes(|forwarder| !hops.is_reachable(forwarder));
    }

    /// Passes a link reset of `node` on to all whose messages took that link.
    pub fn handle_link_reset(&mut self, node: NodeId, hops: &mut impl HopSender) {
        self.reset_times.insert(node, self.now);
        self.fail_routes(|forwarder| forwarder == node);
        for (&(source, _), origin) in &mut self.origins {
            if origin.forwarder.take_if(|forwarder| *forwarder == node).is_some() {
                self.dispatcher.report_link_reset(source);
            }
        }
        for pair in self.served_pairs.extract_if(|pair| pair.contains(&node)) {
            let destination = if pair[0] == node { pair[1] } else { pair[0] };
            let content = ForwardedContent::LinkReset;
            let notice = ForwardedMessage { source: node, destination, worker: self.worker, content };
            hops.send(destination, Message::Forwarded(notice));
        }
    }

    fn fail_routes(&mut self, has_failed: impl Fn(NodeId) -> bool) {
        for (&destination, route) in self.routes.iter_mut().filter(|(_, route)| !route.has_failed) {
            if route.forwarder.is_some_and(&has_failed) {
                route.has_failed = true;
                self.mailboxes.push_event(self.worker.into(), Event::LinkReset(destination));
            }
        }
    }

    /// The messages between replicas are always direct, so that no third node can delay a commit.
    #[inline]
    pub fn send_message(&mut self, destination: NodeId, message: Message, hops: &mut impl HopSender) {
        if matches!(
            message,
            Message::Raft { .. } | Message::Heartbeat(_) | Message::Snapshot(_) | Message::Relay { .. }
        ) {
            return hops.send(destination, message);
        }
        let now = self.now;
        let route = match self.routes.get_mut(&destination) {
            Some(route) if now <= route.next_check_time && !route.has_failed => route,
            _ => self.update_route(destination, hops),
        };
        if now < route.answer_suppression_end && is_delay_probe_answer(&message) {
            return;
        }
        let Some(forwarder) = route.forwarder else { return hops.send(destination, message) };
        let encoded = codec::encode(&message).into();
        let content = if message.is_repeated_report() {
            ForwardedContent::Report(encoded)
        } else {
            ForwardedContent::Numbered(route.next_position.take_next(), encoded)
        };
        self.send_content(forwarder, destination, content, hops);
    }

    fn send_content(
        &self,
        hop: NodeId,
        destination: NodeId,
        content: ForwardedContent,
        hops: &mut impl HopSender,
    ) {
        let message = ForwardedMessage { source: self.node_id, destination, worker: self.worker, content };
        hops.send(hop, Message::Forwarded(message));
    }

    /// Messages on the previous path may be lost or late, so both ends get a link reset if it changes.
    fn update_route(&mut self, destination: NodeId, hops: &mut impl HopSender) -> &mut Route {
        let previous = self.routes.remove(&destination);
        let current_forwarder = previous.as_ref().and_then(|route| route.forwarder);
        let forwarder = self.choose_forwarder(destination, current_forwarder, hops);
        let mut next_position = SequencePosition { run_id: self.run_id, session: 0, sequence: 0 };
        let mut answer_suppression_end = Duration::ZERO;
        match previous {
            Some(route) if route.forwarder == forwarder && !route.has_failed => {
                (next_position, answer_suppression_end) = (route.next_position, route.answer_suppression_end)
            }
            Some(route) => {
                answer_suppression_end = self.now + ANSWER_SUPPRESSION_DURATION;
                tracing::debug!(peer = %destination, ?forwarder, worker = self.worker, "changing the forwarder");
                next_position.session = route.next_position.session + 1;
                let content = ForwardedContent::Numbered(next_position.take_next(), Bytes::new());
                self.send_content(forwarder.unwrap_or(destination), destination, content, hops);
                if !route.has_failed {
                    self.mailboxes.push_event(self.worker.into(), Event::LinkReset(destination));
                }
            }
            None => {}
        }
        let has_become_direct = current_forwarder.is_some() && forwarder.is_none();
        let next_check_time = self.now + if has_become_direct { MIN_DIRECT_DURATION } else { Duration::ZERO };
        let route =
            Route { forwarder, next_position, has_failed: false, next_check_time, answer_suppression_end };
        self.routes.entry(destination).or_insert(route)
    }

    /// Prefers a ready forwarder, and then the current one. Without a working one, the messages are direct.
    fn choose_forwarder(
        &self,
        destination: NodeId,
        current: Option<NodeId>,
        hops: &impl HopSender,
    ) -> Option<NodeId> {
        let grid = self.topology.grid.as_ref()?;
        let forwarders = Some(grid.list_forwarders(destination)).filter(|nodes| *nodes != [None; 2])?;
        (current.filter(|&node| grid.is_active(node)).into_iter().chain(forwarders.into_iter().flatten()))
            .filter(|node| !self.reset_times.contains_key(node) && hops.is_reachable(*node))
            .min_by_key(|node| self.topology.unready_nodes.contains(node))
    }

    /// Handles a [`Message::Forwarded`] from the previous hop, `sender`.
    pub fn receive_message(&mut self, sender: NodeId, message: ForwardedMessage, hops: &mut impl HopSender) {
        let ForwardedMessage { source, destination, worker, .. } = message;
        if destination != self.node_id {
            if source == sender {
                self.served_pairs.insert([source.min(destination), source.max(destination)]);
                hops.send(destination, Message::Forwarded(message));
            }
            return;
        }
        let encoded = match message.content {
            ForwardedContent::LinkReset => return self.dispatcher.report_link_reset(source),
            ForwardedContent::Report(encoded) => encoded,
            ForwardedContent::Numbered(position, encoded) => {
                let forwarder = Some(sender).filter(|&sender| sender != source);
                if !self.record_position((source, worker), position, forwarder) {
                    return;
                }
                encoded
            }
        };
        self.dispatcher.dispatch_encoded_message(source, &encoded);
    }

    /// Returns false for a message that one on a later path has overtaken.
    fn record_position(
        &mut self,
        key: (NodeId, WorkerIndex),
        position: SequencePosition,
        forwarder: Option<NodeId>,
    ) -> bool {
        let first_position = SequencePosition { session: 0, sequence: 0, ..position };
        let origin =
            self.origins.entry(key).or_insert(Origin { expected_position: first_position, forwarder });
        let Some(has_gap) = origin.expected_position.advance_past(position) else { return false };
        origin.forwarder = forwarder;
        if has_gap {
            self.dispatcher.report_link_reset(key.0);
        }
        true
    }
}
