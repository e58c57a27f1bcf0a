"""Renews a stream's writer timeout while a producer has nothing to append, as during a tool call."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from ._cluster import logger
from ._errors import RetryTimeoutError, TailwaterError

# An idle producer is noticed within two checks, which leaves half of the timeout for retries.
CHECKS_PER_TIMEOUT = 4
MIN_WRITER_TIMEOUT_SECONDS = 1


async def renew_while_idle(
    fetch_writer_timeout: Callable[[], Awaitable[int | None]],
    renew_writer_timeout: Callable[[], Awaitable[None]],
    get_acknowledged_offset: Callable[[], str | None],
) -> None:
    """Returns if the stream has no writer timeout, or refuses a request."""
    timeout: int | None = MIN_WRITER_TIMEOUT_SECONDS
    try:
        while timeout:
            offset = get_acknowledged_offset()
            await asyncio.sleep(timeout / CHECKS_PER_TIMEOUT)
            with suppress(RetryTimeoutError):
                timeout = await fetch_writer_timeout()
                if timeout and get_acknowledged_offset() == offset:
                    await renew_writer_timeout()
    except TailwaterError as error:
        # If the stream is closed or deleted, the producer's next append reports that.
        logger.info("the writer timeout is no longer renewed: %r", error)
