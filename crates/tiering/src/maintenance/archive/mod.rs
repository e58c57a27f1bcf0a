//! The archiver: moves the rows of a group's idle streams to the bucket, in the order upload, commit, evict.
//!
//! One pass revives the streams that will soon expire, adds a run, merges runs, and removes what is dead. No two of
//! these steps overlap, and a failed pass is not resumed. `journal/row-archive.md` has the design.

mod collection;
mod revival;
mod run_writer;
mod scanner;

use std::time::Duration;

use tailwater_archive::MAX_VALUE_BYTES;
use tailwater_streams::archive::{
    ArchiveCommand, ArchiveRun, ArchiveState, ArchivedStream, DueTimes, SelectionPolicy, TableDescriptor,
    list_live_tables, select_idle_streams,
};
use tailwater_streams::{Command, GroupHeader, GroupTime};
use tailwater_types::{ClusterVersion, StreamName};
use tokio::time::{Instant, sleep};

use self::run_writer::RunWriter;
use self::scanner::RecordScanner;
use super::{GroupTask, MaintenanceError, Result};
use crate::{TieringHost, WriteAccess};

const PASSES_PER_DELAY: u32 = 4;
/// A failed pass is repeated after this long. The delay then doubles, up to the interval of passes if that is longer.
const INITIAL_RETRY_DELAY: Duration = Duration::from_secs(10);
/// A lookup probes a filter of each run, and a listing reads a block of each.
const MAX_RUN_COUNT: usize = 7;
/// A run joins a merge of the newer ones unless it has this many times their records.
const RUN_SIZE_RATIO: u64 = 2;
/// All runs merge early once this fraction of their records may be of deleted streams.
const MARKER_SHARE_DIVISOR: u64 = 4;
const STREAMS_PER_SELECTION: usize = 1024;
const STREAMS_PER_EVICTION: usize = 128;
const MAX_EVICTION_BYTES: usize = 32 << 10;

/// What a leader remembers between its passes.
#[derive(Default)]
struct ArchiverState {
    /// How long the last scan for due streams took, with its waits.
    scan_duration: Duration,
    /// The markers below this count are purged.
    purged_marker_count: u64,
    /// When a listing last had all tables.
    last_verification: Option<Instant>,
}

