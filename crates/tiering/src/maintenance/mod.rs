//! A leader's periodic work on stored data: expiry, merging, erasure, deletion and the orphan sweep.
//!
//! Every step plans from the group's last checkpoint, and takes effect through a log entry that checks
//! its precondition at apply. An outdated plan, a lost reply or a deposed leader therefore only wastes
//! work. A pass that fails is not resumed: the next one starts from the replicated state.

mod archive;
mod config;
mod deletion;
mod erasure;
mod erasure_plan;
mod expiry;
mod memory;
mod merge;
mod references;
mod repair;
mod restore;
mod restore_epochs;
mod restore_messages;
mod restore_plan;
mod restore_source;
mod rewrite;
mod sweep;

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tailwater_budget::Budget;
use tailwater_replica_store::GroupView;
use tailwater_segment::SegmentError;
use tailwater_streams::{Command, GroupHeader, GroupTime};
use tailwater_types::{ObjectKey, Partitioning, Priority};
use tokio::sync::OnceCell;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, sleep};

pub use self::config::LifecycleConfig;
use self::expiry::ExpiryCursors;
use self::memory::RewriteMemory;
use self::merge::MergeCursor;
use self::references::GapCursor;
pub use self::restore_epochs::GroupEpochs;
pub use self::restore_source::{MISSING_SEGMENTS_MESSAGE, accept_restore_loss};
use self::rewrite::ManifestEditor;
use self::sweep::SweepCursor;
use crate::bucket::RequestError;
use crate::budget::{ConcurrencyLimit, RateLimit};
use crate::history::Attribution;
use crate::host::propose_command;
use crate::phase::get_phase_delay;
use crate::{CatalogError, LedGroup, ProposalResult, TieringContext, TieringHost, WriteAccess};

