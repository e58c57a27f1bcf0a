"""The blocking API. It runs the asyncio API in a background thread, so appends proceed between calls."""

import asyncio
import ssl
import threading
from collections import OrderedDict
from collections.abc import AsyncGenerator, Awaitable, Callable, Generator, Mapping, Sequence
from functools import partial
from types import EllipsisType, TracebackType
from typing import Any, Generic, Self, TypeVar, Unpack

import httpx

from ._client import AsyncClient, AsyncStream
from ._connection import ConnectionListener, ConnectionState
from ._executor import client_threads
from ._feeds import Feed, FeedOptions
from ._loop_thread import LoopOwner, LoopThread, register_worker_exit
from ._pages import Page, PageOptions
from ._producer import AsyncProducer, ProducerIdentity
from ._protocol import DEFAULT_CONTENT_TYPE, CloseReason, Closure, MetadataPatch, StreamInfo
from ._reader import Chunk
from ._retry import RetryPolicy
from ._tails import TailEvent

T = TypeVar("T")


def build_idle_chunk(chunk: Chunk[Any]) -> Chunk[Any] | None:
    return None if chunk.close_reason else Chunk(chunk.data[:0], chunk.offset, None)


def create_idle_event_builder() -> Callable[[TailEvent], TailEvent | None]:
    """An idle event repeats the offset of any unfinished stream."""
    idle_events: OrderedDict[str, TailEvent] = OrderedDict()

    def build_idle_event(event: TailEvent) -> TailEvent | None:
        if event.close_reason or event.error:
            idle_events.pop(event.name, None)
        else:
            idle_events[event.name] = TailEvent(event.name, event.data[:0], event.offset)
        return next(iter(idle_events.values()), None)

    return build_idle_event


class Producer(Generic[T]):
    """The blocking form of `AsyncProducer`."""

    def __init__(self, producer: AsyncProducer[T], owner: LoopOwner) -> None:
        self._producer, self._owner = producer, owner
        self._start_operation, self._run_operation = owner.thread.start_operation, owner.thread.run_operation
        register_worker_exit()

    @property
    def acknowledged_offset(self) -> str | None:
        return self._producer.acknowledged_offset

    def append(self, value: T) -> str | None:
        """Returns when `value` and all earlier values are durable, with an offset at or after its end."""
        return self._run_operation(lambda: self._producer.append(value))

    def submit(self, value: T) -> None:
        """Queues `value`. This is no acknowledgement: call `flush` or `close` for that."""
        if self._owner.thread.is_exiting:
            self.append(value)
        else:
            self._run_operation(lambda: self._producer.submit(value))

    def flush(self) -> str | None:
        return self._run_operation(self._producer.flush)

    def close(self, reason: CloseReason = "completed") -> Closure:
        return self._run_operation(lambda: self._producer.close(reason), is_closure=True)

    def __enter__(self) -> Self:
        self._run_operation(self._producer.__aenter__)
        return self

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, _: TracebackType | None
    ) -> None:
        # The garbage collector leaves the block of an abandoned generator in whichever thread allocates.
        can_wait = threading.current_thread() not in client_threads
        execute_operation = self._run_operation if can_wait else self._start_operation
        execute_operation(lambda: self._producer.__aexit__(error_type, error, None))


