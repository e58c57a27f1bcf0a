//! The planner against a model of nodes whose groups finish each move one report later.

mod timers;
mod triples;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tailwater_placement::*;
use tailwater_types::{ClusterId, GroupId, NodeId, NodeList, RunId, Term};

const CONFIG: PlannerConfig = PlannerConfig {
    repair_timeout: Duration::from_secs(10),
    move_concurrency: 16,
    move_timeout: Duration::from_secs(20),
    balances_leaders: true,
};

struct Model {
    map: ClusterMap,
    planner: Planner,
    now: Duration,
    /// The actual voters of each group.
    voters: Vec<NodeList>,
    loads: Vec<u32>,
    worker_count: usize,
    down_nodes: BTreeSet<u32>,
    /// Nodes whose reports are lost, although their peers reach them.
    silent_nodes: BTreeSet<u32>,
    /// Nodes that report, but never finish copying a replica.
    hung_nodes: BTreeSet<u32>,
    /// Nodes that report, but whose replicas are unhealthy.
    faulty_nodes: BTreeSet<u32>,
    /// Nodes whose reports each come from a new process.
    restarting_nodes: BTreeSet<u32>,
    /// The run in the reports of each other node. The default is zero.
    run_ids: BTreeMap<u32, u64>,
    /// How long a copy of each listed group takes, and since when its move is in the map.
    slow_groups: BTreeMap<GroupId, (Duration, Duration)>,
    /// The replicas that fit on each listed node. A node with more is full, and its replicas are unhealthy.
    capacities: BTreeMap<u32, usize>,
    copied_replica_count: usize,
    transfer_count: usize,
}

fn describe_node(id: u32, zone: char) -> NodeDescriptor {
    NodeDescriptor { id: NodeId(id), run_id: RunId(0), zone: zone.into(), address: format!("host-{id}:1") }
}

impl Model {
    /// Bootstraps a cluster with one node for each character of `zones`.
    fn create_cluster(zones: &str, group_count: u32, replica_count: u8) -> Self {
        Self::create_with_layout(zones, group_count, replica_count, BootstrapLayout::Cells)
    }

    fn create_with_layout(zones: &str, group_count: u32, replica_count: u8, layout: BootstrapLayout) -> Self {
        let mut model = Self::bootstrap(zones, group_count, replica_count, layout);
        model.run_for(100);
        (model.copied_replica_count, model.transfer_count) = (0, 0);
        model
    }

    /// Returns a cluster whose planner has not run yet.
    fn bootstrap(
        zones: &str,
        group_count: u32,
        replica_count: u8,
        bootstrap_layout: BootstrapLayout,
    ) -> Self {
        let nodes = (0..).zip(zones.chars()).map(|(id, zone)| describe_node(id, zone)).collect();
        let map = ClusterMap::create_initial(&ClusterDescriptor {
            cluster_id: ClusterId(0),
            group_count,
            replica_count,
            restore_source: None,
            partition_delimiter: None,
            bootstrap_layout,
            nodes,
        });
        Self {
            planner: Planner::new(CONFIG, &map, Duration::ZERO),
            now: Duration::ZERO,
            voters: map.groups.iter().map(|placement| placement.voters.clone()).collect(),
            loads: vec![0; map.groups.len()],
            worker_count: 1,
            down_nodes: BTreeSet::new(),
            silent_nodes: BTreeSet::new(),
            hung_nodes: BTreeSet::new(),
            faulty_nodes: BTreeSet::new(),
            restarting_nodes: BTreeSet::new(),
            run_ids: BTreeMap::new(),
            slow_groups: BTreeMap::new(),
            capacities: BTreeMap::new(),
            copied_replica_count: 0,
            transfer_count: 0,
            map,
        }
    }

