//! The route map of `--routing leader`: polling it, and looking up the endpoint of a stream's leader.

use rustc_hash::FxHashMap;
use serde::Deserialize;
use tailwater_types::PartitionDelimiter;

use super::{Attempt, MILLISECOND, RequestKind, SECOND, Worker};
use crate::http::{Event, HeaderValue, ReceiveMode, Request, ResponseHead};
use crate::options::Routing;
use crate::stream_key::StreamKey;

const POLL_INTERVAL: u64 = SECOND;
/// The interval between polls while requests fail.
const MIN_POLL_INTERVAL: u64 = 50 * MILLISECOND;

#[derive(Deserialize)]
struct RouteMap {
    nodes: Vec<RouteNode>,
    leaders: Vec<u32>,
    #[serde(default)]
    tail_nodes: Vec<(u32, u32)>,
    partition_delimiter: Option<PartitionDelimiter>,
}

#[derive(Deserialize)]
struct RouteNode {
    id: u32,
    url: Option<String>,
    ready: bool,
    #[serde(default)]
    draining: bool,
    #[serde(default)]
    peers: Vec<u32>,
}

struct Poll {
    attempt: Attempt,
    head: ResponseHead,
    body: Vec<u8>,
}

#[derive(Default)]
pub struct Routes {
    /// The endpoint of each group's leader. Empty without a route map.
    leader_endpoints: Vec<Option<u16>>,
    /// The node ID of each group's leader in the last map. A response may have named a newer one.
    listed_leaders: Vec<u32>,
    /// The endpoint of new tails, for each group whose leader should not get them.
    tail_endpoints: FxHashMap<u32, u16>,
    /// The endpoint of each node ID.
    node_endpoints: FxHashMap<u32, u16>,
    /// The endpoints of each endpoint's replication peers.
    peer_endpoints: FxHashMap<u16, Vec<u16>>,
    pub partition_delimiter: Option<PartitionDelimiter>,
    /// Avoids resolving each node's host name for each poll.
    endpoints_by_url: FxHashMap<String, Option<u16>>,
    entity_tag: HeaderValue,
    poll: Option<Poll>,
    last_poll_time: u64,
    next_poll_time: u64,
    /// Whether a server has returned a route map, or has said that it provides none.
    pub has_response: bool,
}

impl Routes {
    pub fn has_map(&self) -> bool {
        !self.leader_endpoints.is_empty()
    }

    pub fn get_leader_endpoint(&self, name_hash: u64) -> Option<u16> {
        self.leader_endpoints[name_hash.checked_rem(self.leader_endpoints.len() as u64)? as usize]
    }

    pub fn get_tail_endpoint(&self, name_hash: u64) -> Option<u16> {
        let group = name_hash.checked_rem(self.leader_endpoints.len() as u64)?;
        self.tail_endpoints.get(&(group as u32)).copied()
    }

    /// Iterates over the endpoints of a stream's leader and then of that node's peers, in the order of the client libraries.
    pub fn iter_preferred_endpoints(&self, name_hash: u64) -> impl Iterator<Item = u16> {
        let leader_index = self.get_leader_endpoint(name_hash);
        leader_index.into_iter().chain(leader_index.into_iter().flat_map(move |index| {
            let (peers, group) =
                (&self.peer_endpoints[&index], name_hash % self.leader_endpoints.len() as u64);
            peers.iter().copied().cycle().skip(group as usize % peers.len().max(1)).take(peers.len())
        }))
    }

    /// Uses the leader that a response has named, until a map changes that of its group.
    pub fn record_leader(&mut self, name_hash: u64, leader_id: u32) {
        if let Some(&index) = self.node_endpoints.get(&leader_id) {
            let group = name_hash % self.leader_endpoints.len() as u64;
            self.leader_endpoints[group as usize] = Some(index);
        }
    }

    /// Like the client libraries, which get only a map's changes, it keeps the other groups' recorded leaders.
    fn update_leaders(&mut self, leaders: &[u32], node_endpoints: FxHashMap<u32, u16>) {
        if self.node_endpoints != node_endpoints {
            (self.node_endpoints, self.listed_leaders) = (node_endpoints, Vec::new());
        }
        self.leader_endpoints.resize(leaders.len(), None);
        for (group, leader_id) in leaders.iter().enumerate() {
            if self.listed_leaders.get(group) != Some(leader_id) {
                self.leader_endpoints[group] = self.node_endpoints.get(leader_id).copied();
            }
        }
        self.listed_leaders = leaders.to_vec();
    }

    /// Brings the next poll forward, because a request has failed.
    pub fn mark_stale(&mut self) {
        self.next_poll_time = self.next_poll_time.min(self.last_poll_time + MIN_POLL_INTERVAL);
    }
}

