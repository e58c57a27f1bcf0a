"""The steps of the measurement. Each prints its results as JSON lines."""

import contextlib
import json
import random
import shutil
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from sample import TTL_SECONDS, SampleStream, extend_sample, load_sample, map_concurrently, save_sample

from cluster import NODE_INDEXES, STORE_LATENCY, Cluster, send_request, wait_until

ROUND_STREAM_COUNT, RECORDED_STREAM_COUNT, SAMPLE_STREAM_COUNT = 4_000_000, 4000, 200
CREATION_OPTIONS = ["--rate=0", "--warmup=0s", "--duration=0s", "--drain-timeout=5m"]
# More concurrency makes commits slower, so that evictions fall behind and the disks fill.
BULK_OPTIONS = ["--concurrency=1200", "--timer-resolution=2ms"]
CHAT_OPTIONS = ["--rate=20000", "--turns=1", "--batch-interval=1ms", "--warmup=4s"]
USAGE_INTERVAL_SECONDS = 5
ROUND_TRIP_MS = 200
EXPIRING_STREAM_COUNT, SHORT_TTL_SECONDS = 500, 300


def print_result(step: str, **values: object) -> None:
    print(json.dumps({"step": step, "time": round(time.time())} | values), flush=True)


@contextlib.contextmanager
def print_usage_periodically(cluster: Cluster) -> Iterator[None]:
    stop_event = threading.Event()

    def print_usage() -> None:
        while not stop_event.wait(USAGE_INTERVAL_SECONDS):
            with contextlib.suppress(OSError):
                print_result("usage", **cluster.measure_usage())

    thread = threading.Thread(target=print_usage)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def summarize_chat(report: dict[str, Any]) -> dict[str, object]:
    summary = {
        f"{kind}_{percentile}": report["main"][kind][percentile]
        for kind in ("creation", "delivery")
        for percentile in ("p50_ms", "p99_ms")
    }
    return summary | {"errors": report["errors"]}


def create_streams(cluster: Cluster, total_count: int) -> None:
    """Creates streams in rounds until the cluster has `total_count`. Half have a TTL, and most are empty."""
    with cluster.prioritize_background_threads(), ThreadPoolExecutor() as executor:
        while (missing_count := total_count - (initial_count := cluster.fetch_max_metric("streams"))) > 0:
            start_time = time.time()
            empty_count = min(missing_count, ROUND_STREAM_COUNT)
            options = [*CREATION_OPTIONS, *BULK_OPTIONS, f"--streams={(empty_count + 1) // 2}"]
            recorded_options = [
                f"--streams={RECORDED_STREAM_COUNT}",
                "--initial-bytes=300",
                "--concurrency=8",
            ]
            recorded_options.append(f"--save-record={cluster.directory}/{initial_count}.record")
            sample_future = executor.submit(extend_sample, cluster, SAMPLE_STREAM_COUNT)
            futures = [
                executor.submit(cluster.run_bench, *options),
                executor.submit(cluster.run_bench, *options, f"--header=Stream-TTL:{TTL_SECONDS}"),
                executor.submit(cluster.run_bench, *CREATION_OPTIONS, *recorded_options),
            ]
            sample_future.result()
            reports = [future.result() for future in futures]
            created_count = SAMPLE_STREAM_COUNT + sum(report["setup_stream_count"] for report in reports)
            errors: Counter[str] = sum((Counter(report["errors"]) for report in reports), Counter())
            rate = round(created_count / (time.time() - start_time))
            print_result("load", created_streams=created_count, streams_per_second=rate, errors=errors)


def wait_for_archive(cluster: Cluster) -> None:
    """Returns once every stream is archived."""
    start_time = time.time()
    wait_until(lambda: cluster.fetch_max_metric("archived_streams") == cluster.fetch_max_metric("streams"), 1)
    print_result("settle", seconds=round(time.time() - start_time), **cluster.measure_usage())


def compare_latency(cluster: Cluster, empty_cluster: Cluster) -> None:
    """Alternates between the clusters. A cold run begins without page cache, as if the rows exceeded it."""
    for _ in range(3):
        for target, is_cold in [(empty_cluster, False), (cluster, False), (cluster, True)]:
            for index in NODE_INDEXES:
                (target.drop_page_cache if is_cold else target.fill_page_cache)(index)
            report = target.run_bench(*CHAT_OPTIONS, f"--duration={cluster.options.chat_duration}")
            print_result("latency", cluster=target.name, is_cold=is_cold, **summarize_chat(report))


def wait_for_node(cluster: Cluster, index: int) -> None:
    wait_until(lambda: send_request(cluster.ports[index], "GET", "/readyz").status == 200)


