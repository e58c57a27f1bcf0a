"""Sends the requests of the protocol, and records each as an operation of its stream."""

import asyncio
import base64
import contextlib
import json
import math
import random
import time
import zlib
from collections.abc import Callable
from typing import Any
from urllib.parse import urlencode

from history import MESSAGE_END, Kind, Operation, Stream
from transport import Request, Response, Transport

ABANDON_PROBABILITY = 0.01
GZIP_WINDOW_BITS = 31


def parse_position(token: str) -> int:
    return int(token.rsplit("_", 1)[1])


def record_token(operation: Operation, token: str) -> None:
    operation.incarnation, operation.next_offset = map(int, token.split("_"))


def record_answer(operation: Operation, status: int, headers: dict[str, Any], code: str) -> None:
    operation.end_time, operation.status, operation.code = time.monotonic(), status, code
    if status == 503 and "retry-after" not in headers:
        operation.code = "malformed: 503 without Retry-After"
    if "stream-next-offset" in headers:
        record_token(operation, headers["stream-next-offset"])
    if "stream-start-offset" in headers:
        operation.start_offset = parse_position(headers["stream-start-offset"])
    if "stream-barrier-index" in headers:
        operation.reported_barrier_index = int(headers["stream-barrier-index"])
    operation.is_closed = str(headers.get("stream-closed")).lower() == "true"
    reports_tail = operation.kind in ("head", "barrier")
    operation.is_up_to_date = reports_tail or headers.get("stream-up-to-date") == "true"


def record_response(operation: Operation, response: Response) -> None:
    code = response.headers.get("stream-error-code", "timeout" if response.is_timeout else "")
    has_problem = response.status >= 400 and response.is_complete and response.body
    if has_problem and json.loads(response.body)["code"] != code:
        code = f"malformed: Stream-Error-Code is {code!r} in {response.body!r}"
    record_answer(operation, response.status, response.headers, code)


def encode_body(stream: Stream, data: bytes) -> bytes:
    if not stream.is_json:
        return data
    return b"[" + b",".join(b'"%b"' % message for message in data.split(MESSAGE_END)[:-1]) + b"]"


def decode_messages(messages: list[str]) -> bytes:
    return b"".join(message.encode() + MESSAGE_END for message in messages)


def decode_body(stream: Stream, body: bytes) -> bytes:
    """Returns an invalid array unchanged, so that it differs from the stream's content."""
    if stream.is_json:
        with contextlib.suppress(ValueError):
            return decode_messages(json.loads(body))
    return body


def build_append_headers(stream: Stream, append: Operation) -> dict[str, Any]:
    names = ["producer-id", "producer-epoch", "producer-seq"]
    headers = {"content-type": stream.content_type} | dict(zip(names, append.producer or (), strict=False))
    if append.barrier_index is not None:
        headers["stream-barrier-index"] = append.barrier_index
    return (
        headers | stream.conditions if stream.is_name_reused or "stream-barrier-index" in headers else headers
    )


def begin_operation(stream: Stream, kind: Kind, **fields: Any) -> Operation:
    stream.operations.append(Operation(kind, time.monotonic(), **fields))
    return stream.operations[-1]


