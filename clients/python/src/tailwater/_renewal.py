"""Renews a stream's writer timeout while a producer has nothing to append, as during a tool call."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

from ._cluster import logger
from ._connection import Connection
from ._errors import ABSENT_CODES, FINAL_REFUSAL_CODES, TailwaterError
from ._protocol import StreamInfo, build_stream_path, parse_stream_info
from ._transport import Request

# An idle producer is noticed within two checks, which leaves half of the timeout for retries.
CHECKS_PER_TIMEOUT = 4
MIN_WRITER_TIMEOUT_SECONDS = 1
FINAL_CODES = (*FINAL_REFUSAL_CODES, "client_closed")


class Creation(NamedTuple):
    """What a handle knows from `create` or `fork_from`."""

    info: StreamInfo
    timer_start_time: float
    """A `time.monotonic` at or before the start of the writer timeout."""


def build_renewal_request(name: str, headers: Mapping[str, str]) -> Request:
    return Request(
        "POST", build_stream_path(name), {**headers, "stream-keep-alive": "true"}, request_class="renewal"
    )


@dataclass(slots=True)
class Renewer:
    """Ends at a fence, or if the stream has ended or has no writer timeout. Only a request needs a task."""

    connection: Connection
    send_keep_alive: Callable[[], Awaitable[object]]
    get_acknowledged_offset: Callable[[], str | None]
    is_producer_bound: Callable[[], bool]
    info: StreamInfo | None = None
    """Fetched at the first check, if the handle has not created the stream."""
    _next_step: asyncio.Handle | asyncio.Task[None] | None = None

    def start_checks(self, creation: Creation | None) -> None:
        self.info = creation.info if creation else None
        self.schedule_check(time.monotonic() - creation.timer_start_time if creation else 0)

    def schedule_check(self, elapsed_seconds: float = 0) -> None:
        if timeout := self.info.writer_timeout_seconds if self.info else MIN_WRITER_TIMEOUT_SECONDS:
            delay = max(0, timeout / CHECKS_PER_TIMEOUT - elapsed_seconds)
            self._next_step = asyncio.get_running_loop().call_later(
                delay, self._check_progress, self.get_acknowledged_offset()
            )

    def stop_checks(self) -> None:
        if self._next_step:
            self._next_step.cancel()

    def _check_progress(self, previous_offset: str | None) -> None:
        is_idle = self.get_acknowledged_offset() == previous_offset
        if is_idle or not self.info:
            self._next_step = self.connection.cluster.start_task(self._send_requests(is_idle))
        else:
            self.schedule_check()

    async def _send_requests(self, is_idle: bool) -> None:
        connection, name = self.connection, self.connection.name
        was_bound = self.is_producer_bound()
        try:
            self.info = self.info or await connection.send_request(
                Request("HEAD", build_stream_path(name), {}, request_class="producer"),
                lambda headers, _: parse_stream_info(name, headers),
            )
            if is_idle and self.info.writer_timeout_seconds:
                await self.send_keep_alive()
        except TailwaterError as error:
            logger.info("the writer timeout of stream %r was not renewed: %r", name, error)
            # If the stream is closed or deleted, the producer's next append reports that.
            # The stream of a producer without an incarnation may be created later.
            if error.code in FINAL_CODES and (was_bound or error.code not in ABSENT_CODES):
                return
        self.schedule_check()
