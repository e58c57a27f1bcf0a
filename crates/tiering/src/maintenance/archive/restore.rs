//! Archives rows during a restore, so that the disks need space for few of them.

use futures::future::try_join_all;
use tailwater_streams::archive::{ArchiveCommand, ArchiveLookup, has_local_row};
use tailwater_streams::{Command, RestoredRun};
use tailwater_types::{ClusterVersion, Priority, UnixMillis};

use super::ArchiverState;
use crate::archive::Chunk;
use crate::maintenance::{GroupTask, MaintenanceError, Result};
use crate::{TieringHost, WriteAccess};

/// So many times more revivals than new streams start a pass. A revived stream is likely to be revived again.
const MAX_REVIVAL_FACTOR: u64 = 16;

/// The archiver of one attempt of a restore. It runs while no object is being copied.
pub(in crate::maintenance) struct RestoreArchiver<'a, Host> {
    task: &'a GroupTask<'a, Host>,
    state: ArchiverState,
    /// The number of streams after the last pass, and of those with local rows.
    stream_count: u64,
    retained_count: u64,
}

impl<'a, Host: TieringHost> RestoreArchiver<'a, Host> {
    pub fn new(task: &'a GroupTask<'a, Host>) -> Self {
        Self { task, state: ArchiverState::default(), stream_count: 0, retained_count: 0 }
    }

    /// Makes a pass if enough streams have got local rows since the last one. Returns whether it did.
    pub async fn limit_local_rows(&mut self) -> Result<bool> {
        let (task, header) = (self.task, self.task.get_header());
        // A count lags behind by one checkpoint.
        task.host.request_checkpoint();
        let max_count = task.context.config.archive.max_restored_row_count;
        let is_due = header.stream_count >= self.stream_count + max_count
            || header.count_local_streams() >= self.retained_count + MAX_REVIVAL_FACTOR * max_count;
        // Such a delay is how an operator turns the archive off.
        let is_disabled = task.get_config().archive_delay > task.get_config().retention;
        if !is_due || is_disabled || !header.is_active(ClusterVersion::ROW_ARCHIVE) {
            return Ok(false);
        }
        match Box::pin(self.run_pass()).await {
            // A later pass deletes the replaced tables.
            Ok(()) | Err(MaintenanceError::DeletionSuspended | MaintenanceError::DiskFull(_)) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// Revives nothing: a stream must not expire before its last run is restored.
    async fn run_pass(&mut self) -> Result<()> {
        let task = self.task;
        task.fence_earlier_uploads().await?;
        let time = task.read_time().await?;
        // The restored objects have no local copy either, and need no further access.
        task.archive_streams(time, UnixMillis::MAX, WriteAccess::Upload).await?;
        let header = task.get_header();
        (self.stream_count, self.retained_count) = (header.stream_count, header.count_local_streams());
        task.merge_due_runs(false).await?;
        task.purge_markers(&mut self.state).await?;
        task.collect_dead_runs(&mut self.state).await
    }
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Returns the entry for `run`, with a lookup unless the checkpoint shows that none is needed. If that is
    /// outdated, the entry is rejected.
    async fn build_restore_command(&self, run: RestoredRun) -> Result<Command> {
        let (context, name) = (self.context, run.run.name.clone());
        let view = context.replicas.open_view(self.led_group.group);
        let Some(header) = view.get_header().filter(|header| !header.get_archive_runs().is_empty()) else {
            return Ok(Command::RestoreRun(Box::new(run)));
        };
        let mut lookup = ArchiveLookup { version: header.get_archive_version(), record: None };
        let (task_view, task_name) = (view.clone(), name.clone());
        let list_chunks = move || match has_local_row(&task_view, &task_name)? {
            true => Ok(None),
            false => Chunk::list_for_name(&task_view, &task_name).map(Some),
        };
        let Some(chunks) = context.executor.run(Priority::Background, list_chunks).await? else {
            return Ok(Command::RestoreRun(Box::new(run)));
        };
        for chunk in chunks {
            let (bytes, view, name) = (self.read_chunk(&chunk, true).await?, view.clone(), name.clone());
            let resolve_name = move || chunk.resolve_name(&view, &bytes, name);
            if let Some(record) = context.executor.run(Priority::Background, resolve_name).await? {
                lookup.record = record;
                break;
            }
        }
        Ok(Command::Archive(Box::new(ArchiveCommand::RestoreRun(Box::new(run), lookup))))
    }

    /// Returns the entries for `runs`, in their order.
    pub(in crate::maintenance) async fn build_restore_commands(
        &self,
        runs: impl Iterator<Item = RestoredRun>,
    ) -> Result<Vec<Command>> {
        try_join_all(runs.map(|run| self.build_restore_command(run))).await
    }
}
