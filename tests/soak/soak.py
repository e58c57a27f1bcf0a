#!/usr/bin/env python3
"""Turns a local cluster's data over under node kills and store faults, and prints its resource use.

Fails unless the load generator verifies every byte, the first node stays within MAX_PEAK_MIB, and the
bucket ends with only its catalog object.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parents[1]))
from launcher import run_dev_cluster

MIB = 1 << 20
MEMORY_BUDGET_MIB = 512
"""The least that two workers accept."""
MAX_PEAK_MIB = 256
SETTINGS = [
    "tiering.flush_interval=1s",
    "tiering.hot_retention=0s",
    "tiering.compaction_interval=2s",
    "tiering.gc_interval=2s",
    "tiering.gc_grace=0s",
    "streams.erasure_deadline=60s",
    f"node.memory_budget={MEMORY_BUDGET_MIB}MiB",
    "node.threads=2",
]
FAULTS = {
    "error_rate": 0.05,
    "ambiguous_error_rate": 0.05,
    "corrupt_read_rate": 0.02,
    "latency_p50_ms": 20,
    "latency_p99_ms": 300,
}
SAMPLE_SECONDS = 20


def send_request(url: str, body: object = None) -> bytes:
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(
        urllib.request.Request(url, data, method="PUT" if data else "GET"), timeout=30
    ) as response:
        return bytes(response.read())


@contextlib.contextmanager
def start_cluster(
    program: str, group_count: int, port: int, settings: list[str], data_directory: Path | None = None
) -> Iterator[tuple[dict[str, Any], list[subprocess.Popen[Any]]]]:
    """Yields the `cluster.json` of `tailwater dev`, and the list of processes to terminate afterwards."""
    with (
        tempfile.TemporaryDirectory() as directory,
        run_dev_cluster(
            program, data_directory or Path(directory), group_count, settings, port=port
        ) as cluster,
    ):
        processes: list[subprocess.Popen[Any]] = []
        try:
            yield cluster, processes
        finally:
            for process in reversed(processes):
                process.terminate()
                process.wait()


def measure_directory_bytes(directory: Path) -> int:
    total = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def read_memory_bytes(node: dict[str, Any], field_name: str) -> int:
    return (
        int(re.findall(rf"{field_name}:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[0]) << 10
    )


def print_sample(label: str, cluster: dict[str, Any]) -> None:
    """Reports the first node, which is never killed."""
    node = cluster["nodes"][0]
    sizes = [read_memory_bytes(node, "VmRSS")] + [
        measure_directory_bytes(Path(node["data_dir"]) / name) for name in ["wal", "hot", "rows"]
    ]
    stats = json.loads(send_request(cluster["object_store"]["url"] + "/_stats"))
    cells = [f"{size / MIB:.1f}" for size in [*sizes, stats["stored_bytes"]]]
    print("|", " | ".join([label, *cells, str(stats["object_count"])]), "|", flush=True)


def list_excess_keys(cluster: dict[str, Any], run_count: int) -> list[str]:
    """Returns all keys but one catalog, probe, heartbeat, version, and record of each run, node and group."""
    keys: list[str] = json.loads(send_request(cluster["object_store"]["url"] + "/_keys"))
    pattern = re.compile(r"/(cluster\.json$|probe$|cluster-versions/|owners/|positions/\d+/|references/\d+/)")
    expected_keys = {match[1]: key for key in keys if (match := pattern.search(key))}
    run_keys = [key for key in keys if "/runs/" in key][:run_count]
    return sorted(set(keys) - {*expected_keys.values(), *run_keys})


def run_load(
    arguments: argparse.Namespace, cluster: dict[str, Any], processes: list[subprocess.Popen[Any]]
) -> None:
    faults_url = cluster["object_store"]["url"] + "/_faults"
    endpoints = ",".join(node["url"] for node in cluster["nodes"])
    options = ["--endpoint", endpoints, "--rate", str(arguments.rate), "--duration", f"{arguments.duration}s"]
    bench = subprocess.Popen([arguments.program, "bench", *options], stdout=subprocess.PIPE, text=True)
    processes.append(bench)
    start_time = time.monotonic()
    for index in range(arguments.duration // SAMPLE_SECONDS):
        send_request(faults_url, {"stall": True} if index % 3 == 1 else FAULTS)
        node = cluster["nodes"][1 + index % 2]
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(4)
        processes.append(subprocess.Popen(node["command"], stderr=subprocess.DEVNULL))
        node["pid"] = processes[-1].pid
        send_request(faults_url, FAULTS)
        time.sleep(max(0, start_time + (index + 1) * SAMPLE_SECONDS - time.monotonic()))
        print_sample(f"{(index + 1) * SAMPLE_SECONDS} s", cluster)
    report, _ = bench.communicate()
    end_time = time.monotonic()
    run_count = len(cluster["nodes"]) + arguments.duration // SAMPLE_SECONDS
    while (excess_keys := list_excess_keys(cluster, run_count)) and time.monotonic() < end_time + 180:
        time.sleep(SAMPLE_SECONDS)
        print_sample(f"{time.monotonic() - end_time:.0f} s after the load", cluster)
    print(report, send_request(cluster["object_store"]["url"] + "/_stats").decode())
    if bench.returncode != 0 or excess_keys:
        raise SystemExit(f"bench exited with {bench.returncode}, and the bucket still has {excess_keys}")
    if (peak_bytes := read_memory_bytes(cluster["nodes"][0], "VmHWM")) > MAX_PEAK_MIB * MIB:
        raise SystemExit(f"a node used {peak_bytes} bytes; MAX_PEAK_MIB is {MAX_PEAK_MIB}")
    print(f"Peak resident memory: {peak_bytes // MIB} MiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="path of the tailwater binary")
    for name, default in [
        ("duration", 240),
        ("retention", 20),
        ("rate", 3000),
        ("groups", 48),
        ("port", 4437),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    settings = [*SETTINGS, f"streams.retention={arguments.retention}s"]
    with start_cluster(arguments.program, arguments.groups, arguments.port, settings) as (cluster, processes):
        print("| Time | Resident MiB | WAL MiB | Hot MiB | Rows MiB | Bucket MiB | Objects |")
        run_load(arguments, cluster, processes)


if __name__ == "__main__":
    main()
