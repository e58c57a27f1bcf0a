//! The order in which a worker begins TLS handshakes. See `journal/bugs/tls-reconnections-collapse.md`.
//!
//! One new handshake at a time waits for the scheduler, so the further steps of started ones wait behind at most one.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::scheduler::run_queued_tasks;

/// While the oldest client has waited for longer, the newest goes first. In a lasting overload, the oldest is always
/// about to time out, and its handshake would be wasted.
const MAX_ORDERED_WAIT_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct HandshakeQueue {
    is_turn_taken: Cell<bool>,
    /// In their order of arrival. The sender of a client that has left is closed.
    waiters: RefCell<VecDeque<(Instant, oneshot::Sender<HandshakeTurn>)>>,
}

/// The right to begin one handshake. Dropping it passes the turn on.
pub struct HandshakeTurn(Rc<HandshakeQueue>);

impl HandshakeQueue {
    /// Dropping the future leaves the queue.
    pub async fn acquire_turn(self: &Rc<Self>) -> HandshakeTurn {
        if !self.is_turn_taken.replace(true) {
            let turn = HandshakeTurn(self.clone());
            // The holder joins the end of the scheduler's queue, so that the new clients there come to this one.
            run_queued_tasks().await;
            return turn;
        }
        let (sender, receiver) = oneshot::channel();
        self.waiters.borrow_mut().push_back((Instant::now(), sender));
        receiver.await.expect("the queue drops only closed senders")
    }

    fn take_next_waiter(&self) -> Option<oneshot::Sender<HandshakeTurn>> {
        let mut waiters = self.waiters.borrow_mut();
        while waiters.pop_front_if(|(_, sender)| sender.is_closed()).is_some() {}
        while waiters.pop_back_if(|(_, sender)| sender.is_closed()).is_some() {}
        let is_overloaded = waiters.front()?.0.elapsed() > MAX_ORDERED_WAIT_TIME;
        if is_overloaded { waiters.pop_back() } else { waiters.pop_front() }.map(|(_, sender)| sender)
    }
}

impl Drop for HandshakeTurn {
    fn drop(&mut self) {
        match self.0.take_next_waiter() {
            Some(sender) => drop(sender.send(Self(self.0.clone()))),
            None => self.0.is_turn_taken.set(false),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::task::{LocalSet, spawn_local, yield_now};
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::scheduler::{Scheduler, WorkClass};

    #[tokio::test(start_paused = true)]
    async fn finish_started_handshakes_before_new_ones() {
        let (scheduler, queue, tasks) =
            (Scheduler::new(), Rc::new(HandshakeQueue::default()), LocalSet::new());
        let started_count = Rc::new(Cell::new(0));
        tasks.spawn_local(scheduler.clone().run_slices());
        let run_client = |_| {
            let (scheduler, queue, started_count) = (scheduler.clone(), queue.clone(), started_count.clone());
            spawn_local(async move {
                let handshake = async {
                    let turn = queue.acquire_turn().await;
                    started_count.update(|count| count + 1);
                    scheduler.end_turn(WorkClass::Handshake, Instant::now() - Duration::from_millis(5));
                    drop(turn);
                    yield_now().await;
                    started_count.replace(started_count.get() - 1)
                };
                scheduler.run_in_turns(WorkClass::Handshake, handshake).await
            })
        };
        let started_counts = tasks.run_until(async { join_all((0..500).map(run_client)).await }).await;
        let max_started_count = started_counts.into_iter().map(Result::unwrap).max().unwrap();
        assert!(max_started_count < 10, "{max_started_count} handshakes were unfinished");
    }

    #[tokio::test(start_paused = true)]
    async fn complete_a_burst_that_outlasts_the_timeouts_of_its_clients() {
        const CLIENT_COUNT: u32 = 1500;
        let [signing_time, round_trip_time, client_timeout] = [10, 100, 2000].map(Duration::from_millis);
        let (queue, signature_count) = (Rc::new(HandshakeQueue::default()), Cell::new(0));
        let run_handshake = async || {
            let turn = queue.acquire_turn().await;
            signature_count.update(|count| count + 1);
            sleep(signing_time).await;
            drop(turn);
            sleep(round_trip_time).await;
        };
        let clients = (0..CLIENT_COUNT).map(async |index| {
            sleep(Duration::from_secs(2) * index / CLIENT_COUNT).await;
            while timeout(client_timeout, run_handshake()).await.is_err() {
                assert!(signature_count.get() < CLIENT_COUNT * 11 / 10, "handshakes are wasted");
            }
        });
        join_all(clients).await;
        assert!(!queue.is_turn_taken.get() && queue.waiters.borrow().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn serve_a_short_queue_in_its_order_of_arrival() {
        let (queue, indexes) = (Rc::new(HandshakeQueue::default()), RefCell::new(Vec::new()));
        join_all((0..5).map(async |index| {
            let _turn = queue.acquire_turn().await;
            indexes.borrow_mut().push(index);
            sleep(MAX_ORDERED_WAIT_TIME / 10).await;
        }))
        .await;
        assert_eq!(indexes.take(), [0, 1, 2, 3, 4]);
    }
}
