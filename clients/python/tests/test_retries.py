"""Which requests wait for each other, and which failures end an operation. A mock stands for the nodes."""

import asyncio
import json
import math
import re
import socket
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

import aiohttp
import httpx
import pytest
from support import NODE_HEADERS, discard_values

from tailwater import AsyncClient, AsyncStream, RetryPolicy, TailwaterError, _cluster, _connection, _retry
from tailwater._retry_window import RetryWindow
from tailwater._running_producers import poll_until
from tailwater._transport import AiohttpTransport, Request

pytestmark = pytest.mark.anyio

STREAM_HEADERS = NODE_HEADERS | {
    "Stream-First-Offset": "1_1",
    "Stream-Start-Offset": "1_1",
    "Stream-Writer-Timeout": "1",
    "Producer-Expected-Seq": "0",
}
Handler = Callable[[httpx.Request], Awaitable[httpx.Response | None]]


def create_client(
    handle_request: Handler, hosts: str = "a", policy: RetryPolicy | None = None
) -> AsyncClient:
    """A request for a stream succeeds unless `handle_request` returns a response."""

    async def answer_request(request: httpx.Request) -> httpx.Response:
        if not request.url.path.startswith("/v1/stream/"):
            return httpx.Response(404)
        return await handle_request(request) or httpx.Response(204, headers=STREAM_HEADERS)

    http_client = httpx.AsyncClient(transport=httpx.MockTransport(answer_request))
    return AsyncClient([f"http://{host}.test" for host in hosts], http_client=http_client, policy=policy)


def build_refusal(status: int, code: str) -> httpx.Response:
    return httpx.Response(status, headers={"stream-error-code": code})


