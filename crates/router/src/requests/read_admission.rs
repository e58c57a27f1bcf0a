//! Divides the router's memory among reads. See `journal/read-admission.md`.
//!
//! A read that finds no memory waits in a queue, in which clients take turns. Cold reads leave a part of the memory to
//! hot ones, and all reads leave a part to writes.

use rustc_hash::FxHashMap;
use tailwater_types::limits::{MAX_READ_PAGE_BYTES, SMALL_BODY_BYTES};
use tailwater_types::{ClientId, ReadRequest, Request, RequestClass, RequestContext};

use super::fair_queue::FairQueue;
use super::{Entry, MAX_ADMITTED_COUNT, Owner, REQUEST_OVERHEAD_BYTES, Requests, State};
use crate::config::Millis;
use crate::{RouteError, UnavailableCause};

/// The page size limit of a read that waits for a leader.
const REDUCED_PAGE_BYTES: usize = 8 << 10;
/// While more than [`FULL_PAGE_PERCENT`] of the budget is in use, a page gets the budget divided by this, but at most
/// [`SMALL_BODY_BYTES`]. Smaller pages would double the work of small responses just when the node is saturated.
const SMALL_PAGE_DIVISOR: usize = 1024;
const FULL_PAGE_PERCENT: usize = 50;
/// While cold reads hold more of the budget, a client with more than an equal share of that starts no further one.
const UNSHARED_COLD_PERCENT: usize = 54;
/// While they hold more, no client does.
const INITIAL_COLD_PERCENT: usize = 62;
/// While they hold more, even the later pages of a response are refused.
const COLD_PERCENT: usize = 68;
/// The rest is kept for writes, so that a mass resume cannot get them refused.
const READ_PERCENT: usize = 75;
/// Initial reads are refused while the queue's entries need this much memory beside the budget.
const QUEUE_PERCENT: usize = 25;

#[derive(Default)]
pub(super) struct ReadAdmission {
    /// The part of [`Requests::reserved_bytes`] that reads hold.
    reserved_bytes: usize,
    /// The part of `reserved_bytes` for pages that their leader has reported as cold.
    cold_bytes: usize,
    cold_bytes_by_client: FxHashMap<ClientId, usize>,
    /// The slot and the sequence number of each read in [`State::Queued`], and of some that have ended.
    queue: FairQueue<(usize, u64)>,
}

impl ReadAdmission {
    pub(super) fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    /// Counts what the read `entry` holds.
    fn charge_read(&mut self, entry: &Entry) {
        self.reserved_bytes += entry.reserved_bytes;
        if entry.is_cold {
            self.cold_bytes += entry.reserved_bytes;
            *self.cold_bytes_by_client.entry(entry.context.client_id).or_default() += entry.reserved_bytes;
        }
    }

    /// Undoes [`Self::charge_read`].
    pub(super) fn release_read(&mut self, entry: &Entry) {
        self.reserved_bytes -= entry.reserved_bytes;
        if entry.is_cold {
            self.cold_bytes -= entry.reserved_bytes;
            let client_bytes = self.cold_bytes_by_client.entry(entry.context.client_id).or_default();
            *client_bytes -= entry.reserved_bytes;
            if *client_bytes == 0 {
                self.cold_bytes_by_client.remove(&entry.context.client_id);
            }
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
        if self.reads.queue.get_length() > max_queue_length.min(MAX_ADMITTED_COUNT / 2) {
            if read.renews_ttl {
                self.record_refusal(&read.name, false);
            }
            return Err(RouteError::Unavailable(UnavailableCause::Overloaded));
        }
        let must_wait = !self.reads.queue.is_empty() || !self.has_memory_for_read();
        let slot = self.insert_entry(group, Request::Read(read), context, owner, 0);
        if must_wait {
            let entry = &mut self.entries[slot];
            let deadline = entry.deadline.min(self.now + context.get_max_queue_time().as_millis() as Millis);
            entry.state = State::Queued { deadline };
            self.reads.queue.push_item(context.client_id.0, (slot, entry.sequence));
        } else {
            self.start_read(slot);
        }
        Ok(slot)
    }

    /// Returns whether [`Self::start_queued_reads`] has work.
    pub fn has_startable_reads(&self) -> bool {
        !self.reads.queue.is_empty() && self.has_memory_for_read()
    }

    pub fn start_queued_reads(&mut self) {
        while self.has_startable_reads()
            && let Some((slot, sequence)) = self.reads.queue.pop_item(|_| false, |_| false)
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

    /// Handles [`tailwater_types::Reply::ColdPage`]: the read keeps only the memory for `page_bytes`, or is refused.
    pub(super) fn handle_cold_page(&mut self, slot: usize, page_bytes: usize) {
        if !self.admits_cold_read(self.entries[slot].context) {
            self.cancel_attempt(slot);
            self.abandon_attempt(slot);
            return self.fail_request(slot, RouteError::Unavailable(UnavailableCause::ColdReadsOverloaded));
        }
        self.resize_read(slot, page_bytes, true);
        self.entries[slot].owner.wake_client();
    }

    /// Limits an admitted read to [`REDUCED_PAGE_BYTES`]. Returns the request's remaining reservation.
    pub(super) fn reduce_page_size(&mut self, slot: usize) -> usize {
        let entry = &self.entries[slot];
        if matches!(entry.request, Request::Read(_)) && entry.reserved_bytes > 0 {
            self.resize_read(slot, REDUCED_PAGE_BYTES, entry.is_cold);
        }
        self.entries[slot].reserved_bytes
    }

    /// Returns whether the leader has reported that the page of the read in `slot` is in the object store.
    pub fn is_cold_read(&self, slot: usize) -> bool {
        self.entries[slot].is_cold
    }

    fn admits_cold_read(&self, context: RequestContext) -> bool {
        let clients = &self.reads.cold_bytes_by_client;
        let equal_share = self.get_budget_share(UNSHARED_COLD_PERCENT) / clients.len().max(1);
        let exceeds_share = clients.get(&context.client_id).is_some_and(|bytes| *bytes > equal_share);
        let max_percent = match context.work_class {
            RequestClass::InitialRead if exceeds_share => UNSHARED_COLD_PERCENT,
            RequestClass::InitialRead => INITIAL_COLD_PERCENT,
            _ => COLD_PERCENT,
        };
        self.reads.cold_bytes <= self.get_budget_share(max_percent)
    }

    fn get_budget_share(&self, percent: usize) -> usize {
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
        self.resize_read(slot, page_bytes, false);
        self.entries[slot].state = State::Waiting;
        self.dispatch_request(slot);
    }

    /// Limits the page of the read in `slot` to `max_page_bytes`, and sets its reservation to that page.
    fn resize_read(&mut self, slot: usize, max_page_bytes: usize, is_cold: bool) {
        let entry = &mut self.entries[slot];
        self.reserved_bytes -= entry.reserved_bytes;
        self.reads.release_read(entry);
        let Request::Read(read) = &mut entry.request else { unreachable!("slot {slot} holds no read") };
        read.max_bytes = read.max_bytes.min(max_page_bytes as u32);
        (entry.reserved_bytes, entry.is_cold) = (REQUEST_OVERHEAD_BYTES + read.max_bytes as usize, is_cold);
        self.reserved_bytes += entry.reserved_bytes;
        self.reads.charge_read(entry);
    }
}
