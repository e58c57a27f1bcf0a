//! Arbitrary HPACK field blocks of one connection. The fields of each also survive the encoder.

#![no_main]

use tailwater_http::hpack::{Decoder, RequestEncoder};
use tailwater_http::{FieldList, MAX_HEAD_BYTES};

libfuzzer_sys::fuzz_target!(|blocks: Vec<&[u8]>| {
    let (mut decoder, mut fields) = (Decoder::default(), FieldList::default());
    let (mut second_decoder, mut second_fields) = (Decoder::default(), FieldList::default());
    let mut encoder = RequestEncoder::default();
    for block in blocks {
        if decoder.decode_block(block, &mut fields).is_err() {
            return;
        }
        let byte_count: usize = fields.iter_fields().map(|(name, value)| name.len() + value.len()).sum();
        assert!(byte_count <= MAX_HEAD_BYTES, "the fields have {byte_count} bytes");
        let mut second_block = Vec::new();
        fields.iter_fields().for_each(|(name, value)| encoder.encode_field(name, value, &mut second_block));
        second_decoder.decode_block(&second_block, &mut second_fields).unwrap();
        assert!(second_fields.iter_fields().eq(fields.iter_fields()));
    }
});
