//! Consistent reads of one group's checkpointed state.

use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use tailwater_segment::{Footer, SegmentIdentity, merge_runs};
use tailwater_storage::RowSnapshot;
use tailwater_streams::{GroupHeader, RowSource, find_segment_checksum};
use tailwater_types::{
    Bytes, DataChecksum, GroupId, ProducerTuple, ReceiptRun, SegmentId, StreamId, StreamOffset, StreamRun,
    codec,
};

use crate::hot_files::HotFiles;
use crate::layout::{
    FragmentRecord, GroupRecord, KEYSPACE_PREFIX_BYTES, KeyspaceId, MachineRecord, build_group_key,
    build_replicated_key, decode_raft_state, get_fragment_range,
};
use crate::non_blocking::NonBlockingRows;
use crate::store::{CommittedState, get_replicated_row};
use crate::transaction::visit_rows_until;
use crate::writer::FilePin;
use crate::{StagedSnapshot, StoreError};

/// Every fragment repeats the names of its streams, so a segment's runs are merged while it is read.
const MAX_UNMERGED_RUN_COUNT: usize = 16_384;
/// The end of a fragment that is read for its footer, which has about 25 bytes for each block.
const FRAGMENT_SUFFIX_BYTES: u64 = 2 << 10;

/// The result of [`GroupView::find_hot_receipt`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum HotReceipt {
    /// The run with the receipt.
    Found(ReceiptRun),
    /// The segment is local and has no such receipt.
    Absent,
    /// The segment is trimmed on this node; it is in an object.
    NotLocal,
}

/// One group as of one checkpoint. Later checkpoints do not affect it.
///
/// A view keeps that checkpoint's hot files on disk until it is dropped. Reads block on disk.
#[derive(Clone)]
pub struct GroupView {
    pub(crate) group: GroupId,
    record: Option<Arc<GroupRecord>>,
    pub(crate) rows: Arc<dyn RowSnapshot>,
    /// The same as `rows`, if the view must not block.
    non_blocking_rows: Option<Arc<NonBlockingRows>>,
    _file_pins: Arc<[FilePin]>,
    pub(crate) hot_files: Arc<HotFiles>,
}

impl GroupView {
    pub(crate) fn new(group: GroupId, state: &CommittedState, hot_files: Arc<HotFiles>) -> Self {
        Self {
            group,
            record: state.get_group(group).cloned(),
            rows: state.rows.clone(),
            non_blocking_rows: None,
            _file_pins: state.file_pins.clone(),
            hot_files,
        }
    }

    pub(crate) fn with_non_blocking_rows(self, rows: Arc<NonBlockingRows>) -> Self {
        Self { rows: rows.clone(), non_blocking_rows: Some(rows), ..self }
    }

    /// Returns the header, or `None` if the state machine is empty or removed.
    pub fn get_header(&self) -> Option<&GroupHeader> {
        self.get_machine().map(|machine| &machine.header)
    }

    /// Reads the Raft state that was saved with this view, or `None` if the group has no checkpoint.
    pub fn get_raft_state(&self) -> Result<Option<Bytes>, StoreError> {
        let read_state = |_| decode_raft_state(self.group, self.rows.get(&build_group_key(self.group))?);
        self.get_record().map(read_state).transpose()
    }

    /// Returns whether this view holds everything that was checkpointed of `segment_id`.
    pub fn is_segment_local(&self, segment_id: SegmentId) -> bool {
        self.get_local_keyspace(segment_id).is_some()
    }

    /// Reads `range`, which this view's rows locate in `segment_id`.
    ///
    /// Returns `None` if the segment is not local, and [`StoreError::Corrupt`] if it lacks any byte.
    pub fn read_hot_range(
        &self,
        segment_id: SegmentId,
        stream_id: StreamId,
        range: Range<StreamOffset>,
    ) -> Result<Option<Bytes>, StoreError> {
        let Some(keyspace) = self.get_local_keyspace(segment_id) else { return Ok(None) };
        let mut output = Vec::with_capacity((range.end - range.start) as usize);
        let mut next_offset = range.start;
        self.visit_fragments_until(keyspace, segment_id, |fragment| {
            if fragment.summary.find_range(stream_id)?.is_some_and(|stored| stored.contains(&next_offset)) {
                let unread = next_offset..range.end;
                next_offset = match self.copy_cached_blocks(
                    segment_id,
                    fragment,
                    stream_id,
                    unread.clone(),
                    &mut output,
                ) {
                    Some(end_offset) => end_offset,
                    None => {
                        self.copy_from_whole_fragment(segment_id, fragment, stream_id, unread, &mut output)?
                    }
                };
            }
            Ok(next_offset >= range.end)
        })?;
        if next_offset < range.end {
            let group = self.group;
            return Err(StoreError::Corrupt(format!(
                "segment {segment_id} of group {group} lacks offset {next_offset} of stream {stream_id}"
            )));
        }
        Ok(Some(output.into()))
    }

