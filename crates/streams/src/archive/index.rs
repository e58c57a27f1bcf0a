//! The archive's own rows, and lookups in their checkpoints. These may block, so they run off the shard.

use std::io;

use bytes::Bytes;
use tailwater_types::{ObjectKey, StreamId, StreamName, UnixMillis};

use super::{ArchiveRunId, IndexPageRow, TableDescriptor};
use crate::header::GroupHeader;
use crate::keys::{self, RowKey};
use crate::lookup::{RowSource, scan_values};
use crate::rows::decode_value;

pub(super) fn build_page_prefix(run_id: ArchiveRunId) -> RowKey {
    RowKey::new(keys::INDEX_PAGE_TAG).add_number(run_id)
}

fn build_table_prefix(run_id: ArchiveRunId) -> RowKey {
    RowKey::new(keys::TABLE_TAG).add_number(run_id)
}

pub(super) fn build_table_key(run_id: ArchiveRunId, key: ObjectKey) -> RowKey {
    build_table_prefix(run_id).add_bytes(&keys::build_reference_key(key)[1..])
}

pub(super) fn build_dead_run_key(run_id: ArchiveRunId) -> RowKey {
    RowKey::new(keys::DEAD_RUN_TAG).add_number(run_id)
}

pub(crate) fn build_marker_key(stream_id: StreamId) -> RowKey {
    RowKey::new(keys::MARKER_TAG).add_number(stream_id.0)
}

/// Returns the first index page of a run whose last name is at or after `start`.
pub fn find_index_page(
    rows: &(impl RowSource + ?Sized),
    run_id: ArchiveRunId,
    start: &[u8],
) -> io::Result<Option<IndexPageRow>> {
    let prefix = build_page_prefix(run_id);
    Ok(scan_values(rows, &prefix.clone().add_bytes(start), &prefix.build_upper_bound(), 1)?.pop())
}

/// Returns up to `limit` keys of a run's index pages, above `previous_key`.
pub fn list_page_keys(
    rows: &(impl RowSource + ?Sized),
    run_id: ArchiveRunId,
    previous_key: &[u8],
    limit: usize,
) -> io::Result<Vec<Bytes>> {
    let prefix = build_page_prefix(run_id);
    let start = prefix.to_vec().max([previous_key, &[0]].concat());
    Ok(rows.scan(&start..&prefix.build_upper_bound(), limit)?.into_iter().map(|(key, _)| key).collect())
}

/// Returns the tables of a run, in ascending order of key.
pub fn list_tables(
    rows: &(impl RowSource + ?Sized),
    run_id: ArchiveRunId,
) -> io::Result<Vec<TableDescriptor>> {
    let prefix = build_table_prefix(run_id);
    scan_values(rows, &prefix, &prefix.build_upper_bound(), usize::MAX)
}

/// Returns the tables of the committed runs of `header`, newest run first.
pub fn list_live_tables(
    rows: &(impl RowSource + ?Sized),
    header: Option<&GroupHeader>,
) -> io::Result<Vec<TableDescriptor>> {
    let runs = header.map_or(&[][..], GroupHeader::get_archive_runs).iter().rev();
    Ok(runs.map(|run| list_tables(rows, run.run_id)).collect::<io::Result<Vec<_>>>()?.concat())
}

/// A run that was replaced or abandoned, and may still have rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DeadRun {
    /// The run.
    pub run_id: ArchiveRunId,
    /// When it died.
    pub time: UnixMillis,
}

/// Returns all dead runs, oldest first.
pub fn list_dead_runs(rows: &(impl RowSource + ?Sized)) -> io::Result<Vec<DeadRun>> {
    let prefix = RowKey::new(keys::DEAD_RUN_TAG);
    let decode_row = |(key, value): &(Bytes, Bytes)| {
        let [run_id] = keys::decode_numbers(key)?;
        Ok(DeadRun { run_id, time: decode_value(value)? })
    };
    rows.scan(&prefix..&prefix.build_upper_bound(), usize::MAX)?.iter().map(decode_row).collect()
}

/// Returns whether `name` has a stream row, which takes precedence over its records.
pub fn has_local_row(rows: &(impl RowSource + ?Sized), name: &StreamName) -> io::Result<bool> {
    Ok(rows.get(&keys::build_stream_key(name))?.is_some())
}

/// Returns whether the records of `stream_id` are those of a deleted stream.
pub fn has_deletion_marker(rows: &(impl RowSource + ?Sized), stream_id: StreamId) -> io::Result<bool> {
    Ok(rows.get(&build_marker_key(stream_id))?.is_some())
}

/// Visits up to `limit` markers from `first_id`. Returns those below [`super::ArchiveState::merged_marker_count`],
/// and the ID from which to continue.
pub fn list_merged_markers(
    rows: &(impl RowSource + ?Sized),
    merged_marker_count: u64,
    first_id: StreamId,
    limit: usize,
) -> io::Result<(Vec<StreamId>, Option<StreamId>)> {
    let end = RowKey::new(keys::MARKER_TAG).build_upper_bound();
    let marker_rows = rows.scan(&build_marker_key(first_id)..&end, limit)?;
    let (mut stream_ids, mut next_id) = (Vec::new(), first_id);
    for (key, value) in &marker_rows {
        let [stream_id] = keys::decode_numbers(key)?;
        stream_ids.extend((decode_value::<u64>(value)? < merged_marker_count).then_some(StreamId(stream_id)));
        next_id = StreamId(stream_id + 1);
    }
    Ok((stream_ids, (marker_rows.len() == limit).then_some(next_id)))
}
