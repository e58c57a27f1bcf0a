//! Gives the tiering service access to the shards.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use futures::channel::oneshot;
use tailwater_streams::{Command, GroupTime};
use tailwater_tiering::{
    BranchId, GroupEpochs, LedGroup, Ownership, ProposalResult, RequestError, TieringHost, WriteAccess,
};
use tailwater_types::{ClusterId, GroupId, ObjectDescriptor, ObjectKey, QuorumTime, Term, UnixMillis};
use tokio::time::Instant;

use crate::forced_recovery::find_group_epochs;
use crate::local_node::LocalNode;
use crate::ownership::BucketOwnership;
use crate::ownership::service::OwnershipService;
use crate::retention::RetentionAgreement;
use crate::shared::Shared;
use crate::store_access::StoreMonitor;
use crate::store_binding::StoreBinding;
use crate::worker_request::WorkerRequest;
use crate::{JoinedNode, RunningNode};

/// A run drops no uploaded segment until its first announcement, or for this long.
const FIRST_VERDICT_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct WorkerTieringHost<'a> {
    node: &'a LocalNode,
    binding: &'a StoreBinding,
    ownership: &'a BucketOwnership,
    ownership_service: &'a OwnershipService,
    shared: &'a Shared,
    store_monitor: &'a StoreMonitor,
    retention: &'a RetentionAgreement,
    /// As of the last list of groups, and the local clock's time until a shard knows one.
    time: Cell<QuorumTime>,
    /// When the node last led no group, or had no verified catalog.
    leadership_start: Cell<Instant>,
    start_time: Instant,
    /// The groups that the node has led in this run.
    once_led_groups: RefCell<BTreeSet<GroupId>>,
}

impl<'a> WorkerTieringHost<'a> {
    pub fn new(joined: &'a JoinedNode, running: &'a RunningNode) -> Self {
        let JoinedNode { node, binding, ownership, .. } = joined;
        Self {
            node,
            binding,
            ownership,
            ownership_service: &running.ownership_service,
            shared: &running.shared,
            store_monitor: &running.store_monitor,
            retention: &running.retention,
            time: Cell::new(QuorumTime { earliest: node.get_wall_time(), spread_ms: 0 }),
            leadership_start: Cell::new(Instant::now()),
            start_time: Instant::now(),
            once_led_groups: RefCell::default(),
        }
    }
}

impl TieringHost for WorkerTieringHost<'_> {
    async fn list_led_groups(&self) -> Vec<LedGroup> {
        let reports = self.node.workers.call_all(WorkerRequest::ReportLedGroups).await;
        reports.iter().for_each(|&(_, retention_ms, _)| self.retention.record_peer_retention(retention_ms));
        if let Some((time, ..)) =
            reports.iter().find(|(time, _, groups)| time.earliest > UnixMillis::ZERO && !groups.is_empty())
        {
            self.time.set(*time);
        }
        if reports.iter().all(|(.., groups)| groups.is_empty()) || !self.binding.is_catalog_verified() {
            self.leadership_start.set(Instant::now());
        }
        let led_groups: Vec<_> = reports.into_iter().flat_map(|(.., groups)| groups).collect();
        for led_group in &led_groups {
            if self.once_led_groups.borrow_mut().insert(led_group.group) {
                self.ownership.record_first_leadership();
            }
        }
        led_groups
    }

    async fn propose(&self, group: GroupId, term: Term, command: Command) -> ProposalResult {
        self.node.workers.propose_command(group, term, command).await
    }

    fn get_write_access(&self) -> WriteAccess {
        self.ownership.get_write_access(self.leadership_start.get().elapsed())
    }

    async fn verify_access(&self, access: WriteAccess) -> Result<bool, RequestError> {
        self.ownership_service.verify_access(access).await
    }

    fn get_branch_id(&self) -> Option<BranchId> {
        self.ownership.get_branch_id()
    }

    fn get_live_heartbeat(&self) -> Option<tailwater_tiering::OwnerHeartbeat> {
        self.ownership.get_live_heartbeat()
    }

    fn is_bucket_suspected(&self) -> bool {
        match self.ownership.get_bucket_ownership() {
            Some(ownership) => ownership == Ownership::RolledBack,
            None => self.start_time.elapsed() < FIRST_VERDICT_TIMEOUT,
        }
    }

    fn has_shared_bucket(&self) -> bool {
        self.ownership.has_shared_bucket()
    }

    fn suspects_other_copy(&self) -> bool {
        !matches!(self.ownership.get_bucket_ownership(), Some(Ownership::Owner | Ownership::Waiting))
    }

    fn is_cut_off_from_store(&self) -> bool {
        self.shared.is_cut_off_from_store.load(std::sync::atomic::Ordering::Relaxed)
    }

    async fn request_repairs_on_peers(&self, group: GroupId, objects: &[ObjectDescriptor]) {
        self.store_monitor.request_repairs_on_peers(group, objects).await
    }

    async fn find_object_on_peers(&self, group: GroupId, object: ObjectDescriptor) -> Vec<Option<bool>> {
        self.store_monitor.find_object_on_peers(group, object).await
    }

    async fn find_cached_table_on_peers(&self, group: GroupId, key: ObjectKey) -> Vec<Option<bool>> {
        self.store_monitor.find_cached_table_on_peers(group, key).await
    }

    fn get_time(&self) -> QuorumTime {
        self.time.get()
    }

    async fn read_group_time(&self, group: GroupId) -> Option<GroupTime> {
        let (sender, receiver) = oneshot::channel();
        self.node.workers.send_to_owner(group, WorkerRequest::ReadGroupTime(group, sender));
        receiver.await.ok()?
    }

    async fn needs_exhausted_follower(&self, group: GroupId) -> bool {
        self.node
            .workers
            .call_owner(group, |sender| WorkerRequest::NeedsExhaustedFollower(group, sender))
            .await
    }

    fn get_peer_retention_ms(&self) -> u64 {
        self.retention.get_effective_ms()
    }

    fn request_checkpoint(&self) {
        self.shared.checkpoints.request_for_upload();
    }

    async fn load_group_epochs(&self, cluster_id: ClusterId, group: GroupId) -> Result<GroupEpochs, String> {
        find_group_epochs(&*self.node.environment.object_store, cluster_id, group)
            .await
            .map_err(|error| error.to_string())
    }
}
