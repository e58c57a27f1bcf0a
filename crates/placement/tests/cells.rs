//! The bounds that cells keep, in the bootstrap placement and through changes of the node list.

use std::collections::{BTreeMap, BTreeSet};

use tailwater_placement::*;
use tailwater_types::{ClusterId, NodeId, RunId};

/// One less than the size of the largest cell.
const MAX_PEER_COUNT: usize = 16;

fn create_map(zones: &str, bootstrap_layout: BootstrapLayout) -> ClusterMap {
    let describe_node = |(id, zone): (u32, char)| NodeDescriptor {
        id: NodeId(id),
        run_id: RunId(0),
        zone: zone.into(),
        address: String::new(),
    };
    ClusterMap::create_initial(&ClusterDescriptor {
        cluster_id: ClusterId(0),
        group_count: 3072,
        replica_count: 3,
        nodes: (0..).zip(zones.chars()).map(describe_node).collect(),
        restore_source: None,
        partition_delimiter: None,
        bootstrap_layout,
    })
}

/// Moves every `group_step`-th group to its goal, and returns the number of copied replicas.
fn apply_goal(map: &mut ClusterMap, group_step: usize) -> usize {
    let mut copy_count = 0;
    for (voters, placement) in
        compute_goal(map, |_| true).into_iter().zip(&mut map.groups).step_by(group_step)
    {
        copy_count += voters.iter().filter(|node| !placement.voters.contains(node)).count();
        placement.voters = voters;
    }
    copy_count
}

fn add_nodes(map: &mut ClusterMap, zones: &str) {
    for zone in zones.chars() {
        let member = Member {
            zone: zone.into(),
            address: String::new(),
            state: MemberState::Active,
            version: 0,
            admission_version: 0,
        };
        map.members.insert(NodeId(map.members.len() as u32), member);
    }
}

fn mark_dead(map: &mut ClusterMap, node: u32) {
    map.members.get_mut(&NodeId(node)).unwrap().state = MemberState::Dead;
}

/// Returns, for the first `voter_count` voters of each group, how many groups they share with each peer.
fn count_shared_groups(map: &ClusterMap, voter_count: usize) -> BTreeMap<NodeId, BTreeMap<NodeId, usize>> {
    let mut counts = BTreeMap::<_, BTreeMap<_, _>>::new();
    for voters in map.groups.iter().map(|placement| &placement.voters) {
        for &node in &voters[..voter_count] {
            for &peer in voters.iter().filter(|&&peer| peer != node) {
                *counts.entry(node).or_default().entry(peer).or_default() += 1;
            }
        }
    }
    counts
}

#[track_caller]
fn assert_cell_invariants(map: &ClusterMap, min_peer_count: usize) {
    let active_members = map.iter_members().filter(|(_, member)| member.state == MemberState::Active);
    let active_nodes: BTreeSet<_> = active_members.map(|(node, _)| node).collect();
    let node_count = active_nodes.len();
    assert_eq!((map.list_used_nodes(), map.count_zone_dependent_groups()), (active_nodes, 0));
    for (node, peers) in count_shared_groups(map, 3) {
        assert!(
            (min_peer_count..=MAX_PEER_COUNT).contains(&peers.len()),
            "{node} of {node_count}: {peers:?}"
        );
    }
}

#[track_caller]
fn assert_balance(map: &ClusterMap) {
    let counts: Vec<usize> =
        count_shared_groups(map, 3).values().map(|peers| peers.values().sum::<usize>() / 2).collect();
    assert!(
        counts.iter().all(|count| (count * counts.len()).abs_diff(3 * 3073) < 2 * counts.len()),
        "{counts:?}"
    );
}

#[test]
fn spread_each_nodes_leaders_over_six_followers() {
    for zones in [3, 4, 5, 6, 16, 64].into_iter().flat_map(|count| ["abc".repeat(count), "aaa".repeat(count)])
    {
        for (node, followers) in count_shared_groups(&create_map(&zones, BootstrapLayout::Cells), 1) {
            let limit = followers.values().sum::<usize>().div_ceil(6) + 2;
            assert!(
                followers.len() >= 6 && followers.values().all(|&count| count <= limit),
                "{node} of {zones}: {followers:?}"
            );
        }
    }
}

