//! Size-tiered compaction in steps of one table. See journal/row-store.md.

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use super::dropped::{DroppedRanges, select_table_to_rewrite};
use super::manifest::Manifest;
use super::merge::merge_rows;
use super::run::{PendingMerge, Run};
use super::table::{Compression, Cursor, TableDirectory, TableFile, TableId, skip_tables_before};

/// The number of runs of equal size that are merged into one.
const MERGE_WIDTH: usize = 5;
/// All runs are merged once the base is at most this many times as large as the others together.
/// Superseded rows therefore add at most the reciprocal to the store's size.
const BASE_RATIO: u64 = 4;
/// A step starts only with this multiple of its output free, so that it leaves space for commits.
const OUTPUT_RESERVE_FACTOR: u64 = 2;

/// What a [`Step`] does to its run.
enum StepKind {
    /// Removes the tables that dropped ranges cover.
    UnlinkDropped,
    /// Rewrites one table without its dropped rows.
    Rewrite(Arc<TableFile>),
    AdvanceMerge,
}

/// The limits within which [`plan_step`] chooses.
pub struct StepLimits {
    /// The uncompressed size of a merge's output.
    pub table_bytes: u64,
    /// The free space that the step may count on.
    pub available_bytes: u64,
    /// Whether the step may free dropped rows, which reduces no lookup depth.
    pub reclaims_space: bool,
}

/// Replaces one run, and writes at most one table.
pub struct Step {
    pub run: Arc<Run>,
    kind: StepKind,
    /// A merge drops the tombstones whose keys none of these can have.
    older_runs: Vec<Arc<Run>>,
    compression: Compression,
    table_bytes: u64,
    /// Below the ID of any range that `dropped_ranges` lacks.
    output_id: TableId,
    dropped_ranges: DroppedRanges,
}

/// Returns the most urgent step whose output fits, among the runs that no other thread has claimed.
pub fn plan_step(
    manifest: &mut Manifest,
    claimed_run_ids: &BTreeSet<u64>,
    directory: &TableDirectory,
    limits: &StepLimits,
) -> Option<Step> {
    start_due_merge(manifest, claimed_run_ids);
    let runs = manifest.runs.iter().filter(|run| !claimed_run_ids.contains(&run.id));
    let reclaimable_runs = runs.clone().filter(|_| limits.reclaims_space);
    let has_space = |output_bytes: u64| OUTPUT_RESERVE_FACTOR * output_bytes <= limits.available_bytes;
    let has_covered_table =
        |run: &&Arc<Run>| run.list_tables().any(|file| manifest.dropped_ranges.covers_table(file));
    let can_merge = |run: &&Arc<Run>| {
        run.merge.as_ref().is_some_and(|merge| {
            has_space(
                limits.table_bytes.min(merge.inputs.iter().flatten().map(|file| file.get_byte_count()).sum()),
            )
        })
    };
    let (run, kind) = if let Some(run) = reclaimable_runs.clone().find(has_covered_table) {
        (run, StepKind::UnlinkDropped)
    } else if let Some((run, file)) = select_table_to_rewrite(reclaimable_runs, limits.available_bytes)
        && has_space(file.get_byte_count() - file.get_dropped_bytes())
    {
        (run, StepKind::Rewrite(file.clone()))
    } else {
        // The newest merge goes first, so small merges overtake large ones between two steps.
        (runs.clone().find(can_merge)?, StepKind::AdvanceMerge)
    };
    let index = manifest.runs.iter().position(|other| other.id == run.id).expect("the run is listed");
    let is_base = index >= manifest.get_base_index();
    Some(Step {
        run: run.clone(),
        kind,
        older_runs: manifest.runs[index + 1..].to_vec(),
        compression: if is_base { Compression::WhereEffective } else { Compression::None },
        table_bytes: limits.table_bytes,
        output_id: directory.allocate_id(),
        dropped_ranges: manifest.dropped_ranges.clone(),
    })
}

/// Returns the free space with which a merge of all runs can finish. It holds one partly merged table of each.
pub fn compute_merge_reserve(manifest: &Manifest, table_bytes: u64) -> u64 {
    let sources = manifest.runs.iter().flat_map(|run| run.list_sources());
    let held_bytes: u64 =
        sources.filter_map(|(tables, _)| tables.iter().map(|file| file.get_byte_count()).max()).sum();
    held_bytes + OUTPUT_RESERVE_FACTOR * table_bytes.min(manifest.get_byte_count())
}

/// Replaces the newest runs with a pending merge of them, if one is due.
fn start_due_merge(manifest: &mut Manifest, claimed_run_ids: &BTreeSet<u64>) {
    let is_complete = |run: &&Arc<Run>| run.merge.is_none() && !claimed_run_ids.contains(&run.id);
    let (run_count, complete_count) =
        (manifest.runs.len(), manifest.runs.iter().take_while(is_complete).count());
    let (newer_runs, base_runs) = manifest.runs.split_at(manifest.get_base_index());
    let sizes: Vec<_> = newer_runs.chunks(1).take(complete_count).map(RunSize::measure_runs).collect();
    let has_all_runs = complete_count == run_count;
    let input_count = if has_all_runs && std::mem::take(&mut manifest.is_erasure_requested) {
        let has_superseded_rows = run_count > 1
            || RunSize::measure_runs(base_runs).tombstone_count > 0
            || manifest.dropped_ranges.get_last_id().is_some();
        has_superseded_rows.then_some(run_count)
    } else if has_all_runs && is_full_merge_due(&sizes, RunSize::measure_runs(base_runs)) {
        Some(run_count)
    } else {
        select_newest_runs(&sizes)
    };
    if let Some(input_count) = input_count {
        let inputs = manifest.runs.drain(..input_count).map(|run| run.tables.clone()).collect();
        let merge = Some(PendingMerge { next_key: Vec::new(), inputs });
        let id = manifest.allocate_run_id();
        manifest.runs.insert(0, Arc::new(Run { id, tables: Vec::new(), merge }));
    }
}

