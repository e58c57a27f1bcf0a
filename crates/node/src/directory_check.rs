//! Collects the [`Evidence`] about the data directory while the node runs, and applies each [`Verdict`] to its replicas.
//!
//! A verdict against a replica is saved before this run replaces any evidence, and lasts until the replica has rejoined.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_replication::{DependentCounts, GroupStatus};
use tailwater_tiering::{BranchId, OwnerHeartbeat, OwnerRecords, TieringContext, get_transfer_timeout};
use tailwater_trust::{
    BranchKey, BranchPositions, BucketEvidence, DirectoryOrigin, DirectoryState, Evidence,
    PositionComparison, RunPosition, Successor, Verdict, decide_replica_trust,
};
use tailwater_types::{GroupId, NodeId, Trust, WalPosition};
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
    dependents: DependentCounts,
    /// See [`SuspectedReplicas::branch_ids`]. Absent until the bucket's first answer.
    branch_ids: Option<Vec<BranchId>>,
    /// Whether the last query has missed an observer.
    has_silent_observer: bool,
    /// Whether this run has written [`Evidence::saved_successors`].
    has_saved: bool,
    /// Whether no replica needs a verdict any more.
    is_finished: bool,
}

impl Progress {
    fn get_state(&self) -> DirectoryState {
        self.dependents.state.unwrap_or(DirectoryState::Current)
    }

    fn needs_bucket(&self) -> bool {
        self.dependents.state.is_some() || self.dependents.provisional_count > 0
    }

    /// The final verdict on a lost replica ends too if its branch is discarded.
    fn may_change_verdict(&self) -> bool {
        self.needs_bucket() || self.dependents.successors.has_voter()
    }
}

