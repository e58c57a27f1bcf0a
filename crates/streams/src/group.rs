//! One group's state machine: finds the rows of an entry, applies it and tracks what changed.

mod archive;
mod checksum;
mod feeds;
mod metadata;
mod unsaved_rows;

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use tailwater_types::{
    CloseReason, ClusterVersion, ForkOutcome, ForkStep, IncarnationCondition, LogIndex, LogPosition,
    NameState, Operation, Outcome, ProducerTuple, ReadRequest, SegmentId, SessionTag, StreamCommand,
    StreamError, StreamId, StreamName,
};

use self::archive::Resolution;
use self::unsaved_rows::UnsavedIndexes;
use crate::GroupTime;
use crate::archive::ArchiveLookup;
use crate::buffer::{BufferBatch, GroupBuffers};
use crate::cache::{ENTRY_BYTES, Owner, Row, RowCache, RowMiss, Slot};
use crate::changes::{CapturedChanges, RowWrites};
use crate::command::{AppendRecord, Applied, Command, LogRecord, WriteResult};
use crate::feeds::is_client_write;
use crate::header::GroupHeader;
use crate::invariants::StreamProgress;
use crate::manifest::Manifest;
use crate::read::{ReadPlan, plan_stream_read};
use crate::rows::{Producer, StreamRow};
use crate::transition::Transition;
use crate::{keys, sessions};

/// A segment ends without a `Seal` at this size, so it never exceeds this plus one append.
const MAX_OPEN_SEGMENT_BYTES: u64 = 8 << 20;
/// A dirty row's key is pinned in the cache, and its checkpoint copies it for the capture, the table and the change log.
const KEY_COPY_COUNT: usize = 4;

/// The cache entries that a [`StreamCommand`] reads.
struct CommandSlots {
    stream: Slot,
    /// Present if the stream row is loaded and cannot hold the command's producer.
    producer: Option<Slot>,
    /// Present if the command's session deduplicates it.
    sessions: Option<Slot>,
}

/// What an unfinished checkpoint keeps in memory, besides its buffers.
struct Capture {
    slots: Vec<Slot>,
    /// The changes of the attributes, the outboxes, the timer index, the release queue, the extent pages and the tombstones, for queries.
    task_writes: RowWrites,
    byte_count: usize,
}

/// Returns `command` for a closed stream, if it is a refused creation whose name was free at its lookup. An
/// earlier attempt may then have created the stream, which was closed since.
#[inline]
fn build_closed_confirmation(command: &StreamCommand, result: &WriteResult) -> Option<StreamCommand> {
    let is_mismatch =
        matches!(result, WriteResult::Outcome(Outcome::Rejected(StreamError::ConfigurationMismatch)));
    let was_free = matches!(
        command.condition,
        Some(IncarnationCondition::CreationToken(token) | IncarnationCondition::ShortHistoryToken(token)) if token != NameState::OCCUPIED_TOKEN
    );
    let mut confirmation = (is_mismatch && was_free).then(|| command.clone())?;
    match &mut confirmation.operation {
        Operation::Create(create) => create.close = Some(CloseReason::Completed),
        Operation::Fork(step) => match &mut **step {
            ForkStep::Begin(begin) | ForkStep::BeginWithSourceExpiry(begin) => begin.is_closed = true,
            _ => return None,
        },
        _ => return None,
    }
    Some(confirmation)
}

pub(crate) struct Group {
    pub owner: Owner,
    pub header: GroupHeader,
    /// The cluster's group count.
    pub group_count: u32,
    /// See [`crate::StateMachines::inject_apply_fault`].
    pub faulty_name: Option<&'static str>,
    pub buffers: GroupBuffers,
    writes: RowWrites,
    dirty_slots: Vec<Slot>,
    /// The total length of the keys of `dirty_slots`.
    dirty_key_bytes: usize,
    /// Whether a command that changes no cached row was accepted since the last capture.
    is_header_changed: bool,
    capture: Option<Capture>,
    unsaved_indexes: Option<Box<UnsavedIndexes>>,
    /// The index of the entry that is being applied.
    entry_index: LogIndex,
    /// The lower wall-clock bound of the last entry that was applied since the group was opened.
    pub applied_wall_time: tailwater_types::UnixMillis,
}

