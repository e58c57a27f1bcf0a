//! An HTTP/1.1 connection whose input arrives in pieces, while its requests are answered.

#![no_main]

mod session;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&piece_length, input)) = input.split_first() else { return };
    session::send_in_pieces(session::Peer::default(), input, usize::from(piece_length) + 1);
});
