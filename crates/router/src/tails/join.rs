//! Joins: tails that are being opened.
//!
//! Every join waits for a subscribing read that was submitted after it arrived, which makes it
//! linearizable. The first join of a name gets an *individual* read, which also returns its first
//! page. Joins that arrive while that name has an unfinished read use *shared* reads, one at a time.
//! These return only metadata, so no join waits for another one's cold bytes.

use std::task::{Context, Poll, Waker};

use smallvec::{SmallVec, smallvec};
use tailwater_types::{
    Bytes, ReadPage, ReadRequest, ReadResult, ReadStart, RequestContext, StreamError, StreamInfo, StreamName,
    StreamOffset,
};

use super::window::MAX_CHUNK_BYTES;
use super::{TailRead, Tails};
use crate::RouteError;
use crate::page_check::exceeds_tail;
use crate::requests::{Attempt, Owner, Requests};

/// Holds the new reader's slot on success.
pub(crate) type JoinResult = Result<Result<usize, StreamError>, RouteError>;

type JoinSlots = SmallVec<[u32; 4]>;

pub(super) enum Join {
    Waiting(ReadStart, Option<Waker>),
    Finished(JoinResult),
    /// The future was dropped. The slot is freed when the join's read finishes, or would start.
    Cancelled,
}

/// The joins that one read answers.
pub(crate) struct JoinBatch {
    name: StreamName,
    join_slots: JoinSlots,
    is_shared: bool,
}

#[derive(Default)]
pub(super) struct JoinQueue {
    /// The joins that arrived after the unfinished shared read was submitted.
    waiting_slots: JoinSlots,
    has_shared_read: bool,
    read_count: usize,
}

/// Returns `None` if a replica would reject `start`.
pub(super) fn resolve_start(start: ReadStart, info: &StreamInfo) -> Option<StreamOffset> {
    match start {
        ReadStart::Beginning => Some(info.start_offset),
        ReadStart::Tail => Some(info.tail_offset),
        ReadStart::At(token) | ReadStart::Pinned(token) => {
            let is_same_stream = info.accepts_token(token);
            let is_readable = (info.start_offset..=info.tail_offset).contains(&token.offset);
            (is_same_stream && is_readable).then_some(token.offset)
        }
    }
}

impl Tails {
    /// Returns the join's slot.
    pub fn begin_join(
        &mut self,
        requests: &mut Requests,
        name: StreamName,
        start: ReadStart,
        context: RequestContext,
    ) -> usize {
        let slot = self.joins.insert(Join::Waiting(start, None));
        let join_slots = smallvec![slot as u32];
        match self.join_queues.get_mut(&name) {
            None => self.submit_join_read(requests, name, join_slots, Some((start, context))),
            Some(queue) if queue.has_shared_read => queue.waiting_slots.push(slot as u32),
            Some(_) => self.submit_join_read(requests, name, join_slots, None),
        }
        slot
    }

    /// The read is shared unless `individual_start` is present.
    fn submit_join_read(
        &mut self,
        requests: &mut Requests,
        name: StreamName,
        join_slots: JoinSlots,
        individual_start: Option<(ReadStart, RequestContext)>,
    ) {
        let (start, context) = individual_start.unwrap_or((ReadStart::Tail, RequestContext::default()));
        let context = self.limit_join_context(context);
        let max_bytes = if start == ReadStart::Tail { 0 } else { MAX_CHUNK_BYTES as u32 };
        let read = ReadRequest { name: name.clone(), start, max_bytes, renews_ttl: true, subscribes: true };
        let is_shared = individual_start.is_none();
        let batch = JoinBatch { name: name.clone(), join_slots: join_slots.clone(), is_shared };
        match requests.submit_read(read, context, Owner::Tails(TailRead::Join(batch))) {
            Ok(_) => {
                let queue = self.join_queues.entry(name).or_default();
                queue.read_count += 1;
                queue.has_shared_read |= is_shared;
            }
            Err(error) => self.fail_joins(&join_slots, &Err(error)),
        }
    }