const MAX_CONCURRENT_REQUESTS: usize = 64;
const MAX_CONCURRENT_REWRITES: usize = 16;
/// Each plan scans the tombstones of its round, so plans with few erasures are slow.
const MIN_PLAN_BYTES: usize = 2 << 10;
const MAX_REQUEST_ATTEMPTS: u32 = 6;
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Why a pass ended early.
#[derive(Debug, thiserror::Error)]
enum MaintenanceError {
    #[error("a proposal was rejected or has an unknown result, or the plan is outdated")]
    Outdated,
    #[error("the node may not delete or replace objects now")]
    DeletionSuspended,
    #[error("object store request failed: {0}")]
    Request(#[from] RequestError),
    #[error("the disk has no space for {0} bytes of new objects; deleting replaced objects may free some")]
    DiskFull(u64),
    #[error("cannot read rows: {0}")]
    Rows(#[from] io::Error),
    #[error("object {key:?} is corrupt: {cause}")]
    Corrupt { key: ObjectKey, cause: SegmentError },
    #[error("{0}")]
    Metadata(String),
    #[error("object store request failed: {0}")]
    Unavailable(String),
}

impl From<CatalogError> for MaintenanceError {
    fn from(error: CatalogError) -> Self {
        match error {
            CatalogError::Unavailable(cause) => Self::Unavailable(cause),
            error => Self::Metadata(error.to_string()),
        }
    }
}

type Result<T, E = MaintenanceError> = std::result::Result<T, E>;

/// The limits that the maintenance of all groups shares.
pub(crate) struct Maintenance {
    context: Arc<TieringContext>,
    requests: ConcurrencyLimit,
    rewrites: ConcurrencyLimit,
    /// Batches of proposals. They use the workers' CPU time, which requests need.
    batches: ConcurrencyLimit,
    rewrite_memory: RewriteMemory,
    plan_memory: Budget,
    bandwidth: RateLimit,
    /// The same rate, without the merges.
    erasure_bandwidth: RateLimit,
    /// One merge at a time waits for `bandwidth`.
    merge_turns: ConcurrencyLimit,
    max_object_bytes: u64,
    max_plan_bytes: usize,
    /// For the cluster that is being restored.
    source_attribution: OnceCell<Attribution>,
    /// From this cluster's catalog. Only a restore reads it.
    partitioning: OnceCell<Partitioning>,
}

impl Maintenance {
    pub fn new(context: Arc<TieringContext>, upload_memory: Budget) -> Self {
        let config = &context.config;
        let plan_bytes = MIN_PLAN_BYTES.max(config.compaction_budget_bytes / 4);
        let rewrite_bytes = config.compaction_budget_bytes / 4 * 3;
        let create_rate_limit =
            |config: crate::TieringConfig| RateLimit::follow_rate(move || config.get_compaction_rate());
        Self {
            requests: ConcurrencyLimit::new(MAX_CONCURRENT_REQUESTS),
            rewrites: ConcurrencyLimit::new(MAX_CONCURRENT_REWRITES),
            batches: ConcurrencyLimit::new(config.max_concurrent_batches),
            rewrite_memory: RewriteMemory::new(rewrite_bytes, upload_memory),
            plan_memory: Budget::new(plan_bytes),
            bandwidth: create_rate_limit(config.clone()),
            erasure_bandwidth: create_rate_limit(config.clone()),
            merge_turns: ConcurrencyLimit::new(1),
            max_object_bytes: config.max_merged_bytes.min(rewrite_bytes as u64 / 2),
            max_plan_bytes: plan_bytes / 2,
            source_attribution: OnceCell::new(),
            partitioning: OnceCell::new(),
            context,
        }
    }

    /// Maintains one group for one period of leadership. Never returns.
    pub async fn maintain_group(&self, host: &impl TieringHost, led_group: LedGroup) {
        let task = GroupTask {
            host,
            limits: self,
            context: &self.context,
            led_group,
            is_deletion_blocked: Cell::new(false),
            archive_lock: ConcurrencyLimit::new(1),
            archive_scan_duration: Cell::default(),
        };
        if let Some(source) = self.context.config.restore_source {
            Box::pin(task.run_restore(source)).await;
        }
        futures::join!(
            task.run_expiry(),
            task.run_compaction(),
            task.watch_erasure_deadline(),
            task.run_collection(),
            task.run_archiver(),
            task.run_revival()
        );
    }
}

/// One group's access to the node. Passes are boxed, so that an idle group holds little memory.
struct GroupTask<'a, Host> {
    host: &'a Host,
    limits: &'a Maintenance,
    context: &'a Arc<TieringContext>,
    led_group: LedGroup,
    /// Whether the first queued object may be the only copy of its bytes. A merge would then only add a copy.
    is_deletion_blocked: Cell<bool>,
    /// Held by a scan for due archived streams, and by the commits and evictions that would invalidate it.
    archive_lock: ConcurrencyLimit,
    /// How long the last such scan took, with its waits.
    archive_scan_duration: Cell<Duration>,
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    async fn run_expiry(&self) {
        let mut timer = self.start_timer(self.get_config().get_expiry_interval());
        let mut cursors = ExpiryCursors::new();
        loop {
            timer.tick().await;
            self.report_result("expiry", Box::pin(self.expire_streams(&mut cursors)).await);
        }
    }

    /// Merging, erasure and repair share a loop, because each invalidates the others' plans.
    async fn run_compaction(&self) {
        let config = self.get_config();
        let mut timer = self.start_timer(config.limit_interval(config.compaction_interval));
        let mut editor = ManifestEditor::new(self);
        let (mut cursor, mut irreplaceable_keys) = (MergeCursor::default(), Vec::new());
        loop {
            let is_due = tokio::select! {
                biased;
                _ = timer.tick() => true,
                () = self.context.replacement_requested.notified() => false,
            };
            let replacement = Box::pin(editor.replace_missing_objects(&mut irreplaceable_keys));
            self.report_result("repair", replacement.await);
            if !is_due {
                continue;
            }
            let previous_version = editor.get_manifest_version();
            self.report_result("erasure", Box::pin(editor.erase_garbage()).await);
            if editor.get_manifest_version() != previous_version {
                // Any object may have become small.
                cursor = MergeCursor::default();
            }
            self.report_result("merge", Box::pin(editor.merge_objects(&mut cursor)).await);
        }
    }

    /// Has its own loop, because a pass of erasure can be blocked.
    async fn watch_erasure_deadline(&self) {
        let config = self.get_config();
        let mut timer = self.start_timer(config.limit_interval(config.compaction_interval));
        loop {
            timer.tick().await;
            self.report_result("erasure", Box::pin(self.check_erasure_deadline()).await);
        }
    }

    async fn run_collection(&self) {
        let config = self.get_config();
        let mut timer = self.start_timer(config.limit_interval(config.gc_interval));
        let (mut next_queue_index, mut gap_cursor, mut cursor) =
            (0, GapCursor::default(), SweepCursor::default());
        loop {
            tokio::select! {
                biased;
                () = self.context.sweep_requested.notified() => {
                    self.report_result("sweep", Box::pin(self.sweep_all_pages(self.led_group.status.epoch)).await);
                }
                _ = timer.tick() => {}
            }
            self.report_result(
                "deletion",
                Box::pin(self.delete_queued_objects(&mut next_queue_index, &mut gap_cursor)).await,
            );
            self.report_result("sweep", Box::pin(self.continue_sweep(&mut cursor)).await);
        }
    }

    fn start_timer(&self, period: Duration) -> Interval {
        let now = self.host.get_time().earliest.to_duration();
        let mut timer =
            interval_at(Instant::now() + get_phase_delay(self.led_group.group, period, now), period);
        timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
        timer
    }

    fn report_result(&self, pass: &str, result: Result<()>) {
        let (group, Err(error)) = (self.led_group.group, result) else { return };
        if matches!(error, MaintenanceError::DeletionSuspended) {
            return;
        }
        self.context.metrics.maintenance_failures.add(1);
        match error {
            MaintenanceError::Outdated => {
                tracing::debug!(%group, pass, %error, "maintenance was interrupted")
            }
            MaintenanceError::Request(_)
            | MaintenanceError::Unavailable(_)
            | MaintenanceError::DiskFull(_)
                if !self.context.take_warning_permit() => {}
            MaintenanceError::Request(_)
            | MaintenanceError::Unavailable(_)
            | MaintenanceError::DiskFull(_) => {
                tracing::warn!(%group, pass, %error, "maintenance failed")
            }
            _ => tracing::error!(%group, pass, %error, "maintenance failed"),
        }
    }

    /// Must precede each request that deletes an object or declares one an orphan. The last announcement is not
    /// enough, because a snapshot of the node's memory has it too.
    async fn verify_access(&self, access: WriteAccess) -> Result<()> {
        self.require_access(access)?;
        if !self.host.verify_access(access).await? {
            return Err(MaintenanceError::Outdated);
        }
        self.require_access(access)
    }

    fn require_delete_access(&self) -> Result<()> {
        self.require_access(WriteAccess::Delete)
    }

    fn require_access(&self, access: WriteAccess) -> Result<()> {
        if self.host.get_write_access() >= access { Ok(()) } else { Err(MaintenanceError::DeletionSuspended) }
    }

    fn get_config(&self) -> &LifecycleConfig {
        &self.context.config.lifecycle
    }

    /// Returns the header of the last checkpoint. Performs no I/O.
    fn get_header(&self) -> GroupHeader {
        self.context.replicas.open_view(self.led_group.group).get_header().cloned().unwrap_or_default()
    }

    async fn read_time(&self) -> Result<GroupTime> {
        self.host.read_group_time(self.led_group.group).await.ok_or(MaintenanceError::Outdated)
    }

    /// Waits for a checkpoint whose header satisfies `is_ready`, which the applied header already does.
    async fn wait_for_header(&self, is_ready: impl Fn(&GroupHeader) -> bool) -> GroupHeader {
        loop {
            let header = self.get_header();
            if is_ready(&header) {
                return header;
            }
            self.host.request_checkpoint();
            sleep(CHECKPOINT_POLL_INTERVAL).await;
        }
    }

    /// Runs `read` on a background thread, with one view of the last checkpoint and its header.
    async fn read_view<T: Send + 'static>(
        &self,
        read: impl FnOnce(&GroupView, &GroupHeader) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (replicas, group) = (self.context.replicas.clone(), self.led_group.group);
        let task = move || {
            let view = replicas.open_view(group);
            read(&view, view.get_header().ok_or(MaintenanceError::Outdated)?)
        };
        self.context.executor.run(Priority::Background, task).await
    }

    /// Succeeds only if `command` is known to be accepted.
    async fn commit_command(&self, command: Command) -> Result<()> {
        match propose_command(self.host, self.led_group, command).await {
            ProposalResult::Accepted => Ok(()),
            ProposalResult::Rejected | ProposalResult::Unknown => Err(MaintenanceError::Outdated),
        }
    }

    /// Repeats an idempotent request within the node's request limit.
    async fn retry_request<T>(&self, request: impl AsyncFn() -> Result<T>) -> Result<T> {
        let _permit = self.limits.requests.acquire_slot().await;
        for attempt in 1..MAX_REQUEST_ATTEMPTS {
            match request().await {
                Ok(value) => return Ok(value),
                Err(MaintenanceError::Request(error)) if error.is_not_found() => return Err(error.into()),
                Err(error @ MaintenanceError::DeletionSuspended) => return Err(error),
                Err(_) => sleep(self.context.backoff.draw_delay(attempt)).await,
            }
        }
        request().await
    }
}
