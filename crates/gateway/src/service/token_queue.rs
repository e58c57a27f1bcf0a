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
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::StreamService;
use super::dispatch::RequestDispatcher;
use super::fair_semaphore::FairSemaphore;
use super::retry_schedule::MeteredSlotQueue;
use super::tail_timeout::TailTimeouts;
use super::token_priority::{TailPosition, TokenHistory, TokenPriority};
use crate::budgets::REQUEST_BYTES;
use crate::client::Client;
use crate::fair_share::FairBudget;
use crate::protocol::multi_tail::parse_tail_requests;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::scheduler::WorkClass;
use crate::{ClientBudgets, GatewayConfig};

/// Refused clients return at this part of the rate of verifications, so that new ones find the queue short.
const RETRY_RATE_PERCENT: u64 = 66;
const MIN_RETRY_RATE: u32 = 500;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(20);

/// Reserved for the state of each watch, in addition to its stream's name.
const WATCH_BYTES: usize = 1 << 10;
/// A watch and an early verification normally take much less.
const MIN_WATCH_DURATION: Duration = Duration::from_millis(1500);
/// A page has few tails. A backend with more has a connection of its own, which gets its turn soon.
const MAX_WATCHED_TAIL_COUNT: usize = 16;
/// A larger body of a multi-tail request is not parsed before its token is verified.
const MAX_WATCHED_BODY_BYTES: usize = 16 << 10;

/// A token that waits for its verification.
pub(super) struct NewToken {
    pub text: Vec<u8>,
    pub connection_id: ClientId,
    /// That of its connection.
    pub history: Rc<TokenHistory>,
    /// When its first watch began whose read has not failed.
    pub watch_time: Cell<Option<Instant>>,
}

impl NewToken {
    /// Returns whether it has had its chance of priority. That does not depend on the state of its streams.
    fn is_watched(&self) -> bool {
        self.watch_time.get().is_some_and(|time| time.elapsed() >= MIN_WATCH_DURATION)
    }
}

/// Dropping it leaves the queue.
pub struct Verification {
    /// Yields the sender of a request, and how long that took.
    pub result: RemoteHandle<(Result<Rc<Grant>, Problem>, Duration)>,
    pub token_use: TokenUse,
    /// Present for a live read whose streams are not known yet.
    position_sender: Option<oneshot::Sender<Vec<TailPosition>>>,
}

impl Verification {
    /// Returns whether [`Self::watch_body`] uses a body of `byte_count` bytes.
    pub fn awaits_body(&self, byte_count: usize) -> bool {
        self.position_sender.is_some() && byte_count <= MAX_WATCHED_BODY_BYTES
    }

    /// Handles the request's complete `body`, which names the streams of a multi-tail request.
    pub fn watch_body(&mut self, body: &[u8]) {
        if self.awaits_body(body.len()) {
            let requests = parse_tail_requests(body).into_iter().flatten().flatten();
            let positions = requests.map(|(name, start)| TailPosition { name, start: start.position });
            self.watch_tails(positions.take(MAX_WATCHED_TAIL_COUNT).collect());
        }
    }

    pub(super) fn watch_tails(&mut self, positions: Vec<TailPosition>) {
        if let Some(sender) = self.position_sender.take() {
            _ = sender.send(positions);
        }
    }
}

struct TokenQueue {
    budget: FairBudget,
    turn: FairSemaphore,
    verified_count: Cell<u64>,
    history: TokenHistory,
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
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TokenUse {
    Write,
    Read,
    /// An SSE read or a long-poll.
    Tail,
}

pub(super) struct TokenQueues {
    writes: TokenQueue,
    reads: TokenQueue,
    tails: TokenQueue,
    pub priority: TokenPriority,
    tail_timeouts: TailTimeouts,
}

impl TokenQueues {
    pub fn new(budgets: &ClientBudgets, config: &GatewayConfig) -> Self {
        let create_queue = |budget: &Budget, timeout| TokenQueue {
            budget: FairBudget::new(budget),
            turn: FairSemaphore::new(1, timeout),
            verified_count: Cell::new(0),
            history: TokenHistory::default(),
            retries: MeteredSlotQueue::new(2 * config.token_queue_timeout),
        };
        Self {
            writes: create_queue(&budgets.unverified_writes, config.token_queue_timeout),
            reads: create_queue(&budgets.unverified_reads, config.token_queue_timeout),
            tails: TokenQueue {
                retries: MeteredSlotQueue::with_initial_max_delay(MAX_RETRY_DELAY),
                ..create_queue(&budgets.unverified_tails, config.tail_token_queue_timeout)
            },
            tail_timeouts: TailTimeouts::new(),
            priority: TokenPriority::new(config.tail_token_queue_timeout),
        }
    }