    fn send_reports(&mut self) {
        let is_up = |node: &NodeId| !self.down_nodes.contains(&node.0);
        let full_nodes =
            self.capacities.iter().filter(|&(&node, &capacity)| self.count_replicas(node) > capacity);
        let full_nodes: BTreeSet<_> = full_nodes.map(|(&node, _)| NodeId(node)).collect();
        let mut groups = BTreeMap::<NodeId, Vec<GroupReport>>::new();
        for ((group, placement), voters) in self.map.iter_groups().zip(&mut self.voters) {
            if 2 * voters.iter().filter(|node| is_up(node)).count() <= voters.len() {
                continue;
            }
            let added_nodes: Vec<_> = placement.voters.iter().filter(|node| !voters.contains(node)).collect();
            let is_copying = self.slow_groups.get_mut(&group).is_some_and(|(duration, start_time)| {
                if added_nodes.is_empty() {
                    *start_time = self.now;
                }
                self.now < *start_time + *duration
            });
            let has_copy = |node: &&NodeId| is_up(node) && !self.hung_nodes.contains(&node.0) && !is_copying;
            let is_settled = !placement.is_moving() || added_nodes.iter().all(has_copy);
            if placement.is_moving() && is_settled {
                self.copied_replica_count += added_nodes.len();
                *voters = placement.voters.clone();
            }
            let leader =
                placement.voters.iter().chain(&*voters).find(|node| is_up(node) && voters.contains(node));
            let unhealthy_voters = voters
                .iter()
                .copied()
                .filter(|node| {
                    !is_up(node) || self.faulty_nodes.contains(&node.0) || full_nodes.contains(node)
                })
                .collect();
            let load = self.loads[group.0 as usize];
            let report = GroupReport {
                group,
                term: Term(1),
                voters: voters.clone(),
                unhealthy_voters,
                is_settled,
                load,
                first_uncommitted_segment: Default::default(),
            };
            groups.entry(*leader.unwrap()).or_default().push(report);
        }
        for (node, member) in
            self.map.iter_members().filter(|(node, _)| is_up(node) && !self.silent_nodes.contains(&node.0))
        {
            let (zone, address) = (member.zone.clone(), member.address.clone());
            let groups = groups.remove(&node).unwrap_or_default();
            let replica_count = if self.capacities.is_empty() { 0 } else { self.count_replicas(node.0) };
            let usage = NodeUsage {
                worker_count: self.worker_count,
                replica_count,
                row_bytes: replica_count as u64,
                row_capacity_bytes: self
                    .capacities
                    .get(&node.0)
                    .map_or(u64::MAX, |&capacity| capacity as u64),
                is_disk_full: full_nodes.contains(&node),
                ..NodeUsage::default()
            };
            let report = NodeReport {
                map_version: self.map.version,
                zone,
                address,
                usage,
                groups,
                run_id: RunId(if self.restarting_nodes.contains(&node.0) {
                    self.now.as_secs()
                } else {
                    self.run_ids.get(&node.0).copied().unwrap_or(0)
                }),
                ..NodeReport::default()
            };
            self.planner.add_report(node, report, self.now);
        }
    }

    fn run_second(&mut self, requests: &[MemberChange]) -> Vec<Result<(), MemberChangeError>> {
        self.now += Duration::from_secs(1);
        self.send_reports();
        let (changes, results) = self.planner.plan_changes(&self.map, requests, self.now);
        let is_transfer = |(group, placement): &(&GroupId, &GroupPlacement)| {
            !placement.is_moving() && self.map.get_group(**group).voters[0] != placement.voters[0]
        };
        self.transfer_count += changes.groups.iter().filter(is_transfer).count();
        if !changes.is_empty() {
            self.map = self.map.apply_changes(changes).unwrap();
        }
        results
    }

    fn run_for(&mut self, second_count: usize) {
        (0..second_count).for_each(|_| drop(self.run_second(&[])));
    }

    fn add_nodes(&mut self, zones: &str) {
        let first_id = self.map.members.len() as u32;
        let requests: Vec<_> = (first_id..)
            .zip(zones.chars())
            .map(|(id, zone)| MemberChange::Join(describe_node(id, zone)))
            .collect();
        assert!(self.run_second(&requests).iter().all(Result::is_ok));
    }

    fn count_replicas(&self, node: u32) -> usize {
        self.voters.iter().filter(|voters| voters.contains(&NodeId(node))).count()
    }

    fn list_leader_loads(&self) -> Vec<u32> {
        let mut loads = vec![0; self.map.members.len()];
        self.map
            .groups
            .iter()
            .zip(&self.loads)
            .for_each(|(group, load)| loads[group.voters[0].0 as usize] += load);
        loads
    }

