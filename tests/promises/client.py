"""An HTTP/1.1 client that sends each request to a random node and records it."""

import asyncio
import contextlib
import json
import random
import time
from collections import defaultdict
from collections.abc import AsyncGenerator
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlencode, urlsplit

from history import Kind, Operation, ProducerTuple, Stream

TRANSPORT_ERRORS = (OSError, asyncio.IncompleteReadError)
CONNECT_TIMEOUT_SECONDS = 2
MAX_IDLE_CONNECTION_COUNT = 200
WRITE_CHUNK_BYTES = 128 << 10
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass
class Response:
    status: int = 0
    headers: dict[str, str] = field(default_factory=dict)
    body: bytearray = field(default_factory=bytearray)
    is_complete: bool = False
    is_timeout: bool = False


def parse_position(token: str) -> int:
    return int(token.rsplit("_", 1)[1])


def record_answer(operation: Operation, status: int, headers: dict[str, Any], code: str) -> None:
    operation.end_time, operation.status, operation.code = time.monotonic(), status, code
    if status == 503 and "retry-after" not in headers:
        operation.code = "malformed: 503 without Retry-After"
    if "stream-next-offset" in headers:
        operation.next_offset = parse_position(headers["stream-next-offset"])
    operation.is_closed = str(headers.get("stream-closed")).lower() == "true"
    operation.is_up_to_date = headers.get("stream-up-to-date") == "true" or operation.kind == "head"


def record_response(operation: Operation, response: Response) -> None:
    has_problem = response.status >= 400 and response.is_complete and response.body
    code = json.loads(response.body)["code"] if has_problem else "timeout" if response.is_timeout else ""
    record_answer(operation, response.status, response.headers, code)


def build_append_headers(stream: Stream, producer: ProducerTuple | None) -> dict[str, Any]:
    names = ["producer-id", "producer-epoch", "producer-seq"]
    return {
        "content-type": "text/plain",
        **dict(zip(names, producer or (), strict=False)),
        **stream.conditions,
    }


async def read_body(reader: asyncio.StreamReader, headers: dict[str, str]) -> AsyncGenerator[bytes, None]:
    if headers.get("transfer-encoding") == "chunked":
        while byte_count := int(await reader.readuntil(b"\r\n"), 16):
            yield (await reader.readexactly(byte_count + 2))[:-2]
        await reader.readexactly(2)
    remaining_bytes = int(headers.get("content-length", 0))
    while remaining_bytes:
        piece = await reader.read(remaining_bytes)
        if not piece:
            raise ConnectionResetError(f"the body lacks {remaining_bytes} bytes")
        remaining_bytes -= len(piece)
        yield piece


async def write_chunks(writer: asyncio.StreamWriter, data: memoryview) -> None:
    """The transport copies what it cannot send, which would take gigabytes for thousands of large bodies."""
    with contextlib.suppress(*TRANSPORT_ERRORS):
        for start in range(0, len(data), WRITE_CHUNK_BYTES):
            await writer.drain()
            writer.write(data[start : start + WRITE_CHUNK_BYTES])


