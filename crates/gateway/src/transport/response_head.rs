//! Writes the protocol's response heads to a session.

use std::time::{SystemTime, UNIX_EPOCH};

use tailwater_http::HeadWriter;

use crate::protocol::response::{Header, HeaderSink, ResponseHead};

/// The value of `Date`, formatted once per second.
#[derive(Default)]
pub struct DateCache {
    second: u64,
    text: String,
    /// Whether the clock has been read in this turn.
    is_current: bool,
}

impl DateCache {
    pub fn begin_turn(&mut self) {
        self.is_current = false;
    }

    fn get_text(&mut self) -> &str {
        if !std::mem::replace(&mut self.is_current, true) {
            let now = SystemTime::now().max(UNIX_EPOCH);
            let second = now.duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_secs());
            if second != self.second || self.text.is_empty() {
                (self.second, self.text) = (second, httpdate::fmt_http_date(now));
            }
        }
        &self.text
    }
}

pub fn write_response_head(head: &ResponseHead, date: &mut DateCache, writer: &mut HeadWriter<'_>) {
    head.write_headers(writer);
    writer.add_bytes("date", date.get_text().as_bytes());
}

impl HeaderSink for HeadWriter<'_> {
    fn add_static(&mut self, header: Header, value: &'static str) {
        HeadWriter::add_static(self, Header::NAMES[header as usize], value);
    }

    fn add_bytes(&mut self, header: Header, value: &[u8]) {
        if !HeadWriter::add_bytes(self, Header::NAMES[header as usize], value) {
            tracing::warn!(?header, "omitting a response header whose value has a control character");
        }
    }
}
