//! One request and its response, for both HTTP versions.

use std::rc::Rc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tailwater_http::{HeadError, Malformed, RequestHead, RequestKey, ServerSession};
use tailwater_router::UnnamedWait;
use tailwater_types::cpu_cache::prefetch_value;

use super::admission::Admission;
use super::refusal::RefusedRequest;
use super::response_head::{DateCache, write_response_head};
use super::unverified::UnverifiedRequest;
use super::upload::Upload;
use super::{StallCounter, TICKS_PER_TIMEOUT};
use crate::backlog::{Backlog, HeldBytes};
use crate::client::Client;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::service::dispatch::{ParsedRequest, RawHead, RequestDispatcher};
use crate::service::permit::RequestPermit;
use crate::service::token_queue::refuse_token;
use crate::service::{EventStream, Response, ResponseBody, SMALL_BODY_BYTES};

/// Bodies are sent while a connection has less unsent output than this, in parts of at most this size.
pub const OUTPUT_LIMIT_BYTES: usize = 64 << 10;
/// Charged for a complete response that waits for its client, which has no permit: its slot, and those that it keeps.
const COMPLETE_RESPONSE_BYTES: usize = 768;
/// The part of their budget that responses without a window may fill while memory is low.
const LOW_MEMORY_BLOCKED_PERCENT: usize = 50;

/// A connection's output during one turn.
pub struct Responder<'a> {
    pub session: &'a mut ServerSession,
    pub output: &'a mut Vec<u8>,
    pub date: &'a mut DateCache,
    pub backlog: &'a Backlog,
    pub blocked_responses: &'a Backlog,
    pub downloads: &'a Backlog,
    /// Output of earlier turns that the socket has not accepted.
    pub unsent_bytes: usize,
    /// At most [`OUTPUT_LIMIT_BYTES`].
    pub output_limit_bytes: usize,
    /// The limit on one part of a body. At most `output_limit_bytes`.
    pub part_limit_bytes: usize,
    /// Whether the process is nearly out of memory.
    pub is_memory_low: bool,
    /// Whether the scheduler has granted this turn to bulk work.
    pub allows_bulk: bool,
    /// The length of the prefix of `output` that does not count against the limit.
    pub excluded_bytes: usize,
}

impl Responder<'_> {
    /// Returns whether a complete response may wait for a window. While memory is low, it must not cause an eviction,
    /// because an evicted response holds its slot until its connection's next turn.
    fn can_hold_response(&self) -> bool {
        !self.is_memory_low || self.blocked_responses.get_used_percent() < LOW_MEMORY_BLOCKED_PERCENT
    }

    pub fn has_capacity(&self) -> bool {
        self.unsent_bytes + self.output.len() - self.excluded_bytes < self.output_limit_bytes
    }
}

/// Why [`Exchange::advance_response`] has returned.
pub enum Progress {
    /// The request's waker, or the session, reports when it can continue.
    Pending,
    /// It continues when the connection's output has capacity.
    NeedsCapacity,
    /// It continues in a turn that allows bulk work.
    NeedsBulkTurn,
    Finished,
}

/// What the requests of one connection share.
#[derive(Clone)]
pub struct RequestContext {
    pub dispatcher: Rc<RequestDispatcher>,
    pub client: Rc<Client>,
}

