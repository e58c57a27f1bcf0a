//! A worker thread's cycle, and its load-adaptive batching.
//!
//! A cycle reads every ready socket, runs one turn of the worker, and writes the responses. A wake-up,
//! a packet and a WAL sync cost about the same for one message as for a hundred, so a busy thread
//! sleeps until its cycle has lasted a minimum time. That minimum follows the thread's utilization
//! and is zero under light load. See `journal/worker-pacing.md`.
//!
//! A node of a large cluster has so many connections that a write to each of them in every cycle
//! would overload its network. It keeps the short cycle, and writes to each connection less often.
//! See `journal/peer-connections.md`.

use std::cell::Cell;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::future::poll_fn;
use tokio::task::LocalSet;

/// Utilization is measured, and the minimum cycle changes by one step, once in this interval.
const CONTROL_INTERVAL: Duration = Duration::from_millis(10);
/// The minimum cycle takes this many steps from zero to its limit.
const STEP_COUNT: u32 = 16;
/// The minimum cycle grows above this utilization.
const HIGH_UTILIZATION: f64 = 0.3;
/// The minimum cycle shrinks below this utilization.
const LOW_UTILIZATION: f64 = 0.2;
/// Even among many workers, one that is nearly idle does not wait.
const MAX_UTILIZATION_SCALE: f64 = 3.0;
/// The worker gets its turn after this long, even if connection tasks have more work.
const MAX_TASK_TIME: Duration = Duration::from_millis(2);
/// The interval of a [`WriteSchedule`], in minimum cycles. It ends just before the second cycle begins.
const WRITE_INTERVAL_CYCLES: f64 = 1.75;

#[derive(Clone, Copy)]
pub(crate) struct PacingConfig {
    pub max_cycle: Duration,
    /// The number of workers, if they share their peer connections. Only then are writes paced.
    pub sharing_worker_count: Option<usize>,
}

/// What a thread's cycle and its peer sender tell each other.
#[derive(Default)]
pub(crate) struct WriteSchedule {
    /// The minimum time between the writes to one connection.
    pub interval: Cell<Duration>,
    /// Set while the worker needs another turn to write to a peer.
    pub has_deferred_write: Cell<bool>,
}

/// Chooses the minimum cycle from the utilization.
struct Pacer {
    max_cycle: Duration,
    /// The utilization is multiplied by this before it is compared with the thresholds.
    utilization_scale: f64,
    step_index: u32,
    interval_start: Instant,
    busy_time: Duration,
}

impl Pacer {
    fn new(config: PacingConfig, now: Instant) -> Self {
        // The packets of shared connections follow the node's load, however many workers divide it.
        let utilization_scale = config
            .sharing_worker_count
            .map_or(1.0, |count| (count as f64 / 2.0).clamp(1.0, MAX_UTILIZATION_SCALE));
        Self {
            max_cycle: config.max_cycle,
            utilization_scale,
            step_index: 0,
            interval_start: now,
            busy_time: Duration::ZERO,
        }
    }

    /// Records a cycle whose work lasted from `start` to `now`, and returns how long to sleep.
    fn finish_cycle(&mut self, start: Instant, now: Instant) -> Duration {
        self.busy_time += now - start;
        let interval = now - self.interval_start;
        if interval >= CONTROL_INTERVAL {
            let utilization = std::mem::take(&mut self.busy_time).div_duration_f64(interval);
            self.interval_start = now;
            self.step_index = match utilization * self.utilization_scale {
                HIGH_UTILIZATION.. => STEP_COUNT.min(self.step_index + 1),
                LOW_UTILIZATION.. => self.step_index,
                _ => self.step_index * 3 / 4,
            };
        }
        self.get_min_cycle().saturating_sub(now - start)
    }

    fn get_min_cycle(&self) -> Duration {
        self.max_cycle * self.step_index / STEP_COUNT
    }
}

/// Records wake-ups of one future, and passes them on to the runtime.
struct WakeRecorder {
    is_woken: AtomicBool,
    runtime_waker: Waker,
}

impl Wake for WakeRecorder {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_woken.swap(true, Ordering::AcqRel) {
            self.runtime_waker.wake_by_ref();
        }
    }
}

/// A future that is polled only after it was woken.
struct Phase<F> {
    future: F,
    recorder: Arc<WakeRecorder>,
    waker: Waker,
}

impl<F: Future + Unpin> Phase<F> {
    fn new(future: F, runtime_waker: Waker) -> Self {
        let recorder = Arc::new(WakeRecorder { is_woken: AtomicBool::new(true), runtime_waker });
        Self { future, waker: Waker::from(recorder.clone()), recorder }
    }

