//! The archiver: moves the rows of a group's idle streams to the bucket, in the order upload, commit, evict.
//!
//! One pass adds a run, merges runs, and removes what is dead. No two of these steps overlap, and a failed pass is not
//! resumed. [`revival`] has its own loop. `journal/row-archive.md` has the design.

mod collection;
mod loss;
mod merge;
mod restore;
mod revival;
mod run_writer;
mod scanner;

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering;
use std::time::Duration;

use tailwater_archive::MAX_VALUE_BYTES;
use tailwater_streams::archive::{
    ArchiveCommand, ArchiveRun, ArchiveRunId, ArchiveState, ArchivedStream, DueTimes, SelectionPolicy,
    select_idle_streams,
};
use tailwater_streams::{Command, GroupHeader, GroupTime, ServiceMillis};
use tailwater_types::{Bytes, ClusterVersion, StreamName};
use tokio::time::{Instant, sleep};

pub(super) use self::restore::RestoreArchiver;
use self::run_writer::RunWriter;
use self::scanner::RecordScanner;
use super::{GroupTask, MaintenanceError, Result};
use crate::disk_space::OutputKind;
use crate::{TieringHost, WriteAccess};

const PASSES_PER_DELAY: u32 = 4;
/// A failed pass is repeated after this long. The delay then doubles, up to the interval of passes if that is longer.
const INITIAL_RETRY_DELAY: Duration = Duration::from_secs(10);
const STREAMS_PER_SELECTION: usize = 1024;
const MAX_EVICTION_BYTES: usize = 32 << 10;

/// What a leader remembers between its passes.
#[derive(Default)]
struct ArchiverState {
    /// The start of the last search for idle streams that has succeeded.
    last_search: Option<Instant>,
    /// The service times of the searches on a full disk, back to the last one that is `archive_delay` old.
    full_disk_searches: VecDeque<(Instant, ServiceMillis)>,
    /// The markers below this count are purged.
    purged_marker_count: u64,
    /// The dead runs whose index pages are purged.
    purged_run_ids: BTreeSet<ArchiveRunId>,
    /// When a listing last had all tables.
    last_verification: Option<Instant>,
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Never returns.
    pub(super) async fn run_archiver(&self) {
        if self.context.local_tables.get().is_none() {
            return std::future::pending().await;
        }
        let (interval, mut state) = (self.get_archive_interval(), ArchiverState::default());
        let mut timer = self.start_timer(interval);
        loop {
            self.verify_tables_until(timer.tick(), &mut state).await;
            let mut retry_delay = INITIAL_RETRY_DELAY.min(interval);
            while let result @ Err(_) = Box::pin(self.run_archive_pass(&mut state)).await {
                self.report_result("archive", result);
                self.verify_tables_until(sleep(retry_delay), &mut state).await;
                retry_delay = (2 * retry_delay).min(interval.max(INITIAL_RETRY_DELAY));
            }
        }
    }

    /// Waits for `event`. Passes are hours apart, and an accepted loss must not wait for the next one.
    async fn verify_tables_until(&self, event: impl Future, state: &mut ArchiverState) {
        let mut event = std::pin::pin!(event);
        loop {
            tokio::select! {
                biased;
                _ = &mut event => return,
                () = self.context.replacement_requested.notified() => {}
            }
            if self.has_unrepairable_table() {
                self.report_result("archive", Box::pin(self.verify_tables(state)).await);
            }
        }
    }

    fn get_archive_interval(&self) -> Duration {
        self.get_config().limit_interval(self.get_config().archive_delay / PASSES_PER_DELAY)
    }

    /// Fails while the last checkpoint is from before a forced recovery.
    fn require_current_epoch(&self, header: &GroupHeader) -> Result<()> {
        if header.epoch != self.led_group.status.epoch {
            self.host.request_checkpoint();
            return Err(MaintenanceError::Outdated);
        }
        Ok(())
    }

