//! Restores one group from the prefix of a lost cluster.
//!
//! Each object is verified, indexed through the log, and copied into this cluster's prefix. The source
//! is only read, so a restore can be abandoned or repeated, and two clusters never share an object.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::try_join_all;
use futures::stream::{FuturesOrdered, TryStreamExt};
use tailwater_segment::{
    EncodedSegment, Footer, Merger, RewriteOutput, RunScanner, SegmentIdentity, StoredSegment,
};
use tailwater_streams::{
    Command, GroupHeader, RestoreProgress, RestoredRun, StreamDescriptor, choose_epoch_start_id,
};
use tailwater_types::{
    Expiry, GroupId, ObjectDescriptor, Priority, RestoreSource, RunSummary, SegmentId, StreamOffset,
};
use tokio::time::{Instant, sleep};

use super::archive::RestoreArchiver;
use super::merge::WRITER_OPTIONS;
use super::restore_plan::{RestorePlan, get_segments, subtract_ranges};
use super::{CHECKPOINT_POLL_INTERVAL, GroupTask, MaintenanceError, Result};
use crate::bucket::Bucket;
use crate::catalog::{build_catalog_path, load_partitioning};
use crate::transfer::UploadClass;
use crate::{OwnerRecords, TieringContext, TieringHost, WriteAccess, format_object_path};

const RETRY_DELAY: Duration = Duration::from_secs(1);
const RUNS_PER_BATCH: usize = 256;
const MAX_CONCURRENT_COPIES: usize = 16;
/// An error is reported after this many attempts in a row, so that one wrong listing or response fails nothing.
const MIN_REPORTED_FAILURE_COUNT: u32 = 3;
/// A blocked group reads all its footers in each attempt, so it pauses this many times as long as that took.
const BLOCKED_PAUSE_FACTOR: u32 = 4;

/// One object of a plan, and what its predecessors leave.
struct ObjectCopy<'a> {
    object: ObjectDescriptor,
    /// If `object` is part of a discarded history's object: that object, and the plan's later ones.
    substitute: Option<(ObjectDescriptor, &'a [ObjectDescriptor])>,
    first_run_index: u64,
    /// The end of the earlier objects' segments.
    restored_end: SegmentId,
}

impl ObjectCopy<'_> {
    /// A substitute is in memory beside one later object, and then beside its truncated copy.
    fn count_memory_bytes(&self) -> u64 {
        let byte_count = self.object.byte_count;
        let extra_bytes = self.substitute.map_or(0, |(_, later_objects)| {
            later_objects.iter().map(|later| later.byte_count).fold(byte_count, u64::max)
        });
        byte_count + extra_bytes
    }
}

/// Returns the number of objects from `first_index` that are copied concurrently. A substitute is copied alone, because it
/// may turn out to be empty.
fn count_concurrent_copies(
    plan: &RestorePlan,
    first_index: usize,
    max_count: usize,
    max_bytes: u64,
) -> usize {
    let mut byte_count = 0;
    let objects = plan.objects[first_index..].iter().take(max_count).take_while(|object| {
        byte_count += object.byte_count;
        byte_count <= max_bytes && !plan.substitutes.contains_key(&object.key)
    });
    objects.count().max(1)
}

/// Withdraws a group's reported error when its restore or its leadership ends.
struct RestoreErrorGuard<'a>(&'a TieringContext, GroupId);

