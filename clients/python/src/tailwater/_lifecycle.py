"""The end of a client or of its event loop. Each submitted value is then stored, or its loss is reported."""

import asyncio
import math
import os
import threading
import time
from collections.abc import AsyncGenerator
from contextlib import suppress
from typing import Protocol
from weakref import WeakSet

from ._barriers import send_final_barriers
from ._batcher import Batcher
from ._cluster import Cluster, logger
from ._errors import TailwaterError
from ._running_producers import poll_until

# The wait for the closures of streams, for the final barriers, and for values after a cancellation.
CLOSE_TIMEOUT_SECONDS = 2.0
# The wait for values when the event loop or the interpreter ends without a call of `close`.
EXIT_TIMEOUT_SECONDS = 10.0
WATCH_INTERVAL_SECONDS = 0.25


class OwnedProducer(Protocol):
    def _has_pending_values(self) -> bool: ...

    def _end_values(self) -> None: ...

    def _report_loss(self) -> None: ...


class Lifecycle:
    """A client belongs to one event loop at a time."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.batcher = Batcher(cluster)
        self.producers: WeakSet[OwnedProducer] = WeakSet()
        self.is_closing = False
        self._process_id = os.getpid()
        self._switch_lock = threading.RLock()
        # An event loop closes its asynchronous generators last, which is the only notice of its end.
        self._end_hooks: dict[asyncio.AbstractEventLoop, AsyncGenerator[None, None]] = {}
        self._watch_task: asyncio.Task[None] | None = None
        self._closing_task: asyncio.Task[None] | None = None
        self._flush_deadline = math.inf
        self._first_loss: str | None = None
        cluster.switch_loop = self._switch_loop

    def watch_values(self) -> None:
        """Keeps a task running while values are pending. `asyncio.run` cancels it, and then waits for it."""
        if not self._watch_task or self._watch_task.done():
            self._watch_task = asyncio.create_task(self._watch_values())

    def record_loss(self, detail: str) -> None:
        # A forked process has copies of its parent's producers.
        if self._process_id == os.getpid():
            self._first_loss = self._first_loss or detail
            logger.error("values_not_stored: %s", detail)

    def raise_loss(self) -> None:
        detail, self._first_loss = self._first_loss, None
        if detail:
            raise TailwaterError("values_not_stored", detail)

    async def flush_before_exit(self) -> None:
        await poll_until(self._is_idle, time.monotonic() + EXIT_TIMEOUT_SECONDS)
        self._report_losses()

    async def close(self, timeout_seconds: float | None) -> None:
        if timeout_seconds is not None:
            self._limit_flush(timeout_seconds)
        if not self._closing_task:
            self.cluster.check_loop()
            self.is_closing = True
            self._closing_task = asyncio.create_task(self._close_cluster())
        try:
            # A cancellation must not skip the closures or the barriers.
            await asyncio.shield(self._closing_task)
        except asyncio.CancelledError:
            self._limit_flush(CLOSE_TIMEOUT_SECONDS)
            raise

    def _limit_flush(self, timeout_seconds: float) -> None:
        self._flush_deadline = min(self._flush_deadline, time.monotonic() + timeout_seconds)

    def _has_pending_values(self) -> bool:
        return any(producer._has_pending_values() for producer in self.producers)

    def _is_idle(self) -> bool:
        return not (self.cluster.closing_tasks or self._has_pending_values())

    def _report_losses(self) -> None:
        for producer in list(self.producers):
            producer._report_loss()

    async def _close_cluster(self) -> None:
        for producer in list(self.producers):
            producer._end_values()
        await poll_until(
            lambda: time.monotonic() >= self._flush_deadline or not self._has_pending_values(), math.inf
        )
        if self.cluster.closing_tasks:
            await asyncio.wait(self.cluster.closing_tasks, timeout=CLOSE_TIMEOUT_SECONDS)
        try:
            await self._stop_requests()
        finally:
            await self.cluster.transport.close()
        if self._watch_task and self._watch_task.cancel():
            await asyncio.wait([self._watch_task])
        if end_hook := self._end_hooks.get(asyncio.get_running_loop()):
            await end_hook.aclose()

    async def _stop_requests(self) -> None:
        """Fails the unacknowledged appends, and sends their barriers."""
        self.cluster.is_closed = True
        self.batcher.fail_waiting_appends()
        await self.cluster.cancel_tasks()
        final_cluster = self.cluster.create_successor()
        try:
            await send_final_barriers(final_cluster, CLOSE_TIMEOUT_SECONDS)
        finally:
            await final_cluster.cancel_tasks()
            self._report_losses()
            self.cluster.is_closed = self.is_closing

    async def _watch_values(self) -> None:
        try:
            while self._has_pending_values():  # noqa: ASYNC110 (an event would cost time for each append)
                await asyncio.sleep(WATCH_INTERVAL_SECONDS)
        except asyncio.CancelledError:
            if not self.cluster.is_closed:
                await self.flush_before_exit()
                if not self._is_idle():
                    await self._stop_requests()
            raise

    def _switch_loop(self) -> None:
        loop = asyncio.get_running_loop()
        with self._switch_lock:
            if old_loop := self.cluster.loop:
                if self._process_id != os.getpid():
                    raise TailwaterError("client_closed", "this AsyncClient was used before a fork")
                if old_loop.is_running() or self._has_pending_values():
                    detail = "another event loop is using this AsyncClient; create one for each loop"
                    raise TailwaterError("wrong_event_loop", f"{detail}, or share a Client")
                self.cluster.reset_loop_state()
                self.batcher.reset_loop_state()
            self.cluster.loop, self._process_id, self._watch_task = loop, os.getpid(), None
            self._end_hooks = {key: hook for key, hook in self._end_hooks.items() if not key.is_closed()}
            if loop not in self._end_hooks:
                self._end_hooks[loop] = self._release_at_end(loop)
                with suppress(StopIteration):
                    self._end_hooks[loop].asend(None).send(None)

    async def _release_at_end(self, loop: asyncio.AbstractEventLoop) -> AsyncGenerator[None, None]:
        try:
            yield
        finally:
            if not self.cluster.is_closed and not loop.is_closed():
                if self.cluster.loop is loop:
                    await self._stop_requests()
                await self.cluster.transport.close_connections()
