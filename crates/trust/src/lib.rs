//! Decides whether the replicas of a data directory may vote, without any I/O.
//!
//! A replica that has forgotten a vote or an entry must not count toward a quorum. The other voters fence such a
//! replica by its generation. [`decide_replica_trust`] covers the cases in which they are absent, or outdated too.
//! The node and the model checker both call it.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod evidence;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailwater_types::{Generation, GroupId, Trust};

pub use evidence::{BucketEvidence, Evidence, PositionComparison, StartupEvidence, StopClaim, Successor};

/// The result of [`decide_replica_trust`].
#[derive(Debug, Clone)]
pub struct Verdict {
    /// The highest trust with which a replica starts this run. It depends only on [`Evidence::startup`].
    pub trust: Trust,
    /// Whether `trust` is [`Trust::Lost`] only because of the fingerprint, so that the logs may be the latest ones.
    pub is_lost_by_fingerprint: bool,
    /// Whether the directory is a copy.
    pub origin: DirectoryOrigin,
    /// The evidence that the node has run on a later directory.
    pub successor: Successor,
    /// Applies to the replicas for which no other voter has vouched.
    pub state: DirectoryState,
    /// Which of them vote as lost.
    pub restriction: VoteRestriction,
}

/// Where the files of a directory come from.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DirectoryOrigin {
    /// The node has written them, or they were moved after a clean stop, or they have no fingerprint.
    #[default]
    Original,
    /// They were copied after a clean stop whose claim is inconclusive, or changed in place after a crash. Only the
    /// operator knows whether they are a restored backup, so the replicas vote as lost without losing their trust.
    UnconfirmedMove,
    /// They were copied, and their source may have continued since. The replicas are lost.
    Copy,
}

/// What the bucket shows about the data directory that this run started from.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum DirectoryState {
    /// The check has not ended. No sole voter campaigns.
    #[default]
    Unchecked,
    /// The bucket does not answer. Sole voters campaign only on an operator's statement, because a freshness marker
    /// also verifies the old machine of a moved node.
    Unknown,
    /// The node has, or may have, served from a later directory. The replicas are reported as lost, and no sole
    /// voter campaigns.
    Outdated,
    /// Nothing shows a later directory.
    Current,
}

/// The epoch and generation of each replica and tombstone of one directory. They order a node's directories.
pub type ReplicaGenerations = BTreeMap<GroupId, (u32, Generation)>;

/// Which unverified replicas vote as lost, so that a majority of outdated ones cannot win a unanimous election.
#[derive(Debug, Clone, Default)]
pub enum VoteRestriction {
    /// The bucket has not shown which of them are current.
    #[default]
    All,
    /// Those that have not rejoined since another directory had these generations.
    UpTo(Arc<ReplicaGenerations>),
    /// None does.
    None,
}

/// Decides how far the replicas of the directory that `evidence` describes are trusted.
pub fn decide_replica_trust(evidence: &Evidence) -> Verdict {
    let (trust, origin) = decide_startup_trust(&evidence.startup);
    let without_fingerprint = StartupEvidence { has_other_fingerprint: false, ..evidence.startup };
    let is_lost_by_fingerprint =
        trust == Trust::Lost && decide_startup_trust(&without_fingerprint).0 != Trust::Lost;
    let origin = if evidence.is_origin_resolved { DirectoryOrigin::Original } else { origin };
    let (state, restriction) = match &evidence.bucket {
        BucketEvidence::Pending => (DirectoryState::Unchecked, VoteRestriction::All),
        BucketEvidence::Overdue if evidence.known_successor != Successor::None => {
            (DirectoryState::Outdated, VoteRestriction::All)
        }
        BucketEvidence::Overdue if evidence.is_resumed && !evidence.is_stale_by_observer => {
            (DirectoryState::Unknown, VoteRestriction::None)
        }
        BucketEvidence::Overdue => (DirectoryState::Unknown, VoteRestriction::All),
        BucketEvidence::Answered(comparison) => evaluate_positions(evidence, comparison),
    };
    let successor = match &evidence.bucket {
        _ if state != DirectoryState::Outdated => Successor::None,
        BucketEvidence::Answered(comparison) if comparison.lacks_valid_position => Successor::Voter,
        _ => evidence.known_successor,
    };
    let (state, restriction) = match origin {
        DirectoryOrigin::UnconfirmedMove => (DirectoryState::Outdated, VoteRestriction::All),
        _ => (state, restriction),
    };
    Verdict { trust, is_lost_by_fingerprint, origin, successor, state, restriction }
}

