//! One request and its response, for both HTTP versions.

use std::rc::Rc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tailwater_http::{HeadError, Malformed, RequestHead, RequestKey, ServerSession};

use super::backlog::{Backlog, HeldBytes};
use super::response_head::{DateCache, write_response_head};
use super::upload::Upload;
use super::{StallCounter, TICKS_PER_TIMEOUT};
use crate::budget::Permit;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::service::dispatch::{Dispatcher, ParsedRequest, RawHead};
use crate::service::{Response, ResponseBody};

/// Bodies are sent while a connection has less unsent output than this, in parts of at most this size.
pub const OUTPUT_LIMIT_BYTES: usize = 64 << 10;

/// A connection's output during one turn.
pub struct Responder<'a> {
    pub session: &'a mut ServerSession,
    pub output: &'a mut Vec<u8>,
    pub date: &'a mut DateCache,
    pub backlog: &'a Backlog,
    /// Output of earlier turns that the socket has not accepted.
    pub unsent_bytes: usize,
}

impl Responder<'_> {
    pub fn has_capacity(&self) -> bool {
        self.unsent_bytes + self.output.len() < OUTPUT_LIMIT_BYTES
    }
}

/// Why [`Exchange::advance_response`] has returned.
pub enum Progress {
    /// The request's waker, or the session, reports when it can continue.
    Pending,
    /// It continues when the connection's output has room.
    NeedsRoom,
    Finished,
}

pub enum Exchange {
    /// The key is not in use.
    Vacant,
    Receiving(Box<IncomingRequest>),
    Executing(LocalBoxFuture<'static, Response>),
    Sending(OutgoingBody),
}

pub struct IncomingRequest {
    request: ParsedRequest,
    upload: Upload,
    expects_continue: bool,
}

pub struct OutgoingBody {
    body: ResponseBody,
    /// What flow control or the output limit has left of the body's last part.
    remainder: Option<HeldBytes>,
    stall: StallCounter,
}

impl Exchange {
    pub fn begin(
        dispatcher: &Rc<Dispatcher>,
        head: Result<&RequestHead<'_>, HeadError>,
        is_tls: bool,
        request_count: usize,
    ) -> Self {
        dispatcher.service.metrics.requests.add(1);
        let head = match head {
            Ok(head) => head,
            Err(error) => {
                return Self::execute_request(dispatcher, reject_head(error).into(), Ok(Bytes::new()), None);
            }
        };
        let RequestHead { method, path, query, authority, .. } = *head;
        let mut request = dispatcher
            .parse_request(RawHead { method, path, query, authority, is_tls }, head.fields.iter_fields());
        dispatcher.admit_request(&mut request, request_count);
        let Some(limit_bytes) = request.get_body_limit() else {
            return Self::execute_request(dispatcher, request, Ok(Bytes::new()), None);
        };
        match Upload::new(&dispatcher.service.request_budget, head.content_length, limit_bytes) {
            Ok(upload) => {
                let expects_continue = head.expects_continue;
                Self::Receiving(Box::new(IncomingRequest { request, upload, expects_continue }))
            }
            Err(problem) => Self::execute_request(dispatcher, request, Err(problem), None),
        }
    }

    fn execute_request(
        dispatcher: &Rc<Dispatcher>,
        request: ParsedRequest,
        body: Result<Bytes, Problem>,
        permit: Option<Permit>,
    ) -> Self {
        let dispatcher = dispatcher.clone();
        Self::Executing(Box::pin(async move {
            let _permit = permit;
            dispatcher.execute_request(request, body).await
        }))
    }

    /// Returns whether [`Self::advance_response`] has work after a change that came from the session.
    pub fn is_runnable(&self) -> bool {
        match self {
            Self::Vacant | Self::Sending(_) => false,
            Self::Receiving(incoming) => incoming.expects_continue,
            Self::Executing(_) => true,
        }
    }

    pub fn receive_body(&mut self, dispatcher: &Rc<Dispatcher>, bytes: &[u8]) {
        if let Self::Receiving(incoming) = self
            && let Err(problem) = incoming.upload.add_bytes(bytes, &dispatcher.service.request_budget)
        {
            self.finish_upload(dispatcher, Err(problem));
        }
    }

