"""Many tails on few connections, through `POST /v1/read`.

Each stream is in one request at a time. Streams that fail with a retryable error get a further request, so
that they restart no other stream.
"""

import asyncio
import base64
import json
import math
import random
from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing
from dataclasses import dataclass, field
from typing import Any

from ._barriers import complete_barriers
from ._connection import Connection
from ._errors import ResponseError, build_response_error
from ._protocol import JSON_CONTENT_TYPE, CloseReason, InvalidResponseError, get_stored_name, parse_media_type
from ._reader import HEARTBEAT_SECONDS, parse_integer, parse_messages, receive_lines
from ._retry import (
    ATTEMPT_ERRORS,
    MIN_BACKOFF_SECONDS,
    ReaderActivity,
    RetryState,
    is_retryable,
    parse_retry_after,
)
from ._transport import Request

MAX_REQUEST_STREAM_COUNT = 1000
# With more requests than this beyond the necessary ones, all are replaced by as few as possible.
MAX_SPARE_REQUEST_COUNT = 3
MAX_QUEUED_EVENT_COUNT = 64


@dataclass(frozen=True)
class TailEvent:
    name: str
    data: Any
    """A list of messages for a JSON stream, `str` for a `text/*` stream, and otherwise `bytes`.

    May be empty, in an event that only reports an offset or the closure. It is `None` with `error`.
    """
    offset: str
    """The position after `data`. Save both together, and pass it as the stream's offset to continue."""
    close_reason: CloseReason | None = None
    """Set in the last event of a closed stream."""
    error: ResponseError | None = None
    """Set in the last event of a stream that cannot be read."""


@dataclass
class Item:
    """One unfinished stream."""

    name: str
    offset: str
    """The position after its last queued event."""
    media_type: str = ""
    partial_data: bytearray = field(default_factory=bytearray)
    """The bytes of the partial events since `offset`."""

    def build_line(self) -> str:
        fields: dict[str, object] = {"stream": get_stored_name(self.name), "offset": self.offset}
        if self.partial_data:
            fields["partial_bytes"] = len(self.partial_data)
        return json.dumps(fields, ensure_ascii=False)

    def decode_event(self, event: Any) -> TailEvent | None:
        """Returns `None` for a partial event."""
        if "content_type" in event:
            self.media_type = parse_media_type(event["content_type"])
        data = event["data"]
        if event.get("encoding") == "base64":
            self.partial_data += base64.b64decode(data)
            if event.get("partial"):
                return None
            data, self.partial_data = bytes(self.partial_data), bytearray()
            if self.media_type == JSON_CONTENT_TYPE:
                data = parse_messages(data)
            elif self.media_type.startswith("text/"):
                data = data.decode(errors="replace")
        return TailEvent(self.name, data, event["next_offset"], event.get("close_reason"))


def parse_event(data: bytes) -> Any:
    try:
        return json.loads(data)
    except ValueError:
        return json.loads(data, parse_int=parse_integer)


class TailSet:
    def __init__(self, connection: Connection, offsets: Mapping[str, str | int]) -> None:
        self._connection = connection
        self._items = {name: Item(name, str(offset)) for name, offset in offsets.items()}
        self._events: asyncio.Queue[TailEvent | Exception] = asyncio.Queue(MAX_QUEUED_EVENT_COUNT)
        self._request_tasks: set[asyncio.Task[None]] = set()
        self._retry_task: asyncio.Task[None] | None = None
        self._delayed_names: list[str] = []

    async def read_events(self) -> AsyncGenerator[TailEvent, None]:
        await complete_barriers(self._connection, *self._items)
        unfinished_count = len(self._items)
        self._start_requests(list(self._items), self._connection.cluster.policy.retry_timeout, None)
        try:
            while unfinished_count:
                event = await self._events.get()
                if isinstance(event, Exception):
                    raise event
                unfinished_count -= bool(event.close_reason or event.error)
                yield event
        finally:
            tasks = [task for task in (*self._request_tasks, self._retry_task) if task]
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    def _start_requests(self, names: list[str], timeout: float, failed_url: str | None) -> None:
        for start in range(0, len(names), MAX_REQUEST_STREAM_COUNT):
            state = RetryState(timeout, endpoint_url=failed_url)
            task = asyncio.create_task(
                self._run_requests(names[start : start + MAX_REQUEST_STREAM_COUNT], state)
            )
            self._request_tasks.add(task)
            task.add_done_callback(self._request_tasks.discard)

    async def _run_requests(self, names: list[str], state: RetryState) -> None:
        """Reconnects until each of `names` has ended or is delayed. Queues a permanent error."""
        activity = ReaderActivity()
        try:
            while names:
                items = {index: self._items[name] for index, name in enumerate(names)}
                try:
                    await self._receive_response(items, state, activity)
                    activity.take_delay(has_failed=False)
                except ATTEMPT_ERRORS as error:
                    delay = self._connection.plan_retry(error, state)
                    await asyncio.sleep(delay + activity.take_delay(has_failed=True))
                names = [item.name for item in items.values()]
        except Exception as error:
            await self._events.put(error)

    async def _receive_response(
        self, items: dict[int, Item], state: RetryState, activity: ReaderActivity
    ) -> None:
        """Removes the items that end or are delayed."""
        lines = map(Item.build_line, items.values())
        request = Request(
            "POST", f"/v1/read?live=sse&heartbeat={HEARTBEAT_SECONDS}", {}, "\n".join(lines).encode()
        )
        async with (
            self._connection.open_event_stream(request, state) as response,
            aclosing(receive_lines(response)) as response_lines,
        ):
            async for line in response_lines:
                if line.startswith(b"data:"):
                    if not activity.is_connected:
                        # Tails that have connected once outlast any outage.
                        self._connection.record_success(state)
                        state.restart(math.inf)
                    event = parse_event(line[5:])
                    activity.record_event(bool(event.get("data")))
                    await self._handle_event(items, event, state)
        if not activity.is_connected:
            raise InvalidResponseError("the event stream ended before its first event")
        state.endpoint_url, state.expects_hold = None, True

    async def _handle_event(self, items: dict[int, Item], event: Any, state: RetryState) -> None:
        item = items[event["index"]]
        if "problem" in event:
            headers = {key: value for key, value in event.items() if isinstance(value, str)}
            error = build_response_error(event["status"], headers, event["problem"])
            if is_retryable(error):
                del items[event["index"]]
                self._delayed_names.append(item.name)
                if not self._retry_task:
                    delay = max(parse_retry_after(headers), MIN_BACKOFF_SECONDS) * random.uniform(1, 1.5)
                    self._retry_task = asyncio.create_task(self._retry_streams(delay, state.endpoint_url))
                return
            result: TailEvent | None = TailEvent(item.name, None, item.offset, error=error)
        else:
            result = item.decode_event(event)
        if result:
            # After a cancellation of this wait, the stream resumes before the event.
            await self._events.put(result)
            item.offset = result.offset
            if result.close_reason or result.error:
                del self._items[item.name], items[event["index"]]

    async def _retry_streams(self, delay: float, failed_url: str | None) -> None:
        await asyncio.sleep(delay)
        names, self._delayed_names, self._retry_task = self._delayed_names, [], None
        required_count = math.ceil(len(self._items) / MAX_REQUEST_STREAM_COUNT)
        if len(self._request_tasks) > required_count + MAX_SPARE_REQUEST_COUNT:
            for task in self._request_tasks:
                task.cancel()
            names = list(self._items)
        self._start_requests(names, math.inf, failed_url)
