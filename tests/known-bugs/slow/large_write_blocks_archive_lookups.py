"""While the store stalls, one large append to an archived stream makes its leader refuse all creations of new
names.

Each worker has 256 MiB, as by default on eight cores. In the control, the append has 1 MiB instead of 6 MiB.
"""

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
DURATION_SECONDS = 25


def reproduce_bug(cluster: FaultCluster) -> Verdict:
    cluster.settings |= ARCHIVE_SETTINGS | {"storage.archive_cache": "0B"}
    cluster.create_cluster(NODES, group_count=1)
    require_success(send_text_request("PUT", cluster.get_stream_url(1, "archived"), b"x"))
    cluster.wait_until_archived(1)
    cluster.set_store_faults(stall=True)
    end_time = time.time() + DURATION_SECONDS

    def retry_append() -> None:
        body = b"x" * ((1 if IS_CONTROL else 6) << 20)
        while time.time() < end_time:
            response = send_text_request("POST", cluster.get_stream_url(2, "archived"), body)
            time.sleep(int(response.headers.get("retry-after-ms", "1000")) / 1000)

    thread = threading.Thread(target=retry_append)
    thread.start()
    results: Counter[str] = Counter()
    while time.time() < end_time:
        response = send_text_request("PUT", cluster.get_stream_url(1, f"new/{results.total()}"), b"x")
        results[describe_outcome(response)] += 1
        time.sleep(0.1)
    cluster.set_store_faults()
    thread.join()
    refusal_count = results.total() - results["201"]
    return refusal_count > 0, (
        f"{refusal_count} of {results.total()} creations of new names were refused in {DURATION_SECONDS} s: "
        f"{dict(results)}"
    )


run_test(reproduce_bug)
