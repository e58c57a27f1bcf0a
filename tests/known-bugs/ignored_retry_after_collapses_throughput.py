"""Beside clients with a timeout of 200 ms, those that ignore Retry-After halve the overload throughput."""

import json
import os
import signal
import time

from cluster_harness import Cluster, Verdict, run_test

NODES = [1, 2, 3]
# Above the capacity of three nodes that share one core.
APPENDS_PER_SECOND = 40_000
LOAD_SECONDS = 24
MEASURED_SECONDS = 10


def measure_stored_rate(cluster: Cluster, retry_policy: str) -> float:
    """Returns the appends per second at the end of a load, three quarters of which have `retry_policy`."""
    command = [cluster.program, "bench", "--endpoint", ",".join(map(cluster.get_url, NODES))]
    command += ["--routing=leader", "--share-connections", "--batch-interval=1ms", "--timer-resolution=1ms"]
    command += ["--threads=1", "--warmup=0s", f"--duration={LOAD_SECONDS}s", "--drain-timeout=2s"]
    options_by_name = {
        "main": [f"--rate={APPENDS_PER_SECOND * 3 // 4}", f"--retry-policy={retry_policy}"],
        "short": [f"--rate={APPENDS_PER_SECOND // 4}", "--request-timeout=200ms"],
    }
    paths = {name: cluster.directory / f"{retry_policy}-{name}.json" for name in options_by_name}
    generators = [
        cluster.spawn_process([*command, *options, f"--json={paths[name]}"], "generators")
        for name, options in options_by_name.items()
    ]
    time.sleep(3)
    for signal_number in (signal.SIGSTOP, signal.SIGCONT):
        for process in cluster.processes.values():
            process.send_signal(signal_number)
        time.sleep(2)
    for generator in generators:
        generator.wait()
    timelines = [json.loads(path.read_text())["timeline"] for path in paths.values()]
    seconds = [
        second for line in timelines for second in line[LOAD_SECONDS - MEASURED_SECONDS : LOAD_SECONDS]
    ]
    return sum(second["acknowledgement"]["count"] for second in seconds) / MEASURED_SECONDS


def test_ignored_retry_after(cluster: Cluster) -> Verdict:
    cluster.settings["node.memory_budget"] = "1GiB"
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cpus)})
    cluster.create_cluster(NODES)
    os.sched_setaffinity(0, cpus - {max(cpus)} or cpus)
    control_rate = measure_stored_rate(cluster, "retry-after")
    rate = measure_stored_rate(cluster, "immediate")
    observation = f"stored {rate:.0f} appends/s, against {control_rate:.0f} if all clients obey Retry-After"
    return rate < control_rate / 2, observation


run_test(test_ignored_retry_after)
