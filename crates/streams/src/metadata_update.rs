//! Changes of a stream's attributes and expiry, and the time of its last update. See `journal/stream-metadata.md`.
//!
//! Attributes have a row of their own, which apply writes and never reads. So no append loads or rewrites them.

use bytestring::ByteString;
use serde::{Deserialize, Serialize};
use tailwater_types::{
    ClientRequestId, ClusterVersion, Expiry, MetadataUpdate, MetadataVersion, Outcome, RunAttributes,
    SegmentId, StreamError, StreamId, TailEvent, UnixMillis, UpdateTime,
};

use crate::expiry::MAX_CLOCK_SPREAD_MS;
use crate::keys;
use crate::rows::{StreamRow, TombstoneKind};
use crate::transition::{STREAM_OVERHEAD_BYTES, Transition};

/// The number of a stream's last [`tailwater_types::Operation::UpdateMetadataOnce`] whose repetition is recognized.
const MAX_RECENT_UPDATE_COUNT: usize = 16;

/// Where a stream's current attributes were written.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AttributesLocation {
    /// That of the [`AttributesRow`].
    pub version: MetadataVersion,
    segment_id: SegmentId,
}

/// The value of an attributes row. Its text is not empty.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AttributesRow<'a> {
    pub stream_id: StreamId,
    pub version: MetadataVersion,
    pub text: &'a str,
}

impl StreamRow {
    /// A forced recovery or a restore can lose updates, so each epoch starts above the versions of the earlier ones.
    pub fn get_metadata_version(&self, epoch_start: u64) -> MetadataVersion {
        let stored_version = self.extension.as_ref().map(|extension| extension.suffix.metadata_version);
        stored_version.unwrap_or_default().max(MetadataVersion(epoch_start))
    }

    pub fn get_attributes_location(&self) -> Option<AttributesLocation> {
        self.extension.as_ref()?.suffix.attributes
    }
}

