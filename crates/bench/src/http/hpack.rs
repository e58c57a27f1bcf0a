//! HPACK (RFC 7541).
//!
//! The encoder follows the policy of common clients: Huffman coding where it is shorter, and a dynamic
//! table entry for every field except `:path` and `content-length`.

use std::collections::VecDeque;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{HeaderName, HeaderValue, ResponseHead, TransportError, huffman};

const DEFAULT_TABLE_BYTES: usize = 4096;
const ENTRY_OVERHEAD_BYTES: usize = 32;
const FIRST_DYNAMIC_INDEX: usize = STATIC_TABLE.len() + 1;
const MALFORMED_BLOCK: TransportError = TransportError::Protocol("malformed HPACK block");

#[rustfmt::skip]
static STATIC_TABLE: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"), (":path", "/index.html"),
    (":scheme", "http"), (":scheme", "https"), (":status", "200"), (":status", "204"), (":status", "206"),
    (":status", "304"), (":status", "400"), (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""), ("accept", ""),
    ("access-control-allow-origin", ""), ("age", ""), ("allow", ""), ("authorization", ""),
    ("cache-control", ""), ("content-disposition", ""), ("content-encoding", ""), ("content-language", ""),
    ("content-length", ""), ("content-location", ""), ("content-range", ""), ("content-type", ""),
    ("cookie", ""), ("date", ""), ("etag", ""), ("expect", ""), ("expires", ""), ("from", ""), ("host", ""),
    ("if-match", ""), ("if-modified-since", ""), ("if-none-match", ""), ("if-range", ""),
    ("if-unmodified-since", ""), ("last-modified", ""), ("link", ""), ("location", ""), ("max-forwards", ""),
    ("proxy-authenticate", ""), ("proxy-authorization", ""), ("range", ""), ("referer", ""), ("refresh", ""),
    ("retry-after", ""), ("server", ""), ("set-cookie", ""), ("strict-transport-security", ""),
    ("transfer-encoding", ""), ("user-agent", ""), ("vary", ""), ("via", ""), ("www-authenticate", ""),
];

/// Entries with their sizes, newest first.
struct DynamicTable<T> {
    entries: VecDeque<(T, usize)>,
    used_bytes: usize,
    capacity_bytes: usize,
}

impl<T> Default for DynamicTable<T> {
    fn default() -> Self {
        Self { entries: VecDeque::new(), used_bytes: 0, capacity_bytes: DEFAULT_TABLE_BYTES }
    }
}

impl<T> DynamicTable<T> {
    fn insert(&mut self, entry: T, field_bytes: usize) {
        self.entries.push_front((entry, field_bytes + ENTRY_OVERHEAD_BYTES));
        self.used_bytes += field_bytes + ENTRY_OVERHEAD_BYTES;
        self.set_capacity(self.capacity_bytes);
    }

    fn set_capacity(&mut self, capacity_bytes: usize) {
        self.capacity_bytes = capacity_bytes;
        while self.used_bytes > capacity_bytes
            && let Some((_, entry_bytes)) = self.entries.pop_back()
        {
            self.used_bytes -= entry_bytes;
        }
    }

    fn find_index(&self, predicate: impl Fn(&T) -> bool) -> Option<usize> {
        self.entries.iter().position(|(entry, _)| predicate(entry)).map(|index| index + FIRST_DYNAMIC_INDEX)
    }
}

/// The encoder identifies fields by 64-bit hashes, so that it stores no strings.
struct FieldHashes {
    name: u64,
    field: u64,
}

#[derive(Default)]
pub struct Encoder {
    table: DynamicTable<FieldHashes>,
    is_size_update_pending: bool,
}

impl Encoder {
    /// Applies the peer's `SETTINGS_HEADER_TABLE_SIZE`. The table never grows.
    pub fn limit_table_size(&mut self, limit_bytes: usize) {
        if limit_bytes < self.table.capacity_bytes {
            self.table.set_capacity(limit_bytes);
            self.is_size_update_pending = true;
        }
    }

    pub fn encode_field(&mut self, name: &str, value: &[u8], output: &mut Vec<u8>) {
        if std::mem::take(&mut self.is_size_update_pending) {
            encode_integer(0x20, 5, self.table.capacity_bytes, output);
        }
        let find_static_name =
            || STATIC_TABLE.iter().position(|entry| entry.0 == name).map(|index| index + 1);
        if matches!(name, ":path" | "content-length") {
            encode_integer(0x00, 4, find_static_name().expect("name is in the static table"), output);
            return encode_string(value, output);
        }
        if matches!(name, ":method" | ":scheme")
            && let Some(index) =
                STATIC_TABLE.iter().position(|entry| entry.0 == name && entry.1.as_bytes() == value)
        {
            return encode_integer(0x80, 7, index + 1, output);
        }
        let name_hash = xxh3_64_with_seed(name.as_bytes(), 0);
        let hashes = FieldHashes { name: name_hash, field: xxh3_64_with_seed(value, name_hash) };
        if let Some(index) = self.table.find_index(|entry| entry.field == hashes.field) {
            return encode_integer(0x80, 7, index, output);
        }
        let name_index = self.table.find_index(|entry| entry.name == hashes.name).or_else(find_static_name);
        encode_integer(0x40, 6, name_index.unwrap_or(0), output);
        if name_index.is_none() {
            encode_string(name.as_bytes(), output);
        }
        encode_string(value, output);
        self.table.insert(hashes, name.len() + value.len());
    }
}

