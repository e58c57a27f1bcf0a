//! Cuts a view into pages: first the fragments that are in no confirmed object, then all rows or the changed ones.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tailwater_storage::{ExportQuery, MAX_ROW_KEY_BYTES, RowChange};
use tailwater_streams::RowSource;
use tailwater_types::codec::compute_checksum;
use tailwater_types::{Bytes, LogIndex, SegmentId, codec};

use super::FetchError;
use crate::change_log::ChangeQuery;
use crate::confirmation::SnapshotSegments;
use crate::fragment::EncodedFragment;
use crate::layout::{
    FragmentId, FragmentRecord, KEYSPACE_PREFIX_BYTES, MachineRecord, Table, build_replicated_key,
    get_fragment_range, get_successor,
};
use crate::staging::SealedSegments;
use crate::transaction::visit_rows_until;
use crate::{GroupView, StagedSnapshot, StoreError};

/// Most rows in a page of a delta, which bounds the memory for merging the change records.
const MAX_CHANGED_ROW_COUNT: usize = 4096;
/// Memory of a received row besides its key and value: the list entry and two allocations.
const ROW_OVERHEAD_BYTES: usize = size_of::<RowChange>() + 32;

/// What a receiver states to get a delta.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct DeltaBase {
    /// The log index of the receiver's checkpoint.
    pub applied_index: LogIndex,
    /// The source sends all rows if its change records since `applied_index` exceed this size.
    pub max_record_bytes: usize,
    pub untiered_segments: SealedSegments,
}

/// Where a page starts.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Cursor {
    /// The lowest key in the source's row store that is not yet sent.
    start_key: Bytes,
    /// Absent in a full snapshot.
    pub base: Option<DeltaBase>,
    segments: SnapshotSegments,
}

impl Cursor {
    /// Returns the cursor of the first page: of a delta if `view` has all changes since `base`.
    pub(super) fn create_first(
        view: &GroupView,
        segments: SnapshotSegments,
        base: Option<DeltaBase>,
    ) -> Result<Self, StoreError> {
        let mut cursor = Self { segments, ..Self::default() };
        if let Some((machine, base)) = view.get_machine().zip(base)
            && build_query(base, &[], 1).find_keys(&*view.rows, machine)?.is_some()
        {
            cursor.base = Some(base);
        }
        Ok(cursor)
    }
}

fn build_query(base: DeltaBase, start_key: &[u8], max_key_count: usize) -> ChangeQuery<'_> {
    let DeltaBase { applied_index: base_index, max_record_bytes, .. } = base;
    ChangeQuery { base_index, start_key, max_key_count, max_record_bytes }
}

/// A part of a snapshot.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Page {
    /// In the order of the source's fragment rows.
    pub fragments: Vec<(SegmentId, EncodedFragment)>,
    /// Those of a full snapshot, for a [`tailwater_storage::RowDecoder`].
    pub encoded_rows: Bytes,
    /// Those of a delta, in ascending order of key.
    pub changed_rows: Vec<RowChange>,
    /// Absent on the last page.
    pub(super) next_cursor: Option<Cursor>,
    /// Size of the rows and fragments.
    pub(super) byte_count: usize,
    /// The rate at which the source must send all its snapshots.
    pub(super) min_bytes_per_second: u64,
}

impl Page {
    /// Reads from `cursor` until the page has at least `page_bytes`.
    pub(super) fn read(view: &GroupView, cursor: &Cursor, page_bytes: usize) -> Result<Self, StoreError> {
        let mut page = Self::default();
        let Some(machine) = view.get_machine() else { return Ok(page) };
        let kept_end = cursor.base.and_then(|base| base.untiered_segments.find_kept_end(&machine.header));
        for segments in cursor.segments.omit_before(kept_end).iter_ranges() {
            let mut range = get_fragment_range(machine.keyspace, segments);
            range.start = range.start.max(cursor.start_key.clone());
            if page.next_cursor.is_some() || range.is_empty() {
                continue;
            }
            visit_rows_until(&*view.rows, range, |key, value| {
                let record: FragmentRecord = codec::decode(&value)?;
                let segment_id = FragmentId::parse_segment_id(&key)?;
                let data =
                    Bytes::from(view.hot_files.read_fragment(machine.keyspace, segment_id, &record)?);
                let index = Bytes::copy_from_slice(record.summary.index);
                let byte_count = data.len() + index.len();
                let fragment = EncodedFragment { data, checksum: record.summary.checksum, index };
                page.fragments.push((segment_id, fragment));
                Ok(page.finish_item(&key, byte_count, page_bytes))
            })?;
        }
        if page.next_cursor.is_none() {
            let mut range = Table::Replicated.get_keyspace_range(machine.row_keyspace);
            range.start = range.start.max(cursor.start_key.clone());
            match cursor.base {
                Some(base) => page.add_changed_rows(view, machine, base, &range.start, page_bytes)?,
                None => page.add_encoded_rows(view, range, page_bytes)?,
            }
        }
        page.next_cursor =
            page.next_cursor.map(|next| Cursor { start_key: next.start_key, ..cursor.clone() });
        Ok(page)
    }

