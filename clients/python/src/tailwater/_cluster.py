"""The state that a client's streams share: the transport, the route table and the tasks that update it."""

import asyncio
import json
import logging
import math
import time
from collections import OrderedDict, defaultdict
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, suppress
from typing import Any
from urllib.parse import quote

from ._errors import ResponseError, TailwaterError, read_response_error
from ._protocol import InvalidResponseError, ResumeTicket, add_segment_count
from ._retry import (
    FIRST_ATTEMPT_TIMEOUT_SECONDS,
    MIN_UPLOAD_BYTES_PER_SECOND,
    RetryPolicy,
    is_endpoint_failure,
    is_retryable,
    is_timeout,
)
from ._routing import Route, RouteTable
from ._transport import Request, RequestClass, Response, Transport

# For each endpoint. Appends and each `RequestClass` have a pool of this size. Readers have no limit.
POOL_SIZE = 32
# The number of event streams that open in one iteration of the event loop.
OPENING_BATCH_SIZE = 128
MAX_UPLOAD_FACTOR = 16
# A group elects another leader after about this much silence.
MAX_BUSY_SILENCE_SECONDS = 1.0
REFRESH_INTERVAL_SECONDS = 1.0
UNAVAILABLE_ROUTES_INTERVAL_SECONDS = 30.0

logger = logging.getLogger("tailwater")


