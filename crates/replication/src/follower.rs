//! A follower's reads and subscribers. See `journal/replica-reads.md`.
//!
//! A read waits for a read index that was requested after its arrival. The reads of one flush share the request.
//!
//! Subscribers get events as the follower applies its log. It applies in batches as long as no entry names a subscribed
//! stream. Otherwise it asks for commit notices, and applies at once.
//!
//! Silence on a subscription must mean that the stream is idle. So a follower with subscribers requests a read index
//! every second, and applying it renews a [`Lease`]. That detects a missing or deposed leader, lost entries and a stalled
//! state machine alike. The lease only limits delays: no result depends on it.

use std::time::Duration;

use rand::Rng;
use tailwater_raft::has_quorum;
use tailwater_streams::GroupTime;
use tailwater_types::{
    ClusterVersion, Entry, Fitness, FollowerDemand, LogIndex, Reply, Term, UseLeaderCause,
};

use crate::group::{Context, Group};
use crate::output::Requester;
use crate::reads::{PendingRead, ReadQueue};
use crate::subscriptions::DropCause;

/// A read goes to the leader after this long, which is below a router's timeout of the attempt.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// A request without a response is repeated after this long.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Slightly below two heartbeats of the leader, so that a renewal shares the packet of a heartbeat's response.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(900);
/// How long a due renewal waits for that heartbeat.
const MAX_RENEWAL_DELAY: Duration = Duration::from_millis(200);
/// The next renewal thus has about 2 s, which outlasts an election.
const MIN_LEASE_DURATION: Duration = Duration::from_secs(3);
/// The groups of an overloaded node lose their subscribers one after another, until this time.
pub(crate) const MAX_LEASE_DURATION: Duration = Duration::from_millis(3800);
/// A request for the notice of one entry takes three messages, and a notice takes one. So if entries for subscribers
/// are at most this far apart, a request covers [`NOTICE_WINDOW_ENTRY_COUNT`] further entries.
const MAX_DENSE_ENTRY_DISTANCE: u64 = 2;
const NOTICE_WINDOW_ENTRY_COUNT: u64 = 16;

/// A request for a read index.
#[derive(Debug, Clone, Copy)]
struct SentRequest {
    number: u64,
    term: Term,
    sent_at: Duration,
    notice_index: LogIndex,
}

/// The time for which a follower keeps its subscribers.
#[derive(Debug)]
struct Lease {
    /// On [`Context::running_time`].
    end_time: Duration,
    next_renewal_at: Duration,
    renewal: Option<Renewal>,
}

/// Succeeds once the read index of its request is applied.
#[derive(Debug)]
struct Renewal {
    request_number: u64,
    /// The maximum until the response arrives.
    index: LogIndex,
    /// On [`Context::running_time`].
    start_time: Duration,
}

/// What a replica has only while it follows, from its first read or subscriber on.
#[derive(Debug, Default)]
pub(crate) struct FollowerState {
    /// The round of each is its request number.
    reads: ReadQueue,
    /// Present while the replica has subscribers.
    lease: Option<Lease>,
    last_request: Option<SentRequest>,
    /// The highest request number that a read or a renewal waits for.
    awaited_request_number: u64,
    /// The last entry that a read, a renewal or a subscriber waits for. It can exceed the log.
    awaited_index: LogIndex,
    /// The last entry that may concern a subscriber.
    subscribed_index: LogIndex,
    /// Whether that has closely followed the previous one.
    is_dense: bool,
    /// The leader's time in the latest response.
    time: GroupTime,
}

impl FollowerState {
    pub(crate) fn has_reads(&self) -> bool {
        !self.reads.is_empty()
    }

    fn await_entry(&mut self, index: LogIndex) {
        if index > self.subscribed_index {
            self.is_dense = index <= self.subscribed_index + MAX_DENSE_ENTRY_DISTANCE;
            (self.subscribed_index, self.awaited_index) = (index, self.awaited_index.max(index));
        }
    }
}

/// Why a follower answers [`Reply::UseLeader`].
#[derive(Debug, Clone, Copy)]
pub(crate) enum Redirection {
    /// The read needs a proposal, an archive lookup or a TTL hold.
    Request,
    /// The replica is unusable, lags or is cut off.
    Replica,
    /// The read has waited for [`READ_TIMEOUT`].
    Timeout,
}

impl Context {
    /// Returns whether the cluster version lets followers have reads and subscribers.
    pub(crate) fn allows_replica_reads(&self) -> bool {
        self.proposals.accepted_versions.oldest >= ClusterVersion::REPLICA_READS
    }

    pub(crate) fn redirect_read(&mut self, requester: Requester, redirection: Redirection) {
        let counts = &mut self.stats.redirected_read_counts;
        let (count, cause) = match redirection {
            Redirection::Request => (&mut counts.request, UseLeaderCause::Request),
            Redirection::Replica => (&mut counts.replica, UseLeaderCause::Replica),
            Redirection::Timeout => (&mut counts.timeout, UseLeaderCause::Replica),
        };
        *count += 1;
        self.send_reply(requester, Reply::UseLeader(cause));
    }

