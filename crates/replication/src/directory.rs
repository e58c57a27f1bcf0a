//! Applies the node's check of its data directory to the replicas that no other voter has vouched for.
//!
//! Those are the unverified ones, each *sole voter*, which is a quorum by itself, and the verified ones until they
//! hear a leader. A freshness marker also verifies the old machine of a moved node, and a majority of those would
//! elect a leader. So such a replica campaigns only on a current directory. It still votes while the bucket is silent,
//! because a verified candidate's log shows whether it is superseded. That vote is marked as suspected, and counts
//! only for a candidate that has known a leader in its own run.

use rustc_hash::FxHashSet;
use tailwater_raft::{HardState, get_epoch, has_quorum};
use tailwater_trust::{DirectoryState, ReplicaGenerations, VoteRestriction};
use tailwater_types::{Generation, GroupId, Trust};

use crate::Shard;
use crate::group::{Context, Group};
use crate::leadership::Timers;

fn get_generation(hard_state: &HardState) -> (u32, Generation) {
    (get_epoch(hard_state.term), hard_state.generation)
}

/// Counts the replicas that a [`DirectoryState`] still applies to.
#[derive(Debug, Clone, Default)]
pub struct DependentCounts {
    /// Unverified replicas, sole voters, and suspected replicas that have heard no leader.
    pub replica_count: usize,
    /// Those of them that are verified, and no sole voters.
    pub verified_count: usize,
    /// Sole voters that do not campaign.
    pub suspended_count: usize,
    /// The groups whose replica votes as lost because of the [`VoteRestriction`], except those of sole voters.
    pub suspected_groups: Vec<GroupId>,
}

#[derive(Default)]
pub(crate) struct DirectoryDependents {
    /// The groups whose replica has depended on the directory since the start of this run.
    pub(crate) groups: FxHashSet<GroupId>,
    state: DirectoryState,
    vote_restriction: VoteRestriction,
    /// Whether an operator has stated in this run that this directory is current.
    pub(crate) is_trusted: bool,
}

impl Context {
    /// Applies the [`VoteRestriction`]. The metadata group is exempt, because only its leader can detect and
    /// accept a copy of the whole cluster.
    pub(crate) fn is_replica_suspected(&self, group: GroupId, hard_state: &HardState) -> bool {
        let is_restricted = match &self.directory.vote_restriction {
            VoteRestriction::All => true,
            VoteRestriction::UpTo(generations) => {
                generations.get(&group) >= Some(&get_generation(hard_state))
            }
            VoteRestriction::None => false,
        };
        is_restricted && group.0 < self.config.group_count && self.directory.groups.contains(&group)
    }

    /// Like [`Self::is_replica_suspected`], except for a verified replica of a directory that an operator has trusted.
    pub(crate) fn is_vote_suspected(&self, group: GroupId, hard_state: &HardState) -> bool {
        let is_trusted = self.directory.is_trusted && hard_state.trust == Trust::Verified;
        !is_trusted && self.is_replica_suspected(group, hard_state)
    }
}

impl Group {
    fn is_sole_voter(&self, context: &Context) -> bool {
        has_quorum(self.replica.get_log().get_membership(), |node| node == context.config.node_id)
    }

    fn is_verified_among_voters(&self, context: &Context) -> bool {
        self.replica.is_verified() && !self.is_sole_voter(context)
    }

    fn depends_on_directory(&self, context: &Context) -> bool {
        let hard_state = self.replica.get_hard_state();
        let is_dependent = if self.is_verified_among_voters(context) {
            self.replica.get_leader().is_none() && context.is_replica_suspected(self.id, hard_state)
        } else {
            hard_state.trust == Trust::Unverified || self.is_sole_voter(context)
        };
        !self.is_removed() && is_dependent
    }

    /// Call it for an append of the current leader, which refuses the response if the replica is superseded.
    pub(crate) fn release_from_directory_check(&self, context: &mut Context) {
        if !context.directory.groups.is_empty() && self.is_verified_among_voters(context) {
            context.directory.groups.remove(&self.id);
        }
    }

