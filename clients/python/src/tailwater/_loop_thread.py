"""The thread in which a blocking client runs its asyncio client."""

import asyncio
import atexit
import concurrent.futures
import multiprocessing.util
import os
import queue
import threading
import weakref
from collections.abc import AsyncGenerator, Awaitable, Callable, Generator
from contextlib import nullcontext, suppress
from functools import partial
from typing import Any, Generic, TypeVar

from ._errors import TailwaterError
from ._executor import DaemonExecutor, create_client_thread
from ._greenlets import create_greenlet_loop, isolate_asyncio_state
from ._lifecycle import Lifecycle
from ._running_producers import record_blocking_call

T = TypeVar("T")

# A blocking live reader returns to its caller at least this often.
IDLE_ITEM_INTERVAL_SECONDS = 2.0


class Operation(Generic[T]):
    """A call that runs as a task. A `concurrent.futures.Future` has a lock that could block the loop."""

    def __init__(self, start_operation: Callable[[], Awaitable[T]]) -> None:
        # gevent may replace this class after the import of this module.
        self.finished_tasks: queue.SimpleQueue[asyncio.Task[T]] = queue.SimpleQueue()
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

    def __init__(self, lifecycle: Lifecycle) -> None:
        self.is_exiting = False
        """Whether the last flush before the process's exit has begun."""
        self._lifecycle = lifecycle
        self._process_id = os.getpid()
        self._stop_event = asyncio.Event()
        self._lock = threading.RLock()
        self._is_stopped = False
        loops: queue.SimpleQueue[asyncio.AbstractEventLoop | Exception] = queue.SimpleQueue()
        self._thread = create_client_thread(
            partial(self._run_loop, loops, threading.get_native_id()), "tailwater"
        )
        self._thread.start()
        if isinstance(loop := loops.get(), Exception):
            raise loop
        self._loop = loop
        loop_threads.add(self)

    def _run_loop(self, loops: "queue.SimpleQueue[Any]", creator_id: int) -> None:
        is_greenlet = threading.get_native_id() == creator_id
        try:
            loop = create_greenlet_loop() if is_greenlet else asyncio.new_event_loop()
        except Exception as error:
            loops.put(error)
            return
        loop.set_default_executor(DaemonExecutor())
        loops.put(loop)
        # On exit, the runner cancels the remaining tasks and closes the remaining readers.
        with (
            isolate_asyncio_state() if is_greenlet else nullcontext(),
            asyncio.Runner(loop_factory=lambda: loop) as runner,
        ):
            runner.run(self._stop_event.wait())
        loop_threads.discard(self)

    @property
    def is_inherited(self) -> bool:
        """Whether this is a copy in a forked process, which does not have the thread."""
        return self._process_id != os.getpid()

    @property
    def is_running(self) -> bool:
        return not self._is_stopped and not self.is_inherited and self._thread.is_alive()

    def start_operation(self, start_operation: Callable[[], Awaitable[T]]) -> Operation[T]:
        if self.is_inherited:
            raise TailwaterError("client_closed", "this object was created before a fork; get a new stream")
        operation = Operation(start_operation)
        with self._lock if threading.current_thread() is not self._thread else nullcontext():
            if not self.is_running:
                raise TailwaterError("client_closed", "the client is closed")
            self._loop.call_soon_threadsafe(operation.start_task)
        return operation

    def run_operation(self, start_operation: Callable[[], Awaitable[T]], *, is_closure: bool = False) -> T:
        """The event loop cannot wait for itself. In its thread, this raises, but first starts a closure."""
        if is_closure and threading.current_thread() is self._thread:
            self.start_operation(start_operation)
        self._check_thread("continues in the background" if is_closure else "has no effect")
        with record_blocking_call(self._loop):
            operation = self.start_operation(start_operation)
            try:
                task = operation.finished_tasks.get()
            except BaseException:
                # Stops the operation after a `KeyboardInterrupt`.
                self._call_soon(operation.cancel_task)
                raise
        return get_result(task)

    def iterate_items(
        self, source: AsyncGenerator[T, None], build_idle_item: Callable[[T], T | None] = lambda _: None
    ) -> Generator[T, None, None]:
        """Yields the result of `build_idle_item` for the last item whenever `source` is silent.

        Nothing else can interrupt a waiting thread, so a caller that has gone would keep it forever.
        """
        idle_item = None
        # The event loop closes `source` when this generator releases it.
        while True:
            self._check_thread("has no effect")
            operation, task = self.start_operation(lambda: anext(source, None)), None
            try:
                while not (task := self._poll_operation(operation, idle_item is not None)):
                    if idle_item:
                        yield idle_item
            finally:
                if not task:
                    self._call_soon(operation.cancel_task)
            if not (item := get_result(task)):
                return
            idle_item = build_idle_item(item)
            yield item

    def _poll_operation(self, operation: Operation[T], has_timeout: bool) -> asyncio.Task[T] | None:
        with record_blocking_call(self._loop), suppress(queue.Empty):
            return operation.finished_tasks.get(timeout=IDLE_ITEM_INTERVAL_SECONDS if has_timeout else None)
        return None

    def _check_thread(self, effect: str) -> None:
        if threading.current_thread() is self._thread:
            detail = f"a finalizer or callback in the client's own thread cannot wait, so this call {effect}"
            raise TailwaterError("called_from_client_thread", detail)

    def _call_soon(self, callback: Callable[[], object]) -> None:
        # The loop may be closed.
        with suppress(RuntimeError):
            if not self.is_inherited:
                self._loop.call_soon_threadsafe(callback)

    def request_stop(self) -> None:
        """The loop's end flushes the producers."""
        self._is_stopped = True
        self._call_soon(self._stop_event.set)

    def stop_loop(self) -> None:
        with self._lock:
            self.request_stop()
        self._thread.join()

    def flush_before_exit(self) -> None:
        """Leaves the client open, because other threads and exit handlers may still use it."""
        if self.is_inherited or self.is_exiting:
            return
        self.is_exiting = True
        if self._is_stopped:
            self._thread.join()
        else:
            with suppress(TailwaterError, concurrent.futures.CancelledError):
                self.run_operation(self._lifecycle.flush_before_exit)


class LoopOwner:
    """Stops `thread` when the client and all its streams, producers and readers are unreachable."""

    def __init__(self, thread: LoopThread) -> None:
        self.thread = thread
        weakref.finalize(self, thread.request_stop).atexit = False

    def iterate_items(
        self, source: AsyncGenerator[T, None], build_idle_item: Callable[[T], T | None] = lambda _: None
    ) -> Generator[T, None, None]:
        yield from self.thread.iterate_items(source, build_idle_item)


def get_result(task: asyncio.Task[T]) -> T:
    if task.cancelled():
        raise concurrent.futures.CancelledError
    return task.result()


# Inherited ones stay here, because their finalizers would unregister the parent's sockets from its selector.
loop_threads: set[LoopThread] = set()
worker_finalizer: multiprocessing.util.Finalize | None = None


@atexit.register
def flush_loop_threads() -> None:
    for thread in list(loop_threads):
        thread.flush_before_exit()


def register_worker_exit() -> None:
    """A `multiprocessing` worker skips `atexit`, and discards the finalizers from before its start."""
    global worker_finalizer
    if not (worker_finalizer and worker_finalizer.still_active()):
        worker_finalizer = multiprocessing.util.Finalize(None, flush_loop_threads, exitpriority=0)
