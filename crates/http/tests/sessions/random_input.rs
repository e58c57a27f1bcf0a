//! Seeded random input, interleaved with responses. The sink and the peer check the invariants.

use std::collections::BTreeSet;

use rand::prelude::*;
use tailwater_http::frame::*;

use crate::peer::{POST, Peer};

/// Sends `input` in random parts, with random corruption, and answers requests at random moments.
/// Returns the number of requests that began.
fn run_session(rng: &mut SmallRng, peer: &mut Peer, mut input: Vec<u8>) -> usize {
    for _ in 0..rng.random_range(0..3) {
        let index = rng.random_range(0..input.len());
        match rng.random_range(0..3) {
            0 => input[index] ^= 1 << rng.random_range(0..8),
            1 => input.insert(index, *b"\r\n0 :\xff".choose(rng).unwrap()),
            _ => _ = input.remove(index),
        }
    }
    let (mut rest, mut sending_keys, mut request_count) = (&input[..], BTreeSet::new(), 0);
    while !rest.is_empty() && !peer.session.is_finished() {
        // At most nine bytes, so that no call both cancels a request and reuses its key.
        peer.send_bytes(rest.split_off(..rng.random_range(1..=9).min(rest.len())).unwrap());
        request_count += peer.take_events().iter().filter(|event| event.starts_with("POST")).count();
        sending_keys.retain(|key| peer.sink.bodies.contains_key(key));
        let Some(key) = peer.sink.bodies.keys().copied().choose(rng) else { continue };
        match rng.random_range(0..400) {
            0 => peer.session.begin_shutdown(&mut peer.output),
            1 => peer.session.run_maintenance(&mut peer.output),
            2 => peer.session.abandon_body(key),
            3 => {
                peer.session.abort_response(key, &mut peer.output);
                peer.sink.bodies.remove(&key);
            }
            100.. => {}
            _ if sending_keys.insert(key) => {
                _ = peer.send_response_head(key, 200, rng.random_bool(0.5).then_some(0))
            }
            _ => _ = peer.send_response_data(key, &[0; 30_000], rng.random()),
        }
        sending_keys.retain(|key| peer.sink.bodies.contains_key(key));
    }
    request_count
}

fn generate_frames(rng: &mut SmallRng, peer: &mut Peer) -> Vec<u8> {
    let (mut input, mut last_id) = (peer.encode_headers(1, false, POST), 1);
    for _ in 0..40 {
        let stream_id = rng.random_range(0..=last_id) | 1;
        match rng.random_range(0..20) {
            0..6 => {
                last_id += 2;
                let value = rng.random_range(0..3).to_string();
                let field = (*["content-length", "a", "b"].choose(rng).unwrap(), &value[..]);
                input.extend(peer.encode_headers(last_id, rng.random(), &[POST, &[field]].concat()));
            }
            6..11 => write_frame(&mut input, DATA, rng.random_range(0..2), stream_id, b"a"),
            11..13 => write_reset(&mut input, stream_id, CANCEL),
            13..17 => write_window_update(
                &mut input,
                *[0, stream_id].choose(rng).unwrap(),
                1 << rng.random_range(0..28),
            ),
            17 => write_settings(&mut input, &[(*[1, 4].choose(rng).unwrap(), rng.random_range(0..5000))]),
            18 => input.extend(peer.encode_headers(last_id, true, &[("trailer", "t")])),
            _ => write_frame(&mut input, PING, FLAG_ACK, 0, b"shutdown"),
        }
    }
    input
}

#[test]
fn keep_invariants_on_random_http2_input() {
    let mut request_count = 0;
    for seed in 0..3000 {
        let (mut rng, mut peer) = (SmallRng::seed_from_u64(seed), Peer::connect_http2(&[]));
        let input = generate_frames(&mut rng, &mut peer);
        request_count += run_session(&mut rng, &mut peer, input);
        let frames = peer.take_frames();
        let is_error = |frame: &&String| frame.starts_with("GOAWAY") && !frame.ends_with("code=0");
        assert!(frames.iter().rev().skip(1).find(is_error).is_none(), "seed {seed}: {frames:?}");
    }
    assert!(request_count > 10_000, "only {request_count} requests began");
}

#[test]
fn keep_invariants_on_random_http1_input() {
    let endings = [
        "\r\n",
        "Content-Length: 3\r\n\r\nabc",
        "Expect: 100-continue\r\nContent-Length: 1\r\n\r\na",
        "Transfer-Encoding: chunked\r\n\r\n2;a\r\nbc\r\n0\r\nA: b\r\n\r\n",
    ];
    let mut request_count = 0;
    for seed in 0..3000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let build_request =
            |_| format!("POST /a HTTP/1.1\r\nHost: h\r\n{}", endings.choose(&mut rng).unwrap());
        let input: String = (0..10).map(build_request).collect();
        request_count += run_session(&mut rng, &mut Peer::default(), input.into_bytes());
    }
    assert!(request_count > 5000, "only {request_count} requests began");
}
