"""The asyncio API."""

from collections.abc import AsyncGenerator, Sequence
from typing import Any, Self

import httpx

from ._connection import AsyncTokenProvider, Connection, EndpointList, RetryPolicy
from ._errors import ResponseError
from ._producer import AsyncProducer, ProducerIdentity, encode_bytes, encode_message
from ._protocol import (
    DEFAULT_CONTENT_TYPE,
    JSON_CONTENT_TYPE,
    CloseReason,
    Closure,
    build_close_headers,
    parse_closure,
    parse_offset,
)
from ._reader import Chunk, create_text_decoder, decode_bytes, decode_messages, read_chunks


class AsyncStream:
    """A handle to one stream.

    A read starts at `offset`: a saved `Chunk.offset`, a byte position, `"-1"` for the start or `"now"` for
    the tail. With `live`, it follows appends until the stream is closed; otherwise it ends at the tail.
    """

    def __init__(self, connection: Connection) -> None:
        self.name = connection.name
        self._connection = connection

    async def create(
        self,
        content_type: str = DEFAULT_CONTENT_TYPE,
        *,
        ttl_seconds: int | None = None,
        writer_timeout_seconds: int | None = None,
    ) -> str:
        """Creates the stream, or confirms that it has this configuration. Returns its tail offset."""
        headers = {"Content-Type": content_type}
        if ttl_seconds is not None:
            headers["Stream-TTL"] = str(ttl_seconds)
        if writer_timeout_seconds is not None:
            headers["Stream-Writer-Timeout"] = str(writer_timeout_seconds)
        return await self._connection.send_request("PUT", headers, parse_offset)

    async def close(self, reason: CloseReason = "completed") -> Closure:
        """Closes the stream, which stops its producers. A closed stream keeps its first reason."""
        return await self._connection.send_request("POST", build_close_headers(reason), parse_closure)

    async def delete(self) -> None:
        """Also succeeds if the stream does not exist, as it does not for the retry of a deletion."""
        try:
            await self._connection.send_request("DELETE", {}, lambda _: None)
        except ResponseError as error:
            if error.code not in ("stream_not_found", "stream_soft_deleted"):
                raise

    def create_producer(
        self, content_type: str = DEFAULT_CONTENT_TYPE, *, identity: ProducerIdentity | None = None
    ) -> AsyncProducer[str | bytes]:
        """Returns a producer of text or bytes. `content_type` must be the stream's."""
        if content_type.partition(";")[0].strip().lower() == JSON_CONTENT_TYPE:
            raise ValueError("content_type application/json requires create_message_producer")
        return AsyncProducer(self._connection, content_type, encode_bytes, identity)

    def create_message_producer(self, *, identity: ProducerIdentity | None = None) -> AsyncProducer[object]:
        """Returns a producer for an `application/json` stream. Each value, a list too, is one message."""
        return AsyncProducer(self._connection, JSON_CONTENT_TYPE, encode_message, identity)

    def read_bytes(
        self, offset: str | int = "-1", *, live: bool = True
    ) -> AsyncGenerator[Chunk[bytes], None]:
        """Not for `application/json` streams, whose chunks would each be a JSON array."""
        return read_chunks(self._connection, offset, live, decode_bytes, uses_base64=True)

    def read_text(self, offset: str | int = "-1", *, live: bool = True) -> AsyncGenerator[Chunk[str], None]:
        """Chunks and their offsets end between characters. Invalid UTF-8 becomes U+FFFD."""
        # Text events would turn CR into LF.
        return read_chunks(self._connection, offset, live, create_text_decoder(), uses_base64=True)

    def read_messages(
        self, offset: str | int = "-1", *, live: bool = True
    ) -> AsyncGenerator[Chunk[list[Any]], None]:
        """Reads an `application/json` stream."""
        return read_chunks(self._connection, offset, live, decode_messages, uses_base64=False)


class AsyncClient:
    """A client for one event loop.

    `endpoints` are the base URLs of nodes or load balancers. `token` is a token, or a function from a stream
    name to a new one, which is called before the stream's first request and after each 401. Its exceptions
    are retried like network errors, except for `TailwaterError`. The client takes ownership of `http_client`,
    which can set certificate authorities, proxies or HTTP/2.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        token: str | AsyncTokenProvider | None = None,
        policy: RetryPolicy | None = None,
        http_client: httpx.AsyncClient | None = None,
    ) -> None:
        self._endpoints = EndpointList(endpoints)
        self._token = token
        self._policy = policy or RetryPolicy()
        # Each reader holds a connection, so a limit would let readers block producers.
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=64)
        self._http_client = http_client or httpx.AsyncClient(limits=limits)

    def get_stream(self, name: str) -> AsyncStream:
        """Returns a handle, without sending a request."""
        return AsyncStream(Connection(name, self._http_client, self._endpoints, self._token, self._policy))

    async def close(self) -> None:
        """Closes the connections. Flush the producers first."""
        await self._http_client.aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
