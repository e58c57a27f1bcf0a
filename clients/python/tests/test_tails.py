import asyncio
import json
import random
from collections import defaultdict

import pytest
from aiohttp import web
from support import FaultProxy, HttpProxy, create_streams

from tailwater import AsyncClient, Client, ResponseError

pytestmark = pytest.mark.anyio


def test_tail_each_kind_of_stream_and_report_a_missing_one(endpoints):
    with Client(endpoints) as client:
        text, binary, messages = (client.get_stream(f"kinds/{name}") for name in ("ü/", "binary", "json"))
        text.create()
        binary.create("application/octet-stream")
        messages.create("Application/JSON; charset=utf-8")
        large_message = {"text": "é" * 300_000}
        with text.create_producer() as producer:
            producer.append(b"skip a\r\n\xff")
        with binary.create_producer("application/octet-stream") as producer:
            producer.append(b"\x00\xff")
        with messages.create_message_producer() as producer:
            for message in (1, large_message, None):
                producer.append(message)
        received, last_events = defaultdict(list), {}
        for event in client.tail_streams(
            {text.name: 5, binary.name: "-1", messages.name: "-1", "none": "now"}
        ):
            received[event.name] += event.data or []
            last_events[event.name] = event
    assert received == {
        text.name: list("a\r\n\ufffd"),
        binary.name: [0, 255],
        messages.name: [1, large_message, None],
        "none": [],
    }
    assert last_events[text.name].close_reason == "completed"
    assert last_events["none"].error.code == "stream_not_found"


async def test_resume_each_stream_exactly_across_cut_connections(endpoints):
    generator = random.Random(1)
    async with (
        AsyncClient(endpoints) as writer,
        FaultProxy(endpoints[0], lambda: generator.randrange(2000, 6000)) as proxy,
        AsyncClient([proxy.url]) as reader,
    ):
        streams = await create_streams(writer, "cut", 8)
        expected = {stream.name: [f"{stream.name}:{number}€" for number in range(40)] for stream in streams}

        async def write_stream(stream):
            async with stream.create_producer() as producer:
                for text in expected[stream.name]:
                    await producer.append(text)

        writes = asyncio.gather(*map(write_stream, streams))
        received = defaultdict(str)
        async for event in reader.tail_streams(dict.fromkeys(expected, "-1")):
            received[event.name] += event.data
        await writes
    assert received == {name: "".join(texts) for name, texts in expected.items()}
    assert proxy.cut_count > 0


@pytest.mark.timeout(120)
async def test_receive_message_that_is_longer_than_any_response(endpoints):
    generator, messages = random.Random(1), [1, {"text": "é" * 300_000}, "x" * 200_000, 2]
    async with (
        AsyncClient(endpoints) as writer,
        FaultProxy(endpoints[0], lambda: generator.randrange(100_000, 200_000)) as proxy,
        AsyncClient([proxy.url]) as reader,
    ):
        stream = writer.get_stream("long-message")
        await stream.create("application/json")
        async with stream.create_message_producer() as producer:
            for message in messages:
                await producer.append(message)
        events = [event async for event in reader.tail_streams({stream.name: "-1"})]
    assert [message for event in events for message in event.data] == messages
    assert proxy.cut_count >= 4


async def test_retry_only_the_unavailable_stream_and_refresh_the_token(endpoints):
    requested_names, token_prefixes = [], []

    async def fail_one_stream(request, forward_request):
        if request.path != "/v1/read":
            return await forward_request()
        requested_names.append([json.loads(line)["stream"] for line in (await request.read()).splitlines()])
        if len(requested_names) == 1:
            return web.Response(status=401)
        response = await forward_request()
        if len(requested_names) == 2:
            events = [event for event in response.body.split(b"\n\n") if b'"index":1' not in event]
            problem = b'data:{"index":1,"status":503,"problem":{"code":"no_leader","detail":""}}'
            response.body = b"\n\n".join([problem, *events])
        return response

    async def get_token(prefix):
        token_prefixes.append(prefix)
        return "token"

    async with AsyncClient(endpoints) as writer:
        streams = await create_streams(writer, "retry", 2)
        for stream in streams:
            async with stream.create_producer() as producer:
                await producer.append(stream.name)
    async with (
        HttpProxy(endpoints[0], fail_one_stream) as proxy,
        AsyncClient([proxy.url], token=get_token) as client,
    ):
        events = [event async for event in client.tail_streams({stream.name: "-1" for stream in streams})]
    assert [event.data for event in events if event.data] == ["retry/0", "retry/1"]
    assert requested_names == [["retry/0", "retry/1"]] * 2 + [["retry/1"]]
    assert token_prefixes == ["retry/"] * 2


async def test_raise_the_refusal_of_a_whole_request(endpoints):
    async with AsyncClient(endpoints) as client:
        assert [event async for event in client.tail_streams({})] == []
        with pytest.raises(ResponseError, match="invalid_batch"):
            await anext(client.tail_streams({"a" * 10_000: "-1"}))
