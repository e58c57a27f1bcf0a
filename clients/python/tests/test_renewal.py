import asyncio
import time
from contextlib import suppress

import pytest
from aiohttp import web
from support import HttpProxy

from tailwater import AsyncClient, Client, FencedError, ProducerIdentity, StreamClosedError, TailwaterError

pytestmark = pytest.mark.anyio


def create_renewal_proxy(endpoints, has_renewed):
    async def record_renewal(request, forward_request):
        if "Stream-Keep-Alive" in request.headers:
            has_renewed.set()
        return await forward_request()

    return HttpProxy(endpoints[0], record_renewal)


async def test_keep_stream_open_only_inside_with_block(endpoints):
    async with AsyncClient(endpoints) as client:
        streams = [client.get_stream(name) for name in ("created", "opened", "abandoned")]
        for stream in streams[:2]:
            await stream.create(writer_timeout_seconds=8)
        # The second handle has to fetch the timeout.
        async with (
            streams[0].create_producer() as first,
            client.get_stream("opened").create_producer() as second,
        ):
            await first.append("before")
            await streams[2].create(writer_timeout_seconds=15)
            await streams[2].create_producer().append("before")
            assert [chunk.close_reason async for chunk in streams[2].read_text()][-1] == "failed"
            await first.append("after")
            await second.append("after")
        with pytest.raises(StreamClosedError):
            await streams[2].renew_writer_timeout()


def test_keep_stream_open_inside_blocking_with_block(endpoints):
    with Client(endpoints) as client:
        stream, abandoned_stream = client.get_stream("blocking"), client.get_stream("blocking/abandoned")
        stream.create(writer_timeout_seconds=8)
        with stream.create_producer() as producer:
            abandoned_stream.create(writer_timeout_seconds=15)
            assert [chunk.close_reason for chunk in abandoned_stream.read_text()][-1] == "failed"
            producer.append("after")
        assert stream.get_info().close_reason == "completed"
        with pytest.raises(StreamClosedError):
            stream.renew_writer_timeout()


@pytest.mark.parametrize("status", [401, 404])
async def test_renew_after_refused_renewal(endpoints, status):
    refusals, has_renewed = [web.Response(status=status)], asyncio.Event()

    async def refuse_first_renewal(request, forward_request):
        if "Stream-Keep-Alive" in request.headers:
            if refusals:
                return refusals.pop()
            has_renewed.set()
        return await forward_request()

    async with HttpProxy(endpoints[0], refuse_first_renewal) as proxy, AsyncClient([proxy.url]) as client:
        stream = client.get_stream(f"refused-renewal/{status}")
        await stream.create(writer_timeout_seconds=4)
        # On a busy machine, the timeout can still close the stream.
        with suppress(StreamClosedError):
            async with stream.create_producer():
                await asyncio.wait_for(has_renewed.wait(), 20)


async def test_stop_renewals_when_producer_fails(endpoints):
    has_renewed = asyncio.Event()
    async with create_renewal_proxy(endpoints, has_renewed) as proxy, AsyncClient([proxy.url]) as client:
        stream = client.get_stream("mismatch")
        await stream.create(writer_timeout_seconds=8)
        with pytest.raises(TailwaterError, match="content_type_mismatch"):
            async with stream.create_producer("text/html") as producer:
                await has_renewed.wait()
                await producer.submit("refused")
                while (info := await stream.get_info()).close_reason is None:  # noqa: ASYNC110
                    await asyncio.sleep(0.2)
        assert info.close_reason == "failed"


async def test_fetch_writer_timeout_once_and_renew_only_when_due(endpoints):
    renewed_paths = asyncio.Queue()

    async def record_renewal(request, forward_request):
        if "Stream-Keep-Alive" in request.headers:
            renewed_paths.put_nowait(request.path)
        return await forward_request()

    async with HttpProxy(endpoints[0], record_renewal) as proxy, AsyncClient([proxy.url]) as client:
        long_stream = client.get_stream("long")
        await long_stream.create(writer_timeout_seconds=3600)
        await client.get_stream("short").create(writer_timeout_seconds=8)
        creation_lookup_count = len(proxy.get_requests("HEAD"))
        async with long_stream.create_producer(), client.get_stream("short").create_producer():
            assert [await renewed_paths.get() for _ in range(3)] == ["/v1/stream/short"] * 3
        # The producer whose handle has not created its stream needs the incarnation and the timeout.
        requests = proxy.get_requests("HEAD")[creation_lookup_count:]
        assert sorted("incarnation" in request.query for request in requests) == [False, True]


