//! Tells a restore which objects belong to a cluster, and which to another copy of it.
//!
//! Copies diverge only when a cluster starts with no node running. Each such start begins a *branch*, and each
//! heartbeat lists the branches that lead to the current one. Each process run records the branches that it has
//! been part of, and an object's key names its run. See journal/restore.md.

mod attribution;
mod selection;

use std::collections::BTreeMap;
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tailwater_types::{GroupId, SegmentId};

pub(crate) use self::attribution::{Attribution, Origin};
pub(crate) use self::selection::{load_branch, select_branch};

/// Identifies a branch. Zero is the history that release 0.1 wrote, which precedes every branch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BranchId(pub u64);

impl fmt::Display for BranchId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for BranchId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// A group's last report to the coordinator.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct GroupProgress {
    pub epoch: u32,
    /// The first segment that is not known to be in a committed object.
    pub first_uncommitted_segment: SegmentId,
    /// The number of branches at the time of the report.
    pub depth: usize,
}

/// A branch, and what its groups have uploaded.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Branch {
    /// The branch's ancestors, oldest first, and then its own ID. The one at index `n` has the *depth* `n + 1`.
    ancestry: Vec<BranchId>,
    /// The depth at which another copy was last seen. That copy may have continued any branch of a lower depth.
    conflict_depth: usize,
    progress: BTreeMap<GroupId, GroupProgress>,
}

impl Branch {
    pub fn get_id(&self) -> BranchId {
        self.ancestry.last().copied().unwrap_or_default()
    }

    /// Returns the highest epoch that a group has reported.
    pub fn get_last_epoch(&self) -> u32 {
        self.progress.values().map(|progress| progress.epoch).fold(0, u32::max)
    }

    /// Counts the groups that have never been available, as during a restore.
    pub fn count_unreported_groups(&self, group_count: u32) -> usize {
        group_count as usize - self.progress.range(..GroupId(group_count)).count()
    }
}

/// The part of a [`crate::HeartbeatChain`] that a restore and the confirmation of objects use.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UploadHistory {
    current: Branch,
    /// During a takeover delay, the last branch that owned the prefix. The current one may be a backup drill.
    last_owner: Option<Branch>,
}

impl UploadHistory {
    /// Returns the current branch.
    pub fn get_branch_id(&self) -> BranchId {
        self.current.get_id()
    }

    /// Returns whether `branch_id` is the current branch or one of its ancestors.
    pub fn contains_branch(&self, branch_id: BranchId) -> bool {
        branch_id == BranchId::default() || self.current.ancestry.contains(&branch_id)
    }

    /// Returns whether each of `group_count` groups has been available.
    pub fn has_all_groups(&self, group_count: u32) -> bool {
        self.current.count_unreported_groups(group_count) == 0
    }

    /// Returns whether `group` has been available.
    pub(crate) fn has_group(&self, group: GroupId) -> bool {
        self.current.progress.contains_key(&group)
    }

    /// Returns the first segment of `group` that is not known to be in a committed object of `epoch` or a later one.
    pub(crate) fn get_first_uncommitted_segment(&self, group: GroupId, epoch: u32) -> SegmentId {
        let progress = self.current.progress.get(&group).filter(|progress| progress.epoch >= epoch);
        progress.map_or(SegmentId(0), |progress| progress.first_uncommitted_segment)
    }

    /// Begins `branch_id`, unless it is the current branch.
    pub fn start_branch(&mut self, branch_id: BranchId) {
        if self.get_branch_id() != branch_id {
            self.last_owner.get_or_insert_with(|| self.current.clone());
            self.current.ancestry.push(branch_id);
        }
    }

    /// Records that the current branch owns the prefix.
    pub fn confirm_ownership(&mut self) {
        self.last_owner = None;
    }

    /// Records that the bucket has a heartbeat of another copy.
    pub fn record_conflict(&mut self) {
        self.current.conflict_depth = self.current.ancestry.len();
    }

    /// Takes the branches that a forced recovery of the metadata group has discarded from `later`, and the fact that
    /// a group has been available.
    pub fn recover_branches(&mut self, later: Self) {
        for &group in later.current.progress.keys() {
            self.current.progress.entry(group).or_default();
        }
        if later.current.ancestry.starts_with(&self.current.ancestry) {
            self.current.ancestry = later.current.ancestry;
            self.current.conflict_depth = self.current.conflict_depth.max(later.current.conflict_depth);
        }
    }

    /// Adds the report of a group's leader. Returns whether that changed anything.
    pub fn record_progress(&mut self, group: GroupId, epoch: u32, first_uncommitted: SegmentId) -> bool {
        let previous = self.current.progress.entry(group).or_default();
        let (epoch, first_uncommitted_segment) =
            (epoch, first_uncommitted).max((previous.epoch, previous.first_uncommitted_segment));
        let progress = GroupProgress { epoch, first_uncommitted_segment, depth: self.current.ancestry.len() };
        std::mem::replace(previous, progress) != progress
    }
}
