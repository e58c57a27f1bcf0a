//! One run of a node process: its tasks, which can be paused, descheduled and killed.

use std::cell::{Cell, OnceCell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Poll, Waker, ready};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::poll_fn;
use tailwater_node::{Node, NodeStats};
use tailwater_replication::GroupStatus;
use tailwater_router::RouterHandle;
use tailwater_types::{NodeId, Priority, RunId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tracing::Instrument;

use crate::environment::Drive;
use crate::random::{draw_chance, draw_duration, draw_seed};
use crate::run_state::{count_path, verify};
use crate::signal::Flag;

const MAX_PREEMPTION_MS: u64 = 60;
/// A process that is polled this often without time passing is in a busy loop.
const MAX_POLLS_PER_INSTANT: u32 = 1_000_000;

/// A node's state at one moment.
pub(crate) struct Sample {
    pub stats: NodeStats,
    pub groups: Vec<GroupStatus>,
    pub time: Instant,
}

pub(crate) struct Process {
    pub node_id: NodeId,
    pub run_id: RunId,
    pub drive: Arc<Drive>,
    /// The machine's [`crate::machine::Machine::distrust_count`] when the process, or the one whose clean
    /// stop it has claimed, started.
    pub distrust_count: Cell<u32>,
    pub server_number: u32,
    /// Raised when another server takes the node's address.
    pub replaced: Flag,
    /// Set once the data directory is open.
    pub node: OnceCell<Arc<Node>>,
    /// One for each worker that serves clients. Set after recovery.
    pub routers: OnceCell<Vec<RouterHandle>>,
    pub sample: RefCell<Option<Rc<Sample>>>,
    /// The process crashes inside its next blocking task of this priority.
    pub crash_priority: Cell<Option<Priority>>,
    /// Whether the process ended without closing its connections.
    pub has_lost_power: Cell<bool>,
    pub exited: Flag,
    /// The total length of the finished pauses.
    pub paused_time: Cell<Duration>,
    paused_since: Cell<Option<Instant>>,
    paused_wakers: RefCell<Vec<Waker>>,
    preemption_probability: f64,
    /// The time of the last poll, and the number of polls at that time.
    poll_count: Cell<(Instant, u32)>,
    tasks: RefCell<JoinSet<()>>,
    span: tracing::Span,
}

impl Process {
    pub fn new(
        node_id: NodeId,
        drive: Arc<Drive>,
        distrust_count: u32,
        server_number: u32,
        preemption_probability: f64,
    ) -> Rc<Self> {
        Rc::new(Self {
            node_id,
            run_id: RunId(draw_seed()),
            drive,
            distrust_count: Cell::new(distrust_count),
            server_number,
            replaced: Flag::default(),
            node: OnceCell::new(),
            routers: OnceCell::new(),
            sample: RefCell::default(),
            crash_priority: Cell::default(),
            has_lost_power: Cell::default(),
            exited: Flag::default(),
            paused_time: Cell::default(),
            paused_since: Cell::default(),
            paused_wakers: RefCell::default(),
            preemption_probability,
            poll_count: Cell::new((Instant::now(), 0)),
            tasks: RefCell::default(),
            span: tracing::error_span!(parent: None, "node", id = node_id.0),
        })
    }

    pub fn is_alive(&self) -> bool {
        !self.exited.is_raised()
    }

    pub fn is_serving(&self) -> bool {
        self.is_alive() && self.routers.get().is_some()
    }

    pub fn is_paused(&self) -> bool {
        self.paused_since.get().is_some()
    }

    /// Returns the node of a process that is past opening its data directory.
    pub fn get_node(&self) -> &Arc<Node> {
        self.node.get().expect("the process has opened its node")
    }

    pub fn get_sample(&self) -> Option<Rc<Sample>> {
        self.sample.borrow().clone()
    }

    /// Ends the process at once. Its tasks are never polled again, and cannot write while they are dropped.
    pub fn kill(&self) {
        if self.is_alive() {
            self.span.in_scope(|| tracing::info!("process exits"));
            self.exited.raise();
            self.drive.fail_all_operations();
            self.tasks.borrow_mut().abort_all();
        }
    }

    pub fn pause(&self) {
        self.paused_since.set(self.paused_since.get().or(Some(Instant::now())));
    }

    pub fn resume(&self) {
        if let Some(paused_since) = self.paused_since.take() {
            self.paused_time.set(self.paused_time.get() + paused_since.elapsed());
            self.paused_wakers.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Runs `task` as part of the process.
    pub fn spawn(self: &Rc<Self>, task: impl Future<Output = ()> + 'static) {
        if self.is_alive() {
            let mut tasks = self.tasks.borrow_mut();
            while tasks.try_join_next().is_some() {}
            tasks.spawn_local(self.clone().schedule_task(task).instrument(self.span.clone()));
        }
    }

    /// Runs `task` as part of the process. Returns `None` if the process exits first.
    pub async fn run<T: 'static>(self: &Rc<Self>, task: impl Future<Output = T> + 'static) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.spawn(async move { drop(sender.send(task.await)) });
        receiver.await.ok()
    }

    async fn schedule_task(self: Rc<Self>, task: impl Future<Output = ()>) {
        let mut task = pin!(task);
        let mut preemption = None;
        poll_fn(|context| {
            if !self.is_alive() {
                return Poll::Ready(());
            }
            if self.is_paused() {
                self.paused_wakers.borrow_mut().push(context.waker().clone());
                return Poll::Pending;
            }
            if preemption.is_none() && draw_chance(self.preemption_probability) {
                preemption = Some(Box::pin(sleep(draw_duration(1, MAX_PREEMPTION_MS))));
            }
            if let Some(timer) = &mut preemption {
                ready!(timer.as_mut().poll(context));
                preemption = None;
            }
            self.check_progress();
            let result = task.as_mut().poll(context);
            if self.drive.has_reached_crash_point() {
                count_path("crash between two disk operations");
                self.kill();
            }
            result
        })
        .await
    }

    fn check_progress(&self) {
        let (now, (last_poll_time, poll_count)) = (Instant::now(), self.poll_count.get());
        self.poll_count.set((now, if now == last_poll_time { poll_count + 1 } else { 0 }));
        verify!("busy loop", poll_count < MAX_POLLS_PER_INSTANT, "node {} never sleeps", self.node_id);
    }
}
