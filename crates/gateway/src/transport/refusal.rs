//! A batch or a multi-tail request that is refused at its head, while its body arrives.
//!
//! Only the body names its streams. Without it, the refusal pauses all timers.

use std::pin::Pin;
use std::task::Context;

use futures::FutureExt;
use tailwater_budget::Reservation;
use tokio::time::{Sleep, sleep};

use crate::ClientBudgets;
use crate::budgets::REFUSAL_BYTES;
use crate::protocol::problem::Problem;
use crate::service::dispatch::ParsedRequest;
use crate::service::{DELAY_REPORT_INTERVAL, SMALL_BODY_BYTES};

pub struct RefusedRequest {
    pub request: ParsedRequest,
    pub problem: Problem,
    pub body: Vec<u8>,
    reservation: Reservation,
    timeout: Pin<Box<Sleep>>,
}

impl RefusedRequest {
    pub fn new(request: ParsedRequest, problem: Problem, budgets: &ClientBudgets) -> Self {
        let (reservation, timeout) =
            (budgets.refusals.create_reservation(), Box::pin(sleep(DELAY_REPORT_INTERVAL)));
        Self { request, problem, body: Vec::new(), reservation, timeout }
    }

    /// Returns false if the body exceeds what a client may send without credit, or the budget of refusals.
    pub fn try_add_bytes(&mut self, bytes: &[u8]) -> bool {
        self.body.extend_from_slice(bytes);
        let byte_count = REFUSAL_BYTES + self.request.head_charge_bytes + self.body.capacity();
        self.body.len() <= SMALL_BODY_BYTES && self.reservation.try_resize(byte_count)
    }

    pub fn poll_timeout(&mut self, context: &mut Context<'_>) -> bool {
        self.timeout.poll_unpin(context).is_ready()
    }
}
