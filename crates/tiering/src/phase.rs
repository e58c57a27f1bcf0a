//! Spreads the groups' periodic work evenly over its period.
//!
//! Each group has a fixed phase on the wall clock, so a new leader keeps about the same phase points.

use std::time::Duration;

use tailwater_types::GroupId;

/// 2^32 divided by the golden ratio. Its multiples spread any arithmetic sequence of group IDs.
const PHASE_MULTIPLIER: u32 = 0x9e37_79b9;

/// Returns the time from `now` to the group's next phase point: above zero and at most `period`.
pub(crate) fn get_phase_delay(group: GroupId, period: Duration, now: Duration) -> Duration {
    let period_ms = period.as_millis().max(1);
    let phase_ms = (u128::from(group.0.wrapping_mul(PHASE_MULTIPLIER)) * period_ms) >> 32;
    let remaining_ms = period_ms - (now.as_millis() + phase_ms) % period_ms;
    Duration::from_millis(remaining_ms.try_into().unwrap_or(u64::MAX))
}
