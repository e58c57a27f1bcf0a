//! Physically removes deleted, expired and trimmed bytes from the bucket, in rounds.
//!
//! A round takes all tombstones of the uploaded segments, so an object is rewritten once however many
//! of its streams have gone. Small adjacent objects merge in the same rewrite. [`ErasurePhase`] lists the
//! steps. Their order keeps a stream's deletion marker in the bucket until no object that a restore would
//! use has the stream's bytes.

use std::mem;
use std::pin::pin;
use std::sync::Arc;

use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use tailwater_budget::Reservation;
use tailwater_replica_store::GroupView;
use tailwater_segment::{Eraser, Erasure, Merger, StoredSegment};
use tailwater_streams::{
    Command, ErasurePhase, ErasureProgress, GroupHeader, Tombstone, list_garbage_keys, list_tombstones,
};
use tailwater_types::{Bytes, ObjectDescriptor, SegmentId};

use super::erasure_plan::ErasurePlan;
use super::merge::{WRITER_OPTIONS, partition_into_rewrites};
use super::rewrite::{MAX_REWRITES_PER_GROUP, ManifestEditor, PreparedRewrite};
use super::{GroupTask, MaintenanceError, Result};
use crate::TieringHost;
use crate::disk_space::OutputKind;
use crate::phase::get_phase_delay;
use crate::transfer::UploadClass;

/// A round starts early if it rewrites at most this many live bytes for each removed byte.
const MAX_LIVE_BYTES_PER_GARBAGE_BYTE: u64 = 4;
/// A round also starts early if all of the group's objects total at most this size.
const SMALL_GROUP_BYTES: u64 = 1 << 20;
const KEYS_PER_PURGE: usize = 512;

