import asyncio
import ssl
from collections import Counter

import httpx
import pytest
from aiohttp import web
from support import (
    NODE_HEADERS,
    HttpProxy,
    collect_text,
    create_streams,
    discard_values,
    get_urls,
    read_streams,
    run_program,
    run_tls_cluster,
)

from tailwater import (
    AsyncClient,
    FencedError,
    ProducerIdentity,
    RetryPolicy,
    RetryTimeoutError,
    StreamClosedError,
    TailwaterError,
)
from tailwater._cluster import POOL_SIZE

pytestmark = pytest.mark.anyio


async def append_names(streams):
    return await asyncio.gather(*(stream.create_producer().append(stream.name) for stream in streams))


async def test_send_concurrent_appends_in_few_requests(endpoints):
    async with HttpProxy(endpoints[0]) as proxy, AsyncClient([proxy.url]) as client:
        streams = await create_streams(client, 'batch "ü"', 1100)
        await append_names(streams)
        assert len(proxy.get_requests("POST")) < 20
    assert await read_streams(endpoints, streams[::50]) == [stream.name for stream in streams[::50]]


async def test_send_backlog_in_batches_below_bulk_size(endpoints):
    async with HttpProxy(endpoints[0]) as proxy, AsyncClient([proxy.url]) as client:
        streams = await create_streams(client, "large", 40)
        await asyncio.gather(*(stream.create_producer().append("x" * 70_000) for stream in streams))
    assert 256 * 1024 < max(request.content_length for request in proxy.get_requests("POST")) <= 512 * 1024


async def test_report_outcome_of_each_item(endpoints):
    async with AsyncClient(endpoints) as client:
        streams = await create_streams(client, "outcome", 3)
        producers = [stream.create_producer(identity=ProducerIdentity("writer", 1)) for stream in streams]
        await asyncio.gather(*(producer.append("a") for producer in producers))
        closure = await streams[1].close("cancelled")
        await streams[2].create_producer(identity=ProducerIdentity("writer", 2)).append("c")
        producers.append(client.get_stream("missing").create_producer())
        offset, closed, fenced, missing = await asyncio.gather(
            *(producer.append("b") for producer in producers), return_exceptions=True
        )
    assert offset.endswith("_0000000000000002")
    assert isinstance(closed, StreamClosedError) and closed.closure == closure
    assert isinstance(fenced, FencedError) and fenced.current_epoch == 2
    assert (missing.status, missing.code) == (404, "stream_not_found")
    assert await read_streams(endpoints, streams) == ["ab", "a", "ac"]


async def test_merge_only_unsent_values(endpoints):
    is_stored, is_released = asyncio.Event(), asyncio.Event()

    async def lose_first_response(request, forward_request):
        response = await forward_request()
        if request.method != "POST" or is_released.is_set():
            return response
        is_stored.set()
        await is_released.wait()
        return web.Response(status=504)

    async with HttpProxy(endpoints[0], lose_first_response) as proxy, AsyncClient([proxy.url]) as client:
        streams = await create_streams(client, "backlog", 1)
        producer = streams[0].create_producer()
        await producer.submit("first")
        await is_stored.wait()
        for _ in range(500):
            await producer.submit("x")
        is_released.set()
        await producer.flush()
    appends = {
        (request.headers["Producer-Seq"], request.content_length) for request in proxy.get_requests("POST")
    }
    assert appends == {("0", 5), ("1", 500)}
    assert await read_streams(endpoints, streams) == ["first" + "x" * 500]


@pytest.mark.parametrize("fault", ["truncated", "page", "empty", "403", "404", "413", "502"])
async def test_store_each_item_once_after_faulty_batch_response(endpoints, fault):
    fault_count = 0

    async def replace_response(request, forward_request):
        nonlocal fault_count
        if request.path == "/v1/routes":
            # Without the route map, all appends share one batch.
            return web.Response(status=404)
        if request.path != "/v1/batch" or (fault_count and not fault.startswith("4")):
            return await forward_request()
        fault_count += 1
        if fault.isdecimal():
            return web.Response(status=int(fault))
        body = (await forward_request()).body
        return web.Response(body={"truncated": body[: len(body) // 3], "page": b"<p>\n", "empty": b""}[fault])

    async with HttpProxy(endpoints[0], replace_response) as proxy, AsyncClient([proxy.url]) as client:
        streams = await create_streams(client, fault, 10)
        await append_names(streams)
    assert fault_count == 1
    assert await read_streams(endpoints, streams) == [stream.name for stream in streams]


@pytest.mark.parametrize("operation", ["create", "append"])
async def test_bound_concurrent_requests(operation):
    request_counts, max_request_counts = Counter(), Counter()

    async def count_request(request):
        if request.method != "GET":
            pool = "append" if request.method == "POST" else "other"
            request_counts[pool] += 1
            max_request_counts[pool] = max(max_request_counts[pool], request_counts[pool])
            await asyncio.sleep(0.01)
            request_counts[pool] -= 1
        return httpx.Response(200, headers=NODE_HEADERS)

    async def get_token(name):
        return name

    http_client = httpx.AsyncClient(transport=httpx.MockTransport(count_request))
    async with AsyncClient(["http://127.0.0.1"], token=get_token, http_client=http_client) as client:
        if operation == "create":
            await create_streams(client, "pool", 200)
        else:
            await append_names([client.get_stream(str(index)) for index in range(200)])
    assert max_request_counts == Counter(other=POOL_SIZE, append=POOL_SIZE if operation == "append" else 0)


async def test_fail_waiting_appends_when_client_closes(endpoints):
    has_request = asyncio.Event()

    async def hold_request(*_):
        has_request.set()
        await asyncio.Future()

    async with HttpProxy(endpoints[0], hold_request) as proxy:
        async with AsyncClient([proxy.url]) as client:
            producer = client.get_stream("held").create_producer()
            await producer.submit("a")
            await has_request.wait()
            await discard_values(client)
        with pytest.raises(TailwaterError, match="_closed"):
            await producer.flush()


async def test_use_token_of_each_stream_over_tls(tmp_path):
    async def sign_token(name):
        arguments = f"--keys={tmp_path}/keys/token-keys.json", f"--stream={name}", "--allow=read,write"
        return run_program("token", *arguments)

    with run_tls_cluster(tmp_path) as (nodes, _):
        context = ssl.create_default_context(cafile=tmp_path / "keys/ca.pem")
        async with AsyncClient(get_urls(nodes), token=sign_token, ssl_context=context) as client:
            streams = await create_streams(client, "scoped", 8)
            await append_names(streams)
            for stream in streams:
                assert await collect_text(stream.read_text(live=False)) == stream.name
        async with AsyncClient(get_urls(nodes), policy=RetryPolicy(retry_timeout=0)) as client:
            with pytest.raises(RetryTimeoutError, match="CERTIFICATE_VERIFY_FAILED"):
                await client.get_stream("untrusted").create()


async def test_send_stored_names_in_a_batch(endpoints):
    async with HttpProxy(endpoints[0]) as proxy, AsyncClient([proxy.url]) as client:
        streams = [client.get_stream(f"slashes/{index}{'/' * (1 + index % 2)}") for index in range(20)]
        await asyncio.gather(*(stream.create() for stream in streams))
        await append_names(streams)
        assert len(proxy.get_requests("POST")) < len(streams)
    assert await read_streams(endpoints, streams) == [stream.name for stream in streams]