    pub fn end_body(&mut self, dispatcher: &Rc<Dispatcher>, result: Result<(), Malformed>) {
        let reject_body =
            |cause| Problem::new(ErrorCode::IncompleteBody, format!("the upload was aborted: {cause}"));
        self.finish_upload(dispatcher, result.map_err(reject_body));
    }

    fn finish_upload(&mut self, dispatcher: &Rc<Dispatcher>, result: Result<(), Problem>) {
        *self = match (std::mem::replace(self, Self::Vacant), result) {
            (Self::Receiving(incoming), Ok(())) => {
                let (body, permit) = incoming.upload.into_body();
                Self::execute_request(dispatcher, incoming.request, Ok(body), Some(permit))
            }
            (Self::Receiving(incoming), Err(problem)) => {
                Self::execute_request(dispatcher, incoming.request, Err(problem), None)
            }
            (other, _) => other,
        };
    }

    /// Performs one periodic check. Returns whether the client has not read for `client_timeout`.
    pub fn check_progress(
        &mut self,
        key: RequestKey,
        dispatcher: &Rc<Dispatcher>,
        session: &mut ServerSession,
    ) -> bool {
        match self {
            Self::Receiving(incoming) => {
                if let Err(problem) = incoming.upload.check_progress(dispatcher.service.config.client_timeout)
                {
                    session.abandon_body(key);
                    self.finish_upload(dispatcher, Err(problem));
                }
                false
            }
            Self::Sending(outgoing) => {
                outgoing.stall.count_tick(outgoing.remainder.is_some(), TICKS_PER_TIMEOUT)
            }
            Self::Vacant | Self::Executing(_) => false,
        }
    }

    /// Requests are executed also while the client does not read, so that they release the router's
    /// budget. Only bodies wait for room.
    pub fn advance_response(
        &mut self,
        key: RequestKey,
        context: &mut Context<'_>,
        responder: &mut Responder<'_>,
    ) -> Progress {
        match self {
            Self::Vacant => Progress::Pending,
            Self::Receiving(incoming) => {
                if std::mem::take(&mut incoming.expects_continue) {
                    responder.session.send_continue(key, responder.output);
                }
                Progress::Pending
            }
            Self::Executing(future) => {
                let Poll::Ready(Response { head, body }) = future.as_mut().poll(context) else {
                    return Progress::Pending;
                };
                let Responder { session, output, date, .. } = responder;
                let length = body.get_remaining_length();
                if !session.send_head(key, head.status, length, output, |writer| {
                    write_response_head(&head, date, writer)
                }) {
                    return Progress::Finished;
                }
                *self = Self::Sending(OutgoingBody { body, remainder: None, stall: StallCounter::default() });
                self.advance_response(key, context, responder)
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
        loop {
            let part = match &self.remainder {
                Some(remainder) => remainder.get_bytes().map_err(|_| Aborted)?,
                // A tail that waits for room stays a cursor. A complete body moves to the backlog.
                None if !responder.has_capacity() && !matches!(self.body, ResponseBody::Complete(_)) => {
                    return Ok(Progress::NeedsRoom);
                }
                None => match self.body.poll_next(context) {
                    Poll::Pending => return Ok(Progress::Pending),
                    Poll::Ready(Some(part)) => part.map_err(|_| Aborted)?,
                    Poll::Ready(None) => {
                        responder.session.send_data(key, &[], true, responder.output);
                        return Ok(Progress::Finished);
                    }
                },
            };
            if let Some(progress) = self.send_part(key, part, context, responder) {
                return Ok(progress);
            }
        }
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
        }
        if sent_length == part.len() {
            self.remainder = None;
            return is_last.then_some(Progress::Finished);
        }
        match &mut self.remainder {
            Some(remainder) => remainder.consume_prefix(sent_length),
            None => self.remainder = Some(responder.backlog.hold_bytes(part, sent_length, context.waker())),
        }
        Some(if sent_length < offered_length { Progress::Pending } else { Progress::NeedsRoom })
    }
}

fn reject_head(error: HeadError) -> Problem {
    let code = match error {
        HeadError::TooLarge => ErrorCode::HeadTooLarge,
        HeadError::Malformed(_) => ErrorCode::MalformedRequest,
    };
    Problem::new(code, error.to_string())
}
