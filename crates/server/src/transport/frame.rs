//! Length-prefixed, checksummed frames.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use serde::Serialize;
use tailwater_compression::{Compressor, Decompressor, MAX_BLOCK_INPUT_BYTES};
use tailwater_types::codec::{self, compute_checksum};
use tailwater_types::limits::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt};

const HEADER_BYTES: usize = 8;
/// Set in the length of a frame whose payload is a compressed block. Its checksum is that of the block's messages.
const COMPRESSED_FLAG: u32 = 1 << 31;
/// Set in the length, and flipped in the checksum, of a frame whose payload continues in the next frame.
const CONTINUED_FLAG: u32 = 1 << 30;
/// Like [`CONTINUED_FLAG`], for a *chunk*: a frame that holds the next bytes of a second sequence of frames.
const CHUNK_FLAG: u32 = 1 << 29;
/// Other messages wait for one chunk at most, besides those in the socket.
pub(super) const MAX_CHUNK_BYTES: usize = 32 << 10;
/// A reader joins payloads of at most this many times its limit for one frame.
const MAX_JOINED_FRAME_COUNT: usize = 16;
/// A frame ends after the message that takes it past this size.
const TARGET_FRAME_BYTES: usize = 128 << 10;
/// Largest payload of a frame of messages. A longer one continues in further frames.
pub(super) const MAX_FRAME_BYTES: usize = TARGET_FRAME_BYTES + MAX_MESSAGE_BYTES;
const MIN_READ_BYTES: usize = 4 << 10;
const MAX_READ_BYTES: usize = 256 << 10;
/// An empty buffer that is larger than this is released.
const MAX_IDLE_BUFFER_BYTES: usize = 512 << 10;
/// The capacity that a writer keeps after its frames were taken. A worker has one such writer for each peer.
const MAX_SOURCE_BUFFER_BYTES: usize = 64 << 10;

