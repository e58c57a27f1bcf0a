//! When a replica campaigns, sends heartbeats, transfers leadership or steps down, and how each Raft
//! message moves those deadlines.

use std::cmp::Reverse;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tailwater_raft::{get_members, has_quorum, is_member, is_voter};
use tailwater_types::{Fitness, GroupId, LogIndex, NodeId, RaftBody, RaftMessage, Term, VotePhase};

use crate::config::{
    GROUP_HEARTBEAT_INTERVAL, GROUP_TIMEOUT, HEARTBEAT_PHASE_COUNT, NODE_HEARTBEAT_INTERVAL, NODE_TIMEOUT,
};
use crate::group::{Context, Group};

/// The live voters of a leaderless group campaign one after another, this far apart.
const CAMPAIGN_STAGGER: Duration = Duration::from_millis(150);
/// Delay before the second campaign in a row. It doubles up to [`MAX_CAMPAIGN_BACKOFF`].
const MIN_CAMPAIGN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_CAMPAIGN_BACKOFF: Duration = Duration::from_millis(800);
/// How long a candidate has to win after it was granted a vote, which takes WAL syncs on two nodes.
const VOTE_TIMEOUT: Duration = Duration::from_millis(500);
/// After opening, a replica waits this long to hear from a leader and from its peers.
const STARTUP_DELAY: Duration = Duration::from_millis(250);
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(500);
/// A leader that is not fit resigns after this many transfers in a row have timed out.
const MAX_EXPIRED_TRANSFER_COUNT: u32 = 3;
/// The backlog of a link postpones a follower's campaign until its leader has been silent in the group for this long.
const MAX_BACKLOG_SILENCE: Duration = Duration::from_secs(10);

const _: () = assert!(MIN_CAMPAIGN_BACKOFF.as_millis() <= MAX_CAMPAIGN_BACKOFF.as_millis());
// A starting replica receives a heartbeat from each live node before it campaigns.
const _: () = assert!(NODE_HEARTBEAT_INTERVAL.as_millis() < STARTUP_DELAY.as_millis());
const _: () = assert!(TRANSFER_TIMEOUT.as_millis() < GROUP_TIMEOUT.as_millis());
const _: () = assert!(GROUP_TIMEOUT.as_millis() < MAX_BACKLOG_SILENCE.as_millis());

/// A replica's deadlines.
#[derive(Debug)]
pub(crate) struct Timers {
    /// A leader's next heartbeat, or another replica's next campaign.
    deadline: Duration,
    /// A leader's last quorum check, or another replica's last append from its leader.
    last_contact_at: Duration,
    transfer_deadline: Option<Duration>,
    /// Transfers that have timed out despite commits since this leader was last fit, and the last one's commit index.
    expired_transfers: (u32, LogIndex),
    /// Campaigns since the last contact with a leader.
    campaign_count: u32,
    /// Whether the leader's node has failed since the last append from it.
    is_leader_suspected: bool,
    /// Whether the replica must wait for its turn among the voters when `deadline` passes.
    is_stagger_pending: bool,
    /// The first candidate of a term whose log was at least as long as this replica's, until a leader's append arrives.
    candidate: Option<Box<(Term, NodeId)>>,
}

impl Timers {
    pub(crate) fn new(now: Duration) -> Self {
        Self {
            deadline: now + STARTUP_DELAY,
            last_contact_at: now,
            transfer_deadline: None,
            expired_transfers: Default::default(),
            campaign_count: 0,
            is_leader_suspected: false,
            is_stagger_pending: true,
            candidate: None,
        }
    }

    pub(crate) fn find_candidate(&self, term: Term) -> Option<NodeId> {
        self.candidate.as_deref().filter(|(candidate_term, _)| *candidate_term == term).map(|&(_, node)| node)
    }

    pub(crate) fn is_leader_suspected(&self) -> bool {
        self.is_leader_suspected
    }

    fn set_deadline(&mut self, deadline: Duration, is_stagger_pending: bool) {
        (self.deadline, self.is_stagger_pending) = (deadline, is_stagger_pending);
    }
}

