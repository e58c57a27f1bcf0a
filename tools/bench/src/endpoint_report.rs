//! The deliveries of one endpoint, which attribute a run's slow ones to nodes and seconds.

use serde::{Deserialize, Serialize};

use crate::LatencyHistogram;

/// The upper bounds of all but the last of a second's counts.
const LATENCY_BOUNDS_MS: [u64; 7] = [12, 25, 50, 100, 200, 400, 800];

#[derive(Default, Serialize, Deserialize)]
pub struct EndpointReport {
    /// In the measured interval.
    pub delivery: LatencyHistogram,
    /// For each second of the timeline, the deliveries within each of [`LATENCY_BOUNDS_MS`], and then the slower ones.
    pub timeline: Vec<[u32; LATENCY_BOUNDS_MS.len() + 1]>,
}

impl EndpointReport {
    pub(crate) fn count_delivery(&mut self, second: usize, latency_us: u64) {
        self.timeline.resize(self.timeline.len().max(second + 1), Default::default());
        self.timeline[second][LATENCY_BOUNDS_MS.partition_point(|bound| bound * 1000 < latency_us)] += 1;
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.delivery.merge(&other.delivery);
        self.timeline.resize(self.timeline.len().max(other.timeline.len()), Default::default());
        let counts = self.timeline.as_flattened_mut().iter_mut();
        counts.zip(other.timeline.as_flattened()).for_each(|(count, other_count)| *count += other_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merge_counts_by_second_and_latency() {
        let [mut report, mut other] = std::array::from_fn(|_| EndpointReport::default());
        report.count_delivery(0, 12_000);
        other.count_delivery(0, 12_001);
        other.count_delivery(1, 900_000);
        report.merge(&other);
        assert_eq!(report.timeline, [[1, 1, 0, 0, 0, 0, 0, 0], [0, 0, 0, 0, 0, 0, 0, 1]]);
    }
}
