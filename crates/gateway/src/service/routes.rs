//! `GET /v1/routes`.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use serde_json::json;
use tailwater_router::{RouterHandle, format_route_key};
use tailwater_types::codec::compute_checksum;
use tailwater_types::{ByteString, PartitionDelimiter, RouteMap};

use super::{Response, ResponseBody};
use crate::protocol::entity_tag::ConditionalHeaders;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::response::{CachePolicy, ResponseHead};

pub(super) const ROUTES_PATH: &str = "/v1/routes";

/// The encoding of the latest route map, which every routing client polls.
#[derive(Default)]
pub(super) struct RouteMapCache(RefCell<(Arc<RouteMap>, Bytes)>);

fn encode_route_map(RouteMap { nodes, leaders }: &RouteMap, delimiter: Option<PartitionDelimiter>) -> Bytes {
    let nodes = nodes.iter().map(|(&id, node)| {
        json!({ "id": id, "url": node.url, "zone": node.zone, "ready": node.is_ready, "route": format_route_key(id) })
    });
    json!({
        "group_count": leaders.len(),
        "partition_delimiter": delimiter,
        "nodes": nodes.collect::<Vec<_>>(),
        "leaders": leaders,
    })
    .to_string()
    .into()
}

impl RouteMapCache {
    pub fn build_response(
        &self,
        router: &RouterHandle,
        conditions: &ConditionalHeaders,
    ) -> Result<Response, Problem> {
        let route_map = router.get_route_map();
        if route_map.leaders.is_empty() {
            return Err(Problem::new(ErrorCode::NoLeader, "the node has no route map yet"));
        }
        let (cached_map, body) = &mut *self.0.borrow_mut();
        if !Arc::ptr_eq(cached_map, &route_map) {
            (*body, *cached_map) =
                (encode_route_map(&route_map, router.get_partitioning().delimiter), route_map);
        }
        let mut head = ResponseHead {
            content_type: Some(ByteString::from_static("application/json")),
            cache_policy: Some(CachePolicy::Revalidate),
            entity_tag: Some(format!("\"{:08x}\"", compute_checksum(body))),
            ..ResponseHead::new(200)
        };
        conditions.evaluate_read(&mut head)?;
        let body = if head.status == 304 { Bytes::new() } else { body.clone() };
        Ok(Response { head, body: ResponseBody::Complete(body) })
    }
}
