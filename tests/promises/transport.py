"""An HTTP/1.1 client that sends each request once, by default to a random node. It never retries."""

import asyncio
import contextlib
import random
import socket
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncGenerator
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

from history import Operation

TRANSPORT_ERRORS = (OSError, asyncio.IncompleteReadError)
CONNECT_TIMEOUT_SECONDS = 2
MAX_IDLE_CONNECTION_COUNT = 200
WRITE_CHUNK_BYTES = 128 << 10
SLOW_READ_PROBABILITY = 0.2
SLOW_READ_MIN_BYTES = 64 << 10
"""Only a response that has reached this size is read slowly."""
SLOW_READ_BUFFER_BYTES = 128 << 10
SLOW_READ_DELAYS_SECONDS = [0.1] * 5 + [1.0]
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass
class Request:
    line: str
    """The method and the path."""
    headers: dict[str, Any] = field(default_factory=dict)
    body: bytes = b""
    delay_seconds: float = 0
    """For how long the client withholds the last byte, which makes the request arrive late."""
    endpoint: str = ""
    """If this node refuses the connection, the request gets no answer."""


@dataclass
class Response:
    status: int = 0
    headers: dict[str, str] = field(default_factory=dict)
    body: bytearray = field(default_factory=bytearray)
    is_complete: bool = False
    is_timeout: bool = False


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


class Transport:
    def __init__(self, endpoints: list[str], headers: dict[str, str]) -> None:
        self.endpoints, self.headers = endpoints, headers
        self.idle_connections: dict[str, list[Connection]] = defaultdict(list)
        self.tls_context = ssl.create_default_context() if endpoints[0].startswith("https:") else None

    async def open_connection(self, endpoint: str) -> Connection:
        while self.idle_connections[endpoint]:
            reader, writer = self.idle_connections[endpoint].pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()
        address = urlsplit(endpoint)
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            return await asyncio.open_connection(address.hostname, address.port, ssl=self.tls_context)

    async def connect_to_node(self, endpoint: str) -> tuple[str, Connection]:
        """Without `endpoint`, it tries random nodes until one accepts."""
        if endpoint:
            return endpoint, await self.open_connection(endpoint)
        while True:
            endpoint = random.choice(self.endpoints)
            with contextlib.suppress(OSError):
                return endpoint, await self.open_connection(endpoint)
            await asyncio.sleep(0.05)

    async def stream_response(
        self, operation: Operation, request: Request, response: Response
    ) -> AsyncGenerator[None, None]:
        """Yields once it is connected, and whenever `response.body` has grown."""
        try:
            operation.endpoint, (reader, writer) = await self.connect_to_node(request.endpoint)
        except OSError:
            yield
            return
        operation.excused_seconds = time.monotonic() - operation.start_time + request.delay_seconds
        headers = {"host": urlsplit(operation.endpoint).netloc, "content-length": len(request.body)}
        lines = (f"{name}: {value}\r\n" for name, value in (headers | self.headers | request.headers).items())
        message = (
            f"{request.line} HTTP/1.1\r\n{''.join(lines)}\r\n".encode() + request.body[:WRITE_CHUNK_BYTES]
        )
        read_delays = SLOW_READ_DELAYS_SECONDS * (random.random() < SLOW_READ_PROBABILITY)
        upload, received_bytes, is_reusable = None, 0, True
        try:
            yield
            if request.delay_seconds:
                writer.write(message[:-1])
                await asyncio.sleep(request.delay_seconds)
                message = message[-1:]
            writer.write(message)
            # A refusal can arrive before the body is sent.
            if len(request.body) > WRITE_CHUNK_BYTES:
                upload = asyncio.create_task(
                    write_chunks(writer, memoryview(request.body)[WRITE_CHUNK_BYTES:])
                )
            status_line, *fields = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")[:-2]
            response.status = int(status_line.split()[1])
            for name, _, value in (line.partition(":") for line in fields):
                response.headers[name.lower()] = value.strip()
            if not request.line.startswith("HEAD"):
                async for piece in read_body(reader, response.headers):
                    response.body += piece
                    received_bytes += len(piece)
                    yield
                    if read_delays and received_bytes >= SLOW_READ_MIN_BYTES and not writer.is_closing():
                        option = socket.SOL_SOCKET, socket.SO_RCVBUF, SLOW_READ_BUFFER_BYTES
                        writer.get_extra_info("socket").setsockopt(*option)
                        is_reusable = False
                        operation.excused_seconds += read_delays[-1]
                        await asyncio.sleep(read_delays.pop())
            response.is_complete = True
        except TRANSPORT_ERRORS:
            pass
        finally:
            idle_connections = self.idle_connections[operation.endpoint]
            is_reusable &= response.is_complete and response.headers.get("connection") != "close"
            if upload and upload.cancel():
                is_reusable = False
            if is_reusable and len(idle_connections) < MAX_IDLE_CONNECTION_COUNT:
                idle_connections.append((reader, writer))
            else:
                writer.transport.abort()

    async def stream_events(
        self, operation: Operation, request: Request, response: Response
    ) -> AsyncGenerator[tuple[bytes, bytes], None]:
        """Yields the type and the data of each complete SSE event. A refusal stays in `response`."""
        async with contextlib.aclosing(self.stream_response(operation, request, response)) as pieces:
            async for _ in pieces:
                if response.status != 200:
                    continue
                *events, response.body = response.body.split(b"\n\n")
                for lines in (bytes(event).split(b"\n") for event in events):
                    types = [line[6:].strip() for line in lines if line.startswith(b"event:")]
                    if values := [line[5:] for line in lines if line.startswith(b"data:")]:
                        yield b"".join(types), b"\n".join(values)
