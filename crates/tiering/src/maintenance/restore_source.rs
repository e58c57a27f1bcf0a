//! Reads what a lost cluster's prefix holds for one group, and reports whatever a restore cannot account for.

use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tailwater_segment::{Footer, SegmentIdentity};
use tailwater_types::{ClusterId, GroupId, ObjectDescriptor, ObjectKey, RestoreSource, SegmentId};

use super::references::ReferenceList;
use super::restore_plan::{RestorePlan, is_discarded};
use super::{GroupEpochs, GroupTask, MaintenanceError, Result};
use crate::bucket::{Bucket, RequestError, get_transfer_timeout, send_request};
use crate::catalog::load_source_branch;
use crate::history::{Attribution, Origin, load_branch};
use crate::{TieringHost, format_object_path};

/// The start of the restore error that [`accept_restore_loss`] resolves.
pub const MISSING_SEGMENTS_MESSAGE: &str = "missing objects for the segments";
const MAX_CONCURRENT_FOOTER_READS: usize = 16;
/// One GET of this many bytes has the footer of an object of up to about 100 MB.
const FOOTER_READ_BYTES: u64 = 64 << 10;
const MAX_REPORTED_RANGE_COUNT: usize = 8;

fn build_accepted_loss_path(cluster_id: ClusterId) -> Path {
    Path::from(format!("{cluster_id}/accepted-loss"))
}

