//! Triples through deaths, growth and migration. With `--nocapture`, the tests print the figures of `journal/triples.md`.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tailwater_placement::*;
use tailwater_types::NodeId;

use super::{CONFIG, Model};

/// Exceeds the wait for a departed node.
const REGROUP_SECONDS: usize = 12 * CONFIG.repair_timeout.as_secs() as usize + 5;

fn list_zones(pattern: &str, node_count: usize) -> String {
    pattern.chars().cycle().take(node_count).collect()
}

fn create_triples(zones: &str) -> Model {
    Model::create_with_layout(zones, 3072, 3, BootstrapLayout::Triples)
}

/// What it took to reach the goal.
#[derive(Debug)]
struct Cost {
    copy_count: usize,
    /// The most replicas, including unfinished copies, that a node had above both its first and its final number.
    max_excess: usize,
}

impl Model {
    fn count_stored_replicas(&self) -> BTreeMap<NodeId, usize> {
        let mut counts: BTreeMap<_, _> = self.map.members.keys().map(|&node| (node, 0)).collect();
        let nodes = self.map.groups.iter().flat_map(GroupPlacement::list_nodes);
        nodes.for_each(|node| *counts.entry(node).or_default() += 1);
        counts
    }

    /// Runs for at least `second_count` seconds, and until no group is left to move. `disturb` runs before each second.
    fn settle_with(&mut self, second_count: usize, mut disturb: impl FnMut(&mut Self, usize)) -> Cost {
        let first_counts = self.count_stored_replicas();
        let (mut peak_counts, mut was_settled) = (first_counts.clone(), false);
        for second in 0.. {
            assert!(
                second < 3000,
                "{:?} groups have not settled",
                self.planner.count_unsettled_groups(&self.map)
            );
            disturb(self, second);
            self.run_second(&[]);
            for (node, count) in self.count_stored_replicas() {
                peak_counts.entry(node).and_modify(|peak| *peak = count.max(*peak));
            }
            // The planner confirms its goal in the second after the last move.
            let is_settled = self.planner.count_unsettled_groups(&self.map) == Some(0);
            if std::mem::replace(&mut was_settled, is_settled) && is_settled && second >= second_count {
                break;
            }
        }
        let final_counts = self.count_stored_replicas();
        let excesses =
            peak_counts.iter().map(|(node, peak)| peak - first_counts[node].max(final_counts[node]));
        Cost {
            copy_count: std::mem::take(&mut self.copied_replica_count),
            max_excess: excesses.max().unwrap(),
        }
    }

    /// The wait covers the repair timeout.
    fn settle_groups(&mut self) -> Cost {
        self.settle_with(16, |_, _| {})
    }

    fn request_change(&mut self, change: MemberChange) {
        assert_eq!(self.run_second(&[change]), [Ok(())]);
    }

    fn replace_coordinator(&mut self) {
        self.planner = Planner::new(CONFIG, &self.map, self.now);
    }

    fn get_max_replica_count(&self) -> usize {
        self.count_stored_replicas().into_values().max().unwrap()
    }

    /// Returns the number of nodes with each number of peers.
    fn count_nodes_by_peers(&self) -> BTreeMap<usize, usize> {
        let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for voters in &self.voters {
            voters.iter().for_each(|&node| peers.entry(node).or_default().extend(voters));
        }
        let mut counts = BTreeMap::new();
        peers.values().for_each(|nodes| *counts.entry(nodes.len() - 1).or_default() += 1);
        counts
    }

    /// A new coordinator computes the goal again, and must find nothing to move.
    #[track_caller]
    fn assert_stable_goal(&self, context: &str) {
        let goal = compute_goal(&self.map, |node| !self.down_nodes.contains(&node.0));
        let moves = goal
            .iter()
            .zip(&self.voters)
            .filter(|(goal, voters)| goal.iter().any(|node| !voters.contains(node)));
        assert_eq!(moves.count(), 0, "{context}");
    }

    #[track_caller]
    fn assert_pure_triples(&self, node_count: usize) {
        assert_eq!(self.count_nodes_by_peers(), [(2, node_count)].into());
        assert!(self.get_max_replica_count() <= (3 * (self.voters.len() - 1)).div_ceil(node_count) + 1);
        self.assert_stable_goal("pure triples");
    }
}

