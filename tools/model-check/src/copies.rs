//! Backups and moves of any number of a group's data directories, checked on real replicas.
//!
//! [`decide_replica_trust`] evaluates each start. The bucket has no WAL positions and no peer remembers one, so only
//! fingerprints and the claims of clean stops reveal a copy. The operator may run `cluster trust-disk` on any disk,
//! and has always run `cluster resume`.

use stateright::{Model, Property};
use tailwater_raft::SavedReplica;
use tailwater_trust::{BucketEvidence, Evidence, StartupEvidence, StopClaim, decide_replica_trust};
use tailwater_types::{GroupId, NodeId, Trust, WalPosition};

use crate::cluster::Cluster;

const VOTER_COUNT: u32 = 3;

/// A fingerprint that does not change in a copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MissingFingerprint {
    /// That of the data directory, as in a snapshot below the file system.
    Directory,
    /// That of the bucket.
    Bucket,
}

/// How often each kind of action may occur in one execution.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct CopyBudget {
    /// Election timeouts.
    pub campaign_count: u8,
    /// Proposals.
    pub proposal_count: u8,
    /// Starts on a node's backup, with or without a backup of the bucket.
    pub restore_count: u8,
    /// Starts on a copy that follows a clean stop.
    pub move_count: u8,
    /// Runs of `cluster trust-disk`.
    pub trust_disk_count: u8,
}

/// Three voters, of which node 0 leads. Each has a backup from before the search.
#[derive(Debug, Clone)]
pub struct CopyModel {
    /// The bounds.
    pub budget: CopyBudget,
    /// Whether the backups record clean stops, which the original directories have claimed.
    pub are_backups_clean: bool,
    /// The rule that is switched off.
    pub missing_fingerprint: Option<MissingFingerprint>,
}

/// A state of [`CopyModel`].
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct CopyState {
    cluster: Cluster,
    /// Each node's backup, until it is restored.
    backups: Vec<Option<SavedReplica>>,
    budget: CopyBudget,
}

/// A step of [`CopyModel`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields of CopyBudget describe the actions")]
pub enum CopyAction {
    Deliver,
    Drop,
    Campaign(NodeId),
    Propose(NodeId),
    Restore(NodeId),
    RestoreWithBucket(NodeId),
    Move(NodeId),
    TrustDisk(NodeId),
}

impl CopyModel {
    /// Returns the trust of a copy on a new machine. A replica that votes as lost is modeled as lost.
    fn decide_copy_trust(&self, claim: StopClaim) -> Trust {
        let startup = StartupEvidence {
            wal_trust: Some(Trust::Unverified),
            claim,
            has_other_fingerprint: self.missing_fingerprint != Some(MissingFingerprint::Directory),
            ..StartupEvidence::default()
        };
        let evidence =
            Evidence { startup, bucket: BucketEvidence::Overdue, is_resumed: true, ..Evidence::default() };
        let verdict = decide_replica_trust(&evidence);
        let votes_as_lost =
            verdict.replicas.judge_replica(GroupId(0), Default::default(), false).votes_as_lost;
        if votes_as_lost { Trust::Lost } else { verdict.trust }
    }

    /// A restored bucket has lost the claim of the original directory.
    fn claim_stop_of_backup(&self, is_bucket_restored: bool) -> StopClaim {
        match (self.are_backups_clean, is_bucket_restored, self.missing_fingerprint) {
            (false, ..) => StopClaim::Absent,
            (true, false, _) => StopClaim::Lost,
            (true, true, None) => StopClaim::Inconclusive(WalPosition::default()),
            (true, true, Some(_)) => StopClaim::Won(WalPosition::default()),
        }
    }

    /// Moves and one restored backup need no operator.
    fn can_recover(&self, state: &CopyState) -> bool {
        let voters: Vec<_> = state.cluster.list_nodes().collect();
        !state.cluster.network.is_empty()
            || self.missing_fingerprint.is_some()
            || self.budget.restore_count - state.budget.restore_count > 1
            || state.cluster.clone().run_recovery(&voters)
    }
}

impl Model for CopyModel {
    type State = CopyState;
    type Action = CopyAction;

    fn init_states(&self) -> Vec<CopyState> {
        let mut cluster = Cluster::create(VOTER_COUNT, VOTER_COUNT);
        cluster.start_campaign(NodeId(0));
        cluster.deliver_all();
        let backups = cluster.list_nodes().map(|id| Some(cluster.get_node(id).get_disk().clone())).collect();
        vec![CopyState { cluster, backups, budget: self.budget }]
    }

    fn actions(&self, state: &CopyState, actions: &mut Vec<CopyAction>) {
        use CopyAction::*;
        if !state.cluster.network.is_empty() {
            return actions.extend([Deliver, Drop]);
        }
        for id in state.cluster.list_nodes() {
            actions.push(if state.cluster.get_replica(id).is_leader() { Propose(id) } else { Campaign(id) });
            actions.extend([Restore(id), RestoreWithBucket(id), Move(id), TrustDisk(id)]);
        }
    }

    fn next_state(&self, state: &CopyState, action: CopyAction) -> Option<CopyState> {
        use CopyAction::*;
        let mut budget = state.budget;
        let remaining_count = match action {
            Deliver | Drop => &mut 1,
            Campaign(_) => &mut budget.campaign_count,
            Propose(_) => &mut budget.proposal_count,
            Restore(_) | RestoreWithBucket(_) => &mut budget.restore_count,
            Move(_) => &mut budget.move_count,
            TrustDisk(_) => &mut budget.trust_disk_count,
        };
        *remaining_count = u8::checked_sub(*remaining_count, 1)?;
        let (mut cluster, mut backups) = (state.cluster.clone(), state.backups.clone());
        match action {
            Deliver => cluster.network.pop_front().map(|envelope| cluster.deliver_message(envelope))?,
            Drop => drop(cluster.network.pop_front()),
            Campaign(id) => cluster.start_campaign(id),
            Propose(id) => drop(cluster.propose_command(id, vec![budget.proposal_count])),
            Restore(id) | RestoreWithBucket(id) => {
                let trust = self.decide_copy_trust(self.claim_stop_of_backup(action != Restore(id)));
                cluster.start_on_disk(id, backups[id.0 as usize].take()?, trust);
            }
            Move(id) => {
                let trust = self.decide_copy_trust(StopClaim::Won(WalPosition::default()));
                cluster.start_on_disk(id, cluster.get_node(id).get_disk().clone(), trust);
            }
            TrustDisk(id) => cluster.trust_disk(id).then_some(())?,
        }
        Some(CopyState { cluster, backups, budget })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_safe = |_: &Self, state: &CopyState| state.cluster.history.get_violation().is_none();
        vec![Property::always("safety", is_safe), Property::always("recovery", Self::can_recover)]
    }
}
