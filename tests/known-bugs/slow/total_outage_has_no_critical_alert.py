"""TailwaterGroupsWithoutLeader resolves when the last node stops, and no critical alert remains.

Needs `prometheus`. The control leaves the last of three nodes running.
"""

import os
import signal
import time

from support.cluster import IS_CONTROL, FaultCluster, run_test
from support.monitoring import list_alerts, run_monitored_nodes

from cluster_harness import Verdict, wait_until

ALERT = "TailwaterGroupsWithoutLeader/critical/firing"


def check_alerts(cluster: FaultCluster) -> Verdict:
    with run_monitored_nodes(cluster, node_count=3) as nodes:
        for node in nodes[:2]:
            os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: ALERT in list_alerts(), ALERT)
        if not IS_CONTROL:
            os.kill(nodes[2]["pid"], signal.SIGKILL)
        time.sleep(20)
        alerts = list_alerts()
    return not any("/critical/" in alert for alert in alerts), f"no group has a leader; alerts: {alerts}"


run_test(check_alerts)
