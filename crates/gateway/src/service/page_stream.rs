//! The streamed body of a large read.

use std::ops::Range;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use tailwater_types::StreamOffset;

use super::BodyAborted;
use super::page_reader::PageReader;
use super::read_ahead::Page;
use super::ttl_renewal::TtlRenewal;
use crate::budgets::DOWNLOAD_BYTES;
use crate::protocol::json;

/// Yields the bytes of a range, as a JSON array for a JSON stream.
pub struct PageStream {
    /// Moves to `pages` in the turn that sends the head, which has the waker for it.
    first_page: Page,
    pages: PageReader,
    unsent: Range<StreamOffset>,
    is_json: bool,
    is_started: bool,
    ttl_renewal: Option<TtlRenewal>,
}

impl PageStream {
    /// `range` is not empty, and begins with `first_page`.
    pub(super) fn new(
        pages: PageReader,
        range: Range<StreamOffset>,
        first_page: Page,
        is_json: bool,
        ttl_renewal: Option<TtlRenewal>,
    ) -> Self {
        Self { first_page, pages, unsent: range, is_json, is_started: false, ttl_renewal }
    }

    pub fn get_remaining_length(&self) -> u64 {
        self.unsent.end - self.unsent.start + u64::from(self.is_json && !self.unsent.is_empty())
    }

    /// Returns the memory that the response holds besides its pages.
    pub fn get_state_bytes(&self) -> usize {
        let renewal_bytes = if self.ttl_renewal.is_some() { DOWNLOAD_BYTES } else { 0 };
        DOWNLOAD_BYTES + renewal_bytes + self.pages.get_name().as_str().len()
    }

    pub fn needs_bulk_turn(&self) -> bool {
        self.pages.needs_bulk_turn(&self.unsent)
    }

    pub fn poll_next(
        &mut self,
        max_bytes: usize,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Bytes, BodyAborted>>> {
        if self.unsent.is_empty() {
            return Poll::Ready(None);
        }
        self.pages.hold_page(std::mem::take(&mut self.first_page), context);
        let Page { offset, data: stored } =
            ready!(self.pages.poll_part(self.unsent.clone(), max_bytes, context))?;
        if offset != self.unsent.start || stored.len() as u64 > self.unsent.end - offset {
            return Poll::Ready(Some(Err(BodyAborted)));
        }
        self.unsent.start += stored.len() as u64;
        self.pages.get_client().worker.metrics.delivered_bytes.add(stored.len());
        let is_first = !std::mem::replace(&mut self.is_started, true);
        Poll::Ready(Some(Ok(match self.is_json {
            true => json::build_array_part(&stored, is_first, self.unsent.is_empty()).into(),
            false => stored,
        })))
    }

    pub fn pause_output(&mut self, is_stream_blocked: bool, context: &mut Context<'_>) {
        self.pages.hold_page(std::mem::take(&mut self.first_page), context);
        self.pages.pause_output(is_stream_blocked, context);
    }
}