def wait_for_replicas(cluster: Cluster) -> None:
    def is_replicated() -> bool:
        status = json.loads(cluster.run_cluster_command("status", "--json"))
        return bool(
            status["groups_available"] == status["groups_total"] and not status["groups_under_replicated"]
        )

    wait_until(is_replicated, 0.2)


def restart_nodes(cluster: Cluster) -> None:
    """Kills each node in turn, and starts it without page cache."""
    for index in NODE_INDEXES:
        cluster.kill_process(f"node-{index}")
        cluster.drop_page_cache(index)
        start_time = time.time()
        cluster.start_node(index)
        wait_for_node(cluster, index)
        print_result("restart", node=index, ready_seconds=round(time.time() - start_time, 2))
        time.sleep(3)
        wait_for_replicas(cluster)


def rebuild_node(cluster: Cluster) -> None:
    """Empties the last node's disk. Its new rows have no superseded versions."""
    index = NODE_INDEXES[-1]
    cluster.kill_process(f"node-{index}")
    shutil.rmtree(cluster.get_data_directory(index))
    start_time = time.time()
    cluster.start_node(index)
    wait_until(
        lambda: cluster.fetch_metrics(index)["installed_snapshots_total"] >= cluster.options.groups, 0.2
    )
    wait_for_replicas(cluster)
    wait_for_node(cluster, index)
    seconds = round(time.time() - start_time, 1)
    received_mb = cluster.fetch_metrics(index)["snapshot_received_bytes_total"] // 10**6
    print_result("rebuild", seconds=seconds, received_mb=received_mb, **cluster.measure_usage())


def check_outage(cluster: Cluster) -> None:
    """Sends chat, creations and requests for archived streams while the store answers 503."""
    streams = random.sample(load_sample(cluster), 64)
    cluster.set_store_faults({"outage": True})
    try:
        with ThreadPoolExecutor() as executor:
            chat_future = executor.submit(
                cluster.run_bench, *CHAT_OPTIONS, "--duration=30s", "--streams=20000"
            )
            outcomes = map_concurrently(lambda stream: stream.probe_in_outage(cluster), streams)
            report = chat_future.result()
    finally:
        cluster.set_store_faults(STORE_LATENCY)
    map_concurrently(lambda stream: stream.check_content(cluster), streams)
    statuses = Counter(outcome for stream_outcomes in outcomes for outcome in stream_outcomes)
    print_result(
        "outage", statuses=statuses, created_streams=report["setup_stream_count"], **summarize_chat(report)
    )


def count_round_trips(cluster: Cluster) -> None:
    """Times first reads on a store with a constant latency, for archived streams and for revived ones."""

    def time_read(stream: SampleStream) -> int:
        start_time = time.time()
        stream.check_content(cluster)
        return round((time.time() - start_time) * 1000 / ROUND_TRIP_MS)

    # The bytes of the older half have left the disks if the load took twice tiering.hot_retention.
    streams = load_sample(cluster)
    streams = random.sample(streams[: len(streams) // 2], 80)
    cluster.set_store_faults({"latency_p50_ms": ROUND_TRIP_MS})
    try:
        for stream in streams[1::2]:
            response = stream.send_with_retries(cluster, "POST", {"Stream-Keep-Alive": "true"})
            stream.require(response.status == 204, "keep-alive", response)
        counts = [time_read(stream) for stream in streams]
    finally:
        cluster.set_store_faults(STORE_LATENCY)
    print_result("round-trips", archived=Counter(counts[0::2]), local_rows=Counter(counts[1::2]))


def expire_streams(cluster: Cluster) -> None:
    """Lets streams with a short TTL expire in the archive, for which every group reads all its tables."""
    stream_count, start_time = cluster.fetch_max_metric("streams"), time.time()
    ttl_option = f"--header=Stream-TTL:{SHORT_TTL_SECONDS}"
    cluster.run_bench(*CREATION_OPTIONS, f"--streams={EXPIRING_STREAM_COUNT}", ttl_option)
    wait_for_archive(cluster)
    wait_until(lambda: cluster.fetch_max_metric("streams") == stream_count, 1)
    late_seconds = round(time.time() - start_time - SHORT_TTL_SECONDS)
    print_result("expire", late_seconds=late_seconds, **cluster.measure_usage())


def verify_streams(cluster: Cluster) -> None:
    """Reads the recorded streams back. The sample also gets appends, old retries and creations."""
    streams = load_sample(cluster)
    try:
        map_concurrently(lambda stream: stream.check_all(cluster), streams)
    finally:
        save_sample(cluster, streams)
    # An interrupted round leaves an empty record.
    record_paths = [path for path in cluster.directory.glob("*.record") if path.stat().st_size > 0]
    reports = [cluster.run_bench("verify", str(path)) for path in record_paths]
    read_count = sum(report["read_back_stream_count"] for report in reports)
    print_result("verify", sample_streams=len(streams), recorded_streams=read_count)
