//! Users' JSON, which keeps its exact text.
//!
//! [`RawValue`] cannot hold it: that type refuses an object whose first key is one that `serde_json` reserves.

use serde::de::IgnoredAny;
use serde::{Serialize, Serializer};
use serde_json::value::RawValue;

/// One valid JSON value, without surrounding whitespace.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct JsonText<'a>(&'a str);

impl<'a> JsonText<'a> {
    /// Validates `text`. It applies no limit to nesting or to numbers.
    pub fn parse(text: &'a str) -> serde_json::Result<Self> {
        serde_json::from_str::<IgnoredAny>(text).map(|_| Self(text.trim_ascii()))
    }

    /// Like [`Self::parse`], for bytes that may not be UTF-8.
    pub fn parse_bytes(bytes: &'a [u8]) -> serde_json::Result<Self> {
        Self::parse(str::from_utf8(bytes).map_err(serde::de::Error::custom)?)
    }

    /// Returns the text, which is a part of what was parsed.
    pub fn as_str(self) -> &'a str {
        self.0
    }

    /// Returns the elements, if the value is an array.
    pub fn iter_elements(self) -> Option<impl Iterator<Item = Self>> {
        self.0.strip_prefix('[').map(Self::iter_values)
    }

    /// Returns the keys and values in their order. Fails if the value is no object, or a key has a lone surrogate.
    pub fn list_members(self) -> serde_json::Result<Vec<(String, Self)>> {
        let content =
            self.0.strip_prefix('{').ok_or_else(|| serde::de::Error::custom("expected an object"))?;
        let mut values = Self::iter_values(content);
        std::iter::from_fn(|| values.next().zip(values.next()))
            .map(|(key, value)| Ok((serde_json::from_str(key.0)?, value)))
            .collect()
    }

    /// Returns the value of `key`, if this is an object that has it.
    pub fn find_member(self, key: &str) -> Option<Self> {
        self.list_members().ok()?.into_iter().rfind(|member| member.0 == key).map(|member| member.1)
    }

    /// `rest` follows the opening bracket of a valid array or object.
    fn iter_values(mut rest: &'a str) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            rest = rest.trim_start_matches([' ', '\t', '\n', '\r', ',', ':']);
            if rest.len() == 1 {
                return None;
            }
            let mut values = serde_json::Deserializer::from_str(rest).into_iter::<IgnoredAny>();
            values.next()?.expect("the enclosing value is valid");
            let value;
            (value, rest) = rest.split_at(values.byte_offset());
            Some(Self(value))
        })
    }
}

impl Serialize for JsonText<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match (serde_json::from_str::<&RawValue>(self.0), self.iter_elements()) {
            (Ok(value), _) => value.serialize(serializer),
            (Err(_), Some(elements)) => serializer.collect_seq(elements),
            (Err(_), None) => serializer.collect_map(self.list_members().map_err(serde::ser::Error::custom)?),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_and_serialize_values_without_changing_their_text() {
        let elements =
            [r#"{"$serde_json::private::RawValue":[1.50]}"#, "-1e999", r#""],\"""#, "[ ]", "null", "0"];
        for separator in [",", " ,\n"] {
            let text = format!(" [{}]\r\n", elements.join(separator));
            let array = JsonText::parse(&text).unwrap();
            assert_eq!(Vec::from_iter(array.iter_elements().unwrap().map(JsonText::as_str)), elements);
            assert_eq!(serde_json::to_string(&array).unwrap(), format!("[{}]", elements.join(",")));
        }
        let object = JsonText::parse(r#"{ "a" : 1, "\u0062":{ }, "a":true }"#).unwrap();
        let values = ["a", "b", "c"].map(|key| object.find_member(key).map(JsonText::as_str));
        assert_eq!(values, [Some("true"), Some("{ }"), None]);
        assert_eq!(object.find_member("b").unwrap().list_members().unwrap(), []);
        assert!(["", "[1,]", "1 2", "\u{c}1"].iter().all(|text| JsonText::parse(text).is_err()));
    }
}