fn decide_startup_trust(evidence: &StartupEvidence) -> (Trust, DirectoryOrigin) {
    if evidence.is_initial_voter {
        return (Trust::Verified, DirectoryOrigin::Original);
    }
    let wal_trust = evidence.wal_trust.unwrap_or(Trust::Unverified);
    let ends_at = |position| position == evidence.wal_tip && wal_trust != Trust::Lost;
    let trust = match evidence.claim {
        StopClaim::Won(position) if ends_at(position) => Trust::Verified,
        // An interrupted stop or start leaves a WAL that ends after the position, which only the marker verifies.
        StopClaim::Absent | StopClaim::Won(_) => wal_trust,
        StopClaim::Inconclusive(_) | StopClaim::Lost | StopClaim::Failed => wal_trust.max(Trust::Unverified),
    };
    let trust =
        if trust == Trust::Unverified && evidence.lacks_marker_position { Trust::Lost } else { trust };
    // Each start and each clean stop replaces the fingerprint, so only a backup of the last run has the same one.
    // That run's marker or stop record shows whether the WAL is complete.
    let may_be_incomplete = wal_trust == Trust::Unverified
        && !matches!(evidence.claim, StopClaim::Won(position) | StopClaim::Inconclusive(position) if ends_at(position));
    match evidence.claim {
        _ if !evidence.has_other_fingerprint && evidence.has_external_change && may_be_incomplete => {
            (trust, evidence.saved_origin.max(DirectoryOrigin::UnconfirmedMove))
        }
        _ if !evidence.has_other_fingerprint => (trust, evidence.saved_origin),
        StopClaim::Won(_) if trust == Trust::Verified => (trust, evidence.saved_origin),
        StopClaim::Inconclusive(position) if ends_at(position) && trust != Trust::Lost => {
            (trust, evidence.saved_origin.max(DirectoryOrigin::UnconfirmedMove))
        }
        _ => (Trust::Lost, DirectoryOrigin::Copy),
    }
}

fn evaluate_positions(
    evidence: &Evidence,
    comparison: &PositionComparison,
) -> (DirectoryState, VoteRestriction) {
    let own = &evidence.initial_generations;
    if !comparison.lacks_valid_position {
        // The winner of a lost claim may have published nothing.
        // Like a run that an observer has heard, it has continued every generation of this directory.
        let has_unpublished_successor =
            evidence.known_successor != Successor::None && !comparison.lacks_any_position;
        return match has_unpublished_successor {
            true => (DirectoryState::Outdated, VoteRestriction::UpTo(own.clone().into())),
            false => (DirectoryState::Current, VoteRestriction::UpTo(Arc::default())),
        };
    }
    let is_own_later = |published: &ReplicaGenerations| {
        published.iter().any(|(group, generation)| own.get(group) > Some(generation))
    };
    let restriction = match comparison.generations.clone() {
        None => VoteRestriction::All,
        // `cluster claim-bucket` of release 0.2 has cleared them.
        Some(published) if published.is_empty() => VoteRestriction::None,
        // A lost replica is omitted only beside the position of the directory that it replaces.
        Some(published) if comparison.has_own_position || is_own_later(&published) => {
            VoteRestriction::UpTo(published.into())
        }
        // The omitted groups have left the node. The later directory has no tombstone of them if it started empty.
        Some(published) => {
            VoteRestriction::UpTo(Arc::new(own.clone().into_iter().chain(published).collect()))
        }
    };
    (DirectoryState::Outdated, restriction)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outdate_original_replica_after_lost_claim_only_with_later_position() {
        for (lacks_position, saved_trust, is_outdated) in
            [(false, Trust::Unverified, false), (false, Trust::Lost, true), (true, Trust::Unverified, true)]
        {
            let bucket = BucketEvidence::Answered(PositionComparison {
                lacks_any_position: lacks_position,
                lacks_valid_position: lacks_position,
                ..PositionComparison::default()
            });
            let evidence = Evidence { known_successor: Successor::Claimant, bucket, ..Evidence::default() };
            let verdict = decide_replica_trust(&evidence);
            assert_eq!(verdict.state, DirectoryState::Outdated);
            assert_eq!(verdict.successor.outdates_replica(saved_trust), is_outdated);
        }
    }
}
