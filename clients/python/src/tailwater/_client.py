"""The asyncio API."""

import asyncio
import math
import os.path
import ssl
import time
from collections.abc import AsyncGenerator, Callable, Mapping, Sequence
from types import EllipsisType
from typing import Any, Self, Unpack
from urllib.parse import quote, urlencode

import httpx

from ._barriers import (
    complete_barriers,
    complete_prefix_barriers,
    send_barrier,
    stop_cancelled_producers,
)
from ._cluster import Cluster
from ._connection import AsyncTokenProvider, Connection, ConnectionListener, ConnectionState
from ._continuation import record_read
from ._encoding import MessageEncoder, TextEncoder
from ._errors import ABSENT_CODES, ResponseError, TailwaterError
from ._feeds import Feed, FeedOptions, create_feed, delete_feed, list_feeds
from ._incarnation import add_condition, fetch_incarnation, send_creation, send_to_incarnation
from ._lifecycle import CLOSE_TIMEOUT_SECONDS, Lifecycle
from ._metadata import send_conditional_patch, send_patch
from ._pages import Page, PageOptions, read_page, read_text_page
from ._producer import AsyncProducer, ProducerIdentity
from ._protocol import (
    DEFAULT_CONTENT_TYPE,
    JSON_CONTENT_TYPE,
    CloseReason,
    Closure,
    MetadataPatch,
    StreamInfo,
    build_close_headers,
    build_optional_headers,
    build_stream_path,
    get_incarnation_id,
    get_stored_name,
    parse_closure,
    parse_entry,
    parse_incarnation,
    parse_listing,
    parse_media_type,
    parse_offset,
    parse_stream_info,
)
from ._reader import Chunk, create_text_decoder, decode_bytes, decode_messages, parse_messages, read_chunks
from ._renewal import Creation, build_renewal_request
from ._retry import RetryPolicy, RetryState
from ._routing import RouteTable
from ._tails import TailEvent, TailSet
from ._transport import AiohttpTransport, HttpxTransport, Request

MIN_CREATION_POLL_SECONDS = 0.05
MAX_CREATION_POLL_SECONDS = 1.0
MAX_CONCURRENT_PURGES = 32


