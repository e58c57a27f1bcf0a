//! Decides whether a checkpoint spends disk bandwidth to save CPU time.
//!
//! Every replica writes fragments, but only the uploader's compression of the merged object lasts. A node
//! near its capacity therefore writes them uncompressed, as long as uploads keep up, and past the page cache.
//! See `journal/cpu-per-append.md` and `journal/cpu-at-the-peak.md`.

use tailwater_segment::UNCOMPRESSED_LEVEL;
use tailwater_types::UnixMillis;

use crate::writer::Writer;
use crate::{Checkpoint, GroupAction, GroupCheckpoint, StoreConfig};

/// Fragments are always compressed once the untiered ones fill the hot budget divided by this.
const BACKLOG_DIVISOR: u64 = 4;
/// Divides the highest compressed rate while [`Checkpoint::has_cpu_pressure`].
const CPU_PRESSURE_DIVISOR: u64 = 8;
/// A node with changes writes checkpoints more often than this. After a longer pause, it is unknown when the
/// bytes began to arrive.
const MAX_MEASURED_INTERVAL_MS: u64 = 10_000;
const ASSUMED_INTERVAL_MS: u64 = 1000;

/// The conditions of the latest checkpoint.
#[derive(Debug, Default)]
pub(crate) struct CheckpointLoad {
    time: Option<UnixMillis>,
    /// Whether stream bytes arrived faster than [`StoreConfig::max_compression_bytes_per_second`].
    pub is_heavy: bool,
    has_backlog: bool,
}

impl CheckpointLoad {
    pub(crate) fn get_compression_level(&self, config: &StoreConfig) -> i32 {
        if self.is_heavy && !self.has_backlog { UNCOMPRESSED_LEVEL } else { config.compression_level }
    }
}

impl Writer {
    pub(crate) fn measure_load(&mut self, checkpoint: &Checkpoint, now: UnixMillis) {
        let interval_ms = self.load.time.replace(now).map(|time| now.saturating_distance_from(time));
        let interval_ms =
            interval_ms.filter(|&ms| ms <= MAX_MEASURED_INTERVAL_MS).unwrap_or(ASSUMED_INTERVAL_MS);
        let bytes_per_second = count_stream_bytes(checkpoint) * 1000 / interval_ms.max(1);
        let divisor = if checkpoint.has_cpu_pressure { CPU_PRESSURE_DIVISOR } else { 1 };
        self.load.is_heavy = bytes_per_second > self.config.max_compression_bytes_per_second / divisor;
        let machines = self.groups.values().filter_map(|record| record.machine.as_ref());
        let untiered_bytes: u64 = machines.map(|machine| machine.untiered_bytes).sum();
        self.load.has_backlog = untiered_bytes >= self.config.get_hot_budget_bytes() / BACKLOG_DIVISOR;
    }
}

fn count_stream_bytes(checkpoint: &Checkpoint) -> u64 {
    let count_group_bytes = |group: &GroupCheckpoint| match &group.action {
        GroupAction::Update(Some(changes)) => changes
            .fragments
            .iter()
            .flat_map(|fragment| &fragment.runs)
            .map(|run| run.data.len() as u64)
            .sum(),
        GroupAction::Encode(captured) => captured.get_stream_byte_count(),
        _ => 0,
    };
    checkpoint.groups.iter().map(count_group_bytes).sum()
}
