//! Response heads, in the same form for both HTTP versions.

use crate::fields::is_valid_value;
use crate::hpack::ResponseEncoder;

/// Writes the fields of a response head. Names are in lower case.
pub struct HeadWriter<'a> {
    pub(crate) output: &'a mut Vec<u8>,
    /// Present for HTTP/2.
    pub(crate) encoder: Option<&'a mut ResponseEncoder>,
}

impl HeadWriter<'_> {
    /// Adds a field that many responses share. HTTP/2 sends it as one byte from the second time on.
    pub fn add_static(&mut self, name: &'static str, value: &'static str) {
        debug_assert!(is_valid_value(value.as_bytes()), "the value of {name} has a control character");
        match &mut self.encoder {
            Some(encoder) => encoder.encode_static_field(name, value, self.output),
            None => self.write_line(name, value.as_bytes()),
        }
    }

    /// Adds a field, unless `value` has a control character. Returns whether it was added.
    pub fn add_bytes(&mut self, name: &'static str, value: &[u8]) -> bool {
        let is_valid = is_valid_value(value);
        match &mut self.encoder {
            _ if !is_valid => {}
            Some(encoder) => encoder.encode_variable_field(name, value.trim_ascii(), self.output),
            None => self.write_line(name, value),
        }
        is_valid
    }

    pub(crate) fn add_content_length(&mut self, framing: BodyFraming) {
        match framing.content_length {
            Some(0) => self.add_static("content-length", "0"),
            Some(length) => {
                _ = self.add_bytes("content-length", itoa::Buffer::new().format(length).as_bytes())
            }
            None => {}
        }
    }

    fn write_line(&mut self, name: &str, value: &[u8]) {
        self.output.extend_from_slice(name.as_bytes());
        self.output.extend_from_slice(b": ");
        self.output.extend_from_slice(value);
        self.output.extend_from_slice(b"\r\n");
    }
}

/// What a response head says about its body (RFC 9110, sections 6.4.1 and 8.6).
#[derive(Clone, Copy)]
pub(crate) struct BodyFraming {
    pub content_length: Option<u64>,
    pub has_body: bool,
}

impl BodyFraming {
    pub fn new(status: u16, body_length: Option<u64>, is_head_request: bool) -> Self {
        match (status, body_length) {
            (204 | 304, _) => Self { content_length: None, has_body: false },
            // The length of an answer to HEAD must be that of GET, which an empty body does not tell.
            _ if is_head_request => {
                Self { content_length: body_length.filter(|&length| length > 0), has_body: false }
            }
            _ => Self { content_length: body_length, has_body: body_length != Some(0) },
        }
    }
}
