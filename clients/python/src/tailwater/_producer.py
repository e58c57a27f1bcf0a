"""The exactly-once producer.

An append's body is final once it has been sent, so every retry repeats the same sequence number and bytes.
Until then, later values merge into it. Outcomes are applied in sequence order, and the first failure is
permanent.

The cancellation of a call interrupts no request, but its caller may next read the stream and append the
missing values. Until the values so far are acknowledged, the producer therefore has a pending barrier, which
such a read waits for or sends, and fails at any barrier instead of adopting its index. A closure
that was requested before the cancellation counts as the last of those values.
"""

import asyncio
import concurrent.futures
import math
import time
import uuid
from collections import deque
from collections.abc import Awaitable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from types import TracebackType
from typing import Generic, Self, TypeVar

from ._barriers import (
    Cancellation,
    bind_barrier,
    complete_pending_barriers,
    get_barriers,
    register_barrier,
    remove_barrier,
    start_barrier,
)
from ._batcher import Append, AppendHead
from ._callers import CallerTasks
from ._cluster import logger
from ._connection import Connection
from ._continuation import Continuation
from ._encoding import Encoder
from ._errors import ResponseError, TailwaterError
from ._incarnation import fetch_incarnation
from ._lifecycle import Lifecycle
from ._protocol import (
    CloseReason,
    Closure,
    Incarnation,
    build_close_headers,
    build_stream_path,
    generate_request_id_header,
    get_stored_name,
    parse_closure,
    parse_incarnation,
    parse_offset,
)
from ._renewal import Creation, Renewer, build_renewal_request
from ._retry import is_timeout
from ._running_producers import call_after_propagation, poll_until, register_producer
from ._transport import Request

T = TypeVar("T")

MAX_IN_FLIGHT_COUNT = 4
# The default body limit of nginx.
MAX_MERGED_BYTES = 1024 * 1024
# With more unfinished appends in the client, values merge instead of being pipelined, which saves CPU time.
BUSY_APPEND_COUNT = 64
YIELD_INTERVAL_SECONDS = 0.001
VALUES_PER_YIELD = 32
IDENTITY_HEADER_NAMES = ("producer-id", "producer-epoch", "stream-incarnation")
SEQUENCE_GAP_CODES = ("producer_seq_gap", "epoch_must_start_at_zero")
CANCELLED_CODE = "producer_cancelled"


@dataclass(frozen=True)
class ProducerIdentity:
    """For fencing: a higher `epoch` stops earlier producers with this `id`."""

    id: str
    epoch: int


def build_cancellation_error() -> TailwaterError:
    detail = "a call was cancelled, and a read or a barrier has since excluded the unacknowledged values"
    return TailwaterError(CANCELLED_CODE, detail)


def select_close_reason(error: BaseException | None) -> CloseReason:
    """Returns the reason for a `with` block that has ended with `error`."""
    if isinstance(error, BaseExceptionGroup):
        return "failed" if "failed" in map(select_close_reason, error.exceptions) else "cancelled"
    if isinstance(error, SystemExit):
        return "failed" if error.code else "cancelled"
    if isinstance(error, Exception) and not isinstance(error, concurrent.futures.CancelledError):
        return "failed"
    return "completed" if error is None else "cancelled"


