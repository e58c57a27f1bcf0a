//! Server-sent event framing.
//!
//! A **frame** is a data event and its control event in one buffer, so that both are written
//! together. Both events carry the next offset as their `id`. A chunk's frame is cached in the
//! chunk and shared by all readers with the same framing.

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use tailwater_router::Chunk;
use tailwater_types::{CloseReason, Lineage, MediaType, OffsetToken, StreamId, StreamOffset};

use super::json;
use super::response::get_close_reason_name;

/// A comment line, which clients ignore.
pub const HEARTBEAT: &[u8] = b":\n\n";
/// Longest UTF-8 encoding of a character.
pub const MAX_CHARACTER_BYTES: usize = 4;

const DATA_PREFIX: &[u8] = b"data:";
/// Upper bound of a frame's bytes outside the lines of its data event.
const FRAME_OVERHEAD_BYTES: usize = 256;
/// Length of what follows the cursor's digits in a frame.
const CURSOR_SUFFIX_BYTES: usize = b"\"}\nid:\n\n".len() + OffsetToken::BYTE_COUNT;

/// How a response represents stream bytes in data events.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Framing {
    /// Whole UTF-8 characters, with one `data:` line for each line of text.
    Text,
    /// An array of whole messages.
    Json,
    /// Base64 of the bytes.
    Base64,
    /// Base64 of an array of whole messages.
    JsonBase64,
}

impl Framing {
    /// Chooses base64 unless text can represent `first_chunk`. That chunk must reach the tail or have
    /// [`MAX_CHARACTER_BYTES`], so that a reader that reconnects at invalid UTF-8 gets base64.
    pub fn select(media_type: &MediaType, requests_base64: bool, first_chunk: Option<&Chunk>) -> Self {
        let is_valid_text = |chunk: &Chunk| !scan_text(&chunk.data, chunk.close_reason.is_some()).is_blocked;
        match media_type {
            MediaType::Json if requests_base64 => Self::JsonBase64,
            MediaType::Json => Self::Json,
            _ if is_text_type(media_type) && !requests_base64 && first_chunk.is_none_or(is_valid_text) => {
                Self::Text
            }
            _ => Self::Base64,
        }
    }

    pub fn is_base64(self) -> bool {
        matches!(self, Self::Base64 | Self::JsonBase64)
    }
}

pub fn is_text_type(media_type: &MediaType) -> bool {
    media_type.as_str().starts_with("text/")
}

/// The prefix of some bytes that a data event can carry.
struct Prefix {
    length: usize,
    /// Whether no further bytes can make the remainder representable.
    is_blocked: bool,
}

fn scan_text(data: &[u8], is_closed: bool) -> Prefix {
    match str::from_utf8(data) {
        // A final CR may be the first half of a CRLF, which is one line break.
        Ok(text) if text.ends_with('\r') && !is_closed => {
            Prefix { length: data.len() - 1, is_blocked: false }
        }
        Ok(_) => Prefix { length: data.len(), is_blocked: false },
        Err(error) => {
            Prefix { length: error.valid_up_to(), is_blocked: is_closed || error.error_len().is_some() }
        }
    }
}

/// The result of encoding one chunk.
#[derive(Debug)]
pub struct EncodedChunk {
    /// Absent if all bytes are held back.
    pub frame: Option<Bytes>,
    /// Whether the next byte is not valid UTF-8, so that the reader must reconnect to get base64.
    pub needs_base64: bool,
}

/// The fields of a control event.
struct Control {
    next_offset: StreamOffset,
    is_up_to_date: bool,
    close_reason: Option<CloseReason>,
    cursor: u64,
}

/// Turns one reader's consecutive chunks into frames.
#[derive(Debug)]
pub struct EventEncoder {
    stream_id: StreamId,
    lineage: Lineage,
    framing: Framing,
    /// The incomplete character, line break or JSON message that ended the previous chunk.
    held_bytes: Vec<u8>,
}

impl EventEncoder {
    pub fn new(stream_id: StreamId, framing: Framing) -> Self {
        Self { stream_id, lineage: Lineage::EMPTY, framing, held_bytes: Vec::new() }
    }

    /// Gives the inherited positions of a fork the tokens of its ancestors.
    pub fn with_lineage(self, lineage: Lineage) -> Self {
        Self { lineage, ..self }
    }

    /// Returns the control event for a reader that starts at `tail_offset` of an open stream.
    pub fn encode_tail_position(&self, tail_offset: StreamOffset, cursor: u64) -> Bytes {
        self.build_frame(
            &[],
            &Control { next_offset: tail_offset, is_up_to_date: true, close_reason: None, cursor },
        )
    }

    pub fn encode_chunk(&mut self, chunk: &Chunk, cursor: u64) -> EncodedChunk {
        if !self.held_bytes.is_empty() {
            let mut data = std::mem::take(&mut self.held_bytes);
            data.extend_from_slice(&chunk.data);
            let (encoded, length) = self.encode_prefix(&data, chunk, cursor);
            // A new allocation for the remainder releases the capacity that a large message needed.
            self.held_bytes = if length == 0 { data } else { data[length..].to_vec() };
            return encoded;
        }
        let cache = &chunk.encodings[usize::from(self.framing.is_base64())];
        if let Some(frame) = cache.get() {
            let frame =
                if chunk.close_reason.is_some() { frame.clone() } else { replace_cursor(frame, cursor) };
            return EncodedChunk { frame: Some(frame), needs_base64: false };
        }
        let (encoded, length) = self.encode_prefix(&chunk.data, chunk, cursor);
        match &encoded.frame {
            Some(frame) if length == chunk.data.len() => _ = cache.set(frame.clone()),
            _ => self.held_bytes = chunk.data[length..].to_vec(),
        }
        encoded
    }

