//! Decides whether the replicas of a data directory may vote, without any I/O.
//!
//! A replica that has forgotten a vote or an entry must not count toward a quorum. The other voters fence such a
//! replica by its generation. [`decide_replica_trust`] covers the cases in which they are absent, or outdated too.
//! The node and the model checker both call it.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod evidence;
mod replicas;

use serde::{Deserialize, Serialize};
use tailwater_types::Trust;

pub use evidence::{
    BranchPositions, BucketEvidence, Evidence, PositionComparison, PublishedGenerations, RunGenerations,
    RunPosition, StartupEvidence, StopClaim, Successor,
};
pub use replicas::{
    BranchKey, DirectoryState, ReplicaGenerations, ReplicaVerdict, ReplicaVerdicts, SuccessorGenerations,
    merge_generations,
};

/// The result of [`decide_replica_trust`].
#[derive(Debug, Clone)]
pub struct Verdict {
    /// The highest trust with which a replica starts this run. It depends only on [`Evidence::startup`].
    pub trust: Trust,
    /// Whether `trust` is [`Trust::Lost`] only because of the fingerprint, so that the logs may be the latest ones.
    pub is_lost_by_fingerprint: bool,
    /// Whether the directory is a copy.
    pub origin: DirectoryOrigin,
    /// Applies to the replicas for which no other voter has vouched.
    pub replicas: ReplicaVerdicts,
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

/// Decides how far the replicas of the directory that `evidence` describes are trusted.
pub fn decide_replica_trust(evidence: &Evidence) -> Verdict {
    let (trust, origin) = decide_startup_trust(&evidence.startup);
    let without_fingerprint = StartupEvidence { has_other_fingerprint: false, ..evidence.startup };
    let is_lost_by_fingerprint =
        trust == Trust::Lost && decide_startup_trust(&without_fingerprint).0 != Trust::Lost;
    let origin = if evidence.is_origin_resolved { DirectoryOrigin::Original } else { origin };
    let replicas = ReplicaVerdicts::from_evidence(evidence, origin == DirectoryOrigin::UnconfirmedMove);
    Verdict { trust, is_lost_by_fingerprint, origin, replicas }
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
