"""One zone is cut off for longer than `tiering.gc_grace`. When its nodes lead again, cold reads get 503
beside a healthy store.

The control has a `tiering.gc_grace` that is longer than the cut.
"""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from support.clients import describe_outcome
from support.cluster import IS_CONTROL, FaultCluster, print_event, run_test

from cluster_harness import Verdict, retry_request, send_request, wait_until

NODES = list(range(1, 10))
CUT_NODES = [3, 6, 9]
STREAM_NAMES = [f"stream-{index}" for index in range(48)]
ROUND_COUNT = 3


def set_flush_interval(cluster, value):
    url, body = f"{cluster.get_url(1)}/v1/cluster/settings", json.dumps({"tiering.flush_interval": value})
    retry_request("POST", url, body.encode(), {"Content-Type": "application/json"})


def append_to_streams(cluster, seconds):
    """The short flush interval only produces objects to merge. A cut-off node keeps the default."""
    set_flush_interval(cluster, "1s")
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        for name in STREAM_NAMES:
            retry_request("POST", cluster.get_stream_url(1, name), b"x" * 100)
        time.sleep(0.5)
    set_flush_interval(cluster, None)
    time.sleep(0.5)


def collect_failures(cluster, names, seconds):
    """Returns the time and the error code of each failed read."""
    failures, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        for name in names:
            response = send_request("GET", cluster.get_stream_url(1, name))
            if response.status != 200:
                failures.append((time.monotonic(), describe_outcome(response)))
        time.sleep(0.05)
    return failures


def check_cold_reads(cluster: FaultCluster) -> Verdict:
    cluster.settings = {
        "tiering.hot_retention": "0s",
        "tiering.compaction_interval": "3s",
        "tiering.gc_interval": "1s",
        "tiering.gc_grace": "1h" if IS_CONTROL else "6s",
    }
    cluster.create_zoned_cluster(NODES, group_count=18)
    for name in STREAM_NAMES:
        retry_request("PUT", cluster.get_stream_url(1, name))
    failed_round_count = 0
    for _ in range(ROUND_COUNT):
        append_to_streams(cluster, 7)
        cluster.cut_links(CUT_NODES, [node for node in NODES if node not in CUT_NODES])
        time.sleep(2)
        append_to_streams(cluster, 14)
        cluster.heal_network()
        with ThreadPoolExecutor() as executor:
            futures = [
                executor.submit(collect_failures, cluster, STREAM_NAMES[index::4], 8) for index in range(4)
            ]
        failures = sorted(failure for future in futures for failure in future.result())
        duration = failures[-1][0] - failures[0][0] if failures else 0
        print_event(f"failed reads: {dict(Counter(code for _, code in failures))} within {duration:.1f} s")
        failed_round_count += bool(failures)
        wait_until(cluster.is_settled, "the cluster has settled")
    return (
        failed_round_count > 0,
        f"cold reads failed after {failed_round_count} of {ROUND_COUNT} reconnections",
    )


run_test(check_cold_reads)
