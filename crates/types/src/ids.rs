//! Identifiers.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, $format, self.0)
            }
        }
    };
}

define_id!(
    /// Random identifier of a cluster, chosen at its creation.
    ClusterId(u64), "{:016x}"
);
define_id!(
    /// A node of the cluster. It outlives the node's disk.
    NodeId(u32), "{}"
);
define_id!(
    /// Random identifier of one run of a node process.
    RunId(u64), "{:016x}"
);
define_id!(
    /// The sender of a request: a hash of its token's subject, or else of its token, or without tokens its connection.
    ClientId(u64), "{:016x}"
);
define_id!(
    /// A Raft group.
    GroupId(u32), "{}"
);
define_id!(
    /// One incarnation of a stream name. Unique in a cluster, increasing within a group, never zero.
    StreamId(u64), "{}"
);
define_id!(
    /// A segment of one group. Consecutive segments have consecutive IDs.
    SegmentId(u64), "{}"
);

/// Index of a worker thread within its node.
pub type WorkerIndex = u8;

impl std::str::FromStr for ClusterId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        number.map(Self).ok_or("expected a cluster ID of 16 hexadecimal digits")
    }
}

impl GroupId {
    /// Returns the worker that owns this group's replica on a node where `shard_count` workers own groups.
    pub fn get_worker(self, shard_count: usize) -> WorkerIndex {
        (self.0 as usize % shard_count) as WorkerIndex
    }
}

/// A set of one node's workers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerSet(pub u64);

impl WorkerSet {
    /// Adds `worker`.
    pub fn insert(&mut self, worker: WorkerIndex) {
        self.0 |= 1u64.checked_shl(worker.into()).unwrap_or(0);
    }

    /// Removes `worker`.
    pub fn remove(&mut self, worker: WorkerIndex) {
        self.0 &= !1u64.checked_shl(worker.into()).unwrap_or(0);
    }

    /// Returns whether the set has no worker.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates over the workers in ascending order.
    pub fn iter(self) -> impl Iterator<Item = WorkerIndex> {
        let mut bits = self.0;
        std::iter::from_fn(move || {
            let worker = (bits != 0).then(|| bits.trailing_zeros() as WorkerIndex)?;
            bits &= bits - 1;
            Some(worker)
        })
    }
}
