//! The interface between `transport` and the protocol: a raw head and a body in, a response out.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tailwater_access::{Grant, ResumeTicket};
use tailwater_router::{ClientClass, UnnamedWait, Writer};
use tailwater_types::limits::MAX_APPEND_BYTES;
use tailwater_types::{ByteString, ClientId, ClusterId, GroupId};

use super::authorization::{
    authorize_batch, authorize_response, authorize_route, is_public_route, is_single_read,
};
use super::deadline::Deadline;
use super::delays::{find_renewed_stream, needs_periodic_reports, report_delays};
use super::permit::{PermitRequest, RequestPermit, compute_head_charge};
use super::routes::{ROUTES_PATH, parse_base_version};
use super::shedding::MIN_REFUSAL_DELAY;
use super::timing::TraceOptions;
use super::token_priority::TailPosition;
use super::token_queue::{TokenUse, Verification};
use super::write::CompleteAppend;
use super::{Response, ResponseBody, SMALL_BODY_BYTES, StreamService};
use crate::client::Client;
use crate::guard::{Authentication, is_health_path, recheck_token};
use crate::load_sampler::LoadSampler;
use crate::protocol::batch::{BATCH_PATH, BatchItem, parse_batch};
use crate::protocol::entity_tag::ConditionalHeaders;
use crate::protocol::event_source::{convert_retryable_error, is_event_source};
use crate::protocol::extended::ExtendedRequest;
use crate::protocol::multi_tail::{MAX_MULTI_TAIL_BODY_BYTES, MultiTailQuery, is_multi_tail_path};
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::{
    EventSourceOptions, ReadMode, RequestHead, STREAM_PATH_PREFIX, StreamRequest, find_encoded_name,
};
use crate::protocol::response::{CachePolicy, ResponseHead};
use crate::writers::WriteCharge;
use crate::{AdminHandler, AdminRequest, Credentials};

/// Largest body of a request outside `/v1/stream/`.
const MAX_ADMIN_BODY_BYTES: usize = 1 << 20;
/// A connection's further incomplete uploads count as bulk.
const MAX_ORDINARY_UPLOAD_COUNT: usize = 16;

/// A request head as it arrived, without its headers.
#[derive(Clone, Copy)]
pub struct RawHead<'a> {
    pub method: &'a str,
    /// Still percent-encoded.
    pub path: &'a str,
    pub query: &'a str,
    /// `:authority`, or the host of an absolute target. It overrides `Host`.
    pub authority: Option<&'a [u8]>,
    pub is_tls: bool,
    pub is_http10: bool,
}

/// What remains of a request's head while its body arrives.
pub struct ParsedRequest {
    route: Result<Route, Problem>,
    /// Absent without a token.
    pub subject_id: Option<ClientId>,
    /// Absent if the route needs no token.
    grant: Option<Rc<Grant>>,
    /// What `route` is charged for the values of the head.
    pub head_charge_bytes: usize,
    /// Whether its refusal has been reported with the names in its body.
    is_refusal_reported: bool,
    /// Present for an admitted or shed request that [`Route::adds_data`].
    write_charge: Option<WriteCharge>,
    /// Present if the request is shed.
    refusal_delay: Option<Duration>,
    /// The part of the deadline that the token's verification and the upload have used.
    pub queue_time: Duration,
    trace: Option<Rc<TraceOptions>>,
    options: ResponseOptions,
}

/// What a request's head determines about any response to it.
#[derive(Default, Clone, Copy)]
struct ResponseOptions {
    /// The index of the request's origin, if it is allowed.
    origin_index: Option<usize>,
    is_event_source: bool,
    /// The 503 of an unready node is no error.
    is_health_check: bool,
    /// Whether the response may name a node's URL.
    allows_routes: bool,
    /// Present for an authorized read. A refusal carries it too, so that its retry needs no signature check.
    resume_ticket: Option<ResumeTicket>,
}

pub(super) enum Route {
    Stream(StreamRequest),
    /// The grant authorizes each item. It is `None` until the route is authorized.
    Batch(Option<Rc<Grant>>),
    MultiTail(MultiTailQuery),
    /// With the version of the client's map.
    Routes(ConditionalHeaders, Option<u64>),
    Admin(Box<AdminRequest>),
}

impl Route {
    /// A long-poll limits its own steps, and an operator's command takes as long as it needs.
    fn has_deadline(&self) -> bool {
        match self {
            Self::Stream(StreamRequest::Read(query)) => query.mode != ReadMode::LongPoll,
            route => !matches!(route, Self::Admin(_)),
        }
    }

