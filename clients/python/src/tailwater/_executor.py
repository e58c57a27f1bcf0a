"""Runs the blocking client's token function and name resolution."""

import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Any, ParamSpec, TypeVar
from weakref import WeakSet

P = ParamSpec("P")
T = TypeVar("T")

MAX_THREAD_COUNT = 32


# The threads that the calls of a blocking client may depend on.
client_threads: WeakSet[threading.Thread] = WeakSet()


def create_client_thread(run_thread: Callable[[], None], name: str) -> threading.Thread:
    # gevent may replace this class after the import of this module, so it has no subclass here.
    thread = threading.Thread(target=run_thread, name=name, daemon=True)
    client_threads.add(thread)
    return thread


class DaemonExecutor(ThreadPoolExecutor):
    """Unlike its base class, which asyncio requires, it accepts calls after the main thread has returned."""

    def __init__(self) -> None:
        super().__init__()
        self._calls: deque[tuple[Future[Any], Callable[[], Any]]] = deque()
        self._calls_lock = threading.Lock()
        self._thread_count = 0

    def submit(self, function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        future: Future[T] = Future()
        with self._calls_lock:
            if self._thread_count < MAX_THREAD_COUNT:
                create_client_thread(self._run_calls, "tailwater-executor").start()
                self._thread_count += 1
            self._calls.append((future, partial(function, *args, **kwargs)))
        return future

    def _run_calls(self) -> None:
        while True:
            with self._calls_lock:
                if not self._calls:
                    self._thread_count -= 1
                    return
                future, call = self._calls.popleft()
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(call())
                except BaseException as error:
                    future.set_exception(error)
