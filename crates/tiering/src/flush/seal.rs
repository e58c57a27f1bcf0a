//! Decides when to seal a group's open segment.
//!
//! Each group has a fixed phase within `flush_interval`, and is sealed at its first phase point after
//! the segment became non-empty. Groups that start together therefore do not flush together. Time is
//! monotonic but starts from the wall clock, so a new leader keeps about the same phase points.

use std::time::Duration;

use tailwater_streams::TieringStatus;
use tailwater_types::{GroupId, SegmentId};

use crate::TieringConfig;

/// 2^32 divided by the golden ratio. Its multiples spread any arithmetic sequence of group IDs.
const PHASE_MULTIPLIER: u32 = 0x9e37_79b9;

/// The age deadline of one group's open segment.
#[derive(Debug, Default)]
pub(crate) struct SealTimer(Option<(SegmentId, Duration)>);

/// The size and age limits of open segments.
pub(crate) struct SealPolicy {
    interval_ms: u128,
    seal_bytes: u64,
}

impl SealPolicy {
    pub fn new(config: &TieringConfig) -> Self {
        Self { interval_ms: config.flush_interval.as_millis().max(1), seal_bytes: config.seal_bytes }
    }

    /// Returns whether the open segment should be sealed, and starts `timer` for a new segment.
    pub fn is_seal_due(
        &self,
        timer: &mut SealTimer,
        group: GroupId,
        status: &TieringStatus,
        now: Duration,
    ) -> bool {
        if status.open_since.is_none() {
            return false;
        }
        timer.0.take_if(|(segment, _)| *segment != status.open_segment);
        let (_, deadline) =
            *timer.0.get_or_insert_with(|| (status.open_segment, self.get_deadline(group, now)));
        now >= deadline || status.open_byte_count >= self.seal_bytes
    }

    /// Returns the group's first phase point after `now`.
    fn get_deadline(&self, group: GroupId, now: Duration) -> Duration {
        let phase_ms = (u128::from(group.0.wrapping_mul(PHASE_MULTIPLIER)) * self.interval_ms) >> 32;
        let remaining_ms = self.interval_ms - (now.as_millis() + phase_ms) % self.interval_ms;
        now.saturating_add(Duration::from_millis(remaining_ms.try_into().unwrap_or(u64::MAX)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spread_deadlines_over_the_interval() {
        let policy = SealPolicy::new(&TieringConfig::default());
        let now = Duration::from_millis(1_800_000_012_345);
        for stride in [1, 3] {
            let mut counts_by_second = [0; 60];
            for group in (0..3072).step_by(stride).map(GroupId) {
                let delay = policy.get_deadline(group, now) - now;
                counts_by_second[(delay.as_millis() as usize - 1) / 1000] += 1;
            }
            let mean = 3072 / stride / 60;
            assert!(counts_by_second.iter().all(|&count| count <= mean + 4), "{counts_by_second:?}");
        }
    }
}
