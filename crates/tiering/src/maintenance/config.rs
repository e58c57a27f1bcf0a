//! The operator's settings for expiry, compaction, erasure and deletion.

use std::time::Duration;

/// An erasure passes through six or seven waits, which together get a quarter of its deadline.
const DEADLINE_SHARES_PER_WAIT: u32 = 32;
const MAX_DEFAULT_TAKEOVER_DELAY: Duration = Duration::from_hours(24);
/// An erasure round starts a fifth of the deadline before its end, or earlier.
const DEADLINE_SHARES_PER_TAKEOVER_DELAY: u32 = 7;
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// A stream is removed within a minute, which also covers a checkpoint, a scan of the row archive and a backlog.
const MAX_EXPIRY_INTERVAL: Duration = Duration::from_secs(20);

/// When stored data is removed. No value affects what a read of a live stream returns.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LifecycleConfig {
    /// A stream without its own expiry is removed this long after its last append.
    pub retention: Duration,
    /// Removed bytes leave the bucket and the disks within this time.
    pub erasure_deadline: Duration,
    /// How often a group considers merging and erasure.
    pub compaction_interval: Duration,
    /// Most bytes per second that a node downloads for merging and erasure.
    pub compaction_bytes_per_second: u64,
    /// The delay between an object's replacement and its DELETE.
    pub gc_grace: Duration,
    /// How often a group processes its delete queue and sweeps orphans.
    pub gc_interval: Duration,
    /// An epoch that `cluster recover` has printed. The groups erase what that recovery and earlier ones
    /// have left. It is 0 by default, because those objects can be the last copy of lost appends.
    /// Set it once they are no longer needed. See journal/assumptions-review.md.
    pub accepted_epoch: u32,
    /// Replaces the default of [`Self::get_takeover_delay`].
    pub takeover_delay: Option<Duration>,
    /// The rows of a stream that is idle for this long move to the bucket, once the cluster has the row archive's version.
    pub archive_delay: Duration,
    /// Most local space for the row archive's tables. They never take more than the disk can spare.
    pub archive_cache_bytes: Option<u64>,
}

impl Default for LifecycleConfig {
    /// See journal/compaction-policy.md for the measurements behind these values.
    fn default() -> Self {
        Self {
            retention: Duration::from_hours(90 * 24),
            erasure_deadline: Duration::from_hours(7 * 24),
            compaction_interval: Duration::from_mins(30),
            compaction_bytes_per_second: 64 << 20,
            gc_grace: Duration::from_mins(5),
            gc_interval: Duration::from_mins(10),
            accepted_epoch: 0,
            takeover_delay: None,
            archive_delay: Duration::from_hours(24),
            archive_cache_bytes: None,
        }
    }
}

impl LifecycleConfig {
    /// Returns [`Self::retention`] in milliseconds.
    pub fn get_retention_ms(&self) -> u64 {
        self.retention.as_millis().try_into().unwrap_or(u64::MAX)
    }

    /// Returns how long a cluster that may be a copy deletes nothing.
    pub fn get_takeover_delay(&self) -> Duration {
        self.takeover_delay.unwrap_or(
            MAX_DEFAULT_TAKEOVER_DELAY.min(self.erasure_deadline / DEADLINE_SHARES_PER_TAKEOVER_DELAY),
        )
    }

    /// Shortens `wait`, which delays the erasure of bytes, so that it fits `erasure_deadline`.
    pub fn limit_wait(&self, wait: Duration) -> Duration {
        wait.min(self.erasure_deadline / DEADLINE_SHARES_PER_WAIT)
    }

    pub(super) fn limit_interval(&self, interval: Duration) -> Duration {
        self.limit_wait(interval).max(MIN_INTERVAL)
    }

    /// Returns the longest retention of a feed with which the names in its events are erased in time.
    pub fn get_max_feed_retention_seconds(&self) -> u32 {
        u32::try_from(self.erasure_deadline.as_secs() / 4).unwrap_or(u32::MAX).max(1)
    }

    /// Returns the longest time between a removal and the start of its erasure round.
    ///
    /// Each round costs requests, so it is as long as the waits and the rewriting allow.
    pub(super) fn get_erasure_period(&self) -> Duration {
        let longest_wait = self.compaction_interval.max(self.gc_interval).max(self.gc_grace);
        // The other two waits, for the flush and for hot files, depend on settings that are not known here.
        let wait_time = self.limit_wait(longest_wait) * 6 + self.limit_wait(Duration::MAX) * 2;
        let rewrite_time = self.erasure_deadline / 12;
        (self.erasure_deadline - wait_time - rewrite_time).min(self.erasure_deadline / 5 * 4)
    }

    pub(super) fn get_expiry_interval(&self) -> Duration {
        self.limit_interval(MAX_EXPIRY_INTERVAL.min(self.gc_interval).min(self.retention / 4))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shorten_erasure_period_if_waits_are_long() {
        let defaults = LifecycleConfig::default();
        assert_eq!(defaults.get_erasure_period(), defaults.erasure_deadline / 5 * 4);
        let short_deadline = LifecycleConfig { erasure_deadline: Duration::from_secs(60), ..defaults };
        assert_eq!(short_deadline.get_erasure_period(), Duration::from_secs(40));
    }
}
