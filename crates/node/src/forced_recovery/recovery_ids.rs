//! Tells apart two recoveries with one epoch, which a bucket that is restored from a backup allows.
//!
//! Their logs have equal terms and different entries, so their replicas must never exchange a message. The record has
//! a random ID for each epoch, and each node saves the IDs before it is forced into one. A node with a saved ID starts
//! only once the bucket or a running peer has shown that the cluster has the same ID.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use tailwater_storage::FileFormat;
use tailwater_types::Priority;
use tokio::time::{sleep, timeout};

use super::RecoveryRecords;
use crate::NodeError;
use crate::control::{ControlRequest, RecoveryIds};
use crate::fork_check::save_refusal;
use crate::retry::retry_request;

const PATH: &str = "recovery-ids";
const FORMAT: FileFormat = FileFormat { magic: *b"TWRI", version: 1, corruption_message: "it is damaged" };
/// A start waits this long for silent peers, and asks again after as long.
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// Fails if `own` and `other` have different IDs for an epoch. `holder` has `other`.
fn require_same_ids(own: &RecoveryIds, other: &RecoveryIds, holder: &'static str) -> Result<(), NodeError> {
    match own.iter().find(|(epoch, id)| other.get(epoch).is_some_and(|other_id| other_id != *id)) {
        Some((&epoch, _)) => Err(NodeError::DiscardedRecovery { epoch, holder }),
        None => Ok(()),
    }
}

impl RecoveryRecords {
    /// Returns the IDs that this directory has saved.
    pub(crate) fn get_recovery_ids(&self) -> RecoveryIds {
        self.recovery_ids.lock().clone()
    }

    /// Adds `ids`, which `holder` has, to the saved ones. Fails without a change if they conflict.
    pub(super) async fn adopt_recovery_ids(
        &self,
        ids: &RecoveryIds,
        holder: &'static str,
    ) -> Result<(), NodeError> {
        let _guard = self.save_lock.lock().await;
        let mut own = self.get_recovery_ids();
        require_same_ids(&own, ids, holder)?;
        if ids.keys().any(|epoch| !own.contains_key(epoch)) {
            own.extend(ids);
            let (disk, content) = (self.node.environment.disk.clone(), FORMAT.encode(&own));
            let save = move || disk.replace_file(PATH, &content);
            // A node must run on a full disk. The next start reads the record again.
            if let Err(error) = self.node.environment.executor.run(Priority::Checkpoint, save).await {
                tracing::warn!(%error, "cannot update the file `{PATH}`");
            }
            *self.recovery_ids.lock() = own;
        }
        Ok(())
    }

    /// Returns the IDs of each running node at `addresses` that answers within [`QUERY_TIMEOUT`].
    pub(super) async fn collect_peer_ids(&self, addresses: &[String]) -> Vec<RecoveryIds> {
        let request = ControlRequest::GetRecoveryIds(self.cluster.descriptor.cluster_id);
        let answers = self.node.stream_calls::<Option<RecoveryIds>>(addresses, &request);
        answers.take_until(sleep(QUERY_TIMEOUT)).filter_map(async |(_, answer)| answer.ok()?).collect().await
    }

    /// Loads the saved IDs, and waits until the bucket or a running peer has all of them, or `is_resumed`.
    /// Fails if either has another ID for one of their epochs, or if the bucket and all running peers lack one.
    pub(crate) async fn verify_recovery_ids(&self, is_resumed: impl Fn() -> bool) -> Result<(), NodeError> {
        self.wait_for_confirmation(is_resumed).await.inspect(|()| *self.node.start_obstacle.lock() = None)
    }

    async fn wait_for_confirmation(&self, is_resumed: impl Fn() -> bool) -> Result<(), NodeError> {
        let disk = self.node.environment.disk.clone();
        let content =
            self.node.environment.executor.run(Priority::Checkpoint, move || disk.read_file(PATH)).await;
        let content = content.map_err(NodeError::wrap_io_error("read the file `recovery-ids`"))?;
        let Some(own) = content.and_then(|content| FORMAT.decode::<RecoveryIds>(&content).ok()) else {
            return Ok(());
        };
        self.recovery_ids.lock().clone_from(&own);
        // The request continues while the node asks its peers, so that a slow store only delays it.
        let load_record = || self.load_recovery_record();
        let mut request = pin!(retry_request(load_record));
        loop {
            let addresses = self.cluster.list_observer_addresses();
            let (peer_ids, record) =
                futures::join!(self.collect_peer_ids(&addresses), timeout(QUERY_TIMEOUT, &mut request));
            if let Ok(record) = &record {
                require_same_ids(&own, &record.recovery_ids, "the bucket")?;
            }
            // The peers may use another copy of the bucket.
            if let Err(error) =
                peer_ids.iter().try_for_each(|ids| require_same_ids(&own, ids, "a running node"))
            {
                // This node's bucket alone would confirm the next start.
                let disk = self.node.environment.disk.clone();
                let save = move || {
                    save_refusal(
                        &*disk,
                        "a running node had another `cluster recover` with one of its epochs",
                    )
                };
                self.node.environment.executor.run(Priority::Checkpoint, save).await;
                return Err(error);
            }
            let find_unknown_epoch =
                |ids: &RecoveryIds| own.keys().copied().find(|epoch| !ids.contains_key(epoch));
            let bucket_ids = record.as_ref().ok().map(|record| &record.recovery_ids);
            if peer_ids.iter().chain(bucket_ids).any(|ids| find_unknown_epoch(ids).is_none()) {
                return Ok(());
            }
            // A later epoch would replace the replicas of those peers.
            if let Some(epoch) = bucket_ids.and_then(find_unknown_epoch).filter(|_| !peer_ids.is_empty()) {
                return Err(NodeError::ForeignRecovery { epoch });
            }
            if is_resumed() {
                return Ok(());
            }
            let obstacle = format!(
                "Node {} does not start until the bucket or a running node confirms the `cluster recover` of its directory. \
                 Restore the store. If that is impossible, and no other copy of the cluster has run, run `tailwater cluster resume`.",
                self.node.config.node_id
            );
            tracing::warn!("{obstacle}");
            *self.node.start_obstacle.lock() = Some(obstacle);
            if record.is_ok() {
                sleep(QUERY_TIMEOUT).await;
                request.set(retry_request(load_record));
            }
        }
    }
}
