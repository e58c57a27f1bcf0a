//! Which process of each peer this node hears. See [`crate::duplicates`].

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_types::{NodeId, RunId};
use tokio::time::Instant;

/// A run stops being the active run after this long without a heartbeat.
pub(crate) const ACTIVE_RUN_TIMEOUT: Duration = Duration::from_secs(1);
/// A starting process replaces an active run that has been silent for this long, as after a power loss.
const TAKEOVER_TIMEOUT: Duration = Duration::from_millis(300);

/// A node's answer to `ControlRequest::GetActiveRun`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ActiveRun {
    pub run_id: RunId,
    /// False from a link reset until the next heartbeat, so that a
    /// restart does not wait for its dead predecessor.
    pub is_connected: bool,
    /// Whether the run has stated that it receives no heartbeats.
    pub is_yielding: bool,
}

/// The sender of `ControlRequest::GetActiveRun`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RunState {
    pub run_id: RunId,
    pub is_starting: bool,
    pub receives_heartbeats: bool,
}

/// The active run of each peer, and when its last heartbeat arrived.
#[derive(Default)]
pub(crate) struct ActiveRuns(Mutex<BTreeMap<NodeId, (ActiveRun, Instant)>>);

impl ActiveRuns {
    pub fn record_heartbeat(&self, node: NodeId, run_id: RunId) {
        let active_run = self.find_active_run(node);
        if active_run.is_none_or(|active_run| active_run.run_id == run_id || active_run.is_yielding) {
            let is_yielding =
                active_run.is_some_and(|active_run| active_run.run_id == run_id && active_run.is_yielding);
            self.0
                .lock()
                .insert(node, (ActiveRun { run_id, is_connected: true, is_yielding }, Instant::now()));
        }
    }

    pub fn record_link_reset(&self, node: NodeId) {
        self.0.lock().entry(node).and_modify(|(active_run, _)| active_run.is_connected = false);
    }

    /// Answers a process of `node`. One that `is_starting` does not wait for a silent active run, so that ends here.
    pub fn answer_request(&self, node: NodeId, state: RunState) -> Option<ActiveRun> {
        if let Some((active_run, _)) =
            self.0.lock().get_mut(&node).filter(|(active_run, _)| active_run.run_id == state.run_id)
        {
            active_run.is_yielding = !state.receives_heartbeats;
        }
        if state.is_starting {
            self.0
                .lock()
                .retain(|id, (_, received_at)| *id != node || received_at.elapsed() < TAKEOVER_TIMEOUT);
        }
        self.find_active_run(node)
    }

    /// Returns whether the heartbeats of `node` come from another run than `run_id`. A link reset does not end that,
    /// because the connections of two processes replace each other.
    pub fn has_other_active_run(&self, node: NodeId, run_id: RunId) -> bool {
        self.find_active_run(node).is_some_and(|active_run| active_run.run_id != run_id)
    }

    pub fn has_recent_heartbeat(&self) -> bool {
        self.0.lock().values().any(|(_, received_at)| received_at.elapsed() < ACTIVE_RUN_TIMEOUT)
    }

    /// Returns the time since the last heartbeat of `node`.
    pub fn find_heartbeat_age(&self, node: NodeId) -> Option<Duration> {
        self.0.lock().get(&node).map(|(_, received_at)| received_at.elapsed())
    }

    fn find_active_run(&self, node: NodeId) -> Option<ActiveRun> {
        let (active_run, received_at) = *self.0.lock().get(&node)?;
        (received_at.elapsed() < ACTIVE_RUN_TIMEOUT).then_some(active_run)
    }
}
