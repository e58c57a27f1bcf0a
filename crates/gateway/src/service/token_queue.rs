//! Verifies the public-key signatures of new tokens in a bounded share of the worker's time. See
//! `journal/mass-resume.md`.
//!
//! A token's subject is unknown until it is verified, so connections take turns. Reads and writes have a queue each,
//! so that a producer's new token does not wait for thousands of resuming readers.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::RemoteHandle;
use tailwater_access::Grant;
use tailwater_budget::Budget;
use tailwater_types::ClientId;
use tokio::time::Instant;

use super::dispatch::RequestDispatcher;
use super::fair_semaphore::FairSemaphore;
use super::retry_schedule::MeteredSlotQueue;
use crate::ClientBudgets;
use crate::budgets::REQUEST_BYTES;
use crate::fair_share::FairBudget;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::scheduler::WorkClass;

/// Refused clients return at this part of the rate of verifications, so that new ones find the queue short.
const RETRY_RATE_PERCENT: u64 = 66;
const MIN_RETRY_RATE: u32 = 500;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(20);

/// Yields the sender of a request, and how long that took. Dropping it leaves the queue.
pub type Verification = RemoteHandle<(Result<Rc<Grant>, Problem>, Duration)>;

struct TokenQueue {
    budget: FairBudget,
    turn: FairSemaphore,
    verified_count: Cell<u64>,
    retries: MeteredSlotQueue,
}

impl TokenQueue {
    fn refuse_with_retry_slot(&self) -> Problem {
        refuse_token().delay_retry(ErrorCode::Overloaded, || {
            let slot_count = self.verified_count.get() * RETRY_RATE_PERCENT / 100;
            self.retries.reserve_slot(Instant::now(), slot_count, MIN_RETRY_RATE, MAX_RETRY_DELAY)
        })
    }
}

pub(super) struct TokenQueues {
    reads: TokenQueue,
    writes: TokenQueue,
}

impl TokenQueues {
    pub fn new(budgets: &ClientBudgets, timeout: Duration) -> Self {
        let create_queue = |budget: &Budget| TokenQueue {
            budget: FairBudget::new(budget),
            turn: FairSemaphore::new(1, timeout),
            verified_count: Cell::new(0),
            retries: MeteredSlotQueue::new(2 * timeout),
        };
        Self {
            reads: create_queue(&budgets.unverified_reads),
            writes: create_queue(&budgets.unverified_writes),
        }
    }

    fn get_queue(&self, is_read: bool) -> &TokenQueue {
        if is_read { &self.reads } else { &self.writes }
    }
}

pub fn refuse_token() -> Problem {
    Problem::new(ErrorCode::Overloaded, "too many new tokens wait for their verification")
}

impl RequestDispatcher {
    pub(super) fn queue_token(
        self: &Rc<Self>,
        token: &[u8],
        connection_id: ClientId,
        is_read: bool,
        head_charge_bytes: usize,
    ) -> Result<Verification, Problem> {
        let queue = self.service.token_queues.get_queue(is_read);
        let reservation = (queue.budget)
            .try_reserve_bytes(Some(connection_id), REQUEST_BYTES + head_charge_bytes + token.len())
            .map_err(|_| queue.refuse_with_retry_slot())?;
        let (dispatcher, token, start_time) = (self.clone(), token.to_vec(), Instant::now());
        let verify_token = async move {
            let (service, _reservation) = (&dispatcher.service, reservation);
            let queue = service.token_queues.get_queue(is_read);
            let turn = queue.turn.acquire_permit(connection_id).await;
            let _turn = turn.ok_or_else(|| queue.refuse_with_retry_slot())?;
            queue.verified_count.update(|count| count + 1);
            let work = async { service.guard.verify_token(&token) };
            service.worker.scheduler.run_in_turns(WorkClass::Signature, work).await
        };
        let (task, verification) =
            verify_token.map(move |result| (result, start_time.elapsed())).remote_handle();
        tokio::task::spawn_local(task);
        Ok(verification)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tailwater_router::{RouterConfig, RouterHandle};
    use tailwater_types::NodeId;
    use tokio::task::LocalSet;

    use super::*;
    use crate::service::StreamService;

    #[tokio::test(start_paused = true)]
    async fn refuse_before_clients_time_out_and_bound_their_retries() {
        let router = RouterHandle::new(RouterConfig {
            node_id: NodeId(1),
            worker: 0,
            partitioning: 1.into(),
            seed: 1,
            memory_budget_bytes: 1 << 20,
        });
        let service = StreamService::new(router, Default::default());
        let admin = Box::new(|_| std::future::pending().boxed_local());
        let dispatcher = Rc::new(RequestDispatcher { service, admin });
        let _turn = dispatcher.service.token_queues.reads.turn.acquire_permit(ClientId(0)).await;
        let (start_time, late_refusal_count) = (Instant::now(), Cell::new(0));
        let run_reader = async |_| {
            while start_time.elapsed().as_secs() < 30 {
                let (result, wait_time) =
                    dispatcher.queue_token(b"token", ClientId(1), true, 0).unwrap().await;
                assert!(wait_time < Duration::from_secs(2), "{wait_time:?}");
                let is_late = (20..30).contains(&start_time.elapsed().as_secs());
                late_refusal_count.update(|count| count + u32::from(is_late));
                let seconds = result.expect_err("the turn is taken").into_parts().0.retry_delay_seconds;
                tokio::time::sleep(Duration::from_secs(seconds.into())).await;
            }
        };
        LocalSet::new().run_until(join_all((0..3000).map(run_reader))).await;
        assert!(late_refusal_count.get() < 15 * MIN_RETRY_RATE, "{late_refusal_count:?} refusals in 10 s");
    }
}
