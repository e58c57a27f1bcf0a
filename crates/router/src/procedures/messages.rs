//! Positions that must respect the message boundaries of JSON streams.

use std::collections::VecDeque;

use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{
    Bytes, JSON_SEPARATOR, MediaType, OffsetToken, Operation, ReadRequest, ReadStart, StreamError, StreamId,
    StreamInfo, StreamName, StreamOffset,
};

use super::Result;
use super::results::{FromOutcome, TrimResult};
use crate::RouterHandle;

/// The first page size of a search for the end of a message. Later pages grow with the distance covered.
const SCAN_PAGE_BYTES: u64 = 64 << 10;
const MAX_SAVED_SCAN_COUNT: usize = 64;

/// A count of messages: the stream, its incarnation, the start, and the number of messages to pass.
type ScanKey = (StreamName, StreamId, StreamOffset, u64);

/// The positions of recent long scans and their remaining counts, so that a repeated request continues.
#[derive(Default)]
pub(crate) struct SavedScans(VecDeque<(ScanKey, (StreamOffset, u64))>);

impl SavedScans {
    fn find_progress(&self, key: &ScanKey) -> Option<(StreamOffset, u64)> {
        self.0.iter().find(|(saved_key, _)| saved_key == key).map(|(_, progress)| *progress)
    }

    fn save_progress(&mut self, key: &ScanKey, progress: (StreamOffset, u64)) {
        self.0.retain(|(saved_key, _)| saved_key != key);
        self.0.truncate(MAX_SAVED_SCAN_COUNT - 1);
        self.0.push_front((key.clone(), progress));
    }
}

impl RouterHandle {
    /// Discards the bytes before `end`, which is a position or the tail. Returns the new metadata.
    /// `expected_id` restricts the trim to one incarnation.
    pub async fn trim_stream(
        &self,
        name: &StreamName,
        expected_id: Option<StreamId>,
        end: ReadStart,
    ) -> Result<StreamInfo> {
        let source = self.describe_source(name, expected_id).await?;
        let info = &source.info;
        if source.is_soft_deleted {
            return Err(StreamError::SoftDeleted.into());
        }
        let offset = match end {
            ReadStart::Beginning => info.start_offset,
            ReadStart::Tail => info.tail_offset,
            ReadStart::At(token) | ReadStart::Pinned(token) if !info.accepts_token(token) => {
                return Err(StreamError::IncarnationMismatch.into());
            }
            ReadStart::At(token) | ReadStart::Pinned(token) => resolve_token(info, token)?,
        };
        if offset > info.start_offset {
            match self.advance_position(name, info, offset, 0).await {
                // A concurrent trim went further, so this one changes nothing.
                Ok(_) | Err(super::ProcedureError::Rejected(StreamError::OffsetTrimmed(_))) => {}
                Err(error) => return Err(error),
            }
        }
        let token = OffsetToken { stream_id: info.stream_id, offset };
        Ok(TrimResult::from_outcome(self.execute_operation(name, Operation::Trim(token)).await?)?.0)
    }

    /// Returns the position `unit_count` messages after `start` in a JSON stream, and that many bytes
    /// after it in any other. `start` must be a message boundary, at or before the tail.
    pub(super) async fn advance_position(
        &self,
        name: &StreamName,
        info: &StreamInfo,
        start: StreamOffset,
        unit_count: u64,
    ) -> Result<StreamOffset> {
        let beyond_tail = StreamError::OffsetBeyondTail(info.build_token(info.tail_offset));
        if unit_count > info.tail_offset - start {
            return Err(beyond_tail.into());
        } else if !MediaType::Json.matches_content_type(&info.content_type) {
            return Ok(start + unit_count);
        }
        // The result is the separator with the index `unit_count`, or the tail in its stead.
        let key = (name.clone(), info.stream_id, start, unit_count);
        let progress = self.inspect_router(|router| router.saved_scans.find_progress(&key));
        // A forced recovery can have shortened the stream.
        let (mut offset, mut remaining_count) =
            progress.filter(|&(offset, _)| offset <= info.tail_offset).unwrap_or((start, unit_count));
        while offset < info.tail_offset {
            let page_bytes = if unit_count == 0 { 1 } else { SCAN_PAGE_BYTES.max(offset - start) };
            let max_bytes = page_bytes.min(info.tail_offset - offset);
            let data = self.read_pinned_page(name, info.stream_id, offset, max_bytes, false).await?;
            if offset == start && data[0] != JSON_SEPARATOR {
                return Err(StreamError::OffsetInsideMessage.into());
            }
            for (index, _) in data.iter().enumerate().filter(|&(_, &byte)| byte == JSON_SEPARATOR) {
                let Some(count) = remaining_count.checked_sub(1) else { return Ok(offset + index as u64) };
                remaining_count = count;
            }
            offset += data.len() as u64;
            self.update_router(|router| router.saved_scans.save_progress(&key, (offset, remaining_count)));
        }
        if remaining_count == 0 { Ok(offset) } else { Err(beyond_tail.into()) }
    }

    /// Returns between one and `max_bytes` bytes from `offset`, which is before the tail. If `is_copying`,
    /// the read keeps a soft-deleted stream from discarding its bytes. This call submits the read.
    pub(super) fn read_pinned_page(
        &self,
        name: &StreamName,
        stream_id: StreamId,
        offset: StreamOffset,
        max_bytes: u64,
        is_copying: bool,
    ) -> impl Future<Output = Result<Bytes>> + use<> {
        let request = ReadRequest {
            name: name.clone(),
            start: ReadStart::Pinned(OffsetToken { stream_id, offset }),
            max_bytes: max_bytes.min(MAX_READ_PAGE_BYTES as u64) as u32,
            renews_ttl: is_copying,
            subscribes: false,
        };
        let (router, mut first_reply) = (self.clone(), Some(self.submit_read(request.clone())));
        async move {
            let submit = || first_reply.take().unwrap_or_else(|| router.submit_read(request.clone()));
            let page = router.retry_while_overloaded(submit).await??;
            if page.data.is_empty() {
                return Err(
                    StreamError::OffsetBeyondTail(page.info.build_token(page.info.tail_offset)).into()
                );
            }
            Ok(page.data)
        }
    }
}

/// Returns the offset of `token`. The official suite expects "beyond the tail" also for the highest stream ID.
pub(super) fn resolve_token(info: &StreamInfo, token: OffsetToken) -> Result<StreamOffset> {
    let is_earlier_incarnation = token.stream_id < info.stream_id && !info.accepts_token(token);
    if token.offset > info.tail_offset && !is_earlier_incarnation {
        Err(StreamError::OffsetBeyondTail(info.build_token(info.tail_offset)).into())
    } else if info.accepts_token(token) {
        Ok(token.offset)
    } else {
        Err(StreamError::IncarnationMismatch.into())
    }
}
