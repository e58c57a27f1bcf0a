//! A group's *reference list*: a copy, in the bucket, of the state by which the sweep tells orphans.
//!
//! A PUT can land at any later time, and the sweep spares the objects of earlier epochs. So the bucket can
//! hold a deleted stream's bytes after its marker is gone. A restore ignores them, because the marker is
//! removed only after a list has declared them orphans. See journal/restore.md.
//!
//! The list also tells the gaps that erasure leaves from missing objects.

use std::ops::Range;
use std::sync::atomic::Ordering;

use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tailwater_replica_store::GroupView;
use tailwater_storage::FileFormat;
use tailwater_streams::{Command, GroupHeader, find_object, list_objects, list_referenced_keys};
use tailwater_types::{GroupId, ObjectKey, SegmentId, Term};
use tokio::time::sleep;

use super::restore_plan::{get_segments, subtract_ranges};
use super::{CHECKPOINT_POLL_INTERVAL, GroupTask, MaintenanceError, Result};
use crate::bucket::Bucket;
use crate::history::{Attribution, Origin};
use crate::{LedGroup, TieringHost, WriteAccess};

const FORMAT: FileFormat = FileFormat { magic: *b"TWRL", version: 2, corruption_message: "it is damaged" };
/// Has only the first three fields.
const FORMAT_1: FileFormat = FileFormat { version: 1, ..FORMAT };

/// All fields are from one checkpoint.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct ReferenceList {
    /// Erasure has dropped no object from this segment on, unless there is a later list.
    pub first_uncommitted_segment: SegmentId,
    fence: Option<ObjectKey>,
    /// The keys in the manifest and in the delete queue, in ascending order.
    referenced_keys: Vec<ObjectKey>,
    pub epoch: u32,
    /// The segments that may be in no object, unless there is a later list. In ascending order.
    pub gaps: Vec<Range<SegmentId>>,
    /// From the list's path.
    #[serde(skip)]
    pub key: ObjectKey,
}

impl ReferenceList {
    /// Returns whether no entry can refer to `key` any more.
    pub fn is_orphan(&self, key: ObjectKey) -> bool {
        Some(key) <= self.fence && self.referenced_keys.binary_search(&key).is_err()
    }

    fn decode(path: &Path, bytes: &[u8]) -> Result<Self, String> {
        let key = parse_key(path).ok_or("its name is not a key");
        let Ok((first_uncommitted_segment, fence, referenced_keys)) = FORMAT_1.decode(bytes) else {
            let list = FORMAT.decode(bytes)?;
            return Ok(Self { key: key?, ..list });
        };
        let gaps = vec![SegmentId(0)..first_uncommitted_segment];
        Ok(Self { first_uncommitted_segment, fence, referenced_keys, epoch: key?.epoch, gaps, key: key? })
    }
}

/// What a leader knows about the gaps in its group's last list.
#[derive(Default)]
pub(super) struct GapCursor {
    manifest_version: Option<u64>,
    published_gaps: Option<Vec<Range<SegmentId>>>,
    /// Whether the bucket is known to have a list of the group's epoch.
    has_list_of_epoch: bool,
    /// The other fields are outdated once the node's count differs.
    rollback_count: u32,
}

fn build_prefix(bucket: &Bucket, group: GroupId) -> Path {
    Path::from(format!("{}/references/{group}", bucket.cluster_id))
}

fn build_path(bucket: &Bucket, group: GroupId, key: ObjectKey) -> Path {
    build_prefix(bucket, group).join(format!("{:08x}-{:016x}-{:016x}", key.epoch, key.term.0, key.attempt))
}

fn parse_key(path: &Path) -> Option<ObjectKey> {
    let mut numbers = path.filename()?.split('-').map(|text| u64::from_str_radix(text, 16).ok());
    Some(ObjectKey {
        epoch: numbers.next()??.try_into().ok()?,
        term: Term(numbers.next()??),
        attempt: numbers.next()??,
    })
}