pub enum Exchange {
    /// The key is not in use.
    Vacant,
    Verifying(Box<UnverifiedRequest>),
    Receiving(Box<IncomingRequest>),
    Refusing(Box<RefusedRequest>),
    Executing(LocalBoxFuture<'static, Response>),
    Sending(OutgoingBody),
}

/// What a request's head says about its body.
#[derive(Clone, Copy)]
pub struct BodyHead {
    pub is_ignored: bool,
    declared_length: Option<u64>,
    expects_continue: bool,
}

impl BodyHead {
    const IGNORED: Self = Self { is_ignored: true, declared_length: None, expects_continue: false };
}

pub struct IncomingRequest {
    request: ParsedRequest,
    upload: Upload,
    expects_continue: bool,
    /// Present while the upload of a batch is paused.
    unnamed_wait: Option<UnnamedWait>,
}

pub struct OutgoingBody {
    body: ResponseBody,
    /// What flow control or the output limit has left of the body's last part.
    remainder: Option<HeldBytes>,
    /// The entry of a download in [`Responder::downloads`]. Other bodies have reservations.
    state_charge: Option<HeldBytes>,
    /// Whether the response waits for flow-control credit.
    is_blocked: bool,
    stall: StallCounter,
}

impl Exchange {
    pub fn begin(
        shared: &RequestContext,
        admission: &mut Admission,
        head: Result<&RequestHead<'_>, HeadError>,
        is_tls: bool,
        write_count: usize,
    ) -> Self {
        let dispatcher = &shared.dispatcher;
        dispatcher.service.metrics.requests.add(1);
        let head = match head {
            Ok(head) => head,
            Err(error) => {
                return Self::admit_request(
                    shared,
                    admission,
                    reject_head(error).into(),
                    BodyHead::IGNORED,
                    write_count,
                );
            }
        };
        let RequestHead { method, path, query, authority, is_http10, .. } = *head;
        let (mut request, verification) = dispatcher.parse_request(
            RawHead { method, path, query, authority, is_tls, is_http10 },
            head.fields.iter_fields(),
            &shared.client,
        );
        let body_head = BodyHead {
            is_ignored: matches!(method, "GET" | "HEAD"),
            declared_length: head.content_length,
            expects_continue: head.expects_continue,
        };
        if let Err(problem) = admission.admit_path(&dispatcher.service.config, path) {
            let Some(verification) = verification else {
                return Self::refuse_request(shared, request, body_head, problem);
            };
            dispatcher.finish_verification(&mut request, verification.token_use, Err(problem));
            return Self::admit_request(shared, admission, request, BodyHead::IGNORED, write_count);
        }
        match verification {
            None => Self::admit_request(shared, admission, request, body_head, write_count),
            Some(verification) => {
                let budgets = shared.client.get_budgets();
                Self::Verifying(Box::new(UnverifiedRequest::new(
                    (request, verification),
                    body_head,
                    write_count,
                    budgets,
                )))
            }
        }
    }

    /// Continues with a request that is authorized or denied. Every request that executes gets its permit here.
    #[inline]
    fn admit_request(
        shared: &RequestContext,
        admission: &mut Admission,
        mut request: ParsedRequest,
        body_head: BodyHead,
        write_count: usize,
    ) -> Self {
        let BodyHead { is_ignored, declared_length, expects_continue } = body_head;
        if request.is_live_read()
            && let Err(problem) = admission.admit_live_read(&shared.dispatcher.service, request.subject_id)
        {
            return Self::refuse_request(shared, request, body_head, problem);
        }
        let admission =
            shared.dispatcher.admit_request(&mut request, &shared.client, write_count, declared_length);
        let Some(limit_bytes) = request.get_body_limit().filter(|_| !is_ignored) else {
            return Self::execute_request(shared, request, admission.map(|permit| (Bytes::new(), permit)));
        };
        match admission.and_then(|permit| Upload::new(&shared.client, permit, declared_length, limit_bytes)) {
            Ok(upload) => Self::Receiving(Box::new(IncomingRequest {
                request,
                upload,
                expects_continue,
                unnamed_wait: None,
            })),
            Err(problem) => Self::refuse_request(shared, request, body_head, problem),
        }
    }

    #[cold]
    fn refuse_request(
        shared: &RequestContext,
        request: ParsedRequest,
        body_head: BodyHead,
        problem: Problem,
    ) -> Self {
        if !problem.is_overload() || !request.names_streams_in_body() || body_head.expects_continue {
            return Self::execute_request(shared, request, Err(problem));
        }
        let mut exchange =
            Self::Refusing(Box::new(RefusedRequest::new(request, problem, shared.client.get_budgets())));
        // This reserves its memory.
        exchange.receive_body(shared, &[]);
        exchange
    }

    /// Leaves [`Self::Refusing`].
    fn finish_refusal(&mut self, shared: &RequestContext, is_body_complete: bool) {
        let Self::Refusing(refused) = std::mem::replace(self, Self::Vacant) else { unreachable!() };
        let RefusedRequest { mut request, problem, body, .. } = *refused;
        if is_body_complete {
            shared.dispatcher.report_refused_body(&mut request, &body, &problem);
        }
        *self = Self::execute_request(shared, request, Err(problem));
    }

