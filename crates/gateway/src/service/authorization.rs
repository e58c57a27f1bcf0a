//! The action that each request needs. No match that chooses one has a wildcard, so a new request cannot be open by accident.

use std::rc::Rc;

use tailwater_access::{Action, Denial, Grant, TokenValidity};
use tailwater_types::{ClientId, Partitioning};

use super::Response;
use super::dispatch::Route;
use crate::guard::{authorize_admin_path, is_health_path, recheck_token};
use crate::protocol::batch::BatchItem;
use crate::protocol::extended::ExtendedRequest;
use crate::protocol::multi_tail::TailRequest;
use crate::protocol::problem::Problem;
use crate::protocol::request::{AppendHead, ReadMode, StreamRequest};

/// Returns whether `route` is answered without a token.
pub(super) fn is_public_route(route: &Route) -> bool {
    matches!(route, Route::Stream(StreamRequest::Preflight))
        || matches!(route, Route::Admin(request) if is_health_path(&request.path))
}

/// Refuses `route` unless `grant` allows it, and limits it to what that allows. Returns whether
/// the response may name a node's URL.
pub(super) fn authorize_route(
    grant: &Rc<Grant>,
    route: &mut Route,
    partitioning: Partitioning,
) -> Result<bool, Denial> {
    match route {
        Route::Stream(request) => {
            authorize_stream_request(grant, request, partitioning)?;
            Ok(grant.authorize_routes().is_ok())
        }
        Route::Routes(..) => grant.authorize_routes().map(|()| true),
        Route::Batch(batch_grant) => {
            *batch_grant = Some(grant.clone());
            Ok(false)
        }
        Route::MultiTail(query) => {
            query.grant = Some(grant.clone());
            Ok(false)
        }
        Route::Admin(request) => authorize_admin_path(grant, &request.path).map(|()| false),
    }
}

/// Returns whether `route` is answered with a state of streams that can be later than its token's verification. An SSE
/// response instead checks its token for each event.
pub(super) fn is_single_read(route: &Route) -> bool {
    match route {
        Route::Stream(StreamRequest::Read(query)) => query.mode != ReadMode::Sse,
        Route::Stream(StreamRequest::Head(..)) => true,
        Route::Stream(StreamRequest::Extended(request)) => matches!(
            **request,
            ExtendedRequest::DescribeName(_)
                | ExtendedRequest::Inspect(_)
                | ExtendedRequest::List(_)
                | ExtendedRequest::ReadMetadata(_)
        ),
        _ => false,
    }
}

/// Refuses the `response` to a single read whose `token` has ended meanwhile. Its range is fixed, so this covers the
/// whole body. A long-poll without bytes keeps its 204.
pub(super) fn authorize_response(
    token: Option<TokenValidity>,
    response: Response,
) -> Result<Response, Problem> {
    token.filter(|_| response.head.status != 204).as_ref().map_or(Ok(()), recheck_token)?;
    Ok(response)
}

/// Replaces each item that `grant` does not allow by its denial.
pub(super) fn authorize_batch(
    grant: Option<Rc<Grant>>,
    mut items: Vec<BatchItem>,
) -> Result<Vec<BatchItem>, Denial> {
    let grant = grant.ok_or(Denial::Missing)?;
    for item in &mut items {
        if let Ok((head, _)) = item
            && let Err(denial) = authorize_append(&grant, head)
        {
            *item = Err(denial.into());
        }
    }
    Ok(items)
}

/// Replaces each of `requests` that `grant` does not allow by its denial.
pub(super) fn authorize_tails(grant: &Grant, requests: Vec<TailRequest>) -> Vec<TailRequest> {
    let authorize_request = |request: TailRequest| {
        let (name, start) = request?;
        grant.authorize_action(name.as_str(), Action::Read)?;
        Ok((name, start))
    };
    requests.into_iter().map(authorize_request).collect()
}

fn authorize_append(grant: &Grant, head: &mut AppendHead) -> Result<(), Denial> {
    let write_result = grant.authorize_action(head.name.as_str(), Action::Write);
    if head.append.close.is_none() {
        return write_result;
    }
    head.allows_body = write_result.is_ok();
    grant.authorize_action(head.name.as_str(), Action::Close)
}

