//! The deterministic stream state machine and its row layout.
//!
//! [`StateMachines`] applies the log entries of all of one shard's groups. It performs no I/O: it
//! asks for rows with [`RowLoad`]s, and gives out [`CapturedChanges`] to be checkpointed. What is no
//! longer in memory is found off the shard, through a [`RowSource`].
//!
//! A group's rows and [`GroupHeader`] are a function of its log alone. They never depend on checkpoint
//! timing, cache content or local settings. `docs/formats.md` describes the layout.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod append;
pub mod archive;
mod arena;
mod barrier;
mod buffer;
mod cache;
mod changes;
mod checksum;
mod cluster_metadata;
mod command;
mod descriptor;
mod epoch;
mod expiry;
mod extension;
mod feeds;
mod fork;
mod garbage;
mod group;
mod header;
mod invariants;
mod keys;
mod listing;
mod lookup;
mod machines;
mod manifest;
mod metadata_update;
mod precondition;
mod prefetch;
mod query;
mod read;
mod receipt_cache;
mod removal_search;
mod removals;
mod restore;
mod rows;
mod segment_index;
mod sessions;
mod suffixed_option;
mod transition;

pub use buffer::MemoryCorruption;
pub use cache::{ImmediateRowReader, RowLoad, RowMiss};
pub use changes::{CapturedChanges, GroupChanges};
pub use checksum::{ContentSum, SegmentChecksums, find_segment_checksum};
pub use cluster_metadata::ClusterMetadata;
pub use command::{Applied, Command, LogRecord, ReceiptQuery, WriteResult};
pub use descriptor::{Lifecycle, StreamDescriptor};
pub use epoch::{MAX_EPOCH, choose_epoch_start_id};
pub use expiry::{MAX_CLOCK_SPREAD_MS, SUSPECT_INDEX_TIME, TtlHold};
pub use feeds::FeedState;
pub use garbage::{
    ExpiryIndex, ExpiryPosition, is_object_referenced, list_expiry_candidates, list_garbage_keys,
    list_objects, list_queued_deletions, list_referenced_keys, list_tombstones,
};
pub use header::{GroupHeader, TieringStatus};
pub use listing::FirstDeadline;
pub use lookup::{
    ReceiptLocation, RowSource, find_object, has_stream, list_stream_segments, list_tombstone_segments,
    locate_range, locate_receipt,
};
pub use machines::{MachineConfig, StateMachines};
pub use manifest::{ErasurePhase, ErasureProgress, QueuedDeletion, Replacement};
pub use prefetch::PREFETCH_BATCH_LENGTH;
pub use query::{QueryPlan, RowVisits, StoredQuery};
pub use read::{ReadPlan, StoredRead};
pub use removals::RemovalHistory;
pub use restore::{RestoreProgress, RestoredRun};
pub use rows::{Tombstone, TombstoneKind};
pub use segment_index::SegmentIndex;
pub use tailwater_types::{GroupTime, ServiceMillis};