class Client(Transport):
    def __init__(self, endpoints: list[str], headers: dict[str, str], timeout_seconds: float) -> None:
        super().__init__(endpoints, headers)
        self.timeout_seconds = timeout_seconds
        self.batch_items: list[tuple[Stream, Operation, asyncio.Event]] = []

    async def send_request(self, operation: Operation, request: Request) -> Response:
        """Abandons some appends and patches early, so that their retries race with them."""
        response = Response()
        is_abandoned = operation.kind in ("append", "patch") and random.random() < ABANDON_PROBABILITY
        timeout_seconds = random.uniform(0, 0.02) if is_abandoned else self.timeout_seconds
        try:
            async with asyncio.timeout(self.timeout_seconds) as timeout:
                pieces = self.stream_response(operation, request, response)
                await anext(pieces)
                # The node cannot answer before the client has connected.
                timeout.reschedule(
                    asyncio.get_running_loop().time() + request.delay_seconds + timeout_seconds
                )
                async for _ in pieces:
                    pass
        except TimeoutError:
            response.is_timeout = not is_abandoned
        record_response(operation, response)
        return response

    async def send_unrecorded(self, request: Request) -> Response:
        return await self.send_request(Operation("head", time.monotonic()), request)

    async def send_command(self, stream: Stream, kind: Kind, request: Request, **fields: Any) -> Operation:
        operation = begin_operation(stream, kind, **fields)
        await self.send_request(operation, request)
        return operation

    async def send_append(
        self,
        stream: Stream,
        append: Operation,
        headers: dict[str, str] | None = None,
        delay_seconds: float = 0,
    ) -> None:
        all_headers = build_append_headers(stream, append) | (headers or {})
        body = encode_body(stream, append.data)
        await self.send_request(
            append, Request(f"POST /v1/stream/{stream.name}", all_headers, body, delay_seconds)
        )

    async def send_batched_append(self, stream: Stream, append: Operation) -> None:
        self.batch_items.append((stream, append, completion := asyncio.Event()))
        await completion.wait()

    async def send_batches(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(0.01)
                items, self.batch_items = self.batch_items[:100], self.batch_items[100:]
                if items:
                    random.shuffle(items)
                    tasks.create_task(self.send_batch(items))

    async def send_batch(self, items: list[tuple[Stream, Operation, asyncio.Event]]) -> None:
        body = b""
        for stream, operation, _ in items:
            data = encode_body(stream, operation.data)
            line = {"stream": stream.name, "length": len(data)} | build_append_headers(stream, operation)
            body += json.dumps(line).encode() + b"\n" + data
        batch = Operation("append", time.monotonic())
        response = await self.send_request(batch, Request("POST /v1/batch", body=body))
        lines = response.body.split(b"\n")[:-1] if batch.is_success else []
        answers = {answer["index"]: answer for answer in map(json.loads, lines)}
        for index, (_, operation, completion) in enumerate(items):
            operation.endpoint, operation.excused_seconds = batch.endpoint, batch.excused_seconds
            if answer := answers.get(index):
                record_answer(operation, answer["status"], answer, answer.get("problem", {}).get("code", ""))
            elif batch.is_success:
                record_answer(operation, 0, {}, "malformed: no line" if response.is_complete else batch.code)
            else:
                record_response(operation, response)
            completion.set()

    async def complete_read(
        self, stream: Stream, read: Operation, query: dict[str, Any], endpoint: str = ""
    ) -> Operation:
        headers = {"accept-encoding": "gzip"} if random.random() < 0.2 else {}
        request = Request(f"GET /v1/stream/{stream.name}?{urlencode(query)}", headers, endpoint=endpoint)
        response = await self.send_request(read, request)
        if not read.is_success:
            return read
        body = bytes(response.body)
        if response.headers.get("content-encoding") == "gzip":
            body = zlib.decompressobj(GZIP_WINDOW_BITS).decompress(body)
        if read.kind == "range":
            read.offset = parse_position(response.headers["stream-first-offset"])
        if response.is_complete:
            read.data = decode_body(stream, body)
        else:
            read.data = b"" if stream.is_json else body
            read.next_offset, read.selection = read.offset + len(read.data), None
            read.is_up_to_date = read.is_closed = False
        return read

    async def send_read(
        self, stream: Stream, offset: int, is_live: bool = False, token: str = "", endpoint: str = ""
    ) -> Operation:
        read = begin_operation(stream, "tail" if is_live else "read", offset=offset)
        query = {"offset": token or offset} | ({"live": "long-poll"} if is_live else {})
        return await self.complete_read(stream, read, query, endpoint)

    async def send_range_read(self, stream: Stream, selection: dict[str, int]) -> Operation:
        """Until the response names the first byte, `offset` is the lowest position that must be retained."""
        offset = selection.get("offset", selection.get("before", 2**63))
        read = begin_operation(stream, "range", offset=offset, selection=selection)
        return await self.complete_read(stream, read, selection)

    async def read_events(
        self,
        stream: Stream,
        offset: int,
        duration_seconds: float | None,
        endpoint: str = "",
        handle_event: Callable[[Operation], None] = lambda _: None,
    ) -> Operation:
        """Records each event of one SSE response, and returns the last. All start with the request."""
        operation, response = Operation("tail", time.monotonic(), offset=offset), Response()
        last_event, data = operation, b""
        position = stream.format_token(offset) if stream.is_name_reused else offset
        request = Request(f"GET /v1/stream/{stream.name}?offset={position}&live=sse", endpoint=endpoint)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(duration_seconds):
                async for event_type, value in self.stream_events(operation, request, response):
                    if event_type == b"data":
                        is_encoded = response.headers.get("stream-sse-data-encoding") == "base64"
                        data += decode_body(stream, base64.b64decode(value) if is_encoded else value)
                        continue
                    control = json.loads(value)
                    is_first_event = last_event is operation
                    last_event = build_event(operation, offset, data, control["streamNextOffset"])
                    # A later event waits for the writer.
                    last_event.excused_seconds = operation.excused_seconds if is_first_event else math.inf
                    last_event.is_up_to_date = control.get("upToDate", False)
                    last_event.is_closed = control.get("streamClosed", False)
                    stream.operations.append(last_event)
                    handle_event(last_event)
                    offset, data = offset + len(data), b""
        if response.status >= 400:
            record_response(operation, response)
            stream.operations.append(operation)
        return last_event


def build_event(request: Operation, offset: int, data: bytes, token: str) -> Operation:
    event = Operation(
        request.kind, request.start_time, time.monotonic(), request.endpoint, 200, "", offset, data
    )
    record_token(event, token)
    return event
