//! The client side of one HTTP/1.1 connection, without I/O and without pipelining.

use std::mem::MaybeUninit;

use httparse::Status;
use tailwater_http::BodyDecoder;

use super::{
    Event, EventBatch, HeaderValue, ReceiveMode, Request, RequestId, ResponseHead, TransportError,
    parse_decimal,
};

const MALFORMED_RESPONSE: TransportError = TransportError::Protocol("malformed HTTP/1.1 response");

/// The next part of the response.
#[derive(Clone, Copy, Default)]
enum Expected {
    #[default]
    Head,
    Body(BodyDecoder),
    BodyUntilClose,
}

#[derive(Default)]
pub struct Http1Session {
    pub request_id: Option<RequestId>,
    pub is_blocked: bool,
    pub is_closing: bool,
    is_head_request: bool,
    expected: Expected,
}

impl Http1Session {
    pub fn send_request<'a>(
        &mut self,
        request: &Request,
        authority: &'a str,
        headers: impl Iterator<Item = (&'a str, &'a [u8])>,
        output: &mut Vec<u8>,
    ) {
        assert!(self.request_id.replace(request.id).is_none(), "HTTP/1.1 connection is already in use");
        self.is_blocked = request.receive_mode == ReceiveMode::Blocked;
        self.is_head_request = request.method == "HEAD";
        let mut write_parts =
            |parts: [&[u8]; 4]| parts.iter().for_each(|part| output.extend_from_slice(part));
        write_parts([request.method.as_bytes(), b" ", request.path, b" HTTP/1.1\r\n"]);
        for (name, value) in [("host", authority.as_bytes())].into_iter().chain(headers) {
            write_parts([name.as_bytes(), b": ", value, b"\r\n"]);
        }
        output.extend_from_slice(b"\r\n");
        output.extend_from_slice(request.body);
    }

    /// Whether a blocked request has received its response head and must not read any more.
    pub fn is_reading_suspended(&self) -> bool {
        self.is_blocked && !matches!(self.expected, Expected::Head)
    }

    pub fn handle_end_of_input(&mut self, batch: &mut EventBatch) {
        if matches!(self.expected, Expected::BodyUntilClose) {
            self.end_response(batch);
        }
    }

    /// Consumes as much of `input` as can be parsed.
    pub fn receive_input(&mut self, input: &mut &[u8], batch: &mut EventBatch) -> Result<(), TransportError> {
        while !input.is_empty() {
            let request_id = self.request_id.ok_or(MALFORMED_RESPONSE)?;
            let previous_length = input.len();
            match &mut self.expected {
                Expected::Head => *input = &input[self.parse_head(request_id, input, batch)?.unwrap_or(0)..],
                Expected::Body(decoder) => batch.push_data(request_id, decoder.decode_data(input)?),
                Expected::BodyUntilClose => batch.push_data(request_id, std::mem::take(input)),
            }
            if matches!(self.expected, Expected::Body(decoder) if decoder.is_complete()) {
                self.end_response(batch);
            } else if input.len() == previous_length {
                break;
            }
        }
        Ok(())
    }

    /// Returns the length of the head, or `None` if it is incomplete.
    fn parse_head(
        &mut self,
        request_id: RequestId,
        input: &[u8],
        batch: &mut EventBatch,
    ) -> Result<Option<usize>, TransportError> {
        let mut headers = [const { MaybeUninit::uninit() }; 64];
        let mut response = httparse::Response::new(&mut []);
        let status = httparse::ParserConfig::default().parse_response_with_uninit_headers(
            &mut response,
            input,
            &mut headers,
        );
        let Status::Complete(length) = status.map_err(|_| MALFORMED_RESPONSE)? else { return Ok(None) };
        let mut head = ResponseHead { status: response.code.unwrap_or(0), ..ResponseHead::default() };
        if head.status < 200 {
            return Ok(Some(length));
        }
        self.expected = Expected::BodyUntilClose;
        for &httparse::Header { name, value } in response.headers.iter() {
            let mut name = HeaderValue::from_slice(name.as_bytes());
            name.make_ascii_lowercase();
            match &name[..] {
                b"content-length" => {
                    let length = parse_decimal(value).ok_or(MALFORMED_RESPONSE)?;
                    self.expected = Expected::Body(BodyDecoder::for_length(length));
                }
                b"transfer-encoding" => self.expected = Expected::Body(BodyDecoder::for_chunks()),
                b"connection" => self.is_closing = value.eq_ignore_ascii_case(b"close"),
                name => head.set_header(name, value),
            }
        }
        if self.is_head_request || matches!(head.status, 204 | 304) {
            self.expected = Expected::Body(BodyDecoder::for_length(0));
        }
        batch.push_event(request_id, Event::Head(head));
        Ok(Some(length))
    }

    fn end_response(&mut self, batch: &mut EventBatch) {
        self.expected = Expected::Head;
        if let Some(request_id) = self.request_id.take() {
            batch.push_event(request_id, Event::End);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_chunked_response_split_at_every_length() {
        let response = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nStream-Next-Offset: 5\r\n\r\n\
            3\r\nabc\r\n2\r\nde\r\n0\r\nA: b\r\n\r\n";
        for read_bytes in 1..=response.len() {
            let mut session = Http1Session { request_id: Some(7), ..Http1Session::default() };
            let (mut batch, mut buffer) = (EventBatch::default(), Vec::new());
            for part in response.chunks(read_bytes) {
                buffer.extend_from_slice(part);
                let mut input = &buffer[..];
                session.receive_input(&mut input, &mut batch).unwrap();
                buffer = input.to_vec();
            }
            assert!(matches!(&batch.events[0], (7, Event::Head(head)) if head.next_offset[..] == *b"5"));
            assert!(matches!(batch.events.last(), Some((7, Event::End))));
            assert_eq!((&batch.data[..], buffer.len()), (&b"abcde"[..], 0));
        }
    }
}
