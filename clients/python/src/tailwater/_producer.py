"""The exactly-once producer.

An append's body is final once it has been sent, so every retry repeats the same sequence number and bytes.
Until then, later values merge into it. Outcomes are applied in sequence order, and the first failure is
permanent. The cancellation of a caller interrupts no request.
"""

import asyncio
import time
import uuid
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from types import TracebackType
from typing import Generic, Self, TypeVar

from ._batcher import Append, AppendHead, Batcher
from ._connection import Connection
from ._encoding import Encoder
from ._errors import ResponseError, TailwaterError
from ._protocol import CloseReason, Closure, build_close_headers, parse_closure
from ._renewal import Renewer

T = TypeVar("T")

MAX_IN_FLIGHT_COUNT = 4
# The default body limit of nginx.
MAX_MERGED_BYTES = 1024 * 1024
# With more unfinished appends in the client, values merge instead of being pipelined, which saves CPU time.
BUSY_APPEND_COUNT = 64
YIELD_INTERVAL_SECONDS = 0.001
VALUES_PER_YIELD = 32
MAX_SEQUENCE = 2**53 - 1
SEQUENCE_GAP_CODES = ("producer_seq_gap", "epoch_must_start_at_zero")


@dataclass(frozen=True)
class ProducerIdentity:
    """For fencing: a higher `epoch` stops earlier producers with this `id`."""

    id: str
    epoch: int


