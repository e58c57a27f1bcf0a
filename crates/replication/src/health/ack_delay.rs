//! How long one node takes to acknowledge entries: its network, CPU and disk together.

use std::time::Duration;

use tailwater_types::{GroupId, LogIndex};

/// A sample without an acknowledgement ends at this age.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
/// A window's result stands for this many further windows without a sample.
const MAX_EMPTY_WINDOW_COUNT: u8 = 2;

#[derive(Debug, Clone, Copy)]
struct Sample {
    group: GroupId,
    index: LogIndex,
    sent_at: Duration,
}

/// Times one append at a time.
#[derive(Debug, Default)]
pub(crate) struct AckDelayMeter {
    pending_sample: Option<Sample>,
    /// The sums of the open window's delays and of their squares, in seconds.
    sums: (f64, f64),
    delay: Option<Duration>,
    empty_window_count: u8,
    has_response: bool,
}

impl AckDelayMeter {
    #[inline]
    pub(crate) fn is_sampling(&self) -> bool {
        self.pending_sample.is_some()
    }

    pub(crate) fn has_response(&self) -> bool {
        self.has_response
    }

    pub(crate) fn start_sample(&mut self, group: GroupId, index: LogIndex, now: Duration) {
        self.pending_sample = Some(Sample { group, index, sent_at: now });
    }

    /// Notes that the node has answered the appends of `group` through `index`.
    #[inline]
    pub(crate) fn note_response(&mut self, group: GroupId, index: LogIndex, now: Duration) {
        if let Some(sample) =
            self.pending_sample.take_if(|sample| sample.group == group && sample.index <= index)
        {
            self.add_delay(now.saturating_sub(sample.sent_at));
            self.has_response = true;
        }
    }

    fn add_delay(&mut self, delay: Duration) {
        let seconds = delay.as_secs_f64().max(1e-6);
        self.sums = (self.sums.0 + seconds, self.sums.1 + seconds * seconds);
    }

    /// Each delay is weighted by its length, because a long sample stands for all appends sent during it.
    pub(crate) fn finish_window(&mut self, now: Duration) {
        if let Some(age) = self.pending_sample.map(|sample| now.saturating_sub(sample.sent_at)) {
            // The age is only a lower bound, so by itself it must not lower the result.
            self.add_delay(if self.sums.0 == 0.0 { age.max(self.delay.unwrap_or_default()) } else { age });
            self.pending_sample.take_if(|_| age >= SAMPLE_TIMEOUT);
        }
        let (sum, square_sum) = std::mem::take(&mut self.sums);
        if sum > 0.0 {
            (self.delay, self.empty_window_count) = (Some(Duration::from_secs_f64(square_sum / sum)), 0);
        } else if self.empty_window_count == MAX_EMPTY_WINDOW_COUNT {
            self.delay = None;
        } else {
            self.empty_window_count += 1;
        }
    }

    /// Returns the mean delay in the last window, if the node has had recent entries.
    pub(crate) fn get_delay(&self) -> Option<Duration> {
        self.delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weight_a_stall_by_its_length_and_forget_an_idle_node() {
        let (mut meter, mut now) = (AckDelayMeter::default(), Duration::ZERO);
        for delay_ms in [2; 10].into_iter().chain([60]) {
            meter.start_sample(GroupId(1), LogIndex(5), now);
            meter.note_response(GroupId(2), LogIndex(5), now);
            meter.note_response(GroupId(1), LogIndex(4), now);
            now += Duration::from_millis(delay_ms);
            meter.note_response(GroupId(1), LogIndex(5), now);
        }
        for _ in 0..=MAX_EMPTY_WINDOW_COUNT {
            meter.finish_window(now);
            assert_eq!(meter.get_delay().unwrap().as_millis(), 45);
        }
        meter.finish_window(now);
        assert_eq!(meter.get_delay(), None);
    }
}
