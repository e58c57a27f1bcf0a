//! Moves a node's readers to other nodes before it shuts down.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::RunningNode;
use crate::worker_request::WorkerRequest;

/// A worker can end this many tails at once without delaying the readers of other nodes.
const MAX_FINAL_TAIL_COUNT: usize = 100;
/// Longer than a new tail stays open, and than the pause after a response with many tails. The tails that remain
/// after this time without progress cannot end, because their clients do not read.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl RunningNode {
    /// Ends the tails at an even rate. Returns when few remain, at `deadline`, or when waiting would not help them.
    pub(crate) async fn hand_over_tails(&self, deadline: Instant) {
        self.health.set_tail_deadline(deadline);
        let (mut previous_count, mut progress_time) = (usize::MAX, Instant::now());
        while self.health.find_tail_deadline().is_some()
            && Instant::now() < deadline.min(progress_time + STALL_TIMEOUT)
        {
            let stats = self.node.workers.call_all_routers(WorkerRequest::GetStats).await;
            let counts = stats.iter().map(|(_, router)| router.open_tail_count);
            let excess_count: usize = counts.map(|count| count.saturating_sub(MAX_FINAL_TAIL_COUNT)).sum();
            if excess_count == 0 {
                return;
            }
            // The count grows while earlier requests are still opening their tails.
            if excess_count != previous_count {
                (previous_count, progress_time) = (excess_count, Instant::now());
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
