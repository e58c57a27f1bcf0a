//! Measures how much the workers compete for CPU time.
//!
//! Most of a packet's cost can lie outside the process: in the kernel, an overlay network, a proxy or the hypervisor.
//! That work competes with the workers, so their run-queue delay shows it. See `journal/small-machines.md`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// Exceeds the duration of a checkpoint, which is no reason to batch.
const AVERAGE_TIME_CONSTANT: Duration = Duration::from_millis(500);
/// The pressure rises from 0 to 1 between these shares of the time in which a worker waits for a CPU.
const MIN_WAIT_RATIO: f64 = 0.15;
const MAX_WAIT_RATIO: f64 = 0.5;
/// The pressure is at most the operations per second divided by this. With few operations there is nothing to
/// batch, and a longer cycle would only slow a sequential client.
const FULL_PRESSURE_OPERATION_RATE: f64 = 8000.0;
/// That limit returns to 0 between these rates of one worker. Its packets are then full anyway, and it mostly waits for
/// the node's own threads.
const AMORTIZING_OPERATION_RATES: (f64, f64) = (40_000.0, 60_000.0);

/// The scheduler statistics of the worker threads.
#[derive(Default)]
pub(crate) struct RunQueueMeter {
    files: Vec<File>,
}

impl RunQueueMeter {
    /// Adds the calling thread, if the operating system has such statistics. Without them there is no pressure.
    pub fn add_current_thread(&mut self) {
        self.files.extend(File::open("/proc/thread-self/schedstat"));
    }

    pub fn get_thread_count(&self) -> usize {
        self.files.len().max(1)
    }

    /// Returns the mean time for which the threads have been runnable without a CPU.
    pub fn read_wait_time(&self) -> Duration {
        let read_nanoseconds = |file: &File| {
            let mut buffer = [0; 64];
            let length = file.read_at(&mut buffer, 0).ok()?;
            str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?.parse::<u64>().ok()
        };
        Duration::from_nanos(self.files.iter().filter_map(read_nanoseconds).sum())
            / self.get_thread_count() as u32
    }
}

/// Counters since the start of the process.
#[derive(Clone, Copy, Default)]
pub(crate) struct PressureSample {
    pub wait_time: Duration,
    pub operation_count: u64,
}

pub(crate) struct CpuPressure {
    sample_time: Instant,
    sample: PressureSample,
    /// The moving average of the share of the time in which a worker waits for a CPU.
    wait_ratio: f64,
}

impl CpuPressure {
    pub fn new(now: Instant) -> Self {
        Self { sample_time: now, sample: PressureSample::default(), wait_ratio: 0.0 }
    }

    pub fn is_sample_due(&self, now: Instant) -> bool {
        now >= self.sample_time + SAMPLE_INTERVAL
    }

    /// Returns the pressure, from 0 to 1.
    pub fn add_sample(&mut self, now: Instant, sample: PressureSample, worker_count: usize) -> f64 {
        let elapsed = now - std::mem::replace(&mut self.sample_time, now);
        let previous = std::mem::replace(&mut self.sample, sample);
        let wait_ratio = sample.wait_time.saturating_sub(previous.wait_time).div_duration_f64(elapsed);
        let weight = elapsed.div_duration_f64(AVERAGE_TIME_CONSTANT).min(1.0);
        self.wait_ratio += (wait_ratio.min(1.0) - self.wait_ratio) * weight;
        let operation_count = sample.operation_count - previous.operation_count;
        let (rate, (low_rate, high_rate)) =
            (operation_count as f64 / elapsed.as_secs_f64(), AMORTIZING_OPERATION_RATES);
        let max_pressure = (rate / FULL_PRESSURE_OPERATION_RATE)
            .min((high_rate - rate / worker_count as f64) / (high_rate - low_rate));
        ((self.wait_ratio - MIN_WAIT_RATIO) / (MAX_WAIT_RATIO - MIN_WAIT_RATIO))
            .min(max_pressure)
            .clamp(0.0, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the pressure in percent after phases of a sample count, a wait ratio and an operation rate.
    fn measure_pressure(phases: &[(usize, f64, u64)]) -> f64 {
        let (mut now, mut sample, mut result) = (Instant::now(), PressureSample::default(), 0.0);
        let mut pressure = CpuPressure::new(now);
        for &(sample_count, wait_ratio, operation_rate) in phases {
            for _ in 0..sample_count {
                now += SAMPLE_INTERVAL;
                sample.wait_time += SAMPLE_INTERVAL.mul_f64(wait_ratio);
                sample.operation_count += operation_rate / 20;
                result = pressure.add_sample(now, sample, 1);
            }
        }
        (100.0 * result).round()
    }

    #[test]
    fn follow_lasting_run_queue_delay() {
        for (wait_ratio, expected_percent) in [(0.05, 0.0), (0.325, 50.0), (0.9, 100.0)] {
            assert_eq!(measure_pressure(&[(100, wait_ratio, 10_000)]), expected_percent);
        }
        assert_eq!(measure_pressure(&[(100, 0.0, 10_000), (2, 0.5, 10_000)]), 0.0);
        assert_eq!(measure_pressure(&[(100, 0.9, 10_000), (30, 0.0, 10_000)]), 0.0);
    }

    #[test]
    fn limit_pressure_by_operation_rate() {
        assert_eq!(measure_pressure(&[(100, 0.9, 800)]), 10.0);
        assert_eq!(measure_pressure(&[(100, 0.9, 55_000)]), 25.0);
        assert_eq!(measure_pressure(&[(100, 0.9, 10_000), (1, 0.9, 0)]), 0.0);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn measure_wait_for_shared_core() {
        use std::sync::atomic::{AtomicBool, Ordering};

        use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

        let (mut meter, mut core, has_waited) =
            (RunQueueMeter::default(), CpuSet::new(), AtomicBool::new(false));
        meter.add_current_thread();
        if meter.files.is_empty() {
            return eprintln!("skipped: the kernel has no scheduler statistics");
        }
        core.set(sched_getcpu());
        sched_setaffinity(None, &core).unwrap();
        let (start_time, start_wait_time) = (Instant::now(), meter.read_wait_time());
        std::thread::scope(|scope| {
            let is_running = || !has_waited.load(Ordering::Relaxed) && start_time.elapsed().as_secs() < 60;
            scope.spawn(move || while is_running() {});
            while is_running() {
                has_waited
                    .store(meter.read_wait_time() > start_wait_time + SAMPLE_INTERVAL, Ordering::Relaxed);
            }
        });
        assert!(has_waited.into_inner());
    }
}
