//! A leader's entries from their proposal until they are applied.
//!
//! Every proposal needs a [`ProposalPermit`], because a group's entries of one turn share one WAL batch.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tailwater_streams::archive::{ArchiveCommand, ArchiveLookup};
use tailwater_streams::{Command, GroupTime, LogRecord};
use tailwater_types::codec::compute_checksum;
use tailwater_types::cpu_cache::prefetch_back_slot;
use tailwater_types::limits::SMALL_BODY_BYTES;
use tailwater_types::{
    Bytes, ClusterVersion, ForkStep, LatencyHistogram, LogIndex, Operation, Payload, StreamCommand,
    StreamName, VersionRange,
};

use crate::Shard;
use crate::archive_lookups::SharedLookup;
use crate::group::{Context, Group};
use crate::output::Requester;

/// An empty queue of proposals keeps at most this capacity, so that each group's peak does not add up.
const MAX_IDLE_PROPOSAL_CAPACITY: usize = 16;

/// A router's write.
#[derive(Debug)]
pub(crate) struct ProposedWrite {
    pub(crate) command: StreamCommand,
    pub(crate) requester: Requester,
    /// Whether an append that is applied before its predecessor waits for it.
    pub(crate) may_park: bool,
    /// What the row archive has for a name without a local row.
    pub(crate) lookup: Option<Arc<SharedLookup>>,
}

/// The content of a proposal, and who waits for its result.
#[derive(Debug)]
pub(crate) enum Proposed {
    Write(GroupTime, ProposedWrite),
    Maintenance {
        record: LogRecord,
        /// Absent for the leader's own commands, which need no answer. A read waits for the index.
        proposal_id: Option<u64>,
    },
}

impl Proposed {
    pub(crate) fn get_stream_command(&self) -> Option<&StreamCommand> {
        match self {
            Self::Write(_, write) => Some(&write.command),
            Self::Maintenance { record, .. } => record.get_stream_command(),
        }
    }

    /// Replaces the content of `buffer` with the entry's command.
    #[inline]
    fn encode_record(&self, buffer: &mut Vec<u8>) {
        buffer.clear();
        match self {
            Self::Write(time, ProposedWrite { command, lookup: Some(lookup), .. }) => {
                let write = (command.clone(), ArchiveLookup::clone(lookup));
                LogRecord { time: *time, command: Command::StreamAfterLookup(Box::new(write)) }
                    .encode_into(buffer);
            }
            Self::Write(time, write) => LogRecord::encode_write_into(*time, &write.command, buffer),
            Self::Maintenance { record, .. } => record.encode_into(buffer),
        }
    }

    /// Returns the name whose archived record the entry has.
    #[inline]
    fn find_revived_name(&self) -> Option<&StreamName> {
        match self {
            Self::Write(_, write) => write.has_record().then_some(&write.command.name),
            Self::Maintenance { record, .. } => find_revived_name(&record.command),
        }
    }
}

impl ProposedWrite {
    #[inline]
    pub(crate) fn has_record(&self) -> bool {
        self.lookup.as_ref().is_some_and(|lookup| lookup.record.is_some())
    }
}

pub(crate) fn find_revived_name(command: &Command) -> Option<&StreamName> {
    let Command::Archive(command) = command else { return None };
    let ArchiveCommand::Revive(name, _) = &**command else { return None };
    Some(name)
}

/// An entry of the current term that is not yet applied.
#[derive(Debug)]
pub(crate) struct Proposal {
    pub(crate) index: LogIndex,
    pub(crate) content: Proposed,
    pub(crate) proposed_at: Duration,
    pub(crate) byte_count: usize,
}

/// In ascending order of log index.
#[derive(Debug, Default)]
pub(crate) struct ProposalQueue {
    entries: VecDeque<Proposal>,
    byte_count: usize,
    /// The index of each of `entries` that has an archived record. No name has two.
    revivals: BTreeMap<StreamName, LogIndex>,
}

impl ProposalQueue {
    pub(crate) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns the index of the entry that has the archived record of `name`.
    #[inline]
    pub(crate) fn find_revival(&self, name: &StreamName) -> Option<LogIndex> {
        self.revivals.get(name).copied()
    }

    pub(crate) fn get_first(&self) -> Option<&Proposal> {
        self.entries.front()
    }

    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = &Proposal> {
        self.entries.iter()
    }