    fn adds_data(&self) -> bool {
        matches!(self, Self::Batch(_) | Self::Stream(StreamRequest::Append(_) | StreamRequest::Create { .. }))
    }

    fn is_catch_up_read(&self) -> bool {
        matches!(self, Self::Stream(StreamRequest::Read(query)) if query.mode == ReadMode::CatchUp)
    }

    fn is_read(&self) -> bool {
        is_single_read(self) || matches!(self, Self::Stream(StreamRequest::Read(_)))
    }
}

impl ParsedRequest {
    /// Returns whether the request is an SSE read or a long-poll.
    pub fn is_live_read(&self) -> bool {
        matches!(&self.route, Ok(Route::Stream(StreamRequest::Read(query))) if query.mode != ReadMode::CatchUp)
            || matches!(self.route, Ok(Route::MultiTail(_)))
    }

    pub fn names_streams_in_body(&self) -> bool {
        matches!(self.route, Ok(Route::Batch(_) | Route::MultiTail(_)))
    }

    /// The items of a batch are recorded when it is parsed.
    fn record_load(&self, sampler: &LoadSampler, body_bytes: usize) {
        match &self.route {
            Ok(Route::Stream(request)) => sampler.record_request(
                request.get_name().map(|name| name.as_str()),
                self.subject_id,
                body_bytes,
            ),
            Ok(Route::Batch(_) | Route::Admin(_)) => {}
            Ok(Route::MultiTail(_) | Route::Routes(..)) | Err(_) => {
                sampler.record_request(None, self.subject_id, body_bytes)
            }
        }
    }

    /// Returns the largest allowed body, or `None` if the request is answered without its body.
    pub fn get_body_limit(&self) -> Option<usize> {
        match self.route.as_ref().ok().filter(|_| self.refusal_delay.is_none())? {
            Route::Stream(request) => request.get_body_limit(),
            Route::Batch(_) => Some(MAX_APPEND_BYTES),
            Route::MultiTail(_) => Some(MAX_MULTI_TAIL_BODY_BYTES),
            Route::Routes(..) => None,
            // A request without a token must hold no upload memory.
            Route::Admin(request) => (!is_health_path(&request.path)).then_some(MAX_ADMIN_BODY_BYTES),
        }
    }
}

/// A request whose head cannot be parsed.
impl From<Problem> for ParsedRequest {
    fn from(problem: Problem) -> Self {
        Self {
            route: Err(problem),
            head_charge_bytes: 0,
            subject_id: None,
            grant: None,
            write_charge: None,
            refusal_delay: None,
            is_refusal_reported: false,
            queue_time: Duration::ZERO,
            options: ResponseOptions::default(),
            trace: None,
        }
    }
}

/// Answers the requests of all connections of one worker.
pub struct RequestDispatcher {
    pub service: StreamService,
    pub admin: AdminHandler,
}

