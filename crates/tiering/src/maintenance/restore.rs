//! Restores one group from the prefix of a lost cluster.
//!
//! Each object is verified, indexed through the log, and copied into this cluster's prefix. The source
//! is only read, so a restore can be abandoned or repeated, and two clusters never share an object.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tailwater_segment::{EncodedSegment, Footer, RunScanner, SegmentIdentity, StoredSegment};
use tailwater_streams::{Command, RestoreProgress, RestoredRun};
use tailwater_types::{ClusterId, GroupId, ObjectDescriptor, ObjectKey, Priority, RestoreSource, SegmentId};
use tokio::time::{Instant, sleep};

use super::restore_plan::{RestorePlan, get_segments, subtract_ranges};
use super::{CHECKPOINT_POLL_INTERVAL, GroupTask, MaintenanceError, Result};
use crate::bucket::{Bucket, RequestError, get_transfer_timeout, send_request};
use crate::catalog::load_source_branch;
use crate::history::{Attribution, Origin, load_branch};
use crate::{TieringContext, TieringHost, WriteAccess, format_object_path};

/// The start of the restore error that [`accept_restore_loss`] resolves.
pub const MISSING_SEGMENTS_MESSAGE: &str = "missing objects for the segments";
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_FOOTER_READS: usize = 16;
/// One GET of this many bytes has the footer of an object of up to about 100 MB.
const FOOTER_READ_BYTES: u64 = 64 << 10;
const RUNS_PER_BATCH: usize = 256;
/// An error is reported after this many attempts in a row, so that one wrong listing or response fails nothing.
const MIN_REPORTED_FAILURE_COUNT: u32 = 3;
/// A blocked group reads all its footers in each attempt, so it pauses this many times as long as that took.
const BLOCKED_PAUSE_FACTOR: u32 = 4;
const MAX_REPORTED_RANGE_COUNT: usize = 8;

fn build_accepted_loss_path(cluster_id: ClusterId) -> Path {
    Path::from(format!("{cluster_id}/accepted-loss"))
}

