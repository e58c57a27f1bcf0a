"""Measures the rate and the CPU time of appends, and of their duplicates after a checkpoint.

Three nodes share all available cores but one. Each producer sends its window, and later repeats all of it.
"""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "tests" / "known-bugs"))
from cluster_harness import Cluster, Verdict, retry_request, run_test, send_request

NODES = [1, 2, 3]
STREAM_COUNT = 2_000
WINDOW_LENGTH = 64
APPEND_BYTES = 300
BATCH_LENGTH = 250
CONNECTION_COUNT = 8
# A model writes about 10 tokens a second, so a window spans several checkpoints.
APPEND_INTERVAL_SECONDS = 0.1
CHECKPOINT_WAIT_SECONDS = 8

# A stream's index and a sequence number.
Item = tuple[int, int]


def encode_item(item: Item) -> bytes:
    head = {"stream": f"s{item[0]}", "length": APPEND_BYTES, "content-type": "application/octet-stream"}
    head |= {"producer-id": f"producer-{item[0]}", "producer-epoch": 0, "producer-seq": item[1]}
    return json.dumps(head).encode() + b"\n" + os.urandom(APPEND_BYTES // 2).hex().encode()


def send_batch(url: str, items: list[Item], body: bytes) -> int:
    """Repeats `items` until each has its original offset. Returns the number of refusals."""
    lines = [json.loads(line) for line in send_request("POST", f"{url}/v1/batch", body).body.splitlines()]
    offsets = {line["index"]: line["stream-next-offset"] for line in lines if line["status"] in (200, 204)}
    for index, offset in offsets.items():
        assert int(offset.split("_")[1]) == (items[index][1] + 1) * APPEND_BYTES, f"{items[index]}: {offset}"
    refused = [item for index, item in enumerate(items) if index not in offsets]
    return len(refused) + send_batch(url, refused, b"\n".join(map(encode_item, refused))) if refused else 0


def read_cpu_seconds(cluster: Cluster) -> float:
    statuses = [
        Path(f"/proc/{process.pid}/stat").read_text().split() for process in cluster.processes.values()
    ]
    return sum(int(fields[13]) + int(fields[14]) for fields in statuses) / os.sysconf("SC_CLK_TCK")


def measure_rounds(cluster: Cluster, rounds: list[list[Item]], interval_seconds: float) -> str:
    batches = [
        [items[start : start + BATCH_LENGTH] for start in range(0, len(items), BATCH_LENGTH)]
        for items in rounds
    ]
    bodies = [[b"\n".join(map(encode_item, batch)) for batch in round_batches] for round_batches in batches]
    urls = [cluster.get_url(node) for node in NODES] * len(batches[0])
    start_time, start_cpu_seconds, refusal_count = time.monotonic(), read_cpu_seconds(cluster), 0
    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        for index in range(len(rounds)):
            time.sleep(max(0, start_time + index * interval_seconds - time.monotonic()))
            refusal_count += sum(executor.map(send_batch, urls, batches[index], bodies[index]))
    count = sum(map(len, rounds))
    rate = count / (time.monotonic() - start_time)
    microseconds = (read_cpu_seconds(cluster) - start_cpu_seconds) / count * 1e6
    return f"{rate:.0f}/s at {microseconds:.1f} us each, {refusal_count} refusals"


def measure_retries(cluster: Cluster) -> Verdict:
    cluster.settings["node.memory_budget"] = "1GiB"
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus - {max(cpus)} or cpus)
    cluster.create_cluster(NODES, group_count=48)
    os.sched_setaffinity(0, {max(cpus)})
    streams, sequences = range(STREAM_COUNT), range(WINDOW_LENGTH)
    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        list(
            executor.map(lambda index: retry_request("PUT", cluster.get_stream_url(1, f"s{index}")), streams)
        )
    rounds = [[(stream, sequence) for stream in streams] for sequence in sequences]
    appends = measure_rounds(cluster, rounds, APPEND_INTERVAL_SECONDS)
    time.sleep(CHECKPOINT_WAIT_SECONDS)
    duplicates = measure_rounds(
        cluster, [[(stream, sequence) for stream in streams for sequence in sequences]], 0
    )
    return False, f"appends: {appends}; duplicates: {duplicates}"


run_test(measure_retries)
