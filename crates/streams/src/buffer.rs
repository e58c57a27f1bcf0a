//! A group's stream bytes and receipts that are not yet in a finished checkpoint.
//!
//! Each stream has one run buffer, and each producer epoch one receipt buffer, for every interval
//! between seals and captures. Buffers have increasing IDs and link to their predecessors. A row holds
//! the ID of its newest buffer, so an append needs no search, and neither a seal nor a capture has to
//! update rows.

use std::ops::Range;
use std::sync::Arc;
use std::{iter, mem};

use bytes::Bytes;
use smallvec::SmallVec;
use tailwater_types::{
    DataChecksum, ProducerTuple, ReceiptRun, SegmentId, StreamId, StreamName, StreamOffset, StreamRun,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::arena::{Arena, RunBytes};
use crate::descriptor::StreamDescriptor;
use crate::rows::StreamRow;
use tailwater_types::cpu_cache::{prefetch_after, prefetch_value};

/// Identifies a run buffer or a receipt buffer within a group. Zero means none.
pub(crate) type BufferId = u64;

const INITIAL_RECEIPT_CAPACITY: usize = 16;
const RECEIPT_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// Each such part of a run has its own checksum, which bounds the cost of verifying a short read.
const CHECKSUM_WINDOW_BYTES: usize = 16 << 10;

/// Bytes or receipts in memory differ from those that were applied. The log still has the right ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "the bytes or receipts of stream {stream_id} from offset {offset} have changed in memory; check this machine's RAM"
)]
pub struct MemoryCorruption {
    stream_id: StreamId,
    offset: StreamOffset,
}

#[derive(Debug)]
pub(crate) struct RunBuffer {
    previous: BufferId,
    pub segment_id: SegmentId,
    pub stream_id: StreamId,
    pub name: StreamName,
    pub start_offset: StreamOffset,
    pub data: RunBytes,
    /// One for each [`CHECKSUM_WINDOW_BYTES`] of `data`.
    checksums: SmallVec<[DataChecksum; 1]>,
    pub descriptor: StreamDescriptor,
}

impl RunBuffer {
    /// Verifies `range` of `bytes`, which are this run's or a copy of them.
    pub fn verify_range(&self, bytes: &[u8], range: Range<usize>) -> Result<(), MemoryCorruption> {
        for index in range.start / CHECKSUM_WINDOW_BYTES..range.end.div_ceil(CHECKSUM_WINDOW_BYTES) {
            let start = index * CHECKSUM_WINDOW_BYTES;
            let window = &bytes[start..bytes.len().min(start + CHECKSUM_WINDOW_BYTES)];
            let (stream_id, offset) = (self.stream_id, self.start_offset + start as u64);
            if DataChecksum::compute(stream_id, offset, window) != self.checksums[index] {
                return Err(MemoryCorruption { stream_id, offset });
            }
        }
        Ok(())
    }

    /// Adds `data`, which will follow the run's bytes at the tail of `stream`, to `checksums`. Returns its checksum.
    #[inline]
    fn add_checksums(&mut self, stream: &StreamRow, mut data: &[u8]) -> DataChecksum {
        let (mut length, mut offset, mut sum) =
            (self.data.get_length(), stream.tail_offset, DataChecksum::default());
        while !data.is_empty() {
            let part;
            (part, data) =
                data.split_at(data.len().min(CHECKSUM_WINDOW_BYTES - length % CHECKSUM_WINDOW_BYTES));
            let checksum = DataChecksum::compute(stream.stream_id, offset, part);
            match self.checksums.get_mut(length / CHECKSUM_WINDOW_BYTES) {
                Some(window_checksum) => *window_checksum += checksum,
                None => self.checksums.push(checksum),
            }
            (length, offset, sum) = (length + part.len(), offset + part.len() as u64, sum + checksum);
        }
        sum
    }
}

#[derive(Debug)]
pub(crate) struct ReceiptBuffer {
    previous: BufferId,
    /// The run that the receipts belong to.
    pub run: BufferId,
    pub receipts: ReceiptRun,
    /// The result of [`hash_producer`], and then of [`hash_receipt`] for each receipt.
    checksum: u64,
}

impl ReceiptBuffer {
    /// Verifies `receipts`, which are a copy of this buffer's. They belong to `run`.
    pub fn verify_receipts(&self, receipts: &ReceiptRun, run: &StreamRun) -> Result<(), MemoryCorruption> {
        let checksum = receipts.end_offsets.iter().copied().fold(hash_producer(receipts), hash_receipt);
        let corruption = MemoryCorruption { stream_id: run.stream_id, offset: run.start_offset };
        (checksum == self.checksum).then_some(()).ok_or(corruption)
    }
}

