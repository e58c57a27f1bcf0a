//! Row keys, local to a group. The first byte selects the kind of row.

use std::io;
use std::ops::Deref;

use smallvec::SmallVec;
use tailwater_types::{
    Incarnation, ObjectKey, SegmentId, StreamId, StreamName, TombstonePosition, UnixMillis,
};

pub(crate) const INDEX_PAGE_TAG: u8 = b'A';
pub(crate) const TABLE_TAG: u8 = b'B';
pub(crate) const DEAD_RUN_TAG: u8 = b'C';
pub(crate) const SEGMENT_CHECKSUM_TAG: u8 = b'c';
pub(crate) const DEADLINE_TAG: u8 = b'd';
pub(crate) const EXTENT_PAGE_TAG: u8 = b'e';
pub(crate) const PIN_TAG: u8 = b'f';
pub(crate) const SESSION_TAG: u8 = b'g';
pub(crate) const IDLE_TAG: u8 = b'i';
pub(crate) const MARKER_TAG: u8 = b'K';
pub(crate) const MANIFEST_TAG: u8 = b'm';
pub(crate) const ATTRIBUTES_TAG: u8 = b'n';
pub(crate) const REFERENCE_TAG: u8 = b'o';
pub(crate) const PRODUCER_TAG: u8 = b'p';
pub(crate) const SEQUENCE_PAGE_TAG: u8 = b'q';
pub(crate) const RETENTION_TAG: u8 = b'r';
pub(crate) const RELEASE_TAG: u8 = b'u';
pub(crate) const OUTBOX_TAG: u8 = b'v';
pub(crate) const TIMER_TAG: u8 = b'w';
pub(crate) const STREAM_TAG: u8 = b's';
pub(crate) const TOMBSTONE_TAG: u8 = b't';
pub(crate) const DELETION_TAG: u8 = b'x';

/// A row key or a prefix of one.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct RowKey(SmallVec<[u8; 56]>);

impl RowKey {
    pub fn new(tag: u8) -> Self {
        Self(SmallVec::from_slice(&[tag]))
    }

    pub fn add_bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    /// Adds a length byte and the significant big-endian bytes, which preserves numeric order.
    pub fn add_number(mut self, number: u64) -> Self {
        let zero_byte_count = number.leading_zeros() as usize / 8;
        self.0.push((8 - zero_byte_count) as u8);
        self.add_bytes(&number.to_be_bytes()[zero_byte_count..])
    }

    /// Returns a key above all keys that continue this prefix with a number.
    pub fn build_upper_bound(&self) -> Self {
        self.clone().add_bytes(&[u8::MAX])
    }

    pub fn get_heap_bytes(&self) -> usize {
        if self.0.spilled() { self.0.capacity() } else { 0 }
    }
}

impl Deref for RowKey {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

pub(crate) fn build_stream_key(name: &StreamName) -> RowKey {
    RowKey::new(STREAM_TAG).add_bytes(name.as_str().as_bytes())
}

/// Attributes are keyed by name, so that those of a listing are adjacent.
pub(crate) fn build_attributes_key(name: &StreamName) -> RowKey {
    RowKey::new(ATTRIBUTES_TAG).add_bytes(name.as_str().as_bytes())
}

pub(crate) fn build_pin_key(source_id: StreamId, fork: &Incarnation) -> RowKey {
    build_pin_prefix(source_id).add_number(fork.stream_id.0).add_bytes(fork.name.as_str().as_bytes())
}

pub(crate) fn build_producer_key(stream_id: StreamId, producer_id: &[u8]) -> RowKey {
    RowKey::new(PRODUCER_TAG).add_number(stream_id.0).add_bytes(producer_id)
}

pub(crate) fn build_pin_prefix(source_id: StreamId) -> RowKey {
    RowKey::new(PIN_TAG).add_number(source_id.0)
}

pub(crate) fn build_release_key(queue_index: u64) -> RowKey {
    RowKey::new(RELEASE_TAG).add_number(queue_index)
}

pub(crate) fn build_extent_prefix(stream_id: StreamId) -> RowKey {
    RowKey::new(EXTENT_PAGE_TAG).add_number(stream_id.0)
}

pub(crate) fn build_sequence_prefix(stream_id: StreamId, producer_id: &[u8], epoch: u64) -> RowKey {
    let prefix = RowKey::new(SEQUENCE_PAGE_TAG).add_number(stream_id.0);
    prefix.add_number(producer_id.len() as u64).add_bytes(producer_id).add_number(epoch)
}

/// Pages are keyed by their end, so a forward scan finds a position. `next_segment` distinguishes
/// pages that cover no position.
pub(crate) fn build_page_key(prefix: RowKey, end: u64, next_segment: SegmentId) -> RowKey {
    prefix.add_number(end).add_number(next_segment.0)
}

pub(crate) fn build_manifest_key(last_segment: SegmentId) -> RowKey {
    RowKey::new(MANIFEST_TAG).add_number(last_segment.0)
}

pub(crate) fn build_segment_checksum_key(segment_id: SegmentId) -> RowKey {
    RowKey::new(SEGMENT_CHECKSUM_TAG).add_number(segment_id.0)
}

/// `tag` is [`DEADLINE_TAG`], [`RETENTION_TAG`] or [`TIMER_TAG`].
pub(crate) fn build_expiry_key(tag: u8, time: UnixMillis, stream_id: StreamId) -> RowKey {
    RowKey::new(tag).add_number(time.0).add_number(stream_id.0)
}

pub(crate) fn build_tombstone_prefix((segment_id, stream_id): TombstonePosition) -> RowKey {
    RowKey::new(TOMBSTONE_TAG).add_number(segment_id.0).add_number(stream_id.0)
}

pub(crate) fn build_reference_key(key: ObjectKey) -> RowKey {
    RowKey::new(REFERENCE_TAG).add_number(key.epoch.into()).add_number(key.term.0).add_number(key.attempt)
}

pub(crate) fn build_deletion_key(queue_index: u64) -> RowKey {
    RowKey::new(DELETION_TAG).add_number(queue_index)
}

/// Returns the first `COUNT` numbers after the tag of `key`.
pub(crate) fn decode_numbers<const COUNT: usize>(key: &[u8]) -> io::Result<[u64; COUNT]> {
    let mut numbers = [0; COUNT];
    let mut remainder = key.get(1..).unwrap_or_default();
    for number in &mut numbers {
        let digits;
        (digits, remainder) = (remainder.split_first())
            .and_then(|(&length, rest)| rest.split_at_checked(length.into()))
            .ok_or_else(|| {
                io::Error::new(io::ErrorKind::InvalidData, format!("row key {key:?} is truncated"))
            })?;
        *number = digits.iter().fold(0, |number, &digit| number << 8 | u64::from(digit));
    }
    Ok(numbers)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preserve_numeric_order() {
        let numbers = [0, 1, 255, 256, 65_535, 65_536, 1 << 56, u64::MAX];
        let keys = numbers.map(|number| RowKey::new(MANIFEST_TAG).add_number(number).to_vec());
        assert!(keys.is_sorted_by(|left, right| left < right));
        assert!(keys[7] < RowKey::new(MANIFEST_TAG).build_upper_bound().to_vec());
    }
}
