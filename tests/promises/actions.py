"""The steps from which the workload composes the lifecycles of its streams."""

import asyncio
import itertools
import math
import random
import secrets
import time
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Any

from client import Client, begin_operation
from history import MESSAGE_END, Operation, ProducerTuple, Stream
from metadata import read_entry, send_patch
from transport import Request, Response

LATE_ATTEMPT_PROBABILITY = 0.02
MAX_DELAY_SECONDS = 2
MAX_BATCHED_BYTES = 10_000
NON_ASCII_TEXT = "é€😀"


async def repeat_until_answered(send: Callable[[], Awaitable[Operation]]) -> Operation:
    while (operation := await send()).is_unknown or operation.status == 503:
        await asyncio.sleep(random.uniform(0.05, 0.5))
    return operation


def select_header(response: Response, name: str) -> dict[str, str]:
    return {name: response.headers[name]} if name in response.headers else {}


def choose_boundary(stream: Stream) -> int:
    """Returns zero, or the end of an acknowledged append."""
    operations = random.sample(stream.operations, min(20, len(stream.operations)))
    return next((o.next_offset or 0 for o in operations if o.kind == "append" and o.is_success), 0)


def choose_offset(stream: Stream) -> int:
    """In a text stream, the offset can be inside a character."""
    if stream.is_json:
        return choose_boundary(stream)
    return random.randint(0, max((o.next_offset or 0 for o in stream.operations[-200:]), default=0))


def choose_selection(stream: Stream) -> dict[str, int]:
    first, end = sorted([choose_boundary(stream), choose_boundary(stream)])
    byte_count = int(2 ** random.uniform(0, 20))
    selections = [{"tail_bytes": byte_count - 1}, {"offset": first, "max_bytes": byte_count}]
    selections += [{"tail_messages": int(2 ** random.uniform(0, 9)) - 1}] * stream.is_json
    return random.choice(selections) | random.choice([{}, {"before": end}])


def build_expiry_fields(seconds: float, is_fixed: bool) -> dict[str, Any]:
    if seconds == math.inf:
        return {"ttl_seconds": None, "expires_at": None}
    expires_at = (datetime.now(UTC) + timedelta(seconds=seconds)).isoformat()
    return {"expires_at": expires_at} if is_fixed or random.random() < 0.5 else {"ttl_seconds": seconds}


def forget_ambiguous_stream(stream: Stream) -> bool:
    """After an expiry, a creation with an unknown outcome may have produced another incarnation."""
    if is_ambiguous := any(o.kind == "create" and o.is_unknown for o in stream.operations):
        stream.is_name_reused = True
        stream.ambiguous_operations += stream.operations
        stream.operations.clear()
    return is_ambiguous


