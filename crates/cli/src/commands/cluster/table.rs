//! The text form of a cluster's status.

use std::collections::BTreeMap;
use std::time::Duration;

use bytesize::ByteSize;
use tailwater_server::{ClusterStatus, NodeState, NodeStatus};

const HEADINGS: [&str; 9] =
    ["NODE", "ZONE", "ADDRESS", "STATE", "REPLICAS", "LEADERS", "LOAD", "HOT BUDGET", "TO UPLOAD"];
/// The columns before this index are aligned to the left.
const FIRST_NUMBER_COLUMN: usize = 4;

pub(super) fn format_status(status: &ClusterStatus) -> String {
    let Some(cluster_id) = &status.cluster_id else {
        return format!("Node {} has no cluster. Run `tailwater cluster init`.", status.node_id);
    };
    let ClusterStatus { groups_available, groups_total, replicas, layout, map_version, .. } = status;
    let mut lines = vec![
        format!(
            "Cluster {cluster_id}: {groups_available} of {groups_total} groups available, {replicas} replicas each, in {layout}"
        ),
        format!(
            "Groups: {} unavailable, {} unknown, {} under-replicated, {} moving, {}",
            status.groups_unavailable,
            status.groups_unknown,
            status.groups_under_replicated,
            status.groups_moving,
            status.groups_to_move.map_or("no plan yet".into(), |count| format!("{count} to move")),
        ),
        match status.coordinator {
            Some(node) => format!("Metadata: map version {map_version}, coordinated by node {node}"),
            None => format!("Metadata: map version {map_version}, no coordinator"),
        },
    ];
    lines.extend(status.unsettled_cause.as_ref().map(|cause| format!("Not settled: {cause}")));
    lines.extend(format_remaining_times(status));
    lines.extend(format_versions(status));
    for (label, count, ids) in [
        ("Unavailable", status.groups_unavailable, &status.unavailable_group_ids),
        ("Unknown (no report from a leader)", status.groups_unknown, &status.unknown_group_ids),
    ] {
        if count > 0 {
            lines.push(format!("{label}: {ids:?}{}", if count > ids.len() { " ..." } else { "" }));
        }
    }
    if status.groups_zone_dependent > 0 {
        lines.push(format!(
            "Warning: {} groups would not survive the loss of a zone; use at least three zones of equal size",
            status.groups_zone_dependent
        ));
    }
    if let Some(restriction) = status.bucket_ownership.and_then(|ownership| ownership.describe_restriction())
    {
        lines.push(format!("Warning: {restriction}"));
    }
    lines.extend(format_storage_warnings(&status.nodes));
    lines.extend(format_restore_errors(status));
    lines.extend(status.nodes.iter().filter_map(|node| {
        Some(format!(
            "Cannot reach node {} at {}: {}",
            node.id,
            node.address,
            node.connection_error.as_ref()?
        ))
    }));
    lines.extend(format_unreachable_nodes(status));
    lines.extend(status.remedies.iter().cloned());
    lines.push(String::new());
    let rows: Vec<_> =
        [HEADINGS.map(String::from)].into_iter().chain(status.nodes.iter().map(build_row)).collect();
    let widths: [usize; 9] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    for row in &rows {
        let cells = row.iter().zip(widths).enumerate().map(|(column, (cell, width))| match column {
            ..FIRST_NUMBER_COLUMN => format!("{cell:<width$}"),
            _ => format!("{cell:>width$}"),
        });
        lines.push(cells.collect::<Vec<_>>().join("  "));
    }
    lines.join("\n")
}

fn format_remaining_times(status: &ClusterStatus) -> Option<String> {
    let times = status.remaining_seconds;
    let estimates = [
        ("rebuild", times.rebuild),
        ("moves and drains", times.moves),
        ("upload backlog", times.upload_backlog),
    ];
    let format_estimate = |(label, seconds): (&str, Option<u64>)| {
        Some(format!("{label} {}", humantime::format_duration(Duration::from_secs(seconds?))))
    };
    let parts: Vec<_> = estimates.into_iter().filter_map(format_estimate).collect();
    (!parts.is_empty()).then(|| format!("Estimated time left: {}", parts.join(", ")))
}

