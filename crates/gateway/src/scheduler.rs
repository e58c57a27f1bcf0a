//! Divides a worker's time among the classes of client work. See `journal/client-budgets.md`.
//!
//! Raft, accepted requests and low-rate connections never wait here. Every other task asks before each turn. A class
//! gets a slice of each cycle of the worker in proportion to its weight, and its tasks take turns in their order
//! of arrival. No class starves, and one cycle stays short however many tasks wait.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use tailwater_budget::Budget;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

/// The slice of a class with the weight one.
const QUANTUM: Duration = Duration::from_micros(500);
const MAX_SLICE_TIME: Duration = Duration::from_millis(10);
/// Bulk work yields for this long after each live event, so one small append does not slow down an upload.
const LIVE_EVENT_TIMEOUT: Duration = Duration::from_millis(100);
/// Those times add up to at most this.
const LIVE_TRAFFIC_TIMEOUT: Duration = Duration::from_secs(1);
/// Without live traffic, bulk work gets this many times its time and its bytes in flight.
const IDLE_BULK_FACTOR: u32 = 8;
/// The bulk writes that are in flight beside live traffic. A larger one is sent alone.
const BULK_WRITE_BYTES: usize = 1 << 20;
/// A bulk write that takes longer waits for an election or a predecessor, and stops delaying the others.
const BULK_WRITE_TIMEOUT: Duration = Duration::from_millis(250);
/// A bulk write is charged at most this for each byte. Any further latency is a queue that it did not cause.
const MAX_BULK_BYTE_TIME: Duration = Duration::from_nanos(30);

/// A kind of client work.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WorkClass {
    /// The input of high-rate connections that carry writes.
    Append,
    /// Live events for large audiences.
    Delivery,
    /// The input of high-rate connections that carry only reads, such as resumes and long-polls.
    Read,
    /// The first pages of catch-up reads, whose time is estimated.
    CatchUp,
    /// TLS handshakes.
    Handshake,
    /// The watches of the tails whose token waits, whose time is estimated.
    Watch,
    /// The verification of new tokens with a public key.
    Signature,
    /// Large bodies, long replays and compression.
    Bulk,
}

impl WorkClass {
    const ALL: [Self; 8] = [
        Self::Append,
        Self::Delivery,
        Self::Read,
        Self::CatchUp,
        Self::Handshake,
        Self::Watch,
        Self::Signature,
        Self::Bulk,
    ];

    const fn get_weight(self) -> u32 {
        match self {
            Self::Append => 4,
            Self::Handshake => 3,
            Self::Delivery | Self::Read | Self::CatchUp | Self::Watch => 2,
            Self::Signature | Self::Bulk => 1,
        }
    }

    pub const fn get_min_slice_time(self) -> Duration {
        QUANTUM.saturating_mul(self.get_weight())
    }
}

/// One task's position in the queue of a class, while it waits.
#[derive(Default, Clone, Copy)]
pub struct Ticket(Option<(WorkClass, u64)>);

impl Ticket {
    pub fn is_queued(self) -> bool {
        self.0.is_some()
    }
}

struct ClassQueue {
    slice_time: Duration,
    slice_start: Instant,
    used_time: Duration,
    waiting_tasks: VecDeque<Waker>,
    /// The ticket number of the first of `waiting_tasks`. Lower ones have been granted.
    first_number: u64,
}

impl ClassQueue {
    /// A turn that has overrun the previous slice shortens this one.
    fn begin_slice(&mut self, slice_time: Duration, now: Instant) {
        self.used_time = self.used_time.saturating_sub(self.slice_time).min(slice_time);
        (self.slice_time, self.slice_start) = (slice_time, now);
    }

    fn grant_next(&mut self) -> bool {
        let task = self.waiting_tasks.pop_front_if(|_| self.used_time < self.slice_time);
        self.first_number += u64::from(task.is_some());
        task.map(Waker::wake).is_some()
    }
}

/// One worker's scheduler. Clones share all state.
#[derive(Clone)]
pub struct Scheduler(Rc<SchedulerState>);

struct SchedulerState {
    /// Indexed by [`WorkClass`].
    queues: [RefCell<ClassQueue>; WorkClass::ALL.len()],
    task_queued: Notify,
    bulk_writes: Budget,
    /// The live events since `live_check_time`. The hot path reads no clock.
    live_event_count: Cell<u32>,
    live_check_time: Cell<Instant>,
    /// For how long after `live_check_time` bulk work yields.
    live_duration: Cell<Duration>,
}

/// The admission of a bulk write. Drop it when the write has finished.
pub struct BulkWrite {
    _completion: oneshot::Sender<()>,
}

impl Scheduler {
    pub fn new() -> Self {
        let create_queue = |class: WorkClass| ClassQueue {
            slice_time: class.get_min_slice_time(),
            slice_start: Instant::now(),
            used_time: Duration::ZERO,
            waiting_tasks: VecDeque::new(),
            first_number: 0,
        };
        Self(Rc::new(SchedulerState {
            queues: WorkClass::ALL.map(create_queue).map(RefCell::new),
            task_queued: Notify::new(),
            bulk_writes: Budget::new(BULK_WRITE_BYTES),
            live_event_count: Cell::new(0),
            live_check_time: Cell::new(Instant::now()),
            live_duration: Cell::default(),
        }))
    }

