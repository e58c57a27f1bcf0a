//! The restart protocol and forced recovery, checked on real replicas.
//!
//! The network is one queue. Its oldest message is delivered, dropped (without limit) or delayed
//! (within a budget), and a delayed message may arrive at any later step. Timers, clients and faults
//! act when the queue is empty, each within a budget; a crash may also interrupt a delivery or a
//! proposal before its sync. Whenever the queue is empty, a fair schedule must be able to recover.

use stateright::{Model, Property};
use tailwater_raft::get_epoch;
use tailwater_types::{LogIndex, NodeId, Trust};

use crate::cluster::{Cluster, DuplicateDisk, Envelope, Fault, Weakness};

/// How often each kind of action may occur in one execution.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Election timeouts.
    pub campaign_count: u8,
    /// Proposals, which also serve as heartbeats.
    pub proposal_count: u8,
    /// Reads on a node that considers itself the leader.
    pub read_count: u8,
    /// Reads on a follower, each of which asks for all commit notices of the term.
    pub follower_read_count: u8,
    /// Messages taken out of order.
    pub delay_count: u8,
    /// Process crashes, with or without an unsynced write.
    pub crash_count: u8,
    /// Reboots of one node.
    pub reboot_count: u8,
    /// Reboots of all nodes at once.
    pub power_loss_count: u8,
    /// Wipes and rollbacks, detected or not. A rollback returns to the bootstrap state or to the backup.
    pub state_loss_count: u8,
    /// Clean stops, which the next process claims or not. Each also backs up the disk.
    pub clean_stop_count: u8,
    /// Starts of a second process with a node's ID. The node counts as having lost state from then on.
    pub duplicate_count: u8,
    /// Exchanges of a node's active and inactive process.
    pub switch_count: u8,
    /// Runs of `cluster trust-disk`.
    pub trust_disk_count: u8,
    /// Disk backups.
    pub backup_count: u8,
    /// Checkpoints, which compact the log and so cause snapshots.
    pub checkpoint_count: u8,
    /// Steps of the membership change.
    pub membership_step_count: u8,
    /// Starts on a copy of the current disk.
    pub current_copy_count: u8,
    /// Starts on a copy of the backup, beside evidence of a later disk.
    pub outdated_copy_count: u8,
    /// Starts on a copy of the backup that only its fingerprint reveals.
    pub undetected_old_copy_count: u8,
    /// Transfers of the leadership to the next node.
    pub transfer_count: u8,
    /// Leaders that step down.
    pub resignation_count: u8,
    /// Runs of `cluster recover` that reach any set of nodes. The others keep running.
    pub forced_recovery_count: u8,
}

/// A group that starts from [`RestartModel::cluster`] and moves toward the voters `target`.
#[derive(Debug, Clone)]
pub struct RestartModel {
    /// The initial state.
    pub cluster: Cluster,
    /// The desired voters.
    pub target: Vec<NodeId>,
    /// The bounds.
    pub budget: Budget,
    /// Whether any number of nodes may lose state, provided that each detects it. The group must
    /// then stay safe, but need not recover.
    pub allows_detected_majority_loss: bool,
    /// Whether `cluster recover` runs only with all nodes reachable. With copies, only then is liveness checked.
    pub reaches_all_nodes: bool,
}

/// A state of [`RestartModel`].
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct RestartState {
    cluster: Cluster,
    delayed_messages: Vec<Envelope>,
    budget: Budget,
    last_epoch: u32,
}

/// A step of [`RestartModel`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields of Budget and the module documentation describe the actions")]
pub enum RestartAction {
    Deliver,
    DeliverAndCrash,
    Drop,
    Delay,
    DeliverDelayed(usize),
    Campaign(NodeId),
    Propose(NodeId),
    ProposeAndCrash(NodeId),
    Read(NodeId),
    ReadOnFollower(NodeId),
    AdvanceMembership(NodeId),
    Restart(NodeId, Fault),
    LosePower,
    StartDuplicate(NodeId, DuplicateDisk),
    SwitchProcess(NodeId),
    TrustDisk(NodeId),
    BackUp(NodeId),
    Checkpoint(NodeId),
    Resign(NodeId),
    Transfer(NodeId),
    /// With one bit for each reachable node.
    ForceRecovery(u32),
}

