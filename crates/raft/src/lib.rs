//! Sans-I/O Raft core for one replica.
//!
//! A [`Replica`] has no clock, randomness or I/O. Its owner decides when it campaigns, sends
//! heartbeats and steps down, so thousands of replicas share one failure detector. After any call,
//! the owner saves [`Replica::take_unsaved`] and holds back every message for which
//! [`requires_saved_state`] is true until all state taken so far is durable.
//!
//! Beyond Raft with pre-vote, read index, joint consensus and leadership transfer, the core
//! tolerates disks that come back old or empty. Such a replica is not [`Trust::Verified`], and
//! its votes and acknowledgements do not count toward a quorum. It becomes verified in two ways:
//!
//! - **Rejoin.** The leader appends an entry after it has learned the replica's new run ID, and
//!   the other replicas commit it. Every candidate that the replica voted for in an earlier run
//!   lacks that entry, so it can no longer win. The replica is verified once it holds the entry.
//! - **Unanimous election.** If too few verified voters remain, a candidate needs the vote of every
//!   voter, and every quorum must contain a voter that is not [`Trust::Lost`]. Its log then has all
//!   committed entries. No replica is verified, not even the leader, until every voter has answered an
//!   append of the new term: the votes alone may be older than a later election. Each voter is then
//!   verified once it holds the leader's log.
//!
//! Either way gives the replica a new *generation*, and any other disk or process with its node ID stops
//! counting. If neither is possible, an operator can call [`Replica::trust_disk`].
//!
//! A vote is never granted twice, not even to the same candidate, so a candidate that has forgotten
//! a term cannot win it again.
//!
//! [`Trust::Verified`]: tailwater_types::Trust::Verified
//! [`Trust::Lost`]: tailwater_types::Trust::Lost

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod election;
mod follower;
mod follower_reads;
mod forced;
mod fork;
mod generation;
mod invariants;
mod kept_entries;
mod leader;
mod log;
mod quorum;
mod reconfiguration;
mod replica;
mod saved;
mod verification;
mod versions;

pub use forced::{EpochCheck, get_epoch};
pub use fork::TermReport;
pub use kept_entries::{LogEvidence, find_kept_index_beside_suspects};
pub use leader::FollowerStatus;
pub use log::{Log, get_entry_bytes};
pub use quorum::{can_elect_unanimously, get_members, get_quorum_value, has_quorum, is_member, is_voter};
pub use replica::{DEFAULT_MAX_APPEND_BYTES, Environment, Replica, Unsaved, requires_saved_state};
pub use saved::{HardState, SavedReplica};
