//! The nodes' URLs and readiness, and the groups' leaders: soft state that the coordinator collects.
//!
//! Like the cluster map, each entry carries the version of its last change, so that a node gets only
//! what it lacks. Nothing is stored: a new coordinator continues from its own copy.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailwater_placement::{ClusterLayout, ClusterMap, MemberState, NodeReport};
use tailwater_types::{ByteString, GroupId, NodeId, NodeRoute, RouteMap, Slowness, Term};

use super::drain_plan::{DrainPlan, plan_drain};
use super::peer_lists::PeerLists;

/// At most one in this many nodes is ejected, but always one.
const EJECTION_DIVISOR: usize = 4;

/// The coordinator's term, and its number of changes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RouteVersion {
    term: Term,
    change_count: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Readiness {
    Ready,
    /// Severely slow, but ready until the cluster can spare it.
    AwaitingEjection,
    /// Not ready because it is slow.
    Ejected(Slowness),
    Unready,
}

impl Readiness {
    fn is_ready(self) -> bool {
        matches!(self, Self::Ready | Self::AwaitingEjection)
    }
}

/// What a node says about itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Endpoint {
    pub url: ByteString,
    pub readiness: Readiness,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Versioned<T> {
    value: T,
    change_count: u64,
}

/// The whole table, or its changes after `base_version`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct RouteTable {
    base_version: Option<RouteVersion>,
    version: RouteVersion,
    endpoints: BTreeMap<NodeId, Versioned<Endpoint>>,
    leaders: BTreeMap<GroupId, Versioned<(Term, NodeId)>>,
    /// `None` for a node that no longer drains its tails. A coordinator of release 0.4 has no entries.
    drains: BTreeMap<NodeId, Versioned<Option<DrainPlan>>>,
}

fn set_entry<K: Ord, T: PartialEq>(
    entries: &mut BTreeMap<K, Versioned<T>>,
    key: K,
    value: T,
    version: &mut RouteVersion,
) {
    if entries.get(&key).is_none_or(|entry| entry.value != value) {
        version.change_count += 1;
        entries.insert(key, Versioned { value, change_count: version.change_count });
    }
}

fn select_entries<K: Ord + Copy, T: Clone>(
    entries: &BTreeMap<K, Versioned<T>>,
    base_version: Option<RouteVersion>,
) -> BTreeMap<K, Versioned<T>> {
    let is_new =
        |entry: &Versioned<T>| base_version.is_none_or(|base| entry.change_count > base.change_count);
    entries.iter().filter(|(_, entry)| is_new(entry)).map(|(&key, entry)| (key, entry.clone())).collect()
}

impl RouteTable {
    pub fn get_version(&self) -> RouteVersion {
        self.version
    }

    pub fn begin_term(&mut self, term: Term) {
        self.version.term = term;
    }

    pub fn set_endpoint(&mut self, node: NodeId, endpoint: Endpoint) {
        set_entry(&mut self.endpoints, node, endpoint, &mut self.version);
    }

    pub fn mark_unready(&mut self, node: NodeId) {
        if let Some(Versioned { value, .. }) = self.endpoints.get(&node) {
            self.set_endpoint(node, Endpoint { readiness: Readiness::Unready, ..value.clone() });
        }
        self.end_drain(node);
    }

    /// Follows [`Self::set_endpoint`]. `get_tail_count` returns a node's number of tails in its last report.
    pub fn update_drain(
        &mut self,
        node: NodeId,
        report: &NodeReport,
        get_tail_count: impl Fn(NodeId) -> u64,
    ) {
        if !report.usage.is_draining_tails {
            return self.end_drain(node);
        }
        let previous_plan = self.find_drain_plan(node).map_or(&[][..], Vec::as_slice);
        let plan = plan_drain(&report.groups, report.usage.tail_count, previous_plan, |voter| {
            self.endpoints.get(&voter)?.value.readiness.is_ready().then(|| get_tail_count(voter))
        });
        set_entry(&mut self.drains, node, Some(plan), &mut self.version);
    }

    fn find_drain_plan(&self, node: NodeId) -> Option<&DrainPlan> {
        self.drains.get(&node)?.value.as_ref()
    }

    fn end_drain(&mut self, node: NodeId) {
        if self.drains.contains_key(&node) {
            set_entry(&mut self.drains, node, None, &mut self.version);
        }
    }

