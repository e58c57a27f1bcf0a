//! The binary encoding (postcard) of peer messages, log entries and rows.

use serde::{Deserialize, Serialize};

/// The longest encoding of a `u64`.
const MAX_VARINT_BYTES: usize = 10;

/// The input is not a valid encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {type_name}: {cause}")]
pub struct DecodeError {
    type_name: &'static str,
    cause: postcard::Error,
}

/// Appends the encoding of `value` to `output`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, VectorOutput(output)).expect("encoding into a vector cannot fail");
}

/// postcard's own outputs call `memcpy` for each varint, which costs more than encoding it.
struct VectorOutput<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for VectorOutput<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [first] => self.0.push(first),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            _ if bytes.len() <= MAX_VARINT_BYTES => bytes.iter().for_each(|&byte| self.0.push(byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Returns the encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::new();
    encode_into(value, &mut output);
    output
}

/// Decodes one value from the start of `input` and advances `input` past it.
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
