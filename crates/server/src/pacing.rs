//! A worker thread's cycle.
//!
//! A cycle reads from peers and clients, runs the worker, and writes to the sockets that are due. The
//! [`BatchClock`] decides when the next one begins. Under light load nothing waits.
//!
//! A long cycle has several steps, each of which does all that its input causes before it writes the sockets that are
//! due. One packet then carries a peer's appends and responses, or a client's acknowledgements and deliveries.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::future::poll_fn;
use tailwater_gateway::{Gateway, WriteDelay};
use tailwater_node::{Mailboxes, WalProgress};
use tokio::task::LocalSet;

use crate::batch_clock::{BatchClock, CycleEnd};
use crate::transport::{LinkTable, SaturationMeter};

/// The worker gets its turn after this long, even if connection tasks have more work.
const MAX_TASK_TIME: Duration = Duration::from_millis(2);

/// Records wake-ups of one future, and passes them on to the runtime.
struct WakeRecorder {
    is_woken: AtomicBool,
    runtime_waker: Waker,
    /// Is parked between the steps of a long cycle.
    thread: std::thread::Thread,
}

impl Wake for WakeRecorder {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_woken.swap(true, Ordering::AcqRel) {
            self.runtime_waker.wake_by_ref();
            self.thread.unpark();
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
        let recorder = Arc::new(WakeRecorder {
            is_woken: AtomicBool::new(true),
            runtime_waker,
            thread: std::thread::current(),
        });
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

/// A node's work since its start.
pub(crate) struct OperationCounts {
    /// See [`BatchClock::update_level`].
    pub node_count: u64,
    /// Requests, appends and events.
    pub client_count: u64,
}

/// What paces one thread.
pub(crate) struct Pacing {
    pub clock: Arc<BatchClock>,
    pub wal: WalProgress,
    pub mailboxes: Mailboxes,
    pub gateway: Gateway,
    pub links: Arc<LinkTable>,
}

struct Phases<W> {
    peers: Phase<LocalSet>,
    clients: Phase<LocalSet>,
    worker: Phase<W>,
    pacing: Pacing,
}

impl<W: Future + Unpin> Phases<W> {
    /// Returns whether work remains.
    fn run_short_cycle(&mut self, write_delay: WriteDelay) -> bool {
        let mut has_more_work = self.peers.poll_until_idle();
        // Results that have just arrived leave in this cycle.
        self.worker.poll_if_woken();
        self.pacing.gateway.begin_cycle(write_delay);
        has_more_work |= self.clients.poll_until_idle();
        self.worker.poll_if_woken();
        has_more_work
    }

    /// Returns whether work remains.
    fn run_long_cycle_step(&mut self, write_delay: WriteDelay) -> bool {
        let Self { peers, clients, worker, pacing: Pacing { gateway, links, .. } } = self;
        gateway.hold_writes();
        let mut has_more_work = peers.poll_until_idle() | clients.poll_until_idle();
        worker.poll_if_woken();
        // Peers go first, because each of their packets is part of a commit's round trip.
        links.write_due_links();
        has_more_work |= clients.poll_until_idle();
        gateway.begin_cycle(write_delay);
        has_more_work | clients.poll_until_idle()
    }

    fn park_until(&self, end: Instant) {
        while !self.worker.is_woken()
            && let Some(timeout) = end.checked_duration_since(Instant::now())
        {
            std::thread::park_timeout(timeout);
        }
    }
}

/// Runs `tasks` and `worker` in cycles, and never completes. `worker` may not complete. They must be
/// all that the thread runs, because it sleeps between cycles.
pub(crate) async fn run_cycles(
    tasks: TaskSets,
    worker: impl Future,
    pacing: Pacing,
    count_operations: impl Fn() -> OperationCounts,
) {
    let clock = pacing.clock.clone();
    clock.register_worker_thread();
    let _spawn_guard = tasks.peers.enter();
    let runtime_waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let mut saturation = SaturationMeter::new(Instant::now());
    let worker = pin!(worker);
    let mut phases = Phases {
        peers: Phase::new(tasks.peers, runtime_waker.clone()),
        clients: Phase::new(tasks.clients, runtime_waker.clone()),
        worker: Phase::new(worker, runtime_waker),
        pacing,
    };
    poll_fn(|context| {
        let start = Instant::now();
        clock.update_level(start, || count_operations().node_count);
        let has_new_pressure = clock.update_pressure(start, || {
            count_operations().client_count + phases.pacing.wal.get_received_entry_count()
        });
        if has_new_pressure {
            phases.pacing.mailboxes.set_cycle_length(clock.get_long_cycle().unwrap_or_default());
        }
        let write_delay = clock.get_write_delay();
        let is_long_cycle = clock.get_long_cycle().is_some();
        let (has_more_work, has_deferred_output) = match is_long_cycle {
            true => (phases.run_long_cycle_step(write_delay), true),
            false => (phases.run_short_cycle(write_delay), phases.pacing.links.write_due_links()),
        };
        let now = Instant::now();
        if phases.pacing.wal.start_overdue_sync(now)
            || has_deferred_output
            || write_delay != WriteDelay::default()
        {
            context.waker().wake_by_ref();
        }
        if let Some(end_time) = saturation.record_work(start, now, is_long_cycle) {
            phases.pacing.links.pause_compression(end_time);
        }
        match clock.get_cycle_end(start) {
            _ if has_more_work => {}
            CycleEnd::AwaitEvent => {}
            CycleEnd::SleepUntil(end) => std::thread::sleep(end.saturating_duration_since(Instant::now())),
            CycleEnd::ParkUntil(end) => phases.park_until(end),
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