fn encode_integer(flags: u8, prefix_bits: u8, value: usize, output: &mut Vec<u8>) {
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

fn encode_string(text: &[u8], output: &mut Vec<u8>) {
    let encoded_length = huffman::get_encoded_length(text);
    if encoded_length < text.len() {
        encode_integer(0x80, 7, encoded_length, output);
        huffman::encode(text, output);
    } else {
        encode_integer(0x00, 7, text.len(), output);
        output.extend_from_slice(text);
    }
}

struct Field {
    name: HeaderName,
    name_length: usize,
    value: HeaderValue,
}

#[derive(Default)]
pub struct Decoder {
    table: DynamicTable<Field>,
    text_buffer: Vec<u8>,
}

impl Decoder {
    pub fn decode_block(&mut self, mut block: &[u8]) -> Result<ResponseHead, TransportError> {
        let mut head = ResponseHead::default();
        while let Some(&first_byte) = block.first() {
            match first_byte {
                0x80.. => {
                    let (name, _, value) = self.get_field(decode_integer(&mut block, 7)?)?;
                    head.set_header(name, value);
                }
                0x20..0x40 => {
                    self.table.set_capacity(decode_integer(&mut block, 5)?.min(DEFAULT_TABLE_BYTES))
                }
                _ => self.decode_literal(&mut block, first_byte >= 0x40, &mut head)?,
            }
        }
        Ok(head)
    }

    fn decode_literal(
        &mut self,
        block: &mut &[u8],
        is_indexed: bool,
        head: &mut ResponseHead,
    ) -> Result<(), TransportError> {
        let (name, name_length) = match decode_integer(block, if is_indexed { 6 } else { 4 })? {
            0 => decode_string(block, &mut self.text_buffer)
                .map(|name| (HeaderName::parse(name), name.len()))?,
            index => self.get_field(index).map(|(name, name_length, _)| (name, name_length))?,
        };
        let value = decode_string(block, &mut self.text_buffer)?;
        head.set_header(name, value);
        if is_indexed {
            let field = Field { name, name_length, value: HeaderValue::from_slice(value) };
            self.table.insert(field, name_length + value.len());
        }
        Ok(())
    }

    fn get_field(&self, index: usize) -> Result<(HeaderName, usize, &[u8]), TransportError> {
        if let Some((name, value)) = STATIC_TABLE.get(index.wrapping_sub(1)) {
            return Ok((HeaderName::parse(name.as_bytes()), name.len(), value.as_bytes()));
        }
        let (field, _) =
            self.table.entries.get(index.wrapping_sub(FIRST_DYNAMIC_INDEX)).ok_or(MALFORMED_BLOCK)?;
        Ok((field.name, field.name_length, &field.value))
    }
}

fn decode_integer(block: &mut &[u8], prefix_bits: u8) -> Result<usize, TransportError> {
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

fn decode_string<'a, 'b: 'a>(
    block: &mut &'b [u8],
    buffer: &'a mut Vec<u8>,
) -> Result<&'a [u8], TransportError> {
    let is_huffman_coded = block.first().is_some_and(|byte| byte & 0x80 != 0);
    let length = decode_integer(block, 7)?;
    let text = block.split_off(..length).ok_or(MALFORMED_BLOCK)?;
    if !is_huffman_coded {
        return Ok(text);
    }
    buffer.clear();
    huffman::decode(text, buffer)?;
    Ok(buffer)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn round_trip_fields_through_evictions_and_size_update() {
        let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
        for index in 0..500 {
            if index == 300 {
                encoder.limit_table_size(200);
            }
            let (offset, mut block) = (format!("{:033}", index % 70), Vec::new());
            encoder.encode_field(":status", b"204", &mut block);
            encoder.encode_field("stream-next-offset", offset.as_bytes(), &mut block);
            encoder.encode_field("stream-closed", b"true", &mut block);
            let head = decoder.decode_block(&block).unwrap();
            assert_eq!((head.status, &head.next_offset[..], head.is_closed), (204, offset.as_bytes(), true));
        }
    }

    #[test]
    fn keep_table_bounded_on_random_input() {
        let (mut rng, mut decoder) = (SmallRng::seed_from_u64(1), Decoder::default());
        for _ in 0..20_000 {
            let block: Vec<u8> = (0..rng.random_range(0..24)).map(|_| rng.random()).collect();
            let _ = decoder.decode_block(&block);
            assert!(decoder.table.used_bytes <= DEFAULT_TABLE_BYTES);
        }
    }
}