/// Lets the groups of `cluster_id` finish their restore without the segments that are missing from its source.
pub async fn accept_restore_loss(store: &dyn ObjectStore, cluster_id: ClusterId) -> Result<(), RequestError> {
    let path = build_accepted_loss_path(cluster_id);
    send_request(get_transfer_timeout(0), store.put(&path, Vec::new().into())).await.map(drop)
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

    /// Continues from the checkpoint. If the log is ahead of it, the first entry is rejected.
    async fn restore_group(&self, bucket: &Bucket, source: RestoreSource, is_retry: bool) -> Result<()> {
        let RestoreProgress { next_segment, mut next_run_index, .. } = self.get_header().restore;
        let objects = self.plan_restore(bucket, source, next_segment, is_retry).await?;
        for &object in &objects {
            self.restore_object(bucket, object, std::mem::take(&mut next_run_index)).await?;
            self.context.restore_errors.lock().remove(&self.led_group.group);
        }
        let end = objects.last().map_or(next_segment, |last| get_segments(last).end);
        if !subtract_ranges(SegmentId(0)..end, objects.iter().map(get_segments)).is_empty()
            && self.require_delete_access().is_ok()
        {
            // A restore of this cluster must not take the inherited gaps for missing objects.
            self.wait_for_header(|header| header.restore.next_segment >= end).await;
            self.publish_references().await?;
        }
        self.commit_command(Command::FinishRestore { used_epoch_count: source.count_used_epochs() }).await
    }

    /// Returns the objects from `next_segment` on. Fails if a segment is missing without the operator's consent.
    async fn plan_restore(
        &self,
        bucket: &Bucket,
        source: RestoreSource,
        next_segment: SegmentId,
        is_retry: bool,
    ) -> Result<Vec<ObjectDescriptor>> {
        let (group, _permit) = (self.led_group.group, self.limits.rewrites.acquire_slot().await);
        let mut attribution = self.load_attribution(bucket).await?;
        let mut entries = Vec::new();
        for epoch in 0..=source.last_epoch {
            entries
                .extend(self.retry_request(async || Ok(bucket.list_all_objects(group, epoch).await?)).await?);
        }
        let reloaded_attribution;
        if is_retry {
            // A record may have been missing.
            reloaded_attribution =
                self.retry_request(async || Ok(attribution.reload_records(bucket).await?)).await?;
            attribution = &reloaded_attribution;
        }
        let references = self.load_references(bucket, Some(attribution)).await?;
        entries.retain(|&(key, _)| {
            attribution.get_key_origin(key) != Origin::Foreign
                && (!references.is_orphan(key) || attribution.is_from_later_branch(key, references.key))
        });
        // An operator replaces a corrupt object with an empty one, to restore the objects after it.
        let skipped_count = entries.extract_if(.., |(_, byte_count)| *byte_count == 0).count();
        let reads = stream::iter(entries).map(|(key, byte_count)| {
            self.retry_request(async move || self.read_descriptor(bucket, key, byte_count).await)
        });
        let objects = reads.buffer_unordered(MAX_CONCURRENT_FOOTER_READS).try_collect().await?;
        let load_starts = async || {
            self.host.load_epoch_starts(source.cluster_id, group).await.map_err(MaintenanceError::Metadata)
        };
        let starts = if source.last_epoch > 0 { self.retry_request(load_starts).await? } else { Vec::new() };
        let mut plan = RestorePlan::compute(group, objects, &references, attribution, &starts, next_segment);
        if plan.missing_segments.len() > skipped_count || !plan.unattributed_keys.is_empty() {
            match self
                .context
                .bucket
                .get_size(&build_accepted_loss_path(self.context.bucket.cluster_id))
                .await
            {
                Ok(_) => {
                    tracing::warn!(%group, ?plan.missing_segments, ?plan.unattributed_keys, "restoring without the missing segments")
                }
                Err(error) if error.is_not_found() => {
                    return Err(MaintenanceError::Metadata(describe_missing_objects(
                        source.cluster_id,
                        group,
                        &plan,
                        attribution,
                    )));
                }
                Err(error) => return Err(error.into()),
            }
            plan.remove_objects_after_missing_upload();
        }
        Ok(plan.objects)
    }

    async fn load_attribution(&self, bucket: &Bucket) -> Result<&Attribution> {
        let load_attribution = async || {
            let Some(branch_id) = load_source_branch(&bucket.store, self.context.bucket.cluster_id).await?
            else {
                return Ok(Attribution::load(bucket, None).await?);
            };
            let branch = load_branch(bucket, branch_id).await?;
            Ok(Attribution::load(bucket, Some(Arc::new(branch))).await?)
        };
        self.limits.source_attribution.get_or_try_init(|| self.retry_request(load_attribution)).await
    }

    /// Builds an object's manifest entry from its footer.
    async fn read_descriptor(
        &self,
        bucket: &Bucket,
        key: ObjectKey,
        byte_count: u64,
    ) -> Result<ObjectDescriptor> {
        let group = self.led_group.group;
        let read_suffix = |length: u64| {
            let range = byte_count.saturating_sub(length)..byte_count;
            bucket.get_range(group, key, range.clone(), get_transfer_timeout(range.end - range.start))
        };
        let build_error = |cause| MaintenanceError::Corrupt { key, cause };
        let mut suffix = read_suffix(FOOTER_READ_BYTES).await?;
        let footer_byte_count = Footer::decode_byte_count(&suffix).map_err(build_error)?;
        if footer_byte_count > suffix.len() {
            suffix = read_suffix(footer_byte_count as u64).await?;
        }
        let footer = Footer::decode(&suffix).map_err(build_error)?;
        let SegmentIdentity { first_segment, last_segment, .. } = footer.get_identity();
        let (footer_byte_count, footer_checksum) = (footer_byte_count as u32, footer.get_checksum());
        Ok(ObjectDescriptor {
            key,
            first_segment,
            last_segment,
            byte_count,
            footer_byte_count,
            footer_checksum,
        })
    }

    async fn restore_object(
        &self,
        bucket: &Bucket,
        object: ObjectDescriptor,
        first_run_index: u64,
    ) -> Result<()> {
        let ObjectDescriptor {
            first_segment,
            last_segment,
            byte_count,
            footer_byte_count,
            footer_checksum,
            ..
        } = object;
        let _permit = self.limits.rewrites.acquire_slot().await;
        let _reservation = self.limits.rewrite_memory.reserve_input(byte_count as usize).await;
        let input = self.download_object(bucket, object).await?;
        let identity = SegmentIdentity { group: self.led_group.group, first_segment, last_segment };
        let segment = EncodedSegment {
            bytes: input.get_bytes().clone(),
            byte_count,
            footer_byte_count,
            footer_checksum,
        };
        let upload = self.upload_object(identity, &segment);
        let (uploaded, run_count) =
            futures::try_join!(upload, self.restore_runs(object, input, first_run_index))?;
        self.commit_command(Command::RestoreObject { object: uploaded.descriptor, run_count }).await?;
        self.context.metrics.restored_bytes.add(byte_count);
        Ok(())
    }

    /// Commits the runs of `input` from `first_run_index`. Returns the number of all its runs.
    async fn restore_runs(
        &self,
        object: ObjectDescriptor,
        input: StoredSegment,
        first_run_index: u64,
    ) -> Result<u64> {
        let (mut scanner, mut run_count) = (RunScanner::new(input), 0);
        loop {
            let result;
            let scan_runs = || (scanner.scan_runs(RUNS_PER_BATCH), scanner);
            (result, scanner) = self.context.executor.run(Priority::Background, scan_runs).await;
            let runs = result.map_err(|cause| MaintenanceError::Corrupt { key: object.key, cause })?;
            if runs.is_empty() {
                return Ok(run_count);
            }
            let indexed_runs = (run_count..).zip(runs).inspect(|_| run_count += 1);
            let proposals = indexed_runs.filter(|(run_index, _)| *run_index >= first_run_index).map(
                |(run_index, run)| {
                    let run = RestoredRun { segment_id: object.last_segment, run_index, run };
                    self.commit_command(Command::RestoreRun(Box::new(run)))
                },
            );
            try_join_all(proposals).await?;
        }
    }
}

fn describe_missing_objects(
    cluster_id: ClusterId,
    group: GroupId,
    plan: &RestorePlan,
    attribution: &Attribution,
) -> String {
    if let Some(&key) = plan.unattributed_keys.first() {
        return format!(
            "{MISSING_SEGMENTS_MESSAGE} in {}, which another copy of the cluster may have written; if the restored \
             copy did, create the empty object {}",
            format_object_path(cluster_id, group, key),
            attribution.build_missing_record_path(key)
        );
    }
    let descriptions = plan.missing_segments.iter().take(MAX_REPORTED_RANGE_COUNT).map(|missing| {
        let position = match plan.objects.iter().rfind(|object| object.last_segment < missing.start) {
            Some(previous) => format!("after {}", format_object_path(cluster_id, group, previous.key)),
            None => format!("in {cluster_id}/*/{group}/"),
        };
        format!("{} to {} ({position})", missing.start, missing.end.0 - 1)
    });
    let suffix = if plan.missing_segments.len() > MAX_REPORTED_RANGE_COUNT { ", and more" } else { "" };
    format!("{MISSING_SEGMENTS_MESSAGE} {}{suffix}", descriptions.collect::<Vec<_>>().join(", "))
}
