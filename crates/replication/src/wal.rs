//! A shard's WAL records, and the messages that wait for them to be durable.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tailwater_raft::{HardState, Replica, Unsaved};
use tailwater_types::{Entry, GroupId, LogIndex, LogPosition, NodeId, RaftMessage, Trust, codec};

use crate::ShardConfig;

/// The first byte of every WAL batch and of every saved Raft state.
pub(crate) const FORMAT_VERSION: u8 = 3;
/// Further messages are dropped while this many actions wait, as on a hung disk. Raft repeats what is lost.
const MAX_DEFERRED_ACTION_COUNT: usize = 1 << 15;
/// A shard whose stored reads are pending writes to its disk at least this often.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// [`WalWriter::queue_commit`] causes a batch of its own only after this long without another batch.
const COMMIT_IDLE_DURATION: Duration = Duration::from_millis(100);

/// The node's write-ahead log, shared by its shards.
pub trait WalSink {
    /// Queues one batch and returns its sequence number.
    fn submit(&mut self, batch: &[u8]) -> u64;
}

/// A batch is [`FORMAT_VERSION`] followed by records.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum WalRecord<E = Entry, H = HardState> {
    /// Replaces the group's log from `index` with one entry.
    Entry { group: GroupId, index: LogIndex, entry: E },
    /// Replaces the group's term, vote, trust and generation.
    HardState { group: GroupId, hard_state: H },
    /// Lowers the trust of every replica of the node.
    Distrust(Trust),
    /// The entry at `position` is committed. A forced recovery after a restart can then keep it.
    Commit { group: GroupId, position: LogPosition },
    /// The later records apply only to the checkpoint with this `minimum_next_sequence`. Added in version 3.
    Checkpoint { minimum_next_sequence: u64 },
}

/// What happens when a batch is durable.
#[derive(Debug)]
pub(crate) enum AfterSync {
    Send { group: GroupId, destination: NodeId, message: RaftMessage },
    ReportSaved { group: GroupId, position: LogPosition },
}

#[derive(Debug)]
struct UnsyncedBatch {
    sequence: u64,
    submitted_at: Duration,
    byte_count: usize,
    /// The number of elements of `WalWriter::actions` that wait for this batch.
    action_count: usize,
}

/// Builds a shard's batches and tracks those that are not yet durable.
///
/// Batches are numbered locally, so that a group can refer to the batch being built.
#[derive(Debug)]
pub(crate) struct WalWriter {
    buffer: Vec<u8>,
    /// See [`ShardConfig::get_wal_submit_bytes`].
    submit_bytes: usize,
    max_batch_bytes: usize,
    /// How far the open batch's largest record exceeds half of `max_batch_bytes`. Only debug builds measure it.
    record_excess_bytes: usize,
    /// The local number of the batch being built. Batch zero is always durable.
    open_batch: u64,
    open_action_count: usize,
    unsynced_batches: VecDeque<UnsyncedBatch>,
    unsynced_bytes: usize,
    actions: VecDeque<AfterSync>,
    /// The number of leading `actions` whose batch is durable.
    ready_action_count: usize,
    last_sequence: u64,
    /// The earliest time of the next [`Self::probe_disk`].
    next_probe_at: Duration,
    /// The commit index of each group at the last [`Self::queue_commit`].
    queued_commit_indexes: FxHashMap<GroupId, LogIndex>,
    /// They precede the records of the next batch.
    queued_commits: VecDeque<(GroupId, LogPosition)>,
    last_submit_time: Duration,
}

impl WalWriter {
    pub(crate) fn new(last_sequence: u64, config: &ShardConfig) -> Self {
        Self {
            buffer: Vec::new(),
            submit_bytes: config.get_wal_submit_bytes(),
            max_batch_bytes: config.max_wal_batch_bytes,
            record_excess_bytes: 0,
            open_batch: 1,
            open_action_count: 0,
            unsynced_batches: VecDeque::new(),
            unsynced_bytes: 0,
            actions: VecDeque::new(),
            ready_action_count: 0,
            last_sequence,
            next_probe_at: Duration::ZERO,
            queued_commit_indexes: FxHashMap::default(),
            queued_commits: VecDeque::new(),
            last_submit_time: Duration::ZERO,
        }
    }

    /// Records a replica's changes in one batch, which makes them atomic, and returns its local number.
    pub(crate) fn record_changes(
        &mut self,
        group: GroupId,
        replica: &Replica,
        unsaved: Unsaved,
        sink: &mut impl WalSink,
        now: Duration,
    ) -> u64 {
        self.record_queued_commits(sink, now);
        if self.buffer.len() >= self.submit_bytes {
            self.submit_buffer(sink, now);
        }
        if let Some(first_index) = unsaved.first_index {
            for (index, entry) in
                first_index.iter_through(LogIndex::MAX).zip(replica.get_log().iter_from(first_index))
            {
                self.push_record(&WalRecord::Entry { group, index, entry });
            }
            self.push_record(&WalRecord::Commit { group, position: replica.get_commit_position() });
        }
        if let Some(hard_state) = unsaved.hard_state {
            self.push_record(&WalRecord::HardState { group, hard_state });
        }
        self.open_batch
    }

    /// Records the commit of a group's last entries, if it has advanced since the previous call. No later entry may
    /// follow, and a forced recovery after a restart keeps only what is known to be committed.
    pub(crate) fn queue_commit(&mut self, group: GroupId, replica: &Replica) {
        let commit_index = replica.get_commit_index();
        if self.queued_commit_indexes.insert(group, commit_index).is_some_and(|index| index != commit_index) {
            self.queued_commits.push_back((group, replica.get_commit_position()));
        }
    }

