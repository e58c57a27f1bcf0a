//! The requests in progress on one connection, and the order in which they are polled.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Waker};

use futures::task::waker_ref;
use tailwater_budget::Reservation;
use tailwater_http::{HeadError, Malformed, RequestHead, RequestKey, RequestSink, ServerSession};
use tailwater_router::Tail;
use tailwater_types::cpu_cache::prefetch_value;

use super::admission::Admission;
use super::exchange::{Exchange, Progress, RequestContext, Responder};
use crate::client::Client;
use crate::protocol::multi_tail::is_multi_tail_path;
use crate::wake_queue::{RequestWaker, WakeQueue};

/// Most requests that one turn polls, so that other tasks wait well under a millisecond.
const MAX_TURN_POLL_COUNT: usize = 256;
const PREFETCH_BATCH_LENGTH: usize = 16;

/// A connection is taken to carry only reads after this many in a row.
const MIN_READ_RUN_LENGTH: u8 = 64;

/// The table shrinks once it has this many slots for each request,
const MAX_SLOTS_PER_REQUEST: usize = 4;
/// and this many in addition: after any turn if their memory is reserved, and otherwise or at a periodic check.
const MAX_SPARE_SLOT_COUNTS: (usize, usize) = (1024, 32);
/// Reserved for each of those slots: itself, its waker, and its entries in the queues and in the session.
const SLOT_BYTES: usize = 256;

struct Slot {
    exchange: Exchange,
    waker: Arc<RequestWaker>,
    /// Whether the key is in `capacity_keys`.
    needs_capacity: bool,
    /// Whether the key is in `bulk_keys`.
    needs_bulk_turn: bool,
    is_write: bool,
}

pub struct ExchangeTable {
    shared: RequestContext,
    admission: Admission,
    /// Indexed by [`RequestKey`].
    slots: Vec<Slot>,
    /// Covers the slots once they have exceeded the smaller of [`MAX_SPARE_SLOT_COUNTS`].
    spare_memory: Option<Box<Reservation>>,
    wake_queue: WakeQueue,
    /// New requests stay in their order of arrival, which pipelined producers rely on for speed.
    ready_keys: VecDeque<u32>,
    /// Responses that wait for capacity in the output, in round-robin order.
    capacity_keys: VecDeque<u32>,
    /// Responses that wait for a bulk turn, in round-robin order.
    bulk_keys: VecDeque<u32>,
    active_count: u32,
    /// The active requests other than reads.
    write_count: u16,
    /// The recent maximum of `write_count`. It falls by one with each write, so a client stays busy between its bursts.
    peak_write_count: u16,
    /// By how much new requests have outnumbered the polls.
    unpolled_count: u16,
    /// Whether a request has begun since the last periodic check.
    has_new_request: bool,
    /// Reads since the last other request. Saturates.
    read_run_length: u8,
    is_tls: bool,
}

impl ExchangeTable {
    pub fn new(shared: RequestContext, is_tls: bool) -> Self {
        let (slots, wake_queue, ready_keys, capacity_keys, bulk_keys) = Default::default();
        Self {
            shared,
            admission: Admission::default(),
            slots,
            spare_memory: None,
            wake_queue,
            ready_keys,
            capacity_keys,
            bulk_keys,
            active_count: 0,
            write_count: 0,
            peak_write_count: 0,
            unpolled_count: 0,
            has_new_request: false,
            read_run_length: 0,
            is_tls,
        }
    }

    pub fn get_client(&self) -> &Client {
        &self.shared.client
    }

    pub fn carries_only_reads(&self) -> bool {
        self.read_run_length >= MIN_READ_RUN_LENGTH
    }

    #[cfg(test)]
    pub fn get_slot_count(&self) -> usize {
        self.slots.capacity()
    }

    pub fn get_request_count(&self) -> usize {
        self.active_count as usize
    }

    /// Returns whether more requests have arrived than the turns have polled.
    pub fn has_unpolled_requests(&self) -> bool {
        self.unpolled_count > 0
    }

    pub fn has_refused_request(&self) -> bool {
        self.admission.requires_closure() && self.active_count > 0
    }

    pub fn refuse_requests(&mut self) {
        self.admission = Admission::BeyondLimit;
    }

    pub fn has_write(&self) -> bool {
        self.write_count > 0
    }

    pub fn has_bulk_work(&self) -> bool {
        !self.bulk_keys.is_empty()
    }

    pub fn has_paused_upload(&self) -> bool {
        self.slots.iter().any(|slot| slot.exchange.is_upload_paused())
    }

