//! Chooses the follower that serves a read instead of the leader. See `journal/replica-routing.md`.
//!
//! That is this node's own replica, or else the one in its zone. A read tries at most one follower, and then the leader.
//! No reply of a follower changes a route's leader.

use std::sync::Arc;

use tailwater_types::{
    ClusterVersion, GroupId, Message, NodeId, Reply, RouteMap, StreamError, Unavailability, UseLeaderCause,
};

use super::Requests;
use crate::config::Millis;

/// Outlasts an ordinary election, and the interval of [`Reply::Loading`].
pub(super) const FOLLOWER_ATTEMPT_TIMEOUT: Millis = 1_500;
/// A group's reads go to its leader for this long after its follower has failed one.
const AVOIDANCE_TIME: Millis = 3_000;

/// What the route map says about the replicas.
#[derive(Default)]
pub(super) struct Followers {
    route_map: Arc<RouteMap>,
    /// The ready nodes in this node's zone, ascending.
    zone_nodes: Vec<NodeId>,
    /// The other nodes that are not ready, ascending.
    unready_nodes: Vec<NodeId>,
}

/// Returns why the read that a follower has answered with `reply` is repeated at the leader, if it is.
pub(super) fn find_fallback_cause(reply: &Reply) -> Option<UseLeaderCause> {
    match reply {
        Reply::UseLeader(cause) => Some(*cause),
        Reply::NotLeader { .. } => Some(UseLeaderCause::Replica),
        // The leader has its own files and its own path to the object store.
        Reply::Refused(Unavailability::StorageUnavailable | Unavailability::StorageCorrupt)
        // Clients take this for a rollback, so only the leader decides it.
        | Reply::Read(Err(StreamError::OffsetBeyondTail(_))) => Some(UseLeaderCause::Request),
        _ => None,
    }
}

impl Requests {
    pub fn set_followers(&mut self, route_map: &Arc<RouteMap>) {
        let own_node = self.config.node_id;
        let own_zone = route_map.nodes.get(&own_node).map(|route| &route.zone);
        let other_nodes = route_map.nodes.iter().filter(|(node, _)| **node != own_node);
        let zone_nodes =
            other_nodes.clone().filter(|(_, route)| route.is_ready && Some(&route.zone) == own_zone);
        self.followers = Followers {
            route_map: Arc::clone(route_map),
            zone_nodes: zone_nodes.map(|(&node, _)| node).collect(),
            unready_nodes: other_nodes.filter(|(_, route)| !route.is_ready).map(|(&node, _)| node).collect(),
        };
    }

    /// Returns whether followers serve reads, and subscriptions outlast changes of the leader.
    pub fn has_replica_reads(&self) -> bool {
        self.cluster_version >= ClusterVersion::REPLICA_READS
    }

    /// Returns whether `node` is another node that is slow or about to stop, and does not lead `group`.
    #[inline]
    pub fn is_unready_follower(&self, group: GroupId, node: NodeId) -> bool {
        self.followers.unready_nodes.binary_search(&node).is_ok()
            && self.has_replica_reads()
            && self.find_leader(group) != Some(node)
    }

    /// Returns the leader that a response names. After a read at a follower, the route map may know it better.
    pub fn find_hinted_leader(&self, group: GroupId) -> Option<NodeId> {
        let route = &self.routes[group.0 as usize];
        let mapped_leader = || self.followers.route_map.leaders.get(group.0 as usize).copied();
        route.may_be_outdated.then(mapped_leader).flatten().or(route.leader)
    }

    /// Returns `None` if a read of `group` goes to its leader.
    pub(super) fn choose_follower(&mut self, group: GroupId) -> Option<NodeId> {
        let (route, own_node) = (&self.routes[group.0 as usize], self.config.node_id);
        if !self.has_replica_reads() || self.now < route.follower_retry_time {
            return None;
        }
        let voters = self.followers.route_map.replicas.get(group.0 as usize)?;
        if voters.contains(&own_node) {
            return (route.leader != Some(own_node)).then_some(own_node);
        }
        let is_in_zone = |node: &NodeId| self.followers.zone_nodes.binary_search(node).is_ok();
        let follower = voters.iter().copied().find(is_in_zone)?;
        if route.leader.as_ref().is_some_and(is_in_zone) {
            return None;
        }
        if self.peers.is_suspect(follower) {
            // Its answer ends the suspicion, so no read has to find out whether the node has recovered.
            self.outgoing.push((follower, Message::Ping { worker: self.config.worker }));
            self.avoid_follower(group);
            return None;
        }
        Some(follower)
    }

    fn avoid_follower(&mut self, group: GroupId) {
        self.routes[group.0 as usize].follower_retry_time = self.now + AVOIDANCE_TIME;
    }

    /// Sends the read in `slot`, whose attempt at a follower has ended, to the leader.
    pub(super) fn fall_back_to_leader(&mut self, slot: usize, cause: UseLeaderCause) {
        self.entries[slot].needs_leader = true;
        if cause == UseLeaderCause::Replica {
            self.avoid_follower(self.entries[slot].group);
        }
        self.dispatch_request(slot);
    }
}
