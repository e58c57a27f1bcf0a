//! Tells operators about replicas whose states differ.

use std::collections::BTreeMap;

use tailwater_placement::NodeReport;
use tailwater_types::{GroupId, NodeId};

/// Most group IDs in one remedy.
const MAX_NAMED_GROUP_COUNT: usize = 10;

fn name_groups(groups: &[GroupId]) -> String {
    let ids: Vec<_> = groups.iter().take(MAX_NAMED_GROUP_COUNT).map(|group| group.0).collect();
    match groups.len() - ids.len() {
        0 => format!("the groups {ids:?}"),
        omitted_count => format!("the groups {ids:?} and {omitted_count} others"),
    }
}

pub(super) fn describe_divergences(reports: &BTreeMap<NodeId, NodeReport>) -> Vec<String> {
    let mut remedies = Vec::new();
    for (node, report) in reports {
        if !report.diverged_groups.is_empty() {
            remedies.push(format!(
                "Node {node} has stopped answering for {}, because its state differs from that of a majority. It is \
                 rebuilt from that majority once all voters are up and run the same binary. \
                 See docs/runbooks.md#a-replica-has-diverged first.",
                name_groups(&report.diverged_groups)
            ));
        }
        if report.usage.quarantined_replica_count > 0 {
            remedies.push(format!(
                "Node {node} keeps the state of diverged replicas in diverged/ of its data directory. Report the bug, \
                 and delete the files once they are no longer needed."
            ));
        }
    }
    let groups: Vec<_> = reports.values().flat_map(|report| &report.conflicting_groups).copied().collect();
    if !groups.is_empty() {
        remedies.push(format!(
            "The replicas of {} differ, and no majority matches, so all of them keep answering. Start any stopped \
             voter, and see docs/runbooks.md#a-replica-has-diverged.",
            name_groups(&groups)
        ));
    }
    remedies
}
