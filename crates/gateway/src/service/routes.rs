//! `GET /v1/routes`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use serde_json::{Value, json};
use tailwater_router::{RouterHandle, format_route_key};
use tailwater_types::{ByteString, NodeId, NodeRoute, PartitionDelimiter, RouteMap};

use super::{Response, ResponseBody};
use crate::protocol::entity_tag::ConditionalHeaders;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::find_parameters;
use crate::protocol::response::{CachePolicy, ResponseHead};

pub(super) const ROUTES_PATH: &str = "/v1/routes";

/// Returns the version in the parameter `since`, which is an entity tag. Any other text names no known version.
pub(super) fn parse_base_version(query: &str) -> Result<Option<u64>, Problem> {
    let [tag] = find_parameters(query, ["since"])?;
    Ok(tag.and_then(|tag| u64::from_str_radix(tag.trim_start_matches("W/").trim_matches('"'), 16).ok()))
}

/// A recent route map.
struct CachedMap {
    map: Arc<RouteMap>,
    /// A hash of the content, so that all nodes agree on it.
    version: u64,
    /// The response that takes a client from this map to the latest one. For the latest one, it is the whole map.
    body: Option<Bytes>,
}

/// The responses to the polls of routing clients. The latest map is last.
#[derive(Default)]
pub(super) struct RouteMapCache(RefCell<Vec<CachedMap>>);

fn describe_node((&id, node): (&NodeId, &NodeRoute)) -> Value {
    json!({ "id": id, "url": node.url, "zone": node.zone, "ready": node.is_ready, "draining": node.is_draining, "route": format_route_key(id), "peers": node.peers[..] })
}

fn encode_route_map(
    RouteMap { nodes, leaders, tail_nodes, .. }: &RouteMap,
    delimiter: Option<PartitionDelimiter>,
) -> Bytes {
    json!({
        "group_count": leaders.len(),
        "partition_delimiter": delimiter,
        "nodes": nodes.iter().map(describe_node).collect::<Vec<_>>(),
        "leaders": leaders,
        "tail_nodes": tail_nodes,
    })
    .to_string()
    .into()
}

/// Returns `None` if a node has left the map.
fn encode_changes(base: &RouteMap, map: &RouteMap) -> Option<Bytes> {
    let nodes = map.nodes.iter().filter(|(id, node)| base.nodes.get(id) != Some(node));
    let leaders =
        map.leaders.iter().enumerate().filter(|&(group, leader)| base.leaders.get(group) != Some(leader));
    base.nodes.keys().all(|id| map.nodes.contains_key(id)).then(|| {
        let (nodes, leaders) = (Vec::from_iter(nodes.map(describe_node)), Vec::from_iter(leaders));
        json!({ "changed_nodes": nodes, "changed_leaders": leaders, "tail_nodes": map.tail_nodes })
            .to_string()
            .into()
    })
}

impl RouteMapCache {
    pub fn build_response(
        &self,
        router: &RouterHandle,
        conditions: &ConditionalHeaders,
        base_version: Option<u64>,
    ) -> Result<Response, Problem> {
        let (maps, delimiter) = (router.get_recent_route_maps(), router.get_partitioning().delimiter);
        if maps.back().is_none_or(|map| map.leaders.is_empty()) {
            return Err(Problem::new(ErrorCode::NoLeader, "the node has no route map yet"));
        }
        let (version, body) = self.select_body(&maps, delimiter, base_version);
        let mut head = ResponseHead {
            content_type: Some(ByteString::from_static("application/json")),
            cache_policy: Some(CachePolicy::Revalidate),
            entity_tag: Some(format!("\"{version:016x}\"")),
            ..ResponseHead::new(200)
        };
        conditions.evaluate_read(&mut head)?;
        let body = if head.status == 304 { Bytes::new() } else { body };
        Ok(Response { head, body: ResponseBody::Complete(body) })
    }

    /// Returns the version of the last of `maps`, and its changes since `base_version` or else all of it.
    fn select_body(
        &self,
        maps: &VecDeque<Arc<RouteMap>>,
        delimiter: Option<PartitionDelimiter>,
        base_version: Option<u64>,
    ) -> (u64, Bytes) {
        let cache = &mut *self.0.borrow_mut();
        if cache.last().map(|cached| Arc::as_ptr(&cached.map)) != maps.back().map(Arc::as_ptr) {
            let build_entry = |map: &Arc<RouteMap>| {
                let known_version =
                    cache.iter().find(|cached| Arc::ptr_eq(&cached.map, map)).map(|cached| cached.version);
                let version = known_version
                    .unwrap_or_else(|| FxBuildHasher.hash_one((map, json!(delimiter).to_string())));
                CachedMap { map: map.clone(), version, body: None }
            };
            *cache = maps.iter().map(build_entry).collect();
        }
        let (CachedMap { map, version, body }, earlier_maps) =
            cache.split_last_mut().expect("maps is not empty");
        let whole_map = body.get_or_insert_with(|| encode_route_map(map, delimiter));
        let Some(base) = earlier_maps.iter_mut().find(|cached| Some(cached.version) == base_version) else {
            return (*version, whole_map.clone());
        };
        let body = base.body.get_or_insert_with(|| {
            let changes = encode_changes(&base.map, map).filter(|changes| changes.len() < whole_map.len());
            changes.unwrap_or_else(|| whole_map.clone())
        });
        (*version, body.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn send_changes_since_a_recent_map_and_otherwise_the_whole_one() {
        let route = NodeRoute {
            url: "http://node".into(),
            zone: "a".into(),
            is_ready: true,
            is_draining: false,
            peers: [NodeId(9)].into(),
        };
        let nodes = (1..=1000).map(|id| (NodeId(id), route.clone())).collect();
        let mut map = RouteMap {
            nodes,
            leaders: (0..3072).map(|group| NodeId(group % 1000 + 1)).collect(),
            ..RouteMap::default()
        };
        let mut maps = VecDeque::from([Arc::new(map.clone())]);
        let version = RouteMapCache::default().select_body(&maps, None, None).0;
        let base_version = parse_base_version(&format!("since=W/%22{version:016x}%22")).unwrap();

        // This cache, as of another node, has not served the base.
        let cache = RouteMapCache::default();
        let mut poll_after = |change_map: fn(&mut RouteMap), base_version| -> Value {
            change_map(&mut map);
            maps.push_back(Arc::new(map.clone()));
            serde_json::from_slice(&cache.select_body(&maps, None, base_version).1).unwrap()
        };
        let body = poll_after(|map| map.leaders[7] = NodeId(2), base_version);
        assert_eq!(body, json!({ "changed_nodes": [], "changed_leaders": [[7, 2]], "tail_nodes": [] }));
        let body = poll_after(|map| map.nodes.get_mut(&NodeId(8)).unwrap().is_ready = false, base_version);
        let node = json!({ "id": 8, "url": "http://node", "zone": "a", "ready": false, "draining": false, "route": "n8", "peers": [9] });
        assert_eq!(body, json!({ "changed_nodes": [node], "changed_leaders": [[7, 2]], "tail_nodes": [] }));
        let body =
            poll_after(|map| map.tail_nodes.push((tailwater_types::GroupId(7), NodeId(9))), base_version);
        assert_eq!(body["tail_nodes"], json!([[7, 9]]));
        assert_eq!(poll_after(|_| {}, Some(1))["group_count"], 3072);
        assert_eq!(poll_after(|map| drop(map.nodes.pop_last()), base_version)["group_count"], 3072);
    }
}
