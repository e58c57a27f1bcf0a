"""Sends the appends of all producers of a client, as batches over a bounded pool of connections.

Appends wait in one queue for each route and token. A dispatch starts the requests for all queues, and
dispatches are spaced so that the CPU time for requests stays bounded. An append has no task or timer of its
own unless it fails.
"""

import asyncio
import json
import time
from bisect import bisect
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

from ._barriers import PendingBarrier, register_barrier, start_barrier
from ._cluster import POOL_SIZE, Cluster
from ._connection import Connection
from ._errors import (
    FINAL_REFUSAL_CODES,
    ResponseError,
    RetryTimeoutError,
    TailwaterError,
    build_response_error,
)
from ._protocol import (
    InvalidResponseError,
    build_stream_path,
    get_stored_name,
    parse_barrier_index,
    parse_incarnation,
    parse_offset,
)
from ._retry import (
    FIRST_ATTEMPT_TIMEOUT_SECONDS,
    MIN_UPLOAD_BYTES_PER_SECOND,
    RetryState,
    get_retry_after,
    is_retryable,
    is_timeout,
)
from ._retry_window import MIN_WAITING_BYTES, SIZE_CLASS_BOUNDS, RetryWindow
from ._routing import Route
from ._transport import NetworkError, Request, Response

# A node delays a larger batch as bulk work, so that a backlog would never end.
MAX_BATCH_BYTES = 512 * 1024
MAX_ITEM_COUNT = 1000
# The delay of the next dispatch, for each queue in the last one, or each batch in flight to one endpoint.
REQUEST_INTERVAL_SECONDS = 0.005
MAX_PACED_QUEUE_COUNT = 4
BATCH_REFUSAL_SECONDS = 60.0
# From this size, a timeout of an append suggests a slow link.
MIN_UPLOAD_BYTES = 64 * 1024
# At this rate, all of a producer's appends in flight finish within the timeout of one.
FAST_UPLOAD_BYTES_PER_SECOND = 4 * MIN_UPLOAD_BYTES_PER_SECOND
MAX_UPLOAD_TIMEOUT_SECONDS = 8 * FIRST_ATTEMPT_TIMEOUT_SECONDS
ITEM_FORMAT = b'%b,"producer-seq":%d,"length":%d}\n%b'
# Marks an `Append` that is a keep-alive, which has no sequence number.
KEEP_ALIVE_SEQUENCE = -1
KEEP_ALIVE_ITEM_FORMAT = b'%b,"length":0}\n'
MAX_ITEM_OVERHEAD_BYTES = len(ITEM_FORMAT % (b"", 2**53, 2**23, b""))


class AppendHead:
    """The stream and the headers that a producer's appends share."""

    def __init__(
        self, connection: Connection, headers: dict[str, str], producer_head: "AppendHead | None" = None
    ) -> None:
        self.connection = connection
        self.producer_head = producer_head
        """For a closure, the head of its producer's appends, whose cancellation applies to it too."""
        self.cancellation_barrier: PendingBarrier | None = None
        """Set from the cancellation of a producer's call until its values so far have an outcome."""
        self.tentative_cancellation: object | None = None
        """Identifies the last read that has assumed a cancellation, until that is confirmed or withdrawn."""
        self.acknowledged_count = 0
        self.upload_timeout = 0.0
        """The least attempt timeout of large appends, from the timeout of one until a fast one.

        While it is positive, appends are sent one at a time. They would share the link and all time out.
        """
        self.set_headers(headers)

    def set_headers(self, headers: dict[str, str]) -> None:
        self.headers = headers
        stored_name = get_stored_name(self.connection.name)
        self.line_prefix = json.dumps({"stream": stored_name, **headers}).encode()[:-1]

    def raise_barrier_index(self, index: int) -> None:
        if index > (parse_barrier_index(self.headers) or 0):
            self.set_headers(self.headers | {"stream-barrier-index": str(index)})


