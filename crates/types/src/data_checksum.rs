//! A checksum of stream bytes that does not depend on how they are split or ordered. See `journal/data-checksums.md`.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub};

use serde::{Deserialize, Serialize};

use crate::{StreamId, StreamOffset};

const WORD_BYTES: usize = size_of::<u64>();
/// Twice an odd number, so that all weights are odd.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c16;

/// The wrapping sum of each 64-bit word of a stream, times a 64-bit weight of its stream and offset.
///
/// The checksums of appends add up to those of their runs, segments and objects. A change within one word always changes
/// the sum. It is replicated state, so the function never changes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataChecksum(u128);

impl DataChecksum {
    /// Returns the checksum of `data`, which starts at `offset` of `stream_id`.
    #[inline]
    pub fn compute(stream_id: StreamId, offset: StreamOffset, data: &[u8]) -> Self {
        let (word_index, skipped_bytes) = (offset.0 / WORD_BYTES as u64, offset.0 as usize % WORD_BYTES);
        let stream_weight = stream_id.0.wrapping_mul(MULTIPLIER) | 1;
        // A word's weight is `stream_weight + MULTIPLIER * word_index^2`.
        let mut weight =
            stream_weight.wrapping_add(word_index.wrapping_mul(word_index).wrapping_mul(MULTIPLIER));
        let mut weight_step = (2 * word_index + 1).wrapping_mul(MULTIPLIER);
        // Zeros add nothing, so the length has its own term.
        let mut sum = u128::from(stream_weight) * data.len() as u128;
        let mut add_word = |word: u64| {
            sum = sum.wrapping_add(u128::from(word) * u128::from(weight));
            weight = weight.wrapping_add(weight_step);
            weight_step = weight_step.wrapping_add(MULTIPLIER.wrapping_mul(2));
        };
        let (head, body) = data.split_at(data.len().min(WORD_BYTES - skipped_bytes));
        let (words, tail) = body.as_chunks();
        let [first_word, last_word] = match data.first_chunk().zip(data.last_chunk()) {
            // These loads avoid two loops of unpredictable lengths.
            Some((&first, &last)) => [
                u64::from_le_bytes(first),
                u64::from_le_bytes(last).unbounded_shr(u64::BITS - 8 * tail.len() as u32),
            ],
            None => {
                [head, tail].map(|bytes| bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)))
            }
        };
        add_word(first_word << (8 * skipped_bytes));
        words.iter().for_each(|&word| add_word(u64::from_le_bytes(word)));
        add_word(last_word);
        Self(sum)
    }
}

impl Add for DataChecksum {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl AddAssign for DataChecksum {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sub for DataChecksum {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }
}

impl Sum for DataChecksum {
    fn sum<I: Iterator<Item = Self>>(checksums: I) -> Self {
        checksums.fold(Self::default(), Add::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_checksum(offset: usize, data: &[u8]) -> DataChecksum {
        DataChecksum::compute(StreamId(7), StreamOffset(offset as u64), data)
    }

    fn build_data() -> Vec<u8> {
        (0..70u32).map(|index| (index.wrapping_mul(0x2545_f491) >> 24) as u8).collect()
    }

    #[test]
    fn add_up_over_every_split() {
        let data = build_data();
        for offset in (0..8).chain([(8 << 32) - 9]) {
            for length in 0..=data.len() {
                let (prefix, suffix) = data.split_at(length);
                assert_eq!(
                    compute_checksum(offset, prefix) + compute_checksum(offset + length, suffix),
                    compute_checksum(offset, &data)
                );
            }
        }
    }

    #[test]
    fn detect_one_or_two_inverted_bits_and_other_positions() {
        let data = build_data();
        let checksum = compute_checksum(5, &data);
        for first_bit in 0..8 * data.len() {
            for second_bit in first_bit..8 * data.len() {
                let mut changed_data = data.clone();
                changed_data[first_bit / 8] ^= 1 << (first_bit % 8);
                changed_data[second_bit / 8] ^= u8::from(second_bit > first_bit) << (second_bit % 8);
                assert_ne!(compute_checksum(5, &changed_data), checksum, "bits {first_bit} and {second_bit}");
            }
        }
        assert_ne!(compute_checksum(13, &data), checksum);
        assert_ne!(compute_checksum(5, &[&data[..], &[0]].concat()), checksum);
        assert_ne!(DataChecksum::compute(StreamId(8), StreamOffset(5), &data), checksum);
    }
}