    /// Returns the sum of `get_weight` over the led groups, for each of `worker_count` workers of each node.
    fn sum_by_worker(&self, worker_count: usize, get_weight: impl Fn(usize) -> u32) -> Vec<u32> {
        let mut sums = vec![0; self.map.members.len() * worker_count];
        for (group, placement) in self.map.iter_groups().take(self.map.groups.len() - 1) {
            let worker = usize::from(group.get_worker(worker_count));
            sums[placement.voters[0].0 as usize * worker_count + worker] += get_weight(group.0 as usize);
        }
        sums
    }

    fn assert_zone_safety(&self) {
        for voters in &self.voters {
            for zone in self.map.members.values().map(|member| &member.zone) {
                let survivors = voters.iter().filter(|node| self.map.members[node].zone != *zone);
                assert!(2 * survivors.count() > voters.len(), "zone {zone} has a quorum of {voters:?}");
            }
        }
    }
}

#[test]
fn move_only_the_share_of_new_nodes_within_the_concurrency_limit() {
    for (zones, added_zones, replica_count) in
        [("abc", "abcabcabc", 3), ("abcabcabcabc", "a", 3), ("abcabc", "abc", 5)]
    {
        let mut model = Model::create_cluster(zones, 600, replica_count);
        model.add_nodes(added_zones);
        for _ in 0..100 {
            model.run_second(&[]);
            model.assert_zone_safety();
            for node in model.map.members.keys() {
                let incoming = model
                    .map
                    .groups
                    .iter()
                    .filter(|group| group.iter_added_nodes().any(|added| added == *node));
                assert!(incoming.count() <= CONFIG.move_concurrency);
            }
        }
        assert_eq!(model.planner.get_pending_group_count(), Some(0));
        let counts: Vec<_> =
            (0..model.map.members.len() as u32).map(|node| model.count_replicas(node)).collect();
        assert_eq!(model.copied_replica_count, counts[zones.len()..].iter().sum(), "{counts:?}");
        let counts_in_zone: Vec<_> = counts.iter().step_by(3).collect();
        assert!(counts_in_zone.iter().all(|count| count.abs_diff(*counts_in_zone[0]) <= 1), "{counts:?}");
    }
}

#[test]
fn estimate_end_of_moves_and_of_rebuild_while_they_progress() {
    let mut model = Model::create_cluster("aaaa", 2000, 3);
    assert_eq!(model.planner.estimate_remaining_seconds(&model.map), RemainingSeconds::default());
    model.down_nodes.insert(3);
    model.run_for(8);
    assert_eq!(model.planner.estimate_remaining_seconds(&model.map), RemainingSeconds::default());
    model.run_for(20);
    let estimate = model.planner.estimate_remaining_seconds(&model.map);
    let mut second_count = 0;
    while model.count_replicas(3) > 0 {
        model.run_for(1);
        second_count += 1;
    }
    for seconds in [estimate.rebuild.unwrap(), estimate.moves.unwrap()] {
        assert!(seconds.abs_diff(second_count) <= second_count / 3, "{estimate:?}; took {second_count} s");
    }
    model.run_for(5);
    assert_eq!(model.planner.estimate_remaining_seconds(&model.map), RemainingSeconds::default());
}

#[test]
fn estimate_no_rebuild_when_degraded_groups_lose_their_leaders() {
    let mut model = Model::create_cluster("aaaaaa", 200, 3);
    model.down_nodes.insert(3);
    model.run_for(4);
    model.down_nodes.insert(4);
    for _ in 0..5 {
        model.run_for(1);
        assert_eq!(model.planner.estimate_remaining_seconds(&model.map).rebuild, None);
    }
}

#[test]
fn estimate_no_time_for_moves_once_last_move_has_ended() {
    let mut model = Model::create_cluster("aaa", 200, 3);
    model.add_nodes("a");
    let mut has_estimated = false;
    for _ in 0..100 {
        model.run_for(1);
        let seconds = model.planner.estimate_remaining_seconds(&model.map).moves;
        has_estimated |= seconds.is_some();
        assert!(seconds.is_none() || model.planner.count_unsettled_groups(&model.map) != Some(0));
    }
    assert!(has_estimated);
    assert_eq!(model.planner.count_unsettled_groups(&model.map), Some(0));
}