    /// Leaves [`Self::Verifying`] once the token is verified or refused.
    pub fn poll_verification(
        &mut self,
        shared: &RequestContext,
        admission: &mut Admission,
        context: &mut Context<'_>,
    ) {
        let Self::Verifying(unverified) = self else { return };
        let Poll::Ready((grant, queue_time)) = unverified.verification.result.poll_unpin(context) else {
            return;
        };
        let Self::Verifying(unverified) = std::mem::replace(self, Self::Vacant) else { unreachable!() };
        let UnverifiedRequest { mut request, verification, body_head, write_count, body, body_result } =
            *unverified;
        request.queue_time = queue_time;
        shared.dispatcher.finish_verification(&mut request, verification.token_use, grant);
        *self = Self::admit_request(shared, admission, request, body_head, write_count);
        match body {
            Some((bytes, _reservation)) => self.receive_body(shared, &bytes),
            None if matches!(self, Self::Refusing(_)) => self.finish_refusal(shared, false),
            None => self.finish_upload(shared, Err(refuse_token())),
        }
        if let Some(result) = body_result {
            self.end_body(shared, result);
        }
    }

    fn execute_request(
        shared: &RequestContext,
        request: ParsedRequest,
        body: Result<(Bytes, RequestPermit), Problem>,
    ) -> Self {
        Self::Executing(shared.dispatcher.start_response(request, body, &shared.client))
    }

    /// Returns whether [`Self::advance_response`] has work after a change that came from the session.
    pub fn is_runnable(&self) -> bool {
        match self {
            Self::Vacant | Self::Sending(_) => false,
            Self::Receiving(incoming) => incoming.expects_continue || incoming.upload.needs_credit(),
            Self::Verifying(_) | Self::Refusing(_) | Self::Executing(_) => true,
        }
    }

    /// Starts loading what [`Self::advance_response`] reads first into the CPU cache.
    pub fn prefetch_state(&self) {
        if let Self::Executing(future) = self {
            prefetch_value(&**future);
        }
        self.find_event_stream().inspect(|stream| prefetch_value(*stream));
    }

    pub fn find_event_stream(&self) -> Option<&EventStream> {
        match self {
            Self::Sending(OutgoingBody { body: ResponseBody::Events(stream), .. }) => Some(stream),
            _ => None,
        }
    }

    /// Returns whether the request's body waits for memory, or for the verification of its token.
    pub fn is_upload_paused(&self) -> bool {
        match self {
            Self::Verifying(unverified) => unverified.is_upload_paused(),
            Self::Receiving(incoming) => incoming.upload.is_paused(),
            Self::Vacant | Self::Refusing(_) | Self::Executing(_) | Self::Sending(_) => false,
        }
    }

    pub fn receive_body(&mut self, shared: &RequestContext, bytes: &[u8]) {
        if let Self::Receiving(incoming) = self
            && let Err(problem) = incoming.upload.add_bytes(bytes, shared.client.get_budgets())
        {
            self.finish_upload(shared, Err(problem));
        } else if let Self::Verifying(unverified) = self {
            unverified.add_bytes(bytes);
        } else if let Self::Refusing(refused) = self
            && !refused.try_add_bytes(bytes)
        {
            self.finish_refusal(shared, false);
        }
    }

    pub fn end_body(&mut self, shared: &RequestContext, result: Result<(), Malformed>) {
        let reject_body =
            |cause| Problem::new(ErrorCode::IncompleteBody, format!("the upload was aborted: {cause}"));
        match self {
            Self::Verifying(unverified) => unverified.end_body(result),
            Self::Refusing(_) => self.finish_refusal(shared, result.is_ok()),
            _ => self.finish_upload(shared, result.map_err(reject_body)),
        }
    }