fn hash_producer(receipts: &ReceiptRun) -> u64 {
    xxh3_64_with_seed(receipts.producer_id.as_bytes(), receipts.epoch).wrapping_add(receipts.first_sequence)
}

/// Each argument changes the result, because the multiplier is odd.
#[inline]
fn hash_receipt(checksum: u64, end_offset: StreamOffset) -> u64 {
    checksum.wrapping_mul(RECEIPT_MULTIPLIER).rotate_left(u64::BITS / 2) ^ end_offset.0
}

/// Buffers with consecutive IDs.
#[derive(Debug)]
pub(crate) struct BufferList<T> {
    pub first_id: BufferId,
    pub buffers: Vec<T>,
}

impl<T> BufferList<T> {
    fn new(first_id: BufferId) -> Self {
        Self { first_id, buffers: Vec::new() }
    }

    fn get_next_id(&self) -> BufferId {
        self.first_id + self.buffers.len() as u64
    }

    fn add_buffer(&mut self, buffer: T) -> BufferId {
        self.buffers.push(buffer);
        self.get_next_id() - 1
    }

    fn find_buffer(&self, id: BufferId) -> Option<&T> {
        self.buffers.get(id.checked_sub(self.first_id)? as usize)
    }

    fn get_buffer_mut(&mut self, id: BufferId) -> &mut T {
        &mut self.buffers[(id - self.first_id) as usize]
    }
}

/// The buffers created between two captures.
#[derive(Debug)]
pub(crate) struct BufferBatch {
    pub runs: BufferList<RunBuffer>,
    pub receipts: BufferList<ReceiptBuffer>,
    pub arena: Arena,
    /// The total length of `runs`.
    pub stream_byte_count: u64,
}

impl BufferBatch {
    fn new(first_run: BufferId, first_receipts: BufferId) -> Self {
        let (runs, receipts) = (BufferList::new(first_run), BufferList::new(first_receipts));
        Self { runs, receipts, arena: Arena::default(), stream_byte_count: 0 }
    }
}

pub(crate) struct GroupBuffers {
    open: BufferBatch,
    captured: Option<Arc<BufferBatch>>,
    /// Buffers with lower IDs were ended by a seal or a capture.
    first_writable_run: BufferId,
    first_writable_receipts: BufferId,
    /// Memory of `open`.
    pub open_byte_count: usize,
}

impl GroupBuffers {
    pub fn new() -> Self {
        Self {
            open: BufferBatch::new(1, 1),
            captured: None,
            first_writable_run: 1,
            first_writable_receipts: 1,
            open_byte_count: 0,
        }
    }

    /// Returns the number of stream bytes since the last capture.
    #[inline]
    pub fn get_open_stream_bytes(&self) -> u64 {
        self.open.stream_byte_count
    }

    /// Makes all existing buffers immutable.
    pub fn end_buffers(&mut self) {
        self.first_writable_run = self.open.runs.get_next_id();
        self.first_writable_receipts = self.open.receipts.get_next_id();
    }

    /// Returns the buffers created since the last capture. They stay readable until released.
    pub fn capture_buffers(&mut self) -> Arc<BufferBatch> {
        self.end_buffers();
        self.open_byte_count = 0;
        let next_batch = BufferBatch::new(self.first_writable_run, self.first_writable_receipts);
        Arc::clone(self.captured.insert(Arc::new(mem::replace(&mut self.open, next_batch))))
    }

    pub fn release_captured_buffers(&mut self) -> Option<Arc<BufferBatch>> {
        self.captured.take()
    }

    /// Starts loading the open buffers that an append will write into the CPU cache.
    #[inline]
    pub fn prefetch_buffers(&self, run: BufferId, receipts: BufferId) {
        if let Some(buffer) = self.open.runs.find_buffer(run) {
            prefetch_value(&buffer.data);
            prefetch_value(&buffer.checksums);
            prefetch_value(&buffer.descriptor.lifecycle);
        }
        if let Some(buffer) = self.open.receipts.find_buffer(receipts) {
            prefetch_value(&buffer.receipts.end_offsets);
            prefetch_value(&buffer.checksum);
        }
    }

    /// Starts loading the memory that an append of `byte_count` bytes will fill in those buffers.
    #[inline]
    pub fn prefetch_buffer_ends(&self, run: BufferId, receipts: BufferId, byte_count: usize) {
        match self.open.runs.find_buffer(run).map(|buffer| &buffer.data) {
            Some(RunBytes::Contiguous(bytes)) => prefetch_after(bytes, byte_count),
            _ => self.open.arena.prefetch_end(byte_count),
        }
        self.open
            .receipts
            .find_buffer(receipts)
            .inspect(|buffer| prefetch_after(&buffer.receipts.end_offsets, 1));
    }

