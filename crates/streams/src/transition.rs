//! The effect of one log entry on one stream: creation, trimming, deletion and expiry.

use smallvec::SmallVec;
use tailwater_types::{
    Create, MediaType, OffsetToken, Operation, Outcome, QuorumTime, Rejection, StreamId, StreamName,
    TailEvent,
};

use crate::buffer::GroupBuffers;
use crate::changes::RowWrites;
use crate::command::ApplyResult;
use crate::descriptor::{Lifecycle, StreamDescriptor};
use crate::header::GroupHeader;
use crate::keys;
use crate::rows::{ContentType, Producer, StreamRow, Tombstone, TombstoneKind};
use crate::segment_index::SegmentIndex;

/// What each change adds to `open_byte_count`, so that changes without bytes also fill a segment.
const CHANGE_OVERHEAD_BYTES: u64 = 8;

/// What a deletion adds to `removed_bytes`, for the name and descriptor in objects.
const STREAM_OVERHEAD_BYTES: u64 = 64;

/// The group state that an entry for the stream `name` changes, and the entry's effects so far.
pub(crate) struct Transition<'a> {
    pub header: &'a mut GroupHeader,
    pub buffers: &'a mut GroupBuffers,
    /// Receives the rows that the state machine never reads back.
    pub writes: &'a mut RowWrites,
    pub name: &'a StreamName,
    pub time: QuorumTime,
    pub event: Option<(StreamId, TailEvent)>,
    pub is_row_changed: bool,
}

