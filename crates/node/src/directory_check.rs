//! Collects the [`Evidence`] about the data directory while the node runs, and applies each [`Verdict`] to its replicas.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_replication::{DependentCounts, GroupStatus};
use tailwater_tiering::{BranchId, OwnerRecords, TieringContext, get_transfer_timeout};
use tailwater_trust::{
    BucketEvidence, DirectoryOrigin, DirectoryState, Evidence, PositionComparison, ReplicaGenerations,
    Successor, Verdict, decide_replica_trust,
};
use tailwater_types::{GroupId, Trust, WalPosition};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::ClusterView;
use crate::control::ControlRequest;
use crate::fingerprint::Fingerprints;
use crate::local_node::LocalNode;
use crate::ownership::{BucketOwnership, ServingPermit};
use crate::positions::{PositionRecord, PositionRecords};
use crate::retry::retry_request;
use crate::run_history::RunHistory;
use crate::worker_request::WorkerRequest;

/// After this long without an answer of the bucket, an operator can let sole voters campaign.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// For conditions that need no request.
const LOCAL_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The replicas that vote as lost, because they have not rejoined since the positions that their directory lacks.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct SuspectedReplicas {
    pub groups: BTreeSet<GroupId>,
    /// The branches of those positions.
    pub branch_ids: Vec<BranchId>,
}

/// The effect of the last verdict.
#[derive(Default)]
struct Progress {
    /// [`DirectoryState::Current`] if no replica depends on the directory.
    state: DirectoryState,
    dependents: DependentCounts,
    /// See [`SuspectedReplicas::branch_ids`]. Absent while a replica depends on the bucket's first answer.
    branch_ids: Option<Vec<BranchId>>,
    /// Whether the next run will know that no replica depends on the directory.
    is_finished: bool,
}

pub(crate) struct DirectoryCheck {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    ownership: Arc<BucketOwnership>,
    position_records: Arc<PositionRecords>,
    fingerprints: Arc<Fingerprints>,
    tiering: Arc<TieringContext>,
    run_history: Arc<RunHistory>,
    evidence: Mutex<Evidence>,
    progress: Mutex<Progress>,
    /// The result of [`Self::check_lost_replicas`].
    successor_at_start: Mutex<Option<Successor>>,
    /// Held from a decision until the workers have applied it, so that they receive the verdicts in order.
    verdict_lock: tokio::sync::Mutex<()>,
}

