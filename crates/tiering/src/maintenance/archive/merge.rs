//! Merges runs, which drops the records of deleted streams and of those with local rows.

use std::collections::BTreeSet;
use std::time::Duration;

use tailwater_streams::archive::{ArchiveRun, ArchiveState};
use tailwater_types::{Bytes, ObjectKey};
use tokio::time::{Instant, timeout_at};

use super::run_writer::RunWriter;
use crate::TieringHost;
use crate::disk_space::OutputKind;
use crate::maintenance::{GroupTask, MaintenanceError, Result};

/// A lookup probes a filter of each run, and a listing reads a block of each.
const MAX_RUN_COUNT: usize = 7;
/// A run joins a merge of the newer ones unless it has this many times their records.
const RUN_SIZE_RATIO: u64 = 2;
/// All runs merge early once this fraction of their records may be of deleted streams.
const MARKER_SHARE_DIVISOR: u64 = 4;
/// A merge frees its memory at the end of the first table after this many chunks. It then fetches a chunk of each run again.
const CHUNKS_PER_SLICE: u64 = 32;
/// A merge by size waits for the pacer during the interval of passes divided by this. The next pass has deadlines.
const PACED_TIME_DIVISOR: u32 = 2;

/// Returns how many of the newest `runs` to merge, if any.
fn choose_merged_count(runs: &[ArchiveRun]) -> Option<usize> {
    let (mut merged_count, mut record_count) = (1, runs.last()?.record_count);
    for run in runs.iter().rev().skip(1) {
        if run.record_count >= RUN_SIZE_RATIO * record_count && runs.len() - merged_count < MAX_RUN_COUNT {
            break;
        }
        (merged_count, record_count) = (merged_count + 1, record_count + run.record_count);
    }
    (merged_count > 1).then_some(merged_count)
}

/// Returns the size of a merge of all runs, if their records have equal sizes.
fn estimate_merged_bytes(archive: &ArchiveState) -> u64 {
    let byte_count: u64 = archive.runs.iter().map(|run| run.byte_count).sum();
    let record_count: u64 = archive.runs.iter().map(|run| run.record_count).sum();
    byte_count.min(byte_count.div_ceil(record_count.max(1)).saturating_mul(archive.archived_count))
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Unless `is_paced`, a merge by size does not wait for the pacer either.
    pub(super) async fn merge_due_runs(&self, is_paced: bool) -> Result<()> {
        let archive = self.get_archive_state();
        if !self.is_archive_erasure_due(&archive) {
            return self.merge_newest_runs(&archive, is_paced).await;
        }
        match self.merge_all_runs(&archive, BTreeSet::new()).await {
            // The number of runs must not grow while erasure waits for space.
            result @ Err(MaintenanceError::DiskFull(_)) if self.get_archive_state() == archive => {
                self.merge_newest_runs(&archive, is_paced).await.and(result)
            }
            result => result,
        }
    }

    /// Merges as many of the runs that are due by their size as the disk has space for.
    async fn merge_newest_runs(&self, archive: &ArchiveState, is_paced: bool) -> Result<()> {
        let reserve_space = |run_count: usize| {
            let byte_count = archive.runs.iter().rev().take(run_count).map(|run| run.byte_count).sum();
            Some((run_count, self.reserve_disk_bytes(byte_count, OutputKind::OptionalRun).ok()?))
        };
        let due_count = choose_merged_count(&archive.runs).unwrap_or(0);
        let Some((run_count, reservation)) = (2..=due_count).rev().find_map(reserve_space) else {
            return Ok(());
        };
        let paced_time =
            if is_paced { self.get_archive_interval() / PACED_TIME_DIVISOR } else { Duration::ZERO };
        let paced_until = Instant::now() + paced_time;
        let writer =
            RunWriter::begin_run(self, archive, run_count, BTreeSet::new(), Some(reservation)).await?;
        self.merge_runs(writer, paced_until).await
    }

    /// Merges all runs of `archive` without the streams that the tables with `lost_keys` may have.
    pub(super) async fn merge_all_runs(
        &self,
        archive: &ArchiveState,
        lost_keys: BTreeSet<ObjectKey>,
    ) -> Result<()> {
        let reservation = self.reserve_disk_bytes(estimate_merged_bytes(archive), OutputKind::Table)?;
        let writer =
            RunWriter::begin_run(self, archive, archive.runs.len(), lost_keys, Some(reservation)).await?;
        self.merge_runs(writer, Instant::now()).await
    }

    fn is_archive_erasure_due(&self, archive: &ArchiveState) -> bool {
        let record_count: u64 = archive.runs.iter().map(|run| run.record_count).sum();
        // The rest of the deadline is for two passes, the grace period and the rewrite of the local rows.
        let max_age = self.get_config().erasure_deadline / 2;
        archive.unmerged_since.is_some_and(|time| {
            self.host.get_time().earliest.abs_diff(time) >= max_age
                || archive.marker_count - archive.merged_marker_count > record_count / MARKER_SHARE_DIVISOR
        })
    }

    /// Holds no memory while it waits for the pacer.
    async fn merge_runs(&self, mut writer: RunWriter<'_, Host>, paced_until: Instant) -> Result<()> {
        let slice_bytes = CHUNKS_PER_SLICE * self.context.config.archive.read_ahead_bytes;
        let (mut remaining_bytes, mut next_name) = (writer.count_replaced_bytes(), Some(Bytes::new()));
        while let Some(start) = next_name.take() {
            let is_paced = Instant::now() < paced_until
                && timeout_at(paced_until, self.wait_for_merge_rate(remaining_bytes.min(slice_bytes)))
                    .await
                    .is_ok();
            let mut scanner = writer.scan_replaced_runs(start).await;
            scanner.prepaid_bytes = if is_paced { slice_bytes } else { 0 };
            while next_name.is_none()
                && let Some(streams) = scanner.read_batch(|view, stream| stream.is_current(view)).await?
            {
                let records: Vec<_> =
                    streams.into_iter().map(|(stream, record)| (stream.get_name().clone(), record)).collect();
                if writer.add_records(records).await? && scanner.fetched_bytes >= slice_bytes {
                    next_name = Some(scanner.get_next_name());
                }
            }
            remaining_bytes = remaining_bytes.saturating_sub(scanner.fetched_bytes);
        }
        drop(writer.commit_run().await?);
        self.context.metrics.archive_merges.add(1);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_run_count_and_rewrites() {
        for is_shrinking in [false, true] {
            let (mut runs, mut added_count, mut rewritten_count) = (Vec::new(), 0, 0);
            for pass_index in 0..400 {
                let record_count = if is_shrinking { 1 << (40 - 2 * (pass_index % 20)) } else { 14_000 };
                runs.push(ArchiveRun { record_count, ..ArchiveRun::default() });
                added_count += record_count;
                if let Some(merged_count) = choose_merged_count(&runs) {
                    let record_count =
                        runs.drain(runs.len() - merged_count..).map(|run| run.record_count).sum();
                    runs.push(ArchiveRun { record_count, ..ArchiveRun::default() });
                    rewritten_count += record_count;
                }
                assert!(runs.len() <= MAX_RUN_COUNT);
            }
            assert!(rewritten_count < 10 * added_count, "{rewritten_count} of {added_count}");
        }
    }
}
