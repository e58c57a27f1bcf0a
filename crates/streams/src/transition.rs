//! The effect of one log entry on one stream: creation, trimming, deletion and expiry.

use tailwater_types::{
    CloseReason, ClusterVersion, Create, EventKind, Expiry, GroupId, MediaType, OffsetToken, Outcome,
    StreamError, StreamId, StreamName, TailEvent, Visibility,
};

use crate::GroupTime;
use crate::buffer::GroupBuffers;
use crate::changes::RowWrites;
use crate::descriptor::StreamDescriptor;
use crate::extension::Extension;
use crate::header::GroupHeader;
use crate::keys;
use crate::removal_search::compute_name_hash;
use crate::rows::{ContentType, StreamRow, Tombstone, TombstoneKind};

/// What each change adds to `open_byte_count`, so that changes without bytes also fill a segment.
const CHANGE_OVERHEAD_BYTES: u64 = 8;

/// What the first change of a stream or producer in a segment adds to `open_byte_count`, besides its text.
const RUN_OVERHEAD_BYTES: u64 = 64;

/// What a deletion or a replacement of attributes adds to `removed_bytes`, for the name and descriptor in objects.
pub(crate) const STREAM_OVERHEAD_BYTES: u64 = 64;

/// The group state that an entry for the stream `name` changes, and the entry's effects so far.
pub(crate) struct Transition<'a> {
    pub group: GroupId,
    pub group_count: u32,
    pub header: &'a mut GroupHeader,
    pub buffers: &'a mut GroupBuffers,
    /// Receives the rows that the state machine never reads back.
    pub writes: &'a mut RowWrites,
    pub name: &'a StreamName,
    pub time: GroupTime,
    pub event: Option<(StreamId, TailEvent)>,
    pub is_row_changed: bool,
}

