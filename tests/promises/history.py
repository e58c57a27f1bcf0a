"""What the clients sent and received. Times are `time.monotonic()` seconds of one process."""

from dataclasses import dataclass, field
from typing import Literal

Kind = Literal[
    "create", "append", "close", "barrier", "patch", "trim", "delete",
    "read", "range", "tail", "item", "head", "metadata", "list", "delivery",
]  # fmt: skip
"""A `range` is a read with `tail_*`, `before` or `max_bytes`. An `item` is an event of `POST /v1/read`.
A `delivery` has no status. It lasts until an open tail has shown an earlier change, or has ended."""
ProducerTuple = tuple[str, int, int]
"""The producer's ID, epoch and sequence number."""
MESSAGE_END = b"|||"
"""Follows each recorded JSON string. It stands for the two quotes and the separator, so offsets agree."""


@dataclass(slots=True)
class Operation:
    """One request, batch item, SSE event, or stream within the range of a listed page."""

    kind: Kind
    start_time: float
    end_time: float = 0
    endpoint: str = ""
    status: int = 0
    """Zero if no answer arrived."""
    code: str = ""
    """The error code of the response, `timeout`, or the description of a malformed response."""
    offset: int = 0
    """The first byte of a read, or the argument of a trim."""
    data: bytes = field(default=b"", repr=False)
    """The bytes sent or received. Every attempt to append sends different bytes."""
    producer: ProducerTuple | None = None
    next_offset: int | None = None
    start_offset: int | None = None
    """The first retained byte, according to the response."""
    incarnation: int | None = None
    is_up_to_date: bool = False
    is_closed: bool = False
    excused_seconds: float = 0
    """The time that it took to find a running node, for which that node was paused, or the client slept."""
    is_authorized: bool = True
    barrier_index: int | None = None
    """The index that an append carried, or that a barrier requested."""
    reported_barrier_index: int | None = None
    selection: dict[str, int] | None = None
    """The query of a `range` whose response was complete."""
    partial_bytes: int = 0
    """The bytes of an `item` that earlier responses delivered."""
    attribute_keys: frozenset[str] | None = None
    """The new key that each attempt of a patch adds, or all keys that a listing showed."""
    metadata_version: str | None = None
    """The condition of a patch, or the version that a listing showed."""
    expiry_time: float | None = None
    """The earliest time at which the setting of this creation or patch lets the stream expire."""
    newer_stream: "Stream | None" = field(default=None, repr=False)
    """The stream that a listing with `order=-updated` ranked directly before this one."""

    @property
    def answer_seconds(self) -> float:
        return self.end_time - self.start_time - self.excused_seconds

    @property
    def is_success(self) -> bool:
        return 200 <= self.status < 300

    @property
    def is_refused(self) -> bool:
        return 400 <= self.status < 500 or self.status == 503

    @property
    def is_unknown(self) -> bool:
        return not self.is_success and not self.is_refused

    @property
    def is_absence(self) -> bool:
        return self.status in (404, 410) and self.code != "offset_trimmed"

    @property
    def is_new_append(self) -> bool:
        return self.kind == "append" and (self.status == 200 or (self.status == 204 and not self.producer))


@dataclass(eq=False)
class Stream:
    """One incarnation of a name."""

    name: str
    operations: list[Operation] = field(default_factory=list)
    ambiguous_operations: list[Operation] = field(default_factory=list)
    """Those whose incarnation is unknown. Only their status and their duration are checked."""
    is_json: bool = False
    incarnation: int | None = None
    """Known once a creation has succeeded."""
    source: "Stream | None" = None
    fork_offset: int = 0
    ttl_seconds: int | None = None
    """A TTL that never changes."""
    has_changing_expiry: bool = False
    writer_timeout_seconds: int | None = None
    is_name_reused: bool = False
    conditions: dict[str, str] = field(default_factory=dict)
    """The headers that restrict a write to this incarnation."""
    read_back_time: float | None = None
    """When the last read of all retained bytes began, after the faults."""

    @property
    def content_type(self) -> str:
        return "application/json" if self.is_json else "text/plain"

    @property
    def may_expire(self) -> bool:
        return bool(self.ttl_seconds) or self.has_changing_expiry

    def format_token(self, offset: int) -> str:
        return f"{self.incarnation:016}_{offset:016}"