const FAULTS: [Fault; 10] = [
    Fault::Crash,
    Fault::Reboot,
    Fault::CleanStop { is_claimed: false },
    Fault::CleanStop { is_claimed: true },
    Fault::Rollback { is_detected: false },
    Fault::Rollback { is_detected: true },
    Fault::Wipe,
    Fault::CurrentCopy,
    Fault::OldCopy { has_successor: true },
    Fault::OldCopy { has_successor: false },
];

impl Budget {
    fn has_copies(&self) -> bool {
        self.current_copy_count + self.outdated_copy_count + self.undetected_old_copy_count > 0
    }

    /// Returns the counter that `action` consumes, if it is bounded.
    fn get_counter(&mut self, action: RestartAction) -> Option<&mut u8> {
        use RestartAction::*;
        Some(match action {
            Deliver | Drop | DeliverDelayed(_) => return None,
            Delay => &mut self.delay_count,
            Campaign(_) => &mut self.campaign_count,
            Propose(_) => &mut self.proposal_count,
            Read(_) => &mut self.read_count,
            ReadOnFollower(_) => &mut self.follower_read_count,
            AdvanceMembership(_) => &mut self.membership_step_count,
            DeliverAndCrash | ProposeAndCrash(_) | Restart(_, Fault::Crash) => &mut self.crash_count,
            Restart(_, Fault::Reboot) => &mut self.reboot_count,
            Restart(_, Fault::Rollback { .. } | Fault::Wipe) => &mut self.state_loss_count,
            Restart(_, Fault::CleanStop { .. }) => &mut self.clean_stop_count,
            Restart(_, Fault::CurrentCopy) => &mut self.current_copy_count,
            Restart(_, Fault::OldCopy { has_successor: true }) => &mut self.outdated_copy_count,
            Restart(_, Fault::OldCopy { has_successor: false }) => &mut self.undetected_old_copy_count,
            Resign(_) => &mut self.resignation_count,
            Transfer(_) => &mut self.transfer_count,
            StartDuplicate(..) => &mut self.duplicate_count,
            SwitchProcess(_) => &mut self.switch_count,
            TrustDisk(_) => &mut self.trust_disk_count,
            ForceRecovery(..) => &mut self.forced_recovery_count,
            LosePower => &mut self.power_loss_count,
            BackUp(_) => &mut self.backup_count,
            Checkpoint(_) => &mut self.checkpoint_count,
        })
    }
}

impl RestartModel {
    /// Starts from `voter_count` initial voters without a leader.
    pub fn create(voter_count: u32, budget: Budget) -> Self {
        let cluster = Cluster::create(voter_count, voter_count);
        Self {
            target: cluster.list_nodes().collect(),
            cluster,
            budget,
            allows_detected_majority_loss: false,
            reaches_all_nodes: false,
        }
    }

    /// Starts with node 0 leading the voters 0, 1 and 2, which node 3 joins in place of `removed_node`.
    /// The learner has caught up, so the first membership step appends the joint membership.
    pub fn create_replacement(removed_node: u32, budget: Budget) -> Self {
        let mut cluster = Cluster::create(3, 4);
        let target: Vec<NodeId> = cluster.list_nodes().filter(|id| id.0 != removed_node).collect();
        cluster.start_campaign(NodeId(0));
        cluster.deliver_all();
        cluster.call_replica(NodeId(0), |replica, _| replica.advance_membership(&target, None));
        cluster.deliver_all();
        cluster.send_heartbeat(NodeId(0));
        cluster.deliver_all();
        Self { cluster, target, budget, allows_detected_majority_loss: false, reaches_all_nodes: false }
    }

    /// Lets node 0 win an election and commit its first entry everywhere, before the search starts.
    pub fn with_leader(mut self) -> Self {
        self.cluster.start_campaign(NodeId(0));
        self.cluster.deliver_all();
        self
    }

