//! Transfers a node's leaderships before it shuts down.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::RunningNode;

const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A handover ends when no leadership has moved for this long, as when all nodes stop together.
const HANDOVER_STALL_TIMEOUT: Duration = Duration::from_millis(400);

impl RunningNode {
    pub(crate) async fn hand_over_leadership(&self) {
        self.health.mark_stopping();
        self.cluster.request_report();
        if !self.cluster.has_other_replicas() {
            return;
        }
        let (mut lowest_count, mut progress_time) = (usize::MAX, Instant::now());
        while lowest_count > 0 && progress_time.elapsed() < HANDOVER_STALL_TIMEOUT {
            sleep(HANDOVER_POLL_INTERVAL).await;
            let statuses = self.node.workers.list_group_statuses().await;
            let leader_count =
                statuses.iter().filter(|status| status.leader == Some(self.node.config.node_id)).count();
            if leader_count < lowest_count {
                (lowest_count, progress_time) = (leader_count, Instant::now());
            }
        }
    }
}
