//! Compares the data directory with the WAL positions that its node has published in the bucket.
//!
//! Other voters fence an old directory. Where they are absent, as with one replica or around a forced recovery,
//! or are old copies themselves, only the bucket can. [`DirectoryState`] and [`VoteRestriction`] list the consequences.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_replication::{DirectoryState, GroupStatus, ReplicaGenerations, VoteRestriction};
use tailwater_storage::WalPosition;
use tailwater_tiering::{BranchId, OwnerRecords, TieringContext, get_transfer_timeout};
use tailwater_types::{GroupId, Trust};
use tokio::time::{Instant, sleep, timeout};

use crate::JoinedNode;
use crate::cluster::{BucketOwnership, ClusterView, ServingPermit, retry_request};
use crate::control::ControlRequest;
use crate::local_node::LocalNode;
use crate::run_history::{PositionRecord, PositionRecords, RunHistory};
use crate::worker_request::WorkerRequest;

/// After this long without an answer of the bucket, an operator can let sole voters campaign.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Elections wait for a claim, so a superseded cluster looks for one more often.
const CLAIM_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The replicas that vote as lost, because they have not rejoined since the positions that their directory lacks.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct SuspectedReplicas {
    pub groups: BTreeSet<GroupId>,
    /// The branches of those positions.
    pub branch_ids: Vec<BranchId>,
}

pub(crate) struct DirectoryCheck {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    ownership: Arc<BucketOwnership>,
    position_records: Arc<PositionRecords>,
    tiering: Arc<TieringContext>,
    run_history: Arc<RunHistory>,
    /// The state, and whether it keeps sole voters from campaigning.
    progress: Mutex<(DirectoryState, bool)>,
    /// Absent while a replica depends on the bucket's first answer.
    suspected_replicas: Mutex<Option<SuspectedReplicas>>,
    /// Whether a coordinator has announced in this run that a heartbeat supersedes the cluster. It then refuses all
    /// requests until `cluster claim-bucket` accepts its disks.
    was_superseded: AtomicBool,
    /// Whether `cluster resume` has stated that the directory needs no answer of the bucket.
    is_check_waived: AtomicBool,
    /// Whether only verified replicas with other voters depend on the directory.
    are_dependents_verified: AtomicBool,
    /// Whether an observer has known a position that the directory lacks. Its run has voted in this cluster.
    is_stale_by_observer: AtomicBool,
    /// Whether this run has found evidence of another directory, which also concerns replicas that it creates.
    was_outdated: AtomicBool,
    /// Whether no replica depends on the directory any more, and the next run will know that.
    is_finished: AtomicBool,
}

/// The result of a comparison of the directory with its node's published positions.
struct Comparison {
    state: DirectoryState,
    lacked_records: Vec<PositionRecord>,
    /// Whether the bucket also has a position of this directory, and no complete one of another.
    has_own_record: bool,
}

/// Adds the replicas in `own` that `published` omits, unless `own` is of the later directory. Their groups have left
/// the node, and the later directory has no tombstone of them if it started empty.
fn add_omitted_replicas(published: ReplicaGenerations, own: &ReplicaGenerations) -> ReplicaGenerations {
    let is_later = published.iter().any(|(group, generation)| own.get(group) > Some(generation));
    if is_later { published } else { own.clone().into_iter().chain(published).collect() }
}

impl DirectoryCheck {
    pub(crate) fn new(
        joined: &JoinedNode,
        tiering: &Arc<TieringContext>,
        run_history: &Arc<RunHistory>,
    ) -> Self {
        Self {
            node: joined.node.clone(),
            cluster: joined.cluster.clone(),
            ownership: joined.ownership.clone(),
            position_records: joined.position_records.clone(),
            tiering: tiering.clone(),
            run_history: run_history.clone(),
            progress: Mutex::default(),
            suspected_replicas: Mutex::default(),
            was_superseded: AtomicBool::new(false),
            is_check_waived: AtomicBool::new(false),
            are_dependents_verified: AtomicBool::new(false),
            is_stale_by_observer: AtomicBool::new(false),
            was_outdated: AtomicBool::new(false),
            is_finished: AtomicBool::new(false),
        }
    }

