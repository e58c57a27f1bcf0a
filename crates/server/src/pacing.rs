//! A worker thread's cycle.
//!
//! Client connections are served at the ticks of the [`BatchClock`]. Peers' messages, other workers' hand-offs
//! and finished WAL syncs are handled at least twice as often. Under light load nothing waits.
//!
//! Waking for each event instead has a median that is 2 ms lower on loopback, but needs a quarter more CPU,
//! and gains nothing on virtual machines. See `journal/admission-tick.md`.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::future::poll_fn;
use tokio::task::LocalSet;

use crate::batch_clock::BatchClock;
use crate::precise_timer::PreciseTimer;
use crate::transport::LinkTable;

/// The worker gets its turn after this long, even if connection tasks have more work.
const MAX_TASK_TIME: Duration = Duration::from_millis(2);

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

/// What paces one thread.
pub(crate) struct Pacing<F> {
    pub clock: Arc<BatchClock>,
    /// See [`BatchClock::update_interval`].
    pub count_operations: F,
    pub timer: PreciseTimer,
    pub links: Arc<LinkTable>,
}

/// Runs `tasks` and `worker` in cycles, and never completes. `worker` may not complete. They must be
/// all that the thread runs, because it sleeps for up to half a tick at a time.
pub(crate) async fn run_cycles(tasks: TaskSets, worker: impl Future, pacing: Pacing<impl Fn() -> u64>) {
    let Pacing { clock, count_operations, mut timer, links } = pacing;
    let _spawn_guard = tasks.peers.enter();
    let runtime_waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let mut peers = Phase::new(tasks.peers, runtime_waker.clone());
    let mut clients = Phase::new(tasks.clients, runtime_waker.clone());
    let worker = pin!(worker);
    let mut worker = Phase::new(worker, runtime_waker);
    let mut last_pinning = 0;
    let mut next_tick = Instant::now();
    poll_fn(|context| {
        let (start, interval) = (Instant::now(), clock.get_interval());
        links.begin_work();
        let mut has_more_work = peers.poll_until_idle();
        // Results that have just arrived leave with this tick.
        worker.poll_if_woken();
        let now = Instant::now();
        if now >= next_tick {
            links.write_overdue_frames(interval / 2);
            clock.update_interval(now, &count_operations);
            crate::paced_socket::begin_tick((!interval.is_zero()).then(|| clock.get_next_tick(now)));
            let has_more_requests = clients.poll_until_idle();
            next_tick = if has_more_requests { now } else { clock.get_next_tick(now) };
            has_more_work |= has_more_requests;
            worker.poll_if_woken();
        }
        let write_deadline = links.finish_work(interval / 2);
        let mode = crate::knobs::get('s', 0);
        let pinning = crate::knobs::get('a', 0);
        if std::mem::replace(&mut last_pinning, pinning) != pinning {
            let mut set = rustix::thread::CpuSet::new();
            let index: usize = std::thread::current().name().unwrap()[7..].parse().unwrap();
            if pinning == 0 {
                (0..64).for_each(|core| set.set(core))
            } else {
                set.set(pinning as usize - 1 + index)
            }
            rustix::thread::sched_setaffinity(None, &set).ok();
        }
        if mode > 0 && !interval.is_zero() {
            context.waker().wake_by_ref();
        } else if let Some(deadline) = write_deadline
            .into_iter()
            .chain((clients.is_woken() || crate::paced_socket::has_deferred_writes()).then_some(next_tick))
            .min()
        {
            timer.schedule_wakeup(deadline, context);
        }
        if !has_more_work && !interval.is_zero() {
            let end = clock.get_cycle_end(start);
            match mode {
                0 | 1 => std::thread::sleep(end.saturating_duration_since(Instant::now())),
                _ => {
                    while Instant::now() < end {
                        std::thread::yield_now()
                    }
                }
            }
        }
        Poll::Pending
    })
    .await
}
