//! Frees space: trims uploaded segments, purges old keyspaces and empties mostly trimmed hot files.
//!
//! All of it joins a checkpoint's transaction. A trim is therefore never durable before the object
//! commit that permits it, and maintenance costs no commit of its own.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tailwater_types::{Bytes, GroupId, UnixMillis, codec};

use crate::confirmation::Confirmations;
use crate::layout::{
    FileId, FileRecord, FragmentId, FragmentRecord, GroupRecord, Table, TrimEntry, TrimTarget,
    build_detached_key, build_trim_key, get_file_contents_range, get_fragment_range, get_successor,
};
use crate::store::measure_usable_bytes;
use crate::writer::{FileOwner, Writer, subtract_bytes};
use crate::{DiskUse, StoreError};

/// Copying this many bytes counts as visiting one row.
const COPIED_BYTES_PER_ROW: usize = 512;

/// A timer on the wall clock. It also expires when the clock is set back by more than its duration.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Timer {
    pub start: UnixMillis,
    pub duration: Duration,
}

impl Timer {
    pub(crate) const EXPIRED: Self = Self { start: UnixMillis::ZERO, duration: Duration::ZERO };

    pub(crate) fn is_expired(self, now: UnixMillis) -> bool {
        now.abs_diff(self.start) >= self.duration
    }

    fn get_deadline(&self) -> Duration {
        self.start.to_duration().saturating_add(self.duration)
    }
}

/// Tells, without the writer's lock, whether a checkpoint would free space.
pub(crate) struct MaintenanceSchedule {
    timer: Option<Timer>,
    pub is_disk_low: bool,
    retired_files: Vec<Weak<FileId>>,
    /// The groups that have a deferred trim or retained segments, and whether they have the former.
    deferred_groups: Vec<(GroupId, Arc<GroupRecord>, bool)>,
}

fn has_retained_segments(record: &GroupRecord) -> bool {
    record.machine.as_ref().is_some_and(|machine| !machine.retained_segments.is_empty())
}

impl MaintenanceSchedule {
    pub(crate) fn is_due(&self, now: UnixMillis, confirmations: &Confirmations) -> bool {
        // The writer itself holds one pin of each retired file.
        self.timer.is_some_and(|timer| timer.is_expired(now))
            || self.retired_files.iter().any(|pin| pin.strong_count() == 1)
            || self.deferred_groups.iter().any(|(group, record, has_deferred_trim)| {
                record.machine.as_ref().is_some_and(|machine| {
                    let lookups = confirmations.get_lookups(*group, machine);
                    (*has_deferred_trim && lookups.end_segment > machine.first_local_segment)
                        || !lookups.list_releasable_segments(machine).is_empty()
                })
            })
    }
}

impl Writer {
    /// Adds a bounded amount of due maintenance to the transaction.
    pub(crate) fn run_maintenance(&mut self, now: UnixMillis) -> Result<(), StoreError> {
        let is_disk_low = self.is_disk_low()?;
        self.trim_segments(now, is_disk_low)?;
        self.release_retained_segments(now)?;
        self.purge_garbage(self.config.maintenance_row_count, now)?;
        self.expire_changes(now)?;
        self.copy_remaining_fragments(now, is_disk_low)
    }

    pub(crate) fn build_maintenance_schedule(&self) -> Result<MaintenanceSchedule, StoreError> {
        let retired_files = self.retired_files.iter().map(Arc::downgrade).collect();
        let deferred_groups = (self.groups.iter())
            .map(|(group, record)| (*group, record, self.deferred_trims.contains_key(group)))
            .filter(|(_, record, has_deferred_trim)| *has_deferred_trim || has_retained_segments(record))
            .map(|(group, record, has_deferred_trim)| (group, record.clone(), has_deferred_trim))
            .collect();
        let (timer, is_disk_low) = (self.get_maintenance_timer()?, self.is_disk_low()?);
        Ok(MaintenanceSchedule { timer, is_disk_low, retired_files, deferred_groups })
    }

