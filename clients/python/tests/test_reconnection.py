"""Resume tickets, and the delay of idle readers."""

import asyncio
import base64
import json
import math
import subprocess
import time
from collections.abc import AsyncIterator, Callable
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import httpx
import pytest
from launcher import fetch_body
from support import ALL_OPERATIONS, HttpProxy, get_urls, run_cluster, run_program

from tailwater import AsyncClient
from tailwater._retry import ReaderActivity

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


@pytest.mark.parametrize(("idle_seconds", "expected_seconds"), [(10, 3), (30, 6), (3600, 10)])
def test_lengthen_delay_with_idle_time(
    monkeypatch: pytest.MonkeyPatch, idle_seconds: int, expected_seconds: int
) -> None:
    monkeypatch.setattr("tailwater._retry.random.uniform", max)
    monkeypatch.setattr("tailwater._retry.time", SimpleNamespace(monotonic=lambda: idle_seconds))
    assert ReaderActivity(data_time=0, is_connected=True).take_delay(has_failed=True) == expected_seconds


def encode_base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def sign_with_new_public_key(keys_path: Path) -> str:
    """Adds an Ed25519 key to the key file, and returns a token of that key."""

    def run_openssl(*arguments: str) -> bytes:
        return subprocess.check_output(["openssl", *arguments], cwd=keys_path.parent)

    run_openssl("genpkey", "-algorithm", "ed25519", "-out", "private.pem")
    public_key = run_openssl("pkey", "-in", "private.pem", "-pubout", "-outform", "DER")[-32:]
    keys = json.loads(keys_path.read_text())
    keys["keys"].append({"kty": "OKP", "crv": "Ed25519", "kid": "public", "x": encode_base64(public_key)})
    keys_path.write_text(json.dumps(keys))
    claims = {"exp": int(time.time()) + 3600, "tailwater": [{"stream": "a", "operations": ["read"]}]}
    parts = [{"alg": "EdDSA", "kid": "public"}, claims]
    message = ".".join(encode_base64(json.dumps(part).encode()) for part in parts)
    (keys_path.parent / "message").write_text(message)
    signature = run_openssl("pkeyutl", "-sign", "-rawin", "-inkey", "private.pem", "-in", "message")
    return f"{message}.{encode_base64(signature)}"


async def test_resume_at_other_nodes_with_ticket(tmp_path: Path) -> None:
    run_program("keys", "generate", f"--directory={tmp_path}/keys")
    keys_path = tmp_path / "keys/token-keys.json"
    admin_token = run_program("token", f"--keys={keys_path}", "--all", f"--allow={ALL_OPERATIONS},metrics")
    reader_token = sign_with_new_public_key(keys_path)
    settings, options = f"auth.keys_file={keys_path}", [f"--token={admin_token}"]
    with run_cluster(tmp_path / "cluster", settings, options=options) as nodes:
        urls = get_urls(nodes)
        async with AsyncClient(urls, token=admin_token) as client:
            await client.get_stream("a").create()
            await client.get_stream("a").close()
        async with HttpProxy(urls[0]) as proxy, AsyncClient([proxy.url], token=reader_token) as client:
            for url, open_reader in zip(urls, [READERS[0], *READERS], strict=True):
                # The route map's request has no ticket, and so would cache the token at that node.
                client._cluster._next_routes_time = math.inf
                proxy._target_url = url
                await consume_reader(open_reader(client))
        for url in urls[1:]:
            headers = {"Authorization": f"Bearer {admin_token}"}
            assert b"tickets_accepted_total 1\n" in fetch_body(f"{url}/metrics", headers=headers)


async def test_open_burst_of_readers_in_several_iterations() -> None:
    node, read_counts = MockNode(*["close"] * 1000), [0]
    async with node.create_client() as client:
        readers = asyncio.gather(*(consume_reader(READERS[0](client)) for _ in range(1000)))
        while not readers.done():
            await asyncio.sleep(0)
            read_counts.append(len(node.reads))
        await readers
    assert read_counts[-1] == 1000
    assert max(later - earlier for earlier, later in pairwise(read_counts)) <= 128
