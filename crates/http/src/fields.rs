//! The decoded fields of one head.

use crate::{MAX_HEAD_BYTES, Malformed};

/// What a field counts toward a size limit in addition to its name and value (RFC 7541, section 4.1).
pub(crate) const FIELD_OVERHEAD_BYTES: usize = 32;

/// Fields in their order of arrival, with names in lower case. One list can serve all connections.
#[derive(Debug, Default)]
pub struct FieldList {
    names: String,
    values: Vec<u8>,
    /// The end of each field in `names` and in `values`.
    ends: Vec<(u32, u32)>,
    /// The size of all decoded fields. Those beyond [`MAX_HEAD_BYTES`] are not stored.
    byte_count: usize,
    has_invalid_field: bool,
    /// Scratch space for Huffman decoding.
    pub(crate) text_buffer: Vec<u8>,
}

impl FieldList {
    /// Returns each field's name and value.
    pub fn iter_fields(&self) -> impl Iterator<Item = (&str, &[u8])> + Clone {
        let mut start = (0, 0);
        self.ends.iter().map(move |&(name_end, value_end)| {
            let end = (name_end as usize, value_end as usize);
            let (name_start, value_start) = std::mem::replace(&mut start, end);
            (&self.names[name_start..end.0], &self.values[value_start..end.1])
        })
    }

    pub(crate) fn clear(&mut self) {
        self.names.clear();
        self.values.clear();
        self.ends.clear();
        (self.byte_count, self.has_invalid_field) = (0, false);
    }

    /// Adds a field from an HPACK block, where a few bytes can stand for a large one.
    pub(crate) fn add_decoded_field(&mut self, name: &str, value: &[u8], is_valid: bool) {
        self.has_invalid_field |= !is_valid;
        self.byte_count += name.len() + value.len() + FIELD_OVERHEAD_BYTES;
        if !self.is_too_large() {
            self.add_field(name, value);
        }
    }

    pub(crate) fn add_field(&mut self, name: &str, value: &[u8]) {
        self.names.push_str(name);
        self.values.extend_from_slice(value);
        self.ends.push((self.names.len() as u32, self.values.len() as u32));
    }

    pub(crate) fn convert_names_to_lowercase(&mut self) {
        self.names.make_ascii_lowercase();
    }

    pub(crate) fn is_too_large(&self) -> bool {
        self.byte_count > MAX_HEAD_BYTES
    }

    pub(crate) fn check_characters(&self) -> Result<(), Malformed> {
        if self.has_invalid_field { Err(Malformed("a field has an invalid character")) } else { Ok(()) }
    }
}

pub(crate) fn is_token_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"-+._!#$%&'*^`|~".contains(&byte)
}

/// Returns whether `value` has no control character other than a tab.
pub fn is_valid_value(value: &[u8]) -> bool {
    // Without an early exit, the compiler vectorizes the loop.
    !value.iter().fold(false, |is_invalid, &byte| is_invalid | (byte.is_ascii_control() & (byte != b'\t')))
}
