//! Merges runs by name, with one block of each in memory.

use std::sync::Arc;

use bytes::Bytes;

use crate::{Block, Record, TableError};

/// What a [`Merger`] has or needs next.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum MergeStep {
    /// The newest record of the next name.
    Record(Record),
    /// Call [`Merger::add_block`] for each of these runs.
    NeedsBlocks(Vec<usize>),
    /// All runs have ended.
    Finished,
}

#[derive(Debug, Default)]
struct RunCursor {
    block: Option<Arc<Block>>,
    record_index: usize,
    is_finished: bool,
}

impl RunCursor {
    fn get_record(&self) -> Option<&Record> {
        self.block.as_ref()?.get_records().get(self.record_index)
    }
}

/// Yields each name of several runs once, in ascending order. It performs no I/O.
#[derive(Debug)]
pub struct Merger {
    /// Oldest first.
    runs: Vec<RunCursor>,
    start: Bytes,
    last_run_index: usize,
}

impl Merger {
    /// Merges the names at or after `start`. A run with a higher index is newer.
    pub fn new(run_count: usize, start: Bytes) -> Self {
        Self { runs: (0..run_count).map(|_| RunCursor::default()).collect(), start, last_run_index: 0 }
    }

    /// Continues a run with its next block, or ends it.
    pub fn add_block(&mut self, run_index: usize, block: Option<Arc<Block>>) -> Result<(), TableError> {
        let run = &mut self.runs[run_index];
        assert!(run.get_record().is_none() && !run.is_finished, "run {run_index} needs no block");
        let previous_record = run.block.as_ref().and_then(|block| block.get_records().last());
        let records = block.as_ref().map_or(&[][..], |block| block.get_records());
        if previous_record.zip(records.first()).is_some_and(|(previous, next)| previous.name >= next.name) {
            return Err(TableError::Malformed("blocks of a run are not sorted by name"));
        }
        let record_index = records.partition_point(|record| record.name < self.start);
        *run = RunCursor { is_finished: block.is_none(), block, record_index };
        Ok(())
    }

    /// Returns the run of the last [`MergeStep::Record`].
    pub fn get_last_run_index(&self) -> usize {
        self.last_run_index
    }

    /// Returns the next record, or what precedes it.
    pub fn take_step(&mut self) -> MergeStep {
        let needs_block =
            |&index: &usize| self.runs[index].get_record().is_none() && !self.runs[index].is_finished;
        let run_indexes: Vec<_> = (0..self.runs.len()).filter(needs_block).collect();
        if !run_indexes.is_empty() {
            return MergeStep::NeedsBlocks(run_indexes);
        }
        // The first of equal minimums wins, and that is the newest.
        let records =
            self.runs.iter().enumerate().rev().filter_map(|(index, run)| Some((index, run.get_record()?)));
        let Some((run_index, record)) = records.min_by_key(|(_, record)| &record.name) else {
            return MergeStep::Finished;
        };
        let record = record.clone();
        self.last_run_index = run_index;
        for run in &mut self.runs {
            run.record_index += usize::from(run.get_record().is_some_and(|other| other.name == record.name));
        }
        MergeStep::Record(record)
    }
}
