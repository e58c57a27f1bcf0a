//! Reports the requests that wait or are refused in the gateway, so that their streams do not time out.

use std::pin::pin;
use std::time::Duration;

use tailwater_access::{Action, Selector};
use tailwater_router::UnnamedWait;
use tailwater_types::StreamName;

use super::StreamService;
use super::authorization::{authorize_batch, authorize_tails};
use super::dispatch::Route;
use super::token_queue::TokenUse;
use crate::protocol::batch::{BatchItem, parse_batch};
use crate::protocol::extended::ExtendedRequest;
use crate::protocol::multi_tail::{MultiTailQuery, parse_tail_requests};
use crate::protocol::problem::Problem;
use crate::protocol::request::{AppendHead, ReadMode, StreamRequest};

/// A waiting request is reported this often.
pub const DELAY_REPORT_INTERVAL: Duration = Duration::from_millis(300);

/// Returns the stream whose timers `route` or its client's next request restarts, and whether those include a writer timeout.
pub(super) fn find_renewed_stream(route: &Route) -> Option<(&StreamName, bool)> {
    let Route::Stream(request) = route else { return None };
    match request {
        StreamRequest::Append(AppendHead { name, .. }) | StreamRequest::Create { name, .. } => {
            Some((name, true))
        }
        StreamRequest::Read(query) => Some((&query.name, false)),
        StreamRequest::Extended(request) => match &**request {
            ExtendedRequest::Fork { request, .. } => Some((&request.source, false)),
            ExtendedRequest::Trim { name, .. } => Some((name, false)),
            ExtendedRequest::Patch(head) => Some((&head.name, false)),
            // A producer appends only after its fence or barrier.
            ExtendedRequest::Fence { name, .. } | ExtendedRequest::Barrier { name, .. } => Some((name, true)),
            ExtendedRequest::DescribeName(name) => Some((name, true)),
            ExtendedRequest::ReadMetadata(name) => Some((name, false)),
            _ => None,
        },
        // A client looks up the incarnation or the writer timeout before its first write or renewal.
        StreamRequest::Head(name, _) => Some((name, true)),
        StreamRequest::Delete(..) | StreamRequest::Preflight => None,
    }
}

/// Returns whether `route` counts as delayed for as long as it runs. An append reports its own waits. A long-poll waits
/// in no queue of the gateway, and its tail renews its stream.
pub(super) fn needs_periodic_reports(route: &Route) -> bool {
    match route {
        Route::Stream(StreamRequest::Append(_)) => false,
        Route::Stream(StreamRequest::Read(query)) => query.mode != ReadMode::LongPoll,
        _ => find_renewed_stream(route).is_some(),
    }
}

/// Calls `visit` for each stream that `route` may renew, before its body has arrived. `None` stands for unknown streams.
fn visit_renewed_streams(route: &Route, mut visit: impl FnMut(Option<(&StreamName, bool)>)) {
    // The names are in the body, so each stream that the client may use counts.
    let (grant, action) = match route {
        Route::Batch(grant) => (grant, Action::Write),
        Route::MultiTail(query) => (&query.grant, Action::Read),
        _ => return find_renewed_stream(route).into_iter().for_each(|stream| visit(Some(stream))),
    };
    let Some(grant) = grant else { return visit(None) };
    for scope in grant.scopes.iter().filter(|scope| scope.actions.contains(&action)) {
        match &scope.selector {
            Selector::Stream(name) => {
                StreamName::parse(name).iter().for_each(|name| visit(Some((name, action == Action::Write))))
            }
            Selector::Prefix(_) => visit(None),
        }
    }
}

impl StreamService {
    /// Reports the known streams of a request whose body waits.
    pub(super) fn report_delayed_head(&self, route: &Route) {
        visit_renewed_streams(route, |stream| {
            stream.into_iter().for_each(|(name, is_write)| self.router.record_delay(name, is_write))
        });
    }

    /// Covers the streams that [`Self::report_delayed_head`] omits, if there are any.
    pub(super) fn begin_unnamed_wait(&self, route: &Route) -> Option<UnnamedWait> {
        let mut has_unknown_streams = false;
        visit_renewed_streams(route, |stream| has_unknown_streams |= stream.is_none());
        has_unknown_streams.then(|| self.router.begin_unnamed_wait())
    }

    /// Holds the timers of `stream`, or all for `None`, until the retry of a client that gets `problem`.
    pub(super) fn report_refusal(&self, stream: Option<(&StreamName, bool)>, problem: &Problem) {
        if problem.get_status() >= 500 {
            // Clients add up to half of the delay as jitter.
            self.router.record_awaited_retry(stream, problem.get_retry_delay() * 3 / 2);
        }
    }

    /// Reports a request that does not execute.
    pub(super) fn report_refused_head(&self, route: &Route, problem: &Problem) {
        visit_renewed_streams(route, |stream| self.report_refusal(stream, problem));
    }

    pub(super) fn report_refused_batch(&self, items: &[BatchItem], problem: &Problem) {
        items.iter().flatten().for_each(|(head, _)| self.report_refusal(Some((&head.name, true)), problem));
    }

    /// Like [`Self::report_refused_head`], for the streams that `body` names and the request's token allows.
    pub(super) fn report_refused_items(&self, route: &Route, body: &[u8], problem: &Problem) {
        match route {
            Route::Batch(grant) => {
                let items =
                    parse_batch(body).ok().and_then(|items| authorize_batch(grant.clone(), items).ok());
                self.report_refused_batch(&items.unwrap_or_default(), problem);
            }
            Route::MultiTail(MultiTailQuery { grant: Some(grant), .. }) => {
                let items = authorize_tails(grant, parse_tail_requests(body).unwrap_or_default());
                items
                    .iter()
                    .flatten()
                    .for_each(|(name, _)| self.report_refusal(Some((name, false)), problem));
            }
            _ => self.report_refused_head(route, problem),
        }
    }

    /// Reports a request whose token was not verified. Anybody could keep a stream alive in this way, so it does not
    /// count while most tokens are forged.
    pub(super) fn report_refused_token(&self, route: &Route, token_use: TokenUse, problem: &Problem) {
        if !self.token_queues.get_history(token_use).is_forged() {
            self.report_refused_head(route, problem);
        }
    }
}

/// Runs `wait`, and calls `report_delay` at intervals until it ends.
pub(super) async fn report_delays<T>(wait: impl Future<Output = T>, report_delay: impl Fn()) -> T {
    let mut wait = pin!(wait);
    loop {
        match tokio::time::timeout(DELAY_REPORT_INTERVAL, &mut wait).await {
            Ok(output) => return output,
            Err(_) => report_delay(),
        }
    }
}
