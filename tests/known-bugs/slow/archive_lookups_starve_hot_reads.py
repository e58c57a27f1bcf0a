"""While the store stalls, readers of an archived stream make a node refuse reads and new tails of hot
streams.

In the control, the same readers request a stream that is cold but not archived.
"""

import random
import threading
import time
from collections import Counter

from support.clients import describe_outcome, require_success, send_text_request
from support.cluster import IS_CONTROL, FaultCluster, run_test

from cluster_harness import Verdict

NODES = [1, 2, 3]
# These settings only shorten the wait until an idle stream is archived.
ARCHIVE_SETTINGS = {
    "tiering.archive_delay": "1s",
    "tiering.flush_interval": "500ms",
    "tiering.takeover_delay": "2s",
}
READER_COUNT = 500
DURATION_SECONDS = 25


def reproduce_bug(cluster: FaultCluster) -> Verdict:
    cluster.settings |= ARCHIVE_SETTINGS | {"storage.archive_cache": "0B", "tiering.hot_retention": "1s"}
    cluster.settings |= {"tiering.archive_delay": "1d"} if IS_CONTROL else {}
    cluster.create_cluster(NODES, group_count=12)
    old_url, hot_url = cluster.get_stream_url(1, "old"), cluster.get_stream_url(1, "hot")
    require_success(send_text_request("PUT", old_url, b"x"))
    cluster.wait_until_archived(0 if IS_CONTROL else 1)
    time.sleep(8)
    # The hot stream must keep its rows and its bytes.
    cluster.settings |= {"tiering.archive_delay": "1d", "tiering.hot_retention": "10m"}
    for node in NODES:
        cluster.restart_nodes([node])
    require_success(send_text_request("PUT", hot_url, b"x"))
    cluster.set_store_faults(stall=True)
    end_time, old_statuses = time.time() + DURATION_SECONDS, Counter()

    def retry_old_read() -> None:
        time.sleep(random.random())
        while time.time() < end_time:
            response = send_text_request("GET", old_url)
            old_statuses[response.status] += 1
            time.sleep(int(response.headers.get("retry-after-ms", "1000")) / 1000)

    threads = [threading.Thread(target=retry_old_read) for _ in range(READER_COUNT)]
    for thread in threads:
        thread.start()
    results: Counter[str] = Counter()
    while time.time() < end_time:
        query = "?offset=-1&live=long-poll" if results.total() % 2 else ""
        response = send_text_request("GET", hot_url + query)
        results[describe_outcome(response)] += 1
        time.sleep(0.1)
    final_statuses = dict(old_statuses)
    cluster.set_store_faults()
    for thread in threads:
        thread.join()
    if set(final_statuses) != {503}:
        raise RuntimeError(f"the old stream's statuses are {final_statuses}, expected only 503")
    refusal_count = results.total() - results["200"]
    return refusal_count > 0, (
        f"{refusal_count} of {results.total()} reads and long-polls of a hot stream were refused in "
        f"{DURATION_SECONDS} s: {dict(results)}"
    )


run_test(reproduce_bug)
