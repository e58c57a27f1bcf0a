//! The bytes of one incarnation, as far as clients have seen them.

use std::collections::BTreeMap;
use std::ops::Range;

use tailwater_types::{BarrierIndex, StreamOffset};

use super::{ORDER, Version};
use crate::run_state::verify;

#[derive(Default)]
pub(super) struct Incarnation {
    /// Zero where `is_known` is false.
    bytes: Vec<u8>,
    is_known: Vec<bool>,
    /// The offset of each acknowledged record, by its index.
    pub record_offsets: BTreeMap<usize, StreamOffset>,
    pub max_tail_offset: StreamOffset,
    pub max_trim_offset: StreamOffset,
    /// The highest index that a barrier has requested.
    pub max_barrier_index: BarrierIndex,
    /// The lowest tail that a barrier has reported with each index.
    pub barrier_offsets: BTreeMap<BarrierIndex, StreamOffset>,
    closed_offset: Option<StreamOffset>,
}

impl Incarnation {
    pub fn record_tail(&mut self, name: &str, version: Version) {
        self.max_tail_offset = self.max_tail_offset.max(version.tail_offset);
        if version.is_closed {
            self.closed_offset = Some(
                self.closed_offset.map_or(version.tail_offset, |offset| offset.min(version.tail_offset)),
            );
        }
        verify!(
            ORDER,
            self.closed_offset.is_none_or(|offset| offset == self.max_tail_offset),
            "{name}: closed at {:?}, but it has {} bytes",
            self.closed_offset,
            self.max_tail_offset,
        );
    }

    /// Returns the first offset at which `data` differs from what an earlier response showed.
    pub fn find_conflict(&self, offset: StreamOffset, data: &[u8]) -> Option<StreamOffset> {
        let start = (offset.0 as usize).min(self.bytes.len());
        if self.bytes[start..].starts_with(data) {
            return None;
        }
        let mut known_bytes = self.bytes[start..].iter().zip(&self.is_known[start..]).zip(data);
        let index = known_bytes.position(|((known_byte, &is_known), byte)| is_known && known_byte != byte)?;
        Some(offset + index as u64)
    }

    pub fn add_bytes(&mut self, check: &'static str, name: &str, offset: StreamOffset, data: &[u8]) {
        let range = offset.0 as usize..offset.0 as usize + data.len();
        let conflict_offset = self.find_conflict(offset, data);
        verify!(
            check,
            conflict_offset.is_none(),
            "{name}: two responses differ at {conflict_offset:?}, in {range:?}"
        );
        if self.bytes.len() < range.end {
            self.bytes.resize(range.end, 0);
            self.is_known.resize(range.end, false);
        }
        self.bytes[range.clone()].copy_from_slice(data);
        self.is_known[range].fill(true);
    }

    /// Returns the bytes of `range` if all of them are known.
    pub fn get_bytes(&self, range: Range<usize>) -> Option<&[u8]> {
        self.is_known.get(range.clone())?.iter().all(|&is_known| is_known).then(|| &self.bytes[range])
    }
}