class AsyncStream:
    """A handle to one stream.

    A read starts at `offset`: a saved `Chunk.offset`, a byte position, `"-1"` for the start or `"now"` for
    the tail. With `live`, it follows appends until the stream is closed; otherwise it ends at the tail.
    """

    def __init__(self, connection: Connection, lifecycle: Lifecycle) -> None:
        self.name = connection.name
        self._path = build_stream_path(connection.name)
        self._connection = connection
        self._lifecycle = lifecycle
        self._creation: Creation | None = None

    @property
    def connection_state(self) -> ConnectionState:
        """`reconnecting` while any request of this handle, its producers or its readers is being retried."""
        return self._connection.state

    async def create(
        self,
        content_type: str = DEFAULT_CONTENT_TYPE,
        *,
        ttl_seconds: int | None = None,
        writer_timeout_seconds: int | None = None,
    ) -> str:
        """Creates the stream, or confirms that it has this configuration. Returns its tail offset."""
        return await self._send_creation({"content-type": content_type}, ttl_seconds, writer_timeout_seconds)

    async def fork_from(
        self,
        source_name: str,
        offset: str | int | None = None,
        *,
        sub_offset: int | None = None,
        ttl_seconds: int | None = None,
        writer_timeout_seconds: int | None = None,
    ) -> str:
        """Creates the stream from the source's bytes before `offset` or its tail. Returns the new tail.

        `sub_offset` adds that many JSON messages or bytes after `offset`.
        """
        headers = {
            "stream-forked-from": build_stream_path(source_name),
            "stream-fork-offset": offset,
            "stream-fork-sub-offset": sub_offset,
        }
        await complete_barriers(self._connection, source_name)
        return await self._send_creation(headers, ttl_seconds, writer_timeout_seconds, source_name)

    async def _send_creation(
        self,
        headers: Mapping[str, object],
        ttl_seconds: int | None,
        writer_timeout_seconds: int | None,
        source_name: str | None = None,
    ) -> str:
        headers = {**headers, "stream-ttl": ttl_seconds, "stream-writer-timeout": writer_timeout_seconds}
        request = Request("PUT", self._path, build_optional_headers(headers))
        await complete_barriers(self._connection, self.name)
        start_time = time.monotonic()

        def parse_creation(headers: Mapping[str, str], body: bytes) -> Creation:
            self._connection.created_incarnation = parse_incarnation(headers)
            # Only the answer for a new stream has a location. An older one's timeout may be nearly over.
            return Creation(
                self._parse_info(headers, body), start_time if "location" in headers else -math.inf
            )

        self._creation = await send_creation(self._connection, request, parse_creation, source_name)
        return self._creation.info.next_offset

    def _parse_info(self, headers: Mapping[str, str], _: bytes) -> StreamInfo:
        info, incarnation = parse_stream_info(self.name, headers), self._connection.created_incarnation
        if incarnation and incarnation.id != get_incarnation_id(info.next_offset):
            self._connection.created_incarnation = None
        return info

    async def get_info(self) -> StreamInfo | None:
        """Sends `HEAD`. Returns `None` if the stream does not exist or is soft-deleted."""
        return await self._fetch_info(Request("HEAD", self._path, {}), self._parse_info)

    async def get_metadata(self) -> StreamInfo | None:
        """Like `get_info`, with `attributes` and `updated_at`. The token must allow reading."""
        request = Request("GET", build_stream_path(self.name, "metadata"), {})
        return await self._fetch_info(request, lambda _, body: parse_entry(body))

    async def update_metadata(
        self, patch: MetadataPatch, *, if_unchanged: StreamInfo | EllipsisType | None = ...
    ) -> None:
        """Changes the attributes or the expiry, also of a closed stream.

        With `if_unchanged`, from `get_metadata` or a listing, the patch is applied at most once, and fails
        with `stale_metadata_version` after any other patch. `None`, which `get_metadata` returns for an
        absent stream, is refused. If an answer is lost and 16 other patches precede the retry, the call
        fails with `outcome_unknown`.
        """
        if isinstance(if_unchanged, EllipsisType):
            await send_patch(self._connection, patch)
        else:
            await send_conditional_patch(self._connection, patch, if_unchanged)

    async def _fetch_info(
        self,
        request: Request,
        parse_response: Callable[[Mapping[str, str], bytes], StreamInfo],
        state: RetryState | None = None,
    ) -> StreamInfo | None:
        await complete_barriers(self._connection, self.name)
        try:
            info = await self._connection.send_request(request, parse_response, state)
        except ResponseError as error:
            if error.code not in ABSENT_CODES:
                raise
            self._connection.created_incarnation = None
            return None
        if not info.close_reason:
            record_read(self._connection)
        return info

    async def wait_for_creation(self, *, timeout_seconds: float | None = None) -> StreamInfo:
        """Checks at least once a second until the stream exists, or raises `TimeoutError`.

        The stream may have bytes by then, so read it from its start, and not from `"now"`.
        """
        interval, request, state = MIN_CREATION_POLL_SECONDS, Request("HEAD", self._path, {}), None
        async with asyncio.timeout(timeout_seconds):
            while (info := await self._fetch_info(request, self._parse_info, state)) is None:
                await asyncio.sleep(interval)
                # Like a live reader, a wait that has connected once outlasts any outage.
                state = RetryState(math.inf)
                interval = min(1.5 * interval, MAX_CREATION_POLL_SECONDS)
        return info

    async def renew_writer_timeout(self) -> None:
        """Restarts the writer timeout without an append. A producer's `with` block calls this as needed."""
        request = build_renewal_request(self.name, {})
        await send_to_incarnation(self._connection, request, lambda headers, _: parse_offset(headers))

    async def fence_appends(self) -> str:
        """Excludes the unanswered appends of all stopped producers, in any process. Returns the tail.

        A producer that follows a read does this by itself, but then fails with `stale_read` if it comes too
        late. Producers that are still running repeat their appends. The token must allow writing.
        """
        await stop_cancelled_producers(self.name)
        incarnation = await fetch_incarnation(self._connection, self.name)
        return await send_barrier(self._connection, self.name, incarnation)

    async def trim(self, offset: str | int) -> str:
        """Discards the bytes before `offset`. Returns the first retained offset."""

        def build_request(end_offset: str | int) -> Request:
            return Request(
                "POST", f"{build_stream_path(self.name, 'trim')}?offset={quote(str(end_offset))}", {}
            )

        def parse_start_offset(headers: Mapping[str, str], _: bytes) -> str:
            return parse_offset(headers, "stream-start-offset")

        if offset != "now":
            return await send_to_incarnation(self._connection, build_request(offset), parse_start_offset)
        # A delayed attempt with `now` would discard bytes that were appended after this call.
        if not (info := await self.get_info()):
            raise TailwaterError("stream_not_found", "the stream does not exist")
        request = add_condition(
            build_request(info.next_offset), "stream-incarnation", get_incarnation_id(info.next_offset)
        )
        return await self._connection.send_request(request, parse_start_offset)

    async def close(self, reason: CloseReason = "completed") -> Closure:
        """Closes the stream, which stops its producers. A closed stream keeps its first reason."""
        request = Request("POST", self._path, build_close_headers(reason), request_class="producer")
        return await send_to_incarnation(self._connection, request, lambda headers, _: parse_closure(headers))

    async def delete(self) -> None:
        """Also succeeds if the stream does not exist, as it does not for the retry of a deletion."""
        await self._send_deletion(self._path)

    async def purge(self) -> None:
        """Like `delete`, but also deletes the stream's forks and theirs, if the token allows that."""
        await self._send_deletion(f"{self._path}?purge=true")

    async def _send_deletion(self, target: str) -> None:
        # An earlier producer must not bind itself to the incarnation that the caller creates next.
        self._connection.cluster.check_loop()
        bindings = self._connection.cluster.pending_bindings
        if tasks := [task for task, name in bindings.items() if name == get_stored_name(self.name)]:
            await asyncio.wait(tasks)
        self._connection.created_incarnation = None
        request = Request("DELETE", target, {}, expected_status=204)
        try:
            await send_to_incarnation(self._connection, request, lambda *_: None)
        except ResponseError as error:
            if error.code not in ABSENT_CODES:
                raise

    def create_producer(
        self,
        content_type: str = DEFAULT_CONTENT_TYPE,
        *,
        identity: ProducerIdentity | None = None,
        skips_refused_values: bool = False,
    ) -> AsyncProducer[str | bytes]:
        """Returns a producer of text or bytes. `content_type` must be the stream's.

        After a value without an encoding, the producer refuses all later ones, so that they follow no gap.
        With `skips_refused_values`, it stores them.
        """
        if parse_media_type(content_type) == JSON_CONTENT_TYPE:
            raise ValueError("content_type application/json requires create_message_producer")
        return AsyncProducer(
            self._connection,
            self._lifecycle,
            content_type,
            TextEncoder(),
            identity,
            self._creation,
            skips_refused_values,
        )

    def create_message_producer(
        self, *, identity: ProducerIdentity | None = None, skips_refused_values: bool = False
    ) -> AsyncProducer[object]:
        """Returns a producer for an `application/json` stream. Each value, a list too, is one message."""
        return AsyncProducer(
            self._connection,
            self._lifecycle,
            JSON_CONTENT_TYPE,
            MessageEncoder(),
            identity,
            self._creation,
            skips_refused_values,
        )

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

    async def read_byte_page(self, **options: Unpack[PageOptions]) -> Page[bytes]:
        """Reads part of the stream in one request. Not for `application/json` streams."""
        return await read_page(self._connection, options, bytes)

    async def read_text_page(self, **options: Unpack[PageOptions]) -> Page[str]:
        """Like `read_byte_page`. An incomplete last character is left for the next read."""
        return await read_text_page(self._connection, options)

    async def read_message_page(self, **options: Unpack[PageOptions]) -> Page[list[Any]]:
        """Reads part of an `application/json` stream in one request, such as its last messages."""
        return await read_page(self._connection, options, parse_messages)


