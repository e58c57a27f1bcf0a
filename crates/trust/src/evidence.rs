//! The inputs of [`crate::decide_replica_trust`].

use tailwater_types::{Trust, WalPosition};

use crate::{DirectoryOrigin, ReplicaGenerations};

/// Everything that one run of a node knows about its data directory.
#[derive(Debug, Clone, Default)]
pub struct Evidence {
    /// What was known before the replicas were opened.
    pub startup: StartupEvidence,
    /// What the bucket shows about the WAL positions that the node has published.
    pub bucket: BucketEvidence,
    /// The generations before any rejoin that has followed evidence of a later directory.
    pub initial_generations: ReplicaGenerations,
    /// What an earlier verdict, a lost claim or an observer has shown about a later directory, in any run.
    pub known_successor: Successor,
    /// Whether an observer knows a position that the directory lacks. The run with that position has voted.
    pub is_stale_by_observer: bool,
    /// Whether `cluster resume` has stated that the directory needs no answer of the bucket.
    pub is_resumed: bool,
    /// Whether [`crate::Verdict::origin`] no longer applies, after a rejoin, a recovery or `cluster trust-disk`.
    pub is_origin_resolved: bool,
}

/// The evidence that a node has run on a later directory, from the weakest to the strongest.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Successor {
    /// There is none.
    #[default]
    None,
    /// Another process has claimed the directory's clean stop. It may have voted, or be a copy that nothing counted on.
    Claimant,
    /// The bucket or an observer has a position that the directory lacks. The run with that position has voted.
    Voter,
}

impl Successor {
    /// Returns whether a forced recovery must assume that a replica with `saved_trust` has forgotten acknowledgements.
    ///
    /// The claimant of a copy's clean stop is normally its source. That of an original may be a copy of the cluster, and
    /// the assumption would then cut acknowledged entries although only a minority has lost data.
    pub fn outdates_replica(self, saved_trust: Trust) -> bool {
        match self {
            Self::None => false,
            Self::Claimant => saved_trust == Trust::Lost,
            Self::Voter => true,
        }
    }
}

/// What the files, the freshness marker and the claim of a clean stop show.
#[derive(Debug, Clone, Copy, Default)]
pub struct StartupEvidence {
    /// Whether this run has founded the cluster, so that the node has promised nothing yet.
    pub is_initial_voter: bool,
    /// The result of comparing the WAL with the marker. Absent if a founder has written no batch yet: it has crashed
    /// before the first one, or its disk was rolled back to then.
    pub wal_trust: Option<Trust>,
    /// The end of the WAL.
    pub wal_tip: WalPosition,
    /// Whether the marker has a position that is in no run of the directory.
    pub lacks_marker_position: bool,
    /// The claim of the clean stop that the directory records.
    pub claim: StopClaim,
    /// Whether the directory's fingerprint differs from the one that its last run has saved.
    pub has_other_fingerprint: bool,
    /// Whether another program has changed files since then. It may have restored them, or only changed their owner.
    pub has_external_change: bool,
    /// The origin that the last run has saved.
    pub saved_origin: DirectoryOrigin,
}

/// The result of the attempt to become the only successor of a cleanly stopped process.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum StopClaim {
    /// The data directory records no clean stop.
    #[default]
    Absent,
    /// This process is the only successor of the process that stopped at this position.
    Won(WalPosition),
    /// The bucket shows no other successor, but it may be a copy, or does not enforce create-only PUTs.
    Inconclusive(WalPosition),
    /// Another process has claimed the stop.
    Lost,
    /// Another process has continued without a claim, or may still claim the stop.
    Failed,
}

/// The progress of the request for the node's published positions.
#[derive(Debug, Clone, Default)]
pub enum BucketEvidence {
    /// The request has just been sent.
    #[default]
    Pending,
    /// Its answer is overdue.
    Overdue,
    /// The last answer.
    Answered(PositionComparison),
}

/// The result of a comparison of the directory with its node's published positions.
#[derive(Debug, Clone, Default)]
pub struct PositionComparison {
    /// Whether the directory lacks a position of any copy of the cluster.
    pub lacks_any_position: bool,
    /// Whether it lacks one of a copy that no claim of the bucket and no forced recovery has discarded.
    pub lacks_valid_position: bool,
    /// Whether the bucket also has a position of this directory, and no complete one of another.
    pub has_own_position: bool,
    /// The highest generations that the lacked valid positions list, unless one list is unavailable.
    pub generations: Option<ReplicaGenerations>,
}