    /// Returns whether another turn has work without a further wake-up.
    pub fn has_work(&self, has_capacity: bool) -> bool {
        self.has_unpolled_requests()
            || !self.ready_keys.is_empty()
            || (has_capacity && !self.capacity_keys.is_empty())
    }

    /// Polls one time slice of the requests that can advance.
    pub fn advance_exchanges(&mut self, task: &Waker, responder: &mut Responder<'_>) {
        self.unpolled_count = self.unpolled_count.saturating_sub(MAX_TURN_POLL_COUNT as u16);
        self.wake_queue.take_keys(&mut self.ready_keys, self.slots.len(), task);
        for poll_index in 0..MAX_TURN_POLL_COUNT {
            if poll_index % PREFETCH_BATCH_LENGTH == 0 {
                self.prefetch_ready_exchanges(responder.session);
            }
            if responder.has_capacity()
                && let Some(key) = self.capacity_keys.pop_front()
            {
                self.slots[key as usize].needs_capacity = false;
                self.advance_exchange(key as usize, responder);
            } else if let Some(key) = self.ready_keys.pop_front() {
                self.slots[key as usize].waker.mark_dequeued();
                self.advance_exchange(key as usize, responder);
            } else {
                break;
            }
        }
    }

    /// Follows each pointer for the next batch of requests before the next pointer, so that their cache misses overlap.
    fn prefetch_ready_exchanges(&self, session: &ServerSession) {
        let keys = self.ready_keys.iter().take(PREFETCH_BATCH_LENGTH).map(|&key| key as usize);
        let slots = keys.clone().map(|key| &self.slots[key]);
        slots.clone().for_each(prefetch_value);
        keys.for_each(|key| session.prefetch_request(key));
        for slot in slots.clone() {
            prefetch_value(&*slot.waker);
            slot.exchange.prefetch_state();
        }
        let streams = slots.filter_map(|slot| slot.exchange.find_event_stream());
        Tail::prefetch_polls(
            streams.inspect(|stream| stream.prefetch_timer()).map(|stream| stream.reader.get_tail()),
        );
    }

    /// Polls the responses that have waited for this bulk turn.
    pub fn advance_bulk_exchanges(&mut self, responder: &mut Responder<'_>) {
        for _ in 0..MAX_TURN_POLL_COUNT {
            let Some(key) =
                self.bulk_keys.pop_front_if(|_| responder.allows_bulk && responder.has_capacity())
            else {
                break;
            };
            self.slots[key as usize].needs_bulk_turn = false;
            self.advance_exchange(key as usize, responder);
        }
    }

    fn advance_exchange(&mut self, key: RequestKey, responder: &mut Responder<'_>) {
        let Slot { exchange, waker, needs_capacity, needs_bulk_turn, .. } = &mut self.slots[key];
        let waker = waker_ref(waker);
        let context = &mut Context::from_waker(&waker);
        exchange.poll_verification(&self.shared, &mut self.admission, context);
        match exchange.advance_response(key, &self.shared, context, responder) {
            Progress::NeedsCapacity if !std::mem::replace(needs_capacity, true) => {
                self.capacity_keys.push_back(key as u32)
            }
            Progress::NeedsBulkTurn if !std::mem::replace(needs_bulk_turn, true) => {
                self.bulk_keys.push_back(key as u32)
            }
            Progress::Pending | Progress::NeedsCapacity | Progress::NeedsBulkTurn => {}
            Progress::Finished => self.cancel_request(key),
        }
    }

    /// Performs one periodic check. Returns whether the connection has been idle since the last one.
    pub fn check_progress(&mut self, session: &mut ServerSession, output: &mut Vec<u8>) -> bool {
        for key in 0..self.slots.len() {
            if self.slots[key].exchange.check_progress(key, &self.shared, session) {
                self.shared.dispatcher.service.metrics.timed_out_connections.add(1);
                session.abort_response(key, output);
                self.cancel_request(key);
            }
            self.queue_if_runnable(key);
        }
        self.peak_write_count = self.write_count;
        let is_idle = !std::mem::take(&mut self.has_new_request) && self.active_count == 0;
        if is_idle {
            self.cancel_all_requests();
        }
        is_idle
    }

