//! Chooses the endpoint of each attempt, from the configured endpoints and the cluster's route map.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use http::{Method, Uri};
use parking_lot::{Mutex, RwLock};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use tailwater_types::{PartitionDelimiter, Partitioning, StreamName};
use tokio::time::{Instant, timeout};

use crate::client::{Client, ClientState, parse_endpoint};
use crate::endpoint::{Endpoint, FailoverCause};
use crate::error::ClientError;
use crate::message::{Request, Response};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between polls while attempts fail.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A node in the cluster's route map.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[non_exhaustive]
pub struct RouteNode {
    /// The node's `node.id`.
    pub id: u32,
    /// The node's `http.advertise`, if it is known.
    pub url: Option<String>,
    /// The node's `node.zone`.
    pub zone: String,
    /// Whether the node passes `/readyz`.
    #[serde(rename = "ready")]
    pub is_ready: bool,
    /// Whether it is about to stop. It still leads its groups, and gets all requests except new live reads.
    #[serde(rename = "draining", default)]
    pub is_draining: bool,
    /// The IDs of the nodes with which it shares a group.
    #[serde(default)]
    pub peers: Vec<u32>,
}

#[derive(Debug, Default, Deserialize)]
struct RouteMap {
    nodes: Vec<RouteNode>,
    /// The node ID of each group's leader.
    leaders: Vec<u32>,
    #[serde(default)]
    tail_nodes: TailNodes,
    partition_delimiter: Option<PartitionDelimiter>,
    /// The nodes whose URL is allowed, by ID.
    #[serde(skip)]
    endpoints: HashMap<u32, Arc<Endpoint>>,
    #[serde(skip)]
    entity_tag: Option<String>,
}

/// The node for the new live reads of each group whose leader should not get them.
#[derive(Debug, Default, Deserialize)]
#[serde(from = "Vec<(usize, u32)>")]
struct TailNodes(HashMap<usize, u32>);

impl From<Vec<(usize, u32)>> for TailNodes {
    fn from(entries: Vec<(usize, u32)>) -> Self {
        Self(entries.into_iter().collect())
    }
}

/// The answer to a poll that names the client's map.
#[derive(Deserialize)]
struct RouteChanges {
    changed_nodes: Vec<RouteNode>,
    /// Each is a group and its leader's node ID.
    changed_leaders: Vec<(usize, u32)>,
    /// Always complete.
    #[serde(default)]
    tail_nodes: TailNodes,
}

impl RouteMap {
    /// Returns the nodes and leaders after `changes`, unless they name an unknown group.
    fn apply_changes(&self, changes: RouteChanges) -> Option<Self> {
        let mut leaders = self.leaders.clone();
        for (group, leader) in changes.changed_leaders {
            *leaders.get_mut(group)? = leader;
        }
        let nodes = self.nodes.iter().cloned().chain(changes.changed_nodes).map(|node| (node.id, node));
        let nodes = BTreeMap::from_iter(nodes).into_values().collect();
        let (tail_nodes, partition_delimiter) = (changes.tail_nodes, self.partition_delimiter);
        Some(Self { nodes, leaders, tail_nodes, partition_delimiter, ..Self::default() })
    }

    fn get_partitioning(&self) -> Partitioning {
        Partitioning { group_count: self.leaders.len() as u32, delimiter: self.partition_delimiter }
    }

    fn find_leader(&self, name: &StreamName) -> Option<u32> {
        self.iter_preferred_nodes(name).next()
    }

    fn find_tail_node(&self, name: &StreamName) -> Option<u32> {
        self.tail_nodes.0.get(&self.find_group(name)?).copied()
    }

    fn find_group(&self, name: &StreamName) -> Option<usize> {
        (!self.leaders.is_empty()).then(|| name.get_group(self.get_partitioning()).0 as usize)
    }

    /// Ignores a node that the map lacks, whose peers are unknown too.
    fn record_leader(&mut self, name: &StreamName, leader: u32) {
        if let Some(group) = self.find_group(name)
            && self.nodes.iter().any(|node| node.id == leader)
        {
            self.leaders[group] = leader;
        }
    }

