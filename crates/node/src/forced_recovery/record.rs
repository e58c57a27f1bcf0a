//! The record in `<cluster ID>/recoveries/`, which outlives every disk.
//!
//! It keeps an epoch from being used twice, lets an old voter fence itself at startup even if it cannot
//! reach the survivor, and tells a restore which objects belong to a discarded history.
//!
//! Each version is an object of its own, created only if it is absent. So neither a late PUT nor a
//! concurrent command can replace a version, or reserve an epoch again.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode, PutPayload};
use serde::{Deserialize, Serialize};
use tailwater_storage::FileFormat;
use tailwater_tiering::{GroupEpochs, ObjectStore, retry_with_limit};
use tailwater_types::{ClusterId, EpochStart, GroupId, NodeId};
use tokio::time::timeout;

use super::RecoveryError;
use crate::control::RecoveryIds;
use crate::forced_recovery::RecoveryRecords;

/// The format of [`tailwater_types::ClusterVersion::FIRST_GATED`], which a node adopts before it runs any command.
const FORMAT: FileFormat = FileFormat { magic: *b"TWRC", version: 3, corruption_message: "it is damaged" };
/// Adds `recovery_ids`, which only a recovery at [`tailwater_types::ClusterVersion::RELEASE_0_4_REPAIRS`] creates.
const FORMAT_4: FileFormat = FileFormat { version: 4, ..FORMAT };
/// Has neither `last_copy_epoch` nor `last_takeover_epoch`.
const FORMAT_2: FileFormat = FileFormat { version: 2, ..FORMAT };
/// Has no `parent_epochs` either.
const FORMAT_1: FileFormat = FileFormat { version: 1, ..FORMAT };
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecoveryRecord {
    /// The number of saved versions, this one included.
    version_count: u32,
    /// Saved before any replica uses the epoch.
    pub last_epoch: u32,
    /// The epoch of each recovered group. Saved once the group has a leader in it.
    pub group_epochs: BTreeMap<GroupId, u32>,
    /// Where the log of each recovered group continued. Saved with `group_epochs`.
    pub epoch_starts: BTreeMap<GroupId, Vec<EpochStart>>,
    /// Each group's [`GroupEpochs::parent_epochs`]. Saved with `last_epoch`.
    pub parent_epochs: BTreeMap<GroupId, BTreeMap<u32, Option<u32>>>,
    /// The last epoch that has started from copied or outdated directories, or zero. Saved with `last_epoch`.
    pub last_copy_epoch: u32,
    /// The last epoch that has discarded another copy's heartbeats, or zero. Saved with `last_epoch`.
    pub last_takeover_epoch: u32,
    /// Saved with `last_epoch`, in [`FORMAT_4`].
    #[serde(skip)]
    pub recovery_ids: RecoveryIds,
}

impl RecoveryRecord {
    fn encode(&self) -> Vec<u8> {
        match self.recovery_ids.is_empty() {
            true => FORMAT.encode(self),
            false => FORMAT_4.encode(&(self, &self.recovery_ids)),
        }
    }

    fn decode(bytes: &[u8]) -> Result<Self, String> {
        if let Ok((record, recovery_ids)) = FORMAT_4.decode::<(Self, _)>(bytes) {
            return Ok(Self { recovery_ids, ..record });
        }
        let earlier = FORMAT_1.decode(bytes).map(|fields| (fields, BTreeMap::new()));
        let Ok((fields, parent_epochs)) = earlier.or_else(|_| FORMAT_2.decode(bytes)) else {
            return FORMAT.decode(bytes);
        };
        let (version_count, last_epoch, group_epochs, epoch_starts) = fields;
        Ok(Self { version_count, last_epoch, group_epochs, epoch_starts, parent_epochs, ..Self::default() })
    }
}

fn build_record_prefix(cluster_id: ClusterId) -> Path {
    Path::from(format!("{cluster_id}/recoveries"))
}

fn build_record_path(cluster_id: ClusterId, version_count: u32) -> Path {
    build_record_prefix(cluster_id).join(format!("{version_count:010}"))
}

