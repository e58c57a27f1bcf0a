//! Sans-I/O shard that runs many Raft groups over one write-ahead log.
//!
//! The owner of a [`Shard`] repeats one turn:
//!
//! 1. Pass in all input that is ready: [`Shard::receive_message`], [`Shard::handle_link_reset`],
//!    [`Shard::handle_wal_synced`], job results, and [`Shard::handle_tick`] every [`TICK_INTERVAL`].
//! 2. Call [`Shard::flush_output`]. It submits at most one WAL batch and emits the messages of all groups.
//! 3. Start the [`Job`]s from [`Shard::take_jobs`]. If [`Shard::has_pending_work`], do not sleep.
//!
//! A checkpoint is [`Shard::begin_checkpoint`], [`Shard::capture_checkpoint`] until it returns
//! nothing, the owner's write, and [`Shard::finish_checkpoint`]. At startup, [`Recovery`] turns the
//! last checkpoint and the WAL after it into the replicas that [`Shard::new`] takes.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod activation;
mod admission;
mod appends;
mod apply;
mod archive_lookups;
mod catch_up;
mod catch_up_budget;
mod checkpoint;
mod config;
mod delay_watermarks;
mod directory;
mod epoch_gate;
mod follower;
mod forced;
mod group;
mod group_table;
mod health;
mod invariants;
mod job;
mod leader_change;
mod leader_clock;
mod leader_state;
mod leadership;
mod log_cache;
mod memory;
mod output;
mod page_window;
mod parking;
mod prefetch;
mod proposal_backlog;
mod proposals;
mod queries;
mod quorum_clock;
mod reads;
mod recovery;
mod repair;
mod retention_holds;
mod retry_table;
mod row_loads;
mod shard;
mod snapshot_fetch;
mod state_check;
mod status;
mod stored_requests;
mod stream_backlogs;
mod subscriptions;
mod successor;
mod target;
mod tick;
mod version_1;
mod version_2;
mod wal;
mod wall_clocks;
mod write_grants;
mod writes;

pub use archive_lookups::LookupTicket;
pub use checkpoint::{CheckpointAction, FetchedSnapshot, GroupCapture};
pub use config::{DiskLimits, LoadLimits, NodeCondition, STATE_CHECK_INTERVAL, ShardConfig, TICK_INTERVAL};
pub use directory::DependentCounts;
pub use epoch_gate::EpochGate;
pub use forced::{ForcedEpoch, OperationCounts, ReplicaReport, UncommittedPage};
pub use health::{ShardHealth, ZoneMap};
pub use job::{Job, ProposalResult, ReadTicket, ReceiptTicket, StoredReadFailure};
pub use proposals::CommitTotals;
pub use queries::QueryTicket;
pub use recovery::{
    FormatError, RecoveredGroup, Recovery, decode_applied_position, encode_checkpoint_batch,
    encode_discarded_state, encode_distrust_batch, encode_empty_batch, encode_initial_voter_state,
    remove_log_entries,
};
pub use repair::REPAIR_INTERVAL;
pub use shard::Shard;
pub use status::{DroppedSubscriptionCounts, GroupStatus, LedGroup, RedirectedReadCounts, ShardStats};
pub use stored_requests::{Cancellation, StoredJobId};
pub use successor::MAX_LEADER_RETURN_DELAY;
pub use wal::WalSink;