    /// Ignores the late report of a deposed leader.
    pub fn set_leader(&mut self, group: GroupId, term: Term, node: NodeId) {
        if self.leaders.get(&group).is_none_or(|entry| entry.value.0 < term) {
            set_entry(&mut self.leaders, group, (term, node), &mut self.version);
        }
    }

    /// Returns what a copy at `version` lacks, if anything.
    pub fn get_changes_since(&self, version: RouteVersion) -> Option<Self> {
        let base_version = Some(version).filter(|version| version.term == self.version.term);
        (version != self.version).then(|| Self {
            base_version,
            version: self.version,
            endpoints: select_entries(&self.endpoints, base_version),
            leaders: select_entries(&self.leaders, base_version),
            drains: select_entries(&self.drains, base_version),
        })
    }

    /// Ignores `changes` that do not follow this copy. The answer to the next report repairs that.
    pub fn apply_changes(&mut self, changes: Self) {
        let RouteVersion { term, change_count } = self.version;
        match changes.base_version {
            None => *self = changes,
            Some(base)
                if base.term == term
                    && (base.change_count..changes.version.change_count).contains(&change_count) =>
            {
                self.version = changes.version;
                self.endpoints.extend(changes.endpoints);
                self.leaders.extend(changes.leaders);
                self.drains.extend(changes.drains);
            }
            Some(_) => {}
        }
    }

    /// Returns whether the cluster can spare `own_node`. Unready nodes go first, and then those ejected
    /// ones that are at least as slow. IDs break ties only among ejected nodes, because displacing an
    /// equally slow one would gain nothing. In triples, none of its `peers` may go first.
    pub fn may_eject(
        &self,
        own_node: NodeId,
        own_slowness: Slowness,
        is_ejected: bool,
        map: &ClusterMap,
        peers: &[NodeId],
    ) -> bool {
        let iter_active_nodes =
            || map.iter_members().filter(|(_, member)| member.state == MemberState::Active);
        let ranks_first = |node| match self.endpoints.get(&node).map(|entry| entry.value.readiness) {
            Some(Readiness::Unready) => node != own_node,
            Some(Readiness::Ejected(slowness)) => {
                node != own_node
                    && (slowness > own_slowness
                        || (slowness == own_slowness && (!is_ejected || node < own_node)))
            }
            // Waiting nodes would otherwise all leave when one node returns.
            Some(Readiness::AwaitingEjection) => {
                !is_ejected && (own_slowness < Slowness::Severe || node < own_node)
            }
            Some(Readiness::Ready) | None => false,
        };
        let rank = iter_active_nodes().filter(|(node, _)| ranks_first(*node)).count();
        let is_needed_by_triple =
            map.get_layout() == ClusterLayout::Triples && peers.iter().any(|&peer| ranks_first(peer));
        rank < (iter_active_nodes().count() / EJECTION_DIVISOR).max(1) && !is_needed_by_triple
    }

