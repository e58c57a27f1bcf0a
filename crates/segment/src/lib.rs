//! The format of hot fragments and of objects. This crate performs no I/O.
//!
//! An encoded segment is a sequence of independently compressed blocks followed by a [`Footer`].
//! The footer holds every block's checksum, so one footer checksum authenticates the whole segment.
//!
//! * Write with [`encode_segment`], or incrementally with [`SegmentWriter`].
//! * Read a stream range with [`Footer::find_blocks`], then [`Footer::copy_range`].
//! * Read a receipt with [`Footer::find_receipt_blocks`], then [`Footer::find_receipt`].
//! * Read everything with [`Footer::decode_runs`], and combine segments with [`merge_runs`].
//! * Rewrite objects in bounded memory with [`Merger`] and [`Eraser`].

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod block;
mod checksum;
mod error;
mod footer;
mod merge;
mod reader;
mod record;
mod rewrite;
mod summary;
mod writer;

pub use block::UNCOMPRESSED_LEVEL;
pub use error::SegmentError;
pub use footer::{BlockSpan, FORMAT_VERSION, Footer, SegmentIdentity, TRAILER_BYTES};
pub use merge::merge_runs;
pub use rewrite::{Eraser, Erasure, ErasureScope, Merger, RewriteOutput, Rewriter, StoredSegment};
pub use summary::RunScanner;
pub use writer::{EncodedSegment, MAX_RECEIPTS_PER_RECORD, SegmentWriter, WriterOptions, encode_segment};