pub(super) fn build_protocol_error(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

fn encode_header(length: u32, checksum: u32) -> [u8; HEADER_BYTES] {
    (u64::from(checksum) << 32 | u64::from(length)).to_le_bytes()
}

fn build_header(payload: &[u8], flags: u32) -> [u8; HEADER_BYTES] {
    encode_header(payload.len() as u32 | flags, compute_checksum(payload) ^ flags)
}

/// Returns the length of the first of `frames`, with its header.
fn get_frame_length(mut frames: &[u8]) -> usize {
    HEADER_BYTES + (frames.get_u32_le() & !(COMPRESSED_FLAG | CONTINUED_FLAG | CHUNK_FLAG)) as usize
}

fn push_compressed_frame(
    messages: &[u8],
    compressor: &mut Compressor,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    let start_offset = output.len();
    output.extend([0; HEADER_BYTES]);
    let checksum = compressor.compress_block(messages, output)?;
    let (header, block) = output[start_offset..].split_at_mut(HEADER_BYTES);
    header.copy_from_slice(&encode_header(block.len() as u32 | COMPRESSED_FLAG, checksum));
    Ok(())
}

/// Encodes values into frames, and holds the bytes until they are sent.
#[derive(Default)]
pub(super) struct FrameWriter {
    /// Invariant: `sent_offset <= complete_offset <= buffer.len()`.
    buffer: Vec<u8>,
    sent_offset: usize,
    /// The end of the last complete frame. Any later bytes belong to the open frame.
    complete_offset: usize,
    /// The first offset from `sent_offset` on at which a frame starts that continues no other and follows all inserted
    /// frames, or `complete_offset`.
    boundary_offset: usize,
}

impl FrameWriter {
    /// Returns a writer whose open frame holds the encoded value `bytes`.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self { buffer: [&[0; HEADER_BYTES], bytes].concat(), ..Self::default() }
    }

    /// Appends `value` to the open frame.
    pub fn push_value(&mut self, value: &impl Serialize) {
        self.push_value_or_divert(value, |_| false);
    }

    /// Like [`Self::push_value`], unless `divert` takes the encoded value, which it shows by returning true.
    #[inline]
    pub fn push_value_or_divert(&mut self, value: &impl Serialize, divert: impl FnOnce(&[u8]) -> bool) {
        let previous_length = self.buffer.len();
        if previous_length == self.complete_offset {
            self.buffer.extend_from_slice(&[0; HEADER_BYTES]);
        }
        let start_offset = self.buffer.len();
        codec::encode_into(value, &mut self.buffer);
        if divert(&self.buffer[start_offset..]) {
            self.buffer.truncate(previous_length);
            self.buffer.shrink_to(MAX_SOURCE_BUFFER_BYTES);
        } else if self.buffer.len() - self.complete_offset > TARGET_FRAME_BYTES {
            self.finish_frame();
        }
    }

    /// Moves up to `byte_count` unsent bytes of `source` into chunks. This writer must have no open frame.
    pub fn take_chunks(&mut self, source: &mut Self, byte_count: usize) {
        assert_eq!(self.complete_offset, self.buffer.len());
        let byte_count = byte_count.min(source.get_unsent_bytes().len());
        for chunk in source.get_unsent_bytes()[..byte_count].chunks(MAX_CHUNK_BYTES) {
            self.buffer.extend(build_header(chunk, CHUNK_FLAG));
            self.buffer.extend_from_slice(chunk);
        }
        self.complete_offset = self.buffer.len();
        source.consume_bytes(byte_count);
    }

    /// Completes the open frame, if there is one.
    pub fn finish_frame(&mut self) {
        while let Some((header, remainder)) =
            self.buffer[self.complete_offset..].split_at_mut_checked(HEADER_BYTES)
        {
            let payload = &remainder[..remainder.len().min(MAX_FRAME_BYTES)];
            let is_continued = payload.len() < remainder.len();
            let flags = if is_continued { CONTINUED_FLAG } else { 0 };
            header.copy_from_slice(&build_header(payload, flags));
            self.complete_offset += HEADER_BYTES + payload.len();
            if is_continued {
                self.buffer.splice(self.complete_offset..self.complete_offset, [0; HEADER_BYTES]);
            }
        }
    }

    /// Completes and takes all frames of `source`, of which nothing may have been sent. This writer must
    /// have no open frame.
    pub fn take_frames(&mut self, source: &mut Self) {
        assert!(source.sent_offset == 0 && self.complete_offset == self.buffer.len());
        source.finish_frame();
        if self.buffer.is_empty() {
            std::mem::swap(self, source);
        } else {
            self.buffer.extend_from_slice(source.get_unsent_bytes());
            self.complete_offset = self.buffer.len();
            source.consume_bytes(source.buffer.len());
        }
        source.buffer.shrink_to(MAX_SOURCE_BUFFER_BYTES);
    }

    /// Like [`Self::take_frames`], but places them before all frames of which nothing was sent, except inserted ones.
    pub fn insert_frames(&mut self, mut source: Self) {
        source.finish_frame();
        let offset = self.boundary_offset;
        self.complete_offset += source.buffer.len();
        self.boundary_offset += source.buffer.len();
        self.buffer.splice(offset..offset, source.buffer);
    }

    /// Compresses the last `byte_count` bytes, which must be whole unsent frames of messages.
    pub fn compress_last_frames(&mut self, byte_count: usize, compressor: &mut Compressor) -> io::Result<()> {
        let start_offset = self.complete_offset - byte_count;
        assert!(self.sent_offset <= start_offset && self.complete_offset == self.buffer.len());
        let (mut frames, mut messages) = (&self.buffer[start_offset..], Vec::new());
        let mut output = Vec::with_capacity(byte_count / 2);
        while !frames.is_empty() {
            let (frame, later_frames) = frames.split_at(get_frame_length(frames));
            frames = later_frames;
            // A longer frame holds a rare control message. That includes each continued one.
            if frame.len() > MAX_BLOCK_INPUT_BYTES {
                output.extend_from_slice(frame);
                continue;
            }
            let mut block = &frame[HEADER_BYTES..];
            let fits_next_frame = !frames.is_empty()
                && messages.len() + block.len() + get_frame_length(frames) <= MAX_BLOCK_INPUT_BYTES;
            if fits_next_frame || !messages.is_empty() {
                messages.extend_from_slice(block);
                block = &messages;
            }
            if !fits_next_frame {
                push_compressed_frame(block, compressor, &mut output)?;
                messages.clear();
            }
        }
        self.buffer.truncate(start_offset);
        self.buffer.extend_from_slice(&output);
        self.complete_offset = self.buffer.len();
        Ok(())
    }

    /// Returns the unsent bytes of complete frames.
    pub fn get_unsent_bytes(&self) -> &[u8] {
        &self.buffer[self.sent_offset..self.complete_offset]
    }

    /// Returns the number of unsent bytes, including the open frame.
    pub fn get_queued_byte_count(&self) -> usize {
        self.buffer.len() - self.sent_offset
    }

    /// Records that the first `byte_count` unsent bytes were sent.
    pub fn consume_bytes(&mut self, byte_count: usize) {
        self.sent_offset += byte_count;
        let mut is_continued = false;
        while is_continued || self.boundary_offset < self.sent_offset {
            let mut frames = &self.buffer[self.boundary_offset..];
            self.boundary_offset += get_frame_length(frames);
            is_continued = frames.get_u32_le() & CONTINUED_FLAG != 0;
        }
        // Moving only when at least half is sent keeps the copying linear in the bytes sent.
        if self.sent_offset >= self.get_queued_byte_count() {
            self.buffer.drain(..self.sent_offset);
            self.complete_offset -= self.sent_offset;
            self.boundary_offset -= self.sent_offset;
            self.sent_offset = 0;
        }
        if self.buffer.is_empty() && self.buffer.capacity() > MAX_IDLE_BUFFER_BYTES {
            self.buffer = Vec::new();
        }
    }
}

