//! Derives from a node's commit delay how much optional work it takes on.

use std::time::Duration;

use tailwater_replica_store::SnapshotRates;
use tailwater_replication::{LoadLimits, ShardHealth};

use super::cold_read_rate::ColdReadRate;
use super::commit_meter::CommitMeter;
use super::leader_weight::{WeightController, exclude_follower_delay};
use super::pacer::{BackgroundLoad, BackgroundPacer, TrafficClasses};

#[derive(Debug, Default)]
pub(super) struct LoadController {
    meter: CommitMeter,
    weight: WeightController,
    pacer: BackgroundPacer,
    cold_reads: ColdReadRate,
}

impl LoadController {
    pub fn get_limits(&self, shard_count: usize, cycle_length: Duration) -> LoadLimits {
        LoadLimits {
            leader_capacity: self.weight.get_capacity(),
            catch_up_bytes_per_second: self.pacer.get_rates().replica_copies / shard_count as u64,
            cycle_length,
        }
    }

    pub fn get_background_rates(&self) -> TrafficClasses {
        self.pacer.get_rates()
    }

    pub fn get_cold_reads_per_second(&self) -> u64 {
        self.cold_reads.get_reads_per_second()
    }

    pub fn get_snapshot_rates(&self) -> SnapshotRates {
        SnapshotRates {
            max_bytes_per_second: self.pacer.get_rates().replica_copies,
            min_send_bytes_per_second: self.pacer.get_min_send_rate(),
        }
    }

    pub fn can_shed_leaderships(&self) -> bool {
        !self.weight.is_exhausted()
    }

    pub fn set_cluster_queue_delay(&mut self, median: Option<Duration>) {
        self.weight.set_cluster_queue_delay(median);
    }

    /// `elapsed` is the time since the last call.
    pub fn update_limits(
        &mut self,
        shards: &[ShardHealth],
        background: BackgroundLoad,
        is_impaired: bool,
        cycle_length: Duration,
        elapsed: Duration,
    ) {
        let Some(window) = self.meter.finish_window(shards, cycle_length, elapsed) else { return };
        self.weight.update_weight(exclude_follower_delay(window, shards), shards, is_impaired);
        self.pacer.update_rates(window, shards, background);
        self.cold_reads.update_rate(window, background.small_cold_read_count, background.worker_count);
    }
}
