//! Gives the streams that will soon expire their local rows back, so that they expire like all others.
//!
//! Tables are sorted by name, so every block has some of them. One scan in a pass costs far less than a request for each.

use std::time::Duration;

use futures::future::join_all;
use tailwater_streams::Command;
use tailwater_streams::archive::{ArchiveCommand, ArchiveLookup, ArchiveVersion, ArchivedStream, DueTimes};
use tailwater_types::Bytes;
use tokio::time::Instant;

use super::ArchiverState;
use super::scanner::RecordScanner;
use crate::host::propose_command;
use crate::maintenance::{GroupTask, MaintenanceError, Result};
use crate::{ProposalResult, TieringHost};

/// A revival also writes an expiry row, and its entry has the record.
const ROWS_PER_REVIVAL: usize = 4;

impl<Host: TieringHost> GroupTask<'_, Host> {
    pub(super) async fn revive_due_streams(&self, state: &mut ArchiverState) -> Result<()> {
        let header = self.get_header();
        let Some(archive) = header.archive.as_ref().filter(|archive| archive.archived_count > 0) else {
            return Ok(());
        };
        let (time, start_time) = (self.read_time().await?, Instant::now());
        if !archive.due_times.is_any_before(self.compute_due_limits(time, self.compute_horizon(state, 1.5))) {
            return Ok(());
        }
        let limits = self.compute_due_limits(time, self.compute_horizon(state, 2.5));
        let mut scanner =
            RecordScanner::start(self, &archive.runs, archive.committed_run_id, Bytes::new()).await;
        // The bounds of the streams that stay archived. They are never before `limits`.
        let mut due_times = DueTimes::default();
        while let Some(mut streams) = scanner
            .read_batch(move |view, stream| {
                Ok(stream.get_due_times().is_any_before(due_times) && stream.is_current(view)?)
            })
            .await?
        {
            let later_streams =
                streams.extract_if(.., |(stream, _)| !stream.get_due_times().is_any_before(limits));
            later_streams.for_each(|(stream, _)| due_times.lower_to(stream.get_due_times()));
            for batch in
                streams.chunks(self.context.config.archive.max_rows_per_entry.div_ceil(ROWS_PER_REVIVAL))
            {
                self.revive_streams(batch, header.get_archive_version()).await?;
            }
        }
        drop(scanner);
        state.scan_duration = start_time.elapsed();
        let command = ArchiveCommand::SetDueTimes { eviction_count: archive.eviction_count, due_times };
        self.commit_archive_command(command).await?;
        self.wait_for_archive_state(|archive| archive.due_times == due_times).await;
        Ok(())
    }

    /// The expiry job's cursor has passed the streams that are already due, so this also removes those.
    async fn revive_streams(
        &self,
        streams: &[(ArchivedStream, Bytes)],
        version: ArchiveVersion,
    ) -> Result<()> {
        let permit = self.limits.batches.acquire_slot().await;
        let expiry_limits = self.compute_due_limits(self.read_time().await?, Duration::ZERO);
        let revive_stream = async |(stream, record): &(ArchivedStream, Bytes)| {
            let (name, lookup) =
                (stream.get_name().clone(), ArchiveLookup { version, record: Some(record.clone()) });
            let revival = Command::Archive(Box::new(ArchiveCommand::Revive(name.clone(), lookup)));
            let result = propose_command(self.host, self.led_group, revival).await;
            if result == ProposalResult::Accepted && stream.get_due_times().is_any_before(expiry_limits) {
                let expiry = Command::Expire { name, retention_ms: Some(self.get_retention_ms()) };
                let is_expired =
                    propose_command(self.host, self.led_group, expiry).await == ProposalResult::Accepted;
                self.context.metrics.expired_streams.add(is_expired.into());
            }
            result
        };
        let results = join_all(streams.iter().map(revive_stream)).await;
        drop(permit);
        // A refusal can also mean a transfer of the leadership, after which the stream would be missing from the bounds.
        let is_complete = results.iter().all(|&result| result == ProposalResult::Accepted);
        if is_complete { Ok(()) } else { self.verify_revivals(streams).await }
    }

    /// Fails if any of `streams` is still archived.
    async fn verify_revivals(&self, streams: &[(ArchivedStream, Bytes)]) -> Result<()> {
        self.fence_earlier_uploads().await?;
        let records: Vec<_> =
            streams.iter().map(|(stream, record)| (stream.get_name().clone(), record.clone())).collect();
        self.read_view(|view, _| {
            for (name, record) in records {
                if ArchivedStream::decode(name, &record)?.is_current(view)? {
                    return Err(MaintenanceError::Outdated);
                }
            }
            Ok(())
        })
        .await
    }
}
