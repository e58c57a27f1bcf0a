//! Refuses writes during overload, before their bodies are collected.

use std::ops::Range;
use std::time::Duration;

use tailwater_router::{ClientClass, Writer};
use tailwater_types::StreamName;
use tokio::time::Instant;

use super::StreamService;
use crate::budgets::REFUSAL_BYTES;
use crate::protocol::batch::BatchItem;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::{AppendHead, StreamRequest};

/// The delay of every refusal for overload, which limits the rate of clients that ignore `Retry-After`.
pub(super) const MIN_REFUSAL_DELAY: Duration = Duration::from_millis(200);
/// The refusal of a shed write waits for its stream's next turn, but at most this long.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(2);
/// Replaces those delays for every other response while clients time out, which could otherwise never read a `Retry-After`.
const SHORT_REFUSAL_DELAY: Duration = Duration::from_millis(10);
/// While the process is nearly out of memory, the router's writes in this range refuse none to all of the streams
/// of busy clients. Refusing at random would leave gaps, behind which the admitted appends would hold that memory.
const RESTRICTED_WRITE_BYTES: Range<u64> = 2 << 20..3 << 20;

impl StreamService {
    pub(super) fn refuse_shed_write(&self) -> Problem {
        self.delay_write_retry(Problem::new(
            ErrorCode::Overloaded,
            "more writes arrive than the cluster can store",
        ))
    }

    /// Spreads the retries of the writes that are refused in an overload.
    pub(super) fn delay_write_retry(&self, problem: Problem) -> Problem {
        let reserve_slot =
            || self.retries.reserve_write_slot(Instant::now(), self.metrics.appends.get_value());
        problem.delay_retry(ErrorCode::Overloaded, reserve_slot)
    }

    /// Spreads the retries of the catch-up reads that an overload refuses. Live readers do not wait behind them.
    pub(super) fn delay_history_retry(&self, problem: Problem) -> Problem {
        problem.delay_retry(ErrorCode::Overloaded, || self.retries.reserve_history_slot(Instant::now()))
    }

    /// Counts a served catch-up read, or delays the retry of a refused one.
    pub(super) fn meter_history_read<T>(&self, result: Result<T, Problem>) -> Result<T, Problem> {
        (result.inspect(|_| self.retries.record_served_history_read()))
            .map_err(|problem| self.delay_history_retry(problem))
    }

    /// Returns the delay of its refusal if `request` is shed. Reads and deletions never are: they add no data,
    /// and their budgets bound them.
    pub(super) fn shed_request(&self, request: &StreamRequest, writer: Writer) -> Option<Duration> {
        let (StreamRequest::Append(AppendHead { name, .. }) | StreamRequest::Create { name, .. }) = request
        else {
            return None;
        };
        self.shed_write(name, writer)
    }

    /// Like [`Self::shed_request`].
    pub(super) fn shed_item(&self, item: &BatchItem, writer: Writer) -> Option<Duration> {
        self.shed_write(&item.as_ref().ok()?.0.name, writer)
    }

    fn shed_write(&self, name: &StreamName, writer: Writer) -> Option<Duration> {
        let lacks_memory = writer.class == ClientClass::Busy
            && self.metrics.budgets.is_restricted()
            && self.router.exceeds_write_share(name, RESTRICTED_WRITE_BYTES);
        let delay = self.router.check_shedding(name, writer).or(lacks_memory.then_some(Duration::ZERO))?;
        self.metrics.shed_writes.add(1);
        self.router.record_refusal(name);
        // While refusals are few, holding them for seconds would leave the leaders without work.
        Some(
            delay
                .min(self.retries.get_write_backlog(Instant::now()))
                .clamp(MIN_REFUSAL_DELAY, MAX_REFUSAL_DELAY),
        )
    }

    /// Returns the time for which a response holds refusals whose usual delay is `delay`.
    ///
    /// The responses that keep their delay still limit the clients that ignore `Retry-After`.
    pub(super) fn choose_refusal_delay(&self, delay: Duration) -> Duration {
        let is_short = self.router.has_client_timeouts() && self.retries.count_refusal().is_multiple_of(2);
        if is_short { SHORT_REFUSAL_DELAY } else { delay }
    }

    /// Waits for `delay`, unless too many refusals wait.
    pub(super) async fn wait_before_refusal(&self, delay: Duration) {
        if let Some(_reservation) = self.metrics.budgets.refusals.try_reserve_bytes(REFUSAL_BYTES) {
            tokio::time::sleep(self.choose_refusal_delay(delay)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tailwater_router::{RouterConfig, RouterHandle};
    use tailwater_types::{NodeId, Operation};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn hold_refusals_for_seconds_only_while_they_outnumber_stored_appends() {
        let (node_id, partitioning) = (NodeId(1), 1.into());
        let router = RouterHandle::new(RouterConfig {
            node_id,
            worker: 0,
            partitioning,
            seed: 1,
            memory_budget_bytes: 1 << 20,
        });
        let names: Vec<_> = (0..700).map(|index| StreamName::parse(&format!("s{index}")).unwrap()).collect();
        let _writes: Vec<_> =
            names.iter().map(|name| router.submit_write(name.clone(), Operation::Delete)).collect();
        let service = StreamService::new(router.clone(), Default::default());
        let get_max_delay =
            || names.iter().filter_map(|name| service.shed_write(name, ClientClass::Busy.into())).max();
        assert_eq!(get_max_delay(), Some(MIN_REFUSAL_DELAY));
        for _ in 0..50 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            (0..1000).for_each(|_| drop(service.refuse_shed_write()));
        }
        assert_eq!(get_max_delay(), Some(MAX_REFUSAL_DELAY));
    }
}
