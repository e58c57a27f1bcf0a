"""The shipped HAProxy's health checks of a drained node trigger the critical alert TailwaterServerErrors.

Needs `haproxy` and `prometheus`. The control drains the node without HAProxy. The script observes the alert
for 40 s, while it is pending. It fires after five minutes.
"""

import subprocess
import time

from support.clients import require_status
from support.cluster import IS_CONTROL, FaultCluster, run_test
from support.monitoring import DEPLOY_DIRECTORY, list_alerts, run_monitored_nodes

from cluster_harness import Verdict, send_request

OBSERVATION_SECONDS = 40


def check_alerts(cluster: FaultCluster) -> Verdict:
    with run_monitored_nodes(cluster, node_count=4):
        if not IS_CONTROL:
            cluster.spawn_process(["haproxy", "-f", str(DEPLOY_DIRECTORY / "haproxy/haproxy.cfg")], "haproxy")
        subprocess.run([cluster.program, "cluster", "drain", "3"], check=True, timeout=120)
        url = "http://127.0.0.1:4439/v1/stream/chat"
        require_status(send_request("PUT", url), 201)
        end_time, append_count = time.monotonic() + OBSERVATION_SECONDS, 0
        while time.monotonic() < end_time:
            require_status(send_request("POST", url, b"a"), 204)
            append_count += 1
            time.sleep(0.1)
        alerts = list_alerts('severity="critical"')
    return (
        alerts != [],
        f"the drained node acknowledged all {append_count} appends; critical alerts: {alerts}",
    )


run_test(check_alerts)
