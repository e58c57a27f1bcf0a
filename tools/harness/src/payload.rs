//! The bytes of an append: a header with its ID, then text that depends on the run, the stream and the ID.
//!
//! A history therefore needs only IDs, lengths and hashes, and no two appends have the same bytes.
//!
//! A JSON stream's messages are strings. Here each is represented by its text and [`MESSAGE_END`], which
//! together are as long as its range of offsets. The checks of bytes and offsets then apply unchanged.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::history::{BodySummary, Payload};

/// The length of a header such as `<00002a>`, and the least length of a payload.
pub const HEADER_BYTES: u64 = 8;
/// Has no `<`. Spaces and line feeds exercise SSE framing.
const ALPHABET: &[u8; 16] = b"etaoinshrdlu  .\n";
/// Stands for a JSON message's two quotes and its one byte of offset. Disjoint from [`ALPHABET`].
pub const MESSAGE_END: &str = "#|;";
const MAX_MESSAGE_BYTES: u64 = 150;

pub fn build_payload_bytes(run_id: u64, stream: u64, payload: Payload) -> Vec<u8> {
    let mut bytes = format!("<{:06x}>", payload.id).into_bytes();
    assert!(bytes.len() as u64 == HEADER_BYTES && payload.length >= HEADER_BYTES, "invalid {payload:?}");
    let mut state = xxh3_64_with_seed(&bytes, xxh3_64_with_seed(&stream.to_le_bytes(), run_id));
    while (bytes.len() as u64) < payload.length {
        state = xxh3_64(&state.to_le_bytes());
        bytes.extend((0..16).map(|index| ALPHABET[(state >> (4 * index)) as usize % ALPHABET.len()]));
    }
    bytes.truncate(payload.length as usize);
    if payload.is_json {
        divide_into_messages(&mut bytes, state);
    }
    bytes
}

/// Makes half of the payloads one message, and the others several.
fn divide_into_messages(bytes: &mut [u8], mut state: u64) {
    // A string cannot hold a line feed. A comma exercises the conversion to an array.
    bytes.iter_mut().filter(|byte| **byte == b'\n').for_each(|byte| *byte = b',');
    let (last_start, is_divided) = (bytes.len() - MESSAGE_END.len(), state.is_multiple_of(2));
    let mut text_start = HEADER_BYTES as usize;
    assert!(text_start <= last_start, "a JSON payload of {} bytes is too short", bytes.len());
    loop {
        state = xxh3_64(&state.to_le_bytes());
        let text_end = text_start + (state % MAX_MESSAGE_BYTES) as usize;
        text_start = text_end + MESSAGE_END.len();
        if !is_divided || text_start > last_start {
            return bytes[last_start..].copy_from_slice(MESSAGE_END.as_bytes());
        }
        bytes[text_end..text_start].copy_from_slice(MESSAGE_END.as_bytes());
    }
}

/// Returns the request body for the bytes of a JSON payload: one message, or an array of them.
pub fn encode_messages(bytes: &[u8]) -> Vec<u8> {
    let text = str::from_utf8(bytes).expect("a payload is ASCII");
    let result = match &text.split_terminator(MESSAGE_END).collect::<Vec<_>>()[..] {
        [message] => serde_json::to_vec(message),
        messages => serde_json::to_vec_pretty(messages),
    };
    result.expect("strings are valid JSON")
}

/// Returns the stream bytes that `array`, the body of a read or of a data event, represents.
pub fn decode_messages(array: &[u8]) -> serde_json::Result<Vec<u8>> {
    let messages: Vec<String> = serde_json::from_slice(array)?;
    Ok(messages.into_iter().flat_map(|message| (message + MESSAGE_END).into_bytes()).collect())
}

pub fn summarize_body(bytes: &[u8], lists_headers: bool) -> BodySummary {
    let parse_header = |index: usize| {
        let digits = bytes.get(index + 1..index + HEADER_BYTES as usize)?.strip_suffix(b">")?;
        Some((index as u64, u32::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?))
    };
    let scanned_bytes = if lists_headers { bytes } else { &[] };
    BodySummary {
        length: bytes.len() as u64,
        hash: xxh3_64(bytes),
        headers: memchr::memchr_iter(b'<', scanned_bytes).filter_map(parse_header).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_length_and_header_of_json_payload() {
        for length in 11..600 {
            let payload = Payload { id: 7, length, is_json: true, stream_sequence: None };
            let bytes = build_payload_bytes(0, length, payload);
            let messages = match serde_json::from_slice(&encode_messages(&bytes)).unwrap() {
                serde_json::Value::Array(messages) => messages,
                message => vec![message],
            };
            let offset_count: usize = messages.iter().map(|message| message.to_string().len() + 1).sum();
            assert_eq!(offset_count as u64, length);
            assert_eq!(decode_messages(&serde_json::to_vec(&messages).unwrap()).unwrap(), bytes);
            assert_eq!(summarize_body(&bytes, true).headers, [(0, 7)]);
        }
    }
}
