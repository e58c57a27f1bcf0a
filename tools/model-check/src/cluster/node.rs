//! One replica with its disk, its unsynced writes and its faults.

use std::collections::VecDeque;

use tailwater_raft::{HardState, Replica, SavedReplica};
use tailwater_types::{Entry, LogIndex, LogPosition, NodeId, RunId, Term, Trust};

use super::duplicate::StopClaim;
use super::follower_reads::FollowerRead;
use super::{DuplicateDisk, Envelope, Violation, Weakness};

/// The cause of a restart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Fault {
    /// The process dies. The freshness marker proves that the disk is current.
    Crash,
    /// The machine restarts. The disk is current, but nothing proves it.
    Reboot,
    /// The process stops cleanly, its disk is backed up, and the machine restarts.
    CleanStop {
        /// Whether the next process reaches the bucket, and so claims the stop.
        is_claimed: bool,
    },
    /// The disk returns to its backup. The freshness marker detects it, unless the machine rebooted too.
    Rollback {
        /// Whether the node knows that it has lost state.
        is_detected: bool,
    },
    /// The disk is empty.
    Wipe,
    /// The node starts on a copy of its current disk, or its fingerprint has changed by itself.
    CurrentCopy,
    /// The node starts on a copy of its backup, which the fingerprint reveals.
    OldCopy {
        /// Whether the bucket or a peer also shows that the node has run on a later disk.
        has_successor: bool,
    },
}

impl Fault {
    /// Returns whether the fault destroys synced state.
    pub fn loses_state(self) -> bool {
        matches!(self, Self::Rollback { .. } | Self::Wipe | Self::OldCopy { .. })
    }
}

/// What a node's directory check has concluded about its replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Suspicion {
    /// Whether it votes as lost until it is verified.
    pub votes_as_lost: bool,
    /// Whether a forced recovery sees it as lost.
    pub is_reported_lost: bool,
    /// See [`tailwater_raft::LogEvidence::is_outdated`].
    pub is_outdated: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
enum Change {
    Log { hard_state: Option<HardState>, suffix: Option<(LogIndex, Vec<Entry>)> },
    Replacement(SavedReplica),
}

/// An atomic write that is not yet durable, and what waits for it.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct UnsyncedWrite {
    change: Change,
    /// The last entry, if the replica led when it wrote.
    leader_position: Option<LogPosition>,
    held_messages: Vec<Envelope>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct PendingRead {
    term: Term,
    round: u64,
    index: LogIndex,
    /// The highest index committed anywhere when the read started.
    required_index: LogIndex,
}

/// A node of a [`super::Cluster`].
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Node {
    pub(super) replica: Replica,
    pub(super) fetched_snapshot: Option<SavedReplica>,
    run_id: RunId,
    disk: SavedReplica,
    backup: SavedReplica,
    unsynced_writes: VecDeque<UnsyncedWrite>,
    read: Option<PendingRead>,
    pub(super) follower_read: Option<FollowerRead>,
    has_lost_state: bool,
    /// Present after a [`Fault::OldCopy`], until the replica is verified again.
    pub(super) old_copy_has_successor: Option<bool>,
    /// If present, it takes the place of `old_copy_has_successor` in a forced recovery.
    pub(super) suspicion: Option<Suspicion>,
    /// The clean stop that `backup` records.
    stop_claim: Option<StopClaim>,
    /// The inactive process with this node's ID.
    duplicate: Option<Box<Node>>,
}

impl Node {
    pub(super) fn create(id: NodeId, disk: SavedReplica) -> Self {
        Self {
            replica: Replica::open(id, RunId(0), disk.clone()),
            fetched_snapshot: None,
            run_id: RunId(0),
            backup: disk.clone(),
            disk,
            unsynced_writes: VecDeque::new(),
            read: None,
            follower_read: None,
            has_lost_state: false,
            old_copy_has_successor: None,
            suspicion: None,
            stop_claim: None,
            duplicate: None,
        }
    }

    /// Returns the ID of the current run.
    pub fn get_run_id(&self) -> RunId {
        self.run_id
    }

    /// Returns the durable state.
    pub fn get_disk(&self) -> &SavedReplica {
        &self.disk
    }

    /// Returns whether the node has lost synced state and is not yet durably verified again, or has two disks.
    pub fn has_lost_state(&self) -> bool {
        self.has_lost_state || self.has_duplicate()
    }

    /// Returns whether the node has a second process.
    pub fn has_duplicate(&self) -> bool {
        self.duplicate.is_some()
    }

    /// Returns whether a read has started and has neither completed nor failed.
    pub fn has_pending_read(&self) -> bool {
        self.read.is_some()
    }

    pub(super) fn is_frozen(&self) -> bool {
        self.unsynced_writes.back().is_some_and(|write| matches!(write.change, Change::Replacement(_)))
    }

    /// Returns the messages that wait for the last unsynced write, if there is one.
    pub(super) fn get_held_messages(&mut self) -> Option<&mut Vec<Envelope>> {
        self.unsynced_writes.back_mut().map(|write| &mut write.held_messages)
    }

    pub(super) fn queue_changes(&mut self) {
        let Some(unsaved) = self.replica.take_unsaved() else { return };
        let log = self.replica.get_log();
        let suffix = unsaved.first_index.map(|index| (index, log.iter_from(index).cloned().collect()));
        self.queue_write(Change::Log { hard_state: unsaved.hard_state, suffix });
    }

    pub(super) fn queue_replacement(&mut self) {
        self.queue_write(Change::Replacement(
            self.replica.build_saved_state(self.replica.get_commit_index()),
        ));
    }

    fn queue_write(&mut self, change: Change) {
        let leader_position = self.replica.is_leader().then(|| self.replica.get_log().get_last());
        self.unsynced_writes.push_back(UnsyncedWrite { change, leader_position, held_messages: Vec::new() });
    }

