"""While the object store stalls, the search for a new leader waits for it, and so do appends to hot streams.

Clients open old conversations, and others append to hot streams of the same groups. The store stalls, and
the peer connections of node 1 are reset once. In the control, the clients read the hot streams instead.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.clients import TEXT_HEADERS
from support.cluster import IS_CONTROL, FaultCluster, run_test

from cluster_harness import Verdict, retry_request, send_request

NODES = [1, 2, 3]
ARCHIVE_SETTINGS = {
    "tiering.flush_interval": "1s",
    "tiering.archive_delay": "2s",
    "storage.archive_cache": "0B",
    "node.memory_budget": "512MiB",
}
RESET_NODE = 1
HOT_NAMES = [f"user/{user}/~/hot" for user in range(24)]
READ_INTERVAL_SECONDS = 0.01
# The nodes connect again in less than this.
APPEND_DELAY_SECONDS = 0.3
MAX_PAUSE_SECONDS = 4


def start_reads(urls, stop_event):
    def send_reads():
        for url in itertools.cycle(urls):
            threading.Thread(target=send_request, args=("GET", f"{url}?offset=now"), daemon=True).start()
            if stop_event.wait(READ_INTERVAL_SECONDS):
                return

    threading.Thread(target=send_reads, daemon=True).start()


def reset_peer_connections(cluster):
    cluster.run_on_host(RESET_NODE, "ss --kill --tcp '( sport = 4537 or dport = 4537 )' >/dev/null")


def time_append(url):
    start_time = time.monotonic()
    status = send_request("POST", url, b"new", TEXT_HEADERS).status
    return round(time.monotonic() - start_time, 2), status


def measure_write_pause(cluster: FaultCluster) -> Verdict:
    cluster.settings.update(ARCHIVE_SETTINGS)
    cluster.create_cluster(NODES, group_count=24)
    # A running writer timeout keeps the rows of a stream local.
    for name in HOT_NAMES:
        retry_request(
            "PUT", cluster.get_stream_url(1, name), None, {**TEXT_HEADERS, "Stream-Writer-Timeout": "3600"}
        )

    def list_urls(names):
        return [cluster.get_stream_url(node, name) for name in names for node in NODES if node != RESET_NODE]

    # Like any earlier failover, this makes the routers learn each group's term.
    reset_peer_connections(cluster)
    time.sleep(2)
    for url in list_urls(HOT_NAMES):
        retry_request("HEAD", url)
    hot_names = [name for name in HOT_NAMES if cluster.inspect_stream(name)["leader"] == RESET_NODE]
    old_names = [name.replace("hot", f"old/{index}") for index in range(20) for name in hot_names]
    cluster.create_archived_streams(old_names)

    cluster.set_store_faults(stall=True)
    stop_event = threading.Event()
    start_reads(list_urls(hot_names if IS_CONTROL else old_names), stop_event)
    time.sleep(1)
    with ThreadPoolExecutor(64) as executor:
        results_before = list(executor.map(time_append, list_urls(hot_names)))
        reset_peer_connections(cluster)
        time.sleep(APPEND_DELAY_SECONDS)
        results = list(executor.map(time_append, list_urls(hot_names)))
    stop_event.set()
    slow_count = sum(latency > MAX_PAUSE_SECONDS for latency, _ in results)
    return slow_count > 0, (
        f"{slow_count} of {len(results)} appends to hot streams took over {MAX_PAUSE_SECONDS} s after the "
        "reset; "
        f"the slowest (seconds, status) was {max(results)}, against {max(results_before)} before the reset"
    )


run_test(measure_write_pause)
