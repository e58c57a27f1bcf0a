//! Removes merged deletion markers, and the index pages and tables of dead runs.

use tailwater_streams::archive::{
    ArchiveCommand, ArchiveRunId, DeadRun, list_dead_runs, list_merged_markers, list_page_keys, list_tables,
};
use tailwater_types::{Bytes, StreamId};

use super::ArchiverState;
use crate::TieringHost;
use crate::maintenance::{GroupTask, Result};

const MARKERS_PER_PURGE: usize = 512;
/// Listing a page's key also reads its filter.
const PAGES_PER_PURGE: usize = 32;
const TABLES_PER_DELETION: usize = 512;

impl<Host: TieringHost> GroupTask<'_, Host> {
    pub(super) async fn purge_markers(&self, state: &mut ArchiverState) -> Result<()> {
        let merged_count = self.get_archive_state().merged_marker_count;
        let mut next_id = (merged_count > state.purged_marker_count).then_some(StreamId(0));
        while let Some(first_id) = next_id {
            let _permit = self.limits.batches.acquire_slot().await;
            let stream_ids;
            (stream_ids, next_id) = self
                .read_view(move |view, _| {
                    Ok(list_merged_markers(view, merged_count, first_id, MARKERS_PER_PURGE)?)
                })
                .await?;
            if !stream_ids.is_empty() {
                self.commit_archive_command(ArchiveCommand::PurgeMarkers(stream_ids)).await?;
            }
        }
        state.purged_marker_count = merged_count;
        Ok(())
    }

    /// The tables stay for the grace period of replaced objects.
    pub(super) async fn collect_dead_runs(&self) -> Result<()> {
        if self.get_header().archive.is_none() {
            return Ok(());
        }
        let grace = self.get_config().limit_wait(self.get_config().gc_grace);
        for DeadRun { run_id, time } in self.read_view(|view, _| Ok(list_dead_runs(view)?)).await? {
            self.purge_pages(run_id).await?;
            if self.host.get_time().earliest.abs_diff(time) >= grace {
                self.delete_tables(run_id).await?;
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
            let keys: Vec<_> = tables
                .drain(tables.len().saturating_sub(TABLES_PER_DELETION)..)
                .map(|table| table.key)
                .collect();
            if !keys.is_empty() {
                self.delete_objects(&keys).await?;
            }
            let is_complete = tables.is_empty();
            self.commit_archive_command(ArchiveCommand::ReleaseTables { run_id, keys, is_complete }).await?;
            if is_complete {
                return Ok(());
            }
        }
    }
}
