//! Decides when to seal a group's open segment.
//!
//! Each group has a fixed phase within `flush_interval`, and is sealed at its first phase point after
//! the segment became non-empty. Groups that start together therefore do not flush together. Time is
//! monotonic but starts from the wall clock, so a new leader keeps about the same phase points.

use std::time::Duration;

use tailwater_streams::TieringStatus;
use tailwater_types::{GroupId, SegmentId};

use crate::TieringConfig;
use crate::phase::get_phase_delay;

/// The age deadline of one group's open segment, with the interval that it follows from.
#[derive(Debug, Default)]
pub(crate) struct SealTimer(Option<((SegmentId, Duration), Duration)>);

/// The size and age limits of open segments.
pub(crate) struct SealPolicy {
    interval: Duration,
    seal_bytes: u64,
}

impl SealPolicy {
    pub fn new(config: &TieringConfig) -> Self {
        Self {
            interval: config.lifecycle.limit_wait(config.get_flush_interval()),
            seal_bytes: config.seal_bytes,
        }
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
        let inputs = (status.open_segment, self.interval);
        timer.0.take_if(|(previous_inputs, _)| *previous_inputs != inputs);
        let (_, deadline) = *timer.0.get_or_insert_with(|| (inputs, self.get_deadline(group, now)));
        now >= deadline || status.open_byte_count >= self.seal_bytes
    }

    /// Returns the group's first phase point after `now`.
    fn get_deadline(&self, group: GroupId, now: Duration) -> Duration {
        now.saturating_add(get_phase_delay(group, self.interval, now))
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