impl RequestDispatcher {
    /// Parses and authorizes a head. The names in `headers` are in lower case.
    pub fn parse_request<'a>(
        self: &Rc<Self>,
        head: RawHead<'a>,
        headers: impl Iterator<Item = (&'a str, &'a [u8])> + Clone,
        client: &Client,
    ) -> (ParsedRequest, Option<Verification>) {
        let guard = &self.service.guard;
        let credentials = Credentials::collect(head.authority, head.query, headers.clone());
        let mut head_bytes = 0;
        let route = parse_route(head, headers.clone(), self.service.config.cluster_id, &mut head_bytes);
        let is_sse =
            matches!(&route, Ok(Route::Stream(StreamRequest::Read(query))) if query.mode == ReadMode::Sse);
        let needs_token = route.as_ref().is_ok_and(|route| !is_public_route(route));
        let mut request = ParsedRequest {
            trace: TraceOptions::parse(headers.clone()),
            route,
            head_charge_bytes: compute_head_charge(head_bytes),
            options: ResponseOptions {
                origin_index: guard.find_origin(&credentials),
                is_event_source: is_sse && is_event_source(headers),
                is_health_check: !needs_token && is_health_path(head.path),
                allows_routes: false,
                resume_ticket: None,
            },
            subject_id: None,
            grant: None,
            write_charge: None,
            refusal_delay: None,
            is_refusal_reported: false,
            queue_time: Duration::ZERO,
        };
        if let (true, Ok(Route::Stream(StreamRequest::Read(query)))) =
            (request.options.is_event_source, &mut request.route)
        {
            let accepts_ticket = !credentials.has_authorization_header();
            query.event_source = Some(Box::new(EventSourceOptions { accepts_ticket, resume_ticket: None }));
        }
        match needs_token.then(|| guard.authenticate_request(&credentials)) {
            None => {}
            Some(Authentication::Complete(grant)) => self.authorize_request(&mut request, grant),
            Some(Authentication::Deferred(token)) => {
                let token_use = match head.method {
                    _ if request.is_live_read() => TokenUse::Tail,
                    "GET" => TokenUse::Read,
                    _ => TokenUse::Write,
                };
                match self.queue_token(token, client, token_use, request.head_charge_bytes) {
                    Ok(mut verification) => {
                        if let Ok(Route::Stream(StreamRequest::Read(query))) = &request.route {
                            verification.watch_tails(vec![TailPosition {
                                name: query.name.clone(),
                                start: query.start,
                            }]);
                        }
                        return (request, Some(verification));
                    }
                    Err(problem) => self.finish_verification(&mut request, token_use, Err(problem)),
                }
            }
        }
        (request, None)
    }

    /// Like [`Self::authorize_request`], with the result of the queue for `token_use`. A request for which
    /// [`Self::parse_request`] has returned a verification must pass this before anything else.
    pub(crate) fn finish_verification(
        &self,
        request: &mut ParsedRequest,
        token_use: TokenUse,
        grant: Result<Rc<Grant>, Problem>,
    ) {
        if let (Ok(route), Err(problem)) = (&request.route, &grant) {
            self.service.report_refused_token(route, token_use, problem);
        }
        self.authorize_request(request, grant);
    }

    /// Turns `request` into a refusal unless `grant` allows it.
    fn authorize_request(&self, request: &mut ParsedRequest, grant: Result<Rc<Grant>, Problem>) {
        let Ok(route) = &mut request.route else { return };
        let is_read = route.is_read() || matches!(route, Route::MultiTail(_));
        let resume_ticket = grant.as_ref().ok().filter(|_| is_read).and_then(|grant| grant.resume_ticket);
        let result = grant.and_then(|grant| {
            request.subject_id = grant.subject_hash.map(ClientId);
            Ok(authorize_route(request.grant.insert(grant), route, self.service.router.get_partitioning())?)
        });
        match result {
            Ok(allows_routes) => {
                request.options = ResponseOptions { allows_routes, resume_ticket, ..request.options }
            }
            Err(problem) => request.route = Err(problem),
        }
    }

    /// Returns the permit of `request`, and turns it into a refusal if the cluster is overloaded. Its connection has
    /// `write_count` others, and its body has `declared_length`.
    pub fn admit_request(
        &self,
        request: &mut ParsedRequest,
        client: &Client,
        write_count: usize,
        declared_length: Option<u64>,
    ) -> Result<RequestPermit, Problem> {
        if let Some(route) = request.route.as_ref().ok().filter(|route| route.adds_data()) {
            let charge =
                client.begin_write(request.subject_id, write_count, declared_length.unwrap_or(0) as usize);
            let writer = request.write_charge.insert(charge).get_writer();
            self.service.metrics.busy_writes.add(usize::from(writer.class == ClientClass::Busy));
            if let Route::Stream(stream_request) = route {
                request.refusal_delay = self.service.shed_request(stream_request, writer);
            }
        }
        let ParsedRequest { subject_id, head_charge_bytes, .. } = *request;
        let is_bulk = client.count_uploads() >= MAX_ORDINARY_UPLOAD_COUNT
            || declared_length.unwrap_or(0).saturating_add(head_charge_bytes as u64)
                > SMALL_BODY_BYTES as u64;
        let route = request.route.as_ref().ok().filter(|_| request.refusal_delay.is_none());
        let permit = PermitRequest { client, subject_id, head_charge_bytes, is_bulk };
        self.service.permits.take_permit(route, permit).map_err(|problem| match route {
            Some(route) if route.is_catch_up_read() => self.service.delay_history_retry(problem),
            _ => problem,
        })
    }

    /// Tells the leaders that `request` waits before its body has arrived.
    pub fn report_delay(&self, request: &ParsedRequest) {
        request.route.iter().for_each(|route| self.service.report_delayed_head(route));
    }

    /// Begins the wait of `request` for upload memory, if [`Self::report_delay`] cannot name its streams.
    pub fn begin_unnamed_wait(&self, request: &ParsedRequest) -> Option<UnnamedWait> {
        self.service.begin_unnamed_wait(request.route.as_ref().ok()?)
    }

    /// Tells the leaders of the streams in `body` that `request` is refused with `problem`.
    pub fn report_refused_body(&self, request: &mut ParsedRequest, body: &[u8], problem: &Problem) {
        request.route.iter().for_each(|route| self.service.report_refused_items(route, body, problem));
        request.is_refusal_reported = true;
    }

    /// Answers `request`. `body` is the complete body with the request's permit, or why the request cannot execute.
    pub fn start_response(
        self: &Rc<Self>,
        mut request: ParsedRequest,
        body: Result<(Bytes, RequestPermit), Problem>,
        client: &Rc<Client>,
    ) -> LocalBoxFuture<'static, Response> {
        let (dispatcher, options, mut charge) = (self.clone(), request.options, request.write_charge.take());
        if client.worker.load_sampler.is_active() {
            request
                .record_load(&client.worker.load_sampler, body.as_ref().map_or(0, |(bytes, _)| bytes.len()));
        }
        if let Some(delay) = request.refusal_delay {
            let route = request.route.ok();
            let stream =
                route.as_ref().and_then(find_renewed_stream).map(|(name, is_write)| (name.clone(), is_write));
            return Box::pin(async move {
                dispatcher.service.wait_before_refusal(delay).await;
                drop(charge);
                let problem = dispatcher.service.refuse_shed_write().set_renewed_stream(stream);
                let mut response = dispatcher.finish_response(Err(problem), None, options);
                response.head.needs_refusal_delay = false;
                response
            });
        }
        if let (Ok(route), Err(problem), false) = (&request.route, &body, request.is_refusal_reported) {
            self.service.report_refused_head(route, problem);
        }
        if let Ok(Route::Stream(StreamRequest::Append(head))) = &mut request.route {
            head.trace = request.trace.take();
        }
        // The body can arrive minutes after the head.
        if let (Ok(_), Some(Err(denial))) =
            (&request.route, request.grant.as_ref().map(|grant| recheck_token(&grant.validity)))
        {
            request.route = Err(denial.into());
        }
        // Appends, batches and refusals are the most numerous, so they get futures of their own, which are much smaller.
        let problem = match (request.route, body) {
            (Err(problem), _) | (_, Err(problem)) => problem,
            (Ok(Route::Stream(StreamRequest::Append(head))), Ok((body, mut permit)))
                if body.len() <= SMALL_BODY_BYTES && request.queue_time.is_zero() =>
            {
                let group = self.service.router.find_group(&head.name);
                self.service.router.prefetch_route(&head.name);
                match CompleteAppend::new(head, body) {
                    Ok(append) => {
                        return Box::pin(async move {
                            let service = &dispatcher.service;
                            let mut write =
                                service.submit_append(append, get_writer(charge.as_ref()), Duration::MAX);
                            let result = service.run_with_permit(&mut write, &mut permit).await;
                            let result =
                                result.map_err(|problem| dispatcher.service.delay_write_retry(problem));
                            dispatcher.finish_response(result.map(Response::from), group, options)
                        });
                    }
                    Err(problem) => problem,
                }
            }
            (Ok(Route::Batch(grant)), Ok((body, permit))) => {
                let (client, trace, deadline) =
                    (client.clone(), request.trace, Deadline::new(request.queue_time));
                return Box::pin(async move {
                    let execution = pin!(async {
                        let items = prepare_batch(grant, &body, trace, &client)?;
                        charge.iter_mut().for_each(|charge| charge.set_size(items.len(), body.len()));
                        dispatcher.execute_batch(get_writer(charge.as_ref()), items, deadline, permit).await
                    });
                    dispatcher.finish_response(deadline.limit_request(false, execution).await, None, options)
                });
            }
            (Ok(route), Ok((body, mut permit))) => {
                let (client, deadline) = (client.clone(), Deadline::new(request.queue_time));
                let name = if let Route::Stream(request) = &route { request.get_name() } else { None };
                let group = name.and_then(|name| self.service.router.find_group(name));
                let renewed_stream =
                    find_renewed_stream(&route).map(|(name, is_write)| (name.clone(), is_write));
                let (needs_periodic_reports, has_deadline, is_read) =
                    (needs_periodic_reports(&route), route.has_deadline(), route.is_read());
                let is_catch_up_read = route.is_catch_up_read();
                let read_token =
                    request.grant.filter(|_| is_single_read(&route)).map(|grant| grant.validity.clone());
                // A waiting long-poll has no charge, and keeps no space for one.
                let charge = charge.map(Box::new);
                return Box::pin(async move {
                    let report_delay = || {
                        if let Some((name, is_write)) = &renewed_stream {
                            dispatcher.service.router.record_delay(name, *is_write);
                        }
                    };
                    let mut execution =
                        pin!(dispatcher.execute_route(route, body, charge, deadline, &client));
                    // The timers are boxed, because a waiting long-poll needs neither. Its permit never moves.
                    let result = if needs_periodic_reports {
                        let execution = dispatcher.service.run_with_permit(&mut execution, &mut permit);
                        Box::pin(deadline.limit_request(is_read, report_delays(execution, report_delay)))
                            .await
                    } else if has_deadline {
                        let execution = dispatcher.service.run_with_permit(&mut execution, &mut permit);
                        Box::pin(deadline.limit_request(is_read, execution)).await
                    } else {
                        execution.await
                    };
                    let result =
                        if is_catch_up_read { dispatcher.service.meter_history_read(result) } else { result };
                    let result = result.map_err(|problem| problem.set_renewed_stream(renewed_stream));
                    let mut result = result.and_then(|response| authorize_response(read_token, response));
                    if let Ok(response) = &mut result {
                        response.body.keep_permit(permit);
                    }
                    dispatcher.finish_response(result, group, options)
                });
            }
        };
        Box::pin(async move { dispatcher.finish_response(Err(problem), None, options) })
    }

    async fn execute_route(
        self: &Rc<Self>,
        route: Route,
        body: Bytes,
        charge: Option<Box<WriteCharge>>,
        deadline: Deadline,
        client: &Rc<Client>,
    ) -> Result<Response, Problem> {
        match route {
            Route::Stream(request) => {
                self.service
                    .execute_request(request, body, get_writer(charge.as_deref()), deadline, client)
                    .await
            }
            Route::Batch(_) => unreachable!("a batch has a future of its own"),
            Route::MultiTail(query) => self.open_multi_tail(&query, &body, deadline, client),
            Route::Routes(conditions, base_version) => {
                self.service.route_map_cache.build_response(&self.service.router, &conditions, base_version)
            }
            Route::Admin(request) => Box::pin(self.execute_admin_request(request, body)).await,
        }
    }

    fn finish_response(
        &self,
        result: Result<Response, Problem>,
        group: Option<GroupId>,
        options: ResponseOptions,
    ) -> Response {
        match &result {
            Ok(_) if options.is_health_check => {}
            Ok(response) => self.count_errors(response.head.status),
            Err(problem) => self.count_problem(problem),
        }
        let mut response = result.unwrap_or_else(Response::from);
        if let Some(group) = group.filter(|_| response.head.status < 400) {
            response.head.route_hint = self.service.router.find_hint(group);
            response.head.reveals_endpoint = options.allows_routes;
        }
        if let (true, ResponseBody::Complete(body)) = (options.is_event_source, &mut response.body) {
            convert_retryable_error(&mut response.head, body);
        }
        response.head.resume_ticket = options.resume_ticket;
        response.head.allowed_origin = options.origin_index.map(|index| self.service.guard.get_origin(index));
        response
    }

    /// Yields the refusal `response` after [`MIN_REFUSAL_DELAY`], or at once if too many wait.
    pub fn delay_refusal(self: &Rc<Self>, response: Response) -> LocalBoxFuture<'static, Response> {
        let dispatcher = self.clone();
        Box::pin(async move {
            dispatcher.service.wait_before_refusal(MIN_REFUSAL_DELAY).await;
            response
        })
    }

    /// Each problem that a client gets passes here, with its final `Retry-After`.
    pub(super) fn count_problem(&self, problem: &Problem) {
        if let stream @ Some(_) = problem.get_renewed_stream() {
            self.service.report_refusal(stream, problem);
        }
        self.count_errors(problem.get_status());
        if problem.get_status() >= 500 {
            *self.service.metrics.refusals.lock().entry(problem.get_code_name()).or_default() += 1;
        }
    }

    fn count_errors(&self, status: u16) {
        match status {
            400..500 => {
                self.service.metrics.client_errors.add(1);
                self.service.metrics.denied_requests.add(usize::from(status == 401));
            }
            500.. => self.service.metrics.server_errors.add(1),
            _ => {}
        }
    }

    async fn execute_admin_request(
        &self,
        request: Box<AdminRequest>,
        body: Bytes,
    ) -> Result<Response, Problem> {
        let response = (self.admin)(AdminRequest { body, ..*request }).await.ok_or_else(|| {
            let detail =
                format!("no endpoint has this method and path; streams are under {STREAM_PATH_PREFIX}");
            Problem::new(ErrorCode::PathNotFound, detail)
        })?;
        let head = ResponseHead {
            content_type: Some(ByteString::from_static(response.content_type)),
            cache_policy: Some(CachePolicy::NoStore),
            ..ResponseHead::new(response.status)
        };
        Ok(Response { head, body: ResponseBody::Complete(response.body) })
    }
}

