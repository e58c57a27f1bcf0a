//! The response to `POST /v1/read?live=sse`, which carries many tails. See `journal/many-tails.md`.
//!
//! Each item has its own waker, so an event costs the same however many items are idle. The items of one
//! [`Priority`] take turns, and only when no item of a higher one has anything to send.

mod item;

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use futures::task::waker_ref;
use tailwater_access::Denial;
use tailwater_types::ClientId;

use self::item::{Item, ItemContext, ItemProgress, Priority};
use super::authorization::authorize_tails;
use super::deadline::Deadline;
use super::dispatch::RequestDispatcher;
use super::live::TEXT_EVENT_HEADERS;
use super::response_timer::{ResponseTimer, TimerEvent};
use super::{Response, ResponseBody};
use crate::budgets::TAIL_BYTES;
use crate::client::Client;
use crate::fair_share::FairReservation;
use crate::protocol::multi_tail::{MultiTailQuery, parse_tail_requests, write_problem_event};
use crate::protocol::problem::Problem;
use crate::protocol::response::ResponseHead;
use crate::protocol::sse::HEARTBEAT;
use crate::wake_queue::{RequestWaker, WakeQueue};

/// Most bytes of one stream between two events of the others.
const MAX_PART_BYTES: usize = 16 << 10;
/// Most items that one call polls, so that other tasks wait well under a millisecond.
const MAX_POLL_COUNT: usize = 128;
/// Reserved for each slot until the response ends: the slot, its waker and its entries in the queues.
const SLOT_BYTES: usize = 128;

struct Slot {
    /// Absent once the item has ended.
    item: Option<Box<Item>>,
    waker: Arc<RequestWaker>,
    /// Whether the index is in one of the `queues`.
    is_queued: bool,
}

/// Yields whole events and heartbeats.
pub struct MultiTailStream {
    shared: Rc<ItemContext>,
    slots: Vec<Slot>,
    open_count: usize,
    wake_queue: WakeQueue,
    /// The items that were woken, and have been neither polled nor paused since.
    woken_indexes: VecDeque<u32>,
    /// The paused items that may have events, by [`Priority`].
    queues: [VecDeque<u32>; 3],
    timer: ResponseTimer,
    is_ended: bool,
    _slot_reservation: FairReservation,
}

impl RequestDispatcher {
    /// Answers at once. The items open while the body is polled, so none waits for another.
    pub(super) fn open_multi_tail(
        self: &Rc<Self>,
        query: &MultiTailQuery,
        body: &[u8],
        deadline: Deadline,
        client: &Rc<Client>,
    ) -> Result<Response, Problem> {
        let (service, grant) = (&self.service, query.grant.as_ref().ok_or(Denial::Missing)?);
        let requests = authorize_tails(grant, parse_tail_requests(body)?);
        let subject_id = grant.subject_hash.map(ClientId);
        let reserve_memory = || {
            let reservations: Result<Vec<_>, _> =
                requests.iter().map(|_| service.permits.reserve_tail_bytes(subject_id, TAIL_BYTES)).collect();
            Ok((reservations?, service.permits.reserve_tail_bytes(subject_id, requests.len() * SLOT_BYTES)?))
        };
        let (reservations, slot_reservation) = reserve_memory().inspect_err(|problem: &Problem| {
            requests
                .iter()
                .flatten()
                .for_each(|(name, _)| service.report_refusal(Some((name, false)), problem))
        })?;
        client.record_concurrent_request();
        let shared = Rc::new(ItemContext {
            dispatcher: self.clone(),
            client: client.clone(),
            client_id: client.choose_client_id(subject_id),
            requests_base64: query.requests_base64,
        });
        let wake_queue = WakeQueue::default();
        let create_slot = |(index, (request, reservation))| Slot {
            item: Some(Box::new(Item::new(request, &shared, deadline, reservation))),
            waker: wake_queue.create_waker(index),
            is_queued: false,
        };
        let slots: Vec<_> = requests.into_iter().zip(reservations).enumerate().map(create_slot).collect();
        let heartbeat_seconds = query.heartbeat_seconds;
        let stream = MultiTailStream {
            shared,
            open_count: slots.len(),
            wake_queue,
            woken_indexes: (0..slots.len() as u32).collect(),
            slots,
            queues: Default::default(),
            timer: ResponseTimer::new(&service.config, client, heartbeat_seconds, grant.validity.clone()),
            is_ended: false,
            _slot_reservation: slot_reservation,
        };
        let static_headers = TEXT_EVENT_HEADERS;
        let head = ResponseHead { heartbeat_seconds, static_headers, ..ResponseHead::build_event_stream() };
        Ok(Response { head, body: ResponseBody::Tails(Box::new(stream)) })
    }
}

impl MultiTailStream {
    /// Returns whether only the items that are far behind have work.
    pub fn needs_bulk_turn(&self) -> bool {
        self.queues.iter().position(|queue| !queue.is_empty()) == Some(Priority::Bulk as usize)
            && self.woken_indexes.is_empty()
            && self.wake_queue.is_empty()
            && !self.is_ended
    }

