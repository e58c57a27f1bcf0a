"""Follows several streams through `POST /v1/read`, and interrupts the responses at random events."""

import asyncio
import base64
import contextlib
import json
import random
import time
from dataclasses import dataclass
from typing import Any

from client import Client, build_event, decode_body, decode_messages, record_answer, record_response
from history import Operation, Stream
from transport import Request, Response

PARTIAL_INTERRUPTION_PROBABILITY = 0.15


@dataclass
class Item:
    stream: Stream
    offset: int
    partial_data: bytes = b""
    """The decoded bytes of the partial events after `offset`."""
    resumed_bytes: int = 0
    """The part of `partial_data` that earlier responses delivered."""
    is_finished: bool = False

    def format_line(self) -> str:
        line: dict[str, Any] = {"stream": self.stream.name, "offset": self.stream.format_token(self.offset)}
        return json.dumps(line | ({"partial_bytes": self.resumed_bytes} if self.resumed_bytes else {}))

    def record_event(self, request: Operation, event: dict[str, Any]) -> None:
        if "problem" in event:
            failure = Operation("item", request.start_time, endpoint=request.endpoint, offset=self.offset)
            record_answer(failure, event["status"], event, event["problem"]["code"])
            self.stream.operations.append(failure)
            self.is_finished = 400 <= failure.status < 500
            return
        value = event["data"]
        if event.get("partial") or self.partial_data or event.get("encoding") == "base64":
            self.partial_data += base64.b64decode(value)
            if "next_offset" not in event:
                return
            data = decode_body(self.stream, self.partial_data)
        else:
            data = decode_messages(value) if self.stream.is_json else value.encode()
        operation = build_event(request, self.offset, data, event["next_offset"])
        operation.is_up_to_date, operation.is_closed = event.get("up_to_date", False), "close_reason" in event
        operation.partial_bytes = self.resumed_bytes
        self.stream.operations.append(operation)
        self.offset, self.is_finished = self.offset + len(data), operation.is_closed
        self.partial_data, self.resumed_bytes = b"", 0


async def read_response(client: Client, items: list[Item]) -> None:
    for item in items:
        # The message then starts again. Doing that also after a resumption could prevent progress.
        if not item.resumed_bytes and random.random() < 0.2:
            item.partial_data = b""
        item.resumed_bytes = len(item.partial_data)
    path = "/v1/read?live=sse" + "&encoding=base64" * (random.random() < 0.2)
    request = Request(f"POST {path}", body="\n".join(item.format_line() for item in items).encode())
    operation, response = Operation("item", time.monotonic()), Response()
    events = client.stream_events(operation, request, response)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(random.uniform(0.1, 4)), contextlib.aclosing(events):
            async for _, value in events:
                event = json.loads(value)
                items[event["index"]].record_event(operation, event)
                if event.get("partial") and random.random() < PARTIAL_INTERRUPTION_PROBABILITY:
                    return
    if response.status >= 400:
        record_response(operation, response)
        items[0].stream.operations.append(operation)


async def follow_items(client: Client, items: list[Item]) -> None:
    """Returns once every item has reached its closure, or has failed permanently."""
    while items := [item for item in items if not item.is_finished]:
        await read_response(client, items)
        await asyncio.sleep(0.05)
