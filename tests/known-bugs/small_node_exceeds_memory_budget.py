"""In an overload, a node with less than 256 MiB for each worker exceeds node.memory_budget."""

from cluster_harness import Cluster, Verdict, poll_until, read_peak_memory_bytes, run_test

NODES = [1, 2, 3]
BUDGET_MIB = 96
# Includes the creation of the streams.
MAX_LOAD_SECONDS = 60


def test_overload(cluster: Cluster) -> Verdict:
    def read_max_peak_mib() -> int:
        return max(read_peak_memory_bytes(process.pid) or 0 for process in cluster.processes.values()) >> 20

    cluster.settings |= {"node.memory_budget": f"{BUDGET_MIB}MiB", "node.threads": 1}
    cluster.create_cluster(NODES, group_count=48)
    command = [cluster.program, "bench", "--endpoint", ",".join(map(cluster.get_url, NODES))]
    command += ["--workload", "spread", "--streams", "300000", "--rate", "100000", "--append-bytes", "20"]
    command += ["--duration", "30s", "--threads", "2", "--drain-timeout", "10s"]
    generator = cluster.spawn_process(command, "bench")
    poll_until(lambda: generator.poll() is not None or read_max_peak_mib() > BUDGET_MIB, MAX_LOAD_SECONDS)
    peak_mib = read_max_peak_mib()
    exit_statuses = [process.poll() for process in [*cluster.processes.values(), generator]]
    observation = f"peak of {peak_mib} of {BUDGET_MIB} MiB; exit statuses of nodes and load: {exit_statuses}"
    return peak_mib > BUDGET_MIB, observation


run_test(test_overload)
