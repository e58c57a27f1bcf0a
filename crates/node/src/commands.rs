//! Passes each command of an operator or a supervisor to the phase that can execute it.

use std::sync::Arc;
use std::time::Duration;

use tailwater_placement::{ClusterDescriptor, MemberChange, MemberChangeError};
use tailwater_tiering::{CatalogError, RestoreOptions, accept_restore_loss, load_source_branch};
use tailwater_types::{ClusterVersion, Message, NodeId, Partitioning, StopNotice};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::control::ControlRequest;
use crate::{
    BucketClaimError, InitError, Node, RecoveryError, RecoveryPlan, ReplicationOptions, TrustDiskError,
};

/// How long a change of members waits for a coordinator.
const MEMBER_CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The sum of the limits of recording a clean stop. The last publication gets only what they leave.
const CLEAN_STOP_TIMEOUT: Duration = Duration::from_secs(6);
/// `cluster resume` waits this long for starting nodes.
const START_TIMEOUT: Duration = Duration::from_secs(30);

impl Node {
    /// Creates a cluster of this node and its seeds.
    pub async fn initialize_cluster(
        &self,
        partitioning: impl Into<Partitioning>,
        replication: impl Into<ReplicationOptions>,
    ) -> Result<ClusterDescriptor, InitError> {
        self.require_empty()?.initialize_cluster(partitioning.into(), replication.into()).await
    }

    /// Like [`Self::initialize_cluster`], but the groups then restore themselves from a lost cluster's objects.
    /// `options.accepts_loss` also applies to a restore that has started.
    pub async fn restore_cluster(
        &self,
        options: RestoreOptions,
        replication: impl Into<ReplicationOptions>,
    ) -> Result<ClusterDescriptor, InitError> {
        let is_started = |descriptor: &Arc<ClusterDescriptor>| {
            descriptor
                .restore_source
                .is_some_and(|source| options.cluster_id.is_none_or(|id| id == source.cluster_id))
        };
        let store = &*self.local.environment.object_store;
        let descriptor = match self.get_descriptor().filter(is_started) {
            Some(descriptor)
                if options.accepts_loss
                    && (options.branch_id.is_none()
                        || options.branch_id == load_source_branch(store, descriptor.cluster_id).await?) =>
            {
                Arc::unwrap_or_clone(descriptor)
            }
            _ => self.require_empty()?.start_restore(options, replication.into()).await?,
        };
        if options.accepts_loss {
            accept_restore_loss(store, descriptor.cluster_id).await.map_err(CatalogError::from)?;
        }
        Ok(descriptor)
    }

    /// Commits `change` in the metadata group, retrying through an election.
    pub async fn change_members(&self, change: MemberChange) -> Result<(), MemberChangeError> {
        let retry = async {
            loop {
                if let Some(joined) = self.get_joined() {
                    match joined.cluster.submit_member_change(change.clone(), true).await {
                        Err(MemberChangeError::Unavailable) => {}
                        result => return result,
                    }
                }
                sleep(RETRY_DELAY).await;
            }
        };
        timeout(MEMBER_CHANGE_TIMEOUT, retry).await.unwrap_or(Err(MemberChangeError::Unavailable))
    }

    /// Makes the cluster the owner of its bucket, unless it is superseded or another copy runs. Without
    /// `accepts_loss`, the bucket must have every object to which the groups refer.
    pub async fn claim_bucket(&self, accepts_loss: bool) -> Result<(), BucketClaimError> {
        let running = self.get_running().ok_or(BucketClaimError::Unavailable)?;
        running.ownership_service.claim_bucket(accepts_loss).await
    }

    /// Answers [`ControlRequest::EndStoreWait`].
    pub(crate) fn end_store_wait(&self) -> bool {
        self.get_joined().inspect(|joined| joined.stop_claims.end_store_wait());
        self.get_running().is_none()
    }

