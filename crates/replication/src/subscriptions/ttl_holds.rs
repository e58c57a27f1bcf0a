//! TTL holds: each renewal of a tail commits the time until which that tail may stay open, and the stream's TTL
//! counts from that time. So the hold outlasts a fault of the tail's node, of the leader, or of both.
//!
//! The leader shortens a hold when a worker unsubscribes. It tracks the workers only for that purpose, so whatever
//! it does not know delays an expiry by at most one hold. All times are those of the service clock.
//! A tail of a stream without a short TTL renews no hold, so the update that sets one comes with a hold of its own.
//! See `journal/ttl-holds.md`.

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tailwater_streams::{Command, ServiceMillis, TtlHold};
use tailwater_types::{
    ClusterVersion, Expiry, IncarnationCondition, LogIndex, NodeId, Operation, StreamCommand, StreamId,
    StreamName, WorkerIndex,
};

use crate::group::{Context, Group};
use crate::output::Requester;

/// Exceeds the 21 s for which a ready node keeps a tail open without reaching the stream's voters.
const MAX_UNRENEWED_TAIL_MS: u64 = 25_000;
/// A renewal leaves 2% of the TTL to spare, which covers [`MAX_UNRENEWED_TAIL_MS`] from this TTL on.
const MIN_UNHELD_TTL_SECONDS: u64 = MAX_UNRENEWED_TAIL_MS / 20;

// A follower drops its subscriptions within its lease, and only then do those 21 s start.
const _: () =
    assert!(crate::follower::MAX_LEASE_DURATION.as_millis() + 21_000 < MAX_UNRENEWED_TAIL_MS as u128);

/// Returns whether the renewal of a tail must commit a hold.
pub(crate) fn needs_ttl_hold(hold: TtlHold) -> bool {
    hold.ttl_seconds < MIN_UNHELD_TTL_SECONDS
}

/// A worker that has renewed a tail, and has not unsubscribed. It outlasts a subscription that the leader drops.
#[derive(Debug)]
struct Holder {
    worker: (NodeId, WorkerIndex),
    /// The request of its latest renewal, or else one. An `Unsubscribe` with zero only moves a tail, and releases no hold.
    request_id: u64,
    end_time: ServiceMillis,
}

/// Invariant: `end_time` is at least `min_end_time` and each holder's `end_time`.
#[derive(Debug)]
struct HeldStream {
    name: StreamName,
    /// The hold's end once the entry `last_index` is applied.
    end_time: ServiceMillis,
    last_index: LogIndex,
    /// Covers the workers that are no holders: those of earlier leaders, and those that have unsubscribed.
    min_end_time: ServiceMillis,
    holders: SmallVec<[Holder; 1]>,
}

impl HeldStream {
    fn new(name: &StreamName, end_time: ServiceMillis) -> Self {
        Self {
            name: name.clone(),
            end_time,
            last_index: LogIndex::ZERO,
            min_end_time: end_time,
            holders: SmallVec::new(),
        }
    }

    /// Returns the earliest `end_time` that the invariant allows.
    fn compute_end_time(&self) -> ServiceMillis {
        self.holders.iter().map(|holder| holder.end_time).fold(self.min_end_time, ServiceMillis::max)
    }
}

/// The tails that the leader has no subscription for: those of followers and of an earlier leader, and those that it has dropped.
#[derive(Debug, Clone, Copy)]
struct UnknownTails {
    /// Later streams have none.
    last_stream_id: StreamId,
    /// On the shard's clock.
    end_time: Duration,
}

/// The holds that a leader has proposed in its term.
#[derive(Debug, Default)]
pub(crate) struct TtlHolds {
    streams: FxHashMap<StreamId, HeldStream>,
    unknown_tails: Option<UnknownTails>,
}

impl TtlHolds {
    pub(crate) fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    fn add_unknown_tails(&mut self, last_stream_id: StreamId, now: Duration) {
        let open_tails = self.unknown_tails.filter(|tails| now < tails.end_time);
        self.unknown_tails = Some(UnknownTails {
            last_stream_id: open_tails
                .map_or(last_stream_id, |tails| tails.last_stream_id.max(last_stream_id)),
            end_time: now + Duration::from_millis(MAX_UNRENEWED_TAIL_MS),
        });
    }

    /// Removes the holders whose time has ended, and the records that add nothing to their applied rows.
    pub(crate) fn remove_ended_holds(&mut self, now: ServiceMillis, applied_index: LogIndex) {
        self.streams.retain(|_, stream| {
            stream.holders.retain(|holder| holder.end_time > now);
            !stream.holders.is_empty() || stream.last_index > applied_index
        });
    }
}

/// What a tail's read must wait for before it is answered.
pub(crate) enum HoldOutcome {
    /// The entry with this index, which may be applied already, covers the tail.
    Covered(LogIndex),
    /// The entry with this index covers the tail, and also renews the TTL.
    Proposed(LogIndex),
    /// The replica accepts no proposals.
    Refused,
}