    fn draw_lease_duration(&mut self) -> Duration {
        self.random.random_range(MIN_LEASE_DURATION..MAX_LEASE_DURATION)
    }
}

impl Group {
    /// Returns whether the state machine and the files are complete, trusted and readable. An unfit node may have a
    /// stalled disk, or no path to the object store.
    pub(crate) fn can_serve_as_follower(&self, context: &Context) -> bool {
        context.allows_replica_reads()
            && self.replica.is_verified()
            && !(self.is_frozen() || self.is_corrupt(context.now) || context.is_restoring(self.id))
            && context.get_fitness() > Fitness::Unfit
    }

    /// Returns whether the replica lags, or has no leader and too few peers for an election.
    fn is_read_index_out_of_reach(&self, context: &Context) -> bool {
        let is_up = |node| node == context.config.node_id || context.health.is_up(node);
        self.is_lagging(context)
            || !(self.is_leader_alive(context.now)
                || has_quorum(self.replica.get_log().get_membership(), is_up))
    }

    pub(crate) fn queue_follower_read(&mut self, read: PendingRead, context: &mut Context) {
        if !self.can_serve_as_follower(context) || self.is_read_index_out_of_reach(context) {
            return context.redirect_read(read.requester, Redirection::Replica);
        }
        let request_number = self.replica.get_next_request_number();
        let follower = self.follower.get_or_insert_default();
        if let Some(memory) = follower.reads.reserve_slot(&read, context) {
            follower.awaited_request_number = request_number;
            follower.reads.push_read(read.await_request(request_number, context.now + READ_TIMEOUT), memory);
        }
    }

    /// Notes the entries of an append, which follow `previous_index`.
    #[inline]
    pub(crate) fn await_subscribed_entries(&mut self, previous_index: LogIndex, entries: &[Entry]) {
        if let Some(follower) = self.follower.as_deref_mut().filter(|_| !self.subscriptions.is_empty()) {
            let indexes = (previous_index + 1).iter_through(LogIndex::MAX);
            let entries = indexes.zip(entries).filter(|(_, entry)| self.subscriptions.may_concern(entry));
            entries.for_each(|(index, _)| follower.await_entry(index));
        }
    }

    /// Notes the entries that have arrived before the latest subscriptions.
    fn await_unapplied_entries(&mut self) {
        let first_index = self.get_applied_index() + 1;
        let entries =
            first_index.iter_through(LogIndex::MAX).zip(self.replica.get_log().iter_from(first_index));
        if let Some((index, _)) = entries.filter(|(_, entry)| self.subscriptions.may_concern(entry)).last() {
            self.follower.get_or_insert_default().await_entry(index);
        }
    }

    /// Returns whether a read or a subscriber waits for this follower's state machine.
    #[inline]
    pub(crate) fn has_waiting_readers(&self) -> bool {
        (self.follower.as_deref())
            .is_some_and(|follower| follower.awaited_index > self.get_applied_index() || follower.has_reads())
    }

    /// Runs after the replica has accepted the response to `request_number`.
    pub(crate) fn handle_read_index(&mut self, request_number: u64, index: LogIndex, time: GroupTime) {
        let Some(follower) = self.follower.as_deref_mut() else { return };
        follower.time = time;
        let mut is_awaited = follower.reads.assign_index(request_number, index);
        if let Some(renewal) = follower.lease.as_mut().and_then(|lease| lease.renewal.as_mut())
            && renewal.request_number <= request_number
        {
            (renewal.index, is_awaited) = (renewal.index.min(index), true);
        }
        if is_awaited {
            follower.awaited_index = follower.awaited_index.max(index);
        }
    }

    /// Returns whether [`Self::send_read_index_request`] would send one.
    #[inline]
    pub(crate) fn is_read_index_request_due(&self, now: Duration) -> bool {
        let Some(follower) = self.follower.as_deref() else { return false };
        let request = follower.last_request.filter(|request| request.term == self.replica.get_term());
        let is_lost = |request: SentRequest| {
            self.replica.find_read_index(request.number).is_none() && now >= request.sent_at + RETRY_INTERVAL
        };
        let request = request.filter(|&request| !is_lost(request));
        let needs_index = self.replica.find_read_index(follower.awaited_request_number).is_none()
            && (follower.has_reads() || follower.lease.is_some())
            && request.is_none_or(|request| request.number < follower.awaited_request_number);
        let needs_notice = follower.awaited_index > self.replica.get_commit_index()
            && request.is_none_or(|request| request.notice_index < follower.awaited_index);
        (needs_index || needs_notice) && self.replica.get_leader().is_some() && !self.is_frozen()
    }

