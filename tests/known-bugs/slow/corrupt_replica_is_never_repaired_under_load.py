"""During an outage of the store, a corrupt replica of a busy group is never repaired.

One stream gets 9 MB/s of text, and eight bytes of node 3's hot files are overwritten.
The control empties node 3's disk instead, so that it copies the same replica under the same load.
"""

import time

from support.cluster import IS_CONTROL, FaultCluster, print_event, run_test

from cluster_harness import Verdict, poll_until, wait_until

NODES = [1, 2, 3]
GROUP_COUNT = 12
BACKLOG_SECONDS = 14
REPAIR_TIMEOUT_SECONDS = 100


def describe_node(cluster):
    metrics = cluster.get_metrics(3)
    sizes = {key: int(metrics[key]) >> 20 for key in ("untiered_bytes", "snapshot_received_bytes_total")}
    counts = {
        key: int(metrics[key])
        for key in ("damaged_replicas", "fetched_full_snapshots_total", "installed_snapshots_total")
    }
    return f"node 3: MiB {sizes}, {counts}"


def test_repair(cluster: FaultCluster) -> Verdict:
    # The flush interval is also the pause between two scrubs.
    cluster.settings |= {"node.memory_budget": "2GiB", "tiering.flush_interval": "5s"}
    for node in NODES:
        cluster.mount_tmpfs(node, 2000)
    cluster.create_cluster(NODES, GROUP_COUNT)
    cluster.set_store_faults(outage=True)
    common_options = "--duration 10m --threads 1"
    text_options = "--workload zipf --streams 1 --rate 150 --append-bytes 60000 --readers none"
    loads = [
        cluster.start_bench([1, 2], f"{options} {common_options}")
        for options in (text_options, "--rate 3000")
    ]
    time.sleep(BACKLOG_SECONDS)
    if IS_CONTROL:
        time.sleep(10)
        cluster.stop_nodes([3])
        cluster.wipe_node(3)
        cluster.start_node(3)

        def is_repaired():
            return cluster.is_healthy()
    else:
        path = min((cluster.get_data_directory(3) / "hot").glob("*.hot"))
        with open(path, "r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"\xff" * 8)
        wait_until(
            lambda: cluster.get_metrics(3)["damaged_replicas"] > 0, "the scrub finds the corruption", 0.05
        )

        def is_repaired():
            return cluster.get_metrics(3)["damaged_replicas"] == 0

    start_time = time.monotonic()
    while not poll_until(is_repaired, 10, 0.5) and time.monotonic() < start_time + REPAIR_TIMEOUT_SECONDS:
        rates = [int(cluster.get_metrics(node)["catch_up_bytes_per_second"]) for node in NODES]
        print_event(describe_node(cluster), f"catch_up_bytes_per_second={rates}")
    assert all(load.poll() is None for load in loads), "tailwater bench has exited"
    duration = time.monotonic() - start_time
    if is_repaired():
        return False, f"repaired after {duration:.0f} s; {describe_node(cluster)}"
    return True, f"the replica was still corrupt after {duration:.0f} s; {describe_node(cluster)}"


run_test(test_repair)
