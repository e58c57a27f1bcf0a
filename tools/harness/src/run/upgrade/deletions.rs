//! Deletions of archived streams that the previous release has written, which a feed must report
//! both among mixed releases and after the finalization.

use anyhow::{Context, ensure};
use serde_json::Value;
use tailwater_testkit::{HttpResponse, send_request};

use super::samples::{SampleStreams, repeat_request};
use crate::run::cluster::Cluster;

const FEED_PATH: &str = "/v1/feeds/samples";
const FEED_CONFIG: &[u8] = br#"{"prefix": "samples/", "destination": "sample-events"}"#;
const PARTITION_PATH: &str = "/v1/stream/sample-events/0";
const DELETION_COUNT: usize = 8;

/// Creates a feed, checks its events for the deletion of the oldest samples, and deletes it.
pub fn check_sample_deletions(cluster: &mut Cluster, samples: &mut SampleStreams) -> anyhow::Result<()> {
    let response = repeat_request(cluster, 0, ("PUT", FEED_PATH), FEED_CONFIG)?;
    ensure!(matches!(response.status, 200 | 201), "PUT {FEED_PATH} gives {response:?}");
    let mut event_count = 0;
    while event_count < DELETION_COUNT {
        event_count += usize::from(check_deletion_event(cluster, samples)?);
    }
    let response = repeat_request(cluster, 0, ("DELETE", FEED_PATH), &[])?;
    ensure!(matches!(response.status, 204 | 404), "DELETE {FEED_PATH} gives {response:?}");
    Ok(())
}

/// Deletes one stream. Returns false if the feed's retention, which is only seconds, has trimmed the event.
fn check_deletion_event(cluster: &mut Cluster, samples: &mut SampleStreams) -> anyhow::Result<bool> {
    let response = repeat_request(cluster, 0, ("HEAD", PARTITION_PATH), &[])?;
    let offset =
        response.get_header("stream-next-offset").with_context(|| format!("HEAD gives {response:?}"))?;
    let (name, length) = samples.delete_stream(cluster)?;
    let (url, mut response) = (format!("{}{PARTITION_PATH}?offset={offset}", cluster.get_url(1)), None);
    cluster.wait_until(&format!("the feed has an event of {name}"), |_| {
        let is_final = |response: &HttpResponse| response.status < 500 && response.body != b"[]";
        response = send_request("GET", &url, &[], &[]).ok().filter(is_final);
        response.is_some()
    })?;
    let response = response.expect("the condition holds");
    if response.status == 410 {
        return Ok(false);
    }
    let events: Value = serde_json::from_slice(&response.body)?;
    let is_expected = |event: &Value| {
        let has_length =
            event["next_offset"].as_str().is_some_and(|text| text.ends_with(&format!("_{length:016}")));
        event["event"] == "deleted" && event["stream"] == name && has_length
    };
    ensure!(
        matches!(events.as_array().map(Vec::as_slice), Some([event]) if is_expected(event)),
        "after the deletion of {name} with {length} bytes, the feed has {events}"
    );
    Ok(true)
}
