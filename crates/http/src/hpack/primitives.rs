//! Integers and strings (RFC 7541, section 5).

use super::{MALFORMED_BLOCK, huffman};
use crate::Malformed;

#[inline]
pub fn encode_integer(flags: u8, prefix_bits: u8, value: usize, output: &mut Vec<u8>) {
    let prefix_maximum = (1 << prefix_bits) - 1;
    output.push(flags | value.min(prefix_maximum) as u8);
    if let Some(mut remainder) = value.checked_sub(prefix_maximum) {
        while remainder >= 0x80 {
            output.push(remainder as u8 | 0x80);
            remainder >>= 7;
        }
        output.push(remainder as u8);
    }
}

pub fn encode_string(text: &[u8], output: &mut Vec<u8>) {
    let encoded_length = huffman::get_encoded_length(text);
    if encoded_length < text.len() {
        encode_integer(0x80, 7, encoded_length, output);
        huffman::encode_string(text, output);
    } else {
        encode_plain_string(text, output);
    }
}

pub fn encode_plain_string(text: &[u8], output: &mut Vec<u8>) {
    encode_integer(0x00, 7, text.len(), output);
    output.extend_from_slice(text);
}

#[inline]
pub fn decode_integer(block: &mut &[u8], prefix_bits: u8) -> Result<usize, Malformed> {
    let prefix_maximum = (1 << prefix_bits) - 1;
    let mut value = usize::from(*block.split_off_first().ok_or(MALFORMED_BLOCK)?) & prefix_maximum;
    if value < prefix_maximum {
        return Ok(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *block.split_off_first().ok_or(MALFORMED_BLOCK)?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(MALFORMED_BLOCK)
}

pub fn decode_string<'a, 'b: 'a>(
    block: &mut &'b [u8],
    buffer: &'a mut Vec<u8>,
) -> Result<&'a [u8], Malformed> {
    let is_huffman_coded = block.first().is_some_and(|byte| byte & 0x80 != 0);
    let length = decode_integer(block, 7)?;
    let text = block.split_off(..length).ok_or(MALFORMED_BLOCK)?;
    if !is_huffman_coded {
        return Ok(text);
    }
    buffer.clear();
    huffman::decode_string(text, buffer)?;
    Ok(buffer)
}
