//! An SSE client for binary streams.

use std::collections::VecDeque;
use std::io::Read;
use std::time::Duration;

use tailwater_sse::{EventParser, SseEvent};
use tailwater_types::OffsetToken;
use ureq::{Agent, BodyReader};

use super::assert_bytes_equal;

/// One SSE response. It never reconnects, and dropping it closes the connection.
pub struct EventReader {
    url: String,
    body: BodyReader<'static>,
    parser: EventParser,
    events: VecDeque<SseEvent>,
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
        let (body, parser, events) =
            (response.into_body().into_reader(), EventParser::new(true), VecDeque::new());
        Self { url, body, parser, events, start_offset, received: Vec::new(), is_closed: false }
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
            match self.events.pop_front() {
                None => self.receive_events(),
                Some(SseEvent::Data(data)) => self.received.extend(data),
                Some(SseEvent::Control { next_offset, is_closed, .. }) => {
                    let offset = OffsetToken::parse(&next_offset).unwrap().offset.0 as usize;
                    assert_eq!(offset, self.start_offset + self.received.len(), "{}", self.url);
                    self.is_closed = is_closed;
                    return;
                }
            }
        }
    }

    #[track_caller]
    fn receive_events(&mut self) {
        let mut buffer = [0; 64 << 10];
        let length = self.body.read(&mut buffer).expect(&self.url);
        assert!(length > 0, "{} ended early", self.url);
        self.parser.parse_events(&buffer[..length], &mut self.events).expect(&self.url);
    }
}