    fn finish_upload(&mut self, shared: &RequestContext, result: Result<(), Problem>) {
        *self = match (std::mem::replace(self, Self::Vacant), result) {
            (Self::Receiving(mut incoming), Ok(())) => {
                incoming.request.queue_time =
                    incoming.request.queue_time.max(incoming.upload.get_counted_time());
                let (body, permit) = incoming.upload.into_body();
                if (1..=SMALL_BODY_BYTES).contains(&body.len()) {
                    shared.client.worker.scheduler.record_live_work();
                }
                Self::execute_request(shared, incoming.request, Ok((body, permit)))
            }
            (Self::Receiving(incoming), Err(problem)) => {
                Self::execute_request(shared, incoming.request, Err(problem))
            }
            (other, _) => other,
        };
    }

    /// Performs one periodic check. Returns whether the client has not read for `client_timeout`.
    pub fn check_progress(
        &mut self,
        key: RequestKey,
        shared: &RequestContext,
        session: &mut ServerSession,
    ) -> bool {
        match self {
            Self::Receiving(incoming) => {
                if let Err(problem) =
                    incoming.upload.check_progress(shared.dispatcher.service.config.client_timeout)
                {
                    session.abandon_body(key);
                    self.finish_upload(shared, Err(problem));
                }
                false
            }
            Self::Sending(outgoing) => {
                let is_stalled = outgoing.is_blocked && !session.is_waiting_for_turn(key);
                outgoing.stall.count_tick(is_stalled, TICKS_PER_TIMEOUT)
            }
            Self::Vacant | Self::Verifying(_) | Self::Refusing(_) | Self::Executing(_) => false,
        }
    }

    /// Requests are executed also while the client does not read, so that they release the router's
    /// budget. Only bodies wait for capacity.
    pub fn advance_response(
        &mut self,
        key: RequestKey,
        shared: &RequestContext,
        context: &mut Context<'_>,
        responder: &mut Responder<'_>,
    ) -> Progress {
        match self {
            Self::Vacant | Self::Verifying(_) => Progress::Pending,
            Self::Receiving(incoming) => {
                if std::mem::take(&mut incoming.expects_continue) {
                    responder.session.send_continue(key, responder.output);
                }
                if let Poll::Ready(total_bytes) = incoming.upload.poll_credit(context) {
                    responder.session.allow_body_bytes(key, total_bytes as u32, responder.output);
                }
                if !incoming.upload.is_paused() {
                    incoming.unnamed_wait = None;
                } else if incoming.unnamed_wait.is_none() {
                    incoming.unnamed_wait = shared.dispatcher.begin_unnamed_wait(&incoming.request);
                }
                let report_delay = || shared.dispatcher.report_delay(&incoming.request);
                let Err(problem) = incoming.upload.check_pause(context, report_delay) else {
                    return Progress::Pending;
                };
                self.finish_upload(shared, Err(problem));
                self.advance_response(key, shared, context, responder)
            }
            Self::Refusing(refused) => {
                if !refused.poll_timeout(context) {
                    return Progress::Pending;
                }
                self.finish_refusal(shared, false);
                self.advance_response(key, shared, context, responder)
            }
            Self::Executing(future) => {
                let Poll::Ready(Response { mut head, body }) = future.as_mut().poll(context) else {
                    return Progress::Pending;
                };
                if std::mem::take(&mut head.needs_refusal_delay) {
                    *future = shared.dispatcher.delay_refusal(Response { head, body });
                    return self.advance_response(key, shared, context, responder);
                }
                let Responder { session, output, date, .. } = responder;
                let length = body.get_remaining_length();
                if !session.send_head(key, head.status, length, output, |writer| {
                    write_response_head(&head, date, writer)
                }) {
                    return Progress::Finished;
                }
                let state_charge = match &body {
                    ResponseBody::Pages(pages) => {
                        Some(responder.downloads.charge_state(pages.get_state_bytes(), context.waker()))
                    }
                    _ => None,
                };
                *self = Self::Sending(OutgoingBody {
                    body,
                    remainder: None,
                    state_charge,
                    is_blocked: false,
                    stall: StallCounter::default(),
                });
                self.advance_response(key, shared, context, responder)
            }
            Self::Sending(outgoing) => {
                outgoing.send_parts(key, context, responder).unwrap_or_else(|Aborted| {
                    responder.session.abort_response(key, responder.output);
                    Progress::Finished
                })
            }
        }
    }
}

struct Aborted;

impl OutgoingBody {
    fn send_parts(
        &mut self,
        key: RequestKey,
        context: &mut Context<'_>,
        responder: &mut Responder<'_>,
    ) -> Result<Progress, Aborted> {
        if self.state_charge.as_ref().is_some_and(|charge| charge.get_bytes().is_err()) {
            return Err(Aborted);
        }
        self.is_blocked = false;
        let progress = loop {
            let part = match &self.remainder {
                Some(remainder) => remainder.get_bytes().map_err(|_| Aborted)?,
                // A tail that waits stays a cursor. A complete body moves to a backlog.
                None => {
                    let window_bytes = responder.session.request_send_window(key);
                    match self.body {
                        ResponseBody::Complete(_) if window_bytes == 0 && !responder.can_hold_response() => {
                            return Err(Aborted);
                        }
                        ResponseBody::Complete(_) => {}
                        _ if window_bytes == 0 => break Progress::Pending,
                        _ if !responder.allows_bulk && self.body.needs_bulk_turn() => {
                            break Progress::NeedsBulkTurn;
                        }
                        _ if !responder.has_capacity() => break Progress::NeedsCapacity,
                        _ => {}
                    }
                    // What the framing of events adds beyond the window would wait in the backlog.
                    let is_framed = matches!(self.body, ResponseBody::Events(_) | ResponseBody::Tails(_));
                    let max_bytes = if is_framed { window_bytes / 3 * 2 } else { window_bytes };
                    match self.body.poll_next(max_bytes.min(responder.part_limit_bytes), context) {
                        Poll::Pending => return Ok(Progress::Pending),
                        Poll::Ready(Some(part)) => {
                            responder.allows_bulk &= !self.body.is_compressed();
                            part.map_err(|_| Aborted)?
                        }
                        Poll::Ready(None) => {
                            responder.session.send_data(key, &[], true, responder.output);
                            return Ok(Progress::Finished);
                        }
                    }
                }
            };
            match self.send_part(key, part, context, responder) {
                Some(Progress::Finished) => return Ok(Progress::Finished),
                Some(progress) => break progress,
                None => {}
            }
        };
        self.is_blocked = matches!(progress, Progress::Pending);
        self.body.pause_output(responder.session.is_stream_blocked(key), context);
        Ok(progress)
    }

