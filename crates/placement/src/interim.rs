//! The part of the way to triples that is taken while a node is down, a departed one may return or be replaced, or a disk is too small.
//!
//! Dissolving the triple of one node copies almost four times its replicas, and as many at its return.

use std::collections::BTreeMap;

use tailwater_types::{NodeId, NodeList};

use crate::assignment::order_groups;
use crate::capacity::{FillLevel, ReplicaCapacities};
use crate::moves::count_replicas;
use crate::zones::{ZoneRule, ZonedNode};
use crate::{ClusterMap, MemberState};

/// Returns whether the `active_nodes` can hold fewer groups than the members before the first recent departure.
pub(crate) fn awaits_departed_nodes(map: &ClusterMap, active_nodes: &[ZonedNode], rule: ZoneRule) -> bool {
    let Some(first_departure) = map.iter_recent_departures().min() else { return false };
    let previous_members = map.members.iter().filter(|(_, member)| {
        member.admission_version < first_departure
            && (member.state == MemberState::Active || member.version >= first_departure)
    });
    let previous_nodes: Vec<_> =
        previous_members.map(|(&id, member)| ZonedNode { id, zone: &member.zone }).collect();
    rule.get_capacity(active_nodes) < rule.get_capacity(&previous_nodes)
}

/// Returns whether `target` adds replicas to a node beyond the size of its disk.
pub(crate) fn overfills_disk(map: &ClusterMap, target: &[NodeList], capacities: &ReplicaCapacities) -> bool {
    let counts = count_replicas(map.groups.iter().flat_map(|placement| &placement.voters));
    count_replicas(target.iter().flatten()).into_iter().any(|(node, count)| {
        Some(&count) > counts.get(&node) && !capacities.has_space(node, count, FillLevel::Repair)
    })
}

/// Returns the voters of `map`, with those of `target` for the groups that may move there now. With `repairs_only`, a move
/// must copy only lost replicas. No node gets more replicas than it has in `target`, or than fit on its disk. The groups that still have
/// inactive voters then need substitutes outside their cells.
pub(crate) fn select_interim_moves(
    map: &ClusterMap,
    target: &[NodeList],
    repairs_only: bool,
    capacities: &ReplicaCapacities,
    is_up: impl Fn(NodeId) -> bool,
) -> Vec<NodeList> {
    let is_active = |node: &&NodeId| map.get_member_state(**node) == MemberState::Active;
    let mut voters: Vec<_> = map.groups.iter().map(|placement| placement.voters.clone()).collect();
    let count_lost = |nodes: &NodeList| {
        usize::from(map.replica_count).saturating_sub(nodes.iter().filter(is_active).count())
    };
    let list_added = |group: usize| -> NodeList {
        target[group].iter().copied().filter(|node| !map.groups[group].voters.contains(node)).collect()
    };
    let mut groups = order_groups(voters.len());
    groups.retain(|&group| {
        let (added_nodes, lost_count) = (list_added(group), count_lost(&voters[group]));
        let mut removed_nodes =
            voters[group].iter().filter(is_active).filter(|node| !target[group].contains(node));
        added_nodes.iter().all(|&node| is_up(node))
            && removed_nodes.all(|&node| is_up(node))
            && (!repairs_only || added_nodes.len() <= lost_count)
    });
    groups.sort_by_key(|&group| count_lost(&voters[group]) == 0);
    let target_counts = count_replicas(target.iter().flatten());
    let mut counts: BTreeMap<NodeId, usize> = count_replicas(voters.iter().flatten());
    // A move can free the space for one that its pass has skipped.
    let mut previous_count = usize::MAX;
    while std::mem::replace(&mut previous_count, groups.len()) > groups.len() {
        groups.retain(|&group| {
            let has_space = |node: &NodeId| {
                let count = counts.get(node).copied().unwrap_or(0) + 1;
                count <= target_counts[node] && capacities.has_space(*node, count, FillLevel::Repair)
            };
            if !list_added(group).iter().all(has_space) {
                return true;
            }
            for node in std::mem::replace(&mut voters[group], target[group].clone()) {
                *counts.entry(node).or_default() -= 1;
            }
            target[group].iter().for_each(|&node| *counts.entry(node).or_default() += 1);
            false
        });
    }
    voters
}
