//! The features of the cluster versions that the baseline lacks: feeds and the row archive.

use anyhow::{Context, ensure};
use serde_json::Value;
use tailwater_testkit::{HttpResponse, send_request};

use super::samples::{SampleStreams, repeat_request};
use crate::record::Feed;
use crate::run::cluster::Cluster;
use crate::run::scenarios::ScenarioRun;

const FEED_PATH: &str = "/v1/feeds/samples";
const FEED_CONFIG: &[u8] = br#"{"prefix": "samples/", "destination": "sample-events"}"#;
const PARTITION_PATH: &str = "/v1/stream/sample-events/0";
const ROW_ARCHIVE_VERSION: u64 = 5;
const DELETION_COUNT: usize = 8;

/// `node` runs the current release, and the upgrade is not finalized.
pub fn check_features_are_refused(cluster: &mut Cluster, node: usize) -> anyhow::Result<()> {
    let response = repeat_request(cluster, node, ("PUT", FEED_PATH), FEED_CONFIG)?;
    let (status, text) = (response.status, response.get_text());
    ensure!(
        status == 409 && text.contains("upgrade_not_finalized") && text.contains("finalize-upgrade"),
        "before the finalization, PUT {FEED_PATH} on node {node} gives {status}: {text}"
    );
    let archived_count = cluster.get_metric(node, "tiering_archived_streams_total").unwrap_or(0);
    ensure!(archived_count == 0, "node {node} has archived {archived_count} streams before the finalization");
    Ok(())
}

/// Archives the streams that both releases have written, reads them, and reports their deletions in a feed.
pub fn use_features(run: &mut ScenarioRun, samples: &mut SampleStreams, version: u64) -> anyhow::Result<()> {
    let has_feed = run.runtime.block_on(Feed::start(run.recorder))?;
    ensure!(has_feed, "feeds are refused after the finalization");
    let cluster = &mut *run.injector.cluster;
    if version >= ROW_ARCHIVE_VERSION {
        cluster.wait_until("the idle streams are archived", |cluster| {
            cluster.sum_metric("tiering_archived_streams_total") >= Some(samples.count as u64)
        })?;
        samples.check_contents(cluster)?;
        cluster.wait_until("a read uses the archive", |cluster| {
            cluster.sum_metric("tiering_archive_gets_total") > Some(0)
        })?;
    }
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
