//! HTTP/2 frames (RFC 9113, sections 4 and 6).

#![allow(missing_docs, reason = "the constants have the names that the RFC gives them")]

use crate::Malformed;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const HEADER_BYTES: usize = 9;
/// The default of `SETTINGS_MAX_FRAME_SIZE`, which neither side raises or exceeds.
pub const MAX_PAYLOAD_BYTES: usize = 16_384;
pub const MAX_STREAM_ID: u32 = (1 << 31) - 1;
pub const DEFAULT_WINDOW_BYTES: u32 = 65_535;
pub const MAX_WINDOW_BYTES: u32 = (1 << 31) - 1;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const PRIORITY: u8 = 2;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const FLAG_END_STREAM: u8 = 0x1;
pub const FLAG_ACK: u8 = 0x1;
pub const FLAG_END_HEADERS: u8 = 0x4;
pub const FLAG_PADDED: u8 = 0x8;
pub const FLAG_PRIORITY: u8 = 0x20;

pub const SETTINGS_HEADER_TABLE_SIZE: u16 = 1;
pub const SETTINGS_ENABLE_PUSH: u16 = 2;
pub const SETTINGS_MAX_CONCURRENT_STREAMS: u16 = 3;
pub const SETTINGS_INITIAL_WINDOW_SIZE: u16 = 4;
pub const SETTINGS_MAX_FRAME_SIZE: u16 = 5;
pub const SETTINGS_MAX_HEADER_LIST_SIZE: u16 = 6;

pub const NO_ERROR: u32 = 0;
pub const PROTOCOL_ERROR: u32 = 1;
pub const INTERNAL_ERROR: u32 = 2;
pub const FLOW_CONTROL_ERROR: u32 = 3;
pub const STREAM_CLOSED: u32 = 5;
pub const FRAME_SIZE_ERROR: u32 = 6;
pub const REFUSED_STREAM: u32 = 7;
pub const CANCEL: u32 = 8;
pub const COMPRESSION_ERROR: u32 = 9;
pub const ENHANCE_YOUR_CALM: u32 = 11;

/// Length of a stream dependency and a weight.
pub const PRIORITY_BYTES: usize = 5;
const SHORT_FRAME: Malformed = Malformed("a frame is too short for its type and flags");

/// One complete frame.
#[derive(Debug, Clone, Copy)]
pub struct Frame<'a> {
    pub kind: u8,
    pub flags: u8,
    pub stream_id: u32,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Removes the first frame from `input`, if it is complete.
    #[inline]
    pub fn parse(input: &mut &'a [u8]) -> Result<Option<Self>, Malformed> {
        let Some((header, rest)) = input.split_first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let length = u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize;
        if length > MAX_PAYLOAD_BYTES {
            return Err(Malformed("a frame exceeds SETTINGS_MAX_FRAME_SIZE"));
        }
        let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *input = rest;
        let stream_id = u32::from_be_bytes([header[5], header[6], header[7], header[8]]) & MAX_STREAM_ID;
        Ok(Some(Self { kind: header[3], flags: header[4], stream_id, payload }))
    }

    #[inline]
    pub fn has_flag(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// Returns the payload of a DATA or HEADERS frame without its padding.
    #[inline]
    pub fn get_unpadded_payload(&self) -> Result<&'a [u8], Malformed> {
        if !self.has_flag(FLAG_PADDED) {
            return Ok(self.payload);
        }
        let (&padding_bytes, rest) = self.payload.split_first().ok_or(SHORT_FRAME)?;
        Ok(&rest[..rest.len().checked_sub(padding_bytes.into()).ok_or(SHORT_FRAME)?])
    }

    /// Returns the stream dependency of a HEADERS frame, if it has one, and its field block fragment.
    pub fn split_headers_payload(&self) -> Result<(Option<u32>, &'a [u8]), Malformed> {
        let payload = self.get_unpadded_payload()?;
        if !self.has_flag(FLAG_PRIORITY) {
            return Ok((None, payload));
        }
        let (priority, fragment) = payload.split_at_checked(PRIORITY_BYTES).ok_or(SHORT_FRAME)?;
        Ok((Some(Self { payload: priority, ..*self }.get_first_word()?), fragment))
    }

    /// Returns the 31-bit number at the start of the payload.
    pub fn get_first_word(&self) -> Result<u32, Malformed> {
        Ok(u32::from_be_bytes(*self.payload.first_chunk().ok_or(SHORT_FRAME)?) & MAX_STREAM_ID)
    }

    /// Returns the identifiers and values of a SETTINGS frame.
    pub fn iter_settings(&self) -> impl Iterator<Item = (u16, u32)> + use<'a> {
        let settings = self.payload.as_chunks::<6>().0.iter();
        settings
            .map(|&[high, low, ref value @ ..]| (u16::from_be_bytes([high, low]), u32::from_be_bytes(*value)))
    }
}

