"""The requests of one stream, with retries and token refresh."""

import asyncio
import inspect
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager
from dataclasses import replace
from typing import Literal, TypeVar

from ._cluster import Cluster, logger
from ._errors import ResponseError, RetryTimeoutError, TailwaterError
from ._protocol import RESUME_TICKET_HEADER, Incarnation, ResumeTicket
from ._retry import (
    ATTEMPT_ERRORS,
    RetryState,
    TokenProviderError,
    is_definite_refusal,
    is_retryable,
    may_differ_for_copy,
)
from ._routing import Route, RoutedName
from ._transport import NetworkError, Request, Response

T = TypeVar("T")
AsyncTokenProvider = Callable[[str], Awaitable[str]]
ConnectionState = Literal["connecting", "connected", "reconnecting", "disconnected"]
ConnectionListener = Callable[[ConnectionState], object]


class Connection:
    """Sends the requests of one stream, caches its token and tracks whether any request is being retried."""

    def __init__(
        self,
        name: str,
        cluster: Cluster,
        token: str | AsyncTokenProvider | None,
        listener: ConnectionListener | None = None,
    ) -> None:
        self.name = name
        self.routed_name = RoutedName(name)
        self.cluster = cluster
        self.state: ConnectionState = "connecting"
        self.created_incarnation: Incarnation | None = None
        """That of this handle's last creation, until a producer takes it or the handle finds it gone."""
        self.token = None if callable(token) else token
        self.needs_token = callable(token)
        self.token_provider = token if callable(token) else None
        self.read_tail_offset: str | None = None
        """The end of this handle's last finite read that reached the tail, until a producer takes it."""
        self._resume_ticket: ResumeTicket | None = None
        self._listener = listener
        self._retry_states: set[RetryState] = set()

    def create_retry_state(self) -> RetryState:
        return RetryState(self.cluster.policy.retry_timeout)

    async def send_request(
        self,
        request: Request,
        parse_response: Callable[[Mapping[str, str], bytes], T],
        state: RetryState | None = None,
    ) -> T:
        """Repeats an idempotent request until it succeeds. `parse_response` gets its headers and body."""
        state = state or self.create_retry_state()
        try:
            while True:
                try:
                    result = parse_response(*await self._attempt_request(request, state))
                    self.record_success(state)
                    return result
                except ATTEMPT_ERRORS as error:
                    await asyncio.sleep(self.plan_retry(error, state))
        finally:
            self.abandon_retries(state)

    async def _attempt_request(self, request: Request, state: RetryState) -> tuple[Mapping[str, str], bytes]:
        token = await self.fetch_token()
        route = self.select_route(state)
        failed_urls = self.cluster.routes.failed_urls
        had_failed = route.url in failed_urls
        async with self.cluster.request_pools[route.url, request.get_class()]:
            if route.url in failed_urls and (state.exceeds_timeout() or not had_failed):
                raise NetworkError("the endpoint failed while the request waited for a connection")
            if request.get_class() == "read":
                request = self._add_resume_ticket(request, token)
            async with self.cluster.open_response(route, token, request, state.attempt_timeout) as response:
                self._record_resume_ticket(response, token)
                return response.headers, await response.read_body()

    @asynccontextmanager
    async def open_event_stream(self, request: Request, state: RetryState) -> AsyncIterator[Response]:
        """Makes one attempt of a read over SSE."""
        token, idle_timeout = await self.fetch_token(), self.cluster.policy.idle_timeout
        await self.cluster.wait_for_opening_turn()
        async with self.cluster.open_response(
            self.select_route(state, is_live_read=True),
            token,
            self._add_resume_ticket(request, token),
            state.get_tail_timeout(idle_timeout),
            idle_timeout,
        ) as response:
            self._record_resume_ticket(response, token)
            yield response

    def _add_resume_ticket(self, request: Request, token: str | None) -> Request:
        for ticket in (self.cluster.resume_ticket, self._resume_ticket):
            if ticket and ticket.token == token:
                return replace(request, headers={**request.headers, RESUME_TICKET_HEADER: ticket.value})
        return request

    def _record_resume_ticket(self, response: Response, token: str | None) -> None:
        if value := response.headers.get(RESUME_TICKET_HEADER):
            self.cluster.resume_ticket = self._resume_ticket = ResumeTicket(token, value)

    def select_route(self, state: RetryState, is_live_read: bool = False) -> Route:
        route = self.cluster.routes.select_route(
            self.routed_name, state.endpoint_url, state.failure_count, is_live_read
        )
        state.endpoint_url = route.url
        return route

    def plan_retry(self, error: Exception, state: RetryState) -> float:
        """Returns the next attempt's delay. Raises if `error` is permanent or the timeout expires."""
        state.is_outcome_unknown |= not is_definite_refusal(error)
        state.may_have_accepted_copy |= may_differ_for_copy(error)
        if isinstance(error, ResponseError) and error.status == 401 and self.token_provider:
            self.needs_token = True
            if state.try_refresh_token(error):
                return 0
        # A refreshed token can expire during an outage, or before a creation is repeated.
        state.token_refresh_time = None
        if not is_retryable(error):
            if isinstance(error, ResponseError):
                self.record_success(state)
            raise error
        # The route may be the cause of a failure, so only one retry follows it, and only to a busy endpoint.
        if state.failure_count == 0 and self.cluster.is_endpoint_busy(state.endpoint_url, error):
            state.endpoint_url = None
        delay = state.take_delay(error, len(self.cluster.routes.urls))
        self._retry_states.add(state)
        self._set_state("reconnecting")
        if state.exceeds_timeout(delay):
            detail = f"no attempt succeeded in {state.timeout} s; the last error was {error!r}"
            raise RetryTimeoutError("retry_timeout", detail) from error
        logger.info("retrying a request for stream %r in %.2f s after %r", self.name, delay, error)
        return delay

    def record_success(self, state: RetryState | None) -> None:
        """Records that a node has answered the operation of `state`."""
        if state:
            self._retry_states.discard(state)
        if self.state != "connected" and not self._retry_states:
            self._set_state("connected")

    def abandon_retries(self, state: RetryState | None) -> None:
        """Has no effect after `record_success`."""
        if state in self._retry_states:
            self._retry_states.remove(state)
            if not self._retry_states:
                self._set_state("disconnected")

    async def fetch_token(self) -> str | None:
        """Returns the cached token, or calls the provider. Each attempt starts with it."""
        self.cluster.check_loop()
        if self.needs_token and self.token_provider:
            try:
                async with asyncio.timeout(self.cluster.policy.idle_timeout):
                    if not inspect.isawaitable(result := self.token_provider(self.name)):
                        raise TailwaterError(
                            "invalid_token_function", "an AsyncClient needs an async token function"
                        )
                    self.token = await result
            except TailwaterError:
                raise
            except Exception as error:
                raise TokenProviderError(f"the token provider raised {error!r}") from error
            self.needs_token = False
        return self.token

    def _set_state(self, state: ConnectionState) -> None:
        if state != self.state and self._listener:
            # The event loop logs the listener's exceptions, which therefore cannot fail a request.
            asyncio.get_running_loop().call_soon(self._listener, state)
        self.state = state
