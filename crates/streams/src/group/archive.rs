//! Evicts and revives cached rows, and resolves the names that have none.

use tailwater_types::{
    ForkStep, Operation, ReadRequest, StreamCommand, StreamError, StreamId, StreamName, Term,
};

use super::{CommandSlots, Group};
use crate::GroupTime;
use crate::archive::{
    ArchiveCommand, ArchiveLookup, ArchiveRunId, ArchiveState, ArchivedStream, Eviction, RunEditor,
    build_marker_key, is_evictable,
};
use crate::cache::{Row, RowCache, RowMiss, Slot};
use crate::command::{Applied, Command};
use crate::keys;
use crate::read::{ReadPlan, plan_stream_read};
use crate::restore::RestoredRun;
use crate::rows::{StreamRow, decode_value};

/// What a name without a local row stands for.
pub(super) enum Resolution {
    Absent,
    Archived(Box<ArchivedStream>),
    /// Only a valid lookup can tell.
    Unknown,
}

/// Returns the command that gives `name`, which `lookup` has resolved to a record, its local rows again.
pub(super) fn build_revival(name: &StreamName, lookup: Option<&ArchiveLookup>) -> Command {
    let lookup = lookup.expect("a record comes from a lookup").clone();
    Command::Archive(Box::new(ArchiveCommand::Revive(name.clone(), lookup)))
}

impl Group {
    /// Returns whether the name with the cached `row` has no local row, and may have a record.
    #[inline]
    pub(super) fn may_be_archived(&self, row: &Row) -> bool {
        matches!(row, Row::Stream(None)) && self.header.find_min_lookup_version().is_some()
    }

    /// Returns whether the effect of `operation` on the name with the cached `row` depends on the runs.
    #[inline]
    pub fn needs_lookup(&self, row: &Row, operation: &Operation) -> bool {
        // The name of that step only selects the group.
        self.may_be_archived(row)
            && operation.get_addressed_group().is_none()
            && !matches!(operation, Operation::Fork(step) if matches!(**step, ForkStep::CompleteReleases(_)))
    }

    /// Returns whether the stream of `record` has a cached deletion marker. Each unsaved marker is cached.
    pub fn is_record_deleted(&self, cache: &RowCache, name: &StreamName, record: &[u8]) -> bool {
        ArchivedStream::decode(name.clone(), record).is_ok_and(|archived| {
            let key = build_marker_key(archived.get_stream_id());
            matches!(cache.peek_row(self.owner, key[0], &key[1..]), Some(Row::Marker(Some(_))))
        })
    }

    /// The name has no local row. `needed_slots` stay cached while the deletion marker loads.
    pub(super) fn resolve_name(
        &self,
        cache: &mut RowCache,
        name: &StreamName,
        lookup: Option<&ArchiveLookup>,
        needed_slots: &[Option<Slot>],
    ) -> Result<Resolution, RowMiss> {
        if self.header.find_min_lookup_version().is_none() {
            return Ok(Resolution::Absent);
        }
        let Some(lookup) = lookup.filter(|lookup| self.header.is_lookup_valid(lookup.version)) else {
            return Ok(Resolution::Unknown);
        };
        let Some(record) = &lookup.record else { return Ok(Resolution::Absent) };
        // The leader has decoded the record. Every replica still gives any other one the same effect.
        let Ok(archived) = ArchivedStream::decode(name.clone(), record) else {
            return Ok(Resolution::Unknown);
        };
        let key = build_marker_key(archived.get_stream_id());
        let marker_slot = cache.find_or_load(self.owner, key[0], &key[1..]);
        cache.require_loaded(&[needed_slots, &[Some(marker_slot)]].concat())?;
        Ok(match cache.get_row(marker_slot) {
            Row::Marker(None) => Resolution::Archived(Box::new(archived)),
            _ => Resolution::Absent,
        })
    }

    /// An archived stream is revived only if the read changes it. `slot` is that of the name.
    pub(super) fn plan_read_without_row(
        &self,
        cache: &mut RowCache,
        slot: Slot,
        request: &ReadRequest,
        lookup: Option<&ArchiveLookup>,
        time: GroupTime,
    ) -> Result<ReadPlan, RowMiss> {
        let stream = match self.resolve_name(cache, &request.name, lookup, &[Some(slot)])? {
            Resolution::Absent => return Ok(ReadPlan::Ready(Err(StreamError::NotFound))),
            Resolution::Archived(archived) => archived.stream,
            Resolution::Unknown => return Ok(ReadPlan::NeedsArchive),
        };
        let holds_ttl = request.subscribes && request.renews_ttl && stream.find_ttl_hold().is_some();
        let plan = plan_stream_read(&stream, &self.buffers, request, lookup, time);
        if !holds_ttl && !self.header.is_regressed(&stream) && !matches!(plan, ReadPlan::Propose(_)) {
            return Ok(plan);
        }
        Ok(ReadPlan::Propose(build_revival(&request.name, lookup)))
    }

