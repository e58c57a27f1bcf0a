//! The settings that `cluster set` changes on all nodes while they run. See `journal/cluster-settings.md`.
//!
//! None of them affects apply or safety, so nodes may learn of a change at different times.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// Bytes, milliseconds or counts, by the key of their [`ClusterSetting`]. A node ignores the keys of later releases.
pub type SettingValues = BTreeMap<String, u64>;

/// A setting that can be overridden. `docs/configuration.md` describes each.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum ClusterSetting {
    MoveConcurrency,
    MoveTimeout,
    RepairTimeout,
    LongPollTimeout,
    SseRotationInterval,
    HotBudget,
    CompactionRate,
    FlushInterval,
    HotRetention,
}

impl ClusterSetting {
    /// In the order of their keys.
    pub const ALL: [Self; 9] = [
        Self::MoveConcurrency,
        Self::MoveTimeout,
        Self::RepairTimeout,
        Self::LongPollTimeout,
        Self::SseRotationInterval,
        Self::HotBudget,
        Self::CompactionRate,
        Self::FlushInterval,
        Self::HotRetention,
    ];

    /// Returns its name in a node's configuration and in the cluster map.
    pub fn get_key(self) -> &'static str {
        match self {
            Self::MoveConcurrency => "cluster.move_concurrency",
            Self::MoveTimeout => "cluster.move_timeout",
            Self::RepairTimeout => "cluster.repair_timeout",
            Self::LongPollTimeout => "http.long_poll_timeout",
            Self::SseRotationInterval => "http.sse_rotation_interval",
            Self::HotBudget => "storage.hot_budget",
            Self::CompactionRate => "tiering.compaction_rate",
            Self::FlushInterval => "tiering.flush_interval",
            Self::HotRetention => "tiering.hot_retention",
        }
    }

    /// Returns its entry in `values`.
    pub fn find_value(self, values: &SettingValues) -> Option<u64> {
        values.get(self.get_key()).copied()
    }
}

/// One node's current overrides, which any thread reads without a lock. Clones share them.
#[derive(Debug, Clone, Default)]
pub struct SettingOverrides(Arc<[OverrideSlot; ClusterSetting::ALL.len()]>);

/// Zero without an override, and otherwise the value plus one.
#[derive(Debug, Default)]
struct OverrideSlot(AtomicU64);

impl SettingOverrides {
    /// Sets the override of `setting`, or removes it.
    pub fn set_value(&self, setting: ClusterSetting, value: Option<u64>) {
        self.0[setting as usize].0.store(value.map_or(0, |value| value.saturating_add(1)), Ordering::Relaxed);
    }

    fn find_value(&self, setting: ClusterSetting) -> Option<u64> {
        self.0[setting as usize].0.load(Ordering::Relaxed).checked_sub(1)
    }

    /// Returns the override of `setting`, or else `configured_bytes`.
    pub fn get_bytes(&self, setting: ClusterSetting, configured_bytes: u64) -> u64 {
        self.find_value(setting).unwrap_or(configured_bytes)
    }

    /// Returns the override of `setting`, or else `configured_duration`.
    pub fn get_duration(&self, setting: ClusterSetting, configured_duration: Duration) -> Duration {
        self.find_value(setting).map_or(configured_duration, Duration::from_millis)
    }
}
