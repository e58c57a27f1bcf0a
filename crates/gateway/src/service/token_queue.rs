//! Verifies the public-key signatures of new tokens in a bounded share of the worker's time. See
//! `journal/mass-resume.md`.
//!
//! A token's subject is unknown until it is verified, so connections take turns. Writes, reads and tails have a queue
//! each, so that a producer or a history read does not wait for thousands of resuming readers.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::RemoteHandle;
use tailwater_access::Grant;
use tailwater_budget::Budget;
use tailwater_types::ClientId;
use tokio::time::{Instant, sleep};

use super::StreamService;
use super::dispatch::RequestDispatcher;
use super::fair_semaphore::FairSemaphore;
use super::retry_schedule::MeteredSlotQueue;
use super::token_priority::{TailPosition, TokenPriority};
use crate::budgets::REQUEST_BYTES;
use crate::fair_share::FairBudget;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::scheduler::WorkClass;
use crate::{ClientBudgets, GatewayConfig};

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

/// What a request with a new token asks for.
pub(super) enum TokenUse {
    Write,
    Read,
    /// An SSE read or a long-poll of one stream.
    Tail(TailPosition),
}

pub(super) struct TokenQueues {
    writes: TokenQueue,
    reads: TokenQueue,
    tails: TokenQueue,
    pub priority: TokenPriority,
}

impl TokenQueues {
    pub fn new(budgets: &ClientBudgets, config: &GatewayConfig) -> Self {
        let create_queue = |budget: &Budget, timeout| TokenQueue {
            budget: FairBudget::new(budget),
            turn: FairSemaphore::new(1, timeout),
            verified_count: Cell::new(0),
            retries: MeteredSlotQueue::new(2 * config.token_queue_timeout),
        };
        Self {
            writes: create_queue(&budgets.unverified_writes, config.token_queue_timeout),
            reads: create_queue(&budgets.unverified_reads, config.token_queue_timeout),
            tails: create_queue(&budgets.unverified_tails, config.tail_token_queue_timeout),
            priority: TokenPriority::new(config.tail_token_queue_timeout),
        }
    }

    fn get_queue(&self, token_use: &TokenUse) -> &TokenQueue {
        match token_use {
            TokenUse::Write => &self.writes,
            TokenUse::Read => &self.reads,
            TokenUse::Tail(_) => &self.tails,
        }
    }
}

pub fn refuse_token() -> Problem {
    Problem::new(ErrorCode::Overloaded, "too many new tokens wait for their verification")
}

impl StreamService {
    async fn verify_token_in_order(
        &self,
        queue: &TokenQueue,
        token: &[u8],
        connection_id: ClientId,
    ) -> Result<Rc<Grant>, Problem> {
        let turn = queue.turn.acquire_permit(connection_id).await;
        let _turn = turn.ok_or_else(|| queue.refuse_with_retry_slot())?;
        queue.verified_count.update(|count| count + 1);
        let work = async { self.guard.verify_token(token) };
        self.worker.scheduler.run_in_turns(WorkClass::Signature, work).await
    }

    async fn verify_tail_token(
        &self,
        token: &[u8],
        connection_id: ClientId,
        position: &TailPosition,
    ) -> Result<Rc<Grant>, Problem> {
        tokio::select! {
            biased;
            // The wait itself has bounded the rate of retries, so this refusal needs no slot.
            () = sleep(self.config.tail_token_queue_timeout) => Err(refuse_token()),
            result = self.verify_token_in_order(&self.token_queues.tails, token, connection_id) => {
                self.token_queues.priority.record_verification(result.is_ok());
                result
            }
            Some(grant) = self.verify_token_early(token, connection_id, position) => Ok(grant),
        }
    }
}

impl RequestDispatcher {
    pub(super) fn queue_token(
        self: &Rc<Self>,
        token: &[u8],
        connection_id: ClientId,
        token_use: TokenUse,
        head_charge_bytes: usize,
    ) -> Result<Verification, Problem> {
        let queue = self.service.token_queues.get_queue(&token_use);
        let reservation = (queue.budget)
            .try_reserve_bytes(Some(connection_id), REQUEST_BYTES + head_charge_bytes + token.len())
            .map_err(|_| queue.refuse_with_retry_slot())?;
        let (dispatcher, token, start_time) = (self.clone(), token.to_vec(), Instant::now());
        let verify_token = async move {
            let (service, _reservation) = (&dispatcher.service, reservation);
            if let TokenUse::Tail(position) = &token_use {
                return service.verify_tail_token(&token, connection_id, position).await;
            }
            service
                .verify_token_in_order(service.token_queues.get_queue(&token_use), &token, connection_id)
                .await
        };
        let (task, verification) =
            verify_token.map(move |result| (result, start_time.elapsed())).remote_handle();
        tokio::task::spawn_local(task);
        Ok(verification)
    }
}

#[cfg(test)]
mod tests;