    /// Iterates over the leader of `name` and then its peers, whose links to it exist and share their packets. Through
    /// any other node, a failover would add packets to a cluster that may be slow because of them.
    fn iter_preferred_nodes(&self, name: &StreamName) -> impl Iterator<Item = u32> {
        let group = self.find_group(name);
        let iter_peers = move |group: usize| {
            let leader = self.nodes.iter().find(|node| node.id == self.leaders[group]);
            let peers = leader.map_or(&[][..], |node| &node.peers);
            peers.iter().copied().cycle().skip(group % peers.len().max(1)).take(peers.len())
        };
        group.map(|group| self.leaders[group]).into_iter().chain(group.into_iter().flat_map(iter_peers))
    }
}

#[derive(Debug)]
pub(crate) struct Routes {
    pub configured_endpoints: Vec<Arc<Endpoint>>,
    /// The configured endpoint that gets the requests without an available leader.
    default_index: AtomicUsize,
    /// In lower case.
    allowed_hosts: RwLock<Vec<String>>,
    map: RwLock<RouteMap>,
    /// Whether a response has shown that the cluster has a route map, and that the token may read it.
    is_map_offered: AtomicBool,
    is_stale: AtomicBool,
    last_poll_time: Mutex<Option<Instant>>,
}

impl Routes {
    pub fn new(urls: Vec<String>) -> Self {
        let (default_index, allowed_hosts, map, is_map_offered, is_stale, last_poll_time) =
            Default::default();
        let configured_endpoints = urls.into_iter().map(Endpoint::new).collect();
        Self {
            configured_endpoints,
            default_index,
            allowed_hosts,
            map,
            is_map_offered,
            is_stale,
            last_poll_time,
        }
    }

    /// Whether a request can have more than one endpoint.
    pub fn has_alternatives(&self) -> bool {
        self.configured_endpoints.len() > 1 || !self.allowed_hosts.read().is_empty()
    }

    pub fn has_available_endpoint(&self) -> bool {
        let map = self.map.read();
        self.configured_endpoints.iter().chain(map.endpoints.values()).any(|endpoint| endpoint.is_available())
    }

    /// Returns the leader of `name`, or else one of its peers, but not `failed_endpoint`. For a live read, the tail node
    /// of its group comes first.
    pub fn find_preferred_endpoint(
        &self,
        name: &StreamName,
        failed_endpoint: Option<&Arc<Endpoint>>,
        is_live_read: bool,
    ) -> Option<Arc<Endpoint>> {
        let map = self.map.read();
        let is_eligible = |endpoint: &&Arc<Endpoint>| {
            endpoint.accepts_request(is_live_read)
                && failed_endpoint.is_none_or(|failed| !Arc::ptr_eq(failed, endpoint))
        };
        let tail_node = is_live_read.then(|| map.find_tail_node(name)).flatten();
        let nodes = tail_node.into_iter().chain(map.iter_preferred_nodes(name));
        nodes.filter_map(|node| map.endpoints.get(&node)).find(is_eligible).cloned()
    }

