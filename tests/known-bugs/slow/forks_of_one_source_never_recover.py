"""After a store outage of 10 s, concurrent forks of one cold source keep refusing each other.

400 clients start each second, during the outage and for 5 s after it. Each needs one fork, and repeats its
request after `Retry-After-Ms`. No further request arrives. The control has no outage.
"""

import asyncio
import random
import time
from collections import Counter

from support.clients import AsyncClient, describe_outcome
from support.cluster import IS_CONTROL, FaultCluster, run_test

from cluster_harness import Verdict, retry_request, send_request, wait_until

CLIENT_COUNT = 6000
OBSERVATION_SECONDS = 60
OUTAGE_SECONDS = 10
CLIENTS_PER_SECOND = 400
NODES = [1, 2, 3]


async def run_clients(cluster):
    client, answers = AsyncClient(), Counter()

    async def create_fork(index):
        await asyncio.sleep(index / CLIENTS_PER_SECOND)
        headers = {"stream-forked-from": "/v1/stream/template/0"}
        while True:
            reply = await client.send_empty_request(
                random.choice(NODES), "PUT", f"/v1/stream/chat/{index}", headers
            )
            answers[describe_outcome(reply)] += 1
            if reply.status in (200, 201):
                return
            await asyncio.sleep(int(reply.headers.get("retry-after-ms", 1000)) / 1000)

    await asyncio.to_thread(cluster.set_store_faults, outage=not IS_CONTROL)
    pending = {asyncio.create_task(create_fork(index)) for index in range(CLIENT_COUNT)}
    await asyncio.sleep(OUTAGE_SECONDS)
    await asyncio.to_thread(cluster.set_store_faults)
    end_time = time.monotonic()
    while pending and time.monotonic() < end_time + OBSERVATION_SECONDS:
        _, pending = await asyncio.wait(pending, timeout=5)
        print(
            f"{time.monotonic() - end_time:.0f} s: {len(pending)} forks are missing; answers {dict(answers)}",
            flush=True,
        )
        answers.clear()
    read = await asyncio.to_thread(send_request, "GET", cluster.get_stream_url(1, "template/0"))
    return bool(pending), (
        f"{len(pending)} of {CLIENT_COUNT} forks are missing {time.monotonic() - end_time:.0f} s after the "
        f"outage; a read of the source got {read.status}"
    )


def test_forks(cluster: FaultCluster) -> Verdict:
    # The two tiering settings only shorten the 11 minutes after which a stream is cold.
    cluster.settings |= {
        "node.memory_budget": "1GiB",
        "tiering.flush_interval": "1s",
        "tiering.hot_retention": "0s",
    }
    cluster.create_cluster(NODES, 24)
    retry_request("PUT", cluster.get_stream_url(1, "template/0"), b"x" * 2000)
    wait_until(
        lambda: cluster.inspect_stream("template/0")["hot_range"]["start"] > 0, "the source is cold", 0.5
    )
    return asyncio.run(run_clients(cluster))


run_test(test_forks)
