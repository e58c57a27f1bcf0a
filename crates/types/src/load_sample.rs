//! What the clients of some nodes did during a short interval, for `cluster top`.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// This many bytes cost about as much CPU time as a request.
const BYTES_PER_OPERATION: u64 = 4 << 10;

/// The traffic of one stream, prefix or token subject in [`LoadSample::DURATION`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Requests and batch items, including refused ones.
    pub requests: u64,
    /// The bytes of their bodies.
    pub request_bytes: u64,
    /// Events and parts of responses with stream bytes.
    pub deliveries: u64,
    /// Those stream bytes.
    pub delivered_bytes: u64,
}

impl Traffic {
    /// Returns the cost by which traffic is ranked.
    pub fn estimate_cost(&self) -> u64 {
        (self.requests + self.deliveries) * BYTES_PER_OPERATION + self.request_bytes + self.delivered_bytes
    }
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.requests += other.requests;
        self.request_bytes += other.request_bytes;
        self.deliveries += other.deliveries;
        self.delivered_bytes += other.delivered_bytes;
    }
}

/// Traffic by name, the most costly first.
pub type Ranking = Vec<(String, Traffic)>;

/// Adds up the `entries` with equal names, and returns the first [`LoadSample::MAX_ENTRY_COUNT`].
pub fn rank_traffic(entries: impl IntoIterator<Item = (String, Traffic)>) -> Ranking {
    let mut totals = BTreeMap::<String, Traffic>::new();
    entries.into_iter().for_each(|(name, traffic)| *totals.entry(name).or_default() += traffic);
    let mut ranking: Ranking = totals.into_iter().collect();
    ranking.sort_by_key(|(_, traffic)| std::cmp::Reverse(traffic.estimate_cost()));
    ranking.truncate(LoadSample::MAX_ENTRY_COUNT);
    ranking
}

/// The busiest streams, prefixes and token subjects. Their traffic is a lower bound, because each worker
/// reports only its busiest ones.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct LoadSample {
    pub total: Traffic,
    pub streams: Ranking,
    pub prefixes: Ranking,
    pub subjects: Ranking,
}

impl LoadSample {
    /// The interval of each sample. It is half of the timeout of a control call.
    pub const DURATION: Duration = Duration::from_secs(1);
    /// The length of each ranking.
    pub const MAX_ENTRY_COUNT: usize = 50;

    /// Combines the `samples` of different workers or nodes.
    pub fn merge_samples(samples: &[Self]) -> Self {
        let merge_rankings =
            |select: fn(&Self) -> &Ranking| rank_traffic(samples.iter().flat_map(select).cloned());
        let mut total = Traffic::default();
        samples.iter().for_each(|sample| total += sample.total);
        Self {
            total,
            streams: merge_rankings(|sample| &sample.streams),
            prefixes: merge_rankings(|sample| &sample.prefixes),
            subjects: merge_rankings(|sample| &sample.subjects),
        }
    }
}
