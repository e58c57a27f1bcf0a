//! Server-sent event framing.
//!
//! A **frame** is a data event and its control event in one buffer, so that both are written
//! together. Both events carry the next offset as their `id`. A chunk's frame is cached in the
//! chunk and shared by all readers with the same framing. A large data event is written in parts.

mod data_event;

use bytes::Bytes;
use tailwater_router::Chunk;
use tailwater_types::{CloseReason, MediaType, OffsetToken, StreamId, StreamOffset};

use self::data_event::DataEvent;
use super::json;
use super::response::get_close_reason_name;

/// A comment line, which clients ignore.
pub const HEARTBEAT: &[u8] = b":\n\n";
/// Longest UTF-8 encoding of a character.
pub const MAX_CHARACTER_BYTES: usize = 4;

/// A longer incomplete JSON message is sent as it arrives, in an event that stays open.
const MAX_HELD_BYTES: usize = 1 << 10;
/// Upper bound of a frame's bytes outside the lines of its data event.
const FRAME_OVERHEAD_BYTES: usize = 256;
/// Length of what follows the cursor's digits in a frame.
const CURSOR_SUFFIX_BYTES: usize = b"\"}\nid:\n\n".len() + OffsetToken::BYTE_COUNT;

/// How a response represents stream bytes in data events.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Framing {
    /// Whole UTF-8 characters, with one `data:` line for each line of text. The response ends before invalid UTF-8.
    Text,
    /// The same, with U+FFFD in place of invalid UTF-8.
    LossyText,
    /// An array of whole messages.
    Json,
    /// Base64 of the bytes.
    Base64,
    /// Base64 of an array of whole messages.
    JsonBase64,
}

impl Framing {
    pub fn select(media_type: &MediaType, requests_base64: bool) -> Self {
        match media_type {
            MediaType::Json if requests_base64 => Self::JsonBase64,
            MediaType::Json => Self::Json,
            _ if is_text_type(media_type) && !requests_base64 => Self::Text,
            _ => Self::Base64,
        }
    }

    pub fn is_json(self) -> bool {
        matches!(self, Self::Json | Self::JsonBase64)
    }

    pub fn is_base64(self) -> bool {
        matches!(self, Self::Base64 | Self::JsonBase64)
    }
}

pub fn is_text_type(media_type: &MediaType) -> bool {
    media_type.as_str().starts_with("text/")
}

/// Returns whether a response that starts with `first_chunk` cannot use [`Framing::Text`]. The chunk must reach the tail
/// or have [`MAX_CHARACTER_BYTES`], so that a reader that reconnects at invalid UTF-8 gets base64.
pub fn starts_with_invalid_text(first_chunk: &Chunk) -> bool {
    let prefix = scan_text(&first_chunk.data, first_chunk.close_reason.is_some());
    prefix.length == 0 && prefix.is_blocked
}

/// Returns the length of `data` without a final character that further bytes can complete.
pub fn find_character_end(data: &[u8]) -> usize {
    let is_incomplete =
        |&start: &usize| str::from_utf8(&data[start..]).is_err_and(|error| error.error_len().is_none());
    let starts = data.len().saturating_sub(MAX_CHARACTER_BYTES - 1)..data.len();
    starts.rev().find(is_incomplete).unwrap_or(data.len())
}

/// Returns the ID of the control event that ends `frame`.
pub fn get_last_event_id(frame: &[u8]) -> &[u8] {
    &frame[frame.len() - b"\n\n".len() - OffsetToken::BYTE_COUNT..][..OffsetToken::BYTE_COUNT]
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
    /// Absent if all bytes are held back. It can begin and end inside a data event.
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
    framing: Framing,
    /// The incomplete character, line break or JSON message that ended the previous chunk.
    held_bytes: Vec<u8>,
    open_event: Option<DataEvent>,
    is_last_event: bool,
}

impl EventEncoder {
    pub fn new(stream_id: StreamId, framing: Framing) -> Self {
        Self { stream_id, framing, held_bytes: Vec::new(), open_event: None, is_last_event: false }
    }

    /// Returns the control event for a reader that starts at `tail_offset` of an open stream.
    pub fn encode_tail_position(&mut self, tail_offset: StreamOffset, cursor: u64) -> Bytes {
        let mut frame = Vec::with_capacity(FRAME_OVERHEAD_BYTES);
        let control = Control { next_offset: tail_offset, is_up_to_date: true, close_reason: None, cursor };
        self.finish_frame(&control, &mut frame);
        frame.into()
    }

    /// Returns whether the output so far ends inside a data event, where the response must not end.
    pub fn is_inside_event(&self) -> bool {
        self.open_event.is_some()
    }

    /// Leaves no further event open after the current one, so that the response can end.
    pub fn end_after_event(&mut self) {
        self.is_last_event = true;
    }

    /// Returns the prefix of `chunk` that makes the last event end at `end`, where an append in `chunk` begins.
    pub fn truncate_chunk(&self, chunk: &Chunk, end: StreamOffset) -> Chunk {
        // The next message's separator proves the boundary, and is not sent.
        let length =
            end.saturating_distance_from(chunk.offset) as usize + usize::from(self.framing.is_json());
        Chunk {
            offset: chunk.offset,
            data: chunk.data.slice(..length.min(chunk.data.len())),
            is_up_to_date: false,
            close_reason: None,
            arrival_time: None,
            encodings: Default::default(),
        }
    }

