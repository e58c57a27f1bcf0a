//! The tables in which a group's idle streams have their rows. `docs/formats.md` describes the layout.
//!
//! A *record* is a stream's name and its rows, as opaque bytes. A *table* is an object of compressed blocks of
//! records, sorted by name, and a *run* is a sequence of tables with ascending names. A table's *index pages* stay
//! on the replicas. Each has a filter and the checksums of a few blocks, so a name that is not archived needs no
//! object, and an archived one needs one block.
//!
//! * Write with [`TableWriter`].
//! * Find a name with [`IndexPage::find_block`], then [`Block::decode`] and [`Block::find_value`].
//! * List or merge runs with [`IndexPage::list_blocks`] and [`Merger`].
//! * Keep tables on local disk with [`TableCache`], the only part that performs I/O.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod block;
mod cache;
mod error;
mod filter;
mod index;
mod merge;
mod writer;

pub use block::{Block, MAX_VALUE_BYTES, Record};
pub use cache::{TableCache, TableId};
pub use error::TableError;
pub use index::{BlockEntry, IndexPage};
pub use merge::{MergeStep, Merger};
pub use writer::{EncodedPage, EncodedTable, TableLayout, TableWriter, has_table_trailer};

/// The version of index pages and tables that this build reads and writes.
pub const FORMAT_VERSION: u8 = 1;
