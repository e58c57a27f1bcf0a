//! Bounds the CPU time that a worker spends on refusing writes.
//!
//! A refusal is cheap, but clients that retry at once can ask for any number of them. A connection that
//! causes refusals above the worker's allowance therefore has its input paused. Other connections never
//! wait. See `journal/overload.md`.

use std::time::Duration;

use tokio::time::Instant;

/// Ten times the CPU time of one refusal, and of a turn's system calls, so that they take a tenth.
const REFUSAL_DELAY: Duration = Duration::from_micros(12);
const TURN_DELAY: Duration = Duration::from_micros(100);
/// Refusals may be this far ahead of the allowance before input is paused.
const BURST_TOLERANCE: Duration = Duration::from_millis(50);
/// A paused connection's other requests wait too, so the pause is limited.
const MAX_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RefusalPacer {
    /// When the refusals so far would have been within the allowance.
    virtual_time: Option<Instant>,
}

impl RefusalPacer {
    /// Records one turn's refusals, and returns until when its connection must not read.
    pub fn record_refusals(&mut self, refusal_count: u32, now: Instant) -> Option<Instant> {
        let start = self.virtual_time.map_or(now, |time| time.max(now));
        let end = (start + TURN_DELAY + REFUSAL_DELAY * refusal_count).min(now + BURST_TOLERANCE + MAX_PAUSE);
        self.virtual_time = Some(end);
        (end > now + BURST_TOLERANCE).then(|| end - BURST_TOLERANCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_only_above_allowance() {
        let (mut pacer, mut now) = (RefusalPacer::default(), Instant::now());
        for _ in 0..1000 {
            now += Duration::from_millis(2);
            assert_eq!(pacer.record_refusals(100, now), None);
        }
        let pause_ends: Vec<_> = (0..1000).filter_map(|_| pacer.record_refusals(100, now)).collect();
        assert!(pause_ends.is_sorted() && (950..1000).contains(&pause_ends.len()));
        assert_eq!(pause_ends.last(), Some(&(now + MAX_PAUSE)));
    }
}
