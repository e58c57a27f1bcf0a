//! Gives catch-up reads a bounded share of each cycle of the worker, in which clients take turns.
//!
//! Most of a read's CPU time is spent after its submission: in the router, the shard and the sockets. A cycle that
//! started all waiting reads would delay each step of every append. See `journal/read-admission.md`.

use std::cell::Cell;
use std::time::Duration;

use tailwater_types::ClientId;

use super::fair_semaphore::FairSemaphore;
use crate::budgets::{ClientBudgets, REQUEST_BYTES};
use crate::fair_share::{FairBudget, FairReservation};
use crate::protocol::problem::{ErrorCode, Problem};
use crate::scheduler::{Scheduler, WorkClass};

/// The estimated CPU time of a read, and of each byte of its page.
const READ_TIME: Duration = Duration::from_micros(40);
const BYTE_TIME: Duration = Duration::from_nanos(2);
/// A read waits this long behind its own client's reads, and then this long behind other clients.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct ReadGate {
    queued_reads: FairBudget,
    /// Its holder waits for the scheduler.
    turn: FairSemaphore,
    /// A moving average, because a page's size is unknown until it has been read.
    mean_page_bytes: Cell<u32>,
}

impl ReadGate {
    pub fn new(budgets: &ClientBudgets) -> Self {
        Self {
            queued_reads: FairBudget::new(&budgets.queued_reads),
            turn: FairSemaphore::new(1, QUEUE_TIMEOUT),
            mean_page_bytes: Cell::new(0),
        }
    }

    /// Reserves the memory of a read that has no page yet.
    pub(super) fn reserve_memory(&self, client_id: ClientId) -> Result<FairReservation, Problem> {
        self.queued_reads.try_reserve_bytes(Some(client_id), REQUEST_BYTES).map_err(|_| refuse_read())
    }

    pub(super) async fn wait_for_turn(
        &self,
        scheduler: &Scheduler,
        client_id: ClientId,
    ) -> Result<(), Problem> {
        let _turn = self.turn.acquire_permit(client_id).await.ok_or_else(refuse_read)?;
        scheduler.charge_turn(WorkClass::CatchUp, READ_TIME + BYTE_TIME * self.mean_page_bytes.get()).await;
        Ok(())
    }

    pub(super) fn record_page(&self, byte_count: usize) {
        self.mean_page_bytes.update(|mean| mean - mean / 8 + byte_count as u32 / 8);
    }
}

fn refuse_read() -> Problem {
    Problem::new(ErrorCode::Overloaded, "too many reads are waiting")
}