    async fn run_archive_pass(&self, state: &mut ArchiverState) -> Result<()> {
        let header = self.get_header();
        if !header.is_active(ClusterVersion::ROW_ARCHIVE) {
            return Ok(());
        }
        self.require_current_epoch(&header)?;
        self.report_overdue_records();
        // A missing table must not stop the archiving of other streams, nor a failed upload the erasure of names.
        let verification_result = self.verify_tables(state).await;
        self.require_delete_access()?;
        let archiving_result = self.archive_idle_streams(state).await;
        let merge_result = self.merge_due_runs(true).await;
        self.purge_markers(state).await?;
        self.collect_dead_runs(state).await?;
        verification_result.and(archiving_result).and(merge_result)
    }

    fn get_archive_state(&self) -> ArchiveState {
        self.get_header().archive.map(|archive| *archive).unwrap_or_default()
    }

    async fn wait_for_archive_state(&self, is_ready: impl Fn(&ArchiveState) -> bool) -> ArchiveState {
        let is_header_ready = |header: &GroupHeader| header.archive.as_deref().is_some_and(&is_ready);
        *self.wait_for_header(is_header_ready).await.archive.expect("the header has an archive")
    }

    async fn commit_archive_command(&self, command: ArchiveCommand) -> Result<()> {
        let result = self.commit_command(Command::Archive(Box::new(command))).await;
        result.inspect_err(|_| self.host.request_checkpoint())
    }

    /// Returns the index times before which streams expire within `horizon`.
    fn compute_due_limits(&self, time: GroupTime, horizon: Duration) -> DueTimes {
        let horizon_ms = u64::try_from(horizon.as_millis()).unwrap_or(u64::MAX);
        let service_limit = time.get_timer_bounds().earliest.saturating_add(horizon_ms);
        DueTimes {
            retention: service_limit.saturating_sub(self.get_retention_ms()),
            idle: service_limit,
            deadline: time.wall.earliest.saturating_add(horizon_ms),
        }
    }

    /// Returns the time of `pass_count` passes, and the margin for a scan.
    fn compute_horizon(&self, pass_count: f64) -> Duration {
        (self.get_archive_interval() + self.archive_scan_duration.get()).mul_f64(pass_count)
            + self.context.config.archive.revival_margin
    }

    async fn archive_idle_streams(&self, state: &mut ArchiverState) -> Result<()> {
        // A search reads all stream rows, and a short erasure deadline makes passes more frequent than it needs to be.
        let (delay, start_time) = (self.get_config().archive_delay, Instant::now());
        let is_recent = |time| start_time - time + self.get_archive_interval() / 2 < delay / PASSES_PER_DELAY;
        if state.last_search.is_some_and(is_recent) {
            return Ok(());
        }
        let time = self.read_time().await?;
        // The other nodes must be able to read what replaces their rows.
        let Some(service_time) = time.service.filter(|_| self.host.has_shared_bucket()) else {
            return Ok(());
        };
        let delay_ms = u64::try_from(delay.as_millis()).unwrap_or(u64::MAX);
        let mut max_last_use_time = service_time.saturating_sub(delay_ms);
        // A full disk stops the service clock, and only evictions free it.
        let searches = &mut state.full_disk_searches;
        if self.context.is_disk_full.load(Ordering::Relaxed) {
            searches.push_back((start_time, service_time));
            let old_count = searches.partition_point(|(time, _)| start_time - *time >= delay);
            if old_count > 0 {
                searches.drain(..old_count - 1);
                max_last_use_time = max_last_use_time.max(searches[0].1);
            }
        } else {
            searches.clear();
        }
        self.archive_streams(time, max_last_use_time, WriteAccess::Delete).await?;
        state.last_search = Some(start_time);
        Ok(())
    }

