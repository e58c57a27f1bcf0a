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
use crate::protocol::gzip::GzipEncoder;
use crate::protocol::json;

/// Compressing this much takes about one slice of bulk work.
const MAX_COMPRESSED_PART_BYTES: usize = 32 << 10;

/// Converts stored bytes to a body: to an array for a JSON stream, and then to gzip on request.
pub struct BodyEncoder {
    is_json: bool,
    is_started: bool,
    gzip: Option<GzipEncoder>,
}

impl BodyEncoder {
    pub fn new(is_json: bool, is_gzip: bool) -> Self {
        Self { is_json, is_started: false, gzip: is_gzip.then(GzipEncoder::default) }
    }

    pub fn encode_part(&mut self, stored: Bytes, is_last: bool) -> Bytes {
        let is_first = !std::mem::replace(&mut self.is_started, true);
        let part =
            if self.is_json { json::build_array_part(&stored, is_first, is_last).into() } else { stored };
        match &mut self.gzip {
            Some(gzip) => gzip.encode_part(&part, is_last).into(),
            None => part,
        }
    }
}

/// Yields the encoded bytes of a range.
pub struct PageStream {
    /// Moves to `pages` in the turn that sends the head, which has the waker for it.
    first_page: Page,
    pages: PageReader,
    unsent: Range<StreamOffset>,
    encoder: BodyEncoder,
    _ttl_renewal: TtlRenewal,
}

impl PageStream {
    /// `range` is not empty, and begins with `first_page`.
    pub(super) fn new(
        pages: PageReader,
        range: Range<StreamOffset>,
        first_page: Page,
        encoder: BodyEncoder,
        ttl_renewal: TtlRenewal,
    ) -> Self {
        Self { first_page, pages, unsent: range, encoder, _ttl_renewal: ttl_renewal }
    }

    pub fn get_remaining_length(&self) -> Option<u64> {
        match self.unsent.end - self.unsent.start {
            0 => Some(0),
            byte_count => self.encoder.gzip.is_none().then_some(byte_count + u64::from(self.encoder.is_json)),
        }
    }

    /// Returns the memory that the response holds besides its pages.
    pub fn get_state_bytes(&self) -> usize {
        DOWNLOAD_BYTES + self.pages.get_name().as_str().len()
    }

    pub fn needs_bulk_turn(&self) -> bool {
        self.pages.needs_bulk_turn(&self.unsent)
            || (self.is_compressed() && !self.unsent.is_empty() && !self.pages.is_loading())
    }

    pub fn is_compressed(&self) -> bool {
        self.encoder.gzip.is_some()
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
        let max_bytes =
            if self.is_compressed() { max_bytes.min(MAX_COMPRESSED_PART_BYTES) } else { max_bytes };
        let Page { offset, data: stored } =
            ready!(self.pages.poll_part(self.unsent.clone(), max_bytes, context))?;
        if offset != self.unsent.start || stored.len() as u64 > self.unsent.end - offset {
            return Poll::Ready(Some(Err(BodyAborted)));
        }
        self.unsent.start += stored.len() as u64;
        self.pages.record_delivery(stored.len());
        Poll::Ready(Some(Ok(self.encoder.encode_part(stored, self.unsent.is_empty()))))
    }

    pub fn pause_output(&mut self, is_stream_blocked: bool, context: &mut Context<'_>) {
        self.pages.hold_page(std::mem::take(&mut self.first_page), context);
        self.pages.pause_output(is_stream_blocked, context);
    }
}
