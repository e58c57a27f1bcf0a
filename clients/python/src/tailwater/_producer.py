"""The exactly-once producer.

A batch receives its sequence number and its final body together, and every retry repeats both. Results are
applied in sequence order, and the first failure is permanent. Requests run in tasks of their own, so the
cancellation of a caller does not interrupt them.
"""

import asyncio
import json
import uuid
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from types import TracebackType
from typing import Generic, Self, TypeVar

import httpx

from ._connection import Connection
from ._errors import ResponseError, TailwaterError
from ._protocol import (
    JSON_CONTENT_TYPE,
    MAX_APPEND_BYTES,
    CloseReason,
    Closure,
    build_close_headers,
    parse_closure,
    parse_offset,
)

T = TypeVar("T")

MAX_IN_FLIGHT_COUNT = 4
MAX_BATCH_BYTES = 1024 * 1024
# A request takes about 1 ms of CPU time. Without this interval, a fast caller pays that for each value.
MIN_REQUEST_INTERVAL_SECONDS = 0.005
MAX_SEQUENCE = 2**53 - 1
SEQUENCE_GAP_CODES = ("producer_seq_gap", "epoch_must_start_at_zero")


@dataclass(frozen=True)
class ProducerIdentity:
    """For fencing: a higher `epoch` stops earlier producers with this `id`."""

    id: str
    epoch: int


def encode_bytes(value: str | bytes) -> bytes:
    return value.encode() if isinstance(value, str) else memoryview(value).tobytes()


def encode_message(value: object) -> bytes:
    """The leading comma separates it from the previous message of a batch."""
    return b"," + json.dumps(value, ensure_ascii=False, allow_nan=False, separators=(",", ":")).encode()