class Append:
    """One append. `body` may grow until `is_sent`, so every attempt has the same bytes."""

    __slots__ = (
        "body",
        "error",
        "head",
        "is_abandoned",
        "is_sent",
        "may_overtake",
        "offset",
        "record_outcome",
        "reported_barrier_index",
        "response_headers",
        "retry_state",
        "sequence",
    )

    def __init__(
        self, head: AppendHead, sequence: int, body: bytes, record_outcome: Callable[[], object]
    ) -> None:
        self.head = head
        self.sequence = sequence
        self.body = bytearray(body)
        self.record_outcome = record_outcome
        """Called after `offset` or `error` is set."""
        self.offset: str | None = None
        self.response_headers: Mapping[str, str]
        self.error: Exception | None = None
        self.retry_state: RetryState | None = None
        self.reported_barrier_index = 0
        self.is_sent = self.is_abandoned = self.may_overtake = False

    def is_large(self) -> bool:
        return len(self.body) >= MIN_UPLOAD_BYTES

    def get_attempt_timeout(self) -> float:
        timeout = self.retry_state.attempt_timeout if self.retry_state else FIRST_ATTEMPT_TIMEOUT_SECONDS
        return self.head.upload_timeout if self.head.upload_timeout > timeout and self.is_large() else timeout

    def try_adopt_barrier(self, error: BaseException) -> bool:
        """Returns whether `error` reports a new barrier, whose index the next attempt then has.

        A failed or cancelled producer adopts no index, because its barrier must exclude all its attempts.
        During a tentative cancellation, the result is `True`, but the next attempt keeps the excluded index.
        """
        if self.is_abandoned or not isinstance(error, ResponseError) or error.code != "stale_barrier_index":
            return False
        index = parse_barrier_index(error.headers) or 0
        if index > (parse_barrier_index(self.head.headers) or 0):
            producer_head = self.head.producer_head or self.head
            if producer_head.cancellation_barrier:
                return producer_head.tentative_cancellation is not None
            self.head.raise_barrier_index(index)
            producer_head.raise_barrier_index(index)
        previous_index, self.reported_barrier_index = self.reported_barrier_index, index
        return index > previous_index

    def exclude_attempts(self) -> None:
        """Starts a barrier if this append has failed, and a node may yet store it or a proxy's copy."""
        error, state, incarnation = self.error, self.retry_state, parse_incarnation(self.head.headers)
        if not (error and state and incarnation):
            return
        if isinstance(error, ResponseError) and error.code in FINAL_REFUSAL_CODES:
            return
        if state.is_outcome_unknown or state.may_have_accepted_copy:
            # The barrier for an append that a node may have received does not wait for `Retry-After`.
            delay = 0 if state.is_outcome_unknown else get_retry_after(error)
            start_barrier(self.head.connection, register_barrier(self.head.connection, incarnation, delay))


