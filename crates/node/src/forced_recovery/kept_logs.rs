//! The objects in `<cluster ID>/kept-logs/`: the [`KeptLogs`] of each recovery. Release 0.3 neither writes nor lists them.

use futures::TryStreamExt;
use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use tailwater_storage::FileFormat;
use tailwater_tiering::retry_with_limit;

use super::record::call_store;
use super::{RecoveryError, RecoveryRecords};
use crate::kept_log::{KeptLog, KeptLogs};
use crate::recovery_plan::{GroupRecovery, Reports};

const FORMAT: FileFormat = FileFormat { magic: *b"TWKL", version: 1, corruption_message: "it is damaged" };

impl RecoveryRecords {
    fn build_kept_logs_prefix(&self) -> Path {
        Path::from(format!("{}/kept-logs", self.cluster.descriptor.cluster_id))
    }

    fn build_kept_logs_path(&self, epoch: u32) -> Path {
        self.build_kept_logs_prefix().join(format!("{epoch:010}"))
    }

    /// Saves what `groups` keep. The caller has reserved `epoch`, and has not forced any replica into it.
    pub(super) async fn save_kept_logs(
        &self,
        epoch: u32,
        groups: &[GroupRecovery],
        reports: &Reports,
    ) -> Result<(), RecoveryError> {
        let build_log = |planned: &GroupRecovery| {
            let survivor = reports.get(&planned.survivor)?.get(&planned.group)?;
            Some((planned.group, KeptLog::new(&survivor.evidence, planned.committed_index)))
        };
        let content = FORMAT.encode(&groups.iter().filter_map(build_log).collect::<KeptLogs>());
        self.create_object_if_absent(&self.build_kept_logs_path(epoch), content.into()).await
    }

    /// Returns the logs of all earlier recoveries.
    pub(super) async fn load_kept_logs(&self) -> Result<Vec<KeptLogs>, RecoveryError> {
        let (store, prefix) = (&self.node.environment.object_store, self.build_kept_logs_prefix());
        let objects: Vec<_> =
            retry_with_limit(|| call_store(store.list(Some(&prefix)).try_collect())).await?;
        // Other programs may have written objects here.
        let is_own_path = |path: &&Path| {
            let epoch = path.filename().and_then(|name| name.parse().ok());
            epoch.is_some_and(|epoch| **path == self.build_kept_logs_path(epoch))
        };
        let paths = objects.iter().map(|object| &object.location).filter(is_own_path);
        try_join_all(paths.map(|path| async move {
            let content = retry_with_limit(|| call_store(async { store.get(path).await?.bytes().await }));
            (FORMAT.decode(&content.await?))
                .map_err(|cause| RecoveryError::from_store(format!("cannot use {path}: {cause}")))
        }))
        .await
    }
}
