"""With 36 nodes, the status advises `cluster recover` just after the coordinator alone has crashed.

The control crashes a node that is not the coordinator.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import IS_CONTROL, FaultCluster, print_event, run_test

from cluster_harness import Verdict, wait_until

NODES = list(range(1, 37))
ROUND_COUNT = 6
POLL_SECONDS = 2.5


def collect_advising_statuses(cluster, observer):
    """Returns the time and the content of each status that advises `cluster recover`."""
    results, deadline = [], time.monotonic() + POLL_SECONDS
    while time.monotonic() < deadline:
        status = cluster.get_status(observer)
        if any("cluster recover" in remedy for remedy in status.get("remedies", [])):
            results.append((time.monotonic(), status))
        time.sleep(0.005)
    return results


def check_status(cluster: FaultCluster) -> Verdict:
    cluster.create_zoned_cluster(NODES, group_count=96)
    advising_round_count = 0
    for _ in range(ROUND_COUNT):
        victim = NODES[-1] if IS_CONTROL else cluster.get_status(NODES[0])["coordinator"]
        observers = [node for node in NODES if node != victim][-3:]
        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(collect_advising_statuses, cluster, node) for node in observers]
            cluster.stop_nodes([victim], signal.SIGKILL)
            results = sorted(
                (result for future in futures for result in future.result()), key=lambda item: item[0]
            )
        print_event(f"killed node {victim}: {len(results)} statuses advise a recovery")
        if results:
            advising_round_count += 1
            print_event(f"for {results[-1][0] - results[0][0]:.2f} s: {results[0][1]['remedies']}")
        cluster.start_node(victim)
        wait_until(cluster.is_settled, "the cluster has settled")
    return advising_round_count > 0, (
        f"with one of {len(NODES)} nodes down, the status advised `cluster recover` "
        f"in {advising_round_count} of {ROUND_COUNT} rounds"
    )


run_test(check_status)
