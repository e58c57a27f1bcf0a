//! Durations, JSON values, offset tokens, partition keys, origins, host names and object keys.

#![no_main]

use serde_json::Value;
use tailwater_access::{AllowedOrigins, is_local_host};
use tailwater_text::{JsonText, parse_duration};
use tailwater_tiering::parse_object_path;
use tailwater_types::{ClusterId, OffsetToken, PartitionDelimiter};

/// Returns the value that results from splitting `json` down to its scalars.
fn assemble_value(json: JsonText<'_>) -> Option<Value> {
    if let Some(elements) = json.iter_elements() {
        elements.map(assemble_value).collect()
    } else if let Ok(members) = json.list_members() {
        members.into_iter().map(|(key, value)| Some((key, assemble_value(value)?))).collect()
    } else {
        serde_json::from_str(json.as_str()).ok()
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let text = String::from_utf8_lossy(input);
    if let Ok(duration) = parse_duration(&text) {
        assert!(parse_duration(&format!("{text} 1s")).is_ok_and(|sum| sum >= duration) || text == "0");
    }
    for text in [text.to_string(), format!("[{text}]"), format!(r#"{{"a":{text}}}"#)] {
        if let Ok(json) = JsonText::parse(&text) {
            // `Value` refuses lone surrogates, deep nesting and huge numbers.
            let (value, expected) = (assemble_value(json), serde_json::from_str::<Value>(&text).ok());
            assert!(expected.is_none() || value == expected, "{value:?} differs from {expected:?}");
        }
    }
    if let Some(token) = OffsetToken::parse(&text) {
        assert_eq!(OffsetToken::parse(&token.to_string()), Some(token));
    }
    if let Some((delimiter, name)) = text.split_once('\n')
        && let Some(key) =
            delimiter.parse::<PartitionDelimiter>().ok().and_then(|parsed| parsed.find_key(name))
    {
        assert_eq!(name.find(delimiter), Some(key.len() - delimiter.len()));
    }
    if let Ok(id) = text.parse::<ClusterId>() {
        assert_eq!(id.to_string().parse(), Ok(id));
    }
    for origins in [text.parse::<AllowedOrigins>(), format!("http://{text}").parse()].iter().flatten() {
        // An origin becomes the value of a response header.
        assert!(origins.get_origins().iter().all(|origin| !origin.contains(|c: char| c.is_ascii_control())));
    }
    is_local_host(input);
    parse_object_path(&text.as_ref().into());
});
