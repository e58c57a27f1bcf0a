"""The lifecycles of the recorded streams."""

import asyncio
import itertools
import random
import secrets
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from client import Client, Response
from history import Operation, ProducerTuple, Stream

DEADLINE_SECONDS = 4


async def repeat_until_answered(send: Callable[[], Awaitable[Operation]]) -> Operation:
    while (operation := await send()).is_unknown or operation.status == 503:
        await asyncio.sleep(random.uniform(0.05, 0.5))
    return operation


def select_header(response: Response, name: str) -> dict[str, str]:
    return {name: response.headers[name]} if name in response.headers else {}


def get_known_tail(stream: Stream) -> int:
    return max((operation.next_offset or 0 for operation in stream.operations[-200:]), default=0)


class Workload:
    def __init__(self, client: Client) -> None:
        self.client = client
        self.prefix = f"promises-{secrets.token_hex(4)}/"
        self.streams: list[Stream] = []
        self.finished_streams: list[Stream] = []
        self.payload_numbers = itertools.count()
        self.is_stopping = False

    async def run_lifecycles(self, concurrency: int) -> None:
        """Returns once `is_stopping` is set and every stream is finished."""

        async def repeat_lifecycle(run_lifecycle: Callable[[], Awaitable[None]]) -> None:
            while not self.is_stopping:
                await run_lifecycle()
                await asyncio.sleep(0.2)

        lifecycles = [self.run_log] * concurrency + [self.run_large_log, self.list_streams]
        lifecycles += [self.run_reused_name] * 2
        await asyncio.gather(
            *map(repeat_lifecycle, lifecycles + [self.run_deadline, self.probe_finished_stream] * 3)
        )

    async def create_stream(self, headers: dict[str, Any] | None = None, **fields: Any) -> Stream:
        stream = Stream(f"{self.prefix}{len(self.streams):06}", **fields)
        self.streams.append(stream)
        request, headers = f"PUT /v1/stream/{stream.name}", {"content-type": "text/plain"} | (headers or {})
        await repeat_until_answered(lambda: self.client.send_command(stream, "create", request, headers))
        return stream

    async def send_append(self, stream: Stream, producer: ProducerTuple | None, max_bytes: int) -> Operation:
        data = f"<{next(self.payload_numbers)}:{random.randbytes(random.randint(0, max_bytes // 2)).hex()}>"
        uses_batch = max_bytes < 10_000 and random.random() < 0.6
        return await self.client.send_append(stream, data.encode(), producer, uses_batch)

    async def run_producer(self, stream: Stream, name: str, epoch: int, count: int, max_bytes: int) -> None:
        """Pipelines `count` appends through random nodes, until it is fenced or the stream is closed."""
        sequences, is_rejected = iter(range(count)), False
        window_size = random.choice([1, 4, 16])

        async def send_sequences() -> None:
            nonlocal is_rejected
            for sequence in sequences:
                while not is_rejected:
                    operation = await self.send_append(stream, (name, epoch, sequence), max_bytes)
                    if operation.is_success:
                        break
                    is_rejected |= operation.status in (403, 404, 410) or operation.code == "stream_closed"
                    await asyncio.sleep(random.uniform(0, 0.2))
                if is_rejected or self.is_stopping:
                    return
                await asyncio.sleep(random.uniform(0, 0.03 * window_size))

        await asyncio.gather(*(send_sequences() for _ in range(window_size)))

    async def run_plain_writer(self, stream: Stream, count: int) -> None:
        for _ in range(count):
            if not self.is_stopping:
                await self.send_append(stream, None, 300)
                await asyncio.sleep(random.uniform(0, 0.1))

    async def run_tail(self, stream: Stream, trims: bool = False) -> None:
        """Resumes through SSE and long-polls until the closure. Trims only bytes that it has recorded."""
        offset = 0
        while True:
            if random.random() < 0.7:
                operation = await self.client.read_events(stream, offset, random.uniform(0.1, 4))
            else:
                operation = await self.client.send_read(stream, offset, is_live=True)
            if operation.is_closed or 400 <= operation.status < 500:
                return
            if not operation.is_success:
                await asyncio.sleep(0.1)
            offset = operation.next_offset or offset
            if trims and random.random() < 0.3:
                trim_offset = random.randint(0, offset)
                request = f"POST /v1/trim/{stream.name}?offset={trim_offset}"
                await self.client.send_command(stream, "trim", request, offset=trim_offset)

    async def send_head(self, stream: Stream) -> Operation:
        return await self.client.send_command(stream, "head", f"HEAD /v1/stream/{stream.name}")

    async def probe_stream(self, stream: Stream) -> None:
        """Sends a `HEAD`, a read at any byte, and the retry of any acknowledged append."""
        await self.send_head(stream)
        await self.client.send_read(stream, random.randint(0, get_known_tail(stream)))
        earlier = random.choice(stream.operations)
        if earlier.producer and earlier.is_success:
            await self.send_append(stream, earlier.producer, 300)

    async def close_stream(self, stream: Stream) -> None:
        request, headers = f"POST /v1/stream/{stream.name}", {"stream-closed": "true"}
        await repeat_until_answered(lambda: self.client.send_command(stream, "close", request, headers))

    async def create_fork(self, source: Stream) -> Stream:
        offset = random.randint(0, get_known_tail(source))
        headers = {"stream-forked-from": f"/v1/stream/{source.name}", "stream-fork-offset": offset}
        fork = await self.create_stream(headers, source=source, fork_offset=offset)
        await asyncio.gather(self.run_producer(fork, "a", 0, 5, 300), self.probe_stream(fork))
        await self.close_stream(fork)
        await self.run_tail(fork)
        return fork

    async def run_log(self) -> None:
        stream, trims = await self.create_stream(), random.random() < 0.25

        async def fence_producer() -> None:
            await asyncio.sleep(random.uniform(0.5, 2))
            await self.run_producer(stream, "a", 1, 40, 600)

        writers = asyncio.gather(
            self.run_producer(stream, "a", 0, 100, 600),
            self.run_producer(stream, "b", 0, random.choice([10, 150]), random.choice([100, 4000])),
            self.run_plain_writer(stream, 20),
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
        if random.random() < 0.4:
            await self.delete_family(stream, forks)
        self.finished_streams += [member for member in [stream, *forks] if not member.is_name_reused]

    async def delete_family(self, root: Stream, forks: list[Stream]) -> None:
        family, purges = [root, *forks], random.random() < 0.5
        operations = [operation for stream in family for operation in stream.operations]
        # A creation with an unknown outcome may legitimately take effect after the deletion.
        if any(operation.kind == "create" and operation.is_unknown for operation in operations):
            return
        deletion = self.client.begin_operation(root, "delete")
        for fork in forks if purges else []:
            fork.operations.append(deletion)

        async def send_deletion() -> Operation:
            attempt = Operation("delete", time.monotonic())
            await self.client.send_request(attempt, f"DELETE /v1/stream/{root.name}" + "?purge=true" * purges)
            return attempt

        old_head = await self.client.send_request(Operation("head", 0), f"HEAD /v1/stream/{root.name}")
        # One operation stands for all attempts: 404 and 410 confirm an earlier one.
        status = (await repeat_until_answered(send_deletion)).status
        deletion.status, deletion.end_time = 204 if status in (404, 410) else status, time.monotonic()
        await asyncio.gather(*map(self.probe_stream, family))
        if not forks and (token := old_head.headers.get("stream-next-offset")):
            root.is_name_reused = True
            request, headers = f"PUT /v1/stream/{root.name}", {"content-type": "text/plain"}
            await self.client.send_request(Operation("create", 0), request, headers, b"another incarnation")
            await self.client.send_read(root, 0, token=f"{token.split('_')[0]}_{0:016}")

    async def create_incarnation(self, name: str) -> Stream:
        """Uses the conditions that make late attempts harmless."""
        stream, path = Stream(name, is_name_reused=True), f"/v1/stream/{name}"
        self.streams.append(stream)
        while True:
            lookup = await self.client.send_request(Operation("head", 0), f"HEAD {path}?incarnation=true")
            if lookup.status in (204, 404):
                headers = {"content-type": "text/plain"} | select_header(lookup, "stream-creation-token")
                creation = self.client.begin_operation(stream, "create")
                response = await self.client.send_request(creation, f"PUT {path}", headers)
                if creation.is_success:
                    stream.conditions = select_header(response, "stream-incarnation")
                    return stream
            await asyncio.sleep(random.uniform(0.05, 0.5))

    async def run_reused_name(self) -> None:
        """One producer ID writes to successive incarnations, while attempts for earlier ones still arrive."""
        name = f"{self.prefix}{len(self.streams):06}"
        late_attempts: list[Awaitable[Operation]] = []
        for append_count in range(random.randint(1, 3), 8, 2):
            stream = await self.create_incarnation(name)
            await asyncio.gather(self.run_producer(stream, "a", 0, append_count, 300), *late_attempts)
            await self.read_back_stream(stream)
            # It waits in a node for a predecessor, which only the next incarnation gets.
            overtaker = asyncio.create_task(self.send_append(stream, ("a", 0, append_count + 1), 300))
            await asyncio.sleep(random.uniform(0, 0.05))
            request = f"DELETE /v1/stream/{name}"
            await repeat_until_answered(
                partial(self.client.send_command, stream, "delete", request, stream.conditions)
            )
            late_attempts = [overtaker, self.send_append(stream, ("a", 0, 0), 300)]
        await asyncio.gather(*late_attempts)

    async def run_large_log(self) -> None:
        """Spans several pages, so that reads, tails and forks read ahead across hot and cold bytes."""
        stream = await self.create_stream()
        await self.run_producer(stream, "a", 0, 16, 500_000)
        await asyncio.sleep(random.uniform(0, 4))
        tail = asyncio.create_task(self.run_tail(stream))
        await asyncio.gather(self.run_producer(stream, "b", 0, 8, 200_000), self.create_fork(stream))
        await self.close_stream(stream)
        await asyncio.gather(tail, self.probe_stream(stream), asyncio.sleep(0 if self.is_stopping else 5))

    async def run_deadline(self) -> None:
        """Abandons a stream with a TTL or a writer timeout, and waits for its end."""
        if random.random() < 0.5:
            stream = await self.create_stream({"stream-ttl": DEADLINE_SECONDS}, ttl_seconds=DEADLINE_SECONDS)
        else:
            headers = {"stream-writer-timeout": DEADLINE_SECONDS}
            stream = await self.create_stream(headers, writer_timeout_seconds=DEADLINE_SECONDS)
        await asyncio.sleep(random.uniform(0, DEADLINE_SECONDS))
        await self.run_producer(stream, "a", 0, 1, 300)
        while (head := await self.send_head(stream)).status != 404 and not head.is_closed:
            await asyncio.sleep(0.1)
        if stream.ttl_seconds and any(o.kind == "create" and o.is_unknown for o in stream.operations):
            # An earlier attempt may have created another incarnation.
            stream.is_name_reused = True
            stream.operations.clear()

    async def probe_finished_stream(self) -> None:
        if self.finished_streams:
            await self.probe_stream(random.choice(self.finished_streams))

    async def list_streams(self) -> None:
        index = random.choice([len(self.streams), random.randint(0, len(self.streams))])
        after: str | None = ""
        while after is not None:
            after = await self.client.list_page(self.streams, f"{self.prefix}{index // 100:04}", after)

    async def read_back_streams(self) -> None:
        streams = iter(self.streams)

        async def read_remaining_streams() -> None:
            for stream in streams:
                if not stream.is_name_reused:
                    await self.read_back_stream(stream)

        await asyncio.gather(*(read_remaining_streams() for _ in range(16)))

    async def read_back_stream(self, stream: Stream) -> None:
        stream.read_back_time = time.monotonic()
        offset = max((o.offset for o in stream.operations if o.kind == "trim"), default=0)
        while True:
            operation = await self.client.send_read(stream, offset)
            if operation.is_up_to_date or 400 <= operation.status < 500:
                return
            offset = operation.next_offset or offset
            await asyncio.sleep(0 if operation.is_success else 0.2)
