//! The median of the nodes' queue delays, which the coordinator computes for triples. Two peers are too few to tell what is normal.
//!
//! A node's *queue delay* is the part of its mean commit delay that exceeds its minimum.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_placement::ClusterLayout;
use tailwater_types::{CommitDelay, NodeId};
use tokio::time::Instant;

use super::{ClusterMessage, ClusterView, get_silence_timeout};

/// With fewer busy nodes, moving leaderships would only move the bottleneck.
const MIN_NODE_COUNT: usize = 4;
/// The median stays valid for this many silence timeouts, which covers a change of the coordinator.
const MEDIAN_LIFETIME_FACTOR: u32 = 5;

/// Each delay has the time at which it expires.
#[derive(Debug, Default)]
pub(super) struct QueueDelays {
    /// Empty unless this node is or was the coordinator.
    reported_delays: BTreeMap<NodeId, (Duration, Instant)>,
    median: Option<(Duration, Instant)>,
}

impl QueueDelays {
    fn compute_median(&mut self, now: Instant) -> Option<Duration> {
        self.reported_delays.retain(|_, (_, expiry)| now < *expiry);
        let mut delays: Vec<_> = self.reported_delays.values().map(|(delay, _)| *delay).collect();
        let middle_index = delays.len() / 2;
        (delays.len() >= MIN_NODE_COUNT).then(|| *delays.select_nth_unstable(middle_index).1)
    }
}

impl ClusterView {
    /// An idle node has no `commit_delay`, and sends nothing.
    pub(super) fn report_queue_delay(&self, coordinator: NodeId, commit_delay: Option<CommitDelay>) {
        if let Some(delay) = commit_delay.filter(|_| self.get_map().get_layout() == ClusterLayout::Triples) {
            self.send_cluster_message(
                coordinator,
                &ClusterMessage::QueueDelay(delay.mean.saturating_sub(delay.min)),
            );
        }
    }

    pub(super) fn answer_queue_delay(&self, source: NodeId, delay: Duration) {
        if !self.is_coordinator() {
            return;
        }
        let (now, lifetime) = (Instant::now(), get_silence_timeout(&self.get_map()));
        self.queue_delays.lock().reported_delays.insert(source, (delay, now + lifetime));
        let median = self.queue_delays.lock().compute_median(now);
        if let Some(median) = median {
            self.send_cluster_message(source, &ClusterMessage::MedianQueueDelay(median));
        }
    }

    pub(super) fn record_median_queue_delay(&self, median: Duration) {
        let lifetime = MEDIAN_LIFETIME_FACTOR * get_silence_timeout(&self.get_map());
        self.queue_delays.lock().median = Some((median, Instant::now() + lifetime));
    }

    /// Returns `None` unless this node is one of several busy ones in triples.
    pub(crate) fn find_median_queue_delay(&self) -> Option<Duration> {
        self.queue_delays
            .lock()
            .median
            .filter(|(_, expiry)| Instant::now() < *expiry)
            .map(|(median, _)| median)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compute_median_only_of_enough_current_reports() {
        let start_time = Instant::now();
        // Node `id` reports `id` ms, which expires after `id` s.
        let build_entry =
            |id: u32| (NodeId(id), (id * Duration::from_millis(1), start_time + id * Duration::from_secs(1)));
        let mut delays = QueueDelays { reported_delays: (1..=7).map(build_entry).collect(), median: None };
        let medians =
            [0, 3, 4].map(|seconds| delays.compute_median(start_time + Duration::from_secs(seconds)));
        assert_eq!(medians, [Some(4), Some(6), None].map(|ms| ms.map(Duration::from_millis)));
    }
}
