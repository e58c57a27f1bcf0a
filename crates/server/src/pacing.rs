//! A worker thread's cycle.
//!
//! A cycle reads from peers and clients, runs the worker, and writes to the sockets that are due. The
//! [`BatchClock`] decides when the next one begins. Under light load nothing waits.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::future::poll_fn;
use tailwater_gateway::{Gateway, WriteDelay};
use tokio::task::LocalSet;

use crate::batch_clock::{BatchClock, CycleEnd};
use crate::transport::{LinkTable, SaturationMeter};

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
    /// See [`BatchClock::update_level`].
    pub count_operations: F,
    pub gateway: Gateway,
    pub links: Arc<LinkTable>,
}

/// Runs `tasks` and `worker` in cycles, and never completes. `worker` may not complete. They must be
/// all that the thread runs, because it sleeps between cycles.
pub(crate) async fn run_cycles(tasks: TaskSets, worker: impl Future, pacing: Pacing<impl Fn() -> u64>) {
    let Pacing { clock, count_operations, gateway, links } = pacing;
    let _spawn_guard = tasks.peers.enter();
    let runtime_waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let mut peers = Phase::new(tasks.peers, runtime_waker.clone());
    let mut clients = Phase::new(tasks.clients, runtime_waker.clone());
    let mut saturation = SaturationMeter::new(Instant::now());
    let worker = pin!(worker);
    let mut worker = Phase::new(worker, runtime_waker);
    poll_fn(|context| {
        let start = Instant::now();
        clock.update_level(start, &count_operations);
        let mut has_more_work = peers.poll_until_idle();
        // Results that have just arrived leave in this cycle.
        worker.poll_if_woken();
        let write_delay = clock.get_write_delay();
        gateway.begin_cycle(write_delay);
        has_more_work |= clients.poll_until_idle();
        worker.poll_if_woken();
        if links.write_due_links() || write_delay != WriteDelay::default() {
            context.waker().wake_by_ref();
        }
        if let Some(end_time) = saturation.record_work(start, Instant::now()) {
            links.pause_compression(end_time);
        }
        match clock.get_cycle_end(start) {
            _ if has_more_work => {}
            CycleEnd::AwaitEvent => {}
            CycleEnd::SleepUntil(end) => std::thread::sleep(end.saturating_duration_since(Instant::now())),
            CycleEnd::PollUntil(end) => {
                while Instant::now() < end {
                    std::thread::yield_now();
                }
            }
        }
        Poll::Pending
    })
    .await
}
