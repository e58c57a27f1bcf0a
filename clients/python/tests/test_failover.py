import asyncio
import json

import pytest
from aiohttp import web
from support import NODE_HEADERS, FaultProxy, HttpProxy, collect_text, create_streams, read_streams

from tailwater import AsyncClient, ResponseError, RetryPolicy, RetryTimeoutError

pytestmark = pytest.mark.anyio

# A client that depended on `idle_timeout` to leave a silent connection would hang.
LONG_IDLE_POLICY = RetryPolicy(idle_timeout=3600)


def build_problem(status, code, headers=None):
    body = json.dumps({"code": code, "detail": "", "status": status}).encode()
    return web.Response(status=status, headers=headers, body=body, content_type="application/problem+json")


@pytest.mark.parametrize("status", [500, 520, 521, 522, 524])
async def test_retry_after_proxy_error(endpoints, status):
    failed_methods = set()

    async def fail_first_request(request, forward_request):
        response = await forward_request()
        if request.method in failed_methods or not request.path.startswith("/v1/stream/"):
            return response
        failed_methods.add(request.method)
        return web.Response(status=status, body=b'{"title":"proxy"}', content_type="application/problem+json")

    async with HttpProxy(endpoints[0], fail_first_request) as proxy, AsyncClient([proxy.url]) as client:
        [stream] = await create_streams(client, f"proxy/{status}", 1)
        async with stream.create_producer() as producer:
            await producer.append("once")
        assert await collect_text(stream.read_text()) == "once"
    assert failed_methods == {"HEAD", "PUT", "POST", "GET"}


async def test_report_corruption_without_retry(endpoints):
    async def refuse_request(*_):
        return build_problem(500, "storage_corrupt")

    async with HttpProxy(endpoints[0], refuse_request) as proxy, AsyncClient([proxy.url]) as client:
        with pytest.raises(ResponseError, match="storage_corrupt"):
            await collect_text(client.get_stream("corrupt").read_text())
    assert len(proxy.requests) == 1


async def test_prefer_retry_after_ms_and_report_connection_states(endpoints):
    delays = [
        {"Retry-After": "3600", "Retry-After-Ms": "1"},
        None,
        {"Retry-After": "0", "Retry-After-Ms": "3600000"},
    ]

    async def refuse_request(request, forward_request):
        headers = request.method == "POST" and delays.pop(0)
        return build_problem(503, "overloaded", headers) if headers else web.Response(headers=NODE_HEADERS)

    states = []
    async with HttpProxy(endpoints[0], refuse_request) as proxy, AsyncClient([proxy.url]) as client:
        stream = client.get_stream("states", on_connection_state=states.append)
        assert stream.connection_state == "connecting"
        producer = stream.create_producer()
        await producer.append("a")
        assert stream.connection_state == "connected"
        with pytest.raises(RetryTimeoutError):
            await producer.append("b")
    assert states == ["connected", "reconnecting", "connected", "reconnecting", "disconnected"]


async def test_retry_unanswered_deletion_before_idle_timeout(endpoints):
    is_deleted = asyncio.Event()

    async def delay_first_deletion(request, forward_request):
        if request.method == "DELETE" and len(proxy.get_requests("DELETE")) == 1:
            await is_deleted.wait()
        return await forward_request()

    async with (
        HttpProxy(endpoints[0], delay_first_deletion) as proxy,
        AsyncClient([proxy.url], policy=LONG_IDLE_POLICY) as client,
    ):
        [stream] = await create_streams(client, "silent-deletion", 1)
        try:
            await asyncio.wait_for(stream.delete(), 60)
        finally:
            is_deleted.set()
        assert await stream.get_info() is None


async def test_leave_silent_endpoint_once(endpoints):
    async def hold_request(*_):
        await asyncio.Future()

    async with (
        HttpProxy(endpoints[0]) as first,
        HttpProxy(endpoints[1]) as second,
        AsyncClient([first.url, second.url], policy=LONG_IDLE_POLICY) as client,
    ):
        streams = await create_streams(client, "silent", 1)
        silent_proxy = first if first.requests else second
        silent_proxy.handle_request = hold_request
        producer = streams[0].create_producer()
        for digit in "0123456789":
            await producer.append(digit)
    assert len(silent_proxy.get_requests("POST")) < 5
    assert await read_streams(endpoints, streams) == ["0123456789"]


async def test_replace_all_silent_connections_to_one_endpoint(endpoints):
    async with FaultProxy(endpoints[0]) as proxy, AsyncClient([proxy.url], policy=LONG_IDLE_POLICY) as client:
        # This leaves ten idle connections in the pool.
        stream, *_ = await create_streams(client, "dropped", 10)
        reader = stream.read_text()
        await anext(reader)
        proxy.silence_connections()
        async with stream.create_producer() as producer:
            await producer.append("after")
        assert await collect_text(reader) == "after"
        # The reader, one append, and possibly the requests for the route map and for readiness.
        assert 2 <= len(proxy.silenced_writers) <= 4


async def test_use_proxy_from_environment(endpoints, monkeypatch):
    async with HttpProxy(endpoints[0]) as proxy:
        monkeypatch.setenv("http_proxy", proxy.url)
        for no_proxy, expected in (("127.0.0.1", False), ("", True)):
            monkeypatch.setenv("no_proxy", no_proxy)
            async with AsyncClient(endpoints) as client:
                await client.get_stream("environment").create()
            assert bool(proxy.requests) == expected
