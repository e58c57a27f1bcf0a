//! Keeps the outputs of maintenance from filling a disk that holds the bucket. Their inputs stay for the grace period.

use parking_lot::Mutex;

/// An output of at most its inputs' size divided by this may leave only [`MIN_AVAILABLE_BYTES`]. Nothing else can free
/// such a disk.
const SMALL_OUTPUT_DIVISOR: u64 = 8;
const MIN_AVAILABLE_BYTES: u64 = 4 << 20;

/// The free space that each kind of output leaves, in ascending order.
#[derive(Debug, Clone, Copy, Default)]
pub struct DiskMargins {
    /// For an object of segments. The input that it replaces is deleted within minutes.
    pub segment_bytes: u64,
    /// For a table of the row archive. Its inputs can stay for days, during which deletions must be accepted.
    pub table_bytes: u64,
    /// For a run of the archive that has no deadline, and so must not stop appends.
    pub optional_run_bytes: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum OutputKind {
    Segment { input_bytes: u64 },
    Table,
    OptionalRun,
}

#[derive(Default)]
struct State {
    /// Absent unless the disk holds the bucket.
    available_bytes: Option<u64>,
    margins: DiskMargins,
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
    pub fn set_available_bytes(&self, available_bytes: u64, margins: DiskMargins) {
        let mut state = self.0.lock();
        (state.available_bytes, state.margins) = (Some(available_bytes), margins);
    }

    /// Returns whether `byte_count` more bytes would be refused.
    pub fn is_below(&self, byte_count: u64, kind: OutputKind) -> bool {
        self.0.lock().is_below(byte_count, kind)
    }

    pub fn try_reserve_bytes(&self, byte_count: u64, kind: OutputKind) -> Option<DiskReservation<'_>> {
        let mut state = self.0.lock();
        if state.is_below(byte_count, kind) {
            return None;
        }
        state.reserved_bytes += byte_count;
        Some(DiskReservation { space: self, byte_count })
    }
}

impl DiskReservation<'_> {
    /// Releases up to `byte_count` unused bytes.
    pub fn release_bytes(&mut self, byte_count: u64) {
        let byte_count = byte_count.min(self.byte_count);
        self.byte_count -= byte_count;
        self.space.0.lock().reserved_bytes -= byte_count;
    }
}

impl State {
    /// Concurrent outputs get half of the spare space, because other nodes may share the disk.
    fn is_below(&self, byte_count: u64, kind: OutputKind) -> bool {
        let margin_bytes = match kind {
            OutputKind::Segment { input_bytes } if byte_count <= input_bytes / SMALL_OUTPUT_DIVISOR => {
                MIN_AVAILABLE_BYTES
            }
            OutputKind::Segment { .. } => self.margins.segment_bytes,
            OutputKind::Table => self.margins.table_bytes,
            OutputKind::OptionalRun => self.margins.optional_run_bytes,
        };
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
