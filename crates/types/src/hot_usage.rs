//! How full a node's hot budget is, and which backlog that allows one stream. See `journal/hot-budget-shares.md`.

use serde::{Deserialize, Serialize};

use crate::limits::MAX_APPEND_BYTES;

/// A stream with at most this backlog is refused only at an exhausted budget.
const MIN_STREAM_LIMIT_BYTES: u64 = 16 << 10;
/// From half to three quarters of the budget, a stream's part of the free space halves this many times.
const HALVING_COUNT: u64 = 10;
/// Streams whose backlogs differ by less than this factor are alike, and none of them yields to the others.
const SIMILARITY_FACTOR: u64 = 64;
/// In the last one of this many parts of the budget, a stream yields to any much smaller one.
const RESERVE_DIVISOR: u64 = 16;
/// Replaces [`SIMILARITY_FACTOR`] there. A new leader knows no deleted bytes, so it can grant each stream its limit again.
const RESERVE_SIMILARITY_FACTOR: u64 = 8;

/// A node's untiered bytes and its budget for them. The default limits nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotUsage {
    used_bytes: u64,
    budget_bytes: u64,
}

/// The backlogs of the small streams that a leader writes to.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SmallBacklogs {
    /// The smallest one, which is zero if a recently written stream is completely uploaded.
    pub min_bytes: u64,
    /// That of the stream which an eighth of the streams with a backlog are below.
    pub low_quantile_bytes: u64,
}

impl HotUsage {
    /// Returns the default up to half of the budget, and for a backlog that one append can cause.
    pub fn new(used_bytes: u64, budget_bytes: u64) -> Self {
        let is_limiting = used_bytes > (budget_bytes / 2).max(MAX_APPEND_BYTES as u64);
        if is_limiting { Self { used_bytes, budget_bytes } } else { Self::default() }
    }

    /// Returns whether the node limits the backlogs of streams.
    pub fn is_limiting(self) -> bool {
        self.budget_bytes > 0
    }

    /// Returns the backlog up to which a stream may grow beside `others`. It falls as the budget fills.
    pub fn compute_stream_limit(self, others: SmallBacklogs) -> u64 {
        if !self.is_limiting() {
            return u64::MAX;
        }
        let (free_bytes, half_bytes) =
            (self.budget_bytes.saturating_sub(self.used_bytes), self.budget_bytes / 2);
        let halving_bytes = (half_bytes / 2 / HALVING_COUNT).max(1);
        let share_bytes =
            free_bytes >> (half_bytes.saturating_sub(free_bytes) / halving_bytes).min(HALVING_COUNT);
        let is_in_reserve = free_bytes < self.budget_bytes / RESERVE_DIVISOR;
        let similar_bytes = if is_in_reserve {
            others.min_bytes.saturating_mul(RESERVE_SIMILARITY_FACTOR)
        } else {
            others.low_quantile_bytes.saturating_mul(SIMILARITY_FACTOR)
        };
        share_bytes.max(similar_bytes).min(half_bytes).max(MIN_STREAM_LIMIT_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET_BYTES: u64 = 16 << 30;

    fn compute_limit(used_percent: u64, min_bytes: u64, low_quantile_bytes: u64) -> u64 {
        HotUsage::new(BUDGET_BYTES * used_percent / 100, BUDGET_BYTES)
            .compute_stream_limit(SmallBacklogs { min_bytes, low_quantile_bytes })
    }

    #[test]
    fn lower_the_limit_as_the_budget_fills() {
        let limits_kib = [50, 51, 61, 71, 75, 90, 99, 100].map(|percent| compute_limit(percent, 0, 0) >> 10);
        assert_eq!(limits_kib, [u64::MAX >> 10, 8_220_835, 408_944, 19_005, 4096, 1638, 163, 16]);
        assert!((0..=110).rev().map(|percent| compute_limit(percent, 300, 20_000)).is_sorted());
    }

    #[test]
    fn exempt_similar_streams_but_not_one_with_half_of_the_budget() {
        assert_eq!([93, 94].map(|percent| compute_limit(percent, 1 << 20, 2 << 20)), [128 << 20, 8 << 20]);
        assert_eq!(compute_limit(51, 1 << 40, 1 << 40), BUDGET_BYTES / 2);
    }

    #[test]
    fn limit_nothing_in_a_budget_that_one_append_can_fill() {
        assert!(!HotUsage::new(MAX_APPEND_BYTES as u64, MAX_APPEND_BYTES as u64).is_limiting());
    }

    #[test]
    fn tolerate_any_report_of_a_peer() {
        for (used_bytes, budget_bytes) in [(0, 1), (0, u64::MAX), (u64::MAX, 1), (u64::MAX, u64::MAX)] {
            let limit_bytes =
                HotUsage { used_bytes, budget_bytes }.compute_stream_limit(SmallBacklogs::default());
            assert!(limit_bytes >= MIN_STREAM_LIMIT_BYTES);
        }
    }
}