/// Lets the groups of `cluster_id` finish their restore without the segments that are missing from its source.
pub async fn accept_restore_loss(store: &dyn ObjectStore, cluster_id: ClusterId) -> Result<(), RequestError> {
    let path = build_accepted_loss_path(cluster_id);
    send_request(get_transfer_timeout(0), store.put(&path, Vec::new().into())).await.map(drop)
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Plans the objects from `next_segment` on. Fails if data may be missing without the operator's consent.
    pub(super) async fn plan_restore(
        &self,
        bucket: &Bucket,
        source: RestoreSource,
        next_segment: SegmentId,
        is_retry: bool,
    ) -> Result<RestorePlan> {
        let (group, _permit) = (self.led_group.group, self.limits.rewrites.acquire_slot().await);
        let RestoreSource { cluster_id, last_epoch, .. } = source;
        let mut attribution = self.load_attribution(bucket).await?;
        let mut entries = Vec::new();
        for epoch in 0..=last_epoch {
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
        entries.retain(|&(key, _)| attribution.get_key_origin(key) != Origin::Foreign);
        let epochs =
            if last_epoch > 0 { self.load_epochs(cluster_id).await? } else { GroupEpochs::default() };
        let progress = attribution.get_progress(group);
        let kept_epochs =
            epochs.list_kept_epochs(&entries.iter().map(|(key, _)| key.epoch).collect(), progress);
        let is_kept =
            |key: ObjectKey| kept_epochs.contains(&key.epoch) || Some(&key.epoch) > kept_epochs.last();
        let references = self.load_references(bucket, Some(attribution), is_kept).await?;
        // A history that a recovery has discarded may have erased objects that the kept one refers to.
        let last_upload_epoch = entries.iter().map(|(key, _)| key.epoch).max().unwrap_or(0);
        let is_discarded_list = |list: &ReferenceList| {
            epochs.starts.iter().any(|start| {
                kept_epochs.contains(&start.epoch)
                    && (list.epoch + 1..=last_upload_epoch.max(epochs.last_copy_epoch)).contains(&start.epoch)
                    && start.first_segment < list.first_uncommitted_segment
            })
        };
        let mut orphans = references.clone();
        while is_discarded_list(&orphans) {
            let end_key = orphans.key;
            orphans =
                self.load_references(bucket, Some(attribution), |key| key < end_key && is_kept(key)).await?;
        }
        let (mut entries, mut unused_entries): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|&(key, _)| {
                is_kept(key)
                    && (!orphans.is_orphan(key) || attribution.is_from_later_branch(key, orphans.key))
            });
        // An operator replaces a corrupt object with an empty one, to restore the objects after it.
        let empty_key = entries.iter().find(|(_, byte_count)| *byte_count == 0).map(|&(key, _)| key);
        entries.retain(|(_, byte_count)| *byte_count > 0);
        let objects = self.read_descriptors(bucket, entries).await?;
        let (starts, uncertain_epoch) = epochs.resolve_starts(&kept_epochs, &objects, progress);
        // A history that a recovery from copies has discarded may be a drill's, so it never replaces the kept one.
        let mut kept_objects = objects.clone();
        for start in starts.iter().filter(|start| start.epoch <= epochs.last_copy_epoch) {
            kept_objects.retain(|object| !is_discarded(object, start));
        }
        let mut plan =
            RestorePlan::compute(group, kept_objects, &references, attribution, &starts, next_segment);

        let mut cause = if let Some(epoch) = uncertain_epoch {
            format!(
                "{MISSING_SEGMENTS_MESSAGE} before epoch {epoch}: {cluster_id}/recoveries/ does not show which \
                 earlier objects that epoch continues, and --accept-loss assumes those of the latest epoch"
            )
        } else if let Some(key) = empty_key {
            format!(
                "{MISSING_SEGMENTS_MESSAGE} in {}, which is empty",
                format_object_path(cluster_id, group, key)
            )
        } else if let Some(key) = plan.ambiguous_key {
            format!(
                "{MISSING_SEGMENTS_MESSAGE} in {}, which may lack bytes whose removal `cluster recover` discarded; an \
                 earlier epoch or branch has other objects for them",
                format_object_path(cluster_id, group, key)
            )
        } else if plan.missing_segments.is_empty() && plan.unattributed_keys.is_empty() {
            return Ok(plan);
        } else {
            describe_missing_objects(cluster_id, group, &plan, attribution)
        };
        if !plan.missing_segments.is_empty() {
            let find_shared_end = |key: ObjectKey| epochs.find_shared_end(key.epoch, &starts);
            unused_entries.retain(|&(key, byte_count)| byte_count > 0 && find_shared_end(key).is_some());
            let candidates = (objects
                .into_iter()
                .chain(self.read_descriptors(bucket, unused_entries).await?))
            .filter(|object| object.first_segment >= next_segment)
            .filter(|object| matches!(attribution.get_object_origin(group, object), Origin::Own { .. }))
            .filter_map(|object| Some((object, find_shared_end(object.key)?)));
            plan.add_substitutes(candidates.collect());
        }
        if let Some(&key) = plan.substitutes.keys().next() {
            cause += &format!(
                "; --accept-loss takes bytes for them from {}, which can also bring back changes that `cluster \
                 recover` discarded",
                format_object_path(cluster_id, group, key)
            );
        }
        self.require_accepted_loss(cause).await?;
        plan.remove_objects_after_missing_upload();
        Ok(plan)
    }

    async fn require_accepted_loss(&self, cause: String) -> Result<()> {
        let (group, own_bucket) = (self.led_group.group, &self.context.bucket);
        match own_bucket.get_size(&build_accepted_loss_path(own_bucket.cluster_id)).await {
            Ok(_) => {
                tracing::warn!(%group, cause, "restoring without the missing segments");
                Ok(())
            }
            Err(error) if error.is_not_found() => Err(MaintenanceError::Metadata(cause)),
            Err(error) => Err(error.into()),
        }
    }

    pub(super) async fn load_epochs(&self, cluster_id: ClusterId) -> Result<GroupEpochs> {
        let group = self.led_group.group;
        self.retry_request(async || {
            self.host.load_group_epochs(cluster_id, group).await.map_err(MaintenanceError::Metadata)
        })
        .await
    }

    async fn read_descriptors(
        &self,
        bucket: &Bucket,
        entries: Vec<(ObjectKey, u64)>,
    ) -> Result<Vec<ObjectDescriptor>> {
        let reads = stream::iter(entries).map(|(key, byte_count)| {
            self.retry_request(async move || self.read_descriptor(bucket, key, byte_count).await)
        });
        reads
            .buffer_unordered(MAX_CONCURRENT_FOOTER_READS)
            .try_filter_map(async |object| Ok(object))
            .try_collect()
            .await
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

    /// Builds an object's manifest entry from its footer. Returns `None` for a table of the row archive: the segments
    /// have everything that a restore needs.
    pub(super) async fn read_descriptor(
        &self,
        bucket: &Bucket,
        key: ObjectKey,
        byte_count: u64,
    ) -> Result<Option<ObjectDescriptor>> {
        let group = self.led_group.group;
        let read_suffix = |length: u64| {
            let range = byte_count.saturating_sub(length)..byte_count;
            bucket.get_range(group, key, range.clone(), get_transfer_timeout(range.end - range.start))
        };
        let build_error = |cause| MaintenanceError::Corrupt { key, cause };
        let mut suffix = read_suffix(FOOTER_READ_BYTES).await?;
        if tailwater_archive::has_table_trailer(&suffix) {
            return Ok(None);
        }
        let footer_byte_count = Footer::decode_byte_count(&suffix).map_err(build_error)?;
        if footer_byte_count > suffix.len() {
            suffix = read_suffix(footer_byte_count as u64).await?;
        }
        let footer = Footer::decode(&suffix).map_err(build_error)?;
        let SegmentIdentity { first_segment, last_segment, .. } = footer.get_identity();
        let (footer_byte_count, footer_checksum) = (footer_byte_count as u32, footer.get_checksum());
        Ok(Some(ObjectDescriptor {
            key,
            first_segment,
            last_segment,
            byte_count,
            footer_byte_count,
            footer_checksum,
        }))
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
