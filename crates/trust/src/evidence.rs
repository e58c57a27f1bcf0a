//! The inputs of [`crate::decide_replica_trust`].

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tailwater_types::{Trust, WalPosition};

use crate::{BranchKey, DirectoryOrigin, ReplicaGenerations, SuccessorGenerations};

/// Everything that one run of a node knows about its data directory.
#[derive(Debug, Clone, Default)]
pub struct Evidence {
    /// What was known before the replicas were opened.
    pub startup: StartupEvidence,
    /// What the bucket shows about the WAL positions that the node has published.
    pub bucket: BucketEvidence,
    /// The generations at the start of this run.
    pub initial_generations: ReplicaGenerations,
    /// The saved verdicts. They outlast the positions that they were derived from.
    pub saved_successors: SuccessorGenerations,
    /// Applies to all `initial_generations`: a lost claim, or a saved verdict without a list of replicas.
    pub known_successor: Successor,
    /// The positions that the directory lacks and that another node has reported. Their runs have voted.
    pub lacked_positions: Vec<RunPosition>,
    /// Whether the first query for them is outstanding.
    pub awaits_observers: bool,
    /// The lacked positions that an earlier run knew of when each replica was empty or had rejoined.
    pub obsolete_positions: Vec<WalPosition>,
    /// Whether `cluster resume` has stated that the directory needs no answer of the bucket.
    pub is_resumed: bool,
    /// Whether [`crate::Verdict::origin`] no longer applies, after a rejoin, a recovery or `cluster trust-disk`.
    pub is_origin_resolved: bool,
}

/// A WAL position of one of a node's runs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RunPosition {
    /// The position.
    pub position: WalPosition,
    /// Absent if they have not reached the source of `position`.
    pub generations: Option<RunGenerations>,
}

/// The generations of one run's replicas.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RunGenerations {
    /// Omits the lost replicas.
    pub replicas: ReplicaGenerations,
    /// Whether the run had rejoined every group of its node, so that the other groups have left the node.
    pub is_complete: bool,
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
    /// Whether the bucket also has a position of this directory.
    pub has_own_position: bool,
    /// The lacked positions of each branch that is not in `discarded_branches`.
    pub valid_branches: BTreeMap<BranchKey, BranchPositions>,
    /// The branches of lacked positions and of saved verdicts that a claim of the bucket or a forced recovery has discarded.
    pub discarded_branches: BTreeSet<BranchKey>,
    /// Whether a coordinator had announced an uncontested heartbeat. Otherwise `discarded_branches` is empty.
    pub is_uncontested: bool,
}

impl PositionComparison {
    /// Returns whether the bucket has not returned the object of a position in `valid_branches`.
    pub fn has_unreadable_generations(&self) -> bool {
        (self.valid_branches.values())
            .any(|positions| matches!(positions.generations, PublishedGenerations::Unreadable))
    }
}

/// The lacked positions of one branch.
#[derive(Debug, Clone, Default)]
pub struct BranchPositions {
    /// Whether one is of a directory that had rejoined every group of its node.
    pub is_complete: bool,
    /// What they list.
    pub generations: PublishedGenerations,
}

/// The generations in the objects of some published positions.
#[derive(Debug, Clone, Default)]
pub enum PublishedGenerations {
    /// The bucket has not returned one of the objects.
    #[default]
    Unreadable,
    /// One object has no list, so its position counts against every replica.
    Absent,
    /// The highest generation of each replica.
    Listed(ReplicaGenerations),
}