class Client:
    def __init__(self, endpoints: list[str], timeout_seconds: float) -> None:
        self.endpoints = endpoints
        self.timeout_seconds = timeout_seconds
        self.idle_connections: dict[str, list[Connection]] = defaultdict(list)
        self.batch_items: list[tuple[Stream, Operation, asyncio.Event]] = []

    async def open_connection(self, endpoint: str) -> Connection:
        while self.idle_connections[endpoint]:
            reader, writer = self.idle_connections[endpoint].pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()
        address = urlsplit(endpoint)
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            return await asyncio.open_connection(address.hostname, address.port)

    async def connect_to_any_node(self) -> tuple[str, Connection]:
        while True:
            endpoint = random.choice(self.endpoints)
            with contextlib.suppress(OSError):
                return endpoint, await self.open_connection(endpoint)
            await asyncio.sleep(0.05)

    async def stream_response(
        self, operation: Operation, response: Response, request: str, headers: dict[str, Any], body: bytes
    ) -> AsyncGenerator[None, None]:
        """Sends `request`, a method and a path. Yields whenever `response.body` has grown."""
        operation.endpoint, (reader, writer) = await self.connect_to_any_node()
        operation.excused_seconds = time.monotonic() - operation.start_time
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        host = urlsplit(operation.endpoint).netloc
        head = f"{request} HTTP/1.1\r\nhost: {host}\r\ncontent-length: {len(body)}\r\n{lines}\r\n"
        # A refusal can arrive before the body is sent.
        upload = None
        try:
            writer.write(head.encode() + body[:WRITE_CHUNK_BYTES])
            if len(body) > WRITE_CHUNK_BYTES:
                upload = asyncio.create_task(write_chunks(writer, memoryview(body)[WRITE_CHUNK_BYTES:]))
            status_line, *fields = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")[:-2]
            response.status = int(status_line.split()[1])
            for name, _, value in (line.partition(":") for line in fields):
                response.headers[name.lower()] = value.strip()
            if not request.startswith("HEAD"):
                async for piece in read_body(reader, response.headers):
                    response.body += piece
                    yield
            response.is_complete = True
        except TRANSPORT_ERRORS:
            pass
        finally:
            idle_connections = self.idle_connections[operation.endpoint]
            is_reusable = response.is_complete and response.headers.get("connection") != "close"
            if upload and upload.cancel():
                is_reusable = False
            if is_reusable and len(idle_connections) < MAX_IDLE_CONNECTION_COUNT:
                idle_connections.append((reader, writer))
            else:
                writer.transport.abort()

    async def send_request(
        self, operation: Operation, request: str, headers: dict[str, Any] | None = None, body: bytes = b""
    ) -> Response:
        """Abandons 1% of the appends early, so that their retries race with them."""
        response = Response()
        is_abandoned = operation.kind == "append" and random.random() < 0.01
        try:
            async with asyncio.timeout(random.uniform(0, 0.02) if is_abandoned else self.timeout_seconds):
                async for _ in self.stream_response(operation, response, request, headers or {}, body):
                    pass
        except TimeoutError:
            response.is_timeout = not is_abandoned
        record_response(operation, response)
        return response

    def begin_operation(self, stream: Stream, kind: Kind, **fields: Any) -> Operation:
        stream.operations.append(Operation(kind, time.monotonic(), **fields))
        return stream.operations[-1]

    async def send_command(
        self, stream: Stream, kind: Kind, request: str, headers: dict[str, Any] | None = None, offset: int = 0
    ) -> Operation:
        operation = self.begin_operation(stream, kind, offset=offset)
        await self.send_request(operation, request, headers)
        return operation

    async def send_append(
        self, stream: Stream, data: bytes, producer: ProducerTuple | None, uses_batch: bool
    ) -> Operation:
        operation = self.begin_operation(stream, "append", data=data, producer=producer)
        if uses_batch:
            self.batch_items.append((stream, operation, completion := asyncio.Event()))
            await completion.wait()
        else:
            headers = build_append_headers(stream, producer)
            await self.send_request(operation, f"POST /v1/stream/{stream.name}", headers, data)
        return operation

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
            line = {"stream": stream.name, "length": len(operation.data)}
            body += json.dumps(line | build_append_headers(stream, operation.producer)).encode() + b"\n"
            body += operation.data
        batch = Operation("append", time.monotonic())
        response = await self.send_request(batch, "POST /v1/batch", {}, body)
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

    async def send_read(
        self, stream: Stream, offset: int, is_live: bool = False, token: str = ""
    ) -> Operation:
        operation = self.begin_operation(stream, "tail" if is_live else "read", offset=offset)
        query = f"offset={token or offset}" + "&live=long-poll" * is_live
        response = await self.send_request(operation, f"GET /v1/stream/{stream.name}?{query}")
        if operation.is_success:
            operation.data = bytes(response.body)
            if not response.is_complete:
                operation.next_offset = offset + len(operation.data)
                operation.is_up_to_date = operation.is_closed = False
        return operation

    async def read_events(self, stream: Stream, offset: int, duration_seconds: float) -> Operation:
        """Records each event of one SSE response, and returns the last. All start with the request."""
        request, response = Operation("tail", time.monotonic(), offset=offset), Response()
        last_event, data = request, b""
        path = f"GET /v1/stream/{stream.name}?offset={offset}&live=sse"
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(duration_seconds):
                async for _ in self.stream_response(request, response, path, {}, b""):
                    if response.status != 200:
                        continue
                    *events, response.body = response.body.split(b"\n\n")
                    for lines in (event.split(b"\n") for event in events):
                        value = b"\n".join(line[5:] for line in lines if line.startswith(b"data:"))
                        if b"event: data" in lines:
                            data += value
                        elif b"event: control" in lines:
                            last_event = build_event(request, offset, data, json.loads(value))
                            stream.operations.append(last_event)
                            offset, data = offset + len(data), b""
        if response.status >= 400:
            record_response(request, response)
            stream.operations.append(request)
        return last_event

    async def list_page(self, streams: list[Stream], prefix: str, after: str) -> str | None:
        """Records the presence of each of `streams` in the page's range. Returns the next cursor."""
        page = Operation("list", time.monotonic())
        query = {"prefix": prefix, "limit": random.choice([7, 100])} | ({"after": after} if after else {})
        response = await self.send_request(page, f"GET /v1/streams?{urlencode(query)}")
        if not page.is_success or not response.is_complete:
            return None
        answer = json.loads(response.body)
        next_after: str | None = answer["next_after"]
        entries = {entry["name"]: entry for entry in answer["streams"]}
        names = [entry["name"] for entry in answer["streams"]]
        is_ordered = names == sorted(name for name in entries if after < name <= (next_after or "~"))
        for stream in streams:
            is_in_range = stream.name.startswith(prefix) and after < stream.name <= (next_after or "~")
            if is_in_range and not stream.is_name_reused:
                operation = Operation("list", page.start_time, page.end_time, page.endpoint, status=404)
                if entry := entries.get(stream.name):
                    operation.status, operation.next_offset = 200, parse_position(entry["next_offset"])
                    operation.is_up_to_date, operation.is_closed = True, entry["close_reason"] is not None
                operation.code = "" if is_ordered else "malformed: page order"
                stream.operations.append(operation)
        return next_after


def build_event(request: Operation, offset: int, data: bytes, control: dict[str, Any]) -> Operation:
    event = Operation("tail", request.start_time, time.monotonic(), request.endpoint, 200, "", offset, data)
    event.next_offset = parse_position(control["streamNextOffset"])
    event.is_up_to_date, event.is_closed = control.get("upToDate", False), control.get("streamClosed", False)
    return event
