//! Blocks: the unit of compression, of checksums and of requests.

use bytes::Bytes;
use tailwater_types::codec;
use tailwater_types::limits::MAX_NAME_BYTES;

use crate::{BlockEntry, TableError};

/// The largest value of a record.
pub const MAX_VALUE_BYTES: usize = 64 << 10;
/// The largest [`crate::TableLayout::block_bytes`].
pub(crate) const MAX_TARGET_BYTES: usize = 32 << 10;
/// A block ends with the record that reaches its target size. That record's two lengths take five bytes.
pub(crate) const MAX_DECODED_BYTES: usize = MAX_TARGET_BYTES + MAX_NAME_BYTES + MAX_VALUE_BYTES + 5;
const COMPRESSION_LEVEL: i32 = 3;

/// One archived stream.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Record {
    /// The stream's name.
    pub name: Bytes,
    /// Its rows.
    pub value: Bytes,
}

/// The verified records of one block, in strictly ascending order of name. It has at least one.
#[derive(Debug, Clone)]
pub struct Block {
    records: Vec<Record>,
    decoded_byte_count: usize,
}

pub(crate) fn encode_record(name: &[u8], value: &[u8], output: &mut Vec<u8>) {
    for field in [name, value] {
        codec::encode_into(&field.len(), output);
        output.extend_from_slice(field);
    }
}

pub(crate) fn compress_records(encoded_records: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(encoded_records, COMPRESSION_LEVEL).expect("compression into memory cannot fail")
}

impl Block {
    /// Verifies and decodes `encoded`, the bytes of [`BlockEntry::get_byte_range`].
    pub fn decode(entry: &BlockEntry, encoded: &[u8]) -> Result<Self, TableError> {
        entry.verify_checksum(encoded)?;
        let decoded_byte_count = entry.decoded_byte_count as usize;
        let decoded = zstd::bulk::decompress(encoded, decoded_byte_count).ok();
        let decoded = Bytes::from(decoded.filter(|bytes| bytes.len() == decoded_byte_count).ok_or(
            TableError::Malformed("block does not decompress to the decoded_byte_count of its index entry"),
        )?);
        let (mut input, mut records) = (&decoded[..], Vec::<Record>::new());
        while !input.is_empty() {
            let (name, value): (&[u8], &[u8]) = codec::decode_next(&mut input)?;
            if !(1..=MAX_NAME_BYTES).contains(&name.len()) || value.len() > MAX_VALUE_BYTES {
                return Err(TableError::Malformed("name or value of a record has an invalid length"));
            }
            if records.last().is_some_and(|previous| previous.name >= name) {
                return Err(TableError::Malformed("records are not sorted by name"));
            }
            records.push(Record { name: decoded.slice_ref(name), value: decoded.slice_ref(value) });
        }
        if records.last().is_none_or(|record| record.name != entry.last_name) {
            return Err(TableError::Malformed("block does not end with the last_name of its index entry"));
        }
        Ok(Self { records, decoded_byte_count })
    }

    /// Returns the value of the record for `name`.
    pub fn find_value(&self, name: &[u8]) -> Option<&Bytes> {
        let index = self.records.binary_search_by(|record| record.name[..].cmp(name)).ok()?;
        Some(&self.records[index].value)
    }

    /// Returns all records.
    pub fn get_records(&self) -> &[Record] {
        &self.records
    }

    /// Returns the memory that this value occupies, for cache accounting.
    pub fn get_memory_bytes(&self) -> usize {
        self.decoded_byte_count + self.records.capacity() * size_of::<Record>()
    }
}
