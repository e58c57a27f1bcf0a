//! Compresses the encoded messages of one peer connection, one *block* for each write.
//!
//! The sender splits the messages into *records*. It sends a record as the handle of a *template*, which is the
//! previous record of the same stream or group, and the differences of its numbers. The result passes through one zstd
//! stream. A checksum of the original bytes covers both steps. See `journal/peer-compression.md`.

mod records;
mod templates;

use std::io;

use tailwater_types::codec::{self, compute_checksum};
use zstd::stream::raw::{CParameter, DParameter, Decoder, Encoder, InBuffer, Operation, OutBuffer};

pub use self::templates::MAX_TEMPLATE_COUNT;
use self::templates::{Sections, TemplateDecoder, TemplateEncoder};

/// The most bytes of messages in one block.
pub const MAX_BLOCK_INPUT_BYTES: usize = 256 << 10;
/// The sections of a block are larger than its messages if each tiny record defines a template.
const MAX_SECTION_BYTES: usize = 16 * MAX_BLOCK_INPUT_BYTES;
const LEVEL: i32 = 1;
const MAX_WINDOW_LOG: u32 = 17;

/// How much a [`Compressor`] remembers. Its [`Decompressor`] follows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HistorySize {
    window_log: u32,
    template_count: usize,
}

impl HistorySize {
    /// About 200 KiB at each end.
    pub const SMALL: Self = Self { window_log: 14, template_count: 256 };

    /// About 700 KiB at each end, and up to 200 B for each template in use.
    pub fn create_large(template_count: usize) -> Self {
        let template_count = template_count.clamp(Self::SMALL.template_count, MAX_TEMPLATE_COUNT);
        Self { window_log: MAX_WINDOW_LOG, template_count }
    }

    fn create_encoder(self) -> io::Result<Encoder<'static>> {
        let mut encoder = Encoder::new(LEVEL)?;
        encoder.set_parameter(CParameter::WindowLog(self.window_log))?;
        encoder.set_parameter(CParameter::HashLog(self.window_log - 2))?;
        Ok(encoder)
    }
}

/// The sending end. It is unusable after an error.
pub struct Compressor {
    size: HistorySize,
    requested_size: HistorySize,
    encoder: Encoder<'static>,
    templates: TemplateEncoder,
}

impl Compressor {
    /// Creates a compressor for a new connection.
    pub fn new(size: HistorySize) -> io::Result<Self> {
        Ok(Self {
            size,
            requested_size: size,
            encoder: size.create_encoder()?,
            templates: TemplateEncoder::default(),
        })
    }

    /// Makes the next block enlarge the history to `size`. It never shrinks, because it may be in use.
    pub fn request_history(&mut self, size: HistorySize) {
        self.requested_size = size;
    }

    /// Appends the block for `messages` to `output`, and returns their checksum. Any bytes up to
    /// [`MAX_BLOCK_INPUT_BYTES`] are valid.
    pub fn compress_block(&mut self, messages: &[u8], output: &mut Vec<u8>) -> io::Result<u32> {
        let size = self.requested_size;
        assert!(messages.len() <= MAX_BLOCK_INPUT_BYTES);
        if size.window_log > self.size.window_log {
            write_until_done(output, |output| self.encoder.finish(output, false))?;
            (self.size, self.encoder) = (size, size.create_encoder()?);
        }
        let mut sections = Sections::with_capacity(messages.len());
        records::split_messages(messages, |record| {
            self.templates.encode_record(record, self.size.template_count, &mut sections)
        });
        let mut length_prefix = Vec::new();
        codec::encode_into(&sections.instructions.len(), &mut length_prefix);
        output.reserve(messages.len() / 2);
        for bytes in [&length_prefix, &sections.instructions, &sections.bodies] {
            let mut input = InBuffer::around(bytes);
            write_until_done(output, |output| {
                self.encoder.run(&mut input, output).map(|_| bytes.len() - input.pos())
            })?;
        }
        write_until_done(output, |output| self.encoder.flush(output))?;
        Ok(compute_checksum(messages))
    }
}

/// Calls `write` with more space until it returns zero.
fn write_until_done(
    output: &mut Vec<u8>,
    mut write: impl FnMut(&mut OutBuffer<'_, Vec<u8>>) -> io::Result<usize>,
) -> io::Result<()> {
    loop {
        output.reserve(256);
        if write(&mut OutBuffer::around_pos(output, output.len()))? == 0 {
            return Ok(());
        }
    }
}

/// The receiving end. It is unusable after an error.
pub struct Decompressor {
    decoder: Decoder<'static>,
    templates: TemplateDecoder,
}

impl Decompressor {
    /// Creates a decompressor for a new connection.
    pub fn new() -> io::Result<Self> {
        let mut decoder = Decoder::new()?;
        decoder.set_parameter(DParameter::WindowLogMax(MAX_WINDOW_LOG))?;
        Ok(Self { decoder, templates: TemplateDecoder::default() })
    }

    /// Returns the messages of the connection's next `block`, if they have `expected_checksum`.
    pub fn decompress_block(&mut self, block: &[u8], expected_checksum: u32) -> io::Result<Vec<u8>> {
        let build_error = |cause: &dyn std::fmt::Display| {
            let message = format!("compressed block of {} bytes is invalid: {cause}", block.len());
            io::Error::new(io::ErrorKind::InvalidData, message)
        };
        let (mut input, mut sections) = (InBuffer::around(block), Vec::new());
        // A full output buffer can leave bytes in the decoder.
        while input.pos() < block.len() || sections.len() == sections.capacity() {
            if sections.len() > MAX_SECTION_BYTES {
                return Err(build_error(&format_args!("it expands to more than {MAX_SECTION_BYTES} bytes")));
            }
            sections.reserve(MAX_BLOCK_INPUT_BYTES.min(4 * block.len()) + 64);
            let length = sections.len();
            (self.decoder.run(&mut input, &mut OutBuffer::around_pos(&mut sections, length)))
                .map_err(|error| build_error(&error))?;
        }
        let messages = (self.templates.decode_sections(&sections, MAX_BLOCK_INPUT_BYTES))
            .ok_or_else(|| build_error(&"an instruction is malformed, or names no template"))?;
        if compute_checksum(&messages) != expected_checksum {
            return Err(build_error(&"its messages have a wrong checksum"));
        }
        Ok(messages)
    }
}
