"""While the object store stalls, tails of archived streams keep a tail of a hot stream from resubscribing.

A user follows 40 old conversations and one hot stream. The store stalls, and the group's leader
stops with SIGTERM. The control opens no tail on the old conversations.
"""

import json
import time

from support.clients import TEXT_HEADERS, EventReader
from support.cluster import IS_CONTROL, FaultCluster, run_test

from cluster_harness import Verdict, poll_until, retry_request, send_request, wait_until

NODES = [1, 2, 3]
ARCHIVE_SETTINGS = {
    "tiering.flush_interval": "1s",
    "tiering.archive_delay": "2s",
    "storage.archive_cache": "0B",
    "node.memory_budget": "512MiB",
}
OLD_NAMES = [f"user/7/~/old/{index}" for index in range(40)]
HOT_NAME = "user/7/~/hot"
MAX_DELIVERY_SECONDS = 30
OBSERVATION_SECONDS = 100
# A subscription without a change for 10 s is refreshed with the same priority as those of archived streams.
IDLE_SECONDS = 11


def measure_delivery(cluster: FaultCluster) -> Verdict:
    cluster.settings.update(ARCHIVE_SETTINGS)
    cluster.create_cluster(NODES, group_count=3072)
    # A running writer timeout keeps the rows of the stream local.
    retry_request(
        "PUT", cluster.get_stream_url(1, HOT_NAME), None, {**TEXT_HEADERS, "Stream-Writer-Timeout": "3600"}
    )
    cluster.create_archived_streams(OLD_NAMES)
    leader = cluster.inspect_stream(HOT_NAME)["leader"]
    gateway = next(node for node in NODES if node != leader)
    hot_url = cluster.get_stream_url(gateway, HOT_NAME)
    hot_reader = EventReader("GET", f"{hot_url}?offset=now&live=sse")
    if not IS_CONTROL:
        items = "".join(json.dumps({"stream": name, "offset": "now"}) + "\n" for name in OLD_NAMES)
        old_reader = EventReader("POST", f"{cluster.get_url(gateway)}/v1/read?live=sse", items)
        wait_until(
            lambda: old_reader.count_lines(b"content_type") == len(OLD_NAMES),
            "all tails are open",
        )
    time.sleep(IDLE_SECONDS)

    cluster.set_store_faults(stall=True)
    cluster.processes[leader].terminate()
    wait_until(
        lambda: send_request("GET", f"{cluster.get_url(leader)}/healthz", timeout=1).status == 0,
        "the leader has stopped",
    )
    producer_headers = {"Producer-Id": "p", "Producer-Epoch": "0", "Producer-Seq": "0"}
    retry_request("POST", hot_url, b"new-bytes", {**TEXT_HEADERS, **producer_headers})
    acknowledgement_time = time.monotonic()
    if send_request("GET", f"{hot_url}?offset=-1").body != b"new-bytes":
        raise RuntimeError("a plain read of the hot stream has failed")

    poll_until(
        lambda: hot_reader.has_ended or hot_reader.count_lines(b"new-bytes"), OBSERVATION_SECONDS, 0.05
    )
    delay = time.monotonic() - acknowledgement_time
    if hot_reader.count_lines(b"new-bytes"):
        result = "delivered the acknowledged append after"
    else:
        result = (
            "ended after" if hot_reader.has_ended else "was still open without the acknowledged append after"
        )
    return delay > MAX_DELIVERY_SECONDS, f"the tail of the hot stream {result} {delay:.1f} s"


run_test(measure_delivery)
