"""Twenty readers of one object for which the store answers 503 SlowDownRead make cold reads of intact streams
fail.

MinIO gives that answer for an object that has lost its read quorum. A proxy gives that answer here.
--control has the same unreadable object and readers, but the store answers 500 InternalError.
"""

import os
import threading
import time
from collections import Counter

from support.clients import BINARY_HEADERS, map_concurrently, require_status, send_pooled_request
from support.cluster import IS_CONTROL, FaultCluster, print_event, run_test
from support.store_proxy import start_store_proxy

from cluster_harness import Verdict, wait_until

NODES = [1, 2, 3]
DAMAGED_READER_COUNT = 20
READS_PER_SECOND, READ_COUNT = 50, 1500
MAX_FAILED_SHARE = 0.02
SLOW_DOWN_BODY = (
    b'<?xml version="1.0" encoding="UTF-8"?>\n<Error><Code>SlowDownRead</Code>'
    b"<Message>Resource requested is unreadable, please reduce your request rate</Message></Error>"
)


def test_unreadable_object(cluster: FaultCluster) -> Verdict:
    uploaded_paths, unreadable_paths = set(), set()

    def intercept_request(request):
        if request.command == "PUT" and request.path.split("/")[4] == "0":
            uploaded_paths.add(request.path)
        if request.command == "GET" and request.path in unreadable_paths:
            return (
                (500, b"<Error><Code>InternalError</Code></Error>") if IS_CONTROL else (503, SLOW_DOWN_BODY)
            )
        return None

    start_store_proxy(cluster, intercept_request)
    cluster.settings |= {
        "tiering.flush_interval": "1s",
        "tiering.hot_retention": "0s",
        "tiering.compaction_interval": "5h",
    }
    cluster.create_cluster(NODES, group_count=12)

    def is_cold(name):
        hot_range = cluster.inspect_stream(name)["hot_range"]
        return hot_range["start"] == hot_range["end"]

    # One partition key puts these streams into one group, and so into one object.
    damaged_names = [f"user/1/~/chat/{index}" for index in range(DAMAGED_READER_COUNT)]
    for name in damaged_names:
        require_status(cluster.send_to_stream("PUT", name, os.urandom(50_000), BINARY_HEADERS), 201)
    wait_until(lambda: all(map(is_cold, damaged_names)), "the first streams are uploaded")
    damaged_paths = set(uploaded_paths)

    contents = {f"chat/{index}": os.urandom(70_000) for index in range(READ_COUNT)}
    map_concurrently(
        lambda name: require_status(
            cluster.send_to_stream("PUT", name, contents[name], BINARY_HEADERS), 200, 201
        ),
        contents,
    )
    wait_until(lambda: all(map(is_cold, list(contents)[-100:])), "all streams are uploaded")
    # The restart after the next checkpoint leaves no copy on the disks or in memory.
    time.sleep(8)
    cluster.restart_nodes(NODES)
    time.sleep(5)
    print_event(f"damaging {len(damaged_paths)} object(s)")
    unreadable_paths.update(damaged_paths)

    is_finished, damaged_statuses = threading.Event(), Counter()

    def retry_damaged_read(name):
        while not is_finished.is_set():
            reply = send_pooled_request("GET", cluster.get_stream_url(1, name) + "?offset=-1")
            damaged_statuses[reply.status] += 1
            time.sleep(float(reply.headers.get("retry-after", 1)))

    for name in damaged_names:
        threading.Thread(target=retry_damaged_read, args=(name,), daemon=True).start()
    start_time = time.monotonic()

    def read_intact_stream(index):
        name = f"chat/{index}"
        time.sleep(max(0, start_time + index / READS_PER_SECOND - time.monotonic()))
        request_time = time.monotonic()
        reply = send_pooled_request("GET", cluster.get_stream_url(NODES[index % 3], name) + "?offset=-1")
        if reply.status == 200 and reply.body != contents[name]:
            raise RuntimeError(f"{name} has wrong bytes")
        return reply.status, time.monotonic() - request_time

    results = map_concurrently(read_intact_stream, range(READ_COUNT), thread_count=200)
    is_finished.set()
    if set(damaged_statuses) != {503}:
        raise RuntimeError(f"expected only 503 for the damaged streams, got {damaged_statuses}")
    failed_count = sum(status != 200 for status, _ in results)
    p90_ms = 1000 * sorted(duration for _, duration in results)[READ_COUNT * 9 // 10]
    return failed_count > MAX_FAILED_SHARE * READ_COUNT, (
        f"{failed_count} of {READ_COUNT} cold reads of intact streams failed (p90 {p90_ms:.0f} ms), "
        f"beside {damaged_statuses[503]} reads of the unreadable object"
    )


run_test(test_unreadable_object)
