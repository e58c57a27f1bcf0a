//! The sans-I/O core: its clock, its inputs and its output.

use std::task::Waker;
use std::time::Duration;

use tailwater_types::{Message, NodeId, Outbox, Reply};

use crate::RouterConfig;
use crate::config::Millis;
use crate::hints::Hints;
use crate::procedures::SavedScans;
use crate::requests::Requests;
use crate::tails::{StreamKey, Tails};

/// The router's clock advances by at most this much for each input. A pause of this process
/// therefore neither makes peers look silent nor uses up the timeouts of requests.
const MAX_CLOCK_STEP: Millis = 100;

/// A router's current load.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RouterStats {
    /// Unfinished requests, including the router's own.
    pub request_count: usize,
    /// Bytes that those requests have reserved.
    pub request_bytes: usize,
    /// Subscribed streams.
    pub subscription_count: usize,
    /// Tails that are open or being opened.
    pub tail_count: usize,
    /// Those of them that are open.
    pub open_tail_count: usize,
    /// Bytes in the subscriptions' windows.
    pub window_bytes: usize,
    /// The longest time for which an outbox of a led group has had events without a delivery.
    pub feed_delay_seconds: u64,
}

pub(crate) struct Router {
    pub requests: Requests,
    pub tails: Tails,
    pub hints: Hints,
    pub saved_scans: SavedScans,
    pub feed_limits: crate::FeedLimits,
    pub feed_delay_seconds: u64,
    pub node_waker: Option<Waker>,
    /// Whether `node_waker` has been woken since the last flush.
    pub is_flush_requested: bool,
    /// The tasks that wait for the next tick.
    pub tick_wakers: Vec<Waker>,
    last_input_time: Millis,
}

impl Router {
    pub fn new(config: RouterConfig) -> Self {
        Self {
            requests: Requests::new(config),
            tails: Tails::new(config),
            hints: Hints::default(),
            saved_scans: SavedScans::default(),
            feed_limits: crate::FeedLimits::default(),
            feed_delay_seconds: 0,
            node_waker: None,
            is_flush_requested: false,
            tick_wakers: Vec::new(),
            last_input_time: 0,
        }
    }

    fn advance_clock(&mut self, now: Duration) {
        let elapsed_time = (now.as_millis() as Millis).saturating_sub(self.last_input_time);
        self.last_input_time += elapsed_time;
        self.requests.now += elapsed_time.min(MAX_CLOCK_STEP);
        self.tails.set_time(self.requests.now);
    }

    fn handle_node_failure(&mut self, node: NodeId) {
        self.requests.handle_node_failure(node);
        self.tails.handle_node_failure(&mut self.requests, node);
    }

    pub fn receive_message(&mut self, sender: NodeId, message: Message, now: Duration) {
        self.advance_clock(now);
        let requests = &mut self.requests;
        requests.peers.record_message(sender, matches!(message, Message::Pong { .. }), requests.now);
        match message {
            Message::Reply { request_id, reply, .. } => {
                let is_final = !matches!(*reply, Reply::Loading | Reply::ColdPage { .. });
                match (is_final.then(|| requests.abandoned_subscribes.remove(&request_id)).flatten(), *reply)
                {
                    // An idle stream has no push that would end the subscription of an abandoned read.
                    (Some(group), Reply::Read(Ok(page))) => {
                        self.tails.unsubscribe_if_unused(
                            requests,
                            sender,
                            StreamKey { group, stream_id: page.info.stream_id },
                        );
                    }
                    (_, reply) => requests.receive_reply(sender, request_id, reply),
                }
            }
            Message::Push { group, stream_id, event, .. } => {
                self.tails.receive_push(requests, sender, StreamKey { group, stream_id }, event);
            }
            Message::SubscriptionsLost { group } => {
                self.tails.handle_subscriptions_lost(requests, sender, group)
            }
            Message::LeaderHint(hint) => requests.receive_leader_hint(sender, hint),
            Message::Pong { run_id, .. } if requests.peers.record_run_id(sender, run_id) => {
                self.handle_node_failure(sender);
            }
            _ => {}
        }
        self.tails.process_completions(&mut self.requests);
    }

    pub fn handle_link_reset(&mut self, node: NodeId, now: Duration) {
        self.advance_clock(now);
        self.handle_node_failure(node);
    }

    pub fn handle_link_backlog(&mut self, node: NodeId, now: Duration) {
        self.advance_clock(now);
        self.requests.peers.record_backlog(node, self.requests.now);
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.advance_clock(now);
        let requests = &mut self.requests;
        let RouterConfig { node_id, worker, .. } = requests.config;
        let check = requests.peers.check_liveness(node_id, requests.now);
        requests
            .outgoing
            .extend(check.nodes_to_ping.into_iter().map(|node| (node, Message::Ping { worker })));
        for node in check.silent_nodes {
            self.handle_node_failure(node);
        }
        self.requests.advance_timers();
        if self.requests.is_delay_report_due() {
            self.tails.check_waiting_refreshes(&mut self.requests);
            self.requests.report_delays();
        }
        self.tails.process_completions(&mut self.requests);
        self.tails.advance_timers(&mut self.requests);
        self.tick_wakers.drain(..).for_each(Waker::wake);
    }

    pub fn flush_output(&mut self, outbox: &mut impl Outbox) {
        self.is_flush_requested = false;
        self.tails.run_time_slice(&mut self.requests);
        self.requests.send_queued_writes();
        self.requests.start_queued_reads();
        for (destination, message) in self.requests.outgoing.drain(..) {
            outbox.send(destination, message);
        }
    }

    /// Wakes the node if a flush has work.
    pub fn request_flush(&mut self) {
        if !self.is_flush_requested
            && (!self.requests.outgoing.is_empty()
                || self.requests.has_sendable_writes()
                || self.requests.has_startable_reads()
                || !self.requests.completions.is_empty()
                || self.tails.has_deferred_work())
            && let Some(waker) = &self.node_waker
        {
            self.is_flush_requested = true;
            waker.wake_by_ref();
        }
    }

    pub fn get_stats(&self) -> RouterStats {
        RouterStats {
            request_count: self.requests.get_request_count(),
            request_bytes: self.requests.get_reserved_bytes(),
            subscription_count: self.tails.get_subscription_count(),
            tail_count: self.tails.get_tail_count(),
            open_tail_count: self.tails.get_open_tail_count(),
            window_bytes: self.tails.get_window_bytes(),
            feed_delay_seconds: self.feed_delay_seconds,
        }
    }
}