    /// Releases the slots of a past burst. This changes the keys of the remaining requests.
    pub fn shrink_table(&mut self, session: &mut ServerSession, is_periodic_check: bool) {
        let key_count = session.get_key_count();
        let spare_count = self.slots.len().saturating_sub(MAX_SLOTS_PER_REQUEST * key_count);
        // New requests keep their order.
        if spare_count <= MAX_SPARE_SLOT_COUNTS.1
            || !self.ready_keys.is_empty()
            || (spare_count <= MAX_SPARE_SLOT_COUNTS.0 && !is_periodic_check && self.try_reserve_slots())
        {
            return;
        }
        self.spare_memory = None;
        session.compact_keys(|old_key, new_key| {
            self.slots.swap(old_key, new_key);
            self.slots[new_key].waker.set_key(new_key);
        });
        self.slots.truncate(key_count);
        self.slots.shrink_to_fit();
        // All queues hold old keys. One poll of each request fills them again.
        self.wake_queue.clear_keys();
        (self.capacity_keys, self.bulk_keys) = Default::default();
        self.ready_keys = (0..key_count as u32).collect();
        for slot in &mut self.slots {
            (slot.needs_capacity, slot.needs_bulk_turn) = (false, false);
            slot.waker.mark_queued();
        }
    }

    fn try_reserve_slots(&mut self) -> bool {
        let create_reservation =
            || Box::new(self.shared.client.get_budgets().spare_slots.create_reservation());
        self.spare_memory
            .get_or_insert_with(create_reservation)
            .try_resize(self.slots.capacity() * SLOT_BYTES)
    }

    /// Also releases the table's memory. Wakers that are still held elsewhere become ineffective.
    pub fn cancel_all_requests(&mut self) {
        let (read_run_length, admission) = (self.read_run_length, std::mem::take(&mut self.admission));
        *self = Self { read_run_length, admission, ..Self::new(self.shared.clone(), self.is_tls) };
    }

    fn queue_if_runnable(&mut self, key: RequestKey) {
        if self.slots[key].exchange.is_runnable() {
            self.resume_response(key);
        }
    }
}

impl RequestSink for ExchangeTable {
    /// A refusal holds no permit until its first poll, and HPACK needs only 12 bytes of input for one.
    fn is_accepting_requests(&self) -> bool {
        usize::from(self.unpolled_count) < MAX_TURN_POLL_COUNT
    }

    fn begin_request(&mut self, key: RequestKey, head: Result<&RequestHead<'_>, HeadError>) {
        if self.slots.is_empty() {
            // An HTTP/1.1 connection never needs more.
            self.slots.reserve_exact(1);
        }
        while self.slots.len() <= key {
            let waker = self.wake_queue.create_waker(self.slots.len());
            self.slots.push(Slot {
                exchange: Exchange::Vacant,
                waker,
                needs_capacity: false,
                needs_bulk_turn: false,
                is_write: false,
            });
        }
        let is_read = head.as_ref().is_ok_and(|head| head.method == "GET" || is_multi_tail_path(head.path));
        self.read_run_length = if is_read { self.read_run_length.saturating_add(1) } else { 0 };
        if self.active_count > 0 {
            self.shared.client.record_concurrent_request();
        }
        if !is_read {
            self.peak_write_count = self.peak_write_count.saturating_sub(1).max(self.write_count);
            self.write_count += 1;
        }
        // The slot and its waker load while the head is parsed.
        prefetch_value(&self.slots[key]);
        prefetch_value(&*self.slots[key].waker);
        let new_exchange = Exchange::begin(
            &self.shared,
            &mut self.admission,
            head,
            self.is_tls,
            self.peak_write_count.into(),
        );
        let Slot { exchange, is_write, .. } = &mut self.slots[key];
        assert!(matches!(exchange, Exchange::Vacant), "request key {key} is in use");
        (*exchange, *is_write) = (new_exchange, !is_read);
        self.active_count += 1;
        self.unpolled_count = self.unpolled_count.saturating_add(1);
        self.has_new_request = true;
        self.queue_if_runnable(key);
    }

    fn receive_body(&mut self, key: RequestKey, bytes: &[u8]) {
        self.slots[key].exchange.receive_body(&self.shared, bytes);
        self.queue_if_runnable(key);
    }

    fn end_body(&mut self, key: RequestKey, result: Result<(), Malformed>) {
        self.slots[key].exchange.end_body(&self.shared, result);
        self.queue_if_runnable(key);
    }

    fn cancel_request(&mut self, key: RequestKey) {
        self.slots[key].exchange = Exchange::Vacant;
        self.active_count -= 1;
        self.write_count -= u16::from(std::mem::take(&mut self.slots[key].is_write));
    }

    fn resume_response(&mut self, key: RequestKey) {
        if self.slots[key].waker.mark_queued() {
            self.ready_keys.push_back(key as u32);
        }
    }
}