/// Returns how many of the newest `runs` to merge, if any.
fn choose_merged_count(runs: &[ArchiveRun]) -> Option<usize> {
    let (mut merged_count, mut record_count) = (1, runs.last()?.record_count);
    for run in runs.iter().rev().skip(1) {
        if run.record_count >= RUN_SIZE_RATIO * record_count && runs.len() - merged_count < MAX_RUN_COUNT {
            break;
        }
        (merged_count, record_count) = (merged_count + 1, record_count + run.record_count);
    }
    (merged_count > 1).then_some(merged_count)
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
            timer.tick().await;
            let mut retry_delay = INITIAL_RETRY_DELAY.min(interval);
            while let result @ Err(_) = Box::pin(self.run_archive_pass(&mut state)).await {
                self.report_result("archive", result);
                sleep(retry_delay).await;
                retry_delay = (2 * retry_delay).min(interval.max(INITIAL_RETRY_DELAY));
            }
        }
    }

    fn get_archive_interval(&self) -> Duration {
        self.get_config().limit_interval(self.get_config().archive_delay / PASSES_PER_DELAY)
    }

    async fn run_archive_pass(&self, state: &mut ArchiverState) -> Result<()> {
        let header = self.get_header();
        if !header.is_active(ClusterVersion::ROW_ARCHIVE) {
            return Ok(());
        } else if header.epoch != self.led_group.status.epoch {
            self.host.request_checkpoint();
            return Err(MaintenanceError::Outdated);
        }
        self.report_overdue_records();
        // A missing table must not stop the archiving of other streams, nor a failed upload the erasure of names.
        let revival_result = self.revive_due_streams(state).await;
        self.require_delete_access()?;
        let archiving_result = self.archive_idle_streams(state).await;
        let merge_result = self.merge_runs(state).await;
        self.purge_markers(state).await?;
        self.collect_dead_runs().await?;
        revival_result.and(archiving_result).and(merge_result)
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

    async fn read_time(&self) -> Result<GroupTime> {
        self.host.read_group_time(self.led_group.group).await.ok_or(MaintenanceError::Outdated)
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
    fn compute_horizon(&self, state: &ArchiverState, pass_count: f64) -> Duration {
        (self.get_archive_interval() + state.scan_duration).mul_f64(pass_count)
            + self.context.config.archive.revival_margin
    }

    async fn archive_idle_streams(&self, state: &ArchiverState) -> Result<()> {
        let time = self.read_time().await?;
        // The other nodes must be able to read what replaces their rows.
        let Some(service_time) = time.service.filter(|_| self.host.has_shared_bucket()) else {
            return Ok(());
        };
        let delay_ms = u64::try_from(self.get_config().archive_delay.as_millis()).unwrap_or(u64::MAX);
        let mut policy = SelectionPolicy {
            max_last_use_time: service_time.saturating_sub(delay_ms),
            min_due_times: self.compute_due_limits(time, self.compute_horizon(state, 4.0)),
            max_record_bytes: MAX_VALUE_BYTES,
            is_preview: true,
        };
        if !self.has_idle_stream(policy).await? {
            return Ok(());
        }
        policy.is_preview = false;
        let (mut writer, mut previous_name) =
            (RunWriter::begin_run(self, |_| Some(0)).await?.expect("nothing is replaced"), None);
        loop {
            let records;
            (records, previous_name) = self.select_streams(policy, previous_name).await?;
            writer.add_records(records).await?;
            if previous_name.is_none() {
                break;
            }
        }
        self.evict_run(writer.commit_run().await?).await
    }

    async fn has_idle_stream(&self, policy: SelectionPolicy) -> Result<bool> {
        let (header, mut previous_name) = (self.get_header(), None);
        if header.stream_count == header.archive.map_or(0, |archive| archive.archived_count) {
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
    async fn evict_run(&self, run: ArchiveRun) -> Result<()> {
        let initial_count = self.get_archive_state().eviction_count;
        let mut scanner = RecordScanner::start(self, &[run], run.run_id).await.without_cache();
        self.verify_access(WriteAccess::Delete).await?;
        while let Some(streams) = scanner.read_batch(|_, _| Ok(true)).await? {
            let mut evictions =
                streams.into_iter().map(|(stream, _)| stream).map(ArchivedStream::into_eviction).peekable();
            while evictions.peek().is_some() {
                let (mut batch, mut byte_count) = (Vec::new(), 0);
                while batch.len() < STREAMS_PER_EVICTION
                    && byte_count < MAX_EVICTION_BYTES
                    && let Some(eviction) = evictions.next()
                {
                    byte_count += eviction.estimate_bytes();
                    batch.push(eviction);
                }
                let _permit = self.limits.batches.acquire_slot().await;
                self.require_delete_access()?;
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

    /// Lists the group's objects, at most once in each `tiering.gc_interval`.
    async fn has_missing_table(&self, state: &mut ArchiverState) -> Result<bool> {
        let is_recent = |time: Instant| time.elapsed() < self.get_config().gc_interval;
        if self.get_header().get_archive_runs().is_empty() || state.last_verification.is_some_and(is_recent) {
            return Ok(false);
        }
        let (group, tables) = (
            self.led_group.group,
            self.read_view(|view, header| Ok(list_live_tables(view, Some(header))?)).await?,
        );
        let objects: Vec<_> = tables.into_iter().map(TableDescriptor::describe_object).collect();
        let missing_table =
            self.retry_request(async || Ok(self.context.find_missing_object(group, &objects).await?)).await?;
        match missing_table {
            Some(table) => {
                self.context.metrics.missing_objects.add(1);
                tracing::error!(%group, ?table.key, "the bucket lacks a table of the row archive");
            }
            None => state.last_verification = Some(Instant::now()),
        }
        Ok(missing_table.is_some())
    }

    /// Returns how many of the newest runs to merge now, if any.
    fn plan_merge(&self, archive: &ArchiveState) -> Option<usize> {
        let record_count: u64 = archive.runs.iter().map(|run| run.record_count).sum();
        // The rest of the deadline is for two passes, the grace period and the rewrite of the local rows.
        let max_age = self.get_config().erasure_deadline / 2;
        let is_erasure_due = archive.unmerged_since.is_some_and(|time| {
            self.host.get_time().earliest.abs_diff(time) >= max_age
                || archive.marker_count - archive.merged_marker_count > record_count / MARKER_SHARE_DIVISOR
        });
        if is_erasure_due { Some(archive.runs.len()) } else { choose_merged_count(&archive.runs) }
    }

    /// Drops the records of deleted streams, and of those with local rows. A merge reads the table cache first, so it
    /// also replaces a cached table that the bucket has lost.
    async fn merge_runs(&self, state: &mut ArchiverState) -> Result<()> {
        let needs_repair = self.has_missing_table(state).await?;
        let plan = |archive: &ArchiveState| {
            if needs_repair { Some(archive.runs.len()) } else { self.plan_merge(archive) }
        };
        let Some(mut writer) = RunWriter::begin_run(self, plan).await? else { return Ok(()) };
        let mut scanner = writer.scan_replaced_runs();
        while let Some(streams) = scanner.read_batch(|view, stream| stream.is_current(view)).await? {
            writer
                .add_records(
                    streams.into_iter().map(|(stream, record)| (stream.get_name().clone(), record)).collect(),
                )
                .await?;
        }
        drop(scanner);
        writer.commit_run().await?;
        self.context.metrics.archive_merges.add(1);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_run_count_and_rewrites() {
        for is_shrinking in [false, true] {
            let (mut runs, mut added_count, mut rewritten_count) = (Vec::new(), 0, 0);
            for pass_index in 0..400 {
                let record_count = if is_shrinking { 1 << (40 - 2 * (pass_index % 20)) } else { 14_000 };
                runs.push(ArchiveRun { record_count, ..ArchiveRun::default() });
                added_count += record_count;
                if let Some(merged_count) = choose_merged_count(&runs) {
                    let record_count =
                        runs.drain(runs.len() - merged_count..).map(|run| run.record_count).sum();
                    runs.push(ArchiveRun { record_count, ..ArchiveRun::default() });
                    rewritten_count += record_count;
                }
                assert!(runs.len() <= MAX_RUN_COUNT);
            }
            assert!(rewritten_count < 10 * added_count, "{rewritten_count} of {added_count}");
        }
    }
}
