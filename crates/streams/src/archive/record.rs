//! The record that a table has for a stream, and the choice of the streams to archive.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailwater_types::{Expiry, Query, StreamId, StreamName, StreamOffset, UnixMillis};
use xxhash_rust::xxh3::xxh3_128;

use super::{ArchiveLookup, DueTimes, Eviction, has_deletion_marker, has_local_row};
use crate::expiry::SUSPECT_INDEX_TIME;
use crate::header::GroupHeader;
use crate::keys::{self, RowKey};
use crate::listing::decode_name;
use crate::lookup::RowSource;
use crate::query::{QueryPlan, RowScan, plan_query};
use crate::rows::{Producer, StreamRow, decode_value, encode_value};
use crate::{GroupTime, ServiceMillis};

const SPILLED_TAGS: [u8; 3] = [keys::EXTENT_PAGE_TAG, keys::PRODUCER_TAG, keys::SEQUENCE_PAGE_TAG];
/// No spilled row is smaller, with its key.
const MIN_SPILLED_ROW_BYTES: usize = 8;
/// A call of [`select_idle_streams`] ends early once its records have this size.
const MAX_SELECTION_BYTES: usize = 256 << 10;

/// A record's encoding: the value of the stream row, and the stream's other rows in ascending order of key.
#[derive(Debug, Serialize, Deserialize)]
struct StoredRecord {
    stream_value: Bytes,
    spilled_rows: Vec<(Bytes, Bytes)>,
}

/// A decoded record. As a [`RowSource`], it has the rows of its stream and no others.
#[derive(Debug)]
pub struct ArchivedStream {
    name: StreamName,
    pub(crate) stream: StreamRow,
    pub(crate) stream_value: Bytes,
    pub(crate) spilled_rows: Vec<(Bytes, Bytes)>,
}

/// Returns the value that a replica of any release computes for `stream`, whichever one wrote its row.
fn encode_stream_row(stream: &StreamRow) -> Bytes {
    let mut value = Vec::new();
    encode_value(stream, &mut value);
    value.into()
}

fn hash_value(value: &[u8]) -> (u64, u64) {
    let hash = xxh3_128(value);
    (hash as u64, (hash >> 64) as u64)
}

fn is_spilled_key(key: &[u8], name: &StreamName, stream_id: StreamId) -> bool {
    *key == *keys::build_attributes_key(name)
        || SPILLED_TAGS.iter().any(|&tag| key.starts_with(&RowKey::new(tag).add_number(stream_id.0)))
}

impl Eviction {
    /// Returns whether the record has the state of `stream`.
    pub(crate) fn matches_stream(&self, stream: &StreamRow) -> bool {
        self.row_hash == hash_value(&encode_stream_row(stream))
            && self.spilled_keys.iter().all(|key| is_spilled_key(key, &self.name, stream.stream_id))
    }
}

impl ArchivedStream {
    /// Decodes the record of `name`.
    pub fn decode(name: StreamName, record: &[u8]) -> io::Result<Self> {
        let StoredRecord { stream_value, spilled_rows } = decode_value(record)?;
        let stream: StreamRow = decode_value(&stream_value)?;
        for (key, value) in &spilled_rows {
            if !is_spilled_key(key, &name, stream.stream_id) || value.is_empty() {
                let cause = format!("the record of stream {} has the row {key:?}", stream.stream_id);
                return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
            } else if key[0] == keys::PRODUCER_TAG {
                decode_value::<Producer>(value)?;
            }
        }
        Ok(Self { name, stream, stream_value, spilled_rows })
    }

    /// Returns the record of `lookup` if `name` resolves to it in the checkpoint with `rows` and `header`.
    pub fn resolve_in_checkpoint(
        rows: &(impl RowSource + ?Sized),
        header: &GroupHeader,
        name: &StreamName,
        lookup: &ArchiveLookup,
    ) -> io::Result<Option<Self>> {
        let record = lookup.record.as_ref().filter(|_| header.is_lookup_valid(lookup.version));
        let Some(archived) = record.map(|record| Self::decode(name.clone(), record)).transpose()? else {
            return Ok(None);
        };
        Ok(archived.is_current(rows)?.then_some(archived))
    }