    /// Runs once in each flush of the group.
    #[inline]
    pub(crate) fn send_read_index_request(&mut self, context: &mut Context) {
        self.start_due_renewal(context);
        if !self.is_read_index_request_due(context.now) {
            return;
        }
        let follower = self.follower.as_deref().expect("a request is due");
        let needs_window = follower.is_dense && follower.awaited_index > self.replica.get_commit_index();
        let requested_index = follower.last_request.map(|request| request.notice_index);
        let notice_index = (follower.awaited_index
            + if needs_window { NOTICE_WINDOW_ENTRY_COUNT } else { 0 })
        .max(requested_index.unwrap_or_default());
        let has_subscribers = !self.subscriptions.is_empty() || follower.reads.has_subscribing_read();
        let number = self.call_replica(context, |replica, environment| {
            replica.request_read_index(FollowerDemand { notice_index, has_subscribers }, environment)
        });
        let (term, sent_at) = (self.replica.get_term(), context.now);
        self.follower.get_or_insert_default().last_request =
            number.map(|number| SentRequest { number, term, sent_at, notice_index });
    }

    #[inline]
    fn start_due_renewal(&mut self, context: &Context) {
        if let Some(follower) = self.follower.as_deref_mut()
            && let Some(lease) = &mut follower.lease
            && lease.renewal.is_none()
            && lease.next_renewal_at <= context.now
        {
            let request_number = self.replica.get_next_request_number();
            lease.renewal =
                Some(Renewal { request_number, index: LogIndex::MAX, start_time: context.running_time });
            lease.next_renewal_at = context.now + RENEWAL_INTERVAL;
            follower.awaited_request_number = request_number;
        }
    }

    /// Serves the reads whose index is applied, and updates the lease. Runs in each flush, after any entries are applied.
    #[inline]
    pub(crate) fn serve_follower(&mut self, context: &mut Context) {
        let Some(follower) = self.follower.as_deref_mut() else { return };
        if follower.has_reads() {
            let (mut reads, time) = (std::mem::take(&mut follower.reads), follower.time);
            let (can_serve, stream_count) =
                (self.can_serve_as_follower(context), self.subscriptions.count_streams());
            self.serve_follower_reads(&mut reads, can_serve.then_some(time), context);
            self.follower.get_or_insert_default().reads = reads;
            if self.subscriptions.count_streams() > stream_count {
                self.await_unapplied_entries();
            }
        }
        self.update_lease(context);
    }

    #[inline]
    fn update_lease(&mut self, context: &mut Context) {
        let applied_index = self.get_applied_index();
        let Some(follower) = self.follower.as_deref_mut() else { return };
        if self.subscriptions.is_empty() {
            follower.lease = None;
            return;
        }
        // Like a lease whose next renewal is due.
        let lease = follower.lease.get_or_insert_with(|| Lease {
            end_time: context.running_time + context.draw_lease_duration() - RENEWAL_INTERVAL,
            next_renewal_at: context.now,
            renewal: None,
        });
        if let Some(renewal) = lease.renewal.take_if(|renewal| renewal.index <= applied_index) {
            lease.end_time = renewal.start_time + context.draw_lease_duration();
        }
        if lease.end_time <= context.running_time {
            follower.lease = None;
            self.drop_subscriptions(DropCause::Lag, context);
        }
    }

    /// Returns when the group needs its next flush.
    #[inline]
    pub(crate) fn find_follower_wakeup_time(&self, now: Duration) -> Option<Duration> {
        let follower = self.follower.as_deref()?;
        match &follower.lease {
            _ if follower.has_reads() => Some(now),
            Some(lease) if lease.renewal.is_some() => Some(now),
            Some(lease) => Some(lease.next_renewal_at + MAX_RENEWAL_DELAY),
            None => None,
        }
    }

    /// Runs when a leader has stepped down, and keeps its subscribers.
    pub(crate) fn keep_subscribers_as_follower(&mut self, context: &mut Context) {
        if !self.subscriptions.is_empty() {
            self.follower.get_or_insert_default();
            self.await_unapplied_entries();
            self.update_lease(context);
        }
    }

    /// Returns the waiting reads.
    pub(crate) fn end_follower_state(&mut self) -> ReadQueue {
        self.follower.take().map(|follower| follower.reads).unwrap_or_default()
    }

    /// Runs when the state machine has become unusable, or is about to skip entries.
    pub(crate) fn stop_serving_readers(&mut self, cause: DropCause, context: &mut Context) {
        for read in self.end_follower_state().into_reads() {
            context.redirect_read(read.requester, Redirection::Replica);
        }
        self.drop_subscriptions(cause, context);
    }

    pub(crate) fn assert_follower_invariants(&self) {
        let (id, is_leader) = (self.id, self.replica.is_leader());
        assert!(!is_leader || self.follower.is_none(), "group {id}: a leader has a follower's state");
        let has_lease = self.follower.as_ref().is_some_and(|follower| follower.lease.is_some());
        assert!(
            self.subscriptions.is_empty()
                || ((is_leader || has_lease) && !self.is_frozen() && !self.is_diverged()),
            "group {id}: a replica has subscribers, but is frozen, has diverged, or follows without a lease"
        );
    }
}
