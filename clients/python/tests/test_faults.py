import asyncio
import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack

import pytest
from support import FaultProxy, collect_text, get_urls, run_cluster, run_program

from tailwater import AsyncClient, Client, RetryPolicy, RetryTimeoutError, TailwaterError

EXPECTED_TEXT = "".join(f" {index}é€😀\r\n" for index in range(60))


async def copy_text(stream, victim_pid):
    await stream.create()
    text = asyncio.create_task(collect_text(stream.read_text()))
    data = EXPECTED_TEXT.encode()
    async with stream.create_producer() as producer:
        for start in range(0, len(data), 5):
            await producer.submit(data[start : start + 5])
            if victim_pid and start == 400:
                os.kill(victim_pid, signal.SIGKILL)
            if start % 30 == 0:
                await producer.flush()
    return await text


def test_store_and_read_each_byte_once_across_cuts_and_kill(tmp_path):
    generator = random.Random(7)

    async def copy_streams(nodes):
        async with AsyncExitStack() as stack:
            proxies = [
                await stack.enter_async_context(FaultProxy(url, lambda: generator.randrange(4000)))
                for url in get_urls(nodes)
            ]
            client = await stack.enter_async_context(AsyncClient([proxy.url for proxy in proxies]))
            # Eight streams, so that the killed node leads some of their groups.
            victim_pids = [nodes[0]["pid"]] + [None] * 7
            copies = [
                copy_text(client.get_stream(f"cut/{index}"), pid) for index, pid in enumerate(victim_pids)
            ]
            assert await asyncio.gather(*copies) == [EXPECTED_TEXT] * 8
            assert proxies[1].cut_count > 0 and proxies[2].cut_count > 0

    with run_cluster(tmp_path) as nodes:
        asyncio.run(copy_streams(nodes))


def test_report_no_success_without_quorum(tmp_path):
    with run_cluster(tmp_path) as nodes, Client(get_urls(nodes), policy=RetryPolicy(2, 1)) as client:
        run_program("create", "quorum", "--content-type=text/plain", f"--endpoint={nodes[0]['url']}")
        for node in nodes[:2]:
            os.kill(node["pid"], signal.SIGKILL)
        with pytest.raises(RetryTimeoutError), client.get_stream("quorum").create_producer() as producer:
            producer.submit("a")
        assert producer.acknowledged_offset is None


def test_refresh_expired_tokens(tmp_path):
    run_program("keys", "generate", f"--directory={tmp_path}/keys")
    keys_path = tmp_path / "keys/token-keys.json"
    read_token_count = 0
    refresh_event = threading.Event()

    def sign_token(name, operations="write,close"):
        return run_program(
            "token", f"--keys={keys_path}", f"--stream={name}", f"--allow={operations}", "--ttl=4s"
        )

    def get_read_token(name):
        nonlocal read_token_count
        read_token_count += 1
        if read_token_count == 2:
            raise ConnectionError("the token service is unreachable")
        if read_token_count == 3:
            refresh_event.set()
        return sign_token(name, "read")

    with (
        ThreadPoolExecutor() as executor,
        run_cluster(tmp_path / "cluster", f"auth.keys_file={keys_path}") as nodes,
        Client(get_urls(nodes), token=sign_token) as writer,
        Client(get_urls(nodes), token=get_read_token) as reader,
    ):
        stream = writer.get_stream("a")
        stream.create()
        text = executor.submit(lambda: "".join(chunk.data for chunk in reader.get_stream("a").read_text()))
        with stream.create_producer() as producer:
            producer.append("before")
            refresh_event.wait()
            producer.append(" after")
        assert text.result() == "before after"
        with pytest.raises(TailwaterError, match="token_insufficient"):
            reader.get_stream("a").delete()
