//! The times that a leader puts into its entries. See `journal/service-clock.md`.
//!
//! The *service clock* follows the leader's monotonic clock while the group accepts writes. A new leader
//! continues from the last entry in its log. So the clock counts neither an outage nor a step of any wall
//! clock, and an election loses only the time since that entry. A timer starts on the leader's own count, and fires
//! on the part of it that the [`QuorumClock`] confirms.
//!
//! A single check that finds the group slow is no outage. The leader's own count continues, but the confirmation waits
//! until the requests of that time, or their routers' reports, have arrived. It waits likewise for the reports of a
//! congested node, and for requests without names, as [`crate::delay_watermarks`] describes.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tailwater_raft::{get_quorum_value, has_quorum};
use tailwater_streams::{Command, GroupTime, LogRecord, MAX_CLOCK_SPREAD_MS, ServiceMillis};
use tailwater_types::{GroupId, LogIndex, Membership, Payload, QuorumTime, StreamName, UnixMillis};

use crate::Shard;
use crate::config::{GROUP_HEARTBEAT_INTERVAL, NODE_TIMEOUT};
use crate::group::{Context, Group};
use crate::quorum_clock::QuorumClock;

/// A longer interval between two checks means that the leader was paused, and is not counted.
const MAX_CHECK_INTERVAL: Duration = GROUP_HEARTBEAT_INTERVAL.saturating_mul(2);
/// The clock stands still for this long after a refusal, while the client waits for `Retry-After`. After an
/// outage, the pause also compensates for the time that was counted before a check detected it.
const REFUSAL_PAUSE: Duration = Duration::from_secs(2);
const _: () = assert!(MAX_CHECK_INTERVAL.as_millis() < REFUSAL_PAUSE.as_millis());
/// Writes can be waiting on the link of a voter that has been silent for this long. After a longer silence they
/// have been relayed, or their clients have left that node.
const DELAYING_SILENCE: Range<Duration> = Duration::from_millis(350)..Duration::from_secs(3);
/// Silences stop the clock for `DELAYING_SILENCE.end` in all, until there has been none for this long. Otherwise
/// one voter that pauses repeatedly would stop all timers of a group that accepts writes.
const SILENCE_RESET_INTERVAL: Duration = Duration::from_mins(1);
/// A router reports a request within this time after the previous attempt of its client was refused.
const DELAY_REPORT_PAUSE: Duration = Duration::from_secs(4);
/// Exceeds [`DELAY_REPORT_PAUSE`], so that not every report needs another entry.
const POSTPONEMENT_MS: u32 = 5_000;
/// A shard may postpone the timers of this many streams in a burst, and regains some in each tick.
const MAX_POSTPONEMENT_BURST_COUNT: usize = 1024;
const POSTPONEMENTS_PER_TICK: usize = 10;
/// The clock skips an interval while it is further ahead of a quorum. This exceeds the age and jitter of heartbeats.
const MAX_UNCONFIRMED_MS: u64 = 400;
/// The clock gets at most this far ahead of the reports, because a wider spread would make new deadlines suspect.
const MAX_UNREPORTED_TIME: Duration = Duration::from_millis(MAX_CLOCK_SPREAD_MS - 2_000);
/// Limits by how much the wrong time of a file can delay timers. It is 30 days.
const MAX_UPGRADE_DOWNTIME_MS: u64 = 30 * 86_400_000;
/// An idle group saves its service time whenever a third of its idle time is unsaved, within these bounds.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_SAVE_INTERVAL: Duration = Duration::from_mins(10);
/// A listing can show a stream for this long after its TTL has ended.
const MAX_LISTING_LAG: Duration = Duration::from_millis(100);
/// Without a TTL or a timeout, saving more often than this is not worth the writes.
const SAVES_PER_RETENTION: u64 = 16;
const NO_LIMIT: ServiceMillis = UnixMillis(u64::MAX);

const _: () = assert!(DELAY_REPORT_PAUSE.as_millis() < POSTPONEMENT_MS as u128);
const _: () = assert!(MIN_SAVE_INTERVAL.as_millis() <= MAX_SAVE_INTERVAL.as_millis());
const _: () = assert!(crate::config::NODE_HEARTBEAT_INTERVAL.as_millis() < MAX_UNCONFIRMED_MS as u128);
const _: () =
    assert!(crate::config::NODE_HEARTBEAT_INTERVAL.as_millis() < DELAYING_SILENCE.start.as_millis());

