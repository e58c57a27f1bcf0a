//! The JSON text of a stream's attributes.

use std::str::FromStr;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

/// A stream's attributes, or a patch of them. It is JSON text, because a [`Value`] would round its numbers.
///
/// ```
/// # use tailwater_client::Attributes;
/// let attributes: Attributes = r#"{"id":12345678901234567890123}"#.parse()?;
/// assert!(attributes.as_str().contains("890123"));
/// assert_eq!(Attributes::from(serde_json::json!({"title": "Trip"})).as_str(), r#"{"title":"Trip"}"#);
/// # Ok::<(), serde_json::Error>(())
/// ```
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Attributes(Box<RawValue>);

impl Attributes {
    /// Returns the JSON text, for example for [`serde_json::from_str`].
    pub fn as_str(&self) -> &str {
        self.0.get()
    }
}

/// Compares the texts.
impl PartialEq for Attributes {
    fn eq(&self, other: &Self) -> bool {
        self.as_str() == other.as_str()
    }
}

impl Eq for Attributes {}

impl FromStr for Attributes {
    type Err = serde_json::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        serde_json::from_str(text)
    }
}

impl From<Value> for Attributes {
    fn from(value: Value) -> Self {
        Self(to_raw_value(&value).expect("a Value has only string keys"))
    }
}
