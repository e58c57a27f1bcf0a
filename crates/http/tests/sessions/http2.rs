//! HTTP/2 stream states, flow control, shutdown and floods.

use tailwater_http::MAX_STREAM_COUNT;
use tailwater_http::frame::*;

use crate::peer::{POST, Peer};

fn add_field<'a>(name: &'a str, value: &'a str) -> Vec<(&'a str, &'a str)> {
    [POST, &[(name, value)]].concat()
}

#[test]
fn receive_continuation_padding_and_trailers_split_at_any_length() {
    for read_length in [1, 7, 100, 20_000, 100_000] {
        let mut peer = Peer::connect_http2(&[]);
        let mut input = peer.encode_headers(1, false, &add_field("large", &"~".repeat(17_000)));
        write_frame(&mut input, DATA, FLAG_PADDED, 1, b"\x02ab\0\0");
        write_frame(&mut input, 99, 0, 1, b"unknown type");
        write_frame(&mut input, DATA, 0, 1, b"c");
        input.extend(peer.encode_headers(1, true, &[("trailer", "t")]));
        input.chunks(read_length).for_each(|part| peer.send_bytes(part));
        assert_eq!(peer.take_events(), ["POST /a", "body abc"]);
    }
}

#[test]
fn split_large_response_head() {
    let mut peer = Peer::connect_http2(&[]);
    peer.send_headers(1, true, POST);
    peer.session
        .send_head(0, 204, None, &mut peer.output, |writer| _ = writer.add_bytes("a", &[b'b'; 40_000]));
    assert_eq!(peer.take_frames(), ["HEADERS 1 flags=1", "CONTINUATION 1", "CONTINUATION 1 flags=4"]);
}

#[test]
fn send_no_body_for_head_request() {
    let mut peer = Peer::connect_http2(&[]);
    peer.send_headers(1, true, &[(":method", "HEAD"), POST[1], POST[2]]);
    assert!(!peer.send_response_head(0, 404, Some(9)));
    assert_eq!(peer.take_frames(), ["HEADERS 1 flags=5"]);
}

#[test]
fn reset_malformed_requests_and_keep_connection() {
    let mut peer = Peer::connect_http2(&[]);
    let requests = [
        add_field("Upper", "a"),
        add_field("a", "b\r\nc: d"),
        add_field("transfer-encoding", "chunked"),
        add_field("te", "gzip"),
        add_field("content-length", "1"),
        add_field(":status", "200"),
        add_field(":path", "/b"),
        [&[("a", "b")], POST].concat(),
        POST[..2].to_vec(),
        vec![POST[0], POST[1], (":path", "/a b")],
    ];
    for (stream_id, fields) in (1..).step_by(2).zip(&requests) {
        peer.send_headers(stream_id, true, fields);
        assert_eq!(peer.take_frames(), [format!("RST_STREAM {stream_id} code=1")], "{fields:?}");
    }
    peer.send_headers(101, true, &add_field("large", &"a".repeat(70_000)));
    assert_eq!(peer.take_events(), ["too large", "body "]);
}

#[test]
fn cancel_body_that_differs_from_content_length() {
    for body in ["a", "abc"] {
        let mut peer = Peer::connect_http2(&[]);
        peer.send_headers(1, false, &add_field("content-length", "2"));
        peer.send_frame(DATA, FLAG_END_STREAM, 1, body.as_bytes());
        assert_eq!(peer.take_events(), ["POST /a", "cancel"]);
        assert_eq!(peer.take_frames(), ["RST_STREAM 1 code=1"]);
    }
}

#[test]
fn close_connection_on_invalid_frames() {
    let frames: [(u8, u8, u32, &[u8], u32); 12] = [
        (DATA, 0, 0, b"a", PROTOCOL_ERROR),
        (DATA, 0, 3, b"a", PROTOCOL_ERROR),
        (DATA, FLAG_PADDED, 1, b"\x02a", PROTOCOL_ERROR),
        (DATA, 0, 1, &[0; MAX_PAYLOAD_BYTES + 1], FRAME_SIZE_ERROR),
        (HEADERS, FLAG_END_HEADERS, 2, b"\x82", PROTOCOL_ERROR),
        (HEADERS, FLAG_END_HEADERS, 3, b"\xff\x7f", COMPRESSION_ERROR),
        (CONTINUATION, FLAG_END_HEADERS, 1, b"", PROTOCOL_ERROR),
        (PUSH_PROMISE, 0, 1, b"\0\0\0\x02", PROTOCOL_ERROR),
        (PING, 0, 0, b"short", FRAME_SIZE_ERROR),
        (SETTINGS, 0, 0, b"\0\x04\x80\0\0\0", FLOW_CONTROL_ERROR),
        (WINDOW_UPDATE, 0, 0, b"\0\0\0\0", PROTOCOL_ERROR),
        (WINDOW_UPDATE, 0, 0, b"\x7f\xff\xff\xff", FLOW_CONTROL_ERROR),
    ];
    for (kind, flags, stream_id, payload, code) in frames {
        let mut peer = Peer::connect_http2(&[]);
        peer.send_headers(1, false, POST);
        peer.send_frame(kind, flags, stream_id, payload);
        assert_eq!(peer.take_frames(), [format!("GOAWAY 0 last=1 code={code}")], "frame type {kind}");
        assert!(peer.session.is_finished());
    }
}

