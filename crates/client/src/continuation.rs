//! Makes it safe to read a stream and append what it lacks, without an explicit barrier.
//!
//! An append of a dead process can arrive after that read. A producer that follows a read therefore sends a barrier
//! before its first value, and fails if that value has been stored in between. See `journal/safe-defaults.md`.

use std::collections::HashSet;

use http::Method;
use serde_json::value::RawValue;
use tailwater_types::{MediaType, OffsetToken, ReadStart, StreamName};

use crate::error::ClientError;
use crate::incarnation::Incarnation;
use crate::message::Request;
use crate::range::{RangeOptions, RangeStart};
use crate::running::EarlierAppends;
use crate::stream::Stream;

const MIN_READ_NAME_COUNT: usize = 4096;
/// Each barrier costs every running producer a round trip, so an unbounded number would starve a distant one.
const MAX_AUTOMATIC_BARRIER_INDEX: u64 = 32;

/// The stored names of the open streams that a client has read last, and that have had no new producer since.
#[derive(Debug, Default)]
pub(crate) struct ReadNames {
    newer_names: HashSet<StreamName>,
    older_names: HashSet<StreamName>,
}

impl ReadNames {
    fn insert_name(&mut self, name: &StreamName) {
        if self.newer_names.len() == MIN_READ_NAME_COUNT {
            self.older_names = std::mem::take(&mut self.newer_names);
        }
        self.newer_names.insert(name.clone());
    }

    fn remove_name(&mut self, name: &StreamName) -> bool {
        self.newer_names.remove(name) | self.older_names.remove(name)
    }
}

/// The steps before the first value of a producer that follows a read.
#[derive(Debug)]
pub(crate) struct Continuation {
    read_tail: Option<OffsetToken>,
    earlier_appends: EarlierAppends,
}

impl Stream {
    /// Call it after a finite read of an open stream, with `tail` if it has returned the last bytes.
    pub(crate) fn record_finite_read(&self, tail: Option<OffsetToken>) {
        self.client.0.read_names.lock().insert_name(&self.name);
        if tail.is_some() {
            *self.read_tail.lock() = tail;
        }
    }

    /// Call it for each page of a live read. If that continues the finite read, the caller has its bytes.
    pub(crate) fn extend_finite_read(&self, start: ReadStart, end: OffsetToken) {
        let mut read_tail = self.read_tail.lock();
        if read_tail.map(ReadStart::At) == Some(start) {
            *read_tail = Some(end);
        }
    }

    /// Call it before the first value is announced, so that no two producers wait for each other.
    pub(crate) fn take_continuation(&self) -> Option<Continuation> {
        let (has_name, read_tail) =
            (self.client.0.read_names.lock().remove_name(&self.name), self.read_tail.lock().take());
        (has_name || read_tail.is_some())
            .then(|| Continuation { read_tail, earlier_appends: EarlierAppends::count_appends(&self.name) })
    }
}

impl Continuation {
    /// After a failure or a cancellation, the next producer may continue from the same read.
    pub fn restore_read(&self, stream: &Stream) {
        let newer_tail = *stream.read_tail.lock();
        stream.record_finite_read(newer_tail.or(self.read_tail));
    }

    /// Returns the barrier's index, or `None` if the stream no longer has the incarnation `bound`.
    pub async fn fence_stream(
        &self,
        stream: &Stream,
        bound: Incarnation,
        first_append: &Request,
    ) -> Result<Option<u64>, ClientError> {
        let first_body = &first_append.body;
        let content_type = first_append.headers.get("content-type").and_then(|value| value.to_str().ok());
        let is_json = content_type.is_some_and(|value| MediaType::Json.matches_content_type(value));
        // A producer that has sent nothing stores its first value first, so only that can follow the read.
        // Waiting for one with another value would serialize concurrent continuations.
        let earlier_appends =
            self.earlier_appends.filter_unsent_bodies(|body| shares_start(body, first_body, is_json));
        // A barrier does not stop them, and their callers may have given up without dropping them.
        // Only the comparison needs their values.
        let timeout = stream.client.0.config.retry_timeout;
        if self.read_tail.is_some() && !earlier_appends.wait_for_outcomes(Some(bound), timeout).await {
            let cause = "another producer of this stream has unacknowledged earlier appends".to_owned();
            return Err(ClientError::Unavailable { cause, is_outcome_unknown: false });
        }
        // A stopped producer may have a higher barrier index than `bound`.
        let mut incarnation = stream.fetch_incarnation().await?;
        if incarnation.id != bound.id {
            return Ok(None);
        }
        if incarnation.barrier_index >= MAX_AUTOMATIC_BARRIER_INDEX {
            // A repetition of the last barrier returns the tail, and excludes no further append.
            incarnation.barrier_index -= 1;
        }
        let tail = stream.send_barrier(incarnation).await?;
        if let Some(start) = self.read_tail
            && start.stream_id == tail.stream_id
            && start.offset < tail.offset
            && is_stored_between(stream, start, tail, first_body).await?
        {
            let detail = format!(
                "the first value was stored after the read that ended at {start}; read the stream again"
            );
            return Err(ClientError::Rejected { status: 409, code: "stale_read".to_owned(), detail });
        }
        // This producer may be resuming after `restore_read`.
        stream.read_tail.lock().take_if(|read_tail| Some(*read_tail) == self.read_tail);
        Ok(Some(incarnation.barrier_index + 1))
    }
}

/// Returns whether the bytes from `start` to `end` begin with `body`, or are a prefix of it.
async fn is_stored_between(
    stream: &Stream,
    start: OffsetToken,
    end: OffsetToken,
    body: &[u8],
) -> Result<bool, ClientError> {
    let range = RangeOptions {
        start: RangeStart::Offset(ReadStart::At(start)),
        before: Some(end),
        max_bytes: Some(body.len() as u64),
        ..RangeOptions::default()
    };
    let mut request = stream.build_request(Method::GET);
    request.read_start = Some(range.start);
    request.target += &range.build_query();
    let response = match stream.send_request(&request).await {
        Err(error) if error.has_code("offset_trimmed") => return Ok(false),
        result => result?,
    };
    Ok(shares_start(&response.body, body, MediaType::Json.matches_content_type(response.get_content_type()?)))
}

/// Returns whether one body is a prefix of the other. JSON is compared as whole messages.
fn shares_start(first: &[u8], second: &[u8], is_json: bool) -> bool {
    if is_json {
        split_messages(first).into_iter().zip(split_messages(second)).all(|(first, second)| first == second)
    } else {
        first.starts_with(second) || second.starts_with(first)
    }
}

/// `body` is one message or an array of messages.
fn split_messages(body: &[u8]) -> Vec<&[u8]> {
    match serde_json::from_slice::<Vec<&RawValue>>(body) {
        Ok(messages) => messages.into_iter().map(|message| message.get().as_bytes()).collect(),
        Err(_) => vec![body.trim_ascii()],
    }
}
