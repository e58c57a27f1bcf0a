"""Resume tickets, and the delay of idle readers."""

import asyncio
import json
from collections.abc import AsyncIterator, Callable
from typing import Any

import httpx
import pytest

from tailwater import AsyncClient

pytestmark = pytest.mark.anyio
OFFSET = "0000000000000001_0000000000000000"
OpenReader = Callable[[AsyncClient], AsyncIterator[Any]]
READERS: list[OpenReader] = [
    lambda client: client.get_stream("a").read_text(),
    lambda client: client.tail_streams({"a": "-1"}),
]


class MockNode:
    """Answers the Nth read according to `steps[N]`, with the ticket `ticket-N`."""

    def __init__(self, *steps: str) -> None:
        self.reads: list[httpx.Request] = []
        self._steps = steps

    def create_client(self, **options: Any) -> AsyncClient:
        http_client = httpx.AsyncClient(transport=httpx.MockTransport(self._handle_request))
        return AsyncClient(["http://node.test"], http_client=http_client, **options)

    def list_tickets(self) -> list[str | None]:
        return [request.headers.get("stream-resume-ticket") for request in self.reads]

    def _handle_request(self, request: httpx.Request) -> httpx.Response:
        if "live" not in request.url.params:
            return httpx.Response(401)
        step, ticket = self._steps[len(self.reads)], f"ticket-{len(self.reads)}"
        self.reads.append(request)
        if step.isdecimal():
            return httpx.Response(int(step))
        headers = {"content-type": "text/event-stream", "stream-resume-ticket": ticket}
        return httpx.Response(200, headers=headers, content=generate_events(request.method == "POST", step))


async def generate_events(is_shared: bool, step: str) -> AsyncIterator[bytes]:
    data = "YQ==" if "data" in step else ""
    if is_shared:
        event = {"index": 0, "data": data, "next_offset": OFFSET}
        closure = {"close_reason": "completed"} if step == "close" else {}
        yield f"data:{json.dumps(event | closure)}\n\n".encode()
    else:
        control = json.dumps({"streamNextOffset": OFFSET, "streamClosed": step == "close"})
        yield f"event: data\ndata:{data}\n\n".encode() if data else b""
        yield f"event: control\ndata:{control}\n\n".encode()
    if "reset" in step:
        raise httpx.ReadError("connection reset")


async def consume_reader(reader: AsyncIterator[Any]) -> None:
    async for _ in reader:
        pass


@pytest.mark.parametrize("open_reader", READERS)
async def test_send_latest_ticket_of_same_token(open_reader: OpenReader) -> None:
    tokens = iter(["first", "second"])

    async def get_token(_: str) -> str:
        return next(tokens)

    node = MockNode("reset", "503", "end", "401", "reset", "close")
    async with node.create_client(token=get_token) as client:
        await consume_reader(open_reader(client))
    assert node.list_tickets() == [None, "ticket-0", "ticket-0", "ticket-2", None, "ticket-4"]


async def test_share_ticket_between_readers_of_one_token() -> None:
    node = MockNode("close", "close")
    async with node.create_client(token="token") as client:
        for open_reader in READERS:
            await consume_reader(open_reader(client))
    assert node.list_tickets() == [None, "ticket-0"]


@pytest.mark.parametrize("open_reader", READERS)
@pytest.mark.parametrize(
    ("steps", "elapsed_seconds", "expected_delay_count"),
    [
        (["reset"], 10, 1),
        (["reset", "503", "reset"], 10, 2),
        (["reset"], 0, 0),
        (["data reset"], 10, 0),
        (["end", "503"], 10, 0),
        (["503"], 10, 0),
    ],
)
async def test_delay_only_idle_reader_after_failed_connection(
    open_reader: OpenReader,
    steps: list[str],
    elapsed_seconds: float,
    expected_delay_count: int,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    node, delays, sleep = MockNode(*steps, "close"), [], asyncio.sleep

    class MockClock:
        @staticmethod
        def monotonic() -> float:
            return start_time + (elapsed_seconds + 1) * bool(node.reads)

    async def record_delay(delay: float) -> None:
        delays.append(delay)
        await sleep(0)

    start_time = asyncio.get_running_loop().time()
    monkeypatch.setattr("tailwater._retry.time", MockClock)
    monkeypatch.setattr("tailwater._retry.random.uniform", max)
    monkeypatch.setattr(asyncio, "sleep", record_delay)
    async with node.create_client() as client:
        await consume_reader(open_reader(client))
    assert sum(delay >= 3 for delay in delays) == expected_delay_count
