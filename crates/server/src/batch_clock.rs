//! How much a node batches at its current load.
//!
//! A wake-up, a packet and a WAL sync cost about the same for one message as for a hundred. All workers therefore
//! begin their cycles at the same moments, and sockets follow a [`WriteDelay`]. Both grow with the node's rate of
//! requests, which batching does not change, and are zero under light load. See `journal/write-delay.md`.
//!
//! A small machine runs out of CPU time at a rate that is light for a large one. Under [`CpuPressure`], the workers
//! therefore run *long cycles*, in which each socket is written about once. See `journal/small-machines.md` and
//! `journal/peer-turns.md`.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tailwater_gateway::WriteDelay;

use crate::cpu_pressure::{CpuPressure, PressureSample, RunQueueMeter};
use crate::transport::TurnTiming;

/// The rate is measured, and the load level falls by at most one, once in this time.
const CONTROL_INTERVAL: Duration = Duration::from_millis(20);
/// Each load level needs this many requests, appends and events a second.
const OPERATION_RATE_PER_LEVEL: f64 = 5_000.0;
/// The cycle and the interval between writes reach their limits at this level.
const BUSY_LEVEL: u32 = 6;
/// Idle workers poll from this many levels for each of them, or from [`BUSY_LEVEL`].
const POLLING_LEVELS_PER_WORKER: u32 = 2;
/// The cost of a packet stops growing at this level.
const MAX_LEVEL: u32 = 18;
/// Writes wait only from this level, which the bursts of a light load do not reach.
const MIN_WRITE_DELAY_LEVEL: u32 = 2;
/// The cost of a packet for each level, and the longest interval between writes, in units of `node.max_batch_delay`.
/// A node with many peers gains more in the network than the longer waits add.
const FEW_PEERS_WRITE_DELAY: (u32, u32) = (4, 2);
const MANY_PEERS_WRITE_DELAY: (u32, u32) = (8, 5);
/// Cycles in one such unit, for workers that sleep and for those that poll.
const SLEEPING_CYCLE_COUNT: u32 = 2;
const POLLING_CYCLE_COUNT: u32 = 10;
/// A long cycle lasts this many units at full pressure. There are none below one unit.
const LONG_CYCLE_UNIT_COUNT: f64 = 20.0;
/// A worker must still tick.
const MAX_LONG_CYCLE: Duration = Duration::from_millis(20);
/// These are shares of a long cycle: the longest time between two reads of the sockets, the interval between writes to
/// a client, and the limits of that interval for a peer.
const STEP_SHARE: f64 = 0.25;
const CLIENT_INTERVAL_SHARE: f64 = 0.75;
const PEER_INTERVAL_SHARES: (f64, f64) = (0.5, 1.5);

/// How a worker spends the rest of a cycle.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum CycleEnd {
    AwaitEvent,
    SleepUntil(Instant),
    PollUntil(Instant),
    /// A WAL sync or another worker ends this sleep early.
    ParkUntil(Instant),
}

#[derive(Default)]
pub(crate) struct BatchConfig {
    pub max_batch_delay: Duration,
    pub has_many_peers: bool,
    /// The number of workers, if they may poll.
    pub polling_worker_count: Option<u32>,
}

pub(crate) struct BatchClock {
    config: BatchConfig,
    origin: Instant,
    level: AtomicU32,
    /// The time and the operation count of the last measurement.
    measurement: Mutex<(Instant, u64)>,
    pressure: Mutex<(CpuPressure, RunQueueMeter)>,
    /// The length of a long cycle in microseconds, or zero.
    long_cycle_microseconds: AtomicU32,
}

impl BatchClock {
    pub fn new(config: BatchConfig, now: Instant) -> Self {
        Self {
            config,
            origin: now,
            level: AtomicU32::new(0),
            measurement: Mutex::new((now, 0)),
            pressure: Mutex::new((CpuPressure::new(now), RunQueueMeter::default())),
            long_cycle_microseconds: AtomicU32::new(0),
        }
    }