    /// Each eviction needs `required_access`.
    async fn archive_streams(
        &self,
        time: GroupTime,
        max_last_use_time: ServiceMillis,
        required_access: WriteAccess,
    ) -> Result<()> {
        let mut policy = SelectionPolicy {
            max_last_use_time,
            min_due_times: self.compute_due_limits(time, self.compute_horizon(4.0)),
            max_record_bytes: MAX_VALUE_BYTES,
            is_preview: true,
        };
        if self.lacks_space_for_run()
            || self.lacks_space_for_evictions().await
            || !self.has_idle_stream(policy).await?
        {
            return Ok(());
        }
        policy.is_preview = false;
        let mut writer =
            RunWriter::begin_run(self, &self.get_archive_state(), 0, BTreeSet::new(), None).await?;
        let mut previous_name = None;
        loop {
            let records;
            (records, previous_name) = self.select_streams(policy, previous_name).await?;
            let has_ended_table = writer.add_records(records).await?;
            if previous_name.is_none() || (has_ended_table && self.lacks_space_for_run()) {
                break;
            }
        }
        let (run, _archive_lock) = writer.commit_run().await?;
        self.evict_run(run, required_access).await
    }

    /// Returns whether a further table could stop appends, on a disk that holds the bucket.
    fn lacks_space_for_run(&self) -> bool {
        self.context
            .disk_space
            .is_below(self.context.config.archive.table_bytes as u64, OutputKind::OptionalRun)
    }

    /// A restore is exempt, because only evictions limit the rows that it adds.
    async fn lacks_space_for_evictions(&self) -> bool {
        !self.get_header().restore.is_partial()
            && (self.context.is_disk_exhausted.load(Ordering::Relaxed)
                || self.host.needs_exhausted_follower(self.led_group.group).await)
    }

    async fn has_idle_stream(&self, policy: SelectionPolicy) -> Result<bool> {
        let mut previous_name = None;
        if self.get_header().count_local_streams() == 0 {
            return Ok(false);
        }
        loop {
            let records;
            (records, previous_name) = self.select_streams(policy, previous_name).await?;
            if !records.is_empty() || previous_name.is_none() {
                return Ok(!records.is_empty());
            }
        }
    }

    async fn select_streams(
        &self,
        policy: SelectionPolicy,
        previous_name: Option<StreamName>,
    ) -> Result<(run_writer::Records, Option<StreamName>)> {
        self.read_view(move |view, header| {
            Ok(select_idle_streams(view, header, &policy, previous_name.as_ref(), STREAMS_PER_SELECTION)?)
        })
        .await
    }

    /// Evicts only what it has read back from the bucket.
    async fn evict_run(&self, run: ArchiveRun, required_access: WriteAccess) -> Result<()> {
        let initial_count = self.get_archive_state().eviction_count;
        let mut scanner = RecordScanner::start(self, &[run], run.run_id, Bytes::new()).await.without_cache();
        self.verify_access(required_access).await?;
        'scan: while let Some(streams) = scanner.read_batch(|_, _| Ok(true)).await? {
            let mut evictions =
                streams.into_iter().map(|(stream, _)| stream).map(ArchivedStream::into_eviction).peekable();
            while evictions.peek().is_some() {
                let (mut batch, mut byte_count) = (Vec::new(), 0);
                while batch.len() < self.context.config.archive.max_rows_per_entry
                    && byte_count < MAX_EVICTION_BYTES
                    && let Some(eviction) = evictions.next()
                {
                    byte_count += eviction.estimate_bytes();
                    batch.push(eviction);
                }
                let _permit = self.limits.batches.acquire_slot().await;
                if self.lacks_space_for_evictions().await {
                    break 'scan;
                }
                self.require_access(required_access)?;
                self.commit_archive_command(ArchiveCommand::Evict(run.run_id, batch)).await?;
            }
        }
        drop(scanner);
        // The next pass would otherwise find the evicted rows.
        self.fence_earlier_uploads().await?;
        self.context.metrics.archived_streams.add(self.get_archive_state().eviction_count - initial_count);
        Ok(())
    }

    fn report_overdue_records(&self) {
        let age =
            self.get_archive_state().unmerged_since.map(|time| self.host.get_time().earliest.abs_diff(time));
        if let Some(age) = age.filter(|&age| age > self.get_config().erasure_deadline) {
            self.context.metrics.overdue_erasures.add(1);
            if self.context.take_warning_permit() {
                tracing::warn!(group = %self.led_group.group, ?age, "the row archive has deleted names after streams.erasure_deadline");
            }
        }
    }
}