    #[inline]
    pub(crate) fn pop_first(&mut self) -> Option<Proposal> {
        let proposal = self.entries.pop_front()?;
        self.byte_count -= proposal.byte_count;
        if let Some(name) = proposal.content.find_revived_name() {
            self.revivals.remove(name);
        }
        if self.entries.is_empty() {
            // This restarts the ring at its first slot, which is more likely in the CPU cache than the next one.
            self.entries.clear();
            self.entries.shrink_to(MAX_IDLE_PROPOSAL_CAPACITY);
        }
        Some(proposal)
    }

    /// Undoes [`Self::pop_first`].
    pub(crate) fn push_first(&mut self, proposal: Proposal) {
        self.charge_proposal(&proposal);
        self.entries.push_front(proposal);
    }

    #[inline]
    fn charge_proposal(&mut self, proposal: &Proposal) {
        self.byte_count += proposal.byte_count;
        if let Some(name) = proposal.content.find_revived_name() {
            let other_index = self.revivals.insert(name.clone(), proposal.index);
            debug_assert_eq!(other_index, None, "entry {} is a second revival of {name}", proposal.index);
        }
    }

    pub(crate) fn prefetch_next_slot(&self) {
        prefetch_back_slot(&self.entries);
    }

    pub(crate) fn assert_invariants(&self) {
        assert!(
            self.iter().is_sorted_by(|earlier, later| earlier.index < later.index),
            "the indexes of proposals do not ascend"
        );
        assert_eq!(
            self.byte_count,
            self.iter().map(|proposal| proposal.byte_count).sum::<usize>(),
            "byte_count differs from the size of the proposals"
        );
        assert_eq!(
            self.revivals.len(),
            self.iter().filter_map(|proposal| proposal.content.find_revived_name()).count(),
            "revivals differs from the proposals with a record"
        );
    }
}

/// The small writes that a shard has committed since the start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CommitTotals {
    /// Their number.
    pub count: u64,
    /// The sum of their times from proposal to application.
    pub delay: Duration,
    /// The shortest of those times.
    pub min_delay: Option<Duration>,
}

/// What the proposals of all groups share.
#[derive(Default)]
pub(crate) struct ProposalContext {
    encode_buffer: Vec<u8>,
    commit_durations: LatencyHistogram,
    totals: CommitTotals,
    /// From the cluster version to the newest one that this binary can apply.
    pub(crate) accepted_versions: VersionRange,
}

impl ProposalContext {
    pub(crate) fn get_totals(&self) -> CommitTotals {
        self.totals
    }

    /// Returns whether `proposal` still encodes to the command that the checksum in `payload` covers.
    #[inline]
    pub(crate) fn verify_proposal(&mut self, proposal: &Proposal, payload: &Payload) -> bool {
        proposal.content.encode_record(&mut self.encode_buffer);
        matches!(payload, Payload::Command(_, checksum) if *checksum == compute_checksum(&self.encode_buffer))
    }

    /// Records and returns the time from a write's proposal to its application at `now`.
    #[inline]
    pub(crate) fn record_commit(
        &mut self,
        proposed_at: Duration,
        byte_count: usize,
        now: Duration,
    ) -> Duration {
        let duration = now.saturating_sub(proposed_at);
        self.commit_durations.record_duration(duration);
        if byte_count <= SMALL_BODY_BYTES {
            let CommitTotals { count, delay, min_delay } = self.totals;
            let min_delay = Some(min_delay.unwrap_or(duration).min(duration));
            self.totals = CommitTotals { count: count + 1, delay: delay + duration, min_delay };
        }
        duration
    }
}

/// The right to append one entry, which is charged with its encoded size. It borrows the group, so no other entry can
/// take its space.
pub(crate) struct ProposalPermit<'g> {
    group: &'g mut Group,
}

impl Group {
    /// Returns whether no entry may be proposed before earlier ones are applied or recorded. This also keeps one group
    /// from starving the others.
    #[inline]
    pub(crate) fn is_full(&self, context: &Context) -> bool {
        self.leader.proposals.byte_count > context.config.get_group_entry_limit_bytes()
            || !self.flush.admits_entry(&context.config)
    }

    /// Returns `None` if the replica accepts no proposals, or [`Self::is_full`].
    #[inline]
    pub(crate) fn acquire_permit(&mut self, context: &Context) -> Option<ProposalPermit<'_>> {
        (self.replica.accepts_proposals() && !self.is_full(context)).then_some(ProposalPermit { group: self })
    }

    /// Returns the index that must be applied before a request plans a command about `name`.
    pub(crate) fn find_blocking_index(&self, name: &StreamName, context: &Context) -> Option<LogIndex> {
        let first_index = self.leader.proposals.get_first().map(|proposal| proposal.index);
        (self.leader.proposals.find_revival(name))
            .or_else(|| self.find_pending_eviction())
            .or_else(|| self.is_full(context).then(|| first_index.unwrap_or_default()))
    }
}