fn get_writer(charge: Option<&WriteCharge>) -> Writer {
    charge.map(WriteCharge::get_writer).unwrap_or_default()
}

/// Parses and authorizes the items of a batch.
fn prepare_batch(
    grant: Option<Rc<Grant>>,
    body: &Bytes,
    trace: Option<Rc<TraceOptions>>,
    client: &Client,
) -> Result<Vec<BatchItem>, Problem> {
    let subject_id = grant.as_ref().and_then(|grant| grant.subject_hash).map(ClientId);
    let mut items = authorize_batch(grant, parse_batch(body)?)?;
    if client.worker.load_sampler.is_active() {
        for (head, body) in items.iter().flatten() {
            client.worker.load_sampler.record_request(Some(head.name.as_str()), subject_id, body.len());
        }
    }
    items.iter_mut().flatten().for_each(|(head, _)| head.trace.clone_from(&trace));
    Ok(items)
}

/// Parses a request's head, or returns the status of its refusal. The entry point of a fuzz target.
pub fn decode_head<'a>(
    method: &'a str,
    path: &'a str,
    query: &'a str,
    headers: impl Iterator<Item = (&'a str, &'a [u8])>,
) -> Result<(), u16> {
    let head = RawHead { method, path, query, authority: None, is_tls: false, is_http10: false };
    let route = parse_route(head, headers, ClusterId::default(), &mut 0);
    route.map(drop).map_err(|problem| problem.into_parts().0.status)
}

