"""One HTTP exchange, over aiohttp or over the application's httpx client."""

import asyncio
import io
import math
import socket
import ssl
import struct
from collections import Counter
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from typing import Literal

import aiohttp
import httpx
from aiohttp.abc import AbstractStreamWriter
from aiohttp.http import StreamWriter
from yarl import URL

from ._proxies import ProxySettings

# The unsent bytes of a smaller body are not worth the CPU time of an `UploadPayload`.
MIN_UPLOAD_PAYLOAD_BYTES = 4096

RequestClass = Literal["renewal", "producer", "write", "read"]
"""Requests other than appends wait only behind those of their own class.

- `renewal`: keep-alives. A delay lets the writer timeout close the stream.
- `producer`: a producer's other requests, and closures. Their lookups can wait for the object store.
- `write`: other writes, with their lookups.
- `read`: pages, metadata and listings, which can wait for the object store.
"""


class NetworkError(Exception):
    """A retryable failure or timeout of a connection."""

    def is_request_unsent(self) -> bool:
        """An `http_client` can have repeated the request by itself, so its errors do not show that."""
        return isinstance(self.__cause__, aiohttp.ClientConnectorError)


@dataclass(slots=True)
class Request:
    method: str
    target: str
    """The percent-encoded path and query."""
    headers: Mapping[str, str]
    body: bytes = b""
    expected_status: int | None = None
    """For a response without a header that identifies a node. Another 2xx, as of a login page, is retried."""
    request_class: RequestClass | None = None
    """Default: `read` for `GET` and `HEAD`, and otherwise `write`."""

    def get_class(self) -> RequestClass:
        return self.request_class or ("read" if self.method in ("GET", "HEAD") else "write")


@dataclass(slots=True)
class Response:
    status: int
    headers: Mapping[str, str]
    """Names are case-insensitive."""
    chunks: AsyncIterator[bytes]
    proxy_host: str | None = None
    """Set if the request went through the environment's forward proxy."""

    async def read_body(self) -> bytes:
        return b"".join([chunk async for chunk in self.chunks])


def describe_proxy(proxy_host: str | None) -> str:
    return f" through the environment's proxy {proxy_host}" if proxy_host else ""


class UploadPayload(aiohttp.BytesIOPayload):
    """After a timeout, aiohttp and the kernel still send what they have buffered.

    On a slow link, such abandoned attempts would compete with their retries.
    """

    _socket: socket.socket | None = None

    async def write_with_length(self, writer: AbstractStreamWriter, content_length: int | None) -> None:
        if isinstance(writer, StreamWriter) and writer.transport:
            self._socket = writer.transport.get_extra_info("socket")
        await super().write_with_length(writer, content_length)

    def discard_unsent_bytes(self) -> None:
        """Resets the connection, which may already be closed."""
        if self._socket:
            # The socket of a uvloop transport has no `shutdown`, but its duplicate has.
            with suppress(OSError), self._socket.dup() as duplicate:
                duplicate.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                duplicate.shutdown(socket.SHUT_RDWR)


