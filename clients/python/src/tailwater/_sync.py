"""The blocking API. It runs the asyncio API in a background thread, so appends proceed between calls."""

import asyncio
import concurrent.futures
import ssl
import threading
from collections.abc import AsyncGenerator, Awaitable, Callable, Generator, Mapping, Sequence
from contextlib import nullcontext, suppress
from queue import SimpleQueue
from types import EllipsisType, TracebackType
from typing import Any, Generic, Self, TypeVar, Unpack

import httpx

from ._client import AsyncClient, AsyncStream
from ._connection import ConnectionListener, ConnectionState
from ._errors import TailwaterError
from ._executor import ClientThread, DaemonExecutor
from ._feeds import Feed, FeedOptions
from ._pages import Page, PageOptions
from ._producer import AsyncProducer, ProducerIdentity
from ._protocol import DEFAULT_CONTENT_TYPE, CloseReason, Closure, MetadataPatch, StreamInfo
from ._reader import Chunk
from ._retry import RetryPolicy
from ._running_producers import record_blocking_call
from ._tails import TailEvent

T = TypeVar("T")


class Operation(Generic[T]):
    """A call that runs as a task. A `concurrent.futures.Future` has a lock that could block the loop."""

    def __init__(self, start_operation: Callable[[], Awaitable[T]]) -> None:
        self.finished_tasks: SimpleQueue[asyncio.Task[T]] = SimpleQueue()
        self._start_operation = start_operation

    def start_task(self) -> None:
        async def await_operation() -> T:
            return await self._start_operation()

        self._task = asyncio.create_task(await_operation())
        self._task.add_done_callback(self.finished_tasks.put)

    def cancel_task(self) -> None:
        self._task.cancel()


class LoopThread:
    """An event loop in a daemon thread.

    A finalizer or a signal handler can call the client in any thread, also in the middle of another call.
    """

    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        self._loop.set_default_executor(DaemonExecutor())
        self._stop_event = asyncio.Event()
        self._lock = threading.RLock()
        self._is_stopped = False
        self._thread = ClientThread(target=self._run_loop, name="tailwater", daemon=True)
        self._thread.start()

    def _run_loop(self) -> None:
        # On exit, the runner cancels the remaining tasks and closes the remaining readers.
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._stop_event.wait())

    @property
    def is_running(self) -> bool:
        """Also false in a forked process, which does not inherit the thread."""
        return not self._is_stopped and self._thread.is_alive()

    def start_operation(self, start_operation: Callable[[], Awaitable[T]]) -> Operation[T]:
        operation = Operation(start_operation)
        with self._lock if threading.current_thread() is not self._thread else nullcontext():
            if not self.is_running:
                raise TailwaterError("client_closed", "the client is closed, or was created before a fork")
            self._loop.call_soon_threadsafe(operation.start_task)
        return operation

    def run_operation(self, start_operation: Callable[[], Awaitable[T]], *, is_closure: bool = False) -> T:
        """The event loop cannot wait for itself. In its thread, this raises, but first starts a closure."""
        if threading.current_thread() is self._thread:
            if is_closure:
                self.start_operation(start_operation)
            effect = "continues in the background" if is_closure else "has no effect"
            detail = f"a finalizer or callback in the client's own thread cannot wait, so this call {effect}"
            raise TailwaterError("called_from_client_thread", detail)
        with record_blocking_call(self._loop):
            operation = self.start_operation(start_operation)
            try:
                task = operation.finished_tasks.get()
            except BaseException:
                # Stops the operation after a `KeyboardInterrupt`. The loop may be closed by then.
                with suppress(RuntimeError):
                    self._loop.call_soon_threadsafe(operation.cancel_task)
                raise
        if task.cancelled():
            raise concurrent.futures.CancelledError
        return task.result()

    def iterate_items(self, source: AsyncGenerator[T, None]) -> Generator[T, None, None]:
        # The event loop closes `source` when this generator releases it.
        while item := self.run_operation(lambda: anext(source, None)):
            yield item

    def stop_loop(self) -> None:
        with self._lock:
            self._is_stopped = True
        self._loop.call_soon_threadsafe(self._stop_event.set)
        self._thread.join()


