//! Refuses writes during overload, before their bodies are collected, and paces the refusals.

use std::cell::Cell;
use std::time::Duration;

use tailwater_router::ClientClass;
use tailwater_types::StreamName;
use tokio::time::Instant;

use super::StreamService;
use crate::protocol::batch::BatchItem;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::{AppendHead, StreamRequest};

/// A connection with at most this many requests in progress is quiet.
const QUIET_CLIENT_REQUEST_COUNT: usize = 64;
/// Each admitted write and each millisecond pay for one immediate refusal, and this many can be saved.
const MAX_REFUSAL_CREDIT: u32 = 4096;
/// Once the credit is used up, all refusals of the following period are sent after this time. That slows
/// down clients that ignore `Retry-After`, which would otherwise spend each new credit at once.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// Bounds the memory of delayed refusals. Further ones are immediate, and only the input gate limits them.
const MAX_DELAYED_COUNT: usize = 32_768;

/// Keeps clients that retry at once from turning the worker's time into refusals.
#[derive(Default)]
pub(super) struct RefusalPacer {
    spent_credit: Cell<u32>,
    refill_time: Cell<Option<Instant>>,
    delay_end_time: Cell<Option<Instant>>,
    delayed_count: Cell<usize>,
}

impl RefusalPacer {
    fn add_credit(&self, credit: u32) {
        self.spent_credit.set(self.spent_credit.get().saturating_sub(credit));
    }

    fn refill_credit(&self, now: Instant) {
        let elapsed_ms = self.refill_time.get().map_or(u128::MAX, |time| (now - time).as_millis());
        if elapsed_ms > 0 {
            self.refill_time.set(Some(now));
            self.add_credit(elapsed_ms.min(MAX_REFUSAL_CREDIT.into()) as u32);
        }
    }

    fn try_spend_credit(&self, credit: u32, now: Instant) -> bool {
        if self.delay_end_time.get().is_some_and(|time| now < time) {
            return false;
        }
        self.refill_credit(now);
        let has_credit = self.spent_credit.get() + credit <= MAX_REFUSAL_CREDIT;
        match has_credit {
            true => self.spent_credit.set(self.spent_credit.get() + credit),
            false => self.delay_end_time.set(Some(now + REFUSAL_DELAY)),
        }
        has_credit
    }

    /// Waits until `refusal_count` refusals may be sent.
    pub async fn pace_refusals(&self, refusal_count: usize) {
        if self.try_spend_credit(refusal_count as u32, Instant::now()) {
            return;
        }
        if self.delayed_count.get() < MAX_DELAYED_COUNT {
            let _delayed = DelayedRefusal::new(&self.delayed_count);
            Box::pin(tokio::time::sleep(REFUSAL_DELAY)).await;
        }
    }
}

/// Counts itself until it is dropped, as when its client disconnects.
struct DelayedRefusal<'a>(&'a Cell<usize>);

impl<'a> DelayedRefusal<'a> {
    fn new(count: &'a Cell<usize>) -> Self {
        count.set(count.get() + 1);
        Self(count)
    }
}

impl Drop for DelayedRefusal<'_> {
    fn drop(&mut self) {
        self.0.set(self.0.get() - 1);
    }
}

pub(super) fn classify_client(request_count: usize) -> ClientClass {
    if request_count <= QUIET_CLIENT_REQUEST_COUNT { ClientClass::Quiet } else { ClientClass::Busy }
}

impl StreamService {
    /// Reads and deletions are never shed: they add no data, and their budgets bound them.
    pub(super) fn admit_request(&self, request: &StreamRequest, class: ClientClass) -> Result<(), Problem> {
        let (StreamRequest::Append(AppendHead { name, .. }) | StreamRequest::Create { name, .. }) = request
        else {
            return Ok(());
        };
        self.admit_write(name, class)
    }

    /// Replaces each item that is shed by its refusal.
    pub(super) fn admit_items(&self, items: &mut [BatchItem]) {
        for item in items {
            if let Ok((head, _)) = item
                && let Err(problem) = self.admit_write(&head.name, ClientClass::Busy)
            {
                *item = Err(problem);
            }
        }
    }

    fn admit_write(&self, name: &StreamName, class: ClientClass) -> Result<(), Problem> {
        if self.router.sheds_write(name, class) {
            self.metrics.shed_writes.add(1);
            return Err(Problem::new(ErrorCode::Overloaded, "more writes arrive than the cluster can store"));
        }
        self.refusal_pacer.add_credit(1);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delay_refusals_beyond_the_credit_from_admissions_and_time() {
        let pacer = RefusalPacer::default();
        let is_immediate = |refusal_count| pacer.pace_refusals(refusal_count).now_or_never().is_some();
        assert!(is_immediate(MAX_REFUSAL_CREDIT as usize));
        pacer.add_credit(1);
        assert!(is_immediate(1) && !is_immediate(1));
        pacer.add_credit(1);
        assert!(!is_immediate(1), "new credit ends the delay early");

        let start_time = Instant::now();
        pacer.pace_refusals(1).await;
        assert_eq!((start_time.elapsed(), pacer.delayed_count.get()), (REFUSAL_DELAY, 0));
        assert!(is_immediate(1001) && !is_immediate(1));
    }
}
