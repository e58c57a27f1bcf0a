//! The search for a group's leader.
//!
//! While the leader is unknown, the group's requests wait and only *probes* are sent: reads of zero
//! bytes. The cost of an election therefore does not depend on the number or size of the waiting
//! requests, and a search never makes a write ambiguous.

use tailwater_types::{GroupId, LeaderHint, NodeId, NodeList, ReadRequest, ReadStart, Request, Term};

use super::route::{Search, WaitingRequest};
use super::{Attempt, FIRST_ATTEMPT_TIMEOUT, Owner, Requests, State};
use crate::config::Millis;
use crate::{RouteError, UnavailableCause};

/// The interval between rounds is the search's age divided by this, within [`ROUND_INTERVAL_RANGE`].
const ROUND_INTERVAL_DIVISOR: Millis = 32;
/// The lower bound is below the tick interval, so that a young search has a round in every tick.
const ROUND_INTERVAL_RANGE: (Millis, Millis) = (10, 200);
const MIN_PROBE_TIMEOUT: Millis = 500;
/// A longer search has outlasted an ordinary election, so its group may lack a quorum.
const LONG_SEARCH_AGE: Millis = 2_000;

impl Requests {
    pub(super) fn wait_for_leader(&mut self, slot: usize) {
        let entry = &self.entries[slot];
        let group = entry.group;
        let search = self.searches.entry(group).or_insert_with(|| Search {
            waiting_requests: Vec::new(),
            start_time: self.now,
            round_count: 0,
            has_followed_hint: false,
        });
        search.waiting_requests.push(WaitingRequest { slot, sequence: entry.sequence });
        if search.round_count == 0 {
            self.run_due_round(group);
        }
    }

    pub(super) fn advance_searches(&mut self) {
        for group in self.searches.keys().copied().collect::<Vec<_>>() {
            self.remove_stale_waiters(group);
            self.run_due_round(group);
        }
        self.limit_long_searches();
    }

    /// Keeps the budget available to the groups that have a leader. While over half of it is reserved, the requests
    /// of all long searches may hold a quarter, and the cold and the newest ones fail.
    fn limit_long_searches(&mut self) {
        let quarter_bytes = self.config.get_request_budget_bytes() / 4;
        if self.reserved_bytes <= quarter_bytes {
            return;
        }
        let searches = self.searches.iter().filter(|(group, _)| self.has_long_search(**group));
        let mut waiters: Vec<_> =
            searches.flat_map(|(_, search)| &search.waiting_requests).copied().collect();
        let waiting_bytes: usize = waiters.iter().map(|waiter| self.reduce_page_size(waiter.slot)).sum();
        let mut excess_bytes = (waiting_bytes.saturating_sub(quarter_bytes))
            .min(self.reserved_bytes.saturating_sub(2 * quarter_bytes));
        if excess_bytes > 0 {
            waiters.sort_unstable_by_key(|waiter| (self.entries[waiter.slot].is_cold, waiter.sequence));
        }
        while excess_bytes > 0
            && let Some(waiter) = waiters.pop()
        {
            if self.is_waiting(waiter) && self.entries[waiter.slot].reserved_bytes > 0 {
                excess_bytes = excess_bytes.saturating_sub(self.entries[waiter.slot].reserved_bytes);
                self.fail_without_leader(waiter.slot);
            }
        }
    }

    pub(super) fn has_long_search(&self, group: GroupId) -> bool {
        self.searches.get(&group).is_some_and(|search| self.now >= search.start_time + LONG_SEARCH_AGE)
    }

    /// Fails a request for which a long search has no memory.
    pub(super) fn fail_without_leader(&mut self, slot: usize) {
        // A tail repeats a read that the budget has refused. A client may reach the leader through another node.
        let cause = match self.entries[slot].owner {
            Owner::Tails(_) => UnavailableCause::Overloaded,
            _ => UnavailableCause::NoLeader,
        };
        self.fail_request(slot, RouteError::Unavailable(cause));
    }

    /// Ends the search if no request waits for it.
    fn remove_stale_waiters(&mut self, group: GroupId) {
        let Some(mut search) = self.searches.remove(&group) else { return };
        search.waiting_requests.retain(|waiter| self.is_waiting(*waiter));
        if !search.waiting_requests.is_empty() {
            self.searches.insert(group, search);
        }
    }

    pub(super) fn is_waiting(&self, waiter: WaitingRequest) -> bool {
        let entry = self.entries.get(waiter.slot);
        entry.is_some_and(|entry| entry.sequence == waiter.sequence && matches!(entry.state, State::Waiting))
    }

