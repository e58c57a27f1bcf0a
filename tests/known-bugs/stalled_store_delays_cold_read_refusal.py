"""While the object store stalls, a cold read gets 503 after 17 s instead of 8 s, and an old retry 504."""

import os
import time

from cluster_harness import STORE_URL, Cluster, Verdict, retry_request, run_test, send_request, wait_until

NODES = [1, 2, 3]
MAX_READ_SECONDS = 12


def build_producer_headers(sequence: int) -> dict[str, str]:
    return {"Producer-Id": "p", "Producer-Epoch": "0", "Producer-Seq": str(sequence)}


def test_cold_read(cluster: Cluster) -> Verdict:
    def has_only_cold_bytes(node: int) -> bool:
        metrics = send_request("GET", f"{cluster.get_url(node)}/metrics").body
        return b"tailwater_hot_bytes 0" in metrics.splitlines()

    cluster.settings |= {"tiering.flush_interval": "1s", "tiering.hot_retention": "0s"}
    cluster.create_cluster(NODES, group_count=1)
    url = cluster.get_stream_url(1, "cold")
    retry_request("PUT", url, os.urandom(1000))
    for sequence in range(2):
        retry_request("POST", url, b"x", build_producer_headers(sequence))
    time.sleep(4)
    wait_until(lambda: all(map(has_only_cold_bytes, NODES)), "all bytes are cold")
    retry_request("PUT", f"{STORE_URL}/_faults", b'{"stall": true}')

    statuses, durations = [], []
    for node in NODES:
        start_time = time.monotonic()
        statuses.append(send_request("GET", cluster.get_stream_url(node, "cold?offset=-1")).status)
        durations.append(round(time.monotonic() - start_time, 1))
    retry_status = send_request("POST", url, b"x", build_producer_headers(0)).status
    has_bug = min(durations) > MAX_READ_SECONDS or retry_status != 503
    return has_bug, f"cold reads got {statuses} after {durations} s; the old retry got {retry_status}"


run_test(test_cold_read)
