"""A program reads a stream and appends what it lacks, without an explicit barrier."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import aclosing, nullcontext
from typing import Any

import httpx
import pytest
from support import HttpProxy, collect_text

from tailwater import AsyncClient, AsyncStream, TailwaterError

pytestmark = pytest.mark.anyio
Read = Callable[[AsyncStream], Awaitable[object]]


@pytest.fixture
async def client(endpoints: list[str]) -> AsyncIterator[AsyncClient]:
    async with AsyncClient(endpoints) as client:
        yield client


def read_text(stream: AsyncStream) -> Awaitable[str]:
    return collect_text(stream.read_text(live=False))


async def send_late_append(endpoint: str, name: str, body: str, barrier_index: int = 0) -> int:
    """Stands for the delayed request of a dead process. Returns its status."""
    async with httpx.AsyncClient(base_url=f"{endpoint}/v1/stream/") as http_client:
        headers = (await http_client.head(name)).headers
        append_headers = {key: headers[key] for key in ("content-type", "stream-incarnation")}
        append_headers["stream-barrier-index"] = str(barrier_index)
        return (await http_client.post(name, headers=append_headers, content=body)).status_code


@pytest.mark.parametrize("is_same_handle", [True, False])
@pytest.mark.parametrize(
    "read", [read_text, AsyncStream.read_text_page, AsyncStream.get_info, AsyncStream.get_metadata]
)
async def test_exclude_append_that_arrives_after_continuation(
    endpoints: list[str], client: AsyncClient, read: Read, is_same_handle: bool
) -> None:
    stream = client.get_stream(f"after/{read.__name__}/{is_same_handle}")
    await stream.create()
    # The dead producer has a higher index than the creation has reported.
    await client.get_stream(stream.name).fence_appends()
    await read(stream)
    await (stream if is_same_handle else client.get_stream(stream.name)).create_producer().append("ab")
    assert await send_late_append(endpoints[0], stream.name, "a", barrier_index=1) == 409
    assert await read_text(stream) == "ab"


@pytest.mark.parametrize("read", [read_text, AsyncStream.read_text_page])
@pytest.mark.parametrize(("late_text", "value"), [("é", "éb"), ("éb", "é"), ("é", "é")])
async def test_refuse_value_that_was_stored_after_read(
    endpoints: list[str], client: AsyncClient, read: Read, late_text: str, value: str
) -> None:
    stream = client.get_stream(f"between/{read.__name__}/{late_text}/{value}")
    await stream.create()
    await stream.create_producer().append("first ")
    await read(stream)
    assert await send_late_append(endpoints[0], stream.name, late_text) == 204
    for _ in range(2):
        with pytest.raises(TailwaterError, match="stale_read"):
            await stream.create_producer().append(value)
    assert await read_text(stream) == f"first {late_text}"
    await stream.create_producer().append(value)


@pytest.mark.parametrize(
    ("late_body", "value", "is_repetition"),
    [('[{"a":1},2]', {"a": 1}, True), ("[1]", 1, True), ("[1]", 12, False), ("[12]", 1, False)],
)
async def test_compare_whole_messages_of_other_writer(
    endpoints: list[str], client: AsyncClient, late_body: str, value: Any, is_repetition: bool
) -> None:
    stream = client.get_stream(f"messages/{late_body}/{value}")
    await stream.create("application/json")
    producer = stream.create_message_producer()
    await stream.read_message_page()
    await send_late_append(endpoints[0], stream.name, late_body)
    if is_repetition:
        with pytest.raises(TailwaterError, match="stale_read"):
            await producer.append(value)
    else:
        await producer.append(value)
        assert (await stream.read_message_page(tail_messages=1)).data == [value]


@pytest.mark.parametrize("continues_page", [True, False])
async def test_accept_value_that_repeats_live_continuation_of_read(
    endpoints: list[str], client: AsyncClient, continues_page: bool
) -> None:
    stream = client.get_stream(f"followed/{continues_page}")
    await stream.create()
    page = await stream.read_text_page()
    await send_late_append(endpoints[0], stream.name, "ok")
    async with aclosing(stream.read_text(page.offset if continues_page else "-1")) as chunks:
        assert (await anext(chunks)).data == "ok"
    with nullcontext() if continues_page else pytest.raises(TailwaterError, match="stale_read"):
        await stream.create_producer().append("ok, thanks")
    assert await read_text(stream) == ("okok, thanks" if continues_page else "ok")


async def test_stop_raising_barrier_index_after_many_continuations(
    endpoints: list[str], client: AsyncClient
) -> None:
    stream = client.get_stream("many-continuations")
    await stream.create()
    for _ in range(34):
        await read_text(stream)
        await stream.create_producer().append("a")
    await read_text(stream)
    statuses = [await send_late_append(endpoints[0], stream.name, "b", index) for index in (31, 32)]
    assert statuses == [409, 204]
    with pytest.raises(TailwaterError, match="stale_read"):
        await stream.create_producer().append("b")


async def test_send_one_barrier_only_after_finite_read(endpoints: list[str]) -> None:
    async with HttpProxy(endpoints[0]) as proxy, AsyncClient([proxy.url]) as client:
        stream = client.get_stream("barrier-count")

        async def count_barriers() -> int:
            await stream.create_producer().append("a")
            return sum("stream-barrier" in request.headers for request in proxy.requests)

        await stream.create()
        assert await count_barriers() == 0
        await stream.read_text_page()
        assert [await count_barriers(), await count_barriers()] == [1, 1]
        await stream.read_text_page()
        await asyncio.gather(*(stream.create_producer().append(value) for value in "bcd"))
        assert await count_barriers() == 2
