//! One node's workers and background tasks, over an abstract disk, network and clock.
//!
//! This crate starts no thread and opens no socket, so a simulator runs it unchanged. A host:
//!
//! 1. runs a [`VersionProbe`], calls [`Node::open`] and passes control requests to [`Node::handle_control_request`];
//! 2. awaits [`Node::wait_for_cluster`] and [`JoinedNode::run_startup_checks`], then calls [`Node::recover`];
//! 3. awaits [`RunningNode::fence_outdated_replicas`], runs each [`Worker`] and [`Service`], drives the
//!    [`WalCommitter`], and passes messages from other nodes to a [`MessageDispatcher`];
//! 4. stops all of them as soon as one returns an error, or after [`Node::record_clean_stop`].

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod active_runs;
mod address_book;
mod bootstrap;
mod checkpoint;
mod clean_stop;
mod cluster;
mod cluster_load;
mod cluster_status;
mod commands;
mod config;
mod control;
mod control_handler;
mod directory_check;
mod disk_space;
mod dispatch;
mod duplicates;
mod erasure;
mod error;
mod fingerprint;
mod forced_recovery;
mod fork_check;
mod forwarding;
mod forwarding_grid;
mod founder;
#[cfg(test)]
mod golden_layouts;
mod handover;
mod health;
mod identity;
mod impairment;
mod inspection;
mod jobs;
mod joined;
mod kept_log;
mod latency_stats;
#[cfg(test)]
mod layering;
mod legacy_stop_time;
mod local_node;
mod mailbox;
mod maintenance;
mod manifest_check;
mod node;
mod ownership;
mod peer_sender;
mod positions;
mod quarantine;
mod recovery;
mod recovery_fences;
mod recovery_plan;
mod relay;
mod relay_payload;
mod repair;
mod report;
mod retention;
mod retry;
mod run_history;
mod running;
mod salvage;
mod service;
mod shared;
mod status;
mod stop_record;
mod store_access;
mod store_binding;
mod tail_handover;
mod tiering_host;
mod trust_disk;
mod upgrade;
mod version_gate;
mod versions;
mod wal;
mod worker;
mod worker_client;
mod worker_layout;
mod worker_request;

pub use address_book::AddressBook;
pub use bootstrap::{InitError, ReplicationOptions};
pub use cluster_status::{ClusterStatus, NodeState, NodeStatus};
pub use config::{Budgets, Environment, NodeConfig, Tuning};
pub use control::ControlTransport;
pub use dispatch::MessageDispatcher;
pub use duplicates::DUPLICATE_PATH;
pub use error::{NodeError, VersionError};
pub use forced_recovery::{RECOVERY_OWNERSHIP_PROBE_DURATION, RecoveryError};
pub use fork_check::FORKED_PATH;
pub use identity::read_replica_count;
pub use impairment::Impairment;
pub use joined::JoinedNode;
pub use latency_stats::LatencyStats;
pub use local_node::SampleLoad;
pub use mailbox::{Event, Mailboxes};
pub use node::Node;
pub use ownership::BucketClaimError;
pub use peer_sender::{PeerSender, RelayedOrder};
pub use recovery::NodeParts;
pub use recovery_plan::{GroupRecovery, RecoveryPlan};
pub use relay_payload::decode_relayed_message;
pub use running::RunningNode;
pub use salvage::salvage_replicas;
pub use service::Service;
pub use status::{NodeStats, StorageUsage};
pub use tail_handover::ROUTE_PROPAGATION_DELAY;
pub use tailwater_placement::{
    ClusterLayout, MemberChange, MemberChangeError, PlannerConfig, get_report_interval,
};
pub use tailwater_replica_store::StoreConfig;
pub use tailwater_replication::ShardStats;
pub use tailwater_router::RouterStats;
pub use tailwater_trust::StopClaim;
pub use trust_disk::TrustDiskError;
pub use upgrade::{Finalization, UpgradeError};
pub use version_gate::VersionGate;
pub use versions::{RELEASE, UngatedPeerError, VersionProbe};
pub use wal::{WalCommitter, WalProgress};
pub use worker::{Worker, WorkerParts};
pub use worker_layout::WorkerLayout;