    pub fn pause_output(&mut self, is_stream_blocked: bool, context: &Context<'_>) {
        self.collect_woken_items(context.waker());
        while let Some(index) = self.woken_indexes.pop_front() {
            self.slots[index as usize].waker.mark_dequeued();
            self.queue_item(index as usize);
        }
        if is_stream_blocked {
            for &index in self.queues.iter().flatten() {
                self.slots[index as usize].pause_item(true);
            }
        }
    }

    pub fn poll_next(&mut self, max_bytes: usize, context: &mut Context<'_>) -> Poll<Option<Bytes>> {
        // The transport makes such a call only in a bulk turn.
        let is_bulk_turn = self.needs_bulk_turn();
        let mut output = Vec::new();
        self.is_ended |= self.timer.has_token_ended();
        if self.timer.is_elapsed() {
            self.handle_timer(&mut output);
        }
        self.collect_woken_items(context.waker());
        for _ in 0..MAX_POLL_COUNT {
            let has_capacity = !self.is_ended && output.len() < max_bytes.max(1);
            let Some(index) = has_capacity.then(|| self.take_next_index(is_bulk_turn)).flatten() else {
                break;
            };
            self.poll_item(index, (max_bytes - output.len()).min(MAX_PART_BYTES), &mut output);
        }
        if output.is_empty() && !self.is_ended {
            if self.queues.iter().chain([&self.woken_indexes]).any(|queue| !queue.is_empty()) {
                context.waker().wake_by_ref();
            }
            ready!(self.timer.poll_deadline(context));
            self.handle_timer(&mut output);
        }
        Poll::Ready((!output.is_empty()).then(|| output.into()))
    }

    fn collect_woken_items(&mut self, task: &Waker) {
        self.wake_queue.take_keys(&mut self.woken_indexes, self.slots.len(), task);
    }

    fn take_next_index(&mut self, is_bulk_turn: bool) -> Option<usize> {
        // A woken item has either a live event, or a page that its previous turn has requested.
        while let Some(index) = self.woken_indexes.pop_front().map(|index| index as usize) {
            let slot = &self.slots[index];
            slot.waker.mark_dequeued();
            if !slot.is_queued && slot.get_priority().is_some_and(|priority| priority != Priority::Bulk) {
                return Some(index);
            }
            self.queue_item(index);
        }
        let queue_count = Priority::Bulk as usize + usize::from(is_bulk_turn);
        let index = self.queues[..queue_count].iter_mut().find_map(VecDeque::pop_front)?;
        self.slots[index as usize].is_queued = false;
        Some(index as usize)
    }

    /// Pauses the item at `index`, and puts it into the queue of its priority unless it is in one.
    fn queue_item(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        slot.pause_item(false);
        if let Some(priority) = slot.get_priority()
            && !std::mem::replace(&mut slot.is_queued, true)
        {
            self.queues[priority as usize].push_back(index as u32);
        }
    }

    fn poll_item(&mut self, index: usize, max_bytes: usize, output: &mut Vec<u8>) {
        let Slot { item: Some(item), waker, .. } = &mut self.slots[index] else { return };
        let poll = item.poll_events(
            index,
            &self.shared,
            max_bytes,
            output,
            &mut Context::from_waker(&waker_ref(waker)),
        );
        match poll {
            Poll::Pending if item.find_tail().is_some_and(|tail| tail.claim_reconnect(self.open_count)) => {
                self.is_ended = true
            }
            Poll::Pending => return,
            Poll::Ready(Ok(ItemProgress::Continuing)) => return self.queue_item(index),
            Poll::Ready(Ok(ItemProgress::Closed)) => {}
            Poll::Ready(Ok(ItemProgress::Draining)) => self.is_ended = true,
            Poll::Ready(Err(problem)) => {
                let dispatcher = &self.shared.dispatcher;
                let problem = dispatcher.service.delay_read_retry(problem);
                dispatcher.count_problem(&problem);
                write_problem_event(index, problem, output);
            }
        }
        self.slots[index].item = None;
        self.open_count -= 1;
        self.is_ended |= self.open_count == 0;
    }

    fn handle_timer(&mut self, output: &mut Vec<u8>) {
        let tail = self.slots.iter().find_map(|slot| slot.item.as_ref()?.find_tail());
        self.is_ended = self.is_ended || tail.is_some_and(|tail| tail.claim_reconnect(self.open_count));
        let claim_rotation = || tail.is_some_and(|tail| tail.claim_rotation(self.open_count));
        match self.timer.take_event(&self.shared.client, claim_rotation) {
            TimerEvent::Heartbeat => output.extend_from_slice(HEARTBEAT),
            TimerEvent::End => self.is_ended = true,
        }
    }
}

impl Slot {
    fn get_priority(&self) -> Option<Priority> {
        self.item.as_deref().map(Item::get_priority)
    }

    fn pause_item(&mut self, is_stream_blocked: bool) {
        if let Some(item) = &mut self.item {
            item.pause_output(is_stream_blocked, &mut Context::from_waker(&waker_ref(&self.waker)));
        }
    }
}
