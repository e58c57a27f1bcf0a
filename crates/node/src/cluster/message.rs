//! The messages between the nodes' cluster services.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailwater_placement::{MapChanges, MapVersion, NodeReport, PlannerTimers};
use tailwater_tiering::{BranchId, OwnerHeartbeat, OwnerSessionId, Ownership};
use tailwater_types::{ClusterVersion, RunId, extensible};

use super::hint::Coordinator;
use super::presence::Presence;
use super::route_table::{Endpoint, RouteTable, RouteVersion};
use super::timer_handover::TimersRequest;
use crate::control::GroupEpochMap;

/// The [`extensible`] content of a [`Message::Control`]. Add new variants at the end: earlier releases ignore them.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ClusterMessage {
    /// Any node answers it with an `Update`.
    Report {
        #[serde(with = "extensible")]
        report: NodeReport,
        map_checksum: u32,
        endpoint: Endpoint,
        route_version: RouteVersion,
        admission_version: MapVersion,
    },
    /// An answer, or the coordinator's announcement of a change.
    Update(MapUpdate),
    Ownership(OwnershipMessage),
    /// The coordinator's changes to the route table.
    Routes(RouteTable),
    Presence(Presence),
    /// From an observer that lacks the generations which a `Presence` refers to.
    GenerationsRequest,
    /// To the coordinator, which answers with the median. See [`super::queue_delays`].
    QueueDelay(Duration),
    MedianQueueDelay(Duration),
    /// To the coordinator, which answers with `Timers`. See [`super::timer_handover`].
    TimersRequest(TimersRequest),
    Timers(TimersRequest, PlannerTimers),
}

/// What one node can tell another about the map.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct MapUpdate {
    /// The coordinator, as far as the sender knows.
    pub(super) coordinator: Option<Coordinator>,
    /// Leads to the sender's version.
    pub changes: MapChanges,
    /// The cluster version that the sender has saved.
    pub(super) cluster_version: ClusterVersion,
}

impl MapUpdate {
    pub(crate) fn has_coordinator(&self) -> bool {
        self.coordinator.is_some()
    }
}

/// The result of a coordinator's listing of the bucket.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckResult {
    pub ownership: Ownership,
    /// Whether the listing has a heartbeat of another copy. Otherwise only WAL positions can supersede the cluster.
    pub has_foreign_heartbeat: bool,
    /// Whether a running original has had time to answer the coordinator's first heartbeat. Until then, the
    /// coordinator may be that of a copy which has learned the session from the original's nodes.
    pub allows_deletion: bool,
    /// Whether release 0.1 may still run on the originals of these disks.
    pub is_unclaimed: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum OwnershipMessage {
    /// From the coordinator, after a listing of the bucket.
    Announcement(CheckResult, OwnerHeartbeat, BranchId),
    /// To the coordinator: the sender's bucket lacks the announced heartbeat.
    HeartbeatMissing,
    /// From a new coordinator. A node that has been part of the session in this run answers `Running`.
    /// It is also a `PermitRequest`.
    Query(OwnerSessionId, RunId),
    /// The sender is part of the session. The coordinator also sends it after a commit.
    Running(OwnerSessionId),
    /// From the coordinator, after `cluster claim-bucket` has succeeded.
    Claimed,
    /// A node whose serving permit is granted answers `Permit`, unless it hears another run of the sender.
    PermitRequest(RunId),
    /// With the sender's known recoveries. An answer applies only to the run that has asked, not to a copy of it.
    Permit(GroupEpochMap, Option<RunId>),
    /// From a node that hears no coordinator: the last heartbeat that one has announced to it.
    LastHeartbeat(OwnerHeartbeat),
}
