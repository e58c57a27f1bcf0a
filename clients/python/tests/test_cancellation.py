"""Calls of a producer that are cancelled while their values are unacknowledged."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable

import httpx
import pytest
from support import collect_text

from tailwater import AsyncClient, AsyncProducer, AsyncStream, TailwaterError
from tailwater._barriers import get_barriers

pytestmark = pytest.mark.anyio


class GatedTransport(httpx.AsyncHTTPTransport):
    """Delays the requests that match `is_delayed` until `release` is set."""

    def __init__(self) -> None:
        super().__init__()
        self.is_delayed: Callable[[httpx.Request], bool] = lambda request: "producer-seq" in request.headers
        self.arrival, self.release = asyncio.Event(), asyncio.Event()

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        if self.is_delayed(request):
            self.arrival.set()
            await self.release.wait()
        return await super().handle_async_request(request)

    async def cancel_append(self, producer: AsyncProducer[str | bytes]) -> None:
        """Does not wait for the cancelled task."""
        task = asyncio.create_task(producer.append("cancelled"))
        await self.arrival.wait()
        task.cancel()


@pytest.fixture
def transport() -> GatedTransport:
    return GatedTransport()


@pytest.fixture
async def handles(
    endpoints: list[str], transport: GatedTransport, request: pytest.FixtureRequest
) -> AsyncIterator[tuple[AsyncStream, AsyncStream]]:
    """Two handles to a stream. The first one uses `transport`, and the second one has created the stream."""
    async with (
        AsyncClient(endpoints, http_client=httpx.AsyncClient(transport=transport)) as client,
        AsyncClient(endpoints) as other_client,
    ):
        other_stream = other_client.get_stream(request.node.name)
        await other_stream.create()
        yield client.get_stream(other_stream.name), other_stream


def read_text(stream: AsyncStream) -> Awaitable[str]:
    return collect_text(stream.read_text(live=False))


@pytest.mark.parametrize("is_bound", [True, False])
@pytest.mark.parametrize("exclude_values", [read_text, AsyncStream.fence_appends])
async def test_exclude_cancelled_append(
    handles: tuple[AsyncStream, AsyncStream],
    transport: GatedTransport,
    is_bound: bool,
    exclude_values: Callable[[AsyncStream], Awaitable[str]],
) -> None:
    stream, other_stream = handles
    if not is_bound:
        transport.is_delayed = lambda request: "incarnation" in request.url.params
    producer = stream.create_producer()
    await transport.cancel_append(producer)
    await exclude_values(other_stream)
    transport.release.set()
    with pytest.raises(TailwaterError, match="producer_cancelled"):
        await producer.flush()
    assert await read_text(other_stream) == ""


async def test_continue_after_cancelled_append_is_acknowledged(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport
) -> None:
    stream, other_stream = handles
    producer = stream.create_producer()
    await transport.cancel_append(producer)
    transport.release.set()
    await producer.flush()
    assert not get_barriers(stream.name)
    await other_stream.fence_appends()
    await producer.append(" later")
    assert await read_text(other_stream) == "cancelled later"


async def test_close_as_cancelled_after_exclusion(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport
) -> None:
    stream, other_stream = handles
    with pytest.raises(asyncio.CancelledError):
        async with stream.create_producer() as producer:
            await transport.cancel_append(producer)
            await read_text(other_stream)
            transport.release.set()
            raise asyncio.CancelledError
    page = await other_stream.read_text_page()
    assert (page.data, page.close_reason) == ("", "cancelled")