/// The state of a group at a check of its clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum CheckResult {
    Available,
    /// The quorum is silent but not yet down, or no waiting entry was applied since the previous check.
    Slow,
    Unavailable,
}

/// Invariant: `last_activity_time <= saved_time <= used_time`, and `checked_time <= used_time`.
#[derive(Debug)]
struct ServiceClock {
    /// The service time at `checked_at`.
    checked_time: Duration,
    checked_at: Duration,
    /// The latest time that was given out. The time after it is dropped if the next check fails.
    used_time: Duration,
    /// The time of the last entry.
    saved_time: Duration,
    /// The time of the election, or of the last entry that may have restarted a timer.
    last_activity_time: Duration,
    /// While present, the clock stands still. The first successful check from this instant on restarts it.
    stopped_until: Option<Duration>,
    quorum: QuorumClock,
    /// The last check that found a silent voter, and the total time of the recent such checks.
    last_silence: Option<Box<(Duration, Duration)>>,
    last_result: CheckResult,
    /// The time that a quorum had reported at the last check that found the group available and the clock running.
    available_time: ServiceMillis,
    /// No later time is confirmed. Two successful checks in a row set it to [`NO_LIMIT`], once the clock runs.
    confirmation_limit: ServiceMillis,
    /// Present if the last check has found a lag of reports.
    lag_history: Option<Box<LagHistory>>,
}

#[derive(Debug, Default)]
struct LagHistory {
    /// The instant and the service time of each check, from the last one before the watermark on.
    checks: VecDeque<(Duration, Duration)>,
    /// The clock does not count beyond this until the next check.
    max_time: Duration,
}

impl LagHistory {
    /// Returns a lower bound of the service time at the instant `watermark`.
    fn get_time_at(&self, watermark: Duration) -> Duration {
        let check = self.checks.front().filter(|&&(checked_at, _)| checked_at <= watermark);
        check.map_or(Duration::ZERO, |&(_, time)| time)
    }
}

impl ServiceClock {
    fn start(time: ServiceMillis, membership: &Membership, context: &Context) -> Self {
        let mut quorum = QuorumClock::start(time);
        quorum.anchor_followers(time, membership, context);
        let time = time.to_duration();
        Self {
            checked_time: time,
            checked_at: context.now,
            used_time: time,
            saved_time: time,
            last_activity_time: time,
            stopped_until: None,
            quorum,
            last_silence: None,
            last_result: CheckResult::Available,
            available_time: UnixMillis::from_duration(time),
            confirmation_limit: NO_LIMIT,
            lag_history: None,
        }
    }

    #[inline]
    fn read_time(&mut self, now: Duration) -> ServiceMillis {
        let elapsed = now.saturating_sub(self.checked_at);
        if self.stopped_until.is_none() && elapsed <= MAX_CHECK_INTERVAL {
            let max_time = self.lag_history.as_ref().map_or(Duration::MAX, |history| history.max_time);
            self.used_time = self.used_time.max(max_time.min(self.checked_time + elapsed));
        }
        UnixMillis::from_duration(self.used_time)
    }

    /// Returns the part of `used_time` on which timers may fire.
    #[inline]
    fn confirm_time(&mut self, membership: &Membership, context: &Context) -> ServiceMillis {
        let report_lag = context.delay_watermarks.measure_lag(context.now);
        if !report_lag.is_zero() && self.stopped_until.is_some() {
            // A late report may have stopped the clock after the deadline of its stream.
            self.confirmation_limit = UnixMillis::ZERO;
        }
        let checked_time =
            self.lag_history.as_ref().map(|history| history.get_time_at(context.now - report_lag));
        let reported_time = self.used_time.saturating_sub(report_lag).max(checked_time.unwrap_or_default());
        let time = self.confirmation_limit.min(UnixMillis::from_duration(reported_time));
        self.quorum.confirm_time(time, membership, context)
    }

    /// A lag above [`MAX_UNREPORTED_TIME`] slows the clock: it continues as the watermark passes its earlier checks.
    fn limit_unreported_time(&mut self, confirmed_time: ServiceMillis, context: &Context) {
        let report_lag = context.delay_watermarks.measure_lag(context.now);
        if report_lag.is_zero() {
            self.lag_history = None;
            return;
        }
        let (history, watermark) = (self.lag_history.get_or_insert_default(), context.now - report_lag);
        if history.checks.back().is_none_or(|&(_, time)| time < self.used_time) {
            history.checks.push_back((context.now, self.used_time));
        }
        while history.checks.get(1).is_some_and(|&(checked_at, _)| checked_at <= watermark) {
            history.checks.pop_front();
        }
        history.max_time =
            history.get_time_at(watermark).max(confirmed_time.to_duration()) + MAX_UNREPORTED_TIME;
    }

