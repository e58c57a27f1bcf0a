//! A node that has recovered its replicas.

use std::sync::Arc;

use tailwater_trust::Evidence;

use crate::JoinedNode;
use crate::cluster::{
    ClusterAgent, ClusterView, CoordinatorService, OwnershipService, RejoinProgress, Reporter, RoutePublisher,
};
use crate::directory_check::DirectoryCheck;
use crate::forced_recovery::ForcedRecovery;
use crate::health::HealthMonitor;
use crate::local_node::LocalNode;
use crate::repair::DiskMonitor;
use crate::retention::RetentionAgreement;
use crate::run_history::{PositionPublisher, RunHistory};
use crate::service::Shared;
use crate::store_access::StoreMonitor;
use crate::trust_disk::DiskTrust;

/// The services that need replicas and workers.
pub struct RunningNode {
    pub(crate) node: Arc<LocalNode>,
    pub(crate) cluster: Arc<ClusterView>,
    pub(crate) shared: Arc<Shared>,
    pub(crate) health: Arc<HealthMonitor>,
    pub(crate) reporter: Arc<Reporter>,
    pub(crate) ownership_service: Arc<OwnershipService>,
    pub(crate) coordinator: CoordinatorService,
    pub(crate) agent: ClusterAgent,
    pub(crate) forced_recovery: ForcedRecovery,
    pub(crate) store_monitor: StoreMonitor,
    pub(crate) disk_monitor: DiskMonitor,
    pub(crate) disk_trust: DiskTrust,
    pub(crate) directory_check: Arc<DirectoryCheck>,
    pub(crate) position_publisher: PositionPublisher,
    pub(crate) retention: Arc<RetentionAgreement>,
}

impl RunningNode {
    pub(crate) fn new(
        joined: &JoinedNode,
        shared: Arc<Shared>,
        rejoin_progress: RejoinProgress,
        run_history: RunHistory,
        evidence: Evidence,
    ) -> Arc<Self> {
        let routes = Arc::new(RoutePublisher::new(joined));
        let health = Arc::new(HealthMonitor::new(joined, &shared, &routes));
        let run_history = Arc::new(run_history);
        let directory_check = Arc::new(DirectoryCheck::new(joined, &shared.tiering, &run_history, evidence));
        let retention = Arc::new(RetentionAgreement::new(joined));
        let reporter =
            Arc::new(Reporter::new(joined, &shared, &health, &directory_check, &retention, rejoin_progress));
        let ownership_service = Arc::new(OwnershipService::new(joined, &health, &directory_check, &shared));
        Arc::new(Self {
            coordinator: CoordinatorService::new(joined, &routes),
            agent: ClusterAgent::new(joined, &routes, &health, &reporter, &ownership_service),
            forced_recovery: ForcedRecovery::new(joined, &shared, &directory_check),
            store_monitor: StoreMonitor::new(joined, &shared),
            disk_monitor: DiskMonitor::new(joined, &shared),
            disk_trust: DiskTrust::new(joined, &directory_check, &run_history),
            position_publisher: PositionPublisher::new(joined, &shared, &run_history),
            retention,
            directory_check,
            health,
            reporter,
            ownership_service,
            node: joined.node.clone(),
            cluster: joined.cluster.clone(),
            shared,
        })
    }

    /// Fences the replicas that a forced recovery has left behind. Call it before the workers start.
    /// If the object store does not answer quickly, a service tries again.
    pub async fn fence_outdated_replicas(&self) {
        self.forced_recovery.fence_outdated_replicas().await;
    }
}