    /// Encodes the longest possible prefix of `data`, which ends with `chunk`, and returns its length.
    fn encode_prefix(&self, data: &[u8], chunk: &Chunk, cursor: u64) -> (EncodedChunk, usize) {
        let Prefix { length, is_blocked } = self.find_prefix(data, chunk);
        let control = Control {
            next_offset: chunk.get_end_offset() - (data.len() - length) as u64,
            is_up_to_date: chunk.is_up_to_date && !is_blocked,
            close_reason: chunk.close_reason.filter(|_| !is_blocked),
            cursor,
        };
        let has_output = length > 0 || control.is_up_to_date || control.close_reason.is_some();
        let frame = has_output.then(|| self.build_frame(&data[..length], &control));
        (EncodedChunk { frame, needs_base64: is_blocked }, length)
    }

    fn find_prefix(&self, data: &[u8], chunk: &Chunk) -> Prefix {
        let is_closed = chunk.close_reason.is_some();
        let length = match self.framing {
            Framing::Text => return scan_text(data, is_closed),
            // The tail is always a message boundary. Before it, only a separator proves one.
            Framing::Json | Framing::JsonBase64 if !chunk.is_up_to_date && !is_closed => {
                let held_count = data.len() - chunk.data.len();
                memchr::memrchr(json::SEPARATOR, &chunk.data).map_or(0, |index| held_count + index)
            }
            _ => data.len(),
        };
        Prefix { length, is_blocked: false }
    }

    fn build_frame(&self, data: &[u8], control: &Control) -> Bytes {
        let token = self.lineage.build_token(self.stream_id, control.next_offset).to_ascii();
        let mut frame = Vec::with_capacity(data.len().div_ceil(3) * 4 + FRAME_OVERHEAD_BYTES);
        if !data.is_empty() {
            frame.extend_from_slice(b"event: data\n");
            match self.framing {
                Framing::Text => write_text_lines(&mut frame, data),
                Framing::Json => write_text_lines(&mut frame, &json::build_array_part(data, true, true)),
                Framing::Base64 => write_base64_line(&mut frame, data),
                Framing::JsonBase64 => {
                    write_base64_line(&mut frame, &json::build_array_part(data, true, true))
                }
            }
            write_event_end(&mut frame, &token);
        }
        write_control_event(&mut frame, &token, control);
        frame.into()
    }
}

/// Writes one `data:` line for each line of `text`. CR, LF and CRLF all end a line in SSE.
fn write_text_lines(frame: &mut Vec<u8>, mut text: &[u8]) {
    loop {
        let line_end = memchr::memchr2(b'\n', b'\r', text).unwrap_or(text.len());
        let (line, rest) = text.split_at(line_end);
        frame.extend_from_slice(DATA_PREFIX);
        if line.starts_with(b" ") {
            // Clients remove one space after the colon.
            frame.push(b' ');
        }
        frame.extend_from_slice(line);
        frame.push(b'\n');
        text = match rest {
            [] => return,
            [b'\r', b'\n', rest @ ..] | [_, rest @ ..] => rest,
        };
    }
}

fn write_base64_line(frame: &mut Vec<u8>, data: &[u8]) {
    frame.extend_from_slice(DATA_PREFIX);
    let start = frame.len();
    frame.resize(start + data.len().div_ceil(3) * 4, 0);
    BASE64.encode_slice(data, &mut frame[start..]).expect("the output has the padded base64 length");
    frame.push(b'\n');
}

fn write_control_event(frame: &mut Vec<u8>, token: &[u8], control: &Control) {
    frame.extend_from_slice(b"event: control\ndata:{\"streamNextOffset\":\"");
    frame.extend_from_slice(token);
    frame.push(b'"');
    if control.is_up_to_date || control.close_reason.is_some() {
        frame.extend_from_slice(b",\"upToDate\":true");
    }
    if let Some(reason) = control.close_reason {
        frame.extend_from_slice(b",\"streamClosed\":true,\"closeReason\":\"");
        frame.extend_from_slice(get_close_reason_name(reason).as_bytes());
    } else {
        frame.extend_from_slice(b",\"streamCursor\":\"");
        frame.extend_from_slice(itoa::Buffer::new().format(control.cursor).as_bytes());
    }
    frame.extend_from_slice(b"\"}\n");
    write_event_end(frame, token);
}

fn write_event_end(frame: &mut Vec<u8>, token: &[u8]) {
    frame.extend_from_slice(b"id:");
    frame.extend_from_slice(token);
    frame.extend_from_slice(b"\n\n");
}

/// Returns `frame` with `cursor` in its control event. It copies only if the cursors differ.
fn replace_cursor(frame: &Bytes, cursor: u64) -> Bytes {
    let (front, suffix) = frame.split_at(frame.len() - CURSOR_SUFFIX_BYTES);
    let digit_count = front.iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
    let (prefix, cached_digits) = front.split_at(front.len() - digit_count);
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(cursor).as_bytes();
    if digits == cached_digits { frame.clone() } else { [prefix, digits, suffix].concat().into() }
}

#[cfg(test)]
mod tests;
