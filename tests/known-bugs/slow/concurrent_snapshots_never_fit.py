"""A returning node never catches up in an idle cluster if its snapshots fit on its disk one by one, but not
together.

Long names fill the rows quickly, and storage.catch_up_window=5s stands for an absence of over 30 minutes.
The control gives the returning node free space for all snapshots together.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from support.clients import create_streams
from support.cluster import IS_CONTROL, FaultCluster, print_event, run_test

from cluster_harness import Verdict, poll_until, retry_request, run_shell, send_request

NODES = [1, 2, 3]
GROUP_COUNT = 12
NAME_BYTES = 1000
STREAM_COUNT = 300_000
MISSED_STREAM_COUNT = 40_000
HEADROOM_MIB = 800 if IS_CONTROL else 130
READY_TIMEOUT_SECONDS = 50
FAILOVER_TIMEOUT_SECONDS = 20
PROBE_COUNT = 48


def describe_node(cluster, node):
    metrics = cluster.get_metrics(node)
    sizes = {
        key: int(metrics[key]) >> 20
        for key in ("row_bytes", "disk_headroom_bytes", "snapshot_received_bytes_total")
    }
    return f"node {node}: MiB {sizes}, installed_snapshots_total={metrics['installed_snapshots_total']:.0f}"


def test_catch_up(cluster: FaultCluster) -> Verdict:
    cluster.settings["storage.catch_up_window"] = "5s"
    for node in NODES:
        cluster.mount_tmpfs(node, 2000)
    cluster.create_cluster(NODES, GROUP_COUNT)
    for index in range(PROBE_COUNT):
        retry_request("PUT", cluster.get_stream_url(1, f"probe/{index}"))
    create_streams(NODES, STREAM_COUNT, NAME_BYTES)
    cluster.run_command("set", "tiering.hot_retention=1s", "tiering.flush_interval=5s")
    time.sleep(15)
    size_mib = 2000 - (int(cluster.get_metrics(3)["disk_headroom_bytes"]) >> 20) + HEADROOM_MIB
    cluster.resize_tmpfs(3, size_mib << 20)
    run_shell("tc qdisc add dev v3 root tbf rate 400mbit burst 256kb latency 20ms")
    time.sleep(1)
    headroom_mib = int(cluster.get_metrics(3)["disk_headroom_bytes"]) >> 20
    print_event(f"disk of {size_mib} MiB;", describe_node(cluster, 3))
    cluster.stop_nodes([3])
    create_streams([1, 2], MISSED_STREAM_COUNT, NAME_BYTES)
    time.sleep(12)
    replica_mib = (int(cluster.get_metrics(1)["row_bytes"]) >> 20) // GROUP_COUNT
    cluster.start_node(3)
    start_time = time.monotonic()
    while time.monotonic() < start_time + READY_TIMEOUT_SECONDS:
        if poll_until(cluster.is_healthy, 10, 0.5):
            return (
                False,
                f"healthy {time.monotonic() - start_time:.0f} s after the restart; "
                f"{describe_node(cluster, 3)}",
            )
        print_event(describe_node(cluster, 3))
    observation = (
        f"{READY_TIMEOUT_SECONDS} s after the restart, without load, "
        f"{cluster.get_status(1)['groups_under_replicated']} of {GROUP_COUNT} "
        f"groups are under-replicated; a replica has {replica_mib} MiB, and disk_headroom_bytes was "
        f"{headroom_mib} MiB; {describe_node(cluster, 3)}"
    )
    cluster.stop_nodes([1])
    time.sleep(FAILOVER_TIMEOUT_SECONDS)

    def send_append(index):
        return send_request("POST", cluster.get_stream_url(2, f"probe/{index}"), b"x").status

    with ThreadPoolExecutor(PROBE_COUNT) as executor:
        status_counts = dict(Counter(executor.map(send_append, range(PROBE_COUNT))))
    return (
        True,
        f"{observation}; {FAILOVER_TIMEOUT_SECONDS} s after a kill of node 1, appends got the statuses "
        f"{status_counts}",
    )


run_test(test_catch_up)
