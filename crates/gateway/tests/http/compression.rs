//! The gzip coding of catch-up reads.

use std::io::Read;

use rand::{RngCore, SeedableRng};
use tailwater_types::Unavailability;

use crate::client::{JSON, TEXT, read_until_closed};
use crate::server::run_test;

const GZIP: (&str, &str) = ("accept-encoding", "br, gzip");

fn build_messages(count: usize) -> String {
    let messages: Vec<_> =
        (0..count).map(|index| format!(r#"{{"type":"text-delta","id":{index}}}"#)).collect();
    format!("[{}]", messages.join(","))
}

#[test]
fn compress_catch_up_reads_on_request() {
    run_test(async |server| {
        let clients = [server.create_http1_client(), server.create_http2_client().await];
        clients[0].create_stream("s", &[JSON], build_messages(100_000)).await;
        for client in &clients {
            for target in ["s", "s?tail_messages=50", "s?tail_bytes=1000000&max_bytes=500000"] {
                let (plain, reply) =
                    (client.send_get(target).await, client.send("GET", target, &[GZIP], "").await);
                let encodings = [&plain, &reply].map(|reply| reply.get_header("content-encoding"));
                assert_eq!(encodings, [None, Some("gzip")], "{target}");
                let tag = format!("W/{}", plain.get_header("etag").unwrap());
                let unmodified = client.send("GET", target, &[GZIP, ("if-none-match", &tag)], "").await;
                assert_eq!((unmodified.get_status(), unmodified.get_header("content-encoding")), (304, None));
                assert_eq!([&reply, &unmodified].map(|reply| reply.get_header("etag")), [Some(&*tag); 2]);
                for reply in [&plain, &reply, &unmodified] {
                    assert_eq!(reply.get_header("vary"), Some("Accept-Encoding"));
                }
                let (encoded, mut decoded) = (reply.read_body().await, Vec::new());
                flate2::read::GzDecoder::new(&encoded[..]).read_to_end(&mut decoded).unwrap();
                assert!(decoded == plain.read_body().await && encoded.len() < decoded.len() / 4, "{target}");
            }
        }
    });
}

#[test]
fn send_a_burst_of_large_reads_partly_uncompressed_beside_live_traffic() {
    run_test(async |server| {
        let client = server.create_http2_client().await;
        client.create_stream("s", &[TEXT], "text".repeat(2 << 20)).await;
        client.create_stream("live", &[TEXT], "").await;
        let mut encodings = Vec::new();
        while !encodings.contains(&None) {
            client.append_bytes("live", &[TEXT], "a").await;
            encodings.push(
                client.send("GET", "s", &[GZIP], "").await.get_header("content-encoding").map(String::from),
            );
            assert!(encodings.len() < 100, "every response is compressed");
        }
        assert_eq!(encodings[0].as_deref(), Some("gzip"));
    });
}

#[test]
fn send_short_random_live_and_http10_bodies_unchanged() {
    run_test(async |server| {
        let (client, mut content) = (server.create_http1_client(), vec![0; 10_000]);
        rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut content);
        client.create_stream("random", &[], content).await;
        client.create_stream("s", &[JSON], build_messages(1000)).await;
        for target in ["random", "s?tail_messages=2", "s?offset=-1&live=long-poll", "s?offset=-1&live=sse"] {
            let reply = client.send("GET", target, &[GZIP], "").await;
            assert_eq!((reply.get_status(), reply.get_header("content-encoding")), (200, None), "{target}");
        }
        let socket = server.send_raw("GET /v1/stream/s HTTP/1.0\r\naccept-encoding: gzip\r\n\r\n").await;
        assert!(read_until_closed(socket).await.ends_with(&build_messages(1000)));
    });
}

#[test]
fn abort_compressed_response_when_later_page_fails() {
    run_test(async |server| {
        let clients = [server.create_http1_client(), server.create_http2_client().await];
        clients[0].create_stream("s", &[TEXT], vec![b'x'; 8 << 20]).await;
        for client in clients {
            let mut read_count = 0;
            let refusal = server.refusal.clone();
            refusal.set(None);
            server.set_read_filter(move |result| {
                read_count += 1;
                refusal.set((read_count > 1).then_some(Unavailability::StorageCorrupt));
                result
            });
            let reply = client.send("GET", "s", &[GZIP], "").await;
            assert_eq!(reply.get_header("content-encoding"), Some("gzip"));
            assert!(reply.try_read_body().await.is_err());
        }
    });
}
