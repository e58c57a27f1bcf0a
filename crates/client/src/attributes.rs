//! The JSON text of a stream's attributes.

use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use serde_json::value::RawValue;
use tailwater_text::JsonText;

/// A stream's attributes, or a patch of them. It is JSON text, because a [`Value`] would round its numbers.
///
/// ```
/// # use tailwater_client::Attributes;
/// let attributes: Attributes = r#"{"id":12345678901234567890123}"#.parse()?;
/// assert!(attributes.as_str().contains("890123"));
/// assert_eq!(Attributes::from(serde_json::json!({"title": "Trip"})).as_str(), r#"{"title":"Trip"}"#);
/// # Ok::<(), serde_json::Error>(())
/// ```
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Attributes(pub(crate) Box<str>);

impl Attributes {
    /// Returns the JSON text, for example for [`serde_json::from_str`].
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl Serialize for Attributes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        JsonText::parse(&self.0).map_err(serde::ser::Error::custom)?.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Attributes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Box::<RawValue>::deserialize(deserializer).map(|value| Self(value.into()))
    }
}

impl FromStr for Attributes {
    type Err = serde_json::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        JsonText::parse(text).map(|value| Self(value.as_str().into()))
    }
}

impl From<Value> for Attributes {
    fn from(value: Value) -> Self {
        Self(value.to_string().into())
    }
}
