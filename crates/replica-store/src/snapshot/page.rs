//! Cuts a view into pages: first the fragments that are in no confirmed object, then all rows or the changed ones.

use serde::{Deserialize, Serialize};
use tailwater_storage::RowChange;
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
    /// In ascending order of key. Only a delta has deletions.
    pub rows: Vec<RowChange>,
    /// Absent on the last page.
    pub(super) next_cursor: Option<Cursor>,
    /// Size of the keys, values and fragments.
    pub(super) byte_count: usize,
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
                None => visit_rows_until(&*view.rows, range, |key, value| {
                    Ok(page.add_row(key, Some(value), page_bytes))
                })?,
            }
        }
        page.next_cursor =
            page.next_cursor.map(|next| Cursor { start_key: next.start_key, ..cursor.clone() });
        Ok(page)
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
            if self.add_row(build_replicated_key(machine.row_keyspace, key), view.get(key)?, page_bytes) {
                break;
            }
        }
        Ok(())
    }

    /// Adds the row with the row store's `key`, and returns whether the page is full.
    fn add_row(&mut self, key: Bytes, value: Option<Bytes>, page_bytes: usize) -> bool {
        let byte_count = key.len() + value.as_ref().map_or(0, Bytes::len);
        self.rows.push((key.slice(KEYSPACE_PREFIX_BYTES..), value));
        self.finish_item(&key, byte_count, page_bytes)
    }

    /// Counts the item that was added for `key`, and returns whether the page is full.
    fn finish_item(&mut self, key: &[u8], byte_count: usize, page_bytes: usize) -> bool {
        self.byte_count += byte_count;
        let build_cursor = || Cursor { start_key: get_successor(key), ..Cursor::default() };
        self.next_cursor = (self.byte_count >= page_bytes).then(build_cursor);
        self.next_cursor.is_some()
    }

    /// Returns the memory of the rows.
    pub(super) fn get_row_bytes(&self) -> usize {
        let sizes = self.rows.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len));
        sizes.sum::<usize>() + self.rows.len() * ROW_OVERHEAD_BYTES
    }

    /// Returns the memory of the rows that name the fragments.
    pub(super) fn get_fragment_row_bytes(&self) -> usize {
        self.fragments.iter().map(|(_, fragment)| fragment.index.len() + 2 * ROW_OVERHEAD_BYTES).sum()
    }

    /// Checks what the writer assumes. `last_key` is the last row key of the earlier pages, and is advanced.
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
        let keys = last_key.iter().chain(self.rows.iter().map(|(key, _)| key));
        if !keys.is_sorted_by(|earlier, later| earlier < later) {
            return Err(FetchError::InvalidPage("row keys do not ascend"));
        }
        if let Some((key, _)) = self.rows.last() {
            *last_key = Some(key.clone());
        }
        Ok(())
    }
}
