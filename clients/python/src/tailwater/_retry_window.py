"""Limits the bytes of the appends that are repeated after a timeout.

On a slow link, they would share it and all time out again. The limit follows the recently acknowledged bytes,
so on a fast link it doubles in each round trip.
"""

import asyncio
import math
import time
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from ._retry import RetryState

T = TypeVar("T")

MIN_WINDOW_BYTES = 64 * 1024
# Smaller appends are repeated at once. They share few requests, and even thousands have few bytes.
MIN_WAITING_BYTES = 1024
# The appends between two of these sizes have their own window, so that a small one does not wait for uploads.
SIZE_CLASS_BOUNDS = (4 * 1024, 64 * 1024)
# The time constant with which acknowledged bytes stop counting. No attempt has a shorter timeout.
DECAY_TIME_SECONDS = 2.0
# The approximate size of an append's headers.
APPEND_OVERHEAD_BYTES = 256


@dataclass(slots=True)
class Waiter:
    byte_count: int
    state: RetryState
    counted_time: float
    """The time from which the wait counts against the retry timeout."""
    timer: asyncio.TimerHandle


class RetryWindow(Generic[T]):
    """An append's wait counts against its retry timeout only from the last progress of its predecessors.

    At the end of that timeout, it gets a last attempt regardless of the limit.
    """

    def __init__(self, send_append: Callable[[T], None]) -> None:
        self._send_append = send_append
        self._waiters: OrderedDict[T, Waiter] = OrderedDict()
        self._admitted_appends: set[T] = set()
        self._admitted_bytes = 0
        self._is_admission_scheduled = False
        # The decaying sum of the acknowledged bytes, as of `_decay_time`.
        self._acknowledged_bytes = self._decay_time = 0.0
        # When an admitted append was last acknowledged.
        self._progress_time = 0.0

    def add_waiter(self, append: T, body_bytes: int, state: RetryState) -> None:
        timer = self._start_timer(append, state)
        self._waiters[append] = Waiter(body_bytes + APPEND_OVERHEAD_BYTES, state, time.monotonic(), timer)
        self._admit_waiters()

    def finish_attempt(self, append: T, body_bytes: int, is_acknowledged: bool) -> None:
        """Call it after each attempt of any append."""
        if not (self._admitted_bytes or self._waiters):
            return
        byte_count = body_bytes + APPEND_OVERHEAD_BYTES
        if is_acknowledged:
            self._acknowledged_bytes = self._decay_acknowledged_bytes() + byte_count
        if append in self._admitted_appends:
            self._admitted_appends.remove(append)
            self._admitted_bytes -= byte_count
            if is_acknowledged:
                self._progress_time = time.monotonic()
        # An admitted append can fail at once, so a direct call would recurse for each waiting one.
        if not self._is_admission_scheduled:
            self._is_admission_scheduled = True
            asyncio.get_running_loop().call_soon(self._admit_waiters)

    def admit_all_waiters(self) -> None:
        while self._waiters:
            self._admit_append(next(iter(self._waiters)))

    def _admit_waiters(self) -> None:
        self._is_admission_scheduled = False
        while self._waiters:
            append, waiter = next(iter(self._waiters.items()))
            max_byte_count = MIN_WINDOW_BYTES + self._decay_acknowledged_bytes()
            if self._admitted_bytes and self._admitted_bytes + waiter.byte_count > max_byte_count:
                return
            self._admit_append(append)

    def _admit_append(self, append: T) -> None:
        waiter = self._waiters.pop(append)
        waiter.timer.cancel()
        self._extend_timeout(waiter)
        self._admitted_appends.add(append)
        self._admitted_bytes += waiter.byte_count
        self._send_append(append)

    def _start_timer(self, append: T, state: RetryState) -> asyncio.TimerHandle:
        delay = state.start_time + state.timeout - time.monotonic()
        return asyncio.get_running_loop().call_later(delay, self._handle_timer, append)

    def _handle_timer(self, append: T) -> None:
        if self._extend_timeout(waiter := self._waiters[append]):
            waiter.timer = self._start_timer(append, waiter.state)
        else:
            self._admit_append(append)

    def _extend_timeout(self, waiter: Waiter) -> bool:
        """Returns whether a predecessor has made progress since `waiter.counted_time`."""
        if self._progress_time <= waiter.counted_time:
            return False
        waiter.state.start_time += self._progress_time - waiter.counted_time
        waiter.counted_time = self._progress_time
        return True

    def _decay_acknowledged_bytes(self) -> float:
        now = time.monotonic()
        self._acknowledged_bytes *= math.exp((self._decay_time - now) / DECAY_TIME_SECONDS)
        self._decay_time = now
        return self._acknowledged_bytes
