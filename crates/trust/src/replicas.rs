//! The verdict on each replica, which votes, `cluster trust-disk`, `cluster recover` and the status share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailwater_types::{Generation, GroupId};

use crate::{
    BranchPositions, BucketEvidence, Evidence, PositionComparison, PublishedGenerations, RunGenerations,
    RunPosition, Successor,
};

/// The epoch and generation of each replica and tombstone of one directory. They order a node's directories.
pub type ReplicaGenerations = BTreeMap<GroupId, (u32, Generation)>;

/// The ID of a branch of the cluster's history. A drill runs on a branch that the original's history lacks.
pub type BranchKey = u64;

/// Every history contains this branch. It stands for the observers' positions, whose runs have reached this cluster.
const ROOT_BRANCH: BranchKey = 0;

/// What the evidence shows about the directory that a replica had at the start of this run, from the best state to the
/// one that takes precedence over all others.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum DirectoryState {
    /// Nothing shows a later state of the replica.
    Current,
    /// The bucket does not answer. Sole voters campaign only on an operator's statement, because a freshness marker
    /// also verifies the old machine of a moved node.
    Unknown,
    /// The replica has, or may have, served from a later directory. It is reported as lost, and does not campaign as
    /// a sole voter.
    Outdated,
    /// The check has not ended. No sole voter campaigns.
    #[default]
    Unchecked,
}

/// For each kind of [`Successor`], the highest generation of each replica that it may have continued.
///
/// A rejoin durably raises the replica's generation, so an entry ends by itself and can be saved.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SuccessorGenerations {
    /// For a [`Successor::Voter`] whose branch is unknown, as in a verdict that was saved below cluster version 9.
    pub voter: ReplicaGenerations,
    /// For [`Successor::Claimant`].
    pub claimant: ReplicaGenerations,
    /// For a [`Successor::Voter`] of each branch.
    pub branch_voters: BTreeMap<BranchKey, ReplicaGenerations>,
}

impl SuccessorGenerations {
    /// Returns whether no replica has a successor.
    pub fn is_empty(&self) -> bool {
        !self.has_voter() && self.claimant.is_empty()
    }

    /// Returns whether a replica has a [`Successor::Voter`].
    pub fn has_voter(&self) -> bool {
        self.iter_voters().any(|generations| !generations.is_empty())
    }

    /// Iterates over `voter` and the values of `branch_voters`.
    pub fn iter_voters(&self) -> impl Iterator<Item = &ReplicaGenerations> {
        self.branch_voters.values().chain([&self.voter])
    }

    fn add_branch_voter(&mut self, branch: BranchKey, generations: &ReplicaGenerations) {
        merge_generations(self.branch_voters.entry(branch).or_default(), generations);
    }

    /// Removes the entries of the copies of the cluster that the operator has discarded.
    fn remove_discarded_entries(&mut self, comparison: &PositionComparison) {
        self.branch_voters.retain(|branch, _| !comparison.discarded_branches.contains(branch));
        // An entry without a branch is attributed to the positions that the directory lacks.
        if comparison.lacks_any_position && comparison.valid_branches.is_empty() {
            (self.voter, self.claimant) = Default::default();
        }
    }

    /// Records that `successor` has continued `generations`.
    pub fn add_generations(&mut self, successor: Successor, generations: &ReplicaGenerations) {
        match successor {
            Successor::None => {}
            Successor::Claimant => merge_generations(&mut self.claimant, generations),
            Successor::Voter => merge_generations(&mut self.voter, generations),
        }
    }

    /// Adds all entries of `other`.
    pub fn merge_entries(&mut self, other: &Self) {
        self.add_generations(Successor::Voter, &other.voter);
        self.add_generations(Successor::Claimant, &other.claimant);
        for (&branch, generations) in &other.branch_voters {
            self.add_branch_voter(branch, generations);
        }
    }

