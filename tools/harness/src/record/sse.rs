//! Reads one SSE response.

use std::time::Duration;

use http_body_util::BodyExt;
use hyper::body::Incoming;
use tailwater_sse::{EventParser, SseEvent};
use tokio::time::{sleep, timeout};

use super::http::{get_header, parse_offset};
use crate::history::{HistoryWriter, Response, TailEvent};
use crate::payload::{decode_messages, summarize_body};

/// Three of the server's 15 s comment intervals.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(45);

#[derive(Default)]
struct EventReader {
    parser: EventParser,
    is_json: bool,
    stream_bytes: Vec<u8>,
    /// The prefix of `stream_bytes` that a control event has followed. A client discards the rest.
    confirmed_length: usize,
    events: Vec<TailEvent>,
}

impl EventReader {
    fn add_input(&mut self, input: &[u8], time_us: u64) -> anyhow::Result<()> {
        let mut events = Vec::new();
        let result = self.parser.parse_events(input, &mut events);
        for event in events {
            match event {
                SseEvent::Data(data) if self.is_json => self.stream_bytes.extend(decode_messages(&data)?),
                SseEvent::Data(data) => self.stream_bytes.extend(data),
                SseEvent::Control { next_offset, is_up_to_date, is_closed } => {
                    let length = (self.stream_bytes.len() - self.confirmed_length) as u64;
                    let next_offset = parse_offset(&next_offset)?;
                    self.events.push(TailEvent { time_us, length, next_offset, is_up_to_date, is_closed });
                    self.confirmed_length = self.stream_bytes.len();
                }
            }
        }
        result.map_err(anyhow::Error::msg)
    }
}

/// Reads until the response ends or has had `max_event_count` control events.
pub async fn read_events(
    response: http::Response<Incoming>,
    max_event_count: u32,
    is_json: bool,
    lists_headers: bool,
    history: &HistoryWriter,
    draw_stall: impl Fn(usize) -> Option<Duration>,
) -> Response {
    let is_base64 = get_header(response.headers(), "stream-sse-data-encoding") == Some("base64");
    let first_offset =
        get_header(response.headers(), "stream-first-offset").and_then(|text| parse_offset(text).ok());
    let (mut reader, mut body) = (
        EventReader { parser: EventParser::new(is_base64), is_json, ..EventReader::default() },
        response.into_body(),
    );
    let mut response = Response { status: 200, first_offset, ..Response::default() };
    while reader.events.len() < max_event_count as usize && response.syntax_error.is_none() {
        response.code = match timeout(IDLE_TIMEOUT, body.frame()).await {
            Ok(Some(Ok(frame))) => {
                let input = frame.into_data().unwrap_or_default();
                let result = reader.add_input(&input, history.get_time_us());
                response.syntax_error = result.err().map(|error| error.to_string());
                if let Some(duration) = draw_stall(input.len()) {
                    sleep(duration).await;
                }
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
