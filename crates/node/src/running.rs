//! A node that has recovered its replicas.

use std::sync::Arc;

use tailwater_trust::Evidence;

use crate::JoinedNode;
use crate::cluster::service::ClusterAgent;
use crate::cluster::{ClusterView, CoordinatorService, RoutePublisher};
use crate::directory_check::DirectoryCheck;
use crate::forced_recovery::ForcedRecovery;
use crate::health::HealthMonitor;
use crate::local_node::LocalNode;
use crate::ownership::service::OwnershipService;
use crate::positions::PositionPublisher;
use crate::repair::DiskMonitor;
use crate::report::{RejoinProgress, Reporter};
use crate::retention::RetentionAgreement;
use crate::run_history::RunHistory;
use crate::shared::Shared;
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
    pub(crate) disk_monitor: Arc<DiskMonitor>,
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
        let JoinedNode {
            node,
            cluster,
            binding,
            ownership,
            position_records,
            fingerprints,
            recovery_records,
            ..
        } = joined;
        let Shared { store, wal, tiering, disk_health, active_runs, is_cut_off_from_store, .. } = &*shared;
        let disk_monitor = Arc::new(DiskMonitor::new(node, cluster, store, disk_health));
        let routes = Arc::new(RoutePublisher::new(node, cluster));
        let health = Arc::new(HealthMonitor::new(node, cluster, ownership, &shared, &routes));
        let run_history = Arc::new(run_history);
        let directory_check = Arc::new(DirectoryCheck::new(
            node,
            cluster,
            ownership,
            position_records,
            fingerprints,
            tiering,
            &run_history,
            evidence,
        ));
        let retention = Arc::new(RetentionAgreement::new(node, cluster));
        let reporter = Arc::new(Reporter::new(
            node,
            cluster,
            ownership,
            &shared,
            &health,
            &directory_check,
            &retention,
            rejoin_progress,
        ));
        let ownership_service =
            Arc::new(OwnershipService::new(ownership, &health, &directory_check, tiering, active_runs));
        Arc::new(Self {
            coordinator: CoordinatorService::new(node, cluster, &routes),
            agent: ClusterAgent::new(node, cluster, &routes, &health, &reporter, &ownership_service),
            forced_recovery: ForcedRecovery::new(
                node,
                cluster,
                ownership,
                recovery_records,
                tiering,
                &disk_monitor,
                &directory_check,
            ),
            store_monitor: StoreMonitor::new(node, cluster, binding, tiering, is_cut_off_from_store),
            disk_monitor,
            disk_trust: DiskTrust::new(node, &directory_check, &run_history),
            position_publisher: PositionPublisher::new(node, ownership, position_records, wal, &run_history),
            retention,
            directory_check,
            health,
            reporter,
            ownership_service,
            node: node.clone(),
            cluster: cluster.clone(),
            shared,
        })
    }

    /// Fences the replicas that a forced recovery has left behind. Call it before the workers start.
    /// If the object store does not answer quickly, a service tries again.
    pub async fn fence_outdated_replicas(&self) {
        self.forced_recovery.fence_outdated_replicas().await;
    }
}