impl Transition<'_> {
    /// `spilled_producer` is the row of the operation's producer, if that cannot be in the stream row.
    #[inline]
    pub fn apply_operation(
        &mut self,
        row: &mut Option<StreamRow>,
        spilled_producer: Option<&mut Option<Producer>>,
        operation: &Operation,
    ) -> ApplyResult {
        self.remove_if_expired(row, None);
        let result = match (operation, row.as_mut()) {
            (Operation::Append(append), Some(stream)) => {
                return self.apply_append(stream, spilled_producer, append);
            }
            (Operation::Create(create), None) => {
                Ok(Outcome::Created(row.insert(self.create_stream(create)).get_info()))
            }
            (Operation::Create(create), Some(stream)) => confirm_configuration(stream, create),
            (Operation::Trim(token), Some(stream)) => self.trim_stream(stream, *token),
            (Operation::Delete, Some(_)) => {
                self.remove_stream(row);
                Ok(Outcome::Deleted)
            }
            (_, None) => Err(Rejection::NotFound),
        };
        ApplyResult::Outcome(result.unwrap_or_else(Outcome::Rejected))
    }

    /// Returns whether the stream exists afterwards.
    pub fn renew_stream(&mut self, row: &mut Option<StreamRow>) -> bool {
        self.remove_if_expired(row, None);
        let Some(stream) = row else { return false };
        stream.renew_deadline(self.time);
        self.is_row_changed = true;
        true
    }

    /// Returns whether the stream was removed. Otherwise brings its expiry index row up to date.
    pub fn expire_stream(&mut self, row: &mut Option<StreamRow>, retention_ms: Option<u64>) -> bool {
        let is_removed = self.remove_if_expired(row, retention_ms);
        if let Some(stream) = row
            && stream.indexed_time != stream.get_index_time()
        {
            self.writes.delete_row(&stream.build_expiry_key());
            self.add_expiry_row(stream);
        }
        is_removed
    }

    /// Appends `data`, and records the lifecycle of `stream` in the open segment.
    #[inline]
    pub fn record_change(&mut self, stream: &mut StreamRow, data: &[u8]) -> &mut StreamDescriptor {
        if !self.buffers.is_run_writable(stream.last_buffer) {
            self.start_run(stream, data.len());
        }
        stream.tail_offset =
            stream.tail_offset.checked_add(data.len() as u64).expect("appends are checked against the limit");
        self.header.open_byte_count += data.len() as u64 + CHANGE_OVERHEAD_BYTES;
        self.header.written_bytes += data.len() as u64;
        self.is_row_changed = true;
        let descriptor = self.buffers.extend_run(stream.last_buffer, data);
        descriptor.lifecycle = stream.lifecycle;
        descriptor
    }

    fn start_run(&mut self, stream: &mut StreamRow, byte_count: usize) {
        let segment_id = self.header.open_segment;
        self.header.open_since.get_or_insert(self.time.earliest);
        if let Some(page) = stream.extents.add_segment(stream.tail_offset, segment_id) {
            stream.has_extent_pages = true;
            let prefix = keys::build_extent_prefix(stream.stream_id);
            self.writes.put_row(&keys::build_page_key(prefix, page.end, segment_id), &page);
        }
        self.buffers.start_run(stream, self.name, segment_id, byte_count);
    }

    fn create_stream(&mut self, create: &Create) -> StreamRow {
        let mut stream = StreamRow {
            stream_id: self.header.allocate_stream_id(StreamId(0)),
            content_type: ContentType::new(&create.content_type),
            expiry: create.expiry,
            lifecycle: Lifecycle {
                start_offset: 0,
                last_append_time: self.time.get_latest(),
                close_reason: create.close,
            },
            tail_offset: 0,
            idle_deadline: 0,
            indexed_time: 0,
            stream_sequence: None,
            extents: SegmentIndex::default(),
            has_extent_pages: false,
            producers: SmallVec::new(),
            last_run_offset: None,
            last_buffer: 0,
        };
        stream.renew_deadline(self.time);
        self.header.stream_count += 1;
        self.add_expiry_row(&mut stream);
        self.record_change(&mut stream, &create.data);
        stream
    }

    fn trim_stream(&mut self, stream: &mut StreamRow, token: OffsetToken) -> Result<Outcome, Rejection> {
        let start_offset = stream.resolve_token(token)?;
        if start_offset > stream.lifecycle.start_offset {
            let range = stream.lifecycle.start_offset..start_offset;
            stream.lifecycle.start_offset = start_offset;
            self.record_change(stream, &[]);
            self.add_tombstone(stream, range.end - range.start, TombstoneKind::Trimmed { range });
        }
        Ok(Outcome::Trimmed(stream.get_info()))
    }

    #[inline]
    fn remove_if_expired(&mut self, row: &mut Option<StreamRow>, retention_ms: Option<u64>) -> bool {
        let is_expired = row.as_ref().is_some_and(|stream| stream.is_expired(self.time, retention_ms));
        if is_expired {
            self.remove_stream(row);
        }
        is_expired
    }

    fn remove_stream(&mut self, row: &mut Option<StreamRow>) {
        let mut stream = row.take().expect("only an existing stream is removed");
        self.record_change(&mut stream, &[]).is_deleted = true;
        self.header.written_bytes += STREAM_OVERHEAD_BYTES;
        let byte_count = stream.tail_offset - stream.lifecycle.start_offset + STREAM_OVERHEAD_BYTES;
        let kind = TombstoneKind::Deleted { has_spilled_rows: stream.has_spilled_rows() };
        self.add_tombstone(&stream, byte_count, kind);
        self.writes.delete_row(&stream.build_expiry_key());
        self.header.stream_count -= 1;
        self.event = Some((stream.stream_id, TailEvent::Deleted));
    }

    fn add_expiry_row(&mut self, stream: &mut StreamRow) {
        stream.indexed_time = stream.get_index_time();
        self.writes.put_row(&stream.build_expiry_key(), self.name);
        self.is_row_changed = true;
    }

    fn add_tombstone(&mut self, stream: &StreamRow, byte_count: u64, kind: TombstoneKind) {
        let (segment_id, stream_id) = (self.header.open_segment, stream.stream_id);
        let extents = stream.extents.clone();
        let tombstone =
            Tombstone { segment_id, stream_id, time: self.time.earliest, byte_count, kind, extents };
        self.writes.put_row(&tombstone.build_key(), &tombstone);
        self.header.removed_bytes += byte_count;
    }
}

fn confirm_configuration(stream: &StreamRow, create: &Create) -> Result<Outcome, Rejection> {
    let is_equal = stream.content_type.has_media_type(&MediaType::parse(&create.content_type))
        && stream.expiry == create.expiry
        && stream.lifecycle.close_reason.is_some() == create.close.is_some();
    if is_equal { Ok(Outcome::Exists(stream.get_info())) } else { Err(Rejection::ConfigurationMismatch) }
}