impl Worker<'_> {
    pub(super) fn poll_routes(&mut self) {
        let is_waiting = self.routes.poll.as_ref().is_some_and(|poll| {
            self.is_available(poll.attempt.index as u16)
                && self.now < self.routes.last_poll_time + POLL_INTERVAL
        });
        if self.run.client.routing != Routing::Leader || is_waiting || self.now < self.routes.next_poll_time {
            return;
        }
        let endpoint_index = self.choose_endpoint(None, None).into();
        let attempt = self.create_attempt(RequestKind::Routes, endpoint_index);
        self.routes.poll = Some(Poll { attempt, head: ResponseHead::default(), body: Vec::new() });
        (self.routes.last_poll_time, self.routes.next_poll_time) = (self.now, self.now + POLL_INTERVAL);
        let condition =
            Some(("if-none-match", &self.routes.entity_tag[..])).filter(|(_, tag)| !tag.is_empty());
        let request = Request {
            id: attempt.encode(),
            method: "GET",
            path: b"/v1/routes",
            headers: condition.as_slice(),
            body: &[],
            receive_mode: ReceiveMode::Bulk,
        };
        self.client.send_request(endpoint_index, &request);
    }

    pub(super) fn handle_routes_event(&mut self, attempt: Attempt, event: Event, data: &[u8]) {
        let Some(mut poll) = self.routes.poll.take_if(|poll| poll.attempt == attempt) else { return };
        match event {
            Event::Head(head) => poll.head = head,
            Event::Data(range) => poll.body.extend_from_slice(&data[range]),
            Event::End => return self.finish_poll(poll),
            Event::Failed(_) => return self.suspend_endpoint(attempt.index as u16),
        }
        self.routes.poll = Some(poll);
    }

    fn finish_poll(&mut self, Poll { attempt, head, body }: Poll) {
        self.routes.has_response |= head.status < 500;
        match head.status {
            200 => match serde_json::from_slice(&body) {
                Ok(map) => self.apply_route_map(&map, attempt.index as u16, head.entity_tag),
                Err(_) => self.count_error("routes", "invalid_body"),
            },
            500.. => self.routes.mark_stale(),
            _ => {}
        }
    }

    fn apply_route_map(&mut self, map: &RouteMap, source_index: u16, entity_tag: HeaderValue) {
        let mut node_endpoints = FxHashMap::default();
        let mut is_ready = vec![true; self.endpoints.len()];
        let mut is_draining = vec![false; self.endpoints.len()];
        let has_ready_node = map.nodes.iter().any(|node| node.ready);
        for node in &map.nodes {
            let entry = self.routes.endpoints_by_url.entry(node.url.clone().unwrap_or_default());
            if let Some(index) = *entry.or_insert_with_key(|url| self.run.client.find_endpoint(url)) {
                node_endpoints.insert(node.id, index);
                is_ready[usize::from(index)] = node.ready || node.draining;
                is_draining[usize::from(index)] = node.draining && has_ready_node;
            }
        }
        // An unready node may be partitioned, so its map is only trusted about the node itself.
        let has_alternative =
            (0..self.endpoints.len() as u16).any(|index| index != source_index && self.is_available(index));
        if !is_ready[usize::from(source_index)] && has_alternative && self.routes.has_map() {
            self.routes.entity_tag.clear();
            self.routes.mark_stale();
            self.endpoints[usize::from(source_index)].is_draining = false;
            return self.set_listed_readiness(source_index, false);
        }
        self.routes.entity_tag = entity_tag;
        if self.routes.partition_delimiter != map.partition_delimiter {
            self.routes.partition_delimiter = map.partition_delimiter;
            self.streams.iter_mut().for_each(|(_, stream)| stream.name_hash = None);
        }
        let list_peers =
            |node: &RouteNode| node.peers.iter().filter_map(|id| node_endpoints.get(id).copied()).collect();
        self.routes.peer_endpoints = map
            .nodes
            .iter()
            .filter_map(|node| Some((*node_endpoints.get(&node.id)?, list_peers(node))))
            .collect();
        let find_endpoint = |(group, id): &(u32, u32)| Some((*group, *node_endpoints.get(id)?));
        self.routes.tail_endpoints = map.tail_nodes.iter().filter_map(find_endpoint).collect();
        self.routes.update_leaders(&map.leaders, node_endpoints);
        for (index, is_ready) in is_ready.into_iter().enumerate() {
            self.endpoints[index].is_draining = is_draining[index];
            self.set_listed_readiness(index as u16, is_ready || !has_ready_node);
        }
    }

    pub(super) fn get_name_hash(&mut self, stream_index: usize) -> u64 {
        let (stream, delimiter) = (&mut self.streams[stream_index], self.routes.partition_delimiter);
        *stream.name_hash.get_or_insert_with(|| stream.key.hash_name(delimiter))
    }

    /// Whether `key` is led by one of this worker's `--leaders-per-thread` endpoints.
    pub(super) fn has_assigned_leader(&self, key: StreamKey) -> bool {
        let Some(leader_count) = self.run.workload.leaders_per_thread.filter(|_| self.routes.has_map())
        else {
            return true;
        };
        let (leader_count, endpoint_count) = (u64::from(leader_count.get()), self.endpoints.len() as u64);
        let first_index = self.worker_index * leader_count % endpoint_count;
        (self.routes.get_leader_endpoint(key.hash_name(self.routes.partition_delimiter))).is_some_and(
            |index| (u64::from(index) + endpoint_count - first_index) % endpoint_count < leader_count,
        )
    }
}
