//! Gives the streams that will soon expire their local rows back, so that they expire like all others.
//!
//! Tables are sorted by name, so every block has some of them. One scan costs far less than a request for each.
//! Only the replicated `due_times`, the time and the settings decide whether a scan is due, so no leader can miss one.
//! See `journal/expiry-follows-state.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tailwater_streams::archive::{
    ArchiveCommand, ArchiveLookup, ArchiveState, ArchiveVersion, ArchivedStream, DueTimes,
};
use tailwater_streams::{Command, GroupTime};
use tailwater_types::{Bytes, ObjectKey};
use tokio::time::Instant;

use super::scanner::RecordScanner;
use crate::host::propose_command;
use crate::maintenance::{GroupTask, MaintenanceError, Result};
use crate::phase::get_phase_delay;
use crate::{ProposalResult, TieringHost};

/// A revival also writes an expiry row, and its entry has the record.
const ROWS_PER_REVIVAL: usize = 4;
/// A scan starts once a stream is due within this many intervals of passes after the group's last phase point.
const TRIGGER_PASS_COUNT: f64 = 1.5;
/// It revives the streams that are due within this many.
const REVIVAL_PASS_COUNT: f64 = 2.5;

/// A scan whose result is not in the header, because it has failed, or has skipped lost tables.
struct ScanProgress {
    /// Further evictions add streams that the scan has not visited.
    eviction_count: u64,
    lost_keys: BTreeSet<ObjectKey>,
    /// Absent once the scan has ended.
    next_name: Option<Bytes>,
    /// The bounds of the visited streams that stay archived.
    due_times: DueTimes,
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Never returns. It is no step of the archiver's pass, which is hours apart and can take hours.
    pub(in crate::maintenance) async fn run_revival(&self) {
        let mut timer =
            self.start_timer(self.get_config().get_expiry_interval().min(self.get_archive_interval()));
        let mut progress = None;
        loop {
            timer.tick().await;
            if self.get_header().archive.is_some_and(|archive| archive.due_times != DueTimes::default()) {
                self.report_result("revival", Box::pin(self.revive_due_streams(&mut progress)).await);
            }
        }
    }

    /// The limits advance in steps at the group's phase points, which spreads the scans of all groups.
    fn compute_revival_limits(&self, time: GroupTime, pass_count: f64) -> DueTimes {
        let (interval, now) = (self.get_archive_interval(), self.host.get_time().earliest.to_duration());
        let phase_age = interval.saturating_sub(get_phase_delay(self.led_group.group, interval, now));
        self.compute_due_limits(time, self.compute_horizon(pass_count) - phase_age)
    }

    async fn revive_due_streams(&self, saved_progress: &mut Option<Box<ScanProgress>>) -> Result<()> {
        let _archive_lock = self.archive_lock.acquire_slot().await;
        let (time, header) = (self.read_time().await?, self.get_header());
        self.require_current_epoch(&header)?;
        let Some(archive) = header.archive.as_deref() else { return Ok(()) };
        let trigger_limits = self.compute_revival_limits(time, TRIGGER_PASS_COUNT);
        let (eviction_count, lost_keys) = (archive.eviction_count, self.list_unrepairable_tables());
        saved_progress.take_if(|progress| {
            (progress.eviction_count, &progress.lost_keys) != (eviction_count, &lost_keys)
                || (progress.next_name.is_none() && progress.due_times.is_any_before(trigger_limits))
        });
        if !archive.due_times.is_any_before(trigger_limits) {
            *saved_progress = None;
            return Ok(());
        }
        let progress = saved_progress.get_or_insert_with(|| {
            let next_name = (archive.archived_count > 0).then(Bytes::new);
            Box::new(ScanProgress { eviction_count, lost_keys, next_name, due_times: DueTimes::default() })
        });
        let limits = self.compute_revival_limits(time, REVIVAL_PASS_COUNT);
        self.continue_scan(progress, archive, header.get_archive_version(), limits).await?;
        // A lost table may return, so the bounds must still cover its streams.
        if progress.lost_keys.is_empty() {
            let due_times = progress.due_times;
            self.commit_archive_command(ArchiveCommand::SetDueTimes { eviction_count, due_times }).await?;
            self.wait_for_archive_state(|archive| {
                archive.due_times == due_times || archive.eviction_count != eviction_count
            })
            .await;
            *saved_progress = None;
        }
        Ok(())
    }

    /// Revives the streams from `progress.next_name` on that are due before `limits`.
    async fn continue_scan(
        &self,
        progress: &mut ScanProgress,
        archive: &ArchiveState,
        version: ArchiveVersion,
        limits: DueTimes,
    ) -> Result<()> {
        let Some(first_name) = progress.next_name.clone() else { return Ok(()) };
        let (start_time, is_whole_scan) = (Instant::now(), first_name.is_empty());
        let start_scanner = async |name| {
            let scanner = RecordScanner::start(self, &archive.runs, version.run_id, name).await;
            scanner.skip_lost_tables(progress.lost_keys.clone())
        };
        let mut scanner = start_scanner(first_name).await;
        let batch_length = self.context.config.archive.max_rows_per_entry.div_ceil(ROWS_PER_REVIVAL);
        loop {
            let bounds = progress.due_times;
            let is_relevant = move |view: &_, stream: &ArchivedStream| {
                let due_times = stream.get_due_times();
                Ok((due_times.is_any_before(limits) || due_times.is_any_before(bounds))
                    && stream.is_current(view)?)
            };
            let Some(mut streams) = scanner.read_batch(is_relevant).await? else { break };
            let later_streams =
                streams.extract_if(.., |(stream, _)| !stream.get_due_times().is_any_before(limits));
            later_streams.for_each(|(stream, _)| progress.due_times.lower_to(stream.get_due_times()));
            let mut is_complete = true;
            for batch in streams.chunks(batch_length) {
                is_complete &= self.revive_streams(batch, version).await?;
            }
            let next_name = scanner.get_next_name();
            // A refusal can also mean a transfer of the leadership, after which the stream would be missing from the bounds.
            if !is_complete {
                // The verification waits for the commits of rewrites, which can wait for the scanner's memory.
                drop(scanner);
                self.verify_revivals(streams).await?;
                scanner = start_scanner(next_name.clone()).await;
            }
            progress.next_name = Some(next_name);
        }
        progress.next_name = None;
        if is_whole_scan {
            self.archive_scan_duration.set(start_time.elapsed());
        }
        Ok(())
    }

    /// Also removes the streams that are already due, which would otherwise wait for a checkpoint and the expiry job.
    /// Returns whether every revival was accepted.
    async fn revive_streams(
        &self,
        streams: &[(ArchivedStream, Bytes)],
        version: ArchiveVersion,
    ) -> Result<bool> {
        let _permit = self.limits.batches.acquire_slot().await;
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
        Ok(results.iter().all(|&result| result == ProposalResult::Accepted))
    }

    /// Fails if any of `streams` is still archived.
    async fn verify_revivals(&self, streams: Vec<(ArchivedStream, Bytes)>) -> Result<()> {
        self.fence_earlier_uploads().await?;
        self.read_view(|view, _| {
            for (stream, _) in streams {
                if stream.is_current(view)? {
                    return Err(MaintenanceError::Outdated);
                }
            }
            Ok(())
        })
        .await
    }
}
