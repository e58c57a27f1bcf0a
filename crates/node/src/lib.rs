//! One node's workers and background tasks, over an abstract disk, network and clock.
//!
//! This crate starts no thread and opens no socket, so a simulator runs it unchanged. A host:
//!
//! 1. calls [`Node::open`] and passes control requests to [`Node::handle_control_request`];
//! 2. awaits [`Node::wait_for_cluster`], [`Node::wait_for_exclusive_id`], [`Node::wait_for_cluster_store`]
//!    and [`Node::claim_clean_stop`], then calls [`Node::recover`];
//! 3. runs each [`Worker`] and [`Service`], drives the [`WalCommitter`], and passes messages from
//!    other nodes to a [`Dispatcher`];
//! 4. stops all of them as soon as one returns an error, or after [`Node::record_clean_stop`].

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod bootstrap;
mod checkpoint;
mod clean_stop;
mod cluster;
mod config;
mod control;
mod dispatch;
mod duplicates;
mod erasure;
mod error;
mod forced_recovery;
mod handover;
mod health;
mod identity;
mod inspection;
mod jobs;
mod latency_stats;
mod mailbox;
mod maintenance;
mod node;
mod recovery;
mod relay;
mod repair;
mod run_history;
mod service;
mod status;
mod store_access;
mod store_binding;
mod tiering_host;
mod trust_disk;
mod wal;
mod worker;

pub use bootstrap::InitError;
pub use clean_stop::StopClaim;
pub use cluster::{ClusterStatus, NodeState, NodeStatus};
pub use config::{Budgets, Environment, NodeConfig, Tuning};
pub use control::{AddressBook, ControlTransport};
pub use dispatch::Dispatcher;
pub use duplicates::DUPLICATE_PATH;
pub use error::NodeError;
pub use forced_recovery::{GroupRecovery, RECOVERY_CHALLENGE_DURATION, RecoveryError, RecoveryPlan};
pub use health::Impairment;
pub use identity::read_replica_count;
pub use latency_stats::LatencyStats;
pub use mailbox::{Event, Mailboxes};
pub use node::Node;
pub use recovery::NodeParts;
pub use relay::decode_relayed_message;
pub use service::Service;
pub use status::{NodeStats, StorageUsage};
pub use tailwater_placement::{BootstrapLayout, MemberChange, MemberChangeError, PlannerConfig};
pub use tailwater_replica_store::StoreConfig;
pub use tailwater_replication::ShardStats;
pub use tailwater_router::RouterStats;
pub use trust_disk::TrustDiskError;
pub use wal::WalCommitter;
pub use worker::{PeerSender, Worker, WorkerParts};
