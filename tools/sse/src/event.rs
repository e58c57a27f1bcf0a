//! Whole events of a response with [`Syntax::Strict`].

use crate::{SseItem, SseParser, Syntax};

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

/// Parses one response.
#[derive(Debug, Default)]
pub struct EventParser {
    parser: SseParser,
    data: Vec<u8>,
    control: Option<SseEvent>,
}

impl EventParser {
    /// See [`SseParser::new`].
    pub fn new(is_base64: bool) -> Self {
        Self { parser: SseParser::new(is_base64, Syntax::Strict), ..Self::default() }
    }

    /// Adds the events that `input` completes to `events`, and stops at the first error.
    pub fn parse_events(&mut self, input: &[u8], events: &mut impl Extend<SseEvent>) -> Result<(), String> {
        self.parser.parse_items(input, &mut |item| {
            match item {
                SseItem::Data(bytes) => self.data.extend_from_slice(bytes),
                SseItem::Control(control) => {
                    self.control = Some(SseEvent::Control {
                        next_offset: control.stream_next_offset.into_owned(),
                        is_up_to_date: control.up_to_date,
                        is_closed: control.stream_closed,
                    });
                }
                SseItem::End => {
                    let data = std::mem::take(&mut self.data);
                    events.extend([self.control.take().unwrap_or(SseEvent::Data(data))]);
                }
            }
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_response(input: &[u8]) -> Result<Vec<SseEvent>, String> {
        let mut events = Vec::new();
        EventParser::new(false).parse_events(input, &mut events).map(|()| events)
    }

    #[test]
    fn keep_carriage_return_and_omit_incomplete_event() {
        let input = b"event: data\ndata:a\r\n\nevent: control\ndata:{\"streamNextOffset\":\"2\"}\n";
        assert_eq!(parse_response(input), Ok(vec![SseEvent::Data(b"a\r".into())]));
    }

    #[test]
    fn reject_malformed_events() {
        for input in [
            &b"event: data\ndata:\xff\n\n"[..],
            b":\xff\n\n",
            b"event: other\ndata:a\n\n",
            b"event: data\r\ndata:a\n\n",
            b"data:a\n\n",
            b"event: data\nevent: data\ndata:a\n\n",
            b"event: control\n\n",
            b"event: control\ndata:{}\n\n",
            b"event: control\ndata:[\"1\"]\n\n",
            b"event: control\ndata:{\"streamNextOffset\":\"1\"}\ndata:{\"streamNextOffset\":\"2\"}\n\n",
        ] {
            assert!(parse_response(input).is_err(), "{} was accepted", input.escape_ascii());
        }
    }
}
