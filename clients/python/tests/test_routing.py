import asyncio

import httpx
import pytest
from support import NODE_HEADERS

from tailwater import AsyncClient
from tailwater._routing import RoutedName, RouteTable

pytestmark = pytest.mark.anyio

NAMES = [f"chat/{index}" for index in range(30)]


class MockCluster:
    """Three nodes and a load balancer, without sockets. Node N leads group N - 1."""

    def __init__(self):
        self.unready_ids, self.failed_hosts, self.requests = set(), set(), []
        self.has_routes = True

    def create_client(self, hosts, **options):
        http_client = httpx.AsyncClient(transport=httpx.MockTransport(self._handle_request))
        return AsyncClient(
            [f"https://{host}/" for host in hosts], token="secret", http_client=http_client, **options
        )

    def _handle_request(self, request):
        self.requests.append(request)
        if request.url.host in self.failed_hosts:
            raise httpx.ConnectError("connection refused")
        if request.url.path != "/v1/routes":
            return httpx.Response(200, headers=NODE_HEADERS)
        nodes = [
            {
                "id": node_id,
                "url": f"https://n{node_id}.test",
                "ready": node_id not in self.unready_ids,
                "route": f"n{node_id}",
            }
            for node_id in (1, 2, 3)
        ]
        return httpx.Response(
            200 if self.has_routes else 401, json={"group_count": 3, "nodes": nodes, "leaders": [1, 2, 3]}
        )

    async def wait_for_destinations(self, client, expected):
        """Appends until the hosts and route keys in use equal `expected`."""
        while True:
            first_index = len(self.requests)
            for name in NAMES:
                await client.get_stream(name).create_producer().append("a")
            urls = [request.url for request in self.requests[first_index:] if request.method == "POST"]
            if {f"{url.host} {url.params.get('route', '')}".strip() for url in urls} == expected:
                return
            await asyncio.sleep(0.05)


async def test_use_leader_that_a_response_names():
    class MovedCluster(MockCluster):
        route_key = "unknown"

        def _handle_request(self, request):
            response = super()._handle_request(request)
            response.headers["stream-route"] = self.route_key
            return response

    cluster, hosts = MovedCluster(), ["n1.test", "n2.test", "n3.test"]
    async with asyncio.timeout(60), cluster.create_client(hosts) as client:
        await cluster.wait_for_destinations(client, set(hosts))
        cluster.route_key = "n2"
        await cluster.wait_for_destinations(client, {"n2.test"})


async def test_compute_same_groups_as_cluster(endpoints):
    async with AsyncClient(endpoints) as client, httpx.AsyncClient(base_url=endpoints[0]) as http_client:
        route_map = (await http_client.get("/v1/routes")).json()
        for name in [*NAMES, "ü😀/", "ü/~/a/~/b", "ü/~/c", "user/~/"]:
            await client.get_stream(name).create()
            expected = (await http_client.get(f"/v1/inspect/{name}")).json()["group"]
            name_hash = RoutedName(name).get_hash(route_map["partition_delimiter"])
            assert name_hash % len(route_map["leaders"]) == expected


async def test_request_and_apply_changes_of_route_map():
    class ChangingCluster(MockCluster):
        def _handle_request(self, request):
            response = super()._handle_request(request)
            if request.url.params.get("since") == '"1"':
                node = {"id": 4, "url": "https://n4.test", "ready": True, "route": "n4"}
                response = httpx.Response(200, json={"changed_nodes": [node], "changed_leaders": [[1, 4]]})
            response.headers["etag"] = '"1"'
            return response

    cluster = ChangingCluster()
    async with cluster.create_client([f"n{node_id}.test" for node_id in (1, 2, 3, 4)]) as client:
        await cluster.wait_for_destinations(client, {"n1.test", "n4.test", "n3.test"})


async def test_avoid_unready_or_failed_leader_until_it_recovers():
    cluster, hosts = MockCluster(), {"n1.test", "n2.test", "n3.test"}
    async with cluster.create_client(hosts) as client:
        await cluster.wait_for_destinations(client, hosts)
        cluster.unready_ids = {1}
        await cluster.wait_for_destinations(client, hosts - {"n1.test"})
        cluster.unready_ids, cluster.failed_hosts = set(), {"n2.test"}
        await cluster.wait_for_destinations(client, hosts - {"n2.test"})
        cluster.failed_hosts = set()
        await cluster.wait_for_destinations(client, hosts)


async def test_send_requests_only_to_allowed_hosts():
    cluster = MockCluster()
    async with cluster.create_client(["balancer.test"]) as client:
        await cluster.wait_for_destinations(client, {f"balancer.test n{node_id}" for node_id in (1, 2, 3)})
    assert {request.url.host for request in cluster.requests} == {"balancer.test"}
    async with cluster.create_client(
        ["balancer.test"], is_endpoint_allowed=lambda url: url == "https://n1.test"
    ) as client:
        await cluster.wait_for_destinations(client, {"n1.test", "balancer.test n2", "balancer.test n3"})
        cluster.has_routes = False
        await cluster.wait_for_destinations(client, {"balancer.test"})
    assert {request.url.host for request in cluster.requests} == {"balancer.test", "n1.test"}


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_take_coroutine_from_endpoint_check_for_refusal():
    async def refuse_endpoint(_):
        return False

    routes = RouteTable(["http://balancer.invalid"], refuse_endpoint)
    node = {"id": 1, "url": "http://node.invalid", "ready": True, "route": "n1"}
    routes.update_leaders({"nodes": [node], "leaders": [1]})
    assert routes.select_route(RoutedName("a")).url == "http://balancer.invalid"


