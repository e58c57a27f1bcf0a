//! A strict parser of the server-sent events of a live read.

use anyhow::{Context, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;

/// One event of a live read.
#[derive(Debug, PartialEq, Eq)]
pub enum SseEvent {
    /// The decoded payload of a `data` event.
    Data(Vec<u8>),
    /// A `control` event.
    Control {
        /// The value of `streamNextOffset`.
        next_offset: String,
        /// The value of `upToDate`.
        is_up_to_date: bool,
        /// The value of `streamClosed`.
        is_closed: bool,
    },
}

/// Parses one response. Invalid UTF-8 and unknown event types are errors.
#[derive(Debug, Default)]
pub struct SseParser {
    is_base64: bool,
    unparsed_bytes: Vec<u8>,
}

impl SseParser {
    /// `is_base64` tells whether the response has `Stream-SSE-Data-Encoding: base64`.
    pub fn new(is_base64: bool) -> Self {
        Self { is_base64, unparsed_bytes: Vec::new() }
    }

    /// Passes the events that `input` completes to `handle_event`, and stops at the first error.
    pub fn parse_events(
        &mut self,
        input: &[u8],
        mut handle_event: impl FnMut(SseEvent) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.unparsed_bytes.extend_from_slice(input);
        let Some(end) = memchr::memmem::rfind(&self.unparsed_bytes, b"\n\n") else { return Ok(()) };
        let text = String::from_utf8(self.unparsed_bytes.drain(..end + 2).collect())?;
        text.split("\n\n").try_for_each(|text| self.parse_event(text)?.map_or(Ok(()), &mut handle_event))
    }

    /// Returns `None` for a comment.
    fn parse_event(&self, text: &str) -> anyhow::Result<Option<SseEvent>> {
        let list_values = |field: &str| -> Vec<&str> {
            let values = text.split('\n').filter_map(|line| line.strip_prefix(field));
            values.map(|value| value.strip_prefix(' ').unwrap_or(value)).collect()
        };
        let lines = list_values("data:");
        Ok(Some(match list_values("event:")[..] {
            [] if lines.is_empty() => return Ok(None),
            ["data"] if self.is_base64 => SseEvent::Data(BASE64_STANDARD.decode(lines.concat())?),
            ["data"] => SseEvent::Data(lines.join("\n").into()),
            ["control"] => {
                let control: Value = serde_json::from_str(&lines.join("\n"))?;
                SseEvent::Control {
                    next_offset: control["streamNextOffset"].as_str().context("no streamNextOffset")?.into(),
                    is_up_to_date: control["upToDate"] == true,
                    is_closed: control["streamClosed"] == true,
                }
            }
            _ => bail!("unexpected event {text:?}"),
        }))
    }
}
