//! Buffers for direct I/O.

/// Alignment of offsets, lengths and buffer addresses in direct I/O.
pub const DIRECT_IO_ALIGNMENT: usize = 4096;

/// A reusable allocation that provides slices aligned to [`DIRECT_IO_ALIGNMENT`].
#[derive(Debug, Default)]
pub struct AlignedBuffer {
    allocation: Vec<u8>,
}

impl AlignedBuffer {
    /// Returns an aligned slice of `length` bytes: zeros at first, unspecified content on reuse.
    pub fn get_slice(&mut self, length: usize) -> &mut [u8] {
        if self.allocation.len() < length + DIRECT_IO_ALIGNMENT {
            self.allocation = vec![0; length.next_power_of_two() + DIRECT_IO_ALIGNMENT];
        }
        let address = self.allocation.as_ptr().addr();
        let start = address.next_multiple_of(DIRECT_IO_ALIGNMENT) - address;
        &mut self.allocation[start..start + length]
    }
}
