//! The state machines of all of one shard's groups.

use std::sync::Arc;

use bytes::Bytes;
use tailwater_types::{
    GroupId, LogIndex, LogPosition, Outcome, Query, ReadRequest, StreamCommand, StreamId, StreamName,
};

use crate::archive::ArchiveLookup;
use crate::cache::{ImmediateRowReader, Owner, Row, RowCache, RowLoad, RowMiss};
use crate::changes::CapturedChanges;
use crate::command::{AppendRecord, Applied, Command, LogRecord, ReceiptQuery, WriteResult};
use crate::expiry::TtlHold;
use crate::group::Group;
use crate::header::{GroupHeader, TieringStatus};
use crate::invariants::HeaderProgress;
use crate::prefetch::{Batch, PREFETCH_BATCH_LENGTH};
use crate::query::{QueryPlan, RowVisits};
use crate::read::ReadPlan;
use crate::receipt_cache::ReceiptCache;
use crate::{GroupTime, ServiceMillis};
use tailwater_types::cpu_cache::prefetch_value;

/// Local settings. None of them affects replicated state.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MachineConfig {
    /// Memory for cached rows. Rows that are not yet checkpointed stay cached even above it.
    pub cache_budget_bytes: usize,
}

/// The state machines of one shard's groups, with one shared row cache.
///
/// Methods that need a group's state panic if the group is not open.
pub struct StateMachines {
    /// Indexed by group ID.
    groups: Vec<Option<Box<Group>>>,
    pub(crate) cache: RowCache,
    receipts: ReceiptCache,
    group_count: u32,
    faulty_name: Option<&'static str>,
    last_generation: u32,
    unsaved_bytes: usize,
    /// See [`Self::take_stream_byte_change`].
    stream_byte_change: i64,
}

#[inline]
fn find_group(groups: &mut [Option<Box<Group>>], group: GroupId) -> Option<&mut Group> {
    groups.get_mut(group.0 as usize)?.as_deref_mut()
}

#[inline]
fn get_group(groups: &mut [Option<Box<Group>>], group: GroupId) -> &mut Group {
    find_group(groups, group).unwrap_or_else(|| panic!("group {group} is not open"))
}

impl StateMachines {
    /// Creates a shard's state machines, with no open group.
    pub fn new(config: MachineConfig) -> Self {
        let cache = RowCache::new(config.cache_budget_bytes);
        Self {
            groups: Vec::new(),
            cache,
            receipts: ReceiptCache::default(),
            group_count: 1,
            faulty_name: None,
            last_generation: 0,
            unsaved_bytes: 0,
            stream_byte_change: 0,
        }
    }

    /// Sets the cluster's group count, by default one. Each group then has its own stream IDs.
    pub fn with_group_count(self, group_count: u32) -> Self {
        assert!(self.groups.is_empty() && group_count > 0, "cannot set group_count to {group_count}");
        Self { group_count, ..self }
    }

    /// Sets the memory for [`Self::answer_from_cached_receipt`], by default none.
    pub fn with_receipt_cache(self, budget_bytes: usize) -> Self {
        Self { receipts: ReceiptCache::new(budget_bytes), ..self }
    }

    /// For tests: makes apply differ from that of other replicas. Each change of the stream `name` also closes it.
    pub fn inject_apply_fault(self, name: Option<&'static str>) -> Self {
        Self { faulty_name: name, ..self }
    }

    /// Makes operations try `reader` before they queue a load.
    pub fn set_immediate_reader(&mut self, reader: Arc<dyn ImmediateRowReader>) {
        self.cache.immediate_reader = Some(reader);
    }

