//! How many groups a node is willing to lead, and how fast it commits their entries.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::GroupId;

/// The time from the proposal of a write to its application, on one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitDelay {
    /// The recent mean.
    pub mean: Duration,
    /// The shortest since the start, which reflects distance and not load.
    pub min: Duration,
}

/// A node's report on itself as a leader.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderCapacity {
    /// The node accepts this many of every [`Self::MAX_WEIGHT`] groups.
    pub weight: u8,
    /// Absent while the node commits too few writes.
    pub commit_delay: Option<CommitDelay>,
}

impl Default for LeaderCapacity {
    fn default() -> Self {
        Self { weight: Self::MAX_WEIGHT, commit_delay: None }
    }
}

impl LeaderCapacity {
    /// The weight of a node that accepts every group.
    pub const MAX_WEIGHT: u8 = 32;

    /// Returns whether the node is willing to lead `group`. A higher weight accepts a superset.
    pub fn accepts_group(&self, group: GroupId) -> bool {
        Self::get_group_rank(group) < self.weight
    }

    /// Returns the highest weight that does not accept `group`.
    pub fn get_group_rank(group: GroupId) -> u8 {
        (xxhash_rust::xxh3::xxh3_64(&group.0.to_le_bytes()) % u64::from(Self::MAX_WEIGHT)) as u8
    }
}