#[test]
fn bootstrap_stable_triples_that_load_no_node_more_than_cells_do() {
    for pattern in ["abc", "a", "ab", "abcd", "aaaaabbbbccc", "aaaaaaabc"] {
        for (node_count, replica_count) in
            [5, 9, 18, 19, 20, 47, 48, 100].into_iter().flat_map(|count| [(count, 3), (count, 5)])
        {
            let zones = list_zones(pattern, node_count);
            let [cells, triples] = [BootstrapLayout::Cells, BootstrapLayout::Triples]
                .map(|layout| Model::bootstrap(&zones, 3072, replica_count, layout));
            let context =
                format!("{replica_count} replicas in {zones}: {:?}", triples.count_nodes_by_peers());
            triples.assert_stable_goal(&context);
            assert_eq!(triples.map.list_used_nodes().len(), node_count, "{context}");
            assert!(
                triples.map.count_zone_dependent_groups() <= cells.map.count_zone_dependent_groups(),
                "{context}"
            );
            let [cell_load, triple_load] = [&cells, &triples].map(Model::get_max_replica_count);
            assert!(
                triple_load <= cell_load * 21 / 20 + 1,
                "{triple_load} against {cell_load} with {context}"
            );
            if pattern.len() < 5 && node_count % usize::from(replica_count) == 0 {
                assert_eq!(
                    triples.count_nodes_by_peers(),
                    [(usize::from(replica_count) - 1, node_count)].into(),
                    "{context}"
                );
            }
        }
    }
}

#[test]
fn copy_only_lost_replicas_after_deaths_and_at_the_return() {
    for (pattern, node_count, dead_nodes) in [
        ("abc", 48, &[4][..]),
        ("abc", 12, &[4]),
        ("a", 48, &[4]),
        ("abc", 48, &[3, 7, 11]),
        ("abcd", 48, &[3, 7, 11]),
    ] {
        let mut model = create_triples(&list_zones(pattern, node_count));
        let lost_count: usize = dead_nodes.iter().map(|&node| model.count_replicas(node)).sum();
        model.down_nodes.extend(dead_nodes);
        let repair = model.settle_groups();
        println!(
            "{dead_nodes:?} of {node_count} in {pattern}: {repair:?}, at most {}",
            model.get_max_replica_count()
        );
        assert_eq!(repair.copy_count, lost_count);
        assert!(model.get_max_replica_count() <= (3072usize).div_ceil(node_count / 3 - 1) + 1);
        model.assert_stable_goal("after the repair");
        model.down_nodes.clear();
        assert_eq!(model.settle_groups().copy_count, lost_count);
        model.assert_pure_triples(node_count);
    }
}

#[test]
fn regroup_survivors_only_after_the_delay_or_on_request() {
    for is_requested in [false, true] {
        let mut model = create_triples(&list_zones("abc", 48));
        model.down_nodes.insert(4);
        assert_eq!(model.settle_with(REGROUP_SECONDS - 10, |_, _| {}).copy_count, 192);
        if is_requested {
            model.request_change(MemberChange::FormTriples);
        }
        let cost = model.settle_with(if is_requested { 0 } else { 25 }, |_, _| {});
        println!("regrouping 47: {cost:?}, {:?}", model.count_nodes_by_peers());
        assert_eq!(model.count_nodes_by_peers(), [(2, 43), (3, 4)].into());
        assert!(cost.copy_count < 600 && cost.max_excess <= 7, "{cost:?}");
        model.replace_coordinator();
        assert_eq!(model.settle_groups().copy_count, 0);
        model.down_nodes.clear();
        println!("its late return: {:?}", model.settle_groups());
        model.assert_pure_triples(48);
    }
}

#[test]
fn give_the_groups_of_a_departed_node_to_its_replacement() {
    let mut model = create_triples(&list_zones("abc", 48));
    model.down_nodes.extend([4, 8]);
    model.settle_groups();
    let costs = ["b", "c"].map(|zone| {
        model.add_nodes(zone);
        model.settle_groups().copy_count
    });
    assert_eq!(costs.iter().sum::<usize>(), 2 * 192, "{costs:?}");
    model.assert_pure_triples(48);

    model.add_nodes("a");
    assert_eq!(model.settle_groups().copy_count, 96);
    model.request_change(MemberChange::Remove(vec![NodeId(30)]));
    let cost = model.settle_groups();
    assert!(cost.copy_count <= 192 + 96 && cost.max_excess <= 6, "{cost:?}");
    model.assert_pure_triples(48);
}

#[test]
fn grow_into_triples() {
    for (pattern, first_count, step) in [("abc", 48, 1), ("a", 18, 1), ("abcd", 18, 3), ("abc", 3, 15)] {
        let zones = list_zones(pattern, first_count + 3 * step);
        let mut model = create_triples(&zones[..first_count]);
        for node_count in (first_count..zones.len()).step_by(step) {
            model.add_nodes(&zones[node_count..node_count + step]);
            println!("growth to {} in {pattern}: {:?}", node_count + step, model.settle_groups());
            model.assert_stable_goal(pattern);
        }
        model.assert_pure_triples(zones.len());
    }
}