    /// Returns `None` if the next part may follow at once.
    fn send_part(
        &mut self,
        key: RequestKey,
        part: Bytes,
        context: &Context<'_>,
        responder: &mut Responder<'_>,
    ) -> Option<Progress> {
        let offered_length = if responder.has_capacity() { part.len().min(OUTPUT_LIMIT_BYTES) } else { 0 };
        let is_last = offered_length == part.len() && self.body.get_remaining_length() == Some(0);
        let sent_length =
            responder.session.send_data(key, &part[..offered_length], is_last, responder.output);
        if sent_length > 0 {
            self.stall.record_progress();
            self.state_charge.iter_mut().for_each(|charge| charge.record_progress(0));
        }
        if sent_length == part.len() {
            self.remainder = None;
            return is_last.then_some(Progress::Finished);
        }
        match &mut self.remainder {
            Some(remainder) => remainder.consume_prefix(sent_length),
            None => {
                // A short remainder must not retain its whole buffer, unless other responses share that.
                let (bytes, sent_length) = if 2 * sent_length > part.len() && part.is_unique() {
                    (Bytes::copy_from_slice(&part[sent_length..]), 0)
                } else {
                    (part, sent_length)
                };
                let (backlog, state_bytes) = match self.body {
                    ResponseBody::Complete(_) => (responder.blocked_responses, COMPLETE_RESPONSE_BYTES),
                    _ => (responder.backlog, 0),
                };
                self.remainder =
                    Some(backlog.hold_with_state(bytes, sent_length, state_bytes, context.waker()));
            }
        }
        Some(if sent_length < offered_length { Progress::Pending } else { Progress::NeedsCapacity })
    }
}

fn reject_head(error: HeadError) -> Problem {
    let code = match error {
        HeadError::TooLarge => ErrorCode::HeadTooLarge,
        HeadError::Malformed(_) => ErrorCode::MalformedRequest,
    };
    Problem::new(code, error.to_string())
}
