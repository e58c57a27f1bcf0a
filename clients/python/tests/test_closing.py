"""However a program ends, its submitted values are stored, or it reports their loss."""

import asyncio
import concurrent.futures
import subprocess
import sys
import textwrap

import pytest
from aiohttp import web
from support import HttpProxy, collect_text, read_text

from tailwater import AsyncClient, Client, RetryPolicy, Stream, StreamClosedError, TailwaterError

EXPECTED_TEXT = "".join(f"{index} " for index in range(50))
PRELUDE = """
import asyncio, atexit, gc, multiprocessing, os, sys, warnings
from tailwater import AsyncClient, Client

endpoints, name = [sys.argv[1]], sys.argv[2]

def submit_values(client):
    producer = client.get_stream(name).create_producer()
    for index in range(50):
        producer.submit(f"{index} ")

async def submit_async_values(client):
    producer = client.get_stream(name).create_producer()
    for index in range(50):
        await producer.submit(f"{index} ")
"""
PROGRAMS = {
    "block": "with Client(endpoints) as client: submit_values(client)",
    "exception in block": """
        try:
            with Client(endpoints) as client:
                submit_values(client)
                raise KeyError
        except KeyError:
            os._exit(0)
    """,
    "no close": "submit_values(client := Client(endpoints))",
    "sys.exit": "submit_values(client := Client(endpoints)); sys.exit()",
    "unreachable client": "submit_values(Client(endpoints)); gc.collect()",
    "late exit handler": """
        client = Client(endpoints)
        atexit._run_exitfuncs()
        submit_values(client)
    """,
    "multiprocessing": """
        client = Client(endpoints)
        client.get_stream(name).get_info()
        multiprocessing.get_context("fork").Process(target=submit_values, args=[client]).start()
    """,
    "fork with pending values": """
        submit_values(client := Client(endpoints))
        warnings.filterwarnings("ignore", "This process .* is multi-threaded")
        if os.fork() == 0:
            client.get_stream(name).get_info()
            sys.exit()
        assert os.wait()[1] == 0
    """,
    "async block": """
        async def run_block():
            async with AsyncClient(endpoints) as client:
                await submit_async_values(client)
        asyncio.run(run_block())
    """,
    "end of asyncio.run": "asyncio.run(submit_async_values(AsyncClient(endpoints)))",
    "cancelled background task": """
        async def submit_and_sleep(submission):
            async with AsyncClient(endpoints) as client:
                await submit_async_values(client)
                submission.set()
                await asyncio.Event().wait()

        async def start_task():
            task = asyncio.create_task(submit_and_sleep(submission := asyncio.Event()))
            await submission.wait()
        asyncio.run(start_task())
    """,
}


def run_program(source: str, endpoint: str, name: str) -> subprocess.CompletedProcess[str]:
    # These limits must not decide the result on a busy machine.
    limits = "import tailwater._lifecycle as limits; limits.EXIT_TIMEOUT_SECONDS = 120\n"
    command = [sys.executable, "-c", PRELUDE + limits + textwrap.dedent(source), endpoint, name]
    return subprocess.run(command, capture_output=True, text=True, timeout=200)


@pytest.mark.parametrize("ending", PROGRAMS)
def test_store_submitted_values(endpoints: list[str], stream: Stream, ending: str) -> None:
    stream.create()
    result = run_program(PROGRAMS[ending], endpoints[0], stream.name)
    assert (result.returncode, result.stderr, read_text(stream)) == (0, "", EXPECTED_TEXT)


@pytest.mark.parametrize(
    "source",
    [
        "Client(endpoints).get_stream(name).create_producer().submit('a')",
        "client = Client(endpoints); client.get_stream(name).create_producer().submit('a')",
        "asyncio.run(AsyncClient(endpoints).get_stream(name).create_producer().submit('a'))",
        "producer = AsyncClient(endpoints).get_stream(name).create_producer()\n"
        "asyncio.new_event_loop().run_until_complete(producer.submit('a'))",
    ],
)
def test_log_loss_at_exit(endpoints: list[str], source: str) -> None:
    stderr = run_program(source, endpoints[0], "absent").stderr
    assert stderr.count("values_not_stored: stream 'absent'") == 1, stderr


def test_raise_unreported_failure_at_close(endpoints: list[str], stream: Stream) -> None:
    stream.create()
    stream.close()
    with (
        pytest.raises(TailwaterError, match=r"values_not_stored.*stream_closed"),
        Client(endpoints) as client,
    ):
        client.get_stream(stream.name).create_producer().submit("refused")
    with Client(endpoints) as client, pytest.raises(StreamClosedError):
        client.get_stream(stream.name).create_producer().append("reported")


def test_store_incomplete_surrogate_pair_at_close(endpoints: list[str], stream: Stream) -> None:
    stream.create()
    with Client(endpoints) as client:
        (producer := client.get_stream(stream.name).create_producer()).append("a\ud83d")
    assert read_text(stream) == "a\ufffd"
    with pytest.raises(TailwaterError, match="client_closed"):
        producer.submit("late")


@pytest.mark.anyio
@pytest.mark.parametrize(("retry_timeout", "timeout_seconds"), [(0.2, None), (300, 0.2)])
async def test_raise_at_close_during_outage(
    endpoints: list[str], stream: Stream, retry_timeout: float, timeout_seconds: float | None
) -> None:
    async def refuse_appends(request: web.Request, forward_request):
        return web.Response(status=503) if "producer-seq" in request.headers else await forward_request()

    stream.create()
    async with HttpProxy(endpoints[0], refuse_appends) as proxy:
        client = AsyncClient([proxy.url], policy=RetryPolicy(retry_timeout))
        await client.get_stream(stream.name).create_producer().submit("refused")
        with pytest.raises(TailwaterError, match="values_not_stored"):
            await client.close(timeout_seconds=timeout_seconds)
        await client.close()


@pytest.mark.parametrize(
    ("error", "expected_reason"),
    [
        (ValueError(), "failed"),
        (TimeoutError(), "failed"),
        (SystemExit(1), "failed"),
        (BaseExceptionGroup("", [KeyboardInterrupt(), ValueError()]), "failed"),
        (BaseExceptionGroup("", [asyncio.CancelledError()]), "cancelled"),
        (SystemExit(), "cancelled"),
        (GeneratorExit(), "cancelled"),
        (concurrent.futures.CancelledError(), "cancelled"),
    ],
)
def test_close_with_reason_of_exception(stream: Stream, error: BaseException, expected_reason: str) -> None:
    stream.create()
    with pytest.raises(type(error)), stream.create_producer() as producer:
        producer.submit("partial")
        raise error
    page = stream.read_text_page()
    assert (page.data, page.close_reason) == ("partial", expected_reason)


def test_close_as_cancelled_at_end_of_event_loop(endpoints: list[str], stream: Stream) -> None:
    async def write_value(client: AsyncClient, submission: asyncio.Event) -> None:
        async with client.get_stream(stream.name).create_producer() as producer:
            await producer.submit("partial")
            submission.set()
            await collect_text(client.get_stream(stream.name).read_text())

    async def start_writer() -> asyncio.Task[None]:
        task = asyncio.create_task(write_value(AsyncClient(endpoints), submission := asyncio.Event()))
        await submission.wait()
        return task

    stream.create()
    asyncio.run(start_writer())
    page = stream.read_text_page()
    assert (page.data, page.close_reason) == ("partial", "cancelled")
