//! A leader's entries from their proposal until they are applied.

use std::collections::VecDeque;
use std::time::Duration;

use tailwater_streams::{Command, LogRecord};
use tailwater_types::cpu_cache::prefetch_back_slot;
use tailwater_types::limits::{MAX_APPEND_BYTES, SMALL_BODY_BYTES};
use tailwater_types::{Bytes, LatencyHistogram, LogIndex};

use crate::Shard;
use crate::group::{Context, Group};
use crate::output::Requester;

/// A group refuses writes while its unanswered ones hold this much, so it cannot starve the others.
const MAX_PENDING_BYTES: usize = 3 * MAX_APPEND_BYTES;
/// An empty queue of proposals keeps at most this capacity, so that each group's peak does not add up.
const MAX_IDLE_PROPOSAL_CAPACITY: usize = 16;

/// Who waits for a proposal.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Proposer {
    Router {
        requester: Requester,
        /// Whether an append that is applied before its predecessor waits for it.
        may_park: bool,
    },
    Maintenance {
        proposal_id: u64,
    },
    /// The leader itself, which needs no answer. A read waits for the index.
    Leader,
}

/// An entry of the current term that is not yet applied.
#[derive(Debug)]
pub(crate) struct Proposal {
    pub(crate) index: LogIndex,
    pub(crate) record: LogRecord,
    pub(crate) proposer: Proposer,
    proposed_at: Duration,
    byte_count: usize,
}

/// In ascending order of log index.
#[derive(Debug, Default)]
pub(crate) struct ProposalQueue {
    entries: VecDeque<Proposal>,
    byte_count: usize,
}

impl ProposalQueue {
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

    pub(crate) fn prefetch_next_slot(&self) {
        prefetch_back_slot(&self.entries);
    }

    pub(crate) fn assert_invariants(&self) {
        assert!(
            self.iter().is_sorted_by(|earlier, later| earlier.index < later.index),
            "the indexes of proposals do not ascend"
        );
        assert_eq!(self.byte_count, self.iter().map(|proposal| proposal.byte_count).sum::<usize>());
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
}

impl ProposalContext {
    pub(crate) fn get_totals(&self) -> CommitTotals {
        self.totals
    }

    /// Records and returns the time from `proposal` to its application at `now`.
    #[inline]
    pub(crate) fn record_commit(&mut self, proposal: &Proposal, now: Duration) -> Duration {
        let duration = now.saturating_sub(proposal.proposed_at);
        if matches!(proposal.proposer, Proposer::Router { .. }) {
            self.commit_durations.record_duration(duration);
            if proposal.byte_count <= SMALL_BODY_BYTES {
                let CommitTotals { count, delay, min_delay } = self.totals;
                let min_delay = Some(min_delay.unwrap_or(duration).min(duration));
                self.totals = CommitTotals { count: count + 1, delay: delay + duration, min_delay };
            }
        }
        duration
    }
}

impl Group {
    /// Appends `command` to the log of a replica that accepts proposals.
    pub(crate) fn propose_command(
        &mut self,
        command: Command,
        proposer: Proposer,
        context: &mut Context,
    ) -> LogIndex {
        context.machines.prefetch_rows(self.id, &command);
        let record = self.leader.clock.build_record(command, context.now);
        context.proposals.encode_buffer.clear();
        record.encode_into(&mut context.proposals.encode_buffer);
        let byte_count = context.proposals.encode_buffer.len() + size_of::<Proposal>();
        let index = self.replica.propose_command(Bytes::copy_from_slice(&context.proposals.encode_buffer));
        let index = index.expect("the caller checked that the replica accepts proposals");
        self.leader.proposals.byte_count += byte_count;
        self.leader.proposals.entries.push_back(Proposal {
            index,
            record,
            proposer,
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