    /// Defers the trim of each group that has committed local segments, and no target in the queue.
    pub(crate) fn recover_deferred_trims(&mut self) -> Result<(), StoreError> {
        for (&group, record) in &self.groups {
            let Some(machine) = &record.machine else { continue };
            let (keyspace, end_segment) = (machine.keyspace, machine.header.first_uncommitted_segment);
            if machine.first_local_segment < end_segment {
                self.deferred_trims.insert(group, TrimTarget { group, keyspace, end_segment });
            }
        }
        for index in self.metadata.trim_queue.clone().rev() {
            if self.deferred_trims.is_empty() {
                break;
            }
            for TrimTarget { group, keyspace, .. } in self.get_trim_entry(index)?.targets {
                if self.deferred_trims.get(&group).is_some_and(|target| target.keyspace == keyspace) {
                    self.deferred_trims.remove(&group);
                }
            }
        }
        Ok(())
    }

    /// Returns when [`Self::run_maintenance`] next has work.
    fn get_maintenance_timer(&self) -> Result<Option<Timer>, StoreError> {
        if !self.garbage.is_empty() {
            return Ok(Some(Timer::EXPIRED));
        }
        let is_disk_low = self.is_disk_low()?;
        let trim_timer = self.get_first_trim_entry()?.map(|entry| self.get_trim_timer(&entry, is_disk_low));
        let max_copied_bytes = self.get_max_copied_bytes()?;
        let copy_timers = (self.files.values().filter(|file| file.record.live_bytes <= max_copied_bytes))
            .flat_map(|file| self.get_copy_timer(&file.record, is_disk_low));
        Ok(copy_timers.chain(trim_timer).chain(self.get_change_log_timer()?).min_by_key(Timer::get_deadline))
    }

    fn is_disk_low(&self) -> Result<bool, StoreError> {
        Ok(measure_usable_bytes(&*self.hot_files.disk, &*self.row_store)? < self.config.min_available_bytes)
    }

    /// A copy frees its file only once it is complete, and must leave space for checkpoints until then.
    fn get_max_copied_bytes(&self) -> Result<u64, StoreError> {
        Ok(self
            .hot_files
            .disk
            .get_available_bytes()?
            .saturating_sub(self.config.get_floor_bytes(DiskUse::Reclamation)))
    }

    fn get_first_trim_entry(&self) -> Result<Option<TrimEntry>, StoreError> {
        self.metadata.trim_queue.clone().next().map(|index| self.get_trim_entry(index)).transpose()
    }

    fn get_trim_entry(&self, index: u64) -> Result<TrimEntry, StoreError> {
        match self.transaction.get_row(&build_trim_key(index))? {
            Some(value) => Ok(codec::decode(&value)?),
            None => Err(StoreError::Corrupt(format!("trim queue entry {index} is missing"))),
        }
    }

    fn get_trim_timer(&self, entry: &TrimEntry, is_disk_low: bool) -> Timer {
        if is_disk_low || self.get_live_bytes() > self.config.get_hot_budget_bytes() {
            return Timer::EXPIRED;
        }
        Timer { start: entry.saved_at, duration: self.config.get_hot_retention() }
    }

    fn trim_segments(&mut self, now: UnixMillis, is_disk_low: bool) -> Result<(), StoreError> {
        let mut row_count = 0;
        for (group, target) in std::mem::take(&mut self.deferred_trims) {
            if row_count < self.config.maintenance_row_count {
                row_count += self.trim_group(target, now)?;
            } else {
                self.deferred_trims.insert(group, target);
            }
        }
        while row_count < self.config.maintenance_row_count
            && let Some(mut entry) = self.get_first_trim_entry()?
            && self.get_trim_timer(&entry, is_disk_low).is_expired(now)
        {
            while row_count < self.config.maintenance_row_count
                && let Some(target) = entry.targets.pop()
            {
                row_count += 1 + self.trim_group(target, now)?;
            }
            let key = build_trim_key(self.metadata.trim_queue.start);
            if entry.targets.is_empty() {
                self.transaction.delete_row(key);
                self.metadata.trim_queue.start += 1;
            } else {
                self.transaction.put_row(key, &entry);
            }
        }
        Ok(())
    }