    fn stop_until(&mut self, end: Duration) {
        self.stopped_until = self.stopped_until.max(Some(end));
    }

    fn record_check(
        &mut self,
        result: CheckResult,
        has_silent_voter: bool,
        membership: &Membership,
        context: &Context,
    ) {
        let now = context.now;
        let interval = now.saturating_sub(self.checked_at);
        let was_available = std::mem::replace(&mut self.last_result, result) == CheckResult::Available;
        let is_slow = result == CheckResult::Slow;
        if result == CheckResult::Unavailable || (is_slow && !was_available) || interval > MAX_CHECK_INTERVAL
        {
            // The pause also compensates for the interval that a preceding slow check has counted.
            let counted_time = self.checked_time.saturating_sub(self.available_time.to_duration());
            self.stop_until(now + REFUSAL_PAUSE + counted_time.min(GROUP_HEARTBEAT_INTERVAL));
        } else if is_slow {
            self.read_time(now);
        } else if has_silent_voter && self.record_silence(now) {
            self.stop_until(now);
        } else {
            self.read_time(now);
            self.stopped_until.take_if(|end| *end <= now);
        }
        if result != CheckResult::Available {
            self.confirmation_limit = UnixMillis::ZERO;
        } else if self.stopped_until.is_none() {
            self.confirmation_limit = if was_available { NO_LIMIT } else { self.available_time };
            let own_time = UnixMillis::from_duration(self.used_time);
            self.available_time = self.quorum.compute_reported_time(own_time, membership, context);
        }
        self.limit_rate(membership, context);
        (self.checked_time, self.checked_at) = (self.used_time, now);
    }

    /// Returns whether the clock stands still for a silent voter.
    fn record_silence(&mut self, now: Duration) -> bool {
        let recent_silence = self
            .last_silence
            .as_deref()
            .copied()
            .filter(|&(checked_at, _)| now < checked_at + SILENCE_RESET_INTERVAL);
        let total =
            recent_silence.map_or(Duration::ZERO, |(_, total)| total) + now.saturating_sub(self.checked_at);
        self.last_silence = Some(Box::new((now, total)));
        total <= DELAYING_SILENCE.end
    }

    /// Skips the next interval if the clock has advanced further than those of a quorum. A spike explains such a lead.
    fn limit_rate(&mut self, membership: &Membership, context: &Context) {
        let time = UnixMillis::from_duration(self.used_time);
        self.quorum.anchor_followers(time, membership, context);
        let confirmed_time = self.confirm_time(membership, context);
        self.limit_unreported_time(confirmed_time, context);
        if self.last_result != CheckResult::Slow
            && self.quorum.measure_lead_ms(time, membership, context) > MAX_UNCONFIRMED_MS
        {
            self.stop_until(context.now);
        }
    }

    fn is_save_due(&self, min_interval: Duration) -> bool {
        let idle_time = self.used_time - self.last_activity_time;
        self.used_time - self.saved_time
            >= (idle_time / 3).max(min_interval).clamp(MIN_SAVE_INTERVAL, MAX_SAVE_INTERVAL)
    }
}

/// The clocks of one period of leadership.
#[derive(Debug, Default)]
pub(crate) struct LeaderClock {
    /// The voters' time at `estimated_at`.
    wall_time: QuorumTime,
    estimated_at: Duration,
    /// The lower wall-clock bound of the last entry. A listing may have relied on it, so no later time is lower.
    entry_wall_time: UnixMillis,
    service: Option<ServiceClock>,
    /// The applied index at the previous check, if entries were waiting then.
    waiting_index: Option<LogIndex>,
    /// Until when the reports of delayed requests that this replica got as a follower would have stopped the clock.
    reported_pause_end: Duration,
}