    /// Makes the calling thread's run-queue delay count as pressure.
    pub fn register_worker_thread(&self) {
        self.pressure.lock().1.add_current_thread();
    }

    /// Returns the length of the cycle, if CPU pressure decides it.
    pub fn get_long_cycle(&self) -> Option<Duration> {
        let microseconds = self.long_cycle_microseconds.load(Ordering::Relaxed);
        (microseconds > 0).then(|| Duration::from_micros(microseconds.into()))
    }

    /// `count_operations` returns the node's requests, appends, events and received entries since its start. Unlike its
    /// messages, they include no heartbeats. Returns whether a sample was due.
    pub fn update_pressure(&self, now: Instant, count_operations: impl FnOnce() -> u64) -> bool {
        if let Some((pressure, meter)) = self.pressure.try_lock().as_deref_mut()
            && pressure.is_sample_due(now)
        {
            let (wait_time, operation_count) = (meter.read_wait_time(), count_operations());
            self.set_pressure(pressure.add_sample(
                now,
                PressureSample { wait_time, operation_count },
                meter.get_thread_count(),
            ));
            return true;
        }
        false
    }

    pub fn set_pressure(&self, pressure: f64) {
        let unit_count = Some(pressure * LONG_CYCLE_UNIT_COUNT).filter(|&count| count >= 1.0).unwrap_or(0.0);
        let length = self.config.max_batch_delay.mul_f64(unit_count).min(MAX_LONG_CYCLE);
        self.long_cycle_microseconds.store(length.as_micros() as u32, Ordering::Relaxed);
    }

    pub fn get_write_delay(&self) -> WriteDelay {
        let delay = self.get_level_write_delay();
        match self.get_long_cycle().map(|length| length.mul_f64(CLIENT_INTERVAL_SHARE)) {
            Some(max_interval) if max_interval > delay.max_interval => {
                WriteDelay { packet_cost: Duration::MAX, max_interval }
            }
            _ => delay,
        }
    }

    /// Returns the rule that replaces [`Self::get_write_delay`] for peers in a long cycle.
    pub fn get_turn_timing(&self) -> Option<TurnTiming> {
        // The onset of pressure must not add packets.
        let length =
            self.get_long_cycle()?.max(self.get_level_write_delay().max_interval.min(MAX_LONG_CYCLE));
        let (min_share, max_share) = PEER_INTERVAL_SHARES;
        Some(TurnTiming { min_interval: length.mul_f64(min_share), max_interval: length.mul_f64(max_share) })
    }

    fn get_level_write_delay(&self) -> WriteDelay {
        let (level, unit) = (self.level.load(Ordering::Relaxed), self.config.max_batch_delay);
        if level < MIN_WRITE_DELAY_LEVEL {
            return WriteDelay::default();
        }
        let (cost_per_level, max_interval) =
            if self.config.has_many_peers { MANY_PEERS_WRITE_DELAY } else { FEW_PEERS_WRITE_DELAY };
        WriteDelay {
            packet_cost: unit * cost_per_level * level,
            max_interval: unit * max_interval * level.min(BUSY_LEVEL) / BUSY_LEVEL,
        }
    }

    /// Returns the end of the short cycle, or of the step of a long one, that began at `start`.
    pub fn get_cycle_end(&self, start: Instant) -> CycleEnd {
        let align_end = |length: Duration| {
            let phase = ((start - self.origin).as_nanos() as u64).checked_rem(length.as_nanos() as u64)?;
            Some(start + length - Duration::from_nanos(phase))
        };
        let level = self.level.load(Ordering::Relaxed).min(BUSY_LEVEL);
        let is_busy = |worker_count: u32| level >= BUSY_LEVEL.min(POLLING_LEVELS_PER_WORKER * worker_count);
        let end = if let Some(length) = self.get_long_cycle() {
            align_end(length.mul_f64(STEP_SHARE)).map(CycleEnd::ParkUntil)
        } else if self.config.polling_worker_count.is_some_and(is_busy) {
            align_end(self.config.max_batch_delay / POLLING_CYCLE_COUNT).map(CycleEnd::PollUntil)
        } else {
            align_end(self.config.max_batch_delay * level / BUSY_LEVEL / SLEEPING_CYCLE_COUNT)
                .map(CycleEnd::SleepUntil)
        };
        end.unwrap_or(CycleEnd::AwaitEvent)
    }

