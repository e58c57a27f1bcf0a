//! JSON mode: conversion between request bodies, stored bytes and arrays.
//!
//! Each message is stored verbatim after one [`SEPARATOR`], a byte that valid JSON never contains.
//! With the separator first, the byte at an offset shows whether the offset is a message boundary,
//! so validating a read never needs an earlier, possibly cold, byte.

use std::fmt;

use bytes::Bytes;
use tailwater_text::JsonText;

pub use tailwater_types::JSON_SEPARATOR as SEPARATOR;

use super::problem::{ErrorCode, Problem};

/// Deepest nesting of arrays and objects in a request body.
const MAX_DEPTH: usize = 256;

/// Why a body is refused. Unlike a [`Problem`], it can be sent between threads.
#[derive(Debug)]
pub struct InvalidJson(String);

impl From<InvalidJson> for Problem {
    fn from(InvalidJson(detail): InvalidJson) -> Self {
        Self::new(ErrorCode::InvalidJson, detail)
    }
}

/// Validates `body` and returns its stored form. A top-level array becomes one message per element.
pub fn encode_messages(body: &[u8]) -> Result<Bytes, InvalidJson> {
    let reject = |cause: &dyn fmt::Display| InvalidJson(format!("the body is not valid JSON: {cause}"));
    let text = str::from_utf8(body).map_err(|error| reject(&error))?;
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    if exceeds_max_depth(text.as_bytes()) {
        let detail = format!("the body nests arrays and objects deeper than {MAX_DEPTH} levels");
        return Err(InvalidJson(detail));
    }
    let (value, mut stored) =
        (JsonText::parse(text).map_err(|error| reject(&error))?, Vec::with_capacity(text.len() + 1));
    let mut add_message = |message: JsonText<'_>| {
        stored.push(SEPARATOR);
        stored.extend_from_slice(message.as_str().as_bytes());
    };
    match value.iter_elements() {
        Some(elements) => elements.for_each(add_message),
        None => add_message(value),
    }
    Ok(stored.into_boxed_slice().into())
}

/// [`JsonText`] has no depth limit, but the readers' parsers have one.
fn exceeds_max_depth(text: &[u8]) -> bool {
    if memchr::memchr2_iter(b'[', b'{', text).nth(MAX_DEPTH).is_none() {
        return false;
    }
    let (mut depth, mut is_in_string) = (0usize, false);
    let mut bytes = text.iter();
    while let Some(byte) = bytes.next() {
        match (byte, is_in_string) {
            (b'"', _) => is_in_string = !is_in_string,
            (b'\\', true) => _ = bytes.next(),
            (b'[' | b'{', false) if depth == MAX_DEPTH => return true,
            (b'[' | b'{', false) => depth += 1,
            (b']' | b'}', false) => depth = depth.saturating_sub(1),
            _ => {}
        }
    }
    false
}

/// Refuses a read of a JSON stream whose first bytes, `stored`, start inside a message.
pub fn check_message_start(stored: &[u8]) -> Result<(), Problem> {
    match stored.first() {
        None | Some(&SEPARATOR) => Ok(()),
        Some(_) => Err(tailwater_types::StreamError::OffsetInsideMessage.into()),
    }
}

/// Converts one part of a range of whole messages to the same part of a JSON array.
///
/// The array of a non-empty range is one byte longer than the range.
pub fn build_array_part(stored: &[u8], is_first: bool, is_last: bool) -> Vec<u8> {
    let mut part = Vec::with_capacity(stored.len() + usize::from(is_last));
    let elements = if is_first {
        part.push(b'[');
        stored.get(1..).unwrap_or_default()
    } else {
        stored
    };
    part.extend(elements.iter().map(|&byte| if byte == SEPARATOR { b',' } else { byte }));
    if is_last {
        part.push(b']');
    }
    part
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_round_trip(body: &str) -> String {
        let stored = encode_messages(body.as_bytes()).unwrap();
        String::from_utf8(build_array_part(&stored, true, true)).unwrap()
    }

    #[test]
    fn keep_messages_verbatim_and_flatten_one_level() {
        let message = r#"{"b": 12345678901234567890123, "a": 1e400}"#;
        assert_eq!(convert_round_trip(message), format!("[{message}]"));
        assert_eq!(convert_round_trip(" [ [1, 2] ,\r\n\"a,b\" ]\r\n"), r#"[[1, 2],"a,b"]"#);
        assert_eq!(convert_round_trip("\u{feff}null\n"), "[null]");
        assert_eq!(convert_round_trip("[]"), "[]");
    }

    #[test]
    fn reject_invalid_json() {
        let bodies: [&[u8]; 9] =
            [b"{", b"[1,]", b"[1] 2", b"1 2", b" ", b"\"\x1e\"", b"[\"\\\x1e\"]", b"\x1e1", b"\"\xff\""];
        for body in bodies {
            assert_eq!(
                Problem::from(encode_messages(body).unwrap_err()).get_code(),
                ErrorCode::InvalidJson,
                "{body:?}"
            );
        }
    }

    #[test]
    fn limit_depth_outside_strings() {
        let nest_arrays = |depth| "[".repeat(depth) + &"]".repeat(depth);
        assert!(encode_messages(nest_arrays(MAX_DEPTH).as_bytes()).is_ok());
        assert!(encode_messages(nest_arrays(MAX_DEPTH + 1).as_bytes()).is_err());
        assert!(encode_messages(format!(r#""\"{}""#, "[".repeat(1000)).as_bytes()).is_ok());
        assert!(encode_messages(format!("[{}0]", "[],".repeat(1000)).as_bytes()).is_ok());
    }
}
