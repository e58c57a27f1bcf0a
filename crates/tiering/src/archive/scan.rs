//! Visits the newest record of each name in several runs. The caller fetches the blocks.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tailwater_archive::{Block, BlockEntry, IndexPage, MergeStep, Merger, Record, TableError};
use tailwater_replica_store::GroupView;
use tailwater_streams::archive::{
    ArchiveRun, ArchiveRunId, ArchivedStream, TableDescriptor, find_index_page, has_deletion_marker,
    list_tables,
};
use tailwater_types::{ObjectKey, StreamName};

/// The most requests for one run in one round trip.
const MAX_CHUNKS_PER_RUN: usize = 32;

/// Returns the verified bytes of a block of a table, if they are in memory.
pub(crate) type BlockSource<'a> = &'a dyn Fn(ObjectKey, &BlockEntry) -> Option<Bytes>;

fn convert_error(error: impl std::error::Error + Send + Sync + 'static) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

/// Adjacent blocks of one table, which one request fetches.
#[derive(Debug, Clone)]
pub(crate) struct Chunk {
    pub table: TableDescriptor,
    /// Not empty.
    blocks: Vec<BlockEntry>,
}

impl Chunk {
    /// Returns the only block of a run that can have `name`, unless its filter excludes that. It blocks.
    fn find_for_name(view: &GroupView, run_id: ArchiveRunId, name: &[u8]) -> io::Result<Option<Self>> {
        let Some(row) = find_index_page(view, run_id, name)? else { return Ok(None) };
        let block = IndexPage::decode(&row.page).map_err(convert_error)?.find_block(name).cloned();
        Ok(block.map(|block| Self { table: row.table, blocks: vec![block] }))
    }

    /// Returns the blocks that can have `name`, newest run first. It blocks.
    pub fn list_for_name(view: &GroupView, name: &StreamName) -> io::Result<Vec<Self>> {
        let runs = view.get_header().map_or(&[][..], |header| header.get_archive_runs()).iter().rev();
        runs.filter_map(|run| Self::find_for_name(view, run.run_id, name.as_str().as_bytes()).transpose())
            .collect()
    }

    /// Returns all blocks of `table`, if it is in a committed run. It blocks.
    pub fn find_for_table(view: &GroupView, table: TableDescriptor) -> io::Result<Option<Self>> {
        let mut blocks = Vec::new();
        for run in view.get_header().map_or(&[][..], |header| header.get_archive_runs()) {
            if !list_tables(view, run.run_id)?.contains(&table) {
                continue;
            }
            let mut start = Vec::new();
            while let Some(row) = find_index_page(view, run.run_id, &start)? {
                let page = IndexPage::decode(&row.page).map_err(convert_error)?;
                blocks.extend(page.list_blocks(b"", b"").iter().filter(|_| row.table == table).cloned());
                start = [page.get_last_name(), &[0][..]].concat();
            }
        }
        Ok((!blocks.is_empty()).then_some(Self { table, blocks }))
    }

    pub fn get_byte_range(&self) -> Range<u64> {
        self.blocks[0].get_byte_range().start..self.blocks[self.blocks.len() - 1].get_byte_range().end
    }

    pub fn get_byte_count(&self) -> u64 {
        self.get_byte_range().end - self.get_byte_range().start
    }

    /// Iterates over the blocks with their parts of `bytes`, the content of [`Self::get_byte_range`].
    pub fn split_bytes(&self, bytes: &Bytes) -> impl Iterator<Item = (&BlockEntry, Bytes)> {
        let get_index = |offset: u64| bytes.len().min((offset - self.get_byte_range().start) as usize);
        self.blocks.iter().map(move |block| {
            let range = block.get_byte_range();
            (block, bytes.slice(get_index(range.start)..get_index(range.end)))
        })
    }

    /// Returns the chunk at the start of `bytes`, if it has the checksums of the index.
    pub fn verify_bytes(&self, bytes: Bytes) -> Result<Bytes, TableError> {
        self.split_bytes(&bytes).try_for_each(|(block, bytes)| block.verify_checksum(&bytes))?;
        Ok(bytes.slice(..self.get_byte_count() as usize))
    }

    /// Returns the only block of a chunk from [`Self::list_for_name`].
    pub fn get_first_block(&self) -> &BlockEntry {
        &self.blocks[0]
    }

    /// Returns the [`ArchiveLookup::record`] of `name`, if the `bytes` of a chunk from [`Self::list_for_name`] have that name.
    ///
    /// [`ArchiveLookup::record`]: tailwater_streams::archive::ArchiveLookup::record
    pub fn resolve_name(
        &self,
        view: &GroupView,
        bytes: &[u8],
        name: StreamName,
    ) -> io::Result<Option<Option<Bytes>>> {
        let block = Block::decode(self.get_first_block(), bytes).map_err(convert_error)?;
        let Some(record) = block.find_value(name.as_str().as_bytes()) else { return Ok(None) };
        // A deleted stream's rows must not enter the log again.
        let is_deleted = has_deletion_marker(view, ArchivedStream::decode(name, record)?.get_stream_id())?;
        // The copy does not keep the whole block allocated.
        Ok(Some((!is_deleted).then(|| Bytes::copy_from_slice(record))))
    }
}

struct RunCursor {
    run_id: ArchiveRunId,
    /// The lowest name that no chunk has covered. Absent once the run has no further name with the prefix.
    next_name: Option<Bytes>,
    fetched_blocks: VecDeque<(BlockEntry, Bytes)>,
}

/// What [`RunScan::take_step`] has found.
pub(crate) enum ScanStep {
    Record(StreamName, Bytes),
    /// Call [`RunScan::add_chunk`] for each, in this order.
    NeedsChunks(Vec<(usize, Chunk)>),
    Finished,
}

/// Holds `read_ahead_bytes` and one decoded block of each run.
pub(crate) struct RunScan {
    merger: Merger,
    cursors: Vec<RunCursor>,
    prefix: Bytes,
    read_ahead_bytes: u64,
    /// A round trip fetches this many blocks of a run even if they exceed `read_ahead_bytes`.
    min_block_count: usize,
    lost_keys: BTreeSet<ObjectKey>,
}

impl RunScan {
    /// Scans the names with `prefix` from `start` in `runs`, oldest first.
    pub fn new(
        runs: &[ArchiveRun],
        prefix: Bytes,
        start: Bytes,
        read_ahead_bytes: u64,
        min_block_count: usize,
    ) -> Self {
        let start = start.max(prefix.clone());
        let create_cursor = |run: &ArchiveRun| RunCursor {
            run_id: run.run_id,
            next_name: Some(start.clone()),
            fetched_blocks: VecDeque::new(),
        };
        let cursors = runs.iter().map(create_cursor).collect();
        Self {
            merger: Merger::new(runs.len(), start),
            cursors,
            prefix,
            read_ahead_bytes,
            min_block_count,
            lost_keys: BTreeSet::new(),
        }
    }

    /// Omits every name whose lookup would need one of these tables. An older record of such a name can be outdated.
    pub fn skip_lost_tables(self, lost_keys: BTreeSet<ObjectKey>) -> Self {
        Self { lost_keys, ..self }
    }

    /// Returns whether a lost table may have a newer record than the merger's last one, which is of `name`.
    fn may_have_lost_record(&self, view: &GroupView, name: &[u8]) -> io::Result<bool> {
        if self.lost_keys.is_empty() {
            return Ok(false);
        }
        for cursor in &self.cursors[self.merger.get_last_run_index() + 1..] {
            let chunk = Chunk::find_for_name(view, cursor.run_id, name)?;
            if chunk.is_some_and(|chunk| self.lost_keys.contains(&chunk.table.key)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `view` has the index pages of the runs. It blocks.
    pub fn take_step(&mut self, view: &GroupView, find_block: BlockSource<'_>) -> io::Result<ScanStep> {
        loop {
            let run_indexes = match self.merger.take_step() {
                MergeStep::Record(record) if self.may_have_lost_record(view, &record.name)? => continue,
                MergeStep::Record(Record { name, value }) if name.starts_with(&self.prefix) => {
                    let name = StreamName::parse(str::from_utf8(&name).map_err(convert_error)?);
                    return Ok(ScanStep::Record(name.map_err(convert_error)?, value));
                }
                MergeStep::Record(_) | MergeStep::Finished => return Ok(ScanStep::Finished),
                MergeStep::NeedsBlocks(run_indexes) => run_indexes,
            };
            let mut chunks = Vec::new();
            for run_index in run_indexes {
                if self.cursors[run_index].fetched_blocks.is_empty() {
                    let run_chunks = self.plan_chunks(view, run_index, find_block)?;
                    if !run_chunks.is_empty() {
                        chunks.extend(run_chunks.into_iter().map(|chunk| (run_index, chunk)));
                        continue;
                    }
                }
                let fetched_block = self.cursors[run_index].fetched_blocks.pop_front();
                let block = fetched_block.map(|(entry, bytes)| Block::decode(&entry, &bytes).map(Arc::new));
                block
                    .transpose()
                    .and_then(|block| self.merger.add_block(run_index, block))
                    .map_err(convert_error)?;
            }
            if !chunks.is_empty() {
                return Ok(ScanStep::NeedsChunks(chunks));
            }
        }
    }

    pub fn add_chunk(&mut self, run_index: usize, chunk: &Chunk, bytes: &Bytes) {
        let blocks = chunk.split_bytes(bytes).map(|(entry, bytes)| (entry.clone(), bytes));
        self.cursors[run_index].fetched_blocks.extend(blocks);
    }

    /// Moves the run's cursor past its next blocks, and returns them. If the first one is in memory, it takes only that
    /// one, and returns none.
    fn plan_chunks(
        &mut self,
        view: &GroupView,
        run_index: usize,
        find_block: BlockSource<'_>,
    ) -> io::Result<Vec<Chunk>> {
        let (cursor, mut chunks, mut byte_count) = (&mut self.cursors[run_index], Vec::<Chunk>::new(), 0);
        let mut block_count = 0;
        let find_successor =
            |name: &Bytes| name.starts_with(&self.prefix).then(|| [name, &[0][..]].concat().into());
        while let Some(start) = cursor.next_name.clone() {
            let Some(row) = find_index_page(view, cursor.run_id, &start)? else { break };
            let page = IndexPage::decode(&row.page).map_err(convert_error)?;
            let is_lost = self.lost_keys.contains(&row.table.key);
            for block in page.list_blocks(&self.prefix, &start).iter().filter(|_| !is_lost) {
                let range = block.get_byte_range();
                (byte_count, block_count) = (byte_count + range.end - range.start, block_count + 1);
                let is_adjacent =
                    |chunk: &Chunk| chunk.table == row.table && chunk.get_byte_range().end == range.start;
                let needs_chunk = !chunks.last().is_some_and(is_adjacent);
                if block_count > self.min_block_count
                    && (byte_count > self.read_ahead_bytes
                        || (needs_chunk && chunks.len() == MAX_CHUNKS_PER_RUN))
                {
                    return Ok(chunks);
                }
                cursor.next_name = find_successor(&block.last_name);
                if chunks.is_empty()
                    && let Some(bytes) = find_block(row.table.key, block)
                {
                    cursor.fetched_blocks.push_back((block.clone(), bytes));
                    return Ok(chunks);
                }
                match chunks.last_mut().filter(|_| !needs_chunk) {
                    Some(chunk) => chunk.blocks.push(block.clone()),
                    None => chunks.push(Chunk { table: row.table, blocks: vec![block.clone()] }),
                }
            }
            cursor.next_name = find_successor(page.get_last_name());
        }
        cursor.next_name = None;
        Ok(chunks)
    }
}

#[cfg(test)]
mod tests {
    use tailwater_archive::{TableLayout, TableWriter};

    use super::*;

    #[test]
    fn refuse_truncated_chunk_and_cut_longer_one() {
        let mut writer = TableWriter::new(TableLayout { block_bytes: 1, ..TableLayout::default() });
        [b"a", b"b"].into_iter().for_each(|name| writer.add_record(name, b"value"));
        let encoded = writer.finish_table().unwrap();
        let page = IndexPage::decode(&encoded.pages[0].bytes).unwrap();
        let table = TableDescriptor { key: Default::default(), byte_count: 0 };
        let chunk = Chunk { table, blocks: page.list_blocks(b"", b"").to_vec() };
        let chunk_bytes = chunk.get_byte_count() as usize;
        for length in 0..chunk_bytes {
            assert!(chunk.verify_bytes(encoded.bytes.slice(..length)).is_err(), "length is {length}");
        }
        assert_eq!(chunk.verify_bytes(encoded.bytes.clone()).unwrap(), encoded.bytes[..chunk_bytes]);
    }
}
