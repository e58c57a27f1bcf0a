#!/usr/bin/env python3
"""Slows down and later stalls the object store of a local cluster under chat traffic and cold reads.

All counts have the proportions of the peak: 400,000 appends/s, 20 million streams, 2 million idle tails,
2,500 history reads/s and 3,072 groups. An archive of larger streams, which exceeds the caches, gets four
times as many reads as the history. One node lags during the stall, and the load continues after it.

Fails unless the load generators report no violation and no failed write with a drain timeout of 30 s, every
node stays within its memory budget, the slow store does not delay the chat, and the backlog drains before
the load ends. `--slow 0 --stall 0` injects no fault, and shows whether the machine can carry `--rate`.
"""

import argparse
import json
import os
import re
import signal
import statistics
import subprocess
import time
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from soak import MIB, read_memory_bytes, send_request, start_cluster

STORE_LATENCY = {"latency_p50_ms": 20, "latency_p99_ms": 200}
SLOW_STORE_LATENCY = {"latency_p50_ms": 1200, "latency_p99_ms": 2000}
ARCHIVE_STREAM_BYTES = 30_000
# The fractions of the stall between which the last node is paused. It first catches up without the store.
PAUSE_INTERVALS = [(1 / 6, 2 / 6), (5 / 6, 1)]
SETUP_SECONDS = 30
SAMPLE_SECONDS = 10
METRIC_NAMES = ["untiered_bytes", "tiering_cold_reads_total", "installed_snapshots_total", "ready"]


@dataclass
class Sample:
    """The `METRIC_NAMES` of each running node, at `seconds` after the start of the load."""

    seconds: int
    metrics: dict[str, list[int]]


def get_slow_seconds(arguments: argparse.Namespace) -> range:
    """Returns when the store is slow. It is then healthy for as long, until the stall."""
    return range(arguments.before - 2 * arguments.slow, arguments.before - arguments.slow)


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the idle and the total time of the CPUs that this process may use."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [[int(field) for field in row[1:9]] for row in rows if row[0] in names]
    return sum(row[3] + row[4] for row in ticks), sum(map(sum, ticks))


def fetch_metrics(nodes: list[dict[str, Any]]) -> dict[str, list[int]]:
    texts = [send_request(node["url"] + "/metrics").decode() for node in nodes]
    return {
        name: [
            sum(map(int, re.findall(rf"^tailwater_{name}(?:{{.*}})? (\d+)$", text, re.M))) for text in texts
        ]
        for name in METRIC_NAMES
    }


