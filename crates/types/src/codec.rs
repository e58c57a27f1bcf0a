//! The binary encoding (postcard) of peer messages, log entries and rows, and the checksum of all formats.

use serde::{Deserialize, Serialize};

/// The input is not a valid encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {type_name}: {cause}")]
pub struct DecodeError {
    type_name: &'static str,
    cause: postcard::Error,
}

/// The longest varint.
const MAX_VARINT_BYTES: usize = 10;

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
        // A varint was just stored byte by byte. A wider load of it would wait for all earlier stores.
        if bytes.len() <= MAX_VARINT_BYTES {
            bytes.iter().for_each(|&byte| self.0.push(byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends the encoding of `value` to `output`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, VectorOutput(output)).expect("encoding into a vector cannot fail");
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
