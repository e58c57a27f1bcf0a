//! Cuts a view into pages: first the fragments that are in no object, then the rows.

use serde::{Deserialize, Serialize};
use tailwater_streams::GroupHeader;
use tailwater_types::{Bytes, SegmentId, codec};

use super::FetchError;
use crate::fragment::{EncodedFragment, compute_checksum};
use crate::layout::{
    FragmentId, FragmentRecord, GENERATION_PREFIX_BYTES, Table, get_fragment_range, get_successor,
};
use crate::transaction::visit_rows_until;
use crate::{GroupView, StoreError};

/// Where a page starts. Only the source interprets it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Cursor {
    /// The lowest key in the source's row store that is not yet sent.
    start_key: Bytes,
}

/// A part of a snapshot.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Page {
    /// In the order of the source's fragment rows.
    pub fragments: Vec<(SegmentId, EncodedFragment)>,
    /// In ascending order of key.
    pub rows: Vec<(Bytes, Bytes)>,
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
        let segments = machine.header.first_uncommitted_segment..SegmentId(u64::MAX);
        let mut range = get_fragment_range(machine.generation, segments);
        range.start = range.start.max(cursor.start_key.clone());
        visit_rows_until(&*view.state.rows, range, |key, value| {
            let record: FragmentRecord = codec::decode(&value)?;
            let segment_id = FragmentId::parse_segment_id(&key)?;
            let data = Bytes::from(view.hot_files.read_fragment(machine.generation, segment_id, &record)?);
            let index = Bytes::copy_from_slice(record.summary.index);
            let byte_count = data.len() + index.len();
            let fragment = EncodedFragment { data, checksum: record.summary.checksum, index };
            page.fragments.push((segment_id, fragment));
            Ok(page.finish_item(&key, byte_count, page_bytes))
        })?;
        if page.next_cursor.is_none() {
            let mut range = Table::Replicated.get_generation_range(machine.generation);
            range.start = range.start.max(cursor.start_key.clone());
            visit_rows_until(&*view.state.rows, range, |key, value| {
                let byte_count = key.len() + value.len();
                page.rows.push((key.slice(GENERATION_PREFIX_BYTES..), value));
                Ok(page.finish_item(&key, byte_count, page_bytes))
            })?;
        }
        Ok(page)
    }

    /// Counts the item that was added for `key`, and returns whether the page is full.
    fn finish_item(&mut self, key: &[u8], byte_count: usize, page_bytes: usize) -> bool {
        self.byte_count += byte_count;
        self.next_cursor = (self.byte_count >= page_bytes).then(|| Cursor { start_key: get_successor(key) });
        self.next_cursor.is_some()
    }

    /// Checks what the writer assumes. `last_key` is the last row key of the earlier pages, and is advanced.
    pub(super) fn verify(
        &self,
        header: Option<&GroupHeader>,
        last_key: &mut Option<Bytes>,
    ) -> Result<(), FetchError> {
        for (segment_id, fragment) in &self.fragments {
            let segments = header.map(|header| header.first_uncommitted_segment..=header.open_segment);
            if !segments.is_some_and(|segments| segments.contains(segment_id)) {
                return Err(FetchError::InvalidPage(
                    "a fragment is outside the header's uncommitted segments",
                ));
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
