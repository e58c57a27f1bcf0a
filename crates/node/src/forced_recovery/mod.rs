//! `cluster recover`: starts a new epoch in groups that have permanently lost their quorum or their latest state.
//!
//! The steps are: reserve an epoch in the bucket, save the kept logs and the unconfirmed operations there, force
//! one survivor for each group, wait for its leadership, and record the groups in the bucket. Another run
//! plans from whatever an interrupted one has left. The placement coordinator then adds voters again.

mod fences;
mod kept_logs;
mod ownership_probe;
mod record;
mod recovery_ids;
mod replica_check;
mod unconfirmed;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_placement::MemberState;
use tailwater_raft::{get_epoch, has_quorum};
use tailwater_replication::{ForcedEpoch, ReplicaReport};
use tailwater_streams::{MAX_EPOCH, choose_epoch_start_id};
use tailwater_tiering::{TieringContext, find_catalog, get_transfer_timeout, retry_with_limit};
use tailwater_types::{ClusterVersion, EpochStart, GroupId, LogIndex, NodeId, Trust};
use tokio::time::{Instant, sleep, timeout_at};

pub use self::ownership_probe::RECOVERY_OWNERSHIP_PROBE_DURATION;
use self::record::RecoveryRecord;
pub(crate) use self::record::{find_group_epochs, find_last_epoch, find_last_takeover_epoch};
use crate::cluster::ClusterView;
use crate::control::{ControlRequest, RecoveryIds, RecoveryRequest};
use crate::directory_check::DirectoryCheck;
use crate::kept_log::KeptLogs;
use crate::local_node::LocalNode;
use crate::manifest_check::ManifestCheck;
use crate::ownership::{BucketOwnership, ServingPermit};
use crate::recovery_plan::{GroupRecovery, RecoveryPlan, Reports};
use crate::repair::DiskMonitor;
use crate::store_binding::StoreBinding;
use crate::worker_request::WorkerRequest;

const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Limits the wait for survivors on outdated directories, whose other replicas may have much to copy.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Why a recovery was not planned or not finished.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    /// A running node cannot report its replicas yet. Retry.
    #[error(
        "node {0} is starting, or cannot reach the bucket to check its data directory; repeat the command in a few seconds"
    )]
    NodeStarting(NodeId),
    /// The node runs, so its replicas may be serving. Nothing was done.
    #[error("node {0} runs, but this node cannot connect to it: {1}")]
    HandshakeFailed(NodeId, String),
    /// A plan would ignore the replicas of some nodes. Retry.
    #[error("node {0} knows members that this node does not know yet; send the command to it, or retry")]
    MapOutdated(NodeId),
    /// The node could become a survivor, which no member would reach. Nothing was done.
    #[error("node {0} was removed from the cluster; send the command to a member")]
    NodeRemoved(NodeId),
    /// The cluster has changed since the plan was shown. Nothing was done.
    #[error("the cluster has changed since plan {0:?} was made; review the new plan")]
    PlanChanged(String),
    /// The unconfirmed operations of a replica could not be saved. Retry.
    #[error("node {0} did not return its log of group {1} unchanged; run the recovery again")]
    LogUnavailable(NodeId, GroupId),
    /// The bucket cannot be read or written. Retry.
    #[error("cannot use `recoveries/`, `kept-logs/` or `unconfirmed/` in the object store: {0}")]
    ObjectStore(String),
    /// The missing voters, or the cluster that these disks were copied from, still run. Nothing was done.
    #[error(
        "the bucket is in use by the unreachable nodes or by another copy of this cluster; stop them, or give \
         this copy its own bucket (release 0.1 counts as running for 10 flush intervals after an upload)"
    )]
    BucketInUse,
    /// The plan would cut operations because of a copy that only a coordinator can discard. Nothing was done.
    #[error(
        "node {0} may count as outdated only because another copy of this cluster has used the bucket, and a recovery \
         would then cut acknowledged appends; first start the unreachable nodes, on empty disks if theirs are lost, and \
         then follow `tailwater cluster status`"
    )]
    DisputedPosition(NodeId),
    /// The group would never serve. Nothing was done.
    #[error(
        "node {0} stopped before group {1} was restored, and the source of that restore is deleted; stop all nodes \
         and run `tailwater cluster restore` on empty ones, or recover without node {0}"
    )]
    UnrestoredSurvivor(NodeId, GroupId),
    /// Nothing was done. Retry.
    #[error(
        "node {0} has unreadable rows, or stopped answering while it verified its files; repeat the command"
    )]
    Unscrubbed(NodeId),
    /// Either choice of survivor would lose acknowledged bytes. Nothing was done.
    #[error(
        "node {0} has the most complete replica of the groups {1:?}, but it is corrupt, and the intact ones are too \
         far behind to repair it; start a missing node, or stop node {0} to recover without its last entries, or stop \
         the intact replicas' nodes to recover without the corrupt bytes"
    )]
    CorruptSurvivor(NodeId, Vec<u32>),
    /// A survivor or the bucket did not answer. Retry.
    #[error("cannot check that the bucket has the survivors' objects: {0}")]
    Unchecked(String),
    /// Some groups were not recovered. Retry.
    #[error("{0} groups still have no leader; run the recovery again")]
    Incomplete(usize),
    /// The groups are recovered, but would refuse the survivor's directory after a restart. Retry.
    #[error(
        "the groups are recovered, but node {0} has not replaced the WAL positions of its earlier disk yet; do not \
         restart it, and run the recovery again"
    )]
    UnpublishedSurvivor(NodeId),
    /// The store has failed, or another copy has started. Retry.
    #[error("the groups are recovered, but the cluster is still superseded; see `tailwater cluster status`")]
    StillSuperseded,
    /// Stream IDs have no room for another epoch.
    #[error("the cluster has used all {MAX_EPOCH} epochs")]
    EpochsExhausted,
}

