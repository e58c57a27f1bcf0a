"""A `tailwater dev` cluster, and a proxy that cuts connections."""

import asyncio
import json
import math
import os
import socket
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

PROGRAM = os.environ.get("TEST_PROGRAM", Path(__file__).parents[3] / "target/debug/tailwater")
# The range and the locking convention of tests/official-client/dev-cluster.js.
FIRST_PORTS = range(31_000, 32_000, 20)


def run_program(*arguments):
    return subprocess.check_output([PROGRAM, *arguments], text=True).strip()


def reserve_ports():
    for port in FIRST_PORTS:
        with suppress(OSError):
            return port, socket.create_server(("127.0.0.1", port + FIRST_PORTS.step - 1))
    raise AssertionError(f"no free port range in {FIRST_PORTS}")


@contextmanager
def run_cluster(directory, *settings):
    """Yields the nodes, each with `url` and `pid`."""
    port, lock = reserve_ports()
    command = [
        PROGRAM,
        "dev",
        f"--port={port}",
        "--groups=16",
        f"--data-dir={directory}",
        "--exit-with-stdin",
    ]
    command += [f"--set={setting}" for setting in ("node.threads=2", *settings)]
    with lock, subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True) as process:
        try:
            while not (directory / "cluster.json").exists():
                assert process.poll() is None, "tailwater dev exited"
                time.sleep(0.02)
            yield json.loads((directory / "cluster.json").read_text())["nodes"]
        finally:
            process.terminate()
            process.wait()


def get_urls(nodes):
    return [node["url"] for node in nodes]


async def collect_text(reader):
    return "".join([chunk.data async for chunk in reader])


class FaultProxy:
    """A TCP proxy that cuts each connection after `get_byte_limit()` response bytes."""

    def __init__(self, target_url, get_byte_limit=lambda: math.inf):
        self.cut_count = 0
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
            self.cut_count += remaining_byte_count < 0
            request_task.cancel()
        client_writer.close()

    @staticmethod
    async def _forward_requests(client_reader, node_writer):
        with suppress(OSError, asyncio.CancelledError):
            while data := await client_reader.read(65536):
                node_writer.write(data)
        node_writer.close()
