//! The streamed body of a large read.
//!
//! A task of its own holds the pages and passes small copies to the transport. It can therefore
//! release the pages when a client stops reading, although the transport then never polls the body.

use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tailwater_types::StreamOffset;
use tokio::sync::mpsc;

use super::read_ahead::{PageSource, ReadAhead};
use super::{BodyAborted, StreamService};
use crate::GatewayMetrics;
use crate::protocol::json;
use crate::protocol::problem::{ErrorCode, Problem};

/// Most stream bytes that are passed to the transport at once.
pub const PART_BYTES: usize = 64 << 10;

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
        let pages = ReadAhead::start(source, range.clone(), first_page.len(), &service.response_budget)
            .ok_or_else(|| Problem::new(ErrorCode::Overloaded, "too many large reads are in progress"))?;
        let (sender, parts) = mpsc::channel(1);
        let (timeout, metrics) = (service.config.client_timeout, service.metrics.clone());
        tokio::task::spawn_local(
            PageSender { range, is_json, sender, timeout, metrics }.send_pages(first_page, pages),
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
    range: Range<StreamOffset>,
    is_json: bool,
    sender: mpsc::Sender<Bytes>,
    timeout: Duration,
    metrics: Arc<GatewayMetrics>,
}

impl PageSender {
    async fn send_pages(self, mut page: Bytes, mut pages: ReadAhead) -> Result<(), BodyAborted> {
        let mut offset = self.range.start;
        loop {
            let next_offset = offset + page.len() as u64;
            self.send_page(offset, page).await?;
            if next_offset == self.range.end {
                return Ok(());
            }
            offset = next_offset;
            page = pages.take_next_page().await.map_err(|problem| {
                tracing::debug!(stream_id = %pages.stream_id, offset, ?problem, "aborting a read");
                BodyAborted
            })?;
        }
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
            self.metrics.delivered_bytes.add(stored.len());
        }
        Ok(())
    }
}
