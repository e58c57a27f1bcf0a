//! The forced recoveries that the operator has started in a run, and the exceptions that they justify.
//!
//! A recovery closes the streams that its groups have created in earlier epochs, and leaves each of those groups with
//! one voter until others are added. It justifies nothing for other groups or later streams. Only the scenarios that take
//! away a majority accept a lost byte, and only if a plan has announced it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_node::GroupRecovery;
use tailwater_raft::get_epoch;
use tailwater_types::{CloseReason, GroupId, NodeId, Outcome, StreamError, StreamId, StreamInfo, StreamName};
use tokio::time::Instant;

use crate::cluster::Cluster;
use crate::process::{Process, Sample};
use crate::signal::wait_until;

pub(crate) const STREAM_IDS_PER_EPOCH: u64 = 10_000_000_000_000;

#[derive(Clone, Copy)]
pub(crate) struct RecoveredGroup {
    /// The highest epoch that a command may have started in the group.
    max_epoch: u32,
    /// When a leader first had all its voters again after the last command.
    replication_time: Option<Instant>,
    /// The only voter until then. Absent if the plan leaves it open, or several commands may have chosen one.
    survivor: Option<NodeId>,
}

pub(crate) type RecoveredGroups = BTreeMap<GroupId, RecoveredGroup>;

/// A plan's statement that a group may lose data.
pub(crate) struct AnnouncedLoss {
    group: GroupId,
    /// It concerns only the streams from before this epoch.
    end_epoch: u32,
    /// If present, it concerns only the bytes that clients have first seen since then.
    start_time: Option<Instant>,
}

impl AnnouncedLoss {
    /// An interrupted command does not tell its epoch.
    pub fn new(group: GroupId, start_time: Option<Instant>) -> Self {
        Self { group, end_epoch: u32::MAX, start_time }
    }
}

#[derive(Default)]
pub(crate) struct Recoveries {
    groups: RefCell<RecoveredGroups>,
    announced_losses: RefCell<Vec<AnnouncedLoss>>,
    /// When the last command has ended. Absent while one runs, and before the first.
    end_time: Cell<Option<Instant>>,
    is_command_running: Cell<bool>,
    /// Whether the last command has failed after it may have changed a group, so that it must be repeated.
    pub is_unfinished: Cell<bool>,
    /// `tiering.accepted_epoch` of the processes that start from now on.
    pub accepted_epoch: Cell<u32>,
}

/// Returns whether the stream `stream_id` was created before `epoch`.
pub(crate) fn is_before_epoch(stream_id: StreamId, epoch: u32) -> bool {
    stream_id.0 <= u64::from(epoch) * STREAM_IDS_PER_EPOCH
}

impl Recoveries {
    /// Records the start of a command on `planned_groups`. Returns the previous state, or `None` if a command runs.
    pub fn begin_command(&self, planned_groups: &[GroupRecovery]) -> Option<RecoveredGroups> {
        if self.is_command_running.replace(true) {
            return None;
        }
        self.end_time.set(None);
        let previous_groups = self.groups.borrow().clone();
        let max_epoch = previous_groups.values().map(|group| group.max_epoch).max().unwrap_or(0) + 1;
        for planned in planned_groups {
            let has_other_survivor = previous_groups.get(&planned.group).is_some_and(|previous| {
                previous.replication_time.is_none() && previous.survivor != Some(planned.survivor)
            });
            let survivor = Some(planned.survivor).filter(|_| !planned.has_quorum && !has_other_survivor);
            let recovered_group = RecoveredGroup { max_epoch, replication_time: None, survivor };
            self.groups.borrow_mut().insert(planned.group, recovered_group);
        }
        Some(previous_groups)
    }

    /// `unchanged_groups` is the result of [`Self::begin_command`] if the command has changed nothing.
    pub fn finish_command(&self, unchanged_groups: Option<RecoveredGroups>) {
        self.is_command_running.set(false);
        self.end_time.set(Some(Instant::now()));
        if let Some(groups) = unchanged_groups {
            self.groups.replace(groups);
        }
    }

    /// Records that the next command may cause `losses`.
    pub fn announce_losses(&self, losses: impl IntoIterator<Item = AnnouncedLoss>) {
        self.announced_losses.borrow_mut().extend(losses);
    }

    /// Limits the announced losses to the streams from before `epoch`, which a command has returned.
    pub fn limit_announced_losses(&self, epoch: u32) {
        self.announced_losses
            .borrow_mut()
            .iter_mut()
            .for_each(|loss| loss.end_epoch = epoch.min(loss.end_epoch));
    }

    /// Returns whether a plan has announced the loss of a byte that was first seen at `time`, in a stream that `group`
    /// has created in `epoch`.
    pub fn is_loss_announced(&self, group: GroupId, epoch: u32, time: Instant) -> bool {
        (self.announced_losses.borrow().iter())
            .any(|loss| loss.group == group && epoch < loss.end_epoch && loss.start_time <= Some(time))
    }

