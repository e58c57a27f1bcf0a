"""`/readyz` of a new node with a wrong `object_store.url` does not name the bucket.

In the control, the node has the cluster's URL.
"""

import json
import re

from support.cluster import IS_CONTROL, FaultCluster, run_test

from cluster_harness import Verdict, poll_until

JOIN_TIMEOUT_SECONDS = 30


def check_readiness(cluster: FaultCluster) -> Verdict:
    cluster.create_cluster([1, 2, 3])
    if not IS_CONTROL:
        cluster.settings["object_store.url"] = "s3://bucket/wrong"
    cluster.start_node(4)
    if poll_until(lambda: cluster.is_ready(4), JOIN_TIMEOUT_SECONDS):
        return False, "node 4 is ready"
    cause = json.loads(cluster.get_readiness(4).body)["detail"]
    has_bug = not re.search("bucket|object.store", cause)
    return has_bug, f"/readyz says {cause!r}, and the log ends with {cluster.read_log(4)[-1]!r}"


run_test(check_readiness)
