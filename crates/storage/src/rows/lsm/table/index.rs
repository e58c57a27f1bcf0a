//! An index of blocks by their lowest keys, which is searched without decoding it.
//!
//! It consists of the number of entries as a `u32`, the entries, and their keys. An entry is a [`BlockHandle`] and
//! the end of its key among the keys, as a `u32`. The key is above all keys of the earlier blocks, and at most the
//! first key of its own.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tailwater_types::cpu_cache::{MAX_PREFETCH_BYTES, prefetch_value};

const COUNT_BYTES: usize = 4;
const ENTRY_BYTES: usize = 20;
const KEY_END_OFFSET: usize = 16;

/// Locates a block in its table. The checksum is outside the block, so a block of another file does not match it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct BlockHandle {
    pub offset: u64,
    pub byte_count: u32,
    pub checksum: u32,
}

#[derive(Default)]
pub struct IndexBuilder {
    entries: Vec<u8>,
    keys: Vec<u8>,
}

impl IndexBuilder {
    pub fn get_entry_count(&self) -> usize {
        self.entries.len() / ENTRY_BYTES
    }

    pub fn add_entry(&mut self, key: &[u8], handle: BlockHandle) {
        self.keys.extend_from_slice(key);
        self.entries.extend(handle.offset.to_le_bytes());
        for number in [handle.byte_count, handle.checksum, self.keys.len() as u32] {
            self.entries.extend(number.to_le_bytes());
        }
    }

    pub fn encode(self) -> Vec<u8> {
        [&(self.get_entry_count() as u32).to_le_bytes()[..], &self.entries, &self.keys].concat()
    }
}

/// The output of an [`IndexBuilder`] with at least one entry. It must have passed its checksum.
#[derive(Clone, Copy)]
pub struct Index<'a>(pub &'a [u8]);

impl<'a> Index<'a> {
    #[inline]
    fn read_field<const N: usize>(self, offset: usize) -> [u8; N] {
        *self.0[offset..].first_chunk().expect("the index contains its fields")
    }

    #[inline]
    pub fn get_entry_count(self) -> usize {
        u32::from_le_bytes(self.read_field(0)) as usize
    }

    pub fn get_handle(self, index: usize) -> BlockHandle {
        let offset = COUNT_BYTES + index * ENTRY_BYTES;
        BlockHandle {
            offset: u64::from_le_bytes(self.read_field(offset)),
            byte_count: u32::from_le_bytes(self.read_field(offset + 8)),
            checksum: u32::from_le_bytes(self.read_field(offset + 12)),
        }
    }

    #[inline]
    pub fn get_key(self, index: usize) -> &'a [u8] {
        let get_end = |index| {
            u32::from_le_bytes(self.read_field(COUNT_BYTES + index * ENTRY_BYTES + KEY_END_OFFSET)) as usize
        };
        let keys = &self.0[COUNT_BYTES + self.get_entry_count() * ENTRY_BYTES..];
        &keys[index.checked_sub(1).map_or(0, get_end)..get_end(index)]
    }

    /// Starts loading a short index into the CPU cache.
    #[inline]
    pub fn prefetch_entries(self) {
        self.0.chunks(MAX_PREFETCH_BYTES).take(2).for_each(prefetch_value);
    }

    /// Returns the last entry whose key is at most `key`, or else the first.
    pub fn find_entry(self, key: &[u8]) -> usize {
        let (mut start, mut end) = (0, self.get_entry_count());
        while end - start > 1 {
            let middle = start.midpoint(end);
            match self.get_key(middle).cmp(key) {
                Ordering::Greater => end = middle,
                _ => start = middle,
            }
        }
        start
    }
}
