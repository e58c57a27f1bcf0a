//! Rejoins, claims and forced recoveries together, checked on real replicas.
//!
//! Node 1 changes its directory. It publishes positions in the bucket and sends them to an observer, at any times or
//! never. After each step, [`decide_replica_trust`] judges its replica, and both its vote and the recovery use the result.
//! A step delivers all messages within one set of nodes, because [`crate::restart`] explores their order.

use stateright::{Model, Property};
use tailwater_raft::get_epoch;
use tailwater_trust::{
    BranchKey, BranchPositions, BucketEvidence, DirectoryState, Evidence, PositionComparison,
    PublishedGenerations, ReplicaGenerations, ReplicaVerdict, RunGenerations, RunPosition, StartupEvidence,
    Successor, SuccessorGenerations, decide_replica_trust,
};
use tailwater_types::{Generation, GroupId, LogIndex, NodeId, RunId, Trust, WalPosition};

use crate::cluster::{Cluster, Fault, Suspicion};

const GROUP: GroupId = GroupId(0);
const JUDGED_NODE: NodeId = NodeId(1);
const OWN_BRANCH: BranchKey = 1;
const DRILL_BRANCH: BranchKey = 2;
/// A drill rejoins in its own log, so its generation can exceed every one of the original.
const DRILL_GENERATION: (u32, Generation) = (0, LogIndex(u64::MAX));
const ALL_NODES: u8 = 0b111;
/// The first verifies a follower, the second shows that, and the third confirms its generation.
const REJOIN_HEARTBEAT_COUNT: usize = 3;

/// A rule that is switched off. Release 0.3 lacked the first three.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OmittedRule {
    /// A recovery compares generations, instead of taking any lacked position for evidence.
    RecoveryComparesGenerations,
    /// An observed position has generations.
    ObserverHasGenerations,
    /// The verdict on a lost replica is saved.
    LostReplicaHasSavedVerdict,
    /// An old disk starts only beside a later position. This is a limit of the fault model.
    OldDiskLeavesEvidence,
    /// A saved verdict names its branch. Cluster versions below 9 lack this rule.
    VerdictHasBranch,
    /// The saved verdicts of other branches outlast a discarded drill.
    DiscardSparesOtherBranches,
}

/// How often each kind of action may occur in one execution.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct VerdictBudget {
    /// Election timeouts.
    pub campaign_count: u8,
    /// Proposals.
    pub proposal_count: u8,
    /// Rounds of heartbeats that are long enough for a rejoin.
    pub rejoin_count: u8,
    /// Positions that reach the bucket or the observer, and restarts of the observer.
    pub position_count: u8,
    /// Backups, with or without a clean stop.
    pub backup_count: u8,
    /// Starts of node 1.
    pub start_count: u8,
    /// Drills that publish a position of node 1.
    pub drill_count: u8,
}

/// Three voters, of which node 0 leads. Node 1 has a backup from before the search.
#[derive(Debug, Clone)]
pub struct VerdictModel {
    /// The bounds. Each execution may also end with one recovery.
    pub budget: VerdictBudget,
    /// The rule that is switched off.
    pub omitted_rule: Option<OmittedRule>,
}

/// The directory on which node 1 starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StartDisk {
    /// The current one, after a power loss.
    Current,
    /// The current one, whose clean stop a drill has claimed.
    ClaimedByDrill,
    /// An empty one.
    Empty,
    /// The backup, as a snapshot below the file system.
    Snapshot,
    /// The backup, as copied files.
    Copy,
}

/// A step of [`VerdictModel`]. A `u8` has one bit for each node that takes part.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields of VerdictBudget describe the actions")]
pub enum VerdictAction {
    Campaign(NodeId, u8),
    Propose(NodeId, u8),
    Rejoin(NodeId),
    Publish,
    SendPresence,
    RestartObserver,
    BackUp,
    /// The node stops cleanly, and its new machine claims the stop. The old directory is the backup.
    Move,
    Start(StartDisk),
    /// A drill publishes a position.
    RunDrill,
    /// `cluster claim-bucket`, without which a coordinator refuses the recovery.
    DiscardDrill,
    Recover(u8),
}