impl LeaderClock {
    /// The estimate advances on this node's clock, which may run fast. So its lower bound stays at what a quorum has reported.
    #[inline]
    fn read_wall_time(&self, membership: &Membership, context: &Context) -> QuorumTime {
        let age_ms = context.now.saturating_sub(self.estimated_at).as_millis() as u64;
        let estimate = self.wall_time.earliest.saturating_add(age_ms);
        let reported_time = get_quorum_value(membership, |node| {
            if node == context.config.node_id {
                context.wall_clocks.read_clock(node, context.now)
            } else {
                context.wall_clocks.find_reported_time(node)
            }
        });
        let earliest = reported_time.map_or(estimate, |time| time.min(estimate));
        let latest = estimate.saturating_add(self.wall_time.spread_ms);
        // A time from clocks that were far ahead must not outlast their correction.
        let is_plausible = self.entry_wall_time <= latest.saturating_add(MAX_CLOCK_SPREAD_MS);
        let earliest = if is_plausible { earliest.max(self.entry_wall_time) } else { earliest };
        QuorumTime { earliest, spread_ms: latest.saturating_distance_from(earliest) }
    }

    /// Returns the leader's own count of the service time, on which a timer starts.
    pub(crate) fn read_own_time(&mut self, now: Duration) -> Option<ServiceMillis> {
        Some(self.service.as_mut()?.read_time(now))
    }

    /// Stops the service clock, because a request that would have restarted a timer was refused.
    pub(crate) fn record_refusal(&mut self, now: Duration) {
        if let Some(clock) = &mut self.service {
            clock.stop_until(now + REFUSAL_PAUSE);
        }
    }
}

/// Limits the entries that postpone timers. During overload, they would displace appends.
#[derive(Debug, Default)]
pub(crate) struct PostponementBudget {
    recent_count: usize,
}

impl PostponementBudget {
    pub(crate) fn handle_tick(&mut self) {
        self.recent_count = self.recent_count.saturating_sub(POSTPONEMENTS_PER_TICK);
    }

    fn try_reserve_entries(&mut self, entry_count: usize) -> bool {
        let is_available = self.recent_count + entry_count <= MAX_POSTPONEMENT_BURST_COUNT;
        self.recent_count += if is_available { entry_count } else { 0 };
        is_available
    }
}

impl Group {
    #[inline]
    pub(crate) fn read_time(&mut self, context: &Context) -> GroupTime {
        let (clock, membership) = (&mut self.leader.clock, self.replica.get_log().get_membership());
        let wall = clock.read_wall_time(membership, context);
        let Some(clock) = &mut clock.service else { return wall.into() };
        let own_time = clock.read_time(context.now);
        let time = clock.confirm_time(membership, context);
        GroupTime { wall, service: Some(time), service_spread_ms: own_time - time }
    }

    /// Returns the time of an entry that the caller proposes. `is_activity` is whether it can restart a timer.
    #[inline]
    pub(crate) fn assign_entry_time(&mut self, is_activity: bool, context: &Context) -> GroupTime {
        let time = self.read_time(context);
        self.leader.clock.entry_wall_time = time.wall.earliest;
        if let Some(clock) = &mut self.leader.clock.service {
            clock.saved_time = clock.used_time;
            if is_activity {
                clock.last_activity_time = clock.used_time;
            }
        }
        time
    }

    /// A replica campaigns only while this is known.
    pub(crate) fn estimate_wall_time(&self, context: &Context) -> Option<QuorumTime> {
        context.wall_clocks.estimate_quorum_time(self.replica.get_log().get_membership(), context.now)
    }

    /// Runs when the replica has won an election.
    pub(crate) fn start_clock(&mut self, context: &Context) {
        let log = self.replica.get_log();
        let unapplied_time =
            (self.get_applied_index() + 1).iter_through(log.get_last().index).rev().find_map(|index| {
                let Payload::Command(record, _) = &log.get_entry(index)?.payload else { return None };
                Some(LogRecord::decode(record).ok()?.time)
            });
        self.leader.clock.entry_wall_time =
            unapplied_time.map_or(context.machines.get_applied_wall_time(self.id), |time| time.wall.earliest);
        let last_time = unapplied_time
            .and_then(|time| time.service)
            .or(context.machines.get_header(self.id).service_time);
        self.leader.clock.service =
            last_time.map(|time| ServiceClock::start(time, log.get_membership(), context));
        self.leader.clock.waiting_index = None;
        // The previous leader may not have acted on those reports.
        let pause_end = self.leader.clock.reported_pause_end;
        if let Some(clock) = self.leader.clock.service.as_mut().filter(|_| pause_end > context.now) {
            clock.stop_until(pause_end);
        }
        // Unlike a transfer, an election after a leader's silence ends an outage.
        if self.has_silent_voter(context) {
            self.leader.clock.record_refusal(context.now);
        }
        self.update_wall_time(context);
    }