    /// Returns the loaded rows of `command`. A miss is no longer possible, because it must have no effect.
    pub(super) fn revive_for_write(
        &mut self,
        cache: &mut RowCache,
        archived: ArchivedStream,
        command: &StreamCommand,
        time: GroupTime,
    ) -> CommandSlots {
        let stream_slot = self.find_stream_slot(cache, &command.name);
        self.revive_stream(cache, stream_slot, archived, time);
        let slots = self.find_command_slots(cache, command);
        if let Some(slot) = slots.producer.filter(|&slot| matches!(cache.get_row(slot), Row::Loading { .. }))
        {
            // The record had all of the stream's producers.
            let key = cache.get_key(slot).to_vec();
            cache.replace_row(self.owner, &key, Row::Producer(None));
        }
        slots
    }

    /// Gives `archived` its rows back. `slot` is that of its name.
    fn revive_stream(&mut self, cache: &mut RowCache, slot: Slot, archived: ArchivedStream, time: GroupTime) {
        let name = archived.get_name().clone();
        for (key, value) in &archived.spilled_rows {
            if key[0] == keys::PRODUCER_TAG {
                let producer = decode_value(value).expect("the record's producers were decoded");
                self.replace_cached_row(cache, key, Row::Producer(Some(producer)));
            } else {
                self.writes.put_encoded_row(key, value);
            }
        }
        let slots = CommandSlots { stream: slot, producer: None, sessions: None };
        self.change_stream(cache, &slots, &name, time, |change, row, _| {
            change.add_expiry_row(row.insert(archived.stream));
        });
        self.get_archive().archived_count -= 1;
    }

    /// Runs when the visible stream `stream_id` is deleted, or expires.
    #[cold]
    pub(super) fn add_deletion_marker(&mut self, cache: &mut RowCache, stream_id: StreamId, time: GroupTime) {
        if let Some(sequence) = self.header.count_erasable_record(stream_id, time) {
            self.replace_cached_row(cache, &build_marker_key(stream_id), Row::Marker(Some(sequence)));
        }
    }

    pub(super) fn prefetch_archive_rows(&self, cache: &mut RowCache, command: &ArchiveCommand) {
        match command {
            ArchiveCommand::Evict(_, evictions) => _ = self.find_eviction_slots(cache, evictions),
            ArchiveCommand::Revive(name, _) => _ = self.find_stream_slot(cache, name),
            ArchiveCommand::RestoreRun(restored, _) => _ = self.find_stream_slot(cache, &restored.run.name),
            _ => {}
        }
    }

    /// Rejects `restored` if its name may be archived, and `lookup` cannot tell.
    pub(super) fn restore_run(
        &mut self,
        cache: &mut RowCache,
        restored: &RestoredRun,
        lookup: Option<&ArchiveLookup>,
        time: GroupTime,
    ) -> Result<Applied<bool>, RowMiss> {
        let (name, slot) = (&restored.run.name, self.find_stream_slot(cache, &restored.run.name));
        cache.require_loaded(&[Some(slot)])?;
        if self.may_be_archived(cache.get_row(slot)) {
            match self.resolve_name(cache, name, lookup, &[Some(slot)])? {
                Resolution::Absent => {}
                Resolution::Archived(archived) => self.revive_stream(cache, slot, *archived, time),
                Resolution::Unknown => return Ok(Applied { result: false, event: None }),
            }
        }
        let slots = CommandSlots { stream: slot, producer: None, sessions: None };
        Ok(self.change_stream(cache, &slots, name, time, |change, row, _| change.restore_run(row, restored)))
    }