    #[inline]
    pub fn prefetch_arena_end(&self, byte_count: usize) {
        self.open.arena.prefetch_end(byte_count);
    }

    pub fn is_run_writable(&self, id: BufferId) -> bool {
        id >= self.first_writable_run
    }

    pub fn are_receipts_writable(&self, id: BufferId) -> bool {
        id >= self.first_writable_receipts
    }

    /// Starts a run at the tail of `stream`.
    pub fn start_run(&mut self, stream: &mut StreamRow, name: &StreamName, segment_id: SegmentId) {
        self.open_byte_count += size_of::<RunBuffer>() + name.as_str().len();
        stream.last_buffer = self.open.runs.add_buffer(RunBuffer {
            previous: stream.last_buffer,
            segment_id,
            stream_id: stream.stream_id,
            name: name.clone(),
            start_offset: stream.tail_offset,
            data: RunBytes::default(),
            checksums: SmallVec::new(),
            descriptor: StreamDescriptor {
                content_type: stream.content_type.get_text(),
                expiry: stream.expiry,
                lifecycle: stream.lifecycle,
                is_deleted: false,
                attributes: None,
                writer_timeout_seconds: None,
            },
        });
    }

    /// Appends `data` at the tail of `stream`, whose run is writable. Returns its checksum and the run's descriptor.
    #[inline]
    pub fn extend_run(&mut self, stream: &StreamRow, data: &[u8]) -> (DataChecksum, &mut StreamDescriptor) {
        let run = self.open.runs.get_buffer_mut(stream.last_buffer);
        let checksum = run.add_checksums(stream, data);
        self.open_byte_count += self.open.arena.extend_run(&mut run.data, data);
        self.open.stream_byte_count += data.len() as u64;
        (checksum, &mut run.descriptor)
    }

    /// Starts a receipt buffer in `run` whose first receipt will be for `tuple`.
    pub fn start_receipts(&mut self, previous: BufferId, run: BufferId, tuple: &ProducerTuple) -> BufferId {
        let capacity = if previous == 0 { 1 } else { INITIAL_RECEIPT_CAPACITY };
        let receipts = ReceiptRun {
            producer_id: tuple.id.clone(),
            epoch: tuple.epoch,
            first_sequence: tuple.sequence,
            end_offsets: Vec::with_capacity(capacity),
        };
        self.open_byte_count +=
            size_of::<ReceiptBuffer>() + tuple.id.len() + capacity * size_of::<StreamOffset>();
        self.open.receipts.add_buffer(ReceiptBuffer {
            previous,
            run,
            checksum: hash_producer(&receipts),
            receipts,
        })
    }

    #[inline]
    pub fn add_receipt(&mut self, id: BufferId, end_offset: StreamOffset) {
        let buffer = self.open.receipts.get_buffer_mut(id);
        buffer.checksum = hash_receipt(buffer.checksum, end_offset);
        let end_offsets = &mut buffer.receipts.end_offsets;
        let previous_capacity = end_offsets.capacity();
        end_offsets.push(end_offset);
        self.open_byte_count += (end_offsets.capacity() - previous_capacity) * size_of::<StreamOffset>();
    }

    /// Searches the receipt buffer `last_id` and its predecessors for the receipt of `tuple`.
    pub fn find_receipt(&self, last_id: BufferId, tuple: &ProducerTuple) -> Option<StreamOffset> {
        let find_buffer = |id| self.iter_batches().find_map(|batch| batch.receipts.find_buffer(id));
        iter::successors(find_buffer(last_id), |buffer| find_buffer(buffer.previous))
            .find_map(|buffer| buffer.receipts.find_end_offset(tuple))
    }

    /// Searches all receipt buffers, because no row refers to those of an ended epoch.
    pub fn find_fenced_receipt(&self, stream_id: StreamId, tuple: &ProducerTuple) -> Option<StreamOffset> {
        self.iter_batches().find_map(|batch| {
            let is_in_stream =
                |run| batch.runs.find_buffer(run).is_some_and(|run| run.stream_id == stream_id);
            let buffers = batch.receipts.buffers.iter().filter(|buffer| is_in_stream(buffer.run));
            buffers.rev().find_map(|buffer| buffer.receipts.find_end_offset(tuple))
        })
    }

