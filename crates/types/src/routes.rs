//! Where clients reach each group's leader.

use std::collections::BTreeMap;

use bytestring::ByteString;

use crate::{GroupId, NodeId, NodeList};

/// One node, as clients see it.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct NodeRoute {
    /// The node's `http.advertise`.
    pub url: ByteString,
    /// The failure domain.
    pub zone: ByteString,
    /// Whether the node passes `/readyz`.
    pub is_ready: bool,
    /// Whether the node is not ready only because it moves its tails before a stop. It still serves all other requests.
    pub is_draining: bool,
    /// The nodes with which it shares a group, in ascending order. They reach it without further packets.
    pub peers: std::sync::Arc<[NodeId]>,
}

/// Only a hint: any node answers for any stream.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct RouteMap {
    /// The nodes whose URL is known.
    pub nodes: BTreeMap<NodeId, NodeRoute>,
    /// Indexed by group.
    pub leaders: Vec<NodeId>,
    /// The voters of each group, in the order of preference as its leader.
    pub replicas: std::sync::Arc<[NodeList]>,
    /// Where a new tail opens, for each group whose leader should not get it, in ascending order of the groups.
    pub tail_nodes: Vec<(GroupId, NodeId)>,
}