/// Runs `request` with a timeout.
pub(super) async fn call_store<T>(
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T, RecoveryError> {
    timeout(REQUEST_TIMEOUT, request)
        .await
        .map_err(RecoveryError::from_store)?
        .map_err(RecoveryError::from_store)
}

/// Returns the last epoch of `cluster_id`, even if nothing was uploaded in it.
pub(crate) async fn find_last_epoch(
    store: &dyn ObjectStore,
    cluster_id: ClusterId,
) -> Result<u32, RecoveryError> {
    Ok(load_record_of(store, cluster_id).await?.last_epoch)
}

/// Returns the epoch below which a heartbeat that the cluster does not know is another copy's.
pub(crate) async fn find_last_takeover_epoch(
    store: &dyn ObjectStore,
    cluster_id: ClusterId,
) -> Result<u32, RecoveryError> {
    Ok(load_record_of(store, cluster_id).await?.last_takeover_epoch)
}

pub(crate) async fn find_group_epochs(
    store: &dyn ObjectStore,
    cluster_id: ClusterId,
    group: GroupId,
) -> Result<GroupEpochs, RecoveryError> {
    let mut record = load_record_of(store, cluster_id).await?;
    Ok(GroupEpochs {
        last_epoch: record.group_epochs.remove(&group).unwrap_or(0),
        last_copy_epoch: record.last_copy_epoch,
        starts: record.epoch_starts.remove(&group).unwrap_or_default(),
        parent_epochs: record.parent_epochs.remove(&group).unwrap_or_default(),
    })
}

async fn load_record_of(
    store: &dyn ObjectStore,
    cluster_id: ClusterId,
) -> Result<RecoveryRecord, RecoveryError> {
    let fetch = async {
        let objects: Vec<_> = store.list(Some(&build_record_prefix(cluster_id))).try_collect().await?;
        // Other programs may have written objects here.
        let is_record = |path: &Path| {
            let version_count = path.filename().and_then(|name| name.parse().ok());
            version_count.is_some_and(|version_count| *path == build_record_path(cluster_id, version_count))
        };
        let Some(path) = objects.into_iter().map(|object| object.location).filter(is_record).max() else {
            return Ok(None);
        };
        store.get(&path).await?.bytes().await.map(|bytes| Some((path, bytes)))
    };
    match call_store(fetch).await? {
        Some((path, bytes)) => RecoveryRecord::decode(&bytes)
            .map_err(|cause| RecoveryError::from_store(format!("cannot use {path}: {cause}"))),
        None => Ok(RecoveryRecord::default()),
    }
}

impl RecoveryRecords {
    pub(super) async fn load_recovery_record(&self) -> Result<RecoveryRecord, RecoveryError> {
        let cluster_id = self.cluster.descriptor.cluster_id;
        match futures::join!(
            self.binding.verify_catalog(REQUEST_TIMEOUT),
            load_record_of(&*self.node.environment.object_store, cluster_id)
        ) {
            (false, Ok(_)) => {
                Err(RecoveryError::from_store(format!("cannot read {cluster_id}/cluster.json")))
            }
            (_, result) => result,
        }
    }

    /// Returns the nodes that have published a WAL position. The keys of removed nodes are deleted.
    pub(super) async fn list_published_nodes(&self) -> Result<Vec<NodeId>, RecoveryError> {
        let prefix = Path::from(format!("{}/positions", self.cluster.descriptor.cluster_id));
        let objects: Vec<_> =
            call_store(self.node.environment.object_store.list(Some(&prefix)).try_collect()).await?;
        let node_ids =
            objects.iter().filter_map(|object| object.location.parts().nth(2)?.as_ref().parse().ok());
        Ok(node_ids.map(NodeId).collect())
    }

    /// Fails if another version was saved after `record` was loaded.
    pub(super) async fn save_recovery_record(
        &self,
        record: &mut RecoveryRecord,
    ) -> Result<(), RecoveryError> {
        record.version_count += 1;
        call_store(self.create_record(record)).await
    }

    /// Saves `record`, and checks that the store would have refused a concurrent reservation of its epoch.
    pub(super) async fn reserve_epoch(&self, record: &mut RecoveryRecord) -> Result<(), RecoveryError> {
        self.save_recovery_record(record).await?;
        let is_refused = call_store(async {
            match self.create_record(record).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(true),
                result => result.map(|()| false),
            }
        });
        is_refused.await?.then_some(()).ok_or_else(|| {
            RecoveryError::from_store("it ignores If-None-Match, so two recoveries could use one epoch")
        })
    }

    /// Creates the object at `path`, with retries. An existing one must have the same `content`.
    pub(super) async fn create_object_if_absent(
        &self,
        path: &Path,
        content: PutPayload,
    ) -> Result<(), RecoveryError> {
        let store = &self.node.environment.object_store;
        retry_with_limit(|| {
            call_store(async {
                match store.put_opts(path, content.clone(), PutMode::Create.into()).await {
                    // S3 also answers 409 beside a concurrent PUT, which can still fail.
                    Err(object_store::Error::AlreadyExists { .. }) => store.head(path).await.map(drop),
                    result => result.map(drop),
                }
            })
        })
        .await
    }

    async fn create_record(&self, record: &RecoveryRecord) -> object_store::Result<()> {
        let path = build_record_path(self.cluster.descriptor.cluster_id, record.version_count);
        let put = self.node.environment.object_store.put_opts(
            &path,
            record.encode().into(),
            PutMode::Create.into(),
        );
        put.await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::SegmentId;

    use super::*;

    /// These bytes change only with a new cluster version.
    #[test]
    fn match_golden_encoding_of_first_gated_version() {
        // As below, and epoch 1 has started from copies and discarded another copy.
        let fields = [2_u8, 1, 1, 7, 1, 1, 7, 1, 1, 5, 1, 7, 1, 1, 1, 0, 1, 1];
        let bytes = FileFormat { version: 3, ..FORMAT }.encode(&fields);
        let record = RecoveryRecord::decode(&bytes).unwrap();
        assert_eq!((record.last_copy_epoch, record.last_takeover_epoch, record.encode()), (1, 1, bytes));
    }

    #[test]
    fn decode_version_2() {
        // As below, and epoch 1 of group 7 continues epoch 0.
        let fields = [2_u8, 1, 1, 7, 1, 1, 7, 1, 1, 5, 1, 7, 1, 1, 1, 0];
        let record = RecoveryRecord::decode(&FORMAT_2.encode(&fields)).unwrap();
        assert_eq!((record.parent_epochs[&GroupId(7)][&1], record.last_copy_epoch), (Some(0), 0));
    }

    #[test]
    fn decode_version_1() {
        // Two versions; epoch 1, in which group 7 continued at segment 5.
        let record = RecoveryRecord::decode(&FORMAT_1.encode(&[2_u8, 1, 1, 7, 1, 1, 7, 1, 1, 5])).unwrap();
        assert_eq!((record.version_count, record.last_epoch, record.group_epochs[&GroupId(7)]), (2, 1, 1));
        assert_eq!(record.epoch_starts[&GroupId(7)], [EpochStart { epoch: 1, first_segment: SegmentId(5) }]);
    }
}
