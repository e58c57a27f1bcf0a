//! Fork, trim, purge, fence, inspect and list.

use bytes::Bytes;
use futures::future::FusedFuture;
use futures::{FutureExt, TryFutureExt};
use tailwater_router::{AppendResult, ClientClass, ForkRequest, FromOutcome, RouteError, UnavailableCause};
use tailwater_types::{ByteString, IncarnationCondition, Operation};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::deadline::Deadline;
use super::write::respond_to_creation;
use super::{Response, ResponseBody, StreamService};
use crate::protocol::extended::ExtendedRequest;
use crate::protocol::metadata::{describe_listing, describe_report};
use crate::protocol::problem::Problem;
use crate::protocol::request_headers::reject_header;
use crate::protocol::response::{CachePolicy, ResponseHead};

/// Listings without a partition key that one worker executes at a time. Each queries every group.
pub const MAX_CONCURRENT_LISTING_COUNT: usize = 2;
/// Inspections and listings of a partition key that one worker executes at a time, so that their answers leave
/// the router's budget to writes.
pub const MAX_CONCURRENT_INSPECTION_COUNT: usize = 4;
/// A listing or inspection that waits this long for its turn is refused.
const LISTING_QUEUE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

impl StreamService {
    pub(super) async fn execute_extended_request(
        &self,
        request: ExtendedRequest,
        body: Bytes,
        deadline: Deadline,
    ) -> Result<Response, Problem> {
        match request {
            ExtendedRequest::Fork { request, location, token } => {
                let creation = self.create_with_token(&request.name, token, deadline, |creation_token| {
                    let (request, body) = (ForkRequest { creation_token, ..request.clone() }, body.clone());
                    async move { self.create_fork(&request, body, deadline).await }
                });
                respond_to_creation(creation.await?, location)
            }
            ExtendedRequest::Trim { name, stream_id, end } => {
                let trim = self.router.trim_stream(&name, stream_id, end).err_into();
                let head = ResponseHead::from_info(204, deadline.limit_write(trim).await?);
                Ok(ResponseHead { content_type: None, ..head }.into())
            }
            ExtendedRequest::Purge { name, stream_id } => {
                let router = self.router.clone();
                let mut purge = Box::pin(async move { router.purge_stream(&name, stream_id).await }.fuse());
                let result = deadline.limit_write(purge.as_mut().err_into()).await;
                // Repeats begin at the root, and would never reach the end of a long chain of forks.
                if !purge.is_terminated() {
                    tokio::task::spawn_local(purge);
                }
                result?;
                Ok(ResponseHead::new(204).into())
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
                    name_state,
                    cluster_id,
                    cache_policy,
                    ..ResponseHead::new(204)
                }
                .into())
            }
            ExtendedRequest::Inspect(name) => {
                let _permit = acquire_permit(&self.inspection_permits).await?;
                Ok(respond_with_json(&describe_report(&name, &self.router.inspect_stream(&name).await?)))
            }
            ExtendedRequest::List { prefix, after, limit, includes_deleted } => {
                let has_key = self.router.get_partitioning().find_key(&prefix).is_some();
                let permits = if has_key { &self.inspection_permits } else { &self.listing_permits };
                let _permit = acquire_permit(permits).await?;
                let listing = self.router.list_streams(prefix, after, limit, includes_deleted).err_into();
                Ok(respond_with_json(&describe_listing(
                    &deadline.limit_read(listing).await?,
                    includes_deleted,
                )))
            }
        }
    }
}

async fn acquire_permit(permits: &Semaphore) -> Result<SemaphorePermit<'_>, RouteError> {
    let permit = tokio::time::timeout(LISTING_QUEUE_TIMEOUT, permits.acquire()).await;
    permit.ok().and_then(Result::ok).ok_or(RouteError::Unavailable(UnavailableCause::Overloaded))
}

fn respond_with_json(value: &serde_json::Value) -> Response {
    let head = ResponseHead {
        content_type: Some(ByteString::from_static("application/json")),
        cache_policy: Some(CachePolicy::NoStore),
        ..ResponseHead::new(200)
    };
    Response { head, body: ResponseBody::Complete(format!("{value}\n").into()) }
}
