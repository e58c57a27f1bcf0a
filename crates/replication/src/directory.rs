//! Applies the node's check of its data directory to the replicas that no other voter has vouched for.
//!
//! Those are the unverified ones, the lost ones that still have their log, each *sole voter*, which is a quorum by itself, and the verified ones until they
//! hear a leader. A freshness marker also verifies the old machine of a moved node, and a majority of those would
//! elect a leader. So such a replica campaigns only on a current directory. It still votes while the bucket is silent,
//! because a verified candidate's log shows whether it is superseded. That vote is marked as suspected, and counts
//! only for a candidate that has known a leader in its own run.

use rustc_hash::FxHashSet;
use tailwater_raft::{HardState, get_epoch, has_quorum};
use tailwater_trust::{
    DirectoryState, ReplicaGenerations, ReplicaVerdict, ReplicaVerdicts, Successor, SuccessorGenerations,
};
use tailwater_types::{Generation, GroupId, Trust};

use crate::Shard;
use crate::group::{Context, Group};
use crate::leadership::Timers;

fn get_generation(hard_state: &HardState) -> (u32, Generation) {
    (get_epoch(hard_state.term), hard_state.generation)
}

/// Summarizes the verdicts on the replicas that no other voter has vouched for.
#[derive(Debug, Clone, Default)]
pub struct DependentCounts {
    /// The highest state other than [`DirectoryState::Current`] among the *dependent* replicas: unverified ones, sole
    /// voters, and suspected ones that have heard no leader.
    pub state: Option<DirectoryState>,
    /// Whether a dependent replica has a [`Successor`].
    pub has_successor: bool,
    /// The replicas that must still rejoin, and whose log may count meanwhile.
    pub unverified_count: usize,
    /// Those of them, and the sole voters, whose verdict [is provisional](ReplicaVerdict::is_provisional).
    pub provisional_count: usize,
    /// Sole voters that do not campaign.
    pub suspended_count: usize,
    /// The groups whose dependent replica votes as lost, except those of sole voters.
    pub suspected_groups: Vec<GroupId>,
    /// The verdicts to save.
    pub successors: SuccessorGenerations,
}

impl DependentCounts {
    /// Adds the counts of another shard.
    pub fn add_counts(&mut self, other: Self) {
        self.state = self.state.max(other.state);
        self.has_successor |= other.has_successor;
        self.unverified_count += other.unverified_count;
        self.provisional_count += other.provisional_count;
        self.suspended_count += other.suspended_count;
        self.suspected_groups.extend(other.suspected_groups);
        self.successors.merge_entries(&other.successors);
    }
}

#[derive(Default)]
pub(crate) struct DirectoryDependents {
    /// The groups whose replica nothing has vouched for since the start of this run.
    pub(crate) groups: FxHashSet<GroupId>,
    verdicts: ReplicaVerdicts,
    /// Whether an operator has stated in this run that this directory is current.
    pub(crate) is_trusted: bool,
}

