"""Reads of part of a stream in one request, such as its last messages."""

import codecs
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from itertools import takewhile
from typing import Generic, TypedDict, TypeVar
from urllib.parse import urlencode

from ._barriers import complete_barriers
from ._connection import Connection
from ._continuation import record_read
from ._protocol import (
    JSON_CONTENT_TYPE,
    CloseReason,
    InvalidResponseError,
    build_stream_path,
    parse_closure,
    parse_media_type,
    parse_offset,
    parse_position,
    rewind_offset,
)
from ._transport import Request

T = TypeVar("T")

MAX_CHARACTER_BYTES = 4


class PageOptions(TypedDict, total=False):
    """At most one of `offset`, `tail_bytes` and `tail_messages` is allowed. `None` is like an absent key."""

    offset: str | int | None
    """The start. Default: the first retained byte."""
    tail_bytes: int | None
    """Starts at most this far before the end, at a whole character or message, but at least one."""
    tail_messages: int | None
    """Starts this many messages before the end of a JSON stream."""
    before: str | int | None
    """The end, such as another page's `first_offset`. Default: the tail."""
    max_bytes: int | None
    """Ends after at most this many bytes, or after one larger message."""


@dataclass(frozen=True)
class Page(Generic[T]):
    data: T
    first_offset: str
    """The position of `data`. Pass it as `before` for the previous page."""
    offset: str
    """The position after `data`. Pass it as `offset` for the next page, or to a reader."""
    has_earlier_data: bool
    """Whether `data` is not empty, and the stream retains bytes before it."""
    is_up_to_date: bool
    """Whether the page reached the tail."""
    close_reason: CloseReason | None
    """Set if the page reached the end of a closed stream."""


def check_body_length(headers: Mapping[str, str], body: bytes, byte_count: int) -> None:
    """A proxy can end an aborted body as if it were complete, and aiohttp accepts truncated gzip."""
    is_json = parse_media_type(headers.get("content-type", "")) == JSON_CONTENT_TYPE
    expected_length = byte_count + is_json
    if byte_count and len(body) != expected_length:
        raise InvalidResponseError(f"the response has {len(body)} bytes instead of {expected_length}")


async def read_page(
    connection: Connection, options: PageOptions, decode_body: Callable[[bytes], T]
) -> Page[T]:
    return (await fetch_page(connection, options, decode_body))[0]


async def fetch_page(
    connection: Connection, options: PageOptions, decode_body: Callable[[bytes], T]
) -> tuple[Page[T], str]:
    """Also returns the stream's media type."""
    # A node ignores an unknown parameter, so a misspelled one would read the whole stream.
    if unknown_names := options.keys() - PageOptions.__annotations__.keys():
        raise TypeError(f"unexpected keyword arguments {sorted(unknown_names)}")
    # With `before`, a node reports the first offset also if there is no other bound.
    query = {"before": "now"} | {name: value for name, value in options.items() if value is not None}

    def parse_page(headers: Mapping[str, str], body: bytes) -> tuple[Page[T], str]:
        first_offset, closure = parse_offset(headers, "stream-first-offset"), parse_closure(headers)
        check_body_length(headers, body, parse_position(closure.offset) - parse_position(first_offset))
        page = Page(
            decode_body(body),
            first_offset,
            closure.offset,
            first_offset not in (closure.offset, parse_offset(headers, "stream-start-offset")),
            "stream-up-to-date" in headers,
            closure.close_reason if "stream-closed" in headers else None,
        )
        if not page.close_reason:
            record_read(connection, page.offset if page.is_up_to_date else None)
        return page, parse_media_type(headers.get("content-type", ""))

    await complete_barriers(connection, connection.name)
    request = Request("GET", f"{build_stream_path(connection.name)}?{urlencode(query)}", {})
    return await connection.send_request(request, parse_page)


def is_continuation_byte(byte: int) -> bool:
    return byte & 0xC0 == 0x80


async def read_text_page(connection: Connection, options: PageOptions) -> Page[str]:
    """Leaves an incomplete last character to the next page, unless no later byte can continue it.

    A node aligns `tail_bytes` and `max_bytes` with characters only in `text/*` streams, so this does that for
    the other types.
    """
    page, media_type = await fetch_page(connection, options, bytes)
    is_aligned, tail_bytes, skipped_count = media_type.startswith("text/"), options.get("tail_bytes"), 0
    if not is_aligned and tail_bytes and page.has_earlier_data:
        skipped_count = len(list(takewhile(is_continuation_byte, page.data[: MAX_CHARACTER_BYTES - 1])))
        if skipped_count == len(page.data) and tail_bytes < MAX_CHARACTER_BYTES:
            return await read_text_page(connection, {**options, "tail_bytes": tail_bytes + 1})
    data, first_offset = page.data[skipped_count:], rewind_offset(page.first_offset, -skipped_count)
    text, decoded_length = codecs.utf_8_decode(data, "replace", page.close_reason is not None)
    if decoded_length < len(data) and not page.is_up_to_date:
        next_page = await read_page(connection, {"offset": page.offset, "max_bytes": 1}, bytes)
        if next_page.data and not is_continuation_byte(next_page.data[0]):
            text, decoded_length = codecs.utf_8_decode(data, "replace", True)
        elif not is_aligned and not text and len(page.data) == options.get("max_bytes"):
            return await read_text_page(
                connection,
                {"offset": first_offset, "max_bytes": len(data) + 1, "before": options.get("before")},
            )
    offset = rewind_offset(page.offset, len(data) - decoded_length)
    return Page(text, first_offset, offset, page.has_earlier_data, page.is_up_to_date, page.close_reason)
