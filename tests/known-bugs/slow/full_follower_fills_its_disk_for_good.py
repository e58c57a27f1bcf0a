"""A follower at its disk limit fills its own disk to the last byte when another node crashes, and never
recovers.

During an outage of the store, node 3 reaches the limit and drops entries. Then node 2 is killed for 15 s.
The control kills no node.
"""

import random
import time

from support.clients import BINARY_HEADERS, require_status
from support.cluster import IS_CONTROL, FaultCluster, print_event, run_test

from cluster_harness import Verdict, poll_until, retry_request

NODES = [1, 2, 3]
GROUP_COUNT = 12
STREAM_COUNT = 96
DISK_MIB = {1: 2000, 2: 2000, 3: 440}
APPEND_BYTES = 1 << 20
APPEND_INTERVAL_SECONDS = 0.05
APPEND_COUNT = 345
CRASH_SECONDS = 15
# Exceeds two of the 30 s windows after which a node removes its unused WAL files.
RECOVERY_TIMEOUT_SECONDS = 80


def describe_node(cluster):
    metrics = cluster.get_metrics(3)
    return (
        f"node 3 has {cluster.get_free_mib(3)} MiB free, "
        f"checkpoints_total={metrics.get('checkpoints_total')}, "
        f"/readyz {cluster.get_readiness(3).status}"
    )


def test_full_follower(cluster: FaultCluster) -> Verdict:
    cluster.settings["node.memory_budget"] = "2GiB"
    for node in NODES:
        cluster.mount_tmpfs(node, DISK_MIB[node])
    cluster.create_cluster(NODES, GROUP_COUNT)
    for index in range(STREAM_COUNT):
        retry_request("PUT", cluster.get_stream_url(1, f"stream/{index}"))
    cluster.set_store_faults(outage=True)
    generator = random.Random(1)
    random_bytes = generator.randbytes(24 << 20)
    for index in range(APPEND_COUNT):
        offset = generator.randrange(len(random_bytes) - APPEND_BYTES)
        body = random_bytes[offset : offset + APPEND_BYTES]
        path = f"/v1/stream/stream/{index % STREAM_COUNT}"
        require_status(cluster.send_with_retries("POST", path, body, BINARY_HEADERS, [1], timeout=20), 204)
        time.sleep(APPEND_INTERVAL_SECONDS)
    time.sleep(3)
    print_event("after the appends:", describe_node(cluster))
    if not IS_CONTROL:
        cluster.stop_nodes([2])
    time.sleep(CRASH_SECONDS)
    print_event("at the end of the faults:", describe_node(cluster))
    if not IS_CONTROL:
        cluster.start_node(2)
    cluster.set_store_faults()
    start_time = time.monotonic()
    if poll_until(lambda: cluster.is_healthy() and cluster.get_free_mib(3) > 0, RECOVERY_TIMEOUT_SECONDS, 1):
        return (
            False,
            f"healthy {time.monotonic() - start_time:.0f} s after the faults; {describe_node(cluster)}",
        )
    untiered_bytes = [node["untiered_bytes"] for node in cluster.get_status(1)["nodes"]]
    observation = (
        f"{RECOVERY_TIMEOUT_SECONDS} s after the faults, {describe_node(cluster)}, and untiered_bytes is "
        f"{untiered_bytes}"
    )
    cluster.stop_nodes([3])
    cluster.start_node(3)
    is_healthy = poll_until(cluster.is_healthy, 20, 1)
    print_event(cluster.read_log(3)[-1])
    return (
        True,
        f"{observation}; after a restart, is_healthy is {is_healthy}, and the exit status is "
        f"{cluster.processes[3].poll()}",
    )


run_test(test_full_follower)