    /// Notes a small append or a live delivery.
    pub fn record_live_work(&self) {
        self.0.live_event_count.update(|count| count.saturating_add(1));
    }

    /// Returns whether small appends or live deliveries were recent.
    pub fn has_live_traffic(&self) -> bool {
        let SchedulerState { live_event_count, live_check_time, live_duration, .. } = &*self.0;
        let now = Instant::now();
        let duration = live_duration.get() + LIVE_EVENT_TIMEOUT * live_event_count.take();
        live_duration
            .set(duration.saturating_sub(now - live_check_time.replace(now)).min(LIVE_TRAFFIC_TIMEOUT));
        !live_duration.get().is_zero()
    }

    /// Returns whether `task` may run a turn of `class` now. Otherwise it is woken when it may.
    pub fn try_begin_turn(&self, class: WorkClass, ticket: &mut Ticket, task: &Waker) -> bool {
        if let Some((queued_class, number)) = ticket.0 {
            let first_number = self.0.queues[queued_class as usize].borrow().first_number;
            return ticket.0.take_if(|_| number < first_number).is_some();
        }
        let queue = &mut *self.0.queues[class as usize].borrow_mut();
        let must_wait = !queue.waiting_tasks.is_empty() || queue.used_time >= queue.slice_time;
        if must_wait {
            ticket.0 = Some((class, queue.first_number + queue.waiting_tasks.len() as u64));
            queue.waiting_tasks.push_back(task.clone());
            self.0.task_queued.notify_one();
        }
        !must_wait
    }

    /// Charges `class` for a turn that began at `start`.
    pub fn end_turn(&self, class: WorkClass, start: Instant) {
        self.charge_time(class, start, start.elapsed());
    }

