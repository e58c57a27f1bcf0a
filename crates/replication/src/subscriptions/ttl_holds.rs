//! TTL holds: each renewal of a tail commits the time until which that tail may stay open, and the stream's TTL
//! counts from that time. So the hold outlasts a fault of the tail's node, of the leader, or of both.
//!
//! The leader shortens a hold when a worker unsubscribes. It tracks the workers only for that purpose, so whatever
//! it does not know delays an expiry by at most one hold. All times are those of the service clock.
//! See `journal/ttl-holds.md`.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tailwater_streams::{Command, ServiceMillis, TtlHold};
use tailwater_types::{ClusterVersion, Expiry, LogIndex, NodeId, StreamId, StreamName, WorkerIndex};

use crate::group::{Context, Group};
use crate::output::Requester;

/// Exceeds the 21 s for which a ready node keeps a tail open without reaching the stream's voters.
const MAX_UNRENEWED_TAIL_MS: u64 = 25_000;
/// A renewal leaves 2% of the TTL to spare, which covers [`MAX_UNRENEWED_TAIL_MS`] from this TTL on.
const MIN_UNHELD_TTL_SECONDS: u64 = MAX_UNRENEWED_TAIL_MS / 20;

/// A worker that has renewed a tail, and has not unsubscribed. It outlasts a subscription that the leader drops.
#[derive(Debug)]
struct Holder {
    worker: (NodeId, WorkerIndex),
    /// The request of its latest renewal.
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

/// The holds that a leader has proposed in its term.
#[derive(Debug, Default)]
pub(crate) struct TtlHolds(FxHashMap<StreamId, HeldStream>);

impl TtlHolds {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes the holders whose time has ended, and the records that add nothing to their applied rows.
    pub(crate) fn remove_ended_holds(&mut self, now: ServiceMillis, applied_index: LogIndex) {
        self.0.retain(|_, stream| {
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
        if hold.ttl_seconds >= MIN_UNHELD_TTL_SECONDS {
            return HoldOutcome::Covered(LogIndex::ZERO);
        }
        let interval_ms = Expiry::compute_renewal_interval_ms(hold.ttl_seconds);
        let required_end_time = now + MAX_UNRENEWED_TAIL_MS + interval_ms;
        let holds = &mut self.leader.subscriptions.ttl_holds.0;
        let stream = holds.entry(hold.stream_id).or_insert_with(|| HeldStream {
            name: name.clone(),
            end_time: hold.end_time,
            last_index: LogIndex::ZERO,
            min_end_time: hold.end_time,
            holders: SmallVec::new(),
        });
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

    /// Ends the hold of `worker`, unless it has renewed in a request after `last_request_id`.
    pub(crate) fn release_ttl_hold(
        &mut self,
        stream_id: StreamId,
        worker: (NodeId, WorkerIndex),
        last_request_id: u64,
        context: &mut Context,
    ) {
        let Some(stream) = self.leader.subscriptions.ttl_holds.0.get_mut(&stream_id) else { return };
        let is_released = |holder: &Holder| holder.worker == worker && holder.request_id <= last_request_id;
        let Some(index) = stream.holders.iter().position(is_released) else { return };
        let Some(now) = self.leader.clock.read_own_time(context.now) else { return };
        // The worker's tails have ended by now, but its last renewal may have failed.
        stream.min_end_time = stream.min_end_time.max(now).min(stream.end_time);
        stream.holders.swap_remove(index);
        let end_times = stream.holders.iter().map(|holder| holder.end_time);
        let end_time = end_times.fold(stream.min_end_time, ServiceMillis::max);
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
        let name = self.leader.subscriptions.ttl_holds.0[&stream_id].name.clone();
        let mut permit = self.acquire_permit(context)?;
        permit.activate_version(ClusterVersion::FIRST_GATED, context);
        let index =
            permit.propose_command(Command::HoldTtl { name, stream_id, end_time, renews_ttl }, context);
        let stream =
            self.leader.subscriptions.ttl_holds.0.get_mut(&stream_id).expect("the caller has found it");
        (stream.end_time, stream.last_index) = (end_time, index);
        Some(index)
    }
}
