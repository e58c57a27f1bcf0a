//! Finds where a response starts and ends. Clients decode each response separately, so it has whole characters or
//! JSON messages. The byte at an offset shows whether one starts there, so a search needs no index.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use tailwater_router::check_page;
use tailwater_types::limits::{MAX_READ_PAGE_BYTES, MAX_TAIL_MESSAGE_BYTES};
use tailwater_types::{MediaType, OffsetToken, ReadPage, ReadStart, StreamInfo, StreamOffset};

use super::SMALL_BODY_BYTES;
use super::page_reader::InitialReader;
use super::read_ahead::Page;
use crate::budgets::FIRST_READ_BYTES;
use crate::protocol::json;
use crate::protocol::problem::Problem;
use crate::protocol::read_bounds::TailLength;
use crate::protocol::request::reject_query;
use crate::protocol::sse::{MAX_CHARACTER_BYTES, is_text_type};

/// Sizes the first window of a search for messages.
const ESTIMATED_MESSAGE_BYTES: u64 = 512;
const WINDOW_GROWTH_FACTOR: u64 = 4;

/// What a response must not divide.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Unit {
    Byte,
    Character,
    Message,
}

impl Unit {
    fn is_first_byte(self, byte: u8) -> bool {
        match self {
            Self::Byte => true,
            Self::Character => byte & 0xc0 != 0x80,
            Self::Message => byte == json::SEPARATOR,
        }
    }

    /// Any position is this close to a boundary in each direction, unless it is in invalid UTF-8.
    fn get_max_distance(self) -> u64 {
        match self {
            Self::Byte => 0,
            Self::Character => MAX_CHARACTER_BYTES as u64 - 1,
            Self::Message => u64::MAX,
        }
    }
}

/// Searches the bytes of one incarnation before `end`.
pub struct BoundarySearch<'a> {
    reader: InitialReader<'a>,
    info: &'a StreamInfo,
    unit: Unit,
    end: StreamOffset,
    /// The bytes that were read last.
    window: Page,
}

impl<'a> BoundarySearch<'a> {
    pub fn new(reader: InitialReader<'a>, info: &'a StreamInfo, end: StreamOffset, window: Page) -> Self {
        let unit = match MediaType::parse(&info.content_type) {
            MediaType::Json => Unit::Message,
            media_type if is_text_type(&media_type) => Unit::Character,
            _ => Unit::Byte,
        };
        Self { reader, info, unit, end, window }
    }

    /// Returns the start of the last `length` of the retained bytes.
    pub async fn find_tail_start(&mut self, length: TailLength) -> Result<StreamOffset, Problem> {
        match length {
            TailLength::Messages(_) if self.unit != Unit::Message => {
                Err(reject_query("tail_messages requires an application/json stream; use tail_bytes"))
            }
            TailLength::Bytes(0) | TailLength::Messages(0) => Ok(self.end),
            TailLength::Bytes(count) => self.find_last_bytes(count).await,
            TailLength::Messages(count) => self.find_last_messages(count).await,
        }
    }

    /// Returns the end of at most `max_bytes` from `start`, or else of the one unit there.
    pub async fn find_limited_end(
        &mut self,
        start: StreamOffset,
        max_bytes: u64,
    ) -> Result<StreamOffset, Problem> {
        if max_bytes >= self.end - start {
            return Ok(self.end);
        }
        match self.round_down(start + max_bytes, start + 1).await? {
            Some(boundary) => Ok(boundary),
            None => self.round_up(start + max_bytes).await,
        }
    }

    /// Returns the first boundary from `position` on.
    pub async fn round_up(&mut self, mut position: StreamOffset) -> Result<StreamOffset, Problem> {
        let search_end = position.saturating_add(self.unit.get_max_distance()).min(self.end);
        let mut window_bytes = SMALL_BODY_BYTES as u64;
        while position < search_end {
            let data = self.read_prefix(position, window_bytes).await?;
            if let Some(index) = data.iter().position(|&byte| self.unit.is_first_byte(byte)) {
                return Ok(search_end.min(position + index as u64));
            }
            position += data.len() as u64;
            window_bytes = window_bytes.saturating_mul(WINDOW_GROWTH_FACTOR);
        }
        Ok(search_end)
    }

    /// Returns some bytes from `start`, unless that is the end. They are usually those that the search has just read.
    pub async fn read_first_page(mut self, start: StreamOffset) -> Result<ReadPage, Problem> {
        let data = match start < self.end {
            true => self.read_prefix(start, MAX_READ_PAGE_BYTES as u64).await?,
            false => Bytes::new(),
        };
        Ok(ReadPage { info: self.info.clone(), offset: start, data })
    }