/// Sets `head_bytes` to the size of what the route can have copied from the head.
fn parse_route<'a>(
    raw: RawHead<'a>,
    headers: impl Iterator<Item = (&'a str, &'a [u8])>,
    cluster_id: ClusterId,
    head_bytes: &mut usize,
) -> Result<Route, Problem> {
    let RawHead { method, path, query, .. } = raw;
    if method == "OPTIONS" {
        return Ok(Route::Stream(StreamRequest::Preflight));
    }
    let mut head = RequestHead { method, query, cluster_id, ..RequestHead::default() };
    for (name, value) in headers {
        head.headers.add_header(name, value)?;
    }
    *head_bytes = path.len() + raw.authority.map_or(0, <[u8]>::len) + head.headers.byte_count;
    let Some(encoded_name) = find_encoded_name(path) else {
        if method == "POST" {
            head.headers.conditions.require_absence()?;
            head.headers.reject_barrier_headers()?;
        }
        if method == "POST" && path.trim_end_matches('/') == BATCH_PATH {
            head.headers.reject_incarnation("is not supported on a batch; add it to each item")?;
            return Ok(Route::Batch(None));
        }
        if method == "POST" && is_multi_tail_path(path) {
            return MultiTailQuery::parse(query).map(Route::MultiTail);
        }
        if matches!(method, "GET" | "HEAD") && path.trim_end_matches('/') == ROUTES_PATH {
            return Ok(Route::Routes(head.headers.conditions, parse_base_version(query)?));
        }
        if let Some(request) = ExtendedRequest::parse(method, path, query, &head.headers) {
            return Ok(Route::Stream(StreamRequest::Extended(Box::new(request?))));
        }
        // Other routes keep only parameters of a limited size.
        *head_bytes += method.len() + query.len();
        let method = method
            .parse()
            .map_err(|_| Problem::new(ErrorCode::MethodNotAllowed, "the method is not a token"))?;
        let request = AdminRequest { method, path: path.into(), query: query.into(), body: Bytes::new() };
        return Ok(Route::Admin(Box::new(request)));
    };
    head.encoded_name = encoded_name;
    head.headers.host = raw.authority.or(head.headers.host);
    // A compressed body has no length, without which HTTP/1.0 cannot show that it is incomplete.
    head.headers.accepts_gzip &= !raw.is_http10;
    if raw.is_tls {
        head.headers.forwarded_protocol.get_or_insert(b"https");
    }
    StreamRequest::parse(&head).map(Route::Stream)
}
