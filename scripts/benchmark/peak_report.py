#!/usr/bin/env python3
"""Attributes a run's slow deliveries to nodes, seconds and stages.

Reads the merged report of `tailwater bench`, and the output of monitor_node.py. See docs/benchmarking.md.
"""

import argparse
import bisect
import json
import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

# The upper bounds of an endpoint's counts in the report.
LATENCY_BOUNDS_MS = [12, 25, 50, 100, 200, 400, 800]
# The values of a sample that begin at zero in each process.
PROCESS_COUNTER = re.compile(r"^(run|wait):|_(total|sum|count)($|\{)")
# A second is degraded if its p99 exceeds that of the first phase's median second by this factor.
DEGRADED_FACTOR = 3
PERCENTILE_FRACTIONS = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999, "p9999_ms": 0.9999, "max_ms": 1}

Sample = defaultdict[str, float]
Column = Callable[[Sample, Sample], float]


def build_rate(*names: str, factor: float = 1) -> Column:
    return lambda first, last: (
        factor * sum(last[name] - first[name] for name in names) / (last["time"] - first["time"])
    )


def build_mean_ms(name: str) -> Column:
    total, count = build_rate(f"{name}_seconds_sum"), build_rate(f"{name}_seconds_count")
    return lambda first, last: 1000 * total(first, last) / (count(first, last) or 1)


def build_gauge(name: str, factor: float = 1) -> Column:
    return lambda _, last: factor * last[name]


# CPU times are in percent of one core, and stages in ms.
COLUMNS: dict[str, Column] = {
    "appends": build_rate("appends_total"),
    "idle": build_rate("cpu:idle", "cpu:iowait", factor=100),
    "stolen": build_rate("cpu:steal", factor=100),
    "worker": build_rate("run:worker", factor=100),
    "waiting": build_rate("wait:worker", factor=100),
    "chkpt": build_rate("run:checkpoint", factor=100),
    "backgr": build_rate("run:background", "run:compaction", factor=100),
    "segments": build_rate("tcp:InSegs", "tcp:OutSegs"),
    "retrans": build_rate("tcp:RetransSegs"),
    "cycle": build_gauge("cycle_seconds", 1000),
    "append": build_mean_ms("append_duration"),
    "queue": build_mean_ms("append_queue"),
    "forward": build_mean_ms("append_forward"),
    "commit": build_mean_ms("append_commit"),
    "sync": build_mean_ms("wal_sync"),
    "deliver": build_mean_ms("delivery_delay"),
    "weight": build_gauge("leader_weight"),
    "leaders": build_gauge("leaders"),
    "moves": build_rate("raft_transfers_total"),
    "tails": build_gauge("http_tails"),
}


def load_samples(path: Path, start_time: int) -> dict[int, Sample]:
    """Returns the samples by their second of the run. Counters continue across restarts."""
    samples, sample, offsets = {}, Sample(float), {}
    for line in path.read_text().splitlines():
        changes = json.loads(line)
        if "pid" in changes:
            offsets = {name: value for name, value in sample.items() if PROCESS_COUNTER.search(name)}
        sample.update({name: value + offsets.get(name, 0) for name, value in changes.items()})
        samples[int(sample["time"]) - start_time] = sample.copy()
    return samples


def compute_columns(samples: dict[int, Sample], seconds: range) -> list[float]:
    present = [second for second in range(seconds.start, seconds.stop + 1) if second in samples]
    if len(present) < 2:
        return [0.0] * len(COLUMNS)
    return [column(samples[present[0]], samples[present[-1]]) for column in COLUMNS.values()]


def print_header(title: str) -> None:
    print(f"\n{title:24}{'slow':>8}{'p50':>7}{'p99':>7}" + "".join(f" {name:>7.7}" for name in COLUMNS))


def print_row(label: str, slow_count: int, latency: dict[str, float], values: list[float]) -> None:
    percentiles = "".join(f"{latency[name]:7.0f}" if latency else " " * 7 for name in ("p50_ms", "p99_ms"))
    print(
        f"{label:24}{slow_count:8}{percentiles}"
        + "".join(f" {value:7.{int(value < 100)}f}" for value in values)
    )


def compute_percentiles(rows: list[dict[str, Any]]) -> dict[str, float]:
    """Returns the delivery latency over several rows of the report's timeline."""
    counts: Counter[int] = Counter()
    for row in rows:
        counts.update(dict(row["delivery"]["buckets"]))
    latencies = sorted(counts)
    ranks = list(accumulate(counts[latency] for latency in latencies))
    return {
        name: latencies[bisect.bisect_left(ranks, fraction * ranks[-1])] / 1000 if ranks else 0
        for name, fraction in PERCENTILE_FRACTIONS.items()
    }


