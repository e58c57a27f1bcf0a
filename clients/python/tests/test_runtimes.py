"""Threads, greenlets and event loops that begin and end."""

import asyncio
import gc
import subprocess
import sys
import threading
from itertools import islice

import pytest
from launcher import wait_until
from support import collect_text, read_text

from tailwater import AsyncClient, Client, Stream, TailwaterError

GEVENT_PROGRAM = """
import sys
if sys.argv[3] == "import first":
    import tailwater
import gevent.monkey
gevent.monkey.patch_all(ssl=sys.argv[3] != "import first")
import asyncio, os
from tailwater import Client

def get_token(name):
    gevent.sleep(0.01)
    return "unused"

def append_value(client):
    stream = client.get_stream(sys.argv[2], on_connection_state=lambda _: gevent.sleep(0.01))
    stream.create_producer().append("a")
    assert asyncio._get_running_loop() is None

def use_own_client():
    with Client([sys.argv[1].replace("127.0.0.1", "localhost")], token=get_token) as client:
        append_value(client)

shared_client = Client([sys.argv[1]])
greenlets = [gevent.spawn(append_value, shared_client) for _ in range(3)]
gevent.joinall(greenlets + [gevent.spawn(use_own_client) for _ in range(3)], raise_error=True)
with gevent.Timeout(0.1, False):
    list(shared_client.get_stream(sys.argv[2]).read_text())
asyncio.run(asyncio.sleep(0.01))
# The child's copy of the client's greenlet must not run this callback.
parent_id = os.getpid()
shared_client._session[1].thread._call_soon(lambda: os.getpid() == parent_id or os._exit(1))
if (child_id := os.fork()) == 0:
    shared_client.get_stream(sys.argv[2]).get_info()
    os._exit(0)
assert os.waitpid(child_id, 0)[1] == 0
shared_client.get_stream(sys.argv[2]).create_producer().submit("b")
"""


@pytest.mark.parametrize("order", ["patch first", "import first"])
def test_hide_event_loop_from_other_greenlets(endpoints: list[str], stream: Stream, order: str) -> None:
    stream.create()
    subprocess.run([sys.executable, "-c", GEVENT_PROGRAM, endpoints[0], stream.name, order], check=True)
    assert read_text(stream) == "aaaaaab"


@pytest.mark.filterwarnings("error")
def test_use_async_client_in_consecutive_event_loops(endpoints: list[str], stream: Stream) -> None:
    stream.create()
    client = AsyncClient(endpoints)
    async_stream = client.get_stream(stream.name)
    producer = async_stream.create_producer()
    for value in "ab":
        asyncio.run(producer.submit(value))
        asyncio.run(async_stream.create_producer().append(value.upper()))
    assert asyncio.run(collect_text(async_stream.read_text(live=False))) == "aAbB"
    asyncio.run(client.close())


@pytest.mark.anyio
async def test_refuse_second_running_event_loop(endpoints: list[str]) -> None:
    async with AsyncClient(endpoints) as client:
        stream = client.get_stream("absent")
        await stream.get_info()
        with pytest.raises(TailwaterError, match="wrong_event_loop"):
            await asyncio.to_thread(asyncio.run, stream.get_info())
        assert await stream.get_info() is None


def test_stop_thread_when_last_object_of_client_is_unreachable(endpoints: list[str], stream: Stream) -> None:
    stream.create()
    earlier_threads = set(threading.enumerate())
    reader = Client(endpoints).get_stream(stream.name).read_text()
    (thread,) = set(threading.enumerate()) - earlier_threads
    gc.collect()
    assert next(reader).data == ""
    del reader
    wait_until(lambda: gc.collect() >= 0 and not thread.is_alive(), "the client's thread has ended")


@pytest.mark.parametrize("is_shared", [True, False])
def test_return_from_idle_blocking_reader(
    endpoints: list[str], stream: Stream, is_shared: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tailwater._loop_thread.IDLE_ITEM_INTERVAL_SECONDS", 0.01)
    stream.create()
    offset = stream.create_producer().append("a")
    with Client(endpoints) as client:
        reader = (
            client.tail_streams({stream.name: 0}) if is_shared else client.get_stream(stream.name).read_text()
        )
        items = list(islice(reader, 5))
        assert ("".join(item.data for item in items), items[-1].offset) == ("a", offset)
        with stream.create_producer() as producer:
            producer.submit("b")
        assert "".join(item.data for item in reader) == "b"


def test_end_subscription_of_abandoned_idle_reader(stream: Stream, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tailwater._loop_thread.IDLE_ITEM_INTERVAL_SECONDS", 0.01)
    stream.create()
    reader = stream.read_text()
    assert [chunk.data for chunk in islice(reader, 3)] == [""] * 3
    (pool,) = stream._stream._connection.cluster.transport._pools.values()
    assert pool._request_counts.total()
    del reader
    wait_until(lambda: not pool._request_counts.total(), "the reader's request has ended")