impl Group {
    /// Returns when [`Group::handle_timers`] must run next.
    pub(crate) fn get_wakeup_time(&self, now: Duration) -> Duration {
        if self.is_removed() || self.is_frozen() {
            return Duration::MAX;
        }
        if self.flush.has_unsent_entries()
            || self.leader.reads.has_delayed_read()
            || self.leader.queries.has_large_query()
            || self.is_diverged()
        {
            return now;
        }
        let parked_deadline = self.leader.parked_writes.get_first_deadline();
        [self.timers.transfer_deadline, parked_deadline, self.find_follower_wakeup_time(now)]
            .into_iter()
            .flatten()
            .fold(self.timers.deadline, Duration::min)
    }

    pub(crate) fn is_leader_alive(&self, now: Duration) -> bool {
        !self.timers.is_leader_suspected
            && self.replica.get_leader().is_some()
            && now < self.timers.last_contact_at + GROUP_TIMEOUT - GROUP_HEARTBEAT_INTERVAL
    }

    pub(crate) fn handle_raft_message(
        &mut self,
        from: NodeId,
        mut message: RaftMessage,
        context: &mut Context,
    ) {
        if !self.admit_epoch(from, &message, context) {
            return;
        }
        let is_current = message.term >= self.replica.get_term();
        let now = context.now;
        if let RaftBody::AppendResponse { index, rejected_index, .. } = message.body {
            let answered_index = if rejected_index.is_some() { LogIndex::MAX } else { index };
            context.health.note_response(from, self.id, answered_index, now);
        }
        if matches!(message.body, RaftBody::VoteRequest { .. }) && !self.prepare_vote(context) {
            return;
        }
        let mut new_response = None;
        if is_current && matches!(message.body, RaftBody::VoteRequest { phase: VotePhase::PreVote, .. }) {
            self.suspect_nearly_silent_leader(context);
        }
        match &mut message.body {
            RaftBody::StateCheck(message) => return self.handle_state_check(from, *message, context),
            &mut RaftBody::SubscriberQuery { query_id, stream_id } => {
                let subscribers = self.subscriptions.list_subscribers(stream_id);
                return self.notify_member(from, RaftBody::SubscriberList { query_id, subscribers }, context);
            }
            RaftBody::SubscriberList { query_id, subscribers } => {
                return context.add_follower_subscribers(from, *query_id, subscribers);
            }
            RaftBody::Repaired => return self.handle_peer_repair(from),
            RaftBody::Corrupt { index } => return self.handle_peer_corruption(from, *index, false, context),
            RaftBody::Unreadable { index } => {
                return self.handle_peer_corruption(from, *index, true, context);
            }
            RaftBody::Append { previous, entries, commit_index, .. } if is_current => {
                self.cancel_stalled_fetch(from, context);
                let storable_count =
                    context.count_storable_entries(entries, commit_index.0.saturating_sub(previous.index.0));
                let is_optional = context.condition.is_disk_full && self.has_quorum_of_others(context);
                if is_optional || (context.condition.is_disk_full && storable_count < entries.len()) {
                    self.skip_ahead(from, *commit_index, context);
                }
                entries.truncate(if is_optional { 0 } else { storable_count });
                if !entries.is_empty() && self.refuse_entries_for_repair(*commit_index, context) {
                    entries.clear();
                }
                // The leader sends dropped entries again when its next append is rejected.
                let is_apply_behind = self.get_applied_index() < self.replica.get_commit_index();
                if context.memory.is_backlogged() || (context.memory.is_overloaded() && is_apply_behind) {
                    entries.clear();
                }
                entries.truncate(context.admit_entries(entries, &mut self.flush));
                self.await_subscribed_entries(previous.index, entries);
                self.apply.note_append(!entries.is_empty(), *commit_index);
                self.timers = Timers { deadline: now + GROUP_TIMEOUT, ..Timers::new(now) };
            }
            RaftBody::SnapshotRequired { index } if is_current => {
                return self.fetch_snapshot(from, *index, context);
            }
            RaftBody::AppendResponse { index, rejected_index: Some(rejected_index), .. }
                if self.get_led_term() == Some(message.term)
                    && *rejected_index <= self.replica.get_log().get_base().index =>
            {
                self.note_lagging_follower(from, *index, context);
            }
            // The leader would refuse the same read.
            RaftBody::ReadIndexRequest { .. }
                if context.condition.awaits_permit || context.condition.is_cluster_superseded =>
            {
                return;
            }
            RaftBody::ReadIndexRequest { demand, .. }
                if demand.has_subscribers && self.replica.is_leader() =>
            {
                self.record_follower_tails(now);
            }
            &mut RaftBody::ReadIndexResponse { request_number, time, .. }
                if self.replica.find_read_index(request_number).is_none() =>
            {
                new_response = Some((request_number, time));
            }
            RaftBody::Resign if is_current => self.timers.set_deadline(now, true),
            RaftBody::Campaign
                if context.get_fitness() == Fitness::Unfit || self.estimate_wall_time(context).is_none() =>
            {
                return;
            }
            // A candidate with an older log cannot win, so this replica need not wait for its turn.
            RaftBody::VoteRequest { phase: VotePhase::PreVote, last, .. }
                if *last < self.replica.get_log().get_last() && self.is_waiting_to_campaign(now) =>
            {
                self.timers.set_deadline(now, false);
            }
            RaftBody::VoteRequest { phase: VotePhase::Vote, last, .. }
                if message.term > self.replica.get_term() && *last >= self.replica.get_log().get_last() =>
            {
                self.timers.candidate = Some(Box::new((message.term, from)));
            }
            _ => {}
        }
        let is_current_append = is_current && matches!(message.body, RaftBody::Append { .. });
        let previous_state = *self.replica.get_hard_state();
        self.call_replica(context, |replica, environment| {
            replica.receive_message(from, message, environment)
        });
        if let Some((request_number, time)) = new_response
            && let Some(index) = self.replica.find_read_index(request_number)
        {
            self.handle_read_index(request_number, index, time);
        }
        if is_current_append {
            self.update_initial_lag();
            self.release_from_directory_check(context);
        }
        let state = self.replica.get_hard_state();
        if state.removed_at.is_some() && previous_state.removed_at.is_none() {
            return self.begin_removal(context);
        }
        let has_new_vote = state.has_voted && (!previous_state.has_voted || state.term > previous_state.term);
        if has_new_vote && self.replica.get_leader().is_none() {
            let timeout = VOTE_TIMEOUT * (1 + self.timers.campaign_count.min(8) / 2);
            self.timers.set_deadline(now + context.health.add_disk_delay(timeout), true);
        }
    }

