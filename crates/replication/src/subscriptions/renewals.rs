//! The TTL renewals that a leader expects from workers with open tails.
//!
//! A worker that cannot reach the leader keeps its tails open until its own requests time out. So if a renewal is
//! overdue, the stream's TTL must count from the latest end of those tails. The times are those of the service
//! clock, which skips the group's own outages. See `journal/bugs/ttl-shortened-by-crash-during-read.md`.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tailwater_streams::ServiceMillis;
use tailwater_types::{Expiry, NodeId, StreamId, StreamName, WorkerIndex};

/// Exceeds the 21 s for which a ready node keeps a tail open without reaching the stream's voters.
const MAX_UNRENEWED_TAIL_MS: u64 = 25_000;
/// A renewal leaves 2% of the TTL to spare, which covers [`MAX_UNRENEWED_TAIL_MS`] from this TTL on.
const MIN_UNTRACKED_TTL_SECONDS: u64 = MAX_UNRENEWED_TAIL_MS / 20;
/// A renewal is overdue once it is late by this time, or by a third of the TTL.
const MAX_RENEWAL_DELAY_MS: u64 = 3_000;

type Worker = (NodeId, WorkerIndex);

#[derive(Debug)]
struct TailedStream {
    name: StreamName,
    ttl_ms: u64,
    /// When each worker's next renewal is due. Never empty.
    due_times: SmallVec<[(Worker, ServiceMillis); 1]>,
}

/// An entry outlasts its subscription, which a link reset drops while the tails are still open.
#[derive(Debug, Default)]
pub(crate) struct ExpectedRenewals(FxHashMap<StreamId, TailedStream>);

/// A stream whose tails may be open without renewing it.
pub(crate) struct OverdueRenewal<'a> {
    pub(crate) name: &'a StreamName,
    /// The stream does not expire before this time.
    pub(crate) current_deadline: ServiceMillis,
    pub(crate) required_deadline: ServiceMillis,
}

impl ExpectedRenewals {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn expect_renewal(
        &mut self,
        stream_id: StreamId,
        name: &StreamName,
        ttl_seconds: u64,
        worker: Worker,
        now: ServiceMillis,
    ) {
        if ttl_seconds >= MIN_UNTRACKED_TTL_SECONDS {
            return;
        }
        let stream = self.0.entry(stream_id).or_insert_with(|| TailedStream {
            name: name.clone(),
            ttl_ms: ttl_seconds * 1000,
            due_times: SmallVec::new(),
        });
        stream.due_times.retain(|(other, _)| *other != worker);
        stream.due_times.push((worker, now + Expiry::compute_renewal_interval_ms(ttl_seconds)));
    }

    pub(crate) fn remove_worker(&mut self, stream_id: StreamId, worker: Worker) {
        let Some(stream) = self.0.get_mut(&stream_id) else { return };
        stream.due_times.retain(|(other, _)| *other != worker);
        if stream.due_times.is_empty() {
            self.remove_stream(stream_id);
        }
    }

    pub(crate) fn remove_stream(&mut self, stream_id: StreamId) {
        self.0.remove(&stream_id);
    }

    /// Removes each overdue renewal for which `try_postpone` returns true.
    pub(crate) fn remove_overdue(
        &mut self,
        now: ServiceMillis,
        mut try_postpone: impl FnMut(OverdueRenewal<'_>) -> bool,
    ) {
        self.0.retain(|_, TailedStream { name, ttl_ms, due_times }| {
            due_times.retain(|&mut (_, due_time)| {
                let current_deadline = due_time + *ttl_ms;
                let required_deadline = current_deadline + MAX_UNRENEWED_TAIL_MS;
                now < due_time + MAX_RENEWAL_DELAY_MS.min(*ttl_ms / 3)
                    || !try_postpone(OverdueRenewal { name, current_deadline, required_deadline })
            });
            !due_times.is_empty()
        });
    }
}