    /// Opens `group` at the checkpoint with `header`, or empty. If it is open, closes it first.
    pub fn open_group(&mut self, group: GroupId, header: Option<GroupHeader>) {
        self.close_group(group);
        self.last_generation =
            self.last_generation.checked_add(1).expect("fewer than 2^32 groups are opened");
        let index = group.0 as usize;
        if self.groups.len() <= index {
            self.groups.resize_with(index + 1, || None);
        }
        let owner = Owner { group, generation: self.last_generation };
        let state = self.groups[index].insert(Box::new(Group::new(owner, header.unwrap_or_default())));
        (state.group_count, state.faulty_name) = (self.group_count, self.faulty_name);
    }

    /// Drops the cached rows, unsaved changes and pending loads of `group`, if it is open.
    pub fn close_group(&mut self, group: GroupId) {
        if let Some(state) = self.groups.get_mut(group.0 as usize).and_then(Option::take) {
            self.unsaved_bytes -= state.get_unsaved_bytes();
            self.stream_byte_change -= state.buffers.get_open_stream_bytes().cast_signed();
            state.close(&mut self.cache);
        }
    }

    /// Queues loads for the rows that `command` needs, so that they overlap with its replication.
    pub fn prefetch_rows(&mut self, group: GroupId, command: &Command) {
        get_group(&mut self.groups, group).prefetch_rows(&mut self.cache, command);
    }

    /// Like [`Self::prefetch_rows`] for a [`Command::Stream`].
    pub fn prefetch_write_rows(&mut self, group: GroupId, command: &StreamCommand) {
        get_group(&mut self.groups, group).prefetch_write_rows(&mut self.cache, command);
    }

    /// Returns the sequence number that the applied state expects next from the producer and epoch of
    /// `command`. Returns `None` if a row is not loaded, or if no number would be accepted.
    pub fn find_next_sequence(&mut self, group: GroupId, command: &StreamCommand) -> Option<u64> {
        get_group(&mut self.groups, group).find_next_sequence(&mut self.cache, command)
    }

    /// Returns whether the applied state shows that `command` stores no bytes, because its stream is closed, its producer
    /// is past it, or it creates a stream that exists. Returns false if a row is not loaded.
    pub fn is_known_repetition(&mut self, group: GroupId, command: &StreamCommand) -> bool {
        get_group(&mut self.groups, group).is_known_repetition(&mut self.cache, command)
    }

    /// Returns the incarnation that `command` addresses in the applied state. Returns `None` if there is
    /// none that is visible, its row is not loaded, or it does not meet the command's condition.
    pub fn find_incarnation(&mut self, group: GroupId, command: &StreamCommand) -> Option<StreamId> {
        get_group(&mut self.groups, group).find_incarnation(&mut self.cache, command)
    }

    /// Applies the committed entry at `position`. The result is whether its command was accepted.
    pub fn apply_record(
        &mut self,
        group: GroupId,
        position: LogPosition,
        record: &LogRecord,
    ) -> Result<Applied<bool>, RowMiss> {
        self.change_group(group, |state, cache| state.apply_record(cache, position, record))
    }

    /// Like [`Self::apply_record`] for a [`Command::Stream`], with the answer to its client.
    pub fn apply_write(
        &mut self,
        group: GroupId,
        position: LogPosition,
        time: GroupTime,
        command: &StreamCommand,
    ) -> Result<Applied<WriteResult>, RowMiss> {
        self.apply_write_after_lookup(group, position, time, command, None)
    }

    /// Like [`Self::apply_write`]. With a `lookup`, the entry is a [`Command::StreamAfterLookup`].
    #[inline]
    pub fn apply_write_after_lookup(
        &mut self,
        group: GroupId,
        position: LogPosition,
        time: GroupTime,
        command: &StreamCommand,
        lookup: Option<&ArchiveLookup>,
    ) -> Result<Applied<WriteResult>, RowMiss> {
        self.change_group(group, |state, cache| state.apply_write(cache, position, time, command, lookup))
    }