impl<Host: TieringHost> ManifestEditor<'_, Host> {
    /// Starts a round if one is due, and advances it as far as is possible without waiting for DELETEs.
    pub async fn erase_garbage(&mut self) -> Result<()> {
        let result = self.advance_round().await;
        if matches!(result, Err(MaintenanceError::DiskFull(_))) {
            self.erase_fitting_objects().await?;
        }
        result
    }

    async fn advance_round(&mut self) -> Result<()> {
        let header = self.load_header().await;
        let is_running = !header.erasure.segments.is_empty();
        if !is_running && header.removed_bytes == header.erasure.erased_bytes {
            return Ok(());
        }
        let is_due = self.check_round_due(&header).await?;
        self.task.require_delete_access()?;
        match header.erasure.phase {
            ErasurePhase::Content if is_running => self.erase_content(None).await,
            ErasurePhase::Content if is_due => {
                self.erase_content(Some(header.first_uncommitted_segment)).await
            }
            ErasurePhase::Deletion { queue_end } if header.delete_queue.start >= queue_end => {
                self.task.publish_orphans().await?;
                self.task.sweep_all_pages(self.task.led_group.status.epoch).await?;
                self.erasure.phase = ErasurePhase::Markers;
                self.erase_markers().await
            }
            ErasurePhase::Markers => self.erase_markers().await,
            ErasurePhase::Content | ErasurePhase::Deletion { .. } => Ok(()),
        }
    }

    /// Returns whether the oldest uploaded tombstone calls for a round.
    async fn check_round_due(&self, header: &GroupHeader) -> Result<bool> {
        let segments = header.erasure.segments.start..header.first_uncommitted_segment;
        let tombstones = self.task.read_view(|view, _| Ok(list_tombstones(view, segments, None, 1)?)).await?;
        let Some(oldest) = tombstones.first() else { return Ok(false) };
        let (config, group) = (self.task.get_config(), self.task.led_group.group);
        let age = self.task.host.get_time().earliest.abs_diff(oldest.time);
        let garbage_bytes = header.removed_bytes - header.erasure.erased_bytes;
        let live_bytes = header.written_bytes.saturating_sub(header.removed_bytes);
        // The lower limit applies only if the deadline was shortened after the creation of a feed.
        let period = config.get_erasure_period();
        let period = period.saturating_sub(header.get_feed_erasure_delay()).max(period / 4);
        Ok(age >= get_phase_delay(group, period, oldest.time.to_duration())
            || garbage_bytes >= live_bytes / MAX_LIVE_BYTES_PER_GARBAGE_BYTE
            || header.object_bytes <= SMALL_GROUP_BYTES)
    }

    /// Continues the round, or starts one for tombstones before `new_round_end`.
    async fn erase_content(&mut self, new_round_end: Option<SegmentId>) -> Result<()> {
        let progress = self.erase_objects(new_round_end).await?;
        let phase = ErasurePhase::Deletion { queue_end: self.queue_end };
        self.save_progress(ErasureProgress { phase, next_segment: SegmentId(0), ..progress }).await
    }

    async fn erase_markers(&mut self) -> Result<()> {
        let progress = self.erase_objects(None).await?;
        // The saved phase tells a search for removals that the round's tombstones may be incomplete.
        self.save_progress(progress.clone()).await?;
        self.purge_rows().await?;
        let ErasureProgress { segments, erased_bytes, .. } = progress;
        let segments = segments.end..segments.end;
        self.save_progress(ErasureProgress { segments, erased_bytes, ..ErasureProgress::default() }).await?;
        self.task.context.metrics.erasure_rounds.add(1);
        Ok(())
    }

    /// Rewrites the objects that the current phase has not reached. Returns the round's state.
    async fn erase_objects(&mut self, new_round_end: Option<SegmentId>) -> Result<ErasureProgress> {
        let (task, mut progress) = (self.task, self.erasure.clone());
        progress.segments.end = new_round_end.unwrap_or(progress.segments.end);
        let planner =
            Planner { task, progress: progress.clone(), manifest_version: self.get_manifest_version() };
        let first_plan = planner.build_plan(progress.next_segment).await?;
        if new_round_end.is_some() {
            progress.erased_bytes += first_plan.plan.removed_bytes;
        }
        let later_plans = planner.stream_plans(first_plan.plan.end_segment);
        let plans = stream::iter([Ok(first_plan)]).chain(later_plans);
        let rewrites = plans.map_ok(|ReservedPlan { mut plan, reservation }| {
            let (erasures, reservation) = (Arc::new(plan.take_erasures()), Arc::new(reservation));
            let objects: Vec<_> = plan.objects.into_values().collect();
            stream::iter(partition_into_rewrites(&objects, task.limits.max_object_bytes)).map(move |inputs| {
                let (erasures, reservation) = (erasures.clone(), reservation.clone());
                Result::<_>::Ok(async move {
                    let _reservation = reservation;
                    let rewrite = task.prepare_erasure(&inputs, erasures).await?;
                    Ok((inputs, rewrite))
                })
            })
        });
        // `next_segment` requires commits in order. After a failure, the sweep deletes the later outputs.
        // They must not take the disk space that the first one needs.
        let max_output_bytes = MAX_REWRITES_PER_GROUP as u64 * task.limits.max_object_bytes;
        let rewrite_count =
            if task.context.disk_space.is_below(max_output_bytes, OutputKind::Segment { input_bytes: 0 }) {
                1
            } else {
                MAX_REWRITES_PER_GROUP
            };
        let mut rewrites = pin!(rewrites.try_flatten().try_buffered(rewrite_count));
        while let Some((inputs, rewrite)) = rewrites.try_next().await? {
            progress.next_segment = SegmentId(inputs[inputs.len() - 1].last_segment.0 + 1);
            if self.commit_rewrite(&inputs, rewrite, progress.clone()).await? {
                task.context.metrics.erased_objects.add(inputs.len() as u64);
                task.context.metrics.merges.add((inputs.len() > 1).into());
            }
        }
        Ok(progress)
    }

    /// Removes the content of all uploaded tombstones from each object whose rewrite fits on the disk, while the
    /// round waits for one that does not. The markers and the round's progress stay, so the order does not matter.
    async fn erase_fitting_objects(&mut self) -> Result<()> {
        let (task, header) = (self.task, self.load_header().await);
        // The round must have its turn with the space of the queued objects.
        if !header.delete_queue.is_empty() {
            return Ok(());
        }
        let ErasureProgress { segments, phase, .. } = header.erasure;
        let first_segment = if phase == ErasurePhase::Content { segments.start } else { segments.end };
        let segments = first_segment..header.first_uncommitted_segment;
        let progress = ErasureProgress { segments, ..ErasureProgress::default() };
        let planner = Planner { task, progress, manifest_version: self.get_manifest_version() };
        let mut plans = pin!(planner.stream_plans(Some(SegmentId(0))));
        while let Some(ReservedPlan { mut plan, reservation: _reservation }) = plans.try_next().await? {
            let erasures = Arc::new(plan.take_erasures());
            for object in plan.objects.into_values() {
                let rewrite = match task.prepare_erasure(&[object], erasures.clone()).await {
                    Err(MaintenanceError::DiskFull(_)) => continue,
                    result => result?,
                };
                let is_erased = self.commit_rewrite(&[object], rewrite, self.erasure.clone()).await?;
                task.context.metrics.erased_objects.add(u64::from(is_erased));
            }
        }
        Ok(())
    }

    /// Deletes the round's tombstones, and the page and producer rows of its deleted streams.
    async fn purge_rows(&self) -> Result<()> {
        let mut cursor = PurgeCursor::default();
        loop {
            let _permit = self.task.limits.batches.acquire_slot().await;
            let segments = self.erasure.segments.clone();
            let keys;
            (keys, cursor) = self.task.read_view(|view, _| cursor.list_keys(view, segments)).await?;
            let is_last_batch = keys.len() < KEYS_PER_PURGE;
            if !keys.is_empty() {
                self.task.commit_command(Command::PurgeRows { keys }).await?;
            }
            if is_last_batch {
                return Ok(());
            }
        }
    }
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Reports a tombstone that has missed its deadline, also one that is not uploaded.
    pub(super) async fn check_erasure_deadline(&self) -> Result<()> {
        let header = self.get_header();
        if header.erasure.segments.is_empty() && header.removed_bytes == header.erasure.erased_bytes {
            return Ok(());
        }
        let segments = header.erasure.segments.start..SegmentId(header.open_segment.0 + 1);
        let tombstones = self.read_view(|view, _| Ok(list_tombstones(view, segments, None, 1)?)).await?;
        let age = tombstones.first().map(|oldest| self.host.get_time().earliest.abs_diff(oldest.time));
        if let Some(age) = age.filter(|&age| age > self.get_config().erasure_deadline) {
            self.context.metrics.overdue_erasures.add(1);
            if self.context.take_warning_permit() {
                let group = self.led_group.group;
                tracing::warn!(%group, ?age, "removed bytes are still stored after streams.erasure_deadline");
            }
        }
        Ok(())
    }

    async fn prepare_erasure(
        &self,
        inputs: &[ObjectDescriptor],
        erasures: Arc<Vec<Erasure>>,
    ) -> Result<PreparedRewrite<'_>> {
        let input_bytes = inputs.iter().map(|input| input.byte_count).sum();
        let _permit = self.limits.rewrites.acquire_slot().await;
        self.limits.erasure_bandwidth.wait_for_bytes(input_bytes).await;
        // Merges get only the rest of the rate.
        self.limits.bandwidth.add_bytes(input_bytes);
        self.context.pacing.rewrites.charge_unpaced_bytes(input_bytes);
        if inputs.len() == 1 {
            let create_eraser = |mut segments: Vec<StoredSegment>| Eraser::new(segments.remove(0), erasures);
            self.prepare_rewrite(inputs, UploadClass::Unpaced, create_eraser).await
        } else {
            let create_merger = |segments| Merger::new(segments, WRITER_OPTIONS).with_erasures(erasures);
            self.prepare_rewrite(inputs, UploadClass::Unpaced, create_merger).await
        }
    }
}

