"""The lifecycles of the recorded streams."""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Callable

from actions import choose_offset, forget_ambiguous_stream, repeat_until_answered
from client import Client, begin_operation
from history import Operation, Stream
from many_tails import Item, follow_items
from metadata import list_newest_streams, list_page
from replicas import ReplicaLifecycles
from transport import Request

DEADLINE_SECONDS = 4
LONG_EXPIRY_SECONDS = 3600
IDLE_SECONDS = 4
"""Long enough for an upload, and for the row archive with a delay of 1 s."""
LARGEST_APPEND_BYTES = (8 << 20) - 100


class Workload(ReplicaLifecycles):
    def __init__(self, client: Client, unauthorized_headers: dict[str, str]) -> None:
        super().__init__(client, unauthorized_headers)
        self.logs: list[Stream] = []
        """The small streams that will be closed."""
        self.finished_streams: list[Stream] = []

    async def run_lifecycles(self, concurrency: int) -> None:
        """Returns once `is_stopping` is set and every stream is finished."""

        async def repeat_lifecycle(run_lifecycle: Callable[[], Awaitable[None]]) -> None:
            while not self.is_stopping:
                await run_lifecycle()
                await asyncio.sleep(0.2)

        lifecycles = [self.run_log] * concurrency + [self.run_large_log, self.list_streams]
        lifecycles += [self.run_reused_name, self.run_many_tails] * 2
        lifecycles += [self.run_deadline, self.run_changing_expiry, self.probe_finished_stream] * 3
        lifecycles += [self.run_observed_name] * (concurrency // 2) + [self.run_observed_expiry] * 3
        await asyncio.gather(*map(repeat_lifecycle, lifecycles + [self.run_idle_log] * 6))

    async def create_fork(self, source: Stream) -> Stream:
        offset = choose_offset(source)
        headers = {"stream-forked-from": f"/v1/stream/{source.name}", "stream-fork-offset": offset}
        fork = await self.create_stream(headers, is_json=source.is_json, source=source, fork_offset=offset)
        await asyncio.gather(self.run_producer(fork, "a", 0, 5, 300), self.probe_stream(fork))
        await self.close_stream(fork)
        await self.run_tail(fork)
        return fork

    async def run_log(self) -> None:
        stream, trims = await self.create_stream(), random.random() < 0.25
        self.logs.append(stream)

        async def fence_producer() -> None:
            await asyncio.sleep(random.uniform(0.5, 2))
            await self.run_producer(stream, "a", 1, 40, 600)

        writers = asyncio.gather(
            self.run_producer(stream, "a", 0, 100, 600),
            self.run_producer(stream, "b", 0, random.choice([10, 150]), random.choice([100, 4000])),
            self.run_plain_writer(stream, 20),
            self.run_barriers(stream, random.choice([0, 2])),
            self.run_patches(stream, random.choice([0, 4])),
            fence_producer(),
        )
        tail = asyncio.create_task(self.run_tail(stream, trims))
        forks: list[Stream] = []
        closes_early = random.random() < 0.3
        while not writers.done() and not (closes_early and random.random() < 0.2):
            await self.probe_stream(stream)
            if not trims and len(forks) < 3 and random.random() < 0.1:
                forks.append(await self.create_fork(random.choice([stream, *forks])))
            await asyncio.sleep(0.2)
        await self.close_stream(stream)
        await asyncio.gather(writers, tail)
        await self.probe_stream(stream)
        await self.finish_family(stream, forks)

    async def run_idle_log(self) -> None:
        """Each kind of request is at times the first one after the stream has been idle."""
        stream = await self.create_stream()
        await self.run_producer(stream, "a", 0, 3, 300)
        forks: list[Stream] = []

        async def add_fork() -> None:
            forks.append(await self.create_fork(stream))

        steps: list[Callable[[], Awaitable[object]]] = [
            lambda: self.send_creation(stream, {}),
            lambda: self.run_producer(stream, "a", 0, 5, 300),
            lambda: self.run_producer(stream, "a", 1, 2, 300),
            lambda: self.run_barriers(stream, 1),
            lambda: self.run_patches(stream, 1),
            lambda: self.probe_stream(stream),
            add_fork,
        ]
        for step in random.sample(steps, 3):
            await asyncio.sleep(0 if self.is_stopping else random.uniform(0, IDLE_SECONDS))
            await step()
        await self.close_stream(stream)
        await self.run_tail(stream)
        await asyncio.sleep(0 if self.is_stopping else random.uniform(0, IDLE_SECONDS))
        await self.finish_family(stream, forks)

    async def finish_family(self, root: Stream, forks: list[Stream]) -> None:
        if random.random() < 0.4:
            await self.delete_family(root, forks)
        self.finished_streams += [member for member in [root, *forks] if not member.is_name_reused]

    async def delete_family(self, root: Stream, forks: list[Stream]) -> None:
        family, purges = [root, *forks], random.random() < 0.5
        operations = [operation for stream in family for operation in stream.operations]
        # A creation with an unknown outcome may legitimately take effect after the deletion.
        if any(operation.kind == "create" and operation.is_unknown for operation in operations):
            return
        deletion = begin_operation(root, "delete")
        for fork in forks if purges else []:
            fork.operations.append(deletion)

        async def send_deletion() -> Operation:
            attempt = Operation("delete", time.monotonic())
            line = f"DELETE /v1/stream/{root.name}" + "?purge=true" * purges
            await self.client.send_request(attempt, Request(line))
            return attempt

        # One operation stands for all attempts: 404 and 410 confirm an earlier one.
        status = (await repeat_until_answered(send_deletion)).status
        deletion.status, deletion.end_time = 204 if status in (404, 410) else status, time.monotonic()
        await asyncio.gather(*map(self.probe_stream, family))
        if not forks:
            root.is_name_reused = True
            headers = {"content-type": "text/plain"}
            await self.client.send_unrecorded(
                Request(f"PUT /v1/stream/{root.name}", headers, b"another incarnation")
            )
            await self.client.send_read(root, 0, token=root.format_token(0))

    async def run_reused_name(self) -> None:
        """One producer ID writes to successive incarnations, while attempts for earlier ones still arrive."""
        name = self.choose_name()
        late_attempts: list[Awaitable[Operation]] = []
        for append_count in range(random.randint(1, 3), 8, 2):
            stream = await self.create_incarnation(name)
            await asyncio.gather(self.run_producer(stream, "a", 0, append_count, 300), *late_attempts)
            await self.read_back_stream(stream)
            await asyncio.sleep(IDLE_SECONDS if random.random() < 0.05 else 0)
            # It waits in a node for a predecessor, which only the next incarnation gets.
            overtaker = asyncio.create_task(self.send_append(stream, ("a", 0, append_count + 1), 300))
            await asyncio.sleep(random.uniform(0, 0.05))
            await self.delete_incarnation(stream)
            late_attempts = [overtaker, self.send_append(stream, ("a", 0, 0), 300)]
        await asyncio.gather(*late_attempts)

    async def run_large_log(self) -> None:
        """Spans several pages, so that reads, tails and forks read ahead across hot and cold bytes."""
        stream = await self.create_stream(is_json=random.random() < 0.6)
        await self.run_producer(stream, "a", 0, 16, 500_000)
        if random.random() < 0.2:
            await self.client.send_append(stream, self.begin_append(stream, LARGEST_APPEND_BYTES))
        await asyncio.sleep(random.uniform(0, IDLE_SECONDS))
        items = [Item(member, 0) for member in [stream, *self.logs[-3:]]]
        tails = asyncio.gather(self.run_tail(stream), follow_items(self.client, items))
        await asyncio.gather(self.run_producer(stream, "b", 0, 8, 200_000), self.create_fork(stream))
        await self.close_stream(stream)
        await asyncio.gather(tails, self.probe_stream(stream), asyncio.sleep(0 if self.is_stopping else 5))

    async def run_many_tails(self) -> None:
        """Mixes streams that are being written with finished ones, which may be cold, trimmed or deleted."""
        streams = self.logs[-8:] + random.sample(self.finished_streams, min(12, len(self.finished_streams)))
        await follow_items(self.client, [Item(stream, choose_offset(stream)) for stream in streams])

    async def run_deadline(self) -> None:
        """Abandons a stream with a TTL or a writer timeout, and waits for its end."""
        if random.random() < 0.5:
            stream = await self.create_stream({"stream-ttl": DEADLINE_SECONDS}, ttl_seconds=DEADLINE_SECONDS)
        else:
            headers = {"stream-writer-timeout": DEADLINE_SECONDS}
            stream = await self.create_stream(headers, writer_timeout_seconds=DEADLINE_SECONDS)
        await asyncio.sleep(random.uniform(0, DEADLINE_SECONDS))
        await self.run_producer(stream, "a", 0, 1, 300)
        await self.wait_for_deadline(stream)
        # A repeated PUT gets 409 once the writer timeout has closed the stream.
        if stream.ttl_seconds or stream.incarnation is None:
            forget_ambiguous_stream(stream)

    async def run_changing_expiry(self) -> None:
        """Sets, extends, shortens and removes an expiry, at times just when it is due."""
        choices = [DEADLINE_SECONDS, LONG_EXPIRY_SECONDS, math.inf]
        seconds = random.choice(choices)
        headers = {} if seconds == math.inf else {"stream-ttl": seconds}
        stream = await self.create_stream(headers, has_changing_expiry=True)
        if forget_ambiguous_stream(stream):
            return
        creation = next(operation for operation in stream.operations if operation.is_success)
        creation.expiry_time = creation.start_time + seconds
        await self.run_producer(stream, "a", 0, 2, 300)
        for _ in range(2):
            await asyncio.sleep(0 if self.is_stopping else random.uniform(0, DEADLINE_SECONDS + 0.5))
            seconds = random.choice(choices)
            if not await self.change_expiry(stream, seconds):
                return await self.wait_for_deadline(stream)
        if seconds == DEADLINE_SECONDS:
            await self.wait_for_deadline(stream)

    async def probe_finished_stream(self) -> None:
        if self.finished_streams:
            await self.probe_stream(random.choice(self.finished_streams))

    async def list_streams(self) -> None:
        index = random.choice([len(self.streams), random.randint(0, len(self.streams))])
        prefix = random.choice([self.get_name_prefix, self.get_partition_key])(index)
        after: str | None = ""
        while after is not None:
            after = await list_page(self.client, self.streams, prefix, after)
        await list_newest_streams(self.client, self.streams, self.get_partition_key(index))

    async def read_back_streams(self) -> None:
        streams = iter(self.streams)

        async def read_remaining_streams() -> None:
            for stream in streams:
                if not stream.is_name_reused:
                    await self.read_back_stream(stream)

        await asyncio.gather(*(read_remaining_streams() for _ in range(16)))
