//! Settings of the store.

use std::time::Duration;

use tailwater_types::{ClusterSetting, SettingOverrides};

use crate::DiskUse;

/// Settings of a [`crate::ReplicaStore`]. All may change between restarts.
#[derive(Debug, Clone)]
pub struct StoreConfig {
    /// How long fragments stay local after a checkpoint has saved the commit of their object.
    pub hot_retention: Duration,
    /// Uploaded fragments are trimmed early while all local fragments together exceed this size.
    pub hot_budget_bytes: u64,
    /// They take precedence over the two values above.
    pub overrides: SettingOverrides,
    /// Below this much free disk space, uploaded fragments are trimmed early. Half of it is the reserve that
    /// [`crate::DiskUse`] divides.
    pub min_available_bytes: u64,
    /// The zstd level of fragments. See journal/checkpoints.md.
    pub compression_level: i32,
    /// Above this rate of stream bytes, new hot files bypass the page cache, and fragments are not compressed
    /// unless uploads are behind. On text, that saves CPU time and writes 2.3 times the bytes.
    /// See journal/cpu-per-append.md.
    pub max_compression_bytes_per_second: u64,
    /// The size at which the next hot file is started.
    pub hot_file_bytes: u64,
    /// A mostly trimmed hot file is rewritten once nothing in it was trimmed for this long.
    pub sparse_file_delay: Duration,
    /// Any hot file is rewritten this long after its first fragment was trimmed.
    pub max_trimmed_age: Duration,
    /// The staged rows of small snapshots and of fragments are committed ahead of the next checkpoint when they exceed this size.
    pub staging_buffer_bytes: usize,
    /// How many rows one checkpoint visits to trim, purge and copy, before it defers the rest. A commit
    /// also purges as many fragments as it adds to new keyspaces.
    pub maintenance_row_count: usize,
    /// How long the keys of changed rows are kept for delta snapshots. Zero records none.
    pub change_retention: Duration,
    /// The oldest of those keys are dropped early while all together exceed this size.
    pub change_budget_bytes: u64,
}

impl StoreConfig {
    pub(crate) fn get_floor_bytes(&self, disk_use: DiskUse) -> u64 {
        disk_use.get_floor_bytes(self.min_available_bytes / 2)
    }

    pub(crate) fn get_hot_retention(&self) -> Duration {
        self.overrides.get_duration(ClusterSetting::HotRetention, self.hot_retention)
    }

    pub(crate) fn get_hot_budget_bytes(&self) -> u64 {
        self.overrides.get_bytes(ClusterSetting::HotBudget, self.hot_budget_bytes)
    }
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            hot_retention: Duration::from_secs(600),
            hot_budget_bytes: u64::MAX,
            overrides: SettingOverrides::default(),
            min_available_bytes: 256 << 20,
            compression_level: 1,
            max_compression_bytes_per_second: u64::MAX,
            hot_file_bytes: 64 << 20,
            sparse_file_delay: Duration::from_secs(120),
            max_trimmed_age: Duration::from_secs(3600),
            staging_buffer_bytes: 16 << 20,
            maintenance_row_count: 50_000,
            change_retention: Duration::from_secs(1800),
            change_budget_bytes: 512 << 20,
        }
    }
}
