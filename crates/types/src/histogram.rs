//! Distributions of durations, for metrics.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// Counts durations in buckets whose upper bounds double from 125 µs to about 33 s. Any thread may record.
#[derive(Debug, Default)]
pub struct LatencyHistogram {
    /// Not cumulative. The last bucket has no upper bound.
    buckets: [AtomicU64; Self::BUCKET_COUNT],
    total_microseconds: AtomicU64,
}

impl LatencyHistogram {
    /// The number of buckets.
    pub const BUCKET_COUNT: usize = 20;
    const FIRST_BOUND_MICROSECONDS: u64 = 125;

    /// Returns the inclusive upper bound of the bucket at `index`, in seconds.
    pub fn get_bound_seconds(index: usize) -> f64 {
        if index + 1 == Self::BUCKET_COUNT {
            f64::INFINITY
        } else {
            (Self::FIRST_BOUND_MICROSECONDS << index) as f64 / 1e6
        }
    }

    /// Adds one sample.
    #[inline]
    pub fn record_duration(&self, duration: Duration) {
        let microseconds = duration.as_micros() as u64;
        let index =
            microseconds.div_ceil(Self::FIRST_BOUND_MICROSECONDS).next_power_of_two().ilog2() as usize;
        self.buckets[index.min(Self::BUCKET_COUNT - 1)].fetch_add(1, Ordering::Relaxed);
        self.total_microseconds.fetch_add(microseconds, Ordering::Relaxed);
    }

    /// Returns the number of samples in the bucket at `index`.
    pub fn get_bucket_count(&self, index: usize) -> u64 {
        self.buckets[index].load(Ordering::Relaxed)
    }

    /// Returns the sum of all samples.
    pub fn get_total_duration(&self) -> Duration {
        Duration::from_micros(self.total_microseconds.load(Ordering::Relaxed))
    }
}

impl Clone for LatencyHistogram {
    fn clone(&self) -> Self {
        let copy_counter = |counter: &AtomicU64| AtomicU64::new(counter.load(Ordering::Relaxed));
        Self {
            buckets: self.buckets.each_ref().map(copy_counter),
            total_microseconds: copy_counter(&self.total_microseconds),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_each_duration_in_first_bucket_that_bounds_it() {
        for microseconds in [0, 125, 126, 250, 251, 4000, 4001, 32_768_000, 32_768_001, 1 << 40] {
            let histogram = LatencyHistogram::default();
            histogram.record_duration(Duration::from_micros(microseconds));
            let is_bound =
                |&index: &usize| microseconds as f64 / 1e6 <= LatencyHistogram::get_bound_seconds(index);
            let expected_index = (0..LatencyHistogram::BUCKET_COUNT).find(is_bound).unwrap();
            assert_eq!(histogram.get_bucket_count(expected_index), 1, "{microseconds}");
        }
    }
}
