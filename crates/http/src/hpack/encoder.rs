//! Encodes field blocks.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::primitives::{encode_integer, encode_plain_string, encode_string};
use super::table::{DynamicTable, find_static_index};

/// A dynamic table that never grows, and the size update that the peer has not seen yet.
struct EncoderTable<T> {
    entries: DynamicTable<T>,
    is_size_update_pending: bool,
}

impl<T> Default for EncoderTable<T> {
    fn default() -> Self {
        Self { entries: DynamicTable::default(), is_size_update_pending: false }
    }
}

impl<T> EncoderTable<T> {
    fn limit_size(&mut self, limit_bytes: usize) {
        if limit_bytes < self.entries.get_capacity() {
            self.entries.set_capacity(limit_bytes);
            self.is_size_update_pending = true;
        }
    }

    fn encode_size_update(&mut self, output: &mut Vec<u8>) {
        if std::mem::take(&mut self.is_size_update_pending) {
            encode_integer(0x20, 5, self.entries.get_capacity(), output);
        }
    }
}

/// Identifies a field of the load generator, so that its table stores no strings.
struct FieldHashes {
    name: u64,
    field: u64,
}

/// The load generator's encoder. It follows the policy of common clients: Huffman coding where that is
/// shorter, and a table entry for every field except `:path` and `content-length`.
#[derive(Default)]
pub struct RequestEncoder(EncoderTable<FieldHashes>);

impl RequestEncoder {
    /// Applies the peer's `SETTINGS_HEADER_TABLE_SIZE`.
    pub fn limit_table_size(&mut self, limit_bytes: usize) {
        self.0.limit_size(limit_bytes);
    }

    /// Appends one field. `name` is in lower case.
    pub fn encode_field(&mut self, name: &str, value: &[u8], output: &mut Vec<u8>) {
        self.0.encode_size_update(output);
        let find_static_name = || find_static_index(|entry| entry.0 == name);
        if matches!(name, ":path" | "content-length") {
            encode_integer(0x00, 4, find_static_name().expect("name is in the static table"), output);
            return encode_string(value, output);
        }
        if matches!(name, ":method" | ":scheme")
            && let Some(index) = find_static_index(|entry| entry.0 == name && entry.1.as_bytes() == value)
        {
            return encode_integer(0x80, 7, index, output);
        }
        let table = &mut self.0.entries;
        let name_hash = xxh3_64_with_seed(name.as_bytes(), 0);
        let hashes = FieldHashes { name: name_hash, field: xxh3_64_with_seed(value, name_hash) };
        if let Some(index) = table.find_index(|entry| entry.field == hashes.field) {
            return encode_integer(0x80, 7, index, output);
        }
        let name_index = table.find_index(|entry| entry.name == hashes.name).or_else(find_static_name);
        encode_integer(0x40, 6, name_index.unwrap_or(0), output);
        if name_index.is_none() {
            encode_string(name.as_bytes(), output);
        }
        encode_string(value, output);
        table.insert_entry(hashes, name.len() + value.len());
    }
}

/// The server's encoder. Its table holds each constant field, and each name of a variable field, once.
///
/// Constants are compared by address, and values are not Huffman coded, so a field costs a short scan
/// and a copy.
#[derive(Default)]
pub struct ResponseEncoder(EncoderTable<(&'static str, Option<&'static str>)>);

impl ResponseEncoder {
    pub fn limit_table_size(&mut self, limit_bytes: usize) {
        self.0.limit_size(limit_bytes);
    }

    /// Starts a block.
    pub fn encode_status(&mut self, status: u16, output: &mut Vec<u8>) {
        const STATUS_200_INDEX: usize = 8;
        self.0.encode_size_update(output);
        match status {
            200 => encode_integer(0x80, 7, STATUS_200_INDEX, output),
            204 => encode_integer(0x80, 7, STATUS_200_INDEX + 1, output),
            _ => {
                encode_integer(0x00, 4, STATUS_200_INDEX, output);
                encode_plain_string(itoa::Buffer::new().format(status).as_bytes(), output);
            }
        }
    }

    pub fn encode_static_field(&mut self, name: &'static str, value: &'static str, output: &mut Vec<u8>) {
        let is_match = |entry: &(&str, Option<&str>)| {
            std::ptr::eq(entry.0, name) && entry.1.is_some_and(|entry_value| std::ptr::eq(entry_value, value))
        };
        match self.0.entries.find_index(is_match) {
            Some(index) => encode_integer(0x80, 7, index, output),
            None => self.encode_new_field((name, Some(value)), value.as_bytes(), output),
        }
    }

    pub fn encode_variable_field(&mut self, name: &'static str, value: &[u8], output: &mut Vec<u8>) {
        match self.0.entries.find_index(|entry| std::ptr::eq(entry.0, name)) {
            Some(index) => {
                encode_integer(0x00, 4, index, output);
                encode_plain_string(value, output);
            }
            None => self.encode_new_field((name, None), value, output),
        }
    }

    #[cold]
    fn encode_new_field(
        &mut self,
        entry: (&'static str, Option<&'static str>),
        value: &[u8],
        output: &mut Vec<u8>,
    ) {
        let field_bytes = entry.0.len() + value.len();
        let is_inserted = self.0.entries.has_capacity(field_bytes);
        output.push(if is_inserted { 0x40 } else { 0x00 });
        encode_string(entry.0.as_bytes(), output);
        encode_plain_string(value, output);
        if is_inserted {
            self.0.entries.insert_entry(entry, field_bytes);
        }
    }
}
