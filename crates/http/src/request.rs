//! Requests, in the same form for both HTTP versions.

use crate::{FieldList, HeadError, Malformed};

/// Identifies a request on its connection. Keys are small, and are reused after a response has ended.
pub type RequestKey = usize;

/// A valid request head.
#[derive(Debug, Clone, Copy)]
pub struct RequestHead<'a> {
    /// The method.
    pub method: &'a str,
    /// The path, still percent-encoded.
    pub path: &'a str,
    /// The query without `?`, or empty.
    pub query: &'a str,
    /// `:authority`, or the host of an absolute target. It overrides `Host`.
    pub authority: Option<&'a [u8]>,
    /// All fields, including HTTP/2's pseudo-headers.
    pub fields: &'a FieldList,
    /// The declared length of the body. The session enforces it.
    pub content_length: Option<u64>,
    /// Whether the client waits for [`crate::ServerSession::send_continue`].
    pub expects_continue: bool,
    /// Whether a response without a length ends with the connection, so that its client cannot detect an abort.
    pub is_http10: bool,
}

/// Receives a connection's requests. No call refers to a request whose response has ended.
pub trait RequestSink {
    /// Returns whether more requests may begin in this call of [`crate::ServerSession::receive_input`]. Otherwise the
    /// rest of the input is left for a later call.
    fn is_accepting_requests(&self) -> bool {
        true
    }
    /// Starts a request. After an error, ignore its body.
    fn begin_request(&mut self, key: RequestKey, head: Result<&RequestHead<'_>, HeadError>);
    /// Passes the next bytes of the body.
    fn receive_body(&mut self, key: RequestKey, bytes: &[u8]);
    /// Ends the body, also if it is empty. Only `Ok` means that it is complete.
    fn end_body(&mut self, key: RequestKey, result: Result<(), Malformed>);
    /// Ends a request without a response. `key` must not be used any more.
    fn cancel_request(&mut self, key: RequestKey);
    /// Reports flow-control credit for a response whose last send was incomplete.
    fn resume_response(&mut self, key: RequestKey);
}

/// Returns the path and the query of `target`.
pub(crate) fn split_target(target: &str) -> (&str, &str) {
    let Some(index) = memchr::memchr2(b'?', b'#', target.as_bytes()) else { return (target, "") };
    let query = target[index..].split('#').next().and_then(|rest| rest.strip_prefix('?'));
    (&target[..index], query.unwrap_or_default())
}

/// Records one `Content-Length` field in `length`.
pub(crate) fn record_content_length(length: &mut Option<u64>, value: &[u8]) -> Result<(), Malformed> {
    let add_digit = |number: u64, &digit: &u8| {
        number.checked_mul(10)?.checked_add(char::from(digit).to_digit(10)?.into())
    };
    match value.iter().try_fold(0, add_digit).filter(|_| !value.is_empty()) {
        Some(number) if *length.get_or_insert(number) == number => Ok(()),
        _ => Err(Malformed("Content-Length is not one decimal number")),
    }
}

pub(crate) fn is_continue_expectation(value: &[u8]) -> bool {
    value.eq_ignore_ascii_case(b"100-continue")
}