    /// If `continues`, the next chunk belongs to the same event. JSON events end between any two messages.
    pub fn encode_chunk(&mut self, chunk: &Chunk, cursor: u64, continues: bool) -> EncodedChunk {
        let is_shareable = self.held_bytes.is_empty() && !self.is_inside_event() && !continues;
        let cache = &chunk.encodings[usize::from(self.framing.is_base64())];
        if let Some(frame) = cache.get().filter(|_| is_shareable) {
            let frame =
                if chunk.close_reason.is_some() { frame.clone() } else { replace_cursor(frame, cursor) };
            return EncodedChunk { frame: Some(frame), needs_base64: false };
        }
        let encoded = match std::mem::take(&mut self.held_bytes) {
            held_bytes if held_bytes.is_empty() => self.encode_bytes(&chunk.data, chunk, cursor, continues),
            held_bytes => {
                self.encode_bytes(&[&held_bytes[..], &chunk.data].concat(), chunk, cursor, continues)
            }
        };
        if let Some(frame) = &encoded.frame
            && is_shareable
            && self.held_bytes.is_empty()
            && !self.is_inside_event()
            // Both kinds of text share one cache.
            && (self.framing != Framing::LossyText || str::from_utf8(&chunk.data).is_ok())
        {
            _ = cache.set(frame.clone());
        }
        encoded
    }

    /// Encodes the longest possible prefix of `data`, which ends with `chunk`, and holds the rest.
    fn encode_bytes(&mut self, data: &[u8], chunk: &Chunk, cursor: u64, continues: bool) -> EncodedChunk {
        let prefix = self.find_prefix(data, chunk);
        let is_blocked = prefix.as_ref().is_some_and(|prefix| prefix.is_blocked);
        let (complete, rest) = data.split_at(prefix.as_ref().map_or(0, |prefix| prefix.length));
        let control = Control {
            next_offset: chunk.get_end_offset() - rest.len() as u64,
            is_up_to_date: chunk.is_up_to_date && !is_blocked,
            close_reason: chunk.close_reason.filter(|_| !is_blocked),
            cursor,
        };
        let mut frame = Vec::with_capacity(data.len().div_ceil(3) * 4 + FRAME_OVERHEAD_BYTES);
        self.write_data(complete, &mut frame);
        let ends_event = prefix.is_some() && (!continues || is_blocked || self.framing.is_json());
        if ends_event && (self.is_inside_event() || control.is_up_to_date || control.close_reason.is_some()) {
            self.finish_frame(&control, &mut frame);
        }
        let is_large = rest.len() > MAX_HELD_BYTES && !self.is_last_event;
        if self.framing.is_json() && (self.is_inside_event() || is_large) {
            self.write_data(rest, &mut frame);
        } else {
            self.held_bytes = rest.to_vec();
        }
        EncodedChunk { frame: (!frame.is_empty()).then(|| frame.into()), needs_base64: is_blocked }
    }

    /// Returns `None` if all of `data` is inside one JSON message.
    fn find_prefix(&self, data: &[u8], chunk: &Chunk) -> Option<Prefix> {
        let is_closed = chunk.close_reason.is_some();
        let length = match self.framing {
            Framing::Text => return Some(scan_text(data, is_closed)),
            Framing::LossyText if !is_closed && data.ends_with(b"\r") => data.len() - 1,
            Framing::LossyText if !is_closed => find_character_end(data),
            // The tail is always a message boundary. Before it, only a separator proves one.
            Framing::Json | Framing::JsonBase64 if !chunk.is_up_to_date && !is_closed => {
                memchr::memrchr(json::SEPARATOR, data)?
            }
            _ => data.len(),
        };
        Some(Prefix { length, is_blocked: false })
    }

    fn write_data(&mut self, data: &[u8], frame: &mut Vec<u8>) {
        if !data.is_empty() {
            self.open_event
                .get_or_insert_with(|| DataEvent::begin(self.framing, frame))
                .write_part(data, frame);
        }
    }

    fn finish_frame(&mut self, control: &Control, frame: &mut Vec<u8>) {
        let token = OffsetToken { stream_id: self.stream_id, offset: control.next_offset }.to_ascii();
        let is_data_altered = self.open_event.as_ref().is_some_and(DataEvent::is_altered);
        if let Some(event) = self.open_event.take() {
            event.finish(frame);
            write_event_end(frame, &token);
        }
        write_control_event(frame, &token, control, is_data_altered);
    }
}

fn write_control_event(frame: &mut Vec<u8>, token: &[u8], control: &Control, is_data_altered: bool) {
    frame.extend_from_slice(b"event: control\ndata:{\"streamNextOffset\":\"");
    frame.extend_from_slice(token);
    frame.push(b'"');
    if is_data_altered {
        frame.extend_from_slice(b",\"dataAltered\":true");
    }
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
