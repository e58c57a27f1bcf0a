//! Tells refused clients when to return.
//!
//! They accumulate for as long as an outage or an overload lasts. With a fixed delay, their retries would grow until
//! refusing them takes all CPU time. So each gets the next free slot of a bounded rate. See `journal/cold-reads.md` and
//! `journal/overload-throughput.md`.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

/// The time between two slots of one worker for readers that have found the object store unavailable.
const READ_SLOT_INTERVAL: Duration = Duration::from_millis(10);
/// Nothing recalls those readers when the outage ends, so the slots become denser instead of exceeding this delay.
const TARGET_READ_DELAY: Duration = Duration::from_secs(12);
/// A worker serves cold reads about this fast, so denser slots would not end its backlog sooner.
const MIN_READ_SLOT_INTERVAL: Duration = Duration::from_millis(1);
/// Clients add up to half as jitter, so the last reader returns within 45 s of the outage's end.
const MAX_READ_DELAY: Duration = Duration::from_secs(30);
/// A worker serves at least this many reads of history a second, unless they are large.
const MIN_HISTORY_SLOT_RATE: u32 = 1_000;
/// The last writer returns within 10 s of an overload's end.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(6_500);
/// Refusing this many writes a second costs a worker nothing.
const MIN_WRITE_SLOT_RATE: u32 = 2_000;
const RATE_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct SlotQueue {
    /// Since when a slot has been pending without interruption, and the last slot.
    backlog: Cell<Option<(Instant, Instant)>>,
    /// The time from a client's slot until its next refusal, which is no interruption.
    refusal_time: Duration,
    /// The limit on delays while the backlog is young, if it exceeds half a second.
    initial_max_delay: Duration,
}

impl SlotQueue {
    /// Returns the time until the last slot.
    fn get_backlog(&self, now: Instant) -> Duration {
        self.backlog.get().map_or(Duration::ZERO, |(_, last_slot)| last_slot.saturating_duration_since(now))
    }

    /// Returns the whole seconds until the next slot. That is at most half of the backlog's age, so clients that
    /// ignore it cannot delay others for longer than the outage would justify.
    fn reserve_slot(&self, now: Instant, interval: Duration, max_delay: Duration) -> u16 {
        let (start_time, last_slot) =
            self.backlog.get().filter(|(_, slot)| *slot + self.refusal_time >= now).unwrap_or((now, now));
        let max_delay =
            ((now - start_time) / 2).max(self.initial_max_delay).clamp(Duration::from_millis(500), max_delay);
        let slot = (last_slot.max(now) + interval).min(now + max_delay);
        self.backlog.set(Some((start_time, slot)));
        (slot - now).as_secs() as u16
    }
}

/// Slots at the rate at which a counter grows.
#[derive(Default)]
pub(super) struct MeteredSlotQueue {
    slots: SlotQueue,
    /// A time, the counter at that time, and its rate before it.
    rate_sample: Cell<Option<(Instant, u64, u32)>>,
}

impl MeteredSlotQueue {
    pub fn new(refusal_time: Duration) -> Self {
        Self { slots: SlotQueue { refusal_time, ..Default::default() }, ..Default::default() }
    }

    pub fn with_initial_max_delay(initial_max_delay: Duration) -> Self {
        Self { slots: SlotQueue { initial_max_delay, ..Default::default() }, ..Default::default() }
    }

    /// Returns the whole seconds until the next slot. There are at least `min_rate` slots in a second.
    pub fn reserve_slot(&self, now: Instant, counter: u64, min_rate: u32, max_delay: Duration) -> u16 {
        let rate = self.sample_rate(now, counter);
        self.slots.reserve_slot(now, Duration::from_secs(1) / rate.max(min_rate), max_delay)
    }

    /// Returns by how much `counter` has recently grown in a second.
    pub fn sample_rate(&self, now: Instant, counter: u64) -> u32 {
        let mut sample @ (time, count, _) = self.rate_sample.get().unwrap_or((now, counter, 0));
        if now >= time + RATE_SAMPLE_INTERVAL {
            sample = (now, counter, ((counter - count) as f64 / (now - time).as_secs_f64()) as u32);
        }
        self.rate_sample.set(Some(sample));
        sample.2
    }
}