impl RecoveryError {
    fn from_store(cause: impl ToString) -> Self {
        Self::ObjectStore(cause.to_string())
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RecoveryResponse {
    /// The address belongs to another node or cluster, or to a directory from another recovery of the same epoch.
    WrongNode,
    Starting,
    /// With the members of the receiver's cluster map.
    Replicas(Vec<ReplicaReport>, Vec<NodeId>),
}

/// Reads and writes the objects that forced recoveries leave in the bucket.
pub(crate) struct RecoveryRecords {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    binding: Arc<StoreBinding>,
    /// The content of the file `recovery-ids`.
    recovery_ids: Mutex<RecoveryIds>,
    /// Held while that file is replaced.
    save_lock: tokio::sync::Mutex<()>,
}

impl RecoveryRecords {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        binding: &Arc<StoreBinding>,
    ) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            binding: binding.clone(),
            recovery_ids: Mutex::default(),
            save_lock: Default::default(),
        }
    }
}

/// Plans and executes forced recoveries, and fences the replicas that they leave behind.
pub(crate) struct ForcedRecovery {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    ownership: Arc<BucketOwnership>,
    recovery_records: Arc<RecoveryRecords>,
    tiering: Arc<TieringContext>,
    disk_monitor: Arc<DiskMonitor>,
    directory_check: Arc<DirectoryCheck>,
}

