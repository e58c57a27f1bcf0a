//! Bodies with a declared length, and chunked bodies (RFC 9112, section 7.1).

use crate::Malformed;
use crate::fields::is_valid_value;

/// Longest chunk size line or trailer field.
const MAX_LINE_BYTES: usize = 8 << 10;
const MALFORMED_CHUNK: Malformed = Malformed("the chunked encoding is invalid");

/// Extracts the data of one request or response body. Extensions and trailers are skipped.
#[derive(Debug, Clone, Copy)]
pub struct BodyDecoder(Expected);

#[derive(Debug, Clone, Copy)]
enum Expected {
    Data { remaining_bytes: u64 },
    ChunkSize,
    ChunkData { remaining_bytes: u64 },
    ChunkEnd,
    Trailer,
}

impl BodyDecoder {
    /// Decodes a body of `length` bytes.
    pub fn for_length(length: u64) -> Self {
        Self(Expected::Data { remaining_bytes: length })
    }

    /// Decodes a chunked body.
    pub fn for_chunks() -> Self {
        Self(Expected::ChunkSize)
    }

    /// Returns whether the body has ended.
    pub fn is_complete(&self) -> bool {
        matches!(self.0, Expected::Data { remaining_bytes: 0 })
    }

    /// Consumes the next run of data or the next line from `input`, and returns the data, if any.
    /// It consumes nothing if a line is incomplete.
    pub fn decode_data<'a>(&mut self, input: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
        if let Expected::Data { remaining_bytes } | Expected::ChunkData { remaining_bytes } = &mut self.0 {
            let data;
            (data, *input) = input.split_at((*remaining_bytes).min(input.len() as u64) as usize);
            *remaining_bytes -= data.len() as u64;
            if matches!(self.0, Expected::ChunkData { remaining_bytes: 0 }) {
                self.0 = Expected::ChunkEnd;
            }
            return Ok(data);
        }
        self.0 = match (self.0, take_line(input)?) {
            (expected, None) => expected,
            (Expected::ChunkSize, Some(line)) => match parse_chunk_size(line).ok_or(MALFORMED_CHUNK)? {
                0 => Expected::Trailer,
                remaining_bytes => Expected::ChunkData { remaining_bytes },
            },
            (Expected::ChunkEnd, Some([])) => Expected::ChunkSize,
            (Expected::Trailer, Some([])) => Expected::Data { remaining_bytes: 0 },
            (Expected::Trailer, Some(line)) if line.contains(&b':') => Expected::Trailer,
            _ => return Err(MALFORMED_CHUNK),
        };
        Ok(&[])
    }
}

/// Removes a line that ends with CRLF and has no other control character.
fn take_line<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Malformed> {
    let Some(end) = memchr::memchr(b'\n', &input[..input.len().min(MAX_LINE_BYTES)]) else {
        return if input.len() < MAX_LINE_BYTES { Ok(None) } else { Err(MALFORMED_CHUNK) };
    };
    let line = input[..end].strip_suffix(b"\r").filter(|line| is_valid_value(line)).ok_or(MALFORMED_CHUNK)?;
    *input = &input[end + 1..];
    Ok(Some(line))
}

fn parse_chunk_size(line: &[u8]) -> Option<u64> {
    let (digits, rest) = line.split_at(line.iter().take_while(|byte| byte.is_ascii_hexdigit()).count());
    let has_valid_suffix = matches!(rest.trim_ascii_start(), [] | [b';', ..]);
    u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok().filter(|_| has_valid_suffix)
}

/// Writes `bytes` as one chunk, and the end of the body if `is_last`.
pub fn write_chunk(bytes: &[u8], is_last: bool, output: &mut Vec<u8>) {
    if let Some(highest_bit) = bytes.len().checked_ilog2() {
        let get_digit = |index: u32| b"0123456789abcdef"[bytes.len() >> (4 * index) & 15];
        output.extend((0..=highest_bit / 4).rev().map(get_digit));
        output.extend_from_slice(b"\r\n");
        output.extend_from_slice(bytes);
        output.extend_from_slice(b"\r\n");
    }
    if is_last {
        output.extend_from_slice(b"0\r\n\r\n");
    }
}
