"""On a relayed path of 50 Mbit/s, appends of 8 MiB delay a small append to another group by more than 2 s."""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import (
    SUBNET,
    Cluster,
    Verdict,
    retry_request,
    run_shell,
    run_test,
    send_request,
    wait_until,
)

LEADER, GATEWAY = 1, 3
LARGE_APPEND_COUNT = 6
MAX_SMALL_APPEND_SECONDS = 2


def create_led_streams(cluster: Cluster) -> list[str]:
    """Returns the URLs at `GATEWAY` of streams in two different groups that `LEADER` leads."""
    urls_by_group: dict[int, str] = {}
    names = map(str, itertools.count())

    def add_stream() -> bool:
        name = next(names)
        retry_request("PUT", cluster.get_stream_url(GATEWAY, name))
        response = send_request("GET", f"{cluster.get_url(GATEWAY)}/v1/inspect/{name}")
        if response.status == 200 and (report := json.loads(response.body))["leader"] == LEADER:
            urls_by_group[report["group"]] = cluster.get_stream_url(GATEWAY, name)
        return len(urls_by_group) == 2

    wait_until(add_stream, f"node {LEADER} leads two groups", 0.01)
    return list(urls_by_group.values())


def test_relayed_path(cluster: Cluster) -> Verdict:
    cluster.settings["node.memory_budget"] = "4GiB"
    cluster.create_cluster([1, 2, 3])
    small_url, large_url = create_led_streams(cluster)
    prefix = f"nsenter -t {cluster.get_namespace_pid(GATEWAY)} -n"
    run_shell(f"{prefix} tc qdisc replace dev e0 root tbf rate 50mbit burst 128k latency 50ms")
    run_shell(f"{prefix} ip route add blackhole {SUBNET}.{LEADER}")
    retry_request("POST", small_url, b"x")
    max_seconds = 0.0
    with ThreadPoolExecutor(LARGE_APPEND_COUNT) as pool:
        body = b"y" * (8 << 20)
        large_appends = [
            pool.submit(send_request, "POST", large_url, body) for _ in range(LARGE_APPEND_COUNT)
        ]
        while not all(append.done() for append in large_appends):
            start_time = time.monotonic()
            send_request("POST", small_url, b"x" * 300)
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            time.sleep(0.2)
    return max_seconds > MAX_SMALL_APPEND_SECONDS, f"the slowest small append took {max_seconds:.1f} s"


run_test(test_relayed_path)
