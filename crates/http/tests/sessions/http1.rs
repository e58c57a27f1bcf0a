//! HTTP/1.1 framing and persistence.

use crate::peer::Peer;

const POST: &str = "POST /a HTTP/1.1\r\nHost: h\r\n";
const GET: &str = "GET /b?c=d HTTP/1.1\r\nHost: h\r\n\r\n";

fn send_request(request: &str) -> Peer {
    let mut peer = Peer::default();
    peer.send_bytes(request.as_bytes());
    peer
}

#[test]
fn serve_pipelined_requests_split_at_every_length() {
    let input = format!(
        "{POST}Content-Length: 3\r\n\r\nabc\r\n{POST}Transfer-Encoding: Chunked\r\n\r\n\
         2;x=y\r\nde\r\nA\r\n0123456789\r\n0\r\nTrailer: t\r\n\r\nGET http://h/b?c=d#e HTTP/1.1\r\nHost: h\r\n\r\n"
    );
    for read_length in 1..=input.len() {
        let mut peer = Peer::default();
        for part in input.as_bytes().chunks(read_length) {
            peer.send_bytes(part);
            while !peer.session.is_accepting_input() {
                peer.send_response_head(0, 204, Some(0));
                peer.send_bytes(&[]);
            }
        }
        let expected = ["POST /a", "body abc", "POST /a", "body de0123456789", "GET /b c=d", "body "];
        assert_eq!(peer.take_events(), expected, "read_length {read_length}");
        assert_eq!(peer.take_text(), "HTTP/1.1 204 No Content\r\n\r\n".repeat(3));
    }
}

fn assert_closes_after_refusal(request: &str, expected_events: &[&str]) {
    let mut peer = send_request(&format!("{request}{GET}"));
    peer.send_response_head(0, 400, Some(0));
    peer.send_bytes(&[]);
    assert_eq!(peer.take_events(), expected_events, "{request:?}");
    assert!(peer.take_text().contains("connection: close") && peer.session.is_finished(), "{request:?}");
}

#[test]
fn refuse_ambiguous_heads() {
    for fields in [
        "Content-Length: 1\r\nTransfer-Encoding: chunked",
        "Content-Length: 1\r\nContent-Length: 2",
        "Content-Length: 1, 1",
        "Content-Length: +1",
        "Content-Length:",
        "Content-Length: 18446744073709551616",
        "Content-Length : 1",
        "Transfer-Encoding: gzip, chunked",
        "Transfer-Encoding: identity",
        "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked",
        "Transfer-Encoding:\r\n chunked",
        "A: b\rContent-Length: 1",
        "Host: other",
    ] {
        assert_closes_after_refusal(&format!("{POST}{fields}\r\n\r\n0\r\n\r\n"), &["malformed"]);
    }
    assert_closes_after_refusal("GET / HTTP/1.1\r\n\r\n", &["malformed"]);
    assert_closes_after_refusal("POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n", &["malformed"]);
    assert_closes_after_refusal(&format!("{POST}{}\r\n", "A: b\r\n".repeat(100)), &["too large"]);
    assert_closes_after_refusal(&format!("{POST}A: {}\r\n\r\n", "b".repeat(64 << 10)), &["too large"]);
}

#[test]
fn refuse_ambiguous_chunks() {
    let long_extension = format!("1;{}\r\na\r\n", "x".repeat(8 << 10));
    for chunks in [
        "1\na\r\n",
        "1;x\ny\r\na\r\n",
        "1;x\ry\r\na\r\n",
        "1\r\nab\r\n",
        "1\r\na\n",
        "\r\n",
        "+1\r\na\r\n",
        "0x1\r\na\r\n",
        "10000000000000001\r\na\r\n",
        "0\r\nGET / HTTP/1.1\r\n",
        &long_extension,
    ] {
        let request = format!("{POST}Transfer-Encoding: chunked\r\n\r\n{chunks}0\r\n\r\n");
        assert_closes_after_refusal(&request, &["POST /a", "invalid body"]);
    }
}

#[test]
fn discard_body_after_early_response() {
    let mut peer = send_request(&format!("{POST}Content-Length: {}\r\n\r\n", GET.len()));
    peer.send_response_head(0, 413, Some(0));
    peer.send_bytes(GET.repeat(2).as_bytes());
    assert_eq!(peer.take_events(), ["POST /a", "GET /b c=d", "body "]);
}

#[test]
fn send_continue_or_close() {
    let request = format!("{POST}Expect: 100-Continue\r\nContent-Length: 1\r\n\r\n");
    let mut peer = send_request(&request);
    peer.session.send_continue(0, &mut peer.output);
    assert_eq!(peer.take_text(), "HTTP/1.1 100 Continue\r\n\r\n");

    let mut peer = send_request(&request);
    peer.send_response_head(0, 413, Some(0));
    assert!(peer.take_text().contains("connection: close") && peer.session.is_finished());
}

#[test]
fn frame_response_by_version_and_method() {
    for (request_start, length, expected) in [
        ("GET / HTTP/1.1", Some(17), "content-length: 17\r\n\r\n0123456789abcdefg"),
        ("GET / HTTP/1.1", None, "transfer-encoding: chunked\r\n\r\n11\r\n0123456789abcdefg\r\n0\r\n\r\n"),
        ("HEAD / HTTP/1.1", Some(17), "content-length: 17\r\n\r\n"),
        ("GET / HTTP/1.0", Some(0), "content-length: 0\r\nconnection: close\r\n\r\n"),
        (
            "GET / HTTP/1.0\r\nConnection: Keep-Alive",
            Some(0),
            "content-length: 0\r\nconnection: keep-alive\r\n\r\n",
        ),
        ("GET / HTTP/1.0\r\nConnection: Keep-Alive", None, "connection: close\r\n\r\n0123456789abcdefg"),
        (
            "GET / HTTP/1.1\r\nConnection: TE, Close",
            Some(0),
            "content-length: 0\r\nconnection: close\r\n\r\n",
        ),
    ] {
        let mut peer = send_request(&format!("{request_start}\r\nHost: h\r\n\r\n"));
        if peer.send_response_head(0, 200, length) {
            peer.send_response_data(0, b"0123456789abcdefg", true);
        }
        assert_eq!(peer.take_text(), format!("HTTP/1.1 200 OK\r\n{expected}"));
        assert_eq!(peer.session.is_finished(), expected.contains("close"), "{request_start}");
    }
}

#[test]
fn omit_response_field_with_control_character() {
    let mut peer = send_request(GET);
    peer.session
        .send_head(0, 204, None, &mut peer.output, |writer| assert!(!writer.add_bytes("a", b"b\r\nc: d")));
    assert_eq!(peer.take_text(), "HTTP/1.1 204 No Content\r\n\r\n");
}