def test_fall_back_on_peers_of_unavailable_leader():
    def select_hosts():
        return {routes.select_route(RoutedName(name)).url.removeprefix("http://") for name in NAMES}

    routes = RouteTable(["http://n5.invalid"], lambda _: True)
    nodes = [{"id": index, "url": f"http://n{index}.invalid", "ready": index != 4} for index in range(1, 6)]
    nodes[0]["peers"] = [2, 3, 4]
    routes.update_leaders({"nodes": nodes, "leaders": [1, 1]})
    assert select_hosts() == {"n1.invalid"}
    routes.failed_urls.add("http://n1.invalid")
    assert select_hosts() == {"n2.invalid", "n3.invalid"}
    routes.failed_urls = {"http://n2.invalid"}
    routes.update_leaders({"changed_nodes": [{**nodes[0], "ready": False}], "changed_leaders": []})
    assert select_hosts() == {"n3.invalid"}
    routes.failed_urls.add("http://n3.invalid")
    assert select_hosts() == {"n5.invalid"}


def build_draining_map(tail_nodes: list[list[int]]) -> dict[str, object]:
    """Node 1 leads the only group and is draining. Node 2 is its peer, and node 4 is unready."""
    nodes = [
        {"id": index, "url": f"http://n{index}.invalid", "ready": index in (2, 3), "route": f"n{index}"}
        for index in range(1, 5)
    ]
    nodes[0] |= {"draining": True, "peers": [2]}
    return {"nodes": nodes, "leaders": [1], "tail_nodes": tail_nodes}


@pytest.mark.parametrize(
    ("tail_nodes", "expected_id"), [([], 2), ([[0, 3]], 3), ([[0, 1]], 2), ([[0, 4]], 2)]
)
def test_send_only_live_reads_past_draining_leader(tail_nodes: list[list[int]], expected_id: int) -> None:
    routes, name = RouteTable([f"http://n{index}.invalid" for index in range(1, 5)], None), RoutedName("a")
    routes.update_leaders(build_draining_map(tail_nodes))
    assert routes.select_route(name).url == "http://n1.invalid"
    assert routes.select_route(name, is_live_read=True).url == f"http://n{expected_id}.invalid"
    assert routes.select_route(name, "http://n3.invalid").url == "http://n1.invalid"
    assert routes.select_route(name, "http://n3.invalid", is_live_read=True).url == "http://n2.invalid"


def test_prefer_tail_node_to_hint_until_it_fails_or_is_withdrawn() -> None:
    routes, name = RouteTable(["http://n1.invalid"], lambda _: True), RoutedName("a")
    routes.update_leaders(build_draining_map([[0, 3]]))
    routes.record_leader(name, "n2")
    assert routes.select_route(name, is_live_read=True).url == "http://n3.invalid"
    routes.failed_urls.add("http://n3.invalid")
    assert routes.select_route(name, is_live_read=True).url == "http://n2.invalid"
    routes.failed_urls.clear()
    routes.update_leaders({"changed_nodes": [], "changed_leaders": []})
    assert routes.select_route(name, is_live_read=True).url == "http://n2.invalid"
    routes.update_leaders({"changed_nodes": [], "changed_leaders": [], "tail_nodes": [[0, 3]]})
    assert routes.select_route(name, is_live_read=True).url == "http://n3.invalid"


@pytest.mark.parametrize(("tail_nodes", "expected_query"), [([], ""), ([[0, 3]], "route=n3")])
def test_name_tail_node_to_load_balancer(tail_nodes: list[list[int]], expected_query: str) -> None:
    routes, name = RouteTable(["http://balancer.invalid"], None), RoutedName("a")
    routes.update_leaders(build_draining_map(tail_nodes))
    assert routes.select_route(name, is_live_read=True).query == expected_query
    assert routes.select_route(name).query == "route=n1"


async def test_return_to_draining_leader_after_refused_probe() -> None:
    class DrainingCluster(MockCluster):
        def _handle_request(self, request: httpx.Request) -> httpx.Response:
            response = super()._handle_request(request)
            if request.url.path == "/readyz":
                return httpx.Response(503)
            if request.url.path != "/v1/routes":
                return response
            route_map = response.json()
            route_map["nodes"][0] |= {"ready": False, "draining": True}
            return httpx.Response(200, json=route_map | {"leaders": [1]})

    cluster = DrainingCluster()
    async with cluster.create_client(["n1.test", "n2.test"]) as client:
        await cluster.wait_for_destinations(client, {"n1.test"})
        cluster.failed_hosts = {"n1.test"}
        await cluster.wait_for_destinations(client, {"n2.test"})
        cluster.failed_hosts = set()
        await cluster.wait_for_destinations(client, {"n1.test"})