fn format_versions(status: &ClusterStatus) -> Option<String> {
    let cluster_version = status.cluster_version?;
    let mut binaries = BTreeMap::<_, Vec<_>>::new();
    for node in &status.nodes {
        if let Some(binary) = node.version.zip(node.release.as_ref()) {
            binaries.entry(binary).or_default().push(node.id);
        }
    }
    let mut text = format!("Cluster version: {cluster_version}");
    for ((version, release), ids) in &binaries {
        let nodes =
            if ids.len() == status.nodes.len() { "all nodes".into() } else { format!("nodes {ids:?}") };
        text += &format!("; {nodes} run release {release} (up to version {version})");
    }
    if status.nodes.iter().all(|node| node.version > Some(cluster_version)) {
        text += ". Run `tailwater cluster finalize-upgrade` once you no longer need to roll back.";
    }
    Some(text)
}

/// Groups without a leader have their own remedies, which a removal cannot replace.
fn format_unreachable_nodes(status: &ClusterStatus) -> Option<String> {
    let is_missing =
        |node: &&NodeStatus| !node.is_reachable && matches!(node.state, NodeState::Active | NodeState::Dead);
    let ids: Vec<_> = status.nodes.iter().filter(is_missing).map(|node| node.id).collect();
    (!ids.is_empty() && status.groups_available == status.groups_total).then(|| {
        format!(
            "Start or reconnect the nodes {ids:?}. If one is lost, start it with an empty disk, or run `tailwater cluster remove`."
        )
    })
}

fn format_storage_warnings(nodes: &[NodeStatus]) -> Vec<String> {
    let mut lines = Vec::new();
    let is_exhausted = |node: &&NodeStatus| (1..=node.untiered_bytes).contains(&node.hot_budget_bytes);
    let exhausted_ids: Vec<_> = nodes.iter().filter(is_exhausted).map(|node| node.id).collect();
    if !exhausted_ids.is_empty() {
        lines.push(format!(
            "Warning: the nodes {exhausted_ids:?} have exhausted storage.hot_budget, so appends can get 503; \
             let them upload to the object store, or raise that budget"
        ));
    }
    let full_ids: Vec<_> = nodes.iter().filter(|node| node.is_disk_full).map(|node| node.id).collect();
    if !full_ids.is_empty() {
        lines.push(format!(
            "Warning: the disks of the nodes {full_ids:?} are nearly full; free space or add nodes"
        ));
    }
    let errors: Vec<_> =
        nodes.iter().filter_map(|node| Some((node.id, node.last_store_error.as_ref()?))).collect();
    if let Some((id, error)) = errors.first() {
        let (error_count, node_count) = (errors.len(), nodes.len());
        lines.push(format!(
            "Object store: recent errors on {error_count} of {node_count} nodes. Node {id}, {error}"
        ));
        lines.push(
            "If these errors continue, check the store and the object_store.* settings of those nodes."
                .into(),
        );
    }
    lines
}

pub(super) fn format_restore_errors(status: &ClusterStatus) -> Vec<String> {
    status
        .restore_errors
        .iter()
        .map(|(group, cause)| format!("Cannot restore group {group}: {cause}"))
        .collect()
}

fn build_row(node: &NodeStatus) -> [String; 9] {
    let state = match (node.state, node.is_reachable, node.is_ready) {
        (NodeState::Active, false, _) => "unreachable",
        (NodeState::Active, true, false) if node.is_stopping => "stopping",
        (NodeState::Active, true, false) if node.is_slow => "slow",
        (NodeState::Active, true, false) => "recovering",
        (NodeState::Active, true, true) => "ready",
        (NodeState::Dead, ..) => "dead",
        (NodeState::Draining, ..) => "draining",
        (NodeState::Drained, ..) => "drained",
        (NodeState::Removing, ..) => "removing",
    };
    let percent = node.untiered_bytes.saturating_mul(100).checked_div(node.hot_budget_bytes).unwrap_or(0);
    let mut row = [
        node.id.to_string(),
        node.zone.escape_debug().to_string(),
        node.address.clone(),
        state.into(),
        node.replica_count.to_string(),
        node.leader_count.to_string(),
        format!("{}/s", node.leader_load),
        format!("{} ({percent}%)", ByteSize(node.untiered_bytes)),
        node.upload_backlog_segments.to_string(),
    ];
    if !node.is_reachable {
        row[FIRST_NUMBER_COLUMN..].fill("-".into());
    }
    row
}
