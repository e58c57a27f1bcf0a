//! The path and the body of a feed's `PUT`.

#![no_main]

use tailwater_gateway::decode_feed;

const PATH: &str = "/v1/feeds/a";
/// The input goes between these parts.
const TEMPLATES: [(&str, &str); 6] = [
    ("", ""),
    (r#"{"destination":""#, r#""}"#),
    (r#"{"destination":"d","#, "}"),
    (r#"{"destination":"d","prefix":""#, r#""}"#),
    (r#"{"destination":"d","retention":""#, r#""}"#),
    (r#"{"destination":"d","partitions":"#, "}"),
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    decode_feed(&format!("/v1/feeds{}", String::from_utf8_lossy(input)), br#"{"destination":"d"}"#);
    for (start, end) in TEMPLATES {
        let Some((config, mut description)) =
            decode_feed(PATH, &[start.as_bytes(), input, end.as_bytes()].concat())
        else {
            continue;
        };
        assert!(config.is_partition_name(&config.build_partition_name(config.partition_count - 1)));
        description.as_object_mut().expect("a description is an object").remove("id");
        let repetition = decode_feed(PATH, description.to_string().as_bytes());
        assert_eq!(
            repetition.map(|(config, _)| config),
            Some(config),
            "{description} describes other settings"
        );
    }
});
