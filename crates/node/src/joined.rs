//! A node that belongs to a cluster, and the checks that precede its recovery.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tailwater_placement::ClusterDescriptor;

use crate::clean_stop::StopClaims;
use crate::cluster::{CachedMap, ClusterView};
use crate::cluster_status::StatusCollector;
use crate::duplicates::DuplicateDetector;
use crate::fingerprint::Fingerprints;
use crate::forced_recovery::RecoveryRecords;
use crate::fork_check::{TermReports, require_no_saved_refusal};
use crate::identity::Identity;
use crate::local_node::LocalNode;
use crate::ownership::BucketOwnership;
use crate::positions::PositionRecords;
use crate::store_binding::StoreBinding;
use crate::trust_disk::TrustRequester;
use crate::{NodeError, StopClaim};

/// The services that need a cluster, but no replicas.
pub struct JoinedNode {
    pub(crate) node: Arc<LocalNode>,
    /// As of the start of this phase.
    pub(crate) identity: Identity,
    pub(crate) cluster: Arc<ClusterView>,
    pub(crate) binding: Arc<StoreBinding>,
    pub(crate) ownership: Arc<BucketOwnership>,
    pub(crate) recovery_records: Arc<RecoveryRecords>,
    pub(crate) duplicate_detector: DuplicateDetector,
    pub(crate) fingerprints: Arc<Fingerprints>,
    pub(crate) stop_claims: StopClaims,
    pub(crate) status_collector: StatusCollector,
    pub(crate) position_records: Arc<PositionRecords>,
    pub(crate) trust_requester: TrustRequester,
    /// Whether the object store is a directory, and so may use the node's disk. Set by the startup checks.
    pub(crate) is_store_local: AtomicBool,
    /// Whether the startup checks have accepted the directory and the store. Until then, the map may be a drill's.
    pub(crate) may_share_map: AtomicBool,
    /// Set by the startup checks, and taken by the recovery.
    pub(crate) term_reports: TermReports,
}

impl JoinedNode {
    /// Without `map`, the node starts from the bootstrap map.
    pub(crate) fn new(node: &Arc<LocalNode>, identity: Identity, map: Option<CachedMap>) -> Arc<Self> {
        let cluster = Arc::new(ClusterView::new(node, &identity.descriptor, map));
        node.select_layout();
        let binding = Arc::new(StoreBinding::new(node, &cluster));
        let ownership = Arc::new(BucketOwnership::new(node, &cluster, &binding));
        let recovery_records = Arc::new(RecoveryRecords::new(node, &cluster, &binding));
        let position_records = Arc::new(PositionRecords::new(node, &cluster, &binding));
        let fingerprints = Arc::new(Fingerprints::new(node, identity.descriptor.cluster_id));
        Arc::new(Self {
            duplicate_detector: DuplicateDetector::new(node, &cluster),
            stop_claims: StopClaims::new(node, &cluster, &binding, &position_records, &fingerprints),
            status_collector: StatusCollector::new(node, &cluster, &ownership),
            trust_requester: TrustRequester::new(node, &cluster, &position_records),
            is_store_local: AtomicBool::new(false),
            may_share_map: AtomicBool::new(false),
            term_reports: TermReports::default(),
            binding,
            fingerprints,
            ownership,
            recovery_records,
            position_records,
            node: node.clone(),
            identity,
            cluster,
        })
    }

    /// Returns the node's cluster.
    pub fn get_descriptor(&self) -> &ClusterDescriptor {
        &self.cluster.descriptor
    }

    /// Tells the node that its `file://` bucket does not use its disk. Call it after the startup checks.
    pub fn mark_store_as_separate(&self) {
        self.is_store_local.store(false, Ordering::Relaxed);
    }

    /// Runs every check that must precede [`crate::Node::recover`], which takes the result.
    /// `url` and `endpoint` are the configured address of the object store. `effective_endpoint` is the server that
    /// requests reach, which the environment can select too.
    ///
    /// 1. Waits until no peer hears another process with this node's ID, or fails if that one keeps running.
    ///    Meanwhile it collects the reports with which the recovery refuses a forked log. Fails at once if an earlier
    ///    start has found a fork.
    /// 2. Waits while an object store that is new to this data directory lacks the catalog.
    /// 3. Fails if the cluster has discarded a forced recovery of this directory.
    /// 4. Selects this node's freshness marker.
    /// 5. Claims the clean stop that the data directory records, if any.
    pub async fn run_startup_checks(
        &self,
        url: &str,
        endpoint: Option<&str>,
        effective_endpoint: Option<&str>,
    ) -> Result<StopClaim, NodeError> {
        let is_store_local = url.is_empty() || url.to_ascii_lowercase().starts_with("file:");
        self.is_store_local.store(is_store_local, Ordering::Relaxed);
        require_no_saved_refusal(&self.node).await?;
        futures::join!(
            self.duplicate_detector.wait_for_exclusive_id(),
            self.term_reports.collect_reports(&self.node, &self.cluster)
        )
        .0?;
        self.binding.wait_for_cluster_store(url, endpoint, effective_endpoint).await?;
        self.recovery_records.verify_recovery_ids(|| self.stop_claims.is_resumed()).await?;
        self.may_share_map.store(true, Ordering::Relaxed);
        let environment = &self.node.environment;
        let marker_id = environment
            .marker
            .select_owner(self.cluster.descriptor.cluster_id, self.node.config.node_id, environment.run_id)
            .and_then(|_| environment.marker.select_directory(self.identity.directory_id, environment.run_id))
            .map_err(NodeError::wrap_io_error("open the freshness marker"))?;
        self.stop_claims.claim_clean_stop(url, endpoint, marker_id).await
    }
}
