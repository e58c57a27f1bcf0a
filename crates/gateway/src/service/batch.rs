//! Executes a batch of appends.
//!
//! Results are sent in their order of completion, so that a group without a leader delays only its own
//! items. A task collects them, which releases the router's budget also if the client does not read.
//! They then wait in the worker's backlog, where an eviction aborts the response.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, select};
use tailwater_budget::Reservation;
use tailwater_router::{ClientClass, Writer};
use tailwater_types::ByteString;
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::Instant;

use super::bulk_write::convert_append;
use super::deadline::{Deadline, refuse_queued_write};
use super::delays::report_delays;
use super::dispatch::RequestDispatcher;
use super::permit::RequestPermit;
use super::write::CompleteAppend;
use super::{BodyAborted, MAX_LIVE_BATCH_BYTES, Response, ResponseBody, SMALL_BODY_BYTES};
use crate::backlog::HeldBytes;
use crate::budgets::PROCEDURE_BYTES;
use crate::protocol::batch::{BatchItem, write_result};
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::response::{CachePolicy, ResponseHead};

/// Reserved for each item until it has its result, and for the response. The router's budget covers the rest.
const RESULT_BYTES: usize = 256;

fn get_byte_count(item: &BatchItem) -> usize {
    item.as_ref().map_or(0, |(_, body)| body.len())
}

/// What a batch's response and the tasks that collect its results share.
struct BatchMemory {
    results: Reservation,
    permit: RequestPermit,
}

/// The body of the response to a batch.
pub struct BatchResults {
    first_lines: Option<HeldBytes>,
    lines: mpsc::UnboundedReceiver<HeldBytes>,
    _reservation: Rc<RefCell<BatchMemory>>,
}

impl BatchResults {
    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<Bytes, BodyAborted>>> {
        let lines = match self.first_lines.take() {
            None => ready!(self.lines.poll_recv(context)),
            first_lines => first_lines,
        };
        Poll::Ready(lines.map(|lines| lines.get_bytes().map_err(|_| BodyAborted)))
    }
}

impl RequestDispatcher {
    /// Submits `items` in order. The head waits for the first results, so that they share a packet.
    pub(super) async fn execute_batch(
        self: &Rc<Self>,
        writer: Writer,
        items: Vec<BatchItem>,
        deadline: Deadline,
        permit: RequestPermit,
    ) -> Result<Response, Problem> {
        items.iter().flatten().for_each(|(head, _)| self.service.router.prefetch_route(&head.name));
        let budgets = &self.service.metrics.budgets;
        let budget =
            if writer.class == ClientClass::LowRate { &budgets.uploads } else { &budgets.bulk_uploads };
        let Some(reservation) = budget.try_reserve_bytes((items.len() + 1) * RESULT_BYTES) else {
            let problem = Problem::new(ErrorCode::Overloaded, "too many batches are in progress");
            let problem = self.service.delay_write_retry(problem);
            self.service.report_refused_batch(&items, &problem);
            return Err(problem);
        };
        let (reservation, (sender, mut lines)) =
            (Rc::new(RefCell::new(BatchMemory { results: reservation, permit })), mpsc::unbounded_channel());
        if items.iter().map(get_byte_count).sum::<usize>() > MAX_LIVE_BATCH_BYTES {
            self.submit_in_parts(
                items,
                Writer { class: ClientClass::Busy, ..writer },
                deadline,
                sender,
                &reservation,
            )
            .await;
        } else {
            self.service.worker.scheduler.record_live_work();
            spawn_local(self.clone().collect_results(
                0,
                items,
                writer,
                deadline,
                sender,
                reservation.clone(),
            ));
        }
        let head = ResponseHead {
            content_type: Some(ByteString::from_static("application/x-ndjson")),
            cache_policy: Some(CachePolicy::NoStore),
            ..ResponseHead::new(200)
        };
        let first_lines = lines.recv().await;
        reservation.borrow_mut().permit.release_body();
        let results = BatchResults { first_lines, lines, _reservation: reservation };
        Ok(Response { head, body: ResponseBody::Results(Box::new(results)) })
    }

    fn report_delayed_items(&self, items: &[BatchItem]) {
        items.iter().flatten().for_each(|(head, _)| self.service.router.record_refusal(&head.name));
    }

    /// Submits a large batch as consecutive bulk writes.
    async fn submit_in_parts(
        self: &Rc<Self>,
        items: Vec<BatchItem>,
        writer: Writer,
        deadline: Deadline,
        sender: mpsc::UnboundedSender<HeldBytes>,
        reservation: &Rc<RefCell<BatchMemory>>,
    ) {
        let (mut items, mut first_index) = (items.into_iter(), 0);
        while items.len() > 0 {
            let (mut item_count, mut byte_count) = (0, 0);
            while item_count < items.len() && byte_count < MAX_LIVE_BATCH_BYTES {
                byte_count += get_byte_count(&items.as_slice()[item_count]);
                item_count += 1;
            }
            let admission = self.service.worker.scheduler.admit_bulk_write(byte_count);
            let report_delay = || self.report_delayed_items(items.as_slice());
            let admission = report_delays(deadline.limit_admission(admission), report_delay).await.ok();
            let mut part = Vec::with_capacity(item_count);
            for item in items.by_ref().take(item_count) {
                let item =
                    item.and_then(|item| admission.as_ref().map(|_| item).ok_or_else(refuse_queued_write));
                part.push(async { item.map(|(head, body)| convert_append(head, body))?.await }.await);
            }
            let results = self.clone().collect_results(
                first_index,
                part,
                writer,
                deadline,
                sender.clone(),
                reservation.clone(),
            );
            spawn_local(results.map(|()| drop(admission)));
            first_index += item_count;
        }
    }

