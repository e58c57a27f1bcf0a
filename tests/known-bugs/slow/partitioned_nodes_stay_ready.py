"""Three of 18 nodes are cut off together from the other 15. They stay ready, although almost all their
requests fail.

The control cuts off one node, which must become unready.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from support.cluster import IS_CONTROL, FaultCluster, run_test

from cluster_harness import Verdict, retry_request, send_request

NODES = list(range(1, 19))
CUT_NODE_COUNT = 1 if IS_CONTROL else 3
STREAM_NAMES = [f"stream-{index}" for index in range(60)]
DETECTION_SECONDS = 10


def check_readiness(cluster: FaultCluster) -> Verdict:
    cluster.create_zoned_cluster(NODES, group_count=192)
    for name in STREAM_NAMES:
        retry_request("PUT", cluster.get_stream_url(1, name))
    cut_nodes, other_nodes = NODES[-CUT_NODE_COUNT:], NODES[:-CUT_NODE_COUNT]
    cluster.cut_links(cut_nodes, other_nodes)
    time.sleep(DETECTION_SECONDS)

    def append_byte(node, name):
        return send_request("POST", cluster.get_stream_url(node, name), b"x").status

    with ThreadPoolExecutor(2 * len(STREAM_NAMES)) as executor:
        futures = {
            node: [executor.submit(append_byte, node, name) for name in STREAM_NAMES]
            for node in (cut_nodes[0], other_nodes[0])
        }
        ready_nodes = set(cut_nodes)
        while not all(future.done() for future in futures[cut_nodes[0]]):
            ready_nodes = set(filter(cluster.is_ready, ready_nodes))
            time.sleep(0.5)
    statuses = {node: dict(Counter(future.result() for future in futures[node])) for node in futures}
    return bool(ready_nodes), (
        f"of the cut-off nodes {cut_nodes}, {sorted(ready_nodes)} passed every readiness check; "
        f"statuses of appends by node: {statuses}"
    )


run_test(check_readiness)
