//! The node list and the desired placement.
//!
//! Each entry carries the version in which it last changed. Any copy of the map can therefore
//! produce the changes since any earlier version, and no log of changes is kept.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tailwater_types::{GroupId, NodeId, NodeList, SettingValues};

use crate::layout::TRIPLES_KEY;
use crate::{BootstrapLayout, ClusterDescriptor, Placement};

/// Removed nodes stay listed so that they can return and clean up. Beyond this many, the oldest are dropped.
const MAX_REMOVED_MEMBER_COUNT: usize = 1024;

/// Increases with each committed change of the map. The bootstrap map has version 1.
pub type MapVersion = u64;

/// Whether a node should hold replicas.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    /// It holds its share.
    Active,
    /// It was silent past the repair timeout. It becomes active when it returns.
    Dead,
    /// An operator asked for its replicas to be moved away.
    Draining,
    /// Like `Draining`, and it becomes `Removed` once it has no replica.
    Removing,
    /// It has left the cluster.
    Removed,
}

/// One node of the cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The failure domain.
    pub zone: String,
    /// The `host:port` of the peer listener.
    pub address: String,
    /// Whether it should hold replicas.
    pub state: MemberState,
    /// The version of the last change.
    pub version: MapVersion,
    /// The version in which it joined. Zero for a founder, and in maps of earlier releases. A data directory with
    /// a lower one belongs to a removed node with the same ID.
    pub admission_version: MapVersion,
}

/// Where one group should be. The group's own Raft configuration is the truth about where it is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupPlacement {
    /// The desired voters, preferred leader first.
    pub voters: NodeList,
    /// During a move, the nodes that held replicas at its start. Otherwise empty.
    pub previous_nodes: NodeList,
    /// The version of the last change.
    pub version: MapVersion,
}

impl GroupPlacement {
    /// Returns whether this entry only records the voters that a forced recovery had left, and `leader` is none of them.
    /// A later recovery has then replaced them, and a move to them would take the group from its survivor.
    pub fn precedes_survivor(&self, leader: NodeId, replica_count: u8) -> bool {
        self.voters.len() < replica_count.into()
            && self.iter_added_nodes().next().is_none()
            && !self.voters.contains(&leader)
    }

    /// Returns whether the group's leader should change the membership.
    pub fn is_moving(&self) -> bool {
        !self.previous_nodes.is_empty()
    }

    /// Returns every node that may hold a replica, preferred leader first.
    pub fn list_nodes(&self) -> NodeList {
        let leaving_nodes = self.previous_nodes.iter().filter(|node| !self.voters.contains(node));
        self.voters.iter().chain(leaving_nodes).copied().collect()
    }

    /// Iterates over the nodes that a move adds.
    pub fn iter_added_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().copied().filter(|node| self.is_moving() && !self.previous_nodes.contains(node))
    }

    /// Returns whether `node` is a voter both before and after any current move.
    pub fn is_lasting_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node) && (!self.is_moving() || self.previous_nodes.contains(&node))
    }
}

/// The state of the metadata group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// The version.
    pub version: MapVersion,
    /// The desired number of voters in each group.
    pub replica_count: u8,
    /// All nodes.
    pub members: BTreeMap<NodeId, Member>,
    /// Indexed by group ID. The last entry is the metadata group.
    pub groups: Vec<GroupPlacement>,
    /// The values of `cluster set`, and the layout. They are encoded separately, so that a map without them keeps its format.
    #[serde(skip)]
    pub settings: SettingValues,
}

/// The entries of a map that changed after `base_version`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapChanges {
    /// The lowest version that the changes apply to. With zero, they replace the whole map.
    pub base_version: MapVersion,
    /// The resulting version.
    pub version: MapVersion,
    /// The changed nodes.
    pub members: BTreeMap<NodeId, Member>,
    /// The changed groups.
    pub groups: BTreeMap<GroupId, GroupPlacement>,
    /// If present, they replace all settings.
    pub settings: Option<SettingValues>,
}

impl MapChanges {
    /// Returns whether no entry changes.
    pub fn is_empty(&self) -> bool {
        self.members.is_empty() && self.groups.is_empty() && self.settings.is_none()
    }

    pub(crate) fn set_member(&mut self, node: NodeId, member: Member) {
        self.members.insert(node, Member { version: self.version, ..member });
    }

    pub(crate) fn set_member_state(&mut self, node: NodeId, member: &Member, state: MemberState) {
        self.set_member(node, Member { state, ..member.clone() });
    }

    pub(crate) fn set_group(&mut self, group: GroupId, voters: NodeList, previous_nodes: NodeList) {
        self.groups.insert(group, GroupPlacement { voters, previous_nodes, version: self.version });
    }
}

