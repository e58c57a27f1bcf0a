#!/usr/bin/env python3
"""Records what clients send and receive under faults, and checks the record against each promise.

With PROGRAM, it starts a local cluster and injects the faults. With --endpoint, it only records: inject
faults by other means, and end them before --duration does. The exit code is 0 only if every check passes.
"""

import argparse
import asyncio
import contextlib
import pickle
import random
import resource
import shutil
import tempfile
from collections import Counter
from collections.abc import Awaitable
from pathlib import Path

from checks import CHECKS, Report, StreamChecker
from client import Client
from cluster import (
    ERASURE_DEADLINE_SECONDS,
    MEMORY_BUDGET_BYTES,
    WAIT_TIMEOUT_SECONDS,
    Cluster,
    ClusterOptions,
)
from counters import Counters
from erasure import check_erasure, create_canary
from faults import ALL_FAULTS, CUT_FAULTS, REFUSAL_FAULTS, SHORT_FAULTS, FaultyCluster
from feeds import FEED_CHECKS, Feed, check_feed_completeness, consume_feed
from history import Stream
from limits import check_large_requests, check_limits, check_writer_timeouts
from mutations import FEED_MUTATIONS, detect_feed_mutation, detect_mutation, list_mutation_names
from upgrade import upgrade_cluster
from workload import Workload

LOCAL_TIMEOUT_SECONDS = 40
"""The promised 30 s, plus a long-poll's wait and the longest pause of a node. The check is exact."""
BURST_REQUEST_COUNT = 3000
SHORT_LARGE_REQUEST_COUNT = 12
REMOTE_TIMEOUT_SECONDS = 25


