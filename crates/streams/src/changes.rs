//! What a checkpoint saves for one group.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use tailwater_types::cpu_cache::prefetch_value;
use tailwater_types::{Fragment, StreamRun};

use crate::arena::RunBytes;
use crate::buffer::{BufferBatch, MemoryCorruption};
use crate::checksum::hash_write;
use crate::header::GroupHeader;
use crate::rows::encode_value;

const TYPICAL_DESCRIPTOR_BYTES: usize = 48;

/// Encoded row writes in one buffer, oldest first.
#[derive(Debug, Clone, Default)]
pub(crate) struct RowWrites {
    buffer: Vec<u8>,
    /// Each key's position and the end of the value after it. An empty value deletes the row.
    entries: Vec<(Range<usize>, usize)>,
    /// The number of entries that [`Self::sum_new_hashes`] has covered.
    hashed_count: usize,
}

impl RowWrites {
    pub fn put_row(&mut self, key: &[u8], value: &impl Serialize) {
        let key_range = self.add_key(key);
        encode_value(value, &mut self.buffer);
        self.entries.push((key_range, self.buffer.len()));
    }

    /// `value` is not empty.
    pub fn put_encoded_row(&mut self, key: &[u8], value: &[u8]) {
        let key_range = self.add_key(key);
        self.buffer.extend_from_slice(value);
        self.entries.push((key_range, self.buffer.len()));
    }

    pub fn delete_row(&mut self, key: &[u8]) {
        let key_range = self.add_key(key);
        self.entries.push((key_range, self.buffer.len()));
    }

    /// Appends the writes of `source` whose key matches.
    pub fn copy_matching_rows(&mut self, source: &Self, is_match: impl Fn(&[u8]) -> bool) {
        for (key, end) in source.entries.iter().filter(|(key, _)| is_match(&source.buffer[key.clone()])) {
            let key_range = self.add_key(&source.buffer[key.clone()]);
            self.buffer.extend_from_slice(&source.buffer[key.end..*end]);
            self.entries.push((key_range, self.buffer.len()));
        }
    }

    pub fn get_length(&self) -> usize {
        self.entries.len()
    }

    /// Returns the key and the value of the write at `index`. The value is empty for a deletion.
    pub fn get_row(&self, index: usize) -> (&[u8], &[u8]) {
        let (key, end) = &self.entries[index];
        (&self.buffer[key.clone()], &self.buffer[key.end..*end])
    }

    /// Returns the key and value of each write that is not a deletion, oldest first.
    pub fn iter_puts(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let puts = self.entries.iter().filter(|(key, end)| *end > key.end);
        puts.map(|(key, end)| (&self.buffer[key.clone()], &self.buffer[key.end..*end]))
    }

    /// Returns the wrapping sum of the hashes of the writes since the previous call.
    pub fn sum_new_hashes(&mut self) -> u64 {
        let first_index = std::mem::replace(&mut self.hashed_count, self.entries.len());
        self.entries[first_index..].iter().fold(0, |sum, (key, end)| {
            sum.wrapping_add(hash_write(&self.buffer[key.clone()], &self.buffer[key.end..*end]))
        })
    }

    /// Returns the value of the last write, which is empty for a deletion.
    pub fn get_last_value(&self) -> &[u8] {
        self.entries.last().map_or(&[], |(key, end)| &self.buffer[key.end..*end])
    }

    pub fn clear(&mut self) {
        self.buffer.clear();
        self.entries.clear();
        self.hashed_count = 0;
    }

    pub fn get_byte_count(&self) -> usize {
        self.buffer.len() + size_of_val(self.entries.as_slice())
    }

    fn add_key(&mut self, key: &[u8]) -> Range<usize> {
        self.buffer.extend_from_slice(key);
        self.buffer.len() - key.len()..self.buffer.len()
    }

    /// Returns the last write of each key, in ascending key order.
    pub fn into_sorted_rows(self) -> Vec<(Bytes, Option<Bytes>)> {
        let buffer = Bytes::from(self.buffer);
        let mut rows: Vec<_> = (self.entries.into_iter().rev())
            .map(|(key, end)| {
                (buffer.slice(key.clone()), (end > key.end).then(|| buffer.slice(key.end..end)))
            })
            .collect();
        rows.sort_by(|left, right| left.0.cmp(&right.0));
        rows.dedup_by(|later, earlier| later.0 == earlier.0);
        rows
    }
}