impl Group {
    pub fn new(owner: Owner, header: GroupHeader) -> Self {
        Self {
            owner,
            header,
            group_count: 1,
            faulty_name: None,
            buffers: GroupBuffers::new(),
            writes: RowWrites::default(),
            dirty_slots: Vec::new(),
            dirty_key_bytes: 0,
            is_header_changed: false,
            capture: None,
            unsaved_indexes: None,
            entry_index: LogIndex::ZERO,
            applied_wall_time: Default::default(),
        }
    }

    /// Unpins all of the group's rows.
    pub fn close(mut self, cache: &mut RowCache) {
        cache.cancel_loads(self.owner);
        self.dirty_slots.iter().for_each(|&slot| cache.unpin_row(slot));
        self.finish_checkpoint(cache);
    }

    #[inline]
    pub fn get_unsaved_bytes(&self) -> usize {
        self.buffers.open_byte_count
            + self.writes.get_byte_count()
            + self.dirty_slots.len() * ENTRY_BYTES
            + self.dirty_key_bytes * KEY_COPY_COUNT
            + self.capture.as_ref().map_or(0, |capture| capture.byte_count)
    }

    pub fn assert_invariants(&self, cache: &RowCache) {
        let group = self.owner.group;
        self.dirty_slots.iter().for_each(|&slot| cache.assert_dirty_row(self.owner, slot));
        assert_eq!(
            self.dirty_key_bytes,
            self.dirty_slots.iter().map(|&slot| cache.get_key(slot).len()).sum::<usize>(),
            "group {group}: dirty_key_bytes differs from the length of the dirty keys"
        );
    }

    pub fn prefetch_rows(&self, cache: &mut RowCache, command: &Command) {
        match command {
            Command::Stream(command) => self.prefetch_write_rows(cache, command),
            Command::Renew { name }
            | Command::Expire { name, .. }
            | Command::PostponeTimers { name, .. }
            | Command::HoldTtl { name, .. } => {
                _ = self.find_stream_slot(cache, name);
            }
            Command::RestoreRun(restored) => _ = self.find_stream_slot(cache, &restored.run.name),
            Command::Archive(command) => self.prefetch_archive_rows(cache, command),
            Command::StreamAfterLookup(write) => self.prefetch_write_rows(cache, &write.0),
            _ => {}
        }
    }

    pub fn prefetch_write_rows(&self, cache: &mut RowCache, command: &StreamCommand) {
        self.find_command_slots(cache, command);
    }

    pub fn find_incarnation(&self, cache: &mut RowCache, command: &StreamCommand) -> Option<StreamId> {
        let slot = self.find_stream_slot(cache, &command.name);
        self.find_addressed_stream(cache.get_row(slot), command).map(|stream| stream.stream_id)
    }

