#!/usr/bin/env python3
"""Measures the last 50 messages of a cold 1 GiB stream beside those of short ones, and the cost of gzip.

Each round restarts the cluster, so that its first read of each stream finds nothing in a cache.
"""

import argparse
import gzip
import json
import random
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parents[2] / "tests"))

from launcher import fetch_body, run_dev_cluster, send_request, wait_until

MESSAGE_COUNT = 50
# A small object is fetched whole. This stream shares a larger one with another of its partition key.
SHARING_NAME = "shared/~/short"
MEASURED_BYTES = {"short": 64 << 10, SHARING_NAME: 64 << 10, "long": 1 << 30}
STREAM_BYTES = {"warm-up": 64 << 10, **MEASURED_BYTES, "conversation": 5_300_000}
MAX_APPEND_BYTES = 4 << 20
SETTINGS = ["tiering.flush_interval=1s", "tiering.hot_retention=0s", "node.threads=2"]
GROUP_COUNT = 16
WARM_READ_COUNT = 200


def generate_messages(seed: str) -> Iterator[dict[str, Any]]:
    """Yields text deltas of about 300 bytes, whose words follow Zipf's law."""
    generator = random.Random(seed)
    words = ["".join(generator.choices("etaoinshrdlucmfwyp", k=2 + index % 8)) for index in range(5000)]
    text = " ".join(generator.choices(words, [1 / rank for rank in range(1, 5001)], k=1_000_000))
    for index in range(sys.maxsize):
        start = generator.randrange(len(text) - 500)
        yield {"type": "text-delta", "id": index, "delta": text[start : start + generator.randrange(500)]}


def write_stream(url: str, byte_count: int) -> list[dict[str, Any]]:
    """Returns the last messages."""
    headers, messages = {"Content-Type": "application/json"}, generate_messages(url.rpartition("/")[2])
    assert send_request("PUT", url, headers=headers).status == 201
    while byte_count > 0:
        batch = [next(messages) for _ in range(max(MESSAGE_COUNT, min(byte_count, MAX_APPEND_BYTES) // 290))]
        body = json.dumps(batch, separators=(",", ":")).encode()
        # 503 means that nothing is stored.
        while (status := send_request("POST", url, body, headers).status) == 503:
            time.sleep(0.1)
        assert status == 204, status
        byte_count -= len(body)
    return batch[-MESSAGE_COUNT:]


def fetch_json(url: str) -> Any:
    return json.loads(fetch_body(url) or "null")


def is_cold(inspection_url: str) -> bool:
    hot_range = fetch_json(inspection_url)["hot_range"]
    return bool(hot_range["start"] == hot_range["end"])


def measure_read(url: str, headers: dict[str, str] | None = None) -> tuple[float, bytes]:
    """Returns the milliseconds and the body."""
    start_time = time.perf_counter()
    response = send_request("GET", url, headers=headers)
    assert response.status == 200, response
    return 1000 * (time.perf_counter() - start_time), response.body


def measure_round(
    cluster: dict[str, Any], names: list[str], expected: dict[str, Any], samples: dict[str, list[float]]
) -> None:
    store_url = cluster["object_store"]["url"]
    for name in ["warm-up", *names]:
        url = f"{cluster['nodes'][0]['url']}/v1/stream/{name}?tail_messages={MESSAGE_COUNT}"
        get_count = fetch_json(f"{store_url}/_stats")["get_count"]
        duration_ms, body = measure_read(url)
        assert json.loads(body) == expected[name], name
        if name in names:
            samples[f"cold ms, {name}"].append(duration_ms)
            samples[f"GETs, {name}"].append(fetch_json(f"{store_url}/_stats")["get_count"] - get_count)
            durations_ms = [measure_read(url)[0] for _ in range(WARM_READ_COUNT)]
            samples[f"cached ms, {name}"].append(statistics.median(durations_ms))
    url = f"{cluster['nodes'][0]['url']}/v1/stream/conversation"
    content = measure_read(url)[1]
    for coding in ("identity", "gzip"):
        duration_ms, body = measure_read(url, {"Accept-Encoding": coding})
        assert (gzip.decompress(body) if coding == "gzip" else body) == content
        samples[f"conversation ms, {coding}"].append(duration_ms)
        samples[f"conversation MB, {coding}"].append(len(body) / 1e6)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the tailwater executable")
    parser.add_argument("--port", type=int, help="the first port of the cluster")
    parser.add_argument("--rounds", type=int, default=15, help="restarts for each latency of the store")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        options = (arguments.program, Path(directory), GROUP_COUNT, SETTINGS, ["--nodes=1"], arguments.port)
        expected = {}
        with run_dev_cluster(*options) as cluster:
            node_url = cluster["nodes"][0]["url"]
            for name, byte_count in STREAM_BYTES.items():
                expected[name] = write_stream(f"{node_url}/v1/stream/{name}", byte_count)
                if name == SHARING_NAME:
                    assert (
                        fetch_body(f"{node_url}/v1/stream/{name}-2", "PUT", random.randbytes(1 << 20)) == b""
                    )
                wait_until(partial(is_cold, f"{node_url}/v1/inspect/{name}"), f"{name} is cold")
        for latency_ms in (0, 30):
            samples: dict[str, list[float]] = defaultdict(list)
            for index in range(arguments.rounds):
                Path(directory, "cluster.json").unlink(missing_ok=True)
                with run_dev_cluster(*options) as cluster:
                    faults = json.dumps({"latency_p50_ms": latency_ms, "latency_p99_ms": latency_ms}).encode()
                    assert fetch_body(f"{cluster['object_store']['url']}/_faults", "PUT", faults) is not None
                    measure_round(
                        cluster, random.Random(index).sample(list(MEASURED_BYTES), 3), expected, samples
                    )
            print(f"Store latency {latency_ms} ms: median, then each round")
            for label, values in sorted(samples.items()):
                print(f"{label:28} {statistics.median(values):7.2f}  ", *(f"{value:.2f}" for value in values))


if __name__ == "__main__":
    main()
