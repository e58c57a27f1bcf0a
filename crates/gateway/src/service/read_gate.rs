//! Gives catch-up reads a bounded share of each cycle of the worker, in which clients take turns.
//!
//! Most of a read's CPU time is spent after its submission: in the router, the shard and the sockets. A cycle that
//! started all waiting reads would delay each step of every append. See `journal/read-admission.md`.

use std::cell::Cell;
use std::time::Duration;

use tailwater_types::ClientId;

use super::fair_semaphore::FairSemaphore;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::scheduler::{Scheduler, WorkClass};

/// The estimated CPU time of a read, and of each byte of its page.
const READ_TIME: Duration = Duration::from_micros(40);
const BYTE_TIME: Duration = Duration::from_nanos(2);
/// A read waits this long behind its own client's reads, and then this long behind other clients.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct ReadGate {
    /// Its holder waits for the scheduler.
    turn: FairSemaphore,
    /// A moving average, because a page's size is unknown until it has been read.
    mean_page_bytes: Cell<u32>,
}

impl ReadGate {
    pub fn new() -> Self {
        Self { turn: FairSemaphore::new(1, QUEUE_TIMEOUT), mean_page_bytes: Cell::new(0) }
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
