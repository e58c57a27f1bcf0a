//! Moves a node's readers to other nodes before it shuts down. See `journal/planned-stops.md`.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::RunningNode;
use crate::health::DrainPeriod;

/// The time that a change of the route map takes to reach the clients, which poll it once a second.
pub const ROUTE_PROPAGATION_DELAY: Duration = Duration::from_millis(1500);
/// A worker can end this many tails at once without delaying the readers of other nodes.
const MAX_FINAL_TAIL_COUNT: usize = 100;
/// Longer than a new tail stays open, and than the pause after a response with many tails. The tails that remain
/// after this time without progress do not leave, because their clients return or do not read.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl RunningNode {
    /// Returns when few tails remain, at `deadline`, or when waiting would not help them. The result is whether it has waited.
    pub(crate) async fn hand_over_tails(&self, deadline: Instant) -> bool {
        let drain = &self.health.tail_drain;
        // A tail that ended earlier would return, because its client's map still names this node.
        let start_time = deadline.min(Instant::now() + ROUTE_PROPAGATION_DELAY);
        let period = drain.begin_period(DrainPeriod { start_time, deadline });
        self.cluster.request_report();
        let (mut lowest_count, mut progress_time) = (usize::MAX, Instant::now());
        let count_excess_tails = || {
            drain.iter_tail_counts().map(|count| count.saturating_sub(MAX_FINAL_TAIL_COUNT)).sum::<usize>()
        };
        let mut has_waited = false;
        while self.health.find_drain_period().is_some()
            && Instant::now() < deadline.min(progress_time + STALL_TIMEOUT)
            && let excess_count @ 1.. = count_excess_tails()
        {
            if excess_count < lowest_count || Instant::now() < period.start_time {
                (lowest_count, progress_time) = (excess_count, Instant::now());
            }
            has_waited = true;
            sleep(POLL_INTERVAL).await;
        }
        has_waited
    }
}
