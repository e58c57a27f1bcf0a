//! Checkpoints, hot files and snapshots of a node's replicas.
//!
//! A [`ReplicaStore`] holds everything of a node that is neither in the WAL nor in shard memory.
//! Stream bytes are *fragments* in append-only *hot files* that all groups share. All other state,
//! including the location of each fragment, is in the row store. A checkpoint syncs its fragments
//! and then commits one row batch; that commit is the only point at which the saved state changes.
//!
//! A group's rows and fragments are keyed by a node-local *generation*. A snapshot is staged in a
//! new generation and installed by pointing the group's record at it.

mod checkpoint;
mod config;
mod damage;
mod error;
mod fragment;
mod hot_files;
mod layout;
mod maintenance;
mod recovery;
mod snapshot;
mod staging;
mod store;
mod transaction;
mod view;
mod writer;

pub use checkpoint::{Checkpoint, GroupAction, GroupCheckpoint, Recovered, SavedGroup};
pub use config::StoreConfig;
pub use damage::ScrubCursor;
pub use error::StoreError;
pub use snapshot::{FetchError, MessageSender, SnapshotConfig, SnapshotServer, SnapshotService};
pub use staging::StagedSnapshot;
pub use store::{ReplicaStore, StoreStats};
pub use view::{GroupView, HotReceipt};