    fn find_successor(&self, group: GroupId, generation: (u32, Generation)) -> Successor {
        if self.iter_voters().any(|voter| voter.get(&group) >= Some(&generation)) {
            Successor::Voter
        } else if self.claimant.get(&group) >= Some(&generation) {
            Successor::Claimant
        } else {
            Successor::None
        }
    }
}

/// Raises each entry of `highest` to that of `generations`.
pub fn merge_generations(highest: &mut ReplicaGenerations, generations: &ReplicaGenerations) {
    for (&group, &generation) in generations {
        let entry = highest.entry(group).or_default();
        *entry = generation.max(*entry);
    }
}

/// The result of [`ReplicaVerdicts::judge_replica`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ReplicaVerdict {
    /// The verdict.
    pub state: DirectoryState,
    /// Its reason. Without one, only an unconfirmed move makes a replica outdated.
    pub successor: Successor,
    /// Whether the vote counts as that of a lost replica, so that a majority of outdated ones cannot win an election.
    pub votes_as_lost: bool,
    /// Whether a missing answer of the bucket, or the first one of the observers, could still change `successor`.
    pub is_provisional: bool,
}

impl ReplicaVerdict {
    /// The verdict on a replica that another voter or a forced recovery has vouched for.
    pub const CURRENT: Self = Self {
        state: DirectoryState::Current,
        successor: Successor::None,
        votes_as_lost: false,
        is_provisional: false,
    };
}

/// The verdicts on all replicas of a directory. The default is that of a check which has only begun.
#[derive(Debug, Clone, Default)]
pub struct ReplicaVerdicts {
    /// The state of a replica without a successor. It is never [`DirectoryState::Outdated`].
    bucket_state: DirectoryState,
    awaits_observers: bool,
    is_resumed: bool,
    is_unconfirmed_move: bool,
    /// The branches of the lacked positions. No other voter vouches for the generation of a sole voter, so each outdates it.
    lacked_branches: BTreeSet<BranchKey>,
    successors: Arc<SuccessorGenerations>,
}

impl ReplicaVerdicts {
    pub(crate) fn from_evidence(evidence: &Evidence, is_unconfirmed_move: bool) -> Self {
        let mut verdicts =
            Self { is_unconfirmed_move, awaits_observers: evidence.awaits_observers, ..Self::default() };
        let own = &evidence.initial_generations;
        let (mut successors, mut known) =
            (evidence.saved_successors.clone(), SuccessorGenerations::default());
        known.add_generations(evidence.known_successor, own);
        if let BucketEvidence::Answered(comparison) = &evidence.bucket {
            successors.remove_discarded_entries(comparison);
            known.remove_discarded_entries(comparison);
        }
        let has_saved_voter = successors.has_voter();
        successors.merge_entries(&known);
        for position in &evidence.lacked_positions {
            verdicts.lacked_branches.insert(ROOT_BRANCH);
            successors.add_branch_voter(
                ROOT_BRANCH,
                &list_outdated_generations(evidence, position, has_saved_voter),
            );
        }
        verdicts.bucket_state = match &evidence.bucket {
            BucketEvidence::Pending => DirectoryState::Unchecked,
            BucketEvidence::Overdue => {
                verdicts.is_resumed = evidence.is_resumed;
                DirectoryState::Unknown
            }
            BucketEvidence::Answered(comparison) => {
                verdicts.lacked_branches.extend(comparison.valid_branches.keys());
                add_published_voters(own, comparison, &mut successors);
                if comparison.has_unreadable_generations() {
                    DirectoryState::Unknown
                } else {
                    DirectoryState::Current
                }
            }
        };
        Self { successors: Arc::new(successors), ..verdicts }
    }

