//! Writes one data event in parts, so that no reader needs a large message in memory.

use std::borrow::Cow;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;

use super::Framing;
use crate::protocol::json;

/// A data event whose last line is incomplete.
#[derive(Debug)]
pub struct DataEvent {
    framing: Framing,
    is_empty: bool,
    is_altered: bool,
    /// The last byte of text. It is LF at the start.
    last_byte: u8,
    /// The bytes of an incomplete base64 group.
    group: [u8; 3],
    group_length: u8,
}

impl DataEvent {
    pub fn begin(framing: Framing, frame: &mut Vec<u8>) -> Self {
        frame.extend_from_slice(b"event: data\ndata:");
        Self { framing, is_empty: true, is_altered: false, last_byte: b'\n', group: [0; 3], group_length: 0 }
    }

    /// Writes the next `stored` bytes, which are not empty.
    pub fn write_part(&mut self, stored: &[u8], frame: &mut Vec<u8>) {
        let is_first = std::mem::take(&mut self.is_empty);
        match self.framing {
            Framing::Json | Framing::JsonBase64 => {
                self.write_content(&json::build_array_part(stored, is_first, false), frame)
            }
            Framing::LossyText => {
                let text = String::from_utf8_lossy(stored);
                self.is_altered |= matches!(text, Cow::Owned(_));
                self.write_content(text.as_bytes(), frame);
            }
            Framing::Text | Framing::Base64 => self.write_content(stored, frame),
        }
    }

    /// Returns whether the event's text differs from the stored bytes. In JSON, a CR is only ever whitespace.
    pub fn is_altered(&self) -> bool {
        self.is_altered && !self.framing.is_json()
    }

    /// Completes the last line.
    pub fn finish(mut self, frame: &mut Vec<u8>) {
        if self.framing.is_json() {
            self.write_content(b"]", frame);
        }
        encode_base64(&self.group[..self.group_length.into()], frame);
        frame.push(b'\n');
    }

    fn write_content(&mut self, content: &[u8], frame: &mut Vec<u8>) {
        if self.framing.is_base64() {
            self.write_base64(content, frame)
        } else {
            self.write_text(content, frame)
        }
    }

    /// Starts a `data:` line for each line of `text`. CR, LF and CRLF all end a line in SSE.
    fn write_text(&mut self, mut text: &[u8], frame: &mut Vec<u8>) {
        while let Some(&byte) = text.first() {
            let mut length = 1;
            self.is_altered |= byte == b'\r';
            match (self.last_byte, byte) {
                (b'\r', b'\n') => {}
                (_, b'\r' | b'\n') => frame.extend_from_slice(b"\ndata:"),
                boundary => {
                    if matches!(boundary, (b'\r' | b'\n', b' ')) {
                        // Clients remove one space after the colon.
                        frame.push(b' ');
                    }
                    length = memchr::memchr2(b'\n', b'\r', text).unwrap_or(text.len());
                    frame.extend_from_slice(&text[..length]);
                }
            }
            (self.last_byte, text) = (text[length - 1], &text[length..]);
        }
    }

    fn write_base64(&mut self, mut data: &[u8], frame: &mut Vec<u8>) {
        while let Some((&byte, rest)) = data.split_first() {
            if self.group_length == 0 && data.len() >= 3 {
                let whole_groups;
                (whole_groups, data) = data.split_at(data.len() / 3 * 3);
                encode_base64(whole_groups, frame);
                continue;
            }
            self.group[usize::from(self.group_length)] = byte;
            (self.group_length, data) = ((self.group_length + 1) % 3, rest);
            if self.group_length == 0 {
                encode_base64(&self.group, frame);
            }
        }
    }
}

fn encode_base64(data: &[u8], frame: &mut Vec<u8>) {
    if !data.is_empty() {
        let start = frame.len();
        frame.resize(start + data.len().div_ceil(3) * 4, 0);
        BASE64.encode_slice(data, &mut frame[start..]).expect("the output has the padded base64 length");
    }
}