class AsyncProducer(Generic[T]):
    """Appends values in the order of the calls, each atomically and exactly once.

    As a context manager, it closes the stream: as `completed`, as `failed` after an exception, or as
    `cancelled` after a cancellation or `KeyboardInterrupt`.
    """

    def __init__(
        self,
        connection: Connection,
        content_type: str,
        encode_value: Callable[[T], bytes],
        identity: ProducerIdentity | None,
    ) -> None:
        self.acknowledged_offset: str | None = None
        """The position after the last acknowledged append."""
        self._connection = connection
        self._content_type = content_type
        self._encode_value = encode_value
        self._identity = identity or ProducerIdentity(uuid.uuid4().hex, 0)
        self._needs_epoch_check = identity is not None
        self._batches: deque[bytearray] = deque()
        self._tasks: deque[asyncio.Task[None]] = deque()
        self._acknowledged_count = 0
        self._progress = asyncio.Event()
        self._error: BaseException | None = None
        self._is_closing = False
        self._interval_timer: asyncio.TimerHandle | None = None

    async def append(self, value: T) -> str | None:
        """Returns when `value` and all earlier values are durable, with an offset at or after its end."""
        self._enqueue_value(value)
        return await self.flush()

    async def submit(self, value: T) -> None:
        """Queues `value`, and returns when the queue has capacity for more.

        This is no acknowledgement: call `flush` or `close` for that.
        """
        self._enqueue_value(value)
        await self._wait_until(lambda: len(self._batches) <= 1)
        # Lets the request start even if the caller awaits nothing else.
        await asyncio.sleep(0)

    async def flush(self) -> str | None:
        """Returns `acknowledged_offset` when all earlier values are durable."""
        batch_count = self._acknowledged_count + len(self._tasks) + len(self._batches)
        self._end_interval()
        await self._wait_until(lambda: self._acknowledged_count >= batch_count)
        return self.acknowledged_offset

    async def close(self, reason: CloseReason = "completed") -> Closure:
        """Flushes, and then closes the stream."""
        self._is_closing = True
        await self.flush()
        headers = self._build_headers(self._acknowledged_count) | build_close_headers(reason)
        return await self._connection.send_request("POST", headers, self._parse_own_closure)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, _: TracebackType | None
    ) -> None:
        if error is None:
            await self.close()
            return
        # The body's exception is the cause, so it takes precedence over an error of `close`.
        with suppress(TailwaterError):
            await self.close("failed" if isinstance(error, Exception) else "cancelled")

    def _enqueue_value(self, value: T) -> None:
        if self._error:
            raise self._error
        if self._is_closing:
            raise TailwaterError("producer_closed", "close has been called on this producer")
        data = self._encode_value(value)
        if len(data) >= MAX_APPEND_BYTES:
            raise ValueError(f"value has {len(data)} bytes, but must have fewer than {MAX_APPEND_BYTES}")
        if self._batches and len(self._batches[-1]) + len(data) <= MAX_BATCH_BYTES:
            self._batches[-1] += data
        elif data:
            self._batches.append(bytearray(data))
        self._start_batches()

    async def _wait_until(self, is_satisfied: Callable[[], bool]) -> None:
        while not is_satisfied():
            if self._error:
                raise self._error
            self._progress.clear()
            await self._progress.wait()

    def _start_batches(self) -> None:
        # Sequence number 0 establishes the epoch, so it is sent alone.
        max_in_flight_count = MAX_IN_FLIGHT_COUNT if self._acknowledged_count else 1
        while self._batches and len(self._tasks) < max_in_flight_count and not self._error:
            if self._interval_timer and len(self._batches) == 1:
                return
            body = bytes(self._batches.popleft())
            if self._content_type == JSON_CONTENT_TYPE:
                body = b"[" + body[1:] + b"]"
            task = asyncio.create_task(self._send_batch(self._acknowledged_count + len(self._tasks), body))
            task.add_done_callback(self._record_result)
            self._tasks.append(task)
            self._interval_timer = self._interval_timer or task.get_loop().call_later(
                MIN_REQUEST_INTERVAL_SECONDS, self._end_interval
            )

    def _end_interval(self) -> None:
        """Lets the last batch start although it has capacity for more values."""
        if self._interval_timer:
            self._interval_timer.cancel()
        self._interval_timer = None
        self._start_batches()

    def _record_result(self, task: asyncio.Task[None]) -> None:
        error = (
            TailwaterError("producer_closed", "a request was cancelled")
            if task.cancelled()
            else task.exception()
        )
        if error and not self._error:
            self._error = error
            for later_task in self._tasks:
                later_task.cancel()
        self._progress.set()

    async def _send_batch(self, sequence: int, body: bytes) -> None:
        if self._needs_epoch_check:
            await self._check_epoch_is_unused(body)
        may_overtake = self._acknowledged_count < sequence
        try:
            offset = await self._send_append(sequence, body)
        except TailwaterError as error:
            await self._wait_until(lambda: self._acknowledged_count == sequence)
            # A gap after acknowledged predecessors means that the stream was deleted and created again.
            if not may_overtake or error.code not in SEQUENCE_GAP_CODES:
                raise
            offset = await self._send_append(sequence, body)
        await self._wait_until(lambda: self._acknowledged_count == sequence)
        self.acknowledged_offset = offset
        self._acknowledged_count += 1
        self._tasks.popleft()
        self._start_batches()

    async def _check_epoch_is_unused(self, body: bytes) -> None:
        """In an epoch that an earlier producer has used, new bytes would be acknowledged as duplicates.

        An unreachable sequence number stores nothing, and its refusal reveals the expected one.
        """
        try:
            await self._send_append(MAX_SEQUENCE, body)
        except ResponseError as error:
            if error.code not in SEQUENCE_GAP_CODES:
                raise
            if int(error.headers.get("Producer-Expected-Seq", 0)) > 0:
                raise self._build_epoch_error() from None
        self._needs_epoch_check = False

    def _parse_own_closure(self, headers: httpx.Headers) -> Closure:
        # A duplicate of another producer's append succeeds without closing the stream.
        if "Producer-Seq" in headers and "Stream-Closed" not in headers:
            raise self._build_epoch_error()
        return parse_closure(headers)

    def _build_epoch_error(self) -> TailwaterError:
        detail = f"producer {self._identity.id} has used epoch {self._identity.epoch}; use a higher epoch"
        return TailwaterError("epoch_in_use", detail)

    async def _send_append(self, sequence: int, body: bytes) -> str:
        return await self._connection.send_request("POST", self._build_headers(sequence), parse_offset, body)

    def _build_headers(self, sequence: int) -> dict[str, str]:
        return {
            "Content-Type": self._content_type,
            "Producer-Id": self._identity.id,
            "Producer-Epoch": str(self._identity.epoch),
            "Producer-Seq": str(sequence),
        }
