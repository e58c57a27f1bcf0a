//! Lists streams with their attributes, by name or newest first. It may block, so it runs off the shard.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{io, mem};

use bytes::Bytes;
use bytestring::ByteString;
use tailwater_types::{
    Answer, Expiry, ListedStream, MAX_QUERY_ENTRY_COUNT, MAX_SORTED_STREAM_COUNT, MetadataVersion,
    StreamError, StreamName, UnixMillis, UpdateTime, Visibility,
};

use crate::keys;
use crate::lookup::RowSource;
use crate::metadata_update::AttributesRow;
use crate::query::RowScan;
use crate::rows::{StreamRow, decode_value};

/// The earliest `Stream-Expires-At` among the streams that a listing has found unexpired. Clones share it.
#[derive(Debug, Clone)]
pub struct FirstDeadline(Arc<AtomicU64>);

impl Default for FirstDeadline {
    fn default() -> Self {
        Self(Arc::new(AtomicU64::new(u64::MAX)))
    }
}

impl FirstDeadline {
    /// Returns whether the listing would have omitted one of them at `time`.
    pub fn is_reached_at(&self, time: UnixMillis) -> bool {
        self.0.load(Ordering::Relaxed) <= time.0
    }
}

/// A stream whose attributes are still to be read.
struct Candidate {
    stream: ListedStream,
    /// Present if the stream has attributes.
    attributes_version: Option<MetadataVersion>,
}

impl Candidate {
    /// Takes the attributes from `value`. Returns false if that is not the row that the stream refers to.
    fn attach_attributes(&mut self, value: Option<&Bytes>) -> io::Result<bool> {
        let Some(version) = self.attributes_version else { return Ok(true) };
        let row = value.map(|value| decode_value::<AttributesRow>(value)).transpose()?;
        let row = row.filter(|row| (row.stream_id, row.version) == (self.stream.info.stream_id, version));
        Ok(row.map(|row| self.stream.attributes = row.text.into()).is_some())
    }
}

pub(crate) fn decode_name(key: &[u8]) -> io::Result<StreamName> {
    let name = str::from_utf8(&key[1..]).ok().and_then(|name| StreamName::parse(name).ok());
    name.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, format!("row key {key:?} has no name")))
}

/// Returns the checkpointed attributes rows of `candidates`, which are in the order of their names.
fn read_attributes_rows(
    rows: &(impl RowSource + ?Sized),
    candidates: &[Candidate],
) -> io::Result<BTreeMap<Bytes, Bytes>> {
    let owners = candidates.iter().filter(|candidate| candidate.attributes_version.is_some());
    let all_keys: Vec<_> =
        owners.map(|candidate| keys::build_attributes_key(&candidate.stream.name)).collect();
    let (mut found_rows, mut remaining_keys) = (Vec::new(), &all_keys[..]);
    while let (Some(first_key), Some(last_key)) = (remaining_keys.first(), remaining_keys.last()) {
        let page = rows.scan(first_key..&last_key.clone().add_bytes(&[0]), remaining_keys.len())?;
        let Some((end_key, _)) = page.last() else { break };
        let covered_keys;
        (covered_keys, remaining_keys) =
            remaining_keys.split_at(remaining_keys.partition_point(|key| key[..] <= end_key[..]));
        found_rows.extend(
            page.into_iter()
                .filter(|(key, _)| covered_keys.binary_search_by_key(&&key[..], |key| key).is_ok()),
        );
    }
    Ok(BTreeMap::from_iter(found_rows))
}

/// Retains the `count` most recently updated of `candidates`, in any order.
fn retain_newest(candidates: &mut Vec<Candidate>, count: usize) {
    if candidates.len() > count {
        candidates.select_nth_unstable_by_key(count, |candidate| Reverse(candidate.stream.update_time));
        candidates.truncate(count);
    }
}

impl RowScan {
    pub(crate) fn list_by_name(
        &mut self,
        rows: &(impl RowSource + ?Sized),
        limit: usize,
    ) -> io::Result<Answer> {
        let visited_rows = self.scan_rows(rows, limit)?;
        let candidates =
            visited_rows.iter().filter_map(|(key, value)| self.decode_candidate(key, value).transpose());
        let streams = self.add_attributes(rows, candidates.collect::<io::Result<_>>()?)?;
        let last_row = visited_rows.last().filter(|_| visited_rows.len() >= limit.min(MAX_QUERY_ENTRY_COUNT));
        Ok(Answer::Streams { streams, last_visited: last_row.map(|(key, _)| decode_name(key)).transpose()? })
    }

    pub(crate) fn read_metadata(&mut self, rows: &(impl RowSource + ?Sized)) -> io::Result<Answer> {
        let row = self.scan_rows(rows, 1)?.pop();
        let candidate = row.map(|(key, value)| self.decode_candidate(&key, &value)).transpose()?.flatten();
        Ok(Answer::Metadata(
            self.add_attributes(rows, Vec::from_iter(candidate))?.pop().ok_or(StreamError::NotFound),
        ))
    }