    /// Returns whether `cluster resume` takes the place of the bucket's answer.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    /// Adds each reason for the result of [`Self::judge_replica`] to `saved`, so that a later run can drop one of them.
    pub fn record_successors(
        &self,
        group: GroupId,
        generation: (u32, Generation),
        is_sole_voter: bool,
        saved: &mut SuccessorGenerations,
    ) {
        let SuccessorGenerations { voter, claimant, branch_voters } = &*self.successors;
        let replica = ReplicaGenerations::from([(group, generation)]);
        let is_continued = |generations: &ReplicaGenerations| generations.get(&group) >= Some(&generation);
        for (successor, generations) in [(Successor::Voter, voter), (Successor::Claimant, claimant)] {
            if is_continued(generations) {
                saved.add_generations(successor, &replica);
            }
        }
        let branches =
            branch_voters.iter().filter(|(_, voter)| is_continued(voter)).map(|(branch, _)| branch);
        for &branch in branches.chain(self.lacked_branches.iter().filter(|_| is_sole_voter)) {
            saved.add_branch_voter(branch, &replica);
        }
    }

    /// Returns the verdict on the replica of `group` that has the epoch and generation `generation`.
    pub fn judge_replica(
        &self,
        group: GroupId,
        generation: (u32, Generation),
        is_sole_voter: bool,
    ) -> ReplicaVerdict {
        let successor = match is_sole_voter && !self.lacked_branches.is_empty() {
            true => Successor::Voter,
            false => self.successors.find_successor(group, generation),
        };
        let state = match self.bucket_state {
            _ if self.is_unconfirmed_move => DirectoryState::Outdated,
            // The bucket may show that the successor was discarded.
            state if successor != Successor::None => state.max(DirectoryState::Outdated),
            _ if self.awaits_observers => DirectoryState::Unchecked,
            state => state,
        };
        ReplicaVerdict {
            state,
            successor,
            votes_as_lost: match state {
                DirectoryState::Current => false,
                DirectoryState::Unknown => !self.is_resumed,
                DirectoryState::Outdated | DirectoryState::Unchecked => true,
            },
            is_provisional: match self.bucket_state {
                DirectoryState::Unchecked => true,
                state => {
                    (state == DirectoryState::Unknown || self.awaits_observers)
                        && successor != Successor::Voter
                }
            },
        }
    }
}

/// The groups that `listed` omits have left the node, unless the directory with `own` is the later one. The other
/// directory has no tombstone of them if it started empty.
fn add_omitted_groups(own: &ReplicaGenerations, listed: &ReplicaGenerations) -> ReplicaGenerations {
    let is_own_later = listed.iter().any(|(group, generation)| own.get(group) > Some(generation));
    let omitted = own.iter().filter(|_| !is_own_later);
    omitted.chain(listed).map(|(&group, &generation)| (group, generation)).collect()
}

/// Returns the replicas of `own` that `branches` outdate together although none lists them.
fn list_omitted_generations<'a>(
    own: &ReplicaGenerations,
    has_own_position: bool,
    branches: impl IntoIterator<Item = &'a BranchPositions>,
) -> ReplicaGenerations {
    let (mut listed, mut is_complete) = (ReplicaGenerations::new(), false);
    for positions in branches {
        let PublishedGenerations::Listed(generations) = &positions.generations else {
            return ReplicaGenerations::new();
        };
        merge_generations(&mut listed, generations);
        is_complete |= positions.is_complete;
    }
    // A lost replica is omitted only beside the position of the directory that it replaces.
    // `cluster claim-bucket` of release 0.2 has cleared the list.
    if (has_own_position && !is_complete) || listed.is_empty() {
        return ReplicaGenerations::new();
    }
    add_omitted_groups(own, &listed).into_iter().filter(|(group, _)| !listed.contains_key(group)).collect()
}