    /// Returns the answer to a [`WriteResult::NeedsReceipt`] of `group`, if a recent checkpoint has saved that receipt.
    pub fn answer_from_cached_receipt(&mut self, group: GroupId, query: &ReceiptQuery) -> Option<Outcome> {
        let owner = self.find_open_group(group)?.owner;
        Some(query.build_outcome(self.receipts.find_end_offset(owner, query.stream_id, &query.producer)?))
    }

    /// Returns whether `command` would get [`WriteResult::NeedsArchive`] now. It loads the name's row if that does not
    /// block, and otherwise returns false. Such a command is then committed twice: before and after its lookup.
    #[inline]
    pub fn needs_lookup(&mut self, group: GroupId, command: &StreamCommand) -> bool {
        let state = get_group(&mut self.groups, group);
        state.header.archive.is_some() && {
            let slot = state.find_stream_slot(&mut self.cache, &command.name);
            state.needs_lookup(self.cache.get_row(slot), &command.operation)
        }
    }

    /// Removes the record from `lookup` if the applied state has deleted its stream. Such a record revives nothing, so
    /// the writes that rely on its entry would each need another lookup.
    pub fn omit_deleted_record(&self, group: GroupId, name: &StreamName, lookup: &mut ArchiveLookup) {
        let Some(state) = self.find_open_group(group) else { return };
        lookup.record.take_if(|record| state.is_record_deleted(&self.cache, name, record));
    }

    /// Returns whether `name` may be an archived stream whose TTL ends before the service time `time`.
    pub fn may_time_out_in_archive(&self, group: GroupId, name: &StreamName, time: ServiceMillis) -> bool {
        self.find_open_group(group).is_some_and(|state| {
            let archive = state.header.archive.as_ref();
            archive.is_some_and(|archive| archive.archived_count > 0 && archive.due_times.idle < time)
                && !matches!(self.cache.peek_stream_row(state.owner, name), Some(Row::Stream(Some(_))))
        })
    }

