//! Repeats a read whose stream is trimmed or created again between two of its steps.

use std::rc::Rc;

use tailwater_types::{ReadStart, StreamId};

use super::deadline::Deadline;
use super::{Response, StreamService};
use crate::client::Client;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::ReadQuery;

const MAX_ATTEMPT_COUNT: usize = 8;

/// Returns whether `problem` concerns a position or an incarnation that the gateway has chosen, and `query` does not name.
fn is_stale_choice(query: &ReadQuery, problem: &Problem) -> bool {
    let bounds = query.bounds.as_deref();
    let positions = [Some(query.start), bounds.and_then(|bounds| bounds.before)];
    let mut tokens = positions.into_iter().filter_map(|position| match position? {
        ReadStart::At(token) | ReadStart::Pinned(token) => Some(token),
        ReadStart::Beginning | ReadStart::Tail => None,
    });
    // A reader of `offset=now` that has missed bytes must learn of that.
    let starts_now =
        query.start == ReadStart::Tail && bounds.is_none_or(|bounds| bounds.tail_length.is_none());
    match problem.get_code() {
        ErrorCode::StreamRecreated => tokens.all(|token| token.stream_id == StreamId(0)),
        ErrorCode::OffsetTrimmed => {
            !starts_now
                && problem
                    .get_start_offset()
                    .is_some_and(|start| tokens.all(|token| token.offset >= start.offset))
        }
        _ => false,
    }
}

impl StreamService {
    /// Executes any `GET` of a stream's bytes. Nothing is sent before it returns, so it can start again.
    pub(super) async fn execute_read(
        &self,
        query: &ReadQuery,
        deadline: Deadline,
        client: &Rc<Client>,
    ) -> Result<Response, Problem> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let attempt = match query.bounds.as_deref() {
                Some(&bounds) => Box::pin(self.serve_bounded_read(query, bounds, deadline, client)),
                None => self.serve_read(query, deadline, client),
            };
            match attempt.await {
                Err(problem) if is_stale_choice(query, &problem) => {}
                result => return result,
            }
        }
        Err(Problem::new(ErrorCode::Overloaded, "the stream is trimmed faster than the read can start"))
    }
}
