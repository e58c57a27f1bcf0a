//! A shard's part in forced recovery: reports, the forced membership, and the fencing of old voters.

use serde::{Deserialize, Serialize};
use tailwater_raft::{EpochCheck, get_epoch};
use tailwater_streams::{Command, LogRecord};
use tailwater_types::{
    GroupId, LogIndex, LogPosition, Membership, NodeId, RaftBody, RaftMessage, SegmentId, Trust, codec,
};

use crate::group::{Context, Group};
use crate::{RecoveredGroup, Shard};

/// What forced recovery needs to know about one replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// The group.
    pub group: GroupId,
    /// The epoch of the replica's term.
    pub epoch: u32,
    /// The last entry of the log.
    pub last: LogPosition,
    /// The last index that it knows to be committed.
    pub commit_index: LogIndex,
    /// The replica's trust.
    pub trust: Trust,
    /// The membership in effect.
    pub membership: Membership,
    /// Whether the replica leads and has committed an entry of its term.
    pub is_available: bool,
    /// Whether its checkpoint has known corruption.
    pub is_corrupt: bool,
    /// The first segment that is in no object. Present if the replica leads and has applied an entry of its term.
    pub first_uncommitted_segment: Option<SegmentId>,
}

impl Group {
    /// Returns whether the replica may handle `message`. A message of a later epoch fences or erases it.
    pub(crate) fn admit_epoch(&mut self, from: NodeId, message: &RaftMessage, context: &mut Context) -> bool {
        match self.replica.check_epoch(message) {
            EpochCheck::Accept => return true,
            EpochCheck::Ignore => {}
            EpochCheck::Fence => self.call_replica(context, |replica, _| replica.fence()),
            EpochCheck::Erase => {
                tracing::debug!(group = %self.id, epoch = get_epoch(message.term), "erasing a replica of an earlier epoch");
                self.call_replica(context, |replica, environment| {
                    replica.erase(message.term);
                    if matches!(message.body, RaftBody::Removed { .. }) {
                        replica.receive_message(from, message.clone(), environment);
                    }
                });
                self.begin_removal(context);
            }
        }
        false
    }
}

impl Shard {
    /// Returns a report of every replica and tombstone.
    pub fn list_replica_reports(&self) -> Vec<ReplicaReport> {
        let build_report = |group: &Group| ReplicaReport {
            group: group.id,
            epoch: get_epoch(group.replica.get_term()),
            last: group.replica.get_log().get_last(),
            commit_index: group.replica.get_commit_index(),
            trust: group.replica.get_hard_state().trust,
            membership: group.replica.get_log().get_membership().clone(),
            is_available: group.replica.is_established_leader(),
            is_corrupt: group.is_corrupt(self.context.now),
            first_uncommitted_segment: (group.get_applied_led_term())
                .map(|_| self.context.machines.get_tiering_status(group.id).first_uncommitted_segment),
        };
        self.groups.iter().map(build_report).collect()
    }

    /// Makes this node the only voter of `id` and starts `epoch`, in one WAL batch.
    ///
    /// Does nothing unless the replica's log still reaches `expected_last` and the group has no leader here.
    /// See [`tailwater_raft::Replica::force_recovery`] for `committed_index`.
    pub fn force_recovery(
        &mut self,
        id: GroupId,
        epoch: u32,
        expected_last: LogPosition,
        committed_index: Option<LogIndex>,
    ) {
        if self.groups.get_mut(id).is_none() {
            self.open_group(RecoveredGroup::create_empty(id));
        }
        let group = self.groups.mark_ready(id).expect("the group is open");
        let (replica, context) = (&group.replica, &mut self.context);
        if group.replacement.is_some()
            || replica.is_established_leader()
            || replica.get_log().get_last() < expected_last
            || get_epoch(replica.get_term()) >= epoch
        {
            return;
        }
        let record = LogRecord { time: context.get_time(), command: Command::StartEpoch { epoch } };
        group.call_replica(context, |replica, _| {
            replica.force_recovery(epoch, committed_index, codec::encode(&record).into())
        });
        group.timers = crate::leadership::Timers::new(context.now);
    }

    /// Fences the replica of `group` unless it has reached `epoch`.
    pub fn fence_replica(&mut self, group: GroupId, epoch: u32) {
        if let Some(group) = self.groups.mark_ready(group)
            && get_epoch(group.replica.get_term()) < epoch
            && group.replacement.is_none()
        {
            group.call_replica(&mut self.context, |replica, _| replica.fence());
        }
    }
}
