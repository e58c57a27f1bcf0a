"""Requests with failover, retries, idle timeouts and token refresh."""

import asyncio
import email.utils
import logging
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from typing import TypeVar

import httpx

from ._errors import ResponseError, RetryTimeoutError, TailwaterError, build_response_error
from ._protocol import InvalidResponseError, build_stream_path

T = TypeVar("T")
AsyncTokenProvider = Callable[[str], Awaitable[str]]

RETRYABLE_STATUSES = (408, 429, 502, 503, 504)
MIN_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 1.0

logger = logging.getLogger("tailwater")


class TokenProviderError(Exception):
    """A retryable failure of the application's token provider."""


ATTEMPT_ERRORS = (httpx.RequestError, ResponseError, InvalidResponseError, TokenProviderError)


@dataclass(frozen=True)
class RetryPolicy:
    retry_timeout: float = 60
    """Seconds after which a failing request is no longer retried."""
    idle_timeout: float = 30
    """Seconds without progress after which a connection is replaced. The default is two SSE heartbeats."""


class EndpointList:
    """The endpoints of a client. Requests use the current one until it fails."""

    def __init__(self, endpoints: Sequence[str]) -> None:
        if not endpoints or any(httpx.URL(url).scheme not in ("http", "https") for url in endpoints):
            raise ValueError(f"endpoints must be a non-empty list of HTTP URLs, not {endpoints!r}")
        self.urls = [url.rstrip("/") for url in endpoints]
        self.current_index = random.randrange(len(self.urls))

    def report_failure(self, index: int) -> None:
        """Concurrent failures of one endpoint advance the list only once."""
        if index == self.current_index:
            self.current_index = (index + 1) % len(self.urls)


@dataclass
class RetryState:
    """Consecutive failures of one operation."""

    timeout: float
    endpoint_index: int = 0
    failure_count: int = 0
    retry_after: float = 0
    backoff: float = MIN_BACKOFF_SECONDS
    has_refreshed_token: bool = False
    start_time: float = field(default_factory=time.monotonic)

    def take_delay(self, endpoint_count: int, is_overload: bool) -> float:
        """There is no delay until every endpoint has failed, or one reports an overload."""
        self.failure_count += 1
        if self.failure_count % endpoint_count and not is_overload:
            return 0
        delay = self.retry_after * random.uniform(1, 1.5) + self.backoff * random.uniform(0.5, 1)
        self.retry_after, self.backoff = 0, min(MAX_BACKOFF_SECONDS, self.backoff * 2)
        return delay


def parse_retry_after(headers: httpx.Headers) -> float:
    value = headers.get("Retry-After", "")
    if value.isdecimal():
        return float(value)
    date = email.utils.parsedate_tz(value)
    return email.utils.mktime_tz(date) - time.time() if date else 0


class Connection:
    """Sends the requests of one stream, and caches its token."""

    def __init__(
        self,
        name: str,
        http_client: httpx.AsyncClient,
        endpoints: EndpointList,
        token: str | AsyncTokenProvider | None,
        policy: RetryPolicy,
    ) -> None:
        self.name = name
        self.policy = policy
        self._path = build_stream_path(name)
        self._http_client = http_client
        self._endpoints = endpoints
        self._token_provider = token if callable(token) else None
        self._token = None if callable(token) else token

    async def send_request(
        self,
        method: str,
        headers: Mapping[str, str],
        parse_headers: Callable[[httpx.Headers], T],
        body: bytes = b"",
    ) -> T:
        """Repeats an idempotent request until it succeeds, and returns the result of `parse_headers`."""
        state = RetryState(self.policy.retry_timeout)
        while True:
            try:
                async with self.open_response(state, method, headers, body) as response:
                    await response.aread()
                    return parse_headers(response.headers)
            except ATTEMPT_ERRORS as error:
                await self.prepare_retry(error, state)

    @asynccontextmanager
    async def open_response(
        self,
        state: RetryState,
        method: str,
        headers: Mapping[str, str],
        body: bytes = b"",
        query: Mapping[str, str] | None = None,
    ) -> AsyncIterator[httpx.Response]:
        """Makes one attempt. Yields a 2xx response, and raises otherwise."""
        state.endpoint_index = self._endpoints.current_index
        if token := await self._get_token():
            headers = {**headers, "Authorization": f"Bearer {token}"}
        async with self._http_client.stream(
            method,
            self._endpoints.urls[state.endpoint_index] + self._path,
            headers=headers,
            content=body,
            params=query,
            timeout=self.policy.idle_timeout,
            # A followed redirect can turn an append into a successful GET.
            follow_redirects=False,
        ) as response:
            if not response.is_success:
                await response.aread()
                raise build_response_error(response)
            yield response

    async def prepare_retry(self, error: Exception, state: RetryState) -> None:
        """Raises `error` if it is permanent. Otherwise selects the next endpoint or token, and may wait."""
        if isinstance(error, httpx.LocalProtocolError):
            raise error
        if isinstance(error, ResponseError):
            if error.status == 401 and self._token_provider:
                self._token = None
                if not state.has_refreshed_token:
                    state.has_refreshed_token = True
                    return
            if error.status not in RETRYABLE_STATUSES:
                raise error
            state.retry_after = max(state.retry_after, parse_retry_after(error.headers))
        # A refreshed token can expire during an outage.
        state.has_refreshed_token = False
        self._endpoints.report_failure(state.endpoint_index)
        is_overload = isinstance(error, ResponseError) and error.code == "overloaded"
        delay = state.take_delay(len(self._endpoints.urls), is_overload)
        if time.monotonic() + delay - state.start_time > state.timeout:
            detail = f"no attempt succeeded in {state.timeout} s; the last error was {error!r}"
            raise RetryTimeoutError("retry_timeout", detail) from error
        logger.info("retrying a request for stream %r in %.2f s after %r", self.name, delay, error)
        await asyncio.sleep(delay)

    async def _get_token(self) -> str | None:
        if self._token is None and self._token_provider:
            try:
                async with asyncio.timeout(self.policy.idle_timeout):
                    self._token = await self._token_provider(self.name)
            except TailwaterError:
                raise
            except Exception as error:
                raise TokenProviderError(f"the token provider raised {error!r}") from error
        return self._token
