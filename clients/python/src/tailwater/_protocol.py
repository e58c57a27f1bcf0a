"""Names and formats of the HTTP API."""

from dataclasses import dataclass
from typing import Literal, cast
from urllib.parse import quote

import httpx

CloseReason = Literal["completed", "cancelled", "failed"]

DEFAULT_CONTENT_TYPE = "text/plain"
JSON_CONTENT_TYPE = "application/json"
MAX_APPEND_BYTES = 8 * 1024 * 1024 - 1


@dataclass(frozen=True)
class Closure:
    """The final offset of a closed stream, and the reason given by the request that closed it first."""

    offset: str
    close_reason: CloseReason


class InvalidResponseError(Exception):
    """A retryable response that is not a node's, such as a login page."""


def build_stream_path(name: str) -> str:
    if {".", ".."} & set(name.split("/")):
        raise ValueError(f"stream name {name!r} has a dot segment, which URL parsers remove")
    return f"/v1/stream/{quote(name)}"


def build_close_headers(reason: CloseReason) -> dict[str, str]:
    return {"Stream-Closed": "true", "Stream-Close-Reason": reason}


def parse_offset(headers: httpx.Headers) -> str:
    if "Stream-Next-Offset" not in headers:
        raise InvalidResponseError("the response has no Stream-Next-Offset header")
    return headers["Stream-Next-Offset"]


def parse_closure(headers: httpx.Headers) -> Closure:
    return Closure(parse_offset(headers), cast(CloseReason, headers.get("Stream-Close-Reason", "completed")))


def rewind_offset(offset: str, byte_count: int) -> str:
    """Returns the token of the position `byte_count` bytes before the token `offset`."""
    incarnation, position = offset.split("_")
    return f"{incarnation}_{int(position) - byte_count:016}"
