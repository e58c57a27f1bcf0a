//! Keeps the outputs of rewrites from filling a disk that holds the bucket. Their inputs stay for the grace period.

use parking_lot::Mutex;

/// An output of at most its inputs' size divided by this may leave only [`MIN_AVAILABLE_BYTES`]. Nothing else can free
/// such a disk.
const SMALL_OUTPUT_DIVISOR: u64 = 8;
const MIN_AVAILABLE_BYTES: u64 = 4 << 20;

#[derive(Default)]
struct State {
    /// Absent unless the disk holds the bucket.
    available_bytes: Option<u64>,
    /// The free space that other outputs leave.
    margin_bytes: u64,
    /// The size of the outputs that are being written.
    reserved_bytes: u64,
}

#[derive(Default)]
pub(crate) struct DiskSpace(Mutex<State>);

/// Space for one output. After the drop it counts as used, until the next measurement.
pub(crate) struct DiskReservation<'a> {
    space: &'a DiskSpace,
    byte_count: u64,
}

impl DiskSpace {
    pub fn set_available_bytes(&self, available_bytes: u64, margin_bytes: u64) {
        let mut state = self.0.lock();
        (state.available_bytes, state.margin_bytes) = (Some(available_bytes), margin_bytes);
    }

    /// Returns whether `byte_count` more bytes would be refused.
    pub fn is_below(&self, byte_count: u64) -> bool {
        let state = self.0.lock();
        state.is_below(byte_count, state.margin_bytes)
    }

    pub fn try_reserve_bytes(&self, byte_count: u64, input_bytes: u64) -> Option<DiskReservation<'_>> {
        let mut state = self.0.lock();
        let is_small = byte_count <= input_bytes / SMALL_OUTPUT_DIVISOR;
        if state.is_below(byte_count, if is_small { MIN_AVAILABLE_BYTES } else { state.margin_bytes }) {
            return None;
        }
        state.reserved_bytes += byte_count;
        Some(DiskReservation { space: self, byte_count })
    }
}

impl State {
    /// Concurrent outputs get half of the spare space, because other nodes may share the disk.
    fn is_below(&self, byte_count: u64, margin_bytes: u64) -> bool {
        let spare_bytes =
            self.available_bytes.map(|available_bytes| available_bytes.saturating_sub(margin_bytes));
        spare_bytes.is_some_and(|spare_bytes| self.reserved_bytes + byte_count > spare_bytes / 2)
    }
}

impl Drop for DiskReservation<'_> {
    fn drop(&mut self) {
        let mut state = self.space.0.lock();
        state.reserved_bytes -= self.byte_count;
        state.available_bytes =
            state.available_bytes.map(|available_bytes| available_bytes.saturating_sub(self.byte_count));
    }
}
