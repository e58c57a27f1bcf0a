//! Divides the router's memory among reads. See `journal/read-admission.md`.
//!
//! A read that finds no memory waits in a queue, in which clients take turns. The fetches of open tails have a queue of
//! their own, so that they do not wait for tails that are being opened. Cold requests count as reads. They
//! leave a part of the memory to hot ones, and all reads leave a part to writes.

use std::collections::VecDeque;

use tailwater_types::limits::{MAX_READ_PAGE_BYTES, SMALL_BODY_BYTES};
use tailwater_types::{ReadRequest, Request, RequestClass, RequestContext};

use super::fair_queue::FairQueue;
use super::{Entry, MAX_ADMITTED_COUNT, Owner, REQUEST_OVERHEAD_BYTES, Requests, State};
use crate::config::Millis;
use crate::tails::TailRead;
use crate::{RouteError, UnavailableCause};

/// The page size limit of a read that waits for a leader.
const REDUCED_PAGE_BYTES: usize = 8 << 10;
/// While more than [`FULL_PAGE_PERCENT`] of the budget is in use, a page gets the budget divided by this, but at most
/// [`SMALL_BODY_BYTES`]. Smaller pages would double the work of small responses just when the node is saturated.
const SMALL_PAGE_DIVISOR: usize = 1024;
const FULL_PAGE_PERCENT: usize = 50;
/// The rest is kept for writes, so that a mass resume cannot get them refused.
const READ_PERCENT: usize = 75;
/// Initial reads are refused while the queue's entries need this much memory beside the budget.
const QUEUE_PERCENT: usize = 25;

#[derive(Default)]
pub(super) struct ReadAdmission {
    /// The part of [`Requests::reserved_bytes`] that reads and cold requests hold.
    pub(super) reserved_bytes: usize,
    /// The slot and the sequence number of each read in [`State::Queued`], and of some that have ended.
    queue: FairQueue<(usize, u64)>,
    /// Like `queue`, for fetches. The two queues take turns.
    fetch_queue: VecDeque<(usize, u64)>,
    is_fetch_turn: bool,
}

impl ReadAdmission {
    fn get_queued_count(&self) -> usize {
        self.queue.get_length() + self.fetch_queue.len()
    }

    fn pop_queued_read(&mut self) -> Option<(usize, u64)> {
        self.is_fetch_turn = !self.is_fetch_turn;
        if self.queue.is_empty() || (self.is_fetch_turn && !self.fetch_queue.is_empty()) {
            self.fetch_queue.pop_front()
        } else {
            self.queue.pop_item(|_| false, |_| false)
        }
    }
}

impl Entry {
    /// Limits the page of a read to `max_page_bytes`, and sets its reservation to that page. Its memory must be released.
    pub(super) fn limit_page_bytes(&mut self, max_page_bytes: usize) {
        if let Request::Read(read) = &mut self.request {
            read.max_bytes = read.max_bytes.min(max_page_bytes as u32);
            self.reserved_bytes = REQUEST_OVERHEAD_BYTES + read.max_bytes as usize;
        }
    }
}

impl Requests {
    /// Returns the request's slot.
    pub fn submit_read(
        &mut self,
        read: ReadRequest,
        context: RequestContext,
        owner: Owner,
    ) -> Result<usize, RouteError> {
        let group = self.get_group(&read.name)?;
        let max_queue_length = match context.work_class {
            RequestClass::InitialRead => self.get_budget_share(QUEUE_PERCENT) / REQUEST_OVERHEAD_BYTES,
            _ => usize::MAX,
        };
        if self.reads.get_queued_count() > max_queue_length.min(MAX_ADMITTED_COUNT / 2) {
            if read.renews_ttl {
                self.record_refusal(&read.name, false);
            }
            return Err(RouteError::Unavailable(UnavailableCause::Overloaded));
        }
        let must_wait = self.reads.get_queued_count() > 0 || !self.has_memory_for_read();
        let slot = self.insert_entry(group, Request::Read(read), context, owner, 0);
        if must_wait {
            let entry = &mut self.entries[slot];
            let deadline = entry.deadline.min(self.now + context.get_max_queue_time().as_millis() as Millis);
            entry.state = State::Queued { deadline };
            match entry.owner {
                Owner::Tails(TailRead::Fetch(..)) => self.reads.fetch_queue.push_back((slot, entry.sequence)),
                _ => self.reads.queue.push_item(context.client_id.0, (slot, entry.sequence)),
            }
        } else {
            self.start_read(slot);
        }
        Ok(slot)
    }

    /// Returns whether [`Self::start_queued_reads`] has work.
    pub fn has_startable_reads(&self) -> bool {
        self.reads.get_queued_count() > 0 && self.has_memory_for_read()
    }

    pub fn start_queued_reads(&mut self) {
        while self.has_startable_reads()
            && let Some((slot, sequence)) = self.reads.pop_queued_read()
        {
            let Some(entry) = self.entries.get(slot).filter(|entry| entry.sequence == sequence) else {
                continue;
            };
            match entry.state {
                // Such reads would hold up those of other groups.
                State::Queued { .. } if self.has_long_search(entry.group) => self.fail_without_leader(slot),
                State::Queued { .. } => self.start_read(slot),
                _ => {}
            }
        }
    }

    /// Limits an admitted read to [`REDUCED_PAGE_BYTES`]. Returns the request's remaining reservation.
    pub(super) fn reduce_page_size(&mut self, slot: usize) -> usize {
        let entry = &self.entries[slot];
        if matches!(entry.request, Request::Read(_)) && entry.reserved_bytes > 0 {
            self.resize_read(slot, REDUCED_PAGE_BYTES);
        }
        self.entries[slot].reserved_bytes
    }

    pub(super) fn get_budget_share(&self, percent: usize) -> usize {
        self.config.get_request_budget_bytes() / 100 * percent
    }

    fn get_small_page_bytes(&self) -> usize {
        (self.config.get_request_budget_bytes() / SMALL_PAGE_DIVISOR)
            .clamp(REDUCED_PAGE_BYTES, SMALL_BODY_BYTES)
    }

    fn has_memory_for_read(&self) -> bool {
        self.reads.reserved_bytes <= self.get_budget_share(READ_PERCENT)
            && self.check_admission(REQUEST_OVERHEAD_BYTES + self.get_small_page_bytes()).is_ok()
    }

    /// Reserves the page size, which is reduced under memory pressure, and sends the read.
    fn start_read(&mut self, slot: usize) {
        let free_bytes = self.get_budget_share(FULL_PAGE_PERCENT).saturating_sub(self.reserved_bytes);
        // A scan that took all of `free_bytes` for each page would keep concurrent scans at the reduced size.
        let page_bytes = (free_bytes / 4 * 3).clamp(self.get_small_page_bytes(), MAX_READ_PAGE_BYTES);
        self.resize_read(slot, page_bytes);
        self.entries[slot].state = State::Waiting;
        self.dispatch_request(slot);
    }

    fn resize_read(&mut self, slot: usize, max_page_bytes: usize) {
        self.release_memory(slot);
        self.entries[slot].limit_page_bytes(max_page_bytes);
        self.charge_memory(slot);
    }
}
