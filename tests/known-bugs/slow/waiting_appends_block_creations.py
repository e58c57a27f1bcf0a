"""While the store stalls, appends that wait for the archive's tables use the budget that creations of new
names need.

The empty storage.archive_cache stands for an archive that is larger than the cache. --control has the same
stall and writers, with bodies of 300 bytes. Run one copy at a time: it starts 1,300 threads.
"""

import threading
import time
from collections import Counter

from support.clients import (
    TEXT_HEADERS,
    describe_outcome,
    map_concurrently,
    require_status,
    send_pooled_request,
)
from support.cluster import IS_CONTROL, FaultCluster, run_test

from cluster_harness import Verdict

NODES = [1, 2, 3]
# Idle streams are uploaded, dropped from the disks and archived within about 10 s.
ARCHIVE_SETTINGS = {
    "tiering.flush_interval": "1s",
    "tiering.hot_retention": "0s",
    "tiering.archive_delay": "2s",
    "tiering.compaction_interval": "3s",
    "tiering.gc_grace": "2s",
    "tiering.gc_interval": "2s",
}
WRITER_COUNT = 1200
BODY_BYTES, CONTROL_BODY_BYTES = 30_000, 300
CREATIONS_PER_SECOND, CREATION_COUNT = 20, 500
MAX_FAILED_SHARE = 0.02


def test_creations(cluster: FaultCluster) -> Verdict:
    cluster.settings |= ARCHIVE_SETTINGS | {"storage.archive_cache": "0B"}
    cluster.create_cluster(NODES, group_count=12)
    archived_names = [f"old/{index}" for index in range(WRITER_COUNT)]
    map_concurrently(
        lambda name: require_status(cluster.send_to_stream("PUT", name, b"text"), 200, 201), archived_names
    )
    cluster.wait_until_archived(WRITER_COUNT)
    del cluster.settings["tiering.archive_delay"]
    cluster.restart_nodes(NODES)
    time.sleep(3)
    require_status(cluster.send_to_stream("PUT", "local", b"text"), 200, 201)
    cluster.set_store_faults(stall=True)

    is_finished, body = threading.Event(), b"x" * (CONTROL_BODY_BYTES if IS_CONTROL else BODY_BYTES)

    def retry_append(index):
        url = cluster.get_stream_url(NODES[index % 3], archived_names[index])
        while (
            not is_finished.is_set()
            and (reply := send_pooled_request("POST", url, body, TEXT_HEADERS)).status != 204
        ):
            time.sleep(float(reply.headers.get("retry-after", 1)))

    for index in range(WRITER_COUNT):
        threading.Thread(target=retry_append, args=(index,), daemon=True).start()
    start_time = time.monotonic()

    def create_and_append(index):
        node = NODES[index % 3]
        time.sleep(max(0, start_time + index / CREATIONS_PER_SECOND - time.monotonic()))
        creation = send_pooled_request(
            "PUT", cluster.get_stream_url(node, f"new/{index}"), b"text", TEXT_HEADERS
        )
        return creation, send_pooled_request(
            "POST", cluster.get_stream_url(node, "local"), b"text", TEXT_HEADERS
        )

    creations, appends = zip(
        *map_concurrently(create_and_append, range(CREATION_COUNT), thread_count=100), strict=False
    )
    is_finished.set()
    errors = Counter(describe_outcome(reply) for reply in creations if reply.status != 201)
    return errors.total() > MAX_FAILED_SHARE * CREATION_COUNT, (
        f"{errors.total()} of {CREATION_COUNT} creations failed {dict(errors)}; "
        f"{sum(reply.status != 204 for reply in appends)} of {CREATION_COUNT} appends to a local stream "
        "failed"
    )


run_test(test_creations)
