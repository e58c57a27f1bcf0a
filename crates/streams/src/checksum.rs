//! The checksum of a group's state, which replicas compare. See `journal/state-checksums.md`.
//!
//! It is the hash of the encoded header, whose [`ContentSum`] covers the rows and the appended bytes. A sum does not
//! depend on the order of its terms, so rows are hashed when a checkpoint or a comparison encodes them, not when
//! an entry changes them.
//!
//! From [`ClusterVersion::RELEASE_0_4`] on, [`SegmentChecksums`] cover all appended bytes.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailwater_types::{ClusterVersion, DataChecksum, SegmentId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::changes::RowWrites;
use crate::header::GroupHeader;
use crate::keys;
use crate::lookup::{RowSource, get_value};
use crate::rows::decode_value;

/// Bounds the cost for a large append in a segment without a checksum.
const MAX_HASHED_APPEND_BYTES: usize = 1 << 10;

/// Wrapping sums of hashes, since the entry that activated [`ClusterVersion::FIRST_GATED`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentSum {
    /// For each row that [`is_summed_by_value`], its current hash minus its hash at that entry.
    values: u64,
    /// The hash of every write of another row, and of the first bytes of every append to a segment without a checksum.
    writes: u64,
}

/// The checksums of the segments that have started since the entry that activated [`ClusterVersion::RELEASE_0_4`].
/// From its seal until the commit of its object, each has a row.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentChecksums {
    /// Absent if the open segment is empty, or has started earlier.
    open: Option<DataChecksum>,
    /// The sum for all sealed ones.
    sealed: DataChecksum,
}

/// Returns the checksum that apply has computed for the stream bytes of `segment_id`, if that segment is sealed, is in
/// no object, and has one.
pub fn find_segment_checksum(
    rows: &(impl RowSource + ?Sized),
    segment_id: SegmentId,
) -> io::Result<Option<DataChecksum>> {
    get_value(rows, &keys::build_segment_checksum_key(segment_id))
}

impl GroupHeader {
    /// Runs before the first change in the open segment.
    pub(crate) fn start_segment_checksum(&mut self) {
        self.segment_checksums.open = self.is_active(ClusterVersion::RELEASE_0_4).then(DataChecksum::default);
    }

    /// `checksum` is that of `data`.
    #[inline]
    pub(crate) fn add_appended_bytes(&mut self, data: &[u8], checksum: DataChecksum) {
        match &mut self.segment_checksums.open {
            Some(open_checksum) => *open_checksum += checksum,
            None => self.add_write_hash(xxh3_64(&data[..data.len().min(MAX_HASHED_APPEND_BYTES)])),
        }
    }

    /// Runs at the seal of `segment_id`.
    pub(crate) fn save_segment_checksum(&mut self, segment_id: SegmentId, writes: &mut RowWrites) {
        if let Some(checksum) = self.segment_checksums.open.take() {
            self.segment_checksums.sealed += checksum;
            writes.put_row(&keys::build_segment_checksum_key(segment_id), &checksum);
        }
    }

    #[inline]
    pub(crate) fn add_value_change(&mut self, hash_difference: u64) {
        if self.is_active(ClusterVersion::FIRST_GATED) {
            self.content_sum.values = self.content_sum.values.wrapping_add(hash_difference);
        }
    }

    #[inline]
    pub(crate) fn add_write_hash(&mut self, hash: u64) {
        if self.is_active(ClusterVersion::FIRST_GATED) {
            self.content_sum.writes = self.content_sum.writes.wrapping_add(hash);
        }
    }

    /// Makes the header of a delta snapshot describe the rows that result from `changes` to the receiver's checkpoint.
    ///
    /// That changes nothing unless the receiver has diverged in a row or a segment that it keeps, which the source's
    /// sums would hide.
    pub fn rebase_content_sum(
        &mut self,
        base_header: &Self,
        base_rows: &impl RowSource,
        changes: &[(Bytes, Option<Bytes>)],
    ) -> io::Result<()> {
        if base_header.is_active(ClusterVersion::FIRST_GATED) {
            self.content_sum.values = base_header.content_sum.values;
            for (key, value) in changes.iter().filter(|(key, _)| is_summed_by_value(key)) {
                let [hash, base_hash] = [value, &base_rows.get(key)?]
                    .map(|value| hash_value(key, value.as_deref().unwrap_or_default()));
                self.add_value_change(hash.wrapping_sub(base_hash));
            }
        }
        // After an upload, a delta keeps no segment, and lacks the rows of the uploaded ones.
        if self.first_uncommitted_segment == base_header.first_uncommitted_segment {
            let mut sum = base_header.segment_checksums.sealed;
            for (key, value) in
                changes.iter().filter(|(key, _)| key.first() == Some(&keys::SEGMENT_CHECKSUM_TAG))
            {
                let checksum: Option<DataChecksum> = value.as_deref().map(decode_value).transpose()?;
                sum += checksum.unwrap_or_default() - get_value(base_rows, key)?.unwrap_or_default();
            }
            self.segment_checksums.sealed = sum;
        }
        Ok(())
    }
}

/// Returns whether apply always loads the row with `key` before it changes it, and so knows its previous hash.
#[inline]
pub(crate) fn is_summed_by_value(key: &[u8]) -> bool {
    matches!(key.first(), Some(&(keys::STREAM_TAG | keys::SESSION_TAG | keys::PIN_TAG)))
}

/// An absent row has an empty `value`, and adds nothing to the sum.
#[inline]
pub(crate) fn hash_value(key: &[u8], value: &[u8]) -> u64 {
    if value.is_empty() { 0 } else { hash_write(key, value) }
}

/// `value` is the encoded row, or empty for a deletion.
#[inline]
pub(crate) fn hash_write(key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(key, xxh3_64(value))
}
