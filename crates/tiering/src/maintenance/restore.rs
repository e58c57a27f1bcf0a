//! Restores one group from the prefix of a lost cluster.
//!
//! Each object is verified, indexed through the log, and copied into this cluster's prefix. The source
//! is only read, so a restore can be abandoned or repeated, and two clusters never share an object.

use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use tailwater_segment::{EncodedSegment, Footer, RunScanner, SegmentIdentity, StoredSegment};
use tailwater_streams::{Command, RestoreProgress, RestoredRun};
use tailwater_types::{ObjectDescriptor, ObjectKey, Priority, RestoreSource};
use tokio::time::sleep;

use super::restore_plan::{
    choose_objects, has_gap, remove_discarded_objects, remove_objects_after_missing_upload,
};
use super::{CHECKPOINT_POLL_INTERVAL, GroupTask, MaintenanceError, Result};
use crate::bucket::{Bucket, get_transfer_timeout};
use crate::{TieringHost, WriteAccess};

const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_FOOTER_READS: usize = 16;
/// One GET of this many bytes has the footer of an object of up to about 100 MB.
const FOOTER_READ_BYTES: u64 = 64 << 10;
const RUNS_PER_BATCH: usize = 256;

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Returns once the group's restore is complete.
    pub(super) async fn run_restore(&self, source: RestoreSource) {
        let bucket = Bucket::new(self.context.bucket.store.clone(), source.cluster_id, 0);
        while self.get_header().restore.used_epoch_count.is_none() {
            if self.host.get_write_access() < WriteAccess::Upload {
                sleep(CHECKPOINT_POLL_INTERVAL).await;
                continue;
            }
            match self.restore_group(&bucket, source).await {
                Ok(()) => return,
                error => self.report_result("restore", error),
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Continues from the checkpoint. If the log is ahead of it, the first entry is rejected.
    async fn restore_group(&self, bucket: &Bucket, source: RestoreSource) -> Result<()> {
        let objects = self.list_source_objects(bucket, source).await?;
        let RestoreProgress { next_segment, mut next_run_index, .. } = self.get_header().restore;
        for &object in objects.iter().filter(|object| object.first_segment >= next_segment) {
            self.restore_object(bucket, object, std::mem::take(&mut next_run_index)).await?;
        }
        if let Some(last) = objects.last().filter(|_| has_gap(&objects)) {
            // A restore of this cluster must not take the inherited gaps for unfinished uploads.
            self.wait_for_header(|header| header.restore.next_segment > last.last_segment).await;
            self.publish_references().await?;
        }
        self.commit_command(Command::FinishRestore { used_epoch_count: source.count_used_epochs() }).await
    }

    async fn list_source_objects(
        &self,
        bucket: &Bucket,
        source: RestoreSource,
    ) -> Result<Vec<ObjectDescriptor>> {
        let _permit = self.limits.rewrites.acquire_slot().await;
        let mut entries = Vec::new();
        for epoch in 0..=source.last_epoch {
            let mut offset = None;
            loop {
                let list_page =
                    async || Ok(bucket.list_objects(self.led_group.group, epoch, offset.as_ref()).await?);
                let page = self.retry_request(list_page).await?;
                entries.extend(page.objects);
                offset = page.next_offset;
                if offset.is_none() {
                    break;
                }
            }
        }
        let references = self.load_references(bucket).await?;
        entries.retain(|&(key, _)| !references.is_orphan(key));
        // An operator replaces a corrupt object with an empty one, to restore the objects after it.
        let skipped_count = entries.extract_if(.., |(_, byte_count)| *byte_count == 0).count();
        let reads = stream::iter(entries).map(|(key, byte_count)| {
            self.retry_request(async move || self.read_descriptor(bucket, key, byte_count).await)
        });
        let mut objects = reads.buffer_unordered(MAX_CONCURRENT_FOOTER_READS).try_collect().await?;
        let mut committed_end = references.first_uncommitted_segment;
        if source.last_epoch > 0 {
            let starts = self.host.load_epoch_starts(source.cluster_id, self.led_group.group).await;
            let starts = starts.map_err(MaintenanceError::Metadata)?;
            remove_discarded_objects(&mut objects, &starts);
            committed_end = starts.iter().map(|start| start.first_segment).fold(committed_end, Ord::max);
        }
        let mut objects = choose_objects(objects);
        if skipped_count == 0
            && let Some(segment) = remove_objects_after_missing_upload(&mut objects, committed_end)
        {
            let group = self.led_group.group;
            tracing::warn!(%group, %segment, "a segment is in no object; restoring only the earlier ones");
        }
        Ok(objects)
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
        let _reservation = self.limits.rewrite_memory.reserve_bytes(byte_count as usize).await;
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
