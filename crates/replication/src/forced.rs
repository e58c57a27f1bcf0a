//! A shard's part in forced recovery: reports, the forced membership, and the fencing of old voters.

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tailwater_raft::{EpochCheck, LogEvidence, TermReport, get_entry_bytes, get_epoch, is_member};
use tailwater_streams::{Command, GroupTime, LogRecord};
use tailwater_types::{
    ClusterVersion, Entry, GroupId, LogIndex, LogPosition, MemberGeneration, Membership, NodeId, Payload,
    RaftBody, RaftMessage, SegmentId, StreamCommand, StreamId, Term, Trust,
};

use crate::group::{Context, Group};
use crate::state_check::StateCheck;
use crate::subscriptions::DropCause;
use crate::{RecoveredGroup, Shard};

/// An [`UncommittedPage`] ends with the entry that takes it to this size.
const PAGE_BYTES: usize = 1 << 20;

/// Counts the client operations in a log that are not known to be committed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperationCounts {
    /// The operations.
    pub operation_count: usize,
    /// The streams that they name.
    pub stream_count: usize,
    /// The stream bytes that they hold.
    pub byte_count: usize,
}

impl std::iter::Sum for OperationCounts {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |total, counts| Self {
            operation_count: total.operation_count + counts.operation_count,
            stream_count: total.stream_count + counts.stream_count,
            byte_count: total.byte_count + counts.byte_count,
        })
    }
}

/// The client operations in consecutive entries that are not known to be committed.
#[derive(Debug, Serialize, Deserialize)]
pub struct UncommittedPage {
    /// In log order.
    pub operations: Vec<(LogPosition, StreamCommand)>,
    /// The last entry that the page covers.
    pub end: LogPosition,
    /// The term of the whole log's last entry.
    pub last_log_term: Term,
}

pub(crate) fn decode_stream_command(entry: &Entry) -> Option<StreamCommand> {
    let Payload::Command(record, _) = &entry.payload else { return None };
    LogRecord::decode(record).ok()?.get_stream_command().cloned()
}

/// What forced recovery needs to know about one replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// The group.
    pub group: GroupId,
    /// The epoch of the replica's term.
    pub epoch: u32,
    /// The last entry of the log.
    pub last: LogPosition,
    /// The replica's trust, and what it shows about the commit of entries.
    pub evidence: LogEvidence,
    /// The trust that the replica has without the state of its directory. Its node may also omit a fence.
    pub saved_trust: Trust,
    /// What its log holds after its commit index.
    pub uncommitted: OperationCounts,
    /// The membership in effect.
    pub membership: Membership,
    /// Whether the replica leads, has committed an entry of its term, and has not diverged.
    pub is_available: bool,
    /// Whether its checkpoint has known corruption, or it has diverged.
    pub is_corrupt: bool,
    /// The first segment that is in no object. Present if the replica leads and has applied an entry of its term.
    pub first_uncommitted_segment: Option<SegmentId>,
}

/// The arguments of [`Shard::force_recovery`].
#[derive(Debug, Clone, Copy, Default)]
pub struct ForcedEpoch {
    /// The epoch to start.
    pub epoch: u32,
    /// The epoch's stream IDs are greater than this one.
    pub start_id: StreamId,
    /// The log must still reach this entry.
    pub expected_last: LogPosition,
    /// If present, later entries are dropped. The log must then end at `expected_last`, because the caller has
    /// saved it only that far.
    pub kept_index: Option<LogIndex>,
    /// Whether the epoch starts even if the replica is an established leader.
    pub deposes_leader: bool,
}

impl Group {
    fn count_uncommitted_operations(&self) -> OperationCounts {
        let (mut counts, mut names) = (OperationCounts::default(), FxHashSet::default());
        let entries = self.replica.get_log().iter_from(self.replica.get_commit_index() + 1);
        for command in entries.filter_map(decode_stream_command) {
            counts.operation_count += 1;
            counts.byte_count += command.operation.get_byte_count();
            counts.stream_count += usize::from(names.insert(command.name));
        }
        counts
    }