/// What a directory has besides the replica.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Directory {
    /// The ID and the last sequence number of each run.
    runs: Vec<(u64, u64)>,
    saved_successors: SuccessorGenerations,
    has_claimed_stop: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct RecordedPosition {
    run_id: u64,
    sequence: u64,
    generation: (u32, Generation),
    /// Whether the node had changed its disk since the backup. No node knows this.
    follows_backup: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Drill {
    /// False once node 1 has deleted or adopted it.
    has_position: bool,
    is_discarded: bool,
}

/// A state of [`VerdictModel`].
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct VerdictState {
    cluster: Cluster,
    directory: Directory,
    backup: Directory,
    has_changed_since_backup: bool,
    published: Option<RecordedPosition>,
    observed: Option<RecordedPosition>,
    drill: Option<Drill>,
    /// Whether a drill has claimed a stop since the last rejoin.
    is_claimed_by_drill: bool,
    is_falsely_outdated: bool,
    is_recovered: bool,
    budget: VerdictBudget,
}

fn list_nodes(mask: u8) -> Vec<NodeId> {
    (0..3).filter(|id| mask >> id & 1 == 1).map(NodeId).collect()
}

impl VerdictState {
    fn get_generation(&self) -> (u32, Generation) {
        let hard_state = self.cluster.get_replica(JUDGED_NODE).get_hard_state();
        (get_epoch(hard_state.term), hard_state.generation)
    }

    fn is_contested(&self) -> bool {
        self.drill.is_some_and(|drill| !drill.is_discarded)
    }

    /// Returns `None` unless the node votes.
    fn build_position(&self) -> Option<RecordedPosition> {
        let (&(run_id, sequence), generation) = (self.directory.runs.last()?, self.get_generation());
        let position =
            RecordedPosition { run_id, sequence, generation, follows_backup: self.has_changed_since_backup };
        self.cluster.get_replica(JUDGED_NODE).is_verified().then_some(position)
    }

    fn back_up_directory(&mut self, has_claimed_stop: bool) {
        self.cluster.back_up_disk(JUDGED_NODE);
        self.backup = Directory { has_claimed_stop, ..self.directory.clone() };
        self.has_changed_since_backup = false;
        for position in [&mut self.published, &mut self.observed].into_iter().flatten() {
            position.follows_backup = false;
        }
    }

    fn find_lacked(&self, position: Option<RecordedPosition>) -> Option<RecordedPosition> {
        let has_position = |position: &RecordedPosition| {
            self.directory
                .runs
                .iter()
                .any(|&(run_id, sequence)| run_id == position.run_id && sequence >= position.sequence)
        };
        position.filter(|position| !has_position(position))
    }
}

impl VerdictModel {
    fn omits(&self, rule: OmittedRule) -> bool {
        self.omitted_rule == Some(rule)
    }

    fn start_node(&self, state: &mut VerdictState, disk: StartDisk) -> Option<()> {
        let has_evidence =
            [state.published, state.observed].iter().flatten().any(|position| position.follows_backup);
        let fault = match disk {
            StartDisk::Current | StartDisk::ClaimedByDrill => Fault::Reboot,
            StartDisk::Empty => Fault::Wipe,
            StartDisk::Snapshot => Fault::Rollback { is_detected: false },
            StartDisk::Copy => Fault::OldCopy { has_successor: true },
        };
        match disk {
            StartDisk::Current => {}
            StartDisk::ClaimedByDrill => {
                (state.directory.has_claimed_stop, state.is_claimed_by_drill) = (true, true)
            }
            StartDisk::Empty => {
                (state.directory, state.has_changed_since_backup) = (Directory::default(), true)
            }
            _ if has_evidence => state.directory = state.backup.clone(),
            // Only the loser of a claim, which cannot be told from the original of a drill.
            StartDisk::Snapshot
                if self.omits(OmittedRule::OldDiskLeavesEvidence) && state.backup.has_claimed_stop =>
            {
                state.directory = state.backup.clone();
            }
            _ => return None,
        }
        state.cluster.restart_node(JUDGED_NODE, fault);
        self.apply_verdict(state);
        state.directory.runs.push((state.cluster.get_node(JUDGED_NODE).get_run_id().0 + 1, 0));
        Some(())
    }

    fn build_evidence(&self, state: &mut VerdictState) -> Evidence {
        let build_generations = |generation| ReplicaGenerations::from([(GROUP, generation)]);
        let build_position = |(run_id, sequence)| WalPosition { run_id: RunId(run_id), sequence };
        let published = state.find_lacked(state.published);
        let observed = state.find_lacked(state.observed).map(|lacked| RunPosition {
            position: build_position((lacked.run_id, lacked.sequence)),
            generations: (!self.omits(OmittedRule::ObserverHasGenerations)).then(|| RunGenerations {
                replicas: build_generations(lacked.generation),
                is_complete: true,
            }),
        });
        let wal_tip = state.directory.runs.last().copied().map(build_position).unwrap_or_default();
        let drill = state.drill.filter(|drill| drill.has_position);
        let positions = (published.map(|lacked| (OWN_BRANCH, lacked.generation)).into_iter())
            .chain(drill.filter(|drill| !drill.is_discarded).map(|_| (DRILL_BRANCH, DRILL_GENERATION)));
        let build_positions = |(branch, generation)| {
            let generations = PublishedGenerations::Listed(build_generations(generation));
            (branch, BranchPositions { is_complete: true, generations })
        };
        Evidence {
            startup: StartupEvidence { wal_tip, ..StartupEvidence::default() },
            bucket: BucketEvidence::Answered(PositionComparison {
                lacks_any_position: published.is_some() || drill.is_some(),
                has_own_position: false,
                is_uncontested: !state.is_contested(),
                valid_branches: positions.map(build_positions).collect(),
                discarded_branches: state
                    .drill
                    .iter()
                    .filter(|drill| drill.is_discarded)
                    .map(|_| DRILL_BRANCH)
                    .collect(),
            }),
            initial_generations: build_generations(state.get_generation()),
            saved_successors: state.directory.saved_successors.clone(),
            known_successor: match std::mem::take(&mut state.directory.has_claimed_stop) {
                true => Successor::Claimant,
                false => Successor::None,
            },
            lacked_positions: observed.into_iter().collect(),
            ..Evidence::default()
        }
    }

    fn apply_verdict(&self, state: &mut VerdictState) {
        let (evidence, generation) = (self.build_evidence(state), state.get_generation());
        let verdicts = decide_replica_trust(&evidence).replicas;
        let ReplicaVerdict { state: directory_state, successor, votes_as_lost, .. } =
            verdicts.judge_replica(GROUP, generation, false);
        let trust = state.cluster.get_replica(JUDGED_NODE).get_hard_state().trust;
        if trust != Trust::Lost || !self.omits(OmittedRule::LostReplicaHasSavedVerdict) {
            let saved = &mut state.directory.saved_successors;
            match self.omits(OmittedRule::VerdictHasBranch) {
                true => saved.add_generations(successor, &evidence.initial_generations),
                false => verdicts.record_successors(GROUP, generation, false, saved),
            }
        }
        let counts_any_position = self.omits(OmittedRule::RecoveryComparesGenerations)
            && state.find_lacked(state.published).is_some();
        let is_reported_lost = counts_any_position || directory_state == DirectoryState::Outdated;
        let is_outdated = counts_any_position || successor.outdates_replica(trust);
        state
            .cluster
            .set_suspicion(JUDGED_NODE, Some(Suspicion { votes_as_lost, is_reported_lost, is_outdated }));
        let has_lost_state = state.cluster.get_node(JUDGED_NODE).has_lost_state();
        state.is_falsely_outdated |= !has_lost_state
            && !state.is_contested()
            && (is_outdated || (is_reported_lost && !state.is_claimed_by_drill));
    }

    fn apply_action(&self, state: &mut VerdictState, action: VerdictAction) -> Option<()> {
        use VerdictAction::*;
        let cluster = &mut state.cluster;
        match action {
            Campaign(id, nodes) => {
                cluster.start_campaign(id);
                cluster.deliver_within(&list_nodes(nodes));
            }
            Propose(id, nodes) => {
                cluster.propose_command(id, vec![state.budget.proposal_count])?;
                cluster.deliver_within(&list_nodes(nodes));
            }
            Rejoin(id) => (0..REJOIN_HEARTBEAT_COUNT).for_each(|_| {
                cluster.send_heartbeat(id);
                cluster.deliver_all();
            }),
            Publish => {
                state.published = Some(state.build_position()?);
                state.drill.iter_mut().for_each(|drill| drill.has_position = false);
            }
            RunDrill => state.drill = Some(Drill { has_position: true, is_discarded: false }),
            DiscardDrill => {
                state.drill.as_mut().filter(|drill| !drill.is_discarded)?.is_discarded = true;
                if self.omits(OmittedRule::DiscardSparesOtherBranches) {
                    state.directory.saved_successors = Default::default();
                }
                if !cluster.get_replica(JUDGED_NODE).is_verified() {
                    self.apply_verdict(state);
                }
            }
            SendPresence => state.observed = Some(state.build_position()?),
            RestartObserver => drop(state.observed.take()?),
            BackUp => state.back_up_directory(false),
            Move => state.back_up_directory(true),
            Start(disk) => self.start_node(state, disk)?,
            Recover(nodes) => {
                let nodes = list_nodes(nodes);
                let other_nodes = nodes.iter().filter(|&&id| id != JUDGED_NODE);
                other_nodes.for_each(|&id| cluster.restart_node(id, Fault::Crash));
                cluster.force_recovery(&nodes, 1)?;
                state.is_recovered = true;
            }
        }
        Some(())
    }
}

impl Model for VerdictModel {
    type State = VerdictState;
    type Action = VerdictAction;

    fn init_states(&self) -> Vec<VerdictState> {
        let mut cluster = Cluster::create(3, 3);
        cluster.start_campaign(NodeId(0));
        cluster.deliver_all();
        let mut state = VerdictState {
            cluster,
            directory: Directory { runs: vec![(1, 0)], ..Directory::default() },
            backup: Directory::default(),
            has_changed_since_backup: false,
            published: None,
            observed: None,
            drill: None,
            is_claimed_by_drill: false,
            is_falsely_outdated: false,
            is_recovered: false,
            budget: self.budget,
        };
        state.back_up_directory(false);
        vec![state]
    }

    fn actions(&self, state: &VerdictState, actions: &mut Vec<VerdictAction>) {
        use StartDisk::*;
        use VerdictAction::*;
        if state.is_recovered {
            return;
        }
        for id in state.cluster.list_nodes() {
            let masks = (1..=ALL_NODES).filter(|mask| mask >> id.0 & 1 == 1);
            if state.cluster.get_replica(id).is_leader() {
                actions.extend(masks.map(|mask| Propose(id, mask)).chain([Rejoin(id)]));
            } else {
                actions.extend(masks.filter(|mask| mask.count_ones() > 1).map(|mask| Campaign(id, mask)));
            }
        }
        actions.extend([Publish, SendPresence, RestartObserver, BackUp, Move, RunDrill, DiscardDrill]);
        actions.extend([Current, ClaimedByDrill, Empty, Snapshot, Copy].map(Start));
        if !state.is_contested() {
            actions.extend((1..=ALL_NODES).filter(|mask| mask >> JUDGED_NODE.0 & 1 == 1).map(Recover));
        }
    }

    fn next_state(&self, state: &VerdictState, action: VerdictAction) -> Option<VerdictState> {
        use VerdictAction::*;
        let mut budget = state.budget;
        let remaining_count = match action {
            Campaign(..) => &mut budget.campaign_count,
            Propose(..) => &mut budget.proposal_count,
            Rejoin(_) => &mut budget.rejoin_count,
            Publish | SendPresence | RestartObserver => &mut budget.position_count,
            BackUp | Move => &mut budget.backup_count,
            Start(_) => &mut budget.start_count,
            RunDrill => &mut budget.drill_count,
            DiscardDrill | Recover(_) => &mut 1,
        };
        *remaining_count = u8::checked_sub(*remaining_count, 1)?;
        let mut next = VerdictState { budget, ..state.clone() };
        self.apply_action(&mut next, action)?;
        let [disk, next_disk] = [state, &next].map(|state| state.cluster.get_node(JUDGED_NODE).get_disk());
        let (is_changed, is_verified) = (disk != next_disk, next_disk.hard_state.trust == Trust::Verified);
        // Only a comparison with the backup's sequence number matters.
        if is_changed && next.directory.runs.last() == next.backup.runs.last() {
            next.directory.runs.last_mut()?.1 += 1;
        }
        next.has_changed_since_backup |= is_changed;
        if is_verified {
            next.cluster.set_suspicion(JUDGED_NODE, None);
            (next.directory.saved_successors, next.is_claimed_by_drill) = Default::default();
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safety", |_, state: &VerdictState| {
                state.cluster.history.get_violation().is_none()
            }),
            Property::always("precision", |model: &Self, state: &VerdictState| {
                model.omitted_rule.is_some() || !state.is_falsely_outdated
            }),
        ]
    }
}