/// Removes the lists of other copies of the cluster, and those that a later branch has replaced.
fn remove_foreign_lists(paths: &mut Vec<Path>, attribution: &Attribution) {
    let keys: Vec<_> = paths.iter().filter_map(parse_key).collect();
    let is_foreign = |key| {
        attribution.get_key_origin(key) == Origin::Foreign
            || keys.iter().any(|&other_key| attribution.is_from_later_branch(other_key, key))
    };
    paths.retain(|path| !parse_key(path).is_some_and(is_foreign));
}

fn list_gaps(view: &GroupView, header: &GroupHeader) -> Result<Vec<Range<SegmentId>>> {
    let objects = list_objects(view, SegmentId(0), usize::MAX)?;
    Ok(subtract_ranges(SegmentId(0)..header.first_uncommitted_segment, objects.iter().map(get_segments)))
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Publishes a list in which every upload so far is either referenced or an orphan.
    pub(super) async fn publish_orphans(&self) -> Result<()> {
        self.fence_earlier_uploads().await?;
        self.publish_references(WriteAccess::Delete).await
    }

    /// Waits for a checkpoint whose fence is above every upload so far. It has all earlier entries too.
    pub(super) async fn fence_earlier_uploads(&self) -> Result<()> {
        let key = self.allocate_key();
        // The fence would make the commits of these uploads fail.
        while self.context.bucket.get_last_finished_attempt(self.led_group.group) < key.attempt {
            sleep(CHECKPOINT_POLL_INTERVAL).await;
        }
        self.commit_command(Command::RaiseFence { key }).await?;
        self.wait_for_header(|header| header.fence >= Some(key)).await;
        Ok(())
    }

    /// Publishes a list unless the last one has the checkpoint's gaps. Must precede the deletion of queued objects.
    pub(super) async fn publish_gaps(&self, cursor: &mut GapCursor) -> Result<()> {
        let rollback_count = self.context.rollback_count.load(Ordering::Relaxed);
        if cursor.rollback_count != rollback_count {
            *cursor = GapCursor { rollback_count, ..GapCursor::default() };
        }
        let manifest_version = Some(self.wait_for_inherited_manifest().await.manifest_version);
        let is_unused = self.context.replicas.open_view(self.led_group.group).get_header().is_none();
        if is_unused || cursor.manifest_version == manifest_version || self.get_header().restore.is_partial()
        {
            return Ok(());
        }
        let gaps = self.read_view(list_gaps).await?;
        let epoch = self.led_group.status.epoch;
        if cursor.published_gaps.is_none()
            && (!gaps.is_empty() || self.get_header().removed_bytes > 0 || epoch > 0)
        {
            match self.load_references(&self.context.bucket, None, |_| true).await {
                Err(MaintenanceError::Metadata(_)) => self.publish_references(WriteAccess::Delete).await?,
                // That list may be of the voters that a recovery has discarded.
                Ok(list) if list.key != ObjectKey::default() && list.epoch != epoch => {
                    self.publish_references(WriteAccess::Delete).await?
                }
                list => cursor.published_gaps = Some(list?.gaps),
            }
        }
        if cursor.published_gaps.as_ref().is_some_and(|published_gaps| *published_gaps != gaps) {
            self.publish_references(WriteAccess::Delete).await?;
        }
        *cursor = GapCursor { manifest_version, published_gaps: Some(gaps), ..*cursor };
        Ok(())
    }

    /// Publishes the first list of a recovered group, which tells a restore the kept objects from the discarded ones.
    /// This waits for the epoch's first upload, from which on a restore prefers the epoch. It needs no access for
    /// deletions, which a recovery from copies withholds until the operator accepts it.
    pub(super) async fn publish_first_list_of_epoch(&self, cursor: &mut GapCursor) -> Result<()> {
        let epoch = self.led_group.status.epoch;
        if epoch == 0 || cursor.has_list_of_epoch {
            return Ok(());
        }
        let find_last_object = |view: &GroupView, header: &GroupHeader| {
            Ok(find_object(view, SegmentId(header.first_uncommitted_segment.0.saturating_sub(1)))?)
        };
        if self.read_view(find_last_object).await?.is_none_or(|object| object.key.epoch < epoch) {
            return Ok(());
        }
        self.require_access(WriteAccess::Upload)?;
        let paths =
            self.retry_request(async || list_paths(&self.context.bucket, self.led_group.group).await).await?;
        if paths.last().and_then(parse_key).is_none_or(|key| key.epoch < epoch) {
            // Otherwise a discarded object may be the only copy of a missing one's bytes.
            if self.verify_manifest().await.is_err() {
                return Ok(());
            }
            self.fence_earlier_uploads().await?;
            self.publish_references(WriteAccess::Upload).await?;
        }
        cursor.has_list_of_epoch = true;
        Ok(())
    }

    /// Writes the list of the last checkpoint, under a path that sorts after the group's earlier ones.
    pub(super) async fn publish_references(&self, required_access: WriteAccess) -> Result<()> {
        let bucket = &self.context.bucket;
        self.wait_for_inherited_manifest().await;
        let put_list = async || {
            let key = self.allocate_key();
            let bytes = self.read_view(move |view, header| {
                let GroupHeader { first_uncommitted_segment, fence, epoch, .. } = *header;
                let (referenced_keys, gaps) = (list_referenced_keys(view)?, list_gaps(view, header)?);
                Ok(FORMAT.encode(&ReferenceList {
                    first_uncommitted_segment,
                    fence,
                    referenced_keys,
                    epoch,
                    gaps,
                    key,
                }))
            });
            let bytes = bytes.await?;
            self.verify_access(required_access).await?;
            Ok(bucket.put_metadata(&build_path(bucket, self.led_group.group, key), bytes).await?)
        };
        self.retry_request(put_list).await
    }

    /// Keeps the last list of this cluster. A discarded copy's can have a higher key.
    pub(super) async fn delete_older_lists(&self) -> Result<()> {
        let bucket = &self.context.bucket;
        let mut paths = self.retry_request(async || list_paths(bucket, self.led_group.group).await).await?;
        if paths.last().and_then(parse_key) > Some(self.allocate_key()) {
            // Its commit shows that no later leader had published a list at the time of the listing.
            self.publish_orphans().await?;
        } else {
            paths.pop();
        }
        self.delete_paths(&paths).await
    }

    /// Returns the group's last list in `bucket` whose key `is_usable`, or one without orphans and gaps.
    pub(super) async fn load_references(
        &self,
        bucket: &Bucket,
        attribution: Option<&Attribution>,
        is_usable: impl Fn(ObjectKey) -> bool,
    ) -> Result<ReferenceList> {
        let load_list = async || {
            let mut paths = list_paths(bucket, self.led_group.group).await?;
            paths.retain(|path| parse_key(path).is_some_and(&is_usable));
            attribution.inspect(|attribution| remove_foreign_lists(&mut paths, attribution));
            let Some(path) = paths.pop() else {
                return Ok(ReferenceList::default());
            };
            ReferenceList::decode(&path, &bucket.get_object(&path).await?.1)
                .map_err(|cause| MaintenanceError::Metadata(format!("cannot use {path}: {cause}")))
        };
        self.retry_request(load_list).await
    }

    /// Waits for a checkpoint that has all replacements of earlier leaders, so that no list goes back in time.
    async fn wait_for_inherited_manifest(&self) -> GroupHeader {
        self.wait_for_header(|header| header.manifest_version >= self.led_group.status.manifest_version).await
    }

    fn allocate_key(&self) -> ObjectKey {
        let LedGroup { term, status, .. } = self.led_group;
        ObjectKey { epoch: status.epoch, term, attempt: self.context.bucket.allocate_attempt() }
    }
}

/// Omits the objects that other programs have written.
async fn list_paths(bucket: &Bucket, group: GroupId) -> Result<Vec<Path>> {
    let paths =
        bucket.list_prefix(&build_prefix(bucket, group)).await?.into_iter().map(|object| object.location);
    Ok(paths
        .filter(|path| parse_key(path).is_some_and(|key| *path == build_path(bucket, group, key)))
        .collect())
}

#[cfg(test)]
mod tests {
    #[test]
    fn match_golden_layouts() {
        tailwater_layouts::LayoutTracer::default()
            .trace_type::<super::ReferenceList>("reference list")
            .assert_golden_file();
    }
}
