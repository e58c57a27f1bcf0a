"""Without bulk deletions, a long delete queue never advances on a store with a latency of 2 s.

The script sets AWS_DISABLE_BULK_DELETE, as the journal advises for such stores. --control uses bulk
deletions.
"""

import os
import signal
import time
from collections import Counter

from support.clients import require_status, send_pooled_request
from support.cluster import IS_CONTROL, FaultCluster, print_event, run_test
from support.store_proxy import start_store_proxy

from cluster_harness import Verdict, poll_until, wait_until

NODES = [1, 2, 3]
OBJECT_COUNT, LATENCY_SECONDS, OBSERVATION_SECONDS = 370, 2, 80


def test_delete_queue(cluster: FaultCluster) -> Verdict:
    is_slow, deletion_counts = False, Counter()

    def intercept_request(request):
        if request.command == "DELETE" and "/0/0/" in request.path:
            deletion_counts[request.path] += 1
        time.sleep(LATENCY_SECONDS * is_slow)

    def count_objects():
        listing = require_status(
            send_pooled_request("GET", f"http://{cluster.store_address}/bucket?list-type=2"), 200
        )
        return listing.body.count(b"/0/0/")

    if not IS_CONTROL:
        os.environ["AWS_DISABLE_BULK_DELETE"] = "true"
    start_store_proxy(cluster, intercept_request)
    # The short flush interval stands for six hours of uploads without a merge, as during
    # tiering.takeover_delay.
    cluster.settings |= {
        "object_store.use_ambient_credentials": "true",
        "tiering.flush_interval": "100ms",
        "tiering.compaction_interval": "5h",
        "tiering.gc_grace": "5h",
    }
    cluster.create_cluster(NODES, group_count=1)
    require_status(cluster.send_to_stream("PUT", "chat"), 201)
    while count_objects() < OBJECT_COUNT:
        for _ in range(25):
            require_status(cluster.send_to_stream("POST", "chat", b"text"), 204)
            time.sleep(0.02)
    print_event(f"{count_objects()} objects are uploaded")
    cluster.settings["tiering.compaction_interval"] = "1s"
    cluster.restart_nodes(NODES)
    wait_until(
        lambda: cluster.sum_metric("tiering_merges_total") >= OBJECT_COUNT // 64 + 1,
        "all are merged",
    )
    time.sleep(3)
    cluster.settings |= {"tiering.gc_grace": "1s", "tiering.gc_interval": "1s"}
    for node in NODES:
        cluster.stop_nodes([node], signal.SIGTERM)
    is_slow = True
    cluster.start_nodes(NODES)
    wait_until(cluster.is_healthy, "all nodes are ready")
    initial_count = count_objects()
    is_drained = poll_until(lambda: count_objects() < 20, OBSERVATION_SECONDS, 1)
    time.sleep(3)
    completed_count = cluster.sum_metric("tiering_deleted_objects_total")
    return not is_drained, (
        f"{count_objects()} of {initial_count} objects remain; {completed_count:.0f} queue entries are "
        "completed; "
        f"{deletion_counts.total()} DELETEs went to {len(deletion_counts)} keys"
    )


run_test(test_delete_queue)
