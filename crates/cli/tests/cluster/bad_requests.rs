//! Bad input on the client port and the peer port gets a clear error, stores nothing and harms no
//! other request.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};
use tailwater_types::limits::{MAX_APPEND_BYTES, MAX_HEADER_VALUE_BYTES, MAX_NAME_BYTES};

use crate::support::{
    BINARY_TYPE, EventReader, RecordedStream, assert_problem, generate_bytes, get_listen_address, send_once,
    send_with_retries, start_cluster,
};

const APPEND_HEAD: &str =
    "POST /v1/stream/chat HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/octet-stream\r\n";

/// Runs `send_bad_input` while the stream `chat` has 5 bytes and an open tail. Both must be unaffected.
fn check_input_is_harmless(send_bad_input: impl FnOnce(&TestCluster)) {
    let cluster = start_cluster(ClusterOptions::default());
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    stream.append_bytes(0, b"Hello");
    let mut reader = EventReader::open(stream.get_url(0), 0);
    send_bad_input(&cluster);
    for node_index in 0..3 {
        stream.append_bytes(node_index, b" again");
        stream.assert_reads_back(node_index);
    }
    reader.assert_receives(stream.get_content());
}

/// Sends `bytes`, ends the upload, and returns what arrives until the node closes the connection.
fn exchange_raw_bytes(address: &str, bytes: &[u8]) -> String {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    // The node may answer and close before it has read everything.
    let _ = socket.write_all(bytes).and_then(|()| socket.shutdown(Shutdown::Write));
    let mut response = Vec::new();
    if let Err(error) = socket.read_to_end(&mut response) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset, "{address} did not close the connection");
    }
    String::from_utf8_lossy(&response).into_owned()
}

#[test]
fn reject_malformed_offsets_and_queries() {
    check_input_is_harmless(|cluster| {
        for (query, expected_code) in [
            ("offset=abc", "invalid_offset"),
            ("offset=-2", "invalid_offset"),
            ("offset=1.5", "invalid_offset"),
            ("offset=1_2_3", "invalid_offset"),
            ("offset=99999999999999999999999", "invalid_offset"),
            ("offset=6", "offset_beyond_tail"),
            ("offset=6&live=sse", "offset_beyond_tail"),
            ("offset=9999999999999999&live=long-poll", "offset_beyond_tail"),
            ("offset=0&offset=1", "invalid_query"),
            ("offset=0&live=websocket", "invalid_query"),
            ("live=sse", "invalid_query"),
        ] {
            let url = cluster.get_stream_url(0, &format!("chat?{query}"));
            assert_problem(&send_with_retries("GET", &url, &[], &[]), 400, expected_code);
        }
    });
}

#[test]
fn reject_malformed_headers() {
    check_input_is_harmless(|cluster| {
        let (url, long_id) = (cluster.get_stream_url(0, "chat"), "p".repeat(MAX_HEADER_VALUE_BYTES + 1));
        for (id, epoch, sequence) in [
            ("p", "0", "one"),
            ("p", "-1", "0"),
            ("p", "0", "9007199254740992"),
            ("", "0", "0"),
            (&long_id, "0", "0"),
        ] {
            let headers =
                [BINARY_TYPE, ("producer-id", id), ("producer-epoch", epoch), ("producer-seq", sequence)];
            assert_problem(&send_once("POST", &url, &headers, b"x"), 400, "invalid_header");
        }
        assert_problem(
            &send_once("POST", &url, &[BINARY_TYPE, ("producer-id", "p")], b"x"),
            400,
            "invalid_header",
        );
        assert_problem(&send_once("POST", &url, &[BINARY_TYPE], b""), 400, "empty_append");
        let response = send_with_retries("POST", &url, &[("content-type", "text/plain")], b"x");
        assert_problem(&response, 409, "content_type_mismatch");

        let new_url = cluster.get_stream_url(0, "new");
        for header in [("stream-ttl", "soon"), ("stream-expires-at", "tomorrow")] {
            assert_problem(&send_once("PUT", &new_url, &[header], b"x"), 400, "invalid_header");
        }
        let response = send_once("PUT", &new_url, &[("content-type", "application/json")], b"{\"a\":");
        assert_problem(&response, 400, "invalid_json");
        assert_problem(&send_with_retries("GET", &new_url, &[], &[]), 404, "stream_not_found");
    });
}

