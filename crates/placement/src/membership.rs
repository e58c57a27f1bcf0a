//! Changes of the node list and of the settings that a new node or an operator asks for.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailwater_types::{ClusterVersion, NodeId};

use crate::{ClusterLayout, ClusterMap, MapChanges, Member, MemberState, NodeDescriptor};

/// A request to change the node list or the settings. Repeating one has no further effect.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberChange {
    /// Adds an empty node.
    Join(NodeDescriptor),
    /// Moves all replicas off the nodes.
    Drain(Vec<NodeId>),
    /// Cancels a drain or an unfinished removal.
    Undrain(Vec<NodeId>),
    /// Drains the nodes, which may be dead, and then takes them out of the cluster.
    Remove(Vec<NodeId>),
    /// Sets or removes these entries of [`ClusterMap::settings`].
    Configure(BTreeMap<String, Option<u64>>),
    /// Moves the groups into triples, without waiting for the members that have left. It needs cluster version 10.
    FormTriples,
}

/// Why a [`MemberChange`] was not made.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum MemberChangeError {
    /// The change may or may not have been made. Retry.
    #[error("the metadata group has no reachable leader")]
    Unavailable,
    /// The node is not in the cluster.
    #[error("node {0} is not a member of the cluster")]
    UnknownNode(NodeId),
    /// Two machines with one ID could vote twice, so a member's ID is reused only at its address.
    #[error(
        "node.id {node} belongs to the node at {address}; give a new node a new node.id, \
         and a replacement the same peer.advertise"
    )]
    AddressConflict {
        /// The requested ID.
        node: NodeId,
        /// The listed address.
        address: String,
    },
    /// The remaining nodes could not hold all replicas.
    #[error("{node_count} active nodes would remain for {replica_count} replicas; add a node first")]
    TooFewNodes {
        /// Active nodes after the change.
        node_count: usize,
        /// Replicas of each group.
        replica_count: u8,
    },
    /// No message would reach the new node, and the moves to it would not finish.
    #[error("node {node} runs at {address}; give a new node its own peer.advertise")]
    AddressInUse {
        /// The running member.
        node: NodeId,
        /// The requested address.
        address: String,
    },
    /// The cluster has this version, at which its nodes may not know triples.
    #[error(
        "the cluster version is {0}, and triples need {required}; upgrade all nodes, \
         and run `tailwater cluster finalize-upgrade`", required = ClusterLayout::Triples.get_required_version()
    )]
    UnfinalizedUpgrade(ClusterVersion),
}

impl ClusterMap {
    /// Returns whether the empty `node` replaces a current member, and so needs no change of the map.
    pub fn check_replacement(&self, node: &NodeDescriptor) -> Result<bool, MemberChangeError> {
        check_address(self.members.get(&node.id), node)
    }

    /// Adds the effect of `change` to `changes`, which hold the earlier changes of this version.
    pub(crate) fn plan_member_change(
        &self,
        change: &MemberChange,
        changes: &mut MapChanges,
    ) -> Result<(), MemberChangeError> {
        let find_member = |node| changes.members.get(&node).or_else(|| self.members.get(&node));
        let (nodes, state) = match change {
            MemberChange::Join(node) => {
                if !check_address(find_member(node.id), node)? {
                    let (zone, address) = (node.zone.clone(), node.address.clone());
                    let admission_version = changes.version;
                    changes.set_member(
                        node.id,
                        Member { zone, address, state: MemberState::Active, version: 0, admission_version },
                    );
                }
                return Ok(());
            }
            MemberChange::Configure(values) => {
                let settings = changes.settings.get_or_insert_with(|| self.settings.clone());
                settings.retain(|key, _| !values.contains_key(key));
                settings.extend(values.iter().filter_map(|(key, value)| Some((key.clone(), (*value)?))));
                return Ok(());
            }
            MemberChange::FormTriples => {
                self.plan_triples(changes);
                return Ok(());
            }
            MemberChange::Drain(nodes) => (nodes, MemberState::Draining),
            MemberChange::Undrain(nodes) => (nodes, MemberState::Active),
            MemberChange::Remove(nodes) => (nodes, MemberState::Removing),
        };
        let mut changed_members = Vec::new();
        for &node in nodes {
            let member = find_member(node).ok_or(MemberChangeError::UnknownNode(node))?;
            match (member.state, state) {
                (MemberState::Removed | MemberState::Removing, MemberState::Removing)
                | (MemberState::Removing | MemberState::Draining, MemberState::Draining)
                | (MemberState::Active | MemberState::Dead, MemberState::Active) => {}
                (MemberState::Removed, _) => return Err(MemberChangeError::UnknownNode(node)),
                _ => changed_members.push((node, member.clone())),
            }
        }
        let is_remaining = |node: &&NodeId| {
            !nodes.contains(node)
                && find_member(**node).is_some_and(|member| member.state == MemberState::Active)
        };
        let node_count = self.members.keys().filter(is_remaining).count();
        if state != MemberState::Active
            && !changed_members.is_empty()
            && node_count < self.replica_count.into()
        {
            return Err(MemberChangeError::TooFewNodes { node_count, replica_count: self.replica_count });
        }
        changed_members.iter().for_each(|(node, member)| changes.set_member_state(*node, member, state));
        Ok(())
    }
}

fn check_address(member: Option<&Member>, node: &NodeDescriptor) -> Result<bool, MemberChangeError> {
    match member.filter(|member| member.state != MemberState::Removed) {
        Some(member) if member.address != node.address => {
            Err(MemberChangeError::AddressConflict { node: node.id, address: member.address.clone() })
        }
        member => Ok(member.is_some()),
    }
}
