"""Selects the endpoint of each attempt. Any node serves any stream, so a stale route only costs a hop."""

import inspect
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple
from urllib.parse import urlencode

import httpx
import xxhash

from ._protocol import get_stored_name

# After this many failed attempts, retries also go to endpoints that count as unhealthy. The
# healthy ones may be in a minority partition, while the others have recovered.
MAX_HEALTHY_ATTEMPT_COUNT = 3


class Route(NamedTuple):
    url: str
    query: str = ""
    """`route=KEY`, which lets a load balancer select the leader."""


UNSELECTED_ROUTE = Route("")


@dataclass(slots=True)
class Leader:
    """Caches its routes, which would otherwise be built for each append."""

    direct_route: Route | None = None
    """Set if the application allows the node's URL."""
    indirect_route: Route = UNSELECTED_ROUTE
    """The route through the current endpoint."""
    peer_routes: Sequence[Route] = ()
    """The direct routes of its ready or draining replication peers, which forward without further packets."""
    is_draining: bool = False
    """Whether the node is about to stop. It gets all requests except new live reads."""


class RoutedName:
    """Caches the hash of a stream's name, which would otherwise be computed for each append."""

    __slots__ = ("_delimiter", "_hash", "_stored_name")

    def __init__(self, name: str) -> None:
        self._stored_name = get_stored_name(name)
        self._delimiter: str | None = None
        self._hash = xxhash.xxh3_64_intdigest(self._stored_name.encode())

    def get_hash(self, delimiter: str | None) -> int:
        """The stream's group is this value modulo the number of groups."""
        if delimiter != self._delimiter:
            key = "".join(self._stored_name.partition(delimiter)[:2]) if delimiter else self._stored_name
            self._delimiter, self._hash = delimiter, xxhash.xxh3_64_intdigest(key.encode())
        return self._hash


def normalize_url(url: str) -> str:
    return str(httpx.URL(url)).rstrip("/")


def apply_route_changes(route_map: Any, changes: Any) -> Any:
    nodes = {node["id"]: node for node in route_map["nodes"] + changes["changed_nodes"]}
    leaders = list(route_map["leaders"])
    for group, node_id in changes["changed_leaders"]:
        leaders[group] = node_id
    tail_nodes = changes.get("tail_nodes", ())
    return {**route_map, "nodes": list(nodes.values()), "leaders": leaders, "tail_nodes": tail_nodes}


def is_serving(node: Any) -> bool:
    return bool(node["ready"] or node.get("draining"))


