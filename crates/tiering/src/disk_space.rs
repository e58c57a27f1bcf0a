//! Keeps the outputs of rewrites from filling a disk that holds the bucket. Their inputs stay for the grace period.

use parking_lot::Mutex;

#[derive(Default)]
struct State {
    /// The free space that outputs may use. Absent for a remote bucket.
    spare_bytes: Option<u64>,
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
    pub fn set_spare_bytes(&self, spare_bytes: u64) {
        self.0.lock().spare_bytes = Some(spare_bytes);
    }

    /// Returns whether `byte_count` more bytes would be refused.
    pub fn is_below(&self, byte_count: u64) -> bool {
        self.0.lock().is_below(byte_count)
    }

    pub fn try_reserve_bytes(&self, byte_count: u64) -> Option<DiskReservation<'_>> {
        let mut state = self.0.lock();
        if state.is_below(byte_count) {
            return None;
        }
        state.reserved_bytes += byte_count;
        Some(DiskReservation { space: self, byte_count })
    }
}

impl State {
    /// Concurrent outputs get half of the spare space, because other nodes may share the disk.
    fn is_below(&self, byte_count: u64) -> bool {
        self.spare_bytes.is_some_and(|spare_bytes| self.reserved_bytes + byte_count > spare_bytes / 2)
    }
}

impl Drop for DiskReservation<'_> {
    fn drop(&mut self) {
        let mut state = self.space.0.lock();
        state.reserved_bytes -= self.byte_count;
        state.spare_bytes = state.spare_bytes.map(|spare_bytes| spare_bytes.saturating_sub(self.byte_count));
    }
}
