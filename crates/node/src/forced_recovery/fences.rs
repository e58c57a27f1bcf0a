//! Reads the recovery record into the [`crate::recovery_fences::RecoveryFences`].

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tailwater_raft::get_epoch;
use tailwater_types::ClusterVersion;
use tokio::time::{Instant, sleep, timeout};

use super::{ForcedRecovery, RecoveryError};
use crate::NodeError;
use crate::control::RecoveryIds;

/// Startup waits this long for the object store, and then continues without it.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How often a node without the record checks whether a replica has entered an epoch.
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

impl ForcedRecovery {
    pub(crate) async fn fence_outdated_replicas(&self) {
        timeout(STARTUP_TIMEOUT, self.apply_recovery_record()).await.ok();
    }

    /// Applies the record, however long the object store is down, and again during and after a time without a
    /// coordinator or a pause of the process. A recovery may then have taken this node for lost. Returns only if
    /// the record has discarded a recovery of this directory.
    pub(crate) async fn watch_recovery_record(&self) -> Result<(), NodeError> {
        // Without the bucket, only the replicas' terms show this run an earlier recovery.
        let statuses = self.node.workers.list_group_statuses().await.into_iter();
        let own_epochs = statuses.map(|status| (status.group, get_epoch(status.term)));
        self.ownership.fences.fence_replicas(&own_epochs.filter(|&(_, epoch)| epoch > 0).collect());
        // The start has not saved the IDs of a record that it has applied.
        let needs_record =
            !self.ownership.fences.is_record_applied() || self.ownership.fences.get_last_epoch() > 0;
        let is_record_pending = AtomicBool::new(needs_record);
        tokio::select! {
            biased;
            result = self.poll_recovery_record(needs_record, &is_record_pending) => result,
            never = self.poll_peer_ids(&is_record_pending) => match never {},
            never = self.admit_requested_epochs() => match never {},
        }
    }

    /// Lets the replicas enter an epoch once this node has its ID, or the answer of a node that is in it.
    async fn admit_requested_epochs(&self) -> Infallible {
        loop {
            sleep(EPOCH_POLL_INTERVAL).await;
            let Some((epoch, sender)) = self.node.epoch_gate.take_request() else { continue };
            let may_lack_id = self.node.versions.get_cluster_version() >= ClusterVersion::RELEASE_0_4_REPAIRS
                && !self.recovery_records.get_recovery_ids().contains_key(&epoch);
            if may_lack_id {
                let addresses = Vec::from_iter(self.node.addresses.find_address(sender));
                // The answer lacks the ID of a recovery from below that cluster version.
                let Some(ids) = self.recovery_records.collect_peer_ids(&addresses).await.pop() else {
                    continue;
                };
                self.adopt_peer_ids(ids, epoch).await;
            }
            self.node.epoch_gate.admit_epoch(epoch);
        }
    }

    async fn adopt_peer_ids(&self, mut ids: RecoveryIds, epoch: u32) {
        // No replica of this node has taken part in a later recovery.
        ids.retain(|id_epoch, _| *id_epoch <= epoch);
        // Only the record decides which of two nodes with different IDs must stop.
        self.recovery_records.adopt_recovery_ids(&ids, "a running node").await.ok();
    }

    /// A replica is in an epoch without its ID after a failed save, or if its node did not know the cluster version
    /// yet. So while `is_record_pending`, the peers supply it.
    async fn poll_peer_ids(&self, is_record_pending: &AtomicBool) -> Infallible {
        loop {
            sleep(EPOCH_POLL_INTERVAL).await;
            if !is_record_pending.load(Ordering::Relaxed) {
                continue;
            }
            let statuses = self.node.workers.list_group_statuses().await;
            let epoch = statuses.iter().map(|status| get_epoch(status.term)).max().unwrap_or(0);
            if epoch == 0 || self.recovery_records.get_recovery_ids().contains_key(&epoch) {
                continue;
            }
            let addresses = self.cluster.list_observer_addresses();
            for ids in self.recovery_records.collect_peer_ids(&addresses).await {
                self.adopt_peer_ids(ids, epoch).await;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn poll_recovery_record(
        &self,
        mut needs_record: bool,
        is_record_pending: &AtomicBool,
    ) -> Result<(), NodeError> {
        loop {
            let has_coordinator = self.cluster.find_coordinator().is_some();
            needs_record |= !has_coordinator || self.ownership.fences.has_unread_epoch();
            if needs_record {
                is_record_pending.store(true, Ordering::Relaxed);
                match self.apply_recovery_record().await {
                    Ok(ids) => {
                        self.recovery_records.adopt_recovery_ids(&ids, "the bucket").await?;
                        is_record_pending.store(false, Ordering::Relaxed);
                        needs_record = !has_coordinator;
                    }
                    Err(error) if self.tiering.take_warning_permit() => {
                        tracing::warn!(%error, "cannot check for a forced recovery")
                    }
                    Err(_) => {}
                }
            }
            let sleep_time = Instant::now();
            sleep(POLL_INTERVAL).await;
            needs_record |= sleep_time.elapsed() >= 2 * POLL_INTERVAL;
        }
    }

    /// Applies `tiering.accepted_epoch`, however long the object store is down.
    pub(crate) async fn finish_earlier_recoveries(&self) {
        while let Err(error) = self.recovery_records.apply_accepted_epoch(&self.tiering).await {
            tracing::warn!(%error, "cannot apply tiering.accepted_epoch");
            sleep(RETRY_INTERVAL).await;
        }
        self.ownership.fences.set_accepted_epoch(self.tiering.get_accepted_epoch());
    }

    /// See [`crate::Node::has_unaccepted_recovery`].
    pub(crate) async fn has_unaccepted_recovery(&self) -> Result<bool, RecoveryError> {
        self.apply_recovery_record().await?;
        Ok(self.ownership.fences.has_unaccepted_epoch())
    }

    /// Returns the record's IDs.
    async fn apply_recovery_record(&self) -> Result<RecoveryIds, RecoveryError> {
        let fences = &self.ownership.fences;
        let last_epoch = fences.get_last_epoch();
        let record = self.recovery_records.load_recovery_record().await?;
        fences.fence_replicas(&record.group_epochs);
        // A bucket that is rolled back can lack an epoch forever.
        fences.mark_record_applied(record.last_epoch.max(last_epoch), record.last_copy_epoch);
        Ok(record.recovery_ids)
    }
}
