//! Bounds the time that busy connections spend on new requests in one cycle of the worker.
//!
//! Accepted work, peer connections and quiet clients share the thread with them. Without a bound, a few
//! hundred busy connections delay every Raft message by their whole backlog, and clients that retry at
//! once turn all CPU time into refusals. See `journal/overload.md`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use tokio::time::Instant;

use crate::service::fan_out::run_queued_tasks;

/// The slice of connections that carry writes.
pub const SLICE_TIME: Duration = Duration::from_millis(2);
/// The slice of connections that carry only reads, such as the long-polls of a large audience. They have a
/// gate of their own, so that writes never queue behind them. See `journal/fan-out.md`.
pub const READ_SLICE_TIME: Duration = Duration::from_millis(1);
/// The slice for writes grows up to this with the rest of the cycle. Otherwise the excess of an overload
/// would stay in the sockets, where the router cannot measure it.
pub const MAX_SLICE_TIME: Duration = Duration::from_millis(10);

/// One worker's queue of busy connections.
#[derive(Clone)]
pub struct InputGate(Rc<RefCell<GateState>>);

struct GateState {
    slice_time: Duration,
    slice_start: Instant,
    used_time: Duration,
    waiting_tasks: VecDeque<Waker>,
    /// The ticket of the first of `waiting_tasks`. Lower ones have been granted.
    first_ticket: u64,
    granting_task: Option<Waker>,
}

/// One connection's standing with the gate.
#[derive(Default, Clone, Copy)]
pub enum InputPass {
    /// It reads at any time.
    #[default]
    Quiet,
    Busy,
    Waiting {
        ticket: u64,
    },
}

impl GateState {
    fn begin_slice(&mut self, now: Instant) {
        (self.slice_start, self.used_time) = (now, Duration::ZERO);
    }
}

impl InputGate {
    pub fn new(slice_time: Duration) -> Self {
        Self(Rc::new(RefCell::new(GateState {
            slice_time,
            slice_start: Instant::now(),
            used_time: Duration::ZERO,
            waiting_tasks: VecDeque::new(),
            first_ticket: 0,
            granting_task: None,
        })))
    }

    /// Returns whether a connection may read in this turn. Otherwise `task` is woken when it may.
    pub fn try_pass(&self, pass: &mut InputPass, task: &Waker) -> bool {
        let state = &mut *self.0.borrow_mut();
        match *pass {
            InputPass::Quiet => true,
            InputPass::Waiting { ticket } => ticket < state.first_ticket,
            InputPass::Busy if state.waiting_tasks.is_empty() && state.used_time < state.slice_time => true,
            InputPass::Busy => {
                *pass = InputPass::Waiting { ticket: state.first_ticket + state.waiting_tasks.len() as u64 };
                state.waiting_tasks.push_back(task.clone());
                state.granting_task.take().into_iter().for_each(Waker::wake);
                false
            }
        }
    }

    /// Charges a busy connection's turn, which began at `start`.
    pub fn record_turn(&self, start: Instant) {
        let state = &mut *self.0.borrow_mut();
        // Below half of the thread's time, nothing has to wait.
        if state.waiting_tasks.is_empty() && start > state.slice_start + 2 * state.slice_time {
            state.begin_slice(start);
        }
        state.used_time += start.elapsed();
    }

    /// Lets waiting connections read in their order of arrival, for one slice per cycle. Never completes.
    pub async fn run_slices(self, max_slice_time: Duration) {
        let min_slice_time = self.0.borrow().slice_time;
        loop {
            self.wait_for_connection().await;
            let mut slice_end = Instant::now();
            // This resumes after the runtime's next poll of the sockets.
            tokio::task::yield_now().await;
            while !self.0.borrow().waiting_tasks.is_empty() {
                self.0.borrow_mut().slice_time = slice_end.elapsed().clamp(min_slice_time, max_slice_time);
                self.0.borrow_mut().begin_slice(Instant::now());
                while self.grant_next() {
                    run_queued_tasks().await;
                }
                slice_end = Instant::now();
                tokio::task::yield_now().await;
            }
            self.0.borrow_mut().slice_time = min_slice_time;
        }
    }

    async fn wait_for_connection(&self) {
        poll_fn(|context| {
            let state = &mut *self.0.borrow_mut();
            if !state.waiting_tasks.is_empty() {
                return Poll::Ready(());
            }
            state.granting_task = Some(context.waker().clone());
            Poll::Pending
        })
        .await;
    }

    fn grant_next(&self) -> bool {
        let state = &mut *self.0.borrow_mut();
        let Some(task) = state.waiting_tasks.pop_front_if(|_| state.used_time < state.slice_time) else {
            return false;
        };
        state.first_ticket += 1;
        task.wake();
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_only_busy_connections_and_grant_in_order() {
        let gate = InputGate::new(SLICE_TIME);
        let mut passes = [InputPass::Busy, InputPass::Quiet, InputPass::Busy];
        let mut try_passes = || passes.each_mut().map(|pass| gate.try_pass(pass, Waker::noop()));
        assert_eq!(try_passes(), [true; 3]);

        gate.0.borrow_mut().used_time = SLICE_TIME;
        assert_eq!(try_passes(), [false, true, false]);
        assert!(!gate.grant_next());

        gate.0.borrow_mut().begin_slice(Instant::now());
        assert!(gate.grant_next());
        assert_eq!(try_passes(), [true, true, false]);
        assert!(!gate.try_pass(&mut InputPass::Busy, Waker::noop()), "a newcomer overtakes the queue");
    }
}
