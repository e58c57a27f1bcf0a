//! Refuses writes during overload, before their bodies are collected.

use tailwater_types::StreamName;

use super::StreamService;
use crate::protocol::batch::BatchItem;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::{AppendHead, StreamRequest};

/// A connection with at most this many requests in progress is refused last.
const QUIET_CLIENT_REQUEST_COUNT: usize = 16;

/// What a request's connection has in progress.
#[derive(Clone, Copy)]
pub struct ClientLoad {
    pub request_count: usize,
    /// Requests that are ready to be polled, which includes those that the router has not seen yet.
    pub ready_count: usize,
}

impl StreamService {
    /// Reads and deletions are never shed: they add no data, and their budgets bound them.
    pub(super) fn admit_request(&self, request: &StreamRequest, load: ClientLoad) -> Result<(), Problem> {
        let (StreamRequest::Append(AppendHead { name, .. }) | StreamRequest::Create { name, .. }) = request
        else {
            return Ok(());
        };
        self.admit_write(name, load.request_count <= QUIET_CLIENT_REQUEST_COUNT, load.ready_count)
    }

    /// Replaces each item that is shed by its refusal.
    pub(super) fn admit_items(&self, items: &mut [BatchItem]) {
        let mut admitted_count = 0;
        for item in items {
            let Ok((head, _)) = item else { continue };
            match self.admit_write(&head.name, false, admitted_count) {
                Ok(()) => admitted_count += 1,
                Err(problem) => *item = Err(problem),
            }
        }
    }

    fn admit_write(
        &self,
        name: &StreamName,
        is_quiet_client: bool,
        unsubmitted_count: usize,
    ) -> Result<(), Problem> {
        if self.router.sheds_write(name, is_quiet_client, unsubmitted_count) {
            self.metrics.shed_writes.add(1);
            return Err(Problem::new(ErrorCode::Overloaded, "more writes arrive than the cluster can store"));
        }
        Ok(())
    }
}
