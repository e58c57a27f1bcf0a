//! The bytes of every stream, as a pure function of its seed and the byte position.
//!
//! A stream is a sequence of 4 KiB pages, each copied from a pseudo-random position of one shared corpus.
//! Generating is therefore a `memcpy` and verifying a `memcmp`. The corpus is much larger than a
//! compression window, so repetition between streams does not improve the compression ratio.

use std::io::Write;

use rand::RngCore;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const CORPUS_BYTES: usize = 32 << 20;
const PAGE_BYTES: usize = 4096;
const VOCABULARY_BITS: u64 = 12;

/// Length of the header that precedes each append to a stream with many writers.
pub const RECORD_HEADER_BYTES: usize = 16;

/// Derives a seed from `seed` and `value`.
pub fn mix_seed(seed: u64, value: u64) -> u64 {
    xxh3_64_with_seed(&value.to_le_bytes(), seed)
}

/// The offsets that a JSON message takes beyond its text: the server's separator and two quotes.
pub const MESSAGE_OVERHEAD_BYTES: usize = 3;

/// The variant of the content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ContentFormat {
    #[default]
    Text,
    TextWithoutSpaces,
    /// Each append is one JSON string. Its text is the content at the offsets that it occupies.
    Json,
}

/// Newline-delimited JSON deltas with words of a skewed frequency, like a model's streamed output.
pub struct Corpus {
    text: Vec<u8>,
    pub format: ContentFormat,
}

