//! Reads one SSE response.

use std::time::Duration;

use anyhow::{Context, bail};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde_json::Value;
use tokio::time::timeout;

use super::http::{get_header, parse_offset};
use crate::history::{HistoryWriter, Response, TailEvent};
use crate::payload::{decode_messages, summarize_body};

/// Three of the server's 15 s comment intervals.
const IDLE_TIMEOUT: Duration = Duration::from_secs(45);

#[derive(Default)]
struct EventReader {
    is_base64: bool,
    is_json: bool,
    unparsed_bytes: Vec<u8>,
    stream_bytes: Vec<u8>,
    /// The prefix of `stream_bytes` that a control event has followed. A client discards the rest.
    confirmed_length: usize,
    events: Vec<TailEvent>,
}

impl EventReader {
    fn add_input(&mut self, input: &[u8], time_us: u64) -> anyhow::Result<()> {
        self.unparsed_bytes.extend_from_slice(input);
        let Some(end) = memchr::memmem::rfind(&self.unparsed_bytes, b"\n\n") else { return Ok(()) };
        let text = String::from_utf8(self.unparsed_bytes.drain(..end + 2).collect())?;
        text.split("\n\n").try_for_each(|event| self.add_event(event, time_us))
    }

    fn add_event(&mut self, text: &str, time_us: u64) -> anyhow::Result<()> {
        let list_values = |field: &str| -> Vec<&str> {
            let values = text.split('\n').filter_map(|line| line.strip_prefix(field));
            values.map(|value| value.strip_prefix(' ').unwrap_or(value)).collect()
        };
        let lines = list_values("data:");
        match list_values("event:")[..] {
            [] if lines.is_empty() => {}
            ["data"] => {
                let data = if self.is_base64 {
                    BASE64_STANDARD.decode(lines.concat())?
                } else {
                    lines.join("\n").into()
                };
                self.stream_bytes.extend(if self.is_json { decode_messages(&data)? } else { data });
            }
            ["control"] => {
                let control: Value = serde_json::from_str(&lines.join("\n"))?;
                let token = control["streamNextOffset"].as_str().context("no streamNextOffset")?;
                self.events.push(TailEvent {
                    time_us,
                    length: (self.stream_bytes.len() - self.confirmed_length) as u64,
                    next_offset: parse_offset(token)?,
                    is_up_to_date: control["upToDate"] == true,
                    is_closed: control["streamClosed"] == true,
                });
                self.confirmed_length = self.stream_bytes.len();
            }
            _ => bail!("unexpected event {text:?}"),
        }
        Ok(())
    }
}

/// Reads until the response ends or has had `max_event_count` control events.
pub async fn read_events(
    response: http::Response<Incoming>,
    max_event_count: u32,
    is_json: bool,
    lists_headers: bool,
    history: &HistoryWriter,
) -> Response {
    let is_base64 = get_header(response.headers(), "stream-sse-data-encoding") == Some("base64");
    let (mut reader, mut body) =
        (EventReader { is_base64, is_json, ..EventReader::default() }, response.into_body());
    let mut response = Response { status: 200, ..Response::default() };
    while reader.events.len() < max_event_count as usize && response.syntax_error.is_none() {
        response.code = match timeout(IDLE_TIMEOUT, body.frame()).await {
            Ok(Some(Ok(frame))) => {
                let result = reader.add_input(&frame.into_data().unwrap_or_default(), history.get_time_us());
                response.syntax_error = result.err().map(|error| error.to_string());
                continue;
            }
            Ok(None) => "ended".into(),
            Ok(Some(Err(error))) => error.to_string(),
            Err(_) => "timeout".into(),
        };
        break;
    }
    let body = summarize_body(&reader.stream_bytes[..reader.confirmed_length], lists_headers);
    Response { body: Some(body), events: reader.events, ..response }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_events_split_at_any_byte() {
        let input = ":\n\nevent: data\ndata:  a\ndata:\nid:1_3\n\n\
            event: control\ndata:{\"streamNextOffset\":\"1_3\",\"upToDate\":true}\n\nevent: data\ndata:b\n\n";
        for chunk_length in 1..=input.len() {
            let mut reader = EventReader::default();
            input.as_bytes().chunks(chunk_length).for_each(|chunk| reader.add_input(chunk, 0).unwrap());
            assert_eq!(&reader.stream_bytes[..reader.confirmed_length], b" a\n");
            assert!(matches!(reader.events[..], [TailEvent { length: 3, is_up_to_date: true, .. }]));
        }
    }
}