    pub(crate) fn is_last(&self) -> bool {
        self.next_cursor.is_none()
    }

    fn add_encoded_rows(
        &mut self,
        view: &GroupView,
        range: Range<Bytes>,
        page_bytes: usize,
    ) -> Result<(), StoreError> {
        let export = view.rows.export_rows(ExportQuery {
            start_key: &range.start,
            end_key: &range.end,
            prefix_length: KEYSPACE_PREFIX_BYTES,
            max_bytes: page_bytes.saturating_sub(self.byte_count),
        })?;
        self.byte_count += export.rows.len();
        self.encoded_rows = export.rows.into();
        self.next_cursor = export.next_key.map(|start_key| Cursor { start_key, ..Cursor::default() });
        Ok(())
    }

    fn add_changed_rows(
        &mut self,
        view: &GroupView,
        machine: &MachineRecord,
        base: DeltaBase,
        start_key: &[u8],
        page_bytes: usize,
    ) -> Result<(), StoreError> {
        let start_key = start_key.get(KEYSPACE_PREFIX_BYTES..).unwrap_or_default();
        let keys = build_query(base, start_key, MAX_CHANGED_ROW_COUNT).find_keys(&*view.rows, machine)?;
        let keys = keys.ok_or_else(|| StoreError::Corrupt("a view has lost a change record".into()))?;
        for (index, key) in keys.iter().enumerate() {
            let page_bytes = if index + 1 == MAX_CHANGED_ROW_COUNT { 0 } else { page_bytes };
            let (stored_key, value) = (build_replicated_key(machine.row_keyspace, key), view.get(key)?);
            let byte_count = stored_key.len() + value.as_ref().map_or(0, Bytes::len);
            self.changed_rows.push((key.clone(), value));
            if self.finish_item(&stored_key, byte_count, page_bytes) {
                break;
            }
        }
        Ok(())
    }

    /// Counts the item that was added for `key`, and returns whether the page is full.
    fn finish_item(&mut self, key: &[u8], byte_count: usize, page_bytes: usize) -> bool {
        self.byte_count += byte_count;
        let build_cursor = || Cursor { start_key: get_successor(key), ..Cursor::default() };
        self.next_cursor = (self.byte_count >= page_bytes).then(build_cursor);
        self.next_cursor.is_some()
    }

    /// Returns the memory of the changed rows.
    pub(crate) fn get_row_bytes(&self) -> usize {
        let sizes =
            self.changed_rows.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len));
        sizes.sum::<usize>() + self.changed_rows.len() * ROW_OVERHEAD_BYTES
    }

    /// Returns the memory of the rows that name the fragments.
    pub(super) fn get_fragment_row_bytes(&self) -> usize {
        self.fragments.iter().map(|(_, fragment)| fragment.index.len() + 2 * ROW_OVERHEAD_BYTES).sum()
    }

    /// Checks what the writer assumes, except in `encoded_rows`. `last_key` is the last changed key of the earlier pages, and is advanced.
    pub(super) fn verify(
        &self,
        snapshot: &StagedSnapshot,
        last_key: &mut Option<Bytes>,
    ) -> Result<(), FetchError> {
        let SnapshotSegments { first_segment, retained_segments } = &snapshot.segments;
        if snapshot.header.as_ref().is_some_and(|header| *first_segment > header.first_uncommitted_segment) {
            return Err(FetchError::InvalidPage("the snapshot omits an uncommitted segment"));
        }
        if retained_segments.last().is_some_and(|range| range.end > *first_segment) {
            return Err(FetchError::InvalidPage("a retained segment follows the snapshot's first segment"));
        }
        let segments = snapshot.segments.omit_before(snapshot.find_kept_end());
        for (segment_id, fragment) in &self.fragments {
            if snapshot.header.as_ref().is_none_or(|header| *segment_id > header.open_segment)
                || !segments.iter_ranges().any(|range| range.contains(segment_id))
            {
                return Err(FetchError::InvalidPage("a fragment is outside the snapshot's segments"));
            }
            if compute_checksum(&fragment.data) != fragment.checksum {
                return Err(FetchError::InvalidPage("a fragment has a wrong checksum"));
            }
        }
        let foreign_length =
            if snapshot.is_delta() { self.encoded_rows.len() } else { self.changed_rows.len() };
        if foreign_length > 0 {
            return Err(FetchError::InvalidPage("the rows belong to another kind of snapshot"));
        }
        if self.changed_rows.iter().any(|(key, _)| KEYSPACE_PREFIX_BYTES + key.len() > MAX_ROW_KEY_BYTES) {
            return Err(FetchError::InvalidPage("a key is too long"));
        }
        let keys = last_key.iter().chain(self.changed_rows.iter().map(|(key, _)| key));
        if !keys.is_sorted_by(|earlier, later| earlier < later) {
            return Err(FetchError::InvalidPage("row keys do not ascend"));
        }
        if let Some((key, _)) = self.changed_rows.last() {
            *last_key = Some(key.clone());
        }
        Ok(())
    }
}