    /// Returns whether the replica may handle `message`. A message of a later epoch fences, replaces or erases it.
    pub(crate) fn admit_epoch(&mut self, from: NodeId, message: &RaftMessage, context: &mut Context) -> bool {
        let epoch = get_epoch(message.term);
        let is_gated = epoch > get_epoch(self.replica.get_term())
            && context.config.epoch_gate.as_ref().is_some_and(|gate| !gate.request_epoch(epoch, from));
        match if is_gated { EpochCheck::Fence } else { self.replica.check_epoch(message) } {
            EpochCheck::Accept => return true,
            EpochCheck::Ignore => {}
            EpochCheck::Fence => self.call_replica(context, |replica, _| replica.fence()),
            EpochCheck::Replace => {
                let is_offer = self.call_replica(context, |replica, environment| {
                    replica.request_replacement(from, message, environment)
                });
                if is_offer {
                    self.fetch_later_epoch(from, context);
                }
            }
            EpochCheck::Erase => {
                tracing::debug!(group = %self.id, epoch, "erasing a replica of an earlier epoch");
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
            evidence: LogEvidence {
                trust: group.get_effective_trust(&self.context),
                is_outdated: (group.get_verdict(&self.context).successor)
                    .outdates_replica(group.replica.get_hard_state().trust),
                ..group.replica.collect_log_evidence()
            },
            saved_trust: group.replica.get_hard_state().trust,
            uncommitted: group.count_uncommitted_operations(),
            membership: group.replica.get_log().get_membership().clone(),
            is_available: group.replica.is_established_leader() && !group.is_diverged(),
            is_corrupt: group.is_corrupt(self.context.now),
            first_uncommitted_segment: (group.get_applied_led_term())
                .map(|_| self.context.machines.get_tiering_status(group.id).first_uncommitted_segment),
        };
        self.groups.iter().map(build_report).collect()
    }

    /// Returns the first page of the log of `id` after both `after_index` and its commit index.
    pub fn read_uncommitted_page(&mut self, id: GroupId, after_index: LogIndex) -> Option<UncommittedPage> {
        let replica = &self.groups.get_mut(id)?.replica;
        let last = replica.get_log().get_last();
        let first_index = after_index.clamp(replica.get_commit_index(), last.index) + 1;
        let mut page = UncommittedPage { operations: Vec::new(), end: last, last_log_term: last.term };
        let mut byte_count = 0;
        for (index, entry) in
            first_index.iter_through(LogIndex::MAX).zip(replica.get_log().iter_from(first_index))
        {
            page.end = LogPosition { term: entry.term, index };
            page.operations.extend(decode_stream_command(entry).map(|command| (page.end, command)));
            byte_count += get_entry_bytes(entry);
            if byte_count >= PAGE_BYTES {
                break;
            }
        }
        Some(page)
    }

    /// Makes this node the only voter of `id` and starts an epoch, in one WAL batch, if the conditions in `forced` hold.
    pub fn force_recovery(&mut self, id: GroupId, forced: ForcedEpoch) {
        let ForcedEpoch { epoch, start_id, expected_last, kept_index, deposes_leader } = forced;
        if self.groups.get_mut(id).is_none() {
            self.open_group(RecoveredGroup::create_empty(id));
        }
        let group = self.groups.mark_ready(id).expect("the group is open");
        let (replica, context) = (&group.replica, &mut self.context);
        if group.is_frozen()
            || (replica.is_established_leader() && !group.is_diverged() && !deposes_leader)
            || replica.get_log().get_last() < expected_last
            || (kept_index.is_some() && replica.get_log().get_last() != expected_last)
            || get_epoch(replica.get_term()) >= epoch
        {
            return;
        }
        let commands = [
            Command::ActivateVersion(ClusterVersion::FIRST_GATED),
            Command::StartEpoch { epoch },
            Command::ReserveStreamIds(start_id),
        ]
        .map(|command| LogRecord { time: GroupTime::default(), command }.encode());
        // The epoch can give a stream another ID, without an event.
        group.stop_serving_readers(DropCause::State, context);
        group.call_replica(context, |replica, _| replica.force_recovery(epoch, kept_index, &commands));
        if group.is_diverged() {
            // The other replicas copy it, so this state is now the group's.
            group.state_check = StateCheck::default();
            group.checkpoint.mark_changed();
            context.request_checkpoint();
        }
        context.directory.groups.remove(&id);
        group.timers = crate::leadership::Timers::new(context.now);
    }

    /// Returns the generation of `node` in each log in which it is a member.
    pub fn list_generations(&self, node: NodeId) -> Vec<(GroupId, MemberGeneration)> {
        let logs = self.groups.iter().map(|group| (group.id, group.replica.get_log()));
        logs.filter(|(_, log)| is_member(log.get_membership(), node))
            .filter_map(|(id, log)| Some((id, log.get_generations().find_member(node)?)))
            .collect()
    }

    /// Returns a report of each verified replica in whose group `node` is a member.
    pub fn list_term_reports(&self, node: NodeId) -> Vec<(GroupId, TermReport)> {
        (self.groups.iter().filter(|group| is_member(group.replica.get_log().get_membership(), node)))
            .filter_map(|group| Some((group.id, group.replica.build_term_report()?)))
            .collect()
    }

    /// Returns a group in which another disk of this node has superseded this one, according to its replica or
    /// to `members`, which are the peers' [`Self::list_generations`].
    pub fn find_superseded_group(&mut self, members: &[(GroupId, MemberGeneration)]) -> Option<GroupId> {
        let known_id = self.groups.iter().find(|group| group.replica.is_superseded()).map(|group| group.id);
        known_id.or(members
            .iter()
            .find_map(|&(id, member)| self.groups.get_mut(id)?.replica.is_outdated_by(member).then_some(id)))
    }

    /// Calls [`tailwater_raft::Replica::trust_disk`] on every replica, and returns how many were unverified or
    /// waited for the bucket.
    pub fn trust_disk(&mut self) -> usize {
        let mut replica_count = 0;
        self.groups.visit_all(|group| {
            let was_waiting =
                group.awaits_directory_check(&self.context) && group.replica.counts_toward_quorum();
            replica_count += usize::from(group.replica.trust_disk() || was_waiting);
            false
        });
        self.context.directory.is_trusted = true;
        replica_count
    }

    /// Fences the replica of `group` unless it has reached `epoch`.
    pub fn fence_replica(&mut self, group: GroupId, epoch: u32) {
        if let Some(group) = self.groups.mark_ready(group)
            && get_epoch(group.replica.get_term()) < epoch
            && !group.is_frozen()
        {
            group.call_replica(&mut self.context, |replica, _| replica.fence());
        }
    }
}
