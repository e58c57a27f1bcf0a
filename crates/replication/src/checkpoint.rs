//! A shard's part in checkpoints, which also install snapshots and remove replicas.

use tailwater_raft::get_epoch;
use tailwater_streams::{CapturedChanges, GroupHeader};
use tailwater_types::{Bytes, GroupId, LogIndex};

use crate::group::{Context, Group};
use crate::leadership::Timers;
use crate::recovery::RaftState;
use crate::state_check::StateCheck;
use crate::subscriptions::DropCause;
use crate::{Job, Shard};

/// What a checkpoint does with a group's rows and fragments.
#[derive(Debug)]
pub enum CheckpointAction {
    /// Saves the changes since the previous checkpoint, if any.
    Update(Option<CapturedChanges>),
    /// Replaces them with the snapshot that [`Shard::complete_snapshot_fetch`] accepted.
    Install,
    /// Discards them.
    Remove,
}

/// One group's share of a checkpoint.
#[derive(Debug)]
pub struct GroupCapture {
    /// The group.
    pub group: GroupId,
    /// The replica's Raft state, to be saved atomically with `action`.
    pub raft_state: Bytes,
    /// The log index that the state machine reflects after `action`.
    pub applied_index: LogIndex,
    /// The WAL must be synced through this sequence number before the checkpoint commits.
    pub wal_sequence: u64,
    /// What happens to the rows and fragments.
    pub action: CheckpointAction,
    /// Whether a log entry has changed in memory. The owner must then save nothing, and restart from the WAL.
    pub has_corrupt_entry: bool,
}

/// What a shard needs to know about a staged snapshot.
#[derive(Debug)]
pub struct FetchedSnapshot<'a> {
    /// The source's Raft state.
    pub raft_state: &'a [u8],
    /// Absent if the source's state machine is empty.
    pub header: Option<GroupHeader>,
    /// Whether it holds only changed rows, and so cannot move a replica back.
    pub is_delta: bool,
}

/// The state that replaces a frozen replica's state machine.
#[derive(Debug)]
enum Replacement {
    Snapshot(Option<GroupHeader>),
    Tombstone,
}

#[derive(Debug)]
struct CapturedGroup {
    group: GroupId,
    applied_index: LogIndex,
    has_changes: bool,
    is_replaced: bool,
}

/// The checkpoint in progress.
#[derive(Debug, Default)]
pub(crate) struct CheckpointProgress {
    remaining_groups: Vec<GroupId>,
    captured_groups: Vec<CapturedGroup>,
}

impl CheckpointProgress {
    pub(crate) fn is_running(&self) -> bool {
        !self.captured_groups.is_empty() || !self.remaining_groups.is_empty()
    }
}

/// One group's part in checkpoints.
#[derive(Debug)]
pub(crate) struct CheckpointState {
    index: LogIndex,
    previous_index: LogIndex,
    replacement: Option<Box<Replacement>>,
    is_changed: bool,
    has_corrupt_entry: bool,
}

impl CheckpointState {
    pub(crate) fn new(index: LogIndex) -> Self {
        Self { index, previous_index: index, replacement: None, is_changed: false, has_corrupt_entry: false }
    }

    /// Returns the applied index in the last finished checkpoint.
    pub(crate) fn get_index(&self) -> LogIndex {
        self.index
    }

    /// Returns the applied index in the checkpoint before that, which a follower may still be fetching.
    pub(crate) fn get_previous_index(&self) -> LogIndex {
        self.previous_index
    }

    /// Includes the group in the next checkpoint.
    pub(crate) fn mark_changed(&mut self) {
        self.is_changed = true;
    }
}

impl Group {
    /// Returns whether the replica ignores all input until a checkpoint replaces its state on disk.
    pub(crate) fn is_frozen(&self) -> bool {
        self.checkpoint.replacement.is_some()
    }

    /// Starts a checkpoint whose capture has [`GroupCapture::has_corrupt_entry`].
    #[cold]
    pub(crate) fn report_corrupt_entry(&mut self, context: &mut Context) {
        self.checkpoint.has_corrupt_entry = true;
        self.checkpoint.is_changed = true;
        context.request_checkpoint();
    }

    pub(crate) fn begin_removal(&mut self, context: &mut Context) {
        tracing::debug!(group = %self.id, "removing replica");
        self.begin_replacement(Replacement::Tombstone, context);
        self.request_own_checkpoint(context);
    }

    fn begin_replacement(&mut self, replacement: Replacement, context: &mut Context) {
        self.stop_serving_readers(DropCause::State, context);
        self.apply.note_replacement(self.replica.get_commit_index());
        self.state_check = StateCheck::default();
        self.checkpoint.replacement = Some(Box::new(replacement));
        self.checkpoint.is_changed = true;
        self.account_unapplied_bytes(context);
        // Queued responses may acknowledge state that the WAL will never record.
        context.output.discard_raft_messages(self.id);
    }

    fn request_own_checkpoint(&self, context: &mut Context) {
        context.request_checkpoint_for(context.config.node_id, self.replica.get_log().get_membership());
    }
}

impl Shard {
    /// Starts a checkpoint of the groups that have changed. The previous one must be finished.
    ///
    /// The owner reads the WAL's next sequence number before this call: once the checkpoint
    /// has committed, recovery may start there.
    pub fn begin_checkpoint(&mut self) {
        self.context.memory.begin_checkpoint();
        assert!(self.checkpoint.captured_groups.is_empty(), "the previous checkpoint is not finished");
        self.context.output.note_checkpoint_start();
        let changed_groups = self.groups.iter().filter(|group| group.checkpoint.is_changed);
        self.checkpoint.remaining_groups = changed_groups.map(|group| group.id).collect();
    }

