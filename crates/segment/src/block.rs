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
    let start = output.len() as u64;
    let mut cursor = Cursor::new(output);
    cursor.set_position(start);
    COMPRESSOR
        .with_borrow_mut(|context| context.compress(&mut cursor, records, level))
        .expect("compression into compress_bound bytes cannot fail");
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
