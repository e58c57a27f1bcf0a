"""Consumes a feed of the recorded streams, and compares its events with their operations."""

import asyncio
import itertools
import json
import math
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from checks import CLOCK_SKEW_SECONDS, LONG_POLL_SECONDS, Results
from client import Client, parse_position
from history import Operation, Stream
from transport import Request

PARTITION_COUNT = 3
PARTITION_DELIMITER = "/~/"
MIN_EVENT_BYTES = 150
"""No event of a recorded stream is shorter."""
EVENT_RANKS = {"created": 0, "closed": 1, "deleted": 2, "expired": 2}


@dataclass(frozen=True)
class Event:
    kind: str
    name: str
    incarnation: int
    next_offset: int
    close_reason: str | None
    partition: int
    receive_time: float


@dataclass
class Feed:
    retention_seconds: int
    creation_time: float = math.inf
    events: list[Event] = field(default_factory=list)
    """In the order of each partition."""
    trims: list[tuple[int, float]] = field(default_factory=list)
    """For each 410 `offset_trimmed`, the missed bytes, and the time since the consumer was up to date."""
    failures: list[Operation] = field(default_factory=list)


async def consume_partition(client: Client, feed: Feed, name: str, partition: int) -> None:
    token, up_to_date_time = "0_0", 0.0
    while True:
        read = Operation("tail", time.monotonic())
        offset = 0 if token == "0_0" else token
        response = await client.send_request(
            read, Request(f"GET /v1/stream/{name}?offset={offset}&live=long-poll")
        )
        if read.is_success and response.is_complete:
            for message in json.loads(response.body or "[]"):
                incarnation, next_offset = map(int, (message["next_offset"] or "0_0").split("_"))
                fields = message["event"], message["stream"] or "", incarnation, next_offset
                feed.events.append(Event(*fields, message["close_reason"], partition, read.end_time))
            token = response.headers["stream-next-offset"]
            up_to_date_time = read.start_time if read.is_up_to_date else up_to_date_time
        elif read.code == "offset_trimmed":
            missed_bytes = (read.start_offset or 0) - parse_position(token)
            feed.trims.append((missed_bytes, read.end_time - up_to_date_time))
            token = response.headers["stream-start-offset"]
        elif read.is_refused and read.status != 503:
            feed.failures.append(read)
            return
        await asyncio.sleep(0.05)


async def consume_feed(client: Client, feed: Feed, prefix: str) -> None:
    """Creates the feed as soon as the cluster's version allows it. Runs until it is cancelled."""
    feed_id = prefix.rstrip("/")
    settings = {"destination": f"feeds/{feed_id}", "prefix": prefix, "partitions": PARTITION_COUNT}
    body = json.dumps(settings | {"retention": f"{feed.retention_seconds}s"}).encode()
    request = Request(f"PUT /v1/feeds/{feed_id}", {"content-type": "application/json"}, body)
    while (await client.send_unrecorded(request)).status not in (200, 201):
        await asyncio.sleep(0.5)
    feed.creation_time = time.monotonic()
    # A consumer that waited for a paused node could exceed the retention.
    consumer = Client(client.endpoints, client.headers, LONG_POLL_SECONDS + 0.5)
    partitions = range(PARTITION_COUNT)
    await asyncio.gather(*(consume_partition(consumer, feed, f"feeds/{feed_id}/{p}", p) for p in partitions))


def find_expected_events(stream: Stream) -> dict[str, float]:
    """Returns the kinds of events for a finished stream, each with the earliest time of its cause."""

    def find_first_attempt_time(kind: str) -> float:
        return min(
            (o.start_time for o in stream.operations if o.kind == kind and not o.is_refused), default=0
        )

    expected_events = {"created": find_first_attempt_time("create")}
    if any(operation.is_closed for operation in stream.operations):
        expected_events["closed"] = find_first_attempt_time("close")
    if deletion_time := find_first_attempt_time("delete"):
        expected_events["deleted"] = deletion_time
    elif any(o.is_absence for o in stream.operations if o.kind == "head"):
        expected_events["expired"] = 0
    return expected_events


def match_events(feed: Feed, streams: list[Stream]) -> list[tuple[Stream, dict[str, float], list[Event]]]:
    """Returns the expected and the received events of each stream that was created after the feed."""
    events: dict[tuple[str, int | None], list[Event]] = defaultdict(list)
    for event in feed.events:
        events[event.name, event.incarnation].append(event)
    return [
        (stream, find_expected_events(stream), events[stream.name, stream.incarnation])
        for stream in streams
        if stream.operations and stream.operations[0].start_time > feed.creation_time
    ]


def check_feed_completeness(feed: Feed, streams: list[Stream]) -> Results:
    """Events may be missing only as far as they fit into the bytes that a consumer has missed."""
    excused_count = sum(missed_bytes for missed_bytes, _ in feed.trims) // MIN_EVENT_BYTES
    for stream, expected_events, events in match_events(feed, streams):
        for kind in expected_events:
            is_received = any(event.kind == kind for event in events)
            excused_count -= not is_received
            yield is_received or excused_count >= 0, f"{stream.name} lacks the event {kind}"


def check_feed_causes(feed: Feed, streams: list[Stream]) -> Results:
    names = {stream.name for stream in streams}
    for event in feed.events:
        yield event.name in names, event
    for stream, expected_events, events in match_events(feed, streams):
        tail = max(o.next_offset or 0 for o in stream.operations if o.is_success)
        for event in events:
            yield event.receive_time > expected_events.get(event.kind, math.inf), event
            if event.kind == "closed":
                reason = "failed" if stream.writer_timeout_seconds else "completed"
                yield (event.next_offset, event.close_reason) == (tail, reason), event


def check_feed_order(feed: Feed, _streams: list[Stream]) -> Results:
    """Each event occurs once, after the earlier ones of its name, and in the partition of its key."""
    partitions: dict[str, int] = {}
    events_by_name: dict[str, list[Event]] = defaultdict(list)
    for event in feed.events:
        key = event.name.partition(PARTITION_DELIMITER)[0]
        yield partitions.setdefault(key, event.partition) == event.partition, event
        events_by_name[event.name].append(event)
    for events in events_by_name.values():
        ended_incarnations = set()
        for earlier, later in itertools.pairwise(events):
            if earlier.incarnation == later.incarnation:
                yield EVENT_RANKS.get(earlier.kind, 3) < EVENT_RANKS.get(later.kind, -1), (earlier, later)
            else:
                ended_incarnations.add(earlier.incarnation)
                yield later.incarnation not in ended_incarnations, (earlier, later)


def check_feed_retention(feed: Feed, _streams: list[Stream]) -> Results:
    yield feed.creation_time < math.inf and not feed.failures, feed.failures or "the feed was never created"
    for _, lag_seconds in feed.trims:
        yield lag_seconds >= feed.retention_seconds - CLOCK_SKEW_SECONDS, f"trimmed after {lag_seconds} s"


FEED_CHECKS: dict[str, Callable[[Feed, list[Stream]], Results]] = {
    "feed_completeness": check_feed_completeness,
    "feed_causes": check_feed_causes,
    "feed_order": check_feed_order,
    "feed_retention": check_feed_retention,
}
