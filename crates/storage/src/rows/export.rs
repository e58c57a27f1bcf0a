//! The form in which sorted rows pass from one store to another.
//!
//! A row is encoded as in a data block of a table, relative to the previous row of its [`RowExport`]. Keys lack the
//! prefix that they have in the source, so the receiver can store them under its own.

use std::ops::ControlFlow;

use bytes::Bytes;

use super::MAX_ROW_KEY_BYTES;
use super::lsm::{EncodedRow, encode_row, get_shared_length};

/// Selects the rows of one [`RowExport`].
#[derive(Debug, Clone, Copy)]
pub struct ExportQuery<'a> {
    /// The lowest key.
    pub start_key: &'a [u8],
    /// The exclusive end of the keys.
    pub end_key: &'a [u8],
    /// The length of the prefix that all keys of the range have.
    pub prefix_length: usize,
    /// The export ends once its keys and values have this size. It has at least one row.
    pub max_bytes: usize,
}

/// The first rows of a range.
#[derive(Debug, Default)]
pub struct RowExport {
    /// The input of a [`RowDecoder`].
    pub rows: Vec<u8>,
    /// The key of the first row that `rows` lacks, if there is one.
    pub next_key: Option<Bytes>,
    previous_key: Vec<u8>,
    decoded_bytes: usize,
}

impl RowExport {
    /// Adds the next row of `query`, or breaks if the export is full.
    #[inline]
    pub(super) fn add_row(&mut self, query: &ExportQuery, key: &[u8], value: &[u8]) -> ControlFlow<()> {
        if self.decoded_bytes >= query.max_bytes.max(1) {
            self.next_key = Some(Bytes::copy_from_slice(key));
            return ControlFlow::Break(());
        }
        self.decoded_bytes += key.len() + value.len();
        let key = &key[query.prefix_length..];
        encode_row(get_shared_length(&self.previous_key, key), key, Some(value), &mut self.rows);
        key.clone_into(&mut self.previous_key);
        ControlFlow::Continue(())
    }
}

/// Why bytes are not the rows of a [`RowExport`].
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidRow(pub &'static str);

/// Decodes and verifies the rows of consecutive exports of one range.
#[derive(Debug, Clone)]
pub struct RowDecoder {
    /// The prefix, and the rest of the last key.
    key: Vec<u8>,
    prefix_length: usize,
    has_key: bool,
}

impl RowDecoder {
    /// Creates a decoder that starts each key with `prefix`, which must not be empty.
    pub fn new(prefix: &[u8]) -> Self {
        Self { key: prefix.to_vec(), prefix_length: prefix.len(), has_key: false }
    }

    /// Removes the first row from `rows`, and returns its key and value. The key is above all earlier ones.
    #[inline]
    pub fn decode_row<'a>(&mut self, rows: &mut &'a [u8]) -> Result<(&[u8], &'a [u8]), InvalidRow> {
        let row = EncodedRow::decode(rows, 0).map_err(|_| InvalidRow("a row is truncated"))?;
        let value = &rows[row.value.ok_or(InvalidRow("a row has no value"))?];
        let (suffix, kept_length) = (&rows[row.suffix], self.prefix_length + row.shared_length);
        let replaced_suffix = self.key.get(kept_length..).ok_or(InvalidRow("a key's prefix is unknown"))?;
        if std::mem::replace(&mut self.has_key, true) && suffix <= replaced_suffix {
            return Err(InvalidRow("row keys do not ascend"));
        }
        if kept_length + suffix.len() > MAX_ROW_KEY_BYTES {
            return Err(InvalidRow("a key is too long"));
        }
        self.key.truncate(kept_length);
        self.key.extend_from_slice(suffix);
        *rows = &rows[row.end..];
        Ok((&self.key, value))
    }
}
