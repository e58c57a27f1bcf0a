//! An SSE client for binary streams.

use std::io::{BufRead, BufReader};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;
use tailwater_types::OffsetToken;
use ureq::{Agent, BodyReader};

use super::assert_bytes_equal;

/// One SSE response. It never reconnects, and dropping it closes the connection.
pub struct EventReader {
    url: String,
    body: BufReader<BodyReader<'static>>,
    start_offset: usize,
    received: Vec<u8>,
    is_closed: bool,
}

impl EventReader {
    #[track_caller]
    pub fn open(stream_url: &str, start_offset: usize) -> Self {
        let config = Agent::config_builder().proxy(None).timeout_global(Some(Duration::from_secs(120)));
        let url = format!("{stream_url}?offset={start_offset}&live=sse");
        let response = Agent::from(config.build()).get(&url).call().expect(&url);
        assert_eq!(response.headers()["stream-sse-data-encoding"], "base64");
        let body = BufReader::new(response.into_body().into_reader());
        Self { url, body, start_offset, received: Vec::new(), is_closed: false }
    }

    /// Reads up to the end of `stream_content`, and checks every byte since the start offset.
    #[track_caller]
    pub fn assert_receives(&mut self, stream_content: &[u8]) {
        while self.start_offset + self.received.len() < stream_content.len() {
            self.read_through_control_event();
        }
        assert_bytes_equal(&self.received, &stream_content[self.start_offset..], &self.url);
    }

    /// Reads until the stream is closed, and checks that it ends with `stream_content`.
    #[track_caller]
    pub fn assert_receives_closure(mut self, stream_content: &[u8]) {
        while !self.is_closed {
            self.read_through_control_event();
        }
        self.assert_receives(stream_content);
    }

    #[track_caller]
    fn read_through_control_event(&mut self) {
        loop {
            match self.read_event() {
                (event_type, data) if event_type == "data" => {
                    self.received.extend(BASE64_STANDARD.decode(data).unwrap());
                }
                (event_type, data) if event_type == "control" => {
                    let control: Value = serde_json::from_str(&data).unwrap();
                    let token = OffsetToken::parse(control["streamNextOffset"].as_str().unwrap()).unwrap();
                    assert_eq!(
                        token.offset as usize,
                        self.start_offset + self.received.len(),
                        "{}",
                        self.url
                    );
                    self.is_closed = control["streamClosed"] == true;
                    return;
                }
                _ => {}
            }
        }
    }

    /// Returns the type and the data of the next event. Both are empty for a comment.
    #[track_caller]
    fn read_event(&mut self) -> (String, String) {
        let (mut event_type, mut data) = (String::new(), String::new());
        loop {
            let mut line = String::new();
            assert!(self.body.read_line(&mut line).expect(&self.url) > 0, "{} ended early", self.url);
            match line.trim_end().split_once(':') {
                Some(("event", value)) => event_type = value.trim_start().into(),
                Some(("data", value)) => data += value.trim_start(),
                Some(_) => {}
                None => return (event_type, data),
            }
        }
    }
}