#[test]
fn migrate_to_triples_within_the_disks() {
    for (pattern, node_count) in [("abc", 48), ("abc", 18), ("a", 48), ("abc", 168)] {
        let mut model = Model::create_cluster(&list_zones(pattern, node_count), 3072, 3);
        let share = model.get_max_replica_count();
        model.request_change(MemberChange::FormTriples);
        let start_time = model.now;
        let cost = model.settle_groups();
        println!(
            "migration of {node_count} in {pattern}: {cost:?} over {share}, {:?}",
            model.now - start_time
        );
        model.assert_pure_triples(node_count);
        assert!(cost.copy_count < 3072 * 3 / 2 && cost.max_excess <= share.div_ceil(32), "{cost:?}");
    }
}

#[test]
fn finish_migration_of_nearly_full_disks_through_restarts_and_new_coordinators() {
    let mut model = Model::create_cluster(&list_zones("abc", 48), 3072, 3);
    model.capacities = (0..48).map(|node| (node, 205)).collect();
    model.request_change(MemberChange::FormTriples);
    let cost = model.settle_with(60, |model, second| {
        model.down_nodes =
            (second as u32 / 15..second as u32 / 15 + 1).filter(|_| second % 15 > 8 && second < 60).collect();
        if second % 7 == 0 && second < 60 {
            model.replace_coordinator();
        }
        model.assert_zone_safety();
    });
    println!("disturbed migration: {cost:?}");
    assert_eq!(model.count_nodes_by_peers(), [(2, 48)].into());
    let max_count = model.get_max_replica_count();
    assert!(cost.copy_count < 3600 && max_count + cost.max_excess <= 205, "{cost:?} above {max_count}");
}

#[test]
fn plan_for_a_thousand_nodes_in_unequal_zones() {
    let mut model = Model::bootstrap(&list_zones("aaaaabbbbccc", 1000), 3072, 3, BootstrapLayout::Triples);
    model.assert_stable_goal("1,000 nodes");
    model.map.members.get_mut(&NodeId(11)).unwrap().state = MemberState::Dead;
    assert!(compute_goal(&model.map, |_| true).iter().flatten().all(|&node| node != NodeId(11)));
}

#[test]
fn give_fewer_groups_to_the_triple_of_a_small_disk() {
    let mut model = create_triples(&list_zones("abc", 18));
    model.capacities = [(4, 400)].into();
    model.settle_groups();
    assert_eq!((model.count_replicas(4), model.count_nodes_by_peers()), (360, [(2, 18)].into()));
    model.replace_coordinator();
    assert_eq!(model.settle_groups().copy_count, 0);
}

#[test]
fn repair_and_regroup_only_onto_disks_with_space() {
    for (node_count, capacity) in [(6, 2000), (48, 200)] {
        let mut model = create_triples(&list_zones("abc", node_count));
        model.capacities = (0..node_count as u32).map(|node| (node, capacity)).collect();
        model.down_nodes.insert(4);
        for second_count in [16, REGROUP_SECONDS] {
            model.settle_with(second_count, |_, _| {});
            assert_eq!(model.get_max_replica_count(), capacity, "{node_count} nodes after {second_count} s");
        }
    }
}

#[test]
fn reach_stable_cells_after_random_changes() {
    for seed in 0..40 {
        let mut random = SmallRng::seed_from_u64(seed);
        let pattern = ["abc", "a", "ab", "abcd", "aaabbc"][seed as usize % 5];
        let replica_count = [3, 3, 5][seed as usize % 3];
        let zones = list_zones(pattern, random.random_range(12..30));
        let mut model =
            Model::bootstrap(&zones, random.random_range(1..300), replica_count, BootstrapLayout::Cells);
        model.request_change(MemberChange::FormTriples);
        for _ in 0..6 {
            let node = random.random_range(0..zones.len() as u32);
            match random.random_range(0..4) {
                0 => model.add_nodes(&zones[node as usize..][..1]),
                1 => model.down_nodes = [node].into(),
                2 => model.request_change(MemberChange::Drain(vec![NodeId(node)])),
                _ => model.replace_coordinator(),
            }
            model.run_for(random.random_range(0..20));
        }
        model.settle_groups();
        let is_active = |node: &NodeId| model.map.get_member_state(*node) == MemberState::Active;
        assert!(model.map.list_used_nodes().iter().all(is_active), "seed {seed}");
        model.assert_stable_goal(&format!("seed {seed} before regrouping"));
        model.settle_with(REGROUP_SECONDS, |_, _| {});
        model.assert_stable_goal(&format!("seed {seed}"));
        let active_members =
            model.map.iter_members().filter(|(_, member)| member.state == MemberState::Active);
        let active_zones: String = active_members.map(|(_, member)| &member.zone[..]).collect();
        let new_cluster = Model::bootstrap(&active_zones, 1000, replica_count, BootstrapLayout::Triples);
        let [max_count, expected_count] =
            [&model, &new_cluster].map(|model| model.count_nodes_by_peers().pop_last().unwrap().0);
        assert!(
            max_count <= (expected_count + 1).max(2 * usize::from(replica_count) - 2),
            "seed {seed}: {max_count} peers against {expected_count}"
        );
    }
}
