//! Where clients reach each group's leader.

use std::collections::BTreeMap;

use bytestring::ByteString;

use crate::NodeId;

/// One node, as clients see it.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct NodeRoute {
    /// The node's `http.advertise`.
    pub url: ByteString,
    /// The failure domain.
    pub zone: ByteString,
    /// Whether the node passes `/readyz`.
    pub is_ready: bool,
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
}