    /// Returns the stream in `row` if it is visible and meets the condition of `command`, whether or not it has expired.
    fn find_addressed_stream<'r>(&self, row: &'r Row, command: &StreamCommand) -> Option<&'r StreamRow> {
        let Row::Stream(Some(stream)) = row else { return None };
        let is_met = |condition| self.header.check_condition(condition, &command.name, Some(stream)).is_ok();
        // A hidden stream meets every condition, because the operation itself would refuse it.
        (stream.check_visibility().is_ok() && command.condition.is_none_or(is_met)).then_some(stream)
    }

    pub fn is_known_repetition(&self, cache: &mut RowCache, command: &StreamCommand) -> bool {
        let slots = self.find_command_slots(cache, command);
        let Some(stream) = self.find_addressed_stream(cache.get_row(slots.stream), command) else {
            return false;
        };
        let spilled_producer = match slots.producer.map(|slot| cache.get_row(slot)) {
            Some(Row::Producer(producer)) => Some(producer),
            _ => None,
        };
        let is_retry = |tuple: &tailwater_types::ProducerTuple| {
            stream
                .find_producer(spilled_producer, &tuple.id)
                .is_some_and(|producer| producer.has_passed_tuple(tuple))
        };
        stream.lifecycle.close_reason.is_some()
            || matches!(command.operation, Operation::Create(_))
            || command.operation.get_producer().is_some_and(is_retry)
    }

    pub fn find_next_sequence(&self, cache: &mut RowCache, command: &StreamCommand) -> Option<u64> {
        let tuple = command.operation.get_producer()?;
        let slots = self.find_command_slots(cache, command);
        let stream = self.find_addressed_stream(cache.get_row(slots.stream), command)?;
        let producer = match slots.producer.map(|slot| cache.get_row(slot)) {
            Some(Row::Producer(producer)) => producer.as_ref(),
            Some(_) => return None,
            None => stream.find_inline_producer(tuple.id.as_bytes()).map(|index| &stream.producers[index]),
        };
        let barrier_index = command.condition.and_then(IncarnationCondition::get_barrier_index);
        match producer {
            _ if stream.lifecycle.close_reason.is_some() => None,
            _ if barrier_index.is_some_and(|index| index != stream.get_barrier_index()) => None,
            Some(producer) if producer.epoch > tuple.epoch => None,
            Some(producer) if producer.epoch == tuple.epoch => Some(producer.get_next_sequence()),
            _ => Some(0),
        }
    }

    #[inline]
    pub fn apply_record(
        &mut self,
        cache: &mut RowCache,
        position: LogPosition,
        record: &LogRecord,
    ) -> Result<Applied<bool>, RowMiss> {
        self.entry_index = position.index;
        let applied = self.execute_record(cache, position, record)?;
        self.save_service_time(record.time);
        Ok(applied)
    }

    #[inline]
    pub fn apply_write(
        &mut self,
        cache: &mut RowCache,
        position: LogPosition,
        time: GroupTime,
        command: &StreamCommand,
        lookup: Option<&ArchiveLookup>,
    ) -> Result<Applied<WriteResult>, RowMiss> {
        self.entry_index = position.index;
        let applied = self.execute_write(cache, position, time, command, lookup)?;
        self.save_service_time(time);
        Ok(applied)
    }

    #[inline]
    fn save_service_time(&mut self, time: GroupTime) {
        self.applied_wall_time = time.wall.earliest;
        if time.service > self.header.service_time {
            self.header.service_time = time.service;
            self.is_header_changed = true;
        }
    }

    #[inline]
    fn execute_record(
        &mut self,
        cache: &mut RowCache,
        position: LogPosition,
        record: &LogRecord,
    ) -> Result<Applied<bool>, RowMiss> {
        let mut execute_write = |command, lookup| {
            Ok(self.execute_write(cache, position, record.time, command, lookup)?.map_result(|result| {
                !matches!(result, WriteResult::Outcome(Outcome::Rejected(_)) | WriteResult::NeedsArchive)
            }))
        };
        let is_accepted = match &record.command {
            Command::Stream(command) => return execute_write(command, None),
            Command::StreamAfterLookup(write) => return execute_write(&write.0, Some(&write.1)),
            Command::Archive(command) => {
                self.execute_archive_command(cache, position.term, record.time, command)?
            }
            Command::Renew { name } => {
                return self
                    .maintain_stream(cache, name, record.time, |change, row| change.renew_stream(row));
            }
            Command::Expire { name, retention_ms } => {
                return self.maintain_stream(cache, name, record.time, |change, row| {
                    change.expire_stream(row, *retention_ms)
                });
            }
            Command::PostponeTimers { name, is_write, delay_ms } => {
                return self.maintain_stream(cache, name, record.time, |change, row| {
                    change.postpone_timers(row, *is_write, *delay_ms)
                });
            }
            Command::HoldTtl { name, stream_id, end_time, renews_ttl } => {
                return self.maintain_stream(cache, name, record.time, |change, row| {
                    change.hold_ttl(row, *stream_id, *end_time, *renews_ttl)
                });
            }
            Command::Seal { segment_id } => self.seal_segment(*segment_id),
            Command::CommitObject(object) => self.get_manifest().commit_object(object, position.term),
            Command::ReplaceObjects(replacement) => {
                self.get_manifest().replace_objects(replacement, position.term, record.time.wall.get_latest())
            }
            Command::CompleteDeletions { first_index, keys } => {
                self.get_manifest().complete_deletions(*first_index, keys)
            }
            Command::PurgeRows { keys } => self.purge_rows(cache, keys),
            Command::RestoreRun(restored) => return self.restore_run(cache, restored, None, record.time),
            Command::RestoreObject { object, run_count } => {
                self.get_manifest().restore_object(object, *run_count, position.term)
            }
            Command::FinishRestore { used_epoch_count } => {
                self.header.restore.used_epoch_count = Some(*used_epoch_count);
                true
            }
            Command::ActivateVersion(version) => {
                self.update_content_sum(cache);
                self.header.activate_version(*version, position.index);
                true
            }
            Command::SaveServiceTime => true,
            Command::ReserveStreamIds(last_id) => {
                self.header.reserve_stream_ids(*last_id);
                true
            }
            Command::StartEpoch { epoch } => self.header.start_epoch(*epoch),
            Command::RaiseFence { key } => self.header.raise_fence(*key, position.term),
            Command::SetClusterMap(cluster_map) => {
                self.header.change_cluster_metadata(|metadata| metadata.cluster_map = cluster_map.clone());
                true
            }
            Command::SetHeartbeatChain(heartbeat_chain) => {
                self.header
                    .change_cluster_metadata(|metadata| metadata.heartbeat_chain = heartbeat_chain.clone());
                true
            }
        };
        self.is_header_changed |= is_accepted;
        Ok(Applied { result: is_accepted, event: None })
    }

    pub fn plan_read(
        &self,
        cache: &mut RowCache,
        request: &ReadRequest,
        lookup: Option<&ArchiveLookup>,
        time: GroupTime,
    ) -> Result<ReadPlan, RowMiss> {
        let slot = self.find_stream_slot(cache, &request.name);
        match cache.get_row(slot) {
            Row::Stream(Some(stream)) if self.header.is_regressed_partition(&request.name, stream) => {
                Ok(ReadPlan::Unavailable)
            }
            Row::Stream(Some(stream)) if self.header.is_regressed(stream) => {
                Ok(ReadPlan::Propose(Command::Renew { name: request.name.clone() }))
            }
            Row::Stream(Some(stream)) => Ok(plan_stream_read(stream, &self.buffers, request, lookup, time)),
            Row::Stream(None) => self.plan_read_without_row(cache, slot, request, lookup, time),
            _ => Err(RowMiss),
        }
    }

    pub fn capture_changes(&mut self, cache: &mut RowCache) -> Option<CapturedChanges> {
        assert!(self.capture.is_none(), "group {} already has an unfinished checkpoint", self.owner.group);
        if !mem::take(&mut self.is_header_changed) && self.dirty_slots.is_empty() {
            return None;
        }
        let byte_count = self.get_unsaved_bytes();
        let slots = mem::take(&mut self.dirty_slots);
        self.dirty_key_bytes = 0;
        let mut writes = mem::take(&mut self.writes);
        let mut task_writes = RowWrites::default();
        let queried_tags = [
            keys::ATTRIBUTES_TAG,
            keys::OUTBOX_TAG,
            keys::TIMER_TAG,
            keys::RELEASE_TAG,
            keys::EXTENT_PAGE_TAG,
            keys::TOMBSTONE_TAG,
        ];
        task_writes.copy_matching_rows(&writes, |key| queried_tags.contains(&key[0]));
        self.header.add_write_hash(writes.sum_new_hashes());
        self.header.add_value_change(cache.capture_rows(&slots, &mut writes));
        self.capture = Some(Capture { slots, task_writes, byte_count });
        self.unsaved_indexes.iter_mut().for_each(|indexes| indexes.handle_capture());
        Some(CapturedChanges { header: self.header.clone(), writes, batch: self.buffers.capture_buffers() })
    }

    /// Returns the buffers that the checkpoint has saved.
    pub fn finish_checkpoint(&mut self, cache: &mut RowCache) -> Option<Arc<BufferBatch>> {
        if let Some(capture) = self.capture.take() {
            capture.slots.into_iter().for_each(|slot| cache.unpin_row(slot));
            self.unsaved_indexes.iter_mut().for_each(|indexes| indexes.release_capture());
            cache.evict_rows();
        }
        self.buffers.release_captured_buffers()
    }

    fn seal_segment(&mut self, segment_id: SegmentId) -> bool {
        let is_accepted = self.header.seal_segment(segment_id);
        if is_accepted {
            self.header.save_segment_checksum(segment_id, &mut self.writes);
            self.buffers.end_buffers();
        }
        is_accepted
    }

    fn get_manifest(&mut self) -> Manifest<'_> {
        Manifest { header: &mut self.header, writes: &mut self.writes }
    }

    /// Returns false, and changes nothing, if a key has a tag that is never garbage.
    fn purge_rows(&mut self, cache: &mut RowCache, row_keys: &[Bytes]) -> bool {
        let tags = [keys::EXTENT_PAGE_TAG, keys::PRODUCER_TAG, keys::SEQUENCE_PAGE_TAG, keys::TOMBSTONE_TAG];
        if !row_keys.iter().all(|key| key.first().is_some_and(|tag| tags.contains(tag))) {
            return false;
        }
        row_keys.iter().for_each(|key| self.purge_row(cache, key));
        true
    }

    fn purge_row(&mut self, cache: &mut RowCache, key: &[u8]) {
        self.writes.delete_row(key);
        // A producer row that is still dirty would be captured after this deletion.
        cache.clear_producer_row(self.owner, key);
    }

    #[inline]
    fn execute_write(
        &mut self,
        cache: &mut RowCache,
        position: LogPosition,
        time: GroupTime,
        command: &StreamCommand,
        lookup: Option<&ArchiveLookup>,
    ) -> Result<Applied<WriteResult>, RowMiss> {
        let mut slots = self.find_command_slots(cache, command);
        let second_slot = match &command.operation {
            Operation::Fork(step) => self.find_pin_slot(cache, step),
            _ => slots.producer,
        };
        let needed_slots = [Some(slots.stream), second_slot, slots.sessions];
        cache.require_loaded(&needed_slots)?;
        if self.needs_lookup(cache.get_row(slots.stream), &command.operation) {
            match self.resolve_name(cache, &command.name, lookup, &needed_slots)? {
                Resolution::Absent => {}
                Resolution::Archived(archived) => {
                    slots = self.revive_for_write(cache, *archived, command, time)
                }
                Resolution::Unknown => return Ok(Applied { result: WriteResult::NeedsArchive, event: None }),
            }
        }
        let session = command.session.as_ref().zip(slots.sessions);
        let tuple = command.operation.get_producer();
        Ok(self.apply_once(cache, position.index, time, session, tuple, |group, cache| {
            if group.is_feed_stream(cache, slots.stream, &command.name) && is_client_write(&command.operation)
            {
                return Applied { result: Err(StreamError::OwnedByFeed).into(), event: None };
            }
            group.enforce_condition(cache, &slots, &command.name, time, command.condition).unwrap_or_else(
                || {
                    let applied = group.apply_operation(cache, &slots, time, command);
                    match build_closed_confirmation(command, &applied.result) {
                        Some(confirmation) => group.apply_operation(cache, &slots, time, &confirmation),
                        None => applied,
                    }
                },
            )
        }))
    }

    /// Like [`Self::apply_write`], without the result and the event.
    #[inline]
    pub fn replay_append(
        &mut self,
        cache: &mut RowCache,
        index: LogIndex,
        &AppendRecord { time, ref name, ref session, condition, ref append }: &AppendRecord<'_>,
    ) -> Result<(), RowMiss> {
        self.entry_index = index;
        self.buffers.prefetch_arena_end(2 * append.data.len());
        let slots = self.find_slots(cache, name, append.producer.as_ref(), session.as_ref());
        cache.require_loaded(&[Some(slots.stream), slots.producer, slots.sessions])?;
        if self.may_be_archived(cache.get_row(slots.stream)) || self.is_feed_stream(cache, slots.stream, name)
        {
            // `apply_record` takes the entry instead.
            return Err(RowMiss);
        }
        let session = session.as_ref().zip(slots.sessions);
        self.apply_once(cache, index, time, session, append.producer.as_ref(), |group, cache| {
            group.enforce_condition(cache, &slots, name, time, condition).unwrap_or_else(|| {
                let barrier_index = condition.and_then(IncarnationCondition::get_barrier_index);
                group.change_stream(cache, &slots, name, time, |change, row, producer| {
                    change.apply_append(row, producer, append, barrier_index)
                })
            })
        });
        self.save_service_time(time);
        Ok(())
    }

    /// Calls `apply`, unless the row of `session` has the request's outcome.
    ///
    /// With a producer `tuple`, only the attempt that stores the append is recorded. A rejected one may be stored
    /// later, after its predecessor.
    #[inline]
    fn apply_once(
        &mut self,
        cache: &mut RowCache,
        index: LogIndex,
        time: GroupTime,
        session: Option<(&SessionTag, Slot)>,
        tuple: Option<&ProducerTuple>,
        apply: impl FnOnce(&mut Self, &mut RowCache) -> Applied<WriteResult>,
    ) -> Applied<WriteResult> {
        if let Some((tag, slot)) = session {
            self.mark_dirty(cache, slot);
            if let Some(outcome) = cache.get_sessions(slot).admit_request(tag, index, time.wall.earliest) {
                return Applied { result: WriteResult::Outcome(outcome), event: None };
            }
        }
        let applied = apply(self, cache);
        if let (Some((tag, slot)), WriteResult::Outcome(outcome)) = (session, &applied.result)
            && (tuple.is_none() || matches!(outcome, Outcome::Appended(_)))
        {
            let saved_outcome = match outcome {
                // Nothing erases an idle session, so it must not name deleted streams.
                Outcome::Fork(ForkOutcome::Removed(_))
                    if self.header.is_active(ClusterVersion::RELEASE_0_2) =>
                {
                    Outcome::Fork(ForkOutcome::ReleaseQueued(self.header.release_queue.end - 1))
                }
                outcome => outcome.clone(),
            };
            cache.get_sessions(slot).record_outcome(
                tag,
                saved_outcome,
                self.header.is_active(ClusterVersion::RELEASE_0_2),
            );
        }
        applied
    }

    /// Returns the refusal of a write whose `condition` fails. An expired stream is still removed, so that
    /// the next creation token is valid.
    #[inline]
    fn enforce_condition(
        &mut self,
        cache: &mut RowCache,
        slots: &CommandSlots,
        name: &StreamName,
        time: GroupTime,
        condition: Option<IncarnationCondition>,
    ) -> Option<Applied<WriteResult>> {
        let condition = condition?;
        self.is_header_changed |= self.header.activate_version(ClusterVersion::RELEASE_0_2, self.entry_index);
        if let (IncarnationCondition::CreationToken(_), Some(history)) =
            (condition, &mut self.header.removals)
        {
            self.is_header_changed |= history.extend_capacity(self.group_count);
        }
        let (row, _) = cache.get_stream_rows(slots.stream, None);
        let stream = row.as_ref().filter(|stream| !stream.is_expired(time, None));
        let rejection = match condition {
            // The history lacks the expired stream, which an earlier attempt may have created.
            IncarnationCondition::CreationToken(_) | IncarnationCondition::ShortHistoryToken(_)
                if stream.is_none() && row.is_some() =>
            {
                StreamError::StaleCreationToken
            }
            _ => self.header.check_condition(condition, name, stream).err()?,
        };
        let applied = self
            .change_stream(cache, slots, name, time, |change, row, _| change.remove_if_expired(row, None));
        Some(applied.map_result(|_| Err(rejection).into()))
    }

    #[inline]
    fn apply_operation(
        &mut self,
        cache: &mut RowCache,
        slots: &CommandSlots,
        time: GroupTime,
        StreamCommand { name, operation, condition, .. }: &StreamCommand,
    ) -> Applied<WriteResult> {
        let barrier_index = condition.and_then(IncarnationCondition::get_barrier_index);
        match operation {
            Operation::Append(append) => {
                self.change_stream(cache, slots, name, time, |change, row, producer| {
                    change.apply_append(row, producer, append, barrier_index)
                })
            }
            Operation::Create(create) => self.change_stream(cache, slots, name, time, |change, row, _| {
                change.apply_create(row, create).into()
            }),
            Operation::Delete => {
                self.change_stream(cache, slots, name, time, |change, row, _| change.apply_delete(row).into())
            }
            Operation::Trim(token) => self.change_stream(cache, slots, name, time, |change, row, _| {
                change.apply_trim(row, *token).into()
            }),
            Operation::CheckTimer => self.change_stream(cache, slots, name, time, |change, row, _| {
                WriteResult::Outcome(change.check_timer(row))
            }),
            Operation::Conditional(precondition, mutation) => {
                self.change_stream(cache, slots, name, time, |change, row, producer| {
                    change.apply_conditional_operation(row, producer, precondition, mutation, barrier_index)
                })
            }
            Operation::FenceProducer(fence) => {
                self.change_stream(cache, slots, name, time, |change, row, producer| {
                    change.fence_producer(row, producer, fence).into()
                })
            }
            Operation::Barrier(index) => self.change_stream(cache, slots, name, time, |change, row, _| {
                change.apply_barrier(row, *index).into()
            }),
            Operation::ProducerKeepAlive(identity) => {
                self.change_stream(cache, slots, name, time, |change, row, producer| {
                    change.apply_producer_keep_alive(row, producer.as_deref(), identity, barrier_index).into()
                })
            }
            Operation::UpdateMetadata(update) => {
                self.change_stream(cache, slots, name, time, |change, row, _| {
                    change.update_metadata(row, update).into()
                })
            }
            Operation::ClaimEpoch(identity, request_id) => {
                self.change_stream(cache, slots, name, time, |change, row, producer| {
                    change.claim_epoch(row, producer, identity, *request_id, barrier_index).into()
                })
            }
            Operation::UpdateMetadataOnce(update, request_id) => {
                self.change_stream(cache, slots, name, time, |change, row, _| {
                    change.update_metadata_once(row, update, *request_id).into()
                })
            }
            Operation::Fork(step) => self.apply_fork_step(cache, slots, name, time, step),
            Operation::Feed(step) => self.apply_feed_step(cache, slots, name, time, step),
        }
    }

    fn maintain_stream(
        &mut self,
        cache: &mut RowCache,
        name: &StreamName,
        time: GroupTime,
        maintain: impl FnOnce(&mut Transition, &mut Option<StreamRow>) -> bool,
    ) -> Result<Applied<bool>, RowMiss> {
        let slots =
            CommandSlots { stream: self.find_stream_slot(cache, name), producer: None, sessions: None };
        cache.require_loaded(&[Some(slots.stream)])?;
        Ok(self.change_stream(cache, &slots, name, time, |change, row, _| maintain(change, row)))
    }

    /// Runs `change` on the loaded rows in `slots`, and marks them dirty if it changed them.
    #[inline]
    fn change_stream<T>(
        &mut self,
        cache: &mut RowCache,
        slots: &CommandSlots,
        name: &StreamName,
        time: GroupTime,
        change: impl FnOnce(&mut Transition, &mut Option<StreamRow>, Option<&mut Option<Producer>>) -> T,
    ) -> Applied<T> {
        let (group, group_count) = (self.owner.group, self.group_count);
        let Self { header, buffers, writes, .. } = self;
        let mut transition = Transition {
            group,
            group_count,
            header,
            buffers,
            writes,
            name,
            time,
            event: None,
            is_row_changed: false,
        };
        let (row, producer) = cache.get_stream_rows(slots.stream, slots.producer);
        let previous_id = row.as_ref().and_then(StreamRow::get_published_id);
        let find_visible_id = |row: &Option<StreamRow>| {
            row.as_ref().filter(|stream| stream.check_visibility().is_ok()).map(|stream| stream.stream_id)
        };
        let previous_visible_id = find_visible_id(row);
        let previous_progress = row.as_ref().filter(|_| cfg!(debug_assertions)).map(StreamProgress::new);
        transition.close_if_regressed(row);
        let result = change(&mut transition, row, producer);
        let Transition { event, is_row_changed, .. } = transition;
        if let Some(stream) = row.as_ref().filter(|_| cfg!(debug_assertions)) {
            stream.assert_invariants(&self.header);
            previous_progress.inspect(|progress| progress.assert_successor(stream, &self.header));
        }
        if let Some(stream_id) =
            previous_id.filter(|&id| row.as_ref().is_none_or(|stream| stream.stream_id != id))
            && let Some(history) = &mut self.header.removals
        {
            history.record_removal(name, stream_id, self.entry_index);
        }
        if let Some(stream_id) = previous_visible_id.filter(|&id| find_visible_id(row) != Some(id)) {
            self.add_deletion_marker(cache, stream_id, time);
        }
        if is_row_changed {
            if self.faulty_name == Some(name.as_str())
                && let Some(stream) = cache.get_stream_rows(slots.stream, None).0
            {
                stream.lifecycle.close_reason = Some(CloseReason::Failed);
            }
            self.mark_dirty(cache, slots.stream);
            slots.producer.inspect(|&slot| self.mark_dirty(cache, slot));
            if self.header.open_byte_count >= MAX_OPEN_SEGMENT_BYTES {
                self.seal_segment(self.header.open_segment);
            }
        }
        Applied { result, event }
    }

    #[inline]
    fn mark_dirty(&mut self, cache: &mut RowCache, slot: Slot) {
        if let Some(hash) = cache.hash_blind_write(slot) {
            self.header.add_write_hash(hash);
        }
        if cache.mark_dirty(slot) {
            self.dirty_slots.push(slot);
            self.dirty_key_bytes += cache.get_key(slot).len();
        }
    }

    #[inline]
    pub fn find_stream_slot(&self, cache: &mut RowCache, name: &StreamName) -> Slot {
        cache.find_or_load(self.owner, keys::STREAM_TAG, name.as_str().as_bytes())
    }

    #[inline]
    fn find_command_slots(&self, cache: &mut RowCache, command: &StreamCommand) -> CommandSlots {
        let mut slots =
            self.find_slots(cache, &command.name, command.operation.get_producer(), command.session.as_ref());
        if let Some((producer_id, _)) = command.operation.get_producer_epoch() {
            slots.producer = self.find_producer_slot(cache, slots.stream, producer_id);
        }
        slots
    }

    #[inline]
    fn find_slots(
        &self,
        cache: &mut RowCache,
        name: &StreamName,
        tuple: Option<&ProducerTuple>,
        session: Option<&SessionTag>,
    ) -> CommandSlots {
        let stream = self.find_stream_slot(cache, name);
        let producer = tuple.and_then(|tuple| self.find_producer_slot(cache, stream, &tuple.id));
        let sessions = session.map(|tag| {
            cache.find_or_load(self.owner, keys::SESSION_TAG, &[sessions::get_bucket_index(tag.session_id)])
        });
        CommandSlots { stream, producer, sessions }
    }

    #[inline]
    fn find_producer_slot(&self, cache: &mut RowCache, stream_slot: Slot, producer_id: &str) -> Option<Slot> {
        let Row::Stream(Some(stream)) = cache.get_row(stream_slot) else { return None };
        if !stream.is_producer_spilled(producer_id.as_bytes()) {
            return None;
        }
        let key = keys::build_producer_key(stream.stream_id, producer_id.as_bytes());
        Some(cache.find_or_load(self.owner, key[0], &key[1..]))
    }
}
