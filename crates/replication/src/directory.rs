//! Applies the node's check of its data directory to the replicas that no other voter has vouched for.
//!
//! Those are the unverified ones, and each *sole voter*, which is a quorum by itself.

use rustc_hash::FxHashSet;
use tailwater_raft::has_quorum;
use tailwater_types::{GroupId, Trust};

use crate::Shard;
use crate::group::{Context, Group};

/// What the bucket shows about the data directory that this run started from.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum DirectoryState {
    /// The check has not ended. No sole voter campaigns.
    #[default]
    Unchecked,
    /// The bucket does not answer. Only verified or trusted sole voters campaign.
    Unknown,
    /// The node has served from a later directory. The replicas are reported as lost, and no sole voter campaigns.
    Outdated,
    /// Nothing shows a later directory.
    Current,
}

/// Counts the replicas that a [`DirectoryState`] still applies to.
#[derive(Debug, Clone, Copy, Default)]
pub struct DependentCounts {
    /// Unverified replicas and sole voters.
    pub replica_count: usize,
    /// Sole voters that do not campaign.
    pub suspended_count: usize,
}

#[derive(Default)]
pub(crate) struct DirectoryDependents {
    /// The groups whose replica has depended on the directory since the start of this run.
    pub(crate) groups: FxHashSet<GroupId>,
    state: DirectoryState,
}

impl Group {
    fn is_sole_voter(&self, context: &Context) -> bool {
        has_quorum(self.replica.get_log().get_membership(), |node| node == context.config.node_id)
    }

    fn depends_on_directory(&self, context: &Context) -> bool {
        let is_unverified = self.replica.get_hard_state().trust == Trust::Unverified;
        !self.is_removed() && (is_unverified || self.is_sole_voter(context))
    }

    fn get_directory_state(&self, context: &Context) -> DirectoryState {
        let is_dependent = context.directory.groups.contains(&self.id) && self.depends_on_directory(context);
        if is_dependent { context.directory.state } else { DirectoryState::Current }
    }

    pub(crate) fn awaits_directory_check(&self, context: &Context) -> bool {
        match self.get_directory_state(context) {
            DirectoryState::Current => false,
            DirectoryState::Unknown if self.replica.counts_toward_quorum() => false,
            _ => self.is_sole_voter(context),
        }
    }

    /// Returns the replica's trust, lowered by the state of the directory.
    pub(crate) fn get_effective_trust(&self, context: &Context) -> Trust {
        self.replica.get_hard_state().trust.max(match self.get_directory_state(context) {
            DirectoryState::Unchecked => Trust::Unverified,
            DirectoryState::Outdated => Trust::Lost,
            DirectoryState::Unknown | DirectoryState::Current => Trust::Verified,
        })
    }
}

impl Shard {
    /// Makes the present replicas, except that of `exempt_group`, subject to [`Self::set_directory_state`].
    pub fn require_directory_check(&mut self, exempt_group: Option<GroupId>) {
        let ids = self.groups.iter().map(|group| group.id);
        self.context.directory.groups = ids.filter(|&id| Some(id) != exempt_group).collect();
        self.set_directory_state(DirectoryState::Unchecked);
    }

    /// Records the result of a check.
    pub fn set_directory_state(&mut self, state: DirectoryState) -> DependentCounts {
        let context = &mut self.context;
        context.directory.state = state;
        let is_dependent = |group: &&Group| group.get_directory_state(context) != DirectoryState::Current;
        let ids: Vec<_> = self.groups.iter().filter(is_dependent).map(|group| group.id).collect();
        context.directory.groups = ids.iter().copied().collect();
        // The saved trust keeps the next run from campaigning while the bucket does not answer.
        for &id in ids.iter().filter(|_| state == DirectoryState::Outdated) {
            if let Some(group) = self.groups.mark_ready(id).filter(|group| !group.is_frozen()) {
                group.call_replica(context, |replica, _| replica.distrust_disk());
            }
        }
        let suspended_count =
            self.groups.iter().filter(|group| group.awaits_directory_check(context)).count();
        DependentCounts { replica_count: ids.len(), suspended_count }
    }
}