#[derive(Default)]
pub(super) struct RetrySchedule {
    /// The readers that have waited for the store cause an overload when it returns, so both have one backlog.
    reads: MeteredSlotQueue,
    served_history_count: Cell<u64>,
    writes: MeteredSlotQueue,
    refusal_count: Cell<u64>,
}

impl RetrySchedule {
    /// Returns the number of earlier calls.
    pub fn count_refusal(&self) -> u64 {
        self.refusal_count.replace(self.refusal_count.get() + 1)
    }

    /// Returns the seconds that a reader must wait for the object store.
    pub fn reserve_read_slot(&self, now: Instant) -> u16 {
        let interval = TARGET_READ_DELAY.saturating_sub(self.reads.slots.get_backlog(now));
        self.reads.slots.reserve_slot(
            now,
            interval.clamp(MIN_READ_SLOT_INTERVAL, READ_SLOT_INTERVAL),
            MAX_READ_DELAY,
        )
    }

    pub fn record_served_history_read(&self) {
        self.served_history_count.update(|count| count + 1);
    }

    /// Returns the seconds that a catch-up reader must wait in an overload. They return as fast as they are served.
    pub fn reserve_history_slot(&self, now: Instant) -> u16 {
        self.reads.reserve_slot(now, self.served_history_count.get(), MIN_HISTORY_SLOT_RATE, MAX_READ_DELAY)
    }

    /// Returns the time until the last writer's slot. It is zero while fewer writes are refused than stored.
    pub fn get_write_backlog(&self, now: Instant) -> Duration {
        self.writes.slots.get_backlog(now)
    }

    /// Returns the seconds that a writer must wait in an overload. Writers return as fast as `stored_count` grows.
    pub fn reserve_write_slot(&self, now: Instant, stored_count: u64) -> u16 {
        self.writes.reserve_slot(now, stored_count, MIN_WRITE_SLOT_RATE, MAX_WRITE_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use super::*;

    /// Returns the refusals in the last 100 s of a ten-minute outage, and the longest delay in seconds.
    fn simulate_outage(arrival_interval: Duration) -> (usize, u16) {
        let (schedule, start_time) = (RetrySchedule::default(), Instant::now());
        let arrivals = (0..).map(|index| arrival_interval * index).take_while(|time| time.as_secs() < 600);
        let mut requests: BinaryHeap<_> = arrivals.map(Reverse).collect();
        let (mut refusal_count, mut max_seconds) = (0, 0);
        while let Some(Reverse(time)) = requests.pop().filter(|Reverse(time)| time.as_secs() < 600) {
            let seconds = schedule.reserve_read_slot(start_time + time);
            (refusal_count, max_seconds) =
                (refusal_count + usize::from(time.as_secs() >= 500), max_seconds.max(seconds));
            requests.push(Reverse(time + Duration::from_secs(seconds.into()) + Duration::from_millis(200)));
        }
        (refusal_count, max_seconds)
    }

    #[test]
    fn bound_the_retries_of_many_readers_and_delay_few_readers_little() {
        // 1,000 and 30,000 readers.
        for (interval_ms, max_refusal_count) in [(600, 11_000), (20, 110_000)] {
            let (refusal_count, max_seconds) = simulate_outage(Duration::from_millis(interval_ms));
            assert!(
                refusal_count < max_refusal_count && max_seconds <= 30,
                "{refusal_count} refusals, {max_seconds} s"
            );
        }
        assert_eq!(simulate_outage(Duration::from_secs(60)).1, 0);
    }

    #[test]
    fn keep_the_backlog_of_an_outage_in_the_overload_after_it() {
        let (schedule, start_time) = (RetrySchedule::default(), Instant::now());
        for index in 0..200_000 {
            schedule.reserve_read_slot(start_time + Duration::from_micros(500) * index);
        }
        assert!(schedule.reserve_history_slot(start_time + Duration::from_secs(100)) >= 29);
    }

    /// At the peak, each of 96 workers gets 26 history reads a second.
    #[test]
    fn let_the_readers_of_the_peak_return_within_seconds() {
        let (_, max_seconds) = simulate_outage(Duration::from_secs(1) / 26);
        assert!(max_seconds <= 16, "Retry-After is {max_seconds} s");
    }
}