#[derive(Clone, Copy, Default)]
struct RunSize {
    byte_count: u64,
    row_count: u64,
    tombstone_count: u64,
}

impl RunSize {
    fn measure_runs(runs: &[Arc<Run>]) -> Self {
        runs.iter().flat_map(|run| &run.tables).fold(Self::default(), |size, file| Self {
            byte_count: size.byte_count + file.get_byte_count(),
            row_count: size.row_count + file.metadata.row_count,
            tombstone_count: size.tombstone_count + file.metadata.tombstone_count,
        })
    }
}

fn is_full_merge_due(newer: &[RunSize], base: RunSize) -> bool {
    // A tombstone is small, but it supersedes a whole row.
    let row_bytes = base.byte_count / base.row_count.max(1);
    let newer_bytes: u64 = newer.iter().map(|size| size.byte_count + size.tombstone_count * row_bytes).sum();
    newer.len() + 1 >= MERGE_WIDTH && newer_bytes * BASE_RATIO >= base.byte_count
}

/// Returns the most runs whose oldest is at most `1 / MERGE_WIDTH` of their size, with a margin of
/// 10% for runs of almost equal size.
fn select_newest_runs(sizes: &[RunSize]) -> Option<usize> {
    let mut total_bytes = 0;
    let mut input_count = None;
    for (size, run_count) in sizes.iter().zip(1..) {
        total_bytes += size.byte_count;
        if run_count >= MERGE_WIDTH && total_bytes + total_bytes / 10 >= size.byte_count * MERGE_WIDTH as u64
        {
            input_count = Some(run_count);
        }
    }
    input_count
}

impl Step {
    /// Returns the run that replaces `self.run`.
    pub fn write_output(&self, directory: &TableDirectory) -> io::Result<Run> {
        match &self.kind {
            StepKind::UnlinkDropped => Ok(self
                .run
                .replace_tables(|file| (!self.dropped_ranges.covers_table(file)).then(|| file.clone()))),
            StepKind::Rewrite(input) => {
                let output =
                    self.dropped_ranges.rewrite_table(input, directory, self.output_id, self.compression)?;
                Ok(self.run.replace_tables(|file| {
                    if Arc::ptr_eq(file, input) { output.clone() } else { Some(file.clone()) }
                }))
            }
            StepKind::AdvanceMerge => self.advance_merge(directory),
        }
    }

    /// Moves about `table_bytes` of rows from the merge's inputs into one new table.
    fn advance_merge(&self, directory: &TableDirectory) -> io::Result<Run> {
        let run = &self.run;
        let merge = run.merge.as_ref().expect("only a run with a pending merge is advanced");
        let cursors = merge.inputs.iter().map(|tables| Cursor::new(tables, &merge.next_key, None));
        let (mut merged_bytes, mut next_key) = (0, None);
        let table = directory.write_table(self.output_id, self.compression, |writer| {
            merge_rows(cursors, |key, value| {
                if merged_bytes >= self.table_bytes {
                    next_key = Some(key.to_vec());
                    return Ok(ControlFlow::Break(()));
                }
                merged_bytes += (key.len() + value.map_or(0, <[u8]>::len)) as u64;
                let may_supersede_row = || self.older_runs.iter().rev().any(|run| run.may_contain_key(key));
                if (value.is_some() || may_supersede_row()) && !self.dropped_ranges.contains_key(key) {
                    writer.add_row(key, value)?;
                }
                Ok(ControlFlow::Continue(()))
            })
        })?;
        let merge = next_key.map(|next_key| {
            let inputs = merge.inputs.iter().map(|tables| skip_tables_before(tables, &next_key).to_vec());
            PendingMerge { inputs: inputs.filter(|tables| !tables.is_empty()).collect(), next_key }
        });
        Ok(Run { id: run.id, tables: run.tables.iter().cloned().chain(table).collect(), merge })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_run_count_and_write_amplification_logarithmic() {
        const COMMIT_COUNT: u64 = 500_000;
        let mut sizes: Vec<RunSize> = Vec::new();
        let (mut max_run_count, mut committed_bytes, mut merged_bytes) = (0, 0, 0);
        for commit_index in 0..COMMIT_COUNT {
            let byte_count = 900 + commit_index * 7919 % 200;
            committed_bytes += byte_count;
            sizes.insert(0, RunSize { byte_count, ..RunSize::default() });
            max_run_count = max_run_count.max(sizes.len());
            while let Some((base, newer)) = sizes.split_last()
                && let Some(input_count) = is_full_merge_due(newer, *base)
                    .then_some(sizes.len())
                    .or_else(|| select_newest_runs(newer))
            {
                let byte_count = sizes.drain(..input_count).map(|size| size.byte_count).sum();
                merged_bytes += byte_count;
                sizes.insert(0, RunSize { byte_count, ..RunSize::default() });
            }
        }
        assert!(max_run_count < 32, "max_run_count is {max_run_count}");
        assert!(merged_bytes < 12 * committed_bytes, "merged {merged_bytes} of {committed_bytes} bytes");
    }
}