class Stream:
    """The blocking form of `AsyncStream`. An idle live reader yields a chunk with empty `data` every 2 s."""

    def __init__(self, stream: AsyncStream, owner: LoopOwner) -> None:
        self.name = stream.name
        self._stream = stream
        self._owner, self._thread = owner, owner.thread

    @property
    def connection_state(self) -> ConnectionState:
        return self._stream.connection_state

    def create(
        self,
        content_type: str = DEFAULT_CONTENT_TYPE,
        *,
        ttl_seconds: int | None = None,
        writer_timeout_seconds: int | None = None,
    ) -> str:
        return self._thread.run_operation(
            lambda: self._stream.create(
                content_type, ttl_seconds=ttl_seconds, writer_timeout_seconds=writer_timeout_seconds
            )
        )

    def fork_from(
        self,
        source_name: str,
        offset: str | int | None = None,
        *,
        sub_offset: int | None = None,
        ttl_seconds: int | None = None,
        writer_timeout_seconds: int | None = None,
    ) -> str:
        options = {
            "sub_offset": sub_offset,
            "ttl_seconds": ttl_seconds,
            "writer_timeout_seconds": writer_timeout_seconds,
        }
        return self._thread.run_operation(lambda: self._stream.fork_from(source_name, offset, **options))

    def get_info(self) -> StreamInfo | None:
        return self._thread.run_operation(self._stream.get_info)

    def wait_for_creation(self, *, timeout_seconds: float | None = None) -> StreamInfo:
        return self._thread.run_operation(
            lambda: self._stream.wait_for_creation(timeout_seconds=timeout_seconds)
        )

    def get_metadata(self) -> StreamInfo | None:
        return self._thread.run_operation(self._stream.get_metadata)

    def update_metadata(
        self, patch: MetadataPatch, *, if_unchanged: StreamInfo | EllipsisType | None = ...
    ) -> None:
        self._thread.run_operation(lambda: self._stream.update_metadata(patch, if_unchanged=if_unchanged))

    def renew_writer_timeout(self) -> None:
        self._thread.run_operation(self._stream.renew_writer_timeout)

    def fence_appends(self) -> str:
        return self._thread.run_operation(self._stream.fence_appends)

    def trim(self, offset: str | int) -> str:
        return self._thread.run_operation(lambda: self._stream.trim(offset))

    def close(self, reason: CloseReason = "completed") -> Closure:
        return self._thread.run_operation(lambda: self._stream.close(reason), is_closure=True)

    def delete(self) -> None:
        self._thread.run_operation(self._stream.delete)

    def purge(self) -> None:
        self._thread.run_operation(self._stream.purge)

    def create_producer(
        self,
        content_type: str = DEFAULT_CONTENT_TYPE,
        *,
        identity: ProducerIdentity | None = None,
        skips_refused_values: bool = False,
    ) -> Producer[str | bytes]:
        return self._wrap_producer(
            lambda: self._stream.create_producer(
                content_type, identity=identity, skips_refused_values=skips_refused_values
            )
        )

    def create_message_producer(
        self, *, identity: ProducerIdentity | None = None, skips_refused_values: bool = False
    ) -> Producer[object]:
        return self._wrap_producer(
            lambda: self._stream.create_message_producer(
                identity=identity, skips_refused_values=skips_refused_values
            )
        )

    def _wrap_producer(self, create_producer: Callable[[], AsyncProducer[T]]) -> Producer[T]:
        """Calls `create_producer` in the event loop, where the producer requests its incarnation at once."""

        async def create_in_loop() -> AsyncProducer[T]:
            return create_producer()

        return Producer(self._thread.run_operation(create_in_loop), self._owner)

    def _iterate_chunks(
        self, source: AsyncGenerator[Chunk[T], None], live: bool
    ) -> Generator[Chunk[T], None, None]:
        return self._owner.iterate_items(source, build_idle_chunk if live else lambda _: None)

    def read_bytes(
        self, offset: str | int = "-1", *, live: bool = True
    ) -> Generator[Chunk[bytes], None, None]:
        return self._iterate_chunks(self._stream.read_bytes(offset, live=live), live)

    def read_text(self, offset: str | int = "-1", *, live: bool = True) -> Generator[Chunk[str], None, None]:
        return self._iterate_chunks(self._stream.read_text(offset, live=live), live)

    def read_messages(
        self, offset: str | int = "-1", *, live: bool = True
    ) -> Generator[Chunk[list[Any]], None, None]:
        return self._iterate_chunks(self._stream.read_messages(offset, live=live), live)

    def read_byte_page(self, **options: Unpack[PageOptions]) -> Page[bytes]:
        return self._thread.run_operation(lambda: self._stream.read_byte_page(**options))

    def read_text_page(self, **options: Unpack[PageOptions]) -> Page[str]:
        return self._thread.run_operation(lambda: self._stream.read_text_page(**options))

    def read_message_page(self, **options: Unpack[PageOptions]) -> Page[list[Any]]:
        return self._thread.run_operation(lambda: self._stream.read_message_page(**options))


