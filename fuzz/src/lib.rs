//! Turns fuzzer input into values, so that a target spends its time behind the checksums and the syntax.

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, SeqAccess, VariantAccess,
    Visitor,
};
use tailwater_streams::Command;
use tailwater_types::codec;

const BOUNDARY_NUMBERS: [u64; 8] =
    [63, 64, 1 << 20, 1 << 32, 1_800_000_000_000, 9_999_999_999_999_999, u64::MAX - 1, u64::MAX];
const TEXTS: [&str; 7] = ["s0", "s1", "s2", "text/plain", "application/json", "", "\0"];

/// The unread input. It continues with zeros.
pub struct Input<'a>(pub &'a [u8]);

impl Input<'_> {
    /// Returns the next byte.
    pub fn take_byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    /// Returns a number that is usually small, and sometimes at a limit.
    pub fn take_number(&mut self) -> u64 {
        match self.take_byte() {
            byte @ ..160 => u64::from(byte % 4),
            byte @ ..224 => u64::from(byte - 160),
            byte => BOUNDARY_NUMBERS[usize::from(byte) % BOUNDARY_NUMBERS.len()],
        }
    }

    /// Returns any value that postcard could decode as a `T`, or `None` if the type refuses it.
    pub fn take_value<T: DeserializeOwned>(&mut self) -> Option<T> {
        T::deserialize(self).ok()
    }

    /// Replaces up to seven bytes of `bytes`.
    pub fn modify_bytes(&mut self, bytes: &mut [u8]) {
        for _ in 0..self.take_byte() % 8 {
            let index = usize::from(u16::from_le_bytes([self.take_byte(), self.take_byte()]));
            if let Some(index) = index.checked_rem(bytes.len()) {
                bytes[index] = self.take_byte();
            }
        }
    }

    /// Opaque bytes are sometimes a log record, which is what a Raft entry holds.
    fn take_bytes(&mut self) -> Vec<u8> {
        match self.take_byte() {
            length @ ..192 => (0..length % 24).map(|_| self.take_byte()).collect(),
            _ => self
                .take_value::<(tailwater_types::QuorumTime, Command, i64)>()
                .map(|record| codec::encode(&record))
                .unwrap_or_default(),
        }
    }
}

macro_rules! forward_methods {
    ($input:ident, $visitor:ident; $($method:ident($($parameter:ident: $type:ty),*) => $body:expr,)*) => {
        $(fn $method<V: Visitor<'de>>(self, $($parameter: $type,)* $visitor: V) -> Result<V::Value, Error> {
            let $input = self;
            let _ = (&$input, &$visitor);
            $body
        })*
    };
}

impl<'de> Deserializer<'de> for &mut Input<'_> {
    type Error = Error;

    forward_methods! { input, visitor;
        deserialize_any() => Err(Error::custom("postcard does not support this type")),
        deserialize_bool() => visitor.visit_bool(input.take_byte() % 2 == 1),
        deserialize_u8() => visitor.visit_u8(input.take_number() as u8),
        deserialize_u16() => visitor.visit_u16(input.take_number() as u16),
        deserialize_u32() => visitor.visit_u32(input.take_number() as u32),
        deserialize_u64() => visitor.visit_u64(input.take_number()),
        deserialize_u128() => visitor.visit_u128(input.take_number().into()),
        deserialize_str() => input.deserialize_string(visitor),
        deserialize_string() => match TEXTS.get(usize::from(input.take_byte() % 32) / 4) {
            Some(text) => visitor.visit_str(text),
            None => visitor.visit_string("x".repeat(70_000)),
        },
        deserialize_bytes() => visitor.visit_byte_buf(input.take_bytes()),
        deserialize_byte_buf() => visitor.visit_byte_buf(input.take_bytes()),
        deserialize_option() => match input.take_byte() % 2 {
            0 => visitor.visit_none(),
            _ => visitor.visit_some(input),
        },
        deserialize_unit() => visitor.visit_unit(),
        deserialize_newtype_struct(_name: &'static str) => visitor.visit_newtype_struct(input),
        deserialize_seq() => visitor.visit_seq(Elements(usize::from(input.take_byte() % 4), input)),
        deserialize_tuple(length: usize) => visitor.visit_seq(Elements(length, input)),
        deserialize_tuple_struct(_name: &'static str, length: usize) => visitor.visit_seq(Elements(length, input)),
        deserialize_struct(_name: &'static str, fields: &'static [&'static str]) =>
            visitor.visit_seq(Elements(fields.len(), input)),
        deserialize_enum(_name: &'static str, variants: &'static [&'static str]) =>
            visitor.visit_enum(Variant(u32::from(input.take_byte()) % variants.len() as u32, input)),
    }

    serde::forward_to_deserialize_any! { i8 i16 i32 i64 f32 f64 char unit_struct map identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Elements<'a, 'b>(usize, &'a mut Input<'b>);

impl<'de> SeqAccess<'de> for Elements<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(remaining_count) = self.0.checked_sub(1) else { return Ok(None) };
        self.0 = remaining_count;
        seed.deserialize(&mut *self.1).map(Some)
    }
}

struct Variant<'a, 'b>(u32, &'a mut Input<'b>);

impl<'de> EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.0))?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.1)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements(length, self.1))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements(fields.len(), self.1))
    }
}