    /// A group without a reported leader has its preferred one. A node knows its own endpoint best.
    pub(super) fn build_route_map(
        &self,
        map: &ClusterMap,
        peers: &PeerLists,
        own_node: NodeId,
        own_endpoint: &Endpoint,
        is_draining: bool,
    ) -> RouteMap {
        let nodes = map.iter_members().filter_map(|(node, member)| {
            let Endpoint { url, readiness } =
                if node == own_node { own_endpoint } else { &self.endpoints.get(&node)?.value };
            let zone = member.zone.as_str().into();
            Some((
                node,
                NodeRoute {
                    url: url.clone(),
                    zone,
                    peers: peers.get_peers(node),
                    is_ready: readiness.is_ready(),
                    is_draining: if node == own_node {
                        is_draining
                    } else {
                        self.find_drain_plan(node).is_some()
                    },
                },
            ))
        });
        let leaders = map.iter_groups().take(map.groups.len() - 1).map(|(group, placement)| {
            self.leaders.get(&group).map_or(placement.voters[0], |entry| entry.value.1)
        });
        let leaders: Vec<_> = leaders.collect();
        let mut tail_nodes = Vec::new();
        for (node, entry) in &self.drains {
            let is_led = |(group, _): &&(GroupId, NodeId)| leaders.get(group.0 as usize) == Some(node);
            tail_nodes.extend(entry.value.iter().flatten().filter(is_led));
        }
        tail_nodes.sort_unstable();
        RouteMap { nodes: nodes.collect(), leaders, replicas: peers.get_replicas(), tail_nodes }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tailwater_placement::{BootstrapLayout, ClusterDescriptor, Member, NodeDescriptor};
    use tailwater_types::{ClusterId, RunId};

    use super::*;

    fn set_readiness(table: &mut RouteTable, id: u32, readiness: Readiness) {
        table.set_endpoint(NodeId(id), Endpoint { url: ByteString::new(), readiness });
    }

    #[test]
    fn send_only_changes_and_repair_a_copy_that_missed_some() {
        let (mut table, mut copy) = (RouteTable::default(), RouteTable::default());
        table.begin_term(Term(1));
        (0..10).for_each(|id| table.set_leader(GroupId(id), Term(1), NodeId(1)));
        copy.apply_changes(table.get_changes_since(copy.version).unwrap());
        assert!(table.get_changes_since(copy.version).is_none());

        table.set_leader(GroupId(3), Term(2), NodeId(2));
        let lost_version = table.version;
        table.set_leader(GroupId(3), Term(1), NodeId(1));
        table.set_leader(GroupId(4), Term(2), NodeId(3));
        copy.apply_changes(table.get_changes_since(lost_version).unwrap());
        let changes = table.get_changes_since(copy.version).unwrap();
        assert_eq!(changes.leaders.len(), 2);
        copy.apply_changes(changes);
        assert_eq!([2, 3, 4].map(|id| copy.leaders[&GroupId(id)].value.1.0), [1, 2, 3]);
    }

    #[test]
    fn eject_at_most_a_quarter_of_the_nodes_by_rank() {
        let member = Member {
            zone: String::new(),
            address: String::new(),
            state: MemberState::Active,
            version: 1,
            admission_version: 0,
        };
        let build_map = |node_count| {
            let members = (1..=node_count).map(|id| (NodeId(id), member.clone())).collect();
            ClusterMap { members, ..ClusterMap::default() }
        };
        let list_ejectable_nodes = |table: &RouteTable, node_count, is_ejected| {
            let map = build_map(node_count);
            (1..=node_count)
                .filter(|&id| table.may_eject(NodeId(id), Slowness::Moderate, is_ejected, &map, &[]))
                .collect::<Vec<_>>()
        };
        let mut table = RouteTable::default();
        (1..=12).for_each(|id| set_readiness(&mut table, id, Readiness::Ejected(Slowness::Moderate)));
        assert_eq!(list_ejectable_nodes(&table, 3, true), [1]);
        assert_eq!(list_ejectable_nodes(&table, 12, false), [0; 0]);
        assert_eq!(list_ejectable_nodes(&table, 12, true), [1, 2, 3]);
        set_readiness(&mut table, 12, Readiness::Unready);
        assert_eq!(list_ejectable_nodes(&table, 12, true), [1, 2]);
        set_readiness(&mut table, 11, Readiness::Ejected(Slowness::Severe));
        assert_eq!(list_ejectable_nodes(&table, 12, true), [1]);

        (1..=3).for_each(|id| set_readiness(&mut table, id, Readiness::AwaitingEjection));
        let may_eject = |id| table.may_eject(NodeId(id), Slowness::Severe, false, &build_map(3), &[]);
        assert_eq!([1, 2, 3].map(may_eject), [true, false, false]);
    }

    #[test]
    fn eject_at_most_one_node_of_a_triple() {
        let describe_node = |id| NodeDescriptor {
            id: NodeId(id),
            run_id: RunId(0),
            zone: String::new(),
            address: String::new(),
        };
        let map = ClusterMap::create_initial(&ClusterDescriptor {
            cluster_id: ClusterId(0),
            group_count: 12,
            replica_count: 3,
            nodes: (0..18).map(describe_node).collect(),
            restore_source: None,
            bootstrap_layout: BootstrapLayout::Triples,
            partition_delimiter: None,
        });
        let (map, mut peers, mut table) = (Arc::new(map), PeerLists::default(), RouteTable::default());
        peers.update_lists(&map);
        // Nodes 0 and 1 have ejected themselves at the same time.
        [0, 1].into_iter().for_each(|id| set_readiness(&mut table, id, Readiness::Ejected(Slowness::Severe)));
        set_readiness(&mut table, 3, Readiness::Unready);
        let may_eject =
            |id| table.may_eject(NodeId(id), Slowness::Severe, id < 2, &map, &peers.get_peers(NodeId(id)));
        assert_eq!([0, 1, 2, 4, 6].map(may_eject), [true, false, false, false, true]);
    }
}