class Actions:
    def __init__(self, client: Client, unauthorized_headers: dict[str, str]) -> None:
        """`unauthorized_headers` has a valid token without access to the streams, or is empty."""
        self.client, self.unauthorized_headers = client, unauthorized_headers
        self.prefix = f"promises-{secrets.token_hex(4)}/"
        self.streams: list[Stream] = []
        self.payload_numbers = itertools.count()
        self.is_stopping = False

    def get_name_prefix(self, index: int) -> str:
        return f"{self.prefix}{index // 100:04}"

    def get_partition_key(self, index: int) -> str:
        return f"{self.get_name_prefix(index)}-{index % 3}/~/"

    def choose_name(self) -> str:
        index = len(self.streams)
        return random.choice([self.get_name_prefix, self.get_partition_key])(index) + f"{index:06}"

    async def send_creation(self, stream: Stream, headers: dict[str, Any]) -> Operation:
        creation = begin_operation(stream, "create")
        request = Request(f"PUT /v1/stream/{stream.name}", {"content-type": stream.content_type} | headers)
        response = await self.client.send_request(creation, request)
        if creation.is_success and stream.incarnation is None:
            stream.incarnation = creation.incarnation
            stream.conditions = select_header(response, "stream-incarnation")
        return creation

    async def create_stream(self, headers: dict[str, Any] | None = None, **fields: Any) -> Stream:
        fields.setdefault("is_json", random.random() < 0.4)
        stream = Stream(self.choose_name(), **fields)
        self.streams.append(stream)
        await repeat_until_answered(lambda: self.send_creation(stream, headers or {}))
        return stream

    async def create_incarnation(self, name: str) -> Stream:
        """Uses the conditions that make late attempts harmless."""
        stream = Stream(name, is_name_reused=True)
        self.streams.append(stream)
        while True:
            lookup = await self.client.send_unrecorded(Request(f"HEAD /v1/stream/{name}?incarnation=true"))
            if lookup.status in (204, 404):
                creation = await self.send_creation(stream, select_header(lookup, "stream-creation-token"))
                if creation.is_success:
                    return stream
            await asyncio.sleep(random.uniform(0.05, 0.5))

    async def wait_for_deadline(self, stream: Stream) -> None:
        while (head := await self.send_head(stream)).status != 404 and not head.is_closed:
            await asyncio.sleep(0.1)

    async def change_expiry(self, stream: Stream, seconds: float, is_fixed: bool = False) -> bool:
        """Returns `False` if the stream has expired first."""
        while not (entry := await read_entry(self.client, stream)).is_absence:
            if entry.metadata_version:
                expiry_time = time.monotonic() + seconds
                patch = await send_patch(
                    self.client, stream, entry.metadata_version, build_expiry_fields(seconds, is_fixed)
                )
                patch.expiry_time = expiry_time
                if patch.is_success:
                    return True
            await asyncio.sleep(random.uniform(0.05, 0.5))
        return False

    async def delete_incarnation(self, stream: Stream) -> None:
        request = Request(f"DELETE /v1/stream/{stream.name}", stream.conditions)
        await repeat_until_answered(partial(self.client.send_command, stream, "delete", request))

    def begin_append(self, stream: Stream, byte_count: int, **fields: Any) -> Operation:
        separator = MESSAGE_END if stream.is_json else b""
        part_count = random.choice([1, 1, 3])
        parts = (
            random.randbytes(byte_count // part_count // 2).hex() + NON_ASCII_TEXT for _ in range(part_count)
        )
        data = b"<%d:%b>" % (next(self.payload_numbers), separator.join(part.encode() for part in parts))
        return begin_operation(stream, "append", data=data + separator, **fields)

    async def send_append(
        self, stream: Stream, producer: ProducerTuple | None, max_bytes: int, barrier_index: int | None = None
    ) -> Operation:
        byte_count = random.randint(0, max_bytes)
        append = self.begin_append(stream, byte_count, producer=producer, barrier_index=barrier_index)
        if max_bytes < MAX_BATCHED_BYTES and random.random() < 0.6:
            await self.client.send_batched_append(stream, append)
        else:
            await self.client.send_append(stream, append)
        return append

    async def send_late_append(
        self, stream: Stream, producer: ProducerTuple | None, barrier_index: int | None
    ) -> None:
        append = self.begin_append(stream, 100, producer=producer, barrier_index=barrier_index)
        await self.client.send_append(stream, append, delay_seconds=random.uniform(0, MAX_DELAY_SECONDS))

    async def run_producer(self, stream: Stream, name: str, epoch: int, count: int, max_bytes: int) -> None:
        """Pipelines `count` appends through random nodes, until it is fenced or the stream is closed."""
        sequences, is_rejected = iter(range(count)), False
        window_size, barrier_index = random.choice([1, 4, 16]), random.choice([None, 0])
        barrier_index = barrier_index if stream.conditions else None

        async def send_sequences() -> None:
            nonlocal is_rejected, barrier_index
            for sequence in sequences:
                if random.random() < LATE_ATTEMPT_PROBABILITY:
                    tasks.create_task(self.send_late_append(stream, (name, epoch, sequence), barrier_index))
                while not is_rejected:
                    operation = await self.send_append(
                        stream, (name, epoch, sequence), max_bytes, barrier_index
                    )
                    if operation.is_success:
                        break
                    is_rejected |= operation.status in (403, 404, 410) or operation.code == "stream_closed"
                    if operation.code == "stale_barrier_index":
                        barrier_index = operation.reported_barrier_index
                    await asyncio.sleep(random.uniform(0, 0.2))
                if is_rejected or self.is_stopping:
                    return
                await asyncio.sleep(random.uniform(0, 0.03 * window_size))

        async with asyncio.TaskGroup() as tasks:
            for _ in range(window_size):
                tasks.create_task(send_sequences())

    async def run_plain_writer(self, stream: Stream, count: int) -> None:
        if self.unauthorized_headers:
            append = self.begin_append(stream, 100, is_authorized=False)
            await self.client.send_append(stream, append, self.unauthorized_headers)
        for _ in range(count):
            if not self.is_stopping:
                await self.send_append(stream, None, 300)
                await asyncio.sleep(random.uniform(0, 0.1))

    async def run_barriers(self, stream: Stream, count: int) -> None:
        """Each barrier races with the last appends of a stopped producer, which carry the previous index."""
        index = 0
        for _ in range(count):
            await asyncio.sleep(random.uniform(0, 0.5))
            request = Request(
                f"POST /v1/stream/{stream.name}", stream.conditions | {"stream-barrier": index + 1}
            )
            send_barrier = partial(
                self.client.send_command, stream, "barrier", request, barrier_index=index + 1
            )
            barrier, *_ = await asyncio.gather(
                repeat_until_answered(send_barrier),
                self.send_append(stream, None, 300, index),
                self.send_append(stream, None, 300, index),
                self.send_late_append(stream, None, index),
            )
            index = barrier.reported_barrier_index or 0

    async def run_patches(self, stream: Stream, count: int) -> None:
        """In each round, two attempts with one version race with an unconditional patch."""
        for _ in range(count):
            if version := (await read_entry(self.client, stream)).metadata_version:
                attempts = [
                    (version, 0.0),
                    (version, random.choice([0, 0.5])),
                    (None, random.choice([0, 0.1])),
                ]
                await asyncio.gather(
                    *(send_patch(self.client, stream, v, {}, delay) for v, delay in attempts)
                )
        await read_entry(self.client, stream)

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
                trim_offset = min(choose_offset(stream), offset)
                request = Request(f"POST /v1/trim/{stream.name}?offset={trim_offset}")
                await self.client.send_command(stream, "trim", request, offset=trim_offset)

    async def send_head(self, stream: Stream) -> Operation:
        return await self.client.send_command(stream, "head", Request(f"HEAD /v1/stream/{stream.name}"))

    async def retry_append(self, stream: Stream) -> None:
        earlier = random.choice(stream.operations)
        if earlier.producer and earlier.is_success:
            await self.send_append(stream, earlier.producer, 300, earlier.barrier_index)

    async def probe_stream(self, stream: Stream) -> None:
        """Sends each kind of read, and the retry of any acknowledged append, in a random order."""
        probes: list[Callable[[], Awaitable[object]]] = [
            lambda: self.send_head(stream),
            lambda: self.client.send_read(stream, choose_offset(stream)),
            lambda: read_entry(self.client, stream),
            lambda: self.retry_append(stream),
        ]
        # A fork of a text stream can contain invalid UTF-8.
        if stream.is_json or not stream.source:
            probes.append(lambda: self.client.send_range_read(stream, choose_selection(stream)))
        for probe in random.sample(probes, len(probes)):
            await probe()

    async def close_stream(self, stream: Stream, conditions: dict[str, str] | None = None) -> None:
        request = Request(f"POST /v1/stream/{stream.name}", {"stream-closed": "true"} | (conditions or {}))
        await repeat_until_answered(lambda: self.client.send_command(stream, "close", request))

    async def read_back_stream(self, stream: Stream) -> None:
        stream.read_back_time = time.monotonic()
        offset = max((o.offset for o in stream.operations if o.kind == "trim"), default=0)
        while True:
            operation = await self.client.send_read(stream, offset)
            if operation.is_up_to_date or 400 <= operation.status < 500:
                return
            offset = operation.next_offset or offset
            await asyncio.sleep(0 if operation.is_success else 0.2)
