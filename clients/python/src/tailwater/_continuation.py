"""Makes it safe to read a stream and append what it lacks, without an explicit barrier.

An append of a dead process can arrive after that read. A producer that follows a read therefore sends a
barrier before its first value, and fails if that value has been stored in between. See
journal/safe-defaults.md.
"""

import time
from collections.abc import Mapping
from dataclasses import dataclass
from urllib.parse import urlencode

from ._barriers import send_barrier
from ._connection import Connection
from ._errors import ResponseError, RetryTimeoutError, TailwaterError
from ._incarnation import fetch_incarnation
from ._protocol import (
    JSON_CONTENT_TYPE,
    Incarnation,
    build_stream_path,
    get_incarnation_id,
    get_stored_name,
    parse_media_type,
    parse_offset,
    parse_position,
)
from ._running_producers import RunningProducer, can_loop_run, count_earlier_appends, poll_until
from ._transport import Request

MAX_READ_NAME_COUNT = 4096
# Each barrier costs every running producer a round trip, so an unbounded number would starve a distant one.
MAX_AUTOMATIC_BARRIER_INDEX = 32


def record_read(connection: Connection, tail_offset: str | None = None) -> None:
    """Call it after a finite read of an open stream, with `tail_offset` if it has returned the last bytes."""
    names = connection.cluster.read_names
    names[stored_name := get_stored_name(connection.name)] = None
    names.move_to_end(stored_name)
    if len(names) > MAX_READ_NAME_COUNT:
        names.popitem(last=False)
    connection.read_tail_offset = tail_offset or connection.read_tail_offset


def extend_read(connection: Connection, start_offset: str, end_offset: str) -> None:
    """Call it for each chunk of a live read. If that continues the finite read, the caller has its bytes."""
    if connection.read_tail_offset == start_offset:
        connection.read_tail_offset = end_offset


def build_comparison_key(content_type: str, body: bytes) -> bytes:
    """If one body repeats the start of another, then one key is a prefix of the other, in any JSON format."""
    return body.translate(None, b"[] \t\r\n") if parse_media_type(content_type) == JSON_CONTENT_TYPE else body


def shares_start(first: bytes, second: bytes) -> bool:
    return first.startswith(second) or second.startswith(first)


@dataclass
class Continuation:
    """The steps before the first value of a producer that follows a read."""

    connection: Connection
    read_tail_offset: str | None
    first_value_key: bytes
    append_counts: dict[RunningProducer, int]
    """At the time of the first value, of the process's other producers whose values it may repeat."""

    @staticmethod
    def take_read(connection: Connection, content_type: str, first_value: bytes) -> "Continuation | None":
        """Call it before the first value is queued, so that no two producers wait for each other."""
        names, stored_name = connection.cluster.read_names, get_stored_name(connection.name)
        if stored_name not in names and not connection.read_tail_offset:
            return None
        names.pop(stored_name, None)
        tail_offset, connection.read_tail_offset = connection.read_tail_offset, None
        key = build_comparison_key(content_type, first_value)
        # A producer that has sent nothing stores its first value first, so only that can follow the read.
        # Waiting for one with another value would serialize concurrent continuations.
        append_counts = {
            producer: append_count
            for producer, append_count in count_earlier_appends(stored_name).items()
            if (other_key := producer._get_unsent_key()) is None or shares_start(key, other_key)
        }
        return Continuation(connection, tail_offset, key, append_counts)

    def restore_read(self) -> None:
        """After a failure, the next producer may continue from the same read."""
        record_read(self.connection, self.connection.read_tail_offset or self.read_tail_offset)

    async def fence_stream(self, incarnation_id: str, first_body: bytearray) -> Incarnation | None:
        """Returns the barrier's index, or `None` if the stream no longer has `incarnation_id`."""
        await self._wait_for_other_producers(incarnation_id)
        connection = self.connection
        # A stopped producer may have a higher barrier index than this producer's binding.
        incarnation = await fetch_incarnation(connection, connection.name, "producer")
        if incarnation.id != incarnation_id:
            return None
        if incarnation.barrier_index >= MAX_AUTOMATIC_BARRIER_INDEX:
            # A repetition of the last barrier returns the tail, and excludes no further append.
            incarnation = Incarnation(incarnation_id, incarnation.barrier_index - 1)
        tail_offset = await send_barrier(connection, connection.name, incarnation)
        if (start_offset := self.read_tail_offset) and get_incarnation_id(start_offset) == incarnation_id:
            has_unread_bytes = parse_position(start_offset) < parse_position(tail_offset)
            if has_unread_bytes and await self._is_stored_at(start_offset, tail_offset, bytes(first_body)):
                detail = f"the first value was stored after the read that ended at {start_offset}"
                raise TailwaterError("stale_read", f"{detail}; read the stream again")
        return Incarnation(incarnation_id, incarnation.barrier_index + 1)

    async def _wait_for_other_producers(self, incarnation_id: str) -> None:
        """A barrier does not stop them, and their callers may have given up without their knowledge."""

        def is_complete() -> bool:
            for producer, append_count in self.append_counts.items():
                loop = producer._loop
                if producer._error or producer._acknowledged_count >= append_count or not loop:
                    continue
                if producer._get_incarnation_id() not in (None, incarnation_id):
                    continue
                if can_loop_run(loop):
                    # Only the comparison needs its values.
                    if self.read_tail_offset:
                        return False
                elif not loop.is_closed():
                    detail = "a producer in a blocked or stopped event loop has values that the read lacks"
                    raise TailwaterError("stale_read", f"{detail}; flush it, and read the stream again")
            return True

        await poll_until(is_complete, time.monotonic() + self.connection.cluster.policy.retry_timeout)
        if not is_complete():
            detail = f"another producer of stream {self.connection.name!r} has unacknowledged earlier values"
            raise RetryTimeoutError("retry_timeout", detail)

    async def _is_stored_at(self, start_offset: str, end_offset: str, body: bytes) -> bool:
        """Whether the bytes between the offsets start with `body`, or are a prefix of it."""

        def compare_bytes(headers: Mapping[str, str], stored_bytes: bytes) -> bool:
            # A proxy's page has no offset.
            parse_offset(headers)
            is_json = parse_media_type(headers.get("content-type", "")) == JSON_CONTENT_TYPE
            first, second = (data[1:-1] + b"," if is_json else data for data in (stored_bytes, body))
            return shares_start(first, second)

        query = urlencode({"offset": start_offset, "before": end_offset, "max_bytes": len(body)})
        target = f"{build_stream_path(self.connection.name)}?{query}"
        try:
            return await self.connection.send_request(
                Request("GET", target, {}, request_class="producer"), compare_bytes
            )
        except ResponseError as error:
            if error.code == "offset_trimmed":
                return False
            raise