    /// Returns the endpoint for one live read of all `names`. Any node serves them, so the first tail node decides.
    pub fn choose_tail_set_endpoint<'a>(&self, names: impl Iterator<Item = &'a StreamName>) -> Arc<Endpoint> {
        let tail_endpoint = {
            let map = self.map.read();
            let mut endpoints = names.filter_map(|name| map.endpoints.get(&map.find_tail_node(name)?));
            endpoints.find(|endpoint| endpoint.accepts_request(true)).cloned()
        };
        tail_endpoint.unwrap_or_else(|| self.choose_default_endpoint(true))
    }

    /// Returns whether the route map names `endpoint` as a node.
    pub fn is_routed_to(&self, endpoint: &Arc<Endpoint>) -> bool {
        let map = self.map.read();
        map.endpoints.values().any(|listed| Arc::ptr_eq(listed, endpoint))
    }

    /// Returns an available endpoint if there is one, preferably a configured one.
    pub fn choose_default_endpoint(&self, is_live_read: bool) -> Arc<Endpoint> {
        let (earlier, later) = self.configured_endpoints.split_at(self.default_index.load(Ordering::Relaxed));
        let map = self.map.read();
        let list_endpoints = || later.iter().chain(earlier).chain(map.endpoints.values());
        // Once all ready nodes have failed, only an unready one can provide a newer map.
        let endpoint = list_endpoints().find(|endpoint| endpoint.accepts_request(is_live_read));
        endpoint
            .or_else(|| list_endpoints().find(|endpoint| !endpoint.is_suspended()))
            .unwrap_or(&later[0])
            .clone()
    }

    /// Makes the configured endpoint after `endpoint` the default.
    pub fn record_failure(&self, endpoint: &Arc<Endpoint>) {
        self.mark_stale();
        if let Some(index) = self.configured_endpoints.iter().position(|other| Arc::ptr_eq(other, endpoint)) {
            self.default_index.store((index + 1) % self.configured_endpoints.len(), Ordering::Relaxed);
        }
    }

    /// The leader that `response` names for the stream `name` stays until a poll changes that of its group.
    pub fn record_response(&self, name: Option<&StreamName>, response: &Response) {
        let leader = response.get_header("stream-route").and_then(|key| key.strip_prefix('n')?.parse().ok());
        if let Some((name, leader)) = name.zip(leader)
            && self.map.read().find_leader(name).is_some_and(|known_leader| known_leader != leader)
        {
            self.map.write().record_leader(name, leader);
        }
        if response.headers.contains_key("stream-preferred-endpoint") {
            self.is_map_offered.store(true, Ordering::Relaxed);
        }
    }

    pub fn mark_stale(&self) {
        self.is_stale.store(true, Ordering::Relaxed);
    }

    /// Returns whether the caller must poll the route map now.
    fn claim_poll(&self) -> bool {
        let interval = if self.is_stale.load(Ordering::Relaxed) { MIN_POLL_INTERVAL } else { POLL_INTERVAL };
        let mut last_poll_time = self.last_poll_time.lock();
        let is_due = last_poll_time.is_none_or(|time| time.elapsed() >= interval);
        if is_due {
            *last_poll_time = Some(Instant::now());
            self.is_stale.store(false, Ordering::Relaxed);
        }
        is_due
    }

    /// Returns the endpoint of an advertised URL, if the user has allowed it.
    fn resolve_url(&self, url: &str) -> Option<Arc<Endpoint>> {
        let (url, map) = (parse_endpoint(url).ok()?, self.map.read());
        let mut known_endpoints = self.configured_endpoints.iter().chain(map.endpoints.values());
        let known_endpoint = known_endpoints.find(|endpoint| endpoint.url.eq_ignore_ascii_case(&url));
        known_endpoint.cloned().or_else(|| self.is_allowed(&url).then(|| Endpoint::new(url)))
    }

    fn is_allowed(&self, url: &str) -> bool {
        let is_tls = |url: &str| url.parse::<Uri>().is_ok_and(|uri| uri.scheme_str() == Some("https"));
        let is_downgrade =
            !is_tls(url) && self.configured_endpoints.iter().any(|endpoint| is_tls(&endpoint.url));
        let host = url.parse::<Uri>().ok().and_then(|uri| uri.host().map(str::to_ascii_lowercase));
        let matches_host = |pattern: &String| match pattern.strip_prefix('*') {
            Some(suffix) => host.as_ref().is_some_and(|host| host.ends_with(suffix)),
            None => host.as_ref() == Some(pattern),
        };
        !is_downgrade && self.allowed_hosts.read().iter().any(matches_host)
    }
}

impl ClientState {
    /// Polls the route map in the background, if that is due.
    pub(crate) fn refresh_routes(self: &Arc<Self>) {
        if self.routes.is_map_offered.load(Ordering::Relaxed) && self.routes.claim_poll() {
            tokio::spawn(timeout(POLL_INTERVAL, self.clone().poll_routes()));
        }
    }

    async fn poll_routes(self: Arc<Self>) -> Option<()> {
        let (mut request, endpoint) =
            (Request::new(Method::GET, "/v1/routes"), self.routes.choose_default_endpoint(false));
        let base_tag = self.routes.map.read().entity_tag.clone();
        if let Some(entity_tag) = &base_tag {
            request.target += &format!("?since={}", utf8_percent_encode(entity_tag, NON_ALPHANUMERIC));
            request.set_header("if-none-match", entity_tag).ok()?;
        }
        let _failover = endpoint.watch_failover(&self);
        let response = self.send_alone(&endpoint, self.build_http_request(&endpoint, &request).ok()?).await;
        self.apply_route_map(response.ok()?, base_tag).ok()
    }

