//! Applies committed entries to the state machine.

use std::ops::Deref;

use tailwater_streams::{Applied, Command, LogRecord, PREFETCH_BATCH_LENGTH, RowMiss};
use tailwater_types::cpu_cache::prefetch_value;
use tailwater_types::{LogIndex, LogPosition, Payload};

use crate::activation::decode_supported_record;
use crate::group::{Context, Group};
use crate::proposals::{Proposal, Proposed};
use crate::{Job, ProposalResult};

/// A follower lets its log grow to this size before it applies the entries. A checkpoint applies those of all
/// groups, so a larger size delays requests. See `journal/follower-bursts.md`.
const FOLLOWER_BATCH_BYTES: usize = 12 << 10;
/// How many entries after a row miss have their rows loaded with it.
const PREFETCH_ENTRY_COUNT: u64 = 256;
/// Prefetching stops while the shard has this many row loads pending.
const MAX_PREFETCH_LOAD_COUNT: usize = 2048;
/// Decoding a larger entry twice costs more than its row miss.
const MAX_PREFETCH_ENTRY_BYTES: usize = 64 << 10;
/// Covers a name and the producer's fields. A large append on a slow link must not make other groups' writes wait.
const MAX_COUNTED_PROPOSAL_BYTES: usize = 2 << 10;
/// A replica with more committed entries to apply is lagging.
const MAX_UNAPPLIED_ENTRY_COUNT: u64 = 4096;

/// How far a replica's state machine follows its log.
#[derive(Debug, Default)]
pub(crate) struct ApplyProgress {
    /// Invariant: `log.base.index <= applied_index <= commit_index`.
    applied_index: LogIndex,
    /// The number of entries after `applied_index` whose checksums are verified.
    verified_entry_count: u16,
    /// The commit index in the last append from a leader.
    leader_commit_index: LogIndex,
    /// Whether the replica has lacked committed entries after every append of this run. `None` before the first.
    lags_since_start: Option<bool>,
    /// The last entry whose rows were requested ahead of its application.
    prefetched_index: LogIndex,
    /// Whether the leader's last append had entries. Its next heartbeat has none.
    is_receiving_entries: bool,
    /// Stops this replica until a restart. Skipping the entry could diverge, and a panic would stop all groups.
    has_undecodable_entry: bool,
    /// Whether the current batch has applied a seal that this replica proposed.
    has_applied_own_seal: bool,
    /// This replica's part of the shard's total; see [`Group::account_unapplied_bytes`].
    unapplied_bytes: usize,
}

impl ApplyProgress {
    pub(crate) fn new(applied_index: LogIndex) -> Self {
        Self { applied_index, ..Self::default() }
    }

    pub(crate) fn note_append(&mut self, has_entries: bool, leader_commit_index: LogIndex) {
        (self.is_receiving_entries, self.leader_commit_index) = (has_entries, leader_commit_index);
    }

    pub(crate) fn get_leader_commit_index(&self) -> LogIndex {
        self.leader_commit_index
    }

    /// Notes that the state machine is being replaced by one at `applied_index`.
    pub(crate) fn note_replacement(&mut self, applied_index: LogIndex) {
        (self.applied_index, self.verified_entry_count) = (applied_index, 0);
    }

    pub(crate) fn end_deferral(&mut self) {
        self.is_receiving_entries = false;
    }
}

impl Group {
    pub(crate) fn get_applied_index(&self) -> LogIndex {
        self.apply.applied_index
    }

    pub(crate) fn get_unapplied_bytes(&self) -> usize {
        self.apply.unapplied_bytes
    }

    /// Returns whether this follower lacks entries that its live leader has committed.
    pub(crate) fn is_lagging(&self, context: &Context) -> bool {
        let commit_index = self.replica.get_commit_index();
        (self.is_leader_alive(context.now) || self.is_frozen())
            && (commit_index < self.apply.leader_commit_index
                || commit_index > self.apply.applied_index + MAX_UNAPPLIED_ENTRY_COUNT)
    }

    /// Runs after the replica has handled an append of its leader.
    pub(crate) fn update_initial_lag(&mut self) {
        let is_lagging = self.replica.get_commit_index() < self.apply.leader_commit_index;
        *self.apply.lags_since_start.get_or_insert(true) &= is_lagging;
    }

    /// Returns whether this follower has not caught up in this run. One that hears no leader counts only at first.
    pub(crate) fn has_initial_lag(&self, context: &Context) -> bool {
        !self.replica.is_leader()
            && self.apply.lags_since_start.unwrap_or(context.now < crate::config::GROUP_TIMEOUT)
    }

    /// While no reader waits for a follower's state, it applies in batches, at the latest on the leader's
    /// next heartbeat. A batch takes each stream's CPU cache misses once instead of for every append.
    pub(crate) fn can_defer_apply(&self) -> bool {
        self.apply.is_receiving_entries
            && !self.replica.is_leader()
            && self.replica.get_log().get_byte_count() < FOLLOWER_BATCH_BYTES
            && !self.has_waiting_readers()
    }

