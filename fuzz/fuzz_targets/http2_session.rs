//! An HTTP/2 connection whose input arrives in pieces, while its requests are answered.
//! Half of the inputs are arbitrary bytes. The others are frames with valid lengths and few stream IDs, of which
//! some are enlarged and repeated, so that a short input reaches the limits on sizes and counts.

#![no_main]

mod session;

use tailwater_fuzz::Input;
use tailwater_http::frame;

/// Above the limits on a field block, and on frames that advance no request.
const MAX_GENERATED_BYTES: usize = 600 << 10;
/// Incomplete field blocks are parsed again for each piece, so long inputs get longer pieces.
const MAX_PIECE_COUNT: usize = 4096;

fn build_frames(mut input: Input) -> Vec<u8> {
    let mut frames = Vec::new();
    while !input.0.is_empty() && frames.len() < MAX_GENERATED_BYTES {
        let (kind, flags, stream_id) = (input.take_byte() % 11, input.take_byte(), input.take_byte() % 16);
        let mut payload: Vec<_> = (0..input.take_byte()).map(|_| input.take_byte()).collect();
        let modifiers = input.take_byte();
        if modifiers % 16 == 15 {
            payload.resize(frame::MAX_PAYLOAD_BYTES >> (input.take_byte() % 4), 0);
        }
        let frame_count = if modifiers / 16 == 15 { 1 << (input.take_byte() % 16) } else { 1 };
        for _ in 0..frame_count.min(MAX_GENERATED_BYTES / (frame::HEADER_BYTES + payload.len())) {
            frame::write_frame(&mut frames, kind, flags, stream_id.into(), &payload);
        }
    }
    frames
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&mode, input)) = input.split_first() else { return };
    let bytes = if mode % 2 == 0 { input.to_vec() } else { build_frames(Input(input)) };
    let piece_length = usize::from(mode / 2) + 1 + bytes.len() / MAX_PIECE_COUNT;
    session::send_in_pieces(session::Peer::connect_http2(&[]), &bytes, piece_length);
});