    /// Ends the exception of each group whose leader in `sample` has `replica_count` committed voters.
    pub fn record_replication(&self, process: &Process, sample: &Sample, replica_count: usize) {
        if self.end_time.get().is_none_or(|end_time| sample.time <= end_time) {
            return;
        }
        let source = process.get_node().get_descriptor().and_then(|descriptor| descriptor.restore_source);
        let inherited_count = source.map_or(0, |source| source.count_used_epochs());
        for status in &sample.groups {
            if let Some(group) = self.groups.borrow_mut().get_mut(&status.group)
                && inherited_count + get_epoch(status.term) >= self.accepted_epoch.get()
                && status.is_available
                && status.is_membership_committed
                && status.membership.outgoing_voters.is_empty()
                && status.membership.voters.len() >= replica_count
            {
                group.replication_time.get_or_insert(sample.time);
            }
        }
    }

    /// Returns whether `node` may be the only voter of a recovered group, and so have the only copy of new streams.
    pub fn may_be_sole_voter(&self, node: NodeId) -> bool {
        let groups = self.groups.borrow();
        (groups.values())
            .any(|group| group.replication_time.is_none() && group.survivor.is_none_or(|id| id == node))
    }

    /// Returns whether a recovered group may lack voters now, so that one lost disk may be its majority.
    pub fn has_under_replicated_group(&self) -> bool {
        self.groups.borrow().values().any(|group| group.replication_time.is_none())
    }
}

impl Cluster {
    /// Waits until each recovered group has all its voters again, which must take at most `timeout`.
    pub async fn wait_for_recovered_voters(&self, timeout: Duration) {
        wait_until("redundancy", timeout, || match self.recoveries.has_under_replicated_group() {
            true => Err("a recovered group lacks voters".into()),
            false => Ok(()),
        })
        .await;
    }

    /// A sole voter that `planned` reports as outdated may lose only what it has acknowledged since it moved to another disk.
    /// The plan of a superseded cluster also has groups with a quorum, which must lose nothing.
    pub fn find_loss_of_old_disk(&self, planned: &GroupRecovery) -> Option<AnnouncedLoss> {
        let [voter] = planned.missing_voters[..] else { return None };
        let move_time = self.find_machine(voter)?.first_move_time.get()?;
        // A replica that the sole voter's later disk has begun to fill can be more complete than the old disk.
        let has_sole_voter_in_log = |sample: &Sample| {
            let status = sample.groups.iter().find(|status| status.group == planned.group);
            status.is_some_and(|status| {
                status.membership.voters[..] == [voter] && status.membership.outgoing_voters.is_empty()
            })
        };
        let survivors =
            self.list_serving_processes().into_iter().filter(|process| process.node_id == planned.survivor);
        let mut samples = survivors.filter_map(|process| process.get_sample());
        let is_sole_voter = voter == planned.survivor || samples.any(|sample| has_sole_voter_in_log(&sample));
        (!planned.has_quorum && is_sole_voter).then(|| AnnouncedLoss::new(planned.group, Some(move_time)))
    }

    /// Tells the model of each stream which epochs may have closed it.
    pub fn update_stream_epochs(&self) {
        for stream in self.streams.borrow().iter() {
            stream.model.borrow_mut().max_epoch = self.get_max_epoch(&stream.name);
        }
    }

    fn find_recovered_group(&self, name: &StreamName) -> Option<RecoveredGroup> {
        self.recoveries.groups.borrow().get(&name.get_group(self.settings.group_count)).copied()
    }

    /// Returns the highest epoch that the group of `name` may have.
    pub fn get_max_epoch(&self, name: &StreamName) -> u32 {
        self.find_recovered_group(name).map_or(0, |group| group.max_epoch)
    }

    /// Returns whether the group of `name` was being recovered, or regaining its voters, at any time since `time`.
    pub fn is_recovering_since(&self, name: &StreamName, time: Instant) -> bool {
        self.find_recovered_group(name).is_some_and(|group| {
            group.replication_time.is_none_or(|replication_time| time <= replication_time)
        })
    }

    /// Returns whether a recovery explains the closure in `info`, which is of `name`.
    pub fn has_recovery_closed(&self, name: &StreamName, info: &StreamInfo) -> bool {
        info.close_reason == Some(CloseReason::Failed)
            && is_before_epoch(info.stream_id, self.get_max_epoch(name))
    }

    /// Returns whether `outcome` of an append to `name` is a closure that a recovery explains.
    pub fn is_closed_by_recovery(&self, name: &StreamName, outcome: &Outcome) -> bool {
        matches!(outcome, Outcome::Rejected(StreamError::Closed { end, reason: CloseReason::Failed })
            if is_before_epoch(end.stream_id, self.get_max_epoch(name)))
    }
}