def inject_faults(arguments: argparse.Namespace, cluster: dict[str, Any], start_time: int) -> list[Sample]:
    """Runs until the load ends, and prints a row for each sample."""
    nodes, samples, cpu_ticks = cluster["nodes"], [], read_cpu_ticks()
    print("| Second | Faults | Resident MiB | Untiered MiB | Cold reads | Snapshots | Ready | Idle CPU |")
    for seconds in range(0, arguments.before + arguments.stall + arguments.after + 1, SAMPLE_SECONDS):
        time.sleep(max(0, start_time + seconds - time.time()))
        fraction = (seconds - arguments.before) / arguments.stall if arguments.stall else -1
        is_stalled = 0 <= fraction < 1
        is_paused = any(start <= fraction < end for start, end in PAUSE_INTERVALS)
        is_slow = seconds in get_slow_seconds(arguments)
        latency = SLOW_STORE_LATENCY if is_slow else STORE_LATENCY
        send_request(cluster["object_store"]["url"] + "/_faults", {**latency, "stall": is_stalled})
        os.kill(nodes[-1]["pid"], signal.SIGSTOP if is_paused else signal.SIGCONT)
        metrics = fetch_metrics(nodes[:-1] if is_paused else nodes)
        samples.append(Sample(seconds, metrics))
        earlier_ticks, cpu_ticks = cpu_ticks, read_cpu_ticks()
        cells = [
            seconds,
            "stall, pause" if is_paused else "stall" if is_stalled else "slow" if is_slow else "",
            [read_memory_bytes(node, "VmRSS") // MIB for node in nodes],
            [byte_count // MIB for byte_count in metrics["untiered_bytes"]],
            *(metrics[name] for name in METRIC_NAMES[1:]),
            f"{(cpu_ticks[0] - earlier_ticks[0]) / max(1, cpu_ticks[1] - earlier_ticks[1]):.0%}",
        ]
        print("|", " | ".join(map(str, cells)), "|", flush=True)
    return samples


def check_samples(arguments: argparse.Namespace, samples: list[Sample]) -> list[str]:
    """Returns a message for each failed check."""
    failures = []
    earlier_samples = [sample for sample in samples if sample.seconds <= arguments.before]
    if not all(earlier_samples[-1].metrics["tiering_cold_reads_total"]):
        failures.append("a node had served no cold read before the stall")
    if not all(samples[-1].metrics["ready"]):
        failures.append("a node was not ready when the load ended")
    usual_bytes = max(max(sample.metrics["untiered_bytes"]) for sample in earlier_samples)
    drain_times = [
        sample.seconds - arguments.before - arguments.stall
        for sample in samples
        if sample.seconds >= arguments.before + arguments.stall
        and max(sample.metrics["untiered_bytes"]) <= usual_bytes
    ]
    if drain_times:
        print(f"The backlog was at most {usual_bytes // MIB} MiB again {drain_times[0]} s after the stall")
    else:
        failures.append(f"untiered_bytes did not return to {usual_bytes} before the load ended")
    return failures


def check_chat_latency(arguments: argparse.Namespace, report_path: Path) -> list[str]:
    """Compares the median second's delivery p99 during and after the slow interval with that before it."""
    slow_seconds = get_slow_seconds(arguments)
    if not slow_seconds:
        return []
    p99_values = [row["delivery"]["p99_ms"] for row in json.loads(report_path.read_text())["timeline"]]
    bounds = [0, slow_seconds.start, slow_seconds.stop, arguments.before]
    normal_ms, slow_ms, later_ms = (
        statistics.median(p99_values[start:end]) for start, end in pairwise(bounds)
    )
    summary = f"p99 {normal_ms:.0f} ms before, {slow_ms:.0f} during and {later_ms:.0f} after the slow store"
    print(summary)
    return [summary] if max(slow_ms, later_ms) > max(3 * normal_ms, 50) else []


def run_load(
    arguments: argparse.Namespace, cluster: dict[str, Any], processes: list[subprocess.Popen[Any]]
) -> list[str]:
    """Returns a message for each failed check."""
    directory, rate = Path(cluster["nodes"][0]["data_dir"]).parent, arguments.rate
    endpoints = ",".join(node["url"] for node in cluster["nodes"])
    bench = [arguments.program, "bench", "--endpoint", endpoints, "--routing=leader", "--threads=1"]
    bench += ["--batch-interval=1ms", "--timer-resolution=1ms", "--drain-timeout=30s", "--warmup=0s"]
    bench += ["--share-connections", "--streams-per-connection=10000"]
    commands = {"chat": [*bench, f"--rate={rate}", f"--idle-tails={rate * 5}", "--read-back"]}
    # The three block caches together have 6% of one node's memory budget.
    archive_stream_count = arguments.memory_mib * MIB * 2 // 3 // ARCHIVE_STREAM_BYTES
    for name, stream_count, stream_bytes, read_rate in [
        ("history", rate * 50, 300, rate // 160),
        ("archive", archive_stream_count, ARCHIVE_STREAM_BYTES, rate // 40),
    ]:
        reader, record_path = [*bench, "--rate=0", f"--streams={stream_count}"], directory / f"{name}.record"
        setup_options = [f"--initial-bytes={stream_bytes}", "--duration=0s", f"--save-record={record_path}"]
        subprocess.run([*reader, *setup_options], check=True, stdout=subprocess.DEVNULL)
        commands[name] = [*reader, f"--from-record={record_path}", f"--history-rate={read_rate}"]

    start_time = int(time.time()) + SETUP_SECONDS
    schedule = [
        f"--start-at={start_time}",
        f"--duration={arguments.before + arguments.stall + arguments.after}s",
    ]
    generators = {}
    for name, command in commands.items():
        with open(directory / f"{name}.log", "w") as log:
            report_option = f"--json={directory / name}.json"
            generators[name] = subprocess.Popen([*command, *schedule, report_option], stdout=log, stderr=log)
        processes.append(generators[name])
    try:
        failures = check_samples(arguments, inject_faults(arguments, cluster, start_time))
    finally:
        os.kill(cluster["nodes"][-1]["pid"], signal.SIGCONT)

    for name, generator in generators.items():
        exit_code = generator.wait()
        # Omits the timeline, which has a row for each second.
        print(f"\n{name}:\n" + (directory / f"{name}.log").read_text().split("\n\n", 1)[-1])
        report = json.loads((directory / f"{name}.json").read_text())
        counts = f"{report['failed_write_count']} failed writes, violations {report['violation_counts']}"
        print(f"{name}: {counts}")
        if exit_code != 0:
            failures.append(f"the {name} generator exited with {exit_code}: {counts}")
    failures += check_chat_latency(arguments, directory / "chat.json")
    peak_bytes = [read_memory_bytes(node, "VmHWM") for node in cluster["nodes"]]
    print(f"Peak resident MiB: {[byte_count // MIB for byte_count in peak_bytes]} of {arguments.memory_mib}")
    if max(peak_bytes) > arguments.memory_mib * MIB:
        failures.append(
            f"a node used {max(peak_bytes)} bytes; node.memory_budget is {arguments.memory_mib} MiB"
        )
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", help="path of the tailwater binary")
    for name, default, description in [
        ("rate", 25_000, "appends per second"),
        ("before", 170, "seconds of load before the stall"),
        ("slow", 40, "seconds of a slow store, which ends as long before the stall"),
        ("stall", 600, "seconds of the stall"),
        ("after", 300, "seconds of load after the stall"),
        ("memory-mib", 2048, "node.memory_budget"),
        ("threads", 1, "node.threads"),
        ("port", 4437, "client port of the first node"),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=f"{description} (default {default})")
    parser.add_argument("--data-dir", type=Path, help="keeps the logs and reports (default: a temporary one)")
    arguments = parser.parse_args()
    if arguments.before <= 2 * arguments.slow:
        parser.error(f"--before {arguments.before} must exceed twice --slow {arguments.slow}")
    settings = [
        f"node.memory_budget={arguments.memory_mib}MiB",
        f"node.threads={arguments.threads}",
        "node.busy_polling=false",
        "tiering.hot_retention=10s",
    ]
    group_count = max(3, 3072 * arguments.rate // 400_000)
    with start_cluster(arguments.program, group_count, arguments.port, settings, arguments.data_dir) as (
        cluster,
        processes,
    ):
        failures = run_load(arguments, cluster, processes)
    if failures:
        raise SystemExit("FAILED: " + "; ".join(failures))
    print("Passed")


if __name__ == "__main__":
    main()
