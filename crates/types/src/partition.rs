//! The assignment of stream names to groups. See `journal/partition-keys.md`.

use std::fmt;
use std::str::FromStr;

use arrayvec::ArrayString;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{GroupId, StreamName};

/// Longest [`PartitionDelimiter`], in UTF-8 bytes.
const MAX_DELIMITER_BYTES: usize = 16;

/// Ends the *partition key* of a name that contains it. It is never empty, and is encoded like a `str`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PartitionDelimiter(ArrayString<MAX_DELIMITER_BYTES>);

/// Why a string is not a [`PartitionDelimiter`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("partition delimiter is {0:?}; expected 1 to {MAX_DELIMITER_BYTES} bytes without control characters")]
pub struct DelimiterError(String);

impl PartitionDelimiter {
    /// The delimiter of a new cluster whose operator has chosen none.
    pub const DEFAULT_TEXT: &str = "/~/";

    /// Like [`Self::from_str`], but an empty `text` means that there is no delimiter.
    pub fn parse_optional(text: &str) -> Result<Option<Self>, DelimiterError> {
        (!text.is_empty()).then(|| text.parse()).transpose()
    }

    /// Returns `text` through the first occurrence of the delimiter. Every extension of `text` has the same key.
    #[inline]
    pub fn find_key<'a>(&self, text: &'a str) -> Option<&'a str> {
        let (bytes, delimiter) = (text.as_bytes(), self.0.as_bytes());
        let start =
            memchr::memchr_iter(delimiter[0], bytes).find(|&start| bytes[start..].starts_with(delimiter))?;
        Some(&text[..start + delimiter.len()])
    }
}

impl FromStr for PartitionDelimiter {
    type Err = DelimiterError;

    fn from_str(text: &str) -> Result<Self, DelimiterError> {
        let delimiter = ArrayString::from(text).ok().filter(|_| StreamName::parse(text).is_ok());
        delimiter.map(Self).ok_or_else(|| DelimiterError(text.into()))
    }
}

impl fmt::Display for PartitionDelimiter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl Serialize for PartitionDelimiter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for PartitionDelimiter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

/// Returns the hash whose remainder is the group of `name`: that of its partition key, or else of the whole name.
#[inline]
pub fn hash_stream_name(name: &str, delimiter: Option<PartitionDelimiter>) -> u64 {
    let key = delimiter.and_then(|delimiter| delimiter.find_key(name));
    xxhash_rust::xxh3::xxh3_64(key.unwrap_or(name).as_bytes())
}

/// How a cluster assigns names to groups. It is fixed at the cluster's creation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Partitioning {
    /// Number of groups that own streams.
    pub group_count: u32,
    /// Absent if every name is hashed whole.
    pub delimiter: Option<PartitionDelimiter>,
}

impl Partitioning {
    /// Returns the partition key with which `prefix` starts, if any.
    pub fn find_key(self, prefix: &str) -> Option<&str> {
        self.delimiter?.find_key(prefix)
    }

    /// Returns the one group that owns all names that start with `prefix`, if `prefix` has a partition key.
    pub fn find_prefix_group(self, prefix: &str) -> Option<GroupId> {
        self.find_key(prefix).map(|key| self.get_group(key))
    }

    #[inline]
    pub(crate) fn get_group(self, name: &str) -> GroupId {
        GroupId((hash_stream_name(name, self.delimiter) % u64::from(self.group_count)) as u32)
    }
}

/// A group count without a delimiter, as in every cluster of release 0.2 and earlier.
impl From<u32> for Partitioning {
    fn from(group_count: u32) -> Self {
        Self { group_count, delimiter: None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_partitioning(delimiter: &str) -> Partitioning {
        Partitioning { group_count: 3072, delimiter: PartitionDelimiter::parse_optional(delimiter).unwrap() }
    }

    #[test]
    fn end_key_at_first_delimiter() {
        for (delimiter, text, expected) in [
            ("/~/", "user/7/~/chat/~/42", Some("user/7/~/")),
            ("/~/", "user//~/~/", Some("user//~/")),
            ("/~/", "/~/a", Some("/~/")),
            ("/~/", "user/7/~", None),
            ("é", "èéé", Some("èé")),
            ("", "user/7/~/chat", None),
        ] {
            assert_eq!(build_partitioning(delimiter).find_key(text), expected, "{text}");
        }
    }

    #[test]
    fn hash_only_the_key_and_keep_the_groups_of_other_names() {
        let (partitioning, without_delimiter) = (build_partitioning("/~/"), Partitioning::from(3072));
        let key_group = without_delimiter.get_group("user/7/~/");
        assert_eq!(partitioning.get_group("user/7/~/chat/42"), key_group);
        assert_eq!(partitioning.find_prefix_group("user/7/~/ch"), Some(key_group));
        assert_ne!(without_delimiter.get_group("user/7/~/chat/42"), key_group);
        assert_eq!(partitioning.get_group("user/7/chat"), without_delimiter.get_group("user/7/chat"));
        assert_eq!(partitioning.find_prefix_group("user/7/"), None);
    }

    #[test]
    fn reject_invalid_delimiters() {
        for text in ["", "a\n", "12345678901234567"] {
            assert_eq!(text.parse::<PartitionDelimiter>(), Err(DelimiterError(text.into())));
            assert!(crate::codec::decode::<PartitionDelimiter>(&crate::codec::encode(&text)).is_err());
        }
    }
}
