"""Reads over SSE.

A data event is delivered only with its control event, which gives the offset after it, so a connection can
end at any byte without a loss or a repetition.
"""

import asyncio
import base64
import codecs
import json
import math
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import aclosing, suppress
from dataclasses import dataclass
from decimal import Decimal
from typing import Any, Generic, TypeVar
from urllib.parse import urlencode

from ._barriers import complete_barriers
from ._connection import Connection
from ._continuation import extend_read, record_read
from ._errors import TailwaterError
from ._protocol import CloseReason, InvalidResponseError, build_stream_path, rewind_offset
from ._retry import ATTEMPT_ERRORS, ReaderActivity, RetryState
from ._transport import Request, Response

T = TypeVar("T")

HEARTBEAT_SECONDS = 2


@dataclass(frozen=True)
class Chunk(Generic[T]):
    data: T
    """May be empty, in a chunk that only reports an offset or the closure."""
    offset: str
    """The position after `data`. Save both together, and pass it as `offset` to continue."""
    close_reason: CloseReason | None
    """Set in the last chunk of a closed stream."""


Decoder = Callable[[Chunk[list[bytes]]], Chunk[T]]


async def receive_chunks(response: Response) -> AsyncIterator[bytes]:
    """Raises `TimeoutError` after two missed heartbeats, if the node has confirmed their interval."""
    interval = response.headers.get("stream-heartbeat-interval", "")
    timeout = 2 * int(interval) + 1 if interval.isdecimal() else None
    while True:
        async with asyncio.timeout(timeout):
            chunk = await anext(response.chunks, None)
        if chunk is None:
            return
        yield chunk


async def receive_lines(response: Response) -> AsyncGenerator[bytes, None]:
    """Yields the complete lines of an event stream."""
    if not response.headers.get("content-type", "").startswith("text/event-stream"):
        raise InvalidResponseError("the response is not an event stream")
    # Each byte is copied and searched once, also in a line of many chunks.
    line_parts: list[bytes] = []
    async for received_bytes in receive_chunks(response):
        *lines, remainder = received_bytes.split(b"\n")
        if lines:
            lines[0], line_parts = b"".join([*line_parts, lines[0]]), []
        line_parts.append(remainder)
        for line in lines:
            yield line


async def parse_events(response: Response) -> AsyncGenerator[tuple[list[bytes], Any], None]:
    """Yields the payloads of the data events before each control event, with that event."""
    event_type = b""
    data_lines: list[bytes] = []
    payloads: list[bytes] = []
    async with aclosing(receive_lines(response)) as lines:
        async for line in lines:
            field_name, _, value = line.partition(b":")
            if field_name == b"event":
                event_type = value.strip()
            elif field_name == b"data":
                data_lines.append(value)
            elif not line:
                if event_type == b"data":
                    payloads.append(b"\n".join(data_lines))
                elif event_type == b"control":
                    yield payloads, json.loads(b"\n".join(data_lines))
                    payloads = []
                event_type, data_lines = b"", []


async def read_chunks(
    connection: Connection, offset: str | int, live: bool, decode_chunk: Decoder[T], *, uses_base64: bool
) -> AsyncGenerator[Chunk[T], None]:
    """Reconnects until the read is complete."""
    query = {"live": "sse", "offset": str(offset), "heartbeat": str(HEARTBEAT_SECONDS)}
    if uses_base64:
        query["encoding"] = "base64"
    await complete_barriers(connection, connection.name)
    state, activity = connection.create_retry_state(), ReaderActivity()
    try:
        while True:
            failure: Exception | None = None
            request = Request("GET", f"{build_stream_path(connection.name)}?{urlencode(query)}", {})
            try:
                async with (
                    connection.open_event_stream(request, state) as response,
                    aclosing(parse_events(response)) as events,
                ):
                    async for payloads, control in events:
                        activity.record_event(bool(payloads))
                        connection.record_success(state)
                        if live:
                            extend_read(connection, query["offset"], control["streamNextOffset"])
                        query["offset"] = control["streamNextOffset"]
                        reason = parse_close_reason(control)
                        if not (live or reason):
                            record_read(connection, query["offset"] if control.get("upToDate") else None)
                        yield decode_chunk(Chunk(payloads, query["offset"], reason))
                        if reason or (not live and control.get("upToDate")):
                            return
                if not activity.is_connected:
                    raise InvalidResponseError("the event stream ended before its first control event")
            except ATTEMPT_ERRORS as error:
                failure = error
            if activity.is_connected:
                # A tail that has connected once outlasts any outage.
                failed_url = state.endpoint_url if failure else None
                timeout = math.inf if live else state.timeout
                state = RetryState(timeout, endpoint_url=failed_url, expects_hold=failure is None)
            idle_delay = activity.take_delay(live and failure is not None)
            if failure:
                await asyncio.sleep(connection.plan_retry(failure, state) + idle_delay)
    finally:
        connection.abandon_retries(state)


def parse_close_reason(control: Any) -> CloseReason | None:
    return control.get("closeReason", "completed") if control.get("streamClosed") else None


def decode_bytes(chunk: Chunk[list[bytes]]) -> Chunk[bytes]:
    return Chunk(b"".join(map(base64.b64decode, chunk.data)), chunk.offset, chunk.close_reason)


def create_text_decoder() -> Decoder[str]:
    decoder = codecs.getincrementaldecoder("utf-8")("replace")

    def decode_text(chunk: Chunk[list[bytes]]) -> Chunk[str]:
        text = decoder.decode(decode_bytes(chunk).data, final=chunk.close_reason is not None)
        incomplete_bytes, _ = decoder.getstate()
        return Chunk(text, rewind_offset(chunk.offset, len(incomplete_bytes)), chunk.close_reason)

    return decode_text


def parse_integer(digits: str) -> int | Decimal:
    """`int` refuses more than `sys.get_int_max_str_digits()` digits."""
    try:
        return int(digits)
    except ValueError:
        return Decimal(digits)


def parse_messages(payload: bytes) -> list[Any]:
    # The default decoder is faster.
    for parse_int in (None, parse_integer):
        with suppress(ValueError):
            if isinstance(messages := json.loads(payload, parse_int=parse_int), list):
                return messages
    raise TailwaterError("not_json_stream", "reading messages requires an application/json stream")


def decode_messages(chunk: Chunk[list[bytes]]) -> Chunk[list[Any]]:
    messages = [message for payload in chunk.data for message in parse_messages(payload)]
    return Chunk(messages, chunk.offset, chunk.close_reason)
