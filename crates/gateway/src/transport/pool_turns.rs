//! Keeps the connections of busy [pools](crate::writers) out of the runtime's run queue.
//!
//! That queue is first in, first out, so thousands of ready connections would delay each read and each response of every
//! other one by a whole round. They wait here instead, where pools take turns, and enter the run queue a few at a time.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task::Waker;

use tailwater_router::FairQueue;
use tailwater_types::ClientId;
use tokio::sync::Notify;

use crate::scheduler::run_queued_tasks;

/// The turns in one round of the run queue, which take under a millisecond. There are more if other connections have had
/// more, so that a flood of reads cannot take the capacity of the pools.
const MIN_ROUND_TURN_COUNT: usize = 16;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum TurnState {
    #[default]
    Idle,
    Queued,
    Granted,
}

/// One connection's place in the queue. It has no memory until its first wait.
#[derive(Default)]
pub struct PoolTicket(Option<Rc<Cell<TurnState>>>);

/// One worker's queue. It has at most one entry for each connection.
#[derive(Default)]
pub struct PoolTurns {
    queue: RefCell<FairQueue<(Rc<Cell<TurnState>>, Waker)>>,
    task_queued: Notify,
    /// The turns of other connections in this round.
    other_turn_count: Cell<usize>,
}

impl PoolTurns {
    /// Returns whether a connection may run a turn now. Otherwise `task` is woken when it may.
    pub fn try_begin_turn(
        &self,
        busy_pool_id: Option<ClientId>,
        ticket: &mut PoolTicket,
        task: &Waker,
    ) -> bool {
        if let Some(state) = ticket.0.as_ref().filter(|state| state.get() == TurnState::Granted) {
            state.set(TurnState::Idle);
            return true;
        }
        let Some(pool_id) = busy_pool_id else {
            self.other_turn_count.update(|count| count + 1);
            return true;
        };
        let state = ticket.0.get_or_insert_default();
        if state.replace(TurnState::Queued) == TurnState::Idle {
            let queue = &mut *self.queue.borrow_mut();
            if queue.is_empty() {
                self.task_queued.notify_one();
            }
            queue.push_item(pool_id.0, (state.clone(), task.clone()));
        }
        false
    }

    /// Grants turns in each round of the run queue. Never completes.
    pub async fn grant_turns(&self) {
        loop {
            self.task_queued.notified().await;
            self.other_turn_count.set(0);
            while !self.queue.borrow().is_empty() {
                let turn_count = self.other_turn_count.take().max(MIN_ROUND_TURN_COUNT);
                let pop_task = || self.queue.borrow_mut().pop_item(|_| false, |_| false);
                for (state, task) in std::iter::from_fn(pop_task).take(turn_count) {
                    state.set(TurnState::Granted);
                    task.wake();
                }
                run_queued_tasks().await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::Poll;

    use tokio::task::LocalSet;

    use super::*;

    /// Each pair is a busy pool, or `None` for other connections, and a number of connections that are always ready.
    /// Returns the index of the pair for each of 20,000 turns.
    async fn record_turns(groups: &[(Option<u64>, usize)]) -> Vec<usize> {
        let (turns, log, tasks) =
            (Rc::new(PoolTurns::default()), Rc::new(RefCell::new(Vec::new())), LocalSet::new());
        for (index, &(pool_id, connection_count)) in groups.iter().enumerate() {
            for _ in 0..connection_count {
                let (turns, log, mut ticket) = (turns.clone(), log.clone(), PoolTicket::default());
                tasks.spawn_local(poll_fn(move |context| {
                    if turns.try_begin_turn(pool_id.map(ClientId), &mut ticket, context.waker()) {
                        log.borrow_mut().push(index);
                        context.waker().wake_by_ref();
                    }
                    Poll::<()>::Pending
                }));
            }
        }
        tasks.spawn_local(async move { turns.grant_turns().await });
        while log.borrow().len() < 30_000 {
            tasks.run_until(tokio::task::yield_now()).await;
        }
        log.take()[10_000..30_000].to_vec()
    }

    fn count_turns(log: &[usize], group_index: usize) -> usize {
        log.iter().filter(|&&index| index == group_index).count()
    }

    #[tokio::test]
    async fn delay_another_connection_by_one_short_round() {
        let log = record_turns(&[(Some(1), 2000), (None, 1)]).await;
        assert_eq!(log.split(|&index| index == 1).map(<[usize]>::len).max(), Some(MIN_ROUND_TURN_COUNT));
    }

    #[tokio::test]
    async fn give_busy_pools_equal_turns_whatever_their_sizes() {
        let log = record_turns(&[(Some(1), 2000), (Some(2), 50)]).await;
        assert_eq!(count_turns(&log, 1), log.len() / 2);
    }

    #[tokio::test]
    async fn keep_half_of_the_turns_beside_many_other_connections() {
        let log = record_turns(&[(Some(1), 2000), (None, 500)]).await;
        assert!(count_turns(&log, 0).abs_diff(log.len() / 2) <= 500, "{}", count_turns(&log, 0));
    }
}
