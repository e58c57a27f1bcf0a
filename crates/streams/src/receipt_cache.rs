//! The receipts of one shard's latest checkpoints, which answer most retries without a search of the hot files. See
//! `journal/receipt-cache.md`.
//!
//! Apply neither reads nor writes this cache. A finished checkpoint appends its receipts to the newest block, the
//! oldest block is evicted whole, and a block is sorted only when a retry needs it.

use std::collections::VecDeque;

use tailwater_types::{ProducerTuple, ReceiptRun, StreamId, StreamOffset};
use xxhash_rust::xxh3::xxh3_64;

use crate::buffer::BufferBatch;
use crate::cache::Owner;

/// A block ends at the budget divided by this.
const BLOCK_COUNT: usize = 16;
/// Only this many of a run's last receipts are kept, so that one busy producer evicts few of the others'.
const MAX_RUN_RECEIPT_COUNT: usize = 4096;
const OFFSET_BYTES: usize = size_of::<u64>();

/// One producer epoch on one incarnation of a stream, in one opening of its group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ProducerKey {
    stream_id: StreamId,
    /// Unique among all groups of the shard. A snapshot changes it, and may replace the group's history.
    generation: u32,
    /// Only orders the runs. A collision can cause a miss, but no hit.
    id_hash: u32,
    epoch: u64,
}

impl ProducerKey {
    fn new(owner: Owner, stream_id: StreamId, id: &str, epoch: u64) -> Self {
        Self { stream_id, generation: owner.generation, id_hash: xxh3_64(id.as_bytes()) as u32, epoch }
    }
}

/// The receipts of consecutive sequence numbers.
struct CachedRun {
    key: ProducerKey,
    first_sequence: u64,
    /// Where the producer's ID starts in [`Block::data`]. The end offsets follow it.
    data_index: u32,
    id_length: u16,
    receipt_count: u16,
}

#[derive(Default)]
struct Block {
    runs: Vec<CachedRun>,
    data: Vec<u8>,
    is_sorted: bool,
}

impl Block {
    fn get_byte_count(&self) -> usize {
        self.runs.capacity() * size_of::<CachedRun>() + self.data.capacity()
    }

    fn add_run(&mut self, key: ProducerKey, receipts: &ReceiptRun) {
        let skipped_count = receipts.end_offsets.len().saturating_sub(MAX_RUN_RECEIPT_COUNT);
        let (id, end_offsets) = (receipts.producer_id.as_bytes(), &receipts.end_offsets[skipped_count..]);
        let (Ok(data_index), Ok(id_length)) = (self.data.len().try_into(), id.len().try_into()) else {
            return;
        };
        let first_sequence = receipts.first_sequence + skipped_count as u64;
        self.runs.push(CachedRun {
            key,
            first_sequence,
            data_index,
            id_length,
            receipt_count: end_offsets.len() as u16,
        });
        self.data.extend_from_slice(id);
        self.data.extend(end_offsets.iter().flat_map(|offset| offset.0.to_le_bytes()));
        self.is_sorted = false;
    }

    fn find_end_offset(&mut self, key: ProducerKey, tuple: &ProducerTuple) -> Option<StreamOffset> {
        if !std::mem::replace(&mut self.is_sorted, true) {
            // The stable sort merges new runs into the sorted ones.
            self.runs.sort_by_key(|run| (run.key, run.first_sequence));
        }
        let end_index =
            self.runs.partition_point(|run| (run.key, run.first_sequence) <= (key, tuple.sequence));
        let run = self.runs[..end_index].last().filter(|run| run.key == key)?;
        let (id, end_offsets) = self.data[run.data_index as usize..].split_at(run.id_length.into());
        let end_offsets = &end_offsets.as_chunks::<OFFSET_BYTES>().0[..run.receipt_count.into()];
        let end_offset = end_offsets.get(usize::try_from(tuple.sequence - run.first_sequence).ok()?)?;
        (id == tuple.id.as_bytes()).then(|| StreamOffset(u64::from_le_bytes(*end_offset)))
    }
}

#[derive(Default)]
pub(crate) struct ReceiptCache {
    budget_bytes: usize,
    open_block: Block,
    /// Oldest first.
    full_blocks: VecDeque<Block>,
    full_block_bytes: usize,
}

