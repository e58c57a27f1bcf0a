//! A data block: rows in ascending key order, and then one byte that says whether they are compressed.
//!
//! A row is three varints, the rest of its key and its value. The varints are the length of the longest prefix that
//! its key shares with the block's previous key, the length of the rest, and the value's length plus one, or zero for
//! a tombstone.

use std::cmp::Ordering;
use std::io;
use std::ops::Range;

use tailwater_types::codec;

use crate::CorruptionError;

const PLAIN_TAG: u8 = 0;
/// The rows' length as a `u32`, and an LZ4 block.
const LZ4_TAG: u8 = 1;

pub fn get_shared_length(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

pub fn encode_row(shared_length: usize, key: &[u8], value: Option<&[u8]>, rows: &mut Vec<u8>) {
    let suffix = &key[shared_length..];
    codec::encode_into(&(shared_length, suffix.len(), value.map_or(0, |value| value.len() + 1)), rows);
    rows.extend_from_slice(suffix);
    rows.extend_from_slice(value.unwrap_or_default());
}

/// Turns the rows in `output[start..]` into a block. Returns whether it has compressed them, which it does if that
/// saves more than `min_saved_bytes`.
pub fn finish_block(output: &mut Vec<u8>, start: usize, min_saved_bytes: Option<usize>) -> bool {
    let rows = &output[start..];
    let compressed_rows = min_saved_bytes.and_then(|min_saved_bytes| {
        Some(lz4_flex::compress_prepend_size(rows)).filter(|bytes| bytes.len() + min_saved_bytes < rows.len())
    });
    if let Some(bytes) = &compressed_rows {
        output.truncate(start);
        output.extend_from_slice(bytes);
    }
    output.push(if compressed_rows.is_some() { LZ4_TAG } else { PLAIN_TAG });
    compressed_rows.is_some()
}

/// Returns the rows of `block` if they are compressed. Otherwise they are all of `block` but its last byte.
pub fn decompress_rows(block: &[u8]) -> io::Result<Option<Vec<u8>>> {
    match block.split_last() {
        Some((&PLAIN_TAG, _)) => Ok(None),
        Some((&LZ4_TAG, bytes)) => lz4_flex::decompress_size_prepended(bytes).map(Some).map_err(build_error),
        _ => Err(build_error("its tag is unknown")),
    }
}

fn build_error(cause: impl std::fmt::Display) -> io::Error {
    CorruptionError::build_io_error(format!("row store: a data block is invalid: {cause}"))
}

/// The positions of one row's parts in the rows of its block.
pub struct EncodedRow {
    pub shared_length: usize,
    pub suffix: Range<usize>,
    /// Absent in a tombstone.
    pub value: Option<Range<usize>>,
    pub end: usize,
}

impl EncodedRow {
    #[inline]
    pub fn decode(rows: &[u8], offset: usize) -> io::Result<Self> {
        let mut input = &rows[offset..];
        let (shared_length, suffix_length, value_code): (u16, u16, u32) =
            codec::decode_next(&mut input).map_err(build_error)?;
        let suffix_start = rows.len() - input.len();
        let suffix = suffix_start..suffix_start + usize::from(suffix_length);
        let end = suffix.end + value_code.saturating_sub(1) as usize;
        if end > rows.len() {
            return Err(build_error("a row exceeds it"));
        }
        Ok(Self {
            shared_length: shared_length.into(),
            value: (value_code > 0).then_some(suffix.end..end),
            suffix,
            end,
        })
    }
}

/// Returns the row or tombstone of `key`, without reconstructing the keys before it.
pub fn find_row(rows: &[u8], key: &[u8]) -> io::Result<Option<EncodedRow>> {
    // The previous row's key is below `key`, and shares `matched_length` bytes with it.
    let (mut offset, mut matched_length) = (0, 0);
    while offset < rows.len() {
        let row = EncodedRow::decode(rows, offset)?;
        offset = row.end;
        if row.shared_length < matched_length {
            break;
        }
        if row.shared_length == matched_length {
            let (suffix, remainder) = (&rows[row.suffix.clone()], &key[matched_length..]);
            let length = get_shared_length(suffix, remainder);
            match suffix.get(length).cmp(&remainder.get(length)) {
                Ordering::Less => matched_length += length,
                Ordering::Equal => return Ok(Some(row)),
                Ordering::Greater => break,
            }
        }
    }
    Ok(None)
}