class AsyncProducer(Generic[T]):
    """Appends values in the order of the calls, each atomically and exactly once.

    As a context manager, it renews the stream's writer timeout, and then closes the stream: as `completed`,
    as `failed` after an exception, or as `cancelled` after a cancellation or `KeyboardInterrupt`.
    """

    def __init__(
        self,
        connection: Connection,
        batcher: Batcher,
        content_type: str,
        encoder: Encoder[T],
        identity: ProducerIdentity | None,
        create_renewer: Callable[[Callable[[], str | None]], Renewer],
    ) -> None:
        self.acknowledged_offset: str | None = None
        """The position after the last acknowledged append."""
        self._batcher = batcher
        self._encoder = encoder
        self._identity = identity or ProducerIdentity(uuid.uuid4().hex, 0)
        self._needs_epoch_check = identity is not None
        headers = {"producer-id": self._identity.id, "producer-epoch": str(self._identity.epoch)}
        self._head = AppendHead(connection, {"content-type": content_type, **headers})
        # The unacknowledged appends. The batcher has received the first `_started_count` of them.
        self._appends: deque[Append] = deque()
        self._started_count = 0
        self._acknowledged_count = 0
        # Each future completes when `_acknowledged_count` reaches its number, or the producer fails.
        self._waiters: list[tuple[int, asyncio.Future[None]]] = []
        self._error: Exception | None = None
        self._is_closing = False
        self._create_renewer = create_renewer
        self._renewer: Renewer | None = None
        # A bound method for each append would be one more object for the garbage collector.
        self._outcome_callback = self._apply_outcomes
        self._submitted_count = 0
        self._next_yield_time = 0.0

    async def append(self, value: T) -> str | None:
        """Returns when `value` and all earlier values are durable, with an offset at or after its end."""
        self._enqueue_value(value)
        return await self._wait_for_count(self._acknowledged_count + len(self._appends))

    async def submit(self, value: T) -> None:
        """Queues `value`, and returns when the queue has capacity for more.

        This is no acknowledgement: call `flush` or `close` for that.
        """
        self._enqueue_value(value)
        if (excess_count := len(self._appends) - MAX_IN_FLIGHT_COUNT - 1) > 0:
            await self._wait_for_count(self._acknowledged_count + excess_count)
            return
        # Requests must proceed even if the caller awaits nothing else. In a busy client, a yield after every
        # value would keep a caller that is behind from merging its values.
        self._submitted_count += 1
        if self._batcher.unfinished_count < BUSY_APPEND_COUNT:
            if time.monotonic() >= self._next_yield_time:
                await asyncio.sleep(0)
                self._next_yield_time = time.monotonic() + YIELD_INTERVAL_SECONDS
        elif self._submitted_count % VALUES_PER_YIELD == 0:
            await asyncio.sleep(0)

    async def flush(self) -> str | None:
        """Returns `acknowledged_offset` when all earlier values are durable."""
        return await self._wait_for_count(self._acknowledged_count + len(self._appends))

    async def close(self, reason: CloseReason = "completed") -> Closure:
        """Flushes, and then closes the stream."""
        if not self._is_closing:
            self._is_closing = True
            self._stop_renewals()
            self._enqueue_bytes(self._encoder.get_remainder())
        await self.flush()
        head = AppendHead(self._head.connection, self._head.headers | build_close_headers(reason))
        completion = asyncio.Event()
        append = Append(head, self._acknowledged_count, b"", completion.set)
        self._batcher.send_append(append)
        await completion.wait()
        if append.error:
            raise append.error
        return self._parse_own_closure(append.response_headers)

    async def __aenter__(self) -> Self:
        if not (self._renewer or self._error or self._is_closing):
            self._renewer = self._create_renewer(lambda: self.acknowledged_offset)
            self._renewer.schedule_check()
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
        self._enqueue_bytes(self._encoder.encode_value(value))

    def _enqueue_bytes(self, data: bytes) -> None:
        appends = self._appends
        if appends and not appends[-1].is_sent and len(appends[-1].body) + len(data) <= MAX_MERGED_BYTES:
            if data:
                self._encoder.merge_value(appends[-1].body, data)
        elif data:
            sequence = self._acknowledged_count + len(appends)
            appends.append(Append(self._head, sequence, data, self._outcome_callback))
            if self._needs_epoch_check and sequence == 0:
                self._start_epoch_check(data)
            self._start_appends()

    async def _wait_for_count(self, acknowledged_count: int) -> str | None:
        while self._acknowledged_count < acknowledged_count:
            if self._error:
                raise self._error
            future: asyncio.Future[None] = asyncio.Future()
            self._waiters.append((acknowledged_count, future))
            await future
        return self.acknowledged_offset

    def _start_appends(self) -> None:
        while self._started_count < len(self._appends) and not self._needs_epoch_check and not self._error:
            append = self._appends[self._started_count]
            if self._started_count:
                if not self._can_pipeline(append):
                    return
                append.may_overtake = True
            self._started_count += 1
            self._batcher.send_append(append)

    def _can_pipeline(self, append: Append) -> bool:
        # Sequence number 0 establishes the epoch, so it is sent alone.
        if self._acknowledged_count == 0 or self._started_count == MAX_IN_FLIGHT_COUNT:
            return False
        return append is not self._appends[-1] or self._batcher.unfinished_count < BUSY_APPEND_COUNT

    def _apply_outcomes(self) -> None:
        appends = self._appends
        while appends and appends[0].offset:
            self.acknowledged_offset = appends.popleft().offset
            self._acknowledged_count += 1
            self._started_count -= 1
        if appends:
            if (error := appends[0].error) and not self._error:
                self._apply_error(appends[0], error)
            self._start_appends()
        if self._waiters:
            self._wake_waiters()

    def _apply_error(self, append: Append, error: Exception) -> None:
        # A gap after acknowledged predecessors means that the stream was deleted and created again.
        if append.may_overtake and isinstance(error, ResponseError) and error.code in SEQUENCE_GAP_CODES:
            append.may_overtake, append.error, append.retry_state = False, None, None
            self._batcher.send_append(append)
        else:
            self._record_failure(error)

    def _record_failure(self, error: Exception) -> None:
        self._error = error
        self._stop_renewals()
        for append in self._appends:
            append.is_abandoned = True
        self._wake_waiters()

    def _stop_renewals(self) -> None:
        if self._renewer:
            self._renewer.stop_checks()
            self._renewer = None

    def _wake_waiters(self) -> None:
        waiters, self._waiters = self._waiters, []
        for acknowledged_count, future in waiters:
            if acknowledged_count > self._acknowledged_count and not self._error:
                self._waiters.append((acknowledged_count, future))
            elif not future.cancelled():
                future.set_result(None)

    def _start_epoch_check(self, body: bytes) -> None:
        """In an epoch that an earlier producer has used, new bytes would be acknowledged as duplicates.

        An unreachable sequence number stores nothing, and its refusal reveals the expected one.
        """

        def apply_outcome() -> None:
            error = probe.error or self._build_epoch_error()
            if not isinstance(error, ResponseError) or error.code not in SEQUENCE_GAP_CODES:
                self._record_failure(error)
            elif error.headers.get("producer-expected-seq", "0") != "0":
                self._record_failure(self._build_epoch_error())
            else:
                self._needs_epoch_check = False
                self._start_appends()

        probe = Append(self._head, MAX_SEQUENCE, body, apply_outcome)
        self._batcher.send_append(probe)

    def _parse_own_closure(self, headers: Mapping[str, str]) -> Closure:
        # A duplicate of another producer's append succeeds without closing the stream.
        if "producer-seq" in headers and "stream-closed" not in headers:
            raise self._build_epoch_error()
        return parse_closure(headers)

    def _build_epoch_error(self) -> TailwaterError:
        detail = f"producer {self._identity.id} has used epoch {self._identity.epoch}; use a higher epoch"
        return TailwaterError("epoch_in_use", detail)
