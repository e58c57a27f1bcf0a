"""The bytes of a deleted stream that has a fork outlast a `streams.erasure_deadline` of 30 s."""

import os
import time
from contextlib import suppress

from cluster_harness import Cluster, Verdict, retry_request, run_test, wait_until

DEADLINE_SECONDS = 30


def count_files(cluster: Cluster, sample: bytes) -> int:
    file_count = 0
    for directory, _, names in os.walk(cluster.directory):
        for name in names:
            with suppress(FileNotFoundError), open(os.path.join(directory, name), "rb") as file:
                file_count += sample in file.read()
    return file_count


def test_erasure(cluster: Cluster) -> Verdict:
    cluster.settings["streams.erasure_deadline"] = f"{DEADLINE_SECONDS}s"
    cluster.create_cluster([1, 2, 3], group_count=2)
    samples = {}
    for name in ("forked", "plain"):
        content = os.urandom(3000)
        samples[name] = content[1500:1516]
        retry_request("PUT", cluster.get_stream_url(1, name))
        if name == "forked":
            # The fork precedes the append, so it has no copy of the sample.
            headers = {"Stream-Forked-From": "/v1/stream/forked"}
            retry_request("PUT", cluster.get_stream_url(1, "fork"), headers=headers)
        headers = {"Producer-Id": "writer", "Producer-Epoch": "0", "Producer-Seq": "0"}
        retry_request("POST", cluster.get_stream_url(1, name), content, headers)
    wait_until(lambda: all(count_files(cluster, sample) for sample in samples.values()), "files have both")
    for name in samples:
        retry_request("DELETE", cluster.get_stream_url(1, name))
    time.sleep(DEADLINE_SECONDS)
    file_counts = {name: count_files(cluster, sample) for name, sample in samples.items()}
    return file_counts["forked"] > 0, f"files with each stream's bytes at the deadline: {file_counts}"


run_test(test_erasure)