def load_phases(path: Path) -> dict[str, range]:
    lines = [line.split() for line in path.read_text().splitlines()]
    return {name: range(int(start), int(end)) for (start, name), (end, _) in pairwise(lines)}


def print_phases(timeline: list[dict[str, Any]], phases: dict[str, range]) -> None:
    """`recovered` is the time from the phase's start to the end of its last degraded second."""
    p99s = [row["delivery"]["p99_ms"] or math.inf for row in timeline]
    normal_seconds = next(iter(phases.values()))
    limit = DEGRADED_FACTOR * statistics.median(p99s[normal_seconds.start : normal_seconds.stop])
    names = [
        "acked/s",
        "p50",
        "p99",
        "p99.9",
        "p99.99",
        "slowest",
        "worst p99",
        "errors",
        "degraded",
        "recovered",
    ]
    print(f"\n{f'degraded: over {limit:.0f} ms':24}" + "".join(f"{name:>10}" for name in names))
    for name, seconds in phases.items():
        rows, phase_p99s = (values[seconds.start : seconds.stop] for values in (timeline, p99s))
        degraded = [index + 1 for index, p99 in enumerate(phase_p99s) if p99 > limit]
        values = [
            sum(row["acknowledgement"]["count"] for row in rows) / len(seconds),
            *compute_percentiles(rows).values(),
            max(phase_p99s, default=0),
            sum(row["error_count"] for row in rows),
            len(degraded),
            max(degraded, default=0),
        ]
        print(f"{name:24}" + "".join(f"{value:10.0f}" for value in values))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("monitors", nargs="+", metavar="HOST:PORT=FILE")
    parser.add_argument("--start-at", type=int, required=True, help="the generators' --start-at")
    parser.add_argument("--slow-ms", type=int, default=50, choices=LATENCY_BOUNDS_MS)
    parser.add_argument("--rows", type=int, default=10, help="rows of each table")
    parser.add_argument("--node", help="print every second of this HOST:PORT")
    parser.add_argument("--phases", type=Path, help="print each phase of this file, such as peak-phases.txt")
    options = parser.parse_args()
    report = json.loads(options.report.read_text())
    paths = dict(monitor.split("=", 1) for monitor in options.monitors)
    nodes = {node: load_samples(Path(path), options.start_at) for node, path in paths.items()}
    measured = range(
        int(report["warmup_seconds"]), int(report["warmup_seconds"] + report["duration_seconds"])
    )
    first_slow_index = LATENCY_BOUNDS_MS.index(options.slow_ms) + 1

    def count_slow(node: str, seconds: range) -> int:
        rows = report["endpoints"][node]["timeline"][seconds.start : seconds.stop]
        return sum(sum(counts[first_slow_index:]) for counts in rows)

    def print_node(label: str, node: str, seconds: range, latency: dict[str, float]) -> None:
        print_row(label, count_slow(node, seconds), latency, compute_columns(nodes[node], seconds))

    def print_cluster(label: str, seconds: range, latency: dict[str, float]) -> None:
        columns = zip(*(compute_columns(samples, seconds) for samples in nodes.values()), strict=True)
        slow_count = sum(count_slow(node, seconds) for node in nodes)
        print_row(label, slow_count, latency, [statistics.mean(column) for column in columns])

    if options.node:
        print_header(f"{options.node} in second")
        for second in measured:
            print_node(str(second), options.node, range(second, second + 1), {})
        return
    if options.phases:
        phases = load_phases(options.phases)
        print_phases(report["timeline"], phases)
        print_header("phases (mean node)")
        for name, seconds in phases.items():
            print_cluster(
                name, seconds, compute_percentiles(report["timeline"][seconds.start : seconds.stop])
            )
    print_header("nodes")
    print_cluster("mean", measured, report["main"]["delivery"])
    ranking = sorted(nodes, key=lambda node: -count_slow(node, measured))
    for node in [*ranking[: options.rows], ranking[len(ranking) // 2], ranking[-1]]:
        print_node(node, node, measured, report["endpoints"][node]["delivery"])
    print_header("seconds (mean node)")
    step = max(1, len(measured) // options.rows)
    for second in measured[::step]:
        rows = report["timeline"][second : second + step]
        latency = max((row["delivery"] for row in rows), key=lambda histogram: histogram["p99_ms"])
        print_cluster(f"{second}, worst of {step}", range(second, second + step), latency)
    print_header("one node in one second")
    cells = [(node, range(second, second + 1)) for node in nodes for second in measured]
    for node, seconds in sorted(cells, key=lambda cell: -count_slow(*cell))[: options.rows]:
        print_node(f"{node} in {seconds.start}", node, seconds, {})


if __name__ == "__main__":
    main()
