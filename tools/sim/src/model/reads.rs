//! Checks the results of reads and tails.

use tailwater_router::Chunk;
use tailwater_types::{
    OffsetToken, ReadPage, ReadRequest, ReadStart, StreamError, StreamId, StreamInfo, StreamOffset,
};

use super::{DURABILITY, Invocation, ORDER, PROTOCOL, StreamModel, Version};
use crate::run_state::{report_violation, verify};

impl StreamModel {
    pub fn observe_page(&mut self, invocation: &Invocation, request: &ReadRequest, page: &ReadPage) {
        let ReadPage { info, offset, data } = page;
        self.observe_start(invocation, request.start, info, *offset);
        if request.renews_ttl {
            self.observe_read_time(info.stream_id, invocation.time);
        }
        let max_byte_count =
            u64::from(request.max_bytes).min(info.tail_offset.saturating_distance_from(*offset));
        verify!(
            ORDER,
            (max_byte_count.min(1)..=max_byte_count).contains(&(data.len() as u64)),
            "{}: {request:?} gave {} bytes at {offset} of {info:?}",
            self.name,
            data.len(),
        );
        self.incarnations.entry(info.stream_id).or_default().add_bytes(DURABILITY, &self.name, *offset, data);
    }

    /// Checks that a read or a tail that asked for `start` begins at `offset`.
    pub fn observe_start(
        &mut self,
        invocation: &Invocation,
        start: ReadStart,
        info: &StreamInfo,
        offset: StreamOffset,
    ) {
        self.observe_info(invocation, info);
        let floor = invocation.floor;
        let is_newer_incarnation = info.stream_id > floor.version.stream_id;
        // A tail's metadata can be newer than its start.
        let is_expected = match start {
            ReadStart::At(token) => token == OffsetToken { stream_id: info.stream_id, offset },
            ReadStart::Beginning => {
                offset <= info.start_offset && (is_newer_incarnation || offset >= floor.start_offset)
            }
            _ => offset <= info.tail_offset && (is_newer_incarnation || offset >= floor.version.tail_offset),
        };
        verify!(
            ORDER,
            is_expected,
            "{}: {start:?} began at {offset} of {info:?}, after {floor:?}",
            self.name
        );
    }

    /// Records a chunk of the tail that `invocation` opened.
    pub fn observe_chunk(&mut self, invocation: &Invocation, stream_id: StreamId, chunk: &Chunk) {
        self.raise_floor(
            invocation,
            Version::create_live(stream_id, chunk.get_end_offset(), chunk.close_reason.is_some()),
        );
        self.incarnations.entry(stream_id).or_default().add_bytes(
            DURABILITY,
            &self.name,
            chunk.offset,
            &chunk.data,
        );
    }

    pub fn check_read_rejection(
        &mut self,
        invocation: &Invocation,
        start: ReadStart,
        rejection: &StreamError,
    ) {
        let token = if let ReadStart::At(token) = start { Some(token) } else { None };
        self.check_rejection(invocation, token, rejection);
    }

    /// `token` is the request's position, which must not be past the floor.
    pub(super) fn check_rejection(
        &mut self,
        invocation: &Invocation,
        token: Option<OffsetToken>,
        rejection: &StreamError,
    ) {
        match (rejection, token) {
            (StreamError::NotFound, _) => self.observe_removal(&invocation.floor),
            (StreamError::IncarnationMismatch, Some(token)) => {
                if token.stream_id == invocation.floor.version.stream_id {
                    self.observe_removal(&invocation.floor);
                }
            }
            (StreamError::OffsetTrimmed(start), Some(token)) => {
                self.check_trim(token.stream_id, start.offset.max(token.offset + 1))
            }
            (StreamError::OffsetTrimmed(start), None) => {
                self.check_trim(start.stream_id, start.offset.max(StreamOffset(1)))
            }
            (StreamError::OffsetBeyondTail(tail), Some(token)) => {
                report_violation(
                    DURABILITY,
                    format!("{}: the tail is {tail} after a client saw {token}", self.name),
                );
            }
            _ => report_violation(PROTOCOL, format!("{}: rejected with {rejection:?}", self.name)),
        }
    }
}