impl Transition<'_> {
    /// Applies [`tailwater_types::Operation::Create`].
    pub fn apply_create(
        &mut self,
        row: &mut Option<StreamRow>,
        create: &Create,
    ) -> Result<Outcome, StreamError> {
        self.remove_if_expired(row, None);
        match row.as_ref().map(StreamRow::get_visibility) {
            Some(Visibility::SoftDeleted) => return Err(StreamError::HeldByForks),
            // The fork does not exist yet, so the creation comes first.
            Some(Visibility::Copying) => _ = self.remove_stream(row),
            Some(Visibility::Visible) | None => {}
        }
        match row {
            Some(stream) => confirm_configuration(stream, create).inspect(|_| self.renew_ttl(stream)),
            None => Ok(Outcome::Created(row.insert(self.create_stream(create)).get_info())),
        }
    }

    /// Applies [`tailwater_types::Operation::Delete`].
    pub fn apply_delete(&mut self, row: &mut Option<StreamRow>) -> Result<Outcome, StreamError> {
        self.find_visible_stream(row)?;
        Ok(self.remove_stream(row))
    }

    /// Applies [`tailwater_types::Operation::Trim`].
    pub fn apply_trim(
        &mut self,
        row: &mut Option<StreamRow>,
        token: OffsetToken,
    ) -> Result<Outcome, StreamError> {
        let stream = self.find_visible_stream(row)?;
        self.trim_stream(stream, token).inspect(|_| self.renew_ttl(stream))
    }

    /// Removes an expired stream. Fails with the answer to a client that addresses a missing or hidden one.
    #[inline]
    pub fn find_visible_stream<'r>(
        &mut self,
        row: &'r mut Option<StreamRow>,
    ) -> Result<&'r mut StreamRow, StreamError> {
        self.remove_if_expired(row, None);
        let Some(stream) = row else { return Err(StreamError::NotFound) };
        stream.check_visibility()?;
        Ok(stream)
    }

    /// Returns whether the stream exists afterwards.
    pub fn renew_stream(&mut self, row: &mut Option<StreamRow>) -> bool {
        self.remove_if_expired(row, None);
        let Some(stream) = row else { return false };
        self.renew_expiry(stream);
        if stream.get_visibility() == Visibility::SoftDeleted {
            // A fork is still copying, so the timer that discards the bytes restarts.
            stream.record_activity(self.time);
        }
        self.is_row_changed = true;
        true
    }

    /// Appends `data`, and records the lifecycle of `stream` in the open segment.
    #[inline]
    pub fn record_change(&mut self, stream: &mut StreamRow, data: &[u8]) -> &mut StreamDescriptor {
        if !self.buffers.is_run_writable(stream.last_buffer) {
            self.start_run(stream);
        }
        let (checksum, descriptor) = self.buffers.extend_run(stream, data);
        stream.tail_offset =
            stream.tail_offset.checked_add(data.len() as u64).expect("appends are checked against the limit");
        self.header.open_byte_count += data.len() as u64 + CHANGE_OVERHEAD_BYTES;
        self.header.written_bytes += data.len() as u64;
        self.header.add_appended_bytes(data, checksum);
        self.is_row_changed = true;
        descriptor.lifecycle = stream.lifecycle;
        descriptor.lifecycle.last_append_time =
            self.time.convert_to_wall_time(stream.lifecycle.last_append_time);
        descriptor.writer_timeout_seconds = (stream.get_writer_timeout())
            .filter(|_| self.header.is_active(tailwater_types::ClusterVersion::STORED_WRITER_TIMEOUT));
        descriptor
    }

    fn start_run(&mut self, stream: &mut StreamRow) {
        if self.header.open_since.is_none() {
            self.header.open_since = Some(self.time.wall.earliest);
            self.header.start_segment_checksum();
        }
        if !stream.extents.ends_with_segment(self.header.open_segment) {
            self.count_run_bytes(self.name.as_str().len() + stream.content_type.get_text().len());
        }
        self.add_extent(stream);
        self.buffers.start_run(stream, self.name, self.header.open_segment);
    }

    /// Counts a new run or receipt run of the open segment, whose upload holds all of them in memory.
    pub fn count_run_bytes(&mut self, text_bytes: usize) {
        if self.header.is_active(ClusterVersion::RELEASE_0_2) {
            self.header.open_byte_count += text_bytes as u64 + RUN_OVERHEAD_BYTES;
        }
    }

    /// Records that the open segment holds `stream` from its tail.
    pub fn add_extent(&mut self, stream: &mut StreamRow) {
        let segment_id = self.header.open_segment;
        if let Some(page) = stream.extents.add_segment(stream.tail_offset.0, segment_id) {
            stream.has_extent_pages = true;
            let prefix = keys::build_extent_prefix(stream.stream_id);
            self.writes.put_row(&keys::build_page_key(prefix, page.end, segment_id), &page);
        }
    }

    fn create_stream(&mut self, create: &Create) -> StreamRow {
        let mut stream = self.build_row(&create.content_type, create.expiry, StreamId(0));
        stream.extension = create.writer_timeout_seconds.map(|seconds| {
            Box::new(Extension { writer_timeout_seconds: Some(seconds), ..Extension::default() })
        });
        self.publish_stream(&mut stream, &create.data, create.close);
        stream
    }

    /// Returns a stream ID above `floor`. A fork accepts its ancestors' tokens, so no two groups share an
    /// ID: those of a group are congruent to `group + 1` modulo the group count.
    fn allocate_stream_id(&mut self, floor: StreamId) -> StreamId {
        let (group, group_count) = (u64::from(self.group.0), u64::from(self.group_count));
        let previous_id = self.header.allocate_stream_id(floor).0 - 1;
        let skipped_count = (group + group_count - previous_id % group_count) % group_count;
        self.header.last_stream_id.0 += skipped_count;
        self.header.last_stream_id
    }

    /// Returns a new, empty incarnation whose ID is above `floor`.
    pub fn build_row(&mut self, content_type: &str, expiry: Expiry, floor: StreamId) -> StreamRow {
        self.header.stream_count += 1;
        StreamRow::new(self.allocate_stream_id(floor), ContentType::new(content_type), expiry)
    }

    /// Starts the visible life of `stream` with its first own bytes.
    pub fn publish_stream(&mut self, stream: &mut StreamRow, data: &[u8], close: Option<CloseReason>) {
        stream.lifecycle.last_append_time = self.time.get_timer_bounds().get_latest();
        stream.lifecycle.close_reason = close;
        self.record_update(stream);
        stream.renew_deadline(self.time);
        self.add_expiry_row(stream);
        self.record_change(stream, data).is_deleted = false;
        self.update_timer(stream);
        self.emit_event(EventKind::Created, stream);
        if close.is_some() {
            self.emit_event(EventKind::Closed, stream);
        }
    }

    pub fn trim_stream(
        &mut self,
        stream: &mut StreamRow,
        token: OffsetToken,
    ) -> Result<Outcome, StreamError> {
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
    pub fn remove_if_expired(&mut self, row: &mut Option<StreamRow>, retention_ms: Option<u64>) -> bool {
        let is_expired = row.as_ref().is_some_and(|stream| stream.is_expired(self.time, retention_ms));
        if is_expired {
            self.remove_with_event(row, EventKind::Expired);
        }
        is_expired
    }

    /// Removes the stream, or soft-deletes it if it has forks.
    pub fn remove_stream(&mut self, row: &mut Option<StreamRow>) -> Outcome {
        self.remove_with_event(row, EventKind::Deleted)
    }

    fn remove_with_event(&mut self, row: &mut Option<StreamRow>, kind: EventKind) -> Outcome {
        row.iter().for_each(|stream| self.emit_event(kind, stream));
        if row.as_mut().is_some_and(|stream| self.soft_delete_if_pinned(stream)) {
            return Outcome::Deleted;
        }
        let mut stream = row.take().expect("only an existing stream is removed");
        self.record_change(&mut stream, &[]).is_deleted = true;
        self.discard_stream(&stream);
        self.event = Some((stream.stream_id, TailEvent::Deleted));
        self.release_extension(stream)
    }

    /// Turns the stored bytes and rows of `stream`, which has left its row, into garbage.
    pub fn discard_stream(&mut self, stream: &StreamRow) {
        self.header.written_bytes += STREAM_OVERHEAD_BYTES;
        let byte_count = stream.tail_offset - stream.lifecycle.start_offset + STREAM_OVERHEAD_BYTES;
        let name_hash = stream.get_published_id().map(|_| compute_name_hash(self.name));
        let kind = TombstoneKind::DeletedByName { has_spilled_rows: stream.has_spilled_rows(), name_hash };
        self.add_tombstone(stream, byte_count, kind);
        self.delete_expiry_row(stream);
        if stream.get_attributes_location().is_some() {
            self.writes.delete_row(&keys::build_attributes_key(self.name));
        }
        self.header.stream_count -= 1;
    }

    pub fn add_tombstone(&mut self, stream: &StreamRow, byte_count: u64, kind: TombstoneKind) {
        let (segment_id, stream_id) = (self.header.open_segment, stream.stream_id);
        let extents = stream.extents.clone();
        let tombstone =
            Tombstone { segment_id, stream_id, time: self.time.wall.earliest, byte_count, kind, extents };
        self.writes.put_row(&tombstone.build_key(), &tombstone);
        self.header.removed_bytes += byte_count;
    }
}

fn confirm_configuration(stream: &StreamRow, create: &Create) -> Result<Outcome, StreamError> {
    let is_equal = stream.content_type.has_media_type(&MediaType::parse(&create.content_type))
        && stream.expiry == create.expiry
        && stream.get_writer_timeout() == create.writer_timeout_seconds
        && stream.get_origin().is_none()
        && stream.lifecycle.close_reason.is_some() == create.close.is_some();
    if is_equal { Ok(stream.build_confirmation()) } else { Err(StreamError::ConfigurationMismatch) }
}