    /// Waits for a turn of `class`, and charges `duration` for the work that it causes outside the turn.
    pub async fn charge_turn(&self, class: WorkClass, duration: Duration) {
        let mut ticket = Ticket::default();
        poll_fn(|context| match self.try_begin_turn(class, &mut ticket, context.waker()) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
        .await;
        self.charge_time(class, Instant::now(), duration);
    }

    fn charge_time(&self, class: WorkClass, start: Instant, duration: Duration) {
        let queue = &mut *self.0.queues[class as usize].borrow_mut();
        // Below half of the thread's time, nothing has to wait.
        if queue.waiting_tasks.is_empty() && start > queue.slice_start + 2 * queue.slice_time {
            queue.begin_slice(self.compute_slice_time(class, Duration::ZERO), start);
        }
        queue.used_time += duration;
    }

    /// `other_time` is what the rest of the worker's latest cycle took.
    fn compute_slice_time(&self, class: WorkClass, other_time: Duration) -> Duration {
        let slice_time = class.get_min_slice_time();
        match class {
            // The excess of an overload must not stay in the sockets, where the router cannot measure it.
            WorkClass::Append => other_time.clamp(slice_time, MAX_SLICE_TIME),
            WorkClass::CatchUp | WorkClass::Handshake | WorkClass::Signature | WorkClass::Bulk
                if !self.has_live_traffic() =>
            {
                IDLE_BULK_FACTOR * slice_time
            }
            // A cycle can be long for the sake of batching, which must not starve reads and the readers that connect.
            WorkClass::Read
            | WorkClass::CatchUp
            | WorkClass::Handshake
            | WorkClass::Watch
            | WorkClass::Signature => (other_time / 4).clamp(slice_time, MAX_SLICE_TIME),
            WorkClass::Delivery | WorkClass::Bulk => slice_time,
        }
    }

    /// Runs each poll of `work` as one turn of `class`.
    pub async fn run_in_turns<T>(&self, class: WorkClass, work: impl Future<Output = T>) -> T {
        let (mut work, mut ticket) = (pin!(work), Ticket::default());
        poll_fn(|context| {
            if !self.try_begin_turn(class, &mut ticket, context.waker()) {
                return Poll::Pending;
            }
            let start = Instant::now();
            let result = work.as_mut().poll(context);
            self.end_turn(class, start);
            result
        })
        .await
    }

    /// Waits until a large write of `byte_count` bytes may be submitted.
    ///
    /// Its cost arises in the peer connections and on the replicas, so it is charged for its latency.
    /// Beside live traffic, the next one follows after the pause that the weights of the classes imply.
    pub async fn admit_bulk_write(&self, byte_count: usize) -> BulkWrite {
        let divisor = if self.has_live_traffic() { 1 } else { IDLE_BULK_FACTOR as usize };
        let reservation = self.0.bulk_writes.reserve_bytes(byte_count / divisor).await;
        let (scheduler, start, (sender, completion)) = (self.clone(), Instant::now(), oneshot::channel());
        tokio::task::spawn_local(async move {
            _ = timeout(BULK_WRITE_TIMEOUT, completion).await;
            if scheduler.has_live_traffic() {
                let charged_time = start.elapsed().min(MAX_BULK_BYTE_TIME * byte_count as u32);
                sleep(charged_time * WorkClass::Append.get_weight() / WorkClass::Bulk.get_weight()).await;
            }
            drop(reservation);
        });
        BulkWrite { _completion: sender }
    }

    /// Grants each class one slice in each cycle of the worker. Never completes.
    pub async fn run_slices(self) {
        loop {
            self.0.task_queued.notified().await;
            let mut slice_ends = [Instant::now(); WorkClass::ALL.len()];
            while self.0.queues.iter().any(|queue| !queue.borrow().waiting_tasks.is_empty()) {
                // This resumes after the runtime's next poll of the sockets.
                tokio::task::yield_now().await;
                for (class, slice_end) in WorkClass::ALL.into_iter().zip(&mut slice_ends) {
                    self.run_slice(class, *slice_end).await;
                    *slice_end = Instant::now();
                }
            }
        }
    }

    async fn run_slice(&self, class: WorkClass, previous_end: Instant) {
        let queue = &self.0.queues[class as usize];
        if queue.borrow().waiting_tasks.is_empty() {
            return;
        }
        let now = Instant::now();
        queue.borrow_mut().begin_slice(self.compute_slice_time(class, now - previous_end), now);
        while queue.borrow_mut().grant_next() {
            run_queued_tasks().await;
        }
    }
}

/// Moves this task to the end of the run queue. `yield_now` would also wait for the runtime's next poll
/// of the sockets, which is a whole cycle of the worker.
pub async fn run_queued_tasks() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use tokio::task::{LocalSet, spawn_local};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn share_time_by_weight_and_equally_within_a_class() {
        let scheduler = Scheduler::new();
        scheduler.record_live_work();
        let turn_counts = Rc::new([const { Cell::new(0_usize) }; 4]);
        let tasks = LocalSet::new();
        tasks.spawn_local(scheduler.clone().run_slices());
        for (index, class) in
            [WorkClass::Append, WorkClass::Read, WorkClass::Bulk, WorkClass::Bulk].into_iter().enumerate()
        {
            let (scheduler, turn_counts) = (scheduler.clone(), turn_counts.clone());
            tasks.spawn_local(async move {
                let run_turn = poll_fn(|context| {
                    scheduler.end_turn(class, Instant::now() - QUANTUM);
                    turn_counts[index].update(|count| count + 1);
                    context.waker().wake_by_ref();
                    Poll::<()>::Pending
                });
                scheduler.run_in_turns(class, run_turn).await;
            });
        }
        while turn_counts[0].get() < 800 {
            tasks.run_until(tokio::task::yield_now()).await;
        }
        for (turn_count, expected_count) in turn_counts.iter().zip([800, 400, 100, 100]) {
            assert!(turn_count.get().abs_diff(expected_count) <= 8, "{turn_counts:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn keep_the_share_of_connecting_readers_in_long_cycles() {
        let scheduler = Scheduler::new();
        scheduler.record_live_work();
        for class in [WorkClass::Read, WorkClass::CatchUp, WorkClass::Handshake, WorkClass::Signature] {
            assert_eq!(scheduler.compute_slice_time(class, QUANTUM), class.get_min_slice_time());
            assert_eq!(scheduler.compute_slice_time(class, 40 * QUANTUM), 10 * QUANTUM, "{class:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pause_between_bulk_writes_only_beside_live_traffic() {
        let scheduler = Scheduler::new();
        let measure_interval = async |write_time| {
            let first_write = scheduler.admit_bulk_write(8 << 20).await;
            let start = Instant::now();
            spawn_local(async move { drop((sleep(write_time).await, first_write)) });
            scheduler.admit_bulk_write(8 << 20).await;
            start.elapsed()
        };
        let (tasks, write_time) = (LocalSet::new(), Duration::from_millis(10));
        assert_eq!(tasks.run_until(measure_interval(write_time)).await, write_time);
        assert_eq!(tasks.run_until(measure_interval(Duration::from_secs(20))).await, BULK_WRITE_TIMEOUT);
        scheduler.record_live_work();
        assert_eq!(tasks.run_until(measure_interval(write_time)).await, 5 * write_time);
        tasks.run_until(sleep(LIVE_EVENT_TIMEOUT)).await;
        assert_eq!(tasks.run_until(measure_interval(write_time)).await, write_time);
    }

    #[tokio::test(start_paused = true)]
    async fn charge_a_delayed_bulk_write_only_for_its_size() {
        let scheduler = Scheduler::new();
        (0..100).for_each(|_| scheduler.record_live_work());
        let start = Instant::now();
        let admit_writes = async {
            (scheduler.admit_bulk_write(1_000_000).await, scheduler.admit_bulk_write(1_000_000).await)
        };
        LocalSet::new().run_until(admit_writes).await;
        assert_eq!(start.elapsed(), BULK_WRITE_TIMEOUT + Duration::from_millis(120));
    }
}
