#!/usr/bin/env python3
"""Prints one JSON line a second with a node's metrics, its threads' CPU time and its machine's counters.

Usage: monitor_node.py URL PID_FILE SECONDS, with TAILWATER_TOKEN and TAILWATER_CA_FILE for an https:// URL.
A line has only the values that differ from the previous one's, or all after a restart.
peak_report.py reads them.
"""

import http.client
import json
import os
import ssl
import sys
import time
from collections import Counter
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]

Sample = dict[str, float]


def read_machine_counters() -> Sample:
    ticks = Path("/proc/stat").read_text().split()[1:]
    sample = {
        f"cpu:{state}": int(count) / os.sysconf("SC_CLK_TCK")
        for state, count in zip(CPU_STATES, ticks, strict=False)
    }
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    )
    counters = dict(zip(names, values, strict=True))
    return sample | {f"tcp:{name}": int(counters[name]) for name in ("InSegs", "OutSegs", "RetransSegs")}


def read_thread_times(pid: str) -> Sample:
    nanoseconds: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        pool = (task / "comm").read_text().rstrip("-0123456789\n")
        run_time, wait_time, _ = map(int, (task / "schedstat").read_text().split())
        nanoseconds.update({f"run:{pool}": run_time, f"wait:{pool}": wait_time})
    return {name: round(count / 1e9, 3) for name, count in nanoseconds.items()}


def fetch_metrics(connection: http.client.HTTPConnection) -> Sample:
    token = os.environ.get("TAILWATER_TOKEN")
    connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"} if token else {})
    lines = connection.getresponse().read().decode().splitlines()
    samples = (
        line.removeprefix("tailwater_").rsplit(" ", 1) for line in lines if line.startswith("tailwater_")
    )
    return {name: round(float(value), 4) for name, value in samples if "_bucket{" not in name}


def main() -> None:
    url, pid_path, seconds = sys.argv[1:]
    scheme, _, authority = url.partition("://")
    connection = http.client.HTTPConnection(authority, timeout=2)
    if scheme == "https":
        context = ssl.create_default_context(cafile=os.environ["TAILWATER_CA_FILE"])
        connection = http.client.HTTPSConnection(authority, timeout=2, context=context)
    previous: Sample = {}
    end_time = time.time() + float(seconds)
    while time.time() < end_time:
        time.sleep(1 - time.time() % 1)
        sample = {"time": round(time.time(), 3)} | read_machine_counters()
        try:
            pid = Path(pid_path).read_text().strip()
            sample |= read_thread_times(pid) | fetch_metrics(connection) | {"pid": int(pid)}
            if previous.get("pid") != sample["pid"]:
                previous = {}
        except (OSError, http.client.HTTPException):
            connection.close()
        print(
            json.dumps({name: value for name, value in sample.items() if previous.get(name) != value}),
            flush=True,
        )
        previous |= sample


if __name__ == "__main__":
    main()