impl ForcedRecovery {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        ownership: &Arc<BucketOwnership>,
        recovery_records: &Arc<RecoveryRecords>,
        tiering: &Arc<TieringContext>,
        disk_monitor: &Arc<DiskMonitor>,
        directory_check: &Arc<DirectoryCheck>,
    ) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            ownership: ownership.clone(),
            recovery_records: recovery_records.clone(),
            tiering: tiering.clone(),
            disk_monitor: disk_monitor.clone(),
            directory_check: directory_check.clone(),
        }
    }

    pub(crate) async fn plan_recovery(&self) -> Result<RecoveryPlan, RecoveryError> {
        let (mut plan, mut reports) = self.fetch_plan().await?;
        if self.ownership.get_bucket_ownership().is_none() && !self.includes_metadata_group(&plan) {
            // The first coordinator after a start may find the cluster superseded, which changes the plan.
            self.ownership.wait_for_ownership().await;
            (plan, reports) = self.fetch_plan().await?;
        }
        self.require_undisputed_positions(&plan, &reports).await?;
        // Nodes may have joined while this one was down. If one of them ran, it would send the later map.
        let nodes = retry_with_limit(|| self.recovery_records.list_published_nodes()).await?;
        let map = self.cluster.get_map();
        let unknown_nodes: BTreeSet<_> =
            nodes.into_iter().filter(|node| !map.members.contains_key(node)).collect();
        plan.unreachable_nodes.extend(unknown_nodes);
        let cluster_id = self.cluster.descriptor.cluster_id;
        let check = ManifestCheck { node: &self.node, cluster_id, tiering: &self.tiering };
        self.require_restored_survivors(&plan, &check).await?;
        let survivors = plan.groups.iter().map(|planned| (planned.group, vec![planned.survivor])).collect();
        plan.set_missing_objects(
            check.find_missing_objects(survivors).await.map_err(RecoveryError::Unchecked)?,
        );
        Ok(plan)
    }

    /// A survivor with an unfinished restore continues it, and so needs its source.
    async fn require_restored_survivors(
        &self,
        plan: &RecoveryPlan,
        check: &ManifestCheck<'_>,
    ) -> Result<(), RecoveryError> {
        let descriptor = &self.cluster.descriptor;
        let Some(source) = descriptor.restore_source else { return Ok(()) };
        let survivors = (plan.groups.iter())
            .filter(|planned| {
                planned.group.0 < descriptor.group_count && planned.last_entry.index > LogIndex::ZERO
            })
            .map(|planned| (planned.group, planned.survivor));
        let unrestored = check.find_unrestored_replica(survivors.collect()).await;
        let Some((group, node)) = unrestored.map_err(RecoveryError::Unchecked)? else { return Ok(()) };
        match find_catalog(&*self.node.environment.object_store, source.cluster_id, get_transfer_timeout(0))
            .await
        {
            Some(true) => Ok(()),
            Some(false) => Err(RecoveryError::UnrestoredSurvivor(node, group)),
            None => Err(RecoveryError::Unchecked(format!("cannot read {}/cluster.json", source.cluster_id))),
        }
    }

    /// Returns the current plan without its `missing_objects`, and its input.
    async fn fetch_plan(&self) -> Result<(RecoveryPlan, Reports), RecoveryError> {
        let reports = self.exchange_reports(0, &[]).await?;
        let kept_logs = self.recovery_records.load_kept_logs().await?;
        Ok((self.compute_plan(&reports, &kept_logs), reports))
    }

    /// Returns the plan without its `missing_objects`. `kept_logs` affects neither `plan_id` nor the survivors.
    fn compute_plan(&self, reports: &Reports, kept_logs: &[KeptLogs]) -> RecoveryPlan {
        RecoveryPlan::compute(
            self.cluster.descriptor.cluster_id,
            &self.cluster.get_map(),
            reports,
            kept_logs,
            self.node.config.node_id,
            self.is_superseded(),
        )
    }

    /// Like [`Self::fetch_plan`], if `plan_id` confirms the plan.
    async fn confirm_plan(&self, plan_id: &str) -> Result<(RecoveryPlan, Reports), RecoveryError> {
        let (plan, reports) = self.fetch_plan().await?;
        if !plan_id.starts_with(&plan.plan_id) {
            return Err(RecoveryError::PlanChanged(plan_id.into()));
        }
        Ok((plan, reports))
    }

    fn includes_metadata_group(&self, plan: &RecoveryPlan) -> bool {
        let metadata_group = self.cluster.get_map().get_metadata_group();
        plan.groups.iter().any(|planned| planned.group == metadata_group)
    }

    fn is_superseded(&self) -> bool {
        self.ownership.get_serving_permit() == ServingPermit::Denied
    }

    /// See [`crate::Node::force_recovery`]. `has_outdated_directory` concerns all reachable nodes.
    pub(crate) async fn force_recovery(
        &self,
        plan_id: &str,
        has_outdated_directory: bool,
    ) -> Result<u32, RecoveryError> {
        let (mut plan, mut reports) = self.confirm_plan(plan_id).await?;
        let mut record = retry_with_limit(|| self.recovery_records.load_recovery_record()).await?;
        if !plan.groups.is_empty() {
            self.repair_replicas(&plan, &reports).await?;
            self.exclude_other_copies(&plan, plan_id).await?;
            // A group with a leader has extended its logs meanwhile.
            (plan, reports) = self.confirm_plan(plan_id).await?;
            let epochs = reports.values().flat_map(BTreeMap::values).map(|replica| replica.epoch);
            // A setting from before the bucket was restored from a backup must not accept the new epoch.
            let setting = Some(self.node.config.lifecycle.accepted_epoch).filter(|&epoch| epoch < MAX_EPOCH);
            let accepted_epoch = setting.unwrap_or(0).saturating_sub(self.tiering.count_inherited_epochs());
            // The nodes may know of recoveries that such a bucket has lost.
            let addresses = self.node.addresses.list_peer_addresses(self.node.config.node_id);
            let peer_ids = self.recovery_records.collect_peer_ids(&addresses).await.into_iter().flatten();
            for (epoch, id) in peer_ids.chain(self.recovery_records.get_recovery_ids()) {
                record.recovery_ids.entry(epoch).or_insert(id);
            }
            let known_epoch =
                epochs.chain(record.recovery_ids.keys().copied()).fold(record.last_epoch, u32::max);
            let last_epoch = known_epoch.max(accepted_epoch);
            if self.tiering.count_inherited_epochs() + last_epoch >= MAX_EPOCH {
                return Err(RecoveryError::EpochsExhausted);
            }
            record.last_epoch = last_epoch + 1;
            // A discarded recovery may have used an epoch that this one skips.
            if self.node.versions.get_cluster_version() >= ClusterVersion::RELEASE_0_4_REPAIRS {
                let id = (self.node.environment.generate_nonce)();
                record.recovery_ids.extend((known_epoch + 1..=record.last_epoch).map(|epoch| (epoch, id)));
            }
            if plan.is_superseded || has_outdated_directory {
                record.last_copy_epoch = record.last_epoch;
            }
            if self.ownership.is_superseded_by_heartbeat() {
                record.last_takeover_epoch = record.last_epoch;
            }
            for GroupRecovery { group, last_entry, .. } in &plan.groups {
                let parent_epoch = (last_entry.index > LogIndex::ZERO).then(|| get_epoch(last_entry.term));
                record.parent_epochs.entry(*group).or_default().insert(record.last_epoch, parent_epoch);
            }
            self.recovery_records.reserve_epoch(&mut record).await?;
            let result = self.recovery_records.adopt_recovery_ids(&record.recovery_ids, "the bucket").await;
            result.map_err(RecoveryError::from_store)?;
            self.recovery_records.save_kept_logs(record.last_epoch, &plan.groups, &reports).await?;
            tracing::warn!(epoch = record.last_epoch, group_count = plan.groups.len(), "forcing a recovery");
        }
        // Recovering the other groups lets a superseded cluster serve. These must be fenced by then, even if the
        // command is interrupted.
        let metadata_group = self.cluster.get_map().get_metadata_group();
        let can_serve = |planned: &mut GroupRecovery| planned.has_quorum && planned.group != metadata_group;
        let mut first_groups: Vec<_> = plan.groups.extract_if(.., can_serve).collect();
        if !first_groups.is_empty() {
            reports = self.recover_groups(&mut first_groups, &mut record, reports).await?;
        }
        reports = self.recover_groups(&mut plan.groups, &mut record, reports).await?;
        if record.last_epoch == 0 {
            return Ok(0);
        }
        let deadline = Instant::now() + PUBLICATION_TIMEOUT;
        while self.is_superseded() {
            if Instant::now() >= deadline {
                return Err(RecoveryError::StillSuperseded);
            }
            sleep(POLL_INTERVAL).await;
        }
        self.wait_for_publications(&plan.groups, &reports).await?;
        Ok(self.tiering.count_inherited_epochs() + record.last_epoch)
    }

    /// Forces `groups` into the last epoch of `record`, and records them with those of an interrupted run.
    async fn recover_groups(
        &self,
        groups: &mut [GroupRecovery],
        record: &mut RecoveryRecord,
        mut reports: Reports,
    ) -> Result<Reports, RecoveryError> {
        if !groups.is_empty() {
            reports = self.force_groups(record.last_epoch, groups, &reports).await?;
        }
        // An interrupted run may have forced groups that have yet to elect their survivor.
        let deadline = Instant::now() + ELECTION_TIMEOUT;
        while count_unrecorded_groups(record, &reports) > 0 && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            reports = self.exchange_reports(0, &[]).await?;
        }
        let saved_record = record.clone();
        for leader in reports.values().flat_map(BTreeMap::values).filter(|replica| replica.is_available) {
            let (group, epoch) = (leader.group, leader.epoch);
            if let Some(first_segment) = leader.first_uncommitted_segment
                && epoch > record.group_epochs.get(&group).copied().unwrap_or(0)
            {
                record.group_epochs.insert(group, epoch);
                let parent_epoch = record.parent_epochs.get(&group).and_then(|parents| parents.get(&epoch));
                if parent_epoch != Some(&None) {
                    record.epoch_starts.entry(group).or_default().push(EpochStart { epoch, first_segment });
                }
            }
        }
        if *record != saved_record {
            self.recovery_records.save_recovery_record(record).await?;
            // The running nodes tell an old voter that returns during an outage of the store.
            self.ownership.fences.fence_replicas(&record.group_epochs);
            self.exchange_reports(0, &[]).await.ok();
        }
        let pending_count = count_pending_groups(groups, record.last_epoch, &reports);
        match pending_count.max(count_unrecorded_groups(record, &reports)) {
            0 => Ok(reports),
            group_count => Err(RecoveryError::Incomplete(group_count)),
        }
    }

    /// A survivor on an outdated or empty directory is refused at its next start until it has replaced the later
    /// positions. Those of an earlier command count while they are sole voters. With one replica, every node can become one.
    async fn wait_for_publications(
        &self,
        groups: &[GroupRecovery],
        reports: &Reports,
    ) -> Result<(), RecoveryError> {
        let sole_voters = reports.iter().filter_map(|(&node, replicas)| {
            let is_sole_survivor = |replica: &ReplicaReport| {
                replica.epoch > 0
                    && replica.is_available
                    && has_quorum(&replica.membership, |voter| voter == node)
            };
            (!self.cluster.has_other_replicas() || replicas.values().any(is_sole_survivor)).then_some(node)
        });
        let survivors: BTreeSet<_> =
            groups.iter().map(|planned| planned.survivor).chain(sole_voters).collect();
        let request = &ControlRequest::CheckRemainingEvidence(self.cluster.descriptor.cluster_id);
        let has_remaining_evidence = async |node: NodeId| match self.node.addresses.find_address(node) {
            _ if node == self.node.config.node_id => self.directory_check.has_remaining_evidence().await,
            Some(address) => !matches!(self.node.call_node(&address, request).await, Ok(Some(false))),
            None => false,
        };
        let deadline = Instant::now() + PUBLICATION_TIMEOUT;
        for node in survivors {
            let wait = async {
                while has_remaining_evidence(node).await {
                    sleep(POLL_INTERVAL).await;
                }
            };
            timeout_at(deadline, wait).await.map_err(|_| RecoveryError::UnpublishedSurvivor(node))?;
        }
        Ok(())
    }

    /// Returns the reports once all `groups` have a leader in `epoch`, or after a timeout.
    async fn force_groups(
        &self,
        epoch: u32,
        groups: &mut [GroupRecovery],
        reports: &Reports,
    ) -> Result<Reports, RecoveryError> {
        self.save_unconfirmed_operations(groups.iter_mut().collect(), reports).await?;
        let deadline = Instant::now() + ELECTION_TIMEOUT;
        loop {
            let reports = self.exchange_reports(epoch, groups).await?;
            if count_pending_groups(groups, epoch, &reports) == 0 || Instant::now() >= deadline {
                return Ok(reports);
            }
            // A leader that has lost its quorum may have extended its log, and then refuses.
            let has_grown = |planned: &&mut GroupRecovery| {
                let survivor =
                    reports.get(&planned.survivor).and_then(|replicas| replicas.get(&planned.group));
                survivor.is_some_and(|replica| replica.epoch < epoch && replica.last > planned.last_entry)
            };
            self.save_unconfirmed_operations(groups.iter_mut().filter(has_grown).collect(), &reports).await?;
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Sends every node its share of `groups`, and returns the reports of those that answer.
    async fn exchange_reports(&self, epoch: u32, groups: &[GroupRecovery]) -> Result<Reports, RecoveryError> {
        let own_node = self.node.config.node_id;
        let cluster_id = self.cluster.descriptor.cluster_id;
        let call_node = |node_id: NodeId| async move {
            let own_groups = groups.iter().filter(|group| group.survivor == node_id);
            let forced_groups = own_groups.cloned().collect();
            let request = RecoveryRequest {
                cluster_id,
                node_id,
                epoch,
                forced_groups,
                group_epochs: self.ownership.fences.get_group_epochs(),
                recovery_ids: self.recovery_records.get_recovery_ids(),
            };
            if node_id == own_node {
                return Some((node_id, Ok(self.handle_recovery_request(request).await)));
            }
            let address = self.node.addresses.find_address(node_id)?;
            Some((node_id, self.node.call_node(&address, &ControlRequest::Recover(request)).await))
        };
        let map = self.cluster.get_map();
        if map.members.get(&own_node).is_some_and(|member| member.state == MemberState::Removed) {
            return Err(RecoveryError::NodeRemoved(own_node));
        }
        let mut nodes: Vec<_> = map.iter_members().map(|(node, _)| node).collect();
        if !nodes.contains(&own_node) {
            nodes.push(own_node);
        }
        let mut reports = Reports::new();
        for (node, response) in join_all(nodes.into_iter().map(call_node)).await.into_iter().flatten() {
            match response {
                Err(error) if error.kind() == std::io::ErrorKind::InvalidData => {
                    return Err(RecoveryError::HandshakeFailed(node, error.to_string()));
                }
                Err(_) | Ok(RecoveryResponse::WrongNode) => {}
                Ok(RecoveryResponse::Starting) => return Err(RecoveryError::NodeStarting(node)),
                Ok(RecoveryResponse::Replicas(_, members))
                    if members.iter().any(|id| !map.members.contains_key(id)) =>
                {
                    return Err(RecoveryError::MapOutdated(node));
                }
                Ok(RecoveryResponse::Replicas(replicas, _)) => {
                    reports
                        .insert(node, replicas.into_iter().map(|replica| (replica.group, replica)).collect());
                }
            }
        }
        Ok(reports)
    }

    pub(crate) async fn handle_recovery_request(&self, request: RecoveryRequest) -> RecoveryResponse {
        // A plan must not count a replica as intact that the check is about to find outdated.
        if self.directory_check.is_pending().await {
            return RecoveryResponse::Starting;
        }
        let RecoveryRequest { epoch, forced_groups, group_epochs, recovery_ids, .. } = request;
        if self.recovery_records.adopt_recovery_ids(&recovery_ids, "a running node").await.is_err() {
            return RecoveryResponse::WrongNode;
        }
        self.ownership.fences.fence_replicas(&group_epochs);
        self.ownership.fences.record_epoch(epoch);
        let group_count = self.cluster.descriptor.group_count;
        for planned in forced_groups.into_iter().filter(|planned| planned.group.0 <= group_count) {
            let nonce = (self.node.environment.generate_nonce)();
            let forced = ForcedEpoch {
                epoch,
                start_id: choose_epoch_start_id(self.tiering.count_inherited_epochs() + epoch, nonce),
                expected_last: planned.last_entry,
                kept_index: planned.committed_index,
                deposes_leader: planned.has_quorum,
            };
            self.node
                .workers
                .send_to_owner(planned.group, WorkerRequest::ForceRecovery(planned.group, forced));
        }
        let mut replicas = self.node.workers.call_all(WorkerRequest::ListReplicaReports).await.concat();
        // The copies may have been a drill. Their positions of a later epoch do not show that these logs lack anything,
        // and a fence is no loss. No directory restricts a vote in the metadata group, so its fence must stay visible.
        let is_fenced_original = |replica: &&mut ReplicaReport| {
            replica.evidence.is_only_suspected()
                && replica.group.0 < group_count
                && self.ownership.fences.is_fenced_by_copy(replica.group, replica.epoch)
        };
        if !self.directory_check.is_copy() {
            for replica in replicas.iter_mut().filter(is_fenced_original) {
                (replica.saved_trust, replica.evidence.is_outdated) = (Trust::Unverified, false);
            }
        }
        let members = self.cluster.get_map().iter_members().map(|(node, _)| node).collect();
        RecoveryResponse::Replicas(replicas, members)
    }
}

fn has_leader(group: GroupId, epoch: u32, reports: &Reports) -> bool {
    let mut replicas = reports.values().filter_map(|replicas| replicas.get(&group));
    replicas.any(|replica| {
        replica.is_available && replica.first_uncommitted_segment.is_some() && replica.epoch >= epoch
    })
}

fn count_pending_groups(groups: &[GroupRecovery], epoch: u32, reports: &Reports) -> usize {
    groups.iter().filter(|planned| !has_leader(planned.group, epoch, reports)).count()
}

/// Counts the forced groups that `record` lacks, and that have no leader yet to take their entry from.
fn count_unrecorded_groups(record: &RecoveryRecord, reports: &Reports) -> usize {
    let replicas = reports.values().flat_map(BTreeMap::values).filter(|replica| {
        let epoch = get_epoch(replica.last.term);
        epoch > record.group_epochs.get(&replica.group).copied().unwrap_or(0)
            && !has_leader(replica.group, epoch, reports)
    });
    replicas.map(|replica| replica.group).collect::<BTreeSet<_>>().len()
}

#[cfg(test)]
pub(crate) fn trace_layouts(tracer: &mut tailwater_layouts::LayoutTracer) {
    tracer.trace_type::<RecoveryRecord>("recovery record");
    tracer.trace_type::<KeptLogs>("kept logs");
}
