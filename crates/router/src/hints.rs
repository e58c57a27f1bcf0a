//! The route map, and the node that serves a stream best.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tailwater_types::{GroupId, NodeId, RouteMap, StreamName};

use crate::RouterHandle;

/// How a client reaches one node. It belongs to one worker, so that sharing it needs no atomic operation.
#[derive(Debug)]
pub struct RouteHint {
    /// The node's `http.advertise`.
    pub url: String,
    /// See [`format_route_key`].
    pub key: String,
}

/// Returns the key that a load balancer maps to `node`.
pub fn format_route_key(node: NodeId) -> String {
    format!("n{node}")
}

/// A client whose map is older gets the whole new one. All workers share the maps, of about 120 KB with 1,000 nodes.
const MAX_RECENT_MAP_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct Hints {
    /// The latest one is last.
    recent_maps: Rc<VecDeque<Arc<RouteMap>>>,
    /// The ready nodes, and this one.
    nodes: FxHashMap<NodeId, Rc<RouteHint>>,
}

impl Hints {
    /// Counts the ready nodes, and this one.
    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }
}

impl RouterHandle {
    /// Replaces the route map.
    pub fn set_route_map(&self, route_map: Arc<RouteMap>) {
        self.update_router(|router| {
            router.requests.set_followers(&route_map);
            let own_node = router.requests.config.node_id;
            let nodes = (route_map.nodes.iter().filter(|(node, route)| route.is_ready || **node == own_node))
                .map(|(&node, route)| {
                    (node, Rc::new(RouteHint { url: route.url.to_string(), key: format_route_key(node) }))
                });
            router.hints.nodes = nodes.collect();
            let recent_maps = Rc::make_mut(&mut router.hints.recent_maps);
            if recent_maps.len() == MAX_RECENT_MAP_COUNT {
                recent_maps.pop_front();
            }
            recent_maps.push_back(route_map);
        });
    }

    /// Returns the last route maps in the order of their arrival. There are none before the node has joined a cluster.
    pub fn get_recent_route_maps(&self) -> Rc<VecDeque<Arc<RouteMap>>> {
        self.inspect_router(|router| router.hints.recent_maps.clone())
    }

    /// Returns the group of `name`, once the node has joined a cluster.
    pub fn find_group(&self, name: &StreamName) -> Option<GroupId> {
        self.inspect_router(|router| router.requests.get_group(name).ok())
    }

    /// Returns the hint of `node`, if that is another node and ready.
    #[inline]
    pub fn find_remote_hint(&self, node: NodeId) -> Option<Rc<RouteHint>> {
        self.inspect_router(|router| {
            (node != router.requests.config.node_id).then(|| router.hints.nodes.get(&node).cloned())?
        })
    }

    /// Returns the leader of `group` if it is known and ready, and otherwise this node.
    pub fn find_hint(&self, group: GroupId) -> Option<Rc<RouteHint>> {
        self.inspect_router(|router| {
            let (requests, nodes) = (&router.requests, &router.hints.nodes);
            let leader = requests.find_hinted_leader(group).and_then(|leader| nodes.get(&leader));
            leader.or_else(|| nodes.get(&requests.config.node_id)).cloned()
        })
    }
}