    /// A peer whose last message from the leader was slightly older times out first. Refusing its pre-vote would delay the
    /// election by [`CAMPAIGN_STAGGER`].
    fn suspect_nearly_silent_leader(&mut self, context: &Context) {
        if let Some(leader) = self.replica.get_leader().filter(|_| !self.replica.is_leader())
            && context.health.get_silence(leader, context.now) > NODE_TIMEOUT - NODE_HEARTBEAT_INTERVAL
            && !context.health.has_backlog(leader, context.now)
        {
            self.handle_node_failure(leader, context);
        }
    }

    fn is_waiting_to_campaign(&self, now: Duration) -> bool {
        self.timers.campaign_count == 0
            && self.replica.is_verified()
            && !self.replica.is_leader()
            && !self.is_leader_alive(now)
    }

    /// Runs when the replica has gained or lost leadership.
    pub(crate) fn handle_role_change(&mut self, context: &mut Context) {
        self.timers = Timers { candidate: self.timers.candidate.take(), ..Timers::new(context.now) };
        if self.replica.is_leader() {
            context.stats.won_election_count += 1;
            self.start_clock(context);
            let delay = context.random.random_range(Duration::ZERO..GROUP_HEARTBEAT_INTERVAL);
            self.timers.set_deadline(context.now + delay, false);
        } else {
            self.timers.set_deadline(context.now + context.health.add_disk_delay(VOTE_TIMEOUT), true);
        }
    }

    /// Runs when `node` has timed out, lost its connection or restarted. Returns whether it matters here.
    pub(crate) fn handle_node_failure(&mut self, node: NodeId, context: &Context) -> bool {
        self.timers.candidate.take_if(|candidate| candidate.1 == node);
        let is_leader_failed = self.replica.get_leader() == Some(node) && !self.timers.is_leader_suspected;
        if is_leader_failed {
            self.timers.is_leader_suspected = true;
            self.timers.set_deadline(context.now, true);
        }
        is_leader_failed
    }

    /// Runs when `node` is up again. Returns whether it matters here.
    pub(crate) fn handle_node_recovery(&mut self, node: NodeId, context: &Context) -> bool {
        if !is_member(self.replica.get_log().get_membership(), node) {
            return false;
        }
        self.replica.request_heartbeat();
        if self.replica.get_leader().is_none() && self.timers.campaign_count > 0 {
            self.timers.campaign_count = 0;
            self.timers.set_deadline(context.now + STARTUP_DELAY, true);
        }
        true
    }

