//! Applies committed entries to the state machine.

use tailwater_streams::{LogRecord, RowMiss};
use tailwater_types::{LogIndex, LogPosition, Payload};

use crate::group::{Context, Group};

/// A follower lets its log grow to this size before it applies the entries.
pub(crate) const FOLLOWER_BATCH_BYTES: usize = 16 << 10;
/// How many entries after a row miss have their rows loaded with it.
const PREFETCH_ENTRY_COUNT: u64 = 256;
/// Prefetching stops while the shard has this many row loads pending.
const MAX_PREFETCH_LOAD_COUNT: usize = 2048;
/// Decoding a larger entry twice costs more than its row miss.
const MAX_PREFETCH_ENTRY_BYTES: usize = 64 << 10;

impl Group {
    /// No request waits for a follower's state, so it applies in batches, at the latest on the leader's
    /// next heartbeat. A batch takes each stream's CPU cache misses once instead of for every append.
    pub(crate) fn can_defer_apply(&self) -> bool {
        self.is_receiving_entries
            && !self.replica.is_leader()
            && self.replica.get_log().get_byte_count() < FOLLOWER_BATCH_BYTES
    }

    /// Applies up to `max_entry_count` entries. Returns true if it stopped only because of that limit.
    pub(crate) fn apply_entries(&mut self, max_entry_count: usize, context: &mut Context) -> bool {
        if context.is_apply_paused {
            return false;
        }
        let mut decoded_records = Vec::new().into_iter();
        for remaining_count in (1..=max_entry_count).rev() {
            if self.applied_index == self.replica.get_commit_index() || self.has_undecodable_entry {
                return false;
            }
            if decoded_records.len() == 0 && self.proposals.is_empty() {
                decoded_records = self.decode_next_records(remaining_count, context).into_iter();
            }
            if self.apply_next_entry(decoded_records.next(), context).is_err() {
                self.prefetch_later_entries(context);
                return false;
            }
        }
        self.applied_index < self.replica.get_commit_index()
    }

    /// Without this, a follower would wait for one row at a time. Proposals are prefetched when proposed.
    fn prefetch_later_entries(&mut self, context: &mut Context) {
        let log = self.replica.get_log();
        let first_proposed_index = self.proposals.front().map_or(LogIndex::MAX, |proposal| proposal.index);
        let last_index = log.get_last().index.min(self.applied_index + PREFETCH_ENTRY_COUNT);
        for index in (self.prefetched_index.max(self.applied_index + 1) + 1).iter_through(last_index) {
            if index >= first_proposed_index
                || context.machines.get_pending_load_count() >= MAX_PREFETCH_LOAD_COUNT
            {
                return;
            }
            self.prefetched_index = index;
            if let Some(Payload::Command(encoded_record)) = log.get_entry(index).map(|entry| &entry.payload)
                && encoded_record.len() <= MAX_PREFETCH_ENTRY_BYTES
                && let Ok(record) = LogRecord::decode(encoded_record)
            {
                context.machines.prefetch_rows(self.id, &record.command);
            }
        }
    }

    /// `decoded_record` is the entry's record, if the caller has it.
    fn apply_next_entry(
        &mut self,
        decoded_record: Option<LogRecord>,
        context: &mut Context,
    ) -> Result<(), RowMiss> {
        let index = self.applied_index + 1;
        let entry = self.replica.get_log().get_entry(index).expect("unapplied entries are retained");
        if let Payload::Command(encoded_record) = &entry.payload {
            let position = LogPosition { term: entry.term, index };
            let proposal = self.proposals.front().filter(|proposal| proposal.index == index);
            let is_proposed = proposal.is_some();
            let applied = match proposal {
                Some(proposal) => context.machines.apply_record(self.id, position, &proposal.record)?,
                None => match decoded_record.map_or_else(|| LogRecord::decode(encoded_record), Ok) {
                    Ok(record) => context.machines.apply_record(self.id, position, &record)?,
                    Err(error) => {
                        tracing::error!(group = %self.id, %index, %error, "the replica stops at a committed entry");
                        self.has_undecodable_entry = true;
                        return Ok(());
                    }
                },
            };
            if let Some((stream_id, event)) = applied.event {
                self.subscriptions.push_event(self.id, stream_id, event, context);
            }
            if is_proposed {
                self.answer_proposal(applied.result, context);
            }
        }
        self.applied_index = index;
        self.is_changed = true;
        context.stats.applied_entry_count += 1;
        Ok(())
    }
}
