"""While one of three zones is down, `cluster remove` of one of its nodes rebuilds no replica.

The control removes all three nodes of that zone in one command.
"""

import time

from support.cluster import IS_CONTROL, FaultCluster, run_test

from cluster_harness import Verdict

NODES = list(range(1, 10))
DEAD_NODES = [3, 6, 9]
REMOVAL_TIMEOUT = "40s"


def check_removal(cluster: FaultCluster) -> Verdict:
    cluster.create_zoned_cluster(NODES, group_count=36)
    cluster.stop_nodes(DEAD_NODES)
    time.sleep(8)
    removed_nodes = DEAD_NODES if IS_CONTROL else DEAD_NODES[:1]
    result = cluster.capture_command("remove", *removed_nodes, "--timeout", REMOVAL_TIMEOUT)
    status = cluster.get_status(1)
    counts = {
        key: status[key] for key in ("groups_under_replicated", "groups_moving", "groups_to_move", "remedies")
    }
    last_line = result.stderr.strip().rpartition("\n")[2]
    return (
        result.returncode != 0,
        f"`cluster remove` of {removed_nodes} exited with {result.returncode} ({last_line!r}); {counts}",
    )


run_test(check_removal)
