//! Tells operators what to do about groups without a leader.

use tailwater_types::{NodeId, NodeList};

use super::NodeStatus;

/// A group that no reachable node leads.
pub(super) struct LeaderlessGroup<'a> {
    pub voters: &'a [NodeId],
    /// The reachable nodes whose replica of this group is lost.
    pub lost_nodes: NodeList,
}

/// Returns the cause and the remedy for each node whose replicas wait for an unreachable voter.
pub(super) fn list_remedies(nodes: &[NodeStatus], leaderless_groups: &[LeaderlessGroup<'_>]) -> Vec<String> {
    let unreachable_ids: Vec<_> =
        nodes.iter().filter(|node| !node.is_reachable).map(|node| node.id).collect();
    let mut remedies = Vec::new();
    for NodeStatus { id, unverified_replica_count, lost_replica_count, .. } in
        nodes.iter().filter(|_| !unreachable_ids.is_empty())
    {
        // An old directory has mostly superseded replicas. A current one has a few empty ones, from moves.
        if unverified_replica_count > lost_replica_count {
            remedies.push(format!(
                "Node {id} cannot prove that its disk is current, as after a reboot without a clean stop, so \
                 {unverified_replica_count} of its replicas do not vote. Start the unreachable nodes {unreachable_ids:?}. \
                 If that is impossible and node {id} runs on its latest data, run `tailwater cluster trust-disk {id}`. \
                 If the directory is an earlier copy, that can lose acknowledged appends and give their offsets other bytes."
            ));
        }
        if leaderless_groups.iter().any(|group| group.lost_nodes.contains(&NodeId(*id))) {
            remedies.push(format!(
                "Node {id} has an empty or damaged disk, or has run on another directory since, so \
                 {lost_replica_count} of its replicas do not vote. \
                 Start the unreachable nodes {unreachable_ids:?}, or node {id} on its latest data. \
                 If both are impossible, run `tailwater cluster recover`."
            ));
        }
    }
    remedies
}

/// Returns the remedy if unreachable nodes and lost replicas are a majority in one of `leaderless_groups`.
pub(super) fn describe_lost_majority(
    nodes: &[NodeStatus],
    leaderless_groups: &[LeaderlessGroup<'_>],
) -> Option<String> {
    let list_ids = |is_listed: fn(&NodeStatus) -> bool| -> Vec<u32> {
        nodes.iter().filter(|node| is_listed(node)).map(|node| node.id).collect()
    };
    let (unreachable_ids, lost_ids) =
        (list_ids(|node| !node.is_reachable), list_ids(|node| node.lost_replica_count > 0));
    leaderless_groups.iter().find(|group| {
        let is_missing =
            |node: &&NodeId| unreachable_ids.contains(&node.0) || group.lost_nodes.contains(node);
        2 * group.voters.iter().filter(is_missing).count() > group.voters.len()
    })?;
    let cause = match lost_ids.is_empty() {
        true => format!(
            "Groups lack a majority without the unreachable nodes {unreachable_ids:?}. Start or reconnect them"
        ),
        false => format!(
            "Groups lack a majority, because the nodes {lost_ids:?} have empty, damaged or outdated disks. Start them on their latest data"
        ),
    };
    Some(format!("{cause}. If that is impossible, run `tailwater cluster recover`."))
}