    /// Ends the reachable members' wait for the store, and waits until they have started.
    async fn finish_starts(&self) {
        let Some(descriptor) = self.get_descriptor() else { return };
        let (request, deadline) =
            (ControlRequest::EndStoreWait(descriptor.cluster_id), Instant::now() + START_TIMEOUT);
        let peers = self.local.addresses.list_peer_addresses(self.local.config.node_id);
        while Instant::now() < deadline {
            let answers = self.local.call_nodes::<bool>(&peers, &request).await;
            if !self.end_store_wait() && !answers.into_iter().flatten().any(|is_starting| is_starting) {
                return;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Lets this node serve, and through it all others. Returns false if the node has not recovered, or the bucket
    /// shows another copy of its cluster.
    pub async fn resume_serving(&self) -> bool {
        self.finish_starts().await;
        let Some(running) = self.get_running() else { return false };
        if running.directory_check.is_outdated_without_permit().await
            || !running.ownership_service.resume_serving().await
        {
            return false;
        }
        running.directory_check.trust_sole_replicas().await;
        running.directory_check.accept_unchecked_directories().await;
        true
    }

    /// Lets the unverified replicas of `node` count toward quorums until it restarts. Returns their number.
    pub async fn trust_disk(&self, node: NodeId, skips_bucket_check: bool) -> Result<usize, TrustDiskError> {
        self.trust_disks(&[node], skips_bucket_check).await.remove(0)
    }

    /// Returns the result of [`Self::trust_disk`] for each of `nodes`, and waits only once for an unreachable peer.
    pub async fn trust_disks(
        &self,
        nodes: &[NodeId],
        skips_bucket_check: bool,
    ) -> Vec<Result<usize, TrustDiskError>> {
        match self.get_joined() {
            Some(joined) => joined.trust_requester.trust_disks(nodes, skips_bucket_check).await,
            None => nodes.iter().map(|&node| Err(TrustDiskError::UnknownNode(node))).collect(),
        }
    }

    /// Returns what [`Self::force_recovery`] would do. Changes nothing.
    pub async fn plan_recovery(&self) -> Result<RecoveryPlan, RecoveryError> {
        self.require_phase(self.get_running())?.forced_recovery.plan_recovery().await
    }

    /// Carries out the current plan if its ID is `plan_id`. Returns the cluster's last epoch.
    pub async fn force_recovery(&self, plan_id: &str) -> Result<u32, RecoveryError> {
        let running = self.require_phase(self.get_running())?;
        let has_outdated_directory = running.ownership_service.has_outdated_directory().await;
        running.forced_recovery.force_recovery(plan_id, has_outdated_directory).await
    }

    /// Returns whether the bucket records a recovery that `tiering.accepted_epoch` does not cover.
    pub async fn has_unaccepted_recovery(&self) -> Result<bool, RecoveryError> {
        self.require_phase(self.get_running())?.forced_recovery.has_unaccepted_recovery().await
    }

    /// Returns the names of the objects with unconfirmed operations, ordered by group and log index.
    pub async fn list_unconfirmed_objects(&self) -> Result<Vec<String>, RecoveryError> {
        self.require_phase(self.get_joined())?.recovery_records.list_unconfirmed_objects().await
    }

    /// Returns the operations in the object `name`, as one JSON object for each line.
    pub async fn read_unconfirmed_object(&self, name: &str) -> Result<Option<String>, RecoveryError> {
        self.require_phase(self.get_joined())?.recovery_records.read_unconfirmed_object(name).await
    }

    fn require_phase<T>(&self, phase: Option<T>) -> Result<T, RecoveryError> {
        phase.ok_or(RecoveryError::NodeStarting(self.local.config.node_id))
    }

    /// Makes the node unready from now on, and waits while its leaderships move to other nodes.
    pub async fn hand_over_leadership(&self) {
        if let Some(running) = self.get_running() {
            running.hand_over_leadership().await;
        }
    }

    /// Makes the node unready from now on, although it keeps its leaderships. Ends the tails at a rate that other nodes can
    /// take, the last one at `deadline` at the latest, and waits until few remain or their number stops falling. Returns
    /// whether it has waited. The tails go on ending after that. A node without a ready peer keeps them.
    pub async fn hand_over_tails(&self, deadline: Instant) -> bool {
        match self.get_running() {
            Some(running) => running.hand_over_tails(deadline).await,
            None => false,
        }
    }

    /// Prepares the exit of a node that is not serving yet. Returns false if it is a member without an unclaimed clean stop.
    /// It should then finish its start and record a new stop, or only its freshness marker can verify its disk.
    pub async fn cancel_start(&self) -> bool {
        match self.get_joined() {
            Some(joined) => joined.stop_claims.cancel_claim().await,
            None => true,
        }
    }

    /// Without the notice, the peers' timers would wait even for a drained node as if it were cut off.
    fn announce_stop(&self) {
        let local = &self.local;
        if self.get_running().is_some()
            && local.versions.get_cluster_version() >= ClusterVersion::RELEASE_0_4_REPAIRS
        {
            let notice = StopNotice { run_id: local.environment.run_id };
            for node in local.addresses.list_nodes() {
                local.workers.send_message(node, Message::StopNotice(notice));
            }
        }
    }

    /// Closes the WAL and records a clean stop. The process must then exit.
    ///
    /// Records none if the object store at `url` and `endpoint` ignores create-only PUTs, or if it fails while every
    /// other voter answers.
    pub async fn record_clean_stop(&self, url: &str, endpoint: Option<&str>) {
        self.announce_stop();
        let deadline = Instant::now() + CLEAN_STOP_TIMEOUT;
        if let Some((joined, running)) = self.get_joined().zip(self.get_running())
            && joined.stop_claims.record_clean_stop(&running.shared.wal, url, endpoint).await
            && timeout_at(deadline, running.position_publisher.publish_last_position()).await.is_err()
        {
            tracing::warn!("cannot publish the last WAL position within {CLEAN_STOP_TIMEOUT:?} of the stop");
        }
    }
}