    /// `base_tag` names the map that the request has asked to update.
    fn apply_route_map(&self, response: Response, base_tag: Option<String>) -> Result<(), ClientError> {
        let entity_tag = response.get_header("etag").map(str::to_owned);
        let response = response.require_success()?;
        let map = if let Ok(changes) = response.parse_json::<RouteChanges>() {
            let base = self.routes.map.read();
            // A concurrent poll may have replaced the map.
            let Some(map) = base.apply_changes(changes).filter(|_| base.entity_tag == base_tag) else {
                return Ok(());
            };
            map
        } else {
            response.parse_json()?
        };
        let mut map = RouteMap { entity_tag, ..map };
        let has_ready_node = map.nodes.iter().any(|node| node.is_ready);
        let mut unready_endpoints = Vec::new();
        for node in &map.nodes {
            let Some(endpoint) = node.url.as_deref().and_then(|url| self.routes.resolve_url(url)) else {
                continue;
            };
            endpoint.set_draining(node.is_draining);
            if endpoint.set_listed_readiness(node.is_ready || node.is_draining || !has_ready_node) {
                unready_endpoints.push(endpoint.clone());
            }
            map.endpoints.insert(node.id, endpoint);
        }
        for endpoint in &self.routes.configured_endpoints {
            if !map.endpoints.values().any(|listed| Arc::ptr_eq(listed, endpoint)) {
                endpoint.set_listed_readiness(true);
                endpoint.set_draining(false);
            }
        }
        *self.routes.map.write() = map;
        self.routes.is_map_offered.store(true, Ordering::Relaxed);
        unready_endpoints.iter().for_each(|endpoint| endpoint.fail_over(self, FailoverCause::Unready));
        Ok(())
    }
}

impl Client {
    /// Allows requests, with the token, to the nodes that advertise `host`, on any port. `*.example.com`
    /// matches every subdomain. If a configured endpoint uses TLS, those nodes must use it too.
    pub fn allow_host(&self, host: &str) -> Result<(), ClientError> {
        let pattern = host.trim().to_ascii_lowercase();
        let name = pattern.strip_prefix("*.").unwrap_or(&pattern);
        if name.contains('*')
            || !name.parse::<http::uri::Authority>().is_ok_and(|parsed| parsed.host() == name)
        {
            let cause =
                format!("allowed host is {host:?}; expected HOST or *.DOMAIN, without a scheme or a port");
            return Err(ClientError::InvalidArgument(cause));
        }
        self.0.routes.allowed_hosts.write().push(pattern);
        // The next poll must return the map, even if it is unchanged.
        self.0.routes.map.write().entity_tag = None;
        Ok(())
    }

