//! Finds and records corrupt fragments.
//!
//! Corruption never changes saved state: the fragment stays until a snapshot replaces its keyspace or
//! its segment is trimmed. An I/O error counts only until the fragment is read intact. Corruption in an uploaded segment needs no repair, since reads use the object.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tailwater_types::codec::compute_checksum;
use tailwater_types::{Bytes, GroupId, SegmentId, codec};

use crate::hot_files::{HotFiles, get_file_path};
use crate::layout::{
    FileId, FragmentId, FragmentRecord, KeyspaceId, MachineRecord, Table, get_fragment_range, get_successor,
};
use crate::transaction::visit_rows_until;
use crate::{ReplicaStore, StoreError};

/// Each fragment counts as at least this many bytes in [`ReplicaStore::scrub_fragments`].
const MIN_SCRUB_ITEM_BYTES: usize = 4096;

/// Has each keyspace with an unreadable fragment.
pub(crate) type CorruptSegments = Mutex<BTreeMap<KeyspaceId, ReadFailures>>;

#[derive(Default)]
pub(crate) struct ReadFailures {
    /// The segments with an unreadable fragment.
    segments: BTreeMap<SegmentId, SegmentFailures>,
}

/// A hot file, and an offset in it.
type FragmentLocation = (FileId, u64);

#[derive(Default)]
struct SegmentFailures {
    /// Whether bytes are wrong or missing. An I/O error does not show that.
    is_proven: bool,
    /// The fragments whose last read has failed with an I/O error.
    unreadable_fragments: BTreeSet<FragmentLocation>,
}

/// Where a scrub continues. The default value starts a pass.
#[derive(Debug, Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct ScrubCursor {
    group: GroupId,
    /// The first fragment row of `group` that is not yet verified.
    start_key: Bytes,
}

impl HotFiles {
    /// Reads and verifies a fragment of `segment_id`. A lasting failure is recorded as corruption.
    pub(crate) fn read_fragment(
        &self,
        keyspace: KeyspaceId,
        segment_id: SegmentId,
        fragment: &FragmentRecord,
    ) -> Result<Vec<u8>, StoreError> {
        let FragmentRecord { file_id, offset, summary } = *fragment;
        // A retry blocks the thread, and cannot save the repair of a keyspace that is known to be corrupt.
        let may_retry = !self.corrupt_segments.lock().contains_key(&keyspace);
        let result =
            self.read_range(file_id, offset, summary.byte_count as usize, may_retry).and_then(|data| {
                if compute_checksum(&data) == summary.checksum {
                    return Ok(data);
                }
                let path = get_file_path(file_id);
                Err(StoreError::Corrupt(format!(
                    "the fragment at offset {offset} of {path} has a wrong checksum"
                )))
            });
        match &result {
            Ok(_) if may_retry => {}
            Ok(_) => self.withdraw_read_error(keyspace, segment_id, (file_id, offset)),
            Err(error) => self.record_failure(
                keyspace,
                segment_id,
                Some((file_id, offset)).filter(|_| !error.is_corruption()),
                error,
            ),
        }
        result
    }

    /// `unreadable_fragment` is present for an I/O error, which does not show that any byte is wrong or missing.
    pub(crate) fn record_failure(
        &self,
        keyspace: KeyspaceId,
        segment_id: SegmentId,
        unreadable_fragment: Option<FragmentLocation>,
        error: &StoreError,
    ) {
        let mut corrupt_segments = self.corrupt_segments.lock();
        let failures =
            corrupt_segments.entry(keyspace).or_default().segments.entry(segment_id).or_insert_with(|| {
                tracing::error!(%error, "found a damaged fragment");
                SegmentFailures::default()
            });
        failures.is_proven |= unreadable_fragment.is_none();
        failures.unreadable_fragments.extend(unreadable_fragment);
    }

    fn withdraw_read_error(&self, keyspace: KeyspaceId, segment_id: SegmentId, fragment: FragmentLocation) {
        let mut corrupt_segments = self.corrupt_segments.lock();
        let Some(ReadFailures { segments }) = corrupt_segments.get_mut(&keyspace) else { return };
        let Some(failures) = segments.get_mut(&segment_id) else { return };
        failures.unreadable_fragments.remove(&fragment);
        if !failures.is_proven && failures.unreadable_fragments.is_empty() {
            tracing::info!(%segment_id, "a segment with an earlier read error is intact");
            segments.remove(&segment_id);
        }
        if segments.is_empty() {
            corrupt_segments.remove(&keyspace);
        }
    }
}

fn find_last_failure(
    machine: &MachineRecord,
    corrupt_segments: &BTreeMap<KeyspaceId, ReadFailures>,
) -> Option<SegmentId> {
    corrupt_segments.get(&machine.keyspace)?.segments.keys().next_back().copied()
}