    /// Applies up to `max_entry_count` entries. Returns true if it stopped only because of that limit, or if the group
    /// has messages to send.
    pub(crate) fn apply_entries(&mut self, max_entry_count: usize, context: &mut Context) -> bool {
        let mut has_more_work = self.apply_batch(max_entry_count, context);
        // The upload waits for this comparison. The heartbeat makes the followers apply the seal.
        if std::mem::take(&mut self.apply.has_applied_own_seal) && self.replica.is_leader() {
            self.replica.request_heartbeat();
            self.start_due_comparison(context);
            has_more_work = true;
        }
        self.account_unapplied_bytes(context);
        has_more_work
    }

    /// Estimates the size of the committed entries that wait to be applied, from the log's mean entry size.
    /// A leader's uncommitted entries count half, up to [`MAX_COUNTED_PROPOSAL_BYTES`] each.
    /// A replica that waits for a repair or a replacement counts nothing, so that it cannot stop the other groups.
    pub(crate) fn account_unapplied_bytes(&mut self, context: &mut Context) {
        let (log, commit_index) = (self.replica.get_log(), self.replica.get_commit_index());
        let last_index = log.get_last().index;
        let can_apply =
            || !self.is_frozen() && !self.is_corrupt(context.now) && !self.apply.has_undecodable_entry;
        let mut byte_count = 0;
        if self.apply.applied_index < last_index && can_apply() {
            let count_entries = |end: LogIndex, start| end.saturating_distance_from(start) as usize;
            let entry_bytes = log.get_byte_count() / count_entries(last_index, log.get_base().index).max(1);
            byte_count = entry_bytes * count_entries(commit_index, self.apply.applied_index);
            if self.replica.is_leader() {
                byte_count +=
                    entry_bytes.min(MAX_COUNTED_PROPOSAL_BYTES) * count_entries(last_index, commit_index) / 2;
            }
        }
        context.memory.replace_unapplied_bytes(
            std::mem::replace(&mut self.apply.unapplied_bytes, byte_count),
            byte_count,
        );
    }

    fn apply_batch(&mut self, max_entry_count: usize, context: &mut Context) -> bool {
        let end_index =
            self.replica.get_commit_index().min(self.apply.applied_index + max_entry_count as u64);
        let limit_bytes = context.get_apply_limit_bytes();
        self.report_due_checksum(context);
        while self.apply.applied_index < end_index && !self.apply.has_undecodable_entry {
            if context.machines.get_unsaved_bytes() > limit_bytes {
                context.memory.pause_apply();
                return false;
            }
            if self.apply.verified_entry_count == 0 {
                let Some(entry_count) = self.verify_next_entries(end_index, context) else {
                    self.report_corrupt_entry(context);
                    return false;
                };
                self.apply.verified_entry_count = entry_count;
            }
            let verified_index = self.apply.applied_index + u64::from(self.apply.verified_entry_count);
            let batch_end_index = end_index.min(verified_index).min(self.state_check.get_requested_index());
            if !self.replay_appends(batch_end_index, context) && self.apply_next_entry(context).is_err() {
                self.prefetch_later_entries(context);
                return false;
            }
            self.report_due_checksum(context);
        }
        self.apply.applied_index < self.replica.get_commit_index() && !self.apply.has_undecodable_entry
    }

    /// Verifies at least one unapplied entry, and none after `end_index`. Returns their number, or `None` if one has
    /// changed in memory. A proposal is verified instead of its entry, because that is the copy that is applied.
    #[inline]
    fn verify_next_entries(&self, end_index: LogIndex, context: &mut Context) -> Option<u16> {
        let (log, applied_index) = (self.replica.get_log(), self.apply.applied_index);
        let mut entry_count = PREFETCH_BATCH_LENGTH.min((end_index - applied_index) as usize);
        if let Some(proposal) = self.leader.proposals.get_first() {
            if proposal.index == applied_index + 1 {
                let entry = log.get_entry(proposal.index).expect("unapplied entries are retained");
                return context.proposals.verify_proposal(proposal, &entry.payload).then_some(1);
            }
            entry_count = entry_count.min((proposal.index - applied_index - 1) as usize);
        }
        for entry in log.iter_from(applied_index + 1).take(entry_count) {
            if let Payload::Command(encoded_record, _) = &entry.payload {
                prefetch_value(&encoded_record[..]);
            }
        }
        (!log.has_corrupt_entry(applied_index, entry_count)).then_some(entry_count as u16)
    }

    /// Applies a batch of appends through `end_index`, if nobody waits for their results. Returns whether it applied any.
    #[inline]
    fn replay_appends(&mut self, end_index: LogIndex, context: &mut Context) -> bool {
        if !self.leader.proposals.is_empty() {
            return false;
        }
        let first_index = self.apply.applied_index + 1;
        let entries = self.replica.get_log().iter_from(first_index);
        // Replay produces no events.
        let replayable_count = (entries.clone().take((end_index - self.apply.applied_index) as usize))
            .take_while(|entry| !self.subscriptions.may_concern(entry))
            .count();
        if replayable_count == 0 {
            return false;
        }
        let encoded_records = entries.take(replayable_count).map_while(|entry| match &entry.payload {
            Payload::Command(encoded_record, _) => Some(&encoded_record[..]),
            _ => None,
        });
        let entry_count = context.machines.replay_appends(self.id, first_index, encoded_records) as u64;
        self.note_applied_entries(entry_count, context);
        entry_count > 0
    }

