"""What the clients sent and received. Times are `time.monotonic()` seconds of one process."""

from dataclasses import dataclass, field
from typing import Literal

Kind = Literal["create", "append", "close", "read", "tail", "head", "list", "trim", "delete"]
ProducerTuple = tuple[str, int, int]
"""The producer's ID, epoch and sequence number."""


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
    is_up_to_date: bool = False
    is_closed: bool = False
    excused_seconds: float = 0
    """The time that it took to find a running node, and for which that node was then paused."""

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


@dataclass
class Stream:
    """One incarnation of a name."""

    name: str
    operations: list[Operation] = field(default_factory=list)
    source: "Stream | None" = None
    fork_offset: int = 0
    ttl_seconds: int | None = None
    writer_timeout_seconds: int | None = None
    is_name_reused: bool = False
    conditions: dict[str, str] = field(default_factory=dict)
    """The headers that restrict an append or a deletion to this incarnation."""
    read_back_time: float | None = None
    """When the last read of all retained bytes began, after the faults."""
