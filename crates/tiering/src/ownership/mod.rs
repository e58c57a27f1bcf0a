//! Decides whether a cluster is the only one that uses its prefix.
//!
//! A copy of all disks is a cluster with the same ID, whose merges and sweeps would delete the original's
//! objects. So the coordinator writes *heartbeats* to `<cluster ID>/owners/`, each after the metadata group has
//! committed it. A heartbeat that is not in the committed [`HeartbeatChain`] is therefore another copy's.
//!
//! A cluster whose nodes have all stopped may be a copy. It continues, unless the bucket has a
//! foreign heartbeat. If its data directories have moved, it first writes an *ownership probe*, which asks any running original to write
//! one, and then deletes nothing for the takeover delay. See journal/bucket-ownership.md.

mod arbiter;
mod legacy_writer;
mod records;

use serde::{Deserialize, Serialize};

pub use self::arbiter::{
    Arbiter, Continuity, DISCARDING_OWNERSHIP_PROBE_DURATION, HeartbeatChain, OWNERSHIP_PROBE_DURATION,
    OwnershipAction,
};
pub use self::records::{
    OwnerHeartbeat, OwnerListing, OwnerRecords, create_initial_heartbeat, find_last_heartbeat,
    get_answer_delay, has_branch,
};
use crate::WriteAccess;

/// Identifies the heartbeats of one term as coordinator. Zero precedes the first one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OwnerSessionId(pub u64);

/// A cluster's relation to its prefix in the bucket.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ownership {
    /// No other copy is known.
    Owner,
    /// No other copy is known, but the takeover delay has not passed.
    Waiting,
    /// The disks may be copies of a release 0.1 cluster, which would run unnoticed.
    Unclaimed,
    /// Another copy has started while this one was running, or the nodes use different copies of the bucket.
    Contested,
    /// Another copy had run since this one's state was saved.
    Superseded,
    /// The bucket lacks a heartbeat that this cluster has written to it.
    RolledBack,
}

impl Ownership {
    /// Returns what the cluster may change in the bucket.
    pub fn get_write_access(self) -> WriteAccess {
        match self {
            Self::Owner => WriteAccess::Delete,
            Self::Waiting | Self::Unclaimed | Self::Contested => WriteAccess::Upload,
            Self::Superseded | Self::RolledBack => WriteAccess::None,
        }
    }

    /// Returns the cause, the effect and the remedy of any state but [`Self::Owner`].
    pub fn describe_restriction(self) -> Option<&'static str> {
        match self {
            Self::Owner => None,
            Self::Waiting => Some(
                "all nodes have rebooted or moved, so no object is deleted until tiering.takeover_delay has \
                 passed; if this cluster is not a copy, `tailwater cluster claim-bucket` ends the delay",
            ),
            Self::Unclaimed => Some(
                "the nodes have rebooted or moved since they ran release 0.1, which may still run elsewhere, so \
                 no object is merged, erased or deleted; if this cluster is not a copy, run `tailwater cluster \
                 claim-bucket` once",
            ),
            Self::Contested => Some(
                "no object is deleted, because the nodes use different copies of the bucket, or another copy \
                 of this cluster has written to it; correct object_store.url, or stop the unwanted copy and \
                 run `tailwater cluster claim-bucket` on the other one",
            ),
            Self::Superseded => Some(
                "another copy of this cluster has used its bucket since these disks were written, so reads \
                 and writes are refused; start the nodes on their latest data; if that is lost or unwanted, stop that \
                 copy and run `tailwater cluster recover`, which closes all open streams, or run `tailwater cluster \
                 restore` on empty nodes, which keeps all that it has uploaded",
            ),
            Self::RolledBack => Some(
                "the bucket has returned to an earlier state, so nothing is uploaded or deleted, and after a restart \
                 of all nodes no request is answered; restore its latest state, or run `tailwater cluster claim-bucket \
                 --accept-loss`",
            ),
        }
    }
}
