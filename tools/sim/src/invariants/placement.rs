//! Once faults stop, all nodes have one map, the groups match it, and it follows the placement rules.

use std::collections::{BTreeMap, BTreeSet};

use tailwater_placement::{ClusterMap, MemberState, compute_goal};

use super::{ClusterState, Invariant, require};
use crate::cluster::Cluster;

pub(super) struct Placement;

fn check_rules(map: &ClusterMap) -> Result<(), String> {
    let active_members = map.iter_members().filter(|(_, member)| member.state == MemberState::Active);
    let zones: BTreeMap<_, _> = active_members.map(|(node, member)| (node, &member.zone)).collect();
    let replica_count = usize::from(map.replica_count);
    let has_zone_per_replica = zones.values().collect::<BTreeSet<_>>().len() >= replica_count;
    for ((group, placement), goal) in map.iter_groups().zip(compute_goal(map, |_| true)) {
        let voters = &placement.voters;
        require!(
            !placement.is_moving() && voters.len() == replica_count,
            "group {group} is at {placement:?}"
        );
        let used_zones: Vec<_> = voters.iter().filter_map(|node| zones.get(node)).collect();
        require!(
            used_zones.len() == replica_count || zones.len() < replica_count,
            "group {group} is on an inactive node: {voters:?}"
        );
        require!(
            !has_zone_per_replica || used_zones.iter().collect::<BTreeSet<_>>().len() == replica_count,
            "group {group} has two voters in one zone: {voters:?}"
        );
        require!(
            goal.iter().all(|node| voters.contains(node)),
            "group {group} should move from {voters:?} to {goal:?}"
        );
    }
    Ok(())
}

impl Invariant for Placement {
    fn check_settled(&mut self, _cluster: &Cluster, state: &ClusterState) -> Result<(), String> {
        let maps: Vec<_> =
            state.nodes.iter().filter_map(|(process, _)| process.get_node().get_cluster_map()).collect();
        let map = &maps[0];
        require!(maps.iter().all(|other| other == map), "the nodes have different maps");
        for (process, _) in &state.nodes {
            let member_state = map.get_member_state(process.node_id);
            require!(
                member_state != MemberState::Dead,
                "running node {} is {member_state:?}",
                process.node_id
            );
        }
        for (group, placement) in map.iter_groups() {
            let nodes: BTreeSet<_> =
                state.groups.get(&group).into_iter().flatten().map(|replica| replica.node).collect();
            require!(
                nodes == placement.voters.iter().copied().collect(),
                "group {group} is on {nodes:?}, not at {placement:?}"
            );
        }
        check_rules(map)
    }
}
