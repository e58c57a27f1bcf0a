//! Replaces a missing object that cannot be uploaded under its key with a new one, from its local segments or from
//! the inputs of its merge. Those stay in the delete queue while it is missing.

use futures::stream::{self, StreamExt, TryStreamExt};
use tailwater_segment::{EncodedSegment, Merger, RewriteOutput, SegmentIdentity};
use tailwater_streams::{ErasurePhase, ErasureProgress, find_object, list_queued_deletions};
use tailwater_types::{ObjectDescriptor, ObjectKey, Priority, SegmentId};

use super::merge::WRITER_OPTIONS;
use super::rewrite::{ManifestEditor, PreparedRewrite};
use super::{GroupTask, MaintenanceError, Result};
use crate::flush::rebuild_object;
use crate::transfer::{UploadClass, describe_object};
use crate::{TieringHost, WriteAccess, format_object_path};

const MAX_CONCURRENT_READS: usize = 8;

/// Returns the first segment from which erasure has removed nothing, or will remove it again.
fn get_first_unerased_segment(erasure: &ErasureProgress) -> SegmentId {
    match erasure.phase {
        ErasurePhase::Content => erasure.next_segment.max(erasure.segments.start),
        ErasurePhase::Deletion { .. } | ErasurePhase::Markers => erasure.segments.end,
    }
}

impl<Host: TieringHost> ManifestEditor<'_, Host> {
    /// Skips and extends `irreplaceable_keys`, which no merge reproduces, and whose segments are not all local or may
    /// have erased bytes.
    pub async fn replace_missing_objects(&mut self, irreplaceable_keys: &mut Vec<ObjectKey>) -> Result<()> {
        let (task, group) = (self.task, self.task.led_group.group);
        let mut objects = task.context.missing_objects.list_unrepairable_objects(group);
        objects.retain(|object| !irreplaceable_keys.contains(&object.key));
        let mut queued_objects = None;
        for object in objects {
            task.require_access(WriteAccess::Upload)?;
            // The object may be in the peers' bucket, or its absence may show that these disks are outdated.
            if !task.host.has_shared_bucket() || task.host.suspects_other_copy() {
                break;
            }
            self.load_header().await;
            let current =
                self.read_manifest(move |view| Ok(find_object(view, object.first_segment)?)).await?;
            if current != Some(object) {
                continue;
            }
            // The rebuilt object is in no memory budget, so the node holds one at a time.
            let _turn = task.limits.merge_turns.acquire_slot().await;
            let context = task.context.clone();
            let rebuild = move || rebuild_object(&context, group, object);
            let Ok(rebuilt) = task.context.executor.run(Priority::Background, rebuild).await else {
                task.context.metrics.local_read_failures.add(1);
                continue;
            };
            let mut rebuilt = rebuilt.filter(|(identity, segment)| {
                object.first_segment >= get_first_unerased_segment(&self.erasure)
                    || describe_object(object.key, *identity, segment) == object
            });
            if rebuilt.is_none() && object.first_segment < object.last_segment {
                let queued_objects = match &mut queued_objects {
                    Some(queued_objects) => queued_objects,
                    empty => empty.insert(task.read_queued_objects().await),
                };
                let Ok(queued_objects) = queued_objects else { continue };
                match task.repeat_merge(object, queued_objects).await {
                    Ok(merged) => rebuilt = merged,
                    Err(error) => {
                        task.report_result("repair", Err(error));
                        continue;
                    }
                }
            }
            let Some((identity, segment)) = rebuilt else {
                irreplaceable_keys.push(object.key);
                continue;
            };
            let rewrite = PreparedRewrite::Changed(Some(
                task.upload_object(identity, &segment, UploadClass::Unpaced).await?,
            ));
            self.commit_rewrite(&[object], rewrite, self.erasure.clone()).await?;
            tracing::info!(%group, ?object.key, "replaced a missing object");
        }
        queued_objects.transpose().map(drop)
    }
}

/// Returns `None` for the result of reading an object that is missing or corrupt.
fn skip_lost_object<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(MaintenanceError::Request(error)) if error.is_not_found() => Ok(None),
        Err(MaintenanceError::Corrupt { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the last consecutive `queued_objects` that span the segments of `object`.
fn find_merge_inputs(
    object: ObjectDescriptor,
    queued_objects: &[ObjectDescriptor],
) -> Option<&[ObjectDescriptor]> {
    let start = queued_objects.iter().rposition(|queued| queued.first_segment == object.first_segment)?;
    let inputs =
        queued_objects[start..].chunk_by(|left, right| left.last_segment < right.first_segment).next()?;
    Some(&inputs[..=inputs.iter().position(|input| input.last_segment == object.last_segment)?])
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Returns the readable segment objects of the delete queue, in its order.
    async fn read_queued_objects(&self) -> Result<Vec<ObjectDescriptor>> {
        let (group, bucket) = (self.led_group.group, &self.context.bucket);
        let entries = self
            .read_view(|view, header| Ok(list_queued_deletions(view, header.delete_queue.start, usize::MAX)?))
            .await?;
        let reads = stream::iter(entries).map(|entry| {
            self.retry_request(async move || {
                let byte_count =
                    bucket.get_size(&format_object_path(bucket.cluster_id, group, entry.key)).await?;
                self.read_descriptor(bucket, entry.key, byte_count).await
            })
        });
        let results = reads.buffered(MAX_CONCURRENT_READS).map(skip_lost_object);
        results.try_filter_map(async |object| Ok(object.flatten())).try_collect().await
    }

    /// Merges the inputs of `object` again. Returns `None` unless that gives its exact bytes, because the inputs of an
    /// erasure still have the erased ones.
    async fn repeat_merge(
        &self,
        object: ObjectDescriptor,
        queued_objects: &[ObjectDescriptor],
    ) -> Result<Option<(SegmentIdentity, EncodedSegment)>> {
        let Some(inputs) = find_merge_inputs(object, queued_objects) else { return Ok(None) };
        let merge = async {
            let downloads =
                stream::iter(inputs).map(|&input| self.download_object(&self.context.bucket, input));
            let segments = downloads.buffered(MAX_CONCURRENT_READS).try_collect().await?;
            self.run_rewriter(Merger::new(segments, WRITER_OPTIONS), inputs[0]).await
        };
        let Some(RewriteOutput::Segment(segment)) = skip_lost_object(merge.await)? else { return Ok(None) };
        let ObjectDescriptor { first_segment, last_segment, .. } = object;
        let identity = SegmentIdentity { group: self.led_group.group, first_segment, last_segment };
        Ok((describe_object(object.key, identity, &segment) == object).then_some((identity, segment)))
    }
}