fn authorize_creation(grant: &Grant, name: &str, is_closed: bool) -> Result<(), Denial> {
    grant.authorize_action(name, Action::Write)?;
    if is_closed { grant.authorize_action(name, Action::Close) } else { Ok(()) }
}

fn authorize_stream_request(
    grant: &Rc<Grant>,
    request: &mut StreamRequest,
    partitioning: Partitioning,
) -> Result<(), Denial> {
    match request {
        StreamRequest::Append(head) => authorize_append(grant, head),
        StreamRequest::Create { name, create, location: _, precondition: _, token: _ } => {
            authorize_creation(grant, name.as_str(), create.close.is_some())
        }
        StreamRequest::Delete(name, _) => grant.authorize_action(name.as_str(), Action::Delete),
        // A producer needs the content type, and its appends reveal the rest.
        StreamRequest::Head(name, _) => grant
            .authorize_action(name.as_str(), Action::Write)
            .or_else(|_| grant.authorize_action(name.as_str(), Action::Read)),
        StreamRequest::Read(query) => {
            query.token = grant.validity.clone();
            if let Some(options) = query.event_source.as_mut().filter(|options| options.accepts_ticket) {
                options.resume_ticket = grant.resume_ticket;
            }
            query.subject_id = grant.subject_hash.map(ClientId);
            grant.authorize_action(query.name.as_str(), Action::Read)
        }
        StreamRequest::Preflight => Ok(()),
        StreamRequest::Extended(request) => authorize_extended_request(grant, request, partitioning),
    }
}

fn authorize_extended_request(
    grant: &Rc<Grant>,
    request: &mut ExtendedRequest,
    partitioning: Partitioning,
) -> Result<(), Denial> {
    match request {
        ExtendedRequest::Fork { request, location: _, token: _ } => {
            grant.authorize_action(request.source.as_str(), Action::Read)?;
            authorize_creation(grant, request.name.as_str(), request.close.is_some())
        }
        ExtendedRequest::Trim { name, stream_id: _, end: _ } => {
            grant.authorize_action(name.as_str(), Action::Delete)
        }
        // The forks that it deletes can have any name.
        ExtendedRequest::Purge { name, stream_id: _, grant: fork_grant } => {
            *fork_grant = grant.authorize_prefix("", Action::Delete).is_err().then(|| grant.clone());
            grant.authorize_action(name.as_str(), Action::Delete)
        }
        ExtendedRequest::Fence { name, stream_id: _, fence: _ }
        | ExtendedRequest::Barrier { name, stream_id: _, index: _ } => {
            grant.authorize_action(name.as_str(), Action::Write)
        }
        // Every write needs the incarnation, and so does a fork of this stream.
        ExtendedRequest::DescribeName(name) => [Action::Close, Action::Delete, Action::Read]
            .into_iter()
            .find_map(|action| grant.authorize_action(name.as_str(), action).ok())
            .map_or_else(|| grant.authorize_action(name.as_str(), Action::Write), Ok),
        ExtendedRequest::Inspect(name) => grant.authorize_action(name.as_str(), Action::Admin),
        ExtendedRequest::List(request) => {
            let read_result = grant.authorize_prefix(&request.prefix, Action::Read);
            (request.allows_read, request.subject_id) =
                (read_result.is_ok(), grant.subject_hash.map(ClientId));
            // The purge of a partition key needs its names.
            let is_purge = request.includes_deleted
                && partitioning.find_key(&request.prefix).is_some()
                && grant.authorize_prefix(&request.prefix, Action::Delete).is_ok();
            if is_purge { Ok(()) } else { read_result }
        }
        ExtendedRequest::Patch(head) => {
            head.allows_earlier_expiry = grant.authorize_action(head.name.as_str(), Action::Delete).is_ok();
            grant.authorize_action(head.name.as_str(), Action::Write)
        }
        // A feed reveals the names under any prefix.
        ExtendedRequest::Feed(_) => grant.authorize_prefix("", Action::Admin),
        ExtendedRequest::ReadMetadata(name) => grant.authorize_action(name.as_str(), Action::Read),
    }
}