    /// Returns the bytes of `range` that are in the run `last_id` or its predecessors. They are a
    /// suffix of `range`, because the runs in memory are the stream's newest.
    pub fn read_suffix(
        &self,
        last_id: BufferId,
        range: Range<StreamOffset>,
    ) -> Result<Bytes, MemoryCorruption> {
        let find_run =
            |id| self.iter_batches().find_map(|batch| Some((&batch.arena, batch.runs.find_buffer(id)?)));
        let (mut runs, mut suffix_start) = (Vec::new(), range.end);
        for (arena, run) in iter::successors(find_run(last_id), |(_, run)| find_run(run.previous)) {
            let convert_offset = |offset: StreamOffset| {
                offset.saturating_distance_from(run.start_offset).min(run.data.get_length() as u64) as usize
            };
            let run_range = convert_offset(range.start)..convert_offset(range.end);
            if !run_range.is_empty() {
                // Both offsets are set by this replica's own appends, and a gap would misplace bytes in a page.
                let run_end = run.start_offset + run_range.end as u64;
                assert!(
                    run_end == suffix_start,
                    "stream {}: a run of {range:?} ends at {run_end}, but the next starts at {suffix_start}",
                    run.stream_id
                );
                suffix_start = run.start_offset + run_range.start as u64;
                let bytes = arena.read_run(&run.data);
                run.verify_range(&bytes, run_range.clone())?;
                runs.push((bytes, run_range));
            }
            if run.start_offset <= range.start {
                break;
            }
        }
        Ok(runs.iter().rev().map(|(bytes, range)| &bytes[range.clone()]).collect::<Vec<_>>().concat().into())
    }

    fn iter_batches(&self) -> impl Iterator<Item = &BufferBatch> {
        iter::once(&self.open).chain(self.captured.as_deref())
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::Expiry;

    use super::*;
    use crate::rows::ContentType;
    use crate::{CapturedChanges, GroupHeader};

    fn start_run() -> (GroupBuffers, StreamRow) {
        let (mut buffers, name) = (GroupBuffers::new(), StreamName::parse("a").unwrap());
        let mut stream = StreamRow::new(StreamId(1), ContentType::Json, Expiry::Retention);
        stream.tail_offset = StreamOffset(3);
        buffers.start_run(&mut stream, &name, SegmentId(0));
        (buffers, stream)
    }

    fn find_checkpoint_error(mut buffers: GroupBuffers) -> Option<MemoryCorruption> {
        let (header, writes, batch) = (GroupHeader::default(), Default::default(), buffers.capture_buffers());
        CapturedChanges { header, writes, batch }.encode().err()
    }

    #[test]
    fn refuse_changed_receipt_in_checkpoints() {
        let changes: [fn(&mut ReceiptRun); 4] = [
            |_| {},
            |receipts| receipts.end_offsets[1].0 ^= 1,
            |receipts| receipts.first_sequence ^= 1,
            |receipts| receipts.producer_id = "q".into(),
        ];
        for (index, change) in changes.into_iter().enumerate() {
            let (mut buffers, stream) = start_run();
            let tuple = ProducerTuple { id: "p".into(), epoch: 1, sequence: 2 };
            let id = buffers.start_receipts(0, stream.last_buffer, &tuple);
            [4, 6, 8].into_iter().for_each(|offset| buffers.add_receipt(id, StreamOffset(offset)));
            change(&mut buffers.open.receipts.buffers[0].receipts);
            assert_eq!(find_checkpoint_error(buffers).is_some(), index > 0, "change {index}");
        }
    }

    #[test]
    fn refuse_changed_window_in_reads_and_checkpoints() {
        let (mut buffers, mut stream) = start_run();
        for byte_count in [5, CHECKSUM_WINDOW_BYTES - 6, 2 * CHECKSUM_WINDOW_BYTES + 7] {
            buffers.extend_run(&stream, &vec![b'x'; byte_count]);
            stream.tail_offset += byte_count as u64;
        }
        let RunBytes::Contiguous(bytes) = &mut buffers.open.runs.buffers[0].data else {
            panic!("the run is linked")
        };
        bytes[CHECKSUM_WINDOW_BYTES + 2000] ^= 1;

        let [start, second, third] =
            [0, 1, 2].map(|index| StreamOffset(3 + index * CHECKSUM_WINDOW_BYTES as u64));
        let corruption = Some(MemoryCorruption { stream_id: StreamId(1), offset: second });
        let read_range = |range| buffers.read_suffix(stream.last_buffer, range).err();
        assert_eq!([start..second, third..stream.tail_offset].map(read_range), [None, None]);
        assert_eq!([start..second + 1, second + 9000..third].map(read_range), [corruption, corruption]);
        assert_eq!(find_checkpoint_error(buffers), corruption);
    }
}