fn needs_repair(machine: &MachineRecord, corrupt_segments: &BTreeMap<KeyspaceId, ReadFailures>) -> bool {
    find_last_failure(machine, corrupt_segments) >= Some(machine.header.first_uncommitted_segment)
}

impl ReplicaStore {
    /// Returns the groups with a known corrupt fragment that is in no object. Does not block.
    pub fn list_corrupt_groups(&self) -> Vec<GroupId> {
        let mut corrupt_segments = self.hot_files.corrupt_segments.lock();
        if corrupt_segments.is_empty() {
            return Vec::new();
        }
        let state = self.get_committed_state();
        let machines =
            state.groups.iter().filter_map(|(group, record)| Some((*group, record.machine.as_ref()?)));
        let mut corrupt_machines: Vec<_> = machines
            .filter(|(_, machine)| {
                let first_retained = machine.retained_segments.first().map(|range| range.start);
                find_last_failure(machine, &corrupt_segments)
                    >= first_retained.or(Some(machine.first_local_segment))
            })
            .collect();
        if corrupt_machines.is_empty() {
            corrupt_segments.clear();
        }
        corrupt_machines.retain(|(_, machine)| needs_repair(machine, &corrupt_segments));
        corrupt_machines.into_iter().map(|(group, _)| group).collect()
    }

    /// Returns the segments of `machine` in which a read has failed. Does not block.
    pub(crate) fn list_damaged_segments(&self, machine: &MachineRecord) -> BTreeSet<SegmentId> {
        let corrupt_segments = self.hot_files.corrupt_segments.lock();
        corrupt_segments
            .get(&machine.keyspace)
            .map(|failures| failures.segments.keys().copied().collect())
            .unwrap_or_default()
    }

    /// Returns whether a fragment of `group` that is in no object has wrong or missing bytes. Does not block.
    pub fn has_proven_corruption(&self, group: GroupId) -> bool {
        let view = self.open_view(group);
        let Some(machine) = view.get_machine() else { return false };
        let corrupt_segments = self.hot_files.corrupt_segments.lock();
        corrupt_segments.get(&machine.keyspace).is_some_and(|ReadFailures { segments }| {
            segments.range(machine.header.first_uncommitted_segment..).any(|(_, failures)| failures.is_proven)
        })
    }

    /// Verifies about `byte_count` bytes of the fragments that are in no object, and records the
    /// corrupt ones. Returns the next cursor, or `None` at the end of the pass.
    pub fn scrub_fragments(
        &self,
        cursor: &ScrubCursor,
        byte_count: usize,
    ) -> Result<Option<ScrubCursor>, StoreError> {
        let state = self.get_committed_state();
        let mut remaining_bytes = byte_count;
        for (group, record) in state.groups.iter().filter(|(group, _)| *group >= cursor.group) {
            let Some(machine) = record.machine.as_ref().filter(|machine| machine.untiered_bytes > 0) else {
                continue;
            };
            let segments = machine.header.first_uncommitted_segment..SegmentId(u64::MAX);
            let mut range = get_fragment_range(machine.keyspace, segments);
            if *group == cursor.group {
                range.start = range.start.max(cursor.start_key.clone());
            }
            let mut next_cursor = None;
            visit_rows_until(&*state.rows, range, |key, value| {
                let fragment: FragmentRecord = codec::decode(&value)?;
                self.hot_files
                    .read_fragment(machine.keyspace, FragmentId::parse_segment_id(&key)?, &fragment)
                    .ok();
                let cost_bytes = MIN_SCRUB_ITEM_BYTES.max(fragment.summary.byte_count as usize);
                remaining_bytes = remaining_bytes.saturating_sub(cost_bytes);
                next_cursor = (remaining_bytes == 0)
                    .then(|| ScrubCursor { group: *group, start_key: get_successor(&key) });
                Ok(next_cursor.is_some())
            })?;
            if next_cursor.is_some() {
                return Ok(next_cursor);
            }
        }
        Ok(None)
    }

    /// Reads about `byte_count` bytes of rows from `start_key`, which verifies their blocks. Returns the next start
    /// key, or `None` after the last row.
    pub fn scrub_rows(&self, start_key: Bytes, byte_count: usize) -> Result<Option<Bytes>, StoreError> {
        let (mut remaining_bytes, mut next_key) = (byte_count, None);
        let range = start_key..Table::Replicated.get_range().end;
        visit_rows_until(&*self.get_committed_state().rows, range, |key, value| {
            remaining_bytes = remaining_bytes.saturating_sub(key.len() + value.len());
            next_key = (remaining_bytes == 0).then(|| get_successor(&key));
            Ok(next_key.is_some())
        })?;
        Ok(next_key)
    }
}
