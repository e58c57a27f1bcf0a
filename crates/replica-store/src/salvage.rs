//! Copies the intact groups of a corrupt row store into a new one. See `journal/row-salvage.md`.
//!
//! A group is kept only if its record and every block that could hold one of its rows or fragment rows are readable,
//! so a kept group has exactly its last checkpoint. The tables that all groups share are derived again, or start empty.

use std::collections::BTreeMap;
use std::ops::Range;

use tailwater_storage::{RowSnapshot, RowStore};
use tailwater_types::{Bytes, GroupId, UnixMillis, codec};

use crate::StoreError;
use crate::layout::{
    FORMAT_VERSION, FileId, FileRecord, FragmentId, FragmentRecord, GroupRecord, MachineRecord, Metadata,
    Table, build_file_contents_key, build_file_key, build_group_key, get_successor,
};
use crate::transaction::{Transaction, visit_rows};

/// The most fragments in a derived row of [`Table::FileContents`].
const FRAGMENTS_PER_CONTENTS_ROW: usize = 1024;

/// The byte range and the ID of each kept fragment of a hot file.
type FileFragments = Vec<(Range<u64>, FragmentId)>;

/// Fills the empty `target` with the intact ones of `groups`, for the same hot files and the same WAL as `source`.
///
/// Returns the other groups, which get `discarded_raft_state` and no state machine. Fails if the node-wide part of the
/// checkpoint is unreadable.
pub fn salvage_rows(
    source: &dyn RowSnapshot,
    target: &dyn RowStore,
    groups: impl Iterator<Item = GroupId>,
    discarded_raft_state: &Bytes,
    now: UnixMillis,
) -> Result<Vec<GroupId>, StoreError> {
    let mut transaction = Transaction::new(target.snapshot());
    transaction.put_encoded(Table::Metadata.build_key(&[]), salvage_metadata(source)?.encode());
    let (mut ranges, mut discarded_groups) = (Vec::new(), Vec::new());
    for group in groups {
        let row = match read_intact_group(source, group) {
            Ok(None) => continue,
            Ok(Some((row, record))) => {
                ranges.extend(record.machine.iter().flat_map(list_key_ranges));
                row
            }
            Err(error) if error.is_corruption() => {
                discarded_groups.push(group);
                GroupRecord::default().encode_row(discarded_raft_state)
            }
            Err(error) => return Err(error),
        };
        transaction.put_encoded(build_group_key(group), row);
    }
    ranges.sort_unstable_by(|left, right| left.start.cmp(&right.start));
    let (mut import, mut files) = (target.start_import(), BTreeMap::<FileId, FileFragments>::new());
    for range in ranges {
        visit_rows(source, range, |key, value| {
            if key[0] == Table::Fragments as u8 {
                let FragmentRecord { file_id, offset, summary } = codec::decode(&value)?;
                let byte_range = offset..offset + u64::from(summary.byte_count);
                files.entry(file_id).or_default().push((byte_range, FragmentId::parse_key(&key)?));
            }
            Ok(import.add_row(&key, &value)?)
        })?;
    }
    import.sync_rows()?;
    transaction.imports.push(import);
    for (file_id, fragments) in files {
        put_file_rows(&mut transaction, source, file_id, fragments, now);
    }
    transaction.commit(target)?;
    Ok(discarded_groups)
}

/// A lookup avoids the blocks of older runs, and a scan avoids the filters, so either can pass a corrupt block.
fn read_row(source: &dyn RowSnapshot, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
    let scan_key = |_| source.scan(key..&get_successor(key), 1).map(|mut rows| Some(rows.pop()?.1));
    Ok(source.get(key).or_else(scan_key)?)
}

/// Without the change log, the next snapshots are full ones. A start defers the trims of an empty trim queue.
fn salvage_metadata(source: &dyn RowSnapshot) -> Result<Metadata, StoreError> {
    let row = read_row(source, &Table::Metadata.build_key(&[]))?;
    match Metadata::decode(&row.ok_or_else(|| StoreError::Corrupt("it has no checkpoint".into()))?)? {
        (FORMAT_VERSION, metadata) => Ok(Metadata {
            trim_queue: metadata.trim_queue.end..metadata.trim_queue.end,
            change_log: metadata.change_log.end..metadata.change_log.end,
            change_log_bytes: 0,
            ..metadata
        }),
        (found, _) => Err(StoreError::UnsupportedVersion { found, supported: FORMAT_VERSION }),
    }
}

fn list_key_ranges(machine: &MachineRecord) -> [Range<Bytes>; 2] {
    [
        Table::Fragments.get_keyspace_range(machine.keyspace),
        Table::Replicated.get_keyspace_range(machine.row_keyspace),
    ]
}

/// Returns the row and the record of `group`, after reading all its other rows.
fn read_intact_group(
    source: &dyn RowSnapshot,
    group: GroupId,
) -> Result<Option<(Bytes, GroupRecord)>, StoreError> {
    let Some(row) = read_row(source, &build_group_key(group))? else { return Ok(None) };
    let record = GroupRecord::decode_from_row(&row)?;
    for range in record.machine.iter().flat_map(list_key_ranges) {
        visit_rows(source, range, |_, _| Ok(()))?;
    }
    Ok(Some((row, record)))
}

/// Adds the record and the contents of a hot file. If it may hold other bytes than `fragments`, it counts as trimmed
/// `now`, so that maintenance erases them.
fn put_file_rows(
    transaction: &mut Transaction,
    source: &dyn RowSnapshot,
    file_id: FileId,
    mut fragments: FileFragments,
    now: UnixMillis,
) {
    fragments.sort_unstable_by_key(|(byte_range, _)| byte_range.start);
    let mut end_offset = 0;
    for chunk in fragments.chunks(FRAGMENTS_PER_CONTENTS_ROW) {
        end_offset = chunk[chunk.len() - 1].0.end;
        let fragment_ids: Vec<_> = chunk.iter().map(|(_, fragment_id)| fragment_id).collect();
        transaction.put_row(build_file_contents_key(file_id, end_offset), &fragment_ids);
    }
    let live_bytes = fragments.iter().map(|(byte_range, _)| byte_range.end - byte_range.start).sum();
    let saved_row = read_row(source, &build_file_key(file_id)).ok().flatten();
    let mut record = (saved_row.and_then(|row| codec::decode(&row).ok())).unwrap_or(FileRecord {
        byte_count: end_offset,
        fragment_bytes: end_offset,
        ..FileRecord::default()
    });
    if std::mem::replace(&mut record.live_bytes, live_bytes) != live_bytes {
        record.trim_times.get_or_insert((now, now));
    }
    transaction.put_row(build_file_key(file_id), &record);
}