    /// Like [`Self::with_leader`], but node 0 then appends an entry that reaches no follower, and crashes.
    pub fn with_deposed_leader(self) -> Self {
        let mut model = self.with_leader();
        model.cluster.propose_command(NodeId(0), "uncommitted");
        model.cluster.network.clear();
        model.cluster.restart_node(NodeId(0), Fault::Crash);
        model
    }

    /// Lets a copy of the disk of the follower `id` rejoin under node 0. The original becomes inactive.
    pub fn with_moved_follower(mut self, id: u32) -> Self {
        self.cluster.start_duplicate(NodeId(id), DuplicateDisk::Copy);
        // The first heartbeat verifies the copy, the second shows that, and the third confirms its generation.
        for _ in 0..3 {
            self.cluster.send_heartbeat(NodeId(0));
            self.cluster.deliver_all();
        }
        self
    }

    /// Sets [`RestartModel::allows_detected_majority_loss`].
    pub fn with_detected_majority_loss(self) -> Self {
        Self { allows_detected_majority_loss: true, ..self }
    }

    /// Switches a rule off.
    pub fn with_weakness(mut self, weakness: Weakness) -> Self {
        self.cluster.weakness = Some(weakness);
        self
    }

    /// The fault model: the nodes that have lost state and are not verified again are a minority.
    fn is_fault_allowed(&self, cluster: &Cluster, id: NodeId, fault: Fault) -> bool {
        // That would only be a crash.
        if fault == Fault::CurrentCopy && cluster.get_replica(id).get_hard_state().trust == Trust::Lost {
            return false;
        }
        if self.budget.forced_recovery_count > 0 {
            // A survivor is the only voter at first, so its loss would need another recovery.
            let has_recovered = get_epoch(cluster.get_replica(id).get_term()) > 0;
            return !fault.loses_state()
                || !(has_recovered || fault == Fault::Rollback { is_detected: false });
        }
        if self.allows_detected_majority_loss {
            return fault != Fault::Rollback { is_detected: false };
        }
        !fault.loses_state()
            || cluster.get_node(id).has_lost_state()
            || cluster.count_lost_nodes() < (self.target.len() - 1) / 2
    }

    fn list_node_actions(&self, cluster: &Cluster, id: NodeId, actions: &mut Vec<RestartAction>) {
        use RestartAction::*;
        if cluster.get_replica(id).is_leader() {
            actions.extend([
                Propose(id),
                ProposeAndCrash(id),
                Read(id),
                AdvanceMembership(id),
                Checkpoint(id),
                Resign(id),
                Transfer(id),
            ]);
        } else {
            actions.extend([Campaign(id), ReadOnFollower(id)]);
        }
        actions.extend([BackUp(id), TrustDisk(id)]);
        actions.extend(cluster.get_node(id).has_duplicate().then_some(SwitchProcess(id)));
        if self.is_fault_allowed(cluster, id, Fault::Rollback { is_detected: false }) {
            actions.extend(DuplicateDisk::ALL.map(|disk| StartDuplicate(id, disk)));
        }
        let is_allowed = |fault: &Fault| self.is_fault_allowed(cluster, id, *fault);
        actions.extend(FAULTS.into_iter().filter(is_allowed).map(|fault| Restart(id, fault)));
    }

    fn can_recover(&self, state: &RestartState) -> bool {
        if !state.cluster.network.is_empty()
            || state.cluster.weakness.is_some()
            || self.allows_detected_majority_loss
            || (self.budget.has_copies() && !self.reaches_all_nodes)
            || (self.budget.forced_recovery_count > 0 && state.last_epoch == 0)
        {
            return true;
        }
        let mut cluster = state.cluster.clone();
        cluster.run_recovery(&self.target) && cluster.history.get_violation().is_none()
    }
}

/// Runs `step` without a sync, then crashes node `id`.
fn crash_before_sync(cluster: &mut Cluster, id: NodeId, step: impl FnOnce(&mut Cluster)) {
    cluster.syncs_immediately = false;
    step(cluster);
    cluster.restart_node(id, Fault::Crash);
    cluster.syncs_immediately = true;
}

impl Model for RestartModel {
    type State = RestartState;
    type Action = RestartAction;