async def prevent_resend(
    request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """After these errors, aiohttp would repeat a `PUT`, and hide that its outcome is unknown."""
    try:
        return await send_request(request)
    except aiohttp.ClientConnectorError:
        raise
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise aiohttp.ClientConnectionError(str(error)) from error


class AiohttpTransport:
    """The default transport. journal/python-client.md compares the libraries."""

    def __init__(self, ssl_context: ssl.SSLContext | None) -> None:
        self._ssl_context = ssl_context or httpx.create_ssl_context()
        self._proxies = ProxySettings()
        self._pools: dict[asyncio.AbstractEventLoop, SessionPool] = {}

    @asynccontextmanager
    async def open_response(
        self, base_url: str, request: Request, head_timeout: float, idle_timeout: float
    ) -> AsyncIterator[Response]:
        """`head_timeout` limits the time until the response's head, and `idle_timeout` each later read."""
        url = URL(base_url + request.target, encoded=True)
        proxy, pool = self._proxies.select_proxy(base_url), self._get_pool()
        proxy_host, session = proxy.host if proxy else None, pool.acquire_session(base_url)
        is_upload = len(request.body) >= MIN_UPLOAD_PAYLOAD_BYTES
        upload = UploadPayload(io.BytesIO(request.body)) if is_upload else None
        try:
            async with asyncio.timeout(head_timeout):
                response = await session.request(
                    request.method,
                    url,
                    headers=request.headers,
                    data=upload or request.body or None,
                    proxy=proxy,
                    timeout=aiohttp.ClientTimeout(
                        sock_read=None if math.isinf(idle_timeout) else idle_timeout
                    ),
                    # A fork without Content-Type inherits its source's.
                    skip_auto_headers=("Content-Type",),
                    # A followed redirect can turn an append into a successful GET.
                    allow_redirects=False,
                )
            upload = None
            async with response:
                yield Response(response.status, response.headers, response.content.iter_any(), proxy_host)
        except (aiohttp.ClientError, OSError) as error:
            if isinstance(error, TimeoutError):
                # The session's idle connections may be silent too, as after the loss of a NAT table.
                pool.retire_session(base_url, session)
            # The `repr` of an aiohttp error can include the request's Authorization header.
            destination = f"{url.host}:{url.port}{describe_proxy(proxy_host)}"
            cause = f"status {error.status}" if isinstance(error, aiohttp.ClientHttpProxyError) else error
            raise NetworkError(f"{destination}: {type(error).__name__} {cause}") from error
        finally:
            # aiohttp does not reuse the connection of a request without a response.
            if upload:
                upload.discard_unsent_bytes()
            await pool.release_session(base_url, session)

    def _get_pool(self) -> "SessionPool":
        if (loop := asyncio.get_running_loop()) not in self._pools:
            self._pools = {key: pool for key, pool in self._pools.items() if not key.is_closed()}
            self._pools[loop] = SessionPool(self._ssl_context)
        return self._pools[loop]

    async def close_connections(self) -> None:
        """Closes those of the running event loop."""
        if pool := self._pools.pop(asyncio.get_running_loop(), None):
            await pool.close()

    close = close_connections


class SessionPool:
    """One event loop's session for each endpoint."""

    def __init__(self, ssl_context: ssl.SSLContext) -> None:
        self._ssl_context = ssl_context
        self._sessions: dict[str, aiohttp.ClientSession] = {}
        self._request_counts: Counter[aiohttp.ClientSession] = Counter()

    def acquire_session(self, base_url: str) -> aiohttp.ClientSession:
        if base_url not in self._sessions:
            # Each reader holds a connection, so a limit would let readers block producers.
            connector = aiohttp.TCPConnector(limit=0, ssl=self._ssl_context)
            self._sessions[base_url] = aiohttp.ClientSession(
                connector=connector, middlewares=[prevent_resend]
            )
        self._request_counts[self._sessions[base_url]] += 1
        return self._sessions[base_url]

    def retire_session(self, base_url: str, session: aiohttp.ClientSession) -> None:
        if self._sessions.get(base_url) is session:
            del self._sessions[base_url]

    async def release_session(self, base_url: str, session: aiohttp.ClientSession) -> None:
        self._request_counts[session] -= 1
        if self._request_counts[session] == 0 and self._sessions.get(base_url) is not session:
            del self._request_counts[session]
            await session.close()

    async def close(self) -> None:
        for session in list(self._request_counts):
            await session.close()


class HttpxTransport:
    """The transport of a client that was given an `http_client`."""

    def __init__(self, http_client: httpx.AsyncClient) -> None:
        self._http_client = http_client

    @asynccontextmanager
    async def open_response(
        self, base_url: str, request: Request, head_timeout: float, idle_timeout: float
    ) -> AsyncIterator[Response]:
        url = httpx.URL(base_url + request.target)
        httpx_request = self._http_client.build_request(
            request.method, url, headers=request.headers, content=request.body, timeout=idle_timeout
        )
        try:
            async with asyncio.timeout(head_timeout):
                response = await self._http_client.send(httpx_request, stream=True, follow_redirects=False)
            try:
                yield Response(response.status_code, response.headers, response.aiter_bytes())
            finally:
                await response.aclose()
        except httpx.LocalProtocolError:
            raise
        except (httpx.RequestError, OSError) as error:
            raise NetworkError(f"{url.netloc.decode()}: {error!r}") from error

    async def close_connections(self) -> None:
        """httpx cannot close them without closing the application's client."""

    async def close(self) -> None:
        await self._http_client.aclose()


Transport = AiohttpTransport | HttpxTransport
