//! Visits the newest record of each name in several runs. The caller fetches the blocks.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tailwater_archive::{Block, BlockEntry, IndexPage, MergeStep, Merger, Record, TableError};
use tailwater_replica_store::GroupView;
use tailwater_streams::archive::{ArchiveRun, ArchiveRunId, TableDescriptor, find_index_page};
use tailwater_types::StreamName;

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
    pub fn find_for_name(view: &GroupView, run_id: ArchiveRunId, name: &[u8]) -> io::Result<Option<Self>> {
        let Some(row) = find_index_page(view, run_id, name)? else { return Ok(None) };
        let block = IndexPage::decode(&row.page).map_err(convert_error)?.find_block(name).cloned();
        Ok(block.map(|block| Self { table: row.table, blocks: vec![block] }))
    }

    pub fn get_byte_range(&self) -> Range<u64> {
        self.blocks[0].get_byte_range().start..self.blocks[self.blocks.len() - 1].get_byte_range().end
    }

    /// Iterates over the blocks with their parts of `bytes`, the content of [`Self::get_byte_range`].
    fn split_bytes(&self, bytes: &Bytes) -> impl Iterator<Item = (&BlockEntry, Bytes)> {
        let get_index = |offset: u64| bytes.len().min((offset - self.get_byte_range().start) as usize);
        self.blocks.iter().map(move |block| {
            let range = block.get_byte_range();
            (block, bytes.slice(get_index(range.start)..get_index(range.end)))
        })
    }

    /// Returns the chunk at the start of `bytes`, if it has the checksums of the index.
    pub fn verify_bytes(&self, bytes: Bytes) -> Result<Bytes, TableError> {
        self.split_bytes(&bytes).try_for_each(|(block, bytes)| block.verify_checksum(&bytes))?;
        let range = self.get_byte_range();
        Ok(bytes.slice(..(range.end - range.start) as usize))
    }

    /// Returns the record of `name` in the `bytes` of a chunk from [`Self::find_for_name`].
    pub fn find_record(&self, bytes: &[u8], name: &[u8]) -> io::Result<Option<Bytes>> {
        let block = Block::decode(&self.blocks[0], bytes).map_err(convert_error)?;
        // The copy does not keep the whole block allocated.
        Ok(block.find_value(name).map(|value| Bytes::copy_from_slice(value)))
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
    /// Call [`RunScan::add_chunk`] for each.
    NeedsChunks(Vec<(usize, Chunk)>),
    Finished,
}

/// Holds one chunk and one decoded block of each run.
pub(crate) struct RunScan {
    merger: Merger,
    cursors: Vec<RunCursor>,
    prefix: Bytes,
    read_ahead_bytes: u64,
}

impl RunScan {
    /// Scans the names with `prefix` from `start` in `runs`, oldest first.
    pub fn new(runs: &[ArchiveRun], prefix: Bytes, start: Bytes, read_ahead_bytes: u64) -> Self {
        let start = start.max(prefix.clone());
        let create_cursor = |run: &ArchiveRun| RunCursor {
            run_id: run.run_id,
            next_name: Some(start.clone()),
            fetched_blocks: VecDeque::new(),
        };
        let cursors = runs.iter().map(create_cursor).collect();
        Self { merger: Merger::new(runs.len(), start), cursors, prefix, read_ahead_bytes }
    }

    /// `view` has the index pages of the runs. It blocks.
    pub fn take_step(&mut self, view: &GroupView) -> io::Result<ScanStep> {
        loop {
            let run_indexes = match self.merger.take_step() {
                MergeStep::Record(Record { name, value }) if name.starts_with(&self.prefix) => {
                    let name = StreamName::parse(str::from_utf8(&name).map_err(convert_error)?);
                    return Ok(ScanStep::Record(name.map_err(convert_error)?, value));
                }
                MergeStep::Record(_) | MergeStep::Finished => return Ok(ScanStep::Finished),
                MergeStep::NeedsBlocks(run_indexes) => run_indexes,
            };
            let mut chunks = Vec::new();
            for run_index in run_indexes {
                let fetched_block = self.cursors[run_index].fetched_blocks.pop_front();
                if fetched_block.is_none()
                    && let Some(chunk) = self.plan_chunk(view, run_index)?
                {
                    chunks.push((run_index, chunk));
                    continue;
                }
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

    /// Returns the run's next blocks, and moves its cursor past them.
    fn plan_chunk(&mut self, view: &GroupView, run_index: usize) -> io::Result<Option<Chunk>> {
        let (cursor, mut chunk) = (&mut self.cursors[run_index], None::<Chunk>);
        let find_successor =
            |name: &Bytes| name.starts_with(&self.prefix).then(|| [name, &[0][..]].concat().into());
        while let Some(start) = cursor.next_name.clone() {
            let Some(row) = find_index_page(view, cursor.run_id, &start)? else { break };
            let page = IndexPage::decode(&row.page).map_err(convert_error)?;
            for block in page.list_blocks(&self.prefix, &start) {
                if let Some(range) = chunk.as_ref().map(Chunk::get_byte_range)
                    && (chunk.as_ref().is_some_and(|chunk| chunk.table != row.table)
                        || range.end != block.get_byte_range().start
                        || block.get_byte_range().end - range.start > self.read_ahead_bytes)
                {
                    return Ok(chunk);
                }
                chunk
                    .get_or_insert(Chunk { table: row.table, blocks: Vec::new() })
                    .blocks
                    .push(block.clone());
                cursor.next_name = find_successor(&block.last_name);
            }
            cursor.next_name = find_successor(page.get_last_name());
        }
        cursor.next_name = None;
        Ok(chunk)
    }
}

#[cfg(test)]
mod tests {
    use tailwater_archive::{TableLayout, TableWriter};

    use super::*;

    /// The block cache can hold a listing's longer chunk under the offset of a lookup's block.
    #[test]
    fn find_record_in_bytes_of_longer_chunk() {
        let mut writer = TableWriter::new(TableLayout { block_bytes: 1, ..TableLayout::default() });
        [b"a", b"b"].into_iter().for_each(|name| writer.add_record(name, b"value"));
        let encoded = writer.finish_table().unwrap();
        let block = IndexPage::decode(&encoded.pages[0].bytes).unwrap().find_block(b"a").unwrap().clone();
        let chunk =
            Chunk { table: TableDescriptor { key: Default::default(), byte_count: 0 }, blocks: vec![block] };
        assert!(chunk.verify_bytes(encoded.bytes.slice(..5)).is_err());
        let bytes = chunk.verify_bytes(encoded.bytes).unwrap();
        assert_eq!(chunk.find_record(&bytes, b"a").unwrap().unwrap(), "value");
    }
}