class RouteTable:
    """The endpoints of a client, their health, and the leaders of the groups."""

    def __init__(self, endpoints: Sequence[str], is_endpoint_allowed: Callable[[str], bool] | None) -> None:
        if not endpoints or any(httpx.URL(url).scheme not in ("http", "https") for url in endpoints):
            raise ValueError(f"endpoints must be a non-empty list of HTTP URLs, not {endpoints!r}")
        self.urls = list(dict.fromkeys(map(normalize_url, endpoints)))
        self.failed_urls: set[str] = set()
        """Avoided until they answer again."""
        self.draining_urls: set[str] = set()
        self._is_endpoint_allowed = is_endpoint_allowed or (lambda _: False)
        self._current_url = random.choice(self.urls)
        self._unready_urls: set[str] = set()
        self._route_map: Any = None
        self._leaders = [Leader()]
        self._leaders_by_key: dict[str, tuple[int, Leader]] = {}
        """The ID and the routes of the ready or draining node with each route key."""
        self._tail_nodes: dict[int, Leader] = {}
        """For some groups, the ready node that gets new live reads instead of the leader."""
        self._partition_delimiter: str | None = None

    def select_route(
        self,
        name: RoutedName,
        previous_url: str | None = None,
        failure_count: int = 0,
        is_live_read: bool = False,
    ) -> Route:
        """A first attempt goes to the leader, and a retry to the endpoint after `previous_url`.

        A live read prefers its group's tail node, and avoids draining nodes.
        """
        avoided_urls = self.failed_urls | self.draining_urls if is_live_read else self.failed_urls
        if previous_url:
            prefers_healthy = failure_count < MAX_HEALTHY_ATTEMPT_COUNT
            return Route(self._find_next_url(previous_url, avoided_urls, prefers_healthy))
        group = name.get_hash(self._partition_delimiter) % len(self._leaders)
        leader = self._leaders[group]
        if is_live_read:
            node = self._tail_nodes.get(group)
            if node and not (node.direct_route and node.direct_route.url in avoided_urls):
                leader = node
            elif leader.is_draining:
                leader = Leader(peer_routes=leader.peer_routes)
        route = leader.direct_route
        if route and route.url not in avoided_urls:
            return route
        if routes := [route for route in leader.peer_routes if route.url not in avoided_urls]:
            return routes[group % len(routes)]
        url = self._current_url
        if url in avoided_urls or url in self._unready_urls:
            url = self._current_url = self._find_next_url(url, avoided_urls)
        if leader.indirect_route.url != url:
            leader.indirect_route = Route(url, leader.indirect_route.query)
        return leader.indirect_route

    def record_leader(self, name: RoutedName, route_key: str) -> None:
        """Uses the node in a response's `Stream-Route`, until a poll changes the leader of the group."""
        if node := self._leaders_by_key.get(route_key):
            group = name.get_hash(self._partition_delimiter) % len(self._leaders)
            self._route_map["leaders"][group], self._leaders[group] = node

    def update_leaders(self, route_map: Any) -> None:
        """Applies the body of `GET /v1/routes`: a whole map, or the changes to the previous one."""
        if "changed_leaders" in route_map:
            route_map = apply_route_changes(self._route_map, route_map)
        self._route_map = route_map
        leaders: dict[int, Leader] = {}
        self._unready_urls, self.draining_urls = set(), set()
        for node in route_map["nodes"]:
            url = normalize_url(node["url"] or "")
            if not is_serving(node):
                self._unready_urls.add(url)
                continue
            leader = leaders[node["id"]] = Leader(is_draining=not node["ready"])
            if leader.is_draining:
                self.draining_urls.add(url)
            if url in self.urls or (url and self._is_url_allowed(url)):
                leader.direct_route = Route(url)
            else:
                leader.indirect_route = Route("", urlencode({"route": node["route"]}))
        self._tail_nodes = {
            group: leaders[node_id]
            for group, node_id in route_map.get("tail_nodes", ())
            if node_id in leaders and not leaders[node_id].is_draining
        }
        direct_routes = {node_id: leader.direct_route for node_id, leader in leaders.items()}
        for node in route_map["nodes"]:
            leader = leaders.setdefault(node["id"], Leader())
            if not leader.indirect_route.query:
                leader.peer_routes = list(filter(None, map(direct_routes.get, node.get("peers", ()))))
        self._leaders_by_key = {
            node.get("route"): (node["id"], leaders[node["id"]])
            for node in route_map["nodes"]
            if is_serving(node) and route_map["leaders"]
        }
        unknown_leader = Leader()
        self._leaders = [leaders.get(node_id, unknown_leader) for node_id in route_map["leaders"] or [0]]
        self._partition_delimiter = route_map.get("partition_delimiter")
        self.failed_urls &= {*self.urls, *(normalize_url(node["url"] or "") for node in route_map["nodes"])}

    def clear_leaders(self) -> None:
        self.update_leaders({"nodes": [], "leaders": []})

    def _is_url_allowed(self, url: str) -> bool:
        verdict = self._is_endpoint_allowed(url)
        # The coroutine of an asynchronous function is truthy, whatever its result.
        return bool(verdict) and not inspect.isawaitable(verdict)

    def _find_next_url(self, url: str, avoided_urls: set[str], prefers_healthy: bool = True) -> str:
        index = self.urls.index(url) + 1 if url in self.urls else self.urls.index(self._current_url)
        candidates = self.urls[index:] + self.urls[:index]
        healthy_urls = (
            url for url in candidates if url not in avoided_urls and url not in self._unready_urls
        )
        return next(healthy_urls, candidates[0]) if prefers_healthy else candidates[0]
