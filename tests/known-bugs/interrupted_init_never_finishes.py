"""Nodes that are killed during `cluster init`, once the first has saved its identity, never become ready."""

from cluster_harness import Cluster, Verdict, kill_processes, poll_until, run_test

NODES = [1, 2, 3]
MAX_ATTEMPT_COUNT = 20


def interrupt_init(cluster: Cluster, attempt: int) -> bool:
    """Returns whether the nodes were killed after node 1 had saved its identity, and before any had a WAL."""
    cluster.settings["object_store.url"] = f"s3://bucket/attempt-{attempt}"
    for node in NODES:
        cluster.wipe_node(node)
    cluster.start_nodes(NODES)
    client = cluster.start_command("init", "--groups", "12")
    has_identity = poll_until((cluster.get_data_directory(1) / "identity.backup").exists, 30, interval=0)
    kill_processes([*cluster.processes.values(), client])
    return has_identity and not any((cluster.get_data_directory(node) / "wal").exists() for node in NODES)


def test_interrupted_init(cluster: Cluster) -> Verdict:
    cluster.start_store()
    if not any(interrupt_init(cluster, attempt) for attempt in range(MAX_ATTEMPT_COUNT)):
        return False, f"none of {MAX_ATTEMPT_COUNT} kills came at the intended step"
    cluster.start_nodes(NODES)
    client = cluster.start_command("init", "--groups", "12")
    is_ready = poll_until(lambda: all(map(cluster.is_ready, NODES)), 45)
    return not is_ready, f"ready within 45 s: {is_ready}; exit status of the second init: {client.poll()}"


run_test(test_interrupted_init)