    fn init_states(&self) -> Vec<RestartState> {
        vec![RestartState {
            cluster: self.cluster.clone(),
            delayed_messages: Vec::new(),
            budget: self.budget,
            last_epoch: 0,
        }]
    }

    fn actions(&self, state: &RestartState, actions: &mut Vec<RestartAction>) {
        use RestartAction::*;
        // Copies change only what a recovery keeps. The models without them explore what follows it.
        if state.last_epoch > 0 && self.budget.has_copies() {
            return;
        }
        if state.cluster.network.is_empty() {
            state.cluster.list_nodes().for_each(|id| self.list_node_actions(&state.cluster, id, actions));
            actions.push(LosePower);
            let all_nodes = (1 << state.cluster.list_nodes().count()) - 1;
            actions
                .extend((if self.reaches_all_nodes { all_nodes } else { 1 }..=all_nodes).map(ForceRecovery));
        } else {
            actions.extend([Deliver, DeliverAndCrash, Drop, Delay]);
        }
        actions.extend((0..state.delayed_messages.len()).map(DeliverDelayed));
        let mut budget = state.budget;
        actions.retain(|&action| budget.get_counter(action).is_none_or(|counter| *counter > 0));
    }

    fn next_state(&self, state: &RestartState, action: RestartAction) -> Option<RestartState> {
        use RestartAction::*;
        let RestartState { mut cluster, mut delayed_messages, mut budget, mut last_epoch } = state.clone();
        if let Some(counter) = budget.get_counter(action) {
            *counter -= 1;
        }
        // Every proposal of an execution has different content.
        let command = vec![budget.proposal_count, budget.crash_count];
        match action {
            Deliver => cluster.network.pop_front().map(|envelope| cluster.deliver_message(envelope))?,
            DeliverAndCrash => {
                let envelope = cluster.network.pop_front()?;
                crash_before_sync(&mut cluster, envelope.destination, |cluster| {
                    cluster.deliver_message(envelope)
                });
            }
            Drop => drop(cluster.network.pop_front()),
            Delay => delayed_messages.extend(cluster.network.pop_front()),
            DeliverDelayed(index) => cluster.deliver_message(delayed_messages.remove(index)),
            Campaign(id) => cluster.start_campaign(id),
            Propose(id) => cluster.call_replica(id, |replica, _| {
                replica.request_heartbeat();
                replica.propose_command(command.into());
            })?,
            ProposeAndCrash(id) => crash_before_sync(&mut cluster, id, |cluster| {
                cluster.propose_command(id, command);
            }),
            Read(id) => cluster.start_read(id),
            ReadOnFollower(id) => cluster.start_follower_read(id, LogIndex::MAX)?,
            AdvanceMembership(id) => {
                cluster.call_replica(id, |replica, _| replica.advance_membership(&self.target, None))?
            }
            Restart(id, fault) => cluster.restart_node(id, fault),
            LosePower => cluster.list_nodes().for_each(|id| cluster.restart_node(id, Fault::Reboot)),
            StartDuplicate(id, disk) => cluster.start_duplicate(id, disk),
            SwitchProcess(id) => cluster.switch_process(id),
            TrustDisk(id) => cluster.trust_disk(id).then_some(())?,
            BackUp(id) => cluster.back_up_disk(id),
            Checkpoint(id) => cluster.write_checkpoint(id, LogIndex::MAX),
            Resign(id) => {
                cluster.call_replica(id, |replica, environment| replica.resign_leadership(environment))?
            }
            Transfer(id) => {
                let target = NodeId((id.0 + 1) % cluster.list_nodes().count() as u32);
                cluster.call_replica(id, |replica, _| replica.set_transfer_target(Some(target)))?
            }
            ForceRecovery(nodes) => {
                last_epoch += 1;
                let reachable_nodes: Vec<_> =
                    cluster.list_nodes().filter(|id| nodes >> id.0 & 1 == 1).collect();
                cluster.force_recovery(&reachable_nodes, last_epoch)?
            }
        }
        Some(RestartState { cluster, delayed_messages, budget, last_epoch })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safety", |_, state: &RestartState| {
                state.cluster.history.get_violation().is_none()
            }),
            Property::always("recovery", Self::can_recover),
        ]
    }
}