class Client:
    """The blocking form of `AsyncClient`. Threads, greenlets and forked processes may share it."""

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        token: str | Callable[[str], str] | None = None,
        policy: RetryPolicy | None = None,
        http_client: httpx.AsyncClient | None = None,
        ssl_context: ssl.SSLContext | None = None,
        is_endpoint_allowed: Callable[[str], bool] | None = None,
    ) -> None:
        async_token = (lambda name: asyncio.to_thread(token, name)) if callable(token) else token
        self._create_client = partial(
            AsyncClient,
            list(endpoints),
            token=async_token,
            policy=policy,
            http_client=http_client,
            ssl_context=ssl_context,
            is_endpoint_allowed=is_endpoint_allowed,
        )
        # The connections of an `http_client` would be shared with the parent.
        self._restarts_after_fork = http_client is None
        self._session = self._start_session()

    def _start_session(self) -> tuple[AsyncClient, LoopOwner]:
        client = self._create_client()
        return client, LoopOwner(LoopThread(client._lifecycle))

    def _get_session(self) -> tuple[AsyncClient, LoopOwner]:
        """A forked process gets its own connections and thread."""
        if self._session[1].thread.is_inherited and self._restarts_after_fork:
            self._session = self._start_session()
        return self._session

    def _run_operation(self, start_operation: Callable[[AsyncClient], Awaitable[T]]) -> T:
        client, owner = self._get_session()
        return owner.thread.run_operation(lambda: start_operation(client))

    def get_stream(self, name: str, *, on_connection_state: ConnectionListener | None = None) -> Stream:
        """Returns a handle, without sending a request. The background thread calls `on_connection_state`."""
        client, owner = self._get_session()
        return Stream(client.get_stream(name, on_connection_state=on_connection_state), owner)

    def list_streams(
        self, prefix: str = "", *, after: str | None = None, page_size: int = 1000
    ) -> Generator[StreamInfo, None, None]:
        client, owner = self._get_session()
        return owner.iterate_items(client.list_streams(prefix, after=after, page_size=page_size))

    def tail_streams(self, offsets: Mapping[str, str | int]) -> Generator[TailEvent, None, None]:
        """While all streams are idle, yields an event with empty `data` every 2 s."""
        client, owner = self._get_session()
        return owner.iterate_items(client.tail_streams(offsets), create_idle_event_builder())

    def list_newest_streams(self, prefix: str, *, limit: int = 1000) -> list[StreamInfo]:
        return self._run_operation(lambda client: client.list_newest_streams(prefix, limit=limit))

    def purge_prefix(self, prefix: str) -> None:
        self._run_operation(lambda client: client.purge_prefix(prefix))

    def create_feed(self, feed_id: str, **options: Unpack[FeedOptions]) -> Feed:
        return self._run_operation(lambda client: client.create_feed(feed_id, **options))

    def list_feeds(self) -> list[Feed]:
        return self._run_operation(AsyncClient.list_feeds)

    def delete_feed(self, feed_id: str) -> None:
        self._run_operation(lambda client: client.delete_feed(feed_id))

    def close(self, *, timeout_seconds: float | None = None) -> None:
        """Like `AsyncClient.close`. It then cancels the remaining calls of other threads."""
        self._stop_session(lambda client: client.close(timeout_seconds=timeout_seconds))

    def _stop_session(self, close_client: Callable[[AsyncClient], Awaitable[None]]) -> None:
        self._restarts_after_fork = False
        client, owner = self._session
        if owner.thread.is_running:
            try:
                owner.thread.run_operation(lambda: close_client(client))
            finally:
                if client._lifecycle.is_closing:
                    owner.thread.stop_loop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        self._stop_session(lambda client: client.__aexit__(None, error, None))