    /// Returns whether the stream has neither a local row nor a deletion marker in `rows`.
    pub fn is_current(&self, rows: &(impl RowSource + ?Sized)) -> io::Result<bool> {
        Ok(!has_local_row(rows, &self.name)? && !has_deletion_marker(rows, self.get_stream_id())?)
    }

    /// Returns the stream's name.
    pub fn get_name(&self) -> &StreamName {
        &self.name
    }

    /// Returns the incarnation.
    pub fn get_stream_id(&self) -> StreamId {
        self.stream.stream_id
    }

    /// Returns the time under which the stream's expiry index would list it.
    pub fn get_due_times(&self) -> DueTimes {
        self.stream.get_due_times()
    }

    /// Plans a query about this stream.
    pub(crate) fn plan_query(&self, query: &Query, header: &GroupHeader, time: GroupTime) -> QueryPlan {
        let mut plan = plan_query(query, Some(&self.stream), header, time);
        if let QueryPlan::Stored(stored) = &mut plan {
            self.add_rows_to_scan(&mut stored.scan);
        }
        plan
    }

    /// Adds the rows that `scan` can read to its unsaved ones.
    pub(crate) fn add_rows_to_scan(&self, scan: &mut RowScan) {
        for (key, value) in self.iter_rows() {
            match key[0] {
                keys::EXTENT_PAGE_TAG => scan.unsaved_pages.put_encoded_row(&key, &value),
                keys::ATTRIBUTES_TAG => scan.unsaved_attributes.put_encoded_row(&key, &value),
                _ if scan.covers_key(&key) => scan.unsaved_rows.put_encoded_row(&key, &value),
                _ => {}
            }
        }
    }

    /// Drops the rows that no listing reads.
    pub(crate) fn retain_listed_rows(mut self) -> Self {
        self.spilled_rows.retain(|(key, _)| key[0] == keys::ATTRIBUTES_TAG);
        self
    }

    /// Iterates over all rows, in ascending order of key.
    fn iter_rows(&self) -> impl Iterator<Item = (Bytes, Bytes)> {
        let stream_key = Bytes::copy_from_slice(&keys::build_stream_key(&self.name));
        self.spilled_rows.iter().cloned().chain([(stream_key, self.stream_value.clone())])
    }

    /// Returns what [`super::ArchiveCommand::Evict`] needs to delete the local rows.
    pub fn into_eviction(self) -> Eviction {
        let spilled_keys = self.spilled_rows.into_iter().map(|(key, _)| key).collect();
        Eviction { name: self.name, row_hash: hash_value(&self.stream_value), spilled_keys }
    }
}

impl RowSource for ArchivedStream {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.iter_rows().find(|row| row.0 == key).map(|(_, value)| value))
    }

    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        Ok(self.iter_rows().filter(|(key, _)| range.contains(&&key[..])).take(limit).collect())
    }
}

impl StreamRow {
    pub(crate) fn get_due_times(&self) -> DueTimes {
        DueTimes::for_stream(self.expiry, self.get_index_time())
    }

    /// Returns the last time at which a request has restarted retention or the TTL.
    fn get_last_use_time(&self) -> ServiceMillis {
        let renewal_time = match self.expiry {
            Expiry::IdleSeconds(seconds) => {
                self.idle_deadline.saturating_sub(Self::get_idle_deadline(UnixMillis::ZERO, seconds).0)
            }
            Expiry::Retention | Expiry::At(_) => UnixMillis::ZERO,
        };
        let hold_end_time = self.find_ttl_hold().map_or(UnixMillis::ZERO, |hold| hold.end_time);
        self.lifecycle.last_append_time.max(renewal_time).max(hold_end_time)
    }
}

