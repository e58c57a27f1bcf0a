//! Parses a request head and decides how its body is delimited (RFC 9112, section 6.3).
//!
//! Every ambiguity is an error that closes the connection, so that a proxy in front cannot disagree
//! about where a request ends.

use std::mem::MaybeUninit;

use super::BodyDecoder;
use crate::request::{is_continue_expectation, record_content_length, split_target};
use crate::{FieldList, HeadError, MAX_HEAD_BYTES, Malformed, RequestHead};

const MAX_FIELD_COUNT: usize = 100;

pub struct ParsedHead<'a> {
    pub request: RequestHead<'a>,
    /// Absent if the body is empty.
    pub body: Option<BodyDecoder>,
    pub is_http10: bool,
    pub is_persistent: bool,
}

/// Removes the head at the start of `input`, if it is complete.
pub fn parse_head<'a, 'b: 'a>(
    input: &mut &'b [u8],
    fields: &'a mut FieldList,
) -> Result<Option<ParsedHead<'a>>, HeadError> {
    let mut headers = [const { MaybeUninit::uninit() }; MAX_FIELD_COUNT];
    let mut request = httparse::Request::new(&mut []);
    let candidate = &input[..input.len().min(MAX_HEAD_BYTES)];
    let length = match request.parse_with_uninit_headers(candidate, &mut headers) {
        Ok(httparse::Status::Complete(length)) => length,
        Ok(httparse::Status::Partial) if candidate.len() < MAX_HEAD_BYTES => return Ok(None),
        Ok(httparse::Status::Partial) | Err(httparse::Error::TooManyHeaders) => {
            return Err(HeadError::TooLarge);
        }
        Err(_) => return Err(Malformed("the request line or a header is not valid HTTP/1.1").into()),
    };
    *input = &input[length..];
    fields.clear();
    request.headers.iter().for_each(|header| fields.add_field(header.name, header.value));
    fields.convert_names_to_lowercase();

    let is_http10 = request.version == Some(0);
    let framing = FramingFields::collect(fields)?;
    let body = framing.select_decoder(is_http10)?;
    let (authority, target) = split_authority(request.path.unwrap_or_default());
    let (path, query) = split_target(target);
    let request = RequestHead {
        method: request.method.unwrap_or_default(),
        path,
        query,
        authority: authority.map(str::as_bytes),
        fields,
        content_length: framing.content_length,
        is_http10,
        expects_continue: framing.expects_continue && body.is_some() && !is_http10,
    };
    let is_persistent = !framing.requests_close && (!is_http10 || framing.requests_keep_alive);
    Ok(Some(ParsedHead { request, body, is_http10, is_persistent }))
}

/// Separates the authority of an absolute target from the rest.
fn split_authority(target: &str) -> (Option<&str>, &str) {
    match (!target.starts_with('/')).then(|| target.split_once("://")).flatten() {
        Some((_scheme, rest)) => {
            let (authority, rest) = rest.split_at(rest.find(['/', '?', '#']).unwrap_or(rest.len()));
            (Some(authority), rest)
        }
        None => (None, target),
    }
}

#[derive(Default)]
struct FramingFields {
    content_length: Option<u64>,
    is_chunked: bool,
    host_count: usize,
    expects_continue: bool,
    requests_close: bool,
    requests_keep_alive: bool,
}

impl FramingFields {
    fn collect(fields: &FieldList) -> Result<Self, Malformed> {
        let mut framing = Self::default();
        for (name, value) in fields.iter_fields() {
            match name {
                "content-length" => record_content_length(&mut framing.content_length, value)?,
                "transfer-encoding" if !framing.is_chunked && value.eq_ignore_ascii_case(b"chunked") => {
                    framing.is_chunked = true;
                }
                "transfer-encoding" => return Err(Malformed("Transfer-Encoding must be chunked, once")),
                "host" => framing.host_count += 1,
                "expect" => framing.expects_continue |= is_continue_expectation(value),
                "connection" => {
                    for option in value.split(|&byte| byte == b',').map(<[u8]>::trim_ascii) {
                        framing.requests_close |= option.eq_ignore_ascii_case(b"close");
                        framing.requests_keep_alive |= option.eq_ignore_ascii_case(b"keep-alive");
                    }
                }
                _ => {}
            }
        }
        Ok(framing)
    }

    fn select_decoder(&self, is_http10: bool) -> Result<Option<BodyDecoder>, Malformed> {
        if self.host_count > 1 || (self.host_count == 0 && !is_http10) {
            return Err(Malformed("Host must be sent exactly once"));
        }
        match (self.is_chunked, self.content_length) {
            (true, Some(_)) => Err(Malformed("Transfer-Encoding cannot be combined with Content-Length")),
            (true, None) if is_http10 => Err(Malformed("Transfer-Encoding requires HTTP/1.1")),
            (true, None) => Ok(Some(BodyDecoder::for_chunks())),
            (false, None | Some(0)) => Ok(None),
            (false, Some(length)) => Ok(Some(BodyDecoder::for_length(length))),
        }
    }
}
