"""Shows that a run has exercised followers, from counters that each restart of a node resets."""

import asyncio
import math
import time
from collections import Counter

from checks import Results
from client import Client
from history import Stream
from transport import Request

REPLICA_READS_CLUSTER_VERSION = 10
FOLLOWER_READS = "tailwater_follower_reads_total"
COUNTER_NAMES = (
    FOLLOWER_READS,
    "tailwater_redirected_reads_total",
    "tailwater_dropped_subscriptions_total",
    "tailwater_cached_receipts_total",
)
MIN_FOLLOWER_READ_SHARE = 0.1
SAMPLE_INTERVAL_SECONDS = 0.5


class Counters:
    def __init__(self) -> None:
        self.totals: Counter[str] = Counter()
        """Lower bounds: a killed node's last increments are missing."""
        self.last_values: dict[tuple[str, str], int] = {}
        self.replica_reads_start_time = math.inf

    def record_sample(self, endpoint: str, text: str) -> None:
        for series, _, value in (line.rpartition(" ") for line in text.splitlines()):
            if series.startswith(COUNTER_NAMES):
                count, last_count = int(float(value)), self.last_values.get((endpoint, series), 0)
                self.totals[series] += count - last_count if count >= last_count else count
                self.last_values[endpoint, series] = count
            elif series == "tailwater_cluster_version" and float(value) >= REPLICA_READS_CLUSTER_VERSION:
                self.replica_reads_start_time = min(self.replica_reads_start_time, time.monotonic())

    async def sample_nodes(self, client: Client) -> None:
        while True:
            for endpoint in list(client.endpoints):
                response = await client.send_unrecorded(Request("GET /metrics", endpoint=endpoint))
                if response.status == 200 and response.is_complete:
                    self.record_sample(endpoint, response.body.decode())
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)

    def check_follower_reads(self, streams: list[Stream]) -> Results:
        reads = (o for stream in streams for o in stream.operations if o.kind == "read" and o.is_success)
        read_count = sum(read.start_time > self.replica_reads_start_time for read in reads)
        follower_read_count = self.totals[FOLLOWER_READS]
        yield (
            follower_read_count >= MIN_FOLLOWER_READ_SHARE * read_count,
            f"{FOLLOWER_READS} is {follower_read_count} after {read_count} reads",
        )
