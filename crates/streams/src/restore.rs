//! Rebuilds a group's rows from the objects of a lost cluster.
//!
//! The leader replays each object as one entry for each run, then one that adds the object to the
//! manifest. [`RestoreProgress`] accepts the entries only in that order, so each applies once, whatever
//! leaders come and go. The shard refuses clients until the restore is complete.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tailwater_types::{
    CloseReason, Expiry, ObjectDescriptor, ReceiptSummary, RunSummary, SegmentId, StreamId, Term, UnixMillis,
};

use crate::descriptor::{Lifecycle, StreamDescriptor};
use crate::keys;
use crate::manifest::Manifest;
use crate::rows::{ContentType, Producer, StreamRow, TombstoneKind};
use crate::transition::Transition;

/// How far a group is restored. It stays at its default in a cluster that was created empty.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreProgress {
    /// Earlier segments are in restored objects, and on no local disk.
    pub next_segment: SegmentId,
    /// The number of applied runs of the next object.
    pub next_run_index: u64,
    /// Present once the restore is complete: the epochs whose stream IDs earlier clusters have used.
    pub used_epoch_count: Option<u32>,
}

impl RestoreProgress {
    /// Returns whether some, but not all, of the restore's entries are applied.
    pub fn is_partial(&self) -> bool {
        self.used_epoch_count.is_none() && *self != Self::default()
    }
}

/// One run of the next object.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredRun {
    /// The object's last segment.
    pub segment_id: SegmentId,
    /// The run's index in the object.
    pub run_index: u64,
    /// The run.
    pub run: RunSummary,
}

impl Manifest<'_> {
    /// Accepted only if exactly the `run_count` runs of `object` are applied.
    pub fn restore_object(&mut self, object: &ObjectDescriptor, run_count: u64, term: Term) -> bool {
        let header = &mut *self.header;
        let is_accepted = header.restore.used_epoch_count.is_none()
            && header.is_key_committable(object.key, term)
            && object.first_segment >= header.restore.next_segment
            && run_count == header.restore.next_run_index;
        if is_accepted {
            let next_segment = SegmentId(object.last_segment.0 + 1);
            header.restore = RestoreProgress { next_segment, ..RestoreProgress::default() };
            (header.open_segment, header.first_uncommitted_segment) = (next_segment, next_segment);
            self.add_object(object);
        }
        is_accepted
    }
}

impl Transition<'_> {
    /// Returns whether `restored` is the next run, and so took effect.
    pub fn restore_run(&mut self, row: &mut Option<StreamRow>, restored: &RestoredRun) -> bool {
        let RestoredRun { segment_id, run_index, run } = restored;
        let progress = &mut self.header.restore;
        let is_next = progress.used_epoch_count.is_none()
            && *segment_id >= progress.next_segment
            && *run_index == progress.next_run_index;
        let Some(descriptor) = StreamDescriptor::decode(&run.descriptor).ok().filter(|_| is_next) else {
            return false;
        };
        progress.next_run_index += 1;
        self.is_row_changed = true;
        // Extents and tombstones refer to the open segment.
        (self.header.open_segment, self.header.first_uncommitted_segment) = (*segment_id, *segment_id);
        if let Some(stream) = row.take_if(|stream| stream.stream_id < run.stream_id) {
            self.discard_stream(&stream);
        }
        let stream = row.get_or_insert_with(|| {
            self.header.stream_count += 1;
            self.header.last_stream_id = self.header.last_stream_id.max(run.stream_id);
            self.header.mark_streams_unindexed();
            let mut stream =
                StreamRow::new(run.stream_id, ContentType::new(&descriptor.content_type), descriptor.expiry);
            (stream.lifecycle.start_offset, stream.tail_offset) = (run.range.start, run.range.start);
            stream
        });
        if stream.stream_id == run.stream_id {
            self.extend_restored_stream(stream, run, &descriptor);
            self.restore_feeds(&descriptor);
        }
        true
    }

    fn extend_restored_stream(
        &mut self,
        stream: &mut StreamRow,
        run: &RunSummary,
        descriptor: &StreamDescriptor,
    ) {
        self.delete_expiry_row(stream);
        let previous_start = stream.lifecycle.start_offset;
        // Only erasure leaves a gap, and only in bytes that a later run shows as removed.
        let minimum_start =
            if run.range.start > stream.tail_offset { run.range.start } else { previous_start };
        let tail_offset = run.range.end.max(stream.tail_offset);
        self.header.written_bytes += tail_offset - stream.tail_offset;
        stream.tail_offset = run.range.start.max(stream.tail_offset);
        self.add_extent(stream);
        stream.tail_offset = tail_offset;
        stream.lifecycle = Lifecycle {
            start_offset: descriptor.lifecycle.start_offset.clamp(minimum_start, tail_offset),
            last_append_time: self.time.convert_to_service_time(descriptor.lifecycle.last_append_time),
            // Appends after the last upload are lost, so their offsets must never be assigned again.
            close_reason: descriptor.lifecycle.close_reason.or(Some(CloseReason::Failed)),
            update_time: descriptor.lifecycle.update_time,
        };
        self.header.last_update_time =
            self.header.last_update_time.max(stream.lifecycle.update_time.unwrap_or_default());
        // The stream is closed, so this starts no timer.
        if let Some(seconds) = descriptor.writer_timeout_seconds {
            stream.extension.get_or_insert_default().writer_timeout_seconds = Some(seconds);
        }
        if let Some(attributes) = &descriptor.attributes {
            self.restore_attributes(stream, attributes);
        }
        let range = previous_start..stream.lifecycle.start_offset;
        if !range.is_empty() {
            self.add_tombstone(stream, range.end - range.start, TombstoneKind::Trimmed { range });
        }
        // A later run can still publish the stream. If none does, expiry removes it after the restore.
        stream.expiry = if descriptor.is_deleted { Expiry::At(UnixMillis::ZERO) } else { descriptor.expiry };
        stream.renew_deadline(self.time);
        self.add_expiry_row(stream);
        for receipts in &run.receipts {
            if !stream.is_producer_spilled(receipts.producer_id.as_bytes()) {
                self.restore_receipts(stream.stream_id, &mut stream.producers, receipts);
            }
        }
    }

    /// Ignores `receipts` unless they continue the producer's sequence. Their retries then find the
    /// stream closed.
    fn restore_receipts(
        &mut self,
        stream_id: StreamId,
        producers: &mut SmallVec<[Producer; 1]>,
        receipts: &ReceiptSummary,
    ) {
        let (id, epoch, sequences) = (receipts.producer_id.as_bytes(), receipts.epoch, &receipts.sequences);
        let create_producer = || Producer { id: SmallVec::from_slice(id), epoch, ..Producer::default() };
        let index = producers.iter().position(|producer| *producer.id == *id);
        match index.map(|index| &mut producers[index]) {
            Some(producer) if (producer.epoch, producer.sequence + 1) == (epoch, sequences.start) => {}
            Some(producer) if producer.epoch < epoch && sequences.start == 0 => *producer = create_producer(),
            None if sequences.start == 0 => producers.push(create_producer()),
            _ => return,
        }
        let index = index.unwrap_or(producers.len() - 1);
        let (producer, segment_id) = (&mut producers[index], self.header.open_segment);
        if let Some(page) = producer.segments.add_segment(sequences.start, segment_id) {
            let prefix = keys::build_sequence_prefix(stream_id, id, epoch);
            self.writes.put_row(&keys::build_page_key(prefix, page.end, segment_id), &page);
        }
        (producer.sequence, producer.end_offset) = (sequences.end - 1, receipts.end_offset);
    }
}
