//! Timeouts across changes of the coordinator.

use std::time::Duration;

use tailwater_placement::*;
use tailwater_types::{NodeId, Term};

use super::{CONFIG, Model};

const REPAIR_SECONDS: usize = CONFIG.repair_timeout.as_secs() as usize;

impl Model {
    fn hand_over_timers(&mut self) {
        let timers = self.planner.collect_timers(&self.map, self.now);
        self.planner = Planner::resume_timers(CONFIG, &self.map, &timers, self.now);
    }

    /// Returns the seconds until `condition` holds, with a new planner every 5 s.
    fn count_seconds_until(&mut self, condition: impl Fn(&ClusterMap) -> bool) -> usize {
        let run_second = |second: &usize| {
            self.run_for(1);
            if second.is_multiple_of(5) {
                self.hand_over_timers();
            }
            condition(&self.map)
        };
        (1..1000).find(run_second).expect("the timeout never ends")
    }

    fn count_seconds_until_death(&mut self, node: u32) -> usize {
        self.count_seconds_until(|map| map.get_member_state(NodeId(node)) == MemberState::Dead)
    }
}

#[test]
fn continue_repair_timeout_and_wait_for_departed_node() {
    let mut model = Model::create_with_layout("abcabcabc", 90, 3, BootstrapLayout::Triples);
    model.down_nodes.insert(4);
    // A new planner waits 3 s for reports before it counts a node as down.
    assert_eq!(model.count_seconds_until_death(4), REPAIR_SECONDS + 4);
    let second_count = model.count_seconds_until(|map| map.iter_recent_departures().next().is_none());
    assert_eq!(second_count, 12 * REPAIR_SECONDS + 2);
}

#[test]
fn continue_longer_timeout_of_mass_outage() {
    let mut model = Model::create_cluster("abcabcabc", 90, 3);
    model.down_nodes.extend([1, 4, 7]);
    assert_eq!(model.count_seconds_until_death(4), 12 * REPAIR_SECONDS + 4);
}

#[test]
fn discard_inherited_silence_after_sign_of_life() {
    let mut model = Model::create_cluster("abcabcabc", 90, 3);
    model.down_nodes.insert(4);
    model.run_for(REPAIR_SECONDS - 1);
    model.hand_over_timers();
    model.down_nodes.clear();
    model.run_for(1);
    model.down_nodes.insert(4);
    assert!(model.count_seconds_until_death(4) > REPAIR_SECONDS);
}

/// Node 4 has returned, but the new planner hears neither it nor its peers.
#[test]
fn ignore_inherited_silence_that_no_leader_confirms() {
    let mut model = Model::create_with_layout(&"abc".repeat(6), 90, 3, BootstrapLayout::Triples);
    model.down_nodes.insert(4);
    model.run_for(REPAIR_SECONDS - 1);
    model.hand_over_timers();
    model.down_nodes.clear();
    let triple = model.voters.iter().find(|voters| voters.contains(&NodeId(4))).unwrap();
    model.silent_nodes = triple.iter().map(|node| node.0).collect();
    model.run_for(REPAIR_SECONDS);
    assert_eq!(model.map.get_member_state(NodeId(4)), MemberState::Active);
}

#[test]
fn limit_inherited_silence_to_heartbeat_age() {
    let mut model = Model::create_cluster("abcabcabc", 90, 3);
    model.down_nodes.insert(4);
    model.run_for(REPAIR_SECONDS - 1);
    model.hand_over_timers();
    let (group, placement) =
        model.map.iter_groups().find(|(_, placement)| placement.voters[1..].contains(&NodeId(4))).unwrap();
    let group_report = GroupReport {
        group,
        term: Term(1),
        voters: placement.voters.clone(),
        unhealthy_voters: [NodeId(4)].into_iter().collect(),
        is_settled: true,
        load: 0,
        first_uncommitted_segment: None,
    };
    let heartbeat_ages = [(NodeId(4), Duration::from_secs(2))].into();
    let report = NodeReport { groups: vec![group_report], heartbeat_ages, ..NodeReport::default() };
    model.planner.add_report(placement.voters[0], report, model.now);
    assert_eq!(model.count_seconds_until_death(4), REPAIR_SECONDS - 1);
}