impl ClusterMap {
    /// Returns version 1 of the map of a valid `descriptor`.
    pub fn create_initial(descriptor: &ClusterDescriptor) -> Self {
        let members = descriptor.nodes.iter().map(|node| {
            let (zone, address) = (node.zone.clone(), node.address.clone());
            (node.id, Member { zone, address, state: MemberState::Active, version: 1, admission_version: 0 })
        });
        let build_entry = |voters: &NodeList| GroupPlacement {
            voters: voters.clone(),
            previous_nodes: NodeList::new(),
            version: 1,
        };
        let mut groups: Vec<_> =
            Placement::compute(descriptor).iter().map(|(_, voters)| build_entry(voters)).collect();
        groups.push(groups[0].clone());
        let mut settings = SettingValues::new();
        if descriptor.bootstrap_layout == BootstrapLayout::Triples {
            settings.insert(TRIPLES_KEY.into(), 1);
        }
        Self {
            version: 1,
            replica_count: descriptor.replica_count,
            members: members.collect(),
            groups,
            settings,
        }
    }

    /// Returns the ID of the metadata group, which equals the number of groups that own streams.
    pub fn get_metadata_group(&self) -> GroupId {
        GroupId(self.groups.len() as u32 - 1)
    }

    /// Returns the placement of `group`, which must exist.
    pub fn get_group(&self, group: GroupId) -> &GroupPlacement {
        &self.groups[group.0 as usize]
    }

    /// Iterates over all groups, the metadata group last.
    pub fn iter_groups(&self) -> impl Iterator<Item = (GroupId, &GroupPlacement)> {
        (0..).map(GroupId).zip(&self.groups)
    }

    /// Iterates over the nodes that are not removed.
    pub fn iter_members(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        let members = self.members.iter().map(|(&node, member)| (node, member));
        members.filter(|(_, member)| member.state != MemberState::Removed)
    }

    /// Returns the state of `node`. A node that is not listed counts as removed.
    pub fn get_member_state(&self, node: NodeId) -> MemberState {
        self.members.get(&node).map_or(MemberState::Removed, |member| member.state)
    }

    /// Returns whether `node` has joined again since its admission in `admission_version`.
    pub fn is_readmitted(&self, node: NodeId, admission_version: MapVersion) -> bool {
        self.members.get(&node).is_some_and(|member| member.admission_version > admission_version)
    }

    /// Returns the nodes that may hold a replica.
    pub fn list_used_nodes(&self) -> BTreeSet<NodeId> {
        self.groups.iter().flat_map(GroupPlacement::list_nodes).collect()
    }

    /// Returns how many groups would have no quorum of their desired voters without some zone.
    /// With only one zone, it is zero.
    pub fn count_zone_dependent_groups(&self) -> usize {
        let zones: BTreeSet<_> = self.iter_members().map(|(_, member)| &member.zone).collect();
        let depends_on_zone = |placement: &&GroupPlacement| {
            let voter_zones: Vec<_> = placement
                .voters
                .iter()
                .map(|node| self.members.get(node).map(|member| &member.zone))
                .collect();
            let count_voters = |zone| voter_zones.iter().filter(|other| *other == zone).count();
            voter_zones.iter().any(|zone| 2 * count_voters(zone) >= voter_zones.len())
        };
        let stream_groups = &self.groups[..self.groups.len() - 1];
        if zones.len() > 1 { stream_groups.iter().filter(depends_on_zone).count() } else { 0 }
    }

    /// Returns an empty set of changes toward the next version.
    pub(crate) fn begin_changes(&self) -> MapChanges {
        MapChanges { base_version: self.version, version: self.version + 1, ..MapChanges::default() }
    }

    /// Returns the changes after `base_version`.
    pub fn get_changes_since(&self, base_version: MapVersion) -> MapChanges {
        let members = self.members.iter().filter(|(_, member)| member.version > base_version);
        let groups = self.iter_groups().filter(|(_, placement)| placement.version > base_version);
        MapChanges {
            base_version,
            version: self.version,
            members: members.map(|(&node, member)| (node, member.clone())).collect(),
            groups: groups.map(|(group, placement)| (group, placement.clone())).collect(),
            settings: Some(self.settings.clone()),
        }
    }

    /// Returns the changed map, or `None` if `changes` are outdated, skip a version or name an unknown group.
    pub fn apply_changes(&self, changes: MapChanges) -> Option<Self> {
        let is_complete = changes.base_version == 0;
        let is_newer = changes.version > self.version || (is_complete && changes.version == self.version);
        if !is_newer || changes.base_version > self.version {
            return None;
        }
        let mut map = Self { version: changes.version, ..self.clone() };
        if is_complete {
            map.members.clear();
        }
        map.members.extend(changes.members);
        map.settings = changes.settings.unwrap_or(map.settings);
        for (group, placement) in changes.groups {
            *map.groups.get_mut(group.0 as usize)? = placement;
        }
        map.prune_removed_members();
        Some(map)
    }

    fn prune_removed_members(&mut self) {
        let removed_members = self.members.iter().filter(|(_, member)| member.state == MemberState::Removed);
        let removals: BTreeSet<_> = removed_members.map(|(&node, member)| (member.version, node)).collect();
        for (_, node) in removals.into_iter().rev().skip(MAX_REMOVED_MEMBER_COUNT) {
            self.members.remove(&node);
        }
    }
}
