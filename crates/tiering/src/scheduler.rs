//! The node's tiering loop: polls the led groups and starts their due jobs.
//!
//! A group runs at most one job of each [`JobKind`]. Its jobs are cancelled when its term or epoch ends.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, abortable};
use futures::stream::{FuturesUnordered, StreamExt};
use rustc_hash::FxHashMap;
use tailwater_streams::{Command, TieringStatus};
use tailwater_types::{GroupId, SegmentId, Term};
use tokio::time::{Instant, sleep};

use crate::archive::maintain_local_tables;
use crate::confirmation::confirm_objects;
use crate::delegated_repairs::{delegate_repairs, run_delegated_repairs};
use crate::flush::{SealPolicy, SealTimer, Uploader, has_backlog};
use crate::host::propose_command;
use crate::maintenance::Maintenance;
use crate::missing_objects::repair_missing_objects;
use crate::{LedGroup, ProposalResult, TieringContext, TieringHost, WriteAccess};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A checkpoint costs several fsyncs, so requests are limited even with a short `flush_interval`.
const MIN_CHECKPOINT_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the delay of an upload. It is below the interval of checkpoints, and a small part of `flush_interval`.
const MAX_UPLOAD_DELAY: Duration = Duration::from_secs(4);
const UPLOAD_DELAYS_PER_FLUSH_INTERVAL: u32 = 15;

/// Tiers and maintains the stored data of every group that `host` leads. Never returns.
///
/// Dropping the future cancels all its work. Signing an upload hashes the whole object on the polling
/// thread, so a production node should not poll this future on a worker thread.
pub async fn run_tiering(host: impl TieringHost, context: Arc<TieringContext>) {
    futures::join!(
        schedule_jobs(&host, &context),
        confirm_objects(&host, &context),
        maintain_local_tables(&context),
        repair_missing_objects(&host, &context),
        delegate_repairs(&host, &context),
        run_delegated_repairs(&host, &context)
    );
}

async fn schedule_jobs(host: &impl TieringHost, context: &Arc<TieringContext>) {
    let uploader = Uploader::new(context.clone());
    let maintenance = Maintenance::new(context.clone(), uploader.get_memory_budget().clone());
    let mut scheduler = Scheduler::new(context, host.get_time().earliest.to_duration());
    let mut running_jobs = FuturesUnordered::new();
    loop {
        let mut listing = pin!(async {
            sleep(POLL_INTERVAL).await;
            host.list_led_groups().await
        });
        let led_groups = loop {
            tokio::select! {
                biased;
                Some(result) = running_jobs.next() => {
                    if let Ok((job, next_segment)) = result {
                        scheduler.finish_job(job, next_segment);
                    }
                }
                led_groups = &mut listing => break led_groups,
            }
        };
        for job in scheduler.plan_jobs(&led_groups, host.get_write_access()) {
            let (future, abort_handle) = abortable(run_job(host, context, &uploader, &maintenance, job));
            scheduler.start_job(job, abort_handle);
            running_jobs.push(future);
        }
        if scheduler.take_checkpoint_request() {
            host.request_checkpoint();
        }
    }
}

#[derive(Debug, Clone, Copy)]
enum JobKind {
    Seal,
    Upload,
    /// Runs until the leadership ends.
    Maintain,
}

#[derive(Debug, Clone, Copy)]
struct Job {
    kind: JobKind,
    led_group: LedGroup,
}

/// Returns `job`, and the first segment that a job of its kind has yet to process.
async fn run_job(
    host: &impl TieringHost,
    context: &TieringContext,
    uploader: &Uploader,
    maintenance: &Maintenance,
    job: Job,
) -> (Job, SegmentId) {
    let next_segment = match job.kind {
        JobKind::Seal => {
            let segment_id = job.led_group.status.open_segment;
            let result = propose_command(host, job.led_group, Command::Seal { segment_id }).await;
            let sealed_count = u64::from(result == ProposalResult::Accepted);
            context.metrics.seals.add(sealed_count);
            SegmentId(segment_id.0 + sealed_count)
        }
        JobKind::Upload => Box::pin(uploader.upload_backlog(host, job.led_group)).await,
        JobKind::Maintain => {
            maintenance.maintain_group(host, job.led_group).await;
            SegmentId::default()
        }
    };
    (job, next_segment)
}

/// The state of one job kind in one group.
#[derive(Default)]
struct JobSlot {
    running: Option<AbortHandle>,
    /// Keeps a listing that is older than the last job's result from repeating that job.
    next_segment: SegmentId,
}

impl JobSlot {
    fn can_start(&self, segment: SegmentId) -> bool {
        self.running.is_none() && segment >= self.next_segment
    }
}

impl Drop for JobSlot {
    fn drop(&mut self) {
        self.running.iter().for_each(AbortHandle::abort);
    }
}

#[derive(Default)]
struct GroupState {
    seal_timer: SealTimer,
    seal: JobSlot,
    upload: JobSlot,
    /// When the upload of the checkpointed segment starts.
    upload_time: Option<Duration>,
    maintenance: JobSlot,
    last_poll_index: u64,
    /// The open segment and its size at the last poll.
    ingest_position: Option<(SegmentId, u64)>,
}

