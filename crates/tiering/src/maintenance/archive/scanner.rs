//! Reads whole runs in the background, in batches of decoded records.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use futures::future::try_join_all;
use tailwater_replica_store::GroupView;
use tailwater_streams::archive::{ArchiveRun, ArchiveRunId, ArchivedStream};
use tailwater_types::{ObjectKey, Priority};

use crate::archive::{Chunk, RunScan, ScanStep};
use crate::bucket::get_transfer_timeout;
use crate::maintenance::memory::StageReservation;
use crate::maintenance::{GroupTask, MaintenanceError, Result};
use crate::{TieringHost, format_object_path};

/// One background task visits this many bytes of records, in a few milliseconds.
const BATCH_BYTES: usize = 128 << 10;
/// The memory of a batch, of which each small record has a decoded row.
const BATCH_MEMORY_BYTES: usize = 8 * BATCH_BYTES;
/// Bounds the round trips of a scan, whatever the size of its records. So many of the largest blocks have 1 MiB.
const MIN_BLOCKS_PER_FETCH: usize = 10;

pub(super) struct RecordScanner<'a, Host> {
    task: &'a GroupTask<'a, Host>,
    /// Absent once the scan has ended.
    scan: Option<RunScan>,
    /// A checkpoint with another one may lack the index pages.
    committed_run_id: ArchiveRunId,
    uses_cache: bool,
    /// See [`Self::get_next_name`].
    next_name: Bytes,
    /// The size of the chunks so far.
    pub fetched_bytes: u64,
    /// The caller has waited for the rate of merges for this many of them.
    pub prepaid_bytes: u64,
    _memory: StageReservation,
}

impl<'a, Host: TieringHost> RecordScanner<'a, Host> {
    /// Reserves the memory for a scan of `runs` from the name `start`.
    pub async fn start(
        task: &'a GroupTask<'a, Host>,
        runs: &[ArchiveRun],
        committed_run_id: ArchiveRunId,
        start: Bytes,
    ) -> Self {
        let read_ahead_bytes = task.context.config.archive.read_ahead_bytes;
        let memory_bytes = runs.len() * read_ahead_bytes as usize + BATCH_MEMORY_BYTES;
        Self {
            task,
            next_name: start.clone(),
            scan: Some(RunScan::new(runs, Bytes::new(), start, read_ahead_bytes, MIN_BLOCKS_PER_FETCH)),
            committed_run_id,
            uses_cache: true,
            fetched_bytes: 0,
            prepaid_bytes: 0,
            _memory: task.limits.rewrite_memory.reserve_input(memory_bytes).await,
        }
    }

    /// See [`RunScan::skip_lost_tables`].
    pub fn skip_lost_tables(self, lost_keys: BTreeSet<ObjectKey>) -> Self {
        Self { scan: self.scan.map(|scan| scan.skip_lost_tables(lost_keys)), ..self }
    }

    pub fn without_cache(self) -> Self {
        Self { uses_cache: false, ..self }
    }

    /// Returns the start of a scan that continues after the last batch.
    pub fn get_next_name(&self) -> Bytes {
        self.next_name.clone()
    }

    /// Returns those of the next streams that `is_kept`, each with its record, or `None` after the last batch.
    pub async fn read_batch(
        &mut self,
        is_kept: impl Fn(&GroupView, &ArchivedStream) -> io::Result<bool> + Send + 'static,
    ) -> Result<Option<Vec<(ArchivedStream, Bytes)>>> {
        let Some(mut scan) = self.scan.take() else { return Ok(None) };
        let committed_run_id = self.committed_run_id;
        let (streams, last_name, continuation) = (self.task)
            .read_view(move |view, header| {
                if header.get_archive_version().run_id != committed_run_id {
                    return Err(MaintenanceError::Outdated);
                }
                let (mut streams, mut last_name, mut byte_count) = (Vec::new(), None, 0);
                while byte_count < BATCH_BYTES {
                    let (name, record) = match scan.take_step(view, &|_, _| None)? {
                        ScanStep::Record(name, record) => (name, record),
                        ScanStep::NeedsChunks(chunks) => {
                            return Ok((streams, last_name, Some((scan, chunks))));
                        }
                        ScanStep::Finished => return Ok((streams, last_name, None)),
                    };
                    byte_count += name.as_str().len() + record.len();
                    let stream = ArchivedStream::decode(last_name.insert(name).clone(), &record)?;
                    streams.extend(is_kept(view, &stream)?.then_some((stream, record)));
                }
                Ok((streams, last_name, Some((scan, Vec::new()))))
            })
            .await?;
        if let Some((mut scan, chunks)) = continuation {
            self.wait_for_rate(chunks.iter().map(|(_, chunk)| chunk.get_byte_count()).sum()).await;
            let reads = chunks.iter().map(|(_, chunk)| self.task.read_chunk(chunk, self.uses_cache));
            for ((run_index, chunk), bytes) in chunks.iter().zip(try_join_all(reads).await?) {
                scan.add_chunk(*run_index, chunk, &bytes);
            }
            self.scan = Some(scan);
        }
        if let Some(name) = last_name {
            self.next_name = [name.as_str().as_bytes(), &[0]].concat().into();
        }
        Ok(Some(streams))
    }

    /// Beyond its prepaid bytes, a scan has a deadline. Like erasure, it waits for the operator's rate, and not for the pacer.
    async fn wait_for_rate(&mut self, byte_count: u64) {
        let GroupTask { context, limits, .. } = *self.task;
        self.fetched_bytes += byte_count;
        if byte_count > 0 && self.fetched_bytes > self.prepaid_bytes {
            limits.erasure_bandwidth.wait_for_bytes(byte_count).await;
            limits.bandwidth.add_bytes(byte_count);
            context.pacing.rewrites.charge_unpaced_bytes(byte_count);
        }
    }
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Returns the verified bytes of `chunk`.
    pub(super) async fn read_chunk(&self, chunk: &Chunk, uses_cache: bool) -> Result<Bytes> {
        let (context, group, key) = (self.context, self.led_group.group, chunk.table.key);
        if uses_cache && let Some(bytes) = context.read_local_chunk(group, chunk, Priority::Background).await
        {
            return Ok(bytes);
        }
        let download = async || {
            context.metrics.archive_gets.add(1);
            let timeout = get_transfer_timeout(chunk.get_byte_count());
            let bytes = context.bucket.get_range(group, key, chunk.get_byte_range(), timeout).await?;
            chunk.verify_bytes(bytes).map_err(|cause| {
                let path = format_object_path(context.bucket.cluster_id, group, key);
                MaintenanceError::Metadata(format!(
                    "the table {path} is corrupt: {cause}; replace or delete it"
                ))
            })
        };
        self.retry_request(download).await.inspect_err(|error| {
            if matches!(error, MaintenanceError::Request(error) if error.is_not_found()) {
                context.missing_objects.add_candidate(group, chunk.table.describe_object());
            }
        })
    }
}
