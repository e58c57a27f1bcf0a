//! A mergeable latency histogram.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Latencies in microseconds, accurate to 1% or 4 µs. Percentiles are rounded up.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "SerializedHistogram", from = "SerializedHistogram")]
pub struct LatencyHistogram(Histogram<u64>);

impl Default for LatencyHistogram {
    fn default() -> Self {
        let mut histogram = Histogram::new_with_bounds(4, 8, 2).expect("bounds are valid");
        histogram.auto(true);
        Self(histogram)
    }
}

impl LatencyHistogram {
    pub(crate) fn record_latency(&mut self, latency_us: u64) {
        self.record_many(latency_us, 1);
    }

    fn record_many(&mut self, latency_us: u64, count: u64) {
        self.0.record_n(latency_us.min(1 << 40), count).expect("histogram resizes automatically");
    }

    /// Adds the samples of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.get_buckets().for_each(|(latency_us, count)| self.record_many(latency_us, count));
    }

    fn get_buckets(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
    }

    /// Returns the number of samples.
    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns the latency at `percentile` (0 to 100) in milliseconds, or 0 without samples.
    pub fn get_percentile_ms(&self, percentile: f64) -> f64 {
        if self.0.is_empty() { 0.0 } else { self.0.value_at_percentile(percentile) as f64 / 1000.0 }
    }
}

/// Only `buckets` is read back; the other fields are derived from it.
#[derive(Serialize, Deserialize)]
struct SerializedHistogram {
    count: u64,
    p50_ms: f64,
    p90_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
    /// `(latency in microseconds, count)`.
    buckets: Vec<(u64, u64)>,
}

impl From<LatencyHistogram> for SerializedHistogram {
    fn from(histogram: LatencyHistogram) -> Self {
        Self {
            count: histogram.get_count(),
            p50_ms: histogram.get_percentile_ms(50.0),
            p90_ms: histogram.get_percentile_ms(90.0),
            p99_ms: histogram.get_percentile_ms(99.0),
            p999_ms: histogram.get_percentile_ms(99.9),
            max_ms: histogram.get_percentile_ms(100.0),
            buckets: histogram.get_buckets().collect(),
        }
    }
}

impl From<SerializedHistogram> for LatencyHistogram {
    fn from(serialized: SerializedHistogram) -> Self {
        let mut histogram = Self::default();
        serialized
            .buckets
            .into_iter()
            .for_each(|(latency_us, count)| histogram.record_many(latency_us, count));
        histogram
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merge_serialized_parts_without_loss() {
        let [mut whole, mut fast, mut slow] = std::array::from_fn(|_| LatencyHistogram::default());
        for latency_us in (0..100_000).step_by(7) {
            whole.record_latency(latency_us);
            if latency_us < 90_000 { &mut fast } else { &mut slow }.record_latency(latency_us);
        }
        fast.merge(&serde_json::from_str(&serde_json::to_string(&slow).unwrap()).unwrap());
        assert_eq!(serde_json::to_value(&fast).unwrap(), serde_json::to_value(&whole).unwrap());
        assert!((99.0..100.0).contains(&fast.get_percentile_ms(99.0)));
    }
}
