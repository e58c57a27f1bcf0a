"""One seeded history of a reader, which waits for a stream and follows it across outages and faults."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from pathlib import Path

import aiohttp

from driver_process import ClientError, DriverProcess
from proxy import FAULT_PROBABILITY, FaultProxy
from scenario import SHORT_TIMEOUT_SECONDS

APPEND_COUNT = 20
OUTAGE_SECONDS = 3 * SHORT_TIMEOUT_SECONDS
POLL_INTERVAL_SECONDS = 0.02
# Appends divide its characters. The stream stays open, and its last byte could start another character.
CONTENT = "a\r\né€😀".encode() * 40 + b"\xe9"

StreamFollower = Callable[[], Awaitable[bytes]]
"""Waits for the stream, and returns as soon as it has `len(CONTENT)` bytes."""


async def follow_with_driver(command: list[str], mode: str | None) -> bytes:
    async with DriverProcess(command) as driver:
        options = {"token": "reader", "retry_timeout_seconds": SHORT_TIMEOUT_SECONDS, "mode": mode}
        return bytes.fromhex(await driver.execute_command("follow", byte_count=len(CONTENT), **options))


async def follow_with_command_line(program: Path, endpoint: str, name: str) -> bytes:
    arguments = ["tail", name, "--wait", "--offset=now", f"--endpoint={endpoint}"]
    process = await asyncio.create_subprocess_exec(program, *arguments, stdout=asyncio.subprocess.PIPE)
    assert process.stdout
    try:
        return await process.stdout.readexactly(len(CONTENT))
    finally:
        if process.returncode is None:
            process.kill()
        await process.wait()


async def start_reader(proxy: FaultProxy, follow_stream: StreamFollower) -> asyncio.Future[bytes]:
    """Returns when the reader has received a 404, which its second request shows."""
    while True:
        proxy.absence_count = 0
        reader = asyncio.ensure_future(follow_stream())
        while proxy.absence_count < 2 and not reader.done():
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        # On a busy machine, the short retry timeout can end a reader that has not connected yet.
        if not (reader.done() and "retry_timeout" in str(reader.exception())):
            return reader


async def run_reader(
    proxy: FaultProxy, session: aiohttp.ClientSession, url: str, seed: int, follow_stream: StreamFollower
) -> list[str]:
    """Returns the violations. The writes go to `url`, and not through `proxy`."""
    generator = random.Random(seed)
    ends = [*sorted(generator.sample(range(1, len(CONTENT)), APPEND_COUNT)), len(CONTENT)]
    headers = {"Content-Type": "text/plain"}
    proxy.fault_probability = 0
    reader = await start_reader(proxy, follow_stream)
    proxy.fault_probability = FAULT_PROBABILITY
    for index, (start, end) in enumerate(zip([0, *ends], ends, strict=False)):
        # The first outage covers the creation.
        if index in (0, APPEND_COUNT // 2):
            proxy.is_offline = True
            await asyncio.sleep(OUTAGE_SECONDS)
        method = "POST" if index else "PUT"
        await session.request(method, url, headers=headers, data=CONTENT[start:end], raise_for_status=True)
        proxy.is_offline = False
        await asyncio.sleep(generator.uniform(0, 0.2))
    try:
        data = await reader
    except (ClientError, asyncio.IncompleteReadError) as error:
        return [f"the reader has failed: {error}"]
    return [] if data == CONTENT else [f"the reader has received other bytes: {data!r}"]
