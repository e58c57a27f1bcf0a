//! Chooses preferred leaders by measured load.
//!
//! One worker does all of a group's work on a node, so the load of that worker counts as much as
//! the load of the node. Leadership moves only if the source stays the busier by a margin. Every move
//! lowers the sum of the squared loads of nodes and workers, so constant load cannot cause a cycle.
//! The margin, the moving average and a cooldown absorb noise.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_types::{GroupId, NodeId, NodeList, WorkerIndex};

use crate::assignment::order_groups;
use crate::observations::Observations;
use crate::{ClusterMap, MapChanges, MemberState};

/// The least cost of leading a group, in requests a second. An idle cluster thus balances counts, and
/// ignores differences in load below this.
const IDLE_GROUP_LOAD: f64 = 4.0;
/// The margin, as a share of the mean load of a node.
const MARGIN_RATIO: f64 = 0.1;
const GROUP_COOLDOWN: Duration = Duration::from_secs(60);
const MAX_TRANSFERS_PER_ROUND: usize = 64;

/// The load that each node has when every group is on its preferred leader. Failover does not
/// change it, so a restart causes no rebalancing.
pub(crate) struct LeaderLoads<'a> {
    observations: &'a Observations,
    metadata_group: GroupId,
    loads: BTreeMap<NodeId, f64>,
    worker_loads: BTreeMap<(NodeId, WorkerIndex), f64>,
}

impl<'a> LeaderLoads<'a> {
    pub fn measure(map: &ClusterMap, observations: &'a Observations) -> Self {
        let mut loads = Self {
            observations,
            metadata_group: map.get_metadata_group(),
            loads: BTreeMap::new(),
            worker_loads: BTreeMap::new(),
        };
        for (group, placement) in map.iter_groups() {
            loads.add_load(placement.voters[0], group, loads.get_group_load(group));
        }
        loads
    }

    fn get_group_load(&self, group: GroupId) -> f64 {
        // The metadata group serves no client, so it must not displace a stream group.
        if group == self.metadata_group {
            return 0.0;
        }
        IDLE_GROUP_LOAD.max(self.observations.get_average_load(group))
    }

    fn get_node_load(&self, node: NodeId) -> f64 {
        self.loads.get(&node).copied().unwrap_or_default()
    }

    fn add_load(&mut self, node: NodeId, group: GroupId, load: f64) {
        let worker = group.get_worker(self.observations.get_worker_count(node));
        *self.loads.entry(node).or_default() += load;
        *self.worker_loads.entry((node, worker)).or_default() += load;
    }

    /// Returns the load of `node`, plus that of the worker of `group` scaled to a whole node, after `added_load`.
    fn get_cost(&self, node: NodeId, group: GroupId, added_load: f64) -> f64 {
        let worker_count = self.observations.get_worker_count(node);
        let worker_load = self.worker_loads.get(&(node, group.get_worker(worker_count)));
        self.get_node_load(node)
            + added_load
            + worker_count as f64 * (worker_load.unwrap_or(&0.0) + added_load)
    }

    /// Returns the best leader for `group` among `nodes`.
    pub fn find_least_loaded(&self, group: GroupId, nodes: impl Iterator<Item = NodeId>) -> Option<NodeId> {
        let get_cost = |node| self.get_cost(node, group, 0.0);
        nodes.min_by(|&first, &second| get_cost(first).total_cmp(&get_cost(second)))
    }

    /// Returns how much a transfer of `group` lowers the sum of squared loads, in units of twice its load.
    fn get_transfer_gain(&self, group: GroupId, source: NodeId, destination: NodeId) -> f64 {
        let half_load = self.get_group_load(group) / 2.0;
        self.get_cost(source, group, -half_load) - self.get_cost(destination, group, half_load)
    }

    /// Returns `voters` with `leader` first, and accounts for the change from `previous_leader`.
    pub fn assign_leader(
        &mut self,
        group: GroupId,
        voters: &NodeList,
        previous_leader: NodeId,
        leader: NodeId,
    ) -> NodeList {
        let load = self.get_group_load(group);
        self.add_load(previous_leader, group, -load);
        self.add_load(leader, group, load);
        std::iter::once(leader).chain(voters.iter().copied().filter(|&node| node != leader)).collect()
    }
}

/// Remembers when each group's preferred leader last changed.
#[derive(Debug, Default)]
pub(crate) struct LeaderBalancer {
    transfer_times: BTreeMap<GroupId, Duration>,
}

impl LeaderBalancer {
    pub fn plan_transfers(
        &mut self,
        map: &ClusterMap,
        observations: &Observations,
        now: Duration,
        changes: &mut MapChanges,
    ) {
        self.transfer_times.retain(|_, time| now < *time + GROUP_COOLDOWN);
        let mut loads = LeaderLoads::measure(map, observations);
        // A cost is the sum of two loads.
        let margin = 2.0 * MARGIN_RATIO * loads.loads.values().sum::<f64>() / loads.loads.len() as f64;
        let mut groups: Vec<_> =
            order_groups(map.groups.len() - 1).into_iter().map(|group| GroupId(group as u32)).collect();
        groups
            .sort_by(|&first, &second| loads.get_group_load(second).total_cmp(&loads.get_group_load(first)));
        let mut transfer_count = 0;
        for group in groups {
            let placement = map.get_group(group);
            let is_changing = placement.is_moving() || self.transfer_times.contains_key(&group);
            let Some(observation) = observations.find_group(group).filter(|_| !is_changing) else { continue };
            let can_lead = |node: &NodeId| {
                map.get_member_state(*node) == MemberState::Active
                    && !observation.report.unhealthy_voters.contains(node)
            };
            let source = placement.voters[0];
            let Some(destination) =
                loads.find_least_loaded(group, placement.voters.iter().copied().filter(can_lead))
            else {
                continue;
            };
            if loads.get_transfer_gain(group, source, destination) > margin
                && !changes.groups.contains_key(&group)
            {
                let voters = loads.assign_leader(group, &placement.voters, source, destination);
                changes.set_group(group, voters, NodeList::new());
                self.transfer_times.insert(group, now);
                transfer_count += 1;
                if transfer_count == MAX_TRANSFERS_PER_ROUND {
                    return;
                }
            }
        }
    }
}