    /// Makes a leader reconsider its leadership in the next tick.
    pub(crate) fn schedule_leader_tasks_now(&mut self, now: Duration) {
        if self.replica.is_leader() {
            self.timers.deadline = now;
        }
    }

    pub(crate) fn handle_timers(&mut self, context: &mut Context) {
        let now = context.now;
        if self.is_diverged() {
            self.attempt_repair(false, context);
        }
        if self.timers.transfer_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.expire_parked_writes(context);
            self.replica.set_transfer_target(None);
            // Without a commit, one large entry may be in transit, which a resignation would discard.
            let ((count, previous_index), index) =
                (self.timers.expired_transfers, self.replica.get_commit_index());
            self.timers.expired_transfers = (count + u32::from(index > previous_index), index);
            // Writes wait during a transfer, so they must get a turn before the next attempt.
            self.timers.deadline = now + GROUP_HEARTBEAT_INTERVAL;
            self.replica.request_heartbeat();
        }
        if !self.leader.parked_writes.is_empty() {
            self.expire_parked_writes(context);
        }
        if self.timers.deadline > now {
            return;
        }
        if self.replica.is_leader() { self.run_leader_tasks(context) } else { self.start_campaign(context) }
    }

    fn start_campaign(&mut self, context: &mut Context) {
        let now = context.now;
        let is_leader_delayed =
            self.replica.get_leader().is_some_and(|leader| context.health.has_backlog(leader, now))
                && !self.timers.is_leader_suspected
                && now < self.timers.last_contact_at + MAX_BACKLOG_SILENCE;
        if is_leader_delayed {
            self.timers.deadline = now + GROUP_HEARTBEAT_INTERVAL;
            return;
        }
        if self.timers.is_stagger_pending {
            let delay = CAMPAIGN_STAGGER * self.get_campaign_rank(context);
            self.timers.set_deadline(now + delay, false);
            if !delay.is_zero() {
                return;
            }
        }
        let backoff = if is_voter(self.replica.get_log().get_membership(), context.config.node_id) {
            MAX_CAMPAIGN_BACKOFF.min(MIN_CAMPAIGN_BACKOFF * (1 << self.timers.campaign_count.min(8)))
        } else {
            GROUP_TIMEOUT
        };
        let backoff = context.health.add_disk_delay(backoff);
        self.timers.deadline = now + context.random.random_range(backoff..backoff * 2);
        self.query_removal(context);
        if self.awaits_directory_check(context) {
            return;
        }
        // A leader stamps entries with the time, and its votes count only once they are on disk.
        if self.estimate_wall_time(context).is_some() && !context.health.is_disk_stalled() {
            self.timers.campaign_count = self.timers.campaign_count.saturating_add(1);
            context.stats.campaign_count += 1;
            self.call_replica(context, |replica, environment| replica.start_campaign(environment));
        }
    }

    /// Returns how many voters campaign before this one: the fittest first, of these the preferred leader,
    /// and then the others in an order that differs by group, which spreads a failed node's leaderships.
    fn get_campaign_rank(&self, context: &Context) -> u32 {
        let own_node = context.config.node_id;
        let membership = self.replica.get_log().get_membership();
        let preferred_leader = self.target.get_voters().first().or(membership.voters.first()).copied();
        let get_priority = |node: NodeId| {
            let hash = (u64::from(self.id.0) << 32 | u64::from(node.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let capacity = if node == own_node {
                context.condition.limits.leader_capacity
            } else {
                context.health.get_leader_capacity(node)
            };
            (
                !capacity.accepts_group(self.id),
                Some(node) != preferred_leader,
                (hash ^ hash >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9),
            )
        };
        let own_fitness = context.get_fitness();
        let is_ahead = |&node: &NodeId| {
            let fitness = context.health.get_fitness(node);
            is_voter(membership, node)
                && Some(node) != self.replica.get_leader()
                && fitness > Fitness::Unfit
                && (Reverse(fitness), get_priority(node)) < (Reverse(own_fitness), get_priority(own_node))
        };
        let is_last_resort =
            own_fitness == Fitness::Unfit || self.is_corrupt(context.now) || !self.replica.is_verified();
        let penalty = if is_last_resort && membership.voters.len() > 1 { 3 } else { 0 };
        get_members(membership).into_iter().filter(is_ahead).count() as u32 + penalty
    }

    fn run_leader_tasks(&mut self, context: &mut Context) {
        let (now, own_node) = (context.now, context.config.node_id);
        self.timers.deadline = get_next_heartbeat_time(self.id, now);
        // A connection that closed may be open again at once, so only silence counts here.
        let is_responsive = |node| {
            node == own_node
                || context.health.get_silence(node, now) <= NODE_TIMEOUT
                || context.health.has_backlog(node, now)
        };
        if context.get_fitness() == Fitness::Fit {
            self.timers.expired_transfers.0 = 0;
        }
        if !has_quorum(self.replica.get_log().get_membership(), is_responsive)
            || self.must_yield_to_followers(context)
        {
            return self.call_replica(context, |replica, environment| replica.resign_leadership(environment));
        }
        let has_backlog =
            self.replica.iter_followers().any(|follower| context.health.has_backlog(follower.node, now));
        if now >= self.timers.last_contact_at + if has_backlog { MAX_BACKLOG_SILENCE } else { GROUP_TIMEOUT }
        {
            self.timers.last_contact_at = now;
            self.call_replica(context, |replica, environment| replica.check_quorum(environment));
        }
        self.check_clock(context);
        self.replica.request_heartbeat();
        self.start_due_comparison(context);
        self.prune_lagging_followers();
        self.advance_membership();
        if self.replica.accepts_proposals()
            && let Some(successor) = self.choose_successor(context)
        {
            self.save_service_time(context);
            self.replica.set_transfer_target(Some(successor));
            self.timers.transfer_deadline = Some(now + context.health.add_disk_delay(TRANSFER_TIMEOUT));
            context.stats.transfer_count += 1;
        }
    }

    /// A transfer waits for a commit, which a leader with a hung disk reaches only if no follower lags.
    /// It cannot serve a snapshot either, so the followers must elect one of themselves. The same holds for a
    /// leader whose inbound link delays every acknowledgement beyond the timeout of a transfer.
    fn must_yield_to_followers(&self, context: &Context) -> bool {
        let is_healthy_follower = |node| {
            context.health.get_fitness(node) > context.get_fitness()
                && self
                    .replica
                    .iter_followers()
                    .any(|follower| follower.node == node && !follower.is_rejoining)
        };
        (context.health.is_disk_hung() || self.timers.expired_transfers.0 >= MAX_EXPIRED_TRANSFER_COUNT)
            && has_quorum(self.replica.get_log().get_membership(), is_healthy_follower)
    }
}

/// Returns the first time after `now` at the fixed phase of `group`.
///
/// With an interval that counts from `now`, every late tick merges phases for ever. All followers then apply
/// their deferred entries at once. See `journal/follower-bursts.md`.
fn get_next_heartbeat_time(group: GroupId, now: Duration) -> Duration {
    // A worker's leaders have evenly spaced IDs, which a remainder or a multiplicative hash can map to few phases.
    let phase_index = SmallRng::seed_from_u64(group.0.into()).random_range(0..HEARTBEAT_PHASE_COUNT);
    let (now_ms, interval_ms) = (now.as_millis() as u64, GROUP_HEARTBEAT_INTERVAL.as_millis() as u64);
    let elapsed_ms = (now_ms + phase_index * interval_ms / HEARTBEAT_PHASE_COUNT) % interval_ms;
    Duration::from_millis(now_ms + interval_ms - elapsed_ms)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn spread_heartbeats_of_groups_that_ran_in_one_tick() {
        let now = Duration::from_micros(7_654_321);
        for id_distance in [1, 3, 6, 12, 36] {
            let mut group_counts = BTreeMap::<Duration, u32>::new();
            for index in 0..1000 {
                let time = get_next_heartbeat_time(GroupId(index * id_distance), now);
                assert!(now < time && time <= now + GROUP_HEARTBEAT_INTERVAL, "{time:?}");
                let next_time =
                    get_next_heartbeat_time(GroupId(index * id_distance), time + crate::TICK_INTERVAL);
                assert_eq!(next_time, time + GROUP_HEARTBEAT_INTERVAL);
                *group_counts.entry(time).or_default() += 1;
            }
            assert!(group_counts.values().all(|&count| count <= 150), "{id_distance}: {group_counts:?}");
        }
    }
}
