//! The events of one item. Each is complete when it is written, so no item ever waits for another one's bytes.

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use tailwater_router::Chunk;
use tailwater_types::{MediaType, OffsetToken, StreamId, StreamInfo, StreamOffset};

use super::reject_partial_bytes;
use crate::protocol::batch::write_result;
use crate::protocol::json;
use crate::protocol::problem::Problem;
use crate::protocol::response::get_close_reason_name;
use crate::protocol::sse::{Framing, find_character_end, is_text_type};

/// A longer JSON message, with its separator, may be sent in partial events.
const MAX_WHOLE_MESSAGE_BYTES: usize = (64 << 10) + 1;

/// Turns the consecutive chunks of one item into events.
#[derive(Debug)]
pub struct ItemEncoder {
    index: u32,
    stream_id: StreamId,
    framing: Framing,
    /// Whether the stream is text, also if `framing` is base64.
    is_text: bool,
    /// The incomplete character or JSON message that ended the previous chunk.
    held_bytes: Box<[u8]>,
    /// Whether a partial event has begun a JSON message.
    is_inside_message: bool,
}

/// Appends the event that ends the item at `index` with `problem`.
pub fn write_problem_event(index: usize, problem: Problem, output: &mut Vec<u8>) {
    output.extend_from_slice(b"data:");
    write_result(index, Err(problem), output);
    output.push(b'\n');
}

fn write_base64(data: &[u8], output: &mut Vec<u8>) {
    output.push(b'"');
    output.extend_from_slice(BASE64.encode(data).as_bytes());
    output.extend_from_slice(b"\",\"encoding\":\"base64\"");
}

fn write_string(text: &str, output: &mut Vec<u8>) {
    serde_json::to_writer(output, text).expect("a Vec accepts writes");
}

impl ItemEncoder {
    /// Appends the first event of the item at `index`, which starts at `offset` of the stream that `info` describes.
    pub fn begin_item(
        index: usize,
        info: &StreamInfo,
        offset: StreamOffset,
        is_inside_message: bool,
        requests_base64: bool,
        output: &mut Vec<u8>,
    ) -> Result<Self, Problem> {
        let media_type = MediaType::parse(&info.content_type);
        let encoder = Self {
            index: index as u32,
            stream_id: info.stream_id,
            framing: Framing::select(&media_type, requests_base64),
            is_text: is_text_type(&media_type),
            held_bytes: Box::default(),
            is_inside_message,
        };
        if !is_inside_message {
            encoder.write_data(&[], output);
            encoder.write_position(offset, offset == info.tail_offset && info.close_reason.is_none(), output);
        } else if encoder.framing.is_json() {
            encoder.write_partial_data(&[], output);
        } else {
            return Err(reject_partial_bytes("an application/json stream"));
        }
        output.extend_from_slice(b",\"content_type\":");
        write_string(&info.content_type, output);
        output.extend_from_slice(b"}\n\n");
        Ok(encoder)
    }

    /// Appends the events of `chunk`. `try_reserve` gets the number of bytes to hold until the next chunk, and
    /// returns whether that much memory is available.
    pub fn write_chunk(
        &mut self,
        chunk: &Chunk,
        try_reserve: impl FnOnce(usize) -> bool,
        output: &mut Vec<u8>,
    ) -> Result<(), Problem> {
        let held_bytes = std::mem::take(&mut self.held_bytes);
        let data =
            if held_bytes.is_empty() { &chunk.data[..] } else { &[&held_bytes, &chunk.data[..]].concat() };
        let (is_json, is_closed) = (self.framing.is_json(), chunk.close_reason.is_some());
        if is_json && !self.is_inside_message {
            json::check_message_start(data)?;
        }
        let end = match self.framing {
            Framing::Text if !is_closed => Some(find_character_end(data)),
            // In base64, only the writer can split a character.
            Framing::Base64 if self.is_text && !chunk.is_up_to_date && !is_closed => {
                Some(find_character_end(data))
            }
            // The tail is always a message boundary. Before it, only a separator proves one.
            _ if is_json && !chunk.is_up_to_date && !is_closed => memchr::memrchr(json::SEPARATOR, data),
            _ => Some(data.len()),
        };
        let (complete, rest) = data.split_at(end.unwrap_or(0));
        let is_up_to_date = chunk.is_up_to_date || is_closed;
        if end.is_some() && (!complete.is_empty() || self.is_inside_message || is_up_to_date) {
            self.write_data(complete, output);
            self.is_inside_message = false;
            self.write_position(chunk.get_end_offset() - rest.len() as u64, is_up_to_date, output);
            if let Some(reason) = chunk.close_reason {
                output.extend_from_slice(b",\"close_reason\":");
                write_string(get_close_reason_name(reason), output);
            }
            output.extend_from_slice(b"}\n\n");
        }
        let may_hold = !self.is_inside_message && rest.len() <= MAX_WHOLE_MESSAGE_BYTES;
        let is_reserved = try_reserve(if may_hold { rest.len() } else { 0 });
        if !is_json || (may_hold && is_reserved) {
            self.held_bytes = rest.into();
        } else if !rest.is_empty() {
            self.write_partial_data(rest, output);
            output.extend_from_slice(b"}\n\n");
            self.is_inside_message = true;
        }
        Ok(())
    }

    fn begin_event(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(b"data:{\"index\":");
        output.extend_from_slice(itoa::Buffer::new().format(self.index).as_bytes());
        output.extend_from_slice(b",\"data\":");
    }

