//! A feed of all the run's streams, and one consumer for each of its partitions.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::StreamExt;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::client::StreamClient;
use super::http::{format_cursor, get_header, get_stream_prefix, parse_head, parse_offset};
use super::{READ_BACK_CONCURRENCY, Recorder};
use crate::history::{Cursor, Entry, FeedEvent, FeedGap, GapCause, Offset, Request, Response, Stage};

const PARTITION_COUNT: usize = 3;
/// A consumer then tries the next node, so that a paused one does not keep it beyond the retention.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// A consumer ends only if a response is invalid.
pub type Consumers = JoinSet<anyhow::Result<()>>;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Message {
    event: String,
    stream: Option<String>,
    incarnation: Option<String>,
    next_offset: Option<String>,
    close_reason: Option<String>,
    #[serde(rename = "time")]
    _time: String,
}

pub struct Feed {
    recorder: Arc<Recorder>,
    /// The last event of each stream.
    last_stages: Mutex<HashMap<u64, (u64, Stage)>>,
    last_gap_us: Mutex<Option<u64>>,
}

impl Recorder {
    /// Makes one attempt. Returns the response's head and its body.
    async fn send_unrecorded(
        &self,
        node: usize,
        method: &str,
        path: &str,
        body: String,
    ) -> anyhow::Result<(Response, Bytes)> {
        let url = format!("{}{path}", self.endpoints[node % self.endpoints.len()]);
        let request = http::Request::builder().method(method).uri(url).body(body.into())?;
        let (parts, body) = self.clients[0].request(request).await?.into_parts();
        let body = body.collect().await?.to_bytes();
        let problem = if parts.status.is_success() { Value::Null } else { serde_json::from_slice(&body)? };
        Ok((parse_head(parts.status.as_u16(), |name| get_header(&parts.headers, name), &problem), body))
    }

    async fn change_feed(&self, method: &str, body: &str) -> anyhow::Result<(Response, Bytes)> {
        let path = format!("/v1/feeds/harness-{:x}", self.run_id);
        let retry_request = async {
            let mut node = 0;
            loop {
                match timeout(CHANGE_TIMEOUT, self.send_unrecorded(node, method, &path, body.into())).await {
                    Ok(Ok(result)) if !result.0.is_retryable() => return result,
                    _ => sleep(RETRY_DELAY).await,
                }
                node += 1;
            }
        };
        timeout(self.options.finish_timeout, retry_request)
            .await
            .with_context(|| format!("{method} {path} has no answer"))
    }
}

impl Feed {
    /// Creates the feed and consumes it until the recording ends. Returns false if the cluster's version has no feeds.
    pub async fn start(recorder: &Arc<Recorder>) -> anyhow::Result<bool> {
        let prefix = get_stream_prefix(recorder.run_id);
        let config =
            json!({"prefix": prefix, "destination": format!("{prefix}feed"), "partitions": PARTITION_COUNT});
        let (response, body) = recorder.change_feed("PUT", &config.to_string()).await?;
        if ["path_not_found", "upgrade_not_finalized"].contains(&response.code.as_str()) {
            recorder.history.write_note("the cluster's version has no feeds");
            return Ok(false);
        }
        let description: Value = serde_json::from_slice(&body)?;
        let retention = description["retention"]
            .as_str()
            .with_context(|| format!("cannot create the feed: {description}"))?;
        let retention = humantime::parse_duration(retention)?;
        recorder.history.write_entry(&Entry::FeedCreated { retention_us: retention.as_micros() as u64 });
        let feed = Arc::new(Self {
            recorder: recorder.clone(),
            last_stages: Mutex::default(),
            last_gap_us: Mutex::default(),
        });
        let consumers = (0..PARTITION_COUNT).map(|partition| feed.clone().run_consumer(partition)).collect();
        *recorder.feed.lock() = Some((feed, consumers));
        Ok(true)
    }

    /// Waits for the event of each stream's current state, after which no earlier one can follow. Then deletes the feed.
    pub async fn finish(
        &self,
        clients: &[Arc<StreamClient>],
        mut consumers: Consumers,
    ) -> anyhow::Result<()> {
        self.recorder.history.write_note("waiting for the feed's last events");
        let wait_for_events = futures::stream::iter(clients)
            .for_each_concurrent(READ_BACK_CONCURRENCY, |client| self.wait_for_last_event(client));
        tokio::select! {
            biased;
            Some(result) = consumers.join_next() => result??,
            // After a timeout, the checker reports the missing events.
            _ = timeout(self.recorder.options.finish_timeout, wait_for_events) => {}
        }
        consumers.shutdown().await;
        let (response, _) = self.recorder.change_feed("DELETE", "").await?;
        ensure!(matches!(response.status, 204 | 404), "cannot delete the feed: {response:?}");
        Ok(())
    }

