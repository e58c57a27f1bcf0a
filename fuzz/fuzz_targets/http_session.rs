//! An HTTP/1.1 or HTTP/2 connection whose input arrives in pieces, while its requests are answered.

#![no_main]

#[allow(dead_code)]
#[path = "../../crates/http/tests/sessions/peer.rs"]
mod peer;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&mode, input)) = input.split_first() else { return };
    let mut peer = if mode % 2 == 0 { peer::Peer::default() } else { peer::Peer::connect_http2(&[]) };
    for (index, piece) in input.chunks(usize::from(mode / 2) + 1).enumerate() {
        if peer.session.is_finished() {
            return;
        }
        peer.send_bytes(piece);
        if let (2, Some(&key)) = (index % 3, peer.sink.bodies.keys().next()) {
            peer.send_response_head(key, 204, Some(0));
        }
    }
});