/// Splits a byte stream into verified frames. Memory grows with the bytes received, never with an
/// announced length.
pub(super) struct FrameReader {
    buffer: BytesMut,
    max_payload_bytes: usize,
    /// Doubles whenever a read fills it and halves after a tiny read, so that idle connections keep small buffers.
    read_size: usize,
    decompressor: Option<Decompressor>,
    /// The payloads of the frames with [`CONTINUED_FLAG`] since the last frame without it.
    continued_payload: BytesMut,
    /// Reads the frames that arrive in chunks. Absent while it would be empty.
    bulk_reader: Option<Box<FrameReader>>,
    accepts_chunks: bool,
}

impl FrameReader {
    pub fn new(max_payload_bytes: usize) -> Self {
        Self {
            buffer: BytesMut::new(),
            max_payload_bytes,
            read_size: MIN_READ_BYTES,
            decompressor: None,
            continued_payload: BytesMut::new(),
            bulk_reader: None,
            accepts_chunks: true,
        }
    }

    /// Reads more bytes from `stream`. The end of the stream is an error.
    pub async fn fill_buffer(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        self.buffer.reserve(self.read_size);
        match stream.read_buf(&mut self.buffer).await? {
            0 => return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed by peer")),
            byte_count if byte_count >= self.read_size => {
                self.read_size = MAX_READ_BYTES.min(2 * self.read_size)
            }
            byte_count if byte_count < self.read_size / 64 && self.read_size > MIN_READ_BYTES => {
                self.read_size /= 2;
                if self.read_size == MIN_READ_BYTES && self.buffer.len() < MIN_READ_BYTES {
                    self.buffer = BytesMut::from(&self.buffer[..]);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns how much of incomplete frames has arrived. Call it once [`Self::take_frame`] has returned `None`.
    pub fn get_partial_bytes(&self) -> usize {
        let bulk_bytes = self.bulk_reader.as_ref().map_or(0, |reader| reader.get_partial_bytes());
        self.buffer.len() + self.continued_payload.len() + bulk_bytes
    }

    /// Returns whether some chunks have arrived, and their frame has not.
    pub fn has_partial_bulk_frame(&self) -> bool {
        self.bulk_reader.is_some()
    }

    fn take_bulk_frame(&mut self) -> io::Result<Option<BytesMut>> {
        let Some(reader) = &mut self.bulk_reader else { return Ok(None) };
        let payload = reader.take_frame()?;
        self.bulk_reader.take_if(|reader| reader.get_partial_bytes() == 0);
        Ok(payload)
    }

    /// Removes the next frame and its continuations from the buffer and returns their payload, if it is complete.
    pub fn take_frame(&mut self) -> io::Result<Option<BytesMut>> {
        loop {
            // A frame that a chunk has completed precedes the frames after that chunk.
            if let Some(payload) = self.take_bulk_frame()? {
                return Ok(Some(payload));
            }
            let Some((payload, flags)) = self.take_single_frame()? else { return Ok(None) };
            if flags == CHUNK_FLAG {
                let create_reader =
                    || Box::new(Self { accepts_chunks: false, ..Self::new(self.max_payload_bytes) });
                self.bulk_reader.get_or_insert_with(create_reader).buffer.extend_from_slice(&payload);
                continue;
            }
            self.continued_payload.unsplit(payload);
            let (length, limit) =
                (self.continued_payload.len(), MAX_JOINED_FRAME_COUNT * self.max_payload_bytes);
            if length > limit {
                return Err(build_protocol_error(format!(
                    "message length {length} exceeds the limit of {limit}"
                )));
            }
            if flags != CONTINUED_FLAG {
                return Ok(Some(std::mem::take(&mut self.continued_payload)));
            }
        }
    }

    /// Returns the payload of the next complete frame, and its flag: [`CONTINUED_FLAG`], [`CHUNK_FLAG`] or zero.
    fn take_single_frame(&mut self) -> io::Result<Option<(BytesMut, u32)>> {
        let buffer = &mut self.buffer;
        let Some(mut header) = buffer.get(..HEADER_BYTES) else { return Ok(None) };
        let (length, expected_checksum) = (header.get_u32_le(), header.get_u32_le());
        let is_compressed = length & COMPRESSED_FLAG != 0 && self.accepts_chunks;
        let is_chunk = length & CHUNK_FLAG != 0 && self.accepts_chunks;
        let flags = if is_chunk { CHUNK_FLAG } else { length & CONTINUED_FLAG };
        let length = (length & !(if is_compressed { COMPRESSED_FLAG } else { flags })) as usize;
        if length > self.max_payload_bytes {
            let limit = self.max_payload_bytes;
            return Err(build_protocol_error(format!("frame length {length} exceeds the limit of {limit}")));
        }
        if buffer.len() < HEADER_BYTES + length {
            return Ok(None);
        }
        buffer.advance(HEADER_BYTES);
        let payload = buffer.split_to(length);
        if length > MAX_IDLE_BUFFER_BYTES {
            *buffer = BytesMut::from(&buffer[..]);
        }
        if is_compressed {
            let decompressor = match &mut self.decompressor {
                Some(decompressor) => decompressor,
                slot => slot.insert(Decompressor::new()?),
            };
            let messages = decompressor.decompress_block(&payload, expected_checksum)?;
            return Ok(Some((Bytes::from(messages).into(), 0)));
        }
        if compute_checksum(&payload) ^ flags != expected_checksum {
            return Err(build_protocol_error(format!("frame of {length} bytes has a wrong checksum")));
        }
        Ok(Some((payload, flags)))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use tailwater_compression::HistorySize;

    use super::*;

    #[test]
    fn preserve_values_across_partial_writes() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut writer, mut reader) = (FrameWriter::default(), FrameReader::new(MAX_FRAME_BYTES));
        let (mut expected_values, mut values) = (Vec::new(), Vec::<String>::new());
        while expected_values.len() < 500 || writer.get_queued_byte_count() > 0 {
            if expected_values.len() < 500 {
                let repeat_count = random.random_range(0..1 << (expected_values.len() % 19));
                expected_values.push(expected_values.len().to_string().repeat(repeat_count));
                writer.push_value(expected_values.last().unwrap());
            }
            if random.random_bool(0.3) {
                writer.finish_frame();
            }
            let byte_count = random.random_range(0..=writer.get_unsent_bytes().len());
            reader.buffer.extend_from_slice(&writer.get_unsent_bytes()[..byte_count]);
            writer.consume_bytes(byte_count);
            while let Some(payload) = reader.take_frame().unwrap() {
                let mut input = &payload[..];
                while !input.is_empty() {
                    values.push(codec::decode_next(&mut input).unwrap());
                }
            }
        }
        assert!(values == expected_values);
    }

    #[test]
    fn insert_frame_after_the_message_that_is_partly_sent() {
        for first_length in [10, MAX_FRAME_BYTES + 10] {
            let (mut writer, mut reader) = (FrameWriter::default(), FrameReader::new(MAX_FRAME_BYTES));
            let expected_values =
                ["x".repeat(first_length), "inserted".into(), "inserted later".into(), "last".into()];
            for value in [&expected_values[0], &expected_values[3]] {
                writer.push_value(value);
                writer.finish_frame();
            }
            reader.buffer.extend_from_slice(&writer.get_unsent_bytes()[..15]);
            writer.consume_bytes(15);
            for value in &expected_values[1..3] {
                writer.insert_frames(FrameWriter::from_bytes(&codec::encode(value)));
            }
            reader.buffer.extend_from_slice(writer.get_unsent_bytes());
            let payloads = std::iter::from_fn(|| reader.take_frame().unwrap());
            assert!(payloads.map(|payload| codec::decode::<String>(&payload).unwrap()).eq(expected_values));
        }
    }

    #[test]
    fn mix_compressed_and_plain_frames_and_detect_every_flipped_bit() {
        let (mut writer, mut compressor) =
            (FrameWriter::default(), Compressor::new(HistorySize::SMALL).unwrap());
        let expected_values = [1, 2, 3].map(|number| format!("value {number} ").repeat(100));
        for (value, is_compressed) in expected_values.iter().zip([true, false, true]) {
            let previous_count = writer.get_queued_byte_count();
            writer.push_value(value);
            writer.finish_frame();
            if is_compressed {
                writer
                    .compress_last_frames(writer.get_queued_byte_count() - previous_count, &mut compressor)
                    .unwrap();
            }
        }
        assert!(writer.get_queued_byte_count() < 1000);
        let read_values = |flipped_bit_index: Option<usize>| -> Vec<String> {
            let mut reader = FrameReader::new(MAX_FRAME_BYTES);
            reader.buffer.extend_from_slice(writer.get_unsent_bytes());
            flipped_bit_index.into_iter().for_each(|index| reader.buffer[index / 8] ^= 1 << (index % 8));
            std::iter::from_fn(|| reader.take_frame().ok()?)
                .map(|payload| codec::decode(&payload).unwrap())
                .collect()
        };
        assert_eq!(read_values(None), expected_values);
        for bit_index in 0..8 * writer.get_queued_byte_count() {
            assert!(expected_values.starts_with(&read_values(Some(bit_index))), "bit {bit_index}");
        }
    }

    #[test]
    fn compress_frames_of_any_size_in_order() {
        let (mut writer, mut reader) = (FrameWriter::default(), FrameReader::new(MAX_FRAME_BYTES));
        let lengths = [1, 100_000, 100_000, 100_000, 2, MAX_FRAME_BYTES + 10, 3, MAX_BLOCK_INPUT_BYTES, 4];
        let expected_values = lengths.map(|length| "x".repeat(length));
        for value in &expected_values {
            writer.push_value(value);
            writer.finish_frame();
        }
        let mut compressor = Compressor::new(HistorySize::SMALL).unwrap();
        writer.compress_last_frames(writer.get_queued_byte_count(), &mut compressor).unwrap();
        assert!(writer.get_queued_byte_count() < MAX_FRAME_BYTES + MAX_BLOCK_INPUT_BYTES + 1000);
        reader.buffer.extend_from_slice(writer.get_unsent_bytes());
        let mut values = Vec::<String>::new();
        while let Some(payload) = reader.take_frame().unwrap() {
            let mut input = &payload[..];
            while !input.is_empty() {
                values.push(codec::decode_next(&mut input).unwrap());
            }
        }
        assert!(values == expected_values);
    }

    #[test]
    fn never_return_frame_with_flipped_bit() {
        let mut writer = FrameWriter::default();
        writer.push_value(&"payload");
        writer.finish_frame();
        for bit_index in 0..8 * writer.get_queued_byte_count() {
            let mut reader = FrameReader::new(MAX_FRAME_BYTES);
            reader.buffer.extend_from_slice(writer.get_unsent_bytes());
            reader.buffer[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(!matches!(reader.take_frame(), Ok(Some(_))), "bit {bit_index}");
        }
    }
}
