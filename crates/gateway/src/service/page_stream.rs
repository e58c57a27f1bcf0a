//! The streamed body of a large read.
//!
//! A task of its own holds the pages and passes small copies to the transport. It can therefore
//! release the pages when a client stops reading, although the transport then never polls the body.

use std::ops::Range;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tailwater_router::RouterHandle;
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{OffsetToken, ReadRequest, ReadStart, StreamId, StreamName, StreamOffset};
use tokio::sync::mpsc;

use super::{BodyAborted, StreamService};
use crate::budget::Permit;
use crate::protocol::json;
use crate::protocol::problem::{ErrorCode, Problem};

/// Most stream bytes that are passed to the transport at once.
pub const PART_BYTES: usize = 64 << 10;

/// Reads further pages of one incarnation of a stream.
pub struct PageSource {
    pub router: RouterHandle,
    pub name: StreamName,
    pub stream_id: StreamId,
}

impl PageSource {
    /// Reads a non-empty prefix of `range`, which must be non-empty and before the tail.
    pub async fn read_page(&self, range: Range<StreamOffset>) -> Result<Bytes, Problem> {
        let max_bytes = (range.end - range.start).min(MAX_READ_PAGE_BYTES as u64) as u32;
        let start = ReadStart::At(OffsetToken { stream_id: self.stream_id, offset: range.start });
        let request =
            ReadRequest { name: self.name.clone(), start, max_bytes, renews_ttl: true, subscribes: false };
        let page = self.router.read(request).await??;
        assert!(
            page.offset == range.start && (1..=max_bytes as usize).contains(&page.data.len()),
            "stream {}: a read of {range:?} returned {} bytes at offset {}",
            self.stream_id,
            page.data.len(),
            page.offset,
        );
        Ok(page.data)
    }
}

/// The transport's end of a streamed read.
pub struct PageStream {
    parts: mpsc::Receiver<Bytes>,
    remaining_length: u64,
}

impl PageStream {
    /// Starts streaming the non-empty `range`, which begins with `first_page`.
    pub(super) fn spawn(
        service: &StreamService,
        source: PageSource,
        range: Range<StreamOffset>,
        first_page: Bytes,
        is_json: bool,
    ) -> Result<Self, Problem> {
        let byte_count = range.end - range.start;
        // One page is sent while the next is read.
        let permit =
            service.response_budget.try_reserve(byte_count.min(2 * MAX_READ_PAGE_BYTES as u64) as usize);
        let permit = permit
            .ok_or_else(|| Problem::new(ErrorCode::Overloaded, "too many large reads are in progress"))?;
        let (sender, parts) = mpsc::channel(1);
        let timeout = service.config.client_timeout;
        tokio::task::spawn_local(
            PageSender { source, range, is_json, sender, timeout, permit }.send_pages(first_page),
        );
        Ok(Self { parts, remaining_length: byte_count + u64::from(is_json) })
    }

    pub fn get_remaining_length(&self) -> u64 {
        self.remaining_length
    }

    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<Bytes, BodyAborted>>> {
        if self.remaining_length == 0 {
            return Poll::Ready(None);
        }
        let part = ready!(self.parts.poll_recv(context)).ok_or(BodyAborted)?;
        self.remaining_length -= part.len() as u64;
        Poll::Ready(Some(Ok(part)))
    }
}

struct PageSender {
    source: PageSource,
    range: Range<StreamOffset>,
    is_json: bool,
    sender: mpsc::Sender<Bytes>,
    timeout: Duration,
    permit: Permit,
}

impl PageSender {
    async fn send_pages(self, mut page: Bytes) -> Result<(), BodyAborted> {
        let mut offset = self.range.start;
        while offset < self.range.end {
            let next_offset = offset + page.len() as u64;
            (page, ()) = futures::try_join!(self.read_next_page(next_offset), self.send_page(offset, page))?;
            offset = next_offset;
        }
        Ok(())
    }

    async fn read_next_page(&self, offset: StreamOffset) -> Result<Bytes, BodyAborted> {
        if offset == self.range.end {
            return Ok(Bytes::new());
        }
        self.source.read_page(offset..self.range.end).await.map_err(|problem| {
            tracing::debug!(stream_id = %self.source.stream_id, offset, ?problem, "aborting a read");
            BodyAborted
        })
    }

    async fn send_page(&self, mut offset: StreamOffset, page: Bytes) -> Result<(), BodyAborted> {
        for stored in page.chunks(PART_BYTES) {
            let is_first = offset == self.range.start;
            offset += stored.len() as u64;
            let part = if self.is_json {
                json::build_array_part(stored, is_first, offset == self.range.end)
            } else {
                stored.to_vec()
            };
            self.sender.send_timeout(part.into(), self.timeout).await.map_err(|_| BodyAborted)?;
            self.permit.get_metrics().delivered_bytes.add(stored.len());
        }
        Ok(())
    }
}
