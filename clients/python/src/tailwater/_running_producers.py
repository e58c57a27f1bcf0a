"""Orders a read after the earlier values and cancellations of this process's running producers.

A cancellation reaches a producer's call one iteration of its event loop later for each level of tasks. A task
that is cancelled while it awaits something else tells its producer nothing. So a read first lets the
producers' loops iterate, and then waits for the values that the producers have received by then.
"""

import asyncio
import atexit
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Protocol
from weakref import WeakSet, WeakValueDictionary

# Exceeds the nesting of `TaskGroup` and `wait_for` in ordinary programs.
PROPAGATION_ITERATION_COUNT = 16
# A stalled producer delays a read by at most this time, unless one of its calls is cancelled.
RUNNING_PRODUCER_TIMEOUT_SECONDS = 1.0
MIN_POLL_INTERVAL_SECONDS = 0.001
MAX_POLL_INTERVAL_SECONDS = 0.05


class RunningProducer(Protocol):
    """Reads of any thread poll it."""

    _loop: asyncio.AbstractEventLoop | None
    """`None` until the producer is used in an event loop."""
    _error: Exception | None
    _append_count: int
    _acknowledged_count: int

    def _get_incarnation_id(self) -> str | None: ...

    def _get_unsent_key(self) -> bytes | None: ...

    def _detect_cancellation(self) -> None: ...

    def _record_tentative_cancellation(self) -> None: ...

    def _report_loss(self) -> None: ...


# Each producer keeps the set of its stream alive.
producers_by_name: WeakValueDictionary[str, WeakSet[RunningProducer]] = WeakValueDictionary()
# For each call of a blocking client from a coroutine, the loops of that coroutine and of the client.
blocking_calls: list[tuple[asyncio.AbstractEventLoop, asyncio.AbstractEventLoop]] = []
# Guards both. While it is held, a blocked loop stays blocked.
registry_lock = threading.RLock()


def forget_inherited_producers() -> None:
    """The parent of a forked process runs them, and one of its threads may have held the lock."""
    global registry_lock
    registry_lock = threading.RLock()
    producers_by_name.clear()
    blocking_calls.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=forget_inherited_producers)


@atexit.register
def report_losses() -> None:
    """Covers the producers of an event loop that has stopped without cancelling its tasks."""
    with registry_lock:
        producers = [producer for producers in producers_by_name.values() for producer in producers]
    for producer in producers:
        producer._report_loss()


def register_producer(stored_name: str, producer: RunningProducer) -> WeakSet[RunningProducer]:
    """`producer` must keep a reference to the result."""
    new_producers: WeakSet[RunningProducer] = WeakSet()
    with registry_lock:
        producers = producers_by_name.setdefault(stored_name, new_producers)
        producers.add(producer)
    return producers


def count_earlier_appends(stored_name: str) -> dict[RunningProducer, int]:
    with registry_lock:
        return {producer: producer._append_count for producer in producers_by_name.get(stored_name, ())}


def list_producer_names(prefix: str) -> list[str]:
    with registry_lock:
        return [name for name in producers_by_name if name.startswith(prefix)]


@contextmanager
def record_blocking_call(client_loop: asyncio.AbstractEventLoop) -> Iterator[None]:
    """Marks the event loop of this thread, if it has one, as waiting for `client_loop`."""
    calls = []
    with suppress(RuntimeError):
        calls.append((asyncio.get_running_loop(), client_loop))
        blocking_calls.extend(calls)
    try:
        yield
    finally:
        for call in calls:
            with registry_lock:
                blocking_calls.remove(call)


def is_loop_blocked(loop: asyncio.AbstractEventLoop) -> bool:
    """Whether the thread of `loop` waits for the blocking client that calls this function."""
    return (loop, asyncio.get_running_loop()) in blocking_calls


def can_loop_run(loop: asyncio.AbstractEventLoop) -> bool:
    return loop.is_running() and not is_loop_blocked(loop)


async def poll_until(is_complete: Callable[[], bool], deadline: float) -> None:
    """Also returns at `deadline`, a value of `time.monotonic`."""
    interval = MIN_POLL_INTERVAL_SECONDS
    while not is_complete() and time.monotonic() < deadline:
        await asyncio.sleep(interval)
        interval = min(1.5 * interval, MAX_POLL_INTERVAL_SECONDS)


def call_after_propagation(loop: asyncio.AbstractEventLoop, callback: Callable[[], None]) -> None:
    """Calls `callback` in `loop`, which may belong to another thread, after its earlier cancellations."""

    def count_iteration(remaining_count: int) -> None:
        if remaining_count > 1:
            loop.call_soon(count_iteration, remaining_count - 1)
        else:
            callback()

    # The loop may be closed.
    with suppress(RuntimeError):
        loop.call_soon_threadsafe(count_iteration, PROPAGATION_ITERATION_COUNT)


async def detect_cancellations(
    loop: asyncio.AbstractEventLoop, producers: list[RunningProducer], deadline: float
) -> None:
    """Lets `loop` iterate, and then checks its `producers` in it."""
    is_complete = False

    def check_producers() -> None:
        nonlocal is_complete
        for producer in producers:
            producer._detect_cancellation()
        is_complete = True

    call_after_propagation(loop, check_producers)
    if loop is asyncio.get_running_loop():
        for _ in range(PROPAGATION_ITERATION_COUNT):
            await asyncio.sleep(0)
    await poll_until(lambda: is_complete or not can_loop_run(loop), deadline)


def record_undelivered_cancellations(
    loop: asyncio.AbstractEventLoop, producers: list[RunningProducer]
) -> None:
    """A blocked or stopped `loop` delivers no cancellation, so that of any task may yet reach `producers`."""
    with registry_lock:
        if can_loop_run(loop):
            return
        has_cancelled_task = any(task.cancelling() for task in asyncio.all_tasks(loop))
        for producer in producers:
            producer._detect_cancellation()
            if has_cancelled_task:
                producer._record_tentative_cancellation()


async def deliver_cancellations(stored_names: Iterable[str]) -> list[RunningProducer]:
    """Lets earlier cancellations reach the running producers of `stored_names`. Returns those producers."""
    # A task that was created before this call may create a producer in its first iteration.
    await asyncio.sleep(0)
    deadline = time.monotonic() + RUNNING_PRODUCER_TIMEOUT_SECONDS
    with registry_lock:
        producers = [producer for name in stored_names for producer in producers_by_name.get(name, ())]
    for loop in {producer._loop for producer in producers if producer._loop and not producer._error}:
        loop_producers = [producer for producer in producers if producer._loop is loop]
        if can_loop_run(loop):
            await detect_cancellations(loop, loop_producers, deadline)
        # The loop may have stopped during that wait.
        record_undelivered_cancellations(loop, loop_producers)
    return producers


async def wait_for_earlier_values(stored_names: Iterable[str]) -> None:
    """Returns when the running producers have stored the values so far, or after the timeout."""
    deadline = time.monotonic() + RUNNING_PRODUCER_TIMEOUT_SECONDS
    append_counts = {
        producer: producer._append_count for producer in await deliver_cancellations(stored_names)
    }

    def is_pending(producer: RunningProducer) -> bool:
        if producer._error or producer._acknowledged_count >= append_counts[producer]:
            return False
        return producer._loop is not None and can_loop_run(producer._loop)

    await poll_until(lambda: not any(map(is_pending, append_counts)), deadline)
