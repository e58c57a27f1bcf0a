//! Transfers a node's leaderships before it shuts down.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::Node;

const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A handover ends when no leadership has moved for this long, as when all nodes stop together.
const HANDOVER_STALL_TIMEOUT: Duration = Duration::from_millis(400);

impl Node {
    /// Makes the node unready from now on, and waits while its leaderships move to other nodes.
    pub async fn hand_over_leadership(&self) {
        let Some(shared) = self.shared.get() else { return };
        shared.is_stopping.store(true, Ordering::Relaxed);
        self.request_report();
        if self.get_descriptor().is_none_or(|descriptor| descriptor.replica_count == 1) {
            return;
        }
        let (mut lowest_count, mut progress_time) = (usize::MAX, Instant::now());
        while lowest_count > 0 && progress_time.elapsed() < HANDOVER_STALL_TIMEOUT {
            sleep(HANDOVER_POLL_INTERVAL).await;
            let statuses = self.list_group_statuses().await;
            let leader_count =
                statuses.iter().filter(|status| status.leader == Some(self.config.node_id)).count();
            if leader_count < lowest_count {
                (lowest_count, progress_time) = (leader_count, Instant::now());
            }
        }
    }
}