impl Group {
    /// Extends `hold`, which is the applied state of `name`, over the tails of `requester` until their next renewal has failed.
    /// The group is not full.
    pub(crate) fn hold_ttl(
        &mut self,
        name: &StreamName,
        hold: TtlHold,
        requester: Requester,
        now: ServiceMillis,
        context: &mut Context,
    ) -> HoldOutcome {
        if !needs_ttl_hold(hold) {
            return HoldOutcome::Covered(LogIndex::ZERO);
        }
        let interval_ms = Expiry::compute_renewal_interval_ms(hold.ttl_seconds);
        let required_end_time = now + MAX_UNRENEWED_TAIL_MS + interval_ms;
        let holds = &mut self.leader.ttl_holds.streams;
        let stream = holds.entry(hold.stream_id).or_insert_with(|| HeldStream::new(name, hold.end_time));
        let is_covered = stream.end_time >= required_end_time;
        if !is_covered && !self.replica.accepts_proposals() {
            return HoldOutcome::Refused;
        }
        let worker = (requester.node, requester.worker);
        stream.holders.retain(|holder| holder.worker != worker);
        stream.holders.push(Holder { worker, request_id: requester.request_id, end_time: required_end_time });
        if is_covered {
            return HoldOutcome::Covered(stream.last_index);
        }
        // The surplus of 3% of the TTL lets the renewals of many workers share one entry.
        let end_time = required_end_time + interval_ms * 3 / 5;
        self.propose_hold(hold.stream_id, end_time, true, context)
            .map_or(HoldOutcome::Refused, HoldOutcome::Proposed)
    }

    /// Records that any existing stream may have a tail without a subscription.
    pub(crate) fn record_unknown_tails(&mut self, context: &Context) {
        let last_stream_id = match self.has_unapplied_commands() {
            true => StreamId(u64::MAX),
            false => context.machines.get_header(self.id).last_stream_id,
        };
        self.leader.ttl_holds.add_unknown_tails(last_stream_id, context.now);
    }

    /// Records a follower's report that it has subscribers. It serves them from a state that can have later streams.
    pub(crate) fn record_follower_tails(&mut self, now: Duration) {
        self.leader.ttl_holds.add_unknown_tails(StreamId(u64::MAX), now);
    }

    /// Returns the hold for the tails of a stream to which `command` gives a short TTL. The caller's next two entries
    /// must be that hold and `command`.
    #[inline]
    pub(crate) fn plan_hold_for_update(
        &mut self,
        command: &StreamCommand,
        context: &Context,
    ) -> Option<Command> {
        let (Operation::UpdateMetadata(update) | Operation::UpdateMetadataOnce(update, _)) =
            &command.operation
        else {
            return None;
        };
        let Some(IncarnationCondition::Equals(stream_id)) = command.condition else { return None };
        let applied_hold = context.machines.find_ttl_hold(self.id, &command.name);
        if !matches!(update.expiry, Expiry::IdleSeconds(..MIN_UNHELD_TTL_SECONDS))
            || applied_hold.is_some_and(needs_ttl_hold)
        {
            return None;
        }
        let now = self.leader.clock.read_own_time(context.now)?;
        let TtlHolds { streams, unknown_tails } = &mut *self.leader.ttl_holds;
        let subscribers = self.subscriptions.get_subscribers(stream_id);
        let unknown_tail_ms = (unknown_tails.as_ref().filter(|tails| stream_id <= tails.last_stream_id))
            .map_or(0, |tails| tails.end_time.saturating_sub(context.now).as_millis() as u64);
        if subscribers.is_empty() && unknown_tail_ms == 0 {
            return None;
        }
        let stream = streams.entry(stream_id).or_insert_with(|| HeldStream::new(&command.name, now));
        stream.min_end_time = stream.min_end_time.max(now + unknown_tail_ms);
        for worker in
            subscribers.iter().flat_map(|&(node, workers)| workers.iter().map(move |index| (node, index)))
        {
            stream.holders.retain(|holder| holder.worker != worker);
            stream.holders.push(Holder { worker, request_id: 1, end_time: now + MAX_UNRENEWED_TAIL_MS });
        }
        (stream.end_time, stream.last_index) =
            (stream.compute_end_time(), self.replica.get_log().get_last().index + 2);
        Some(Command::HoldTtl {
            name: command.name.clone(),
            stream_id,
            end_time: stream.end_time,
            renews_ttl: false,
        })
    }

    /// Ends the hold of `worker`, unless it has renewed in a request after `last_request_id`.
    pub(crate) fn release_ttl_hold(
        &mut self,
        stream_id: StreamId,
        worker: (NodeId, WorkerIndex),
        last_request_id: u64,
        context: &mut Context,
    ) {
        let Some(stream) = self.leader.ttl_holds.streams.get_mut(&stream_id) else { return };
        let is_released = |holder: &Holder| holder.worker == worker && holder.request_id <= last_request_id;
        let Some(index) = stream.holders.iter().position(is_released) else { return };
        let Some(now) = self.leader.clock.read_own_time(context.now) else { return };
        // The worker's tails have ended by now, but its last renewal may have failed.
        stream.min_end_time = stream.min_end_time.max(now).min(stream.end_time);
        stream.holders.swap_remove(index);
        let end_time = stream.compute_end_time();
        if end_time < stream.end_time {
            self.propose_hold(stream_id, end_time, false, context);
        }
    }

    /// Returns `None` without a permit.
    fn propose_hold(
        &mut self,
        stream_id: StreamId,
        end_time: ServiceMillis,
        renews_ttl: bool,
        context: &mut Context,
    ) -> Option<LogIndex> {
        let name = self.leader.ttl_holds.streams[&stream_id].name.clone();
        let mut permit = self.acquire_permit(context)?;
        permit.activate_version(ClusterVersion::FIRST_GATED, context);
        let index =
            permit.propose_command(Command::HoldTtl { name, stream_id, end_time, renews_ttl }, context);
        let stream = self.leader.ttl_holds.streams.get_mut(&stream_id).expect("the caller has found it");
        (stream.end_time, stream.last_index) = (end_time, index);
        Some(index)
    }
}
