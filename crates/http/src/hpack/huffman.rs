//! HPACK's Huffman code (RFC 7541, section 5.2), table-driven in both directions.

use httlib_huffman::encoder::table::ENCODE_TABLE;

use crate::Malformed;

const LOOKUP_BITS: u8 = 10;

/// `(code length, symbol)` by the next `LOOKUP_BITS` bits of input. The length is 0 for longer codes.
static LOOKUP_TABLE: [(u8, u8); 1 << LOOKUP_BITS] = {
    let mut table = [(0, 0); 1 << LOOKUP_BITS];
    let mut symbol = 0;
    while symbol < 256 {
        let (length, code) = ENCODE_TABLE[symbol];
        let mut suffix = 0;
        while length <= LOOKUP_BITS && suffix < 1 << (LOOKUP_BITS - length) {
            table[(code as usize) << (LOOKUP_BITS - length) | suffix] = (length, symbol as u8);
            suffix += 1;
        }
        symbol += 1;
    }
    table
};

static CODES: [(u8, u32); 257] = ENCODE_TABLE;

/// `(code in the most significant bits, symbol)` in ascending order.
static SORTED_CODES: [(u32, u16); 257] = {
    let mut table = [(0, 0); 257];
    let mut symbol = 0;
    while symbol < table.len() {
        let code = CODES[symbol].1 << (32 - CODES[symbol].0);
        let mut index = symbol;
        while index > 0 && table[index - 1].0 > code {
            table[index] = table[index - 1];
            index -= 1;
        }
        table[index] = (code, symbol as u16);
        symbol += 1;
    }
    table
};

pub fn get_encoded_length(input: &[u8]) -> usize {
    input.iter().map(|&byte| usize::from(CODES[usize::from(byte)].0)).sum::<usize>().div_ceil(8)
}

pub fn encode_string(input: &[u8], output: &mut Vec<u8>) {
    let (mut bits, mut bit_count) = (0u64, 0);
    for &byte in input {
        let (length, code) = CODES[usize::from(byte)];
        bits = bits << length | u64::from(code);
        bit_count += length;
        if bit_count >= 32 {
            bit_count -= 32;
            output.extend_from_slice(&((bits >> bit_count) as u32).to_be_bytes());
        }
    }
    let padded_bits = bits << (32 - bit_count) | u64::from(u32::MAX >> bit_count);
    output.extend_from_slice(&(padded_bits as u32).to_be_bytes()[..usize::from(bit_count.div_ceil(8))]);
}

pub fn decode_string(input: &[u8], output: &mut Vec<u8>) -> Result<(), Malformed> {
    // The `bit_count` unread bits are the most significant bits of `bits`.
    let (mut bits, mut bit_count) = (0u64, 0u8);
    let mut bytes = input.iter();
    loop {
        while bit_count <= 32
            && let Some(&byte) = bytes.next()
        {
            bits |= u64::from(byte) << (56 - bit_count);
            bit_count += 8;
        }
        if bit_count < 8 && bits.leading_ones() == u32::from(bit_count) {
            return Ok(());
        }
        let (length, symbol) = find_symbol(bits)
            .filter(|(length, _)| *length <= bit_count)
            .ok_or(Malformed("invalid Huffman code"))?;
        output.push(symbol);
        bits <<= length;
        bit_count -= length;
    }
}

fn find_symbol(bits: u64) -> Option<(u8, u8)> {
    let entry = LOOKUP_TABLE[(bits >> (64 - LOOKUP_BITS)) as usize];
    if entry.0 != 0 {
        return Some(entry);
    }
    let index = SORTED_CODES.partition_point(|&(code, _)| code <= (bits >> 32) as u32) - 1;
    // The last code is EOS, which must not occur.
    let symbol = u8::try_from(SORTED_CODES[index].1).ok()?;
    Some((CODES[usize::from(symbol)].0, symbol))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn match_reference_encoder_and_round_trip() {
        let mut rng = SmallRng::seed_from_u64(1);
        for length in 0..300 {
            let input: Vec<u8> = (0..length % 50).map(|_| rng.random()).collect();
            let (mut encoded, mut expected, mut decoded) = (Vec::new(), Vec::new(), Vec::new());
            encode_string(&input, &mut encoded);
            httlib_huffman::encode(&input, &mut expected).unwrap();
            assert_eq!(encoded, expected);
            assert_eq!(encoded.len(), get_encoded_length(&input));
            decode_string(&encoded, &mut decoded).unwrap();
            assert_eq!(decoded, input);
        }
    }

    #[test]
    fn reject_invalid_padding() {
        assert!(decode_string(&[0xff], &mut Vec::new()).is_err());
        assert!(decode_string(&[0xff; 4], &mut Vec::new()).is_err());
        assert!(decode_string(&[0x00], &mut Vec::new()).is_err());
    }
}
