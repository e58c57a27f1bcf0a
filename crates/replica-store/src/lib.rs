//! Checkpoints, hot files and snapshots of a node's replicas.
//!
//! A [`ReplicaStore`] holds everything of a node that is neither in the WAL nor in shard memory.
//! Stream bytes are *fragments* in append-only *hot files* that all groups share. All other state,
//! including the location of each fragment, is in the row store. A checkpoint syncs its fragments
//! and then commits one row batch; that commit is the only point at which the saved state changes.
//!
//! A group's rows are keyed by one node-local *keyspace*, and its fragments by another. A full
//! snapshot is staged in two new keyspaces and installed by pointing the group's record at them. Its rows
//! go straight into tables of their own.
//! A *delta* snapshot replaces only the fragments, and changes the existing rows.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod change_log;
mod checkpoint;
mod config;
mod confirmation;
mod corruption;
mod disk_reserve;
mod error;
mod fragment;
mod hot_files;
mod layout;
mod load;
mod maintenance;
mod missing_objects;
mod non_blocking;
mod recovery;
mod salvage;
mod snapshot;
mod staged_rows;
mod staging;
mod store;
mod transaction;
mod view;
mod writer;

pub use checkpoint::{Checkpoint, GroupAction, GroupCheckpoint, Recovered, SavedGroup};
pub use config::StoreConfig;
pub use corruption::ScrubCursor;
pub use disk_reserve::DiskUse;
pub use error::StoreError;
pub use salvage::salvage_rows;
pub use snapshot::{
    FetchError, MessageSender, RaftStateFilter, SnapshotConfig, SnapshotRates, SnapshotServer,
    SnapshotService, SnapshotStats,
};
pub use staging::StagedSnapshot;
pub use store::{ReplicaStore, StoreStats};
pub use view::{GroupView, HotReceipt};
