//! An incremental parser for the server-sent events of a live read.
//!
//! [`SseParser`] passes on each line as it arrives, without a copy, for the load generator. [`EventParser`]
//! collects its output into whole events, for tests. Neither shares code with the server.

mod event;

use std::borrow::Cow;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::Deserialize;

pub use crate::event::{EventParser, SseEvent};

/// The payload of a `control` event.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Control<'a> {
    /// Where the next read starts.
    #[serde(borrow)]
    pub stream_next_offset: Cow<'a, str>,
    /// For the `cursor` parameter of the next read.
    #[serde(borrow, default)]
    pub stream_cursor: Option<&'a str>,
    /// Whether the reader has reached the tail.
    #[serde(default)]
    pub up_to_date: bool,
    /// Whether the reader has reached the end of a closed stream.
    #[serde(default)]
    pub stream_closed: bool,
}

/// A part of an event.
pub enum SseItem<'a> {
    /// Decoded stream bytes. One event may yield many of these.
    Data(&'a [u8]),
    /// The only data line of a `control` event.
    Control(Control<'a>),
    /// A `data` or `control` event is complete.
    End,
}

/// Which responses a parser accepts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Syntax {
    /// Lines are UTF-8 and end with LF alone. Each event has one type, `data` or `control`, and has data.
    #[default]
    Strict,
    /// Also accepts CRLF and invalid UTF-8, and skips other events, as other servers may send them.
    Lenient,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum EventKind {
    #[default]
    Other,
    Data,
    Control,
}

/// Holds no heap memory between events. It requires the `event` field to precede the `data` fields, and a
/// control event to have one `data` field.
#[derive(Debug, Default)]
pub struct SseParser {
    partial_line: Vec<u8>,
    base64_text: Vec<u8>,
    event_kind: EventKind,
    has_data_line: bool,
    is_base64: bool,
    syntax: Syntax,
}

impl SseParser {
    /// `is_base64` tells whether the response has `Stream-SSE-Data-Encoding: base64`.
    pub fn new(is_base64: bool, syntax: Syntax) -> Self {
        Self { is_base64, syntax, ..Self::default() }
    }

    /// Passes the items in `input` to `handle_item`, and stops at the first error.
    pub fn parse_items(
        &mut self,
        mut input: &[u8],
        handle_item: &mut impl FnMut(SseItem) -> Result<(), String>,
    ) -> Result<(), String> {
        while let Some(line_end) = memchr::memchr(b'\n', input) {
            if self.partial_line.is_empty() {
                self.parse_line(&input[..line_end], handle_item)?;
            } else {
                let mut line = std::mem::take(&mut self.partial_line);
                line.extend_from_slice(&input[..line_end]);
                self.parse_line(&line, handle_item)?;
            }
            input = &input[line_end + 1..];
        }
        self.partial_line.extend_from_slice(input);
        Ok(())
    }

    fn parse_line(
        &mut self,
        line: &[u8],
        handle_item: &mut impl FnMut(SseItem) -> Result<(), String>,
    ) -> Result<(), String> {
        let line = match self.syntax {
            Syntax::Strict => str::from_utf8(line).map_err(|error| error.to_string())?.as_bytes(),
            Syntax::Lenient => line.strip_suffix(b"\r").unwrap_or(line),
        };
        if let Some(value) = get_field_value(line, b"data") {
            return self.parse_data_field(value, handle_item);
        }
        if let Some(value) = get_field_value(line, b"event") {
            self.require_if_strict(self.event_kind == EventKind::Other, "an event has two types")?;
            self.event_kind = match value {
                b"data" => EventKind::Data,
                b"control" => EventKind::Control,
                _ => EventKind::Other,
            };
            self.require_if_strict(self.event_kind != EventKind::Other, "an event has an unknown type")?;
        } else if line.is_empty() {
            self.finish_event(handle_item)?;
        }
        Ok(())
    }

    fn require_if_strict(&self, condition: bool, error: &str) -> Result<(), String> {
        if condition || self.syntax == Syntax::Lenient { Ok(()) } else { Err(error.to_owned()) }
    }

    fn finish_event(
        &mut self,
        handle_item: &mut impl FnMut(SseItem) -> Result<(), String>,
    ) -> Result<(), String> {
        let has_data_line = std::mem::take(&mut self.has_data_line);
        if std::mem::take(&mut self.event_kind) == EventKind::Other {
            return Ok(());
        }
        self.require_if_strict(has_data_line, "an event has no data")?;
        if !self.base64_text.is_empty() {
            let bytes = BASE64_STANDARD.decode(std::mem::take(&mut self.base64_text));
            handle_item(SseItem::Data(&bytes.map_err(|error| format!("invalid base64 event: {error}"))?))?;
        }
        handle_item(SseItem::End)
    }

    fn parse_data_field(
        &mut self,
        value: &[u8],
        handle_item: &mut impl FnMut(SseItem) -> Result<(), String>,
    ) -> Result<(), String> {
        let is_continuation = std::mem::replace(&mut self.has_data_line, true);
        match self.event_kind {
            EventKind::Data if self.is_base64 => self.base64_text.extend_from_slice(value),
            EventKind::Data => {
                if is_continuation {
                    handle_item(SseItem::Data(b"\n"))?;
                }
                handle_item(SseItem::Data(value))?;
            }
            EventKind::Control => {
                self.require_if_strict(!is_continuation, "a control event has two data lines")?;
                self.require_if_strict(value.starts_with(b"{"), "a control event is not a JSON object")?;
                let control = serde_json::from_slice(value)
                    .map_err(|error| format!("invalid control event: {error}"))?;
                handle_item(SseItem::Control(control))?;
            }
            EventKind::Other => self.require_if_strict(false, "data precedes the type of its event")?,
        }
        Ok(())
    }
}

fn get_field_value<'a>(line: &'a [u8], name: &[u8]) -> Option<&'a [u8]> {
    match line.strip_prefix(name)? {
        [b':', b' ', value @ ..] | [b':', value @ ..] | value @ [] => Some(value),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_parsed(input: &str, is_base64: bool, expected: &str) {
        for read_bytes in 1..=input.len() {
            let (mut parser, mut actual) = (SseParser::new(is_base64, Syntax::Lenient), Vec::new());
            let mut handle_item = |item: SseItem| {
                match item {
                    SseItem::Data(bytes) => actual.extend_from_slice(bytes),
                    SseItem::End => {}
                    SseItem::Control(control) => {
                        actual.extend(format!("<{}>", control.stream_next_offset).bytes())
                    }
                }
                Ok(())
            };
            input
                .as_bytes()
                .chunks(read_bytes)
                .for_each(|part| parser.parse_items(part, &mut handle_item).unwrap());
            assert_eq!(String::from_utf8(actual).unwrap(), expected);
        }
    }

    #[test]
    fn parse_text_events_split_at_every_length() {
        let input = ": comment\n\nevent: data\ndata:  a\r\ndata:b\ndata\n\n\
            event:control\ndata:{\"streamNextOffset\":\"5\",\"upToDate\":true}\n\nevent:data\ndata:c\n\n";
        assert_parsed(input, false, " a\nb\n<5>c");
    }

    #[test]
    fn join_base64_lines() {
        assert_parsed("event: data\ndata: aGVsb\ndata: G8=\n\n", true, "hello");
    }
}
