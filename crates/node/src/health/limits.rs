//! Derives from a node's commit delay how much optional work it takes on.

use std::time::Duration;

use tailwater_replication::{LoadLimits, ShardHealth};

use super::catch_up_rate::CatchUpController;
use super::commit_meter::CommitMeter;
use super::leader_weight::WeightController;

#[derive(Debug, Default)]
pub(super) struct LoadController {
    meter: CommitMeter,
    weight: WeightController,
    catch_up: CatchUpController,
}

impl LoadController {
    pub fn get_limits(&self) -> LoadLimits {
        LoadLimits {
            leader_capacity: self.weight.get_capacity(),
            catch_up_bytes_per_second: self.catch_up.get_bytes_per_second(),
        }
    }

    pub fn can_shed_leaderships(&self) -> bool {
        !self.weight.is_exhausted()
    }

    /// `snapshot_bytes` is the size of all snapshots sent and received. `elapsed` is the time since the last call.
    pub fn update_limits(
        &mut self,
        shards: &[ShardHealth],
        snapshot_bytes: u64,
        is_impaired: bool,
        elapsed: Duration,
    ) {
        let Some(window) = self.meter.finish_window(shards, elapsed) else { return };
        self.weight.update_weight(window, shards, is_impaired);
        self.catch_up.update_rate(window, shards, snapshot_bytes);
    }
}