    fn note_applied_entries(&mut self, entry_count: u64, context: &mut Context) {
        if entry_count > 0 {
            self.apply.applied_index += entry_count;
            self.apply.verified_entry_count -= entry_count as u16;
            assert!(
                self.apply.applied_index <= self.replica.get_commit_index(),
                "group {}: applied_index {} exceeds commit_index {}",
                self.id,
                self.apply.applied_index,
                self.replica.get_commit_index()
            );
            self.checkpoint.mark_changed();
            context.stats.applied_entry_count += entry_count;
        }
    }

    /// Without this, a follower would wait for one row at a time. Proposals are prefetched when proposed.
    fn prefetch_later_entries(&mut self, context: &mut Context) {
        let log = self.replica.get_log();
        let first_proposed_index =
            self.leader.proposals.get_first().map_or(LogIndex::MAX, |proposal| proposal.index);
        let last_index = log.get_last().index.min(self.apply.applied_index + PREFETCH_ENTRY_COUNT);
        for index in
            (self.apply.prefetched_index.max(self.apply.applied_index + 1) + 1).iter_through(last_index)
        {
            if index >= first_proposed_index
                || context.machines.get_pending_load_count() >= MAX_PREFETCH_LOAD_COUNT
            {
                return;
            }
            self.apply.prefetched_index = index;
            if let Some(Payload::Command(encoded_record, _)) =
                log.get_entry(index).map(|entry| &entry.payload)
                && encoded_record.len() <= MAX_PREFETCH_ENTRY_BYTES
                && let Ok(record) = LogRecord::decode(encoded_record)
            {
                context.machines.prefetch_rows(self.id, &record.command);
            }
        }
    }

    fn apply_next_entry(&mut self, context: &mut Context) -> Result<(), RowMiss> {
        let index = self.apply.applied_index + 1;
        let entry = self.replica.get_log().get_entry(index).expect("unapplied entries are retained");
        if let Payload::Command(encoded_record, _) = &entry.payload {
            let position = LogPosition { term: entry.term, index };
            if self.leader.proposals.get_first().is_some_and(|proposal| proposal.index == index) {
                self.apply_first_proposal(position, context)?;
            } else {
                match decode_supported_record(encoded_record, context) {
                    Ok(record) => {
                        let applied = context.machines.apply_record(self.id, position, &record)?;
                        if self.publish_event(applied, context) {
                            self.end_tails_of_lost_streams(&record.command, context);
                        }
                    }
                    Err(error) => {
                        tracing::error!(group = %self.id, %index, %error, "the replica stops at a committed entry");
                        self.apply.has_undecodable_entry = true;
                        return Ok(());
                    }
                }
            }
        }
        self.note_applied_entries(1, context);
        Ok(())
    }

    /// Applies and answers the first proposal. It is the committed entry at `position`, because proposals
    /// are failed when their term ends.
    #[inline]
    fn apply_first_proposal(&mut self, position: LogPosition, context: &mut Context) -> Result<(), RowMiss> {
        let proposal = self.leader.proposals.pop_first().expect("the applied entry has a proposal");
        match proposal.content {
            Proposed::Write(time, write) => {
                let (command, lookup) = (&write.command, write.lookup.as_deref().map(Deref::deref));
                if let Ok(applied) =
                    context.machines.apply_write_after_lookup(self.id, position, time, command, lookup)
                {
                    let result = self.publish_event(applied, context);
                    let commit_time = context.proposals.record_commit(
                        proposal.proposed_at,
                        proposal.byte_count,
                        context.now,
                    );
                    self.answer_write(write, result, position.index, commit_time, context);
                    return Ok(());
                }
                self.leader
                    .proposals
                    .push_first(Proposal { content: Proposed::Write(time, write), ..proposal });
            }
            Proposed::Maintenance { ref record, proposal_id } => {
                if let Ok(applied) = context.machines.apply_record(self.id, position, record) {
                    let is_accepted = self.publish_event(applied, context);
                    if is_accepted {
                        self.end_tails_of_lost_streams(&record.command, context);
                        self.apply.has_applied_own_seal |= matches!(record.command, Command::Seal { .. });
                    }
                    if let Some(proposal_id) = proposal_id {
                        let result =
                            if is_accepted { ProposalResult::Accepted } else { ProposalResult::Rejected };
                        context.output.start_job(Job::ReportProposal { proposal_id, result });
                    }
                    return Ok(());
                }
                self.leader.proposals.push_first(proposal);
            }
        }
        Err(RowMiss)
    }

    /// Pushes the event of `applied` to the stream's subscribers, and returns its result.
    #[inline]
    fn publish_event<T>(&mut self, applied: Applied<T>, context: &mut Context) -> T {
        if let Some((stream_id, event)) = applied.event {
            self.subscriptions.push_event(self.id, stream_id, event, context);
        }
        applied.result
    }
}
