"""A node with an empty disk never finishes its rebuild over a link of 5 Mbit/s, although the data needs 35 s.

The cluster is idle. The control has the same data and link in 6 groups, so that fewer transfers run at once.
"""

import time

from support.clients import create_streams
from support.cluster import IS_CONTROL, FaultCluster, print_event, run_test

from cluster_harness import Verdict, poll_until, run_shell

NODES = [1, 2, 3]
GROUP_COUNT = 6 if IS_CONTROL else 32
STREAM_COUNT = 10_000
NAME_BYTES = 1000
LINK_RATE = "5mbit"
REBUILD_TIMEOUT_SECONDS = 120


def describe_node(cluster):
    metrics = cluster.get_metrics(3)
    return (
        f"node 3 has received {int(metrics['snapshot_received_bytes_total']) >> 20} MiB and installed "
        f"{metrics['installed_snapshots_total']:.0f} snapshots"
    )


def test_rebuild(cluster: FaultCluster) -> Verdict:
    cluster.settings["tiering.flush_interval"] = "2s"
    cluster.create_cluster(NODES, GROUP_COUNT)
    create_streams(NODES, STREAM_COUNT, NAME_BYTES)
    time.sleep(10)
    cluster.stop_nodes([3])
    cluster.wipe_node(3)
    run_shell(f"tc qdisc add dev v3 root tbf rate {LINK_RATE} burst 64kb latency 50ms")
    cluster.start_node(3)
    start_time = time.monotonic()
    while time.monotonic() < start_time + REBUILD_TIMEOUT_SECONDS:
        if poll_until(lambda: cluster.is_ready(3), 15, 1):
            return False, f"ready after {time.monotonic() - start_time:.0f} s; {describe_node(cluster)}"
        print_event(describe_node(cluster))
    return (
        True,
        f"not ready after {time.monotonic() - start_time:.0f} s with {GROUP_COUNT} groups; "
        f"{describe_node(cluster)}",
    )


run_test(test_rebuild)