    pub(super) fn finish_join_read(
        &mut self,
        requests: &mut Requests,
        batch: JoinBatch,
        result: Result<(ReadResult, Attempt), RouteError>,
    ) {
        match result {
            Ok((Ok(page), _)) if exceeds_tail(&page) => {
                self.fail_joins(&batch.join_slots, &Err(RouteError::Corrupt))
            }
            Ok((Ok(page), attempt)) => self.admit_joins(requests, &batch, &page, attempt),
            Ok((Err(rejection), _)) => self.fail_joins(&batch.join_slots, &Ok(Err(rejection))),
            Err(error) => self.fail_joins(&batch.join_slots, &Err(error)),
        }
        let queue = self.join_queues.get_mut(&batch.name).expect("a name with a join read has a queue");
        queue.read_count -= 1;
        queue.has_shared_read &= !batch.is_shared;
        let mut next_slots =
            if batch.is_shared { std::mem::take(&mut queue.waiting_slots) } else { JoinSlots::new() };
        if queue.read_count == 0 {
            self.join_queues.remove(&batch.name);
        }
        next_slots.retain(|slot| {
            let is_cancelled = matches!(self.joins[*slot as usize], Join::Cancelled);
            if is_cancelled {
                self.joins.remove(*slot as usize);
            }
            !is_cancelled
        });
        if !next_slots.is_empty() {
            self.submit_join_read(requests, batch.name, next_slots, None);
        }
    }

    pub(super) fn has_waiting_join(&self, batch: &JoinBatch) -> bool {
        batch.join_slots.iter().any(|&slot| matches!(self.joins[slot as usize], Join::Waiting(..)))
    }

    fn admit_joins(&mut self, requests: &mut Requests, batch: &JoinBatch, page: &ReadPage, attempt: Attempt) {
        let group = batch.name.get_group(requests.config.partitioning);
        let subscription_slot =
            self.upsert_subscription(requests, &batch.name, group, &page.info, attempt.node);
        self.attach_subscription(requests, subscription_slot, attempt, page.info.expiry);
        for &slot in &batch.join_slots {
            let Join::Waiting(start, _) = self.joins[slot as usize] else {
                self.joins.remove(slot as usize);
                continue;
            };
            let position = if batch.is_shared {
                resolve_start(start, &page.info).map(|offset| (offset, Bytes::new()))
            } else {
                Some((page.offset, page.data.clone()))
            };
            if let Some((offset, first_page)) = position {
                let reader_slot = self.add_reader(subscription_slot, offset, first_page);
                self.finish_join(slot as usize, Ok(Ok(reader_slot)), batch.join_slots.len());
            } else {
                // Only a replica builds rejections.
                self.submit_join_read(
                    requests,
                    batch.name.clone(),
                    smallvec![slot],
                    Some((start, RequestContext::default())),
                );
            }
        }
        self.update_linger(subscription_slot);
    }

    fn fail_joins(&mut self, join_slots: &[u32], failure: &JoinResult) {
        for slot in join_slots {
            self.finish_join(*slot as usize, failure.clone(), join_slots.len());
        }
    }

    fn finish_join(&mut self, slot: usize, result: JoinResult, batch_size: usize) {
        match std::mem::replace(&mut self.joins[slot], Join::Finished(result)) {
            Join::Waiting(_, waker) => self.wake_queue.wake_task(waker, batch_size),
            Join::Cancelled => drop(self.joins.remove(slot)),
            Join::Finished(_) => unreachable!("join in slot {slot} finished twice"),
        }
    }

    /// Frees the slot when it returns `Ready`.
    pub fn poll_join(&mut self, slot: usize, context: &Context<'_>) -> Poll<JoinResult> {
        if let Join::Waiting(_, waker) = &mut self.joins[slot] {
            *waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        match self.joins.remove(slot) {
            Join::Finished(result) => Poll::Ready(result),
            _ => unreachable!("join in slot {slot} was polled after its cancellation"),
        }
    }

    pub fn cancel_join(&mut self, slot: usize) {
        if let Join::Finished(result) = std::mem::replace(&mut self.joins[slot], Join::Cancelled) {
            self.joins.remove(slot);
            if let Ok(Ok(reader_slot)) = result {
                self.remove_reader(reader_slot);
            }
        }
    }
}