/// Returns whether no background work needs the local rows of `stream`.
pub(crate) fn is_evictable(header: &GroupHeader, stream: &StreamRow) -> bool {
    let (erasure, last_segment) = (&header.erasure, stream.extents.iter_segments().last());
    let has_tombstones = !erasure.segments.is_empty() || header.removed_bytes != erasure.erased_bytes;
    // The erasure of a trim reads the extent pages.
    let may_await_erasure = has_tombstones
        && stream.has_extent_pages
        && stream.lifecycle.start_offset > StreamOffset::ZERO
        && last_segment >= Some(erasure.segments.start);
    header.archive.as_ref().is_none_or(|archive| stream.stream_id <= archive.max_stream_id)
        && stream.check_visibility().is_ok()
        && stream.extension.as_ref().is_none_or(|extension| extension.indexed_timer.is_none())
        && !stream.has_feed_content_type()
        && stream.indexed_time != SUSPECT_INDEX_TIME
        && last_segment < Some(header.first_uncommitted_segment)
        && !may_await_erasure
}

/// Which of the streams that can be archived are worth it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SelectionPolicy {
    /// A stream that was used later stays.
    pub max_last_use_time: ServiceMillis,
    /// A stream that is due earlier stays.
    pub min_due_times: DueTimes,
    /// A stream with a larger record stays.
    pub max_record_bytes: usize,
    /// Whether to assume that a run starts now. The result then only shows whether one is needed.
    pub is_preview: bool,
}

/// Visits up to `limit` streams after `previous_name`. Returns the records of those to archive, in ascending order,
/// and the name after which to continue.
#[expect(clippy::type_complexity, reason = "callers destructure the pairs")]
pub fn select_idle_streams(
    rows: &(impl RowSource + ?Sized),
    header: &GroupHeader,
    policy: &SelectionPolicy,
    previous_name: Option<&StreamName>,
    limit: usize,
) -> io::Result<(Vec<(StreamName, Bytes)>, Option<StreamName>)> {
    let prefix = RowKey::new(keys::STREAM_TAG);
    let start = previous_name.map_or(prefix.clone(), |name| keys::build_stream_key(name).add_bytes(&[0]));
    let stream_rows = rows.scan(&start..&prefix.build_upper_bound(), limit)?;
    let header =
        &GroupHeader { archive: header.archive.clone().filter(|_| !policy.is_preview), ..header.clone() };
    let (mut records, mut byte_count) = (Vec::new(), 0);
    for (index, (key, value)) in stream_rows.iter().enumerate() {
        let stream: StreamRow = decode_value(value)?;
        if is_evictable(header, &stream)
            && stream.get_last_use_time() <= policy.max_last_use_time
            && !stream.get_due_times().is_any_before(policy.min_due_times)
            && let Some(record) = encode_record(rows, &decode_name(key)?, &stream, policy.max_record_bytes)?
        {
            byte_count += record.len();
            records.push((decode_name(key)?, record));
        }
        if index + 1 == limit || byte_count > MAX_SELECTION_BYTES {
            return Ok((records, Some(decode_name(key)?)));
        }
    }
    Ok((records, None))
}

/// Returns `None` if the record exceeds `max_bytes`.
fn encode_record(
    rows: &(impl RowSource + ?Sized),
    name: &StreamName,
    stream: &StreamRow,
    max_bytes: usize,
) -> io::Result<Option<Bytes>> {
    let mut spilled_rows = Vec::new();
    // A restore leaves sequence pages without `has_extent_pages`.
    let may_have_pages = |producer: &Producer| producer.segments.get_start() > 0;
    if stream.has_spilled_rows() || stream.producers.iter().any(may_have_pages) {
        for tag in SPILLED_TAGS {
            let [start, end] = [0, 1].map(|step| RowKey::new(tag).add_number(stream.stream_id.0 + step));
            spilled_rows.extend(rows.scan(&start..&end, max_bytes / MIN_SPILLED_ROW_BYTES + 1)?);
        }
    }
    if stream.get_attributes_location().is_some() {
        let key = Bytes::copy_from_slice(&keys::build_attributes_key(name));
        spilled_rows.extend(rows.get(&key)?.map(|value| (key, value)));
        spilled_rows.sort_unstable();
    }
    let mut record = Vec::new();
    encode_value(&StoredRecord { stream_value: encode_stream_row(stream), spilled_rows }, &mut record);
    Ok((record.len() <= max_bytes).then(|| record.into()))
}
