//! Tells whether an index page may have a name, or a name in a directory.
//!
//! The library's binary fuse filters have 8, 16 or 32 bits. A name is in one of 16 bits and in one of 8 bits, under
//! independent hashes, so one absent name in 2^24 passes. A directory is only in the first.

use serde::{Deserialize, Serialize};
use tailwater_types::Bytes;
use xorf::{BinaryFuse8, BinaryFuse16, Descriptor, Filter};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use crate::TableError;

const DIRECTORY_SEED: u64 = 1;
/// A page has at most this many directories more than names. Its deepest levels are left out to achieve that.
const MAX_EXCESS_DIRECTORY_COUNT: usize = 64;
/// A listing within a directory of this many names reads little more than it returns.
const MAX_SMALL_DIRECTORY_NAME_COUNT: usize = 32;
/// Bounds the memory of a builder for names with very many slashes.
const MAX_DIRECTORY_DEPTH: usize = 16;

/// Returns the keys of `name` in the filters of 16 and of 8 bits.
fn hash_name(name: &[u8]) -> (u64, u64) {
    let hash = xxh3_128(name);
    (hash as u64, (hash >> 64) as u64)
}

fn hash_directory(directory: &[u8]) -> u64 {
    xxh3_64_with_seed(directory, DIRECTORY_SEED)
}

/// Iterates over the prefixes of `name` that end with a slash, shortest first.
fn iter_directories(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    (0..name.len()).filter(|&index| name[index] == b'/').map(|index| &name[..=index])
}

/// Collects the names of one page, in ascending order.
#[derive(Debug, Default)]
pub(crate) struct FilterBuilder {
    name_hashes: Vec<(u64, u64)>,
    /// The distinct directories of each depth.
    directory_hashes: [Vec<u64>; MAX_DIRECTORY_DEPTH],
}

impl FilterBuilder {
    pub fn add_name(&mut self, name: &[u8]) {
        self.name_hashes.push(hash_name(name));
        for (hashes, hash) in self.directory_hashes.iter_mut().zip(iter_directories(name).map(hash_directory))
        {
            if hashes.last() != Some(&hash) {
                hashes.push(hash);
            }
        }
    }

    pub fn get_name_count(&self) -> usize {
        self.name_hashes.len()
    }

    /// Returns how many levels of directories are worth their space.
    fn choose_directory_depth(&self) -> usize {
        let (counts, name_count) = (self.directory_hashes.each_ref().map(Vec::len), self.get_name_count());
        // As in `user/7/~/chat/`, the levels below a small directory often divide it no further.
        let is_last_useful_level = |level: usize| {
            counts[level] * MAX_SMALL_DIRECTORY_NAME_COUNT >= name_count
                && counts[level..].iter().all(|&count| count == counts[level] || count == 0)
        };
        (0..MAX_DIRECTORY_DEPTH)
            .find(|&level| {
                counts[..=level].iter().sum::<usize>() > name_count + MAX_EXCESS_DIRECTORY_COUNT
                    || level.checked_sub(1).is_some_and(is_last_useful_level)
            })
            .unwrap_or(MAX_DIRECTORY_DEPTH)
    }

    pub fn build_filter(self) -> StoredFilter {
        let directory_depth = self.choose_directory_depth();
        let (mut wide_keys, mut narrow_keys): (Vec<_>, Vec<_>) = self.name_hashes.into_iter().unzip();
        wide_keys.extend(self.directory_hashes[..directory_depth].iter().flatten());
        for keys in [&mut wide_keys, &mut narrow_keys] {
            keys.sort_unstable();
            keys.dedup();
        }
        let message = "one of 1,000 seeds gives a filter of distinct keys";
        let wide = BinaryFuse16::try_from(&wide_keys).expect(message);
        let narrow = BinaryFuse8::try_from(&narrow_keys).expect(message);
        let wide_bytes = wide.fingerprints.iter().flat_map(|fingerprint| fingerprint.to_le_bytes()).collect();
        StoredFilter {
            directory_depth: directory_depth as u8,
            wide: StoredFuse::new(&wide.descriptor, wide_bytes),
            narrow: StoredFuse::new(&narrow.descriptor, narrow.fingerprints.into()),
        }
    }
}

/// A binary fuse filter of arity three.
#[derive(Debug, Serialize, Deserialize)]
struct StoredFuse {
    seed: u64,
    segment_length: u32,
    fingerprints: Bytes,
}

impl StoredFuse {
    fn new(descriptor: &Descriptor, fingerprints: Bytes) -> Self {
        Self { seed: descriptor.seed, segment_length: descriptor.segment_length, fingerprints }
    }

    /// Fails unless every lookup stays within the fingerprints, which have `width` bytes each.
    fn build_descriptor(&self, width: usize) -> Result<Descriptor, TableError> {
        let Self { seed, segment_length, .. } = *self;
        let (segment_bytes, byte_count) = (width * segment_length as usize, self.fingerprints.len());
        let is_valid = segment_length.is_power_of_two()
            && byte_count % segment_bytes == 0
            && byte_count >= 3 * segment_bytes;
        let fingerprint_count = u32::try_from(byte_count / width).ok().filter(|_| is_valid);
        let fingerprint_count = fingerprint_count
            .ok_or(TableError::Malformed("filter does not have three or more whole segments"))?;
        let segment_count_length = fingerprint_count - 2 * segment_length;
        Ok(Descriptor { seed, segment_length, segment_length_mask: segment_length - 1, segment_count_length })
    }
}

/// The encoding of a [`NameFilter`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StoredFilter {
    directory_depth: u8,
    wide: StoredFuse,
    narrow: StoredFuse,
}

#[derive(Debug)]
pub(crate) struct NameFilter {
    /// `wide` has all directories with up to this many slashes.
    directory_depth: u8,
    wide: BinaryFuse16,
    narrow: BinaryFuse8,
}

impl NameFilter {
    pub fn new(StoredFilter { directory_depth, wide, narrow }: StoredFilter) -> Result<Self, TableError> {
        let fingerprints = wide.fingerprints.as_chunks().0.iter().copied().map(u16::from_le_bytes).collect();
        Ok(Self {
            directory_depth,
            wide: BinaryFuse16 { descriptor: wide.build_descriptor(2)?, fingerprints },
            narrow: BinaryFuse8 {
                descriptor: narrow.build_descriptor(1)?,
                fingerprints: narrow.fingerprints[..].into(),
            },
        })
    }

    pub fn may_have_name(&self, name: &[u8]) -> bool {
        let (wide_key, narrow_key) = hash_name(name);
        self.wide.contains(&wide_key) && self.narrow.contains(&narrow_key)
    }

    pub fn may_have_prefix(&self, prefix: &[u8]) -> bool {
        let directory = iter_directories(prefix).take(self.directory_depth.into()).last();
        directory.is_none_or(|directory| self.wide.contains(&hash_directory(directory)))
    }
}