class AsyncProducer(Generic[T]):
    """Appends values in the order of the calls, each atomically and exactly once.

    As a context manager, it renews the stream's writer timeout, and then closes the stream: as `completed`,
    as `failed` after an exception, or as `cancelled` after a cancellation or `KeyboardInterrupt`.
    """

    def __init__(
        self,
        connection: Connection,
        lifecycle: Lifecycle,
        content_type: str,
        encoder: Encoder[T],
        identity: ProducerIdentity | None,
        creation: Creation | None,
        skips_refused_values: bool,
    ) -> None:
        self.acknowledged_offset: str | None = None
        """The position after the last acknowledged append."""
        self._lifecycle, self._batcher = lifecycle, lifecycle.batcher
        self._encoder = encoder
        self._identity = identity or ProducerIdentity(uuid.uuid4().hex, 0)
        # Set until an explicit identity has claimed its epoch.
        self._claim_header = generate_request_id_header() if identity else None
        # A node trims a header, so a batch item must have the trimmed ID too.
        headers = {
            "producer-id": self._identity.id.strip(" \t\r\n"),
            "producer-epoch": str(self._identity.epoch),
        }
        self._head = AppendHead(connection, {"content-type": content_type, **headers})
        # Whether `_head` names the incarnation, which then never changes.
        self._is_bound = False
        incarnation, connection.created_incarnation = connection.created_incarnation, None
        if incarnation and not get_barriers(get_stored_name(connection.name)):
            self._set_incarnation(incarnation)
        self._binding_task: asyncio.Task[None] | None = None
        # The unacknowledged appends. The batcher has received the first `_started_count` of them.
        self._appends: deque[Append] = deque()
        self._started_count = 0
        self._acknowledged_count = self._append_count = 0
        # Of the last cancelled call.
        self._cancellation: Cancellation | None = None
        # Each future completes when `_acknowledged_count` reaches its number, or the producer fails.
        self._waiters: list[tuple[int, asyncio.Future[None]]] = []
        self._error: Exception | None = None
        # Whether a call has raised `_error`, or the loss of the unacknowledged values has been logged.
        self._is_loss_reported = False
        # Set from the first value until it may be sent, if this producer follows a read.
        self._continuation: Continuation | None = None
        self._skips_refused_values = skips_refused_values
        # Without that option, the error of all values after a refused one.
        self._gap_error: TailwaterError | None = None
        self._is_closing = False
        # The closures without an outcome, including that of a `with` block which still flushes.
        self._closure_count = 0
        self._closure_waiter_count = 0
        # Any other producer may write to a later incarnation, with another writer timeout.
        self._creation = creation if self._is_bound else None
        self._renewer: Renewer | None = None
        # A bound method for each append would be one more object for the garbage collector.
        self._outcome_callback = self._apply_outcomes
        self._submitted_count = 0
        self._next_yield_time = 0.0
        self._loop: asyncio.AbstractEventLoop | None = None
        self._callers = CallerTasks()
        self._stream_producers = register_producer(get_stored_name(connection.name), self)
        # The stream may be replaced before the first value. Without a running loop, the first request binds.
        with suppress(RuntimeError):
            self._enter_loop()
            if not self._is_bound:
                self._start_binding()
        lifecycle.producers.add(self)

    def __del__(self) -> None:
        # The constructor may have raised.
        if hasattr(self, "_stream_producers"):
            self._report_loss()

    def _enter_loop(self) -> None:
        self._lifecycle.cluster.check_loop()
        self._loop = self._lifecycle.cluster.loop

    def _get_incarnation_id(self) -> str | None:
        return self._head.headers.get("stream-incarnation")

    def _get_unsent_key(self) -> bytes | None:
        """Returns the comparison key of the first value while that awaits its barrier."""
        continuation = self._continuation
        return continuation.first_value_key if continuation else None

    def _has_pending_values(self) -> bool:
        return bool(self._appends) and not self._error

    def _end_values(self) -> None:
        if not self._error:
            self._enqueue_bytes(self._encoder.take_remainder())

    def _report_loss(self) -> None:
        """Reports the unacknowledged values, unless a caller has their error or has excluded them."""
        if not self._appends or self._is_loss_reported or self._has_excluded_values():
            return
        self._is_loss_reported = True
        cause = repr(self._error) if self._error else "the program or its event loop has ended"
        self._lifecycle.record_loss(
            f"stream {self._head.connection.name!r} may lack the values that were submitted after "
            f"{self.acknowledged_offset or 'the start of their producer'}: {cause}"
        )

    def _raise_error(self) -> None:
        if self._error:
            self._is_loss_reported = True
            raise self._error

    async def append(self, value: T) -> str | None:
        """Returns when `value` and all earlier values are durable, with an offset at or after its end."""
        self._enqueue_value(value)
        return await self._wait_for_count(self._append_count)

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
                await self._wait_as_caller(asyncio.sleep(0))
                self._next_yield_time = time.monotonic() + YIELD_INTERVAL_SECONDS
        elif self._submitted_count % VALUES_PER_YIELD == 0:
            await self._wait_as_caller(asyncio.sleep(0))

    async def flush(self) -> str | None:
        """Returns `acknowledged_offset` when all earlier values are durable.

        Before the first value, it fences the earlier epochs of `identity`, so that a later read shows all
        that they have stored.
        """
        append_count = self._append_count
        if append_count == 0 and self._identity.epoch > 0:
            connection, headers = self._head.connection, await self._build_identity_headers()
            headers |= {"producer-fence": "true", "producer-epoch": str(self._identity.epoch - 1)}
            request = Request(
                "POST",
                build_stream_path(connection.name),
                headers,
                expected_status=204,
                request_class="producer",
            )
            await connection.send_request(request, lambda *_: None)
        return await self._wait_for_count(append_count)

    async def close(self, reason: CloseReason = "completed") -> Closure:
        """Flushes, and then closes the stream."""
        if not self._is_closing:
            self._enter_loop()
            self._is_closing = True
            self._enqueue_bytes(self._encoder.take_remainder())
        try:
            await self._wait_for_count(self._append_count)
        finally:
            self._stop_renewals()
        if self._gap_error and reason == "completed":
            raise self._gap_error
        return await self._wait_for_closure(reason)

    async def _wait_for_closure(self, reason: CloseReason) -> Closure:
        self._closure_waiter_count += 1
        try:
            return await self._send_closure(reason)
        finally:
            self._closure_waiter_count -= 1

    async def _send_closure(self, reason: CloseReason) -> Closure:
        def apply_outcome() -> None:
            append.exclude_attempts()
            if append.error and self._is_excluded_by(append.error):
                append.error = build_cancellation_error()
                self._record_failure(append.error)
            self._finish_closure()
            completion.set()

        await self._complete_binding()
        if self._claim_header:
            # The closure reports its own refusals, and its token need not allow a keep-alive.
            with suppress(ResponseError):
                await self._claim_epoch()
        if self._has_cancelled_closure():
            if self._has_excluded_values():
                raise build_cancellation_error()
        elif self._error:
            # The failure has started that barrier, and this closure was requested after the cancellation.
            self._head.cancellation_barrier = None
        head = AppendHead(self._head.connection, self._head.headers | build_close_headers(reason), self._head)
        completion = asyncio.Event()
        append = Append(head, self._acknowledged_count, b"", apply_outcome)
        self._start_closure()
        self._batcher.send_append(append)
        await self._wait_as_caller(completion.wait())
        if append.error:
            raise append.error
        return self._parse_own_closure(append.response_headers)

    def _start_closure(self) -> None:
        self._enter_loop()
        self._closure_count += 1

    def _finish_closure(self) -> None:
        self._closure_count -= 1
        if self._closure_count or not (self._cancellation and self._cancellation.has_closure):
            return
        if self._error:
            self._start_cancellation_barrier()
        else:
            self._cancellation.has_closure = False
            self._update_cancellation()

    def _has_cancelled_closure(self) -> bool:
        return self._cancellation is not None and self._cancellation.has_closure

    async def _claim_epoch(self) -> None:
        """In an epoch that another producer uses, a node would acknowledge new bytes as duplicates."""
        if await self._send_keep_alive(self._claim_header) != "0":
            raise self._build_epoch_error()
        self._claim_header = None

    async def _send_keep_alive(self, other_headers: Mapping[str, str] | None = None) -> str:
        """Returns the next sequence number of this producer's epoch."""
        connection = self._head.connection
        request = build_renewal_request(
            connection.name, {**await self._build_identity_headers(), **(other_headers or {})}
        )
        return await connection.send_request(
            request, lambda headers, _: parse_offset(headers, "producer-expected-seq")
        )

    async def _build_identity_headers(self) -> dict[str, str]:
        await self._complete_binding()
        return {name: self._head.headers[name] for name in IDENTITY_HEADER_NAMES}

    async def __aenter__(self) -> Self:
        if not (self._renewer or self._error or self._is_closing):
            self._renewer = Renewer(
                self._head.connection,
                self._send_keep_alive,
                lambda: self.acknowledged_offset,
                lambda: self._is_bound,
            )
            self._renewer.start_checks(self._creation)
        return self

    async def __aexit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, _: TracebackType | None
    ) -> None:
        def finish_block(task: asyncio.Task[None]) -> None:
            self._finish_closure()
            # A cancelled caller does not retrieve the error of the exclusion that it has asked for.
            if self._has_excluded_values() and not task.cancelled():
                task.exception()

        self._start_closure()
        # A cancellation must not skip the closure, and a cancel scope of anyio cancels every `await`.
        task = asyncio.create_task(self._close_after_block(error))
        closing_tasks = self._head.connection.cluster.closing_tasks
        closing_tasks.add(task)
        task.add_done_callback(closing_tasks.discard)
        task.add_done_callback(finish_block)
        # From Python 3.14 on, `asyncio.shield` would log the error that `finish_block` retrieves.
        await self._wait_as_caller(asyncio.wait([task]))
        task.result()

    async def _close_after_block(self, error: BaseException | None) -> None:
        reason, was_reported = select_close_reason(error), self._is_loss_reported
        try:
            await self.close(reason)
        except TailwaterError as close_error:
            if self._has_refused_value() or (self._gap_error and not self._error):
                with suppress(TailwaterError):
                    await self._wait_for_closure(
                        reason if self._has_excluded_values() and error else "failed"
                    )
            # The body's exception is the cause, so it takes precedence over an error of `close`.
            if error is None:
                raise
            if self._appends and not was_reported and not self._has_excluded_values():
                logger.warning(
                    "stream %r may lack submitted values: %r", self._head.connection.name, close_error
                )

    def _has_refused_value(self) -> bool:
        """Whether the refusal of one append has failed the producer. Its sequence number is then unused."""
        if isinstance(self._error, ResponseError):
            return self._error.status in (400, 413) or self._error.code == "content_type_mismatch"
        return self._has_excluded_values()

    def _has_excluded_values(self) -> bool:
        return isinstance(self._error, TailwaterError) and self._error.code == CANCELLED_CODE

    def _enqueue_value(self, value: T) -> None:
        self._raise_error()
        self._enter_loop()
        if self._lifecycle.is_closing:
            raise TailwaterError("client_closed", "the client is closed")
        if self._is_closing:
            raise TailwaterError("producer_closed", "close has been called on this producer")
        if self._gap_error:
            raise self._gap_error
        try:
            data = self._encoder.encode_value(value)
        except Exception as error:
            # The next value may come from a task or thread that has not seen this error.
            if not self._skips_refused_values:
                detail = (
                    f"an earlier value was refused with {error!r}; "
                    "to store the values after such a gap, create the producer with skips_refused_values=True"
                )
                self._gap_error = TailwaterError("previous_value_refused", detail)
            raise
        self._enqueue_bytes(data)
        self._callers.record_value()

    def _enqueue_bytes(self, data: bytes) -> None:
        appends = self._appends
        if appends and not appends[-1].is_sent and len(appends[-1].body) + len(data) <= MAX_MERGED_BYTES:
            if data:
                self._encoder.merge_value(appends[-1].body, data)
        elif data:
            if self._append_count == 0:
                self._continuation = Continuation.take_read(
                    self._head.connection, self._head.headers["content-type"], data
                )
                if not self._can_send():
                    self._head.connection.cluster.start_required_task(self._prepare_first_append)
            appends.append(Append(self._head, self._append_count, data, self._outcome_callback))
            self._append_count += 1
            self._lifecycle.watch_values()
            self._start_appends()

    def _start_binding(self) -> asyncio.Task[None]:
        """Binds this producer to the current incarnation."""
        connection = self._head.connection

        def remove_task(task: asyncio.Task[None]) -> None:
            connection.cluster.pending_bindings.pop(task, None)
            # After a failure, the first request repeats the binding and reports its error.
            if not task.cancelled():
                task.exception()

        if not self._binding_task or self._binding_task.done():
            self._binding_task = connection.cluster.start_task(self._select_incarnation())
            self._binding_task.add_done_callback(remove_task)
            connection.cluster.pending_bindings[self._binding_task] = get_stored_name(connection.name)
        return self._binding_task

    async def _select_incarnation(self) -> None:
        connection = self._head.connection
        incarnation = await fetch_incarnation(connection, connection.name, "producer")
        await complete_pending_barriers(connection, connection.name, is_binding=True)
        await self._adopt_incarnation(incarnation)

    async def _adopt_incarnation(self, incarnation: Incarnation) -> None:
        """Only before the first attempt. The barrier of a cancelled call then needs the same index."""
        connection = self._head.connection
        await poll_until(lambda: not self._head.tentative_cancellation, math.inf)
        self._set_incarnation(incarnation)
        if barrier := self._head.cancellation_barrier:
            self._head.cancellation_barrier = bind_barrier(barrier, connection, incarnation)
            if not self._head.cancellation_barrier:
                self._record_failure(build_cancellation_error())

    def _set_incarnation(self, incarnation: Incarnation) -> None:
        self._is_bound = True
        condition = {
            "stream-incarnation": incarnation.id,
            "stream-barrier-index": str(incarnation.barrier_index),
        }
        self._head.set_headers(self._head.headers | condition)

    def _can_send(self) -> bool:
        return self._is_bound and not self._claim_header and not self._continuation

    async def _complete_binding(self) -> None:
        if self._error and not self._is_bound:
            raise self._error
        # The stream may have been created after an earlier request was answered, so a 404 is checked again.
        for is_last_attempt in (False, True):
            try:
                if not self._is_bound:
                    await asyncio.shield(self._start_binding())
            except ResponseError as error:
                if is_last_attempt or error.code != "stream_not_found":
                    raise

    async def _prepare_first_append(self) -> None:
        try:
            await self._complete_binding()
            if self._claim_header:
                await self._claim_epoch()
            if self._continuation and not self._error:
                incarnation_id, body = self._head.headers["stream-incarnation"], self._appends[0].body
                if incarnation := await self._continuation.fence_stream(incarnation_id, body):
                    await self._adopt_incarnation(incarnation)
                self._continuation = None
        except asyncio.CancelledError:
            if not self._head.connection.cluster.is_closed:
                raise
            self._record_failure(TailwaterError("producer_closed", "a request was cancelled"))
        except Exception as error:
            self._record_failure(error)
        else:
            self._start_appends()

    async def _wait_for_count(self, acknowledged_count: int) -> str | None:
        while self._acknowledged_count < acknowledged_count:
            self._raise_error()
            self._enter_loop()
            future: asyncio.Future[None] = asyncio.Future()
            self._waiters.append((acknowledged_count, future))
            await self._wait_as_caller(future)
        return self.acknowledged_offset

    async def _wait_as_caller(self, operation: Awaitable[object]) -> None:
        """Registers a barrier for the unacknowledged values if the calling task is cancelled."""
        try:
            await operation
        except asyncio.CancelledError:
            self._callers.record_cancelled_call()
            self._record_cancellation()
            raise

    def _detect_cancellation(self) -> None:
        """The task of the last value may have been cancelled while it was awaiting something else."""
        if self._callers.detect_cancellation():
            self._record_cancellation()

    def _may_store_more(self) -> bool:
        return self._closure_count > 0 or (bool(self._appends) and not self._error)

    def _record_cancellation(self) -> None:
        head, append_count, has_closure = self._head, self._append_count, self._closure_count > 0
        if not (self._may_store_more() and self._loop):
            return
        head.tentative_cancellation = None
        if self._cancellation and head.cancellation_barrier:
            self._cancellation.append_count, self._cancellation.has_closure = append_count, has_closure
            return
        self._cancellation = Cancellation(
            self._loop, self._is_in_use, append_count, self._acknowledged_count, has_closure
        )
        head.cancellation_barrier = register_barrier(
            head.connection, parse_incarnation(head.headers), cancellation=self._cancellation
        )

    def _record_tentative_cancellation(self) -> None:
        """Lets a read exclude the attempts so far. They are retried unless a cancellation arrives."""
        head, read_id = self._head, object()
        is_cancelled = head.cancellation_barrier and not head.tentative_cancellation
        if not (self._may_store_more() and self._loop) or self._error or is_cancelled:
            return

        def check_cancellation() -> None:
            self._detect_cancellation()
            if head.tentative_cancellation is not read_id:
                return
            head.tentative_cancellation = None
            if head.cancellation_barrier and self._cancellation and not self._error:
                # A read in another thread may be waiting for this cancellation's values.
                self._cancellation.is_stopped = True
                remove_barrier(head.cancellation_barrier)
                head.cancellation_barrier = self._cancellation = None

        self._record_cancellation()
        head.tentative_cancellation = read_id
        call_after_propagation(self._loop, check_cancellation)

    def _is_in_use(self) -> bool:
        """Whether a `with` block is open, a call waits for an acknowledgement, or a caller still runs."""
        if self._renewer or self._closure_waiter_count or self._callers.has_running_task():
            return True
        return any(not future.cancelled() for _, future in self._waiters)

    def _start_appends(self) -> None:
        while self._started_count < len(self._appends) and self._can_send() and not self._error:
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
        if self._head.upload_timeout:
            return False
        return append is not self._appends[-1] or self._batcher.unfinished_count < BUSY_APPEND_COUNT

    def _apply_outcomes(self) -> None:
        appends = self._appends
        while appends and appends[0].offset:
            self.acknowledged_offset = appends.popleft().offset
            self._acknowledged_count += 1
            self._started_count -= 1
        self._head.acknowledged_count = self._acknowledged_count
        if self._head.cancellation_barrier:
            self._update_cancellation()
        if appends:
            if (error := appends[0].error) and not self._error:
                self._apply_error(appends[0], error)
            self._start_appends()
        if self._waiters:
            self._wake_waiters()

    def _update_cancellation(self) -> None:
        """Removes its barrier once the cancelled values and closure have their outcomes."""
        if (barrier := self._head.cancellation_barrier) and (cancellation := self._cancellation):
            cancellation.acknowledged_count = self._acknowledged_count
            if self._acknowledged_count >= cancellation.append_count and not cancellation.has_closure:
                remove_barrier(barrier)
                self._head.cancellation_barrier = None

    def _is_excluded_by(self, error: Exception) -> bool:
        is_stale = isinstance(error, ResponseError) and error.code == "stale_barrier_index"
        return is_stale and self._cancellation is not None

    def _apply_error(self, append: Append, error: Exception) -> None:
        is_gap = isinstance(error, ResponseError) and error.code in SEQUENCE_GAP_CODES
        if append.may_overtake and (is_gap or is_timeout(error)):
            state = self._head.connection.create_retry_state()
            state.is_outcome_unknown = True
            append.may_overtake, append.error, append.retry_state = False, None, state
            self._batcher.send_append(append)
        else:
            self._record_failure(build_cancellation_error() if self._is_excluded_by(error) else error)
            # If the first unacknowledged append can never be stored, neither can its successors.
            append.exclude_attempts()

    def _record_failure(self, error: Exception) -> None:
        self._error = error
        self._stop_renewals()
        if self._continuation:
            self._continuation.restore_read()
        for append in self._appends:
            append.is_abandoned = True
        self._start_cancellation_barrier()
        self._wake_waiters()

    def _start_cancellation_barrier(self) -> None:
        if self._cancellation:
            self._cancellation.is_stopped = True
        if barrier := self._head.cancellation_barrier:
            start_barrier(self._head.connection, barrier)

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
                self._is_loss_reported |= acknowledged_count > self._acknowledged_count
                future.set_result(None)

    def _parse_own_closure(self, headers: Mapping[str, str]) -> Closure:
        # A duplicate of another producer's append succeeds without closing the stream.
        if "producer-seq" in headers and "stream-closed" not in headers:
            raise self._build_epoch_error()
        return parse_closure(headers)

    def _build_epoch_error(self) -> TailwaterError:
        detail = f"producer {self._identity.id} has used epoch {self._identity.epoch}; use a higher epoch"
        return TailwaterError("epoch_in_use", detail)