    /// Trims the confirmed segments of `target`, retains the missing ones, and defers the unchecked ones. Returns the
    /// number of deleted fragments.
    fn trim_group(&mut self, target: TrimTarget, now: UnixMillis) -> Result<usize, StoreError> {
        let mut record =
            self.groups.get(&target.group).map(|record| GroupRecord::clone(record)).unwrap_or_default();
        let Some(machine) = record.machine.as_mut().filter(|machine| machine.keyspace == target.keyspace)
        else {
            return Ok(0);
        };
        let segments = machine.first_local_segment..target.end_segment;
        assert!(
            !segments.is_empty() && segments.end <= machine.header.first_uncommitted_segment,
            "group {}: segments {segments:?} are not both local and uploaded",
            target.group
        );
        let lookups = self.confirmations.get_lookups(target.group, machine);
        if lookups.end_segment < segments.end {
            self.deferred_trims.insert(target.group, target);
        } else {
            self.deferred_trims.remove(&target.group);
        }
        let segments = segments.start..segments.end.min(lookups.end_segment);
        if segments.is_empty() {
            return Ok(0);
        }
        machine.first_local_segment = segments.end;
        machine.retained_segments.insert(segments);
        self.release_confirmed_segments(target.group, record, now)
    }

    fn release_retained_segments(&mut self, now: UnixMillis) -> Result<(), StoreError> {
        let is_due = |(group, record): &(&GroupId, &Arc<GroupRecord>)| {
            record.machine.as_ref().filter(|_| has_retained_segments(record)).is_some_and(|machine| {
                !self.confirmations.get_lookups(**group, machine).list_releasable_segments(machine).is_empty()
            })
        };
        let due_groups: Vec<_> = self.groups.iter().filter(is_due).map(|(group, _)| *group).collect();
        let mut row_count = 0;
        for group in due_groups {
            if row_count < self.config.maintenance_row_count {
                row_count +=
                    self.release_confirmed_segments(group, GroupRecord::clone(&self.groups[&group]), now)?;
            }
        }
        Ok(())
    }

    /// Saves `record` without its retained segments that are confirmed. Returns the number of deleted fragments.
    fn release_confirmed_segments(
        &mut self,
        group: GroupId,
        mut record: GroupRecord,
        now: UnixMillis,
    ) -> Result<usize, StoreError> {
        let Some(machine) = &mut record.machine else { return Ok(0) };
        let mut fragment_count = 0;
        for segments in self.confirmations.get_lookups(group, machine).list_releasable_segments(machine) {
            machine.retained_segments.remove(segments.clone());
            for (key, value) in self.transaction.scan_rows(get_fragment_range(machine.keyspace, segments))? {
                self.delete_fragment(key, &value, now)?;
                fragment_count += 1;
            }
        }
        self.put_group(group, &self.read_raft_state(group)?, record);
        Ok(fragment_count)
    }

    pub(crate) fn delete_fragment(
        &mut self,
        key: Bytes,
        value: &[u8],
        now: UnixMillis,
    ) -> Result<(), StoreError> {
        let file = self.release_fragment(&codec::decode(value)?)?;
        file.trim_times = Some((file.trim_times.map_or(now, |(first_time, _)| first_time), now));
        self.transaction.delete_row(key);
        Ok(())
    }

    fn release_fragment(&mut self, fragment: &FragmentRecord) -> Result<&mut FileRecord, StoreError> {
        let file = self.change_file(fragment.file_id)?;
        file.live_bytes = subtract_bytes(file.live_bytes, fragment.summary.byte_count)?;
        Ok(file)
    }