struct ReservedPlan {
    plan: ErasurePlan,
    reservation: Reservation,
}

/// Builds the plans of one phase.
struct Planner<'a, Host> {
    task: &'a GroupTask<'a, Host>,
    progress: ErasureProgress,
    /// The version at the start of the pass. Later versions differ only in the objects of earlier plans,
    /// or else the pass's next commit is rejected.
    manifest_version: u64,
}

impl<Host: TieringHost> Planner<'_, Host> {
    async fn build_plan(&self, next_segment: SegmentId) -> Result<ReservedPlan> {
        let Self { task, manifest_version, .. } = *self;
        let max_bytes = task.limits.max_plan_bytes;
        let mut reservation = task.limits.plan_memory.reserve_bytes(max_bytes).await;
        let mut plan = ErasurePlan::new(ErasureProgress { next_segment, ..self.progress.clone() }, max_bytes);
        while !plan.is_complete {
            let add_tombstones = move |view: &GroupView, header: &GroupHeader| {
                if header.manifest_version < manifest_version {
                    return Err(MaintenanceError::Outdated);
                }
                Ok(plan.add_tombstones(view)?)
            };
            plan = task.read_view(add_tombstones).await?;
        }
        reservation.shrink_to(plan.get_memory_bytes());
        Ok(ReservedPlan { plan, reservation })
    }

    /// Returns the plans from `first_segment` to the end of the phase.
    fn stream_plans(&self, first_segment: Option<SegmentId>) -> impl Stream<Item = Result<ReservedPlan>> {
        stream::try_unfold(first_segment, move |next_segment| async move {
            let Some(next_segment) = next_segment else { return Ok(None) };
            let reserved_plan = self.build_plan(next_segment).await?;
            let end_segment = reserved_plan.plan.end_segment;
            Ok(Some((reserved_plan, end_segment)))
        })
    }
}

#[derive(Default)]
struct PurgeCursor {
    /// The last tombstone whose keys are all listed.
    previous_tombstone: Option<Tombstone>,
    /// The last listed key of the tombstone after it.
    previous_key: Bytes,
}

impl PurgeCursor {
    /// Returns the next [`KEYS_PER_PURGE`] keys, or fewer at the end.
    fn list_keys(
        mut self,
        view: &GroupView,
        segments: std::ops::Range<SegmentId>,
    ) -> Result<(Vec<Bytes>, Self)> {
        let mut keys = Vec::new();
        for tombstone in
            list_tombstones(view, segments, self.previous_tombstone.as_ref(), KEYS_PER_PURGE + 1)?
        {
            let previous_key = mem::take(&mut self.previous_key);
            keys.extend(list_garbage_keys(view, &tombstone, &previous_key, KEYS_PER_PURGE - keys.len())?);
            if let Some(last_key) = keys.get(KEYS_PER_PURGE - 1) {
                self.previous_key = last_key.clone();
                break;
            }
            self.previous_tombstone = Some(tombstone);
        }
        Ok((keys, self))
    }
}