class AsyncClient:
    """A client for one event loop at a time.

    `endpoints` are the base URLs of nodes or load balancers. `token` is a token, or a function from a stream
    name to a new one, which is called before the stream's first request and after each 401. Its exceptions
    are retried like network errors, except for `TailwaterError`.

    `is_endpoint_allowed` receives the URL of a node that is not in `endpoints`. If it returns true, requests
    and their tokens go directly to that node. `ssl_context` sets the certificate authorities. With
    `http_client`, all requests use that client instead of aiohttp, and `close` closes it.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        token: str | AsyncTokenProvider | None = None,
        policy: RetryPolicy | None = None,
        http_client: httpx.AsyncClient | None = None,
        ssl_context: ssl.SSLContext | None = None,
        is_endpoint_allowed: Callable[[str], bool] | None = None,
    ) -> None:
        if http_client and ssl_context:
            raise ValueError(
                "ssl_context cannot be combined with http_client; pass it as that client's verify"
            )
        routes = RouteTable(endpoints, is_endpoint_allowed)
        transport = HttpxTransport(http_client) if http_client else AiohttpTransport(ssl_context)
        self._cluster = Cluster(transport, routes, policy or RetryPolicy())
        self._lifecycle = Lifecycle(self._cluster)
        self._token = token

    def get_stream(self, name: str, *, on_connection_state: ConnectionListener | None = None) -> AsyncStream:
        """Returns a handle, without sending a request.

        The event loop calls `on_connection_state` after each change of the handle's `connection_state`.
        """
        return AsyncStream(Connection(name, self._cluster, self._token, on_connection_state), self._lifecycle)

    def list_streams(
        self, prefix: str = "", *, after: str | None = None, page_size: int = 1000
    ) -> AsyncGenerator[StreamInfo, None]:
        """Yields streams in the bytewise order of their names. A token function receives `prefix`."""
        if after and after.endswith("//"):
            after = get_stored_name(after)
        return self._iterate_listing(prefix, {"limit": page_size}, after)

    async def list_newest_streams(self, prefix: str, *, limit: int = 1000) -> list[StreamInfo]:
        """Returns up to `limit` streams, most recently updated first. `prefix` needs a partition key."""
        return [info async for info in self._iterate_listing(prefix, {"order": "-updated", "limit": limit})]

    async def purge_prefix(self, prefix: str) -> None:
        """Purges every stream whose name starts with `prefix`, except a feed's. Stop their writers first."""
        if not prefix:
            raise ValueError("prefix is empty, which would purge every stream")
        listing = self._iterate_listing(prefix, {"include_deleted": "true"})
        names: list[str] = []

        async def purge_names() -> None:
            purges = (self.get_stream(name).purge() for name in names)
            for result in await asyncio.gather(*purges, return_exceptions=True):
                if result and not (isinstance(result, ResponseError) and result.code == "owned_by_feed"):
                    raise result
            names.clear()

        async for info in listing:
            names.append(info.name)
            if len(names) == MAX_CONCURRENT_PURGES:
                await purge_names()
        await purge_names()

    async def create_feed(self, feed_id: str, **options: Unpack[FeedOptions]) -> Feed:
        """Creates the feed, or confirms its options. Every later change of a stream has its event."""
        return await create_feed(Connection("", self._cluster, self._token), feed_id, options)

    async def list_feeds(self) -> list[Feed]:
        return await list_feeds(Connection("", self._cluster, self._token))

    async def delete_feed(self, feed_id: str) -> None:
        """Deletes the feed and its streams, if it exists."""
        await delete_feed(Connection("", self._cluster, self._token), feed_id)

    async def _iterate_listing(
        self, prefix: str, parameters: Mapping[str, object], after: str | None = None
    ) -> AsyncGenerator[StreamInfo, None]:
        connection = Connection(prefix, self._cluster, self._token)
        while True:
            await complete_prefix_barriers(connection, prefix)
            query = {"prefix": prefix, **parameters} | ({"after": after} if after else {})
            request = Request("GET", f"/v1/streams?{urlencode(query, quote_via=quote)}", {})
            streams, after = await connection.send_request(request, lambda _, body: parse_listing(body))
            for stream in streams:
                yield stream
            if after is None:
                return

    def tail_streams(self, offsets: Mapping[str, str | int]) -> AsyncGenerator[TailEvent, None]:
        """Follows each stream from its offset, on one connection for each 1,000, until all have ended.

        A token function receives the longest common prefix of the names.
        """
        prefix = os.path.commonprefix(list(offsets))  # noqa: RUF071 (names are no paths)
        return TailSet(Connection(prefix, self._cluster, self._token), offsets).read_events()

    async def close(self, *, timeout_seconds: float | None = None) -> None:
        """Waits for all submitted values, for at most `timeout_seconds`, and closes the connections.

        Raises `values_not_stored` if a value is unacknowledged, and no call has raised its error.
        """
        await self._lifecycle.close(timeout_seconds)
        self._lifecycle.raise_loss()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, _: object, error: BaseException | None, __: object) -> None:
        if error is None:
            await self.close()
        else:
            # The body's exception takes precedence over a loss, which is logged.
            await self._lifecycle.close(None if isinstance(error, Exception) else CLOSE_TIMEOUT_SECONDS)
