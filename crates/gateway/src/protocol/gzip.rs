//! The gzip coding of catch-up reads. See `journal/reads-from-the-end.md`.
//!
//! A compressor takes about 300 KB, which a slow client must not hold. Each part of a body is therefore compressed by
//! itself, into deflate blocks that end at a byte. Together they form one gzip member (RFC 1952).

use std::cell::RefCell;

use flate2::{Compress, Compression, Crc, FlushCompress};

const LEVEL: u32 = 2;
/// A shorter body fits into one packet.
pub const MIN_BODY_BYTES: u64 = 1 << 10;
/// The prefix of a body that decides whether it is compressible.
const SAMPLE_BYTES: usize = 2 << 10;
/// Deflate, without a name or a time, from an unknown system.
const MEMBER_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];

thread_local! {
    static COMPRESSOR: RefCell<Compress> = RefCell::new(Compress::new(Compression::new(LEVEL), false));
}

/// Returns whether a line of `Accept-Encoding` lists gzip with a weight above zero.
pub fn is_gzip_accepted(value: &[u8]) -> bool {
    str::from_utf8(value).unwrap_or_default().split(',').any(|element| {
        let (coding, weight) = element.split_once(';').unwrap_or((element, "q=1"));
        let weight = weight.trim().strip_prefix(['q', 'Q']).and_then(|text| text.strip_prefix('='));
        coding.trim().eq_ignore_ascii_case("gzip") && weight.and_then(|text| text.parse().ok()) > Some(0f32)
    })
}

/// Returns whether a body that starts with `prefix` is likely to shrink by an eighth.
pub fn is_compressible(prefix: &[u8]) -> bool {
    let sample = &prefix[..prefix.len().min(SAMPLE_BYTES)];
    // A page can be too short to show a gain.
    if (sample.len() as u64) < MIN_BODY_BYTES {
        return true;
    }
    let mut output = Vec::new();
    compress_blocks(sample, FlushCompress::Finish, &mut output);
    output.len() < sample.len() / 8 * 7
}

/// Appends blocks that refer to no earlier ones to `output`.
fn compress_blocks(data: &[u8], flush: FlushCompress, output: &mut Vec<u8>) {
    // Above zlib's `deflateBound`, so that one call completes the flush.
    output.reserve(data.len() + data.len() / 4 + 64);
    COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.reset();
        compressor.compress_vec(data, output, flush).expect("a reset compressor accepts any input");
        let is_complete = compressor.total_in() == data.len() as u64 && output.len() < output.capacity();
        assert!(is_complete, "{} bytes exceed the bound of their compressed size", data.len());
    });
}

/// Encodes the consecutive parts of one body.
#[derive(Default)]
pub struct GzipEncoder {
    checksum: Crc,
    is_started: bool,
}

impl GzipEncoder {
    pub fn encode_part(&mut self, data: &[u8], is_last: bool) -> Vec<u8> {
        let mut output = Vec::new();
        if !std::mem::replace(&mut self.is_started, true) {
            output.extend(MEMBER_HEADER);
        }
        self.checksum.update(data);
        compress_blocks(data, if is_last { FlushCompress::Finish } else { FlushCompress::Sync }, &mut output);
        if is_last {
            output.extend([self.checksum.sum(), self.checksum.amount()].map(u32::to_le_bytes).as_flattened());
        }
        // The backlog charges a part that waits by its length.
        output.shrink_to_fit();
        output
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn accept_gzip_only_with_a_positive_weight() {
        for value in ["gzip", "br, GZIP", "deflate;q=1, gzip ; Q=0.5"] {
            assert!(is_gzip_accepted(value.as_bytes()), "{value}");
        }
        for value in ["", "identity", "br, zstd", "gzip;q=0", "gzip; q=0.000", "gzip;q=", "gzipped"] {
            assert!(!is_gzip_accepted(value.as_bytes()), "{value}");
        }
    }

    #[test]
    fn decode_interleaved_bodies_as_one_member_each() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let mut bodies: [(GzipEncoder, Vec<u8>, Vec<u8>); 2] = Default::default();
        for index in 0..200 {
            let (encoder, content, encoded) = &mut bodies[index % 2];
            let (length, mask) = (random.random_range(1..=1 << (index % 18)), [0x03, 0x7f, 0xff][index % 3]);
            let part: Vec<u8> = (0..length).map(|_| random.random::<u8>() & mask).collect();
            encoded.extend(encoder.encode_part(&part, index >= 198));
            content.extend(part);
        }
        for (_, content, encoded) in bodies {
            let mut decoded = Vec::new();
            flate2::read::GzDecoder::new(&encoded[..]).read_to_end(&mut decoded).unwrap();
            assert!(decoded == content);
        }
    }
}
