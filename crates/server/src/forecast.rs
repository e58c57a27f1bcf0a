//! Estimates how long the node will keep accepting appends, from the growth of its upload backlog.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tailwater_node::StorageUsage;
use tokio::time::{Instant, sleep};

use crate::process::Server;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Five minutes: several flush intervals, so that uploads and checkpoints average out.
const MAX_SAMPLE_COUNT: usize = 300;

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

    pub fn get_headroom_bytes(&self) -> Option<u64> {
        Some(self.0.back()?.1.headroom_bytes)
    }

    /// Returns zero while appends are refused, and infinity unless the backlog has grown.
    pub fn estimate_minutes(&self) -> f64 {
        let (Some((first_time, first)), Some((last_time, last))) = (self.0.front(), self.0.back()) else {
            return f64::INFINITY;
        };
        match (last.headroom_bytes, last.untiered_bytes.saturating_sub(first.untiered_bytes)) {
            (0, _) => 0.0,
            (_, 0) => f64::INFINITY,
            (headroom_bytes, growth_bytes) => {
                (*last_time - *first_time).as_secs_f64() / 60.0 * headroom_bytes as f64 / growth_bytes as f64
            }
        }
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
                    StorageUsage { untiered_bytes, headroom_bytes: 12_000 - untiered_bytes },
                );
            }
            forecast.estimate_minutes().round()
        };
        assert_eq!(estimate_after(1000, 0), f64::INFINITY);
        assert_eq!(estimate_after(300, 10), 15.0);
        assert_eq!(estimate_after(300, 0), f64::INFINITY);
        assert_eq!(estimate_after(1, 9000), 0.0);
    }
}
