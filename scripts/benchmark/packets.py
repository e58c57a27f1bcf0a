#!/usr/bin/env python3
"""Counts the TCP segments, bytes and CPU time of an append when many nodes share a few cores.

Starts a local cluster, runs `tailwater bench` against it, and reads each socket's counters with `ss`.
Options after `--` replace the default workload. See docs/performance.md.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

DEFAULT_WORKLOAD = "--rate 34000 --routing leader --threads 12"
IDLE_SECONDS, WARMUP_SECONDS = 3, 7

# The local and the remote port of a socket, and its counters.
Sockets = dict[tuple[int, int], Counter[str]]


def read_sockets(first_port: int, last_port: int) -> Sockets:
    ranges = " or ".join(f"( {end} >= {first_port} and {end} <= {last_port} )" for end in ("sport", "dport"))
    output = subprocess.check_output(["ss", "-tinHO", "state", "established", ranges], text=True)
    sockets: Sockets = {}
    for line in output.splitlines():
        local_port, remote_port = (int(address.rpartition(":")[2]) for address in line.split()[2:4])
        fields = re.findall(r" (\w+):(\d+)", line)
        sockets[local_port, remote_port] = Counter({name: int(value) for name, value in fields})
    return sockets


def get_cpu_seconds(pids: list[int]) -> float:
    statistics = (Path(f"/proc/{pid}/stat").read_text().split() for pid in pids)
    return sum(int(fields[13]) + int(fields[14]) for fields in statistics) / os.sysconf("SC_CLK_TCK")


def measure_rates(first_port: int, pids: list[int], seconds: float) -> Counter[tuple[str, str]]:
    """Returns each kind's segments and bytes, and the nodes' CPU seconds, for each second."""
    client_ports = range(first_port, first_port + len(pids))
    last_port = first_port + 2 * len(pids) - 1
    start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds(pids)
    start_sockets = read_sockets(first_port, last_port)
    time.sleep(max(0.0, start_time + seconds - time.monotonic()))
    seconds, cpu_seconds = time.monotonic() - start_time, get_cpu_seconds(pids) - start_cpu_seconds
    rates: Counter[tuple[str, str]] = Counter()
    for (local_port, remote_port), counters in read_sockets(first_port, last_port).items():
        counts = counters - start_sockets.get((local_port, remote_port), Counter())
        if local_port in client_ports:
            # A connection that carries tails sends more than it receives.
            kind = "deliveries" if counts["bytes_sent"] > counts["bytes_received"] else "acknowledgements"
        else:
            kind = "requests" if remote_port in client_ports else "peer messages"
        rates[kind, "segments"] += counts["data_segs_out"]
        rates[kind, "bytes"] += counts["bytes_sent"]
        side = "peer" if kind == "peer messages" else "client"
        rates[f"bare {side} ACKs", "segments"] += counts["segs_out"] - counts["data_segs_out"]
    rates["nodes", "cpu"] += cpu_seconds  # type: ignore[assignment]
    return Counter({key: count / seconds for key, count in rates.items()})  # type: ignore[misc]


def print_results(idle: Counter[tuple[str, str]], rates: Counter[tuple[str, str]], report: dict) -> None:
    seconds = report["timeline"][WARMUP_SECONDS : WARMUP_SECONDS + int(report["duration_seconds"])]
    append_rate = sum(second["acknowledgement"]["count"] for second in seconds) / len(seconds)
    rates["(idle traffic)", "segments"] = sum(rate for (_, unit), rate in idle.items() if unit == "segments")
    rates["(idle traffic)", "bytes"] = idle["peer messages", "bytes"]
    kinds = sorted({kind for kind, unit in rates if unit == "segments"})
    for kind in kinds:
        segment_count, byte_count = (rates[kind, unit] / append_rate for unit in ("segments", "bytes"))
        print(f"{kind:18} {segment_count:6.2f} segments {byte_count:6.0f} B")
    segment_count = sum(rates[kind, "segments"] for kind in kinds[1:]) / append_rate
    latency = report["main"]["delivery"]
    print(
        f"{append_rate:.0f} appends/s, {segment_count:.2f} segments and "
        f"{rates['nodes', 'cpu'] / append_rate * 1e6:.0f} us each, p50 {latency['p50_ms']:.1f} ms, "
        f"p99 {latency['p99_ms']:.1f} ms, violations {report['violation_counts']}"
    )


def run_benchmark(options: argparse.Namespace, directory: Path) -> int:
    settings = ["node.threads=1", "node.busy_polling=false", "node.memory_budget=512MiB", *options.set]
    cluster_command = ["taskset", "-c", options.node_cpus, options.program, "dev", "--zones", "3"]
    cluster_command += [f"--nodes={options.nodes}", f"--port={options.port}", f"--data-dir={directory}"]
    cluster_command += [f"--set={setting}" for setting in settings]
    endpoints = ",".join(f"http://127.0.0.1:{options.port + index}" for index in range(options.nodes))
    load_command = ["taskset", "-c", options.generator_cpus, options.generator or options.program, "bench"]
    load_command += [
        f"--endpoint={endpoints}",
        f"--warmup={WARMUP_SECONDS}s",
        f"--duration={options.seconds}s",
    ]
    load_command += [f"--json={directory}/report.json", *(options.workload or DEFAULT_WORKLOAD.split())]
    log_path = directory / "dev.log"
    with log_path.open("w") as log, subprocess.Popen(cluster_command, stdout=log, stderr=log) as cluster:
        try:
            while not (directory / "cluster.json").exists():
                if cluster.poll() is not None:
                    raise SystemExit(log_path.read_text())
                time.sleep(0.1)
            pids = [node["pid"] for node in json.loads((directory / "cluster.json").read_text())["nodes"]]
            time.sleep(IDLE_SECONDS)
            idle_rates = measure_rates(options.port, pids, IDLE_SECONDS)
            with subprocess.Popen(load_command, stdout=subprocess.DEVNULL) as generator:
                time.sleep(WARMUP_SECONDS)
                rates = measure_rates(options.port, pids, options.seconds)
        finally:
            cluster.terminate()
    print_results(idle_rates, rates, json.loads((directory / "report.json").read_text()))
    return generator.returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/tailwater", help="the nodes' executable")
    parser.add_argument("--generator", help="the generator's executable (default: --program)")
    parser.add_argument("--nodes", type=int, default=36)
    parser.add_argument("--node-cpus", default="0-5", help="the CPUs that all nodes share")
    parser.add_argument("--generator-cpus", default="6-17")
    parser.add_argument("--port", type=int, default=15437, help="the first of 3 * NODES + 1 free ports")
    parser.add_argument("--seconds", type=int, default=10, help="the length of the measurement")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a node setting")
    parser.add_argument(
        "workload", nargs="*", help=f"options of `tailwater bench` (default: {DEFAULT_WORKLOAD})"
    )
    with tempfile.TemporaryDirectory() as directory:
        return run_benchmark(parser.parse_args(), Path(directory))


if __name__ == "__main__":
    raise SystemExit(main())