    /// Captures up to `max_group_count` more groups. An empty result ends the capture.
    pub fn capture_checkpoint(&mut self, max_group_count: usize) -> Vec<GroupCapture> {
        let remaining_groups = &mut self.checkpoint.remaining_groups;
        let ids = remaining_groups.split_off(remaining_groups.len().saturating_sub(max_group_count));
        ids.into_iter().map(|id| self.capture_group(id)).collect()
    }

    fn capture_group(&mut self, id: GroupId) -> GroupCapture {
        self.apply_deferred_entries(id);
        let group = self.groups.get_mut(id).expect("groups are never dropped");
        group.checkpoint.is_changed = false;
        let action = match group.checkpoint.replacement.as_deref() {
            None => CheckpointAction::Update(self.context.machines.capture_changes(id)),
            Some(Replacement::Snapshot(_)) => CheckpointAction::Install,
            Some(Replacement::Tombstone) => CheckpointAction::Remove,
        };
        self.checkpoint.captured_groups.push(CapturedGroup {
            group: id,
            applied_index: group.get_applied_index(),
            has_changes: matches!(action, CheckpointAction::Update(Some(_))),
            is_replaced: group.checkpoint.replacement.is_some(),
        });
        let wal_sequence = self.wal.get_last_sequence();
        let raft_state = RaftState {
            wal_sequence,
            replica: group.replica.build_saved_state(group.get_applied_index()),
            divergence_index: group.state_check.get_divergence_index(),
        }
        .encode();
        // The unapplied entries in `raft_state` replace their copies in the WAL.
        let (log, applied_index) = (group.replica.get_log(), group.get_applied_index());
        let unapplied_count = (log.get_last().index - applied_index) as usize;
        let has_corrupt_entry =
            group.checkpoint.has_corrupt_entry || log.has_corrupt_entry(applied_index, unapplied_count);
        GroupCapture { group: id, raft_state, applied_index, wal_sequence, action, has_corrupt_entry }
    }

    /// Reports that everything captured is durable and visible to row loads and stored reads.
    pub fn finish_checkpoint(&mut self) {
        self.context.memory.finish_checkpoint();
        for captured in std::mem::take(&mut self.checkpoint.captured_groups) {
            let group = self.groups.get_mut(captured.group).expect("groups are never dropped");
            group.checkpoint.previous_index = group.checkpoint.index.min(captured.applied_index);
            group.checkpoint.index = captured.applied_index;
            if captured.has_changes {
                self.context.machines.finish_checkpoint(group.id);
            }
            if let Some(replacement) = group.checkpoint.replacement.take_if(|_| captured.is_replaced) {
                let header = match *replacement {
                    Replacement::Snapshot(header) => header,
                    Replacement::Tombstone => None,
                };
                self.context.machines.open_group(group.id, header);
                group.finish_repair(&mut self.context);
                group.timers = Timers::new(self.context.now + crate::config::GROUP_TIMEOUT / 2);
                group.call_replica(&mut self.context, |replica, environment| {
                    replica.acknowledge_commit_index(environment)
                });
                self.groups.mark_ready(captured.group);
            } else if group.has_due_snapshot_offer() {
                group.replica.request_heartbeat();
                self.groups.mark_ready(captured.group);
            }
        }
        if cfg!(debug_assertions) {
            self.context.machines.assert_invariants();
        }
    }

    /// Completes a [`crate::Job::FetchSnapshot`] with the snapshot, or `None`
    /// after a failure. If it returns true, the owner keeps the staged snapshot for the group's
    /// [`CheckpointAction::Install`]; otherwise it discards it.
    pub fn complete_snapshot_fetch(&mut self, group: GroupId, snapshot: Option<FetchedSnapshot>) -> bool {
        let Some(group) = self.groups.mark_ready(group) else { return false };
        let is_replaceable = group.end_snapshot_fetch(&self.context);
        let Some(FetchedSnapshot { raft_state, header, is_delta }) =
            snapshot.filter(|_| group.checkpoint.replacement.is_none())
        else {
            return false;
        };
        let source = match RaftState::decode(raft_state) {
            Ok(state) if state.divergence_index.is_some() => return false,
            Ok(state) => state.replica,
            Err(error) => {
                tracing::warn!(group = %group.id, %error, "discarding snapshot");
                return false;
            }
        };
        let (applied_index, was_empty) = (source.applied.index, group.get_applied_index() == LogIndex::ZERO);
        // Logs of different epochs may conflict at committed indexes.
        let is_accepted = if get_epoch(source.hard_state.term) != get_epoch(group.replica.get_term()) {
            !is_delta && group.replica.replace_epoch(source)
        } else {
            is_replaceable
                && ((!is_delta && group.is_repaired_by(&source, self.context.now))
                    || group.replica.restore_snapshot(source))
        };
        if is_accepted {
            self.context.stats.installed_snapshot_count += 1;
            group.begin_replacement(Replacement::Snapshot(header), &mut self.context);
            group.apply.note_replacement(applied_index);
            if was_empty {
                // A rebuild installs thousands of snapshots, and each checkpoint saves all changed groups.
                self.context.output.start_job(Job::RequestMoveCheckpoint);
            } else {
                group.request_own_checkpoint(&mut self.context);
            }
        } else {
            group.pause_overtaken_repair(self.context.now);
        }
        is_accepted
    }
}