    /// `count_operations` returns the node's requests, appends and events since its start.
    pub fn update_level(&self, now: Instant, count_operations: impl FnOnce() -> u64) {
        let Some(mut measurement) =
            self.measurement.try_lock().filter(|last| now >= last.0 + CONTROL_INTERVAL)
        else {
            return;
        };
        let (previous_time, previous_count) = std::mem::replace(&mut *measurement, (now, count_operations()));
        let rate = (measurement.1 - previous_count) as f64 / (now - previous_time).as_secs_f64();
        let level = self.level.load(Ordering::Relaxed);
        let target_level = MAX_LEVEL.min((rate / OPERATION_RATE_PER_LEVEL) as u32);
        self.level.store(target_level.max(level.saturating_sub(1)), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_clock(allows_polling: bool, rates: &[u64]) -> BatchClock {
        let (mut now, mut operation_count) = (Instant::now(), 0);
        let config = BatchConfig {
            max_batch_delay: Duration::from_millis(2),
            has_many_peers: true,
            polling_worker_count: allows_polling.then_some(4),
        };
        let clock = BatchClock::new(config, now);
        for rate in rates.iter().flat_map(|rate| [rate; 50]) {
            (now, operation_count) = (now + CONTROL_INTERVAL, operation_count + rate / 50);
            clock.update_level(now, || operation_count);
        }
        clock
    }

    #[test]
    fn delay_nothing_under_light_load() {
        for rates in [&[3_000][..], &[900_000, 3_000]] {
            let clock = create_clock(true, rates);
            assert_eq!(clock.get_cycle_end(clock.origin), CycleEnd::AwaitEvent);
            assert_eq!(clock.get_write_delay(), WriteDelay::default());
        }
        assert_eq!(create_clock(true, &[9_000]).get_write_delay(), WriteDelay::default());
    }

    #[test]
    fn scale_intervals_with_pressure_at_any_level() {
        let (clock, to_duration) = (create_clock(true, &[3_000]), Duration::from_millis);
        clock.set_pressure(0.04);
        assert_eq!((clock.get_turn_timing(), clock.get_write_delay()), (None, WriteDelay::default()));
        clock.set_pressure(0.2);
        assert_eq!(clock.get_write_delay().compute_interval(50), to_duration(6));
        let expected_timing = TurnTiming { min_interval: to_duration(4), max_interval: to_duration(12) };
        assert_eq!(clock.get_turn_timing(), Some(expected_timing));
        for start in [clock.origin, clock.origin + to_duration(1)] {
            assert_eq!(clock.get_cycle_end(start), CycleEnd::ParkUntil(clock.origin + to_duration(2)));
        }
    }

    #[test]
    fn keep_intervals_of_load_level_under_slight_pressure() {
        let clock = create_clock(true, &[900_000]);
        let delay = clock.get_write_delay();
        clock.set_pressure(0.05);
        assert_eq!(clock.get_write_delay(), delay);
        assert_eq!(clock.get_turn_timing().unwrap().min_interval, delay.max_interval / 2);
    }

    #[test]
    fn end_cycles_at_common_times_and_poll_only_when_busy() {
        for (allows_polling, rate, create_end, microseconds) in [
            (true, 16_000, CycleEnd::SleepUntil as fn(_) -> _, 500),
            (false, 900_000, CycleEnd::SleepUntil, 1000),
            (true, 900_000, CycleEnd::PollUntil, 200),
        ] {
            let (clock, length) =
                (create_clock(allows_polling, &[rate]), Duration::from_micros(microseconds));
            for start in [clock.origin, clock.origin + length / 3] {
                assert_eq!(clock.get_cycle_end(start), create_end(clock.origin + length));
            }
        }
    }
}
