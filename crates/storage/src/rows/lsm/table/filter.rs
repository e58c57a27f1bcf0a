//! A table's Bloom filter. All bits of a key are in one bucket, so a test costs one CPU cache miss.

use xxhash_rust::xxh3::xxh3_64;

const BITS_PER_KEY: usize = 12;
pub const BUCKET_BYTES: usize = 32;
/// The filter is stored and cached in pages of this size. The last one can be shorter.
pub const FILTER_PAGE_BYTES: usize = 4096;

/// The hash of a row key. Its high half selects the bucket, and its low half the bits.
#[derive(Clone, Copy)]
pub struct KeyHash(u64);

impl KeyHash {
    pub fn new(key: &[u8]) -> Self {
        Self(xxh3_64(key))
    }

    /// Returns the offset of the key's bucket in a filter of `filter_bytes`.
    #[inline]
    pub fn get_bucket_offset(self, filter_bytes: usize) -> usize {
        (((self.0 >> 32) * (filter_bytes / BUCKET_BYTES) as u64) >> 32) as usize * BUCKET_BYTES
    }

    /// Returns the byte index and mask of one bit in each 4 bytes of a bucket.
    #[inline]
    fn list_bits(self) -> impl Iterator<Item = (usize, u8)> {
        let mixed_hash = u64::from(self.0 as u32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24;
        (0..BUCKET_BYTES / 4).map(move |word_index| {
            let bit_index = (mixed_hash >> (5 * word_index)) as usize % 32;
            (4 * word_index + bit_index / 8, 1 << (bit_index % 8))
        })
    }

    /// Returns false only if the key was not added to the bucket at the start of `bucket`.
    #[inline]
    pub fn is_in_bucket(self, bucket: &[u8]) -> bool {
        let bucket = &bucket[..BUCKET_BYTES];
        self.list_bits().fold(true, |has_bits, (index, mask)| has_bits & (bucket[index] & mask != 0))
    }
}

pub fn build_filter(key_hashes: &[KeyHash]) -> Vec<u8> {
    let mut filter = vec![0; (key_hashes.len() * BITS_PER_KEY).div_ceil(8).next_multiple_of(BUCKET_BYTES)];
    for key_hash in key_hashes {
        let offset = key_hash.get_bucket_offset(filter.len());
        let bucket = &mut filter[offset..offset + BUCKET_BYTES];
        key_hash.list_bits().for_each(|(index, mask)| bucket[index] |= mask);
    }
    filter
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_all_added_keys_and_few_others() {
        let hashes: Vec<_> = (0..200_000_u32).map(|key| KeyHash::new(&key.to_be_bytes())).collect();
        let (added_hashes, other_hashes) = hashes.split_at(100_000);
        let filter = build_filter(added_hashes);
        let is_accepted =
            |hash: &&KeyHash| hash.is_in_bucket(&filter[hash.get_bucket_offset(filter.len())..]);
        assert_eq!(added_hashes.iter().filter(is_accepted).count(), added_hashes.len());
        let false_positive_count = other_hashes.iter().filter(is_accepted).count();
        assert!(false_positive_count < 800, "false_positive_count is {false_positive_count}");
    }
}