class Batcher:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.reset_loop_state()

    def reset_loop_state(self) -> None:
        self.unfinished_count = 0
        """The appends that are queued, in flight or waiting for a retry."""
        self._queues: dict[tuple[Route, str | None], deque[Append]] = defaultdict(deque)
        self._request_counts: Counter[str] = Counter()
        self._batch_counts: Counter[str] = Counter()
        self._dispatch_handle: asyncio.Handle | None = None
        self._next_dispatch_time = 0.0
        self._last_item_count = 0
        self._next_batch_time = 0.0
        self._retry_timers: dict[Append, asyncio.TimerHandle] = {}
        self._retry_windows = [RetryWindow(self._enqueue_append) for _ in range(len(SIZE_CLASS_BOUNDS) + 1)]

    def send_append(self, append: Append) -> None:
        """Retries `append` until it has an outcome."""
        self.unfinished_count += 1
        self._enqueue_append(append)

    def fail_waiting_appends(self) -> None:
        """For a closed client, whose event loop may run no further timers. Producers then start barriers."""
        for append in list(self._retry_timers):
            self._end_backoff(append)
        for window in self._retry_windows:
            window.admit_all_waiters()
        while self._queues:
            for append in self._queues.popitem()[1]:
                self._fail_append(append, TailwaterError("client_closed", "the client is closed"))

    def _enqueue_append(self, append: Append) -> None:
        connection, state = append.head.connection, append.retry_state
        if append.is_abandoned:
            self._fail_append(append, TailwaterError("producer_closed", "an earlier append has failed"))
        elif self._cluster.is_closed:
            # A task that starts now would fail the append only after the client has sent its final barriers.
            self._fail_append(append, TailwaterError("client_closed", "the client is closed"))
        elif connection.needs_token:
            self._cluster.start_required_task(partial(self._fetch_token, append))
        else:
            routes = self._cluster.routes
            route = connection.select_route(state) if state else routes.select_route(connection.routed_name)
            self._queues[route, connection.token].append(append)
            if not self._dispatch_handle:
                self._schedule_dispatch()

    async def _fetch_token(self, append: Append) -> None:
        try:
            await append.head.connection.fetch_token()
        except (Exception, asyncio.CancelledError) as error:
            self._retry_append(append, error, None)
        else:
            self._enqueue_append(append)

    def _schedule_dispatch(self) -> None:
        loop = asyncio.get_running_loop()
        if self.unfinished_count == 1 and self._last_item_count <= 1:
            self._dispatch_handle = loop.call_soon(self._dispatch_requests)
        else:
            delay = self._next_dispatch_time - time.monotonic()
            self._dispatch_handle = loop.call_later(delay, self._dispatch_requests)

    def _dispatch_requests(self) -> None:
        self._dispatch_handle = None
        self._last_item_count = 0
        interval_count = max([min(len(self._queues), MAX_PACED_QUEUE_COUNT), *self._batch_counts.values()])
        self._next_dispatch_time = time.monotonic() + interval_count * REQUEST_INTERVAL_SECONDS
        for route, token in list(self._queues):
            if self._request_counts[route.url] == POOL_SIZE:
                continue
            queue = self._queues.pop((route, token))
            while queue and self._request_counts[route.url] < POOL_SIZE:
                appends = self._take_appends(queue)
                self._last_item_count += len(appends)
                self._request_counts[route.url] += 1
                self._batch_counts[route.url] += len(appends) > 1
                self._cluster.start_required_task(partial(self._send_request, route, token, appends))
            if queue:
                self._queues[route, token] = queue

    def _take_appends(self, queue: deque[Append]) -> list[Append]:
        appends: list[Append] = []
        byte_count = 0
        max_item_count = MAX_ITEM_COUNT if time.monotonic() >= self._next_batch_time else 1
        for _ in range(min(len(queue), max_item_count)):
            append = queue[0]
            byte_count += len(append.head.line_prefix) + len(append.body) + MAX_ITEM_OVERHEAD_BYTES
            if byte_count > MAX_BATCH_BYTES and appends:
                break
            append.is_sent = True
            appends.append(queue.popleft())
        return appends

    async def _send_request(self, route: Route, token: str | None, appends: list[Append]) -> None:
        start_time = time.monotonic()
        unanswered = dict(enumerate(appends))
        is_batch = len(appends) > 1
        timeout = max(map(Append.get_attempt_timeout, appends))
        try:
            request = build_batch_request(appends) if is_batch else build_single_request(appends[0])
            async with self._cluster.open_response(route, token, request, timeout) as response:
                if is_batch:
                    await self._read_results(response, unanswered, route)
                else:
                    await response.read_body()
                    self._acknowledge_append(appends[0], response.headers, route)
                    if len(request.body) > FAST_UPLOAD_BYTES_PER_SECOND * (time.monotonic() - start_time):
                        appends[0].head.upload_timeout = 0
        except (Exception, asyncio.CancelledError) as error:
            if is_batch and is_batch_refusal(error):
                self._next_batch_time = time.monotonic() + BATCH_REFUSAL_SECONDS
                for append in unanswered.values():
                    self._enqueue_append(append)
            else:
                queued_appends = (
                    self._clear_queues(route.url)
                    if self._cluster.has_endpoint_failed(route.url, error)
                    else []
                )
                for append in [*unanswered.values(), *queued_appends]:
                    self._retry_append(append, error, route.url)
        finally:
            self._request_counts[route.url] -= 1
            self._batch_counts[route.url] -= is_batch
            if self._queues and not self._dispatch_handle:
                self._schedule_dispatch()

    def _clear_queues(self, url: str) -> list[Append]:
        keys = [key for key in self._queues if key[0].url == url]
        return [append for key in keys for append in self._queues.pop(key)]

    async def _read_results(self, response: Response, unanswered: dict[int, Append], route: Route) -> None:
        """Applies each line as it arrives, so that a group without a leader delays only its own appends."""
        partial_line = b""
        async for chunk in response.chunks:
            lines, _, partial_line = (partial_line + chunk).rpartition(b"\n")
            try:
                for result in json.loads(b"[%b]" % lines.replace(b"\n", b",")):
                    append = unanswered[result["index"]]
                    if result["status"] < 300:
                        self._acknowledge_append(append, result, route)
                    else:
                        self._retry_append(append, build_item_error(result), route.url)
                    del unanswered[result["index"]]
            except (ValueError, KeyError, TypeError) as error:
                raise InvalidResponseError("the response is not a list of batch results") from error
        if unanswered:
            raise InvalidResponseError(f"the batch response lacks {len(unanswered)} results")

    def _acknowledge_append(self, append: Append, headers: Mapping[str, str], route: Route) -> None:
        append.offset = parse_offset(headers)
        self._cluster.acknowledgement_times[route.url] = time.monotonic()
        if route_key := headers.get("stream-route"):
            self._cluster.routes.record_leader(append.head.connection.routed_name, route_key)
        append.response_headers = headers
        append.head.connection.record_success(append.retry_state)
        self._get_retry_window(append).finish_attempt(append, len(append.body), True)
        self.unfinished_count -= 1
        append.record_outcome()

    def _retry_append(self, append: Append, error: BaseException, url: str | None) -> None:
        if append.try_adopt_barrier(error):
            self._enqueue_append(append)
            return
        self._get_retry_window(append).finish_attempt(append, len(append.body), False)
        if not isinstance(error, Exception):
            # `asyncio.run` cancels all tasks at its end, and then waits for the client's values.
            detail = "a request was cancelled"
            error = (
                TailwaterError("producer_closed", detail) if self._cluster.is_closed else NetworkError(detail)
            )
        if is_timeout(error) and append.is_large():
            if append.sequence > append.head.acknowledged_count:
                # Its producer sends it again after its predecessors, and its retry timeout starts only then.
                self._fail_append(append, error)
                return
            append.head.upload_timeout = min(2 * append.get_attempt_timeout(), MAX_UPLOAD_TIMEOUT_SECONDS)
        # The time that an attempt allows for its upload must not use up the time for retries.
        timeout = self._cluster.policy.retry_timeout + len(append.body) / MIN_UPLOAD_BYTES_PER_SECOND
        state = append.retry_state or RetryState(timeout, endpoint_url=url)
        append.retry_state = state
        try:
            delay = append.head.connection.plan_retry(error, state)
        except Exception as permanent_error:
            self._fail_append(append, permanent_error)
            return
        needs_capacity = is_timeout(error) and len(append.body) >= MIN_WAITING_BYTES
        if delay:
            self._retry_timers[append] = asyncio.get_running_loop().call_later(
                delay, self._end_backoff, append, needs_capacity
            )
        else:
            self._start_retry(append, needs_capacity)

    def _get_retry_window(self, append: Append) -> RetryWindow[Append]:
        return self._retry_windows[bisect(SIZE_CLASS_BOUNDS, len(append.body))]

    def _end_backoff(self, append: Append, needs_capacity: bool = False) -> None:
        self._retry_timers.pop(append).cancel()
        self._start_retry(append, needs_capacity)

    def _start_retry(self, append: Append, needs_capacity: bool) -> None:
        if needs_capacity and append.retry_state and not self._cluster.is_closed:
            # An append that has failed in a queue is unsent, and must now keep its size.
            append.is_sent = True
            self._wait_for_group(append, append.retry_state)
        else:
            self._enqueue_append(append)

    def _wait_for_group(self, append: Append, state: RetryState) -> None:
        """Lets `append` enter its window when its group answers a keep-alive, so that it stalls no others."""

        def handle_outcome() -> None:
            # The append reports its own refusals.
            if isinstance(probe.error, RetryTimeoutError):
                self._fail_append(append, probe.error)
            elif self._cluster.is_closed:
                self._enqueue_append(append)
            else:
                self._get_retry_window(append).add_waiter(append, len(append.body), state)

        head = append.head
        headers = {"stream-incarnation": head.headers["stream-incarnation"], "stream-keep-alive": "true"}
        probe = Append(AppendHead(head.connection, headers), KEEP_ALIVE_SEQUENCE, b"", handle_outcome)
        probe.retry_state = state
        self.send_append(probe)

    def _fail_append(self, append: Append, error: Exception) -> None:
        append.error = error
        self._get_retry_window(append).finish_attempt(append, len(append.body), False)
        append.head.connection.abandon_retries(append.retry_state)
        self.unfinished_count -= 1
        append.record_outcome()


def build_single_request(append: Append) -> Request:
    headers = dict(append.head.headers)
    if append.sequence != KEEP_ALIVE_SEQUENCE:
        headers["producer-seq"] = str(append.sequence)
    return Request("POST", build_stream_path(append.head.connection.name), headers, bytes(append.body))


def build_batch_request(appends: list[Append]) -> Request:
    items = [
        ITEM_FORMAT % (append.head.line_prefix, append.sequence, len(append.body), append.body)
        if append.sequence != KEEP_ALIVE_SEQUENCE
        else KEEP_ALIVE_ITEM_FORMAT % append.head.line_prefix
        for append in appends
    ]
    return Request("POST", "/v1/batch", {"content-type": "application/octet-stream"}, b"".join(items))


def build_item_error(result: dict[str, Any]) -> ResponseError:
    headers = {
        name: str(value) for name, value in result.items() if name not in ("index", "status", "problem")
    }
    return build_response_error(result["status"], headers, result["problem"])


def is_batch_refusal(error: BaseException) -> bool:
    """A proxy may refuse the path or the size of a batch, and still accept its appends singly."""
    return (
        isinstance(error, ResponseError) and not is_retryable(error) and not error.code.startswith("token_")
    )
