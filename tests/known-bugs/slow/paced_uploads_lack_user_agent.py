"""Behind a gateway that refuses requests without a User-Agent, a store outage of 6 s stops uploads for good.

The gateway answers 403 to such requests, as common web application firewall rules do. --control omits that
rule.
"""

import os
import time
from collections import Counter

from support.clients import require_status, send_pooled_request
from support.cluster import IS_CONTROL, FaultCluster, print_event, run_test
from support.store_proxy import start_store_proxy

from cluster_harness import Verdict, poll_until, wait_until

NODES = [1, 2, 3]
RECOVERY_TIMEOUT_SECONDS = 90


def test_user_agent(cluster: FaultCluster) -> Verdict:
    is_store_down, anonymous_requests = False, Counter()

    def intercept_request(request):
        if is_store_down:
            return 502, b"Bad Gateway"
        if "User-Agent" not in request.headers:
            anonymous_requests[request.command] += 1
            return None if IS_CONTROL else (403, b"Forbidden")
        return None

    start_store_proxy(cluster, intercept_request)
    cluster.settings |= {
        "tiering.flush_interval": "1s",
        "tiering.hot_retention": "0s",
        "storage.hot_budget": "32MiB",
    }
    cluster.create_cluster(NODES, group_count=6)
    names = [f"chat/{index}" for index in range(24)]
    headers = {"Content-Type": "application/octet-stream"}
    for name in names:
        require_status(cluster.send_to_stream("PUT", name, headers=headers), 201)

    def append_for(duration_seconds):
        """Appends about 0.5 MB/s, and returns the count of each result in the last five seconds."""
        end_time, results = time.monotonic() + duration_seconds, Counter()
        while time.monotonic() < end_time:
            for name in names:
                reply = send_pooled_request(
                    "POST", cluster.get_stream_url(1, name), os.urandom(5000), headers
                )
                if time.monotonic() > end_time - 5:
                    results[reply.headers.get("stream-error-code", reply.status)] += 1
            time.sleep(0.2)
        return dict(results)

    def count_hot_bytes():
        ranges = [cluster.inspect_stream(name)["hot_range"] for name in names]
        return sum(hot_range["end"] - hot_range["start"] for hot_range in ranges)

    append_for(10)
    wait_until(lambda: count_hot_bytes() == 0, "the appends before the outage are uploaded")
    print_event("uploads work before the outage; requests without a User-Agent:", dict(anonymous_requests))
    is_store_down = True
    append_for(6)
    is_store_down = False
    results = append_for(RECOVERY_TIMEOUT_SECONDS)
    is_drained = poll_until(lambda: count_hot_bytes() == 0, 20, 1)
    print(cluster.capture_command("status").stdout)
    return not is_drained, (
        f"{count_hot_bytes()} bytes are not uploaded {RECOVERY_TIMEOUT_SECONDS + 20 * (not is_drained)} s "
        "after the "
        f"outage; last append results {results}; requests without a User-Agent {dict(anonymous_requests)}"
    )


run_test(test_user_agent)
