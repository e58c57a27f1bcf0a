"""A merge of the row archive ignores the reserve of a disk that also holds the bucket, and uses all free
space.

One node with the default bucket, `objects/`, is filled by appends until it answers 503. One small stream is
then deleted. The control never archives its streams.
"""

import base64
import json
import os
import subprocess
import time
from collections import Counter

from support.clients import map_concurrently, require_success, send_text_request
from support.cluster import IS_CONTROL, FaultCluster, run_test

from cluster_harness import Verdict, retry_request, run_shell, wait_until

URL = "http://127.0.0.1:4437"
DISK_MIB = 1400
# Large records give about 210 MiB of tables with few streams. So do 0.7 to 3 million typical ones.
STREAM_COUNT = 10_000
PRODUCERS_PER_STREAM = 110
ERASURE_DEADLINE_SECONDS = 60
# The floor of erasure on such a disk, from journal/erasure-plans.md.
MIN_FREE_MIB = 40


def send_with_retries(method: str, path: str, body: bytes | None = None):
    for _ in range(300):
        response = send_text_request(method, f"{URL}/v1/{path}", body)
        if response.status not in (0, 503, 504):
            break
        time.sleep(0.2)
    return require_success(response)


def create_stream_with_producers(index: int) -> None:
    send_with_retries("PUT", f"stream/chat/{index}", b"x")
    items = []
    for _ in range(PRODUCERS_PER_STREAM):
        item = {"stream": f"chat/{index}", "length": 1, "content-type": "text/plain", "producer-epoch": 0}
        item |= {"producer-id": base64.b64encode(os.urandom(192)).decode(), "producer-seq": 0}
        items.append(json.dumps(item).encode() + b"\nx\n")
    send_with_retries("POST", "batch", b"".join(items))


def start_single_node(cluster: FaultCluster) -> subprocess.Popen[bytes]:
    cluster.mount_tmpfs(1, DISK_MIB)
    run_shell("mount -t tmpfs tmpfs /dev/shm")
    settings = {
        "node.data_dir": cluster.get_data_directory(1),
        "node.threads": 1,
        "node.memory_budget": "256MiB",
        "tiering.archive_delay": "3650d" if IS_CONTROL else "8s",
        "streams.erasure_deadline": f"{ERASURE_DEADLINE_SECONDS}s",
    }
    options = [f"--set={key}={value}" for key, value in settings.items()]
    process = cluster.spawn_process([cluster.program, "server", *options], "node-1")
    cluster.hosts[1], cluster.get_url = 1, lambda _: URL
    retry_request("GET", f"{URL}/healthz")
    cluster.run_command("init", "--groups", "1")
    wait_until(lambda: cluster.is_ready(1), "the node is ready")
    return process


def reproduce_bug(cluster: FaultCluster) -> Verdict:
    process = start_single_node(cluster)
    map_concurrently(create_stream_with_producers, range(STREAM_COUNT), thread_count=4)
    cluster.wait_until_archived(0 if IS_CONTROL else STREAM_COUNT)
    # Replaced tables and objects leave the disk.
    time.sleep(ERASURE_DEADLINE_SECONDS / 2)

    bulk_count = refusal_count = 0
    while refusal_count < 10:
        response = send_text_request("PUT", f"{URL}/v1/stream/bulk/{bulk_count}", os.urandom(4 << 20))
        if response.headers.get("stream-error-code") == "hot_budget_exhausted":
            refusal_count += 1
            time.sleep(1)
        elif response.status != 503:
            bulk_count, refusal_count = bulk_count + 1, 0
            require_success(response)
    initial_free_mib = min_free_mib = cluster.get_free_mib(1)
    print(
        f"appends are refused after {bulk_count} streams of 4 MiB, with {initial_free_mib} MiB free",
        flush=True,
    )

    send_with_retries("DELETE", "stream/chat/0")
    end_time = time.time() + ERASURE_DEADLINE_SECONDS
    while time.time() < end_time:
        min_free_mib = min(min_free_mib, cluster.get_free_mib(1))
        time.sleep(0.1)
    read_status = send_text_request("GET", f"{URL}/v1/stream/chat/1").status
    # Deleting streams is the only way to free the disk.
    deletion_statuses = []
    while len(deletion_statuses) < ERASURE_DEADLINE_SECONDS and 204 not in deletion_statuses:
        deletion_statuses.append(send_text_request("DELETE", f"{URL}/v1/stream/bulk/0").status)
        time.sleep(1)
    print(*cluster.read_log(1)[-8:], sep="\n")
    return min_free_mib < MIN_FREE_MIB, (
        f"the free space fell from {initial_free_mib} to {min_free_mib} MiB, and is "
        f"{cluster.get_free_mib(1)} MiB now; a read gets "
        f"{read_status}, and DELETE, once a second, gets {dict(Counter(deletion_statuses))}; "
        f"the node's exit status is {process.poll()}"
    )


run_test(reproduce_bug)
