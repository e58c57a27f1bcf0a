//! Creates forks, of which only a few large ones copy at a time.

use std::cell::RefCell;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use tailwater_router::{ForkRequest, ProcedureError, RouteError, UnavailableCause};
use tailwater_types::{Answer, Outcome, Query, ReadRequest, ReadStart, StreamError, StreamName, Visibility};
use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use tokio::time::{sleep, timeout};

use super::deadline::Deadline;
use super::{SMALL_BODY_BYTES, StreamService};
use crate::protocol::problem::Problem;
use crate::protocol::request::convert_to_stored_form;

/// No large fork begins while one worker copies this many. The pages of more would fill the router's budget, and
/// their steps the queue of bulk writes. Copies from the object store count separately.
const MAX_COPY_COUNT: usize = 8;
/// A large fork that waits this long for its turn is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// A copy that has reached its request's deadline still counts for this long, in which its client repeats it.
const REPEAT_TIMEOUT: Duration = Duration::from_secs(5);
/// A source whose first byte takes longer counts as cold, even without a report.
const LOCAL_READ_TIMEOUT: Duration = Duration::from_millis(100);

/// Counts one worker's large forks.
#[derive(Default)]
pub(super) struct CopyLimiter {
    /// Keeps the waiting forks in their order of arrival.
    queue: Mutex<()>,
    copy_count: watch::Sender<usize>,
}

/// Counts as one copy until it is dropped.
struct CopyPermit(watch::Sender<usize>);

impl Drop for CopyPermit {
    fn drop(&mut self) {
        self.0.send_modify(|copy_count| *copy_count -= 1);
    }
}

impl CopyLimiter {
    /// Returns a permit at once, also beyond [`MAX_COPY_COUNT`].
    fn create_permit(&self) -> CopyPermit {
        self.copy_count.send_modify(|copy_count| *copy_count += 1);
        CopyPermit(self.copy_count.clone())
    }

    async fn wait_for_permit(&self) -> CopyPermit {
        let _turn = self.queue.lock().await;
        _ = self.copy_count.subscribe().wait_for(|&copy_count| copy_count < MAX_COPY_COUNT).await;
        self.create_permit()
    }
}

/// Lets one of a worker's equal requests for a large fork copy at a time. Each would otherwise copy every page.
#[derive(Default)]
pub(super) struct ForkLocks(RefCell<Vec<(ForkRequest, Weak<Mutex<()>>)>>);

impl ForkLocks {
    fn get_lock(&self, request: &ForkRequest) -> Arc<Mutex<()>> {
        // Equal requests can have different tokens.
        let (request, mut locks) =
            (ForkRequest { creation_token: None, ..request.clone() }, self.0.borrow_mut());
        locks.retain(|(_, lock)| lock.strong_count() > 0);
        let lock = locks.iter().find(|(other, _)| *other == request).and_then(|(_, lock)| lock.upgrade());
        lock.unwrap_or_else(|| {
            let lock = Arc::default();
            locks.push((request, Arc::downgrade(&lock)));
            lock
        })
    }
}

impl StreamService {
    pub(super) async fn create_fork(
        &self,
        request: &ForkRequest,
        body: Bytes,
        deadline: Deadline,
    ) -> Result<Outcome, Problem> {
        let (mut permit, _lock) = deadline.limit_read(self.admit_fork(request)).await?.unzip();
        let encode_body = |media_type: &_| convert_to_stored_form(media_type, body.clone());
        let admit_copy = async |byte_count| self.admit_bytes(byte_count).await;
        let count_as_cold =
            || permit.iter_mut().for_each(|permit| *permit = self.copy_limiters[1].create_permit());
        let copy = pin!(self.router.fork_stream_with_pacing(request, admit_copy, encode_body));
        let result = deadline.limit_write(self.release_on_cold_wait(copy, count_as_cold)).await;
        if let Some(permit) = permit.filter(|_| deadline.get_remaining_time().is_zero()) {
            tokio::task::spawn_local(async move { drop((sleep(REPEAT_TIMEOUT).await, permit)) });
        }
        result
    }

    /// A large fork waits for its turn before it reserves its name or reads a page. One that has begun does not,
    /// because its copy would be discarded meanwhile.
    async fn admit_fork(
        &self,
        request: &ForkRequest,
    ) -> Result<Option<(CopyPermit, OwnedMutexGuard<()>)>, Problem> {
        let name = request.source.clone();
        let read =
            ReadRequest { name, start: ReadStart::Tail, max_bytes: 0, renews_ttl: false, subscribes: false };
        let is_large = self.router.submit_read(read.clone()).await?.is_ok_and(|page| {
            let end = request
                .offset
                .filter(|_| request.sub_offset == 0)
                .map_or(page.info.tail_offset, |token| token.offset);
            end.saturating_distance_from(page.info.start_offset) > SMALL_BODY_BYTES as u64
        });
        if !is_large {
            return Ok(None);
        }
        let lock = timeout(QUEUE_TIMEOUT, self.fork_locks.get_lock(request).lock_owned()).await;
        let lock = lock.map_err(|_| ProcedureError::from(StreamError::ForkInProgress))?;
        match self.find_visibility(&request.name).await? {
            Some(Visibility::Copying) => return Ok(Some((self.copy_limiters[0].create_permit(), lock))),
            Some(Visibility::Visible | Visibility::SoftDeleted) => return Ok(None),
            None => {}
        }
        // The oldest bytes leave the disk first. This read is refused instead of waiting for the object store.
        let first_byte =
            self.router.submit_read(ReadRequest { start: ReadStart::Beginning, max_bytes: 1, ..read });
        let first_byte = timeout(LOCAL_READ_TIMEOUT, self.router.watch_cold_waits(first_byte, || false));
        let is_cold = !matches!(first_byte.await, Ok(Ok(_)));
        let permit = timeout(QUEUE_TIMEOUT, self.copy_limiters[usize::from(is_cold)].wait_for_permit()).await;
        Ok(Some((permit.map_err(|_| RouteError::Unavailable(UnavailableCause::Overloaded))?, lock)))
    }

    /// Returns `None` if `name` has neither a stream nor an incomplete fork.
    async fn find_visibility(&self, name: &StreamName) -> Result<Option<Visibility>, RouteError> {
        let group =
            self.router.find_group(name).ok_or(RouteError::Unavailable(UnavailableCause::NotInitialized))?;
        let query = Query::Inspect { name: name.clone(), producer_limit: 1 };
        Ok(match self.router.submit_query(group, query).await? {
            Answer::Report(Some(report)) => Some(report.visibility),
            _ => None,
        })
    }
}
