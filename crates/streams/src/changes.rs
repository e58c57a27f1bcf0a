//! What a checkpoint saves for one group.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use tailwater_types::{Fragment, StreamRun};

use crate::buffer::BufferBatch;
use crate::header::GroupHeader;
use crate::rows::encode_value;

/// Encoded row writes in one buffer, oldest first.
#[derive(Debug, Clone, Default)]
pub(crate) struct RowWrites {
    buffer: Vec<u8>,
    /// Each key's position and the end of the value after it. An empty value deletes the row.
    entries: Vec<(Range<usize>, usize)>,
}

impl RowWrites {
    pub fn put_row(&mut self, key: &[u8], value: &impl Serialize) {
        let key_range = self.add_key(key);
        encode_value(value, &mut self.buffer);
        self.entries.push((key_range, self.buffer.len()));
    }

    pub fn delete_row(&mut self, key: &[u8]) {
        let key_range = self.add_key(key);
        self.entries.push((key_range, self.buffer.len()));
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

/// Shares one captured run's bytes with the shard, which still reads them.
struct RunData {
    batch: Arc<BufferBatch>,
    index: usize,
}

impl AsRef<[u8]> for RunData {
    fn as_ref(&self) -> &[u8] {
        &self.batch.runs.buffers[self.index].data
    }
}

impl CapturedChanges {
    /// Sorts the rows and builds the fragments, without copying stream bytes.
    pub fn encode(self) -> GroupChanges {
        let mut fragments: Vec<Fragment> = Vec::new();
        for (buffer, run) in self.batch.runs.buffers.iter().zip(build_runs(&self.batch)) {
            match fragments.last_mut() {
                Some(fragment) if fragment.segment_id == buffer.segment_id => fragment.runs.push(run),
                _ => fragments.push(Fragment { segment_id: buffer.segment_id, runs: vec![run] }),
            }
        }
        for fragment in &mut fragments {
            fragment.runs.sort_unstable_by_key(|run| run.stream_id);
        }
        GroupChanges { header: self.header, rows: self.writes.into_sorted_rows(), fragments }
    }
}

fn build_runs(batch: &Arc<BufferBatch>) -> Vec<StreamRun> {
    let mut runs: Vec<_> = (batch.runs.buffers.iter().enumerate())
        .map(|(index, buffer)| StreamRun {
            stream_id: buffer.stream_id,
            name: buffer.name.clone(),
            start_offset: buffer.start_offset,
            data: Bytes::from_owner(RunData { batch: Arc::clone(batch), index }),
            receipts: Vec::new(),
            descriptor: buffer.descriptor.encode(),
        })
        .collect();
    for buffer in &batch.receipts.buffers {
        runs[(buffer.run - batch.runs.first_id) as usize].receipts.push(buffer.receipts.clone());
    }
    runs
}
