//! One zstd stream for each connection, flushed with each write.
//!
//! A write holds only about twenty appends, so most of the gain comes from the earlier ones in the window.
//! See `journal/peer-compression.md`.

use std::io;

use zstd::stream::raw::{CParameter, DParameter, Decoder, Encoder, InBuffer, Operation, OutBuffer};

use super::frame::build_protocol_error;

/// A smaller write holds acknowledgements. A larger one is bulk, and would occupy the worker for too long.
pub(super) const INPUT_BYTES_RANGE: std::ops::RangeInclusive<usize> = 600..=256 << 10;
const LEVEL: i32 = -1;
const WINDOW_LOG: u32 = 16;

pub(super) struct Compressor(Encoder<'static>);

impl Compressor {
    pub fn new() -> io::Result<Self> {
        let mut encoder = Encoder::new(LEVEL)?;
        encoder.set_parameter(CParameter::WindowLog(WINDOW_LOG))?;
        Ok(Self(encoder))
    }

    /// Appends to `output` the bytes from which a [`Decompressor`] yields all of `input`.
    pub fn compress_bytes(&mut self, input: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        let mut input = InBuffer::around(input);
        loop {
            output.reserve(input.src.len());
            let mut output = OutBuffer::around_pos(output, output.len());
            self.0.run(&mut input, &mut output)?;
            if input.pos() == input.src.len() && self.0.flush(&mut output)? == 0 {
                return Ok(());
            }
        }
    }
}

pub(super) struct Decompressor(Decoder<'static>);

impl Decompressor {
    pub fn new() -> io::Result<Self> {
        let mut decoder = Decoder::new()?;
        decoder.set_parameter(DParameter::WindowLogMax(WINDOW_LOG))?;
        Ok(Self(decoder))
    }

    /// Returns the `byte_count` bytes that were compressed to `input`.
    pub fn decompress_bytes(&mut self, input: &[u8], byte_count: usize) -> io::Result<Vec<u8>> {
        if !INPUT_BYTES_RANGE.contains(&byte_count) {
            return Err(build_protocol_error(format!(
                "decompressed length {byte_count} is not in {INPUT_BYTES_RANGE:?}"
            )));
        }
        let (mut input, mut bytes) = (InBuffer::around(input), Vec::with_capacity(byte_count + 1));
        while input.pos() < input.src.len() && bytes.len() <= byte_count {
            let length = bytes.len();
            self.0
                .run(&mut input, &mut OutBuffer::around_pos(&mut bytes, length))
                .map_err(build_protocol_error)?;
        }
        if bytes.len() != byte_count {
            return Err(build_protocol_error(format!("a compressed frame does not hold {byte_count} bytes")));
        }
        Ok(bytes)
    }
}