    async fn wait_for_last_event(&self, client: &Arc<StreamClient>) {
        let response = client.send_with_retries(Request::Head).await;
        let Some(offset) = response.next_offset.or(client.get_greatest_offset()) else { return };
        let stage = match (response.is_success(), response.is_closed) {
            (true, false) => Stage::Created,
            (true, true) => Stage::Closed,
            (false, _) => Stage::Removed,
        };
        let has_event = || self.last_stages.lock().get(&client.stream) >= Some(&(offset.incarnation, stage));
        let may_be_lost = || self.last_gap_us.lock().is_some_and(|time_us| time_us >= client.start_us);
        while !has_event() && !may_be_lost() {
            sleep(RETRY_DELAY).await;
        }
    }

    async fn run_consumer(self: Arc<Self>, partition: usize) -> anyhow::Result<()> {
        let history = &self.recorder.history;
        let path = format!("/v1/stream/{}feed/{partition}", get_stream_prefix(self.recorder.run_id));
        // Every event after `end` was appended after `read_us`.
        let (mut cursor, mut end, mut read_us) = (Cursor::Start, None::<Offset>, 0);
        for node in partition.. {
            sleep(RETRY_DELAY).await;
            let (url, start_us) =
                (format!("{path}?offset={}&live=long-poll", format_cursor(cursor)), history.get_time_us());
            let poll = self.recorder.send_unrecorded(node, "GET", &url, String::new());
            let Ok(Ok((response, body))) = timeout(POLL_TIMEOUT, poll).await else { continue };
            let Some(next_offset) = response.next_offset.filter(|_| response.is_success()) else {
                ensure!(
                    response.is_retryable() || matches!(response.status, 404 | 410),
                    "{url} gives {response:?}"
                );
                cursor = if response.is_retryable() { cursor } else { Cursor::Start };
                continue;
            };
            let messages: Vec<Message> =
                if body.is_empty() { Vec::new() } else { serde_json::from_slice(&body)? };
            let is_replaced = end.is_some_and(|end| end.incarnation != next_offset.incarnation);
            let unread_position = end.filter(|_| !is_replaced).map_or(0, |end| end.position);
            if cursor == Cursor::Start
                && response.start_offset.is_some_and(|start| start.position > unread_position)
            {
                self.record_gap(partition, GapCause::Trimmed { read_us });
            } else if is_replaced {
                ensure!(
                    messages.first().is_some_and(|message| message.event == "gap"),
                    "{path} was replaced without a gap"
                );
            }
            if is_replaced {
                self.record_gap(partition, GapCause::Replaced);
            }
            for message in messages {
                self.record_message(partition, next_offset.incarnation, message)?;
            }
            (cursor, end) = (Cursor::Token(next_offset), Some(next_offset));
            // A closed partition's successor may already have events.
            read_us = if response.is_up_to_date && !response.is_closed { start_us } else { read_us };
        }
        Ok(())
    }

    fn record_gap(&self, partition: usize, cause: GapCause) {
        let time_us = self.recorder.history.get_time_us();
        self.recorder.history.write_entry(&Entry::FeedGap(FeedGap { partition, time_us, cause }));
        *self.last_gap_us.lock() = Some(time_us);
    }

    fn record_message(
        &self,
        partition: usize,
        partition_incarnation: u64,
        message: Message,
    ) -> anyhow::Result<()> {
        if message.event == "gap" {
            self.record_gap(partition, GapCause::Reported);
            return Ok(());
        }
        let prefix = get_stream_prefix(self.recorder.run_id);
        let parse_event = || {
            let offset = parse_offset(message.next_offset.as_ref()?).ok()?;
            (message.incarnation == Some(offset.incarnation.to_string())).then_some(FeedEvent {
                stream: message.stream.as_ref()?.strip_prefix(&prefix)?.parse().ok()?,
                partition,
                partition_incarnation,
                time_us: self.recorder.history.get_time_us(),
                kind: serde_json::from_value(json!(message.event)).ok()?,
                offset,
                close_reason: message.close_reason.clone().unwrap_or_default(),
            })
        };
        let event = parse_event().with_context(|| format!("invalid event {message:?}"))?;
        let (stream, key) = (event.stream, event.get_key());
        self.recorder.history.write_entry(&Entry::FeedEvent(event));
        self.last_stages
            .lock()
            .entry(stream)
            .and_modify(|last_key| *last_key = key.max(*last_key))
            .or_insert(key);
        Ok(())
    }
}
