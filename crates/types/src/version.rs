//! Cluster versions, which select the rules of apply and the formats that nodes write. See `docs/upgrades.md`.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A set of commands, rules of apply, messages and stored formats. A cluster's version never decreases.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// The rules of release 0.1, with which every group's log starts.
    pub const RELEASE_0_1: Self = Self(1);
    /// The rules of release 0.2. In the logs of that release, a group's first conditional write activates them.
    pub const RELEASE_0_2: Self = Self(2);
    /// The first version that nodes negotiate. A cluster of an earlier release has it from its first start.
    pub const FIRST_GATED: Self = Self(3);
    /// Adds feeds.
    pub const FEEDS: Self = Self(4);
    /// Moves the rows of idle streams to the bucket.
    pub const ROW_ARCHIVE: Self = Self(5);
    /// Segments record each stream's writer timeout, so that a restore keeps it.
    pub const STORED_WRITER_TIMEOUT: Self = Self(6);
    /// The commands, rules of apply and formats of release 0.4. `docs/upgrades.md` lists them.
    pub const RELEASE_0_4: Self = Self(7);
    /// The later additions of release 0.4, which its first builds lack. `docs/upgrades.md` lists them.
    pub const RELEASE_0_4_FINAL: Self = Self(8);
    /// The additions of release 0.4 for repairs and outages. `docs/upgrades.md` lists them.
    pub const RELEASE_0_4_REPAIRS: Self = Self(9);
    /// Followers serve reads and tails, cells can be triples, and event IDs can carry a resume ticket.
    pub const REPLICA_READS: Self = Self(10);
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::RELEASE_0_1
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The cluster versions at which a node can run. It reads the data of all earlier ones too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    /// The lowest version.
    pub oldest: ClusterVersion,
    /// The highest version, inclusive.
    pub newest: ClusterVersion,
}

impl VersionRange {
    /// The range of this build.
    pub const SUPPORTED: Self =
        Self { oldest: ClusterVersion::FIRST_GATED, newest: ClusterVersion::REPLICA_READS };

    /// Returns whether `version` is in the range.
    pub fn contains(self, version: ClusterVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Returns the newest version that both this range, the receiver's, and `sender` contain.
    pub fn negotiate_version(self, sender: Self) -> Result<ClusterVersion, VersionMismatch> {
        let version = self.newest.min(sender.newest);
        let is_common = self.contains(version) && sender.contains(version);
        is_common.then_some(version).ok_or(VersionMismatch { receiver: self, sender })
    }
}

impl Default for VersionRange {
    fn default() -> Self {
        Self::SUPPORTED
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(formatter, "cluster version {}", self.oldest),
            false => write!(formatter, "cluster versions {} to {}", self.oldest, self.newest),
        }
    }
}

/// The two ends of a connection have no cluster version in common.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the receiver runs only at {receiver}, and the sender only at {sender}")]
pub struct VersionMismatch {
    receiver: VersionRange,
    sender: VersionRange,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn negotiate_newest_common_version() {
        let build_range =
            |oldest, newest| VersionRange { oldest: ClusterVersion(oldest), newest: ClusterVersion(newest) };
        for (other, expected) in
            [((3, 3), None), ((3, 4), Some(4)), ((4, 5), Some(5)), ((5, 6), Some(5)), ((6, 7), None)]
        {
            let (own, other) = (build_range(4, 5), build_range(other.0, other.1));
            assert_eq!(own.negotiate_version(other).ok(), expected.map(ClusterVersion));
            assert_eq!(other.negotiate_version(own).ok(), expected.map(ClusterVersion));
        }
    }
}
