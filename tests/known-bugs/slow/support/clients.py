"""HTTP clients. Each returns a response with status 0 after a connection error or a timeout."""

import asyncio
import http.client
import os
import socket
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import TypeVar
from urllib.parse import urlsplit

from cluster_harness import SUBNET
from launcher import Response, read_response, send_request

TEXT_HEADERS = {"Content-Type": "text/plain"}
BINARY_HEADERS = {"Content-Type": "application/octet-stream"}
REQUEST_TIMEOUT_SECONDS = 40
RETRYABLE_STATUSES = (0, 503, 504)
THREAD_STATE = threading.local()

Argument = TypeVar("Argument")
Result = TypeVar("Result")


def send_text_request(method: str, url: str, body: bytes | None = None) -> Response:
    """Uses a new connection."""
    return send_request(method, url, body, TEXT_HEADERS, REQUEST_TIMEOUT_SECONDS)


def send_pooled_request(
    method: str, url: str, body: bytes | None = None, headers: Mapping[str, str] | None = None
) -> Response:
    """Uses the calling thread's persistent connection, and adds no `Content-Type`."""
    parts = urlsplit(url)
    pool = THREAD_STATE.__dict__.setdefault("pool", {})
    connection = pool.pop(parts.netloc, None) or http.client.HTTPConnection(
        parts.netloc, timeout=REQUEST_TIMEOUT_SECONDS
    )
    try:
        connection.request(method, f"{parts.path}?{parts.query}".rstrip("?"), body, headers or {})
        response = read_response(connection)
    except (OSError, http.client.HTTPException):
        connection.close()
        return Response(0, b"")
    pool[parts.netloc] = connection
    return response


def describe_outcome(response: Response) -> str:
    return f"{response.status} {response.headers.get('stream-error-code', '')}".strip()


def require_status(response: Response, *expected_statuses: int) -> Response:
    if response.status not in expected_statuses:
        raise RuntimeError(
            f"status is {response.status}, expected {expected_statuses}: {response.body[:200]!r}"
        )
    return response


def require_success(response: Response) -> Response:
    return require_status(response, 200, 201, 204)


def map_concurrently(
    function: Callable[[Argument], Result], arguments: Iterable[Argument], thread_count: int = 8
) -> list[Result]:
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, arguments))


def create_streams(nodes: Sequence[int], stream_count: int, name_bytes: int) -> None:
    """Creates empty streams with random names of `name_bytes`, over 120 connections."""
    connections = [
        socket.create_connection((f"{SUBNET}.{nodes[index % len(nodes)]}", 4437), 60) for index in range(120)
    ]
    deadline, created_count = time.monotonic() + 150, 0
    while created_count < stream_count:
        if time.monotonic() > deadline:
            raise RuntimeError(f"created_count is {created_count} of {stream_count} at the deadline")
        for connection in connections:
            name = os.urandom(name_bytes // 2).hex()
            head = f"PUT /v1/stream/{name} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n"
            connection.sendall(head.encode())
        for connection in connections:
            created_count += connection.recv(65536).startswith(b"HTTP/1.1 201")
    for connection in connections:
        connection.close()


class EventReader:
    """Collects the lines of one SSE response in a thread."""

    def __init__(self, method: str, url: str, body: str | None = None) -> None:
        parts = urlsplit(url)
        connection = http.client.HTTPConnection(parts.netloc, timeout=300)
        connection.request(method, f"{parts.path}?{parts.query}", body)
        self.response = connection.getresponse()
        if self.response.status != 200:
            raise RuntimeError(f"{method} {url}: status {self.response.status}")
        self.lines: list[bytes] = []
        self.has_ended = False
        threading.Thread(target=self.read_lines, daemon=True).start()

    def read_lines(self) -> None:
        with suppress(OSError, http.client.HTTPException):
            for line in self.response:
                self.lines.append(line)
        self.has_ended = True

    def count_lines(self, text: bytes) -> int:
        return sum(text in line for line in self.lines)


class AsyncClient:
    """Has a pool of HTTP/1.1 connections for each node. A response's body must have a `Content-Length`."""

    def __init__(self) -> None:
        self.pools: dict[int, list[tuple[asyncio.StreamReader, asyncio.StreamWriter]]] = {}

    async def send_empty_request(
        self, node: int, method: str, path: str, headers: Mapping[str, str]
    ) -> Response:
        host, writer, pool = f"{SUBNET}.{node}", None, self.pools.setdefault(node, [])
        fields = {"host": host, "content-length": "0", **headers}
        head = "".join(f"{key}: {value}\r\n" for key, value in fields.items())
        try:
            async with asyncio.timeout(45):
                while pool and pool[-1][0].at_eof():
                    pool.pop()[1].close()
                reader, writer = pool.pop() if pool else await asyncio.open_connection(host, 4437)
                writer.write(f"{method} {path} HTTP/1.1\r\n{head}\r\n".encode())
                lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
                pairs = (line.split(":", 1) for line in lines[1:-2])
                fields = {key.lower(): value.strip() for key, value in pairs}
                body = await reader.readexactly(int(fields["content-length"]))
            if fields.get("connection") != "close":
                pool.append((reader, writer))
                writer = None
            return Response(int(lines[0].split()[1]), body, fields)
        except (OSError, EOFError):
            return Response(0, b"")
        finally:
            if writer:
                writer.close()