    /// Like [`Footer::copy_range`], and reads only the footer and the blocks of `range`. Returns `None` unless they are
    /// intact and in the page cache.
    fn copy_cached_blocks(
        &self,
        segment_id: SegmentId,
        fragment: &FragmentRecord,
        stream_id: StreamId,
        range: Range<StreamOffset>,
        output: &mut Vec<u8>,
    ) -> Option<StreamOffset> {
        let read_bytes = |range: &Range<u64>| {
            let byte_count = (range.end - range.start) as usize;
            self.hot_files.try_read_range(fragment.file_id, fragment.offset + range.start, byte_count)
        };
        let byte_count = u64::from(fragment.summary.byte_count);
        let suffix_start = byte_count.saturating_sub(FRAGMENT_SUFFIX_BYTES);
        let suffix = read_bytes(&(suffix_start..byte_count))?;
        let identity = SegmentIdentity::for_fragment(self.group, segment_id);
        let footer = Footer::decode_authenticated(&suffix, identity, fragment.summary.checksum).ok()?;
        let span =
            footer.find_blocks(stream_id, range.clone()).filter(|span| span.byte_range.end <= byte_count)?;
        if let Some(rows) = &self.non_blocking_rows {
            rows.charge_lookup(span.decoded_byte_count)?;
        }
        let blocks = match span.byte_range.start.checked_sub(suffix_start) {
            Some(start) => Cow::Borrowed(get_slice(&suffix, &(start..span.byte_range.end - suffix_start))),
            None => Cow::Owned(read_bytes(&span.byte_range)?),
        };
        footer.copy_range(&span, &blocks, stream_id, range, output).ok()
    }

    /// Like [`Footer::copy_range`]. One request to the disk also caches the fragment for the readers of its other streams.
    fn copy_from_whole_fragment(
        &self,
        segment_id: SegmentId,
        fragment: &FragmentRecord,
        stream_id: StreamId,
        range: Range<StreamOffset>,
        output: &mut Vec<u8>,
    ) -> Result<StreamOffset, StoreError> {
        let (footer, data) = self.load_fragment(segment_id, fragment)?;
        let Some(span) = footer.find_blocks(stream_id, range.clone()) else { return Ok(range.start) };
        Ok(footer.copy_range(&span, get_slice(&data, &span.byte_range), stream_id, range, output)?)
    }

    /// Looks for the receipt of the append with the tuple `producer` in `segment_id`.
    pub fn find_hot_receipt(
        &self,
        segment_id: SegmentId,
        stream_id: StreamId,
        producer: &ProducerTuple,
    ) -> Result<HotReceipt, StoreError> {
        let Some(keyspace) = self.get_local_keyspace(segment_id) else { return Ok(HotReceipt::NotLocal) };
        let mut receipts = None;
        self.visit_fragments_until(keyspace, segment_id, |fragment| {
            if fragment.summary.find_range(stream_id)?.is_some() {
                let (footer, data) = self.load_fragment(segment_id, fragment)?;
                for span in footer.find_receipt_blocks(stream_id) {
                    let blocks = get_slice(&data, &span.byte_range);
                    receipts = footer.find_receipt(&span, blocks, stream_id, producer)?;
                    if receipts.is_some() {
                        return Ok(true);
                    }
                }
            }
            Ok(false)
        })?;
        Ok(receipts.map_or(HotReceipt::Absent, HotReceipt::Found))
    }

    /// Returns the merged runs of a segment, or `None` unless it is both sealed and local in this view.
    pub fn read_segment(&self, segment_id: SegmentId) -> Result<Option<Vec<StreamRun>>, StoreError> {
        let is_sealed = self.get_header().is_some_and(|header| segment_id < header.open_segment);
        if is_sealed { self.read_local_runs(segment_id) } else { Ok(None) }
    }

