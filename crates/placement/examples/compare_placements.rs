//! Compares placement strategies by movement, replication peers and copysets. See `journal/placement.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Instant;

use tailwater_placement::{BootstrapLayout, ClusterDescriptor, ClusterMap, NodeDescriptor, compute_goal};
use tailwater_types::{ClusterId, NodeId, RunId};

const ZONE_COUNT: u32 = 3;

/// Returns the placement for the nodes of `next`, given the `current` one.
type Strategy = fn(current: &ClusterMap, next: ClusterMap) -> ClusterMap;

fn create_map(node_count: u32, bootstrap_layout: BootstrapLayout) -> ClusterMap {
    let describe_node = |id| NodeDescriptor {
        id: NodeId(id),
        run_id: RunId(0),
        zone: (id % ZONE_COUNT).to_string(),
        address: String::new(),
    };
    let nodes = (0..node_count).map(describe_node).collect();
    ClusterMap::create_initial(&ClusterDescriptor {
        cluster_id: ClusterId(0),
        group_count: 3072,
        replica_count: 3,
        restore_source: None,
        partition_delimiter: None,
        bootstrap_layout,
        nodes,
    })
}

fn hash_per_zone(_current: &ClusterMap, mut next: ClusterMap) -> ClusterMap {
    for (group, placement) in next.groups.iter_mut().enumerate() {
        let get_weight = |node: &NodeId| {
            let mut hasher = DefaultHasher::new();
            (group, node).hash(&mut hasher);
            hasher.finish()
        };
        let select_node = |zone| {
            next.members.keys().copied().filter(|node| node.0 % ZONE_COUNT == zone).max_by_key(get_weight)
        };
        placement.voters = (0..ZONE_COUNT).filter_map(select_node).collect();
    }
    next
}

fn move_incrementally(current: &ClusterMap, next: ClusterMap) -> ClusterMap {
    let mut next = ClusterMap { members: next.members, ..current.clone() };
    for (voters, placement) in compute_goal(&next, |_| true).into_iter().zip(&mut next.groups) {
        placement.voters = voters;
    }
    next
}

fn count_replicas(map: &ClusterMap) -> BTreeMap<NodeId, usize> {
    let mut counts: BTreeMap<_, _> = map.members.keys().map(|&node| (node, 0)).collect();
    map.groups.iter().flat_map(|group| &group.voters).for_each(|node| *counts.entry(*node).or_default() += 1);
    counts
}

/// Returns the replicas that move, and the fewest that would balance every zone.
fn count_moves(current: &ClusterMap, next: &ClusterMap) -> (usize, f64) {
    let pairs = current.groups.iter().zip(&next.groups);
    let moved_count =
        pairs.map(|(old, new)| new.voters.iter().filter(|node| !old.voters.contains(node)).count()).sum();
    let counts = count_replicas(current);
    let get_deficit = |node: &NodeId| {
        let zone_size =
            next.members.keys().filter(|other| other.0 % ZONE_COUNT == node.0 % ZONE_COUNT).count();
        let share = (next.groups.len() / zone_size) as f64;
        (share - counts.get(node).copied().unwrap_or(0) as f64).max(0.0)
    };
    (moved_count, next.members.keys().map(get_deficit).sum())
}

fn print_row(name: &str, layout: BootstrapLayout, strategy: Strategy, node_counts: &[u32]) {
    let initial_map = create_map(node_counts[0], layout);
    let mut map = strategy(&initial_map, initial_map.clone());
    let (mut moved_count, mut minimum_count, start_time) = (0, 0.0, Instant::now());
    for &node_count in &node_counts[1..] {
        let next = strategy(&map, create_map(node_count, layout));
        let counts = count_moves(&map, &next);
        (moved_count, minimum_count, map) = (moved_count + counts.0, minimum_count + counts.1, next);
    }
    let duration = start_time.elapsed();
    let copysets: BTreeSet<BTreeSet<NodeId>> =
        map.groups.iter().map(|group| group.voters.iter().copied().collect()).collect();
    let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for (copyset, &node) in
        copysets.iter().flat_map(|copyset| copyset.iter().map(move |node| (copyset, node)))
    {
        peers.entry(node).or_default().extend(copyset.iter().filter(|&&peer| peer != node));
    }
    let peer_counts = || peers.values().map(BTreeSet::len);
    let counts = count_replicas(&map);
    println!(
        "| {} to {} in {} | {name} | {:.2} | {:.1} / {} | {} | {}-{} | {duration:.0?} |",
        node_counts[0],
        map.members.len(),
        node_counts.len() - 1,
        moved_count as f64 / minimum_count,
        peer_counts().sum::<usize>() as f64 / peers.len() as f64,
        peer_counts().max().unwrap_or(0),
        copysets.len(),
        counts.values().min().unwrap_or(&0),
        counts.values().max().unwrap_or(&0),
    );
}

fn main() {
    println!(
        "| Nodes and steps | Strategy | Moved / minimum | Peers, mean / most | Copysets | Replicas per node | Time |"
    );
    let gradual_growth: Vec<u32> = (3..=48).step_by(3).collect();
    let strategies: [(&str, BootstrapLayout, Strategy); 3] = [
        ("Rendezvous hashing", BootstrapLayout::Ring, hash_per_zone),
        ("Ring", BootstrapLayout::Ring, |_, next| next),
        ("Cells", BootstrapLayout::Cells, move_incrementally),
    ];
    for node_counts in [&[3, 12][..], &[24, 25], &[24, 23], &[99, 102], &gradual_growth, &[3, 99], &[3, 999]]
    {
        strategies
            .iter()
            .for_each(|&(name, layout, strategy)| print_row(name, layout, strategy, node_counts));
    }
}
