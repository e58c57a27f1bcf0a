//! Keeps the old voters of recovered groups from forming a quorum when they return.
//!
//! A node serves only with a permit, and each source of a permit fences its replicas first: the record in the
//! bucket, or the peer that passes its own permit on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tailwater_types::GroupId;

use crate::control::GroupEpochMap;
use crate::local_node::LocalNode;
use crate::worker_request::WorkerRequest;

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

    pub(crate) fn record_epoch(&self, epoch: u32) {
        let mut epochs = self.epochs.lock();
        epochs.last = epochs.last.max(epoch);
    }

    /// Returns the highest epoch that this run has heard of.
    pub(crate) fn get_last_epoch(&self) -> u32 {
        self.epochs.lock().last
    }

    pub(crate) fn set_accepted_epoch(&self, epoch: u32) {
        self.epochs.lock().accepted = epoch;
    }

    /// Notes that the replicas are fenced by a record that covers `recorded_epoch`.
    pub(crate) fn mark_record_applied(&self, recorded_epoch: u32, last_copy_epoch: u32) {
        let mut epochs = self.epochs.lock();
        (epochs.recorded, epochs.last_copy) = (recorded_epoch, last_copy_epoch);
        self.is_record_applied.store(true, Ordering::Release);
    }

    pub(crate) fn has_unread_epoch(&self) -> bool {
        let epochs = self.epochs.lock();
        epochs.last > epochs.recorded
    }

    /// Returns whether the record, when it was last read, had an epoch that `tiering.accepted_epoch` does not cover.
    pub(crate) fn has_unaccepted_epoch(&self) -> bool {
        let epochs = self.epochs.lock();
        epochs.recorded > epochs.accepted
    }

    /// Returns the epoch of a recovery from copies that `tiering.accepted_epoch` does not cover.
    pub(crate) fn find_unaccepted_copy_epoch(&self) -> Option<u32> {
        let epochs = self.epochs.lock();
        (epochs.last_copy > epochs.accepted).then_some(epochs.last_copy)
    }

    /// Returns whether a recovery from copied or outdated directories may have fenced a replica of `group` in `epoch`.
    pub(crate) fn is_fenced_by_copy(&self, group: GroupId, epoch: u32) -> bool {
        self.group_epochs.lock().get(&group) > Some(&epoch) && self.epochs.lock().last_copy > epoch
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
