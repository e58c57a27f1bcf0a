//! The binary encoding (postcard) of peer messages, log entries and rows, and the checksum of all formats.

use serde::{Deserialize, Serialize};

/// The input is not a valid encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {type_name}: {cause}")]
pub struct DecodeError {
    type_name: &'static str,
    cause: postcard::Error,
}

impl DecodeError {
    /// Returns whether the input has ended before the value.
    pub(crate) fn is_truncation(&self) -> bool {
        self.cause == postcard::Error::DeserializeUnexpectedEnd
    }
}

/// Appends the encoding of `value` to `output`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("encoding into a vector cannot fail");
}

/// Returns the encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::new();
    encode_into(value, &mut output);
    output
}

/// Decodes one value from the start of `input` and advances `input` past it.
#[inline]
pub fn decode_next<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, remainder) = postcard::take_from_bytes(input)
        .map_err(|cause| DecodeError { type_name: std::any::type_name::<T>(), cause })?;
    *input = remainder;
    Ok(value)
}

/// Decodes one value that occupies all of `input`.
pub fn decode<'a, T: Deserialize<'a>>(mut input: &'a [u8]) -> Result<T, DecodeError> {
    let value = decode_next(&mut input)?;
    if input.is_empty() {
        Ok(value)
    } else {
        let cause = postcard::Error::DeserializeBadEncoding;
        Err(DecodeError { type_name: std::any::type_name::<T>(), cause })
    }
}

/// Returns the CRC32C of `content`.
pub fn compute_checksum(content: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(content)
}