    /// The first round probes all candidates. Each later one probes one, preferably not a suspect.
    fn run_due_round(&mut self, group: GroupId) {
        let route = &mut self.routes[group.0 as usize];
        let Some(search) = self.searches.get_mut(&group).filter(|_| self.now >= route.next_round_time) else {
            return;
        };
        let interval = (self.now - search.start_time) / ROUND_INTERVAL_DIVISOR;
        route.next_round_time = self.now + interval.clamp(ROUND_INTERVAL_RANGE.0, ROUND_INTERVAL_RANGE.1);
        search.round_count += 1;
        search.has_followed_hint = false;

        let mut targets = route.list_candidates();
        if search.round_count > 1 && !targets.is_empty() {
            // The rotation includes suspects, so that a node that has recovered is found.
            let first_index = search.round_count % targets.len();
            targets.rotate_left(first_index);
            targets.retain(|node| !route.probed_nodes.contains(node));
            let responsive_index = targets.iter().position(|node| !self.peers.is_suspect(*node));
            targets.truncate(responsive_index.map_or(usize::MAX, |index| index + 1));
        }
        for node in targets {
            self.send_probe(group, node);
        }
    }

    /// Does nothing if `node` has an outstanding probe or no request waits.
    fn send_probe(&mut self, group: GroupId, node: NodeId) {
        let Some(search) = self.searches.get(&group) else { return };
        let waiter = search.waiting_requests.iter().rev().find(|waiter| self.is_waiting(**waiter));
        let probed_nodes = &mut self.routes[group.0 as usize].probed_nodes;
        let Some(waiter) = waiter.filter(|_| !probed_nodes.contains(&node)) else { return };
        probed_nodes.push(node);

        let timeout = (MIN_PROBE_TIMEOUT + (self.now - search.start_time) / 2).min(FIRST_ATTEMPT_TIMEOUT);
        let probe = ReadRequest {
            name: super::get_stream_name(&self.entries[waiter.slot].request),
            start: ReadStart::Tail,
            max_bytes: 0,
            renews_ttl: false,
            subscribes: false,
        };
        let slot = self.insert_entry(group, Request::Read(probe), Default::default(), Owner::Probe(node), 0);
        self.entries[slot].attempt_timeout = timeout;
        self.send_attempt(slot, node);
    }

    pub(super) fn apply_hint(
        &mut self,
        group: GroupId,
        sender: NodeId,
        leader: Option<NodeId>,
        term: Term,
        voters: NodeList,
    ) {
        let leader = leader.filter(|leader| *leader != sender);
        let route = &mut self.routes[group.0 as usize];
        route.apply_hint(sender, leader.filter(|leader| !self.peers.is_suspect(*leader)), term, voters);
        if route.leader.is_some() {
            self.release_waiters(group);
        } else if let Some(leader) = leader
            && let Some(search) = self.searches.get_mut(&group)
            && !std::mem::replace(&mut search.has_followed_hint, true)
        {
            self.send_probe(group, leader);
        }
    }

    /// A hint from this node's own replica also overrides a suspicion, because that replica has just heard the leader.
    pub fn receive_leader_hint(&mut self, sender: NodeId, LeaderHint { group, leader, term }: LeaderHint) {
        let is_credible = sender == self.config.node_id || !self.peers.is_suspect(leader);
        if let Some(route) = self.routes.get_mut(group.0 as usize)
            && is_credible
            && term >= route.term
        {
            (route.leader, route.term) = (Some(leader), term);
            self.release_waiters(group);
        }
    }

    /// Records that `attempt` was answered, which only a leader does unless it went to a follower.
    pub(super) fn confirm_leader(&mut self, group: GroupId, attempt: Attempt) {
        let route = &mut self.routes[group.0 as usize];
        route.may_be_outdated =
            attempt.is_at_follower && (attempt.node != self.config.node_id || route.leader.is_none());
        if route.leader.is_none() && !attempt.is_at_follower {
            route.leader = Some(attempt.node);
            self.release_waiters(group);
        }
    }

    /// Sends the waiting requests in submission order, which keeps a producer's pipeline ordered.
    fn release_waiters(&mut self, group: GroupId) {
        let Some(mut search) = self.searches.remove(&group) else { return };
        search.waiting_requests.sort_unstable_by_key(|waiter| waiter.sequence);
        for waiter in search.waiting_requests {
            if self.is_waiting(waiter) {
                self.dispatch_request(waiter.slot);
            }
        }
    }
}