    /// Begins an event with `stored`, whose last message may continue.
    fn write_partial_data(&self, stored: &[u8], output: &mut Vec<u8>) {
        self.begin_event(output);
        write_base64(&json::build_array_part(stored, !self.is_inside_message, false), output);
        output.extend_from_slice(b",\"partial\":true");
    }

    /// Begins an event with `stored`, which ends at a boundary.
    fn write_data(&self, stored: &[u8], output: &mut Vec<u8>) {
        self.begin_event(output);
        if self.framing.is_json() {
            let array = match (stored, self.is_inside_message) {
                ([], false) => b"[]".to_vec(),
                _ => json::build_array_part(stored, !self.is_inside_message, true),
            };
            if self.framing.is_base64() || self.is_inside_message {
                return write_base64(&array, output);
            }
            // In valid JSON, these bytes are only ever whitespace.
            output.extend(array.iter().map(|&byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte }));
        } else if let Some(Ok(text)) = (self.framing == Framing::Text).then(|| str::from_utf8(stored)) {
            write_string(text, output);
        } else {
            write_base64(stored, output);
        }
    }

    fn write_position(&self, offset: StreamOffset, is_up_to_date: bool, output: &mut Vec<u8>) {
        output.extend_from_slice(b",\"next_offset\":\"");
        output.extend_from_slice(&OffsetToken { stream_id: self.stream_id, offset }.to_ascii());
        output.extend_from_slice(if is_up_to_date { b"\",\"up_to_date\":true" } else { b"\"" });
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use serde_json::Value;
    use tailwater_types::CloseReason;

    use super::*;

    /// Encodes `stored` in chunks of the repeated `lengths`. Returns each complete event's data and end.
    fn encode_in_chunks(
        framing: Framing,
        stored: &[u8],
        lengths: &[usize],
        max_held_bytes: usize,
    ) -> Vec<(Vec<u8>, usize)> {
        let (stream_id, held_bytes) = (StreamId(1), Box::default());
        let mut encoder =
            ItemEncoder { index: 0, stream_id, framing, is_text: true, held_bytes, is_inside_message: false };
        let (mut output, mut offset, mut lengths) = (Vec::new(), 0, lengths.iter().cycle());
        while offset < stored.len() {
            let end = stored.len().min(offset + lengths.next().unwrap());
            let chunk = Chunk {
                offset: StreamOffset(offset as u64),
                data: stored[offset..end].to_vec().into(),
                is_up_to_date: end == stored.len(),
                close_reason: (end == stored.len()).then_some(CloseReason::Completed),
                arrival_time: None,
                encodings: Default::default(),
            };
            encoder.write_chunk(&chunk, |byte_count| byte_count <= max_held_bytes, &mut output).unwrap();
            offset = end;
        }
        let (mut events, mut data) = (Vec::new(), Vec::new());
        for line in str::from_utf8(&output).unwrap().split_terminator("\n\n") {
            assert!(!line.contains(['\r', '\n']), "{line:?} has several lines");
            let event: Value = serde_json::from_str(line.strip_prefix("data:").unwrap()).unwrap();
            data.extend(match &event["data"] {
                Value::String(text) if event["encoding"] == "base64" => BASE64.decode(text).unwrap(),
                Value::String(text) => text.clone().into_bytes(),
                messages => messages.to_string().into_bytes(),
            });
            if event["partial"] != true {
                let token = OffsetToken::parse(event["next_offset"].as_str().unwrap()).unwrap();
                events.push((std::mem::take(&mut data), token.offset.0 as usize));
            }
        }
        events
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn deliver_exact_bytes_up_to_each_offset(
            stored in prop_oneof![
                "[a\r\n\"\u{0}é€😀]{1,40}".prop_map(String::into_bytes),
                prop::collection::vec(any::<u8>(), 1..40),
            ],
            lengths in prop::collection::vec(1..9usize, 1..5),
            framing in prop::sample::select(vec![Framing::Text, Framing::Base64]),
        ) {
            let mut received = Vec::new();
            for (data, end) in encode_in_chunks(framing, &stored, &lengths, 0) {
                let splits_character = str::from_utf8(&stored).is_ok_and(|text| !text.is_char_boundary(end));
                prop_assert!(!splits_character);
                received.extend(data);
                prop_assert_eq!(&received, &stored[..end]);
            }
            prop_assert_eq!(received, stored);
        }

        #[test]
        fn deliver_whole_messages_up_to_each_offset(
            texts in prop::collection::vec("[a\n€]{0,12}", 1..8),
            lengths in prop::collection::vec(1..30usize, 1..5),
            max_held_bytes in 0..40usize,
            framing in prop::sample::select(vec![Framing::Json, Framing::JsonBase64]),
        ) {
            let messages: Vec<_> = texts.iter().map(|text| serde_json::json!({"text": text})).collect();
            let stored = json::encode_messages(&serde_json::to_vec_pretty(&messages).unwrap()).unwrap();
            let mut received = Vec::<Value>::new();
            for (array, end) in encode_in_chunks(framing, &stored, &lengths, max_held_bytes) {
                received.extend(serde_json::from_slice::<Vec<Value>>(&array).unwrap());
                prop_assert!(json::check_message_start(&stored[end..]).is_ok());
                prop_assert_eq!(received.len(), memchr::memchr_iter(json::SEPARATOR, &stored[..end]).count());
            }
            prop_assert_eq!(received, messages);
        }
    }
}