    /// Returns `prefix` with a random suffix of 32 characters, such that a node for which `is_preferred` is
    /// true now leads the stream. A producer whose streams have few leaders sends fewer and larger batches.
    ///
    /// Without such a leader, or without access to the route map, any node may lead the stream. The same holds if
    /// `prefix` has a partition key, which alone determines the leader.
    pub async fn choose_stream_name(
        &self,
        prefix: &str,
        is_preferred: impl Fn(&RouteNode) -> bool,
    ) -> Result<StreamName, ClientError> {
        if self.0.routes.map.read().leaders.is_empty() {
            let response = self.send_request(&Request::new(Method::GET, "/v1/routes")).await?;
            _ = self.0.apply_route_map(response, None);
        }
        self.0.refresh_routes();
        let map = self.0.routes.map.read();
        let node_ids: Vec<_> =
            map.nodes.iter().filter(|node| is_preferred(node)).map(|node| node.id).collect();
        let has_choice = map.get_partitioning().find_key(prefix).is_none()
            && map.leaders.iter().any(|leader| node_ids.contains(leader));
        loop {
            let name = StreamName::parse(&format!("{prefix}{:032x}", rand::random::<u128>()))
                .map_err(|error| ClientError::InvalidArgument(format!("prefix is {prefix:?}: {error}")))?;
            if !has_choice || map.find_leader(&name).is_some_and(|leader| node_ids.contains(&leader)) {
                return Ok(name);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Client, ClientConfig};

    #[test]
    fn allow_only_listed_hosts_without_tls_downgrade() {
        let client = Client::new(["https://api.example"], ClientConfig::default()).unwrap();
        ["*.Nodes.example", "single.example", "[::1]"]
            .iter()
            .for_each(|host| client.allow_host(host).unwrap());
        for (url, is_expected) in [
            ("https://API.example/", true),
            ("https://api.example:8443", false),
            ("https://a.nodes.example:4437", true),
            ("https://single.example", true),
            ("https://[::1]:4437", true),
            ("http://a.nodes.example", false),
            ("https://othernodes.example", false),
            ("https://a.single.example", false),
            ("https://single.example@other.example", false),
        ] {
            assert_eq!(client.0.routes.resolve_url(url).is_some(), is_expected, "{url}");
        }
        for host in ["", "*", "*example", "a.*.example", "https://a.example", "a.example:4437"] {
            assert!(client.allow_host(host).is_err(), "{host}");
        }
    }
}

#[cfg(test)]
mod change_tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn replace_and_add_nodes_and_leaders() {
        let build_node = |id: u32, is_ready: bool| json!({"id": id, "zone": "a", "ready": is_ready});
        let base: RouteMap =
            from_value(json!({"nodes": [build_node(1, true), build_node(3, true)], "leaders": [1, 3]}))
                .unwrap();
        let apply_changes = |group: usize| {
            let nodes = [build_node(2, true), build_node(3, false)];
            base.apply_changes(
                from_value(json!({"changed_nodes": nodes, "changed_leaders": [[group, 2]]})).unwrap(),
            )
        };
        let map = apply_changes(1).unwrap();
        assert_eq!(map.leaders, [1, 2]);
        assert!(map.nodes.iter().map(|node| (node.id, node.is_ready)).eq([(1, true), (2, true), (3, false)]));
        assert!(apply_changes(2).is_none());
    }

    #[test]
    fn replace_all_tail_nodes_with_each_change() {
        let map: RouteMap = from_value(json!({"nodes": [], "leaders": [1], "tail_nodes": [[0, 2]]})).unwrap();
        let name = StreamName::parse("stream").unwrap();
        assert_eq!(map.find_tail_node(&name), Some(2));
        let mut changes = json!({"changed_nodes": [], "changed_leaders": []});
        assert_eq!(
            map.apply_changes(from_value(changes.clone()).unwrap()).unwrap().find_tail_node(&name),
            None
        );
        changes["tail_nodes"] = json!([[0, 3]]);
        assert_eq!(map.apply_changes(from_value(changes).unwrap()).unwrap().find_tail_node(&name), Some(3));
    }

    #[test]
    fn use_leader_in_response_until_its_group_changes() {
        let (routes, name) = (Routes::new(Vec::new()), StreamName::parse("stream").unwrap());
        let nodes = [1, 2, 3].map(|id| json!({"id": id, "zone": "a", "ready": true}));
        *routes.map.write() = from_value(json!({"nodes": nodes, "leaders": [1]})).unwrap();
        for (key, expected_leader) in [("n9", 1), ("other", 1), ("n2", 2)] {
            let line = json!({"index": 0, "status": 200, "stream-route": key}).to_string();
            routes.record_response(Some(&name), &crate::batch::parse_result(line.as_bytes()).unwrap().1);
            assert_eq!(routes.map.read().find_leader(&name), Some(expected_leader), "{key}");
        }
        for (changed_leaders, expected_leader) in [(json!([]), 2), (json!([[0, 3]]), 3)] {
            let changes =
                from_value(json!({"changed_nodes": [], "changed_leaders": changed_leaders})).unwrap();
            assert_eq!(routes.map.read().apply_changes(changes).unwrap().leaders, [expected_leader]);
        }
    }

    #[test]
    fn prefer_the_leader_and_then_its_peers_in_an_order_that_depends_on_the_group() {
        let node = json!({"id": 1, "zone": "a", "ready": false, "peers": [4, 5, 6]});
        let map: RouteMap = from_value(json!({"nodes": [node], "leaders": [1, 1]})).unwrap();
        let list_nodes = |index: u32| {
            Vec::from_iter(map.iter_preferred_nodes(&StreamName::parse(&format!("s{index}")).unwrap()))
        };
        let orders: std::collections::BTreeSet<_> = (0..20).map(list_nodes).collect();
        assert_eq!(orders, [vec![1, 4, 5, 6], vec![1, 5, 6, 4]].into());
    }
}
