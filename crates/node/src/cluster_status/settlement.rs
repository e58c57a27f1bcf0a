//! Decides whether a cluster has settled, so that the next node or zone can stop.

use std::collections::BTreeMap;

use tailwater_placement::NodeReport;
use tailwater_types::NodeId;

use super::{ClusterStatus, NodeState};

/// Returns what keeps the cluster from having settled, the most serious cause first.
pub(super) fn find_unsettled_cause(
    status: &ClusterStatus,
    reports: &BTreeMap<NodeId, NodeReport>,
) -> Option<String> {
    let describe_groups = |count: usize, state| (count > 0).then(|| format!("{count} groups {state}"));
    let describe_nodes = |predicate: fn(Option<&NodeReport>) -> bool, state| {
        let active_ids =
            status.nodes.iter().filter(|node| node.state == NodeState::Active).map(|node| node.id);
        let ids: Vec<_> = active_ids.filter(|&id| predicate(reports.get(&NodeId(id)))).collect();
        (!ids.is_empty()).then(|| format!("the nodes {ids:?} {state}"))
    };
    // A slow node has caught up, and may stay slow for ever.
    let is_unready = |report: Option<&NodeReport>| {
        report.is_some_and(|report| !report.usage.is_ready && !report.usage.is_ejected)
    };
    let is_reclaiming =
        |report: Option<&NodeReport>| report.is_some_and(|report| report.usage.is_reclaiming_groups);
    describe_groups(status.groups_total - status.groups_available, "are not available")
        .or_else(|| describe_nodes(|report| report.is_none(), "are unreachable"))
        .or_else(|| describe_nodes(is_unready, "are not ready"))
        .or_else(|| describe_groups(status.groups_under_replicated, "are under-replicated"))
        .or_else(|| match status.groups_to_move {
            Some(count) => describe_groups(count, "are moving or wait for a move"),
            None => Some("no coordinator has a plan".into()),
        })
        .or_else(|| describe_nodes(is_reclaiming, "are taking their leaderships back"))
}
