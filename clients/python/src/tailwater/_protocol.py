"""Names and formats of the HTTP API. Header names are in lower case, as batches require."""

import json
import secrets
from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from typing import Any, Literal, NamedTuple, TypedDict, cast
from urllib.parse import quote

CloseReason = Literal["completed", "cancelled", "failed"]

DEFAULT_CONTENT_TYPE = "text/plain"
JSON_CONTENT_TYPE = "application/json"
MAX_APPEND_BYTES = 8 * 1024 * 1024 - 1
DOT_SEGMENTS = frozenset((".", ".."))
RESUME_TICKET_HEADER = "stream-resume-ticket"


@dataclass(frozen=True)
class Closure:
    """The final offset of a closed stream, and the reason given by the request that closed it first."""

    offset: str
    close_reason: CloseReason


@dataclass(frozen=True)
class StreamInfo:
    name: str
    """The argument of `get_stream` for this stream."""
    content_type: str
    start_offset: str
    """The first retained position."""
    next_offset: str
    """The tail."""
    close_reason: CloseReason | None
    """`None` while the stream is open."""
    ttl_seconds: int | None
    expires_at: str | None
    """In RFC 3339 format."""
    writer_timeout_seconds: int | None
    updated_at: str | None = field(default=None, compare=False)
    """The time of the creation, or of the last append, closure or patch, in RFC 3339 format.

    `get_info` leaves this field and the following ones `None`, and comparisons ignore them.
    """
    attributes: dict[str, Any] | None = field(default=None, compare=False)
    metadata_version: str | None = field(default=None, compare=False)
    """An opaque value that each patch changes."""


class MetadataPatch(TypedDict, total=False):
    """A change of a stream's metadata. An absent key changes nothing, and `None` removes a value."""

    attributes: Mapping[str, Any] | None
    """Merged into the stream's attributes, also within nested mappings."""
    ttl_seconds: int | None
    expires_at: str | None
    """In RFC 3339 format."""


class Incarnation(NamedTuple):
    """One stream among those that have had a name."""

    id: str
    """`Stream-Incarnation`."""
    barrier_index: int
    """At most the current `Stream-Barrier-Index`."""


class ResumeTicket(NamedTuple):
    """Lets any node accept `token` without verifying its signature."""

    token: str | None
    value: str


class InvalidResponseError(Exception):
    """A retryable response that is not a node's, such as a login page."""


def get_stored_name(name: str) -> str:
    """Nodes ignore one trailing slash of a name."""
    return name.removesuffix("/")


def get_addressable_name(stored_name: str) -> str:
    """The inverse of `get_stored_name`."""
    return f"{stored_name}/" if stored_name.endswith("/") else stored_name


def build_stream_path(name: str, operation: str = "stream") -> str:
    if DOT_SEGMENTS.isdisjoint(name.split("/")):
        return f"/v1/{operation}/{quote(name)}"
    # URL parsers remove a dot segment, unless its slashes are escaped.
    if (stored_name := get_stored_name(name)) in DOT_SEGMENTS:
        raise ValueError(f"stream name {name!r} is a dot segment, which URL parsers remove")
    return f"/v1/{operation}/{quote(stored_name, safe='')}"


def add_segment_count(target: str, headers: Mapping[str, str]) -> Mapping[str, str]:
    """With this header, a node refuses a name from which a proxy has removed an empty or dot segment."""
    if "//" not in target and "%2F" not in target:
        return headers
    segments = get_stored_name(target.partition("?")[0]).replace("%2F", "/").split("/")[3:]
    if "" not in segments and DOT_SEGMENTS.isdisjoint(segments):
        return headers
    return {**headers, "stream-name-segments": str(len(segments))}


def build_optional_headers(values: Mapping[str, object]) -> dict[str, str]:
    return {name: str(value) for name, value in values.items() if value is not None}


def generate_request_id_header() -> dict[str, str]:
    """With this header, a node recognizes all attempts and copies of a request as one operation."""
    return {"stream-request-id": str(secrets.randbits(52) + 1)}


def build_close_headers(reason: CloseReason) -> dict[str, str]:
    return {"stream-closed": "true", "stream-close-reason": reason}


def parse_offset(headers: Mapping[str, str], name: str = "stream-next-offset") -> str:
    if not (offset := headers.get(name)):
        raise InvalidResponseError(f"the response has no {name} header")
    return offset


def parse_barrier_index(headers: Mapping[str, str]) -> int | None:
    text = headers.get("stream-barrier-index", "")
    return int(text) if text.isdecimal() else None


def parse_incarnation(headers: Mapping[str, str]) -> Incarnation | None:
    incarnation_id, barrier_index = headers.get("stream-incarnation"), parse_barrier_index(headers)
    return (
        Incarnation(incarnation_id, barrier_index) if incarnation_id and barrier_index is not None else None
    )


def get_incarnation_id(offset: str) -> str:
    """Returns the ID of the incarnation that has issued the token `offset`."""
    return offset.partition("_")[0].lstrip("0")


def parse_closure(headers: Mapping[str, str]) -> Closure:
    return Closure(parse_offset(headers), cast(CloseReason, headers.get("stream-close-reason", "completed")))


def parse_stream_info(name: str, headers: Mapping[str, str]) -> StreamInfo:
    closure = parse_closure(headers)
    ttl, writer_timeout = headers.get("stream-ttl"), headers.get("stream-writer-timeout")
    return StreamInfo(
        name=name,
        content_type=headers.get("content-type", ""),
        start_offset=headers.get("stream-start-offset", "-1"),
        next_offset=closure.offset,
        close_reason=closure.close_reason if "stream-closed" in headers else None,
        ttl_seconds=int(ttl) if ttl else None,
        expires_at=headers.get("stream-expires-at"),
        writer_timeout_seconds=int(writer_timeout) if writer_timeout else None,
    )


def convert_entry(entry: Any) -> StreamInfo:
    values = {item.name: entry[item.name] for item in fields(StreamInfo) if item.name in entry}
    values["name"] = get_addressable_name(entry["name"])
    return StreamInfo(**values)


def parse_entry(body: bytes) -> StreamInfo:
    try:
        return convert_entry(json.loads(body))
    except (ValueError, KeyError, TypeError) as error:
        raise InvalidResponseError("the response is not a stream's metadata") from error


def parse_listing(body: bytes) -> tuple[list[StreamInfo], str | None]:
    """Returns a page's streams, and the value of `after` for the next page."""
    try:
        page = json.loads(body)
        return [convert_entry(entry) for entry in page["streams"]], page["next_after"]
    except (ValueError, KeyError, TypeError) as error:
        raise InvalidResponseError("the response is not a listing") from error


def parse_media_type(content_type: str) -> str:
    return content_type.partition(";")[0].strip().lower()


def parse_position(offset: str) -> int:
    return int(offset.partition("_")[2])


def rewind_offset(offset: str, byte_count: int) -> str:
    """Returns the token of the position `byte_count` bytes before the token `offset`."""
    incarnation, position = offset.split("_")
    return f"{incarnation}_{int(position) - byte_count:016}"
