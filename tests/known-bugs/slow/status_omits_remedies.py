"""The status names no remedy for a dead node, or for an outage of the store. The control has no fault."""

import time

from support.cluster import IS_CONTROL, FaultCluster, run_test

from cluster_harness import Verdict, retry_request

NODES = [1, 2, 3]
DETECTION_SECONDS = 20


def check_remedies(cluster: FaultCluster) -> Verdict:
    cluster.settings["tiering.flush_interval"] = "1s"
    cluster.create_cluster(NODES)
    if not IS_CONTROL:
        cluster.stop_nodes([3])
        cluster.set_store_faults(outage=True)
    retry_request("PUT", cluster.get_stream_url(1, "chat"), b"x")
    time.sleep(DETECTION_SECONDS)
    status = cluster.get_status(1)
    unreachable_nodes = [node["id"] for node in status["nodes"] if not node["is_reachable"]]
    # The remedy for a retention that is not in effect concerns neither fault.
    has_bug = bool(unreachable_nodes) and all("streams.retention" in remedy for remedy in status["remedies"])
    return has_bug, f"the unreachable nodes are {unreachable_nodes}, and remedies is {status['remedies']}"


run_test(check_remedies)