#[test]
fn spread_over_zones_once_there_are_enough() {
    let mut model = Model::create_cluster("aaaa", 100, 3);
    assert_eq!(model.map.count_zone_dependent_groups(), 0);
    model.add_nodes("bc");
    assert_eq!(model.map.count_zone_dependent_groups(), 100);
    model.run_for(60);
    model.assert_zone_safety();
    assert_eq!(model.map.count_zone_dependent_groups(), 0);
}

#[test]
fn rebuild_only_after_timeout_and_refill_returning_node() {
    let mut model = Model::create_cluster("abcabcabc", 300, 3);
    let replica_count = model.count_replicas(4);
    model.down_nodes.insert(4);
    model.run_for(10);
    assert_eq!((model.map.version, model.copied_replica_count), (1, 0));
    model.run_for(8);
    assert_eq!((model.count_replicas(4), model.copied_replica_count), (0, replica_count));
    model.assert_zone_safety();
    model.down_nodes.clear();
    model.run_for(30);
    assert!(model.count_replicas(4).abs_diff(replica_count) <= 1);
}

#[test]
fn replace_dead_node_before_draining_one() {
    let mut model = Model::create_cluster("aaaa", 200, 3);
    model.down_nodes.insert(2);
    assert_eq!(model.run_second(&[MemberChange::Drain(vec![NodeId(3)])]), [Ok(())]);
    model.run_for(60);
    assert_eq!([0, 1].map(|node| model.count_replicas(node)), [201, 201]);
}

#[test]
fn delay_repair_in_mass_outage() {
    for (zones, down_nodes) in [("abcabcabcabc", &[0, 3, 6][..]), ("abcdefabcdef", &[0, 6])] {
        let mut model = Model::create_cluster(zones, 100, 3);
        model.down_nodes.extend(down_nodes);
        model.run_for(119);
        assert_eq!(model.copied_replica_count, 0);
        model.run_for(20);
        assert!(down_nodes.iter().all(|&node| model.count_replicas(node) == 0));
    }
}

#[test]
fn keep_node_that_only_the_coordinator_cannot_hear() {
    let mut model = Model::create_cluster("aaaaaa", 100, 3);
    model.silent_nodes.insert(2);
    model.run_for(200);
    assert_eq!((model.map.get_member_state(NodeId(2)), model.copied_replica_count), (MemberState::Active, 0));
}

#[test]
fn redirect_moves_from_failed_destination_across_change_of_coordinator() {
    let mut model = Model::create_cluster("aaaaa", 100, 3);
    assert_eq!(model.run_second(&[MemberChange::Remove(vec![NodeId(0)])]), [Ok(())]);
    while !model.map.groups.iter().any(|group| group.iter_added_nodes().any(|node| node.0 == 3)) {
        model.run_second(&[]);
    }
    model.down_nodes.insert(3);
    model.planner = Planner::new(CONFIG, &model.map, model.now);
    model.run_for(60);
    assert_eq!(model.map.get_member_state(NodeId(0)), MemberState::Removed);
    assert_eq!([0, 1, 2, 3, 4].map(|node| model.count_replicas(node)), [0, 101, 101, 0, 101]);
}

#[test]
fn redirect_repairs_from_hung_destination() {
    let mut model = Model::create_cluster("abcabcabc", 600, 3);
    model.down_nodes.insert(0);
    model.hung_nodes.insert(3);
    let replica_count = model.count_replicas(3);
    model.run_for(45);
    assert_eq!((model.count_replicas(0), model.count_replicas(3)), (0, replica_count));
    model.assert_zone_safety();
    model.hung_nodes.clear();
    model.run_for(60);
    assert!(model.count_replicas(3).abs_diff(model.count_replicas(6)) <= 1);
}

#[test]
fn pass_slots_of_slow_moves_to_other_groups_and_finish_them_later() {
    let mut model = Model::create_cluster("aaaa", 400, 3);
    let slow_groups = (0..400).step_by(3).map(GroupId);
    model.slow_groups = slow_groups.map(|group| (group, (Duration::from_secs(300), model.now))).collect();
    model.run_second(&[MemberChange::Drain(vec![NodeId(3)])]).pop().unwrap().unwrap();
    model.run_for(290);
    let is_drained = |group: &GroupId| !model.voters[group.0 as usize].contains(&NodeId(3));
    assert!(
        (0..400)
            .map(GroupId)
            .filter(|group| !model.slow_groups.contains_key(group))
            .all(|group| is_drained(&group))
    );
    assert!(!model.slow_groups.keys().all(is_drained));
    model.run_for(5000);
    assert_eq!(model.count_replicas(3), 0);
}

