"""A `tailwater dev` cluster, and a proxy that cuts connections."""

import asyncio
import math
import os
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from launcher import run_dev_cluster
from yarl import URL

from tailwater import AsyncClient, TailwaterError

PROGRAM = os.environ.get("TEST_PROGRAM", Path(__file__).parents[3] / "target/debug/tailwater")
# Suffices as a mock's answer to a lookup, a creation or an append.
NODE_HEADERS = {
    "Stream-Next-Offset": "1_1",
    "Stream-Incarnation": "1",
    "Stream-Barrier-Index": "0",
    "Stream-Creation-Token": "1",
}
ALL_OPERATIONS = "read,write,close,delete,admin,routes"


def run_program(*arguments):
    return subprocess.check_output([PROGRAM, *arguments], text=True).strip()


@contextmanager
def run_cluster(directory, *settings, options=()):
    """Yields the nodes, each with `url` and `pid`."""
    with run_dev_cluster(PROGRAM, directory, 16, ["node.threads=2", *settings], options) as cluster:
        yield cluster["nodes"]


@contextmanager
def run_tls_cluster(directory):
    """Yields the nodes and a token for all operations. The certificate authority is `keys/ca.pem`."""
    keys = directory / "keys"
    run_program("keys", "generate", f"--directory={keys}")
    token = run_program("token", f"--keys={keys}/token-keys.json", "--all", f"--allow={ALL_OPERATIONS}")
    settings = [
        f"auth.keys_file={keys}/token-keys.json",
        f"http.tls_certificate={keys}/http.pem",
        f"http.tls_key={keys}/http-key.pem",
    ]
    options = [f"--ca-file={keys}/ca.pem", f"--token={token}"]
    with run_cluster(directory / "cluster", *settings, options=options) as nodes:
        yield nodes, token


def get_urls(nodes):
    return [node["url"] for node in nodes]


def read_text(stream, offset="-1"):
    return "".join(chunk.data for chunk in stream.read_text(offset, live=False))


async def collect_text(reader):
    return "".join([chunk.data async for chunk in reader])


async def discard_values(client: AsyncClient) -> None:
    """Closes `client` without waiting for its unacknowledged values."""
    with pytest.raises(TailwaterError, match="values_not_stored"):
        await client.close(timeout_seconds=0)


class FaultProxy:
    """A TCP proxy that cuts each connection after `get_byte_limit()` response bytes."""

    def __init__(self, target_url, get_byte_limit=lambda: math.inf):
        self.cut_count = 0
        self.silenced_writers = set()
        self._port = urlsplit(target_url).port
        self._get_byte_limit = get_byte_limit
        self._generation = 0

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._forward_connection, "127.0.0.1", 0)
        self.url = f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *_):
        self._server.close()

    def silence_connections(self):
        """The open connections stay open, but deliver no more response bytes."""
        self._generation += 1

    async def _forward_connection(self, client_reader, client_writer):
        generation, remaining_byte_count = self._generation, self._get_byte_limit()
        with suppress(OSError, asyncio.CancelledError):
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", self._port)
            request_task = asyncio.create_task(self._forward_requests(client_reader, node_writer))
            while remaining_byte_count >= 0 and (data := await node_reader.read(65536)):
                if generation == self._generation:
                    client_writer.write(data[: min(len(data), remaining_byte_count)])
                    remaining_byte_count -= len(data)
                else:
                    self.silenced_writers.add(client_writer)
            self.cut_count += remaining_byte_count < 0
            request_task.cancel()
        client_writer.close()

    @staticmethod
    async def _forward_requests(client_reader, node_writer):
        with suppress(OSError, asyncio.CancelledError):
            while data := await client_reader.read(65536):
                node_writer.write(data)
        node_writer.close()


class HttpProxy:
    """An HTTP proxy that records its requests.

    `handle_request` receives each request and a function that forwards it, and returns the response.
    """

    def __init__(self, target_url, handle_request=lambda _, forward_request: forward_request()):
        self.requests = []
        self.handle_request = handle_request
        self._target_url = target_url

    async def __aenter__(self):
        self._session = aiohttp.ClientSession(skip_auto_headers=["Content-Type"])
        self._server = RawTestServer(self._record_request)
        await self._server.start_server()
        self.url = f"http://127.0.0.1:{self._server.port}"
        return self

    async def __aexit__(self, *_):
        await self._server.close()
        await self._session.close()

    def get_requests(self, method):
        return [request for request in self.requests if request.method == method]

    async def _record_request(self, request):
        self.requests.append(request)
        # Like nginx, this answers 413 to a body above 1 MiB.
        body = await request.read()

        async def forward_request():
            url = URL(self._target_url + request.rel_url.raw_path_qs, encoded=True)
            async with self._session.request(
                request.method, url, headers=request.headers, data=body
            ) as response:
                headers = response.headers.copy()
                for name in ("Content-Length", "Transfer-Encoding"):
                    headers.pop(name, None)
                return web.Response(status=response.status, headers=headers, body=await response.read())

        return await self.handle_request(request, forward_request)


async def create_streams(client, prefix, stream_count):
    streams = [client.get_stream(f"{prefix}/{index}") for index in range(stream_count)]
    await asyncio.gather(*(stream.create() for stream in streams))
    return streams


async def read_streams(endpoints, streams):
    async with AsyncClient(endpoints) as client:
        return [
            await collect_text(client.get_stream(stream.name).read_text(live=False)) for stream in streams
        ]