    /// Drops the replicated rows of all detached keyspaces, and deletes up to `fragment_count` of their fragments,
    /// plus as many as have filled new keyspaces. So no rate of snapshots lets the garbage grow, and the work of a
    /// commit stays proportional to its size.
    pub(crate) fn purge_garbage(&mut self, fragment_count: usize, now: UnixMillis) -> Result<(), StoreError> {
        let new_garbage = self
            .garbage
            .iter_mut()
            .filter_map(|garbage| std::mem::take(&mut garbage.has_rows).then_some(garbage.keyspace));
        let ranges: Vec<_> =
            new_garbage.map(|keyspace| Table::Replicated.get_keyspace_range(keyspace)).collect();
        if !ranges.is_empty() {
            self.row_store.drop_ranges(&ranges)?;
        }
        let mut remaining_count = fragment_count.saturating_add(std::mem::take(&mut self.new_fragment_count));
        while let Some(mut garbage) = self.garbage.pop_front() {
            let range = Table::Fragments.get_keyspace_range(garbage.keyspace);
            let start = range.start.max(garbage.resume_key.clone());
            for (key, value) in
                self.transaction.committed.scan(&start[..]..&range.end[..], remaining_count)?
            {
                (garbage.resume_key, remaining_count) = (get_successor(&key), remaining_count - 1);
                self.delete_fragment(key, &value, now)?;
            }
            if remaining_count == 0 {
                self.garbage.push_front(garbage);
                break;
            }
            self.transaction.delete_row(build_detached_key(garbage.keyspace));
        }
        Ok(())
    }

    /// Returns when the live fragments of `file` are to be copied out.
    ///
    /// Groups seal at different times, so every file passes through a mostly trimmed state on its way
    /// to empty. Copying is worthwhile only after that progress has stopped.
    fn get_copy_timer(&self, file: &FileRecord, is_disk_low: bool) -> Option<Timer> {
        let (first_time, last_time) = file.trim_times.filter(|_| file.live_bytes > 0)?;
        let age_timer = Timer { start: first_time, duration: self.config.max_trimmed_age };
        let idle_timer = Timer { start: last_time, duration: self.config.sparse_file_delay };
        Some(match (file.live_bytes <= file.fragment_bytes / 2, is_disk_low) {
            (true, true) => Timer::EXPIRED,
            (true, false) => std::cmp::min_by_key(age_timer, idle_timer, Timer::get_deadline),
            (false, _) => age_timer,
        })
    }

    fn copy_remaining_fragments(&mut self, now: UnixMillis, is_disk_low: bool) -> Result<(), StoreError> {
        let is_due = |file| self.get_copy_timer(file, is_disk_low).is_some_and(|timer| timer.is_expired(now));
        let mut due_files: Vec<_> = (self.files.iter().filter(|(_, file)| is_due(&file.record)))
            .map(|(file_id, file)| (file.record.live_bytes, *file_id))
            .collect();
        due_files.sort_unstable();
        let mut remaining_bytes = self.get_max_copied_bytes()?;
        due_files.retain(|&(live_bytes, _)| {
            remaining_bytes.checked_sub(live_bytes).map(|byte_count| remaining_bytes = byte_count).is_some()
        });
        // No due file may be the destination of a copy.
        due_files.iter().try_for_each(|(_, file_id)| self.close_file(*file_id))?;
        let mut row_count = 0;
        for (_, file_id) in due_files {
            for (key, value) in self.transaction.scan_rows(get_file_contents_range(file_id))? {
                let mut fragment_ids: Vec<FragmentId> = codec::decode(&value)?;
                while let Some(fragment_id) = fragment_ids.pop() {
                    row_count += 1 + self.copy_fragment(fragment_id, file_id)? / COPIED_BYTES_PER_ROW;
                    if row_count >= self.config.maintenance_row_count {
                        self.transaction.put_row(key, &fragment_ids);
                        return Ok(());
                    }
                }
                self.transaction.delete_row(key);
            }
        }
        Ok(())
    }

    /// Moves a fragment to the active file if it is still in `file_id`. Returns the copied size.
    fn copy_fragment(&mut self, fragment_id: FragmentId, file_id: FileId) -> Result<usize, StoreError> {
        let Some(value) = self.transaction.get_row(&fragment_id.build_key())? else { return Ok(0) };
        let fragment: FragmentRecord = codec::decode(&value)?;
        if fragment.file_id != file_id {
            return Ok(0);
        }
        // A corrupt fragment stays in its file until it is trimmed or its replica is repaired.
        let Ok(data) = self.hot_files.read_fragment(fragment_id.keyspace, fragment_id.segment_id, &fragment)
        else {
            return Ok(0);
        };
        self.release_fragment(&fragment)?;
        self.write_fragment(FileOwner::Shared, fragment_id, fragment.summary, &data)?;
        Ok(data.len())
    }
}
