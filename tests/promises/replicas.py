"""Observes each change of a stream through every node, and so at its leader and both its followers."""

import asyncio
import itertools
import math
import random
import time
from collections.abc import Awaitable, Callable
from functools import partial

from actions import Actions, choose_boundary, forget_ambiguous_stream, repeat_until_answered
from client import Client, begin_operation
from history import Operation, Stream
from metadata import send_patch
from transport import Request

EXPIRY_SECONDS = 4
IDLE_SECONDS = [0, 0, 0, 0.05, 0.5, 5]
"""The longest exceeds the lease for which a follower keeps its subscribers."""


class Tail:
    """An SSE reader at one node. It never ends a response, so no reconnection hides a lost subscription."""

    def __init__(self, client: Client, stream: Stream, endpoint: str) -> None:
        self.client, self.stream, self.endpoint = client, stream, endpoint
        self.offset = 0
        self.delivery: tuple[Operation, float, asyncio.Event] | None = None
        """The record, the awaited offset and the completion of the current `wait_for_delivery`."""
        self.is_finished = False

    def complete_delivery(self, offset: float) -> None:
        if self.delivery and offset >= self.delivery[1]:
            self.delivery[0].end_time = time.monotonic()
            self.delivery[2].set()
            self.delivery = None

    def handle_event(self, event: Operation) -> None:
        self.offset = event.next_offset or 0
        self.complete_delivery(self.offset)

    async def follow_stream(self) -> None:
        while not self.is_finished and self.endpoint in self.client.endpoints:
            last_event = await self.client.read_events(
                self.stream, self.offset, None, self.endpoint, self.handle_event
            )
            self.is_finished = last_event.is_closed or 400 <= last_event.status < 500
            self.complete_delivery(math.inf)
            await asyncio.sleep(0.1)
        self.is_finished = True
        self.complete_delivery(math.inf)

    async def wait_for_delivery(self, offset: float) -> None:
        """Records how long the response takes to reach `offset`, or to end."""
        if not self.is_finished and self.offset < offset:
            delivery = begin_operation(self.stream, "delivery", endpoint=self.endpoint)
            self.delivery = delivery, offset, (completion := asyncio.Event())
            try:
                await asyncio.wait_for(completion.wait(), self.client.timeout_seconds)
            except TimeoutError:
                delivery.end_time, delivery.code, self.delivery = time.monotonic(), "timeout", None


class Observer:
    """Has a tail at each node until its `tasks` end."""

    def __init__(self, client: Client, stream: Stream, tasks: asyncio.TaskGroup) -> None:
        self.client, self.stream, self.tasks = client, stream, tasks
        self.tails = [Tail(client, stream, endpoint) for endpoint in client.endpoints]
        # Without subscribers, a follower applies its log late, which a read must not show either.
        self.tails = random.choice([self.tails, self.tails, []])
        for tail in self.tails:
            tasks.create_task(tail.follow_stream())

    def start_reads(self) -> None:
        """Does not wait for them, so that a paused or cut-off node delays no change."""
        offset = random.choice([0, choose_boundary(self.stream)])
        for endpoint in self.client.endpoints:
            self.tasks.create_task(
                self.client.send_read(
                    self.stream, offset, token=self.stream.format_token(offset), endpoint=endpoint
                )
            )

    async def observe_change(self, change: Awaitable[object]) -> None:
        """Reads until the acknowledgement too, when one reader may see the change before another."""
        task = asyncio.ensure_future(change)
        for delay_seconds in (0.001, 0.002):
            await asyncio.wait([task], timeout=delay_seconds)
            self.start_reads()
        await task
        self.start_reads()

    async def wait_for_tails(self, offset: float) -> None:
        await asyncio.gather(*(tail.wait_for_delivery(offset) for tail in self.tails))


class ReplicaLifecycles(Actions):
    async def append_sequence(self, stream: Stream, sequence: int) -> Operation:
        return await repeat_until_answered(partial(self.send_append, stream, ("a", 0, sequence), 300))

    async def trim_stream(self, stream: Stream) -> None:
        offset = choose_boundary(stream)
        request = Request(f"POST /v1/trim/{stream.name}?offset={stream.format_token(offset)}")
        await self.client.send_command(stream, "trim", request, offset=offset)

    async def change_and_delete(self, observer: Observer) -> None:
        stream, end = observer.stream, 0
        observer.start_reads()
        append_count = random.randint(1, 8)
        for sequence in range(append_count):
            await observer.observe_change(
                append := asyncio.create_task(self.append_sequence(stream, sequence))
            )
            end = append.result().next_offset or 0
            if random.random() < 0.5:
                await observer.wait_for_tails(end)
            await asyncio.sleep(0 if self.is_stopping else random.choice(IDLE_SECONDS))
            await self.append_sequence(stream, random.randint(0, sequence))
        await self.read_back_stream(stream)
        changes: list[Callable[[], Awaitable[object]]] = [
            partial(self.trim_stream, stream),
            partial(send_patch, self.client, stream, None, {}),
            partial(self.close_incarnation, observer),
        ]
        for change in random.sample(changes, random.randint(0, len(changes))):
            await observer.observe_change(change())
        await asyncio.gather(*(self.append_sequence(stream, sequence) for sequence in range(append_count)))
        await observer.observe_change(self.delete_incarnation(stream))
        await observer.wait_for_tails(math.inf)

    async def close_incarnation(self, observer: Observer) -> None:
        await self.close_stream(observer.stream, observer.stream.conditions)
        observer.start_reads()
        await observer.wait_for_tails(math.inf)

    async def run_observed_name(self) -> None:
        """Each incarnation has the same producer and sequence numbers, at other offsets."""
        name = self.choose_name()
        async with asyncio.TaskGroup() as tasks:
            for _ in itertools.takewhile(lambda _: not self.is_stopping, range(3)):
                stream = await self.create_incarnation(name)
                await self.change_and_delete(Observer(self.client, stream, tasks))

    async def run_observed_expiry(self) -> None:
        """Reads at one node postpone a TTL. Then a `PATCH` gives another stream a fixed expiry."""
        stream = await self.create_stream({"stream-ttl": EXPIRY_SECONDS}, ttl_seconds=EXPIRY_SECONDS)
        endpoint = random.choice(self.client.endpoints)
        for _ in range(3):
            await asyncio.sleep(0 if self.is_stopping else random.uniform(0, EXPIRY_SECONDS / 2))
            await self.client.send_read(stream, 0, endpoint=endpoint)
        await self.wait_for_deadline(stream)
        forget_ambiguous_stream(stream)
        stream = await self.create_stream(has_changing_expiry=True)
        async with asyncio.TaskGroup() as tasks:
            observer = Observer(self.client, stream, tasks)
            await self.append_sequence(stream, 0)
            await self.change_expiry(stream, EXPIRY_SECONDS, is_fixed=True)
            await self.wait_for_deadline(stream)
            observer.start_reads()
            await observer.wait_for_tails(math.inf)
