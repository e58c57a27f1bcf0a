//! Chooses where the tails of a draining node's groups open. See `journal/planned-stops.md`.

use std::collections::BTreeMap;

use tailwater_placement::GroupReport;
use tailwater_types::{GroupId, NodeId};

/// The node that takes the tails of each group that a draining node leads.
pub(super) type DrainPlan = Vec<(GroupId, NodeId)>;

/// Gives each of `groups` to its healthy voter with the fewest tails. In a rolling restart, that is one which has
/// already restarted, so its tails do not move again.
///
/// `tail_count` is that of the draining node. `find_tail_count` returns that of another node, if it is ready. A group
/// keeps its node of `previous_plan` while that is ready, because active readers follow each change.
pub(super) fn plan_drain(
    groups: &[GroupReport],
    tail_count: u64,
    previous_plan: &[(GroupId, NodeId)],
    find_tail_count: impl Fn(NodeId) -> Option<u64>,
) -> DrainPlan {
    let previous_nodes = BTreeMap::from_iter(previous_plan.iter().copied());
    let tails_per_group = tail_count / groups.len().max(1) as u64 + 1;
    let mut added_counts = BTreeMap::<NodeId, u64>::new();
    let assign_group = |report: &GroupReport| {
        let previous_node = previous_nodes.get(&report.group);
        let (_, _, node) = (report.voters.iter())
            .filter(|node| previous_node == Some(node) || !report.unhealthy_voters.contains(node))
            .filter_map(|&node| {
                let projected_count = find_tail_count(node)? + added_counts.get(&node).unwrap_or(&0);
                Some((previous_node != Some(&node), projected_count, node))
            })
            .min()?;
        *added_counts.entry(node).or_default() += tails_per_group;
        Some((report.group, node))
    };
    groups.iter().filter_map(assign_group).collect()
}

#[cfg(test)]
mod tests {
    use tailwater_types::{NodeList, Term};

    use super::*;

    /// Node 1 drains 60,000 tails of 60 groups.
    fn plan_with_tail_counts(tail_counts: [Option<u64>; 2], previous_plan: &DrainPlan) -> DrainPlan {
        let build_report = |group| GroupReport {
            group: GroupId(group),
            term: Term(1),
            voters: (1..=3).map(NodeId).collect(),
            unhealthy_voters: NodeList::new(),
            is_settled: true,
            load: 0,
            first_uncommitted_segment: None,
        };
        let groups: Vec<_> = (0..60).map(build_report).collect();
        plan_drain(&groups, 60_000, previous_plan, |node| tail_counts[(node.0 as usize).checked_sub(2)?])
    }

    fn count_groups(plan: &DrainPlan) -> [usize; 2] {
        [2, 3].map(|id| plan.iter().filter(|(_, node)| node.0 == id).count())
    }

    #[test]
    fn fill_the_ready_replicas_with_the_fewest_tails() {
        for (tail_counts, expected_counts) in [
            ([Some(40_000), Some(40_000)], [30, 30]),
            ([Some(60_000), Some(0)], [0, 60]),
            ([Some(20_000), Some(0)], [20, 40]),
            ([Some(90_000), None], [60, 0]),
            ([None, None], [0, 0]),
        ] {
            assert_eq!(count_groups(&plan_with_tail_counts(tail_counts, &Vec::new())), expected_counts);
        }
    }

    #[test]
    fn keep_each_choice_until_its_node_is_unready() {
        let plan = plan_with_tail_counts([Some(0), Some(0)], &Vec::new());
        assert_eq!(plan_with_tail_counts([Some(90_000), Some(0)], &plan), plan);
        assert_eq!(count_groups(&plan_with_tail_counts([Some(90_000), None], &plan)), [60, 0]);
    }
}