    fn has_silent_voter(&self, context: &Context) -> bool {
        let is_silent = |node| DELAYING_SILENCE.contains(&context.health.get_silence(node, context.now));
        let voters = &self.replica.get_log().get_membership().voters;
        voters.iter().any(|&node| node != context.config.node_id && is_silent(node))
    }

    /// Also starts the group's first service clock. Existing streams have wall-clock deadlines, so with
    /// them that waits until the voters' clocks agree, and the clock continues from the stop of release 0.1.
    fn update_wall_time(&mut self, context: &Context) {
        let Some(time) = self.estimate_wall_time(context) else { return };
        (self.leader.clock.wall_time, self.leader.clock.estimated_at) = (time, context.now);
        if self.leader.clock.service.is_some() {
            return;
        }
        let is_empty = self.is_empty(context);
        if is_empty || time.spread_ms <= MAX_CLOCK_SPREAD_MS {
            let stop_time =
                self.find_legacy_stop_time(context).filter(|_| !is_empty).unwrap_or(time.earliest);
            let start_time =
                stop_time.clamp(time.earliest.saturating_sub(MAX_UPGRADE_DOWNTIME_MS), time.earliest);
            self.leader.clock.service =
                Some(ServiceClock::start(start_time, self.replica.get_log().get_membership(), context));
        }
    }

    /// Returns until when a quorum of the voters ran release 0.1, or this node's stop time if too few have reported one.
    fn find_legacy_stop_time(&self, context: &Context) -> Option<UnixMillis> {
        let own_time = context.condition.legacy_stop_time;
        let get_stop_time = |node| {
            if node == context.config.node_id { own_time } else { context.health.find_legacy_stop_time(node) }
        };
        get_quorum_value(self.replica.get_log().get_membership(), get_stop_time).or(own_time)
    }

    /// Returns whether the group has no stream, and no unapplied command that could create one.
    fn is_empty(&self, context: &Context) -> bool {
        context.machines.get_header(self.id).stream_count == 0 && !self.has_unapplied_commands()
    }

    pub(crate) fn has_unapplied_commands(&self) -> bool {
        let log = self.replica.get_log();
        let mut unapplied_entries = (self.get_applied_index() + 1)
            .iter_through(log.get_last().index)
            .filter_map(|index| log.get_entry(index));
        unapplied_entries.any(|entry| matches!(entry.payload, Payload::Command(..)))
    }

    /// Decides whether the time since the previous check counts. Runs with each of the leader's heartbeats.
    pub(crate) fn check_clock(&mut self, context: &mut Context) {
        self.update_wall_time(context);
        let (now, log) = (context.now, self.replica.get_log());
        let has_quorum_contact = |max_silence| {
            has_quorum(log.get_membership(), |node| {
                node == context.config.node_id || context.health.get_silence(node, now) <= max_silence
            })
        };
        let applied_index = self.get_applied_index();
        let is_stalled = self.leader.clock.waiting_index == Some(applied_index);
        let result = if !has_quorum_contact(NODE_TIMEOUT) || self.check_availability(true, context).is_some()
        {
            CheckResult::Unavailable
        } else if is_stalled || !has_quorum_contact(NODE_TIMEOUT / 2) {
            CheckResult::Slow
        } else {
            CheckResult::Available
        };
        self.leader.clock.waiting_index = (log.get_last().index > applied_index).then_some(applied_index);
        let has_silent_voter = self.has_silent_voter(context);
        let has_congested_link = log.get_membership().voters.iter().any(|&node| {
            context.health.has_backlog(node, now)
                && context.health.get_silence(node, now) >= DELAYING_SILENCE.start
        });
        let Some(clock) = &mut self.leader.clock.service else { return };
        // If even a voter's heartbeats wait behind a backlog, its reports may too, and only a probe shows for how long.
        if has_congested_link && !context.can_probe_nodes() {
            clock.stop_until(now + GROUP_HEARTBEAT_INTERVAL / 2);
        }
        clock.record_check(result, has_silent_voter, log.get_membership(), context);
        let time = clock.read_time(now);
        self.leader.ttl_holds.remove_ended_holds(time, applied_index);
        let has_short_timers = context.machines.get_header(self.id).has_short_timers();
        let min_interval_ms =
            if has_short_timers { 0 } else { context.condition.retention_ms / SAVES_PER_RETENTION };
        if result == CheckResult::Available && clock.is_save_due(Duration::from_millis(min_interval_ms)) {
            self.save_service_time(context);
        }
    }