/// A group's changes since its previous capture. Call [`Self::encode`] off the shard.
#[derive(Debug, Clone)]
pub struct CapturedChanges {
    /// The header at the time of the capture.
    pub header: GroupHeader,
    pub(crate) writes: RowWrites,
    pub(crate) batch: Arc<BufferBatch>,
}

/// A group's changes since its previous checkpoint.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct GroupChanges {
    /// The new header.
    pub header: GroupHeader,
    /// The changed rows, in strictly ascending order of their group-local keys. `None` deletes a row.
    pub rows: Vec<(Bytes, Option<Bytes>)>,
    /// The new stream bytes, in strictly ascending order of segment. No fragment is empty.
    pub fragments: Vec<Fragment>,
}

/// Shares one contiguous run's bytes with the shard, which still reads them.
struct RunData {
    batch: Arc<BufferBatch>,
    index: usize,
}

impl AsRef<[u8]> for RunData {
    fn as_ref(&self) -> &[u8] {
        match &self.batch.runs.buffers[self.index].data {
            RunBytes::Contiguous(bytes) => bytes,
            RunBytes::Linked(_) => unreachable!("run {} is not contiguous", self.index),
        }
    }
}

impl CapturedChanges {
    /// Returns the number of stream bytes in the fragments.
    pub fn get_stream_byte_count(&self) -> u64 {
        self.batch.stream_byte_count
    }

    /// Sorts the rows, and builds and verifies the fragments. It copies the bytes of short runs.
    pub fn encode(self) -> Result<GroupChanges, MemoryCorruption> {
        let buffers = &self.batch.runs.buffers;
        let mut runs = build_runs(&self.batch)?;
        let mut fragments = Vec::new();
        for segment_buffers in buffers.chunk_by(|left, right| left.segment_id == right.segment_id) {
            let later_runs = runs.split_off(segment_buffers.len());
            let mut runs = std::mem::replace(&mut runs, later_runs);
            runs.sort_by_cached_key(|run| run.stream_id);
            fragments.push(Fragment { segment_id: segment_buffers[0].segment_id, runs });
        }
        Ok(GroupChanges { header: self.header, rows: self.writes.into_sorted_rows(), fragments })
    }
}

/// Verifies the copies, which the checkpoint saves.
fn build_runs(batch: &Arc<BufferBatch>) -> Result<Vec<StreamRun>, MemoryCorruption> {
    let (buffers, receipt_buffers) = (&batch.runs.buffers, &batch.receipts.buffers);
    prefetch_value(&buffers[..]);
    prefetch_value(&receipt_buffers[..]);
    batch.arena.prefetch_pieces();
    receipt_buffers.iter().for_each(|buffer| prefetch_value(&buffer.receipts.end_offsets[..]));
    // One allocation holds each run's descriptor, and after it the run's bytes unless they are contiguous.
    let mut content =
        Vec::with_capacity(batch.arena.get_byte_count() + buffers.len() * TYPICAL_DESCRIPTOR_BYTES);
    let mut lengths = Vec::with_capacity(buffers.len());
    for buffer in buffers {
        let start = content.len();
        buffer.descriptor.encode_into(&mut content);
        lengths.push(content.len() - start);
        if let RunBytes::Linked(list) = buffer.data {
            batch.arena.copy_pieces(list, &mut content);
        }
    }
    let mut content = Bytes::from(content);
    let mut runs: Vec<_> = (buffers.iter().zip(lengths).enumerate())
        .map(|(index, (buffer, descriptor_length))| StreamRun {
            stream_id: buffer.stream_id,
            name: buffer.name.clone(),
            start_offset: buffer.start_offset,
            descriptor: content.split_to(descriptor_length),
            data: match buffer.data {
                RunBytes::Linked(_) => content.split_to(buffer.data.get_length()),
                RunBytes::Contiguous(_) => Bytes::from_owner(RunData { batch: Arc::clone(batch), index }),
            },
            receipts: Vec::new(),
        })
        .collect();
    for (buffer, run) in buffers.iter().zip(&runs) {
        buffer.verify_range(&run.data, 0..run.data.len())?;
    }
    for buffer in receipt_buffers {
        let (run, receipts) =
            (&mut runs[(buffer.run - batch.runs.first_id) as usize], buffer.receipts.clone());
        buffer.verify_receipts(&receipts, run)?;
        run.receipts.push(receipts);
    }
    Ok(runs)
}
