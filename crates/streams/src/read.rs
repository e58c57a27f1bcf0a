//! Planning of reads.

use std::ops::Range;

use bytes::Bytes;
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{
    ReadPage, ReadRequest, ReadResult, ReadStart, StreamError, StreamInfo, StreamName, StreamOffset,
    Visibility,
};

use crate::GroupTime;
use crate::archive::ArchiveLookup;
use crate::buffer::{GroupBuffers, MemoryCorruption};
use crate::command::Command;
use crate::rows::StreamRow;

/// How to answer a read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ReadPlan {
    /// The answer, entirely from memory.
    Ready(ReadResult),
    /// The page starts in checkpointed bytes.
    Stored(StoredRead),
    /// Commit this `Expire`, `Renew` or revival, then plan again. After a `Renew`, clear `renews_ttl`: a slow
    /// commit could otherwise need another one.
    Propose(Command),
    /// The name has no local row, and may be archived. Look it up, then plan again.
    NeedsArchive,
    /// The page has changed in memory. The next checkpoint fails too, unless it has already saved the right bytes.
    Corrupt(MemoryCorruption),
    /// The stream is a feed's partition that its leader is about to replace. The reader must retry.
    Unavailable,
}

/// A page whose first bytes must be read off the shard.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StoredRead {
    /// The stream's name.
    pub name: StreamName,
    /// The stream's metadata when the read was planned.
    pub info: StreamInfo,
    /// The checkpointed part of the page. Not empty.
    pub range: Range<StreamOffset>,
    /// The part of the page that follows `range`.
    pub suffix: Bytes,
    /// The lookup that the read has waited for. A checkpoint may have the stream only as its record.
    pub lookup: Option<Box<ArchiveLookup>>,
}

pub(crate) fn plan_stream_read(
    stream: &StreamRow,
    buffers: &GroupBuffers,
    request: &ReadRequest,
    lookup: Option<&ArchiveLookup>,
    time: GroupTime,
) -> ReadPlan {
    if stream.is_expired(time, None) {
        return ReadPlan::Propose(Command::Expire { name: request.name.clone(), retention_ms: None });
    }
    let is_pinned = matches!(request.start, ReadStart::Pinned(_));
    match stream.check_visibility() {
        Err(StreamError::SoftDeleted) if is_pinned => {}
        Err(rejection) => return ReadPlan::Ready(Err(rejection)),
        Ok(()) => {}
    }
    let offset = match resolve_start(stream, request.start) {
        Ok(offset) => offset,
        Err(rejection) => return ReadPlan::Ready(Err(rejection)),
    };
    let needs_renewal =
        stream.get_visibility() == Visibility::SoftDeleted || stream.needs_renewal_for_read(time);
    if request.renews_ttl && needs_renewal {
        return ReadPlan::Propose(Command::Renew { name: request.name.clone() });
    }
    let info = stream.get_info();
    let max_bytes = u64::from(request.max_bytes).min(MAX_READ_PAGE_BYTES as u64);
    let end = stream.tail_offset.min(offset + max_bytes);
    let suffix =
        match (offset < end).then(|| buffers.read_suffix(stream.last_buffer, offset..end)).transpose() {
            Ok(suffix) => suffix.unwrap_or_default(),
            Err(corruption) => return ReadPlan::Corrupt(corruption),
        };
    let range = offset..end - suffix.len() as u64;
    if range.is_empty() {
        ReadPlan::Ready(Ok(ReadPage { info, offset, data: suffix }))
    } else {
        ReadPlan::Stored(StoredRead {
            name: request.name.clone(),
            info,
            range,
            suffix,
            lookup: lookup.cloned().map(Box::new),
        })
    }
}

fn resolve_start(stream: &StreamRow, start: ReadStart) -> Result<StreamOffset, StreamError> {
    let start_offset = stream.lifecycle.start_offset;
    match start {
        ReadStart::Beginning => Ok(start_offset),
        ReadStart::Tail => Ok(stream.tail_offset),
        ReadStart::At(token) | ReadStart::Pinned(token) => match stream.resolve_token(token)? {
            offset if offset < start_offset => {
                Err(StreamError::OffsetTrimmed(stream.build_token(start_offset)))
            }
            offset => Ok(offset),
        },
    }
}
