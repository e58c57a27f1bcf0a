//! Decodes field blocks.

use bytestring::ByteString;
use smallvec::SmallVec;

use super::MALFORMED_BLOCK;
use super::primitives::{decode_integer, decode_string};
use super::table::{DEFAULT_TABLE_BYTES, DynamicTable, STATIC_TABLE};
use crate::fields::{is_token_byte, is_valid_value};
use crate::{FieldList, Malformed};

/// A field name, which is validated once. An invalid one keeps only its length.
#[derive(Clone)]
struct Name {
    text: ByteString,
    is_valid: bool,
}

impl Name {
    fn parse(bytes: &[u8]) -> Self {
        let token = bytes.strip_prefix(b":").unwrap_or(bytes);
        let is_valid =
            !token.is_empty() && token.iter().all(|&byte| is_token_byte(byte) && !byte.is_ascii_uppercase());
        let text = str::from_utf8(bytes).map_or_else(|_| "?".repeat(bytes.len()).into(), ByteString::from);
        Self { text, is_valid }
    }
}

struct Entry {
    name: Name,
    value: SmallVec<[u8; 32]>,
    is_valid: bool,
}

/// The receiving side of one connection's compression state.
#[derive(Default)]
pub struct Decoder {
    table: DynamicTable<Entry>,
}

impl Decoder {
    /// Replaces the content of `fields` with that of `block`. An error is fatal for the connection.
    pub fn decode_block(&mut self, mut block: &[u8], fields: &mut FieldList) -> Result<(), Malformed> {
        fields.clear();
        while let Some(0x20..0x40) = block.first() {
            match decode_integer(&mut block, 5)? {
                capacity_bytes @ ..=DEFAULT_TABLE_BYTES => self.table.set_capacity(capacity_bytes),
                _ => return Err(MALFORMED_BLOCK),
            }
        }
        let mut buffer = std::mem::take(&mut fields.text_buffer);
        while let Some(&first_byte) = block.first() {
            match first_byte {
                0x80.. => self.decode_indexed(decode_integer(&mut block, 7)?, fields)?,
                0x20..0x40 => return Err(MALFORMED_BLOCK),
                _ => self.decode_literal(&mut block, first_byte >= 0x40, &mut buffer, fields)?,
            }
        }
        fields.text_buffer = buffer;
        Ok(())
    }

    fn decode_indexed(&self, index: usize, fields: &mut FieldList) -> Result<(), Malformed> {
        if let Some((name, value)) = STATIC_TABLE.get(index.wrapping_sub(1)) {
            fields.add_decoded_field(name, value.as_bytes(), true);
        } else {
            let entry = self.table.get_entry(index).ok_or(MALFORMED_BLOCK)?;
            fields.add_decoded_field(&entry.name.text, &entry.value, entry.is_valid);
        }
        Ok(())
    }

    fn decode_literal(
        &mut self,
        block: &mut &[u8],
        is_inserted: bool,
        buffer: &mut Vec<u8>,
        fields: &mut FieldList,
    ) -> Result<(), Malformed> {
        let name = match decode_integer(block, if is_inserted { 6 } else { 4 })? {
            0 => Name::parse(decode_string(block, buffer)?),
            index => match STATIC_TABLE.get(index - 1) {
                Some((name, _)) => Name { text: ByteString::from_static(name), is_valid: true },
                None => self.table.get_entry(index).ok_or(MALFORMED_BLOCK)?.name.clone(),
            },
        };
        let value = decode_string(block, buffer)?;
        let is_valid = name.is_valid && is_valid_value(value);
        fields.add_decoded_field(&name.text, value, is_valid);
        if is_inserted {
            let field_bytes = name.text.len() + value.len();
            self.table
                .insert_entry(Entry { name, value: SmallVec::from_slice(value), is_valid }, field_bytes);
        }
        Ok(())
    }
}