    /// Returns whether the replica may answer a vote request. A lagging candidate may not know that it is superseded.
    ///
    /// An outdated one votes as lost. It keeps its trust until then, because a claim may still discard the evidence.
    pub(crate) fn prepare_vote(&mut self, context: &mut Context) -> bool {
        match self.get_directory_state(context) {
            _ if !self.is_verified_among_voters(context) => {}
            DirectoryState::Unchecked => return false,
            DirectoryState::Outdated => self.call_replica(context, |replica, _| replica.distrust_disk()),
            DirectoryState::Unknown | DirectoryState::Current => {}
        }
        true
    }

    fn get_directory_state(&self, context: &Context) -> DirectoryState {
        let is_dependent = context.directory.groups.contains(&self.id) && self.depends_on_directory(context);
        if is_dependent { context.directory.state } else { DirectoryState::Current }
    }

    pub(crate) fn awaits_directory_check(&self, context: &Context) -> bool {
        let is_waived = context.directory.is_trusted
            || matches!(context.directory.vote_restriction, VoteRestriction::None);
        match self.get_directory_state(context) {
            DirectoryState::Current => false,
            DirectoryState::Unknown if is_waived && self.replica.counts_toward_quorum() => false,
            _ => self.is_sole_voter(context) || self.replica.is_verified(),
        }
    }

    /// Returns the replica's trust, lowered by the state of the directory.
    pub(crate) fn get_effective_trust(&self, context: &Context) -> Trust {
        self.replica.get_hard_state().trust.max(match self.get_directory_state(context) {
            DirectoryState::Unchecked if self.is_verified_among_voters(context) => Trust::Verified,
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
        self.set_directory_state(DirectoryState::Unchecked, VoteRestriction::All);
    }

    /// Returns whether [`Self::trust_disk`] was called in this run.
    pub fn is_disk_trusted(&self) -> bool {
        self.context.directory.is_trusted
    }

    /// Returns this shard's part of the directory's generations.
    pub fn list_own_generations(&self) -> ReplicaGenerations {
        self.groups.iter().map(|group| (group.id, get_generation(group.replica.get_hard_state()))).collect()
    }

    /// Records the result of a check.
    pub fn set_directory_state(
        &mut self,
        state: DirectoryState,
        vote_restriction: VoteRestriction,
    ) -> DependentCounts {
        let context = &mut self.context;
        let is_lifted = matches!(vote_restriction, VoteRestriction::None)
            && !matches!(context.directory.vote_restriction, VoteRestriction::None);
        // The failed campaigns have reached their longest backoff.
        for &id in context.directory.groups.iter().filter(|_| is_lifted) {
            if let Some(group) =
                self.groups.mark_ready(id).filter(|group| group.replica.get_leader().is_none())
            {
                group.timers = Timers::new(context.now);
            }
        }
        (context.directory.state, context.directory.vote_restriction) = (state, vote_restriction);
        let is_dependent = |group: &&Group| group.get_directory_state(context) != DirectoryState::Current;
        let ids: Vec<_> = self.groups.iter().filter(is_dependent).map(|group| group.id).collect();
        context.directory.groups = ids.iter().copied().collect();
        // The saved trust keeps the next run from campaigning while the bucket does not answer.
        for &id in ids.iter().filter(|_| state == DirectoryState::Outdated) {
            let needs_distrust =
                |group: &&mut Group| !group.is_frozen() && !group.is_verified_among_voters(context);
            if let Some(group) = self.groups.mark_ready(id).filter(needs_distrust) {
                group.call_replica(context, |replica, _| replica.distrust_disk());
            }
        }
        let is_suspended =
            |group: &&Group| group.awaits_directory_check(context) && group.is_sole_voter(context);
        let suspended_count = self.groups.iter().filter(is_suspended).count();
        let is_suspected = |group: &&Group| {
            !group.is_sole_voter(context)
                && context.is_replica_suspected(group.id, group.replica.get_hard_state())
        };
        let suspected_groups = self.groups.iter().filter(is_suspected).map(|group| group.id).collect();
        let is_verified = |group: &&Group| {
            context.directory.groups.contains(&group.id) && group.is_verified_among_voters(context)
        };
        let verified_count = self.groups.iter().filter(is_verified).count();
        DependentCounts { replica_count: ids.len(), verified_count, suspended_count, suspected_groups }
    }
}
