//! Hands each request's result to its owner. Writes, reads and queries each have their own result type.

use std::task::{Context, Poll};

use rustc_hash::FxHashMap;
use tailwater_types::{Answer, Outcome, ReadResult, Request};

use super::{Attempt, Completion, Entry, Owner, RequestTiming, Requests, State};
use crate::tails::TailRead;
use crate::{RouteError, UnavailableCause};

/// The results that their futures have not yet taken, by the request's slot.
type ResultTable<T> = FxHashMap<usize, Result<T, RouteError>>;

#[derive(Default)]
pub(crate) struct Results {
    writes: ResultTable<Outcome>,
    reads: ResultTable<ReadResult>,
    queries: ResultTable<Answer>,
}

impl Results {
    pub(super) fn shrink_to_fit(&mut self) {
        self.writes.shrink_to_fit();
        self.reads.shrink_to_fit();
        self.queries.shrink_to_fit();
    }
}

/// What a successful request of one kind returns.
pub(crate) trait RequestOutput: Sized {
    fn get_table(results: &mut Results) -> &mut ResultTable<Self>;
}

impl RequestOutput for Outcome {
    fn get_table(results: &mut Results) -> &mut ResultTable<Self> {
        &mut results.writes
    }
}

impl RequestOutput for ReadResult {
    fn get_table(results: &mut Results) -> &mut ResultTable<Self> {
        &mut results.reads
    }
}

impl RequestOutput for Answer {
    fn get_table(results: &mut Results) -> &mut ResultTable<Self> {
        &mut results.queries
    }
}

impl Requests {
    /// Keeps `result` for the future of a client's request that has no current attempt.
    pub(super) fn finish_client_request<T: RequestOutput>(
        &mut self,
        slot: usize,
        result: Result<T, RouteError>,
    ) {
        T::get_table(&mut self.results).insert(slot, result);
        let entry = &mut self.entries[slot];
        entry.state = State::Finished;
        entry.owner.wake_client();
    }

    /// Finishes a read of any owner that has no current attempt.
    pub(super) fn finish_read(&mut self, slot: usize, result: Result<(ReadResult, Attempt), RouteError>) {
        if matches!(self.entries[slot].owner, Owner::Client(_)) {
            self.finish_client_request(slot, result.map(|(result, _)| result));
        } else if let Entry { owner: Owner::Tails(read), is_cold, .. } = self.remove_entry(slot) {
            self.completions.push(Completion { read, is_cold, result });
        }
    }

    /// Returns each read of the tails layer once it has become cold. Call it before any other request can end.
    pub fn pop_cold_tail_read(&mut self) -> Option<&TailRead> {
        let Owner::Tails(read) = &self.entries[self.cold_tail_slots.pop()?].owner else { return None };
        Some(read)
    }

    /// Fails the reads of the tails layer that wait for memory, a leader or the object store, unless `is_needed`. Any
    /// other is about to be answered, and its answer names the subscription to end.
    pub fn abort_unneeded_tail_reads(&mut self, is_needed: impl Fn(&TailRead) -> bool) {
        let is_unneeded = |entry: &Entry| {
            matches!(&entry.owner, Owner::Tails(read)
                if (entry.is_cold || !matches!(entry.state, State::InFlight(_))) && !is_needed(read))
        };
        let slots: Vec<_> =
            self.entries.iter().filter(|(_, entry)| is_unneeded(entry)).map(|(slot, _)| slot).collect();
        for slot in slots {
            self.abort_request(slot, RouteError::Unavailable(UnavailableCause::Overloaded));
        }
    }

    /// `error` describes the current attempt, if any, which must have had no effect.
    pub(super) fn fail_request(&mut self, slot: usize, error: RouteError) {
        self.end_attempt(slot);
        let entry = &self.entries[slot];
        self.delayed_streams.add_request(entry);
        let error = if entry.is_ambiguous { RouteError::Unknown } else { error };
        if entry.is_cold
            && matches!(
                (&entry.owner, &entry.request),
                (Owner::Client(_), Request::Read(_) | Request::Query(_))
            )
        {
            // A large request may need this memory before the future is polled.
            self.release_memory(slot);
            self.entries[slot].reserved_bytes = 0;
            self.charge_memory(slot);
        }
        match self.entries[slot].request {
            Request::Write(_) => self.finish_client_request::<Outcome>(slot, Err(error)),
            Request::Read(_) | Request::ReplicaRead(_) => self.finish_read(slot, Err(error)),
            Request::Query(_) => self.finish_client_request::<Answer>(slot, Err(error)),
        }
    }

    /// Abandons a client's request, finished or not, and frees its slot.
    pub fn cancel_request<T: RequestOutput>(&mut self, slot: usize) {
        T::get_table(&mut self.results).remove(&slot);
        self.cancel_attempt(slot);
        self.remove_entry(slot);
    }

    /// Frees the slot when it returns `Ready`.
    pub fn poll_result<T: RequestOutput>(
        &mut self,
        slot: usize,
        context: &Context<'_>,
    ) -> Poll<(Result<T, RouteError>, RequestTiming)> {
        let Some(result) = T::get_table(&mut self.results).remove(&slot) else {
            let Entry { owner, is_cold, .. } = &mut self.entries[slot];
            if *is_cold {
                self.polled_cold_slot = Some(slot);
            }
            if !matches!(owner, Owner::Client(Some(waker)) if waker.will_wake(context.waker())) {
                *owner = Owner::Client(Some(context.waker().clone()));
            }
            return Poll::Pending;
        };
        let entry = self.remove_entry(slot);
        let (leader, sent_at) = entry.last_attempt;
        let queue_milliseconds = (sent_at - entry.submission_time) as u32;
        let commit_microseconds = entry.commit_microseconds;
        Poll::Ready((result, RequestTiming { leader, queue_milliseconds, commit_microseconds }))
    }
}
