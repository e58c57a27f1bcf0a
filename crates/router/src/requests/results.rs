//! Hands each request's result to its owner. Writes, reads and queries each have their own result type.

use std::task::{Context, Poll};

use rustc_hash::FxHashMap;
use tailwater_types::{Answer, Outcome, ReadResult, Request};

use super::{Attempt, Completion, Owner, RequestTiming, Requests, State};
use crate::RouteError;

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
        } else if let Owner::Tails(read) = self.remove_entry(slot).owner {
            self.completions.push(Completion { read, result });
        }
    }

    /// `error` describes the current attempt, if any, which must have had no effect.
    pub(super) fn fail_request(&mut self, slot: usize, error: RouteError) {
        self.end_attempt(slot);
        let entry = &self.entries[slot];
        self.delayed_streams.add_request(entry);
        let error = if entry.is_ambiguous { RouteError::Unknown } else { error };
        match entry.request {
            Request::Write(_) => self.finish_client_request::<Outcome>(slot, Err(error)),
            Request::Read(_) => self.finish_read(slot, Err(error)),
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
            let owner = &mut self.entries[slot].owner;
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