impl Transition<'_> {
    /// Makes `stream` the group's most recently updated one.
    #[inline]
    pub fn record_update(&mut self, stream: &mut StreamRow) {
        if self.header.is_active(ClusterVersion::FIRST_GATED) {
            let next_time = UpdateTime(self.header.last_update_time.0.saturating_add(1));
            // A time from clocks that were far ahead must not date all later updates.
            let is_plausible =
                next_time <= self.time.wall.get_latest().saturating_add(MAX_CLOCK_SPREAD_MS).into();
            let time = UpdateTime::from(self.time.wall.earliest);
            self.header.last_update_time = if is_plausible { time.max(next_time) } else { time };
            stream.lifecycle.update_time = Some(self.header.last_update_time);
        }
    }

    /// Applies [`tailwater_types::Operation::UpdateMetadata`].
    pub fn update_metadata(
        &mut self,
        row: &mut Option<StreamRow>,
        update: &MetadataUpdate,
    ) -> Result<Outcome, StreamError> {
        let stream = self.find_visible_stream(row)?;
        let current_version = stream.get_metadata_version(self.header.get_epoch_start());
        if update.expected_version != current_version {
            return Err(StreamError::StaleMetadataVersion(current_version));
        }
        let version = self.raise_metadata_version(stream);
        if update.expiry == stream.expiry {
            self.renew_expiry(stream);
        } else {
            self.replace_expiry(stream, update.expiry);
        }
        self.record_update(stream);
        self.record_change(stream, &[]).expiry = update.expiry;
        if let Some(text) = &update.attributes {
            self.set_attributes(stream, RunAttributes { version, text: text.clone() });
        }
        Ok(Outcome::MetadataUpdated(version))
    }

    /// Applies [`tailwater_types::Operation::UpdateMetadataOnce`].
    pub fn update_metadata_once(
        &mut self,
        row: &mut Option<StreamRow>,
        update: &MetadataUpdate,
        request_id: ClientRequestId,
    ) -> Result<Outcome, StreamError> {
        let extension = self.find_visible_stream(row)?.extension.as_ref();
        let mut earlier_updates = extension.iter().flat_map(|extension| &extension.suffix.recent_updates);
        if let Some(&(_, version)) = earlier_updates.find(|(id, _)| *id == request_id) {
            return Ok(Outcome::MetadataUpdated(version));
        }
        let outcome = self.update_metadata(row, update)?;
        let extension = row.as_mut().and_then(|stream| stream.extension.as_mut());
        let suffix = &mut extension.expect("an updated stream has a version").suffix;
        let excess_count = suffix.recent_updates.len().saturating_sub(MAX_RECENT_UPDATE_COUNT - 1);
        suffix.recent_updates =
            [&suffix.recent_updates[excess_count..], &[(request_id, suffix.metadata_version)]]
                .concat()
                .into();
        Ok(outcome)
    }

    fn raise_metadata_version(&self, stream: &mut StreamRow) -> MetadataVersion {
        let version = MetadataVersion(stream.get_metadata_version(self.header.get_epoch_start()).0 + 1);
        stream.extension.get_or_insert_default().suffix.metadata_version = version;
        version
    }

    fn replace_expiry(&mut self, stream: &mut StreamRow, expiry: Expiry) {
        self.delete_expiry_row(stream);
        (stream.expiry, stream.idle_deadline) = (expiry, UnixMillis::ZERO);
        if let Some(origin) = stream.extension.as_mut().and_then(|extension| extension.origin.as_mut()) {
            origin.flags.has_inherited_expiry = false;
        }
        if expiry == Expiry::Retention {
            // The last append may be older than the retention period.
            stream.record_activity(self.time);
        }
        stream.renew_deadline(self.time);
        self.header.last_idle_deadline = self.header.last_idle_deadline.max(stream.get_ttl_deadline());
        self.add_expiry_row(stream);
        self.event = Some((stream.stream_id, TailEvent::Unsubscribed));
    }

    /// Discards the attributes of a stream that keeps its row after its deletion.
    pub fn clear_attributes(&mut self, stream: &mut StreamRow) {
        if stream.get_attributes_location().is_some() {
            let version = self.raise_metadata_version(stream);
            self.set_attributes(stream, RunAttributes { version, text: ByteString::new() });
        }
    }

    pub fn set_attributes(&mut self, stream: &mut StreamRow, attributes: RunAttributes) {
        self.store_attributes(stream, &attributes);
        self.header.open_byte_count += attributes.text.len() as u64;
        self.buffers.open_byte_count += size_of::<RunAttributes>() + attributes.text.len();
        // The text may be a slice of a large buffer.
        let text = ByteString::from(&*attributes.text);
        self.record_change(stream, &[]).attributes = Some(Box::new(RunAttributes { text, ..attributes }));
    }

    /// An interrupted restore applies runs again, so only a later version takes effect.
    pub fn restore_attributes(&mut self, stream: &mut StreamRow, attributes: &RunAttributes) {
        let restored_version = &mut stream.extension.get_or_insert_default().suffix.metadata_version;
        if attributes.version > *restored_version {
            *restored_version = attributes.version;
            self.store_attributes(stream, attributes);
        }
    }

    /// Writes the row of `attributes`, which the open segment holds, and makes the previous ones garbage.
    fn store_attributes(&mut self, stream: &mut StreamRow, attributes: &RunAttributes) {
        let (version, segment_id) = (attributes.version, self.header.open_segment);
        // An upload keeps only the last attributes of its segment. A restored object can have several.
        let is_stored = |previous: &AttributesLocation| {
            previous.segment_id < segment_id || self.header.restore.is_partial()
        };
        if let Some(previous) = stream.get_attributes_location().filter(is_stored) {
            let kind =
                TombstoneKind::ReplacedAttributes { segment_id: previous.segment_id, new_version: version };
            self.header.written_bytes += STREAM_OVERHEAD_BYTES;
            self.add_tombstone(stream, STREAM_OVERHEAD_BYTES, kind);
            self.header.count_erasable_record(stream.stream_id, self.time);
        }
        let (key, text) = (keys::build_attributes_key(self.name), &*attributes.text);
        match text {
            "" => self.writes.delete_row(&key),
            _ => self.writes.put_row(&key, &AttributesRow { stream_id: stream.stream_id, version, text }),
        }
        stream.extension.get_or_insert_default().suffix.attributes =
            (!text.is_empty()).then_some(AttributesLocation { version, segment_id });
    }
}
