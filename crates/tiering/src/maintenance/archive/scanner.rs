//! Reads whole runs in the background, in batches of decoded records.

use std::io;

use bytes::Bytes;
use tailwater_replica_store::GroupView;
use tailwater_streams::archive::{ArchiveRun, ArchiveRunId, ArchivedStream};
use tailwater_types::Priority;

use crate::TieringHost;
use crate::archive::{Chunk, RunScan, ScanStep};
use crate::bucket::get_transfer_timeout;
use crate::maintenance::memory::StageReservation;
use crate::maintenance::{GroupTask, MaintenanceError, Result};

/// One background task visits this many bytes of records, in a few milliseconds.
const BATCH_BYTES: usize = 128 << 10;
/// The memory of a batch, of which each small record has a decoded row.
const BATCH_MEMORY_BYTES: usize = 8 * BATCH_BYTES;

pub(super) struct RecordScanner<'a, Host> {
    task: &'a GroupTask<'a, Host>,
    /// Absent once the scan has ended.
    scan: Option<RunScan>,
    /// A checkpoint with another one may lack the index pages.
    committed_run_id: ArchiveRunId,
    uses_cache: bool,
    _memory: Option<StageReservation>,
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    pub(super) fn estimate_scan_bytes(&self, run_count: usize) -> usize {
        run_count * self.context.config.archive.read_ahead_bytes as usize + BATCH_MEMORY_BYTES
    }
}

impl<'a, Host: TieringHost> RecordScanner<'a, Host> {
    /// The caller has reserved [`GroupTask::estimate_scan_bytes`].
    pub fn new(task: &'a GroupTask<'a, Host>, runs: &[ArchiveRun], committed_run_id: ArchiveRunId) -> Self {
        let scan =
            RunScan::new(runs, Bytes::new(), Bytes::new(), task.context.config.archive.read_ahead_bytes);
        Self { task, scan: Some(scan), committed_run_id, uses_cache: true, _memory: None }
    }

    /// Like [`Self::new`], after it has reserved its memory.
    pub async fn start(
        task: &'a GroupTask<'a, Host>,
        runs: &[ArchiveRun],
        committed_run_id: ArchiveRunId,
    ) -> Self {
        let memory = task.limits.rewrite_memory.reserve_input(task.estimate_scan_bytes(runs.len())).await;
        Self { _memory: Some(memory), ..Self::new(task, runs, committed_run_id) }
    }

    pub fn without_cache(self) -> Self {
        Self { uses_cache: false, ..self }
    }

    /// Returns those of the next streams that `is_kept`, each with its record, or `None` after the last batch.
    pub async fn read_batch(
        &mut self,
        is_kept: impl Fn(&GroupView, &ArchivedStream) -> io::Result<bool> + Send + 'static,
    ) -> Result<Option<Vec<(ArchivedStream, Bytes)>>> {
        let Some(mut scan) = self.scan.take() else { return Ok(None) };
        let committed_run_id = self.committed_run_id;
        let (streams, continuation) = (self.task)
            .read_view(move |view, header| {
                if header.get_archive_version().run_id != committed_run_id {
                    return Err(MaintenanceError::Outdated);
                }
                let (mut streams, mut byte_count) = (Vec::new(), 0);
                while byte_count < BATCH_BYTES {
                    let (name, record) = match scan.take_step(view)? {
                        ScanStep::Record(name, record) => (name, record),
                        ScanStep::NeedsChunks(chunks) => return Ok((streams, Some((scan, chunks)))),
                        ScanStep::Finished => return Ok((streams, None)),
                    };
                    byte_count += name.as_str().len() + record.len();
                    let stream = ArchivedStream::decode(name, &record)?;
                    streams.extend(is_kept(view, &stream)?.then_some((stream, record)));
                }
                Ok((streams, Some((scan, Vec::new()))))
            })
            .await?;
        if let Some((mut scan, chunks)) = continuation {
            for (run_index, chunk) in chunks {
                scan.add_chunk(run_index, &chunk, &self.read_chunk(&chunk).await?);
            }
            self.scan = Some(scan);
        }
        Ok(Some(streams))
    }

    /// Like erasure, a scan has a deadline: it waits for the operator's rate, and not for the pacer.
    async fn read_chunk(&self, chunk: &Chunk) -> Result<Bytes> {
        let GroupTask { context, limits, led_group, .. } = *self.task;
        let (group, key, range) = (led_group.group, chunk.table.key, chunk.get_byte_range());
        let byte_count = range.end - range.start;
        limits.erasure_bandwidth.wait_for_bytes(byte_count).await;
        limits.bandwidth.add_bytes(byte_count);
        context.pacing.rewrites.charge_unpaced_bytes(byte_count);
        if self.uses_cache
            && let Some(bytes) = context.read_local_chunk(group, chunk, Priority::Background).await
        {
            return Ok(bytes);
        }
        let download = async || {
            context.metrics.archive_gets.add(1);
            let bytes =
                context.bucket.get_range(group, key, range.clone(), get_transfer_timeout(byte_count)).await?;
            chunk
                .verify_bytes(bytes)
                .map_err(|cause| MaintenanceError::Metadata(format!("table {key:?} is corrupt: {cause}")))
        };
        self.task.retry_request(download).await
    }
}