    fn record_queued_commits(&mut self, sink: &mut impl WalSink, now: Duration) {
        while let Some((group, position)) = self.queued_commits.pop_front() {
            if self.buffer.len() >= self.submit_bytes {
                self.submit_buffer(sink, now);
            }
            self.push_record(&WalRecord::Commit { group, position });
        }
    }

    /// Adds a batch without records if none was submitted recently, so that a hung disk shows in its sync.
    pub(crate) fn probe_disk(&mut self, now: Duration) {
        if now >= self.next_probe_at && self.buffer.is_empty() && self.unsynced_batches.is_empty() {
            self.buffer.push(FORMAT_VERSION);
        }
    }

    fn push_record(&mut self, record: &WalRecord<&Entry>) {
        if self.buffer.is_empty() {
            self.buffer.push(FORMAT_VERSION);
        }
        let start_offset = self.buffer.len();
        codec::encode_into(record, &mut self.buffer);
        if cfg!(debug_assertions) {
            // The simulator lowers the limit, but not the size of feed deliveries and fork pages. It checks other entries itself.
            let excess_bytes = (self.buffer.len() - start_offset).saturating_sub(self.max_batch_bytes / 2);
            self.record_excess_bytes = self.record_excess_bytes.max(excess_bytes);
        }
    }

    pub(crate) fn submit(&mut self, sink: &mut impl WalSink, now: Duration) {
        if now >= self.last_submit_time + COMMIT_IDLE_DURATION {
            self.record_queued_commits(sink, now);
        }
        self.submit_buffer(sink, now);
    }

    fn submit_buffer(&mut self, sink: &mut impl WalSink, now: Duration) {
        if self.buffer.is_empty() {
            return;
        }
        debug_assert!(
            self.buffer.len() <= self.max_batch_bytes + std::mem::take(&mut self.record_excess_bytes),
            "batch of {} bytes exceeds max_wal_batch_bytes {}",
            self.buffer.len(),
            self.max_batch_bytes
        );
        self.last_sequence = sink.submit(&self.buffer);
        self.unsynced_bytes += self.buffer.len();
        self.unsynced_batches.push_back(UnsyncedBatch {
            sequence: self.last_sequence,
            submitted_at: now,
            byte_count: self.buffer.len(),
            action_count: std::mem::take(&mut self.open_action_count),
        });
        self.open_batch += 1;
        (self.last_submit_time, self.next_probe_at) = (now, now + PROBE_INTERVAL);
        self.buffer.clear();
        self.buffer.shrink_to(1 << 20);
    }

    pub(crate) fn is_durable(&self, batch: u64) -> bool {
        batch + (self.unsynced_batches.len() as u64) < self.open_batch
    }

    /// Queues `action` until everything recorded so far is durable. Something must be undurable.
    pub(crate) fn defer_action(&mut self, action: AfterSync) {
        debug_assert!(
            !self.buffer.is_empty() || !self.unsynced_batches.is_empty(),
            "{action:?} waits for a sync, but every batch is durable"
        );
        if self.actions.len() >= MAX_DEFERRED_ACTION_COUNT && matches!(action, AfterSync::Send { .. }) {
            return;
        }
        self.actions.push_back(action);
        match self.unsynced_batches.back_mut() {
            Some(batch) if self.buffer.is_empty() => batch.action_count += 1,
            _ => self.open_action_count += 1,
        }
    }

    pub(crate) fn handle_synced(&mut self, sequence: u64) {
        while let Some(batch) = self.unsynced_batches.pop_front_if(|batch| batch.sequence <= sequence) {
            self.unsynced_bytes -= batch.byte_count;
            self.ready_action_count += batch.action_count;
        }
    }

    /// Iterates over the groups that the ready actions report to.
    pub(crate) fn iter_saved_groups(&self) -> impl Iterator<Item = GroupId> {
        self.actions.range(..self.ready_action_count).filter_map(|action| match action {
            AfterSync::ReportSaved { group, .. } => Some(*group),
            AfterSync::Send { .. } => None,
        })
    }

    pub(crate) fn pop_ready_action(&mut self) -> Option<AfterSync> {
        self.ready_action_count = self.ready_action_count.checked_sub(1)?;
        self.actions.pop_front()
    }

    pub(crate) fn get_last_sequence(&self) -> u64 {
        self.last_sequence
    }

    /// Returns the memory held until the next syncs.
    pub(crate) fn get_unsynced_bytes(&self) -> usize {
        self.unsynced_bytes + self.actions.len() * size_of::<AfterSync>()
    }

    pub(crate) fn get_oldest_submit_time(&self) -> Option<Duration> {
        self.unsynced_batches.front().map(|batch| batch.submitted_at)
    }

    pub(crate) fn assert_invariants(&self) {
        let batches = &self.unsynced_batches;
        assert!(
            batches.iter().is_sorted_by(|earlier, later| earlier.sequence < later.sequence)
                && batches.back().is_none_or(|batch| batch.sequence == self.last_sequence),
            "the unsynced batches {batches:?} do not ascend to last_sequence {}",
            self.last_sequence
        );
        assert_eq!(
            self.unsynced_bytes,
            batches.iter().map(|batch| batch.byte_count).sum::<usize>(),
            "unsynced_bytes differs from the size of the unsynced batches"
        );
        let unsynced_action_count: usize = batches.iter().map(|batch| batch.action_count).sum();
        assert_eq!(
            self.actions.len(),
            self.ready_action_count + unsynced_action_count + self.open_action_count,
            "the number of actions differs from the sum of the ready, unsynced and open ones"
        );
    }
}
