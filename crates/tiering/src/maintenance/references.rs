//! A group's *reference list*: a copy, in the bucket, of the state by which the sweep tells orphans.
//!
//! A PUT can land at any later time, and the sweep spares the objects of earlier epochs. So the bucket can
//! hold a deleted stream's bytes after its marker is gone. A restore ignores them, because the marker is
//! removed only after a list has declared them orphans. See journal/restore.md.

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tailwater_storage::FileFormat;
use tailwater_streams::{Command, list_referenced_keys};
use tailwater_types::{Bytes, GroupId, ObjectKey, SegmentId};
use tokio::time::sleep;

use super::{CHECKPOINT_POLL_INTERVAL, GroupTask, MaintenanceError, Result};
use crate::bucket::{Bucket, LIST_TIMEOUT, send_request};
use crate::{LedGroup, TieringHost};

const FORMAT: FileFormat = FileFormat { magic: *b"TWRL", version: 1, corruption_message: "it is damaged" };

/// All fields are from one checkpoint. The statements stay true forever.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ReferenceList {
    /// Erasure has dropped no object from this segment on, unless there is a later list.
    pub first_uncommitted_segment: SegmentId,
    fence: Option<ObjectKey>,
    /// The keys in the manifest and in the delete queue, in ascending order.
    referenced_keys: Vec<ObjectKey>,
}

impl ReferenceList {
    /// Returns whether no entry can refer to `key` any more.
    pub fn is_orphan(&self, key: ObjectKey) -> bool {
        Some(key) <= self.fence && self.referenced_keys.binary_search(&key).is_err()
    }
}

fn build_prefix(bucket: &Bucket, group: GroupId) -> Path {
    Path::from(format!("{}/references/{group}", bucket.cluster_id))
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Publishes a list in which every upload so far is either referenced or an orphan.
    pub(super) async fn publish_orphans(&self) -> Result<()> {
        let (LedGroup { group, .. }, bucket) = (self.led_group, &self.context.bucket);
        let key = self.allocate_key();
        // The fence would make the commits of these uploads fail.
        while bucket.get_last_finished_attempt(group) < key.attempt {
            sleep(CHECKPOINT_POLL_INTERVAL).await;
        }
        self.commit_command(Command::RaiseFence { key }).await?;
        self.wait_for_header(|header| header.fence >= Some(key)).await;
        let path = self.publish_references().await?;
        let delete_older_lists = async || {
            let mut paths = list_paths(bucket, group).await?;
            paths.retain(|other_path| *other_path < path);
            self.require_delete_access()?;
            Ok(bucket.delete_paths(paths).await?)
        };
        self.retry_request(delete_older_lists).await
    }

    /// Writes the list of the last checkpoint, under a path that sorts after the group's earlier ones.
    pub(super) async fn publish_references(&self) -> Result<Path> {
        let bucket = &self.context.bucket;
        let put_list = async || {
            let bytes = self.read_view(|view, header| {
                let (first_uncommitted_segment, fence) = (header.first_uncommitted_segment, header.fence);
                let referenced_keys = list_referenced_keys(view)?;
                Ok(FORMAT.encode(&ReferenceList { first_uncommitted_segment, fence, referenced_keys }))
            });
            let bytes = Bytes::from(bytes.await?);
            let ObjectKey { epoch, term, attempt } = self.allocate_key();
            let name = format!("{epoch:08x}-{term:016x}-{attempt:016x}");
            let path = build_prefix(bucket, self.led_group.group).join(name);
            self.require_delete_access()?;
            send_request(LIST_TIMEOUT, bucket.store.put(&path, bytes.into())).await?;
            Ok(path)
        };
        self.retry_request(put_list).await
    }

    /// Returns the group's last list in `bucket`, or one without orphans.
    pub(super) async fn load_references(&self, bucket: &Bucket) -> Result<ReferenceList> {
        let load_list = async || {
            let Some(path) = list_paths(bucket, self.led_group.group).await?.into_iter().max() else {
                return Ok(ReferenceList::default());
            };
            let bytes =
                send_request(LIST_TIMEOUT, async { bucket.store.get(&path).await?.bytes().await }).await?;
            FORMAT
                .decode(&bytes)
                .map_err(|cause| MaintenanceError::Metadata(format!("cannot use {path}: {cause}")))
        };
        self.retry_request(load_list).await
    }

    fn allocate_key(&self) -> ObjectKey {
        let LedGroup { term, status, .. } = self.led_group;
        ObjectKey { epoch: status.epoch, term, attempt: self.context.bucket.allocate_attempt() }
    }
}

async fn list_paths(bucket: &Bucket, group: GroupId) -> Result<Vec<Path>> {
    let listing = bucket.store.list(Some(&build_prefix(bucket, group))).map_ok(|object| object.location);
    Ok(send_request(LIST_TIMEOUT, listing.try_collect()).await?)
}
