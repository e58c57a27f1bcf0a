//! HPACK (RFC 7541).

mod decoder;
mod encoder;
mod huffman;
mod primitives;
mod table;

pub use decoder::Decoder;
pub use encoder::RequestEncoder;
pub(crate) use encoder::ResponseEncoder;

use crate::Malformed;

const MALFORMED_BLOCK: Malformed = Malformed("a field block is not valid HPACK");

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FieldList;

    fn decode_fields(decoder: &mut Decoder, block: &[u8]) -> Vec<String> {
        let mut fields = FieldList::default();
        decoder.decode_block(block, &mut fields).unwrap();
        fields.iter_fields().map(|(name, value)| format!("{name}={}", value.escape_ascii())).collect()
    }

    #[test]
    fn round_trip_requests_through_evictions_and_size_update() {
        let (mut encoder, mut decoder) = (RequestEncoder::default(), Decoder::default());
        for index in 0..500 {
            if index == 300 {
                encoder.limit_table_size(200);
            }
            let (id, mut block) = (format!("{:033}", index % 70), Vec::new());
            encoder.encode_field(":method", b"POST", &mut block);
            encoder.encode_field(":path", b"/a", &mut block);
            encoder.encode_field("producer-id", id.as_bytes(), &mut block);
            let expected = [":method=POST", ":path=/a", &format!("producer-id={id}")];
            assert_eq!(decode_fields(&mut decoder, &block), expected);
        }
    }

    #[test]
    fn round_trip_responses_at_every_table_size() {
        let (mut encoder, mut decoder) = (ResponseEncoder::default(), Decoder::default());
        for limit_bytes in (0..200).rev() {
            encoder.limit_table_size(limit_bytes);
            for status in [200, 409] {
                let mut block = Vec::new();
                encoder.encode_status(status, &mut block);
                encoder.encode_static_field("cache-control", "no-store", &mut block);
                encoder.encode_variable_field("producer-seq", b"7", &mut block);
                let expected = [&format!(":status={status}"), "cache-control=no-store", "producer-seq=7"];
                assert_eq!(decode_fields(&mut decoder, &block), expected);
            }
        }
    }

    #[test]
    fn bound_fields_that_repeat_large_table_entry() {
        let mut block = Vec::new();
        RequestEncoder::default().encode_field("a", &[b'x'; 4000], &mut block);
        block.extend([0x80 | 62; 10_000]);
        assert_eq!(decode_fields(&mut Decoder::default(), &block).len(), 16);
    }
}
