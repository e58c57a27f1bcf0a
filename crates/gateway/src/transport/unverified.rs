//! A request whose token waits for its verification.

use tailwater_budget::Reservation;
use tailwater_http::Malformed;

use super::exchange::BodyHead;
use crate::ClientBudgets;
use crate::service::dispatch::ParsedRequest;
use crate::service::token_queue::Verification;

/// It keeps the bytes of its body that arrive uninvited, outside the budgets of authorized uploads.
pub struct UnverifiedRequest {
    pub request: ParsedRequest,
    pub verification: Verification,
    pub body_head: BodyHead,
    pub write_count: usize,
    /// Absent if the body has not fit into its budget.
    pub body: Option<(Vec<u8>, Reservation)>,
    /// Present once the body has ended.
    pub body_result: Option<Result<(), Malformed>>,
}

impl UnverifiedRequest {
    pub fn new(
        (request, verification): (ParsedRequest, Verification),
        body_head: BodyHead,
        write_count: usize,
        budgets: &ClientBudgets,
    ) -> Self {
        let budget =
            if request.is_live_read() { &budgets.unverified_tails } else { &budgets.unverified_writes };
        let body = Some((Vec::new(), budget.create_reservation()));
        Self { request, verification, body_head, write_count, body, body_result: None }
    }

    pub fn is_upload_paused(&self) -> bool {
        let is_awaited =
            self.body.as_ref().is_some_and(|(body, _)| self.verification.awaits_body(body.len()));
        !self.body_head.is_ignored && self.body_result.is_none() && !is_awaited
    }

    pub fn end_body(&mut self, result: Result<(), Malformed>) {
        if let (Ok(()), Some((body, _))) = (&result, &self.body) {
            self.verification.watch_body(body);
        }
        self.body_result = Some(result);
    }

    pub fn add_bytes(&mut self, bytes: &[u8]) {
        if self.body_head.is_ignored {
            return;
        }
        self.body = self.body.take().and_then(|(mut body, mut reservation)| {
            body.extend_from_slice(bytes);
            reservation.try_resize(body.capacity()).then_some((body, reservation))
        });
    }
}
