//! Each node that can become the coordinator keeps a recent copy of the coordinator's [`PlannerTimers`].
//!
//! The copy is only in memory, and expires: a silent node may have returned since. See `journal/planner-timers.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailwater_placement::PlannerTimers;
use tailwater_types::{ClusterVersion, NodeId, RunId};

use super::{ClusterMessage, ClusterView, get_interval};

/// A copy expires this many report intervals after its request, which covers an election.
const LIFETIME_INTERVAL_COUNT: u32 = 8;

/// The answer repeats it, so that a delay in a queue or a pause of the requester counts toward the copy's age.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TimersRequest {
    run_id: RunId,
    /// The time since the start of that run.
    uptime: Duration,
}

impl ClusterView {
    /// Does nothing unless the map places a replica of the metadata group on this node.
    pub(super) fn request_timers(&self, coordinator: NodeId) {
        if self.has_metadata_replica()
            && self.node.versions.get_cluster_version() >= ClusterVersion::REPLICA_READS
        {
            let request = TimersRequest {
                run_id: self.node.environment.run_id,
                uptime: self.node.start_time.elapsed(),
            };
            self.send_cluster_message(coordinator, &ClusterMessage::TimersRequest(request));
        }
    }

    pub(super) fn answer_timers_request(&self, source: NodeId, request: TimersRequest) {
        if let Some(timers) = self.collect_timers() {
            self.send_cluster_message(source, &ClusterMessage::Timers(request, timers));
        }
    }

    pub(super) fn record_timers(&self, source: NodeId, request: TimersRequest, timers: PlannerTimers) {
        if request.run_id == self.node.environment.run_id && self.find_coordinator() == Some(source) {
            let mut copy = self.timers_copy.lock();
            if request.uptime >= copy.0 {
                *copy = (request.uptime, timers);
            }
        }
    }

    /// Returns no timers if the copy has expired.
    pub(super) fn take_recent_timers(&self) -> PlannerTimers {
        let lifetime = LIFETIME_INTERVAL_COUNT * get_interval(&self.get_map());
        let (request_uptime, timers) = std::mem::take(&mut *self.timers_copy.lock());
        let age = self.node.start_time.elapsed().saturating_sub(request_uptime);
        if age <= lifetime { timers } else { PlannerTimers::default() }
    }
}