#[test]
fn reject_invalid_names() {
    check_input_is_harmless(|cluster| {
        for name in [&"n".repeat(MAX_NAME_BYTES + 1), "line%0Abreak", "%FF"] {
            assert_problem(
                &send_once("PUT", &cluster.get_stream_url(0, name), &[], b"x"),
                400,
                "invalid_name",
            );
        }
        let mut stream = RecordedStream::create(cluster, 0, &"n".repeat(MAX_NAME_BYTES));
        stream.append_bytes(1, b"longest name");
        stream.assert_reads_back(2);
    });
}

#[test]
fn reject_oversized_requests() {
    check_input_is_harmless(|cluster| {
        let (address, byte_count) = (get_listen_address(cluster, 0, "http"), MAX_APPEND_BYTES + 1);
        let body = "x".repeat(byte_count);
        for (expected_status, request_rest) in [
            (413, format!("Content-Length: {byte_count}\r\n\r\n{body}")),
            (413, format!("Transfer-Encoding: chunked\r\n\r\n{byte_count:x}\r\n{body}\r\n0\r\n\r\n")),
            (431, format!("X-Padding: {}\r\nContent-Length: 1\r\n\r\nx", &body[..70_000])),
        ] {
            for is_half_closed in [false, true] {
                let mut socket = TcpStream::connect(&address).unwrap();
                socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
                socket.write_all(format!("{APPEND_HEAD}{request_rest}").as_bytes()).unwrap();
                if is_half_closed {
                    socket.shutdown(Shutdown::Write).unwrap();
                }
                let mut status_line = [0; 12];
                socket.read_exact(&mut status_line).unwrap();
                assert_eq!(String::from_utf8_lossy(&status_line), format!("HTTP/1.1 {expected_status}"));
            }
        }
        let url = cluster.get_stream_url(0, "chat");
        assert_problem(&send_once("POST", &url, &[BINARY_TYPE], body.as_bytes()), 413, "body_too_large");
    });
}

#[test]
fn store_nothing_from_aborted_upload() {
    check_input_is_harmless(|cluster| {
        for framing in
            ["Content-Length: 1000\r\n\r\npartial", "Transfer-Encoding: chunked\r\n\r\n7\r\npartial\r\n"]
        {
            let request = format!("{APPEND_HEAD}Stream-Closed: true\r\n{framing}");
            let response = exchange_raw_bytes(&get_listen_address(cluster, 0, "http"), request.as_bytes());
            assert!(
                response.starts_with("HTTP/1.1 400") && response.contains("incomplete_body"),
                "{response}"
            );
        }
    });
}

#[test]
fn close_client_connection_that_sends_garbage() {
    check_input_is_harmless(|cluster| {
        let address = get_listen_address(cluster, 0, "http");
        let response = exchange_raw_bytes(&address, &generate_bytes(1, 1_000));
        assert!(response.starts_with("HTTP/1.1 400"), "{response}");
        exchange_raw_bytes(
            &address,
            &[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &generate_bytes(2, 1_000)[..]].concat(),
        );
    });
}

#[test]
fn close_peer_connection_that_sends_garbage() {
    const PREAMBLE: &[u8] = b"TWPR\x08\0\0\0";
    check_input_is_harmless(|cluster| {
        let inputs = [
            generate_bytes(1, 100_000),
            b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".to_vec(),
            b"TWPR\xff\0\0\0".to_vec(),
            // A frame with an excessive length, one with a wrong checksum, and a truncated one.
            [PREAMBLE, &[0xff; 8]].concat(),
            [PREAMBLE, b"\x04\0\0\0\0\0\0\0junk"].concat(),
            [PREAMBLE, b"\x40\0\0\0\0\0\0\0junk"].concat(),
        ];
        for node_index in 0..3 {
            let get_rejected_count =
                || cluster.get_metric(node_index, "tailwater_peer_rejected_connections_total");
            let expected_count = get_rejected_count() + inputs.len() as f64;
            for input in &inputs {
                exchange_raw_bytes(&get_listen_address(cluster, node_index, "peer"), input);
            }
            wait_until("every connection is rejected", || get_rejected_count() >= expected_count);
        }
    });
}
