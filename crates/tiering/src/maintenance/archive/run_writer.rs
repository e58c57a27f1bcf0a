//! Writes one run: starts it, uploads its tables, commits their index pages, and commits it.

use std::collections::BTreeSet;
use std::mem;

use bytes::Bytes;
use tailwater_archive::TableWriter;
use tailwater_streams::archive::{
    ArchiveCommand, ArchiveRun, ArchiveRunId, ArchiveState, IndexPageRow, TableDescriptor,
};
use tailwater_types::{ObjectKey, Priority, StreamName};
use tokio::sync::SemaphorePermit;

use super::scanner::RecordScanner;
use crate::TieringHost;
use crate::disk_space::{DiskReservation, OutputKind};
use crate::maintenance::memory::StageReservation;
use crate::maintenance::{GroupTask, MaintenanceError, Result};
use crate::transfer::UploadClass;

/// Keeps an entry of index pages as small as a large append that is not paced as bulk work.
const MAX_PAGE_BATCH_BYTES: usize = 48 << 10;
/// A table's buffer can have twice its size as capacity.
const TABLE_MEMORY_FACTOR: usize = 2;

/// Names and their records, in ascending order.
pub(super) type Records = Vec<(StreamName, Bytes)>;

pub(super) struct RunWriter<'a, Host> {
    task: &'a GroupTask<'a, Host>,
    run: ArchiveRun,
    /// The last committed run, and the newest runs that this one replaces.
    committed_run_id: ArchiveRunId,
    replaced_runs: Vec<ArchiveRun>,
    /// The tables of `replaced_runs` whose streams this run gives up.
    lost_keys: BTreeSet<ObjectKey>,
    table: TableWriter,
    /// Held from a table's first record to its upload. Every rewrite reserves its input first.
    table_memory: Option<StageReservation>,
    /// For the remaining tables of a merge.
    disk_reservation: Option<DiskReservation<'a>>,
}

impl<'a, Host: TieringHost> RunWriter<'a, Host> {
    /// Starts a run in place of the newest runs of `planned_state`, and waits for a checkpoint that has its start.
    pub async fn begin_run(
        task: &'a GroupTask<'a, Host>,
        planned_state: &ArchiveState,
        replaced_count: usize,
        lost_keys: BTreeSet<ObjectKey>,
        disk_reservation: Option<DiskReservation<'a>>,
    ) -> Result<Self> {
        let run_id = planned_state.last_run_id + 1;
        task.commit_archive_command(ArchiveCommand::BeginRun(run_id)).await?;
        let ArchiveState { mut runs, committed_run_id, .. } =
            task.wait_for_archive_state(|archive| archive.last_run_id >= run_id).await;
        if committed_run_id != planned_state.committed_run_id {
            return Err(MaintenanceError::Outdated);
        }
        Ok(Self {
            task,
            run: ArchiveRun { run_id, ..ArchiveRun::default() },
            committed_run_id,
            replaced_runs: runs.split_off(runs.len() - replaced_count),
            lost_keys,
            table: TableWriter::new(task.context.config.archive.layout),
            table_memory: None,
            disk_reservation,
        })
    }

    pub fn count_replaced_bytes(&self) -> u64 {
        self.replaced_runs.iter().map(|run| run.byte_count).sum()
    }

    pub async fn scan_replaced_runs(&self, start: Bytes) -> RecordScanner<'a, Host> {
        let scanner =
            RecordScanner::start(self.task, &self.replaced_runs, self.committed_run_id, start).await;
        scanner.skip_lost_tables(self.lost_keys.clone())
    }

    /// Returns whether `records` have completed a table. The writer then holds no memory.
    pub async fn add_records(&mut self, records: Records) -> Result<bool> {
        if records.is_empty() {
            return Ok(false);
        }
        let GroupTask { context, limits, .. } = *self.task;
        let table_bytes =
            context.config.archive.table_bytes.min(limits.max_object_bytes as usize / TABLE_MEMORY_FACTOR);
        if self.table_memory.is_none() {
            self.table_memory =
                Some(limits.rewrite_memory.reserve_output(TABLE_MEMORY_FACTOR * table_bytes).await);
        }
        let mut table = mem::take(&mut self.table);
        let add_records = move || {
            records.iter().for_each(|(name, record)| table.add_record(name.as_str().as_bytes(), record));
            table
        };
        self.table = context.executor.run(Priority::Background, add_records).await;
        let is_complete = self.table.get_byte_count() >= table_bytes;
        if is_complete {
            self.upload_table().await?;
        }
        Ok(is_complete)
    }

    /// Returns the run once a checkpoint has it, so that lookups can use it before its first eviction. Also returns
    /// the task's `archive_lock`, which the evictions need.
    pub async fn commit_run(mut self) -> Result<(ArchiveRun, SemaphorePermit<'a>)> {
        self.upload_table().await?;
        let Self { task, run, .. } = self;
        // The writer has no memory now, for which the holder of the lock may wait.
        let archive_lock = task.archive_lock.acquire_slot().await;
        let command = match self.lost_keys.is_empty() {
            true => ArchiveCommand::CommitRun { run, replaced_count: self.replaced_runs.len() as u32 },
            false => ArchiveCommand::CommitRunAfterLoss(run),
        };
        task.commit_archive_command(command).await?;
        task.wait_for_archive_state(|archive| archive.committed_run_id >= run.run_id).await;
        Ok((run, archive_lock))
    }

    async fn upload_table(&mut self) -> Result<()> {
        let GroupTask { host, context, led_group, .. } = *self.task;
        let _memory = self.table_memory.take();
        let writer = mem::replace(&mut self.table, TableWriter::new(context.config.archive.layout));
        let Some(encoded) = context.executor.run(Priority::Background, || writer.finish_table()).await else {
            return Ok(());
        };
        let (run_id, byte_count) = (self.run.run_id, encoded.bytes.len() as u64);
        self.disk_reservation.iter_mut().for_each(|reservation| reservation.release_bytes(byte_count));
        let table_reservation = self.task.reserve_disk_bytes(byte_count, OutputKind::Table);
        if table_reservation.is_err() {
            // This abandons the run, so that its tables are deleted.
            self.task.commit_archive_command(ArchiveCommand::BeginRun(run_id + 1)).await?;
        }
        let table_reservation = table_reservation?;
        let live_key =
            context.upload_bytes(host, led_group, &encoded.bytes, UploadClass::Unpaced, || false).await?;
        drop(table_reservation);
        context.verify_bucket(host, led_group.group, byte_count).await?;
        let table = TableDescriptor { key: live_key.key, byte_count };
        let result = self.task.commit_archive_command(ArchiveCommand::AddTable(run_id, table)).await;
        result.inspect_err(|_| context.metrics.commit_failures.add(1))?;
        drop(live_key);

        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        let page_count = encoded.pages.len();
        for (index, page) in encoded.pages.into_iter().enumerate() {
            batch_bytes += page.last_name.len() + page.bytes.len();
            batch.push((page.last_name, IndexPageRow { table, page: page.bytes }));
            if batch_bytes >= MAX_PAGE_BATCH_BYTES || index + 1 == page_count {
                let _permit = self.task.limits.batches.acquire_slot().await;
                self.task
                    .commit_archive_command(ArchiveCommand::AddPages(run_id, mem::take(&mut batch)))
                    .await?;
                batch_bytes = 0;
            }
        }
        self.run.record_count += encoded.record_count;
        self.run.byte_count += byte_count;
        Ok(())
    }
}
