//! Fork, trim, purge, fence, inspect, list and patch.

use bytes::Bytes;
use futures::future::FusedFuture;
use futures::{FutureExt, TryFutureExt};
use tailwater_access::Action;
use tailwater_router::{
    AppendResult, ClientClass, ForkRequest, FromOutcome, PurgeResult, RouteError, UnavailableCause,
};
use tailwater_types::{ByteString, IncarnationCondition, Operation, StreamName};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::deadline::Deadline;
use super::write::respond_to_creation;
use super::{Response, ResponseBody, StreamService};
use crate::client::Client;
use crate::protocol::extended::ExtendedRequest;
use crate::protocol::metadata::{describe_entry, describe_report};
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request_headers::reject_header;
use crate::protocol::response::{CachePolicy, ResponseHead};

/// Inspections that one worker executes at a time, so that their answers leave the router's budget to writes.
pub const MAX_CONCURRENT_INSPECTION_COUNT: usize = 4;
/// Purges that one worker continues after their deadline. A further one stops, and continues when it is repeated.
pub const MAX_DETACHED_PURGE_COUNT: usize = 8;
/// A listing or inspection that waits this long for its turn is refused.
pub(super) const QUEUE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

impl StreamService {
    /// Runs `steps`, and calls `release` when they first wait for the object store.
    pub(super) fn release_on_cold_wait<T>(
        &self,
        steps: impl Future<Output = T> + Unpin,
        release: impl FnOnce() + Unpin,
    ) -> impl Future<Output = T> + Unpin {
        let mut release = Some(release);
        let admit_wait = move || {
            release.take().into_iter().for_each(|release| release());
            true
        };
        self.router.watch_cold_waits(steps, admit_wait)
    }

    pub(super) async fn execute_extended_request(
        &self,
        request: ExtendedRequest,
        body: Bytes,
        deadline: Deadline,
        client: &Client,
    ) -> Result<Response, Problem> {
        // Procedures are boxed, so that the other requests hold a small future.
        match request {
            ExtendedRequest::Fork { request, location, token } => {
                let creation = self.create_with_token(&request.name, token, deadline, |creation_token| {
                    let (request, body) = (ForkRequest { creation_token, ..request.clone() }, body.clone());
                    async move { self.create_fork(&request, body, deadline).await }
                });
                respond_to_creation(Box::pin(creation).await?, location)
            }
            ExtendedRequest::Trim { name, stream_id, end } => {
                let trim = self.router.trim_stream(&name, stream_id, end).err_into();
                let head = ResponseHead::from_info(204, Box::pin(deadline.limit_write(trim)).await?);
                Ok(ResponseHead { content_type: None, ..head }.into())
            }
            ExtendedRequest::Purge { name, stream_id, grant } => {
                let router = self.router.clone();
                let purge = async move {
                    let Some(grant) = grant else {
                        return router.purge_stream(&name, stream_id).await.map(|()| PurgeResult::Complete);
                    };
                    let is_in_scope =
                        |fork: &StreamName| grant.authorize_action(fork.as_str(), Action::Delete).is_ok();
                    router.purge_within_scope(&name, stream_id, &is_in_scope).await
                };
                let mut purge = Box::pin(purge.fuse());
                let result = deadline.limit_write(purge.as_mut().err_into()).await;
                // Repeats begin at the root, and would never reach the end of a long chain of forks.
                if !purge.is_terminated()
                    && let Ok(permit) = self.detached_purge_permits.clone().try_acquire_owned()
                {
                    tokio::task::spawn_local(purge.map(|_| drop(permit)));
                }
                match result? {
                    PurgeResult::Complete => Ok(ResponseHead::new(204).into()),
                    PurgeResult::ForkOutsideScope => Err(Problem::new(
                        ErrorCode::TokenInsufficient,
                        "the token has no scope that allows `delete` for one of this stream's forks",
                    )),
                }
            }
            ExtendedRequest::Fence { .. } if !body.is_empty() => {
                Err(reject_header("Producer-Fence", "cannot be combined with a body"))
            }
            ExtendedRequest::Fence { name, stream_id, fence } => {
                let (operation, condition) =
                    (Operation::FenceProducer(fence), stream_id.map(IncarnationCondition::Equals));
                let write =
                    self.router.submit_conditional_write(name, operation, condition, ClientClass::Busy);
                AppendResult::from_outcome(write.await.0?)?;
                Ok(ResponseHead::new(204).into())
            }
            ExtendedRequest::Barrier { .. } if !body.is_empty() => {
                Err(reject_header("Stream-Barrier", "cannot be combined with a body"))
            }
            ExtendedRequest::Barrier { name, stream_id, index } => {
                Ok(self.submit_barrier(name, stream_id, index).await?.into())
            }
            ExtendedRequest::DescribeName(name) => {
                let state = self.router.describe_name(&name).await?;
                let (name_state, cache_policy) = (Some(Box::new(state)), Some(CachePolicy::NoStore));
                let cluster_id = Some(self.config.cluster_id);
                Ok(ResponseHead {
                    stream_id: state.stream_id,
                    barrier_index: state.barrier_index,
                    metadata_version: state.metadata_version,
                    name_state,
                    cluster_id,
                    cache_policy,
                    ..ResponseHead::new(204)
                }
                .into())
            }
            ExtendedRequest::Inspect(name) => {
                let permit = acquire_permit(&self.inspection_permits).await?;
                let inspection =
                    self.release_on_cold_wait(Box::pin(self.router.inspect_stream(&name)), || drop(permit));
                Ok(respond_with_json(&describe_report(&name, &inspection.await?)))
            }
            ExtendedRequest::List(request) => Box::pin(self.list_streams(request, client, deadline)).await,
            ExtendedRequest::Feed(request) => {
                Box::pin(self.execute_feed_request(request, &body, deadline)).await
            }
            ExtendedRequest::Patch(head) => {
                Ok(Box::pin(self.patch_metadata(&head, &body, deadline)).await?.into())
            }
            ExtendedRequest::ReadMetadata(name) => {
                Ok(respond_with_json(&describe_entry(&self.router.read_metadata(&name).await?, true)))
            }
        }
    }
}

async fn acquire_permit(permits: &Semaphore) -> Result<SemaphorePermit<'_>, RouteError> {
    let permit = tokio::time::timeout(QUEUE_TIMEOUT, permits.acquire()).await;
    permit.ok().and_then(Result::ok).ok_or(RouteError::Unavailable(UnavailableCause::Overloaded))
}

pub(super) fn respond_with_json(value: &impl serde::Serialize) -> Response {
    respond_with_encoded_json(encode_json(value))
}

pub(super) fn encode_json(value: &impl serde::Serialize) -> Bytes {
    let mut body = serde_json::to_vec(value).expect("the keys are strings");
    body.push(b'\n');
    body.into()
}

pub(super) fn respond_with_encoded_json(body: Bytes) -> Response {
    let head = ResponseHead {
        content_type: Some(ByteString::from_static("application/json")),
        cache_policy: Some(CachePolicy::NoStore),
        ..ResponseHead::new(200)
    };
    Response { head, body: ResponseBody::Complete(body) }
}
