//! SSE framing of text, JSON and binary streams.

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tailwater_types::StreamOffset;

use super::*;

const STREAM_ID: StreamId = StreamId(7);

fn build_chunk(offset: usize, data: &[u8], is_up_to_date: bool) -> Chunk {
    Chunk {
        offset: StreamOffset(offset as u64),
        data: Bytes::copy_from_slice(data),
        is_up_to_date,
        close_reason: None,
        arrival_time: None,
        encodings: Default::default(),
    }
}

/// Decodes a frame by the rules of `EventSource`. Returns the data and the control event.
fn decode_frame(frame: &[u8]) -> (Option<String>, serde_json::Value) {
    let text = str::from_utf8(frame).unwrap();
    assert!(!text.contains('\r'));
    let mut payloads: Vec<String> = text
        .split_terminator("\n\n")
        .map(|event| {
            let lines = event.split('\n').filter_map(|line| line.strip_prefix("data:"));
            lines.map(|line| line.strip_prefix(' ').unwrap_or(line)).collect::<Vec<_>>().join("\n")
        })
        .collect();
    assert!(payloads.len() <= 2, "{text:?}");
    let control = serde_json::from_str(&payloads.pop().unwrap()).unwrap();
    (payloads.pop(), control)
}

fn get_next_offset(control: &serde_json::Value) -> usize {
    OffsetToken::parse(control["streamNextOffset"].as_str().unwrap()).unwrap().offset.0 as usize
}

/// Encodes `stored` in chunks of `chunk_size`, of which two in three continue their event. Returns each data event
/// with its next offset.
fn encode_in_chunks(framing: Framing, stored: &[u8], chunk_size: usize) -> Vec<(String, usize)> {
    let mut encoder = EventEncoder::new(STREAM_ID, framing);
    let (mut events, mut frame) = (Vec::new(), Vec::new());
    for (index, data) in stored.chunks(chunk_size).enumerate() {
        let offset = index * chunk_size;
        let chunk = build_chunk(offset, data, offset + data.len() == stored.len());
        let encoded = encoder.encode_chunk(&chunk, 1, index % 3 != 0 && !chunk.is_up_to_date);
        assert!(!encoded.needs_base64 && encoder.held_bytes.len() <= MAX_HELD_BYTES);
        frame.extend_from_slice(&encoded.frame.unwrap_or_default());
        if let Some(index) = memchr::memmem::find(&frame, b"\"streamCursor\":\"1\"}\nid:") {
            let rest = frame.split_off(index + "\"streamCursor\":\"1".len() + CURSOR_SUFFIX_BYTES);
            let (data, control) = decode_frame(&std::mem::replace(&mut frame, rest));
            events.extend(data.map(|data| (data, get_next_offset(&control))));
        }
    }
    assert!(frame.is_empty());
    events
}

