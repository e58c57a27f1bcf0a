//! Moves sealed segments to object storage, reads stored bytes from either tier, and removes old ones.
//!
//! A node builds one [`TieringContext`], runs [`run_tiering`] for the groups that it leads, and serves
//! reads that are not in shard memory through a [`StoredReader`].
//!
//! The order is: seal, checkpoint, upload, commit, confirm, trim. This crate only proposes: the state machine
//! decides whether an object counts, and the replica store trims from checkpointed state. Any step
//! can therefore be repeated or abandoned, at the cost of an unreferenced object.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod archive;
mod backend;
mod backoff;
mod bucket;
mod budget;
mod catalog;
mod confirmation;
mod context;
mod delegated_repairs;
mod disk_space;
mod flush;
mod heartbeat_wait;
mod history;
mod host;
#[allow(clippy::disallowed_methods, reason = "the simulator uses no real directory")]
mod local_directory;
mod maintenance;
mod metrics;
mod missing_objects;
mod monitored_store;
mod ownership;
mod paced_put;
mod pacing;
mod phase;
mod read;
mod response_check;
mod scheduler;
mod store_features;
mod throttle;
mod transfer;

pub use archive::ArchiveConfig;
pub use backend::{BackendError, ObjectStoreConfig, build_object_store, build_store_with_resolver};
pub use bucket::{
    ObjectRange, RequestError, format_object_path, get_transfer_timeout, parse_object_path, retry_with_limit,
};
pub use catalog::{
    CatalogError, RestoreOptions, RestoreSelection, create_catalog, delete_catalog, find_catalog,
    find_restore_source, list_restored_clusters, load_source_branch,
};
pub use context::{TieringConfig, TieringContext};
pub use disk_space::DiskMargins;
pub use history::{BranchId, UploadHistory};
pub use host::{LedGroup, ProposalResult, TieringHost, WriteAccess};
pub use maintenance::{GroupEpochs, LifecycleConfig, MISSING_SEGMENTS_MESSAGE, accept_restore_loss};
pub use metrics::{Counter, TieringMetrics};
pub use missing_objects::ManifestPage;
pub use monitored_store::MonitoredStore;
pub use object_store::ObjectStore;
pub use object_store::client::{DnsFuture, DnsResolver};
pub use ownership::{
    Arbiter, Continuity, DISCARDING_OWNERSHIP_PROBE_DURATION, HeartbeatChain, OWNERSHIP_PROBE_DURATION,
    OwnerHeartbeat, OwnerListing, OwnerRecords, OwnerSessionId, Ownership, OwnershipAction,
    create_initial_heartbeat, find_last_heartbeat, get_answer_delay, has_branch,
};
pub use pacing::{AdjustableRate, TieringPacing};
pub use read::{ColdWaitReporter, ImmediateReader, StoredReadError, StoredReader};
pub use scheduler::run_tiering;
pub use store_features::verify_store_features;