    async fn collect_results(
        self: Rc<Self>,
        first_index: usize,
        items: Vec<BatchItem>,
        writer: Writer,
        deadline: Deadline,
        sender: mpsc::UnboundedSender<HeldBytes>,
        reservation: Rc<RefCell<BatchMemory>>,
    ) {
        let mut reserved_count = items.len();
        let (mut appends, timeout) = (Vec::with_capacity(items.len()), deadline.get_remaining_time());
        let (mut lines, mut shed_items, mut refusal_delay) = (Vec::new(), Vec::new(), Duration::ZERO);
        let mut large_appends = Vec::new();
        for (index, item) in (first_index..).zip(items) {
            if let Some(delay) = self.service.shed_item(&item, writer) {
                shed_items.push((index, item.ok().map(|(head, _)| (head.name, true))));
                refusal_delay = refusal_delay.max(delay);
                continue;
            }
            match item.and_then(|(head, body)| CompleteAppend::new(head, body)) {
                Ok(append) => {
                    if append.get_byte_count() > SMALL_BODY_BYTES {
                        large_appends.push((index, append.clone()));
                    }
                    appends.push((index, self.service.submit_append(append, writer, timeout)));
                }
                Err(problem) => self.record_result(index, Err(problem), &mut lines),
            }
        }
        if !shed_items.is_empty() {
            refusal_delay = self.service.choose_refusal_delay(refusal_delay);
        }
        let mut refusal_timer = pin!(tokio::time::sleep(refusal_delay));
        let mut response_end = pin!(sender.closed());
        poll_fn(|context| {
            if !shed_items.is_empty() && refusal_timer.as_mut().poll(context).is_ready() {
                shed_items.drain(..).for_each(|(index, stream)| {
                    let problem = self.service.refuse_shed_write().set_renewed_stream(stream);
                    self.record_result(index, Err(problem), &mut lines)
                });
            }
            // Results arrive in a few bursts, so polling all items is cheaper than a waker for each.
            appends.retain_mut(|(index, append)| {
                let admit_wait =
                    || self.service.permits.admit_cold_wait(&mut reservation.borrow_mut().permit);
                let poll =
                    self.service.router.poll_with_cold_waits(|| append.poll_unpin(context), admit_wait);
                let Poll::Ready(result) = poll else { return true };
                let large_append =
                    large_appends.extract_if(.., |(other_index, _)| other_index == index).next();
                let is_repeated = large_append.is_some_and(|item| {
                    result.as_ref().is_err_and(Problem::is_overload)
                        && self.try_repeat_item(item, deadline, &sender, &reservation)
                });
                if !is_repeated {
                    let result = result.map_err(|problem| self.service.delay_write_retry(problem));
                    self.record_result(*index, result, &mut lines);
                }
                false
            });
            if !lines.is_empty() {
                self.send_lines(std::mem::take(&mut lines), &sender);
            }
            let pending_count = appends.len() + shed_items.len();
            // One item of a group without a leader must not hold the memory of all others.
            if pending_count <= reserved_count / 4 {
                let reservation = &mut reservation.borrow_mut().results;
                let byte_count =
                    reservation.get_byte_count() - (reserved_count - pending_count) * RESULT_BYTES;
                reservation.shrink_to(byte_count);
                reserved_count = pending_count;
                appends.shrink_to_fit();
                shed_items.shrink_to_fit();
            }
            if pending_count == 0 { Poll::Ready(()) } else { response_end.as_mut().poll(context) }
        })
        .await;
    }

    /// Continues a large item that was refused as overloaded like a single bulk append. Returns false if the time or
    /// the memory does not suffice. It has its own task, because its batch's part must release its admission.
    #[cold]
    fn try_repeat_item(
        self: &Rc<Self>,
        (index, append): (usize, CompleteAppend),
        deadline: Deadline,
        sender: &mpsc::UnboundedSender<HeldBytes>,
        reservation: &Rc<RefCell<BatchMemory>>,
    ) -> bool {
        let (name, byte_count) = (append.get_name().clone(), append.get_byte_count());
        let memory =
            self.service.metrics.budgets.repeated_items.try_reserve_bytes(byte_count + PROCEDURE_BYTES);
        let Some(memory) = memory.filter(|_| Instant::now() < deadline.get_queue_end()) else { return false };
        let (dispatcher, sender, reservation) = (self.clone(), sender.clone(), reservation.clone());
        spawn_local(async move {
            let (service, _memory) = (&dispatcher.service, memory);
            let mut write = pin!(service.run_bulk_append(name, byte_count, deadline, async || Ok(append)));
            let write = poll_fn(|context| {
                let admit_wait = || service.permits.admit_cold_wait(&mut reservation.borrow_mut().permit);
                service.router.poll_with_cold_waits(|| write.poll_unpin(context), admit_wait)
            });
            if let Either::Right((result, _)) = select(pin!(sender.closed()), write).await {
                let mut lines = Vec::new();
                dispatcher.record_result(
                    index,
                    result.map_err(|problem| service.delay_write_retry(problem)),
                    &mut lines,
                );
                dispatcher.send_lines(lines, &sender);
            }
        });
        true
    }

    fn send_lines(&self, lines: Vec<u8>, sender: &mpsc::UnboundedSender<HeldBytes>) {
        _ = sender.send(self.service.worker.backlog.hold_bytes(
            lines.into_boxed_slice().into(),
            0,
            Waker::noop(),
        ));
    }

    fn record_result(&self, index: usize, result: Result<ResponseHead, Problem>, lines: &mut Vec<u8>) {
        if let Err(problem) = &result {
            self.count_problem(problem);
        }
        write_result(index, result, lines);
    }
}