impl ReceiptCache {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, ..Self::default() }
    }

    pub fn get_byte_count(&self) -> usize {
        self.full_block_bytes + self.open_block.get_byte_count()
    }

    /// Adds the receipts of `batch`, which a checkpoint of `owner` has verified and saved.
    pub fn add_batch(&mut self, owner: Owner, batch: &BufferBatch) {
        for buffer in &batch.receipts.buffers {
            let stream_id = batch.runs.buffers[(buffer.run - batch.runs.first_id) as usize].stream_id;
            self.add_run(owner, stream_id, &buffer.receipts);
        }
    }

    fn add_run(&mut self, owner: Owner, stream_id: StreamId, receipts: &ReceiptRun) {
        let block = &mut self.open_block;
        block.add_run(ProducerKey::new(owner, stream_id, &receipts.producer_id, receipts.epoch), receipts);
        if size_of_val(&block.runs[..]) + block.data.len() >= self.budget_bytes / BLOCK_COUNT {
            block.runs.shrink_to_fit();
            block.data.shrink_to_fit();
            self.full_block_bytes += block.get_byte_count();
            self.full_blocks.push_back(std::mem::take(block));
        }
        while self.get_byte_count() > self.budget_bytes
            && let Some(block) = self.full_blocks.pop_front()
        {
            self.full_block_bytes -= block.get_byte_count();
        }
    }

    /// Returns the position after the append of `tuple` to `stream_id`, if its receipt is cached.
    pub fn find_end_offset(
        &mut self,
        owner: Owner,
        stream_id: StreamId,
        tuple: &ProducerTuple,
    ) -> Option<StreamOffset> {
        let key = ProducerKey::new(owner, stream_id, &tuple.id, tuple.epoch);
        let mut blocks = self.full_blocks.iter_mut().chain([&mut self.open_block]).rev();
        blocks.find_map(|block| block.find_end_offset(key, tuple))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::ops::Range;

    use tailwater_types::GroupId;

    use super::*;

    const OWNER: Owner = Owner { group: GroupId(0), generation: 1 };
    const STREAM: StreamId = StreamId(7);

    /// Each end offset is ten times its sequence number.
    fn add_receipts(cache: &mut ReceiptCache, id: &str, sequences: Range<u64>) {
        let end_offsets = sequences.clone().map(|sequence| StreamOffset(10 * sequence)).collect();
        let receipts =
            ReceiptRun { producer_id: id.into(), epoch: 2, first_sequence: sequences.start, end_offsets };
        cache.add_run(OWNER, STREAM, &receipts);
    }

    fn build_tuple(id: &str, epoch: u64, sequence: u64) -> ProducerTuple {
        ProducerTuple { id: id.into(), epoch, sequence }
    }

    #[test]
    fn find_only_the_exact_opening_incarnation_and_tuple() {
        let mut ids_by_hash = BTreeMap::new();
        let find_collision = |id: String| {
            Some((ids_by_hash.insert(ProducerKey::new(OWNER, STREAM, &id, 0).id_hash, id.clone())?, id))
        };
        let (id, colliding_id) = (0..).map(|index| format!("p{index}")).find_map(find_collision).unwrap();
        let mut cache = ReceiptCache::new(1 << 20);
        add_receipts(&mut cache, &id, 3..6);
        add_receipts(&mut cache, "other", 0..9);
        let tuple = build_tuple(&id, 2, 5);
        assert_eq!(cache.find_end_offset(OWNER, STREAM, &tuple), Some(StreamOffset(50)));
        assert_eq!(cache.find_end_offset(Owner { generation: 2, ..OWNER }, STREAM, &tuple), None);
        assert_eq!(cache.find_end_offset(OWNER, StreamId(8), &tuple), None);
        for (id, epoch, sequence) in
            [(&id, 2, 2), (&id, 2, 6), (&id, 1, 5), (&id, 3, 5), (&colliding_id, 2, 5)]
        {
            let tuple = build_tuple(id, epoch, sequence);
            assert_eq!(cache.find_end_offset(OWNER, STREAM, &tuple), None, "{tuple:?}");
        }
    }

    #[test]
    fn keep_the_latest_receipts_within_the_budget() {
        for (budget_bytes, run_length, expected_counts) in [
            (0, 10, 0..=0),
            (300, 10, 20..=20),
            (64 << 10, 10, 4_300..=5_100),
            (64 << 10, 20_000, 4_096..=4_096),
        ] {
            let mut cache = ReceiptCache::new(budget_bytes);
            for first_sequence in (0..20_000).step_by(run_length) {
                add_receipts(&mut cache, "p", first_sequence..first_sequence + run_length as u64);
                assert!(cache.get_byte_count() <= budget_bytes);
            }
            let is_cached = |sequence: &u64| {
                let end_offset = cache.find_end_offset(OWNER, STREAM, &build_tuple("p", 2, *sequence));
                end_offset.inspect(|offset| assert_eq!(offset.0, 10 * sequence)).is_some()
            };
            let count = (0..20_000).rev().take_while(is_cached).count();
            assert!(expected_counts.contains(&count), "{count} receipts in {budget_bytes} bytes");
        }
    }
}