fn has_saved_successor(evidence: &Evidence) -> bool {
    evidence.known_successor != Successor::None || !evidence.saved_successors.is_empty()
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
        // Until the workers have reported, every replica may depend on the directory.
        let dependents = DependentCounts {
            state: Some(DirectoryState::Unchecked),
            has_successor: has_saved_successor(&evidence),
            ..DependentCounts::default()
        };
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            ownership: ownership.clone(),
            position_records: position_records.clone(),
            fingerprints: fingerprints.clone(),
            tiering: tiering.clone(),
            run_history: run_history.clone(),
            evidence: Mutex::new(evidence),
            progress: Mutex::new(Progress { dependents, ..Progress::default() }),
            verdict_lock: Default::default(),
        }
    }

    fn get_verdict(&self) -> Verdict {
        decide_replica_trust(&self.evidence.lock())
    }

    /// Returns once every replica has rejoined, has lost its log, or is verified and current.
    pub(crate) async fn check_directory(&self) {
        let initial_generations = self.position_records.list_own_generations().await;
        self.evidence.lock().initial_generations = initial_generations;
        self.apply_verdict().await;
        // The query would delay the votes of verified replicas, which other voters refuse if they are superseded.
        let DependentCounts { unverified_count, suspended_count, .. } = self.progress.lock().dependents;
        self.evidence.lock().awaits_observers =
            unverified_count + suspended_count > 0 && !self.is_initial_voter();
        tokio::select! {
            biased;
            () = self.poll_bucket() => {}
            never = self.poll_observers() => match never {},
        }
        self.record_obsolete_positions().await;
        self.remove_unused_verdicts().await;
        self.progress.lock().is_finished = true;
    }

    fn is_initial_voter(&self) -> bool {
        self.evidence.lock().startup.is_initial_voter
    }

    /// Returns once no replica needs a verdict.
    async fn poll_bucket(&self) {
        // A request continues across polls, so that a slow store only delays it.
        let mut request = pin!(self.collect_evidence(Duration::ZERO));
        let mut max_duration = FIRST_ANSWER_TIMEOUT;
        while self.apply_verdict().await {
            self.remove_unused_verdicts().await;
            if !self.progress.lock().may_change_verdict() {
                sleep(POLL_INTERVAL).await;
            } else if let Ok((comparison, branch_ids)) = timeout(max_duration, &mut request).await {
                self.evidence.lock().bucket = BucketEvidence::Answered(comparison);
                self.apply_verdict().await;
                self.progress.lock().branch_ids = Some(branch_ids);
                request.set(self.collect_evidence(POLL_INTERVAL));
            } else if self.progress.lock().branch_ids.is_none() {
                self.evidence.lock().bucket = BucketEvidence::Overdue;
            }
            max_duration = POLL_INTERVAL;
        }
    }

    /// Asks the observers while the bucket has not answered, and until all of them have answered one query.
    async fn poll_observers(&self) -> Infallible {
        if self.evidence.lock().awaits_observers {
            self.query_observers().await;
        }
        loop {
            sleep(POLL_INTERVAL).await;
            let is_needed = {
                let progress = self.progress.lock();
                progress.branch_ids.is_none() || progress.has_silent_observer
            };
            if is_needed {
                self.query_observers().await;
            }
        }
    }

    /// Adds the observers' positions to the evidence. A silent observer does not retract its earlier answer.
    async fn query_observers(&self) {
        let (positions, has_silent_observer) = self.cluster.collect_lacked_positions(&self.run_history).await;
        self.progress.lock().has_silent_observer = has_silent_observer;
        for lacked in positions {
            let known_positions = &mut self.evidence.lock().lacked_positions;
            let get_rank = |known: &RunPosition| (known.position.sequence, known.generations.is_some());
            match known_positions.iter_mut().find(|known| known.position.run_id == lacked.position.run_id) {
                Some(known) if get_rank(known) < get_rank(&lacked) => *known = lacked,
                Some(_) => {}
                None => known_positions.push(lacked),
            }
        }
        self.evidence.lock().awaits_observers = false;
        self.apply_verdict().await;
    }

    /// Sends the current verdict to the workers, and saves it. Returns whether a replica needs one.
    async fn apply_verdict(&self) -> bool {
        let _guard = self.verdict_lock.lock().await;
        let verdicts = self.get_verdict().replicas;
        let build_request = |sender| WorkerRequest::SetDirectoryState(verdicts.clone(), sender);
        let mut dependents = DependentCounts::default();
        for counts in self.node.workers.call_all(build_request).await {
            dependents.add_counts(counts);
        }
        let mut successors = self.evidence.lock().saved_successors.clone();
        successors.merge_entries(&dependents.successors);
        // A lost claim may have replaced the file since it was read.
        let is_saved = self.progress.lock().has_saved && successors == self.evidence.lock().saved_successors;
        if !dependents.successors.is_empty() && !is_saved {
            if dependents.successors.has_voter() {
                tracing::warn!("this node has served from a later data directory");
            }
            self.progress.lock().dependents.has_successor |= dependents.has_successor;
            RunHistory::save_outdated(&self.node, &successors).await;
            self.evidence.lock().saved_successors = successors;
            self.progress.lock().has_saved = true;
        }
        let is_needed = dependents.state.is_some() || dependents.unverified_count > 0;
        self.progress.lock().dependents = dependents;
        is_needed
    }

    /// Removes the saved verdicts once their replicas have rejoined, or their successor was discarded.
    async fn remove_unused_verdicts(&self) {
        let _guard = self.verdict_lock.lock().await;
        if self.progress.lock().dependents.successors.is_empty() && has_saved_successor(&self.evidence.lock())
        {
            RunHistory::save_outdated(&self.node, &Default::default()).await;
            let mut evidence = self.evidence.lock();
            (evidence.known_successor, evidence.saved_successors) = Default::default();
        }
    }

    /// Observers keep the positions of a replaced directory for about a second after a rejoin. If each replica is empty
    /// or has rejoined, those without generations must not count against the next run either.
    async fn record_obsolete_positions(&self) {
        let statuses = self.node.workers.list_group_statuses().await;
        let generations = self.position_records.list_own_generations().await;
        let initial = self.evidence.lock().initial_generations.clone();
        let is_replaced = |status: &GroupStatus| {
            status.trust == Trust::Lost || generations.get(&status.group) > initial.get(&status.group)
        };
        // No other voter has vouched for the generation of a single replica.
        if statuses.iter().all(|status| self.cluster.has_other_replicas() && is_replaced(status)) {
            self.query_observers().await;
            let positions: Vec<_> =
                self.evidence.lock().lacked_positions.iter().map(|lacked| lacked.position).collect();
            if !positions.is_empty() {
                RunHistory::save_obsolete_positions(&self.node, &positions).await;
            }
        }
    }

    /// Returns once each replica is current, or has its final verdict on disk and is lost anyway.
    pub(crate) async fn wait_for_verdicts(&self) {
        while self.progress.lock().needs_bucket() {
            sleep(LOCAL_POLL_INTERVAL).await;
        }
    }

    /// Returns once [`Self::check_directory`] has.
    pub(crate) async fn wait_for_rejoins(&self) {
        while !self.progress.lock().is_finished {
            sleep(LOCAL_POLL_INTERVAL).await;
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
                self.progress.lock().get_state() == DirectoryState::Current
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
        // A listed verdict concerns only replicas that have not been recovered, and may never be replaced.
        if self.progress.lock().needs_bucket()
            || self.is_copy()
            || RunHistory::has_unlisted_successor(&self.node).await
        {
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
        if self.is_initial_voter() {
            return Default::default();
        }
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let (mut comparison, mut records) = self.compare_positions().await;
        records.sort_by_key(|record| record.branch_id.0);
        for records in records.chunk_by(|first, second| first.branch_id == second.branch_id) {
            let max_duration = get_transfer_timeout(0) * (records.len() as u32 + 1);
            let generations = timeout(max_duration, self.position_records.load_generations(records)).await;
            let is_complete = records.iter().any(|record| record.is_complete);
            let positions = BranchPositions { is_complete, generations: generations.unwrap_or_default() };
            comparison.valid_branches.insert(records[0].branch_id.0, positions);
        }
        (comparison, records.iter().map(|record| record.branch_id).collect())
    }

    /// Waits until the bucket answers. Returns the comparison without `valid_branches`, and the lacked valid positions.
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
        let mut branches: BTreeSet<_> = records.iter().map(|record| record.branch_id.0).collect();
        branches.extend(self.evidence.lock().saved_successors.branch_voters.keys());
        let heartbeat = self.ownership.get_uncontested_heartbeat();
        let comparison = PositionComparison {
            is_uncontested: heartbeat.is_some(),
            lacks_any_position: !records.is_empty(),
            has_own_position: records.len() < published_count,
            discarded_branches: self.find_discarded_branches(branches, heartbeat).await,
            ..PositionComparison::default()
        };
        records.retain(|record| !comparison.discarded_branches.contains(&record.branch_id.0));
        (comparison, records)
    }

    /// Returns those of `branches` that the history of `heartbeat` lacks.
    async fn find_discarded_branches(
        &self,
        mut branches: BTreeSet<BranchKey>,
        heartbeat: Option<OwnerHeartbeat>,
    ) -> BTreeSet<BranchKey> {
        let Some(heartbeat) = heartbeat.filter(|_| !branches.is_empty()) else {
            return BTreeSet::new();
        };
        let result = OwnerRecords::new(&self.tiering).load_heartbeat(heartbeat).await;
        match (result, &self.evidence.lock().bucket) {
            (Ok((chain, _)), _) => {
                branches.retain(|&branch| !chain.history.contains_branch(BranchId(branch)))
            }
            // The coordinator deletes each heartbeat after the next one, which revives no branch.
            (Err(_), BucketEvidence::Answered(earlier)) => branches.clone_from(&earlier.discarded_branches),
            (Err(_), _) => branches.clear(),
        }
        branches
    }

    /// Returns the branch of each position that `node` has published.
    pub(crate) async fn list_published_branches(&self, node: NodeId) -> Result<Vec<BranchId>, String> {
        let records = self.position_records.list_published_positions(node, get_transfer_timeout(0)).await?;
        Ok(records.iter().map(|record| record.branch_id).collect())
    }

    /// Returns the positions of this node's other directories that its observers know.
    pub(crate) async fn list_observed_positions(&self) -> Vec<RunPosition> {
        self.cluster.collect_lacked_positions(&self.run_history).await.0
    }

    pub(crate) fn get_suspected_replicas(&self) -> Option<SuspectedReplicas> {
        let progress = self.progress.lock();
        let groups = progress.dependents.suspected_groups.iter().copied().collect();
        let branch_ids = match progress.dependents.state {
            None => Vec::new(),
            Some(DirectoryState::Unchecked) => return None,
            Some(_) => progress.branch_ids.clone()?,
        };
        Some(SuspectedReplicas { groups, branch_ids })
    }

    /// Returns once this run may add its position to those that its observers know: its replicas are current, none
    /// depends on that, or the bucket is silent and the observers have no evidence against them.
    pub(crate) async fn wait_until_not_stale(&self) {
        loop {
            if self.progress.lock().get_state() == DirectoryState::Unknown {
                self.query_observers().await;
            }
            let state = self.progress.lock().get_state();
            match state {
                DirectoryState::Current | DirectoryState::Unknown => return,
                DirectoryState::Unchecked => sleep(LOCAL_POLL_INTERVAL).await,
                DirectoryState::Outdated => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Returns whether the verdict on an unverified or lost replica or on a sole voter depends on an answer that the
    /// bucket has not given yet. Briefly waits for a check that has only begun.
    pub(crate) async fn is_pending(&self) -> bool {
        let deadline = Instant::now() + POLL_INTERVAL;
        let has_begun = || {
            let (progress, evidence) = (self.progress.lock(), self.evidence.lock());
            progress.needs_bucket()
                && (evidence.awaits_observers || matches!(evidence.bucket, BucketEvidence::Pending))
        };
        while (has_begun() || self.may_have_discarded_voter()) && Instant::now() < deadline {
            sleep(LOCAL_POLL_INTERVAL).await;
        }
        self.apply_verdict().await
            && (self.progress.lock().dependents.provisional_count > 0 || self.may_have_discarded_voter())
    }

    /// Returns whether a verdict precedes the announcement that may have discarded its branch.
    fn may_have_discarded_voter(&self) -> bool {
        let is_uncontested = self.ownership.get_uncontested_heartbeat().is_some();
        let is_compared = matches!(&self.evidence.lock().bucket, BucketEvidence::Answered(comparison) if comparison.is_uncontested);
        is_uncontested && !is_compared && self.progress.lock().dependents.successors.has_voter()
    }

    pub(crate) fn get_origin(&self) -> DirectoryOrigin {
        self.get_verdict().origin
    }

    /// Returns whether the directory is a copy that has neither rejoined nor been accepted by an operator.
    pub(crate) fn is_copy(&self) -> bool {
        self.get_origin() != DirectoryOrigin::Original
    }

    /// Returns whether a replica counts as lost only because it is or may be outdated.
    pub(crate) fn is_outdated(&self) -> bool {
        self.has_known_successor() || self.get_origin() == DirectoryOrigin::UnconfirmedMove
    }

    /// Returns whether a replica that depends on the directory has a [`Successor`].
    pub(crate) fn has_known_successor(&self) -> bool {
        self.progress.lock().dependents.has_successor
    }

    /// Returns whether an observer has reported a position that the directory lacks.
    pub(crate) fn is_stale_by_observer(&self) -> bool {
        !self.evidence.lock().lacked_positions.is_empty()
    }

    /// Returns whether `evidence` gives a successor to any replica that is not lost, even one that follows a leader.
    /// Returns `None` if there is no such replica.
    async fn has_successor(&self, evidence: &Evidence) -> Option<bool> {
        let verdicts = decide_replica_trust(evidence).replicas;
        let successors =
            self.node.workers.call_all(|sender| WorkerRequest::FindSuccessor(verdicts.clone(), sender)).await;
        successors.into_iter().flatten().max().map(|successor| successor != Successor::None)
    }

    /// Returns one of `lacked_positions` that is not of a directory which this one has replaced.
    pub(crate) async fn find_outdating_position(
        &self,
        lacked_positions: Vec<RunPosition>,
    ) -> Option<WalPosition> {
        let Evidence { startup, initial_generations, obsolete_positions, .. } = self.evidence.lock().clone();
        let mut evidence =
            Evidence { startup, initial_generations, obsolete_positions, ..Evidence::default() };
        for lacked in lacked_positions {
            let position = lacked.position;
            evidence.lacked_positions = vec![lacked];
            if self.has_successor(&evidence).await != Some(false) {
                return Some(position);
            }
        }
        None
    }

    /// Returns whether there is evidence of a later directory. Waits until the bucket answers.
    pub(crate) async fn find_outdated(&self) -> bool {
        let (comparison, _) = self.collect_evidence(Duration::ZERO).await;
        let lacks_position = !comparison.valid_branches.is_empty();
        if comparison.has_unreadable_generations() {
            return true;
        }
        let evidence =
            Evidence { bucket: BucketEvidence::Answered(comparison), ..self.evidence.lock().clone() };
        self.has_successor(&evidence).await.unwrap_or(lacks_position || has_saved_successor(&evidence))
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
        if let Some(remedy) = self.describe_copy() {
            return Some(remedy);
        }
        let progress = self.progress.lock();
        let has_no_position = progress.branch_ids.as_ref().is_some_and(Vec::is_empty);
        match (progress.get_state(), progress.dependents.suspended_count > 0) {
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
            (DirectoryState::Outdated, _) if progress.branch_ids.is_none() && self.is_stale_by_observer() => {
                Some(format!(
                    "A peer has heard node {id} on a later data directory, so `tailwater cluster resume` is refused. Start \
                 it on its latest data, or wait for the object store."
                ))
            }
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