class Cluster:
    def __init__(self, transport: Transport, routes: RouteTable, policy: RetryPolicy) -> None:
        self.routes = routes
        self.policy = policy
        self.transport = transport
        self.loop: asyncio.AbstractEventLoop | None = None
        self.switch_loop: Callable[[], None] = lambda: None
        """Moves the client to the running event loop, or raises."""
        self.read_names: OrderedDict[str, None] = OrderedDict()
        """The stored names of the open streams that were read last, and have had no new producer since."""
        self.acknowledgement_times: dict[str, float] = {}
        """For each endpoint, the last `time.monotonic` at which it has acknowledged an append."""
        self.cluster_id: str | None = None
        """From the last `HEAD` response. A producer's incarnation always follows one."""
        self.resume_ticket: ResumeTicket | None = None
        """The latest one of any handle."""
        self.is_closed = False
        self._next_routes_time = 0.0
        self._routes_entity_tag: str | None = None
        self.reset_loop_state()

    def reset_loop_state(self) -> None:
        self.request_pools: dict[tuple[str, RequestClass], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(POOL_SIZE)
        )
        self._opening_permits = asyncio.Semaphore(OPENING_BATCH_SIZE)
        self.background_barrier_lock = asyncio.Lock()
        self.closing_tasks: set[asyncio.Task[None]] = set()
        """The tasks that close streams after their producers' `with` blocks."""
        self.pending_bindings: dict[asyncio.Task[None], str] = {}
        """The unanswered requests of producers for their incarnation, with the stream's stored name."""
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_refreshing = False

    async def wait_for_opening_turn(self) -> None:
        """Precedes an event stream's attempt.

        If thousands started in one iteration of the event loop, their timeouts would expire before this
        process has sent them, and again for their retries.
        """
        async with self._opening_permits:
            await asyncio.sleep(0)

    def check_loop(self) -> None:
        """Precedes each use of the state of an event loop."""
        if asyncio.get_running_loop() is not self.loop:
            self.switch_loop()

    @asynccontextmanager
    async def open_response(
        self,
        route: Route,
        token: str | None,
        request: Request,
        attempt_timeout: float = FIRST_ATTEMPT_TIMEOUT_SECONDS,
        idle_timeout: float = 0,
    ) -> AsyncIterator[Response]:
        """Makes one attempt. Yields a 2xx response, and raises otherwise.

        `attempt_timeout` limits the wait for the head, and for each chunk unless `idle_timeout` is greater.
        """
        if self.is_closed:
            raise TailwaterError("client_closed", "the client is closed")
        target, headers = request.target, add_segment_count(request.target, request.headers)
        if route.query:
            target += ("&" if "?" in target else "?") + route.query
        if token:
            headers = {**headers, "authorization": f"Bearer {token.strip()}"}
        request = Request(request.method, target, headers, request.body, request.expected_status)
        upload_time = len(request.body) / MIN_UPLOAD_BYTES_PER_SECOND
        upload_timeout = upload_time * min(attempt_timeout / FIRST_ATTEMPT_TIMEOUT_SECONDS, MAX_UPLOAD_FACTOR)
        head_timeout = min(attempt_timeout, self.policy.idle_timeout) + upload_timeout
        try:
            async with self.transport.open_response(
                route.url, request, head_timeout, max(head_timeout, idle_timeout)
            ) as response:
                if not 200 <= response.status < 300:
                    raise await read_response_error(response)
                if request.expected_status not in (None, response.status):
                    raise InvalidResponseError(
                        f"the status is {response.status}, not {request.expected_status}"
                    )
                if request.method == "HEAD":
                    self.cluster_id = response.headers.get("stream-cluster", self.cluster_id)
                self.routes.failed_urls.discard(route.url)
                if not self._is_refreshing and not self.is_closed:
                    self._is_refreshing = True
                    self.start_task(self._refresh_routes(route.url, token))
                yield response
        except Exception as error:
            if self.has_endpoint_failed(route.url, error):
                self.routes.failed_urls.add(route.url)
            raise

    def is_endpoint_busy(self, url: str | None, error: BaseException) -> bool:
        """Whether `error` is a timeout at an endpoint that still commits appends.

        Other nodes would only forward the requests to it. Other responses prove less, because a node without
        a quorum sends them too.
        """
        if not (url and is_timeout(error)):
            return False
        return time.monotonic() - self.acknowledgement_times.get(url, -math.inf) < MAX_BUSY_SILENCE_SECONDS

    def has_endpoint_failed(self, url: str, error: BaseException) -> bool:
        return is_endpoint_failure(error) and not self.is_endpoint_busy(url, error)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Starts a task that `cancel_tasks` cancels."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def start_required_task(self, create_coroutine: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Starts the task again if another party cancels it, as `asyncio.run` does at its end."""

        def restart_task(task: asyncio.Task[None]) -> None:
            if task.cancelled() and not self.is_closed:
                self.start_required_task(create_coroutine)

        self.start_task(create_coroutine()).add_done_callback(restart_task)

    def create_successor(self) -> "Cluster":
        """Returns an open cluster with the same connections, for the requests after `cancel_tasks`."""
        return Cluster(self.transport, self.routes, self.policy)

    async def cancel_tasks(self) -> None:
        """Also refuses all later requests."""
        self.is_closed = True
        # A task that is cancelled before its first step would not run its exception handlers.
        await asyncio.sleep(0)
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _refresh_routes(self, url: str, token: str | None) -> None:
        """Follows a successful response from `url`, so an idle client sends nothing."""
        await asyncio.gather(
            asyncio.sleep(REFRESH_INTERVAL_SECONDS),
            self._fetch_routes(url, token),
            *map(self._probe_endpoint, self.routes.failed_urls),
        )
        self._is_refreshing = False

    async def _probe_endpoint(self, url: str) -> None:
        with suppress(Exception):
            try:
                async with self.open_response(Route(url), None, Request("GET", "/readyz", {})) as response:
                    await response.read_body()
            except ResponseError:
                # A draining node answers with 503, and still serves requests.
                if url in self.routes.draining_urls:
                    self.routes.failed_urls.discard(url)

    async def _fetch_routes(self, url: str, token: str | None) -> None:
        if time.monotonic() < self._next_routes_time:
            return
        request = Request("GET", "/v1/routes", {})
        if entity_tag := self._routes_entity_tag:
            request = Request("GET", f"/v1/routes?since={quote(entity_tag)}", {"if-none-match": entity_tag})
        try:
            async with self.open_response(Route(url), token, request) as response:
                self.routes.update_leaders(json.loads(await response.read_body()))
                self._routes_entity_tag = response.headers.get("etag")
        except Exception as error:
            if is_retryable(error) or (isinstance(error, ResponseError) and error.status == 304):
                return
            logger.debug("the route map is unavailable: %r", error)
            self.routes.clear_leaders()
            self._routes_entity_tag = None
            self._next_routes_time = time.monotonic() + UNAVAILABLE_ROUTES_INTERVAL_SECONDS