impl Context {
    /// Applies [`ReplicaVerdict::votes_as_lost`]. The metadata group is exempt, because only its leader can detect and
    /// accept a copy of the whole cluster.
    fn is_replica_suspected(&self, group: GroupId, hard_state: &HardState) -> bool {
        group.0 < self.config.group_count
            && self.directory.groups.contains(&group)
            && self.directory.verdicts.judge_replica(group, get_generation(hard_state), false).votes_as_lost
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

    /// Returns whether the replica's own trust leaves it to the verdict whether it can vote.
    fn depends_on_directory(&self, context: &Context) -> bool {
        self.replica.get_hard_state().trust != Trust::Lost || self.is_sole_voter(context)
    }

    fn needs_verdict(&self, context: &Context) -> bool {
        if !context.directory.groups.contains(&self.id) || self.is_removed() {
            false
        } else if self.is_verified_among_voters(context) {
            self.replica.get_leader().is_none()
                && context.is_replica_suspected(self.id, self.replica.get_hard_state())
        } else {
            self.depends_on_directory(context) || self.replica.has_counted_log()
        }
    }

    fn judge_replica(&self, verdicts: &ReplicaVerdicts, context: &Context) -> ReplicaVerdict {
        verdicts.judge_replica(
            self.id,
            get_generation(self.replica.get_hard_state()),
            self.is_sole_voter(context),
        )
    }

    pub(crate) fn get_verdict(&self, context: &Context) -> ReplicaVerdict {
        match self.needs_verdict(context) {
            true => self.judge_replica(&context.directory.verdicts, context),
            false => ReplicaVerdict::CURRENT,
        }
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
        match self.get_verdict(context).state {
            _ if !self.is_verified_among_voters(context) => {}
            DirectoryState::Unchecked => return false,
            DirectoryState::Outdated => self.call_replica(context, |replica, _| replica.distrust_disk()),
            DirectoryState::Unknown | DirectoryState::Current => {}
        }
        true
    }

    pub(crate) fn awaits_directory_check(&self, context: &Context) -> bool {
        let is_waived = context.directory.is_trusted || context.directory.verdicts.is_resumed();
        match self.get_verdict(context).state {
            DirectoryState::Current => false,
            DirectoryState::Unknown if is_waived && self.replica.counts_toward_quorum() => false,
            _ => self.is_sole_voter(context) || self.replica.is_verified(),
        }
    }

    fn count_verdict(&self, context: &Context, counts: &mut DependentCounts) {
        let (verdict, hard_state) = (self.get_verdict(context), self.replica.get_hard_state());
        if verdict.successor != Successor::None {
            let (generation, is_sole_voter) = (get_generation(hard_state), self.is_sole_voter(context));
            context.directory.verdicts.record_successors(
                self.id,
                generation,
                is_sole_voter,
                &mut counts.successors,
            );
        }
        counts.unverified_count += usize::from(!self.replica.is_verified());
        counts.provisional_count +=
            usize::from(verdict.is_provisional && !self.is_verified_among_voters(context));
        debug_assert!(
            verdict.is_provisional
                || self.id.0 >= context.config.group_count
                || hard_state.trust == Trust::Lost
                || self.is_sole_voter(context)
                || context.is_replica_suspected(self.id, hard_state)
                    == (self.get_effective_trust(context) == Trust::Lost),
            "the vote and the report of group {} differ: {verdict:?}",
            self.id
        );
        if !self.depends_on_directory(context) || verdict.state == DirectoryState::Current {
            return;
        }
        counts.state = counts.state.max(Some(verdict.state));
        counts.has_successor |= verdict.successor != Successor::None;
        if self.is_sole_voter(context) {
            counts.suspended_count += usize::from(self.awaits_directory_check(context));
        } else if context.is_replica_suspected(self.id, hard_state) {
            counts.suspected_groups.push(self.id);
        }
    }

    /// Returns the replica's trust, lowered by the state of the directory.
    pub(crate) fn get_effective_trust(&self, context: &Context) -> Trust {
        self.replica.get_hard_state().trust.max(match self.get_verdict(context).state {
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
        self.set_directory_state(ReplicaVerdicts::default());
    }

    /// Returns whether [`Self::trust_disk`] was called in this run.
    pub fn is_disk_trusted(&self) -> bool {
        self.context.directory.is_trusted
    }

    /// Returns this shard's part of the directory's generations.
    pub fn list_own_generations(&self) -> ReplicaGenerations {
        self.groups.iter().map(|group| (group.id, get_generation(group.replica.get_hard_state()))).collect()
    }

    /// Like [`Self::list_own_generations`], without the lost replicas. They have acknowledged nothing that outdates
    /// another directory's.
    pub fn list_intact_generations(&self) -> ReplicaGenerations {
        let is_intact =
            |group: &&Group| group.is_removed() || group.get_effective_trust(&self.context) != Trust::Lost;
        let groups = self.groups.iter().filter(is_intact);
        groups.map(|group| (group.id, get_generation(group.replica.get_hard_state()))).collect()
    }

    /// Returns the strongest successor that `verdicts` gives a replica which is not lost anyway, if there is such a replica.
    pub fn find_successor(&self, verdicts: &ReplicaVerdicts) -> Option<Successor> {
        let groups = self.groups.iter().filter(|group| !group.is_removed());
        (groups.filter(|group| group.depends_on_directory(&self.context)))
            .map(|group| group.judge_replica(verdicts, &self.context).successor)
            .max()
    }

    /// Records the result of a check.
    pub fn set_directory_state(&mut self, verdicts: ReplicaVerdicts) -> DependentCounts {
        let context = &mut self.context;
        let is_lifted = verdicts.is_resumed() && !context.directory.verdicts.is_resumed();
        // The failed campaigns have reached their longest backoff.
        for &id in context.directory.groups.iter().filter(|_| is_lifted) {
            if let Some(group) =
                self.groups.mark_ready(id).filter(|group| group.replica.get_leader().is_none())
            {
                group.timers = Timers::new(context.now);
            }
        }
        context.directory.verdicts = verdicts;
        // An observer that was silent can still outdate a replica that has not rejoined.
        let is_unvouched = |group: &&Group| {
            group.needs_verdict(context)
                && (!group.replica.is_verified()
                    || group.get_verdict(context).state != DirectoryState::Current)
        };
        let ids: Vec<_> = self.groups.iter().filter(is_unvouched).map(|group| group.id).collect();
        context.directory.groups = ids.iter().copied().collect();
        let mut counts = DependentCounts::default();
        for id in ids {
            // The saved trust keeps the next run from campaigning while the bucket does not answer.
            let needs_distrust = |group: &Group| {
                group.get_verdict(context).state == DirectoryState::Outdated
                    && group.replica.counts_toward_quorum()
                    && !group.is_frozen()
                    && !group.is_verified_among_voters(context)
            };
            if self.groups.get_mut(id).is_some_and(|group| needs_distrust(group))
                && let Some(group) = self.groups.mark_ready(id)
            {
                group.call_replica(context, |replica, _| replica.distrust_disk());
            }
            self.groups.get_mut(id).inspect(|group| group.count_verdict(context, &mut counts));
        }
        counts
    }
}