    /// Returns whether the future was woken, and therefore polled.
    fn poll_if_woken(&mut self) -> bool {
        let is_woken = self.recorder.is_woken.swap(false, Ordering::AcqRel);
        if is_woken {
            _ = Pin::new(&mut self.future).poll(&mut Context::from_waker(&self.waker));
        }
        is_woken
    }

    /// Polls until the future has no more work or its time is used. Returns whether work remains.
    fn poll_until_idle(&mut self) -> bool {
        let deadline = Instant::now() + MAX_TASK_TIME;
        while self.poll_if_woken() {
            if Instant::now() >= deadline {
                return self.is_woken();
            }
        }
        false
    }

    fn is_woken(&self) -> bool {
        self.recorder.is_woken.load(Ordering::Acquire)
    }
}

/// The tasks of a worker thread.
pub(crate) struct TaskSets {
    /// Peer connections, and whatever the worker spawns.
    pub peers: LocalSet,
    pub clients: LocalSet,
}

/// Runs `tasks` and `worker` in cycles, and never completes. `worker` may not complete. They must be
/// all that the thread runs, because it blocks for up to `config.max_cycle` at a time.
pub(crate) async fn run_cycles(
    tasks: TaskSets,
    worker: impl Future,
    config: PacingConfig,
    schedule: Rc<WriteSchedule>,
) {
    let _spawn_guard = tasks.peers.enter();
    let runtime_waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let mut peers = Phase::new(tasks.peers, runtime_waker.clone());
    let mut clients = Phase::new(tasks.clients, runtime_waker.clone());
    let worker = pin!(worker);
    let mut worker = Phase::new(worker, runtime_waker);
    let mut pacer = Pacer::new(config, Instant::now());
    let mut next_client_time = Instant::now();
    poll_fn(|context| {
        let start = Instant::now();
        let mut has_more_work = peers.poll_until_idle();
        let interval = schedule.interval.get();
        if interval.is_zero() {
            clients.poll_until_idle();
            worker.poll_if_woken();
            has_more_work |= clients.poll_until_idle();
        } else {
            worker.poll_if_woken();
            if start >= next_client_time {
                // Between two turns, a connection sends all its responses and events with one write.
                has_more_work |= clients.poll_until_idle();
                next_client_time = if has_more_work { start } else { start + interval };
                worker.poll_if_woken();
            }
        }
        if schedule.has_deferred_write.get() {
            worker.waker.wake_by_ref();
        }
        if clients.is_woken() {
            context.waker().wake_by_ref();
        }
        let pause = pacer.finish_cycle(start, Instant::now());
        if config.sharing_worker_count.is_some() {
            schedule.interval.set(pacer.get_min_cycle().mul_f64(WRITE_INTERVAL_CYCLES));
        }
        if !has_more_work && !pause.is_zero() {
            std::thread::sleep(pause);
        }
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_CYCLE: Duration = Duration::from_millis(2);

    /// Runs cycles of `work_time` at least `period` apart for a second, and returns the last pause.
    fn run_load(pacer: &mut Pacer, now: &mut Instant, work_time: Duration, period: Duration) -> Duration {
        let (end, mut pause) = (*now + Duration::from_secs(1), Duration::ZERO);
        while *now < end {
            pause = pacer.finish_cycle(*now, *now + work_time);
            *now += period.max(work_time + pause);
        }
        pause
    }

    #[test]
    fn pause_only_while_utilization_is_high() {
        let mut now = Instant::now();
        let mut pacer = Pacer::new(PacingConfig { max_cycle: MAX_CYCLE, sharing_worker_count: None }, now);
        let (short_time, long_time) = (Duration::from_micros(20), Duration::from_micros(900));
        assert_eq!(run_load(&mut pacer, &mut now, short_time, short_time * 10), Duration::ZERO);
        assert_eq!(run_load(&mut pacer, &mut now, long_time, long_time), MAX_CYCLE - long_time);
        assert_eq!(run_load(&mut pacer, &mut now, MAX_CYCLE, MAX_CYCLE), Duration::ZERO);
        assert_eq!(run_load(&mut pacer, &mut now, short_time, short_time * 10), Duration::ZERO);
    }

    #[test]
    fn pause_at_lower_utilization_if_many_workers_share_connections() {
        let work_time = Duration::from_micros(300);
        for (sharing_worker_count, period_factor, expects_pause) in
            [(None, 6, false), (Some(2), 6, false), (Some(6), 6, true), (Some(64), 20, false)]
        {
            let mut now = Instant::now();
            let mut pacer = Pacer::new(PacingConfig { max_cycle: MAX_CYCLE, sharing_worker_count }, now);
            let pause = run_load(&mut pacer, &mut now, work_time, work_time * period_factor);
            assert_eq!(!pause.is_zero(), expects_pause, "{sharing_worker_count:?}");
        }
    }
}