class Producer(Generic[T]):
    """The blocking form of `AsyncProducer`."""

    def __init__(self, producer: AsyncProducer[T], thread: LoopThread) -> None:
        self._producer = producer
        self._start_operation, self._run_operation = thread.start_operation, thread.run_operation

    @property
    def acknowledged_offset(self) -> str | None:
        return self._producer.acknowledged_offset

    def append(self, value: T) -> str | None:
        """Returns when `value` and all earlier values are durable, with an offset at or after its end."""
        return self._run_operation(lambda: self._producer.append(value))

    def submit(self, value: T) -> None:
        """Queues `value`. This is no acknowledgement: call `flush` or `close` for that."""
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
        can_wait = not isinstance(threading.current_thread(), ClientThread)
        execute_operation = self._run_operation if can_wait else self._start_operation
        execute_operation(lambda: self._producer.__aexit__(error_type, error, None))


class Stream:
    """The blocking form of `AsyncStream`."""

    def __init__(self, stream: AsyncStream, thread: LoopThread) -> None:
        self.name = stream.name
        self._stream = stream
        self._thread = thread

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

        return Producer(self._thread.run_operation(create_in_loop), self._thread)

    def read_bytes(
        self, offset: str | int = "-1", *, live: bool = True
    ) -> Generator[Chunk[bytes], None, None]:
        return self._thread.iterate_items(self._stream.read_bytes(offset, live=live))

    def read_text(self, offset: str | int = "-1", *, live: bool = True) -> Generator[Chunk[str], None, None]:
        return self._thread.iterate_items(self._stream.read_text(offset, live=live))

    def read_messages(
        self, offset: str | int = "-1", *, live: bool = True
    ) -> Generator[Chunk[list[Any]], None, None]:
        return self._thread.iterate_items(self._stream.read_messages(offset, live=live))

    def read_byte_page(self, **options: Unpack[PageOptions]) -> Page[bytes]:
        return self._thread.run_operation(lambda: self._stream.read_byte_page(**options))

    def read_text_page(self, **options: Unpack[PageOptions]) -> Page[str]:
        return self._thread.run_operation(lambda: self._stream.read_text_page(**options))

    def read_message_page(self, **options: Unpack[PageOptions]) -> Page[list[Any]]:
        return self._thread.run_operation(lambda: self._stream.read_message_page(**options))


class Client:
    """The blocking form of `AsyncClient`. Threads may share it; create it after any `fork`."""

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
        self._client = AsyncClient(
            endpoints,
            token=async_token,
            policy=policy,
            http_client=http_client,
            ssl_context=ssl_context,
            is_endpoint_allowed=is_endpoint_allowed,
        )
        self._thread = LoopThread()

    def get_stream(self, name: str, *, on_connection_state: ConnectionListener | None = None) -> Stream:
        """Returns a handle, without sending a request. The background thread calls `on_connection_state`."""
        return Stream(self._client.get_stream(name, on_connection_state=on_connection_state), self._thread)

    def list_streams(
        self, prefix: str = "", *, after: str | None = None, page_size: int = 1000
    ) -> Generator[StreamInfo, None, None]:
        return self._thread.iterate_items(self._client.list_streams(prefix, after=after, page_size=page_size))

    def tail_streams(self, offsets: Mapping[str, str | int]) -> Generator[TailEvent, None, None]:
        return self._thread.iterate_items(self._client.tail_streams(offsets))

    def list_newest_streams(self, prefix: str, *, limit: int = 1000) -> list[StreamInfo]:
        return self._thread.run_operation(lambda: self._client.list_newest_streams(prefix, limit=limit))

    def purge_prefix(self, prefix: str) -> None:
        self._thread.run_operation(lambda: self._client.purge_prefix(prefix))

    def create_feed(self, feed_id: str, **options: Unpack[FeedOptions]) -> Feed:
        return self._thread.run_operation(lambda: self._client.create_feed(feed_id, **options))

    def list_feeds(self) -> list[Feed]:
        return self._thread.run_operation(self._client.list_feeds)

    def delete_feed(self, feed_id: str) -> None:
        self._thread.run_operation(lambda: self._client.delete_feed(feed_id))

    def close(self) -> None:
        """Closes the connections, and cancels the calls of other threads. Flush the producers first."""
        if self._thread.is_running:
            self._thread.run_operation(self._client.close)
            self._thread.stop_loop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
