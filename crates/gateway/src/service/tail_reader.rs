//! Reads a tail in parts that its client can take at once.
//!
//! At the tail, readers share the router's chunks and their encodings. A reader that is behind, or cannot take a
//! whole chunk, continues through a [`PageReader`] until it is up to date again.

use std::rc::Rc;
use std::task::{Context, Poll, ready};

use tailwater_router::{Chunk, Tail, TailItem};
use tailwater_types::{ClientId, StreamOffset};

use super::page_reader::PageReader;
use super::read_ahead::{Page, PageSource};
use crate::client::Client;

/// A chunk up to this size is never divided.
const MIN_PART_BYTES: usize = 1 << 10;

pub struct TailReader {
    tail: Tail,
    client_id: ClientId,
    client: Rc<Client>,
    /// Already taken from `tail`.
    first_chunk: Option<Rc<Chunk>>,
    /// Present while the reader is behind.
    pages: Option<Box<PageReader>>,
    /// The end of the router's latest chunk that is yielded in parts.
    divided_chunk_end: StreamOffset,
}

impl TailReader {
    pub fn new(tail: Tail, client_id: ClientId, client: Rc<Client>, first_chunk: Option<Rc<Chunk>>) -> Self {
        Self { tail, client_id, client, first_chunk, pages: None, divided_chunk_end: StreamOffset::ZERO }
    }

    pub fn get_client(&self) -> &Client {
        &self.client
    }

    pub fn get_tail(&self) -> &Tail {
        &self.tail
    }

    /// Returns whether the next part belongs to the same chunk as `part`.
    pub fn continues_after(&self, part: &Chunk) -> bool {
        part.get_end_offset() < self.divided_chunk_end
    }

    pub fn needs_bulk_turn(&self) -> bool {
        self.pages.as_ref().is_some_and(|pages| pages.needs_bulk_turn(&self.tail.get_unread_range()))
    }

    /// Yields the next item, whose chunk has about `max_bytes` at most. While `is_inside_event`, the reader
    /// continues even if the node ends its tails.
    pub fn poll_item(
        &mut self,
        max_bytes: usize,
        is_inside_event: bool,
        context: &mut Context<'_>,
    ) -> Poll<TailItem> {
        let max_bytes = max_bytes.max(MIN_PART_BYTES);
        loop {
            if self.pages.is_some() {
                match ready!(self.poll_part(max_bytes, is_inside_event, context)) {
                    Some(part) => return Poll::Ready(TailItem::Chunk(part)),
                    None => self.pages = None,
                }
            }
            let item = match self.first_chunk.take() {
                Some(chunk) => TailItem::Chunk(chunk),
                None => ready!(self.tail.poll_next(context)),
            };
            match &item {
                TailItem::Chunk(chunk) if chunk.data.len() > max_bytes => self.divide_chunk(chunk, context),
                TailItem::Chunk(chunk) if !chunk.is_up_to_date => {
                    self.open_pages();
                    return Poll::Ready(item);
                }
                _ => return Poll::Ready(item),
            }
        }
    }

    /// Yields `None` if the tail must be polled: at its end, or to learn the cause of a failure.
    fn poll_part(
        &mut self,
        max_bytes: usize,
        is_inside_event: bool,
        context: &mut Context<'_>,
    ) -> Poll<Option<Rc<Chunk>>> {
        let unread = self.tail.get_unread_range();
        if unread.is_empty() {
            return Poll::Ready(None);
        }
        if self.open_pages().needs_page()
            && let Some(chunk) = self.tail.read_buffered_chunk()
        {
            self.divide_chunk(&chunk, context);
        }
        let is_required = is_inside_event || unread.start < self.divided_chunk_end;
        let part = ready!(self.open_pages().poll_part(unread, max_bytes, context)).ok();
        Poll::Ready(part.and_then(|Page { offset, data }| self.tail.advance_over(offset, data, is_required)))
    }

    /// Counts `chunk` as sent. `ends_event` is whether it has completed an event.
    pub fn record_delivery(&self, chunk: &Chunk, ends_event: bool) {
        let worker = &self.client.worker;
        if let Some(arrival_time) = chunk.arrival_time {
            worker.scheduler.record_live_work();
            worker.metrics.delivery_delay.record_duration(arrival_time.elapsed());
        }
        worker.metrics.sse_events.add(usize::from(ends_event));
        worker.metrics.delivered_bytes.add(chunk.data.len());
        if worker.load_sampler.is_active() {
            worker.load_sampler.record_delivery(
                self.tail.get_name().as_str(),
                self.client_id,
                chunk.data.len(),
            );
        }
    }

    /// Moves the bytes that wait for the client to the page cache.
    pub fn pause_output(&mut self, is_stream_blocked: bool, context: &mut Context<'_>) {
        let first_chunk = self.first_chunk.take_if(|chunk| chunk.data.len() > MIN_PART_BYTES);
        if let Some(chunk) = first_chunk.or_else(|| self.tail.take_fetched_chunk()) {
            self.divide_chunk(&chunk, context);
        }
        if let Some(pages) = &mut self.pages {
            pages.pause_output(is_stream_blocked, context);
        }
    }

    fn divide_chunk(&mut self, chunk: &Chunk, context: &Context<'_>) {
        self.tail.rewind_to(chunk.offset);
        self.divided_chunk_end = chunk.get_end_offset();
        self.open_pages().hold_page(Page { offset: chunk.offset, data: chunk.data.clone() }, context);
    }

    fn open_pages(&mut self) -> &mut PageReader {
        self.pages.get_or_insert_with(|| {
            let (router, name) = (self.tail.get_router().clone(), self.tail.get_name());
            let stream_id = self.tail.get_info().stream_id;
            let source = PageSource { router, name, stream_id, client_id: self.client_id };
            Box::new(PageReader::new(source, self.client.clone()))
        })
    }
}