#[test]
fn bootstrap_balanced_cells_at_any_size() {
    for node_count in (3..=40).chain([100, 192, 1000]) {
        for pattern in ["abc", "a", "abcd"] {
            let zones: String = pattern.chars().cycle().take(node_count).collect();
            let map = create_map(&zones, BootstrapLayout::Cells);
            assert_cell_invariants(&map, if node_count >= 9 { 6 } else { 2 });
            assert_eq!(apply_goal(&mut map.clone(), 1), 0, "the planner moves replicas of {zones}");
        }
    }
}

#[test]
fn keep_cells_during_growth() {
    for (step, step_count) in [("abc".to_owned(), 20), ("abc".repeat(3), 5), ("abc".repeat(32), 1)] {
        let mut map = create_map("abc", BootstrapLayout::Cells);
        for _ in 0..step_count {
            add_nodes(&mut map, &step);
            apply_goal(&mut map, 1);
            assert_cell_invariants(&map, if map.members.len() >= 9 { 6 } else { 4 });
            assert_balance(&map);
            assert_eq!(apply_goal(&mut map, 1), 0);
        }
    }
}

#[test]
fn keep_cells_when_single_nodes_join_and_the_goal_is_recomputed_halfway() {
    let mut map = create_map(&"abc".repeat(4), BootstrapLayout::Cells);
    for zone in ["a", "b", "c"].repeat(12) {
        add_nodes(&mut map, zone);
        apply_goal(&mut map, 2);
        apply_goal(&mut map, 1);
        assert_cell_invariants(&map, 6);
        assert_eq!(apply_goal(&mut map, 1), 0);
    }
    assert_balance(&map);
}

#[test]
fn merge_cells_during_shrinking() {
    let mut map = create_map(&"abc".repeat(12), BootstrapLayout::Cells);
    for node in 0..27 {
        mark_dead(&mut map, node * 7 % 36);
        apply_goal(&mut map, 1);
        assert_cell_invariants(&map, 4);
        assert_eq!(apply_goal(&mut map, 1), 0);
    }
}

#[test]
fn put_replacement_into_the_cell_of_the_dead_node() {
    let mut map = create_map(&"abc".repeat(9), BootstrapLayout::Cells);
    let expected_peers = count_shared_groups(&map, 3)[&NodeId(13)].clone();
    mark_dead(&mut map, 13);
    apply_goal(&mut map, 1);
    add_nodes(&mut map, "b");
    apply_goal(&mut map, 1);
    assert!(count_shared_groups(&map, 3)[&NodeId(27)].keys().eq(expected_peers.keys()));
    assert_balance(&map);
}

#[test]
fn keep_the_ring_of_release_0_1() {
    let mut map = create_map(&"abc".repeat(4), BootstrapLayout::Ring);
    for (group, placement) in (0..3072).zip(&map.groups) {
        assert_eq!(placement.voters[..], [0, 1, 2].map(|index| NodeId((group / 256 + index) % 12)));
    }
    assert_eq!(apply_goal(&mut map, 1), 0);
}

/// The planner keeps its goal while the members stay the same, so a second goal would never be reached.
#[test]
fn compute_goal_that_needs_no_further_move() {
    let mut map = create_map("abcdeabcdeab", BootstrapLayout::Cells);
    [0, 3, 7, 8, 10].into_iter().for_each(|node| mark_dead(&mut map, node));
    let voters = [
        [9, 1, 2, 11, 4],
        [9, 5, 2, 4, 1],
        [1, 5, 9, 2, 11],
        [5, 4, 1, 2, 11],
        [2, 5, 9, 1, 11],
        [11, 9, 5, 4, 1],
        [4, 2, 5, 9, 11],
        [5, 1, 2, 4, 11],
    ];
    let build_placement = |ids: [u32; 5]| GroupPlacement {
        voters: ids.into_iter().map(NodeId).collect(),
        ..map.groups[0].clone()
    };
    (map.replica_count, map.groups) = (5, voters.map(build_placement).into());
    assert!(apply_goal(&mut map, 1) > 0);
    assert_eq!(apply_goal(&mut map, 1), 0);
}
