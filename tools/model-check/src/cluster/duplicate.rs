//! A second disk and process with the ID of a node, and the claim of a clean stop.
//!
//! One of the two processes is *active*. The other keeps its memory and its disk, but neither runs nor
//! receives, so it stands for both an old data directory and a process that is cut off.

use tailwater_raft::SavedReplica;
use tailwater_types::{NodeId, Trust};

use super::{Cluster, Weakness};

/// The disk of a second process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum DuplicateDisk {
    /// An empty disk, as in a replacement.
    Empty,
    /// A copy of the running process's disk.
    Copy,
    /// The node's backup. The process claims the clean stop that it records, if any.
    Backup,
    /// A copy after a clean stop, which the process claims. The original then starts without the bucket.
    Moved,
}

impl DuplicateDisk {
    /// All variants.
    pub const ALL: [Self; 4] = [Self::Empty, Self::Copy, Self::Backup, Self::Moved];
}

/// The bucket's record of one clean stop.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct StopClaim {
    is_claimed: bool,
}

impl StopClaim {
    /// Makes the create-only PUT, and returns the highest trust of the claimant's replica.
    pub(super) fn claim_stop(&mut self, weakness: Option<Weakness>) -> Trust {
        let was_claimed = std::mem::replace(&mut self.is_claimed, true);
        if was_claimed && weakness != Some(Weakness::ClaimStopTwice) {
            Trust::Unverified
        } else {
            Trust::Verified
        }
    }
}

impl Cluster {
    /// Starts a second process of a node, which becomes the active one. An earlier inactive one ends.
    pub fn start_duplicate(&mut self, id: NodeId, disk: DuplicateDisk) {
        let weakness = self.weakness;
        self.get_node_mut(id).start_duplicate(id, disk, weakness);
    }

    /// Restarts a node on `disk`, with at most `trust`. The operator takes that disk for the latest one.
    pub fn start_on_disk(&mut self, id: NodeId, disk: SavedReplica, trust: Trust) {
        self.get_node_mut(id).start_on_disk(id, disk, trust);
    }

    /// Exchanges the active and the inactive process of a node, if it has two.
    pub fn switch_process(&mut self, id: NodeId) {
        self.get_node_mut(id).switch_process();
    }

    /// Runs `cluster trust-disk`, if the operator's statement is true: the node has one disk, which is current.
    pub fn trust_disk(&mut self, id: NodeId) -> bool {
        let is_allowed =
            !self.get_node(id).has_lost_state() || self.weakness == Some(Weakness::TrustOutdatedDisk);
        let is_trusted = is_allowed && self.call_replica(id, |replica, _| replica.trust_disk()) == Some(true);
        if is_trusted {
            self.get_node_mut(id).discard_stop_claim();
        }
        is_trusted
    }
}
