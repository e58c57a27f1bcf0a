//! A leader's entries from their proposal until they are applied.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tailwater_streams::archive::ArchiveLookup;
use tailwater_streams::{Command, GroupTime, LogRecord};
use tailwater_types::cpu_cache::prefetch_back_slot;
use tailwater_types::limits::{MAX_APPEND_BYTES, SMALL_BODY_BYTES};
use tailwater_types::{
    Bytes, ClusterVersion, LatencyHistogram, LogIndex, Operation, StreamCommand, VersionRange,
};

use crate::Shard;
use crate::group::{Context, Group};
use crate::output::Requester;

/// A group refuses writes while its unanswered ones hold this much, so it cannot starve the others.
const MAX_PENDING_BYTES: usize = 3 * MAX_APPEND_BYTES;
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
    pub(crate) lookup: Option<Arc<ArchiveLookup>>,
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
}

impl ProposalQueue {
    pub(crate) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.byte_count > MAX_PENDING_BYTES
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
        if self.entries.is_empty() {
            // This restarts the ring at its first slot, which is more likely in the CPU cache than the next one.
            self.entries.clear();
            self.entries.shrink_to(MAX_IDLE_PROPOSAL_CAPACITY);
        }
        Some(proposal)
    }

    /// Undoes [`Self::pop_first`].
    pub(crate) fn push_first(&mut self, proposal: Proposal) {
        self.byte_count += proposal.byte_count;
        self.entries.push_front(proposal);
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

impl Group {
    /// Appends `write` to the log of a replica that accepts proposals.
    pub(crate) fn propose_write(&mut self, write: ProposedWrite, context: &mut Context) {
        self.activate_version(context.proposals.accepted_versions.oldest, context);
        if matches!(write.command.operation, Operation::Feed(_)) {
            // The sender has heard of the finalization, which this node may not have.
            self.activate_version(ClusterVersion::FEEDS, context);
        }
        context.machines.prefetch_write_rows(self.id, &write.command);
        let time = self.assign_entry_time(true, context);
        self.append_proposal(Proposed::Write(time, write), context);
    }

    /// Appends a maintenance `command` to the log of a replica that accepts proposals.
    pub(crate) fn propose_command(
        &mut self,
        command: Command,
        proposal_id: Option<u64>,
        context: &mut Context,
    ) -> LogIndex {
        context.machines.prefetch_rows(self.id, &command);
        let is_activity =
            matches!(command, Command::Stream(_) | Command::Renew { .. } | Command::HoldTtl { .. });
        let record = LogRecord { time: self.assign_entry_time(is_activity, context), command };
        self.record_eviction(&record.command, self.replica.get_log().get_last().index + 1);
        self.append_proposal(Proposed::Maintenance { record, proposal_id }, context)
    }

    #[inline]
    fn append_proposal(&mut self, content: Proposed, context: &mut Context) -> LogIndex {
        let buffer = &mut context.proposals.encode_buffer;
        buffer.clear();
        match &content {
            Proposed::Write(time, ProposedWrite { command, lookup: Some(lookup), .. }) => {
                let command = Command::StreamAfterLookup(Box::new((command.clone(), (**lookup).clone())));
                LogRecord { time: *time, command }.encode_into(buffer);
            }
            Proposed::Write(time, write) => LogRecord::encode_write_into(*time, &write.command, buffer),
            Proposed::Maintenance { record, .. } => record.encode_into(buffer),
        }
        let byte_count = buffer.len() + size_of::<Proposal>();
        let index = self.replica.propose_command(Bytes::copy_from_slice(buffer));
        let index = index.expect("the caller checked that the replica accepts proposals");
        self.leader.proposals.byte_count += byte_count;
        self.leader.proposals.entries.push_back(Proposal {
            index,
            content,
            proposed_at: context.now,
            byte_count,
        });
        index
    }
}

impl Shard {
    /// Returns the times from the proposal of a write to its application.
    pub fn get_commit_durations(&self) -> LatencyHistogram {
        self.context.proposals.commit_durations.clone()
    }
}