    /// Visits every row, in memory that is proportional to `limit`.
    pub(crate) fn list_newest_first(
        &mut self,
        rows: &(impl RowSource + ?Sized),
        limit: usize,
    ) -> io::Result<Answer> {
        let limit = limit.min(MAX_QUERY_ENTRY_COUNT);
        let mut unsaved_rows = BTreeMap::from_iter(mem::take(&mut self.unsaved_rows).into_sorted_rows());
        let mut page: Vec<_> =
            unsaved_rows.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))).collect();
        let mut next_key = Some(self.key_range.start.to_vec()).filter(|key| key[..] < self.key_range.end[..]);
        let (mut candidates, mut row_count, mut stream_count) =
            (Vec::new(), self.older_streams.get_length() + self.archive.older_stream_count, 0);
        unsaved_rows.append(&mut BTreeMap::from_iter(mem::take(&mut self.older_streams).into_sorted_rows()));
        loop {
            row_count += page.len();
            if row_count > MAX_SORTED_STREAM_COUNT {
                return Ok(Answer::TooManyStreams);
            }
            for (key, value) in &page {
                let candidate = self.decode_candidate(key, value)?;
                stream_count += usize::from(candidate.is_some());
                candidates.extend(candidate);
            }
            retain_newest(&mut candidates, limit);
            let Some(start) = next_key else { break };
            page = match self.first_page.take() {
                Some(page) => page,
                None => rows.scan(&start..&self.key_range.end, MAX_QUERY_ENTRY_COUNT)?,
            };
            next_key = page.get(MAX_QUERY_ENTRY_COUNT - 1).map(|(key, _)| [key, &[0][..]].concat());
            page.retain(|(key, _)| !unsaved_rows.contains_key(key));
        }
        candidates.sort_unstable_by(|left, right| left.stream.name.cmp(&right.stream.name));
        let last_visited =
            candidates.last().filter(|_| stream_count > limit).map(|last| last.stream.name.clone());
        let mut streams = self.add_attributes(rows, candidates)?;
        streams.sort_by_key(|stream| Reverse(stream.update_time));
        Ok(Answer::Streams { streams, last_visited })
    }

    /// Returns the time by which the listing sorts the stream with `row`, unless it omits the stream.
    pub(crate) fn find_listed_time(&self, row: &StreamRow) -> Option<UpdateTime> {
        let is_listed = match row.get_visibility() {
            Visibility::Visible => self.includes_deleted || !row.is_expired(self.time, None),
            Visibility::SoftDeleted => self.includes_deleted,
            Visibility::Copying => false,
        };
        if let (true, false, Expiry::At(deadline)) = (is_listed, self.includes_deleted, row.expiry) {
            self.first_deadline.0.fetch_min(deadline.0, Ordering::Relaxed);
        }
        // The service clock is the wall clock minus its pauses. A conversion would add every later pause too.
        let estimate_time = || row.lifecycle.last_append_time.into();
        is_listed.then(|| row.lifecycle.update_time.unwrap_or_else(estimate_time))
    }

    /// Returns `None` for a stream that the listing omits.
    fn decode_candidate(&self, key: &[u8], value: &[u8]) -> io::Result<Option<Candidate>> {
        let row: StreamRow = decode_value(value)?;
        let Some(update_time) = self.find_listed_time(&row) else { return Ok(None) };
        let stream = ListedStream {
            name: decode_name(key)?,
            info: row.get_current_info(self.last_regressed_id),
            update_time,
            metadata_version: row.get_metadata_version(self.epoch_start),
            attributes: ByteString::new(),
        };
        Ok(Some(Candidate {
            stream,
            attributes_version: row.get_attributes_location().map(|location| location.version),
        }))
    }

    /// `candidates` are in the order of their names.
    fn add_attributes(
        &mut self,
        rows: &(impl RowSource + ?Sized),
        candidates: Vec<Candidate>,
    ) -> io::Result<Vec<ListedStream>> {
        let saved_rows = read_attributes_rows(rows, &candidates)?;
        let unsaved_rows = BTreeMap::from_iter(mem::take(&mut self.unsaved_attributes).into_sorted_rows());
        let mut streams = Vec::with_capacity(candidates.len());
        for mut candidate in candidates {
            let key = keys::build_attributes_key(&candidate.stream.name);
            let value = unsaved_rows.get(&key[..]).map_or_else(|| saved_rows.get(&key[..]), Option::as_ref);
            match candidate.attach_attributes(value)? {
                true => streams.push(candidate.stream),
                false => streams.extend(self.read_saved_stream(rows, &candidate.stream.name)?),
            }
        }
        Ok(streams)
    }

    /// Replaces an unsaved stream row whose attributes a checkpoint has changed since the query was planned.
    fn read_saved_stream(
        &self,
        rows: &(impl RowSource + ?Sized),
        name: &StreamName,
    ) -> io::Result<Option<ListedStream>> {
        let key = keys::build_stream_key(name);
        let candidate = rows.get(&key)?.map(|value| self.decode_candidate(&key, &value)).transpose()?;
        let Some(mut candidate) = candidate.flatten() else { return Ok(None) };
        if !candidate.attach_attributes(rows.get(&keys::build_attributes_key(name))?.as_ref())? {
            let cause = format!("stream {} lacks its attributes row", candidate.stream.info.stream_id);
            return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
        }
        Ok(Some(candidate.stream))
    }
}
