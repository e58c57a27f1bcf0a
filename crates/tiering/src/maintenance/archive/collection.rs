//! Removes merged deletion markers, and the index pages and tables of dead runs.

use std::time::Duration;

use tailwater_streams::archive::{
    ArchiveCommand, ArchiveRunId, DeadRun, list_dead_runs, list_merged_markers, list_page_keys, list_tables,
};
use tailwater_types::{Bytes, StreamId};

use super::ArchiverState;
use crate::TieringHost;
use crate::maintenance::{GroupTask, Result};

/// The merge that drops a deleted stream's record starts after half of the erasure deadline.
const DEADLINE_SHARES_PER_GRACE: u32 = 4;
/// Bounds the number of dead runs, of which each pass can add two.
const MAX_DELAYS_PER_GRACE: u32 = 2;
/// Listing a page's key also reads its filter.
const PAGES_PER_PURGE: usize = 32;
const TABLES_PER_DELETION: usize = 512;

impl<Host: TieringHost> GroupTask<'_, Host> {
    pub(super) async fn purge_markers(&self, state: &mut ArchiverState) -> Result<()> {
        let merged_count = self.get_archive_state().merged_marker_count;
        let limit = self.context.config.archive.max_rows_per_entry;
        let mut next_id = (merged_count > state.purged_marker_count).then_some(StreamId(0));
        while let Some(first_id) = next_id {
            let _permit = self.limits.batches.acquire_slot().await;
            let stream_ids;
            (stream_ids, next_id) = self
                .read_view(move |view, _| Ok(list_merged_markers(view, merged_count, first_id, limit)?))
                .await?;
            if !stream_ids.is_empty() {
                self.commit_archive_command(ArchiveCommand::PurgeMarkers(stream_ids)).await?;
            }
        }
        state.purged_marker_count = merged_count;
        Ok(())
    }

    /// Returns how long the tables of a dead run stay. A merge can replace all tables of a group, and a forced recovery
    /// from a replica or a backup that lacks the merge needs them. No state needs those of an abandoned run.
    fn get_table_grace(&self, run_id: ArchiveRunId) -> Duration {
        let config = self.get_config();
        if run_id > self.get_archive_state().committed_run_id && self.lacks_space_for_run() {
            return config.limit_wait(config.gc_grace);
        }
        let grace = (config.erasure_deadline / DEADLINE_SHARES_PER_GRACE)
            .min(config.archive_delay.saturating_mul(MAX_DELAYS_PER_GRACE));
        grace.max(config.limit_wait(config.gc_grace))
    }

    pub(super) async fn collect_dead_runs(&self, state: &mut ArchiverState) -> Result<()> {
        if self.get_header().archive.is_none() {
            return Ok(());
        }
        for DeadRun { run_id, time } in self.read_view(|view, _| Ok(list_dead_runs(view)?)).await? {
            if !state.purged_run_ids.contains(&run_id) {
                self.purge_pages(run_id).await?;
                state.purged_run_ids.insert(run_id);
            }
            if self.host.get_time().earliest.abs_diff(time) >= self.get_table_grace(run_id) {
                self.delete_tables(run_id).await?;
                state.purged_run_ids.remove(&run_id);
            }
        }
        Ok(())
    }

    async fn purge_pages(&self, run_id: ArchiveRunId) -> Result<()> {
        let mut previous_key = Bytes::new();
        loop {
            let _permit = self.limits.batches.acquire_slot().await;
            let keys = self
                .read_view(move |view, _| Ok(list_page_keys(view, run_id, &previous_key, PAGES_PER_PURGE)?))
                .await?;
            let Some(last_key) = keys.last().cloned() else { return Ok(()) };
            self.commit_archive_command(ArchiveCommand::PurgePages(run_id, keys)).await?;
            previous_key = last_key;
        }
    }

    /// No entry can refer to a dead run again, so a DELETE may be repeated or arrive late.
    async fn delete_tables(&self, run_id: ArchiveRunId) -> Result<()> {
        let mut tables = self.read_view(move |view, _| Ok(list_tables(view, run_id)?)).await?;
        loop {
            let mut keys: Vec<_> =
                tables.iter().rev().take(TABLES_PER_DELETION).map(|table| table.key).collect();
            keys.truncate(self.delete_leading_paths(&self.format_paths(&keys)).await?);
            tables.truncate(tables.len() - keys.len());
            let is_complete = tables.is_empty();
            self.commit_archive_command(ArchiveCommand::ReleaseTables { run_id, keys, is_complete }).await?;
            if is_complete {
                return Ok(());
            }
        }
    }
}
