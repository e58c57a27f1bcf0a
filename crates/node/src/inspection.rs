//! What a node reports about itself in each phase, for operators, metrics and checks of invariants.

use std::sync::Arc;

use tailwater_placement::ClusterMap;
use tailwater_replica_store::GroupView;
use tailwater_replication::{GroupStatus, LoadLimits};
use tailwater_tiering::{BranchId, Ownership};
use tailwater_types::{GroupId, LatencyHistogram};

use crate::worker_request::WorkerRequest;
use crate::{ClusterStatus, Impairment, LatencyStats, Node, NodeStats, StorageUsage};

impl Node {
    /// Describes the cluster. It needs no metadata group.
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        let reporter = self.get_running().map(|running| running.reporter.clone());
        match self.get_joined() {
            Some(joined) => joined.status_collector.get_cluster_status(reporter.as_deref()).await,
            None => ClusterStatus { node_id: self.local.config.node_id.0, ..ClusterStatus::default() },
        }
    }

    /// Returns the node's copy of the cluster map, or `None` while the node is empty.
    pub fn get_cluster_map(&self) -> Option<Arc<ClusterMap>> {
        Some(self.get_joined()?.cluster.get_map())
    }

    /// Returns whether this run has read the cluster's catalog, and has not found it missing since.
    pub fn is_catalog_verified(&self) -> bool {
        self.get_joined().is_some_and(|joined| joined.binding.is_catalog_verified())
    }

    /// Returns the coordinator's last announcement in this run.
    pub fn get_bucket_ownership(&self) -> Option<Ownership> {
        self.get_joined()?.ownership.get_bucket_ownership()
    }

    /// Returns the last announced branch, by which `cluster restore` names this copy of the cluster.
    pub fn get_branch_id(&self) -> Option<BranchId> {
        self.get_joined()?.ownership.get_branch_id()
    }

    /// Returns the result of the last assessment of the node's health.
    pub fn get_impairment(&self) -> Option<Impairment> {
        self.get_running().map_or(Some(Impairment::CatchingUp), |running| running.health.get_impairment())
    }

    /// Returns how much optional work the node takes on. It copies nothing before it has opened its replicas.
    pub fn get_load_limits(&self) -> LoadLimits {
        match self.get_running() {
            Some(running) => running.health.get_limits(),
            None => LoadLimits { catch_up_bytes_per_second: 0, ..LoadLimits::default() },
        }
    }

    /// Returns why a load balancer should not send requests to this node, if there is a cause.
    pub async fn find_unready_cause(&self) -> Option<String> {
        match self.get_running() {
            Some(running) => running.reporter.find_unready_cause().await,
            None => Some("the node has not opened its replicas yet".into()),
        }
    }

    /// Collects the counters of all workers.
    pub async fn get_stats(&self) -> NodeStats {
        let Some(running) = self.get_running() else { return NodeStats::default() };
        running.get_stats().await
    }

    /// Collects the histograms of all workers.
    pub async fn get_latency_stats(&self) -> LatencyStats {
        let Some(running) = self.get_running() else { return LatencyStats::default() };
        running.get_latency_stats().await
    }

    /// Returns `None` before recovery, or if the disk does not report its free space.
    pub async fn measure_storage_usage(&self) -> Option<StorageUsage> {
        self.get_running()?.measure_storage_usage().await
    }

    /// Returns the name, description and value of each tiering counter. The result is empty before recovery.
    pub fn list_tiering_counters(&self) -> Vec<(&'static str, &'static str, u64)> {
        self.get_running()
            .map_or_else(Vec::new, |running| running.shared.tiering.get_metrics().list_counters())
    }

    /// Returns the durations of the requests to the object store, by method. The result is empty before recovery.
    pub fn list_store_durations(&self) -> Vec<(&'static str, LatencyHistogram)> {
        let Some(running) = self.get_running() else { return Vec::new() };
        let durations = running.shared.tiering.list_request_durations();
        durations.map(|(method, histogram)| (method, histogram.clone())).into()
    }

    /// Returns the state of every replica. The result is empty before recovery.
    pub async fn list_group_statuses(&self) -> Vec<GroupStatus> {
        let Some(running) = self.get_running() else { return Vec::new() };
        running.node.workers.list_group_statuses().await
    }

    /// Returns what a forced recovery would learn about every replica. The result is empty before recovery.
    pub async fn list_replica_reports(&self) -> Vec<tailwater_replication::ReplicaReport> {
        let Some(running) = self.get_running() else { return Vec::new() };
        running.node.workers.call_all(WorkerRequest::ListReplicaReports).await.concat()
    }

    /// Returns the last checkpoint of `group`, or `None` before recovery.
    pub fn open_view(&self, group: GroupId) -> Option<GroupView> {
        Some(self.get_running()?.shared.store.open_view(group))
    }
}
