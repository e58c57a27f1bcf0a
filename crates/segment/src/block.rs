//! Compression and checksums of single blocks.
//!
//! A zstd context costs more to create than a small fragment costs to compress, so each thread
//! keeps one of each kind. Output does not depend on a context's history.

use std::cell::RefCell;
use std::io::Cursor;

use tailwater_types::codec::compute_checksum;
use zstd::zstd_safe::{self, CCtx, DCtx};

use crate::SegmentError;

/// Largest decompressed block. It bounds the decoder's allocation for each block.
pub(crate) const MAX_BLOCK_BYTES: usize = 1 << 20;

/// The compression level that stores blocks as they are, in the zstd format.
pub const UNCOMPRESSED_LEVEL: i32 = i32::MIN;
/// The magic number, and the descriptor of a single-segment frame with a content size of four bytes (RFC 8878, 3.1.1).
const RAW_FRAME_HEADER: [u8; 5] = [0x28, 0xb5, 0x2f, 0xfd, 0b1010_0000];
const MAX_RAW_BLOCK_BYTES: usize = 128 << 10;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// Fails unless the CRC32C of `bytes` is `expected`.
pub(crate) fn verify_checksum(bytes: &[u8], expected: u32) -> Result<(), SegmentError> {
    let actual = compute_checksum(bytes);
    if actual == expected { Ok(()) } else { Err(SegmentError::Checksum { expected, actual }) }
}

/// Appends `records` to `output` as one zstd frame.
pub(crate) fn compress_block(records: &[u8], level: i32, output: &mut Vec<u8>) {
    output.reserve(zstd_safe::compress_bound(records.len()));
    if level == UNCOMPRESSED_LEVEL && !records.is_empty() {
        return write_raw_frame(records, output);
    }
    let start = output.len() as u64;
    let mut cursor = Cursor::new(output);
    cursor.set_position(start);
    COMPRESSOR
        .with_borrow_mut(|context| context.compress(&mut cursor, records, level))
        .expect("compression into compress_bound bytes cannot fail");
}

/// Even at its fastest level, zstd clears its tables for each frame, which costs more than the copy.
fn write_raw_frame(records: &[u8], output: &mut Vec<u8>) {
    output.extend_from_slice(&RAW_FRAME_HEADER);
    output.extend_from_slice(&(records.len() as u32).to_le_bytes());
    let mut blocks = records.chunks(MAX_RAW_BLOCK_BYTES);
    while let Some(block) = blocks.next() {
        // The block's length, its type (zero for raw bytes), and whether it is the last.
        let header = (block.len() as u32) << 3 | u32::from(blocks.len() == 0);
        output.extend_from_slice(&header.to_le_bytes()[..3]);
        output.extend_from_slice(block);
    }
}

/// Replaces `records` with the content of `frame`, which must be `byte_count` bytes.
pub(crate) fn decompress_block(
    frame: &[u8],
    byte_count: usize,
    records: &mut Vec<u8>,
) -> Result<(), SegmentError> {
    records.clear();
    records.reserve(byte_count);
    match DECOMPRESSOR.with_borrow_mut(|context| context.decompress(records, frame)) {
        Ok(actual) if actual == byte_count => Ok(()),
        Ok(_) => Err(SegmentError::Malformed("decompressed block size differs from the block index")),
        Err(code) => Err(SegmentError::Malformed(zstd_safe::get_error_name(code))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decompress_raw_frames_on_both_sides_of_block_limit() {
        for byte_count in [0, 1, 255, MAX_RAW_BLOCK_BYTES, MAX_RAW_BLOCK_BYTES + 1, MAX_BLOCK_BYTES] {
            let expected_records: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
            let (mut frame, mut records) = (Vec::new(), Vec::new());
            compress_block(&expected_records, UNCOMPRESSED_LEVEL, &mut frame);
            decompress_block(&frame, byte_count, &mut records).unwrap();
            assert!(frame.len() > byte_count && records == expected_records, "{byte_count} bytes");
        }
    }
}
