"""While two metadata voters of 18 nodes are down, a rebooted node of the other cell never becomes ready.

The control stops only one metadata voter.
"""

import json

from support.cluster import IS_CONTROL, FaultCluster, run_test

from cluster_harness import Verdict, poll_until, wait_until

NODES = list(range(1, 19))
REBOOTED_NODE, OBSERVER = 18, 17
READINESS_TIMEOUT_SECONDS = 30


def check_readiness(cluster: FaultCluster) -> Verdict:
    cluster.create_zoned_cluster(NODES, group_count=36)
    stopped_nodes = []
    for _ in range(1 if IS_CONTROL else 2):
        wait_until(
            lambda: cluster.get_status(OBSERVER).get("coordinator") not in (None, *stopped_nodes),
            "a coordinator runs",
        )
        stopped_nodes.append(cluster.get_status(OBSERVER)["coordinator"])
        cluster.stop_nodes(stopped_nodes[-1:])
    if max(stopped_nodes) > 9:
        raise RuntimeError(f"stopped_nodes is {stopped_nodes}; expected nodes of the first cell")
    cluster.stop_nodes([REBOOTED_NODE])
    cluster.clear_shared_memory(REBOOTED_NODE)
    cluster.start_node(REBOOTED_NODE)
    if poll_until(lambda: cluster.is_ready(REBOOTED_NODE), READINESS_TIMEOUT_SECONDS):
        return False, f"node {REBOOTED_NODE} is ready beside the stopped nodes {stopped_nodes}"
    cause = json.loads(cluster.get_readiness(REBOOTED_NODE).body)["detail"]
    report = next(node for node in cluster.get_status(OBSERVER)["nodes"] if node["id"] == REBOOTED_NODE)
    counts = {
        key: report[key]
        for key in ("replica_count", "unverified_replica_count", "lost_replica_count", "leader_count")
    }
    has_bug = counts["unverified_replica_count"] + counts["lost_replica_count"] == 0
    return (
        has_bug,
        f"after {READINESS_TIMEOUT_SECONDS} s, /readyz says {cause!r}, and the status says {counts}",
    )


run_test(check_readiness)
