//! The verdict on each replica, which votes, `cluster trust-disk`, `cluster recover` and the status share.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailwater_types::{Generation, GroupId};

use crate::{BucketEvidence, Evidence, PublishedGenerations, RunGenerations, RunPosition, Successor};

/// The epoch and generation of each replica and tombstone of one directory. They order a node's directories.
pub type ReplicaGenerations = BTreeMap<GroupId, (u32, Generation)>;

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
    /// For [`Successor::Voter`].
    pub voter: ReplicaGenerations,
    /// For [`Successor::Claimant`].
    pub claimant: ReplicaGenerations,
}

impl SuccessorGenerations {
    /// Returns whether no replica has a successor.
    pub fn is_empty(&self) -> bool {
        self.voter.is_empty() && self.claimant.is_empty()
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
    }

    fn find_successor(&self, group: GroupId, generation: (u32, Generation)) -> Successor {
        if self.voter.get(&group) >= Some(&generation) {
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
    /// No other voter vouches for the generation of a sole voter, so any lacked position outdates it.
    lacks_position: bool,
    successors: Arc<SuccessorGenerations>,
}

impl ReplicaVerdicts {
    pub(crate) fn from_evidence(evidence: &Evidence, is_unconfirmed_move: bool) -> Self {
        let mut verdicts =
            Self { is_unconfirmed_move, awaits_observers: evidence.awaits_observers, ..Self::default() };
        let own = &evidence.initial_generations;
        let mut successors = evidence.saved_successors.clone();
        successors.add_generations(evidence.known_successor, own);
        for position in &evidence.lacked_positions {
            verdicts.lacks_position = true;
            successors.add_generations(Successor::Voter, &list_outdated_generations(evidence, position));
        }
        verdicts.bucket_state = match &evidence.bucket {
            BucketEvidence::Pending => DirectoryState::Unchecked,
            BucketEvidence::Overdue => {
                verdicts.is_resumed = evidence.is_resumed;
                DirectoryState::Unknown
            }
            BucketEvidence::Answered(comparison) if comparison.lacks_valid_position => {
                verdicts.lacks_position = true;
                let outdated = match &comparison.generations {
                    PublishedGenerations::Unreadable => &ReplicaGenerations::new(),
                    PublishedGenerations::Absent => own,
                    // A lost replica is omitted only beside the position of the directory that it replaces.
                    // `cluster claim-bucket` of release 0.2 has cleared the list.
                    PublishedGenerations::Listed(listed)
                        if comparison.has_own_position || listed.is_empty() =>
                    {
                        listed
                    }
                    PublishedGenerations::Listed(listed) => &add_omitted_groups(own, listed),
                };
                successors.add_generations(Successor::Voter, outdated);
                match comparison.generations {
                    PublishedGenerations::Unreadable => DirectoryState::Unknown,
                    _ => DirectoryState::Current,
                }
            }
            // The operator has discarded the copy of the cluster that the evidence is about.
            BucketEvidence::Answered(comparison) if comparison.lacks_any_position => {
                return Self {
                    bucket_state: DirectoryState::Current,
                    is_unconfirmed_move,
                    ..Self::default()
                };
            }
            BucketEvidence::Answered(_) => DirectoryState::Current,
        };
        Self { successors: Arc::new(successors), ..verdicts }
    }

    /// Returns whether `cluster resume` takes the place of the bucket's answer.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    /// Returns the verdict on the replica of `group` that has the epoch and generation `generation`.
    pub fn judge_replica(
        &self,
        group: GroupId,
        generation: (u32, Generation),
        is_sole_voter: bool,
    ) -> ReplicaVerdict {
        let successor = match is_sole_voter && self.lacks_position {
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

/// Returns the generations that the run with `lacked` has continued or replaced.
fn list_outdated_generations(evidence: &Evidence, lacked: &RunPosition) -> ReplicaGenerations {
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
        None if is_obsolete || !evidence.saved_successors.voter.is_empty() => ReplicaGenerations::new(),
        None => own.clone(),
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::{LogIndex, RunId, Trust, WalPosition};

    use super::*;
    use crate::PositionComparison;

    const POSITION: WalPosition = WalPosition { run_id: RunId(7), sequence: 20 };

    /// `indexes` has the generation of each group in epoch 0.
    fn build_generations(indexes: &[u64]) -> ReplicaGenerations {
        (0..).map(GroupId).zip(indexes.iter().map(|&index| (0, LogIndex(index)))).collect()
    }

    fn build_answer(generations: PublishedGenerations) -> BucketEvidence {
        let comparison = PositionComparison { generations, ..PositionComparison::default() };
        BucketEvidence::Answered(PositionComparison {
            lacks_any_position: true,
            lacks_valid_position: true,
            ..comparison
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