impl DirectoryCheck {
    #[expect(clippy::too_many_arguments, reason = "each is a dependency of the service")]
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        ownership: &Arc<BucketOwnership>,
        position_records: &Arc<PositionRecords>,
        fingerprints: &Arc<Fingerprints>,
        tiering: &Arc<TieringContext>,
        run_history: &Arc<RunHistory>,
        evidence: Evidence,
    ) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            ownership: ownership.clone(),
            position_records: position_records.clone(),
            fingerprints: fingerprints.clone(),
            tiering: tiering.clone(),
            run_history: run_history.clone(),
            successor_at_start: Mutex::new(
                Some(evidence.known_successor).filter(|&known| known == Successor::Voter),
            ),
            evidence: Mutex::new(evidence),
            progress: Mutex::default(),
            verdict_lock: Default::default(),
        }
    }

    fn get_verdict(&self) -> Verdict {
        decide_replica_trust(&self.evidence.lock())
    }

    /// Returns once the directory is current, or no replica depends on that.
    pub(crate) async fn check_directory(&self) {
        let initial = match self.run_history.outdated_generations.clone() {
            Some(generations) => generations,
            None => self.position_records.list_own_generations().await,
        };
        self.evidence.lock().initial_generations = initial.clone();
        // A request continues across polls, so that a slow store only delays it.
        let mut request = pin!(self.collect_evidence(Duration::ZERO));
        let (mut max_duration, mut branch_ids) = (FIRST_ANSWER_TIMEOUT, None);
        while self.apply_verdict().await {
            self.progress.lock().branch_ids.clone_from(&branch_ids);
            if let Ok((comparison, lacked_branch_ids)) = timeout(max_duration, &mut request).await {
                self.evidence.lock().bucket = BucketEvidence::Answered(comparison);
                branch_ids = Some(lacked_branch_ids);
                request.set(self.collect_evidence(POLL_INTERVAL));
            } else if branch_ids.is_none() {
                self.evidence.lock().bucket = BucketEvidence::Overdue;
            }
            max_duration = POLL_INTERVAL;
            let has_claimant_voted =
                self.has_known_successor() && self.get_successor() == Some(Successor::Voter);
            if has_claimant_voted || self.get_verdict().successor == Successor::Voter {
                self.record_successor().await;
            }
        }
        self.progress.lock().branch_ids = Some(Vec::new());
        self.record_obsolete_positions(&initial).await;
        if std::mem::take(&mut self.evidence.lock().known_successor) != Successor::None {
            RunHistory::save_outdated(&self.node, None).await;
        }
        self.progress.lock().is_finished = true;
    }

    /// Sends the current verdict to the workers. Returns whether it applies to a replica.
    async fn apply_verdict(&self) -> bool {
        let _guard = self.verdict_lock.lock().await;
        let Verdict { state, restriction, .. } = self.get_verdict();
        let build_request = |sender| WorkerRequest::SetDirectoryState(state, restriction.clone(), sender);
        let mut dependents = DependentCounts::default();
        for counts in self.node.workers.call_all(build_request).await {
            dependents.replica_count += counts.replica_count;
            dependents.verified_count += counts.verified_count;
            dependents.suspended_count += counts.suspended_count;
            dependents.suspected_groups.extend(counts.suspected_groups);
        }
        let mut progress = self.progress.lock();
        progress.state = if dependents.replica_count > 0 { state } else { DirectoryState::Current };
        progress.dependents = dependents;
        progress.state != DirectoryState::Current
    }

    /// Saves for later runs that the node has voted on a later directory.
    async fn record_successor(&self) {
        if std::mem::replace(&mut self.evidence.lock().known_successor, Successor::Voter) != Successor::Voter
        {
            tracing::warn!("this node has served from a later data directory");
            let generations = self.evidence.lock().initial_generations.clone();
            RunHistory::save_outdated(&self.node, Some(&generations)).await;
        }
    }

    /// Observers keep the positions of a replaced directory for about a second after a rejoin. If each replica is lost
    /// or has rejoined since `initial`, they must not count against the next run.
    async fn record_obsolete_positions(&self, initial: &ReplicaGenerations) {
        let statuses = self.node.workers.list_group_statuses().await;
        let generations = self.position_records.list_own_generations().await;
        let is_replaced = |status: &GroupStatus| {
            status.trust == Trust::Lost || generations.get(&status.group) > initial.get(&status.group)
        };
        // No other voter has vouched for the generation of a single replica.
        if statuses.iter().all(|status| self.cluster.has_other_replicas() && is_replaced(status)) {
            let positions = self.list_observed_positions().await;
            if !positions.is_empty() {
                RunHistory::save_obsolete_positions(&self.node, &positions).await;
            }
        }
    }

    /// Returns once the directory no longer counts as a copy, because its replicas have rejoined or were recovered.
    pub(crate) async fn resolve_origin(&self) {
        self.describe_copy().inspect(|remedy| tracing::warn!("{remedy}"));
        while self.is_copy() {
            let is_resolved = if self.get_origin() == DirectoryOrigin::Copy {
                // Each remaining replica stays lost by its own saved trust.
                let statuses = self.node.workers.list_group_statuses().await;
                statuses.is_empty() || statuses.iter().any(|status| status.trust != Trust::Lost)
            } else {
                self.progress.lock().state == DirectoryState::Current
            };
            if is_resolved { self.accept_origin().await } else { sleep(LOCAL_POLL_INTERVAL).await }
        }
    }

    /// Makes the directory count as an original from now on.
    pub(crate) async fn accept_origin(&self) {
        self.fingerprints.update_record(|record| record.origin = DirectoryOrigin::Original).await;
        self.evidence.lock().is_origin_resolved = true;
        self.apply_verdict().await;
    }

    /// Returns whether the next run would find evidence against the directory. Also starts to replace that evidence.
    pub(crate) async fn has_remaining_evidence(&self) -> bool {
        if !self.progress.lock().is_finished || self.is_copy() {
            return true;
        }
        // A start has no coordinator's heartbeat yet, so even the positions of a discarded copy count.
        let lacks_position = self.compare_positions().await.0.lacks_any_position;
        if lacks_position {
            self.position_records.request_publication();
        }
        lacks_position || !self.list_observed_positions().await.is_empty()
    }

    /// Starts after `delay`, and waits until the bucket answers. Also returns [`SuspectedReplicas::branch_ids`].
    async fn collect_evidence(&self, delay: Duration) -> (PositionComparison, Vec<BranchId>) {
        if self.evidence.lock().startup.is_initial_voter {
            return Default::default();
        }
        if !delay.is_zero() {
            sleep(delay).await;
        } else if self.check_observers_at_start().await {
            self.record_successor().await;
        }
        let (comparison, records) = tokio::select! {
            biased;
            result = self.compare_positions() => result,
            never = self.poll_observers() => match never {},
        };
        let max_duration = get_transfer_timeout(0) * (records.len() as u32 + 1);
        let generations = timeout(max_duration, self.position_records.load_generations(&records)).await;
        let branch_ids = records.iter().map(|record| record.branch_id).collect();
        (PositionComparison { generations: generations.ok().flatten(), ..comparison }, branch_ids)
    }

    /// Waits until the bucket answers. Returns the comparison without its generations, and the lacked valid positions.
    ///
    /// Another copy of the cluster publishes positions too. They stop counting once a coordinator has announced an
    /// uncontested heartbeat that lacks their branch, which takes a forced recovery or the claim of a contested bucket.
    async fn compare_positions(&self) -> (PositionComparison, Vec<PositionRecord>) {
        let (node, run_id) = (self.node.config.node_id, self.node.environment.run_id);
        let mut records =
            retry_request(|| self.position_records.list_published_positions(node, get_transfer_timeout(0)))
                .await;
        // These runs preceded all replicas of the directory, which has published nothing yet. The end of a run is
        // later than its observed position. With several replicas, the published generations show that order.
        if !self.cluster.has_other_replicas() {
            let obsolete = &self.run_history.obsolete_positions;
            records
                .retain(|record| obsolete.iter().all(|position| position.run_id != record.position.run_id));
        }
        let published_count = records.len();
        records.retain(|record| self.run_history.lacks_position(run_id, record.position));
        let comparison = PositionComparison {
            lacks_any_position: !records.is_empty(),
            has_own_position: records.len() < published_count
                && !records.iter().any(|record| record.is_complete),
            ..PositionComparison::default()
        };
        if let Some(heartbeat) = self.ownership.get_uncontested_heartbeat().filter(|_| !records.is_empty())
            && let Ok((heartbeat_chain, _)) = OwnerRecords::new(&self.tiering).load_heartbeat(heartbeat).await
        {
            records.retain(|record| heartbeat_chain.history.contains_branch(record.branch_id));
        }
        (PositionComparison { lacks_valid_position: !records.is_empty(), ..comparison }, records)
    }

    /// Collects the evidence against `cluster resume` while the bucket's first answer is outstanding.
    async fn poll_observers(&self) -> Infallible {
        while self.progress.lock().branch_ids.is_none() {
            sleep(POLL_INTERVAL).await;
            self.check_observers(&[]).await;
        }
        std::future::pending().await
    }

    /// Checks the observers for sole voters and unverified replicas. The latter ignore the positions since which
    /// they have rejoined.
    async fn check_observers_at_start(&self) -> bool {
        if self.progress.lock().dependents.suspended_count > 0 {
            return self.check_observers(&[]).await;
        }
        !self.has_known_successor()
            && self.has_unverified_dependents()
            && self.check_observers(&self.run_history.obsolete_positions).await
    }

    /// Updates and returns [`Evidence::is_stale_by_observer`].
    async fn check_observers(&self, ignored_positions: &[WalPosition]) -> bool {
        let is_stale = self.is_stale_by_observer()
            || self
                .list_observed_positions()
                .await
                .iter()
                .any(|position| !ignored_positions.contains(position));
        self.evidence.lock().is_stale_by_observer |= is_stale;
        is_stale
    }

    /// Returns the positions of this node's other directories that its observers know.
    pub(crate) async fn list_observed_positions(&self) -> Vec<WalPosition> {
        self.cluster.collect_lacked_positions(&self.run_history).await
    }

    fn has_unverified_dependents(&self) -> bool {
        let dependents = &self.progress.lock().dependents;
        dependents.verified_count < dependents.replica_count
    }

    pub(crate) fn get_suspected_replicas(&self) -> Option<SuspectedReplicas> {
        let progress = self.progress.lock();
        let groups = progress.dependents.suspected_groups.iter().copied().collect();
        Some(SuspectedReplicas { groups, branch_ids: progress.branch_ids.clone()? })
    }

    /// Returns once this run may replace the position that its observers know: the directory is current, no replica
    /// depends on that, or the bucket is silent and the observers have no evidence to lose.
    pub(crate) async fn wait_until_not_stale(&self) {
        loop {
            let state = self.progress.lock().state;
            match state {
                DirectoryState::Current => return,
                DirectoryState::Unknown if self.list_observed_positions().await.is_empty() => return,
                DirectoryState::Unchecked => sleep(LOCAL_POLL_INTERVAL).await,
                DirectoryState::Unknown | DirectoryState::Outdated => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Returns whether an unverified replica or a sole voter depends on an answer that the bucket has not given yet.
    /// Briefly waits for a check that has only begun.
    pub(crate) async fn is_pending(&self) -> bool {
        let deadline = Instant::now() + POLL_INTERVAL;
        while self.progress.lock().state == DirectoryState::Unchecked && Instant::now() < deadline {
            sleep(LOCAL_POLL_INTERVAL).await;
        }
        matches!(self.progress.lock().state, DirectoryState::Unchecked | DirectoryState::Unknown)
            && self.apply_verdict().await
            && self.has_unverified_dependents()
    }

    pub(crate) fn get_origin(&self) -> DirectoryOrigin {
        self.get_verdict().origin
    }

    /// Returns whether the directory is a copy that has neither rejoined nor been accepted by an operator.
    pub(crate) fn is_copy(&self) -> bool {
        self.get_origin() != DirectoryOrigin::Original
    }

    /// Returns whether the unverified replicas count as lost, because the directory is or may be outdated.
    pub(crate) fn is_outdated(&self) -> bool {
        self.has_known_successor() || self.get_origin() == DirectoryOrigin::UnconfirmedMove
    }

    fn get_known_successor(&self) -> Successor {
        self.evidence.lock().known_successor
    }

    /// Returns whether [`Evidence::known_successor`] is present.
    pub(crate) fn has_known_successor(&self) -> bool {
        self.get_known_successor() != Successor::None
    }

    /// Returns [`Evidence::is_stale_by_observer`].
    pub(crate) fn is_stale_by_observer(&self) -> bool {
        self.evidence.lock().is_stale_by_observer
    }

    /// Returns whether an observer reports the directory as stale, and a replica still waits for the bucket's first answer.
    pub(crate) fn is_stale_without_bucket(&self) -> bool {
        self.is_stale_by_observer() && self.progress.lock().branch_ids.is_none()
    }

    /// Returns whether there is evidence of a later directory. Waits until the bucket answers.
    pub(crate) async fn find_outdated(&self) -> bool {
        self.find_successor().await != Successor::None
    }

    async fn find_successor(&self) -> Successor {
        let bucket = BucketEvidence::Answered(self.compare_positions().await.0);
        decide_replica_trust(&Evidence { bucket, ..self.evidence.lock().clone() }).successor
    }

    /// Collects the evidence for [`Self::get_successor`]. [`Self::check_directory`] does not ask the bucket about
    /// replicas that are lost anyway, as those of a copy are.
    pub(crate) async fn check_lost_replicas(&self) {
        let known_successor = self.get_known_successor();
        let replicas = self.node.workers.call_all(WorkerRequest::ListReplicaReports).await.concat();
        let is_needed = known_successor == Successor::Claimant
            || self.is_copy()
            || replicas.iter().any(|replica| replica.evidence.is_only_suspected());
        let is_lacked = |position: &WalPosition| !self.run_history.obsolete_positions.contains(position);
        let successor = if !is_needed {
            Successor::None
        } else if self.list_observed_positions().await.iter().any(is_lacked) {
            Successor::Voter
        } else {
            self.find_successor().await
        };
        self.successor_at_start.lock().get_or_insert(successor.max(known_successor));
    }

    /// Returns the evidence that the node has run on a later directory than the one that this run started from.
    /// Returns `None` until the bucket has answered.
    pub(crate) fn get_successor(&self) -> Option<Successor> {
        match self.get_known_successor() {
            Successor::Voter => Some(Successor::Voter),
            known => self.successor_at_start.lock().map(|successor| successor.max(known)),
        }
    }

    /// Returns whether the directory is a copy, or this node has no serving permit and its directory is outdated.
    pub(crate) async fn is_outdated_without_permit(&self) -> bool {
        self.is_copy()
            || (self.ownership.get_serving_permit() != ServingPermit::Granted
                && (timeout(FIRST_ANSWER_TIMEOUT, self.find_outdated()).await).unwrap_or(self.is_outdated()))
    }

    /// With one replica, `cluster resume` also vouches for this node's directory.
    pub(crate) async fn trust_sole_replicas(&self) {
        if !self.cluster.has_other_replicas() {
            self.node.workers.call_all(WorkerRequest::TrustDisk).await;
        }
    }

    /// For `cluster resume`, lets the replicas of all reachable nodes vote without an answer of the bucket.
    pub(crate) async fn accept_unchecked_directories(&self) {
        self.waive_check().await;
        let peers = self.node.addresses.list_peer_addresses(self.node.config.node_id);
        let request = ControlRequest::WaiveDirectoryCheck(self.cluster.descriptor.cluster_id);
        self.node.call_nodes::<()>(&peers, &request).await;
    }

    pub(crate) async fn waive_check(&self) {
        self.evidence.lock().is_resumed = true;
        self.apply_verdict().await;
    }

    pub(crate) fn describe_copy(&self) -> Option<String> {
        let id = self.node.config.node_id;
        match self.get_origin() {
            DirectoryOrigin::Original => None,
            DirectoryOrigin::UnconfirmedMove if !self.has_known_successor() => Some(format!(
                "The data directory of node {id} is a copy, or another program has changed its files after a crash. \
                 If it is a restored backup, run `tailwater cluster recover`, which closes the open streams. Only if \
                 it was moved and its source has not run since, or only its owner or mode has changed, run \
                 `tailwater cluster trust-disk {id}` instead."
            )),
            _ => Some(format!(
                "The data directory of node {id} is a copy, so its replicas are not verified until they have rejoined. \
                 If groups stay unavailable, start the node on its original directory, or run `tailwater cluster recover`."
            )),
        }
    }

    pub(crate) fn describe_remedy(&self) -> Option<String> {
        let id = self.node.config.node_id;
        let progress = self.progress.lock();
        let has_no_position = progress.branch_ids.as_ref().is_some_and(Vec::is_empty);
        match (progress.state, progress.dependents.suspended_count > 0) {
            _ if let Some(remedy) = self.describe_copy() => Some(remedy),
            (DirectoryState::Outdated, _) if has_no_position && !self.is_stale_by_observer() => {
                Some(format!(
                    "Node {id} has served from a later data directory, or a copy has claimed its clean stop. Start it on \
                 its latest data. If that is impossible, run `tailwater cluster recover`."
                ))
            }
            (DirectoryState::Outdated, true) => Some(format!(
                "Node {id} is the only voter of some groups, and has served from a later data directory. Start it \
                 on its latest data. If that is impossible, run `tailwater cluster recover`."
            )),
            (DirectoryState::Unknown, _) if self.is_stale_by_observer() => Some(format!(
                "A peer has heard node {id} on a later data directory, so `tailwater cluster resume` is refused. Start \
                 it on its latest data, or wait for the object store."
            )),
            (DirectoryState::Unknown, true) => Some(format!(
                "Node {id} is the only voter of some groups, and only the bucket can show whether its directory is \
                 outdated. If the object store stays unavailable, and node {id} runs on its latest data, run \
                 `tailwater cluster trust-disk {id} --skip-bucket-check`."
            )),
            (DirectoryState::Unknown, false) if !self.evidence.lock().is_resumed => Some(format!(
                "Only the bucket can show whether the directory of node {id} is outdated, so groups with a \
                     majority of such nodes wait for it. If the object store stays unavailable, and all nodes run on \
                     their latest data, run `tailwater cluster resume`."
            )),
            _ => None,
        }
    }
}
