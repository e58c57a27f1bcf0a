//! Immutable text that is usually short.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use arrayvec::ArrayString;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Enough for a UUID with a prefix.
const MAX_INLINE_BYTES: usize = 48;

/// A stream name or producer ID. A short one is stored inline, so an append that is decoded, cloned and passed
/// between threads needs no allocation, reference count or further cache miss for it. It is encoded like a `str`.
#[derive(Clone)]
pub struct ShortString(Storage);

#[derive(Clone)]
enum Storage {
    Inline(ArrayString<MAX_INLINE_BYTES>),
    Shared(Arc<str>),
}

impl From<&str> for ShortString {
    #[inline]
    fn from(text: &str) -> Self {
        Self(ArrayString::from(text).map_or_else(|_| Storage::Shared(text.into()), Storage::Inline))
    }
}

impl From<String> for ShortString {
    fn from(text: String) -> Self {
        text.as_str().into()
    }
}

impl Deref for ShortString {
    type Target = str;

    #[inline]
    fn deref(&self) -> &str {
        match &self.0 {
            Storage::Inline(text) => text,
            Storage::Shared(text) => text,
        }
    }
}

impl PartialEq for ShortString {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for ShortString {}

impl PartialOrd for ShortString {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for ShortString {
    fn cmp(&self, other: &Self) -> Ordering {
        (**self).cmp(other)
    }
}

impl Hash for ShortString {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (**self).hash(hasher);
    }
}

impl fmt::Debug for ShortString {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(formatter)
    }
}

impl Serialize for ShortString {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

impl<'de> Deserialize<'de> for ShortString {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(TextVisitor)
    }
}

struct TextVisitor;

impl de::Visitor<'_> for TextVisitor {
    type Value = ShortString;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string")
    }

    #[inline]
    fn visit_str<E>(self, text: &str) -> Result<ShortString, E> {
        Ok(text.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn encode_and_compare_like_str_on_both_sides_of_inline_limit() {
        let texts =
            [0, 1, MAX_INLINE_BYTES - 2, MAX_INLINE_BYTES - 1, 300].map(|count| "a".repeat(count) + "é");
        for text in &texts {
            let (string, encoded) = (ShortString::from(text.as_str()), codec::encode(text));
            assert_eq!(codec::encode(&string), encoded);
            assert_eq!(&*codec::decode::<ShortString>(&encoded).unwrap(), text);
            for other in &texts {
                assert_eq!(string.cmp(&other.as_str().into()), text.cmp(other));
            }
        }
        assert!(codec::decode::<ShortString>(&[1, 0xff]).is_err());
    }
}