#[test]
fn stream_large_messages_without_holding_them() {
    let message = format!("{{\r\n \"text\":\r\"{}\"\n}}", "é".repeat(MAX_HELD_BYTES));
    let array = format!("[{message},1,{message},{message},2]");
    let expected: Vec<serde_json::Value> = serde_json::from_str(&array).unwrap();
    let stored = json::encode_messages(array.as_bytes()).unwrap();
    for framing in [Framing::Json, Framing::JsonBase64] {
        for chunk_size in [1, 2, 100, message.len(), message.len() + 1, 3500] {
            let mut decoded = Vec::new();
            for (data, next_offset) in encode_in_chunks(framing, &stored, chunk_size) {
                let data = if framing.is_base64() { BASE64.decode(data).unwrap() } else { data.into() };
                decoded.extend(serde_json::from_slice::<Vec<serde_json::Value>>(&data).unwrap());
                assert!(json::check_message_start(&stored[next_offset..]).is_ok());
            }
            assert_eq!(decoded, expected, "{framing:?} in chunks of {chunk_size}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn preserve_text_in_any_chunks(text in "( |\n|a|:|é|€|😀|data:|event: control){1,40}", chunk_size in 1..20usize) {
        let mut decoded = String::new();
        for (data, next_offset) in encode_in_chunks(Framing::Text, text.as_bytes(), chunk_size) {
            decoded += &data;
            prop_assert_eq!(next_offset, decoded.len());
        }
        prop_assert_eq!(decoded, text);
    }

    #[test]
    fn replace_invalid_text_as_one_decoder_would_in_any_chunks(
        parts in prop::collection::vec(prop::sample::select(&b"a \r\n\xc3\xa9\xe2\x82\xac\xf0\x9f\x98\x80\xed\xff"[..]), 1..40),
        chunk_size in 1..20usize,
    ) {
        let (stored, mut decoded) = ([&parts[..], b"."].concat(), String::new());
        let convert_text = |stored| String::from_utf8_lossy(stored).replace("\r\n", "\n").replace('\r', "\n");
        for (data, next_offset) in encode_in_chunks(Framing::LossyText, &stored, chunk_size) {
            decoded += &data;
            // A reconnection at any offset gives the same text.
            prop_assert_eq!(decoded.clone() + &convert_text(&stored[next_offset..]), convert_text(&stored));
        }
        prop_assert_eq!(decoded, convert_text(&stored));
    }

    #[test]
    fn preserve_bytes_in_any_chunks(stored in prop::collection::vec(any::<u8>(), 1..100), chunk_size in 1..20usize) {
        let events = encode_in_chunks(Framing::Base64, &stored, chunk_size);
        let decoded: Vec<u8> = events.iter().flat_map(|(data, _)| BASE64.decode(data).unwrap()).collect();
        prop_assert_eq!(decoded, stored);
    }

    #[test]
    fn emit_whole_messages_in_any_chunks(messages in prop::collection::vec(any::<String>(), 1..8), chunk_size in 1..60usize) {
        let stored = json::encode_messages(&serde_json::to_vec_pretty(&messages).unwrap()).unwrap();
        let mut decoded = Vec::new();
        for (data, next_offset) in encode_in_chunks(Framing::Json, &stored, chunk_size) {
            decoded.extend(serde_json::from_str::<Vec<String>>(&data).unwrap());
            prop_assert!(json::check_message_start(&stored[next_offset..]).is_ok());
        }
        prop_assert_eq!(decoded, messages);
    }
}

#[test]
fn convert_carriage_returns_to_line_breaks() {
    let stored = b"a\r\nb\r\revent: control\r\n";
    for chunk_size in 1..=stored.len() {
        let events = encode_in_chunks(Framing::Text, stored, chunk_size);
        assert!(events.iter().all(|(_, next_offset)| ![2, 21].contains(next_offset)), "{events:?}");
        assert_eq!(events.into_iter().map(|(data, _)| data).collect::<String>(), "a\nb\n\nevent: control\n");
    }
}

#[test]
fn send_final_carriage_return_with_closure() {
    let mut encoder = EventEncoder::new(STREAM_ID, Framing::Text);
    let closure = Chunk { close_reason: Some(CloseReason::Completed), ..build_chunk(2, b"", true) };
    for (chunk, expected) in [(build_chunk(0, b"a\r", true), (Some("a"), 1)), (closure, (Some("\n"), 2))] {
        let (data, control) = decode_frame(&encoder.encode_chunk(&chunk, 1, false).frame.unwrap());
        assert_eq!((data.as_deref(), get_next_offset(&control)), expected);
    }
}

#[test]
fn report_altered_data_in_the_control_event() {
    for (framing, stored, is_altered) in [
        (Framing::Text, &b"a\r\nb"[..], true),
        (Framing::Text, b"a\nb", false),
        (Framing::LossyText, b"a\xf0\x9f", true),
        (Framing::LossyText, "a\u{fffd}".as_bytes(), false),
        (Framing::Base64, b"a\r\xff", false),
        (Framing::Json, &json::encode_messages(b"{\r\"a\":1}").unwrap(), false),
    ] {
        let chunk = Chunk { close_reason: Some(CloseReason::Completed), ..build_chunk(0, stored, true) };
        let frame = EventEncoder::new(STREAM_ID, framing).encode_chunk(&chunk, 1, false).frame.unwrap();
        let (_, control) = decode_frame(&frame);
        assert_eq!(
            (control["dataAltered"] == true, get_next_offset(&control)),
            (is_altered, stored.len()),
            "{stored:?}"
        );
    }
}

#[test]
fn share_only_valid_text_between_exact_and_lossy_readers() {
    let encode_chunk = |framing, chunk: &Chunk| {
        EventEncoder::new(STREAM_ID, framing).encode_chunk(chunk, 1, false).frame.unwrap()
    };
    let chunk = build_chunk(0, b"ab", true);
    assert_eq!(
        encode_chunk(Framing::LossyText, &chunk).as_ptr(),
        encode_chunk(Framing::Text, &chunk).as_ptr()
    );
    let chunk = build_chunk(0, b"a\xffb", true);
    for (framing, expected) in
        [(Framing::LossyText, "a\u{fffd}b"), (Framing::Text, "a"), (Framing::LossyText, "a\u{fffd}b")]
    {
        assert_eq!(decode_frame(&encode_chunk(framing, &chunk)).0.unwrap(), expected);
    }
}

#[test]
fn share_frame_and_replace_only_its_cursor() {
    let chunk = build_chunk(5, b"hello", true);
    let encode_frame = |cursor| {
        EventEncoder::new(STREAM_ID, Framing::Text).encode_chunk(&chunk, cursor, false).frame.unwrap()
    };
    assert_eq!(encode_frame(99).as_ptr(), encode_frame(99).as_ptr());
    let (data, control) = decode_frame(&encode_frame(1099));
    assert_eq!(data.as_deref(), Some("hello"));
    assert_eq!((control["streamCursor"].as_str(), get_next_offset(&control)), (Some("1099"), 10));
}

#[test]
fn stop_before_invalid_text_and_withhold_closure() {
    for data in [&b"ab\xffc"[..], b"ab\xe2\x82"] {
        let chunk = Chunk { close_reason: Some(CloseReason::Completed), ..build_chunk(0, data, true) };
        assert!(!starts_with_invalid_text(&chunk));
        let remainder = Chunk { close_reason: chunk.close_reason, ..build_chunk(2, &data[2..], true) };
        assert!(starts_with_invalid_text(&remainder));
        let encoded = EventEncoder::new(STREAM_ID, Framing::Text).encode_chunk(&chunk, 1, false);
        assert!(encoded.needs_base64);
        let (data, control) = decode_frame(&encoded.frame.unwrap());
        assert_eq!((data.as_deref(), get_next_offset(&control)), (Some("ab"), 2));
        assert!(control["streamClosed"].is_null() && control["upToDate"].is_null());
    }
}
