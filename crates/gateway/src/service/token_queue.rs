//! Verifies the public-key signatures of new tokens in a bounded share of the worker's time. See
//! `journal/mass-resume.md`.
//!
//! A token's subject is unknown until it is verified, so connections take turns. Reads and writes have a queue each,
//! so that a producer's new token does not wait for thousands of resuming readers.

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::RemoteHandle;
use tailwater_budget::Budget;
use tailwater_types::ClientId;
use tokio::time::Instant;

use super::dispatch::RequestDispatcher;
use super::fair_semaphore::FairSemaphore;
use crate::ClientBudgets;
use crate::budgets::REQUEST_BYTES;
use crate::fair_share::FairBudget;
use crate::guard::Identity;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::scheduler::WorkClass;

/// A token waits this long for its connection's earlier tokens, and as long again for other connections.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

/// Yields the sender of a request, and how long that took. Dropping it leaves the queue.
pub type Verification = RemoteHandle<(Result<Identity, Problem>, Duration)>;

struct TokenQueue {
    budget: FairBudget,
    turn: FairSemaphore,
}

pub(super) struct TokenQueues {
    reads: TokenQueue,
    writes: TokenQueue,
}

impl TokenQueues {
    pub fn new(budgets: &ClientBudgets) -> Self {
        let create_queue = |budget: &Budget| TokenQueue {
            budget: FairBudget::new(budget),
            turn: FairSemaphore::new(1, QUEUE_TIMEOUT),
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
    ) -> Result<Verification, Problem> {
        let budget = &self.service.token_queues.get_queue(is_read).budget;
        let reservation = budget
            .try_reserve_bytes(Some(connection_id), REQUEST_BYTES + token.len())
            .map_err(|_| refuse_token())?;
        let (dispatcher, token, start_time) = (self.clone(), token.to_vec(), Instant::now());
        let verify_token = async move {
            let (service, _reservation) = (&dispatcher.service, reservation);
            let turn = service.token_queues.get_queue(is_read).turn.acquire_permit(connection_id).await;
            let _turn = turn.ok_or_else(refuse_token)?;
            let work = async { service.guard.verify_token(&token) };
            service.worker.scheduler.run_in_turns(WorkClass::Signature, work).await
        };
        let (task, verification) =
            verify_token.map(move |result| (result, start_time.elapsed())).remote_handle();
        tokio::task::spawn_local(task);
        Ok(verification)
    }
}
