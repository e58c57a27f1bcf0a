//! Deletes the objects in the replicated delete queue.
//!
//! A committed entry has made each of them unreferenceable forever, and no key is reused. A DELETE may
//! therefore be repeated, or arrive at any later time. The grace period only saves readers a new plan.
//!
//! While the bucket lacks an object of the manifest, any other object can be the only copy of its bytes: its
//! inputs, or the output of a merge by another copy of the cluster. The group then deletes no orphan, and no
//! queued object that shares a segment with a missing one.

use object_store::path::Path;
use tailwater_streams::{Command, list_objects, list_queued_deletions};
use tailwater_types::{ObjectKey, SegmentId};

use super::references::GapCursor;
use super::restore_plan::get_segments;
use super::{GroupTask, MaintenanceError, Result};
use crate::bucket::MAX_KEYS_PER_REQUEST;
use crate::{TieringHost, WriteAccess, format_object_path};

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// `next_index` follows the completed entries, which the last checkpoint may still have.
    pub(super) async fn delete_queued_objects(
        &self,
        next_index: &mut u64,
        gap_cursor: &mut GapCursor,
    ) -> Result<()> {
        self.report_result("reference list", self.publish_first_list_of_epoch(gap_cursor).await);
        self.require_delete_access()?;
        let grace = self.get_config().limit_wait(self.get_config().gc_grace);
        loop {
            let queue = self.get_header().delete_queue;
            let minimum_index = queue.start.max(*next_index);
            if minimum_index >= queue.end {
                // The last list may be one of release 0.1, or a restore may have left gaps.
                return self.publish_gaps(gap_cursor).await;
            }
            let (first_index, entries) = self
                .read_view(move |view, header| {
                    let first_index = header.delete_queue.start.max(minimum_index);
                    Ok((first_index, list_queued_deletions(view, first_index, MAX_KEYS_PER_REQUEST)?))
                })
                .await?;
            // The distance, not the difference: a time from a clock that was far ahead must not block the queue.
            let now = self.host.get_time().earliest;
            let due_entries = entries.iter().take_while(|entry| now.abs_diff(entry.time) >= grace);
            let mut keys: Vec<_> = due_entries.map(|entry| entry.key).collect();
            if keys.is_empty() {
                return Ok(());
            }
            if self.verify_manifest().await.is_err() {
                keys.truncate(self.count_replaced_objects(&keys).await?);
            }
            self.is_deletion_blocked.set(keys.is_empty());
            if keys.is_empty() {
                return Err(MaintenanceError::DeletionSuspended);
            }
            self.publish_gaps(gap_cursor).await?;
            keys.truncate(self.delete_leading_paths(&self.format_paths(&keys)).await?);
            let deleted_count = keys.len() as u64;
            self.commit_command(Command::CompleteDeletions { first_index, keys }).await?;
            self.context.metrics.deleted_objects.add(deleted_count);
            *next_index = first_index + deleted_count;
        }
    }

    /// Counts the leading `keys` whose segments are in no missing object of the manifest.
    async fn count_replaced_objects(&self, keys: &[ObjectKey]) -> Result<usize> {
        for (index, &key) in keys.iter().enumerate() {
            match self.retry_request(async || self.has_replacements(key).await).await {
                Ok(true) => {}
                Ok(false) => return Ok(index),
                Err(MaintenanceError::Request(error)) if error.is_not_found() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(keys.len())
    }

    async fn has_replacements(&self, key: ObjectKey) -> Result<bool> {
        let (group, bucket) = (self.led_group.group, &self.context.bucket);
        let byte_count = bucket.get_size(&format_object_path(bucket.cluster_id, group, key)).await?;
        let Some(queued) = self.read_descriptor(bucket, key, byte_count).await? else { return Ok(false) };
        let mut next_segment = queued.first_segment;
        while next_segment <= queued.last_segment {
            let mut objects = self.read_view(move |view, _| Ok(list_objects(view, next_segment, 1)?)).await?;
            let Some(object) = objects.pop().filter(|object| object.first_segment <= queued.last_segment)
            else {
                break;
            };
            if !self.context.has_object(group, object).await? {
                return Ok(false);
            }
            next_segment = get_segments(&object).end;
        }
        Ok(true)
    }

    /// Fails unless the bucket has every object of the checkpoint's manifest.
    pub(super) async fn verify_manifest(&self) -> Result<()> {
        let group = self.led_group.group;
        let manifest = self.read_view(|view, _| Ok(list_objects(view, SegmentId(0), usize::MAX)?)).await?;
        let missing_object = self
            .retry_request(async || Ok(self.context.find_missing_object(group, &manifest).await?))
            .await?;
        missing_object.map_or(Ok(()), |object| {
            self.context.missing_objects.add_candidate(group, object);
            Err(MaintenanceError::DeletionSuspended)
        })
    }

    pub(super) fn format_paths(&self, keys: &[ObjectKey]) -> Vec<Path> {
        keys.iter()
            .map(|&key| format_object_path(self.context.bucket.cluster_id, self.led_group.group, key))
            .collect()
    }

    /// Returns how many leading `paths` were deleted, which is at least one unless `paths` is empty.
    pub(super) async fn delete_leading_paths(&self, paths: &[Path]) -> Result<usize> {
        if paths.is_empty() {
            return Ok(0);
        }
        self.retry_request(async || {
            self.verify_access(WriteAccess::Delete).await?;
            Ok(self.context.bucket.delete_leading_paths(paths).await?)
        })
        .await
    }

    pub(super) async fn delete_paths(&self, mut paths: &[Path]) -> Result<()> {
        while !paths.is_empty() {
            paths = &paths[self.delete_leading_paths(paths).await?..];
        }
        Ok(())
    }
}