#[test]
fn refill_group_whose_voters_were_changed_by_force() {
    let mut model = Model::create_cluster("abcabc", 10, 3);
    model.voters[3].truncate(1);
    model.run_for(10);
    assert_eq!((model.voters[3].len(), model.copied_replica_count), (3, 2));
    model.assert_zone_safety();
}

#[test]
fn spread_hot_groups_without_oscillation() {
    let (mut model, mut random) =
        (Model::create_cluster("abcabcabcabc", 3072, 3), SmallRng::seed_from_u64(1));
    // Zipf loads, with the busiest groups all on the first node. Their three replicas can at best share
    // that load, which leaves each with 2.3 times the mean.
    let mut groups: Vec<_> = (0..3072).collect();
    groups.sort_by_key(|&group| model.map.groups[group].voters[0]);
    let mut run_with_noise = |model: &mut Model, second_count| {
        for _ in 0..second_count {
            model.run_second(&[]);
            for (rank, &group) in groups.iter().enumerate() {
                model.loads[group] = (50_000.0 / (rank + 10) as f64 * random.random_range(0.5..1.5)) as u32;
            }
        }
        let loads = model.list_leader_loads();
        f64::from(*loads.iter().max().unwrap()) * 12.0 / f64::from(loads.iter().sum::<u32>())
    };
    let initial_imbalance = run_with_noise(&mut model, 1);
    let imbalance = run_with_noise(&mut model, 180);
    let transfer_count = std::mem::take(&mut model.transfer_count);
    run_with_noise(&mut model, 300);
    println!(
        "{initial_imbalance:.2} to {imbalance:.2} in {transfer_count} transfers, then {}",
        model.transfer_count
    );
    assert!(initial_imbalance > 6.0 && imbalance < 2.6);
    assert!(model.transfer_count <= transfer_count / 20);
}

#[test]
fn spread_leaders_over_workers_after_growth() {
    for (added_zones, worker_count) in
        [("abc", 16), ("abcabcabc", 8), ("abcabcabc", 3), (&"abc".repeat(7), 16)]
    {
        let mut model = Model::create_cluster("abc", 3072, 3);
        model.worker_count = worker_count;
        model.add_nodes(added_zones);
        model.run_for(400);
        let counts = model.sum_by_worker(worker_count, |_| 1);
        let expected_count = 3072 / counts.len() as u32;
        let deviation = counts.iter().map(|count| count.abs_diff(expected_count)).max().unwrap();
        println!(
            "{} nodes of {worker_count} workers: {expected_count} ± {deviation} leaders",
            model.map.members.len()
        );
        assert!(deviation <= (expected_count / 10).max(5), "{counts:?}");
    }
}

#[test]
fn spread_hot_groups_over_workers_without_oscillation() {
    const WORKER_COUNT: usize = 8;
    let (mut model, mut random) = (Model::create_cluster("abcabc", 3072, 3), SmallRng::seed_from_u64(1));
    model.worker_count = WORKER_COUNT;
    let mut mean_loads = vec![0; 3072];
    (0..2000).for_each(|rank| mean_loads[random.random_range(0..3072)] += 50_000 / (rank + 10));
    let mut run_with_noise = |model: &mut Model, second_count| {
        for _ in 0..second_count {
            model.run_second(&[]);
            for (load, mean_load) in model.loads.iter_mut().zip(&mean_loads) {
                *load = (f64::from(*mean_load) * random.random_range(0.5..1.5)) as u32;
            }
        }
        let loads = model.sum_by_worker(WORKER_COUNT, |group| mean_loads[group]);
        f64::from(*loads.iter().max().unwrap()) * loads.len() as f64 / f64::from(loads.iter().sum::<u32>())
    };
    let (initial_imbalance, imbalance) = (run_with_noise(&mut model, 1), run_with_noise(&mut model, 180));
    let transfer_count = std::mem::take(&mut model.transfer_count);
    run_with_noise(&mut model, 300);
    println!(
        "workers: {initial_imbalance:.2} to {imbalance:.2} in {transfer_count} transfers, then {}",
        model.transfer_count
    );
    assert!(initial_imbalance > 1.8 && imbalance < 1.4);
    assert!(model.transfer_count < 3072 / 50);
}

