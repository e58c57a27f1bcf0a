//! Reports the requests that wait or are refused in the gateway, so that their streams do not time out.

use std::pin::pin;
use std::time::Duration;

use tailwater_access::{Action, Grant, Selector};
use tailwater_types::StreamName;

use super::StreamService;
use super::dispatch::Route;
use crate::protocol::extended::ExtendedRequest;
use crate::protocol::request::{AppendHead, ReadMode, StreamRequest};

/// A waiting request is reported this often.
pub const DELAY_REPORT_INTERVAL: Duration = Duration::from_millis(300);

/// Returns the stream whose timers `route` restarts, and whether those include a writer timeout.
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
            _ => None,
        },
        StreamRequest::Delete(..) | StreamRequest::Head(..) | StreamRequest::Preflight => None,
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

impl StreamService {
    /// Reports a request whose body has not arrived.
    pub(super) fn report_delayed_head(&self, route: &Route) {
        if let Route::Batch(Some(grant)) = route {
            self.report_writable_streams(grant);
        } else if let Some((name, is_write)) = find_renewed_stream(route) {
            self.router.record_delay(name, is_write);
        }
    }

    /// A batch's names are in its body, so each stream that its client may append to counts.
    fn report_writable_streams(&self, grant: &Grant) {
        for scope in grant.scopes.iter().filter(|scope| scope.actions.contains(&Action::Write)) {
            match &scope.selector {
                Selector::Stream(name) => {
                    StreamName::parse(name).iter().for_each(|name| self.router.record_refusal(name))
                }
                Selector::Prefix(_) => self.router.record_unknown_refusal(),
            }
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
