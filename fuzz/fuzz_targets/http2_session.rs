//! An HTTP/2 connection whose input arrives in pieces, while its requests are answered.
//! Half of the inputs are arbitrary bytes. The others are frames with valid lengths and few stream IDs.

#![no_main]

mod session;

use tailwater_fuzz::Input;
use tailwater_http::frame;

fn build_frames(mut input: Input) -> Vec<u8> {
    let mut frames = Vec::new();
    while !input.0.is_empty() {
        let (kind, flags, stream_id) = (input.take_byte() % 11, input.take_byte(), input.take_byte() % 16);
        let payload: Vec<_> = (0..input.take_byte()).map(|_| input.take_byte()).collect();
        frame::write_frame(&mut frames, kind, flags, stream_id.into(), &payload);
    }
    frames
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&mode, input)) = input.split_first() else { return };
    let bytes = if mode % 2 == 0 { input.to_vec() } else { build_frames(Input(input)) };
    session::send_in_pieces(session::Peer::connect_http2(&[]), &bytes, usize::from(mode / 2) + 1);
});
