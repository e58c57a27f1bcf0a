//! Lookups for expiry, compaction, erasure and deletion. They may block, so they run off the shard.
//!
//! Each starts at a position that the caller supplies, so none passes over rows that were processed
//! earlier, or over the row store's records of their deletion.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use tailwater_types::{ObjectDescriptor, ObjectKey, SegmentId, StreamId, StreamName, Term, UnixMillis};

use crate::archive::DueTimes;
use crate::changes::{CapturedChanges, GroupChanges};
use crate::keys::{self, RowKey};
use crate::lookup::{RowSource, scan_values};
use crate::manifest::QueuedDeletion;
use crate::rows::{Tombstone, TombstoneKind, decode_value};

/// One of the two indexes of streams by time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ExpiryIndex {
    /// By the wall-clock deadline: `Stream-Expires-At`, or a `Stream-TTL` from before the service clock started.
    Deadline,
    /// By the service time at which `Stream-TTL` ends.
    Idle,
    /// By the service time of the last append.
    Retention,
}

/// A position in an [`ExpiryIndex`].
pub type ExpiryPosition = (UnixMillis, StreamId);

/// Returns up to `limit` streams from `start` that `index` lists at or before `last_time`.
///
/// The index is maintained lazily, so a candidate need not have expired. [`crate::Command::Expire`]
/// either removes it or moves its index row.
pub fn list_expiry_candidates(
    rows: &(impl RowSource + ?Sized),
    index: ExpiryIndex,
    start: ExpiryPosition,
    last_time: UnixMillis,
    limit: usize,
) -> io::Result<Vec<(ExpiryPosition, StreamName)>> {
    let tag = match index {
        ExpiryIndex::Deadline => keys::DEADLINE_TAG,
        ExpiryIndex::Idle => keys::IDLE_TAG,
        ExpiryIndex::Retention => keys::RETENTION_TAG,
    };
    if start.0 > last_time {
        return Ok(Vec::new());
    }
    let start = keys::build_expiry_key(tag, start.0, start.1);
    let end = RowKey::new(tag).add_number(last_time.0).build_upper_bound();
    let decode_row = |(key, value): &(Bytes, Bytes)| {
        let [time, stream_id] = keys::decode_numbers(key)?;
        Ok(((UnixMillis(time), StreamId(stream_id)), decode_value(value)?))
    };
    rows.scan(&start..&end, limit)?.iter().map(decode_row).collect()
}

/// Returns the earliest time among the `put_keys` of each [`ExpiryIndex`].
fn find_first_expiry_times<'a>(put_keys: impl Iterator<Item = &'a [u8]>) -> DueTimes {
    let mut times = DueTimes::default();
    for key in put_keys {
        let first_time = match key[0] {
            keys::DEADLINE_TAG => &mut times.deadline,
            keys::IDLE_TAG => &mut times.idle,
            keys::RETENTION_TAG => &mut times.retention,
            _ => continue,
        };
        *first_time = UnixMillis(keys::decode_numbers(key).map_or(0, |[time]| time)).min(*first_time);
    }
    times
}

impl CapturedChanges {
    /// Returns the earliest time at which these changes add a row to each [`ExpiryIndex`].
    pub fn find_first_expiry_times(&self) -> DueTimes {
        find_first_expiry_times(self.writes.iter_puts().map(|(key, _)| key))
    }
}

impl GroupChanges {
    /// See [`CapturedChanges::find_first_expiry_times`].
    pub fn find_first_expiry_times(&self) -> DueTimes {
        find_first_expiry_times(
            self.rows.iter().filter(|(_, value)| value.is_some()).map(|(key, _)| &key[..]),
        )
    }
}

/// Returns up to `limit` manifest entries, from the first that ends at or after `segment_id`.
pub fn list_objects(
    rows: &(impl RowSource + ?Sized),
    segment_id: SegmentId,
    limit: usize,
) -> io::Result<Vec<ObjectDescriptor>> {
    let end = RowKey::new(keys::MANIFEST_TAG).build_upper_bound();
    scan_values(rows, &keys::build_manifest_key(segment_id), &end, limit)
}

/// Returns whether `key` is in the manifest or in the delete queue.
pub fn is_object_referenced(rows: &(impl RowSource + ?Sized), key: ObjectKey) -> io::Result<bool> {
    Ok(rows.get(&keys::build_reference_key(key))?.is_some())
}

/// Returns the keys in the manifest and in the delete queue, in ascending order.
pub fn list_referenced_keys(rows: &(impl RowSource + ?Sized)) -> io::Result<Vec<ObjectKey>> {
    let start = RowKey::new(keys::REFERENCE_TAG);
    let end = RowKey::new(keys::REFERENCE_TAG).build_upper_bound();
    let decode_row = |(key, _): &(Bytes, Bytes)| {
        let [epoch, term, attempt] = keys::decode_numbers(key)?;
        Ok(ObjectKey { epoch: epoch.try_into().map_err(io::Error::other)?, term: Term(term), attempt })
    };
    rows.scan(&start..&end, usize::MAX)?.iter().map(decode_row).collect()
}

/// Returns up to `limit` entries of the delete queue, from the one at `first_index`.
pub fn list_queued_deletions(
    rows: &(impl RowSource + ?Sized),
    first_index: u64,
    limit: usize,
) -> io::Result<Vec<QueuedDeletion>> {
    let end = RowKey::new(keys::DELETION_TAG).build_upper_bound();
    scan_values(rows, &keys::build_deletion_key(first_index), &end, limit)
}

/// Returns up to `limit` tombstones of `segments` in key order, starting after `previous`.
pub fn list_tombstones(
    rows: &(impl RowSource + ?Sized),
    segments: Range<SegmentId>,
    previous: Option<&Tombstone>,
    limit: usize,
) -> io::Result<Vec<Tombstone>> {
    let build_bound = |segment: SegmentId| RowKey::new(keys::TOMBSTONE_TAG).add_number(segment.0);
    let start = previous.map_or(build_bound(segments.start), |previous| previous.build_key().add_bytes(&[0]));
    scan_values(rows, &start, &build_bound(segments.end), limit)
}

/// Returns up to `limit` keys, above `previous_key`, of the rows that become garbage once `tombstone`
/// is erased. The tombstone's own key is the highest, so an interrupted purge can be repeated.
pub fn list_garbage_keys(
    rows: &(impl RowSource + ?Sized),
    tombstone: &Tombstone,
    previous_key: &[u8],
    limit: usize,
) -> io::Result<Vec<Bytes>> {
    let mut garbage_keys = Vec::new();
    if let TombstoneKind::Deleted { has_spilled_rows: true }
    | TombstoneKind::DeletedByName { has_spilled_rows: true, .. } = tombstone.kind
    {
        let stream_id = tombstone.stream_id.0;
        for tag in [keys::EXTENT_PAGE_TAG, keys::PRODUCER_TAG, keys::SEQUENCE_PAGE_TAG] {
            let start = RowKey::new(tag).add_number(stream_id).to_vec().max([previous_key, &[0]].concat());
            let end = RowKey::new(tag).add_number(stream_id + 1);
            if start[..] < end[..] && garbage_keys.len() < limit {
                let page = rows.scan(&start..&end, limit - garbage_keys.len())?;
                garbage_keys.extend(page.into_iter().map(|(key, _)| key));
            }
        }
    }
    let tombstone_key = tombstone.build_key();
    if garbage_keys.len() < limit && previous_key < &tombstone_key[..] {
        garbage_keys.push(Bytes::copy_from_slice(&tombstone_key));
    }
    Ok(garbage_keys)
}
