//! Keeps a second process with a node's ID from serving beside the first.
//!
//! Generations already keep such processes from losing data, but they would supersede each other endlessly.
//! So each node tracks the *active run* of each peer: the one whose heartbeats it has received without a
//! gap. A starting process is refused if a peer keeps hearing another active run. If a partition has hidden the
//! two processes from each other, both later ask the same peer, and the one that is not its active run is refused.
//! An active run that receives no heartbeats yields to any other run, because the peers send to that one.
//! A refused data directory stays refused, or a supervisor would start it when the other process restarts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tailwater_types::{Priority, RunId};
use tokio::time::{Instant, sleep, timeout};

use crate::NodeError;
use crate::active_runs::{ACTIVE_RUN_TIMEOUT, ActiveRun, ActiveRuns, RunState};
use crate::cluster::ClusterView;
use crate::control::ControlRequest;
use crate::local_node::LocalNode;

/// The file that keeps a refused data directory from starting, until an operator removes it.
pub const DUPLICATE_PATH: &str = "DUPLICATE";
const ASKED_PEER_COUNT: usize = 3;
/// The longest delay that an unreachable peer adds to a start.
pub(crate) const STARTUP_CALL_TIMEOUT: Duration = Duration::from_millis(300);
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A starting process is refused once another has been the active run for this long.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(4);
/// The same for the last run on this machine, whose heartbeats the kernel can still deliver after its exit.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(120);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A serving process exits after this many consecutive checks have found the same other active run.
const MAX_CONFLICT_COUNT: u32 = 3;

// The run before a restart is never found in two checks.
const _: () = assert!(ACTIVE_RUN_TIMEOUT.as_millis() < CHECK_INTERVAL.as_millis());

/// Asks peers whether another process has this node's ID.
pub(crate) struct DuplicateDetector {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
}

impl DuplicateDetector {
    pub(crate) fn new(node: &Arc<LocalNode>, cluster: &Arc<ClusterView>) -> Self {
        Self { node: node.clone(), cluster: cluster.clone() }
    }

    pub(crate) async fn wait_for_exclusive_id(&self) -> Result<(), NodeError> {
        let disk = self.node.environment.disk.clone();
        let refusal = self
            .node
            .environment
            .executor
            .run(Priority::Checkpoint, move || disk.read_file(DUPLICATE_PATH))
            .await;
        if refusal.map_err(NodeError::wrap_io_error("read the file `DUPLICATE`"))?.is_some() {
            return Err(NodeError::DuplicateId(self.node.config.node_id));
        }
        let start_time = Instant::now();
        let (mut conflict_count, mut other_run_ids) = (0, BTreeSet::new());
        let mut max_duration = STARTUP_TIMEOUT;
        while STARTUP_POLL_INTERVAL * conflict_count < max_duration {
            let addresses = self.list_asked_peers();
            let calls = addresses
                .iter()
                .map(|address| timeout(STARTUP_CALL_TIMEOUT, self.request_active_run(address, None)));
            let active_runs = join_all(calls).await.into_iter().flatten().flatten();
            // An active run that has outlasted the timeout is running, so its link reset does not end the wait.
            let is_running =
                |active_run: &ActiveRun| active_run.is_connected || start_time.elapsed() > ACTIVE_RUN_TIMEOUT;
            let run_ids: Vec<_> =
                active_runs.filter(is_running).map(|active_run| active_run.run_id).collect();
            if run_ids.is_empty() {
                return Ok(());
            }
            other_run_ids.extend(run_ids);
            conflict_count += 1;
            if STARTUP_POLL_INTERVAL * conflict_count == STARTUP_TIMEOUT
                && other_run_ids.iter().eq(&self.find_local_predecessor())
            {
                tracing::warn!(
                    "waiting until the peers receive no more heartbeats from the previous process"
                );
                max_duration = PREDECESSOR_TIMEOUT;
            }
            sleep(STARTUP_POLL_INTERVAL).await;
        }
        self.refuse_data_directory().await
    }

    /// Returns the last run that has written to this node's freshness marker. It has released the marker's lock.
    fn find_local_predecessor(&self) -> Option<RunId> {
        let (environment, cluster_id) = (&self.node.environment, self.cluster.descriptor.cluster_id);
        environment.marker.select_owner(cluster_id, self.node.config.node_id, environment.run_id).ok()?;
        Some(environment.marker.load_position()?.run_id)
    }

    async fn refuse_data_directory(&self) -> Result<(), NodeError> {
        let disk = self.node.environment.disk.clone();
        let result = self
            .node
            .environment
            .executor
            .run(Priority::Checkpoint, move || disk.replace_file(DUPLICATE_PATH, &[]))
            .await;
        result.map_err(NodeError::wrap_io_error("write the file `DUPLICATE`"))?;
        Err(NodeError::DuplicateId(self.node.config.node_id))
    }

    /// Fails once the first peer that knows an active run keeps naming another process.
    pub(crate) async fn watch_for_duplicate(&self, active_runs: &ActiveRuns) -> Result<(), NodeError> {
        let (mut other_run_id, mut conflict_count) = (None, 0);
        while conflict_count < MAX_CONFLICT_COUNT {
            sleep(CHECK_INTERVAL).await;
            let run_id = self
                .find_active_run_id(active_runs)
                .await
                .filter(|run_id| *run_id != self.node.environment.run_id);
            if std::mem::replace(&mut other_run_id, run_id) != run_id {
                conflict_count = 0;
            }
            conflict_count += u32::from(run_id.is_some());
        }
        self.refuse_data_directory().await
    }

    async fn find_active_run_id(&self, active_runs: &ActiveRuns) -> Option<RunId> {
        for address in self.list_asked_peers() {
            if let Some(active_run) = self.request_active_run(&address, Some(active_runs)).await {
                return Some(active_run.run_id);
            }
        }
        None
    }

    /// A starting process has no `active_runs`.
    async fn request_active_run(&self, address: &str, active_runs: Option<&ActiveRuns>) -> Option<ActiveRun> {
        let (cluster_id, node) = (self.cluster.descriptor.cluster_id, self.node.config.node_id);
        let state = RunState {
            run_id: self.node.environment.run_id,
            is_starting: active_runs.is_none(),
            // Without replication peers, both processes would yield.
            receives_heartbeats: active_runs.is_some_and(ActiveRuns::has_recent_heartbeat)
                || self.cluster.collect_replication_peers().is_empty(),
        };
        self.node.call_node(address, &ControlRequest::GetActiveRun { cluster_id, node, state }).await.ok()?
    }

    fn list_asked_peers(&self) -> Vec<String> {
        self.cluster.list_observer_addresses().into_iter().take(ASKED_PEER_COUNT).collect()
    }
}