    pub(super) fn sync_write(&mut self) -> Option<(Option<LogPosition>, Vec<Envelope>)> {
        let write = self.unsynced_writes.pop_front()?;
        match write.change {
            Change::Log { hard_state, suffix } => {
                if let Some((first_index, entries)) = suffix {
                    self.disk.replay_entries(first_index, entries);
                }
                self.disk.hard_state = hard_state.unwrap_or(self.disk.hard_state);
            }
            Change::Replacement(saved) => self.disk = saved,
        }
        self.has_lost_state &= self.disk.hard_state.trust != Trust::Verified;
        self.old_copy_has_successor.take_if(|_| !self.has_lost_state);
        Some((write.leader_position, write.held_messages))
    }

    pub(super) fn write_checkpoint(&mut self, index: LogIndex) {
        let index = index.clamp(self.disk.applied.index, self.replica.get_commit_index());
        self.disk = self.replica.build_saved_state(index);
        self.replica.compact_through(index);
    }

    pub(super) fn back_up_disk(&mut self) {
        (self.backup, self.stop_claim) = (self.disk.clone(), None);
    }

    pub(super) fn start_on_disk(&mut self, id: NodeId, disk: SavedReplica, trust: Trust) {
        self.disk = disk;
        self.open_replica(id, trust);
    }

    pub(super) fn discard_stop_claim(&mut self) {
        self.stop_claim = None;
    }

    pub(super) fn start_duplicate(&mut self, id: NodeId, disk: DuplicateDisk, weakness: Option<Weakness>) {
        let mut original = self.clone();
        let trust = match disk {
            DuplicateDisk::Empty => {
                self.disk = SavedReplica::create_empty();
                Trust::Lost
            }
            DuplicateDisk::Copy => Trust::Unverified,
            DuplicateDisk::Backup => {
                self.disk = self.backup.clone();
                self.stop_claim.as_mut().map_or(Trust::Unverified, |claim| claim.claim_stop(weakness))
            }
            DuplicateDisk::Moved => {
                let trusts_marker = weakness == Some(Weakness::TrustMarkerAfterCleanStop);
                original.open_replica(id, if trusts_marker { Trust::Verified } else { Trust::Unverified });
                Trust::Verified
            }
        };
        self.run_id = original.get_last_run_id();
        self.duplicate = Some(Box::new(Self { duplicate: None, ..original }));
        self.open_replica(id, trust);
    }

    pub(super) fn switch_process(&mut self) {
        let Some(mut other) = self.duplicate.take() else { return };
        (other.backup, other.stop_claim) = (self.backup.clone(), self.stop_claim);
        std::mem::swap(self, &mut other);
        self.duplicate = Some(other);
    }

    pub(super) fn restart_replica(&mut self, id: NodeId, fault: Fault, weakness: Option<Weakness>) {
        match fault {
            Fault::Crash | Fault::Reboot => {}
            Fault::CleanStop { .. } => self.back_up_disk(),
            Fault::Rollback { .. } => self.disk = self.backup.clone(),
            Fault::Wipe => (self.disk, self.old_copy_has_successor) = (SavedReplica::create_empty(), None),
            Fault::CurrentCopy => self.disk.hard_state = self.disk.build_copied_hard_state(),
            Fault::OldCopy { has_successor } => {
                self.disk =
                    SavedReplica { hard_state: self.backup.build_copied_hard_state(), ..self.backup.clone() };
                self.old_copy_has_successor = Some(has_successor);
            }
        }
        let trusts_disk = weakness == Some(Weakness::TrustDiskAfterReboot);
        let trust = match fault {
            // The hard state of a copy is already lost.
            Fault::Crash | Fault::CurrentCopy | Fault::OldCopy { .. } => Trust::Verified,
            Fault::CleanStop { is_claimed } => {
                let claim = self.stop_claim.insert(StopClaim::default());
                if is_claimed { claim.claim_stop(weakness) } else { Trust::Unverified }
            }
            Fault::Reboot | Fault::Rollback { is_detected: false } if trusts_disk => Trust::Verified,
            Fault::Reboot | Fault::Rollback { is_detected: false } => Trust::Unverified,
            Fault::Rollback { is_detected: true } | Fault::Wipe => Trust::Lost,
        };
        self.has_lost_state |= fault.loses_state();
        self.open_replica(id, trust);
    }

    fn get_last_run_id(&self) -> RunId {
        self.duplicate.as_ref().map_or(self.run_id, |other| other.run_id.max(self.run_id))
    }

    /// Starts a new run, whose trust is at most `trust`.
    fn open_replica(&mut self, id: NodeId, trust: Trust) {
        self.disk.lower_trust(trust);
        self.run_id = RunId(self.get_last_run_id().0 + 1);
        self.replica = Replica::open(id, self.run_id, self.disk.clone());
        self.unsynced_writes.clear();
        (self.read, self.follower_read, self.fetched_snapshot) = (None, None, None);
    }

    pub(super) fn start_read(&mut self, required_index: LogIndex) {
        let term = self.replica.get_term();
        let create_read = |(round, index)| PendingRead { term, round, index, required_index };
        self.read = self.replica.request_read().map(create_read);
    }

    /// Ends the pending read if it can be served or has failed, and checks what it would observe.
    pub(super) fn complete_read(&mut self) -> Option<Violation> {
        let replica = &self.replica;
        self.read.take_if(|read| !replica.is_leader() || replica.get_term() != read.term);
        let read = self.read.take_if(|read| {
            read.round <= replica.get_confirmed_round() && read.index <= replica.get_commit_index()
        })?;
        (read.index < read.required_index).then_some(Violation::StaleRead)
    }
}