    /// Returns the checksum of `runs`, which [`Self::read_segment`] has returned. If apply has computed another one,
    /// it fails, and records the segment as corrupt.
    pub fn verify_segment(
        &self,
        segment_id: SegmentId,
        runs: &[StreamRun],
    ) -> Result<DataChecksum, StoreError> {
        let checksum =
            runs.iter().map(|run| DataChecksum::compute(run.stream_id, run.start_offset, &run.data)).sum();
        match find_segment_checksum(self, segment_id)?.zip(self.get_machine()) {
            Some((expected, machine)) if expected != checksum => {
                let error = StoreError::Corrupt(format!(
                    "segment {segment_id} of group {} has {checksum:x?}; expected {expected:x?}",
                    self.group
                ));
                self.hot_files.record_failure(machine.keyspace, segment_id, None, &error);
                Err(error)
            }
            _ => Ok(checksum),
        }
    }

    /// Like [`Self::read_segment`], also for the checkpointed part of the open segment.
    pub fn read_local_runs(&self, segment_id: SegmentId) -> Result<Option<Vec<StreamRun>>, StoreError> {
        let Some(keyspace) = self.get_local_keyspace(segment_id) else { return Ok(None) };
        let (mut runs, mut merged_count) = (Vec::new(), 0);
        self.visit_fragments_until(keyspace, segment_id, |fragment| {
            let (footer, data) = self.load_fragment(segment_id, fragment)?;
            runs.extend(footer.decode_runs(&data, u64::MAX)?);
            if runs.len() >= 2 * merged_count + MAX_UNMERGED_RUN_COUNT {
                runs = merge_runs(std::mem::take(&mut runs))?;
                merged_count = runs.len();
            }
            Ok(false)
        })?;
        Ok(Some(merge_runs(runs)?))
    }

    /// Applies [`GroupHeader::rebase_content_sum`] to `snapshot`, if it is a delta from this view's rows.
    pub fn rebase_content_sum(&self, snapshot: &mut StagedSnapshot) -> io::Result<()> {
        if let (Some(delta), Some(machine), Some(base)) =
            (&snapshot.delta, &mut snapshot.machine, self.get_header())
        {
            machine.header.rebase_content_sum(base, self, &delta.rows)?;
            snapshot.header = Some(machine.header.clone());
        }
        Ok(())
    }

    pub(crate) fn get_record(&self) -> Option<&GroupRecord> {
        self.record.as_deref()
    }

    pub(crate) fn get_machine(&self) -> Option<&MachineRecord> {
        self.get_record()?.machine.as_ref()
    }

    fn get_local_keyspace(&self, segment_id: SegmentId) -> Option<KeyspaceId> {
        let machine = self.get_machine()?;
        (segment_id >= machine.header.restore.next_segment && machine.has_segment(segment_id))
            .then_some(machine.keyspace)
    }

    /// Calls `visit` with the segment's fragments, oldest first, until it returns true.
    fn visit_fragments_until(
        &self,
        keyspace: KeyspaceId,
        segment_id: SegmentId,
        mut visit: impl FnMut(&FragmentRecord) -> Result<bool, StoreError>,
    ) -> Result<(), StoreError> {
        let range = get_fragment_range(keyspace, segment_id..SegmentId(segment_id.0 + 1));
        visit_rows_until(&*self.rows, range, |_, value| visit(&codec::decode(&value)?))
    }

    fn load_fragment(
        &self,
        segment_id: SegmentId,
        fragment: &FragmentRecord,
    ) -> Result<(Footer, Vec<u8>), StoreError> {
        if self.non_blocking_rows.is_some() {
            return Err(StoreError::Io(io::ErrorKind::WouldBlock.into()));
        }
        let machine = self.get_machine().expect("a fragment belongs to a state machine");
        let data = self.hot_files.read_fragment(machine.keyspace, segment_id, fragment)?;
        Ok((Footer::decode_expected(&data, SegmentIdentity::for_fragment(self.group, segment_id))?, data))
    }
}

/// Returns an empty slice if `range` is out of bounds, which the segment decoder then reports.
fn get_slice<'a>(data: &'a [u8], range: &Range<u64>) -> &'a [u8] {
    data.get(range.start as usize..range.end as usize).unwrap_or_default()
}

impl RowSource for GroupView {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        get_replicated_row(&*self.rows, self.get_record(), key)
    }

    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        let Some(machine) = self.get_machine() else { return Ok(Vec::new()) };
        let start = build_replicated_key(machine.row_keyspace, range.start);
        let end = build_replicated_key(machine.row_keyspace, range.end);
        let rows = self.rows.scan(&start[..]..&end[..], limit)?;
        Ok(rows.into_iter().map(|(key, value)| (key.slice(KEYSPACE_PREFIX_BYTES..), value)).collect())
    }
}