@pytest.mark.parametrize("slow_method", ["GET", "DELETE"])
async def test_renew_and_close_beside_slow_requests(
    slow_method: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    # No timeout may release a connection.
    monkeypatch.setattr(
        _connection, "RetryState", lambda timeout: _retry.RetryState(timeout, attempt_timeout=600)
    )
    slow_requests: asyncio.Queue[httpx.Request] = asyncio.Queue()
    has_renewed, release = asyncio.Event(), asyncio.Event()

    async def delay_request(request: httpx.Request) -> None:
        if "stream-keep-alive" in request.headers:
            has_renewed.set()
        if request.method == slow_method:
            slow_requests.put_nowait(request)
            await release.wait()

    start_operation = AsyncStream.read_byte_page if slow_method == "GET" else AsyncStream.delete
    async with (
        create_client(delay_request, policy=RetryPolicy(idle_timeout=600)) as client,
        asyncio.timeout(60),
    ):
        operations = asyncio.gather(*(start_operation(client.get_stream(str(index))) for index in range(100)))
        for _ in range(_cluster.POOL_SIZE):
            await slow_requests.get()
        if slow_method == "GET":
            await client.get_stream("answer").create()
        async with client.get_stream("answer").create_producer():
            await has_renewed.wait()
        await client.get_stream("answer").close("cancelled")
        release.set()
        await operations


async def test_renew_beside_producers_of_archived_streams(monkeypatch: pytest.MonkeyPatch) -> None:
    # No timeout may release a connection.
    monkeypatch.setattr(
        _connection, "RetryState", lambda timeout: _retry.RetryState(timeout, attempt_timeout=600)
    )
    slow_requests: asyncio.Queue[httpx.Request] = asyncio.Queue()
    has_renewed, release = asyncio.Event(), asyncio.Event()

    async def delay_lookup(request: httpx.Request) -> None:
        if "stream-keep-alive" in request.headers:
            has_renewed.set()
        if "archived" in request.url.path:
            slow_requests.put_nowait(request)
            await release.wait()

    async with (
        create_client(delay_lookup, policy=RetryPolicy(idle_timeout=600)) as client,
        asyncio.timeout(60),
    ):
        producers = [client.get_stream(f"archived-{index}").create_producer() for index in range(100)]
        appends = asyncio.gather(*(producer.append("question") for producer in producers))
        for _ in range(_cluster.POOL_SIZE):
            await slow_requests.get()
        stream = client.get_stream("answer")
        await stream.create(writer_timeout_seconds=1)
        async with stream.create_producer():
            await has_renewed.wait()
        release.set()
        await appends


async def test_renew_stream_that_is_created_inside_block() -> None:
    has_checked, has_renewed = asyncio.Event(), asyncio.Event()

    async def create_after_first_check(request: httpx.Request) -> httpx.Response | None:
        if "stream-keep-alive" in request.headers:
            has_renewed.set()
        if has_checked.is_set():
            return None
        if "incarnation" in request.url.params:
            return httpx.Response(200, headers={"stream-creation-token": "1"})
        has_checked.set()
        return build_refusal(404, "stream_not_found")

    async with create_client(create_after_first_check) as client, client.get_stream("a").create_producer():
        await asyncio.wait_for(has_renewed.wait(), 60)


async def test_wait_for_creation_across_outage() -> None:
    refusals = [build_refusal(404, "stream_not_found"), *(build_refusal(503, "no_leader") for _ in range(3))]

    async def refuse_request(_: httpx.Request) -> httpx.Response | None:
        return refusals.pop(0) if refusals else None

    async with create_client(refuse_request, policy=RetryPolicy(retry_timeout=0.001)) as client:
        assert (await client.get_stream("a").wait_for_creation()).next_offset == "1_1"


@pytest.mark.parametrize("is_busy", [True, False])
async def test_leave_endpoint_after_timeout_only_if_silent(
    is_busy: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_cluster, "MAX_BUSY_SILENCE_SECONDS", 600 if is_busy else 0)
    hosts: list[str] = []

    async def fail_second_append(request: httpx.Request) -> None:
        if request.method == "POST":
            hosts.append(request.url.host)
            if len(hosts) == 2:
                raise TimeoutError

    async with create_client(fail_second_append, "ab") as client:
        producer = client.get_stream("a").create_producer()
        for value in "abc":
            await producer.append(value)
    assert [host == hosts[0] for host in hosts] == [True, True, is_busy, is_busy]


async def test_refuse_synchronous_token_function() -> None:
    async with AsyncClient(["http://a.test"], token=lambda _: "token") as client:
        with pytest.raises(TailwaterError, match="async token function"):
            await client.get_stream("a").get_info()


async def test_repeat_large_appends_one_at_a_time_after_timeout() -> None:
    attempted_sequences, stored_sequences, early_retries = {0}, set(), []
    has_all_appends = asyncio.Event()

    async def fail_first_attempts(request: httpx.Request) -> None:
        sequence = int(request.headers.get("producer-seq", 0))
        is_first_attempt = sequence not in attempted_sequences
        attempted_sequences.add(sequence)
        if sequence and not is_first_attempt and sequence - 1 not in stored_sequences:
            early_retries.append(sequence)
        if len(attempted_sequences) == 5:
            has_all_appends.set()
        if sequence:
            await has_all_appends.wait()
        await asyncio.sleep(0.05)
        if is_first_attempt:
            raise TimeoutError
        stored_sequences.add(sequence)

    async with create_client(fail_first_attempts) as client:
        producer = client.get_stream("a").create_producer()
        await producer.append("a")
        await asyncio.gather(*(producer.append(bytes(1 << 20)) for _ in range(4)))
    assert (early_retries, len(stored_sequences)) == ([], 5)


async def test_limit_bytes_of_many_producers_after_timeout() -> None:
    attempted_paths: set[str] = set()
    retry_count, early_retry_count, has_acknowledgement = 0, 0, False

    async def fail_first_attempts(request: httpx.Request) -> None:
        nonlocal retry_count, early_retry_count, has_acknowledgement
        if "producer-seq" not in request.headers:
            return
        if request.url.path not in attempted_paths:
            attempted_paths.add(request.url.path)
            raise TimeoutError
        retry_count += 1
        early_retry_count += not has_acknowledgement
        await asyncio.sleep(0 if has_acknowledgement else 0.5)
        has_acknowledgement = True

    async with create_client(fail_first_attempts) as client:
        producers = [client.get_stream(str(index)).create_producer() for index in range(20)]
        await asyncio.gather(*(producer.append(bytes(600_000)) for producer in producers))
    assert (early_retry_count, retry_count) == (1, 20)


async def test_repeat_small_append_beside_stalled_large_ones() -> None:
    attempted_paths: set[str] = set()
    has_retry, large_retry_count = asyncio.Event(), 0

    async def stall_large_retries(request: httpx.Request) -> None:
        nonlocal large_retry_count
        if "producer-seq" not in request.headers:
            return
        if request.url.path not in attempted_paths:
            attempted_paths.add(request.url.path)
            raise TimeoutError
        if request.content != b"word":
            large_retry_count += 1
            has_retry.set()
            await asyncio.Event().wait()

    async with create_client(stall_large_retries, "ab") as client:
        # The second attempt of this value may take over two minutes.
        await client.get_stream("file").create_producer().submit(bytes(8_000_000))
        await has_retry.wait()
        await asyncio.wait_for(client.get_stream("chat").create_producer().append("word"), 30)
        assert large_retry_count == 1
        await discard_values(client)


async def test_repeat_append_beside_groups_without_quorum() -> None:
    value_bytes = 600_000
    attempted_paths: set[str] = set()
    stalled_paths: set[str] = set()

    async def stall_requests(request: httpx.Request) -> httpx.Response | None:
        path, is_append = request.url.path, "producer-seq" in request.headers
        if is_append and path not in attempted_paths:
            attempted_paths.add(path)
            raise TimeoutError
        if "stalled" not in path or path not in attempted_paths:
            return None
        stalled_paths.add(path)
        if not is_append:
            return build_refusal(503, "no_leader")
        await asyncio.Event().wait()
        return None

    async with create_client(stall_requests, "abc") as client:
        for index in range(20):
            await client.get_stream(f"stalled-{index}").create_producer().submit(bytes(value_bytes))
        await poll_until(lambda: len(stalled_paths) == 20, time.monotonic() + 30)
        producer = client.get_stream("healthy").create_producer()
        await asyncio.wait_for(producer.append(bytes(value_bytes)), 15)
        await discard_values(client)


async def test_batch_keep_alives_of_appends_that_have_timed_out() -> None:
    batches: list[list[dict[str, object]]] = []

    def answer_request(request: httpx.Request) -> httpx.Response:
        if request.url.path != "/v1/batch":
            assert not batches or request.method != "HEAD"
            return httpx.Response(204 if "/v1/stream/" in request.url.path else 404, headers=STREAM_HEADERS)
        batches.append([json.loads(line) for line in re.findall(rb"\{.*\}", request.content)])
        if len(batches) == 1:
            raise TimeoutError
        results = [
            {"index": index, "status": 200, "stream-next-offset": "1_1"} for index in range(len(batches[-1]))
        ]
        return httpx.Response(200, content="".join(f"{json.dumps(result)}\n" for result in results))

    http_client = httpx.AsyncClient(transport=httpx.MockTransport(answer_request))
    async with AsyncClient(["http://a.test", "http://b.test"], http_client=http_client) as client:
        producers = [client.get_stream(str(index)).create_producer() for index in range(100)]
        await poll_until(lambda: all(producer._is_bound for producer in producers), math.inf)
        await asyncio.gather(*(producer.append("x" * 1100) for producer in producers))
    assert [("stream-keep-alive" in item, item["length"]) for item in batches[1]] == [(True, 0)] * 100


@pytest.mark.parametrize("attempt_seconds", [0, 20])
async def test_refresh_token_that_has_expired_during_its_attempt(
    attempt_seconds: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = SimpleNamespace(monotonic=lambda: start_time + attempt_count * attempt_seconds)
    start_time, attempt_count = time.monotonic(), 0
    monkeypatch.setattr(_retry, "time", clock)

    async def fetch_token(_: str) -> str:
        return "token"

    def refuse_token(_: httpx.Request) -> httpx.Response:
        nonlocal attempt_count
        attempt_count += 1
        return build_refusal(401, "token_expired")

    http_client = httpx.AsyncClient(transport=httpx.MockTransport(refuse_token))
    policy = RetryPolicy(retry_timeout=70)
    async with AsyncClient(
        ["http://a.test"], token=fetch_token, http_client=http_client, policy=policy
    ) as client:
        with pytest.raises(TailwaterError, match="token_expired"):
            await client.get_stream("a").get_info()
    assert attempt_count == (4 if attempt_seconds else 2)


async def test_count_only_waits_without_progress_against_retry_timeout() -> None:
    admitted_indexes: asyncio.Queue[int] = asyncio.Queue()
    window = RetryWindow(admitted_indexes.put_nowait)
    states = [_retry.RetryState(timeout) for timeout in (600, 600, 0.01)]
    for index, state in enumerate(states):
        window.add_waiter(index, 1 << 20, state)
    assert [await admitted_indexes.get(), await admitted_indexes.get()] == [0, 2]
    start_time = states[1].start_time
    window.finish_attempt(0, 1 << 20, True)
    window.finish_attempt(2, 1 << 20, False)
    assert await admitted_indexes.get() == 1
    assert states[1].start_time > start_time


async def test_fail_waiting_retries_at_closure_of_client() -> None:
    attempted_paths: set[str] = set()
    has_retry = asyncio.Event()

    async def stall_retries(request: httpx.Request) -> None:
        if request.url.path in attempted_paths and "producer-seq" in request.headers:
            has_retry.set()
            await asyncio.Event().wait()
        if "producer-seq" in request.headers:
            attempted_paths.add(request.url.path)
            raise TimeoutError

    async with create_client(stall_retries, "ab") as client:
        producers = [client.get_stream(str(index)).create_producer() for index in range(4)]
        tasks = [asyncio.create_task(producer.append(bytes(600_000))) for producer in producers]
        await has_retry.wait()
        await client.close(timeout_seconds=0)
    errors = await asyncio.gather(*tasks, return_exceptions=True)
    assert all(isinstance(error, TailwaterError) for error in errors)


def test_start_retry_timeout_at_first_failure() -> None:
    state = _retry.RetryState(60, start_time=time.monotonic() - 100)
    state.take_delay(ConnectionError(), 1)
    assert not state.exceeds_timeout()


@pytest.mark.parametrize("body_bytes", [100_000, 1 << 20])
async def test_discard_unsent_bytes_of_abandoned_request(
    body_bytes: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    def create_socket(_: object) -> socket.socket:
        connection = socket.socket()
        for option in (socket.SO_SNDBUF, socket.SO_RCVBUF):
            connection.setsockopt(socket.SOL_SOCKET, option, 4096)
        return connection

    monkeypatch.setattr(aiohttp, "TCPConnector", partial(aiohttp.TCPConnector, socket_factory=create_socket))
    body, listener = bytes(body_bytes), create_socket(None)
    listener.bind(("127.0.0.1", 0))
    connections: asyncio.Queue[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = asyncio.Queue()
    transport = AiohttpTransport(None)
    async with await asyncio.start_server(
        lambda *pair: connections.put_nowait(pair), sock=listener, limit=1024
    ) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        request = asyncio.create_task(
            transport.open_response(url, Request("POST", "/", {}, body), 600, 600).__aenter__()
        )
        reader, writer = await connections.get()
        await reader.readexactly(1000)
        request.cancel()
        await asyncio.wait([request])
        byte_count = 0
        with suppress(ConnectionResetError):
            while data := await reader.read(1 << 20):
                byte_count += len(data)
        assert byte_count < len(body) * 3 // 4
        writer.close()
    await transport.close()


async def test_wait_for_held_request_after_a_node_has_ended_the_tail() -> None:
    request_count = 0

    async def hold_second_request(request: httpx.Request) -> httpx.Response:
        nonlocal request_count
        request_count += 1
        if request_count == 2:
            await asyncio.sleep(_retry.FIRST_ATTEMPT_TIMEOUT_SECONDS + 0.5)
        is_closed = "true" if request_count > 1 else "false"
        body = f'event: control\ndata:{{"streamNextOffset": "1_0", "streamClosed": {is_closed}}}\n\n'
        return httpx.Response(200, headers={"Content-Type": "text/event-stream"}, text=body)

    async with create_client(hold_second_request) as client, asyncio.timeout(60):
        chunks = [chunk async for chunk in client.get_stream("chat").read_bytes()]
    assert (request_count, chunks[-1].close_reason) == (2, "completed")
