//! Compares a shard's memory with its budgets after each flush, and decides what must wait.

use tailwater_raft::get_entry_bytes;
use tailwater_types::Entry;

use crate::forced::decode_stream_command;
use crate::group::Context;
use crate::shard::FlushState;
use crate::{DiskLimits, Shard};

/// Writes wait while this much waits for a WAL sync.
const MAX_UNSYNCED_BYTES: usize = 24 << 20;
/// Writes wait while more rows than this are loading.
const MAX_PENDING_ROW_LOAD_COUNT: usize = 8192;
/// Writes wait while the entries that are not applied exceed the log budget divided by this. Their proposals,
/// their row keys, each checkpoint's Raft states, and the row store's merges of those states all copy them.
const UNAPPLIED_BUDGET_DIVISOR: usize = 8;
const MIN_UNAPPLIED_BUDGET_BYTES: usize = 1 << 20;
/// An entry can be in the WAL, in a checkpoint's Raft state and in a hot file at once.
const ENTRY_DISK_COPY_COUNT: u64 = 3;
const BULK_PROPOSAL_BUDGET_DIVISOR: usize = 4;
const MIN_BULK_PROPOSAL_LIMIT_BYTES: usize = 4 << 20;

#[derive(Debug, Default)]
pub(crate) struct MemoryPressure {
    /// Whether a memory budget is exhausted, so that writes are refused.
    is_overloaded: bool,
    /// Whether the rest of the budget for unsaved changes is kept for small writes.
    defers_bulk_writes: bool,
    /// Whether the disk is so far behind that followers drop new entries. The backlog drains without
    /// further commits, so dropping entries cannot deadlock the group.
    is_backlogged: bool,
    /// Size of the entries that followers have accepted since the last flush, which checks the budgets.
    received_entry_bytes: usize,
    /// Size of the entries that followers have accepted since the last checkpoint began, and of the earlier ones
    /// that it has yet to save.
    uncaptured_entry_bytes: usize,
    captured_entry_bytes: usize,
    /// Whether committed entries wait because of [`Context::get_apply_limit_bytes`].
    is_apply_paused: bool,
    /// The estimated size of the entries that wait for row loads or for slow followers.
    unapplied_bytes: usize,
}

impl MemoryPressure {
    pub(crate) fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    pub(crate) fn defers_bulk_writes(&self) -> bool {
        self.defers_bulk_writes
    }

    pub(crate) fn is_backlogged(&self) -> bool {
        self.is_backlogged
    }

    /// Makes [`Shard::check_memory`] resume all groups once a checkpoint has freed memory.
    pub(crate) fn pause_apply(&mut self) {
        self.is_apply_paused = true;
    }

    pub(crate) fn begin_checkpoint(&mut self) {
        self.captured_entry_bytes = std::mem::take(&mut self.uncaptured_entry_bytes);
    }

    pub(crate) fn finish_checkpoint(&mut self) {
        self.captured_entry_bytes = 0;
    }

    /// Changes one replica's part of `unapplied_bytes`.
    pub(crate) fn replace_unapplied_bytes(&mut self, previous_bytes: usize, current_bytes: usize) {
        self.unapplied_bytes = self.unapplied_bytes - previous_bytes + current_bytes;
    }

    pub(crate) fn assert_invariants(&self, expected_unapplied_bytes: usize) {
        assert_eq!(
            self.unapplied_bytes, expected_unapplied_bytes,
            "unapplied_bytes differs from the replicas' sum"
        );
    }
}

impl Context {
    pub(crate) fn get_log_budget_bytes(&self) -> usize {
        self.condition.limit_budget(self.config.log_cache_bytes)
    }

    /// No entry is applied while the unsaved changes exceed this. Applying an append to an idle stream takes several
    /// times the memory of its entry, so refusing new entries is no bound.
    pub(crate) fn get_apply_limit_bytes(&self) -> usize {
        self.condition.limit_budget(self.config.unsaved_budget_bytes) / 2 * 3
    }

    /// A group defers bulk writes while its unapplied proposals exceed this. A checkpoint saves them in one row, of
    /// which the row store makes several copies.
    pub(crate) fn get_bulk_proposal_limit_bytes(&self) -> usize {
        (self.get_log_budget_bytes() / BULK_PROPOSAL_BUDGET_DIVISOR).max(MIN_BULK_PROPOSAL_LIMIT_BYTES)
    }

