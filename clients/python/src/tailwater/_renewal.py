"""Renews a stream's writer timeout while a producer has nothing to append, as during a tool call."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass

from ._cluster import Cluster, logger
from ._errors import RetryTimeoutError, TailwaterError
from ._protocol import StreamInfo

# An idle producer is noticed within two checks, which leaves half of the timeout for retries.
CHECKS_PER_TIMEOUT = 4
MIN_WRITER_TIMEOUT_SECONDS = 1


@dataclass(slots=True)
class Renewer:
    """Ends if the stream has no writer timeout, or refuses a request. It has a task only during a request."""

    cluster: Cluster
    info: StreamInfo | None
    """Fetched at the first check, if the handle has not created the stream."""
    fetch_info: Callable[[], Awaitable[StreamInfo | None]]
    renew_writer_timeout: Callable[[], Awaitable[None]]
    get_acknowledged_offset: Callable[[], str | None]
    _next_step: asyncio.Handle | asyncio.Task[None] | None = None

    def schedule_check(self) -> None:
        if timeout := self.info.writer_timeout_seconds if self.info else MIN_WRITER_TIMEOUT_SECONDS:
            self._next_step = asyncio.get_running_loop().call_later(
                timeout / CHECKS_PER_TIMEOUT, self._check_progress, self.get_acknowledged_offset()
            )

    def stop_checks(self) -> None:
        if self._next_step:
            self._next_step.cancel()

    def _check_progress(self, previous_offset: str | None) -> None:
        is_idle = self.get_acknowledged_offset() == previous_offset
        if is_idle or not self.info:
            self._next_step = self.cluster.start_task(self._send_requests(is_idle))
        else:
            self.schedule_check()

    async def _send_requests(self, is_idle: bool) -> None:
        try:
            with suppress(RetryTimeoutError):
                self.info = self.info or await self.fetch_info()
                if not self.info:
                    return
                if is_idle and self.info.writer_timeout_seconds:
                    await self.renew_writer_timeout()
        except TailwaterError as error:
            # If the stream is closed or deleted, the producer's next append reports that.
            logger.info("the writer timeout is no longer renewed: %r", error)
        else:
            self.schedule_check()