    /// Applies the leading appends among `encoded_records`, the committed entries from `first_index`, and returns
    /// their number. It produces no results or events, and so needs no copy of the entries.
    ///
    /// It stops after [`PREFETCH_BATCH_LENGTH`] entries, or at one that needs [`Self::apply_record`]: any other
    /// command, or one whose rows are not loaded.
    pub fn replay_appends<'a>(
        &mut self,
        group: GroupId,
        first_index: LogIndex,
        encoded_records: impl Iterator<Item = &'a [u8]> + Clone,
    ) -> usize {
        let encoded_records = encoded_records.take(PREFETCH_BATCH_LENGTH);
        self.find_open_group(group).inspect(|state| prefetch_value(*state));
        encoded_records.clone().for_each(prefetch_value);
        let mut records = Batch::new();
        records.extend(encoded_records.map_while(AppendRecord::decode));
        self.prefetch_appends(group, &records);
        self.change_group(group, |state, cache| {
            let entries = records.iter().zip(first_index.iter_through(LogIndex::MAX));
            entries.take_while(|(record, index)| state.replay_append(cache, *index, record).is_ok()).count()
        })
    }

    /// Runs `change`, and counts the unsaved bytes that it adds.
    #[inline]
    fn change_group<T>(&mut self, group: GroupId, change: impl FnOnce(&mut Group, &mut RowCache) -> T) -> T {
        let state = get_group(&mut self.groups, group);
        prefetch_value(state);
        let previous_bytes = state.get_unsaved_bytes();
        let previous_stream_bytes = state.buffers.get_open_stream_bytes();
        let previous_progress = cfg!(debug_assertions).then(|| HeaderProgress::new(&state.header));
        let result = change(state, &mut self.cache);
        previous_progress.inspect(|progress| progress.assert_successor(&state.header));
        self.unsaved_bytes += state.get_unsaved_bytes() - previous_bytes;
        self.stream_byte_change +=
            (state.buffers.get_open_stream_bytes() - previous_stream_bytes).cast_signed();
        result
    }

    /// Plans `request` on the applied state.
    pub fn plan_read(
        &mut self,
        group: GroupId,
        request: &ReadRequest,
        time: GroupTime,
    ) -> Result<ReadPlan, RowMiss> {
        self.plan_read_after_lookup(group, request, None, time)
    }

    /// Like [`Self::plan_read`], with the answer to [`ReadPlan::NeedsArchive`] if there is one.
    pub fn plan_read_after_lookup(
        &mut self,
        group: GroupId,
        request: &ReadRequest,
        lookup: Option<&ArchiveLookup>,
        time: GroupTime,
    ) -> Result<ReadPlan, RowMiss> {
        get_group(&mut self.groups, group).plan_read(&mut self.cache, request, lookup, time)
    }

    /// Plans `query` on the applied state.
    pub fn plan_query(
        &mut self,
        group: GroupId,
        query: &Query,
        time: GroupTime,
    ) -> Result<QueryPlan, RowMiss> {
        self.plan_query_after_lookup(group, query, None, time, &mut RowVisits { count: 0, limit: usize::MAX })
    }

    /// Like [`Self::plan_query`], with the answer to [`QueryPlan::NeedsArchive`] if there is one.
    pub fn plan_query_after_lookup(
        &mut self,
        group: GroupId,
        query: &Query,
        lookup: Option<&ArchiveLookup>,
        time: GroupTime,
        visits: &mut RowVisits,
    ) -> Result<QueryPlan, RowMiss> {
        get_group(&mut self.groups, group).plan_query(&mut self.cache, query, lookup, time, visits)
    }

    /// Returns the loads queued since the last call, at most one for each row.
    ///
    /// Rows loaded before this call become evictable, so retry the parked operations first.
    pub fn take_row_loads(&mut self) -> Vec<RowLoad> {
        self.cache.take_loads()
    }

    /// Returns the number of loads that are queued or running.
    pub fn get_pending_load_count(&self) -> usize {
        self.cache.get_pending_load_count()
    }

    /// Caches the `value` that `load` read. Ignores a load from before its group was closed or reopened.
    ///
    /// # Panics
    ///
    /// If `value` has an unknown format. The replica cannot continue without the row.
    pub fn complete_row_load(&mut self, load: RowLoad, value: Option<Bytes>) {
        if let Some(state) = find_group(&mut self.groups, load.group)
            && let Err(error) = self.cache.complete_load(state.owner, &load, value.as_deref())
        {
            panic!(
                "cannot load a row of group {} with tag {:?}: {error}",
                load.group,
                char::from(load.key[0])
            );
        }
    }

    /// Returns the changes of `group` since its previous capture, if any. They stay readable until
    /// [`Self::finish_checkpoint`], which must precede the group's next capture.
    pub fn capture_changes(&mut self, group: GroupId) -> Option<CapturedChanges> {
        get_group(&mut self.groups, group).capture_changes(&mut self.cache)
    }

    /// Reports that the captured changes of `group`, if any, are visible to row loads and stored reads.
    pub fn finish_checkpoint(&mut self, group: GroupId) {
        if let Some(state) = find_group(&mut self.groups, group) {
            let previous_bytes = state.get_unsaved_bytes();
            if let Some(batch) = state.finish_checkpoint(&mut self.cache) {
                self.receipts.add_batch(state.owner, &batch);
            }
            self.unsaved_bytes -= previous_bytes - state.get_unsaved_bytes();
        }
    }

    /// Returns a checksum of the applied state of `group` that depends only on its log, or `None` if the log has not
    /// activated checksums. It encodes the rows that have changed since the last capture.
    pub fn compute_state_checksum(&mut self, group: GroupId) -> Option<u64> {
        get_group(&mut self.groups, group).compute_state_checksum(&mut self.cache)
    }

    /// Returns the lower wall-clock bound of the last entry that `group` has applied, or zero if none since it was opened.
    pub fn get_applied_wall_time(&self, group: GroupId) -> tailwater_types::UnixMillis {
        self.find_open_group(group).map(|group| group.applied_wall_time).unwrap_or_default()
    }

    /// Returns the stream bytes that were applied since the last call, minus those that closed groups have dropped before
    /// a capture. All others appear once in [`CapturedChanges::get_stream_byte_count`].
    pub fn take_stream_byte_change(&mut self) -> i64 {
        std::mem::take(&mut self.stream_byte_change)
    }

    /// Returns the applied header of `group`.
    pub fn get_header(&self, group: GroupId) -> &GroupHeader {
        &self.find_open_group(group).unwrap_or_else(|| panic!("group {group} is not open")).header
    }

    #[inline]
    pub(crate) fn find_open_group(&self, group: GroupId) -> Option<&Group> {
        self.groups.get(group.0 as usize)?.as_deref()
    }

    /// Returns whether a TTL or timer that a request of `name` would restart ends before the service time `time`,
    /// or its row is not cached.
    pub fn may_time_out(
        &self,
        group: GroupId,
        name: &StreamName,
        is_write: bool,
        time: ServiceMillis,
    ) -> bool {
        match self.find_open_group(group).and_then(|group| self.cache.peek_stream_row(group.owner, name)) {
            Some(Row::Stream(row)) => {
                row.as_ref().is_some_and(|stream| stream.has_timeout_by(time, is_write))
            }
            _ => true,
        }
    }

    /// Returns the first segment of `group` that is in no object, if the group is open.
    pub fn find_first_uncommitted_segment(&self, group: GroupId) -> Option<tailwater_types::SegmentId> {
        self.find_open_group(group).map(|state| state.header.first_uncommitted_segment)
    }

    /// Returns the bytes of `name` that its row lists in uncommitted segments, and whether page rows can list no others.
    /// Returns `None` if the stream does not exist, or its row is not cached.
    pub fn count_unuploaded_bytes(&self, group: GroupId, name: &StreamName) -> Option<(u64, bool)> {
        let state = self.find_open_group(group)?;
        let Row::Stream(Some(stream)) = self.cache.peek_stream_row(state.owner, name)? else { return None };
        let (extents, end) = (&stream.extents, stream.tail_offset.0);
        let mut ranges = extents.iter_ranges(end);
        let first_range = ranges.find(|(segment, _)| *segment >= state.header.first_uncommitted_segment);
        let start = first_range.map_or(end, |(_, range)| range.start);
        Some((end - start, start == 0 || start > extents.get_start()))
    }

    /// Returns the applied hold of `name`, if that is a visible stream with a `Stream-TTL` whose row is loaded.
    pub fn find_ttl_hold(&self, group: GroupId, name: &StreamName) -> Option<TtlHold> {
        match self.cache.peek_stream_row(self.find_open_group(group)?.owner, name)? {
            Row::Stream(row) => row.as_ref()?.find_ttl_hold(),
            _ => None,
        }
    }

    /// Returns the applied tiering progress of `group`.
    pub fn get_tiering_status(&self, group: GroupId) -> TieringStatus {
        self.get_header(group).get_tiering_status()
    }

    /// Returns the memory of the buffers and rows that are not in a finished checkpoint.
    pub fn get_unsaved_bytes(&self) -> usize {
        self.unsaved_bytes
    }

    /// Returns the memory of all cached rows, saved or not.
    pub fn get_cache_bytes(&self) -> usize {
        self.cache.get_byte_count()
    }

    /// Panics if the row cache or the accounted memory is inconsistent. It visits all cached rows.
    pub fn assert_invariants(&self) {
        self.cache.assert_invariants();
        let open_groups = self.groups.iter().flatten();
        open_groups.clone().for_each(|group| group.assert_invariants(&self.cache));
        assert_eq!(
            self.unsaved_bytes,
            open_groups.map(|group| group.get_unsaved_bytes()).sum::<usize>(),
            "unsaved_bytes differs from the groups' sum"
        );
    }
}