impl ProposalPermit<'_> {
    /// Appends `write` to the log. If the name's revival is pending, the entry relies on that instead of its lookup.
    /// Should the revival have no effect, the write gets another lookup.
    #[inline]
    pub(crate) fn propose_write(mut self, mut write: ProposedWrite, context: &mut Context) {
        if write.has_record() && self.group.leader.proposals.find_revival(&write.command.name).is_some() {
            write.lookup = None;
        }
        self.activate_version(context.proposals.accepted_versions.oldest, context);
        // The sender has heard of the finalization, which this node may not have.
        match &write.command.operation {
            Operation::Feed(_) => self.activate_version(ClusterVersion::FEEDS, context),
            Operation::Fork(step) if matches!(**step, ForkStep::BeginWithSourceExpiry(_)) => {
                self.activate_version(ClusterVersion::RELEASE_0_4, context);
            }
            Operation::ClaimEpoch(..) | Operation::UpdateMetadataOnce(..) => {
                self.activate_version(ClusterVersion::RELEASE_0_4, context);
            }
            _ => {}
        }
        context.machines.prefetch_write_rows(self.group.id, &write.command);
        let mut hold = self.group.plan_hold_for_update(&write.command, context);
        // The hold goes first, unless only the write's entry brings the stream back from the archive.
        if let Some(hold) = hold.take_if(|_| !write.has_record()) {
            self.append_command(hold, None, context);
        }
        let time = self.group.assign_entry_time(true, context);
        self.append_proposal(Proposed::Write(time, write), context);
        if let Some(hold) = hold {
            self.append_command(hold, None, context);
        }
    }

    /// Appends one of the leader's own commands to the log. A revival needs [`Group::find_blocking_index`] first.
    pub(crate) fn propose_command(mut self, command: Command, context: &mut Context) -> LogIndex {
        self.append_command(command, None, context)
    }

    /// Appends a command whose result is reported under `proposal_id`.
    pub(crate) fn propose_maintenance(mut self, command: Command, proposal_id: u64, context: &mut Context) {
        self.activate_version(context.proposals.accepted_versions.oldest, context);
        self.append_command(command, Some(proposal_id), context);
    }

    /// Puts the permit's entry, and all later ones, under the rules of `version`. This takes a few bytes, once in a term.
    #[inline]
    pub(crate) fn activate_version(&mut self, version: ClusterVersion, context: &mut Context) {
        if self.group.needs_activation(version, context) {
            self.group.leader.last_activation = (self.group.get_led_term(), version);
            self.append_command(Command::ActivateVersion(version), None, context);
        }
    }

    fn append_command(
        &mut self,
        command: Command,
        proposal_id: Option<u64>,
        context: &mut Context,
    ) -> LogIndex {
        let group = &mut *self.group;
        context.machines.prefetch_rows(group.id, &command);
        let is_activity =
            matches!(command, Command::Stream(_) | Command::Renew { .. } | Command::HoldTtl { .. });
        let record = LogRecord { time: group.assign_entry_time(is_activity, context), command };
        group.record_eviction(&record.command, group.replica.get_log().get_last().index + 1);
        self.append_proposal(Proposed::Maintenance { record, proposal_id }, context)
    }

    #[inline]
    fn append_proposal(&mut self, content: Proposed, context: &mut Context) -> LogIndex {
        let buffer = &mut context.proposals.encode_buffer;
        content.encode_record(buffer);
        let (group, byte_count) = (&mut *self.group, buffer.len() + size_of::<Proposal>());
        let index = group.replica.propose_command(Bytes::copy_from_slice(buffer));
        let index = index.expect("a permit exists only while the replica accepts proposals");
        let proposal = Proposal { index, content, proposed_at: context.now, byte_count };
        group.flush.charge_entry(byte_count);
        group.leader.proposals.charge_proposal(&proposal);
        group.leader.proposals.entries.push_back(proposal);
        index
    }
}

impl Shard {
    /// Returns the times from the proposal of a write to its application.
    pub fn get_commit_durations(&self) -> LatencyHistogram {
        self.context.proposals.commit_durations.clone()
    }
}