#[inline]
fn build_header(kind: u8, flags: u8, stream_id: u32, length: usize) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..4].copy_from_slice(&((length as u32) << 8 | u32::from(kind)).to_be_bytes());
    header[4] = flags;
    header[5..].copy_from_slice(&stream_id.to_be_bytes());
    header
}

#[inline]
pub fn write_frame(output: &mut Vec<u8>, kind: u8, flags: u8, stream_id: u32, payload: &[u8]) {
    output.extend_from_slice(&build_header(kind, flags, stream_id, payload.len()));
    output.extend_from_slice(payload);
}

pub fn write_settings(output: &mut Vec<u8>, settings: &[(u16, u32)]) {
    output.extend_from_slice(&build_header(SETTINGS, 0, 0, 6 * settings.len()));
    for (identifier, value) in settings {
        output.extend_from_slice(&identifier.to_be_bytes());
        output.extend_from_slice(&value.to_be_bytes());
    }
}

pub fn write_reset(output: &mut Vec<u8>, stream_id: u32, error_code: u32) {
    write_frame(output, RST_STREAM, 0, stream_id, &error_code.to_be_bytes());
}

pub fn write_window_update(output: &mut Vec<u8>, stream_id: u32, increment: u32) {
    write_frame(output, WINDOW_UPDATE, 0, stream_id, &increment.to_be_bytes());
}

/// Writes `bytes` as DATA frames. With `is_last`, there is at least one, and the last ends the stream.
#[inline]
pub fn write_data(output: &mut Vec<u8>, stream_id: u32, mut bytes: &[u8], is_last: bool) {
    while bytes.len() > MAX_PAYLOAD_BYTES {
        write_frame(output, DATA, 0, stream_id, &bytes[..MAX_PAYLOAD_BYTES]);
        bytes = &bytes[MAX_PAYLOAD_BYTES..];
    }
    if is_last || !bytes.is_empty() {
        write_frame(output, DATA, if is_last { FLAG_END_STREAM } else { 0 }, stream_id, bytes);
    }
}

/// Writes the field block that `write_block` appends, as a HEADERS frame and CONTINUATION frames.
#[inline]
pub fn write_headers(
    output: &mut Vec<u8>,
    stream_id: u32,
    ends_stream: bool,
    write_block: impl FnOnce(&mut Vec<u8>),
) {
    let block_start = output.len() + HEADER_BYTES;
    output.extend_from_slice(&[0; HEADER_BYTES]);
    write_block(output);
    let length = (output.len() - block_start).min(MAX_PAYLOAD_BYTES);
    let mut flags = if ends_stream { FLAG_END_STREAM } else { 0 };
    if output.len() == block_start + length {
        flags |= FLAG_END_HEADERS;
    } else {
        let remainder = output.split_off(block_start + length);
        let mut fragments = remainder.chunks(MAX_PAYLOAD_BYTES);
        while let Some(fragment) = fragments.next() {
            let flags = if fragments.len() == 0 { FLAG_END_HEADERS } else { 0 };
            write_frame(output, CONTINUATION, flags, stream_id, fragment);
        }
    }
    output[block_start - HEADER_BYTES..block_start]
        .copy_from_slice(&build_header(HEADERS, flags, stream_id, length));
}

/// The bytes that a receiver has consumed and not yet returned to the sender's window.
#[derive(Debug, Default, Clone, Copy)]
pub struct ReceiveWindow {
    consumed_bytes: u32,
}

impl ReceiveWindow {
    /// Counts a DATA frame, and writes a WINDOW_UPDATE once half of `window_bytes` is consumed.
    #[inline]
    pub fn consume_frame(
        &mut self,
        frame: &Frame<'_>,
        stream_id: u32,
        window_bytes: u32,
        output: &mut Vec<u8>,
    ) {
        self.consumed_bytes += frame.payload.len() as u32;
        if self.consumed_bytes >= window_bytes / 2 {
            write_window_update(output, stream_id, std::mem::take(&mut self.consumed_bytes));
        }
    }
}
