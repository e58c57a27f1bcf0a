//! The server's side of a fuzzed HTTP connection.

#[allow(dead_code)]
#[path = "../../../crates/http/tests/sessions/peer.rs"]
mod peer;

pub use peer::Peer;

const RESPONSE_BODY: &[u8] = b"abcdefgh";

/// Delivers `input` in pieces of `piece_length` bytes, and answers one request after every third piece.
pub fn send_in_pieces(mut peer: Peer, input: &[u8], piece_length: usize) {
    for (index, piece) in input.chunks(piece_length).enumerate() {
        // A connection with unsent output keeps reading after its session has finished.
        peer.send_bytes(piece);
        if let (2, Some(&key)) = (index % 3, peer.sink.bodies.keys().next()) {
            let (status, length) = match piece[0] % 3 {
                0 => (204, Some(0)),
                1 => (200, Some(RESPONSE_BODY.len() as u64)),
                _ => (200, None),
            };
            if peer.send_response_head(key, status, length)
                && peer.send_response_data(key, RESPONSE_BODY, true) < RESPONSE_BODY.len()
            {
                peer.session.abort_response(key, &mut peer.output);
                peer.sink.bodies.remove(&key);
            }
        }
    }
}