    /// Returns once the directory is current, or no replica depends on that.
    pub(crate) async fn check_directory(&self) {
        let (mut state, mut restriction) = (DirectoryState::Unchecked, VoteRestriction::All);
        // The generations before any rejoin that has followed the evidence.
        let initial = match self.run_history.outdated_generations.clone() {
            Some(generations) => generations,
            None => self.position_records.list_own_generations().await,
        };
        // A check continues across polls, so that a slow store only delays it.
        let mut check = pin!(self.run_check(Duration::ZERO, &initial));
        let mut branch_ids = None;
        while let Some(groups) = self.set_state(state, &restriction).await {
            *self.suspected_replicas.lock() =
                branch_ids.clone().map(|branch_ids| SuspectedReplicas { groups, branch_ids });
            let previous_state = state;
            let max_duration = match state {
                DirectoryState::Unchecked => FIRST_ANSWER_TIMEOUT,
                _ if self.was_superseded.load(Ordering::Relaxed) => CLAIM_POLL_INTERVAL,
                _ => POLL_INTERVAL,
            };
            if let Ok(result) = timeout(max_duration, &mut check).await {
                (state, restriction, branch_ids) = (result.0, result.1, Some(result.2));
                check.set(self.run_check(POLL_INTERVAL, &initial));
            } else if state == DirectoryState::Unchecked {
                state = if self.is_outdated() { DirectoryState::Outdated } else { DirectoryState::Unknown };
            }
            if state == DirectoryState::Outdated && state != previous_state {
                tracing::warn!("this node has served from a later data directory");
                self.was_outdated.store(true, Ordering::Relaxed);
                self.run_history.save_outdated(&self.node, Some(&initial)).await;
            }
        }
        *self.suspected_replicas.lock() = Some(SuspectedReplicas::default());
        self.record_obsolete_positions(&initial).await;
        self.run_history.save_outdated(&self.node, None).await;
        self.is_finished.store(true, Ordering::Relaxed);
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
            let positions = self.cluster.collect_lacked_positions(&self.run_history).await;
            if !positions.is_empty() {
                RunHistory::save_obsolete_positions(&self.node, &positions).await;
            }
        }
    }

    /// Returns whether the next run would still find the evidence that this run has found against the directory.
    pub(crate) async fn has_remaining_evidence(&self) -> bool {
        self.was_outdated.load(Ordering::Relaxed)
            && (!self.is_finished.load(Ordering::Relaxed)
                || (!self.position_records.has_replaced_earlier_runs() && self.find_outdated().await)
                || self.cluster.find_lacked_position(&self.run_history).await.is_some())
    }

    /// Starts after `delay`, and waits until the bucket answers. Also returns [`SuspectedReplicas::branch_ids`].
    /// For sole voters and unverified replicas, the first check also asks the node's observers.
    async fn run_check(
        &self,
        delay: Duration,
        initial: &ReplicaGenerations,
    ) -> (DirectoryState, VoteRestriction, Vec<BranchId>) {
        if self.node.is_initial_voter_of(&self.cluster.descriptor) {
            return (DirectoryState::Current, VoteRestriction::None, Vec::new());
        }
        if !delay.is_zero() {
            sleep(delay).await;
        } else if self.check_observers_at_start().await {
            self.run_history.save_outdated(&self.node, Some(initial)).await;
        }
        let Comparison { state, lacked_records: records, has_own_record } = tokio::select! {
            biased;
            comparison = self.find_state() => comparison,
            never = self.poll_observers() => match never {},
        };
        let max_duration = get_transfer_timeout(0) * (records.len() as u32 + 1);
        let generations = timeout(max_duration, self.position_records.load_generations(&records)).await;
        let restriction = match generations.ok().flatten() {
            // The winner of a lost claim, or the run that an observer has heard, has continued every generation of this directory.
            _ if state == DirectoryState::Outdated && records.is_empty() => {
                VoteRestriction::UpTo(initial.clone().into())
            }
            // A claim has cleared them.
            Some(generations) if generations.is_empty() && !records.is_empty() => VoteRestriction::None,
            // A lost replica is omitted only beside the position of the directory that it replaces.
            Some(generations) if records.is_empty() || has_own_record => {
                VoteRestriction::UpTo(generations.into())
            }
            Some(generations) => VoteRestriction::UpTo(add_omitted_replicas(generations, initial).into()),
            None => VoteRestriction::All,
        };
        (state, restriction, records.iter().map(|record| record.branch_id).collect())
    }

    /// Collects the evidence against `cluster resume` while the bucket's first answer is outstanding.
    async fn poll_observers(&self) -> Infallible {
        while self.suspected_replicas.lock().is_none() {
            sleep(POLL_INTERVAL).await;
            self.check_observers().await;
        }
        std::future::pending().await
    }

    /// Returns [`SuspectedReplicas::groups`], or `None` if `state` applies to no replica.
    async fn set_state(
        &self,
        state: DirectoryState,
        restriction: &VoteRestriction,
    ) -> Option<BTreeSet<GroupId>> {
        let is_waived = state == DirectoryState::Unknown && self.is_waived();
        let restriction = if self.is_claimed() || is_waived { &VoteRestriction::None } else { restriction };
        let build_request = |sender| WorkerRequest::SetDirectoryState(state, restriction.clone(), sender);
        let counts = self.node.workers.call_all(build_request).await;
        let has_dependents = counts.iter().any(|counts| counts.replica_count > 0);
        let are_verified = counts.iter().all(|counts| counts.verified_count == counts.replica_count);
        self.are_dependents_verified.store(are_verified, Ordering::Relaxed);
        let state = if has_dependents { state } else { DirectoryState::Current };
        *self.progress.lock() = (state, counts.iter().any(|counts| counts.suspended_count > 0));
        has_dependents.then(|| counts.into_iter().flat_map(|counts| counts.suspected_groups).collect())
    }

    pub(crate) fn get_suspected_replicas(&self) -> Option<SuspectedReplicas> {
        self.suspected_replicas.lock().clone()
    }

    /// Returns once this run may replace the position that its observers know: the directory is current, no replica
    /// depends on that, or the bucket is silent and the observers have no evidence to lose.
    pub(crate) async fn wait_until_not_stale(&self) {
        loop {
            let state = self.progress.lock().0;
            match state {
                DirectoryState::Current => return,
                DirectoryState::Unknown
                    if self.cluster.find_lacked_position(&self.run_history).await.is_none() =>
                {
                    return;
                }
                DirectoryState::Unchecked => sleep(CLAIM_POLL_INTERVAL).await,
                DirectoryState::Unknown | DirectoryState::Outdated => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Returns whether an unverified replica or a sole voter depends on an answer that the bucket has not given yet.
    /// Briefly waits for a check that has only begun.
    pub(crate) async fn is_pending(&self) -> bool {
        let deadline = Instant::now() + POLL_INTERVAL;
        while self.progress.lock().0 == DirectoryState::Unchecked && Instant::now() < deadline {
            sleep(CLAIM_POLL_INTERVAL).await;
        }
        matches!(self.progress.lock().0, DirectoryState::Unchecked | DirectoryState::Unknown)
            && !self.are_dependents_verified.load(Ordering::Relaxed)
    }

    /// Returns whether a replica depends on a directory that is known to be outdated.
    pub(crate) fn is_outdated(&self) -> bool {
        self.run_history.is_outdated()
    }

    /// Returns whether an observer has shown that a later directory has voted in this cluster.
    pub(crate) fn is_stale_by_observer(&self) -> bool {
        self.is_stale_by_observer.load(Ordering::Relaxed)
    }

    /// Returns whether an observer reports the directory as stale, and a replica still waits for the bucket's first answer.
    pub(crate) fn is_stale_without_bucket(&self) -> bool {
        self.is_stale_by_observer() && self.suspected_replicas.lock().is_none()
    }

    fn is_waived(&self) -> bool {
        self.is_check_waived.load(Ordering::Relaxed) && !self.is_stale_by_observer()
    }

    /// Returns whether a heartbeat has superseded the cluster in this run, and it serves now because of a claim.
    /// It also serves again once the metadata group's voters have returned to their latest disks.
    fn is_claimed(&self) -> bool {
        self.was_superseded.fetch_or(self.ownership.is_superseded_by_heartbeat(), Ordering::Relaxed)
            && self.ownership.has_discarded_copies()
            && self.ownership.get_serving_permit() == ServingPermit::Granted
    }

    /// Waits until the bucket answers.
    ///
    /// Another copy of the cluster publishes positions too. They stop counting once a coordinator has announced an
    /// uncontested heartbeat that lacks their branch, which takes `cluster claim-bucket` or a forced recovery.
    async fn find_state(&self) -> Comparison {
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
        let has_own_record =
            records.len() < published_count && !records.iter().any(|record| record.is_complete);
        // The winner of a lost claim may have published nothing. Only `cluster claim-bucket` then discards it.
        let has_unpublished_successor = self.is_outdated()
            && records.is_empty()
            && (!self.ownership.has_discarded_copies() || self.check_observers().await);
        if let Some(heartbeat) = self.ownership.get_uncontested_heartbeat().filter(|_| !records.is_empty())
            && let Ok((heartbeat_chain, _)) = OwnerRecords::new(&self.tiering).load_heartbeat(heartbeat).await
        {
            records.retain(|record| heartbeat_chain.history.contains_branch(record.branch_id));
        }
        let is_current = records.is_empty() && !has_unpublished_successor;
        self.was_outdated.fetch_or(!is_current, Ordering::Relaxed);
        let state = if is_current { DirectoryState::Current } else { DirectoryState::Outdated };
        Comparison { state, lacked_records: records, has_own_record }
    }

    /// Like [`Self::check_observers`] for sole voters. Other unverified replicas ignore the positions since which
    /// they have rejoined.
    async fn check_observers_at_start(&self) -> bool {
        let has_suspended_voter = self.progress.lock().1;
        if has_suspended_voter {
            return self.check_observers().await;
        }
        if self.is_outdated() || self.are_dependents_verified.load(Ordering::Relaxed) {
            return false;
        }
        let positions = self.cluster.collect_lacked_positions(&self.run_history).await;
        let is_stale =
            positions.iter().any(|position| !self.run_history.obsolete_positions.contains(position));
        self.is_stale_by_observer.fetch_or(is_stale, Ordering::Relaxed);
        is_stale
    }

    /// Returns a position of another directory of this node, if an observer knows one.
    pub(crate) async fn find_observed_position(&self) -> Option<WalPosition> {
        self.cluster.find_lacked_position(&self.run_history).await
    }

    /// Updates and returns [`Self::is_stale_by_observer`].
    async fn check_observers(&self) -> bool {
        if !self.is_stale_by_observer()
            && self.cluster.find_lacked_position(&self.run_history).await.is_some()
        {
            self.is_stale_by_observer.store(true, Ordering::Relaxed);
        }
        self.is_stale_by_observer()
    }

    /// Returns whether there is evidence that the directory is outdated. Waits until the bucket answers.
    pub(crate) async fn find_outdated(&self) -> bool {
        self.find_state().await.state == DirectoryState::Outdated
    }

    /// Returns whether this node has no serving permit, and there is evidence that its directory is outdated.
    pub(crate) async fn is_outdated_without_permit(&self) -> bool {
        self.ownership.get_serving_permit() != ServingPermit::Granted
            && (timeout(FIRST_ANSWER_TIMEOUT, self.find_outdated()).await).unwrap_or(self.is_outdated())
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
        self.is_check_waived.store(true, Ordering::Relaxed);
        if self.progress.lock().0 == DirectoryState::Unknown && self.is_waived() {
            self.set_state(DirectoryState::Unknown, &VoteRestriction::None).await;
        }
    }

    pub(crate) fn describe_remedy(&self) -> Option<String> {
        let id = self.node.config.node_id;
        let has_no_position = self.get_suspected_replicas().is_some_and(|known| known.branch_ids.is_empty());
        match *self.progress.lock() {
            (DirectoryState::Outdated, _) if has_no_position && !self.is_stale_by_observer() => {
                Some(format!(
                    "Node {id} has served from a later data directory, or a copy has claimed its clean stop. Start it on \
                 its latest data. If that copy has served no client, run `tailwater cluster claim-bucket`. If it has \
                 and is lost, run `tailwater cluster recover`."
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
            (DirectoryState::Unknown, false) if !self.is_check_waived.load(Ordering::Relaxed) => {
                Some(format!(
                    "Only the bucket can show whether the directory of node {id} is outdated, so groups with a \
                     majority of such nodes wait for it. If the object store stays unavailable, and all nodes run on \
                     their latest data, run `tailwater cluster resume`."
                ))
            }
            _ => None,
        }
    }
}
