"""Searches the bucket and the disks for incompressible bytes of a deleted stream and of a live one."""

import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path

from cluster import ERASURE_DEADLINE_SECONDS, Cluster

CANARY_BYTES = 600_000
MATCH_BYTES = 24


def create_canary(cluster: Cluster, name: str) -> bytes:
    """Returns a sample from the middle of the stream, where its blocks hold no other stream's bytes."""
    data = os.urandom(CANARY_BYTES)
    cluster.wait_until(
        f"{name} exists", lambda: cluster.fetch_body(f"/v1/stream/{name}", "PUT", data) is not None
    )
    return data[CANARY_BYTES // 2 :][: 2 * MATCH_BYTES]


def contains_sample(content: bytes, sample: bytes) -> bool:
    """The boundary between two WAL sectors can split one half, but not both."""
    return sample[:MATCH_BYTES] in content or sample[MATCH_BYTES:] in content


def find_files(cluster: Cluster, samples: list[bytes], subdirectory: str = "") -> list[Path]:
    """Pauses all processes, because bytes that move between two files could escape the search."""
    paths = []
    with cluster.pause_processes(list(cluster.processes)):
        for parent, _, names in os.walk(cluster.directory / subdirectory):
            for path in (Path(parent, name) for name in names if "quarantine" not in parent):
                with contextlib.suppress(FileNotFoundError):
                    content = path.read_bytes()
                    paths += [path for sample in samples if contains_sample(content, sample)]
    return paths


def check_erasure(cluster: Cluster, old_sample: bytes, live_sample: bytes) -> Iterator[tuple[bool, object]]:
    """Deletes `old-canary`, which has been through the faults, and `new-canary`, which is still hot."""
    new_sample = create_canary(cluster, "new-canary")
    yield bool(find_files(cluster, [new_sample])), "the search misses a hot stream"
    for name in ["old-canary", "new-canary"]:
        yield cluster.fetch_body(f"/v1/stream/{name}", "DELETE") is not None, f"DELETE of {name} failed"
    time.sleep(ERASURE_DEADLINE_SECONDS)
    paths = find_files(cluster, [old_sample, new_sample])
    yield not paths, f"deleted bytes remain in {paths}"
    yield bool(find_files(cluster, [live_sample], "objects")), "the search misses a cold stream"
