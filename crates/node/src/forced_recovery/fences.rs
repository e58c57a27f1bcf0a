//! Keeps the old voters of recovered groups from forming a quorum when they return.
//!
//! A node serves only with a permit, and each source of a permit fences its replicas first: the record in the
//! bucket, or the peer that passes its own permit on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tailwater_raft::get_epoch;
use tailwater_types::GroupId;
use tokio::time::{Instant, sleep, timeout};

use super::{ForcedRecovery, RecoveryError};
use crate::control::GroupEpochMap;
use crate::local_node::LocalNode;
use crate::worker_request::WorkerRequest;

/// Startup waits this long for the object store, and then continues without it.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
struct KnownEpochs {
    /// The highest epoch that this run has heard of.
    last: u32,
    /// The `last_epoch` and `last_copy_epoch` of the record, when it was last read.
    recorded: u32,
    last_copy: u32,
    /// The effective `tiering.accepted_epoch`.
    accepted: u32,
}

/// What this run has learned about forced recoveries from their record, their commands, its replicas and its peers.
pub(crate) struct RecoveryFences {
    node: Arc<LocalNode>,
    group_count: u32,
    group_epochs: Mutex<GroupEpochMap>,
    epochs: Mutex<KnownEpochs>,
    is_record_applied: AtomicBool,
}

impl RecoveryFences {
    pub(crate) fn new(node: &Arc<LocalNode>, group_count: u32) -> Self {
        Self {
            node: node.clone(),
            group_count,
            group_epochs: Mutex::default(),
            epochs: Mutex::default(),
            is_record_applied: AtomicBool::new(false),
        }
    }

    pub(crate) fn get_group_epochs(&self) -> GroupEpochMap {
        self.group_epochs.lock().clone()
    }

    /// Returns whether this run has read the record in the bucket.
    pub(crate) fn is_record_applied(&self) -> bool {
        self.is_record_applied.load(Ordering::Acquire)
    }

    pub(super) fn record_epoch(&self, epoch: u32) {
        let mut epochs = self.epochs.lock();
        epochs.last = epochs.last.max(epoch);
    }

    fn has_unread_epoch(&self) -> bool {
        let epochs = self.epochs.lock();
        epochs.last > epochs.recorded
    }

    /// Returns the epoch of a recovery from copies that `tiering.accepted_epoch` does not cover.
    pub(crate) fn find_unaccepted_copy_epoch(&self) -> Option<u32> {
        let epochs = self.epochs.lock();
        (epochs.last_copy > epochs.accepted).then_some(epochs.last_copy)
    }

    /// Returns whether the originals of recovered copies may exist, and refer to this cluster's objects.
    pub(crate) fn may_share_objects(&self) -> bool {
        self.has_unread_epoch() || self.find_unaccepted_copy_epoch().is_some()
    }

    /// Fences each local replica whose epoch is below its group's in `group_epochs`.
    pub(crate) fn fence_replicas(&self, group_epochs: &GroupEpochMap) {
        let mut known_epochs = self.group_epochs.lock();
        for (&group, &epoch) in group_epochs.range(..=GroupId(self.group_count)) {
            if known_epochs.get(&group) < Some(&epoch) {
                known_epochs.insert(group, epoch);
                self.record_epoch(epoch);
                self.node.workers.send_to_owner(group, WorkerRequest::FenceReplica { group, epoch });
            }
        }
    }
}

impl ForcedRecovery {
    pub(crate) async fn fence_outdated_replicas(&self) {
        timeout(STARTUP_TIMEOUT, self.apply_recovery_record()).await.ok();
    }

    /// Applies the record, however long the object store is down, and again during and after a time without a
    /// coordinator or a pause of the process. A recovery may then have taken this node for lost. Never returns.
    pub(crate) async fn watch_recovery_record(&self) {
        // Without the bucket, only the replicas' terms show this run an earlier recovery.
        let statuses = self.node.workers.list_group_statuses().await.into_iter();
        let own_epochs = statuses.map(|status| (status.group, get_epoch(status.term)));
        self.ownership.fences.fence_replicas(&own_epochs.filter(|&(_, epoch)| epoch > 0).collect());
        let mut needs_record = !self.ownership.fences.is_record_applied();
        loop {
            let has_coordinator = self.cluster.find_coordinator().is_some();
            needs_record |= !has_coordinator || self.ownership.fences.has_unread_epoch();
            if needs_record {
                match self.apply_recovery_record().await {
                    Ok(()) => needs_record = !has_coordinator,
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
        self.ownership.fences.epochs.lock().accepted = self.tiering.get_accepted_epoch();
    }

    /// See [`crate::Node::has_unaccepted_recovery`].
    pub(crate) async fn has_unaccepted_recovery(&self) -> Result<bool, RecoveryError> {
        self.apply_recovery_record().await?;
        let epochs = self.ownership.fences.epochs.lock();
        Ok(epochs.recorded > epochs.accepted)
    }

    async fn apply_recovery_record(&self) -> Result<(), RecoveryError> {
        let fences = &self.ownership.fences;
        let last_epoch = fences.epochs.lock().last;
        let record = self.recovery_records.load_recovery_record().await?;
        fences.fence_replicas(&record.group_epochs);
        let mut epochs = fences.epochs.lock();
        // A bucket that is rolled back can lack an epoch forever.
        (epochs.recorded, epochs.last_copy) = (record.last_epoch.max(last_epoch), record.last_copy_epoch);
        fences.is_record_applied.store(true, Ordering::Release);
        Ok(())
    }
}
