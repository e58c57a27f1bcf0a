//! What each node periodically tells the leader of the metadata group.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailwater_types::{GroupId, NodeId, NodeList, RunId, SegmentId, Term, VersionRange, extensible};

use crate::MapVersion;

const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The leader receives at most 200 periodic reports a second, whatever the size of the cluster.
const REPORT_INTERVAL_PER_NODE: Duration = Duration::from_millis(5);

/// Returns how often each of `node_count` nodes reports.
pub fn get_report_interval(node_count: usize) -> Duration {
    MIN_REPORT_INTERVAL.max(REPORT_INTERVAL_PER_NODE * node_count as u32)
}

/// A group, as its established leader sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupReport {
    /// The group.
    pub group: GroupId,
    /// The leader's term.
    pub term: Term,
    /// The voters in effect.
    pub voters: NodeList,
    /// The voters that are down, unverified or catching up.
    pub unhealthy_voters: NodeList,
    /// Whether the membership is committed, is not joint and has no learner.
    pub is_settled: bool,
    /// Requests a second since the previous report, weighted by size.
    pub load: u32,
    /// The first segment that is in no object. Absent until the leader has applied all earlier terms.
    pub first_uncommitted_segment: Option<SegmentId>,
}

impl GroupReport {
    /// Returns whether fewer than `replica_count` voters are healthy.
    pub fn is_under_replicated(&self, replica_count: u8) -> bool {
        self.voters.iter().filter(|node| !self.unhealthy_voters.contains(node)).count() < replica_count.into()
    }
}

/// A node's use of its resources.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeUsage {
    /// Whether the node passes its readiness check.
    pub is_ready: bool,
    /// Whether the node answers no request because the cluster may be an outdated copy.
    pub awaits_permit: bool,
    /// Whether its `streams.retention` is not in effect, because another member may have a longer one.
    pub awaits_retention: bool,
    /// Whether its bucket lacks the last heartbeat that it knows.
    pub is_bucket_rolled_back: bool,
    /// The number of workers, or zero before recovery.
    pub worker_count: usize,
    /// Replicas of groups that own streams.
    pub replica_count: usize,
    /// Replicas whose disk may be outdated, as after a reboot, unless an operator has trusted it.
    pub unverified_replica_count: usize,
    /// Replicas whose disk is known to be empty, corrupt or outdated.
    pub lost_replica_count: usize,
    /// Committed objects of the led groups that the bucket is known to lack.
    pub missing_object_count: usize,
    /// Local bytes that are in no object yet.
    pub untiered_bytes: u64,
    /// The limit on `untiered_bytes`.
    pub hot_budget_bytes: u64,
    /// The size of the replicas' rows.
    pub row_bytes: u64,
    /// The value of `row_bytes` at which the rows alone make the disk full.
    pub row_capacity_bytes: u64,
    /// Whether the node refuses appends for lack of disk space.
    pub is_disk_full: bool,
    /// Sealed segments that this node has to upload.
    pub upload_backlog_segments: u64,
    /// Files with the state of a diverged replica.
    pub quarantined_replica_count: usize,
    /// Its open tails.
    pub tail_count: u64,
    /// Whether it is not ready only because it moves its tails before a stop.
    pub is_draining_tails: bool,
    /// Whether it is not ready only because it is slow.
    pub is_ejected: bool,
    /// Whether it has just started, and does not yet lead all groups that prefer it.
    pub is_reclaiming_groups: bool,
}

/// The state of one node and of the groups that it leads.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    /// The version of the map that the node's shards followed when they described `groups`.
    pub map_version: MapVersion,
    /// From the cluster version that the node has saved to the newest one that it supports.
    pub accepted_versions: VersionRange,
    /// The release of its binary.
    pub release: String,
    /// The configured failure domain.
    pub zone: String,
    /// The configured peer address.
    pub address: String,
    /// The use of resources.
    #[serde(with = "extensible")]
    pub usage: NodeUsage,
    /// The groups that the node leads.
    pub groups: Vec<GroupReport>,
    /// The groups in which the node should be a voter and knows no live leader, in ascending order.
    pub leaderless_groups: Vec<GroupId>,
    /// If the node has lost replicas, the groups of its other ones, in ascending order.
    pub intact_groups: Vec<GroupId>,
    /// The groups without a leader in which its intact replica is a quorum by itself.
    pub sole_voter_groups: Vec<GroupId>,
    /// The led groups whose restore needs an operator, and why.
    pub restore_errors: BTreeMap<GroupId, String>,
    /// Why the groups in which the node is the sole voter have no leader, and what an operator can do.
    pub remedy: Option<String>,
    /// The age and the text of a recent error from the object store.
    pub last_store_error: Option<String>,
    /// The reporting process.
    pub run_id: RunId,
    /// The groups in which its replica's state differs from that of a majority.
    pub diverged_groups: Vec<GroupId>,
    /// The led groups whose replicas' states differ, and have no matching majority.
    pub conflicting_groups: Vec<GroupId>,
    /// The time since the last heartbeat of each unhealthy voter in `groups`, if this process has received one.
    pub heartbeat_ages: BTreeMap<NodeId, Duration>,
}