    /// Unless nothing else is retained, the result precedes the end, so that backward paging always proceeds.
    async fn find_last_bytes(&mut self, count: u64) -> Result<StreamOffset, Problem> {
        // A trim can divide a character. Without one, leading continuation bytes are invalid text.
        let is_trimmed = self.info.start_offset > StreamOffset::ZERO;
        let position = self.end.saturating_sub(count).max(self.info.start_offset);
        if position == StreamOffset::ZERO {
            return Ok(position);
        }
        let start = self.round_up(position).await?;
        if start < self.end || position == self.end {
            return Ok(start);
        }
        let boundary = self.round_down(position, self.info.start_offset).await?;
        Ok(boundary.unwrap_or(if is_trimmed { start } else { StreamOffset::ZERO }))
    }

    async fn find_last_messages(&mut self, count: u64) -> Result<StreamOffset, Problem> {
        let floor = self.end.saturating_sub(MAX_TAIL_MESSAGE_BYTES).max(self.info.start_offset);
        match self.search_backward(floor..self.end, count).await? {
            Some(start) => Ok(start),
            None if floor == self.info.start_offset => Ok(floor),
            None => Err(reject_query(format!(
                "the last {count} messages exceed {MAX_TAIL_MESSAGE_BYTES} bytes; lower tail_messages, or use tail_bytes"
            ))),
        }
    }

    /// Returns the last boundary up to `position`, which precedes the end, or `None` if that is before `floor`.
    async fn round_down(
        &mut self,
        position: StreamOffset,
        floor: StreamOffset,
    ) -> Result<Option<StreamOffset>, Problem> {
        if self.unit == Unit::Byte {
            return Ok(Some(position));
        }
        let search_start = position.saturating_sub(self.unit.get_max_distance());
        let boundary = self.search_backward(search_start.max(floor)..position + 1, 1).await?;
        let is_invalid_text =
            self.unit == Unit::Character && position - floor >= self.unit.get_max_distance();
        Ok(boundary.or(is_invalid_text.then_some(position)))
    }

    /// Returns the `count`-th boundary from the end of `range`.
    async fn search_backward(
        &mut self,
        mut range: Range<StreamOffset>,
        mut count: u64,
    ) -> Result<Option<StreamOffset>, Problem> {
        let (unit, mut window_bytes) =
            (self.unit, (count * ESTIMATED_MESSAGE_BYTES).max(FIRST_READ_BYTES as u64));
        while !range.is_empty() {
            let data = self.read_suffix(range.clone(), window_bytes).await?;
            range.end = range.end - data.len() as u64;
            for (index, _) in data.iter().enumerate().rev().filter(|&(_, &byte)| unit.is_first_byte(byte)) {
                count -= 1;
                if count == 0 {
                    return Ok(Some(range.end + index as u64));
                }
            }
            window_bytes = window_bytes.saturating_mul(WINDOW_GROWTH_FACTOR);
        }
        Ok(None)
    }

    /// Returns the part of `range` in the window, if that has the byte at `required_offset`.
    fn slice_window(&self, range: Range<StreamOffset>, required_offset: StreamOffset) -> Option<Bytes> {
        let Page { offset, data } = &self.window;
        let find_index =
            |position: StreamOffset| position.saturating_distance_from(*offset).min(data.len() as u64);
        (*offset..*offset + data.len() as u64)
            .contains(&required_offset)
            .then(|| data.slice(find_index(range.start) as usize..find_index(range.end) as usize))
    }

    /// Returns at least one byte from `start`, which precedes the end.
    async fn read_prefix(&mut self, start: StreamOffset, window_bytes: u64) -> Result<Bytes, Problem> {
        if let Some(data) = self.slice_window(start..self.end, start) {
            return Ok(data);
        }
        self.window = Page::default();
        let data = self.read_page(start, window_bytes.min(self.end - start)).await?;
        self.window = Page { offset: start, data: data.clone() };
        Ok(data)
    }

    /// Returns at least the last byte of `range`.
    async fn read_suffix(&mut self, range: Range<StreamOffset>, window_bytes: u64) -> Result<Bytes, Problem> {
        if let Some(data) = self.slice_window(range.clone(), range.end - 1) {
            return Ok(data);
        }
        self.window = Page::default();
        // A leader can return a window in several pages, which wait here for the last.
        let mut byte_count = window_bytes.min(range.end - range.start).min(MAX_READ_PAGE_BYTES as u64);
        let reservation = self.reader.client.get_budgets().read_ahead.try_reserve_bytes(byte_count as usize);
        if reservation.is_none() {
            byte_count = byte_count.min(FIRST_READ_BYTES as u64);
        }
        let (offset, mut data) = (range.end - byte_count, BytesMut::new());
        while let Some(missing_bytes @ 1..) = byte_count.checked_sub(data.len() as u64) {
            data.extend_from_slice(&self.read_page(offset + data.len() as u64, missing_bytes).await?);
        }
        self.window = Page { offset, data: data.freeze() };
        Ok(self.window.data.clone())
    }

    async fn read_page(&self, offset: StreamOffset, max_bytes: u64) -> Result<Bytes, Problem> {
        let start = OffsetToken { stream_id: self.info.stream_id, offset };
        let page = self.reader.read_page(ReadStart::At(start), max_bytes).await?;
        Ok(check_page(page, start, max_bytes as usize)??.data)
    }
}