#[test]
fn refuse_invalid_member_changes() {
    let mut model = Model::create_cluster("aaaa", 10, 3);
    let duplicate_node = NodeDescriptor { address: "other:1".into(), ..describe_node(1, 'a') };
    let results = model.run_second(&[
        MemberChange::Join(duplicate_node),
        MemberChange::Drain(vec![NodeId(0), NodeId(9)]),
        MemberChange::Drain(vec![NodeId(0)]),
        MemberChange::Remove(vec![NodeId(1)]),
    ]);
    let expected_results = [
        Err(MemberChangeError::AddressConflict { node: NodeId(1), address: "host-1:1".into() }),
        Err(MemberChangeError::UnknownNode(NodeId(9))),
        Ok(()),
        Err(MemberChangeError::TooFewNodes { node_count: 2, replica_count: 3 }),
    ];
    assert_eq!(results, expected_results);
}

#[test]
fn reach_current_map_from_any_earlier_version() {
    let mut model = Model::create_cluster("abcd", 100, 3);
    let mut maps = vec![model.map.clone()];
    model.add_nodes("ab");
    model.run_second(&[MemberChange::Remove(vec![NodeId(0)])]);
    for _ in 0..20 {
        maps.push(model.map.clone());
        model.run_second(&[]);
    }
    for map in maps.iter().filter(|map| map.version < model.map.version) {
        assert_eq!(map.apply_changes(model.map.get_changes_since(map.version)).as_ref(), Some(&model.map));
        assert_eq!(map.apply_changes(model.map.get_changes_since(map.version + 1)), None);
        assert_eq!(model.map.apply_changes(map.get_changes_since(0)), None);
    }
}

#[test]
fn restore_equal_leader_counts_after_uneven_load_ends() {
    for (busy_node, load) in (0..3).flat_map(|node| [(node, 1), (node, 10), (node, 500)]) {
        let mut model = Model::create_cluster("abc", 24, 3);
        for (group, placement) in model.map.groups[..24].iter().enumerate() {
            model.loads[group] = if placement.voters[0].0 == busy_node { load } else { 0 };
        }
        model.run_for(20);
        model.loads.fill(0);
        model.run_for(100);
        let count_leaders =
            |node| model.map.groups[..24].iter().filter(|group| group.voters[0].0 == node).count();
        assert_eq!([0, 1, 2].map(count_leaders), [8; 3], "load {load} on node {busy_node}");
        assert_eq!(model.transfer_count == 0, load == 1, "load {load} on node {busy_node}");
    }
}

#[test]
fn drain_node_that_reports_with_unhealthy_replicas() {
    let mut model = Model::create_cluster("aaaaa", 100, 3);
    model.faulty_nodes.insert(3);
    assert_eq!(model.run_second(&[MemberChange::Drain(vec![NodeId(3)])]), [Ok(())]);
    model.run_for(30);
    assert_eq!(model.count_replicas(3), 0);
}

#[test]
fn rebuild_replicas_of_node_in_a_crash_loop() {
    let mut model = Model::create_cluster("aaaaa", 100, 3);
    model.faulty_nodes.insert(3);
    model.restarting_nodes.insert(3);
    model.run_for(9);
    assert_eq!(model.copied_replica_count, 0);
    model.run_for(30);
    assert_eq!((model.map.get_member_state(NodeId(3)), model.count_replicas(3)), (MemberState::Dead, 0));
    model.faulty_nodes.clear();
    model.restarting_nodes.clear();
    model.run_for(30);
    assert!(model.count_replicas(3) > 0);
}

#[test]
fn keep_node_whose_reports_alternate_with_those_of_duplicates() {
    // Either one duplicate keeps running, or each report comes from a new one.
    for run_id_step in [0, 1] {
        let mut model = Model::create_cluster("aaaaa", 100, 3);
        for index in 0..20 {
            for run_id in [1 + index * run_id_step, 0] {
                model.run_ids.insert(3, run_id);
                model.run_for(1);
                assert_eq!(model.map.get_member_state(NodeId(3)), MemberState::Active);
            }
        }
    }
}