    fn can_propose_postponements(&mut self, context: &mut Context) -> bool {
        self.replica.accepts_proposals()
            && !self.is_full(context)
            && !context.health.is_disk_stalled()
            && self.check_availability(true, context).is_none()
    }

    /// Postpones each timer of `names` that could fire before its request arrives, so that a delayed client does not
    /// stop the timers of all others. Stops the service clock if that is not possible. No `names` stands for any.
    pub(crate) fn record_delayed_requests(
        &mut self,
        names: &[StreamName],
        is_write: bool,
        context: &mut Context,
    ) {
        if is_write {
            context.retention_holds.add_holds(self.id, names, context.now, DELAY_REPORT_PAUSE);
        }
        if self.get_led_term().is_none() {
            self.leader.clock.reported_pause_end = context.now + DELAY_REPORT_PAUSE;
            return;
        }
        if !context.machines.get_header(self.id).has_short_timers() {
            return;
        }
        let can_propose = self.can_propose_postponements(context);
        let Some(clock) = &mut self.leader.clock.service else { return };
        let horizon = clock.read_time(context.now).saturating_add(DELAY_REPORT_PAUSE.as_millis() as u64);
        let due_names: Vec<_> = names
            .iter()
            .filter(|name| context.machines.may_time_out(self.id, name, is_write, horizon))
            .collect();
        let can_postpone = |budget: &mut PostponementBudget| {
            due_names.is_empty() || (can_propose && budget.try_reserve_entries(due_names.len()))
        };
        // No entry can postpone the TTL of a stream without a local row.
        let has_archived_name =
            names.iter().any(|name| context.machines.may_time_out_in_archive(self.id, name, horizon));
        if names.is_empty() || has_archived_name || !can_postpone(&mut context.postponement_budget) {
            return clock.stop_until(context.now + DELAY_REPORT_PAUSE);
        }
        for name in due_names {
            let command = Command::PostponeTimers { name: name.clone(), is_write, delay_ms: POSTPONEMENT_MS };
            match self.acquire_permit(context) {
                Some(permit) => _ = permit.propose_command(command, context),
                None => return self.record_delayed_requests(&[], is_write, context),
            }
        }
    }

    /// Returns the index at which the saved service time is recent enough to omit expired streams from a listing.
    pub(crate) fn save_time_for_listing(&mut self, context: &mut Context) -> LogIndex {
        let header = context.machines.get_header(self.id);
        let saved_time = header.service_time.unwrap_or(UnixMillis::ZERO);
        let Some(clock) =
            self.leader.clock.service.as_mut().filter(|_| header.last_idle_deadline > saved_time)
        else {
            return LogIndex::ZERO;
        };
        clock.read_time(context.now);
        if clock.used_time >= clock.saved_time + MAX_LISTING_LAG {
            self.save_service_time(context);
        }
        self.replica.get_log().get_last().index
    }

    /// Returns the part of `time` that is applied. Only that proves an expiry, because the next leader continues from it,
    /// and an earlier entry may still extend the deadline.
    pub(crate) fn limit_to_applied_time(&self, mut time: GroupTime, context: &Context) -> GroupTime {
        let saved_time = context.machines.get_header(self.id).service_time;
        time.service = time.service.map(|_| saved_time.unwrap_or_default());
        time.wall.earliest = time.wall.earliest.min(context.machines.get_applied_wall_time(self.id));
        time
    }

    /// Returns the index of an entry whose wall time is at least `time`, unless none can be proposed.
    pub(crate) fn save_wall_time(&mut self, time: UnixMillis, context: &mut Context) -> LogIndex {
        if self.leader.clock.entry_wall_time < time {
            self.save_service_time(context);
        }
        self.replica.get_log().get_last().index
    }

    pub(crate) fn save_service_time(&mut self, context: &mut Context) {
        // The entries that fill a group also save its time.
        if !context.health.is_disk_stalled()
            && !self.is_empty(context)
            && let Some(permit) = self.acquire_permit(context)
        {
            permit.propose_command(Command::SaveServiceTime, context);
        }
    }
}

impl Shard {
    /// Returns the time of `group`, if this node leads it.
    pub fn read_group_time(&mut self, group: GroupId) -> Option<GroupTime> {
        let group = self.groups.get_mut(group).filter(|group| group.get_led_term().is_some())?;
        Some(group.read_time(&self.context))
    }
}
