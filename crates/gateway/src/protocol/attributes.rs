//! JSON merge patches (RFC 7396) of a stream's attributes. Numbers keep their digits, whatever their precision.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::Error;
use serde_json::value::RawValue;
use tailwater_text::JsonText;
use tailwater_types::ByteString;
use tailwater_types::limits::MAX_ATTRIBUTE_BYTES;

use super::problem::{ErrorCode, Problem};

/// Most levels of objects and arrays, the outermost included. Clients' parsers have such limits too.
const MAX_DEPTH: usize = 16;

/// A JSON value without its whitespace and optional escapes.
#[derive(Debug, Clone, Serialize)]
#[serde(untagged)]
pub enum Json {
    Null,
    Object(BTreeMap<String, Json>),
    Array(Vec<Json>),
    String(String),
    /// A number or a boolean.
    Literal(Box<RawValue>),
}

impl Json {
    pub fn parse(value: JsonText<'_>) -> serde_json::Result<Self> {
        Self::parse_nested(value, MAX_DEPTH)
    }

    fn parse_nested(value: JsonText<'_>, remaining_depth: usize) -> serde_json::Result<Self> {
        let text = value.as_str();
        let parse_child = |child| Self::parse_nested(child, remaining_depth - 1);
        match text.as_bytes()[0] {
            b'{' | b'[' if remaining_depth == 0 => {
                Err(Error::custom(format!("nesting exceeds {MAX_DEPTH} levels")))
            }
            b'{' => {
                let members = BTreeMap::from_iter(value.list_members()?);
                let members = members.into_iter().map(|(key, child)| Ok((key, parse_child(child)?)));
                members.collect::<Result<_, _>>().map(Self::Object)
            }
            b'[' => value
                .iter_elements()
                .into_iter()
                .flatten()
                .map(parse_child)
                .collect::<Result<_, _>>()
                .map(Self::Array),
            b'"' => serde_json::from_str(text).map(Self::String),
            b'n' => Ok(Self::Null),
            // A number beyond the range of a double would fail the whole listing in a client.
            _ => serde_json::from_str::<serde_json::Value>(text)
                .and_then(|_| serde_json::from_str(text))
                .map(Self::Literal),
        }
    }

    fn merge_patch(self, patch: &Self) -> Self {
        let Self::Object(changes) = patch else { return patch.clone() };
        let mut members = if let Self::Object(members) = self { members } else { BTreeMap::new() };
        for (key, change) in changes {
            match members.remove(key).unwrap_or(Self::Null).merge_patch(change) {
                Self::Null => {}
                value => _ = members.insert(key.clone(), value),
            }
        }
        Self::Object(members)
    }
}

/// Returns `attributes` with `patch` applied. The empty string stands for no attributes.
pub fn patch_attributes(attributes: &str, patch: &Json) -> Result<ByteString, Problem> {
    let parsed = match attributes {
        "" => Ok(Json::Null),
        _ => JsonText::parse(attributes).and_then(Json::parse),
    };
    let parsed =
        parsed.map_err(|_| Problem::new(ErrorCode::StorageCorrupt, "the stored attributes are not JSON"))?;
    let text = match parsed.merge_patch(patch) {
        Json::Object(members) if !members.is_empty() => {
            serde_json::to_string(&members).expect("the keys are strings")
        }
        _ => String::new(),
    };
    if text.len() > MAX_ATTRIBUTE_BYTES {
        let detail =
            format!("the attributes would have {} bytes; expected at most {MAX_ATTRIBUTE_BYTES}", text.len());
        return Err(Problem::new(ErrorCode::AttributesTooLarge, detail));
    }
    Ok(text.into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::Value;

    use super::*;

    fn parse_text(text: &str) -> serde_json::Result<Json> {
        JsonText::parse(text).and_then(Json::parse)
    }

    fn apply_text(attributes: &str, patch: &str) -> Result<ByteString, ErrorCode> {
        patch_attributes(attributes, &parse_text(patch).unwrap()).map_err(|problem| problem.get_code())
    }

    #[test]
    fn merge_objects_and_replace_other_values() {
        for (attributes, patch, expected) in [
            (
                "",
                r#" { "b" : [ 1, null, { "c" : null } ], "a" : "\u00e9" } "#,
                r#"{"a":"é","b":[1,null,{"c":null}]}"#,
            ),
            (r#"{"a":{"b":1,"c":2}}"#, r#"{"a":{"b":null,"d":true}}"#, r#"{"a":{"c":2,"d":true}}"#),
            (r#"{"a":[1]}"#, r#"{"a":{"b":{"c":null}}}"#, r#"{"a":{"b":{}}}"#),
            (
                r#"{"a":0.10000000000000000001}"#,
                r#"{"b":18446744073709551617}"#,
                r#"{"a":0.10000000000000000001,"b":18446744073709551617}"#,
            ),
            (r#"{"a":1}"#, "{}", r#"{"a":1}"#),
            (r#"{"a":1}"#, r#"{"a":null}"#, ""),
            (r#"{"a":1}"#, "null", ""),
        ] {
            assert_eq!(apply_text(attributes, patch), Ok(expected.into()), "{patch}");
        }
    }

    #[test]
    fn enforce_limits_of_size_depth_and_range() {
        let build_patch = |length| format!(r#"{{"a": "{}"}}"#, "x".repeat(length - 8));
        assert_eq!(apply_text("", &build_patch(MAX_ATTRIBUTE_BYTES)).unwrap().len(), MAX_ATTRIBUTE_BYTES);
        assert_eq!(apply_text("", &build_patch(MAX_ATTRIBUTE_BYTES + 1)), Err(ErrorCode::AttributesTooLarge));
        let build_arrays = |depth| "[".repeat(depth) + &"]".repeat(depth);
        assert!(parse_text(&build_arrays(MAX_DEPTH)).is_ok());
        for text in [&build_arrays(MAX_DEPTH + 1), "1e999", r#""\ud800""#] {
            assert!(parse_text(text).is_err(), "{text}");
        }
    }

    proptest! {
        #[test]
        fn give_valid_json_that_a_repeated_patch_keeps(text in r#"\{("[ab]": ?(null|1|\[\]|\{"[ab]":(null|"c")\}),){0,4}"a":[0-9]\}"#) {
            let attributes = apply_text(r#"{"b":{"a":1}}"#, &text).unwrap();
            prop_assert!(serde_json::from_str::<Value>(&attributes).unwrap().is_object());
            prop_assert_eq!(apply_text(&attributes, &text), Ok(attributes));
        }
    }
}