/// Adds what the lacked valid positions show to `successors`, under their branches.
fn add_published_voters(
    own: &ReplicaGenerations,
    PositionComparison { has_own_position, valid_branches, .. }: &PositionComparison,
    successors: &mut SuccessorGenerations,
) {
    let omitted = list_omitted_generations(own, *has_own_position, valid_branches.values());
    let omits_alone = |positions| !list_omitted_generations(own, *has_own_position, [positions]).is_empty();
    let has_sufficient_branch = valid_branches.values().any(omits_alone);
    for (&branch, positions) in valid_branches {
        match &positions.generations {
            PublishedGenerations::Unreadable => {}
            PublishedGenerations::Absent => successors.add_branch_voter(branch, own),
            PublishedGenerations::Listed(listed) => successors.add_branch_voter(branch, listed),
        }
        if !has_sufficient_branch || omits_alone(positions) {
            successors.add_branch_voter(branch, &omitted);
        }
    }
}

/// Returns the generations that the run with `lacked` has continued or replaced.
fn list_outdated_generations(
    evidence: &Evidence,
    lacked: &RunPosition,
    has_saved_voter: bool,
) -> ReplicaGenerations {
    let (own, position) = (&evidence.initial_generations, lacked.position);
    let is_obsolete = (evidence.obsolete_positions.iter())
        .any(|obsolete| obsolete.run_id == position.run_id && obsolete.sequence >= position.sequence);
    match &lacked.generations {
        // The directory has not run since, whereas the list may precede a rejoin of that run.
        _ if position.run_id == evidence.startup.wal_tip.run_id => own.clone(),
        Some(RunGenerations { replicas, is_complete: true }) => add_omitted_groups(own, replicas),
        // Until a run is complete, the observers keep the positions of the earlier ones.
        Some(RunGenerations { replicas, is_complete: false }) => replicas.clone(),
        // Only what an earlier run has saved shows which replicas have rejoined since.
        None if is_obsolete || has_saved_voter => ReplicaGenerations::new(),
        None => own.clone(),
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::{LogIndex, RunId, Trust, WalPosition};

    use super::*;

    const POSITION: WalPosition = WalPosition { run_id: RunId(7), sequence: 20 };

    /// `indexes` has the generation of each group in epoch 0.
    fn build_generations(indexes: &[u64]) -> ReplicaGenerations {
        (0..).map(GroupId).zip(indexes.iter().map(|&index| (0, LogIndex(index)))).collect()
    }

    fn build_answer(generations: PublishedGenerations) -> BucketEvidence {
        build_branch_answer([(1, generations)], &[])
    }

    fn build_branch_answer<const N: usize>(
        valid: [(BranchKey, PublishedGenerations); N],
        discarded: &[BranchKey],
    ) -> BucketEvidence {
        let valid =
            valid.map(|(branch, generations)| (branch, BranchPositions { is_complete: true, generations }));
        BucketEvidence::Answered(PositionComparison {
            lacks_any_position: true,
            valid_branches: valid.into(),
            discarded_branches: discarded.iter().copied().collect(),
            ..PositionComparison::default()
        })
    }

    /// Returns the verdicts on two replicas with the generations 5 and 9.
    fn judge_replicas(evidence: Evidence) -> [ReplicaVerdict; 2] {
        let initial_generations = build_generations(&[5, 9]);
        let verdicts = ReplicaVerdicts::from_evidence(&Evidence { initial_generations, ..evidence }, false);
        [(0, 5), (1, 9)]
            .map(|(group, index)| verdicts.judge_replica(GroupId(group), (0, LogIndex(index)), false))
    }

    #[test]
    fn outdate_only_replicas_that_have_not_rejoined_whatever_the_source() {
        let listed = build_generations(&[5, 5]);
        let current =
            Evidence { bucket: BucketEvidence::Answered(Default::default()), ..Evidence::default() };
        let observed = RunPosition {
            position: POSITION,
            generations: Some(RunGenerations { replicas: listed.clone(), is_complete: true }),
        };
        let saved_successors = SuccessorGenerations { voter: listed.clone(), ..Default::default() };
        for evidence in [
            Evidence { bucket: build_answer(PublishedGenerations::Listed(listed)), ..Evidence::default() },
            Evidence { lacked_positions: vec![observed], ..current.clone() },
            Evidence { saved_successors, ..current },
        ] {
            let [outdated, rejoined] = judge_replicas(evidence);
            assert_eq!((outdated.successor, outdated.votes_as_lost), (Successor::Voter, true));
            assert_eq!(rejoined, ReplicaVerdict::CURRENT);
        }
    }

    #[test]
    fn keep_observed_position_beside_published_position_of_predecessor() {
        let verdicts = judge_replicas(Evidence {
            bucket: build_answer(PublishedGenerations::Listed(build_generations(&[1, 1]))),
            lacked_positions: vec![RunPosition { position: POSITION, generations: None }],
            ..Evidence::default()
        });
        assert!(verdicts.iter().all(|verdict| verdict.successor == Successor::Voter), "{verdicts:?}");
    }

    #[test]
    fn ignore_position_without_generations_only_up_to_obsolete_one() {
        for (sequence, expected_successor) in [(19, Successor::Voter), (21, Successor::None)] {
            let [verdict, _] = judge_replicas(Evidence {
                lacked_positions: vec![RunPosition { position: POSITION, generations: None }],
                obsolete_positions: vec![WalPosition { sequence, ..POSITION }],
                ..Evidence::default()
            });
            assert_eq!(verdict.successor, expected_successor);
        }
    }

    /// Branch 1 has the position of a replaced disk, 2 is a drill, and 3 a successor. All omit the second replica.
    #[test]
    fn drop_saved_verdicts_of_discarded_branch_only() {
        let list = |index| PublishedGenerations::Listed(build_generations(&[index]));
        for (bucket, expected_successor) in [
            (build_branch_answer([(1, list(1)), (2, list(5))], &[]), Successor::None),
            (build_branch_answer([(1, list(1)), (2, list(5)), (3, list(5))], &[]), Successor::Voter),
        ] {
            let initial_generations = build_generations(&[5, 9]);
            let evidence = Evidence { bucket, initial_generations, ..Evidence::default() };
            let (verdicts, mut saved) =
                (ReplicaVerdicts::from_evidence(&evidence, false), Default::default());
            for (&group, &generation) in &evidence.initial_generations {
                assert_eq!(verdicts.judge_replica(group, generation, false).successor, Successor::Voter);
                verdicts.record_successors(group, generation, false, &mut saved);
            }
            for bucket in [build_branch_answer([(1, list(1))], &[2]), build_branch_answer([], &[2])] {
                let verdicts = judge_replicas(Evidence {
                    bucket,
                    saved_successors: saved.clone(),
                    ..Evidence::default()
                });
                assert_eq!(verdicts.map(|verdict| verdict.successor), [expected_successor; 2]);
            }
        }
    }

    #[test]
    fn decide_nothing_from_unreadable_generations() {
        let bucket = build_answer(PublishedGenerations::Unreadable);
        let [verdict, _] = judge_replicas(Evidence { bucket, is_resumed: true, ..Evidence::default() });
        assert_eq!((verdict.state, verdict.successor), (DirectoryState::Unknown, Successor::None));
        assert!(verdict.votes_as_lost && verdict.is_provisional);
    }

    #[test]
    fn outdate_original_replica_after_lost_claim_only_with_later_position() {
        for (lacks_position, saved_trust, is_outdated) in
            [(false, Trust::Unverified, false), (false, Trust::Lost, true), (true, Trust::Unverified, true)]
        {
            let bucket = match lacks_position {
                true => build_answer(PublishedGenerations::Absent),
                false => BucketEvidence::Answered(PositionComparison::default()),
            };
            let [verdict, _] = judge_replicas(Evidence {
                known_successor: Successor::Claimant,
                bucket,
                ..Evidence::default()
            });
            assert_eq!(verdict.state, DirectoryState::Outdated);
            assert_eq!(verdict.successor.outdates_replica(saved_trust), is_outdated);
        }
    }
}