    pub fn get_history(&self, token_use: TokenUse) -> &TokenHistory {
        &self.get_queue(token_use).history
    }

    fn get_queue(&self, token_use: TokenUse) -> &TokenQueue {
        match token_use {
            TokenUse::Write => &self.writes,
            TokenUse::Read => &self.reads,
            TokenUse::Tail => &self.tails,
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
        token: &NewToken,
    ) -> Result<Rc<Grant>, Problem> {
        let turn = queue.turn.acquire_permit(token.connection_id).await;
        let _turn = turn.ok_or_else(|| queue.refuse_with_retry_slot())?;
        queue.verified_count.update(|count| count + 1);
        let work = async { self.guard.verify_token(&token.text) };
        let result = self.worker.scheduler.run_in_turns(WorkClass::Signature, work).await;
        queue.history.record_verification(result.is_ok());
        result
    }

    async fn verify_tail_token(
        &self,
        token: &NewToken,
        positions: oneshot::Receiver<Vec<TailPosition>>,
    ) -> Result<Rc<Grant>, Problem> {
        let TokenQueues { tails: queue, tail_timeouts, .. } = &self.token_queues;
        let verify_early = async {
            let positions = positions.await.ok()?;
            let byte_count =
                positions.iter().map(|position| WATCH_BYTES + position.name.as_str().len()).sum();
            let _reservation = queue.budget.try_reserve_bytes(Some(token.connection_id), byte_count).ok()?;
            match self.verify_token_early(token, &positions).await {
                // A full budget refuses requests, so the release of `_reservation` would reveal what the watches have found.
                None => std::future::pending().await,
                grant => grant,
            }
        };
        let start_time = Instant::now();
        let early_refusal_time = start_time + 2 * self.config.token_queue_timeout;
        let wait_for_refusal = async {
            sleep_until(early_refusal_time).await;
            if !tail_timeouts.refuses_early() {
                sleep_until(start_time + self.config.tail_token_queue_timeout).await;
            }
        };
        let mut waiter = tail_timeouts.add_waiter((!token.history.is_forged()).then_some(early_refusal_time));
        let result = tokio::select! {
            biased;
            () = wait_for_refusal => Err(self.refuse_tail_token(token)),
            result = self.verify_token_in_order(queue, token) => {
                token.history.record_verification(result.is_ok());
                tail_timeouts.record_verification();
                result
            }
            Some(grant) = verify_early => Ok(grant),
        };
        waiter.abandonment_time = None;
        result
    }

    /// A reader that may be active returns sooner than an idle one.
    fn refuse_tail_token(&self, token: &NewToken) -> Problem {
        let TokenQueues { tails, tail_timeouts, .. } = &self.token_queues;
        if !token.is_watched() {
            return tails.refuse_with_retry_slot();
        }
        refuse_token().delay_retry(ErrorCode::Overloaded, || tail_timeouts.reserve_idle_slot())
    }
}

impl RequestDispatcher {
    pub(super) fn queue_token(
        self: &Rc<Self>,
        token: &[u8],
        client: &Client,
        token_use: TokenUse,
        head_charge_bytes: usize,
    ) -> Result<Verification, Problem> {
        let (queue, connection_id) = (self.service.token_queues.get_queue(token_use), client.connection_id);
        let reservation = (queue.budget)
            .try_reserve_bytes(Some(connection_id), REQUEST_BYTES + head_charge_bytes + token.len())
            .map_err(|_| queue.refuse_with_retry_slot())?;
        let token = NewToken {
            text: token.to_vec(),
            connection_id,
            history: client.token_history.clone(),
            watch_time: Cell::new(None),
        };
        let (position_sender, positions) = (token_use == TokenUse::Tail).then(oneshot::channel).unzip();
        let (dispatcher, start_time) = (self.clone(), Instant::now());
        let verify_token = async move {
            let (service, _reservation) = (&dispatcher.service, reservation);
            let _wait = service.router.begin_unnamed_wait();
            match positions {
                Some(positions) => service.verify_tail_token(&token, positions).await,
                None => {
                    service.verify_token_in_order(service.token_queues.get_queue(token_use), &token).await
                }
            }
        };
        let (task, result) = verify_token.map(move |result| (result, start_time.elapsed())).remote_handle();
        tokio::task::spawn_local(task);
        Ok(Verification { result, token_use, position_sender })
    }
}

#[cfg(test)]
mod tests;
