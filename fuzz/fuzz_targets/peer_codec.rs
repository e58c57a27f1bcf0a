//! The encoding of peer messages: arbitrary bytes, and valid encodings with a few bytes replaced.

#![no_main]

use tailwater_fuzz::Input;
use tailwater_types::{Message, codec};

fn assert_round_trip(message: &Message) -> Vec<u8> {
    let encoded = codec::encode(message);
    assert_eq!(codec::decode(&encoded).as_ref(), Ok(message));
    assert!(codec::decode::<Message>(&encoded[..encoded.len() - 1]).is_err(), "a truncated message decodes");
    encoded
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut input = Input(bytes);
    let mut modified = input.take_value().as_ref().map(assert_round_trip).unwrap_or_default();
    input.modify_bytes(&mut modified);
    for message in [bytes, &modified].into_iter().flat_map(codec::decode) {
        assert_round_trip(&message);
    }
});
