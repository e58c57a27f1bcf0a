//! Fork, trim, purge, fence, inspect and list.

use bytes::Bytes;
use tailwater_router::{AppendResult, ClientClass, FromOutcome, RouteError, UnavailableCause};
use tailwater_types::{ByteString, IncarnationCondition, NameState, Operation};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::write::respond_to_creation;
use super::{Response, ResponseBody, StreamService};
use crate::protocol::extended::ExtendedRequest;
use crate::protocol::metadata::{describe_listing, describe_report};
use crate::protocol::problem::Problem;
use crate::protocol::request::convert_to_stored_form;
use crate::protocol::request_headers::reject_header;
use crate::protocol::response::{CachePolicy, ResponseHead};

/// Listings that one worker executes at a time. Each queries every group.
pub const MAX_CONCURRENT_LISTING_COUNT: usize = 2;
/// Inspections that one worker executes at a time, so that their answers leave the router's budget to writes.
pub const MAX_CONCURRENT_INSPECTION_COUNT: usize = 4;
/// A listing or inspection that waits this long for its turn is refused.
const LISTING_QUEUE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

impl StreamService {
    pub(super) async fn execute_extended_request(
        &self,
        request: ExtendedRequest,
        body: Bytes,
    ) -> Result<Response, Problem> {
        match request {
            ExtendedRequest::Fork { request, location } => {
                let encode_body = |media_type: &_| convert_to_stored_form(media_type, body.clone());
                let admit_copy = async |byte_count| self.admit_bytes(byte_count).await;
                respond_to_creation(
                    self.router.fork_stream_with_pacing(&request, admit_copy, encode_body).await?,
                    location,
                )
            }
            ExtendedRequest::Trim { name, stream_id, end } => {
                let head =
                    ResponseHead::from_info(204, self.router.trim_stream(&name, stream_id, end).await?);
                Ok(ResponseHead { content_type: None, ..head }.into())
            }
            ExtendedRequest::Purge { name, stream_id } => {
                self.router.purge_stream(&name, stream_id).await?;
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
            ExtendedRequest::DescribeName(name) => {
                let NameState { stream_id, creation_token } = self.router.describe_name(&name).await?;
                let (creation_token, cache_policy) = (Some(creation_token), Some(CachePolicy::NoStore));
                Ok(ResponseHead { stream_id, creation_token, cache_policy, ..ResponseHead::new(204) }.into())
            }
            ExtendedRequest::Inspect(name) => {
                let _permit = acquire_permit(&self.inspection_permits).await?;
                Ok(respond_with_json(&describe_report(&name, &self.router.inspect_stream(&name).await?)))
            }
            ExtendedRequest::List { prefix, after, limit, includes_deleted } => {
                let _permit = acquire_permit(&self.listing_permits).await?;
                Ok(respond_with_json(&describe_listing(
                    &self.router.list_streams(prefix, after, limit, includes_deleted).await?,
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
