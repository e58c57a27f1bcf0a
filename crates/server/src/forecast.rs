//! Estimates how long the node will keep accepting appends, from the growth of its upload backlog and its rows.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tailwater_node::StorageUsage;
use tokio::time::{Instant, sleep};

use crate::process::Server;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Five minutes: several flush intervals, so that uploads and checkpoints average out.
const MAX_SAMPLE_COUNT: usize = 300;
/// The rows of an idle node vary by less than this.
const MIN_ROW_GROWTH_BYTES: u64 = 1 << 20;

/// Recent samples of the storage usage, oldest first.
#[derive(Default)]
pub(crate) struct Forecast(VecDeque<(Instant, StorageUsage)>);

impl Forecast {
    fn add_sample(&mut self, time: Instant, usage: StorageUsage) {
        if self.0.len() == MAX_SAMPLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((time, usage));
    }

    pub fn get_latest_usage(&self) -> Option<&StorageUsage> {
        self.0.back().map(|(_, usage)| usage)
    }

    pub fn get_headroom_bytes(&self) -> Option<u64> {
        self.get_latest_usage().map(|usage| usage.hot_headroom_bytes.min(usage.disk_headroom_bytes))
    }

    /// Returns zero while appends are refused, and infinity unless the backlog or the rows have grown.
    pub fn estimate_minutes(&self) -> f64 {
        let (Some((first_time, first)), Some((last_time, last))) = (self.0.front(), self.0.back()) else {
            return f64::INFINITY;
        };
        let minute_count = (*last_time - *first_time).as_secs_f64() / 60.0;
        let extrapolate_growth = |headroom_bytes, growth_bytes| match (headroom_bytes, growth_bytes) {
            (0, _) => 0.0,
            (_, 0) => f64::INFINITY,
            _ => minute_count * headroom_bytes as f64 / growth_bytes as f64,
        };
        let backlog_growth = last.untiered_bytes.saturating_sub(first.untiered_bytes);
        let row_growth = last.row_bytes.saturating_sub(first.row_bytes);
        let disk_growth = backlog_growth + if row_growth < MIN_ROW_GROWTH_BYTES { 0 } else { row_growth };
        extrapolate_growth(last.hot_headroom_bytes, backlog_growth)
            .min(extrapolate_growth(last.disk_headroom_bytes, disk_growth))
    }
}

pub(crate) async fn sample_storage_usage(server: Arc<Server>) {
    loop {
        if let Some(usage) = server.node.measure_storage_usage().await {
            server.forecast.lock().add_sample(Instant::now(), usage);
        }
        sleep(SAMPLE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extrapolate_recent_growth() {
        let (mut forecast, mut time) = (Forecast::default(), Instant::now());
        let mut untiered_bytes = 0;
        let mut estimate_after = |second_count, bytes_per_second| {
            for _ in 0..second_count {
                (time, untiered_bytes) = (time + SAMPLE_INTERVAL, untiered_bytes + bytes_per_second);
                forecast.add_sample(
                    time,
                    StorageUsage {
                        untiered_bytes,
                        row_bytes: 0,
                        hot_headroom_bytes: 12_000 - untiered_bytes,
                        disk_headroom_bytes: u64::MAX,
                    },
                );
            }
            forecast.estimate_minutes().round()
        };
        assert_eq!(estimate_after(1000, 0), f64::INFINITY);
        assert_eq!(estimate_after(300, 10), 15.0);
        assert_eq!(estimate_after(300, 0), f64::INFINITY);
        assert_eq!(estimate_after(1, 9000), 0.0);
    }

    #[test]
    fn extrapolate_growth_of_rows_to_the_end_of_the_disk() {
        let (mut forecast, start_time) = (Forecast::default(), Instant::now());
        for second in 0..=60 {
            let (row_bytes, disk_headroom_bytes) = (second << 20, (660 - second) << 20);
            let usage =
                StorageUsage { untiered_bytes: 0, row_bytes, hot_headroom_bytes: 1, disk_headroom_bytes };
            forecast.add_sample(start_time + Duration::from_secs(second), usage);
        }
        assert_eq!(forecast.estimate_minutes(), 10.0);
    }
}
