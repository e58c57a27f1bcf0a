//! Decodes the messages of a peer that runs another release.
//!
//! An *extensible* value has a known length, so a later release can append fields to it. An earlier release ignores
//! them. A later release reads absent ones as zero, false, `None` or empty, which must mean "as before".
//! `#[serde(with = "extensible")]` gives a nested value a length prefix, and so makes it extensible too.

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{self, DecodeError};

/// Each absent number, flag, option or collection is read from one byte of padding.
const MAX_ABSENT_FIELD_COUNT: usize = 64;

/// Decodes the extensible value in `input`.
pub fn decode<T: DeserializeOwned>(input: &[u8]) -> Result<T, DecodeError> {
    match codec::decode_next(&mut &*input) {
        Err(error) if error.is_truncation() && !input.is_empty() => {
            codec::decode_next(&mut &[input, &[0; MAX_ABSENT_FIELD_COUNT]].concat()[..])
        }
        result => result,
    }
}

/// Decodes the enum at the start of `input`, and advances `input` past it. Returns `None` for a variant of a later
/// release, whose content must be one value with a length prefix.
#[inline]
pub fn decode_next_variant<T: DeserializeOwned>(input: &mut &[u8]) -> Result<Option<T>, DecodeError> {
    match codec::decode_next(input) {
        Ok(value) => Ok(Some(value)),
        Err(error) => skip_unknown_variant::<T>(input).map(|()| None).ok_or(error),
    }
}

#[cold]
fn skip_unknown_variant<T: DeserializeOwned>(input: &mut &[u8]) -> Option<()> {
    let (variant_index, _content) = codec::decode_next::<(u32, &[u8])>(input).ok()?;
    codec::decode::<T>(&codec::encode(&variant_index))
        .is_err_and(|error| !error.is_truncation())
        .then_some(())
}

/// Writes `value` with a length prefix.
pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&codec::encode(value))
}

/// Reads the output of [`serialize`].
pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    decode(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Bytes, Message};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(bound = "T: Serialize + DeserializeOwned")]
    struct Outer<T>(#[serde(with = "super")] T, u32);

    #[test]
    fn ignore_added_fields_and_default_absent_ones() {
        type Extended = (u32, Option<u64>, Vec<String>, bool);
        let extended: Extended = (7, Some(8), vec!["added".into()], true);
        assert_eq!(decode(&codec::encode(&Outer(extended, 9))), Ok(Outer(7_u32, 9)));
        let expected: Extended = (7, None, Vec::new(), false);
        assert_eq!(decode(&codec::encode(&Outer(7_u32, 9))), Ok(Outer(expected, 9)));
        assert!(decode::<Vec<u8>>(&codec::encode(&u32::MAX)).is_err());
    }

    #[test]
    fn skip_unknown_variant_and_refuse_malformed_known_one() {
        let ping = Message::Ping { worker: 1 };
        let encoded = codec::encode(&(200_u32, Bytes::from_static(b"content"), &ping));
        let mut input = &encoded[..];
        assert_eq!(decode_next_variant::<Message>(&mut input), Ok(None));
        assert_eq!(decode_next_variant(&mut input), Ok(Some(ping)));
        assert!(decode_next_variant::<Message>(&mut &[0, 0, 0, 99][..]).is_err());
    }
}
