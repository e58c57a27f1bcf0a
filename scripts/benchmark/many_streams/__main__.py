"""Measures the row archive on three nodes whose disks could not hold their streams' rows.

Usage: python3 scripts/benchmark/many_streams PROGRAM DIRECTORY [STEP...]

The steps run in order, and print JSON lines. The processes keep running until the step `destroy`, so a
later call can continue. Without steps, it measures at 20 and 200 million streams. That needs root for the
loop devices, ten cores, 14 GB in DIRECTORY and 40 GB in --store-directory. Any wrong answer ends the run.

  create        starts the cluster, and an empty one for comparison
  load=COUNT    creates streams until there are COUNT
  settle        waits until all streams are archived
  wait=SECONDS  only prints the usage of disks, memory and the store, as every step does
  latency       compares the latency of creations and chat with the empty cluster's
  restart       kills and starts each node, which also applies a changed --set
  rebuild       empties one node's disk
  outage        sends requests during an outage of the store
  round-trips   counts the store's round trips for first reads
  expire        lets archived streams expire, which reads all tables
  verify        reads a sample back, appends to it, and repeats its old appends
  destroy       stops all processes, and deletes their data
"""

import argparse
import time
from collections.abc import Callable
from pathlib import Path

import steps

from cluster import Cluster

MEASUREMENT_STEPS = "settle restart latency outage round-trips rebuild verify expire"
DEFAULT_STEPS = f"create load=20000000 {MEASUREMENT_STEPS} load=200000000 {MEASUREMENT_STEPS} destroy"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", help="path of the tailwater executable")
    parser.add_argument("directory", type=lambda path: Path(path).resolve(), help="for disk images and logs")
    parser.add_argument("steps", nargs="*", default=DEFAULT_STEPS.split())
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a node setting")
    for name, default, description in [
        ("store-directory", Path("/dev/shm/many-streams"), "for the objects"),
        ("disk-mb", 4400, "size of each node's file system"),
        ("groups", 36, "at 200 million streams, each is as large as one of 3,072 at 17 billion"),
        ("archive-delay", "60s", "tiering.archive_delay"),
        ("chat-duration", "20s", "of each run of the step `latency`"),
        ("port", 15437, "first of 20 loopback ports"),
        ("node-cpus", "0-2 3-5 6-8", "a CPU list for each node"),
        ("generator-cpus", "9", "CPU list of the load generators and the store"),
    ]:
        parser.add_argument(
            f"--{name}", type=type(default), default=default, help=f"{description} ({default})"
        )
    return parser.parse_intermixed_args()


def main() -> None:
    options = parse_options()
    cluster = Cluster(options, "full", options.port, options.archive_delay)
    # With the same delay, it would archive the streams of its first run, and look all later names up.
    empty_cluster = Cluster(options, "empty", options.port + 10, "1d")

    def for_both_clusters(action: Callable[[Cluster], None]) -> None:
        action(cluster)
        action(empty_cluster)

    actions: dict[str, Callable[..., None]] = {
        "create": lambda: for_both_clusters(Cluster.create),
        "load": lambda count: steps.create_streams(cluster, int(count)),
        "settle": lambda: steps.wait_for_archive(cluster),
        "wait": lambda seconds: time.sleep(int(seconds)),
        "latency": lambda: steps.compare_latency(cluster, empty_cluster),
        "restart": lambda: steps.restart_nodes(cluster),
        "rebuild": lambda: steps.rebuild_node(cluster),
        "outage": lambda: steps.check_outage(cluster),
        "round-trips": lambda: steps.count_round_trips(cluster),
        "expire": lambda: steps.expire_streams(cluster),
        "verify": lambda: steps.verify_streams(cluster),
        "destroy": lambda: for_both_clusters(Cluster.destroy),
    }
    parsed_steps = [step.split("=") for step in options.steps]
    if unknown_names := [name for name, *_ in parsed_steps if name not in actions]:
        raise SystemExit(f"unknown steps {unknown_names}; expected some of {list(actions)}")
    with steps.print_usage_periodically(cluster):
        for name, *arguments in parsed_steps:
            actions[name](*arguments)


main()
