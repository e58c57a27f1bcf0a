//! One tail of a response that carries many.

use std::rc::Rc;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tailwater_router::{Tail, TailItem};
use tailwater_types::{ClientId, ReadStart, StreamName};

use crate::budgets::TAIL_BYTES;
use crate::client::Client;
use crate::fair_share::FairReservation;
use crate::protocol::multi_tail::{ItemEncoder, TailRequest};
use crate::protocol::problem::Problem;
use crate::service::deadline::Deadline;
use crate::service::delays::report_delays;
use crate::service::dispatch::RequestDispatcher;
use crate::service::live::extract_chunk;
use crate::service::page_reader::start_read;
use crate::service::tail_reader::TailReader;

/// The part of a JSON message that an item's own reservation covers.
const INCLUDED_HELD_BYTES: usize = 1 << 10;
/// An item with at most this many unread bytes counts as live.
const MAX_LIVE_BACKLOG_BYTES: u64 = 1 << 10;

/// What the items of one response share.
pub struct ItemContext {
    pub dispatcher: Rc<RequestDispatcher>,
    pub client: Rc<Client>,
    pub client_id: ClientId,
    pub requests_base64: bool,
}

/// The result of a successful poll.
pub enum ItemProgress {
    /// The item must be polled again.
    Continuing,
    /// The stream's closure is written.
    Closed,
    /// The node ends its tails.
    Draining,
}

/// The order in which items get to write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// The item opens, or its last event has reached the tail or nearly so.
    Live,
    /// It is a little behind.
    CatchUp,
    /// It is so far behind that it needs the connection's bulk turns.
    Bulk,
}

enum State {
    Opening(LocalBoxFuture<'static, Result<TailReader, Problem>>),
    /// The first event is not written yet.
    Opened(TailReader),
    Streaming(TailReader, ItemEncoder),
    Failed(Problem),
}

pub struct Item {
    /// Absent only inside a method, and after the item has returned its problem.
    state: Option<State>,
    /// Whether the last event has reached the tail.
    is_up_to_date: bool,
    starts_inside_message: bool,
    reservation: FairReservation,
}

impl Item {
    pub fn new(
        request: TailRequest,
        shared: &Rc<ItemContext>,
        deadline: Deadline,
        reservation: FairReservation,
    ) -> Self {
        let starts_inside_message = request.as_ref().is_ok_and(|(_, start)| start.is_inside_message);
        let state = match request {
            Ok((name, start)) => {
                State::Opening(open_reader(shared.clone(), name, start.position, deadline).boxed_local())
            }
            Err(problem) => State::Failed(problem),
        };
        Self { state: Some(state), is_up_to_date: false, starts_inside_message, reservation }
    }

    pub fn find_tail(&self) -> Option<&Tail> {
        match self.state.as_ref()? {
            State::Opened(reader) | State::Streaming(reader, _) => Some(reader.get_tail()),
            State::Opening(_) | State::Failed(_) => None,
        }
    }

    pub fn get_priority(&self) -> Priority {
        match &self.state {
            Some(State::Streaming(reader, _)) if reader.needs_bulk_turn() => Priority::Bulk,
            Some(State::Streaming(reader, _)) if !self.is_up_to_date && has_backlog(reader.get_tail()) => {
                Priority::CatchUp
            }
            _ => Priority::Live,
        }
    }

    fn poll_opening(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Some(State::Opening(future)) = &mut self.state {
            self.state = Some(ready!(future.poll_unpin(context)).map_or_else(State::Failed, State::Opened));
        }
        Poll::Ready(())
    }

    /// Replaces [`Self::poll_events`] while the item cannot write, so that it holds only evictable memory.
    pub fn pause_output(&mut self, is_stream_blocked: bool, context: &mut Context<'_>) {
        _ = self.poll_opening(context);
        if let Some(State::Opened(reader) | State::Streaming(reader, _)) = &mut self.state {
            reader.pause_output(is_stream_blocked, context);
        }
    }

    /// Appends the events for about `max_bytes` of the stream at most. A problem ends the item.
    pub fn poll_events(
        &mut self,
        index: usize,
        shared: &ItemContext,
        max_bytes: usize,
        output: &mut Vec<u8>,
        context: &mut Context<'_>,
    ) -> Poll<Result<ItemProgress, Problem>> {
        ready!(self.poll_opening(context));
        let Some(State::Streaming(reader, encoder)) = &mut self.state else {
            return Poll::Ready(self.begin_streaming(index, shared, output));
        };
        let chunk = match ready!(reader.poll_item(max_bytes, false, context)) {
            TailItem::Draining => return Poll::Ready(Ok(ItemProgress::Draining)),
            item => extract_chunk(item, reader.get_tail())
                .map_err(|problem| problem.set_renewed_stream(Some((reader.get_tail().get_name(), false))))?,
        };
        let (reservation, previous_length) = (&mut self.reservation, output.len());
        let try_reserve = |held_bytes: usize| {
            reservation.try_resize(TAIL_BYTES + held_bytes.saturating_sub(INCLUDED_HELD_BYTES))
        };
        encoder.write_chunk(&chunk, try_reserve, output)?;
        self.is_up_to_date = chunk.is_up_to_date;
        reader.record_delivery(&chunk, output.len() > previous_length);
        Poll::Ready(Ok(if chunk.close_reason.is_some() {
            ItemProgress::Closed
        } else {
            ItemProgress::Continuing
        }))
    }

    fn begin_streaming(
        &mut self,
        index: usize,
        shared: &ItemContext,
        output: &mut Vec<u8>,
    ) -> Result<ItemProgress, Problem> {
        match self.state.take() {
            Some(State::Opened(reader)) => {
                let (info, offset) = (reader.get_tail().get_info(), reader.get_tail().get_offset());
                let encoder = ItemEncoder::begin_item(
                    index,
                    &info,
                    offset,
                    self.starts_inside_message,
                    shared.requests_base64,
                    output,
                )?;
                self.is_up_to_date = offset == info.tail_offset;
                self.state = Some(State::Streaming(reader, encoder));
                Ok(ItemProgress::Continuing)
            }
            Some(State::Failed(problem)) => Err(problem),
            _ => unreachable!("item {index} is neither opened nor failed"),
        }
    }
}

fn has_backlog(tail: &Tail) -> bool {
    let unread = tail.get_unread_range();
    unread.end - unread.start > MAX_LIVE_BACKLOG_BYTES
}

async fn open_reader(
    shared: Rc<ItemContext>,
    name: StreamName,
    start: ReadStart,
    deadline: Deadline,
) -> Result<TailReader, Problem> {
    let ItemContext { dispatcher, client, client_id, .. } = &*shared;
    let router = &dispatcher.service.router;
    let open_tail = async {
        Ok(router.open_client_tail(name.clone(), start, deadline.build_read_context(*client_id)).await??)
    };
    let report_delay = || router.record_delay(&name, false);
    let result = report_delays(deadline.limit_read(start_read(client, open_tail)), report_delay).await;
    let tail = result.map_err(|problem| problem.set_renewed_stream(Some((name, false))))?;
    Ok(TailReader::new(tail, *client_id, client.clone(), None))
}
