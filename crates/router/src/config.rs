//! Settings.

use std::time::Duration;

use tailwater_types::{NodeId, Partitioning, WorkerIndex};

/// A time on the router's clock, or a duration, in milliseconds.
pub(crate) type Millis = u64;

/// The longest interval between calls of [`crate::RouterHandle::handle_tick`] that the timeouts assume.
pub const TICK_INTERVAL: Duration = Duration::from_millis(20);

/// Settings of one worker's router.
#[derive(Debug, Clone, Copy)]
pub struct RouterConfig {
    /// This node.
    pub node_id: NodeId,
    /// This worker.
    pub worker: WorkerIndex,
    /// How the cluster assigns names to groups.
    pub partitioning: Partitioning,
    /// Source of session and request IDs. Must be random: different for each node and process run.
    pub seed: u64,
    /// Limit on this router's request payloads, read pages and tail windows.
    pub memory_budget_bytes: usize,
}

impl RouterConfig {
    pub(crate) fn get_window_budget_bytes(&self) -> usize {
        self.memory_budget_bytes / 4
    }

    pub(crate) fn get_request_budget_bytes(&self) -> usize {
        self.memory_budget_bytes - self.get_window_budget_bytes()
    }
}