async def wait_for_events(feed: Feed, streams: list[Stream]) -> None:
    """After the timeout, the check names the missing events."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while not all(is_received for is_received, _ in check_feed_completeness(feed, streams)):
                await asyncio.sleep(1)


async def record_history(
    workload: Workload, feed: Feed, faults: Awaitable[None], concurrency: int, report: Report
) -> None:
    consumers = asyncio.create_task(consume_feed(workload.client, feed, workload.prefix))
    batches = asyncio.create_task(workload.client.send_batches())
    counters = Counters()
    sampler = asyncio.create_task(counters.sample_nodes(workload.client))
    lifecycles = asyncio.create_task(workload.run_lifecycles(concurrency))
    try:
        await faults
        workload.is_stopping = True
        try:
            await asyncio.wait_for(lifecycles, WAIT_TIMEOUT_SECONDS)
        finally:
            # Without it, a stuck lifecycle would make the unread appends of other streams look lost.
            await asyncio.wait_for(workload.read_back_streams(), WAIT_TIMEOUT_SECONDS)
        await wait_for_events(feed, workload.streams)
        report.add_results("recovery", "", [(True, "")])
    except (RuntimeError, TimeoutError) as error:
        print(f"The run stops: {error!r}", flush=True)
        report.add_results("recovery", "the run did not finish", [(False, repr(error))])
    print(f"Counters: {dict(counters.totals)}")
    report.add_results("follower_reads", "too few", counters.check_follower_reads(workload.streams))
    for task in (batches, consumers, sampler):
        if task.done():
            task.result()


async def check_bursts(cluster: Cluster, report: Report, large_request_count: int) -> None:
    client = Client(cluster.endpoints, cluster.headers, LOCAL_TIMEOUT_SECONDS)
    try:
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            await check_writer_timeouts(client, report, BURST_REQUEST_COUNT)
            await check_limits(client, report, BURST_REQUEST_COUNT)
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            await check_large_requests(client, report, large_request_count)
    except TimeoutError:
        report.add_results("limits", "the bursts", [(False, f"exceeded {WAIT_TIMEOUT_SECONDS} s")])


def excuse_pauses(cluster: Cluster, streams: list[Stream]) -> None:
    for operation in (o for stream in streams for o in stream.operations + stream.ambiguous_operations):
        for endpoint, start_time, end_time in cluster.pauses:
            if endpoint == operation.endpoint:
                overlap = min(end_time, operation.end_time) - max(start_time, operation.start_time)
                operation.excused_seconds += max(0, overlap)


def has_code(streams: list[Stream], code: str) -> bool:
    return any(operation.code == code for stream in streams for operation in stream.operations)


def inject_faults(
    cluster: FaultyCluster, arguments: argparse.Namespace, streams: list[Stream], report: Report
) -> None:
    if arguments.previous_program:
        report.add_results("upgrade", "upgrade", upgrade_cluster(cluster))
    names, duration_seconds = (SHORT_FAULTS, 0) if arguments.short else (ALL_FAULTS, arguments.duration)
    cluster.inject_faults(names + CUT_FAULTS * arguments.cuts, duration_seconds)
    if not arguments.short:
        cluster.provoke_refusals(lambda code: has_code(streams, code))
    print(f"Faults: {dict(cluster.fault_counts)}")
    print(f"Archived streams, on all replicas: {cluster.sum_metric('tailwater_archived_streams'):.0f}")


def record_local_history(
    arguments: argparse.Namespace, directory: Path, feed: Feed, report: Report
) -> list[Stream]:
    random.seed(arguments.seed)
    options = ClusterOptions(
        arguments.program,
        directory,
        arguments.seed,
        arguments.nodes,
        arguments.groups,
        arguments.set,
        arguments.previous_program,
        has_zones=arguments.zones,
        is_secure=arguments.secure,
        has_cuts=arguments.cuts,
        erasure_deadline_seconds=arguments.erasure_deadline,
    )
    cluster = FaultyCluster(options)
    try:
        cluster.start_cluster()
        samples = create_canary(cluster, "old-canary"), create_canary(cluster, "live-canary")
        client = Client(cluster.endpoints, cluster.headers, LOCAL_TIMEOUT_SECONDS)
        workload = Workload(client, cluster.unauthorized_headers)
        faults = asyncio.to_thread(inject_faults, cluster, arguments, workload.streams, report)
        asyncio.run(record_history(workload, feed, faults, arguments.concurrency, report))
        if not report.violations["recovery"] and arguments.erasure_deadline == ERASURE_DEADLINE_SECONDS:
            report.add_results("erasure", "canary", check_erasure(cluster, *samples))
            cluster.wait_until_replicated()
            large_request_count = SHORT_LARGE_REQUEST_COUNT if arguments.short else BURST_REQUEST_COUNT
            # One Python process cannot complete thousands of TLS handshakes within the connect timeout.
            if not arguments.secure:
                asyncio.run(check_bursts(cluster, report, large_request_count))
            cluster.wait_until_replicated()
    finally:
        cluster.stop_cluster()
    excuse_pauses(cluster, workload.streams)
    for path in sorted(directory.glob("node-*.log")):
        has_diverged = b"state checksums of replicas differ" in path.read_bytes()
        report.add_results("state_checksums", path.name, [(not has_diverged, "reports a difference")])
    for node, peak_bytes in cluster.peak_memory_sizes:
        report.add_results(
            "memory", f"node {node}", [(peak_bytes <= MEMORY_BUDGET_BYTES, f"{peak_bytes} bytes")]
        )
    print(f"Peak resident memory: {max(size for _, size in cluster.peak_memory_sizes) >> 20} MiB")
    if arguments.short:
        return workload.streams
    report.add_results(
        "refusals_provoked",
        "no request got",
        ((has_code(workload.streams, code), code) for code in REFUSAL_FAULTS),
    )
    return workload.streams


def record_remote_history(arguments: argparse.Namespace, feed: Feed, report: Report) -> list[Stream]:
    workload = Workload(Client(arguments.endpoint.split(","), {}, REMOTE_TIMEOUT_SECONDS), {})
    faults = asyncio.sleep(arguments.duration)
    asyncio.run(record_history(workload, feed, faults, arguments.concurrency, report))
    return workload.streams


def check_history(streams: list[Stream], feed: Feed, names: list[str], report: Report) -> None:
    for stream in streams:
        checker = StreamChecker(stream)
        for name in names:
            report.add_results(name, stream.name, CHECKS[name](checker))
    for name, check_feed in FEED_CHECKS.items():
        report.add_results(name, "feed", check_feed(feed, streams))


def check_mutations(streams: list[Stream], feed: Feed, names: list[str], report: Report) -> None:
    for name in (name for check_name in names for name in list_mutation_names(check_name)):
        report.add_results("mutations_detected", name, [(detect_mutation(name, streams), "not detected")])
    for name in FEED_MUTATIONS:
        report.add_results(
            "mutations_detected", name, [(detect_feed_mutation(name, feed, streams), "not detected")]
        )


def print_report(streams: list[Stream], feed: Feed, report: Report) -> None:
    answers = Counter((o.kind, o.status, o.code) for stream in streams for o in stream.operations)
    print(f"\n{answers.total()} operations on {len(streams)} streams")
    for kind in sorted({kind for kind, _, _ in answers}):
        counts = [
            f"{key[1]} {key[2]}".strip() + f": {answers[key]}" for key in sorted(answers) if key[0] == kind
        ]
        print(f"  {kind:9}{', '.join(counts)}")
    resumed_count = sum(bool(o.partial_bytes) for stream in streams for o in stream.operations)
    print(f"{resumed_count} items resumed with partial_bytes")
    delays = sorted(o.answer_seconds for stream in streams for o in stream.operations if o.kind == "delivery")
    print(f"The longest of {len(delays)} awaited deliveries took {max(delays, default=0):.1f} s")
    print(f"{len(feed.events)} feed events, and {sum(size for size, _ in feed.trims)} bytes trimmed unread")
    print(f"\n{'Check':28}{'Comparisons':>12}{'Violations':>12}")
    for name, violations in report.violations.items():
        print(f"{name:28}{report.comparison_counts[name]:12}{len(violations):12}")
        for violation in violations[:3]:
            print(f"    {violation}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    target = parser.add_mutually_exclusive_group(required=True)
    target.add_argument("program", nargs="?", help="path of a release build of tailwater")
    target.add_argument("--endpoint", help="comma-separated URLs of nodes without TLS or tokens")
    parser.add_argument("--duration", type=int, default=170, help="seconds of faults")
    parser.add_argument("--short", action="store_true", help="inject each brief fault once, and no overload")
    parser.add_argument("--concurrency", type=int, default=24, help="streams that are written at once")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--zones", action="store_true", help="spread the nodes over three zones")
    parser.add_argument("--secure", action="store_true", help="use tokens and TLS, and skip the bursts")
    parser.add_argument("--cuts", action="store_true", help="also cut links; needs root and `unshare --net`")
    parser.add_argument("--previous-program", default="", help="start with this executable, and upgrade")
    parser.add_argument(
        "--erasure-deadline",
        type=int,
        default=ERASURE_DEADLINE_SECONDS,
        help="seconds; the feed keeps its events for a quarter of it. Another value skips erasure and bursts",
    )
    parser.add_argument("--groups", type=int, default=24)
    parser.add_argument("--seed", type=int, default=1, help="seeds the faults and the clients")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a node setting")
    return parser.parse_args()


def main() -> None:
    arguments, report = parse_arguments(), Report()
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    directory = Path(tempfile.mkdtemp(prefix="tailwater-promises-"))
    feed = Feed(retention_seconds=arguments.erasure_deadline // 4)
    if arguments.program:
        streams, names = record_local_history(arguments, directory, feed, report), list(CHECKS)
    else:
        # An unreachable machine cannot be told from a slow node.
        streams, names = (
            record_remote_history(arguments, feed, report),
            [n for n in CHECKS if n != "answer_time"],
        )
    check_history(streams, feed, names, report)
    # A short history may lack the rare operation that a mutation needs.
    if not arguments.short:
        check_mutations(streams, feed, [n for n in names if arguments.secure or n != "authorization"], report)
    print_report(streams, feed, report)
    if any(report.violations.values()):
        (directory / "history.pickle").write_bytes(pickle.dumps((streams, feed)))
        raise SystemExit(f"FAIL: the history and the logs are in {directory}")
    shutil.rmtree(directory)
    print("PASS")


if __name__ == "__main__":
    main()