    /// Returns whether `command` is accepted.
    pub(super) fn execute_archive_command(
        &mut self,
        cache: &mut RowCache,
        term: Term,
        time: GroupTime,
        command: &ArchiveCommand,
    ) -> Result<bool, RowMiss> {
        let mut editor = RunEditor { header: &mut self.header, writes: &mut self.writes };
        Ok(match command {
            ArchiveCommand::BeginRun(run_id) => editor.begin_run(*run_id, time.wall.earliest),
            ArchiveCommand::AddTable(run_id, table) => editor.add_table(*run_id, *table, term),
            ArchiveCommand::AddPages(run_id, pages) => editor.add_pages(*run_id, pages),
            ArchiveCommand::CommitRun { run, replaced_count } => {
                editor.commit_run(*run, *replaced_count, time.wall.earliest)
            }
            ArchiveCommand::CommitRunAfterLoss(run) => editor.commit_run_after_loss(*run, time.wall.earliest),
            ArchiveCommand::SetDueTimes { eviction_count, due_times } => {
                editor.set_due_times(*eviction_count, *due_times)
            }
            ArchiveCommand::PurgePages(run_id, row_keys) => editor.purge_pages(*run_id, row_keys),
            ArchiveCommand::ReleaseTables { run_id, keys, is_complete } => {
                editor.release_tables(*run_id, keys, *is_complete)
            }
            ArchiveCommand::Evict(run_id, evictions) => self.evict_streams(cache, *run_id, evictions)?,
            ArchiveCommand::Revive(name, lookup) => self.revive_if_archived(cache, name, lookup, time)?,
            ArchiveCommand::RestoreRun(restored, lookup) => {
                self.restore_run(cache, restored, Some(lookup), time)?.result
            }
            ArchiveCommand::PurgeMarkers(stream_ids) => self.purge_markers(cache, stream_ids),
        })
    }

    fn revive_if_archived(
        &mut self,
        cache: &mut RowCache,
        name: &StreamName,
        lookup: &ArchiveLookup,
        time: GroupTime,
    ) -> Result<bool, RowMiss> {
        let slot = self.find_stream_slot(cache, name);
        cache.require_loaded(&[Some(slot)])?;
        if self.may_be_archived(cache.get_row(slot))
            && let Resolution::Archived(archived) =
                self.resolve_name(cache, name, Some(lookup), &[Some(slot)])?
        {
            self.revive_stream(cache, slot, *archived, time);
            return Ok(true);
        }
        Ok(false)
    }

    fn find_eviction_slots(&self, cache: &mut RowCache, evictions: &[Eviction]) -> Vec<Option<Slot>> {
        evictions.iter().map(|eviction| Some(self.find_stream_slot(cache, &eviction.name))).collect()
    }

    fn evict_streams(
        &mut self,
        cache: &mut RowCache,
        run_id: ArchiveRunId,
        evictions: &[Eviction],
    ) -> Result<bool, RowMiss> {
        let is_last_run =
            |archive: &ArchiveState| [archive.last_run_id, archive.committed_run_id] == [run_id; 2];
        if !self.header.archive.as_deref().is_some_and(is_last_run) {
            return Ok(false);
        }
        let slots = self.find_eviction_slots(cache, evictions);
        cache.require_batch_loaded(&slots)?;
        for (eviction, slot) in evictions.iter().zip(slots.into_iter().flatten()) {
            self.evict_stream(cache, slot, eviction);
        }
        Ok(true)
    }

    /// Bypasses `change_stream`, for which the missing row would be a removal.
    fn evict_stream(&mut self, cache: &mut RowCache, slot: Slot, eviction: &Eviction) {
        let is_unchanged =
            |stream: &mut StreamRow| is_evictable(&self.header, stream) && eviction.matches_stream(stream);
        let Some(stream) = cache.get_stream_rows(slot, None).0.take_if(is_unchanged) else { return };
        self.mark_dirty(cache, slot);
        stream.delete_expiry_row(&mut self.writes);
        eviction.spilled_keys.iter().for_each(|key| self.purge_row(cache, key));
        let archive = self.get_archive();
        archive.archived_count += 1;
        archive.eviction_count += 1;
        archive.due_times.lower_to(stream.get_due_times());
        archive.min_lookup_run_id = archive.committed_run_id;
    }

    fn purge_markers(&mut self, cache: &mut RowCache, stream_ids: &[StreamId]) -> bool {
        let Some(archive) = &mut self.header.archive else { return false };
        archive.min_lookup_run_id = archive.committed_run_id;
        for &stream_id in stream_ids {
            self.replace_cached_row(cache, &build_marker_key(stream_id), Row::Marker(None));
        }
        true
    }

    fn replace_cached_row(&mut self, cache: &mut RowCache, key: &[u8], row: Row) {
        let slot = cache.replace_row(self.owner, key, row);
        self.mark_dirty(cache, slot);
    }

    fn get_archive(&mut self) -> &mut ArchiveState {
        self.header.archive.as_mut().expect("a group with an archived stream has started a run")
    }
}