impl Corpus {
    /// Saved records depend on the exact result, so it uses no random number generator whose algorithm could
    /// change.
    pub fn generate(format: ContentFormat) -> Self {
        const LETTERS: &[u8; 32] = b"eeeetttaaooiinnsshrrdlcumwfgypbv";
        let create_word = |index: u64| -> Vec<u8> {
            let bits = mix_seed(1, index);
            let length = 2 + u64::from((index + 1).ilog2()) / 3 + bits % 3;
            (1..=length).map(|letter_index| LETTERS[(bits >> (5 * letter_index)) as usize % 32]).collect()
        };
        let vocabulary: Vec<Vec<u8>> = (0..1 << VOCABULARY_BITS).map(create_word).collect();
        let separator = if format == ContentFormat::TextWithoutSpaces { b'_' } else { b' ' };
        let mut text = Vec::with_capacity(CORPUS_BYTES + 2 * PAGE_BYTES);
        while text.len() < CORPUS_BYTES + PAGE_BYTES {
            text.extend_from_slice(br#"{"type":"text_delta","index":0,"text":""#);
            for _ in 0..10 + mix_seed(2, text.len() as u64) % 24 {
                // A log-uniform rank approximates Zipf's law.
                let bits = mix_seed(3, text.len() as u64);
                let rank_limit = 2 << ((bits >> 32) % VOCABULARY_BITS);
                text.push(separator);
                text.extend_from_slice(&vocabulary[(bits % rank_limit) as usize]);
            }
            text.extend_from_slice(b"\"}\n");
        }
        if format == ContentFormat::Json {
            text.iter_mut().filter(|byte| matches!(byte, b'"' | b'\n')).for_each(|byte| *byte = b'\'');
        }
        Self { text, format }
    }

    fn get_slices(&self, seed: u64, mut position: u64, mut length: usize) -> impl Iterator<Item = &[u8]> {
        std::iter::from_fn(move || {
            let page_offset = position as usize % PAGE_BYTES;
            let slice_length = length.min(PAGE_BYTES - page_offset);
            (slice_length > 0).then(|| {
                let page_start = mix_seed(seed, position / PAGE_BYTES as u64) as usize % CORPUS_BYTES;
                position += slice_length as u64;
                length -= slice_length;
                &self.text[page_start + page_offset..][..slice_length]
            })
        })
    }

    /// Appends `length` bytes of the stream with `seed`, from `position`, to `output`.
    pub fn write_content(&self, seed: u64, position: u64, length: usize, output: &mut Vec<u8>) {
        self.get_slices(seed, position, length).for_each(|slice| output.extend_from_slice(slice));
    }

    /// Appends the body of the write that occupies `length` offsets from `position`.
    pub fn write_body(&self, seed: u64, position: u64, length: usize, output: &mut Vec<u8>) {
        if self.format != ContentFormat::Json || length == 0 {
            return self.write_content(seed, position, length, output);
        }
        output.push(b'"');
        self.write_content(seed, position + 2, length - MESSAGE_OVERHEAD_BYTES, output);
        output.push(b'"');
    }

    /// Verifies a part of the JSON arrays that a read returns, and returns the position after it. The error
    /// is the position of the first wrong byte.
    pub fn verify_messages(
        &self,
        seed: u64,
        mut position: u64,
        is_in_message: &mut bool,
        mut actual: &[u8],
    ) -> Result<u64, u64> {
        loop {
            let (run, rest) = actual.split_at(memchr::memchr(b'"', actual).unwrap_or(actual.len()));
            if *is_in_message {
                self.find_mismatch(seed, position, run).map_or(Ok(()), Err)?;
                position += run.len() as u64;
            } else if !run.iter().all(|byte| b"[,] \n".contains(byte)) {
                return Err(position);
            }
            let Some((_quote, rest)) = rest.split_first() else { return Ok(position) };
            position += if *is_in_message { 1 } else { 2 };
            (*is_in_message, actual) = (!*is_in_message, rest);
        }
    }

    /// Returns the position of the first byte of `actual` that differs from the stream with `seed`.
    pub fn find_mismatch(&self, seed: u64, position: u64, actual: &[u8]) -> Option<u64> {
        let mut matched_bytes = 0;
        for expected in self.get_slices(seed, position, actual.len()) {
            let actual = &actual[matched_bytes..][..expected.len()];
            if actual != expected {
                matched_bytes +=
                    actual.iter().zip(expected).take_while(|(left, right)| left == right).count();
                return Some(position + matched_bytes as u64);
            }
            matched_bytes += expected.len();
        }
        None
    }
}

/// Draws from the exponential distribution with mean 1.
pub fn draw_exponential(rng: &mut impl RngCore) -> f64 {
    -((f64::from(rng.next_u32()) + 0.5) / 2f64.powi(32)).ln()
}

pub fn write_record_header(writer_index: u16, payload_bytes: usize, output: &mut Vec<u8>) {
    write!(output, "[w{writer_index:04x}:{payload_bytes:08x}]").expect("writing to a Vec cannot fail");
}

fn parse_record_header(header: &[u8; RECORD_HEADER_BYTES]) -> Option<(u16, usize)> {
    let fields = std::str::from_utf8(header).ok()?.strip_prefix("[w")?.strip_suffix(']')?.split_once(':')?;
    Some((u16::from_str_radix(fields.0, 16).ok()?, usize::from_str_radix(fields.1, 16).ok()?))
}

/// One verified append to a stream with many writers.
#[derive(Debug, PartialEq, Eq)]
pub struct InterleavedRecord {
    pub writer_index: u16,
    /// Payload bytes of this writer up to the end of the record.
    pub writer_length: u64,
    pub stream_position: u64,
}

/// Verifies a stream with many writers. The server chooses their order, so each append is a record with a
/// header, and each writer's payloads must continue that writer's own content.
#[derive(Default)]
pub struct InterleavedVerifier {
    /// Received bytes from `position` on.
    buffer: Vec<u8>,
    position: u64,
    writer_lengths: Vec<u64>,
}

impl InterleavedVerifier {
    pub fn add_bytes(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Discards the bytes from `position` on, which will be read again.
    pub fn truncate(&mut self, position: u64) {
        self.buffer.truncate((position - self.position) as usize);
    }

    pub fn has_partial_record(&self) -> bool {
        !self.buffer.is_empty()
    }

    /// Verifies and removes the complete records. The error is the position of the first wrong record.
    pub fn take_records(&mut self, corpus: &Corpus, stream_seed: u64) -> Result<Vec<InterleavedRecord>, u64> {
        let (mut records, mut remaining) = (Vec::new(), &self.buffer[..]);
        while let Some((header, rest)) = remaining.split_first_chunk() {
            let (writer_index, payload_bytes) = parse_record_header(header).ok_or(self.position)?;
            let Some((payload, rest)) = rest.split_at_checked(payload_bytes) else { break };
            self.writer_lengths.resize(self.writer_lengths.len().max(usize::from(writer_index) + 1), 0);
            let writer_length = &mut self.writer_lengths[usize::from(writer_index)];
            if corpus
                .find_mismatch(mix_seed(stream_seed, writer_index.into()), *writer_length, payload)
                .is_some()
            {
                return Err(self.position);
            }
            *writer_length += payload_bytes as u64;
            self.position += (RECORD_HEADER_BYTES + payload_bytes) as u64;
            records.push(InterleavedRecord {
                writer_index,
                writer_length: *writer_length,
                stream_position: self.position,
            });
            remaining = rest;
        }
        self.buffer.drain(..self.buffer.len() - remaining.len());
        Ok(records)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use super::*;

    static CORPUS: LazyLock<Corpus> = LazyLock::new(|| Corpus::generate(ContentFormat::Text));

    #[test]
    fn compress_three_to_four_times() {
        for (stream_count, level) in [(32, 1), (32, 3), (512, 1), (512, 3)] {
            let mut block = Vec::new();
            (0..stream_count).for_each(|seed| CORPUS.write_content(seed, 100, 2000, &mut block));
            let ratio = block.len() as f64 / zstd::bulk::compress(&block, level).unwrap().len() as f64;
            assert!((3.0..=4.0).contains(&ratio), "{stream_count} streams, level {level}: ratio {ratio}");
        }
    }

    #[test]
    fn locate_wrong_byte_across_pages() {
        let mut content = Vec::new();
        CORPUS.write_content(7, 0, 10_000, &mut content);
        assert_eq!(CORPUS.find_mismatch(7, 4000, &content[4000..]), None);
        assert!(CORPUS.find_mismatch(8, 0, &content).is_some());
        content[9000] ^= 1;
        assert_eq!(CORPUS.find_mismatch(7, 4000, &content[4000..]), Some(9000));
    }

    #[test]
    fn verify_json_messages_split_at_every_length() {
        let (corpus, mut array) = (Corpus::generate(ContentFormat::Json), Vec::new());
        for (separator, position, length) in [(b'[', 0, 200), (b',', 200, 3), (b',', 203, 50)] {
            array.push(separator);
            corpus.write_body(7, position, length, &mut array);
        }
        array.push(b']');
        assert_eq!(serde_json::from_slice::<Vec<String>>(&array).unwrap().len(), 3);
        let verify_array = |array: &[u8], read_bytes| {
            let mut is_in_message = false;
            array
                .chunks(read_bytes)
                .try_fold(0, |position, part| corpus.verify_messages(7, position, &mut is_in_message, part))
        };
        assert!((1..=array.len()).all(|read_bytes| verify_array(&array, read_bytes) == Ok(253)));
        array[220] ^= 0x80;
        assert_eq!(verify_array(&array, 64), Err(220));
    }

    #[test]
    fn reject_duplicate_interleaved_record() {
        let mut record = Vec::new();
        write_record_header(3, 200, &mut record);
        CORPUS.write_content(mix_seed(7, 3), 0, 200, &mut record);
        let mut verifier = InterleavedVerifier::default();
        verifier.add_bytes(&record);
        let expected = InterleavedRecord { writer_index: 3, writer_length: 200, stream_position: 216 };
        assert_eq!(verifier.take_records(&CORPUS, 7), Ok(vec![expected]));
        verifier.add_bytes(&record);
        assert_eq!(verifier.take_records(&CORPUS, 7), Err(216));
    }
}
