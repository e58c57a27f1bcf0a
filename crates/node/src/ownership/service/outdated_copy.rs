//! Recognizes snapshots of all disks by their WAL positions, which are published more often than heartbeats.
//!
//! A group whose majority lacks its published positions elects no leader. If no node has a permit, the other groups
//! are probably as old, and only their voters have not published since. So the whole cluster is superseded.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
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

type DirectoryReports = BTreeMap<NodeId, Option<DirectoryReport>>;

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
    pub(super) async fn collect_directory_reports(&self) -> DirectoryReports {
        self.collect_reports_until(|_| false).await
    }

    /// Like [`Self::collect_directory_reports`], but returns once `is_sufficient` accepts the reports so far. They have
    /// `None` for each member whose call is outstanding.
    async fn collect_reports_until(
        &self,
        is_sufficient: impl Fn(&DirectoryReports) -> bool,
    ) -> DirectoryReports {
        let (map, own_node) = (self.cluster.get_map(), self.node.config.node_id);
        let (peers, addresses): (Vec<_>, Vec<_>) = (map.iter_members().filter(|&(node, _)| node != own_node))
            .map(|(node, member)| {
                (node, self.node.addresses.find_address(node).unwrap_or_else(|| member.address.clone()))
            })
            .unzip();
        let request = ControlRequest::CheckOutdated(self.cluster.descriptor.cluster_id);
        let mut results = pin!(self.node.stream_calls::<Option<DirectoryReport>>(&addresses, &request));
        let mut reports: DirectoryReports = peers.iter().map(|&node| (node, None)).collect();
        loop {
            reports.insert(own_node, Some(self.build_directory_report()));
            if is_sufficient(&reports) {
                return reports;
            }
            let Some((index, result)) = results.next().await else { return reports };
            let node = peers[index];
            match result.ok().filter(|report| report.as_ref().is_none_or(|report| report.node_id == node)) {
                Some(report) => reports.insert(node, report),
                None => reports.remove(&node),
            };
        }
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
        let leader_reports = self.cluster.collect_cached_reports().unwrap_or_default().into_values();
        let led_groups: BTreeSet<_> =
            leader_reports.flat_map(|report| report.groups).map(|report| report.group).collect();
        let has_majority = |reports: &DirectoryReports, counts_pending: bool| {
            // Stopping an outdated voter must not end the refusal.
            let counts_unreachable = self.ownership.get_serving_permit() == ServingPermit::Denied;
            let is_outdated = |group: GroupId, node: &NodeId| {
                let Some(report) = reports.get(node) else { return counts_unreachable };
                let suspected = report.as_ref().and_then(|report| report.suspected_replicas.as_ref());
                suspected.map_or(counts_pending, |SuspectedReplicas { groups, branch_ids }| {
                    groups.contains(&group) && has_valid_position(branch_ids)
                })
            };
            let map = self.cluster.get_map();
            map.iter_groups().any(|(group, placement)| {
                let outdated_count = placement.voters.iter().filter(|node| is_outdated(group, node)).count();
                group != map.get_metadata_group()
                    && !led_groups.contains(&group)
                    && 2 * outdated_count > placement.voters.len()
            })
        };
        // A silent member delays only a decision that its report could change.
        let reports = self.collect_reports_until(|reports| !has_majority(reports, true)).await;
        let is_found = has_majority(&reports, false);
        (is_found || !has_majority(&reports, true)).then_some(is_found)
    }
}