    /// Returns how many leading `entries` a follower with `flush` accepts. This turn's earlier entries may already exceed
    /// the budgets or fill a WAL batch, as when a partition ends.
    pub(crate) fn admit_entries(&mut self, entries: &[Entry], flush: &mut FlushState) -> usize {
        if self.memory.received_entry_bytes > self.config.log_cache_bytes + self.config.unsaved_budget_bytes {
            return 0;
        }
        for (index, byte_count) in entries.iter().map(get_entry_bytes).enumerate() {
            if !flush.admits_entry(&self.config) {
                return index;
            }
            flush.charge_entry(byte_count);
            self.memory.received_entry_bytes += byte_count;
            self.memory.uncaptured_entry_bytes += byte_count;
        }
        entries.len()
    }

    /// Returns how many leading `entries` the disk can save. The leader has committed the first `committed_count`.
    /// Entries that add no data always fit, because only they can free space.
    pub(crate) fn count_storable_entries(&mut self, entries: &[Entry], committed_count: u64) -> usize {
        let DiskLimits { backlog_bytes, new_entry_bytes } = self.condition.disk_limits;
        let accepted_bytes = self.memory.captured_entry_bytes + self.memory.uncaptured_entry_bytes;
        let unsaved_bytes = self.machines.get_unsaved_bytes().max(accepted_bytes);
        // Every shard may hold as much. The entry itself counts once, or many shards would never admit a large one.
        let mut byte_count = unsaved_bytes * self.config.shard_count + self.memory.unapplied_bytes;
        for (index, entry) in entries.iter().enumerate() {
            let entry_bytes = get_entry_bytes(entry);
            let limit_bytes = if (index as u64) < committed_count { backlog_bytes } else { new_entry_bytes };
            if ENTRY_DISK_COPY_COUNT * (byte_count + entry_bytes) as u64 > limit_bytes
                && decode_stream_command(entry).is_some_and(|command| command.operation.adds_data())
            {
                if unsaved_bytes > 0 {
                    self.request_checkpoint();
                }
                return index;
            }
            byte_count += entry_bytes * self.config.shard_count;
        }
        entries.len()
    }

    pub(crate) fn has_stored_reads(&self) -> bool {
        !self.stored_requests.is_empty()
    }
}

impl Shard {
    /// See [`tailwater_streams::StateMachines::take_stream_byte_change`].
    pub fn take_stream_byte_change(&mut self) -> i64 {
        self.context.machines.take_stream_byte_change()
    }

    pub(crate) fn check_memory(&mut self) {
        let Context { config, condition, .. } = &self.context;
        let log_budget_bytes = self.context.get_log_budget_bytes();
        let unsaved_budget_bytes = condition.limit_budget(config.unsaved_budget_bytes);
        // Entries that only a lagging follower needs must go before any write is refused.
        if self.log_bytes > log_budget_bytes && !self.context.memory.is_overloaded {
            self.reduce_log_memory();
        }
        let context = &mut self.context;
        context.memory.received_entry_bytes = 0;
        let unsaved_bytes = context.machines.get_unsaved_bytes();
        context.memory.is_overloaded = unsaved_bytes > unsaved_budget_bytes
            || self.log_bytes > log_budget_bytes
            || context.memory.unapplied_bytes
                > (log_budget_bytes / UNAPPLIED_BUDGET_DIVISOR).max(MIN_UNAPPLIED_BUDGET_BYTES)
            || self.wal.get_unsynced_bytes() > MAX_UNSYNCED_BYTES
            || self.row_loads.get_running_count() > MAX_PENDING_ROW_LOAD_COUNT;
        context.memory.defers_bulk_writes = unsaved_bytes > unsaved_budget_bytes / 2;
        context.memory.is_backlogged = unsaved_bytes > unsaved_budget_bytes / 4 * 5
            || self.wal.get_unsynced_bytes() > MAX_UNSYNCED_BYTES / 4 * 5;
        if context.memory.is_apply_paused && unsaved_bytes <= context.get_apply_limit_bytes() {
            context.memory.is_apply_paused = false;
            self.groups.visit_all(|group| group.get_applied_index() < group.replica.get_commit_index());
        }
        // Captured state counts as unsaved until its checkpoint finishes.
        if unsaved_bytes > unsaved_budget_bytes / 3 && !self.checkpoint.is_running() {
            context.request_checkpoint();
        }
    }
}