impl Drop for RestoreErrorGuard<'_> {
    fn drop(&mut self) {
        self.0.restore_errors.lock().remove(&self.1);
    }
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Returns once the group's restore is complete.
    pub(super) async fn run_restore(&self, source: RestoreSource) {
        let (group, bucket) =
            (self.led_group.group, Bucket::new(self.context.bucket.store.clone(), source.cluster_id, 0));
        let (_guard, mut failure_count) = (RestoreErrorGuard(self.context, group), 0);
        while self.get_header().restore.used_epoch_count.is_none() {
            if self.host.get_write_access() < WriteAccess::Upload {
                sleep(CHECKPOINT_POLL_INTERVAL).await;
                continue;
            }
            let start_time = Instant::now();
            let Err(error) = self.restore_group(&bucket, source, failure_count > 0).await else { return };
            let cause = match &error {
                MaintenanceError::Corrupt { key, cause } => Some(format!(
                    "{} is corrupt: {cause}",
                    format_object_path(source.cluster_id, group, *key)
                )),
                MaintenanceError::Request(cause) if cause.is_not_found() => Some(cause.to_string()),
                MaintenanceError::Metadata(cause) => Some(cause.clone()),
                _ => None,
            };
            self.report_result("restore", Err(error));
            failure_count = if cause.is_some() { failure_count + 1 } else { 0 };
            if let Some(cause) = cause.filter(|_| failure_count >= MIN_REPORTED_FAILURE_COUNT) {
                self.context.restore_errors.lock().insert(group, cause);
                sleep(start_time.elapsed() * BLOCKED_PAUSE_FACTOR).await;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Each restore of `source` uses the same epoch, so it starts at a random stream ID.
    async fn finish_restore(&self, source: RestoreSource) -> Result<()> {
        let used_epoch_count = source.count_used_epochs();
        let start_id = choose_epoch_start_id(used_epoch_count, self.context.bucket.first_attempt);
        self.commit_command(Command::ReserveStreamIds(start_id)).await?;
        self.commit_command(Command::FinishRestore { used_epoch_count }).await
    }

    /// Continues from the checkpoint. If the log is ahead of it, the first entry is rejected.
    async fn restore_group(&self, bucket: &Bucket, source: RestoreSource, is_retry: bool) -> Result<()> {
        let GroupHeader { restore, open_segment, .. } = self.get_header();
        if !restore.is_partial() && self.is_emptied_after_restore().await? {
            return self.finish_restore(source).await;
        }
        let RestoreProgress { next_segment, mut next_run_index, .. } = restore;
        let plan = self.plan_restore(bucket, source, next_segment, is_retry).await?;
        // The applied runs refer to `open_segment`, so the next object must still hold all of their bytes.
        if next_run_index > 0
            && !plan.objects.first().is_some_and(|next| get_segments(next).contains(&open_segment))
        {
            return Err(MaintenanceError::Metadata(format!(
                "the objects of {} up to segment {open_segment} have changed during the restore; undo that \
                 change, or restore again on empty nodes",
                source.cluster_id
            )));
        }
        let stored_objects: Vec<_> =
            plan.objects.iter().map(|object| *plan.substitutes.get(&object.key).unwrap_or(object)).collect();
        let (mut restored_ranges, mut end) = (Vec::new(), next_segment);
        let (mut archiver, mut next_index, mut max_copy_count) = (RestoreArchiver::new(self), 0, 1);
        while next_index < plan.objects.len() {
            let copy_count =
                count_concurrent_copies(&plan, next_index, max_copy_count, self.limits.max_object_bytes);
            let mut restored_end = end;
            let copies = (next_index..next_index + copy_count).map(|index| {
                let object = plan.objects[index];
                ObjectCopy {
                    object,
                    substitute: (plan.substitutes.get(&object.key))
                        .map(|&stored| (stored, &stored_objects[index + 1..])),
                    first_run_index: std::mem::take(&mut next_run_index),
                    restored_end: std::mem::replace(&mut restored_end, get_segments(&object).end),
                }
            });
            restored_ranges.extend(self.restore_objects(bucket, copies.collect()).await?);
            end = restored_ranges.last().map_or(end, |range: &Range<SegmentId>| range.end);
            next_index += copy_count;
            // A pass needs the memory of the copies and fences their uploads, so it must wait for all of them. They
            // therefore cover no more objects than have been restored since the last pass.
            let has_archived = archiver.limit_local_rows().await?;
            max_copy_count = if has_archived { 1 } else { MAX_CONCURRENT_COPIES.min(2 * max_copy_count) };
        }
        if !subtract_ranges(SegmentId(0)..end, restored_ranges.into_iter()).is_empty() {
            // A restore of this cluster must not take the inherited gaps for missing objects, nor use an earlier
            // attempt's copies of segments whose IDs this group will reuse. This list needs no delete access, because
            // the group has replaced no object yet.
            self.fence_earlier_uploads().await?;
            self.publish_references(WriteAccess::Upload).await?;
        }
        self.finish_restore(source).await
    }

    /// Returns whether a forced recovery has started the group empty, and it may have served clients before.
    /// Its source is then outdated, if it still exists.
    async fn is_emptied_after_restore(&self) -> Result<bool> {
        let (group, epoch) = (self.led_group.group, self.led_group.status.epoch);
        if epoch == 0 || !self.load_epochs(self.context.bucket.cluster_id).await?.has_started_empty(epoch) {
            return Ok(false);
        }
        let records = OwnerRecords::new(self.context);
        let last_heartbeat = records.list_records().await?.heartbeats.into_iter().max();
        // A listing can miss both a heartbeat and its replacement.
        let (heartbeat_chain, _) =
            records.load_heartbeat(last_heartbeat.ok_or(MaintenanceError::Outdated)?).await?;
        if !heartbeat_chain.history.has_group(group) {
            return Ok(false);
        }
        // An earlier attempt may have started the restore, in entries that the checkpoint lacks.
        self.fence_earlier_uploads().await?;
        if self.get_header().restore.is_partial() { Err(MaintenanceError::Outdated) } else { Ok(true) }
    }

    /// Transfers `copies` concurrently, and commits them in order. Returns the segments of those that are not empty.
    async fn restore_objects(
        &self,
        bucket: &Bucket,
        copies: Vec<ObjectCopy<'_>>,
    ) -> Result<Vec<Range<SegmentId>>> {
        let _permit = self.limits.rewrites.acquire_slot().await;
        let memory_bytes: u64 = copies.iter().map(ObjectCopy::count_memory_bytes).sum();
        let _reservation = self.limits.rewrite_memory.reserve_input(memory_bytes as usize).await;
        let mut last_commit = None;
        let restores = copies.into_iter().map(|copy| {
            let (commit_sender, commit_receiver) = oneshot::channel();
            let previous_commit = last_commit.replace(commit_receiver);
            async move {
                let segments = get_segments(&copy.object);
                let is_restored = self.restore_object(bucket, copy, previous_commit).await?;
                commit_sender.send(()).ok();
                self.context.restore_errors.lock().remove(&self.led_group.group);
                Ok(is_restored.then_some(segments))
            }
        });
        // The order of the results makes the first failed object the reported one.
        restores
            .collect::<FuturesOrdered<_>>()
            .try_filter_map(async |segments| Ok(segments))
            .try_collect()
            .await
    }

    /// Proposes no entry before `previous_commit`. Returns false if nothing of a substitute remains.
    async fn restore_object(
        &self,
        bucket: &Bucket,
        ObjectCopy { object, substitute, first_run_index, restored_end }: ObjectCopy<'_>,
        previous_commit: Option<oneshot::Receiver<()>>,
    ) -> Result<bool> {
        let ObjectDescriptor {
            key,
            first_segment,
            last_segment,
            byte_count,
            footer_byte_count,
            footer_checksum,
        } = object;
        let (input, segment) = if let Some((stored, later_objects)) = substitute {
            let output = self.truncate_object(bucket, stored, last_segment, later_objects).await?;
            let RewriteOutput::Segment(segment) = output else { return Ok(false) };
            let input = Footer::decode(&segment.bytes)
                .and_then(|footer| StoredSegment::new(footer, segment.bytes.clone()));
            (input.map_err(|cause| MaintenanceError::Corrupt { key, cause })?, segment)
        } else {
            let input = self.download_object(bucket, object).await?;
            let bytes = input.get_bytes().clone();
            (input, EncodedSegment { bytes, byte_count, footer_byte_count, footer_checksum })
        };
        let identity = SegmentIdentity { group: self.led_group.group, first_segment, last_segment };
        let upload = self.upload_object(identity, &segment, UploadClass::Unpaced);
        let index_runs = async {
            if let Some(commit) = previous_commit {
                commit.await.map_err(|_| MaintenanceError::Outdated)?;
            }
            self.restore_runs(bucket, object, input, first_run_index, restored_end).await
        };
        let (uploaded, run_count) = futures::try_join!(upload, index_runs)?;
        self.commit_command(Command::RestoreObject { object: uploaded.descriptor, run_count }).await?;
        self.context.metrics.restored_bytes.add(byte_count);
        Ok(true)
    }

    /// Returns a copy of `object` that ends at `last_segment`, and in which each stream ends where
    /// `later_objects` continue it. They have a run of each open stream that a client has used since the recovery.
    async fn truncate_object(
        &self,
        bucket: &Bucket,
        object: ObjectDescriptor,
        last_segment: SegmentId,
        later_objects: &[ObjectDescriptor],
    ) -> Result<RewriteOutput> {
        let input = self.download_object(bucket, object).await?;
        let (mut stream_ids, mut end_offsets) = (BTreeSet::new(), BTreeMap::new());
        self.visit_runs(object, input.clone(), async |runs| {
            stream_ids.extend(runs.iter().map(|(run, _)| run.stream_id));
            Ok(())
        })
        .await?;
        for &later in later_objects {
            self.visit_runs(later, self.download_object(bucket, later).await?, async |runs| {
                let first_runs = runs.iter().filter(|(run, _)| stream_ids.remove(&run.stream_id));
                end_offsets.extend(first_runs.map(|(run, _)| (run.stream_id, run.range.start)));
                Ok(())
            })
            .await?;
        }
        self.run_rewriter(Merger::truncate_input(input, last_segment, end_offsets, WRITER_OPTIONS), object)
            .await
    }

    /// Commits all runs of `input`, with indexes from `first_run_index`. Returns the next index.
    ///
    /// An interrupted attempt may have used another object for these segments, so no run is skipped.
    /// Applying a run again changes nothing.
    async fn restore_runs(
        &self,
        bucket: &Bucket,
        object: ObjectDescriptor,
        input: StoredSegment,
        first_run_index: u64,
        restored_end: SegmentId,
    ) -> Result<u64> {
        let load = async || Ok(load_partitioning(&bucket.store, self.context.bucket.cluster_id).await?);
        let partitioning = *self.limits.partitioning.get_or_try_init(|| self.retry_request(load)).await?;
        let (group, mut next_run_index) = (self.led_group.group, first_run_index);
        self.visit_runs(object, input, async |mut runs| {
            if runs.iter().any(|(run, _)| run.name.get_group(partitioning) != group) {
                return Err(MaintenanceError::Metadata(format!(
                    "{} holds streams of another group, so group_count {} in {} is wrong; correct it, \
                     and restore again on empty nodes",
                    format_object_path(bucket.cluster_id, group, object.key),
                    partitioning.group_count,
                    build_catalog_path(bucket.cluster_id)
                )));
            }
            for (run, first_separator) in &mut runs {
                self.align_start(run, *first_separator, restored_end).await?;
            }
            let run_indexes = next_run_index..next_run_index + runs.len() as u64;
            let runs = run_indexes.clone().zip(runs).map(|(run_index, (run, _))| RestoredRun {
                segment_id: object.last_segment,
                run_index,
                run: self.restart_retention(run),
            });
            let commands = self.build_restore_commands(runs).await?;
            let mut proposals = commands.into_iter().map(|command| self.commit_command(command));
            // If the log is ahead of `first_run_index`, it would accept a later run without the earlier ones.
            if next_run_index == first_run_index {
                try_join_all(proposals.next()).await?;
            }
            next_run_index = run_indexes.end;
            try_join_all(proposals).await.map(drop)
        })
        .await?;
        Ok(next_run_index)
    }

    /// No object records a keep-alive or a pause of the service clock, so a stream's retention may have
    /// started at any time before the loss.
    fn restart_retention(&self, mut run: RunSummary) -> RunSummary {
        if let Ok(mut descriptor) = StreamDescriptor::decode(&run.descriptor)
            && descriptor.expiry == Expiry::Retention
        {
            descriptor.lifecycle.update_time.get_or_insert(descriptor.lifecycle.last_append_time.into());
            descriptor.lifecycle.last_append_time = self.host.get_time().get_latest();
            run.descriptor = descriptor.encode();
        }
        run
    }

    /// Passes the runs of `input`, which is the content of `object`, to `visit_batch` in order.
    async fn visit_runs(
        &self,
        object: ObjectDescriptor,
        input: StoredSegment,
        mut visit_batch: impl AsyncFnMut(Vec<(RunSummary, Option<StreamOffset>)>) -> Result<()>,
    ) -> Result<()> {
        let mut scanner = RunScanner::new(input);
        loop {
            let result;
            let scan_runs = || (scanner.scan_runs(RUNS_PER_BATCH), scanner);
            (result, scanner) = self.context.executor.run(Priority::Background, scan_runs).await;
            let runs = result.map_err(|cause| MaintenanceError::Corrupt { key: object.key, cause })?;
            if runs.is_empty() {
                return Ok(());
            }
            visit_batch(runs).await?;
        }
    }
}
