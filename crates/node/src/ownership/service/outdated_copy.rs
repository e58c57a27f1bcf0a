//! Recognizes snapshots of all disks by their WAL positions, which are published more often than heartbeats.
//!
//! A group whose majority lacks its published positions elects no leader. If no node has a permit, the other groups
//! are probably as old, and only their voters have not published since. So the whole cluster is superseded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailwater_tiering::{BranchId, UploadHistory};
use tailwater_types::{GroupId, NodeId};
use tokio::time::{sleep, timeout};

use super::OwnershipService;
use crate::control::{ControlRequest, GroupEpochMap};
use crate::directory_check::SuspectedReplicas;
use crate::ownership::ServingPermit;
use crate::retry::RETRY_INTERVAL;

/// What the published WAL positions show about a node's data directory, and the recoveries that the node knows.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct DirectoryReport {
    /// Whether a replica is outdated, and this run has had no permit or that replica still depends on the directory.
    pub(super) is_outdated: bool,
    is_copy: bool,
    /// Absent while a replica depends on an answer that the bucket has not given yet.
    suspected_replicas: Option<SuspectedReplicas>,
    pub(super) group_epochs: GroupEpochMap,
    /// Another node may have the address of a stopped member.
    node_id: NodeId,
}

impl OwnershipService {
    /// Answers [`ControlRequest::CheckOutdated`].
    pub(crate) fn build_directory_report(&self) -> DirectoryReport {
        DirectoryReport {
            is_outdated: self.ownership.knowledge.lock().is_directory_outdated == Some(true)
                || self.directory_check.is_outdated(),
            is_copy: self.directory_check.is_copy(),
            suspected_replicas: self.directory_check.get_suspected_replicas(),
            group_epochs: self.ownership.fences.get_group_epochs(),
            node_id: self.node.config.node_id,
        }
    }

    pub(super) async fn check_own_positions(&self) {
        let is_outdated = self.directory_check.find_outdated().await;
        self.ownership.knowledge.lock().is_directory_outdated.get_or_insert(is_outdated);
    }

    /// Returns whether a reachable member runs on a copied or outdated directory.
    pub(crate) async fn has_outdated_directory(&self) -> bool {
        self.collect_directory_reports()
            .await
            .values()
            .flatten()
            .any(|report| report.is_outdated || report.is_copy)
    }

    /// Returns whether the bucket has answered the directory checks of all running members within `max_duration`.
    pub(super) async fn wait_for_directory_checks(&self, max_duration: Duration) -> bool {
        let is_pending = |report: &DirectoryReport| report.suspected_replicas.is_none();
        let wait = async {
            while self.collect_directory_reports().await.values().flatten().any(is_pending) {
                sleep(RETRY_INTERVAL).await;
            }
        };
        timeout(max_duration, wait).await.is_ok()
    }

    /// Returns the report of each reachable member, or `None` for one that is starting.
    pub(super) async fn collect_directory_reports(&self) -> BTreeMap<NodeId, Option<DirectoryReport>> {
        let (map, own_node) = (self.cluster.get_map(), self.node.config.node_id);
        let (peers, addresses): (Vec<_>, Vec<_>) = (map.iter_members().filter(|&(node, _)| node != own_node))
            .map(|(node, member)| {
                (node, self.node.addresses.find_address(node).unwrap_or_else(|| member.address.clone()))
            })
            .unzip();
        let request = ControlRequest::CheckOutdated(self.cluster.descriptor.cluster_id);
        let results = self.node.call_nodes::<Option<DirectoryReport>>(&addresses, &request).await;
        let reports = peers.into_iter().zip(results).filter_map(|(node, result)| Some((node, result.ok()?)));
        reports
            .filter(|(node, report)| report.as_ref().is_none_or(|report| report.node_id == *node))
            .chain([(own_node, Some(self.build_directory_report()))])
            .collect()
    }

    /// Returns whether a majority of some group's voters is outdated, or `None` while a pending check may show that.
    /// Positions of a branch that `history` lacks are those of a discarded copy, unless `has_foreign_heartbeat`.
    ///
    /// With one replica, only the coordinator's directory counts. Its heartbeat would supersede its latest one.
    pub(super) async fn find_outdated_majority(
        &self,
        history: &UploadHistory,
        has_foreign_heartbeat: bool,
    ) -> Option<bool> {
        let has_valid_position = |branch_ids: &[BranchId]| {
            branch_ids.iter().any(|&branch_id| has_foreign_heartbeat || history.contains_branch(branch_id))
        };
        if !self.cluster.has_other_replicas() {
            let check = &self.directory_check;
            let branch_ids = check.get_suspected_replicas()?.branch_ids;
            return Some(
                has_valid_position(&branch_ids) || (check.is_outdated() && check.is_stale_by_observer()),
            );
        }
        let list_outdated_groups = |report: Option<DirectoryReport>| {
            let SuspectedReplicas { groups, branch_ids } = report?.suspected_replicas?;
            Some(if has_valid_position(&branch_ids) { groups } else { BTreeSet::new() })
        };
        let reports = self.collect_directory_reports().await.into_iter();
        let outdated_groups: BTreeMap<_, _> =
            reports.map(|(node, report)| (node, list_outdated_groups(report))).collect();
        // Stopping an outdated voter must not end the refusal.
        let counts_unreachable = self.ownership.get_serving_permit() == ServingPermit::Denied;
        let is_outdated = |group: GroupId, node: &NodeId| match outdated_groups.get(node) {
            Some(groups) => groups.as_ref().map(|groups| groups.contains(&group)),
            None => Some(counts_unreachable),
        };
        let leader_reports = self.cluster.collect_cached_reports().unwrap_or_default().into_values();
        let led_groups: BTreeSet<_> =
            leader_reports.flat_map(|report| report.groups).map(|report| report.group).collect();
        let map = self.cluster.get_map();
        let has_majority = |counts_pending: bool| {
            map.iter_groups().any(|(group, placement)| {
                let voters = placement.voters.iter();
                let outdated_count =
                    voters.filter(|node| is_outdated(group, node).unwrap_or(counts_pending)).count();
                group != map.get_metadata_group()
                    && !led_groups.contains(&group)
                    && 2 * outdated_count > placement.voters.len()
            })
        };
        let is_found = has_majority(false);
        (is_found || !has_majority(true)).then_some(is_found)
    }
}