/// An old copy of its directory leads the groups that it had, possibly in a later term.
#[test]
fn ignore_groups_that_removed_node_reports() {
    let mut model = Model::create_cluster("aaaa", 8, 1);
    model.run_second(&[MemberChange::Remove(vec![NodeId(3)])]);
    model.run_for(30);
    assert_eq!(model.map.get_member_state(NodeId(3)), MemberState::Removed);
    let group_report = GroupReport {
        group: GroupId(0),
        term: Term(2),
        voters: [NodeId(3)].into_iter().collect(),
        unhealthy_voters: NodeList::new(),
        is_settled: true,
        load: 0,
        first_uncommitted_segment: None,
    };
    let report =
        NodeReport { map_version: model.map.version, groups: vec![group_report], ..NodeReport::default() };
    model.planner.add_report(NodeId(3), report, model.now);
    let expected_map = model.map.clone();
    model.run_for(2);
    assert_eq!(model.map, expected_map);
}

#[test]
fn move_replicas_from_full_nodes_to_new_ones() {
    let mut model = Model::create_cluster("abc", 120, 3);
    model.capacities = (0..6).map(|node| (node, 120)).collect();
    model.run_for(50);
    assert_eq!(model.copied_replica_count, 0);
    model.add_nodes("abc");
    model.run_for(50);
    assert!((0..6).all(|node| model.count_replicas(node).abs_diff(60) <= 1));
}

#[test]
fn keep_small_disk_below_its_capacity_without_moving_replicas_back() {
    let mut model = Model::create_cluster("abcabc", 200, 3);
    // A merge frees a fifth of the rows, and then the disk is enlarged.
    for (capacity, expected_count) in [(80, 72), (100, 72), (80, 72), (120, 84), (1000, 100)] {
        model.capacities.insert(4, capacity);
        model.run_for(50);
        assert_eq!(model.count_replicas(4), expected_count, "capacity {capacity}");
        assert_eq!(model.planner.get_pending_group_count(), Some(0));
        model.assert_zone_safety();
    }
}

#[test]
fn repair_only_onto_disks_with_space() {
    let mut model = Model::create_cluster("aaaaaa", 200, 3);
    model.capacities.insert(4, 50);
    model.run_for(50);
    model.down_nodes.insert(5);
    for _ in 0..100 {
        model.run_second(&[]);
        assert!(model.count_replicas(4) <= 50);
    }
    assert_eq!(model.count_replicas(5), 0);
}

/// The map still records the survivor of the first recovery, whose node is up with an empty disk.
#[test]
fn keep_group_on_survivor_of_second_recovery() {
    let mut model = Model::create_cluster("aaa", 1, 3);
    let (group, first_survivor, second_survivor) = (GroupId(0), NodeId(2), NodeId(1));
    let placement = &mut model.map.groups[0];
    placement.previous_nodes = std::mem::replace(&mut placement.voters, [first_survivor][..].into());
    model.voters[0] = [second_survivor][..].into();
    model.hung_nodes.insert(first_survivor.0);
    model.run_for(1);
    assert_eq!(model.map.get_group(group).voters[..], [second_survivor]);
}

#[test]
fn rebuild_replicas_of_removed_node_outside_its_dead_zone_and_move_them_back() {
    let mut model = Model::create_cluster("abcabcabc", 36, 3);
    let replica_count = model.count_replicas(2);
    model.down_nodes.extend([2, 5, 8]);
    model.run_for(10);
    assert_eq!(model.run_second(&[MemberChange::Remove(vec![NodeId(2)])]), [Ok(())]);
    model.run_for(20);
    assert_eq!(model.map.members[&NodeId(2)].state, MemberState::Removed);
    assert_eq!(model.copied_replica_count, replica_count);
    model.down_nodes = [2].into();
    model.run_for(100);
    model.assert_zone_safety();
}

#[test]
fn keep_replicas_of_live_draining_node_in_its_zone_while_its_peers_are_down() {
    let mut model = Model::create_cluster("abcabcabc", 36, 3);
    model.down_nodes.extend([5, 8]);
    model.run_for(10);
    assert_eq!(model.run_second(&[MemberChange::Drain(vec![NodeId(2)])]), [Ok(())]);
    model.run_for(20);
    assert_eq!(model.copied_replica_count, 0);
}
