//! The bytes of an append: a header with its ID, then text that depends on the run, the stream and the ID.
//!
//! A history therefore needs only IDs, lengths and hashes, and no two appends have the same bytes.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::history::{BodySummary, Payload};

/// The length of a header such as `<00002a>`, and the least length of a payload.
pub const HEADER_BYTES: u64 = 8;
/// Has no `<`. Spaces and line feeds exercise SSE framing.
const ALPHABET: &[u8; 16] = b"etaoinshrdlu  .\n";

pub fn build_payload_bytes(run_id: u64, stream: u64, payload: Payload) -> Vec<u8> {
    let mut bytes = format!("<{:06x}>", payload.id).into_bytes();
    assert!(bytes.len() as u64 == HEADER_BYTES && payload.length >= HEADER_BYTES, "invalid {payload:?}");
    let mut state = xxh3_64_with_seed(&bytes, xxh3_64_with_seed(&stream.to_le_bytes(), run_id));
    while (bytes.len() as u64) < payload.length {
        state = xxh3_64(&state.to_le_bytes());
        bytes.extend((0..16).map(|index| ALPHABET[(state >> (4 * index)) as usize % ALPHABET.len()]));
    }
    bytes.truncate(payload.length as usize);
    bytes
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
