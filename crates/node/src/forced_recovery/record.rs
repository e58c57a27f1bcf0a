//! The record in `<cluster ID>/recoveries/`, which outlives every disk.
//!
//! It keeps an epoch from being used twice, lets an old voter fence itself at startup even if it cannot
//! reach the survivor, and tells a restore which objects belong to a discarded history.
//!
//! Each version is an object of its own, created only if it is absent. So neither a late PUT nor a
//! concurrent command can replace a version, or reserve an epoch again.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use serde::{Deserialize, Serialize};
use tailwater_storage::FileFormat;
use tailwater_tiering::ObjectStore;
use tailwater_types::{ClusterId, EpochStart, GroupId};
use tokio::time::{sleep, timeout};

use super::RecoveryError;
use crate::forced_recovery::{ForcedRecovery, RecoveryRecords};
use crate::worker_request::WorkerRequest;

const FORMAT: FileFormat = FileFormat { magic: *b"TWRC", version: 1, corruption_message: "it is damaged" };
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Startup waits this long for the object store, and then continues without it.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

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
}

fn build_record_prefix(cluster_id: ClusterId) -> Path {
    Path::from(format!("{cluster_id}/recoveries"))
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

pub(crate) async fn find_epoch_starts(
    store: &dyn ObjectStore,
    cluster_id: ClusterId,
    group: GroupId,
) -> Result<Vec<EpochStart>, RecoveryError> {
    Ok(load_record_of(store, cluster_id).await?.epoch_starts.remove(&group).unwrap_or_default())
}

async fn load_record_of(
    store: &dyn ObjectStore,
    cluster_id: ClusterId,
) -> Result<RecoveryRecord, RecoveryError> {
    let fetch = async {
        let listing = store.list(Some(&build_record_prefix(cluster_id))).map_ok(|object| object.location);
        let Some(path) = listing.try_collect::<Vec<_>>().await?.into_iter().max() else {
            return Ok(None);
        };
        store.get(&path).await?.bytes().await.map(|bytes| Some((path, bytes)))
    };
    match call_store(fetch).await? {
        Some((path, bytes)) => FORMAT
            .decode(&bytes)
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

    /// Fails if another version was saved after `record` was loaded.
    pub(super) async fn save_recovery_record(
        &self,
        record: &mut RecoveryRecord,
    ) -> Result<(), RecoveryError> {
        record.version_count += 1;
        let path = build_record_prefix(self.cluster.descriptor.cluster_id)
            .join(format!("{:010}", record.version_count));
        let put = self.node.environment.object_store.put_opts(
            &path,
            FORMAT.encode(record).into(),
            PutMode::Create.into(),
        );
        call_store(put).await.map(drop)
    }
}

impl ForcedRecovery {
    pub(crate) async fn fence_outdated_replicas(&self) {
        timeout(STARTUP_TIMEOUT, self.apply_recovery_record()).await.ok();
    }

    /// Finishes the startup work that earlier recoveries require, however long the object store is down.
    pub(crate) async fn finish_earlier_recoveries(&self) {
        while !self.are_fences_applied.load(Ordering::Acquire) {
            if let Err(error) = self.apply_recovery_record().await {
                tracing::warn!(%error, "cannot check for a forced recovery");
                sleep(RETRY_INTERVAL).await;
            }
        }
        while let Err(error) = self.recovery_records.delete_accepted_operations().await {
            tracing::warn!(%error, "cannot delete the unconfirmed operations of tiering.accepted_epoch");
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn apply_recovery_record(&self) -> Result<(), RecoveryError> {
        for (group, epoch) in self.recovery_records.load_recovery_record().await?.group_epochs {
            self.node.workers.send_to_owner(group, WorkerRequest::FenceReplica { group, epoch });
        }
        self.are_fences_applied.store(true, Ordering::Release);
        Ok(())
    }
}
