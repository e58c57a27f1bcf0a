"""A rolling upgrade with a rollback and a finalization, between faults."""

import time

from checks import Results
from cluster import WAIT_TIMEOUT_SECONDS
from faults import FaultyCluster

ARCHIVE_CLUSTER_VERSION = 5
FAULTS = ["inject_kill", "inject_pause", "inject_wipe", "inject_rollback", "inject_reboot_of_all"]


def restart_nodes(cluster: FaultyCluster, nodes: list[int], is_outdated: bool) -> None:
    for node in nodes:
        print(f"{time.monotonic():.1f} node {node} starts the {'previous' if is_outdated else 'new'} program")
        cluster.random.choice([cluster.terminate_node, cluster.kill_process])(node)
        (cluster.outdated_nodes.add if is_outdated else cluster.outdated_nodes.discard)(node)
        cluster.start_node(node)
        cluster.wait_until_replicated()
        cluster.fault_counts["rollback_of_binary" if is_outdated else "upgrade_of_binary"] += 1


def upgrade_cluster(cluster: FaultyCluster) -> Results:
    version_sum = cluster.sum_metric("tailwater_cluster_version")
    is_below_archive_version = version_sum < ARCHIVE_CLUSTER_VERSION * len(cluster.addresses)
    for is_outdated in (False, True, False):
        nodes = cluster.choose_nodes(len(cluster.addresses))
        middle = len(nodes) // 2
        restart_nodes(cluster, nodes[:middle], is_outdated)
        result = cluster.try_cluster_command("finalize-upgrade")
        yield result.returncode != 0, "finalize-upgrade succeeded beside outdated nodes"
        cluster.inject_faults(cluster.random.sample(FAULTS, 2), 0)
        restart_nodes(cluster, nodes[middle:], is_outdated)
        cluster.inject_faults(cluster.random.sample(FAULTS, 1), 0)
    if is_below_archive_version:
        archived_count = cluster.sum_metric("tailwater_archived_streams")
        yield archived_count == 0, "streams were archived before the finalization"
    cluster.run_cluster_command("finalize-upgrade")
    [node] = cluster.choose_nodes(1)
    cluster.kill_process(node)
    cluster.outdated_nodes.add(node)
    cluster.start_node(node)
    yield (
        cluster.processes[node].wait(WAIT_TIMEOUT_SECONDS) != 0,
        "the previous program exited without an error",
    )
    cluster.outdated_nodes.clear()
    cluster.start_node(node)
    cluster.wait_until_replicated()
