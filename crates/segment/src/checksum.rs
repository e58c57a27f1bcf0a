//! Computes the CRC32C of a concatenation from those of its parts.
//!
//! `crc_fast::checksum_combine` squares a 64 x 64 matrix for each bit of the length, which costs more than
//! checksumming the part itself.

/// The CRC32C polynomial. Here and below, the most significant bit is the coefficient of x^0.
const POLYNOMIAL: u32 = 0x82f6_3b78;

/// x^(8 * 2^index), modulo the polynomial.
const BYTE_SHIFTS: [u32; 32] = {
    let (mut shifts, mut index) = ([1 << (31 - 8); 32], 1);
    while index < shifts.len() {
        shifts[index] = multiply_polynomials(shifts[index - 1], shifts[index - 1]);
        index += 1;
    }
    shifts
};

const fn multiply_polynomials(mut left: u32, mut right: u32) -> u32 {
    let mut product = 0;
    while left != 0 {
        product ^= right & (left >> 31).wrapping_neg();
        right = (right >> 1) ^ (POLYNOMIAL & (right & 1).wrapping_neg());
        left <<= 1;
    }
    product
}

/// Returns the checksum of the bytes with `prefix_checksum`, followed by those with `suffix_checksum`.
pub(crate) fn combine_checksums(prefix_checksum: u32, suffix_checksum: u32, suffix_byte_count: u32) -> u32 {
    let shifts = BYTE_SHIFTS.iter().enumerate().filter(|(index, _)| suffix_byte_count >> index & 1 == 1);
    shifts.fold(prefix_checksum, |checksum, (_, &shift)| multiply_polynomials(checksum, shift))
        ^ suffix_checksum
}

#[cfg(test)]
mod tests {
    use tailwater_types::codec::compute_checksum;

    use super::*;

    #[test]
    fn match_checksum_of_concatenation() {
        let bytes: Vec<u8> =
            (0..1u32 << 21).map(|index| (index.wrapping_mul(0x9e37_79b1) >> 24) as u8).collect();
        for prefix_length in [0, 1, 2, 12_345, 1 << 20, bytes.len() - 1, bytes.len()] {
            let (prefix, suffix) = bytes.split_at(prefix_length);
            let checksum =
                combine_checksums(compute_checksum(prefix), compute_checksum(suffix), suffix.len() as u32);
            assert_eq!(checksum, compute_checksum(&bytes), "prefix_length {prefix_length}");
        }
    }
}