async def test_renew_writer_timeout_of_replacement(endpoints):
    has_renewed = asyncio.Event()
    async with create_renewal_proxy(endpoints, has_renewed) as proxy, AsyncClient([proxy.url]) as client:
        stream = client.get_stream("replaced")
        await stream.create()
        await stream.delete()
        await client.get_stream(stream.name).create(writer_timeout_seconds=3600)
        async with stream.create_producer(), asyncio.timeout(60):
            await has_renewed.wait()


async def test_renew_during_slow_first_append(endpoints):
    has_renewed = asyncio.Event()

    async def delay_append(request, forward_request):
        if "Stream-Keep-Alive" in request.headers:
            has_renewed.set()
        elif "Producer-Id" in request.headers:
            await has_renewed.wait()
        return await forward_request()

    async with HttpProxy(endpoints[0], delay_append) as proxy, AsyncClient([proxy.url]) as client:
        stream = client.get_stream("slow-append")
        await stream.create(writer_timeout_seconds=8)
        # Only the first producer after a creation knows its incarnation at once.
        stream.create_producer()
        async with stream.create_producer() as producer:
            await producer.submit("slow")


@pytest.mark.parametrize("is_confirmation", [False, True])
async def test_renew_at_once_if_with_block_starts_late(endpoints, monkeypatch, is_confirmation):
    has_renewed = asyncio.Event()
    async with create_renewal_proxy(endpoints, has_renewed) as proxy, AsyncClient([proxy.url]) as client:
        stream = client.get_stream(f"late/{is_confirmation}")
        await stream.create(writer_timeout_seconds=3600)
        if is_confirmation:
            await stream.create(writer_timeout_seconds=3600)
        else:
            get_time = time.monotonic
            monkeypatch.setattr(time, "monotonic", lambda: get_time() + 3000)
        async with stream.create_producer(), asyncio.timeout(120):
            await has_renewed.wait()


@pytest.mark.parametrize("values", [[], ["before"]])
async def test_renew_repeatedly_with_explicit_identity(endpoints, values):
    has_renewed = asyncio.Event()
    async with create_renewal_proxy(endpoints, has_renewed) as proxy, AsyncClient([proxy.url]) as client:
        stream = client.get_stream(f"explicit-identity/{len(values)}")
        await stream.create(writer_timeout_seconds=20)
        with pytest.raises(FencedError):
            async with stream.create_producer(identity=ProducerIdentity("a", 0)) as producer:
                for value in values:
                    await producer.append(value)
                for _ in range(2):
                    await asyncio.wait_for(has_renewed.wait(), 120)
                    has_renewed.clear()
                await producer.append("after")
                await stream.create_producer(identity=ProducerIdentity("a", 1)).flush()
        assert (await stream.close("cancelled")).close_reason == "cancelled"
        assert "".join([chunk.data async for chunk in stream.read_text()]) == "".join([*values, "after"])


@pytest.mark.parametrize("values", [[], ["before"]])
async def test_stop_renewals_when_idle_producer_is_fenced(endpoints, values):
    anonymous_renewals = []

    async def record_renewal(request, forward_request):
        if "Stream-Keep-Alive" in request.headers and "Producer-Id" not in request.headers:
            anonymous_renewals.append(request)
        return await forward_request()

    async with (
        HttpProxy(endpoints[0], record_renewal) as proxy,
        AsyncClient([proxy.url]) as proxy_client,
        AsyncClient(endpoints) as client,
    ):
        stream = client.get_stream(f"fenced/{len(values)}")
        abandoned_stream = client.get_stream(f"{stream.name}/abandoned")
        await stream.create(writer_timeout_seconds=4)
        # A stall can end the stream before the fence.
        info = None
        with suppress(TailwaterError):
            async with proxy_client.get_stream(stream.name).create_producer(
                identity=ProducerIdentity("a", 0)
            ) as producer:
                for value in values:
                    await producer.append(value)
                await stream.create_producer(identity=ProducerIdentity("a", 1)).flush()
                await abandoned_stream.create(writer_timeout_seconds=14)
                assert [chunk.close_reason async for chunk in abandoned_stream.read_text()][-1] == "failed"
                info = await stream.get_info()
        assert info and info.close_reason == "failed"
        # No fence stops such a renewal, so with one the stream has timed out only because of a stall.
        assert not anonymous_renewals