#[test]
fn obey_stream_and_connection_windows() {
    let mut peer = Peer::connect_http2(&[(SETTINGS_INITIAL_WINDOW_SIZE, 10)]);
    peer.send_headers(1, true, POST);
    peer.send_response_head(0, 200, None);
    peer.take_events();
    let body = [0; 100_000];
    assert_eq!(peer.send_response_data(0, &body, true), 10);

    peer.send_frame(SETTINGS, 0, 0, b"\0\x04\0\0\0\x05");
    assert_eq!((peer.take_events().len(), peer.send_response_data(0, &body, true)), (1, 0));
    peer.send_frame(WINDOW_UPDATE, 0, 1, &5u32.to_be_bytes());
    assert!(peer.take_events().is_empty());

    peer.send_frame(WINDOW_UPDATE, 0, 1, &1_000_000u32.to_be_bytes());
    assert_eq!((peer.take_events().len(), peer.send_response_data(0, &body, true)), (1, 65_525));
    peer.take_frames();
    peer.send_frame(WINDOW_UPDATE, 0, 0, &3u32.to_be_bytes());
    assert_eq!((peer.take_events().len(), peer.send_response_data(0, b"abc", true)), (1, 3));
    assert_eq!(peer.take_frames(), ["DATA 1 flags=1 length=3"]);
}

#[test]
fn drain_upload_after_early_response_until_maintenance() {
    let mut peer = Peer::connect_http2(&[]);
    peer.send_headers(1, false, POST);
    peer.send_response_head(0, 413, Some(0));
    (0..32).for_each(|_| peer.send_frame(DATA, 0, 1, &[0; MAX_PAYLOAD_BYTES]));
    peer.session.run_maintenance(&mut peer.output);
    peer.send_frame(DATA, 0, 1, b"in flight");
    peer.send_headers(1, true, &[("trailer", "in flight")]);
    assert_eq!(peer.take_frames(), ["HEADERS 1 flags=5", "WINDOW_UPDATE 1", "RST_STREAM 1 code=0"]);
}

#[test]
fn finish_requests_in_flight_during_shutdown() {
    let mut peer = Peer::connect_http2(&[]);
    peer.session.begin_shutdown(&mut peer.output);
    let ping_payload = peer.output[peer.output.len() - 8..].to_vec();
    peer.send_headers(1, true, POST);
    peer.send_frame(PING, FLAG_ACK, 0, &ping_payload);
    peer.send_headers(3, true, POST);
    let expected =
        ["GOAWAY 0 last=2147483647 code=0", "PING 0", "GOAWAY 0 last=1 code=0", "RST_STREAM 3 code=7"];
    assert_eq!(peer.take_frames(), expected);
    assert!(!peer.session.is_finished());
    peer.send_response_head(0, 204, None);
    assert!(peer.session.is_finished());
}

#[test]
fn refuse_streams_above_limit_and_allow_cancelling_all() {
    let mut peer = Peer::connect_http2(&[]);
    let stream_ids = (1..).step_by(2).take(MAX_STREAM_COUNT + 1);
    stream_ids.clone().for_each(|stream_id| peer.send_headers(stream_id, true, POST));
    stream_ids.for_each(|stream_id| peer.send_frame(RST_STREAM, 0, stream_id, &CANCEL.to_be_bytes()));
    assert_eq!(peer.take_frames(), ["RST_STREAM 20001 code=7"]);
    assert!(peer.sink.bodies.is_empty() && !peer.session.is_finished());
}

#[test]
fn close_connection_on_floods() {
    let floods: [fn(&mut Peer, u32); 5] = [
        |peer, _| peer.send_frame(PING, 0, 0, &[0; 8]),
        |peer, _| peer.send_frame(SETTINGS, 0, 0, &[]),
        |peer, _| peer.send_frame(DATA, 0, 1, &[]),
        |peer, index| peer.send_frame(if index == 0 { HEADERS } else { CONTINUATION }, 0, 3, &[]),
        |peer, index| {
            peer.send_headers(3 + 2 * index, true, POST);
            peer.send_frame(RST_STREAM, 0, 3 + 2 * index, &CANCEL.to_be_bytes());
        },
    ];
    for send_frames in floods {
        let mut peer = Peer::connect_http2(&[]);
        peer.send_headers(1, false, POST);
        let is_closed = (0..=3 * MAX_STREAM_COUNT as u32).any(|index| {
            send_frames(&mut peer, index);
            peer.session.is_finished()
        });
        assert!(is_closed && peer.take_frames().pop().unwrap().ends_with("code=11"));
    }
}

#[test]
fn give_connection_window_to_blocked_responses_in_turn() {
    let mut peer = Peer::connect_http2(&[(SETTINGS_INITIAL_WINDOW_SIZE, 1 << 20)]);
    for key in 0..3 {
        peer.send_headers(2 * key as u32 + 1, true, POST);
        peer.send_response_head(key, 200, None);
        peer.send_response_data(key, &vec![0; 100_000], false);
    }
    peer.take_events();
    let mut served_keys = Vec::new();
    for _ in 0..4 {
        peer.send_frame(WINDOW_UPDATE, 0, 0, &1u32.to_be_bytes());
        let keys = peer.take_events().into_iter().map(|event| event["resume ".len()..].parse().unwrap());
        served_keys.extend(keys.filter(|&key| peer.send_response_data(key, b"ab", false) > 0));
    }
    assert_eq!(served_keys, [1, 2, 0, 1]);
}
