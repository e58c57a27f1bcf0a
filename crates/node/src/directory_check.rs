//! Compares the data directory with the WAL positions that its node has published in the bucket.
//!
//! Other voters fence an old directory. Where they are absent, as with one replica or around a forced recovery,
//! only the bucket can. [`DirectoryState`] lists the consequences.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tailwater_replication::DirectoryState;
use tailwater_tiering::{OwnerRecords, TieringContext};
use tokio::time::{sleep, timeout};

use crate::JoinedNode;
use crate::cluster::{BucketOwnership, ClusterView, ServingPermit, retry_request};
use crate::local_node::LocalNode;
use crate::run_history::{PositionRecords, RunHistory};
use crate::worker_request::WorkerRequest;

/// Verified sole voters wait this long for the bucket, and then campaign without its answer.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const LATER_ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct DirectoryCheck {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    ownership: Arc<BucketOwnership>,
    position_records: Arc<PositionRecords>,
    tiering: Arc<TieringContext>,
    run_history: Arc<RunHistory>,
    /// The state, and whether it keeps sole voters from campaigning.
    progress: Mutex<(DirectoryState, bool)>,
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
        }
    }

    /// Returns once the directory is current, or no replica depends on that.
    pub(crate) async fn check_directory(&self) {
        let mut state = DirectoryState::Unchecked;
        while self.set_state(state).await > 0 {
            let (max_duration, default_state) = match state {
                DirectoryState::Unchecked => (FIRST_ANSWER_TIMEOUT, DirectoryState::Unknown),
                _ => (LATER_ANSWER_TIMEOUT, state),
            };
            let result = timeout(max_duration, self.find_state()).await;
            let previous_state = std::mem::replace(&mut state, result.unwrap_or(default_state));
            if state == previous_state {
                sleep(POLL_INTERVAL).await;
            } else if state == DirectoryState::Outdated {
                tracing::warn!("this node has served from a later data directory");
            }
        }
    }

    /// Returns the number of replicas that `state` applies to.
    async fn set_state(&self, state: DirectoryState) -> usize {
        let counts =
            self.node.workers.call_all(|sender| WorkerRequest::SetDirectoryState(state, sender)).await;
        let replica_count = counts.iter().map(|counts| counts.replica_count).sum();
        let state = if replica_count > 0 { state } else { DirectoryState::Current };
        *self.progress.lock() = (state, counts.iter().any(|counts| counts.suspended_count > 0));
        replica_count
    }

    /// Returns whether a replica depends on an answer that the bucket has not given yet.
    pub(crate) fn is_pending(&self) -> bool {
        matches!(self.progress.lock().0, DirectoryState::Unchecked | DirectoryState::Unknown)
    }

    /// Waits until the bucket answers.
    ///
    /// Another copy of the cluster publishes positions too. They stop counting once a coordinator has announced a
    /// heartbeat that lacks their branch, which a superseded cluster does only after `cluster claim-bucket`.
    async fn find_state(&self) -> DirectoryState {
        let (node, run_id) = (self.node.config.node_id, self.node.environment.run_id);
        let mut records = retry_request(|| self.position_records.list_published_positions(node)).await;
        records.retain(|record| self.run_history.lacks_position(run_id, record.position));
        if let Some(heartbeat) = self.ownership.get_announced_heartbeat().filter(|_| !records.is_empty())
            && let Ok((lineage, _)) = OwnerRecords::new(&self.tiering).load_heartbeat(heartbeat).await
        {
            records.retain(|record| lineage.history.contains_branch(record.branch_id));
        }
        if records.is_empty() { DirectoryState::Current } else { DirectoryState::Outdated }
    }

    /// Returns whether this node has no serving permit, and the bucket shows that its directory is outdated.
    pub(crate) async fn is_outdated_without_permit(&self) -> bool {
        self.ownership.get_serving_permit() != ServingPermit::Granted
            && timeout(FIRST_ANSWER_TIMEOUT, self.find_state()).await == Ok(DirectoryState::Outdated)
    }

    /// With one replica, `cluster resume` also vouches for this node's directory.
    pub(crate) async fn trust_sole_replicas(&self) {
        if !self.cluster.has_other_replicas() {
            self.node.workers.call_all(WorkerRequest::TrustDisk).await;
        }
    }

    pub(crate) fn describe_remedy(&self) -> Option<String> {
        let id = self.node.config.node_id;
        match *self.progress.lock() {
            (DirectoryState::Outdated, true) => Some(format!(
                "Node {id} is the only voter of some groups, and has served from a later data directory. Start it \
                 on its latest data. If that is impossible, run `tailwater cluster recover`."
            )),
            (DirectoryState::Unknown, true) => Some(format!(
                "Node {id} is the only voter of some groups, and only the bucket can show whether its directory is \
                 outdated. If the object store stays unavailable, and node {id} runs on its latest data, run \
                 `tailwater cluster trust-disk {id} --skip-bucket-check`."
            )),
            _ => None,
        }
    }
}
