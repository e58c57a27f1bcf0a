//! Writes one run: starts it, uploads its tables, commits their index pages, and commits it.

use std::mem;

use bytes::Bytes;
use tailwater_archive::TableWriter;
use tailwater_streams::archive::{
    ArchiveCommand, ArchiveRun, ArchiveRunId, ArchiveState, IndexPageRow, TableDescriptor,
};
use tailwater_types::{Priority, StreamName};

use super::scanner::RecordScanner;
use crate::TieringHost;
use crate::maintenance::memory::StageReservation;
use crate::maintenance::{GroupTask, MaintenanceError, Result};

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
    table: TableWriter,
    table_bytes: usize,
    /// For the scan of `replaced_runs`, and for the table. Every rewrite reserves them in this order.
    _memory: (StageReservation, StageReservation),
}

impl<'a, Host: TieringHost> RunWriter<'a, Host> {
    /// Starts a run if `plan` returns how many runs it replaces, and waits for a checkpoint that has its start.
    pub async fn begin_run(
        task: &'a GroupTask<'a, Host>,
        plan: impl FnOnce(&ArchiveState) -> Option<usize>,
    ) -> Result<Option<Self>> {
        let planned_state = task.get_archive_state();
        let Some(replaced_count) = plan(&planned_state) else { return Ok(None) };
        let run_id = planned_state.last_run_id + 1;
        task.commit_archive_command(ArchiveCommand::BeginRun(run_id)).await?;
        let ArchiveState { mut runs, committed_run_id, .. } =
            task.wait_for_archive_state(|archive| archive.last_run_id >= run_id).await;
        if committed_run_id != planned_state.committed_run_id {
            return Err(MaintenanceError::Outdated);
        }
        let (config, limits) = (&task.context.config.archive, task.limits);
        let table_bytes = config.table_bytes.min(limits.max_object_bytes as usize / TABLE_MEMORY_FACTOR);
        let input_memory =
            limits.rewrite_memory.reserve_input(task.estimate_scan_bytes(replaced_count)).await;
        Ok(Some(Self {
            task,
            run: ArchiveRun { run_id, ..ArchiveRun::default() },
            committed_run_id,
            replaced_runs: runs.split_off(runs.len() - replaced_count),
            table: TableWriter::new(config.layout),
            table_bytes,
            _memory: (
                input_memory,
                limits.rewrite_memory.reserve_output(TABLE_MEMORY_FACTOR * table_bytes).await,
            ),
        }))
    }

    pub fn scan_replaced_runs(&self) -> RecordScanner<'a, Host> {
        RecordScanner::new(self.task, &self.replaced_runs, self.committed_run_id)
    }

    pub async fn add_records(&mut self, records: Records) -> Result<()> {
        let mut table = mem::take(&mut self.table);
        let add_records = move || {
            records.iter().for_each(|(name, record)| table.add_record(name.as_str().as_bytes(), record));
            table
        };
        self.table = self.task.context.executor.run(Priority::Background, add_records).await;
        if self.table.get_byte_count() >= self.table_bytes { self.upload_table().await } else { Ok(()) }
    }

    /// Returns the run once a checkpoint has it, so that lookups can use it before its first eviction.
    pub async fn commit_run(mut self) -> Result<ArchiveRun> {
        self.upload_table().await?;
        let (task, run, replaced_count) = (self.task, self.run, self.replaced_runs.len() as u32);
        drop(self);
        task.commit_archive_command(ArchiveCommand::CommitRun { run, replaced_count }).await?;
        task.wait_for_archive_state(|archive| archive.committed_run_id >= run.run_id).await;
        Ok(run)
    }

    async fn upload_table(&mut self) -> Result<()> {
        let GroupTask { host, context, led_group, .. } = *self.task;
        let writer = mem::replace(&mut self.table, TableWriter::new(context.config.archive.layout));
        let Some(encoded) = context.executor.run(Priority::Background, || writer.finish_table()).await else {
            return Ok(());
        };
        let (run_id, byte_count) = (self.run.run_id, encoded.bytes.len() as u64);
        let live_key = context.upload_bytes(host, led_group, &encoded.bytes, None, || false).await?;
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
