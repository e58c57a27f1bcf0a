//! A node's settings, and the body of `POST /v1/cluster/settings`. The first byte selects a key for the remaining text.

#![no_main]

use std::io::Write;

use serde_json::json;
use tailwater_server::{Settings, normalize_cluster_settings};
use tailwater_types::ClusterSetting;

/// With the cluster's settings, these have every type of value.
const NODE_KEYS: [&str; 9] = [
    "cluster.seeds",
    "http.advertise",
    "http.cors_origins",
    "http.listen",
    "node.memory_budget",
    "node.threads",
    "peer.advertise",
    "peer.compression",
    "streams.erasure_deadline",
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((key_byte, text)) = input.split_first() else { return };
    let keys = [&NODE_KEYS[..], &ClusterSetting::ALL.map(ClusterSetting::get_key)].concat();
    let (key, text) = (keys[usize::from(*key_byte) % keys.len()], String::from_utf8_lossy(text));

    let mut file = tempfile::NamedTempFile::new().unwrap();
    write!(file, "{key} = {text}").unwrap();
    _ = Settings::load(Some(file.path()), [], &[]);
    _ = Settings::load(None, [], &[format!("{key}={text}")]);

    for body in [text.to_string(), json!({ key: text }).to_string()] {
        if let Some(description) = normalize_cluster_settings(body.as_bytes()) {
            assert_eq!(
                normalize_cluster_settings(&description),
                Some(description),
                "a repetition changes a value"
            );
        }
    }
});