impl GroupState {
    /// Returns the growth of the open segment since the last call.
    fn take_ingested_bytes(&mut self, status: &TieringStatus) -> u64 {
        match self.ingest_position.replace((status.open_segment, status.open_byte_count)) {
            Some((segment, byte_count)) if segment == status.open_segment => {
                status.open_byte_count.saturating_sub(byte_count)
            }
            Some(_) => status.open_byte_count,
            None => 0,
        }
    }
}

/// Identifies one period of leadership: group, epoch and term.
type LeadershipKey = (GroupId, u32, Term);

fn get_leadership_key(led_group: &LedGroup) -> LeadershipKey {
    (led_group.group, led_group.status.epoch, led_group.term)
}

/// Returns the delays of the uploads that one checkpoint has made possible. Together, they would fill the node's
/// link and delay its commits. See `journal/catch-up-pacing.md`.
fn iter_upload_delays(flush_interval: Duration) -> impl Iterator<Item = Duration> {
    let max_delay = MAX_UPLOAD_DELAY.min(flush_interval / UPLOAD_DELAYS_PER_FLUSH_INTERVAL);
    (0..).map(|index| POLL_INTERVAL * index).take_while(move |delay| *delay <= max_delay).cycle()
}

struct Scheduler<'a> {
    context: &'a TieringContext,
    groups: FxHashMap<LeadershipKey, GroupState>,
    poll_index: u64,
    start_instant: Instant,
    start_wall_time: Duration,
    needs_checkpoint: bool,
    next_checkpoint_request: Instant,
}

impl<'a> Scheduler<'a> {
    fn new(context: &'a TieringContext, start_wall_time: Duration) -> Self {
        Self {
            context,
            groups: FxHashMap::default(),
            poll_index: 0,
            start_instant: Instant::now(),
            start_wall_time,
            needs_checkpoint: false,
            next_checkpoint_request: Instant::now(),
        }
    }

    /// Returns the due jobs, and cancels the jobs of groups that are not in `led_groups`.
    fn plan_jobs(&mut self, led_groups: &[LedGroup], access: WriteAccess) -> Vec<Job> {
        let now = self.start_wall_time + self.start_instant.elapsed();
        let (mut jobs, seal_policy) = (Vec::new(), SealPolicy::new(&self.context.config));
        let mut upload_delays = iter_upload_delays(self.context.config.get_flush_interval());
        self.poll_index += 1;
        self.needs_checkpoint = false;
        for &led_group in led_groups {
            let LedGroup { group, status, .. } = led_group;
            let state = self.groups.entry(get_leadership_key(&led_group)).or_default();
            state.last_poll_index = self.poll_index;
            self.context.pacing.record_ingest(state.take_ingested_bytes(&status));
            if state.seal.can_start(status.open_segment)
                && seal_policy.is_seal_due(&mut state.seal_timer, group, &status, now)
            {
                jobs.push(Job { kind: JobKind::Seal, led_group });
            }
            if state.maintenance.running.is_none() {
                jobs.push(Job { kind: JobKind::Maintain, led_group });
            }
            let first_segment = status.first_uncommitted_segment;
            if access >= WriteAccess::Upload
                && first_segment < status.open_segment
                && state.upload.can_start(first_segment)
            {
                if !crate::flush::is_checkpointed(self.context, group, first_segment) {
                    self.needs_checkpoint = true;
                } else if first_segment < led_group.first_unverified_segment
                    && (has_backlog(&status)
                        || now
                            >= *state.upload_time.get_or_insert_with(|| {
                                now + upload_delays.next().expect("the delays never end")
                            }))
                {
                    state.upload_time = None;
                    jobs.push(Job { kind: JobKind::Upload, led_group });
                }
            }
        }
        self.groups.retain(|_, state| state.last_poll_index == self.poll_index);
        jobs
    }

    fn get_slot(&mut self, job: Job) -> &mut JobSlot {
        let state = self.groups.get_mut(&get_leadership_key(&job.led_group));
        let state = state.expect("removing a group's state aborts its jobs");
        match job.kind {
            JobKind::Seal => &mut state.seal,
            JobKind::Upload => &mut state.upload,
            JobKind::Maintain => &mut state.maintenance,
        }
    }

    fn start_job(&mut self, job: Job, abort_handle: AbortHandle) {
        self.get_slot(job).running = Some(abort_handle);
    }

    fn finish_job(&mut self, job: Job, next_segment: SegmentId) {
        *self.get_slot(job) = JobSlot { running: None, next_segment };
    }

    /// Returns whether to request a checkpoint now: at most twice in each `flush_interval`.
    fn take_checkpoint_request(&mut self) -> bool {
        let is_due = self.needs_checkpoint && Instant::now() >= self.next_checkpoint_request;
        if is_due {
            let interval =
                (self.context.config.get_flush_interval() / 2).max(MIN_CHECKPOINT_REQUEST_INTERVAL);
            self.next_checkpoint_request = Instant::now() + interval;
        }
        is_due
    }
}
