"""Calls of a producer that are cancelled while their values are unacknowledged."""

import asyncio
import math
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import closing, nullcontext, suppress

import anyio
import httpx
import pytest
from support import collect_text

from tailwater import (
    AsyncClient,
    AsyncProducer,
    AsyncStream,
    Client,
    RetryPolicy,
    RetryTimeoutError,
    TailwaterError,
)
from tailwater._barriers import get_barriers
from tailwater._running_producers import poll_until

pytestmark = pytest.mark.anyio
TIMEOUT_PATH = "tailwater._barriers.UNUSED_PRODUCER_TIMEOUT_SECONDS"
RUNNING_TIMEOUT_PATH = "tailwater._running_producers.RUNNING_PRODUCER_TIMEOUT_SECONDS"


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


def read_blocking(client: Client, name: str) -> str:
    return "".join(chunk.data for chunk in client.get_stream(name).read_text(live=False))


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


async def read_during_delay(read: Awaitable[str | None], transport: GatedTransport) -> str | None:
    """A read that does not wait for the delayed request returns before its release."""
    task = asyncio.ensure_future(read)
    await asyncio.wait([task], timeout=0.3)
    transport.release.set()
    return await task


@pytest.mark.parametrize("is_bound", [True, False])
async def test_read_waits_for_cancelled_append(
    handles: tuple[AsyncStream, AsyncStream],
    transport: GatedTransport,
    is_bound: bool,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(TIMEOUT_PATH, 60)
    stream, other_stream = handles
    if not is_bound:
        transport.is_delayed = lambda request: "incarnation" in request.url.params
    producer = stream.create_producer()
    await transport.cancel_append(producer)
    assert await read_during_delay(read_text(other_stream), transport) == "cancelled"
    await producer.append(" later")
    assert await read_text(other_stream) == "cancelled later"


@pytest.mark.parametrize("is_exit_cancelled", [True, False])
async def test_read_waits_for_values_of_cancelled_block(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport, is_exit_cancelled: bool
) -> None:
    stream, other_stream = handles

    async def write_value() -> None:
        async with stream.create_producer() as producer:
            await (producer.submit if is_exit_cancelled else producer.append)("cancelled")

    task = asyncio.create_task(write_value())
    await transport.arrival.wait()
    task.cancel()
    assert await read_during_delay(read_text(other_stream), transport) == "cancelled"


@pytest.mark.parametrize("has_block", [True, False])
async def test_read_never_excludes_producer_in_use(
    endpoints: list[str], handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport, has_block: bool
) -> None:
    producer = handles[0].create_producer()
    async with asyncio.TaskGroup() as tasks, producer if has_block else nullcontext():
        await transport.cancel_append(producer)
        if not has_block:
            tasks.create_task(producer.flush())
        try:
            async with AsyncClient(endpoints, policy=RetryPolicy(retry_timeout=0.1)) as client:
                with pytest.raises(RetryTimeoutError, match="cancelled append"):
                    await read_text(client.get_stream(handles[0].name))
        finally:
            transport.release.set()
    assert await read_text(handles[1]) == "cancelled"


async def test_read_does_not_fail_idle_producer_of_another_task(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(TIMEOUT_PATH, 0)
    monkeypatch.setattr(RUNNING_TIMEOUT_PATH, 0)
    producer = handles[0].create_producer()
    transport.is_delayed = lambda request: request.content == b"cancelled"
    await producer.append("first ")
    await transport.cancel_append(producer)
    read = asyncio.create_task(read_text(handles[1]))
    await asyncio.wait([read], timeout=5)
    transport.release.set()
    await read
    await producer.append(" later")
    assert await read_text(handles[1]) == "first cancelled later"


async def append_with_timeout(producer: AsyncProducer[str | bytes]) -> None:
    async with asyncio.timeout(0.1):
        await producer.append("cancelled")


async def append_with_wait_for(producer: AsyncProducer[str | bytes]) -> None:
    await asyncio.wait_for(producer.append("cancelled"), 0.1)


async def flush_with_wait_for(producer: AsyncProducer[str | bytes]) -> None:
    await producer.submit("cancelled")
    await asyncio.wait_for(producer.flush(), 0.1)


@pytest.mark.parametrize("append_value", [append_with_timeout, append_with_wait_for, flush_with_wait_for])
async def test_read_excludes_value_after_timeout_of_only_caller(
    handles: tuple[AsyncStream, AsyncStream],
    transport: GatedTransport,
    append_value: Callable[[AsyncProducer[str | bytes]], Awaitable[None]],
) -> None:
    producer = handles[0].create_producer()
    transport.is_delayed = lambda request: request.content == b"cancelled"
    await producer.append("first")
    with pytest.raises(TimeoutError):
        await append_value(producer)
    assert await read_text(handles[1]) == "first"
    transport.release.set()
    with pytest.raises(TailwaterError, match="producer_cancelled"):
        await producer.flush()


@pytest.mark.parametrize("is_bound", [True, False])
async def test_read_excludes_append_of_stopped_event_loop(
    endpoints: list[str], handles: tuple[AsyncStream, AsyncStream], is_bound: bool
) -> None:
    stream, transport = handles[1], GatedTransport()
    if not is_bound:
        transport.is_delayed = lambda request: "incarnation" in request.url.params
    client = AsyncClient(endpoints, http_client=httpx.AsyncClient(transport=transport))
    producer = await asyncio.to_thread(client.get_stream(stream.name).create_producer)

    async def resume_producer() -> None:
        transport.release.set()
        async with client:
            await producer.flush()

    with closing(asyncio.new_event_loop()) as loop:
        await asyncio.to_thread(loop.run_until_complete, producer.__aenter__())
        await asyncio.to_thread(loop.run_until_complete, transport.cancel_append(producer))
        assert await read_text(stream) == ""
        with pytest.raises(TailwaterError, match="producer_cancelled"):
            await asyncio.to_thread(loop.run_until_complete, resume_producer())
    assert await read_text(stream) == ""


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
            await other_stream.fence_appends()
            transport.release.set()
            raise asyncio.CancelledError
    page = await other_stream.read_text_page()
    assert (page.data, page.close_reason) == ("", "cancelled")


async def append_in_task_groups(producer: AsyncProducer[str | bytes], depth: int) -> None:
    """The innermost task submits a value in each iteration, until the cancellation reaches it."""
    while depth == 0:
        await producer.submit("a")
        await asyncio.sleep(0)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(append_in_task_groups(producer, depth - 1))


@pytest.mark.parametrize("is_other_thread", [True, False])
@pytest.mark.parametrize("depth", [1, 8])
async def test_read_waits_for_values_of_nested_task(
    endpoints: list[str],
    handles: tuple[AsyncStream, AsyncStream],
    transport: GatedTransport,
    depth: int,
    is_other_thread: bool,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(TIMEOUT_PATH, 60)
    stream, other_stream = handles
    producer, loop = stream.create_producer(), asyncio.get_running_loop()
    task = asyncio.create_task(append_in_task_groups(producer, depth))
    await transport.arrival.wait()

    async def cancel_and_read() -> str:
        if not is_other_thread:
            task.cancel()
            return await read_text(other_stream)
        with Client(endpoints) as client:
            loop.call_soon_threadsafe(task.cancel)
            return await asyncio.to_thread(read_blocking, client, stream.name)

    text = await read_during_delay(cancel_and_read(), transport)
    await producer.flush()
    assert await read_text(other_stream) == text


async def test_fence_excludes_append_of_nested_task(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport
) -> None:
    transport.is_delayed = lambda request: "incarnation" in request.url.params
    producer = handles[0].create_producer()
    task = asyncio.create_task(append_in_task_groups(producer, 8))
    await transport.arrival.wait()
    for _ in range(16):
        await asyncio.sleep(0)
    task.cancel()
    await handles[1].fence_appends()
    transport.release.set()
    with pytest.raises(TailwaterError, match="producer_cancelled"):
        await producer.flush()


@pytest.mark.parametrize("has_block", [True, False])
async def test_read_waits_for_task_cancelled_between_calls(
    handles: tuple[AsyncStream, AsyncStream],
    transport: GatedTransport,
    has_block: bool,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(RUNNING_TIMEOUT_PATH, 0)
    monkeypatch.setattr(TIMEOUT_PATH, 60)
    producer = handles[0].create_producer()

    async def submit_and_sleep() -> None:
        async with producer if has_block else nullcontext():
            await producer.submit("submitted")
            await asyncio.Event().wait()

    task = asyncio.create_task(submit_and_sleep())
    await transport.arrival.wait()
    task.cancel()
    assert await read_during_delay(read_text(handles[1]), transport) == "submitted"


async def test_read_waits_for_running_producer(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(RUNNING_TIMEOUT_PATH, 60)
    await handles[0].create_producer().submit("submitted")
    assert await read_during_delay(read_text(handles[1]), transport) == "submitted"


async def test_read_beside_stalled_running_producer(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport
) -> None:
    producer = handles[0].create_producer()
    await producer.submit("stalled")
    assert await read_text(handles[1]) == ""
    transport.release.set()
    await producer.flush()


@pytest.mark.parametrize("cancellation", ["delivered", "undelivered", "absent"])
async def test_blocking_read_in_coroutine(
    endpoints: list[str],
    handles: tuple[AsyncStream, AsyncStream],
    transport: GatedTransport,
    cancellation: str,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(RUNNING_TIMEOUT_PATH, math.inf)
    stream, other_stream = handles
    with Client(endpoints, policy=RetryPolicy(retry_timeout=10)) as client, suppress(TailwaterError):
        text = None
        async with stream.create_producer() as producer:
            task = asyncio.create_task(producer.append("value"))
            await transport.arrival.wait()
            if cancellation != "absent":
                task.cancel()
            if cancellation == "delivered":
                await asyncio.wait([task])
            try:
                text = read_blocking(client, stream.name)
            finally:
                transport.release.set()
    assert (text, await read_text(other_stream)) == ("", "value" if cancellation == "absent" else "")


async def submit_in_task_groups(producer: AsyncProducer[str | bytes], depth: int) -> None:
    """The innermost task submits one value, and then waits outside the producer."""
    if depth == 0:
        await producer.submit("value")
        await asyncio.Event().wait()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(submit_in_task_groups(producer, depth - 1))


@pytest.mark.parametrize("is_bound", [True, False])
@pytest.mark.parametrize("is_loop_stopped", [True, False])
@pytest.mark.parametrize("cancelled_task", ["unrelated", "awaited", "outer"])
def test_blocking_read_excludes_only_values_of_cancelled_task(
    endpoints: list[str],
    request: pytest.FixtureRequest,
    cancelled_task: str,
    is_loop_stopped: bool,
    is_bound: bool,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    # The producer's request has its response before the cancellation is confirmed or withdrawn.
    monkeypatch.setattr("tailwater._running_producers.PROPAGATION_ITERATION_COUNT", 2000)
    name, transport = request.node.name, GatedTransport()
    if not is_bound:
        transport.is_delayed = lambda request: "incarnation" in request.url.params
    async_client = AsyncClient(endpoints, http_client=httpx.AsyncClient(transport=transport))
    producer = async_client.get_stream(name).create_producer()

    async def cancel_task() -> list[asyncio.Task[None]]:
        writer = asyncio.create_task(submit_in_task_groups(producer, 8 if cancelled_task == "outer" else 0))
        unrelated_task = asyncio.create_task(asyncio.sleep(math.inf))
        await transport.arrival.wait()
        if cancelled_task == "awaited":
            writer.cancel()
            await asyncio.wait([writer])
        else:
            (writer if cancelled_task == "outer" else unrelated_task).cancel()
        if not is_loop_stopped:
            assert read_blocking(client, name) == ""
        return [writer, unrelated_task]

    async def resume_producer() -> None:
        transport.release.set()
        async with async_client:
            await producer.flush()

    with Client(endpoints) as client, asyncio.Runner() as runner:
        client.get_stream(name).create()
        _tasks = runner.run(cancel_task())
        if is_loop_stopped:
            assert read_blocking(client, name) == ""
        is_running = cancelled_task == "unrelated"
        with nullcontext() if is_running else pytest.raises(TailwaterError, match="producer_cancelled"):
            runner.run(resume_producer())
        assert read_blocking(client, name) == ("value" if is_running else "")
        assert not get_barriers(name)


async def cancel_with_task(call: Awaitable[object], arrival: asyncio.Event) -> None:
    task = asyncio.ensure_future(call)
    await arrival.wait()
    task.cancel()


async def cancel_with_wait_for(call: Awaitable[object], arrival: asyncio.Event) -> None:
    """Python 3.11 runs `call` in another task."""
    await cancel_with_task(asyncio.wait_for(call, 300), arrival)


async def cancel_with_scope(call: Awaitable[object], arrival: asyncio.Event) -> None:
    """A cancel scope also cancels each later `await`, such as that of `__aexit__`."""

    async def await_call() -> None:
        await call

    async with anyio.create_task_group() as tasks:
        tasks.start_soon(await_call)
        await arrival.wait()
        tasks.cancel_scope.cancel()


async def exit_block(producer: AsyncProducer[str | bytes]) -> None:
    async with producer:
        pass


async def submit_and_exit_block(producer: AsyncProducer[str | bytes]) -> None:
    async with producer:
        await producer.submit("late")


async def append_in_block(producer: AsyncProducer[str | bytes]) -> None:
    async with producer:
        await producer.append("late")


CancelCall = Callable[[Awaitable[object], asyncio.Event], Awaitable[None]]
ClosingCall = Callable[[AsyncProducer[str | bytes]], Awaitable[object]]
CANCEL_CALLS = [cancel_with_task, cancel_with_wait_for, cancel_with_scope]
CLOSING_CALLS = [AsyncProducer.close, exit_block, submit_and_exit_block, append_in_block]


@pytest.mark.parametrize("is_bound", [True, False])
@pytest.mark.parametrize("cancel_call", CANCEL_CALLS)
@pytest.mark.parametrize("close_stream", CLOSING_CALLS)
async def test_fence_excludes_cancelled_closure(
    handles: tuple[AsyncStream, AsyncStream],
    transport: GatedTransport,
    close_stream: ClosingCall,
    cancel_call: CancelCall,
    is_bound: bool,
) -> None:
    stream, other_stream = handles
    if not is_bound:
        transport.is_delayed = lambda request: "incarnation" in request.url.params
    producer = stream.create_producer()
    await cancel_call(close_stream(producer), transport.arrival)
    await other_stream.fence_appends()
    successor = other_stream.create_producer()
    await successor.append("successor")
    transport.release.set()
    await poll_until(
        lambda: not (producer._batcher.unfinished_count or producer._head.connection.cluster.closing_tasks),
        math.inf,
    )
    page = await other_stream.read_text_page()
    assert (page.data, page.close_reason) == ("successor", None)


@pytest.mark.parametrize("cancel_call", CANCEL_CALLS)
@pytest.mark.parametrize("close_stream", CLOSING_CALLS)
async def test_read_waits_for_cancelled_closure(
    handles: tuple[AsyncStream, AsyncStream],
    transport: GatedTransport,
    close_stream: ClosingCall,
    cancel_call: CancelCall,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    # A read must not exclude the closure of a block, which ends the stream for its readers.
    monkeypatch.setattr(TIMEOUT_PATH, 60 if close_stream is AsyncProducer.close else 0)
    stream, other_stream = handles
    await cancel_call(close_stream(stream.create_producer()), transport.arrival)
    transport.is_delayed = lambda request: "stream-closed" in request.headers
    if close_stream in (submit_and_exit_block, append_in_block):
        value_release, transport.release = transport.release, asyncio.Event()
        value_release.set()

    async def read_close_reason() -> str:
        return str((await other_stream.read_text_page()).close_reason)

    expected_reason = "cancelled" if close_stream is append_in_block else "completed"
    assert await read_during_delay(read_close_reason(), transport) == expected_reason
    assert not get_barriers(stream.name)


async def test_fail_producer_after_excluded_closure(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport
) -> None:
    producer = handles[0].create_producer()
    await cancel_with_task(producer.close(), transport.arrival)
    assert (await handles[1].read_text_page()).close_reason is None
    transport.release.set()
    for _ in range(2):
        with pytest.raises(TailwaterError, match="producer_cancelled"):
            await producer.close()
    assert (await handles[1].read_text_page()).close_reason is None


async def test_closure_of_running_producer_adopts_barrier(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport
) -> None:
    task = asyncio.create_task(handles[0].create_producer().close())
    await transport.arrival.wait()
    await handles[1].fence_appends()
    transport.release.set()
    assert (await task).close_reason == "completed"


@pytest.mark.parametrize("cancel_call", CANCEL_CALLS)
async def test_fence_excludes_append_after_each_kind_of_cancellation(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport, cancel_call: CancelCall
) -> None:
    producer = handles[0].create_producer()
    await cancel_call(producer.append("cancelled"), transport.arrival)
    await handles[1].fence_appends()
    transport.release.set()
    with pytest.raises(TailwaterError, match="producer_cancelled"):
        await producer.flush()


async def submit_through_wait_for(producer: AsyncProducer[str | bytes], depth: int) -> None:
    call = submit_through_wait_for(producer, depth - 1) if depth > 1 else producer.submit("submitted")
    await asyncio.wait_for(call, 300)


@pytest.mark.parametrize("exclude_values", [read_text, AsyncStream.fence_appends])
@pytest.mark.parametrize("depth", [1, 3])
async def test_fence_excludes_value_submitted_through_wait_for(
    handles: tuple[AsyncStream, AsyncStream],
    transport: GatedTransport,
    depth: int,
    exclude_values: Callable[[AsyncStream], Awaitable[str]],
) -> None:
    producer, submission = handles[0].create_producer(), asyncio.Event()

    async def submit_and_sleep() -> None:
        await submit_through_wait_for(producer, depth)
        await transport.arrival.wait()
        submission.set()
        await asyncio.Event().wait()

    await cancel_with_task(submit_and_sleep(), submission)
    await exclude_values(handles[1])
    transport.release.set()
    with suppress(TailwaterError):
        await producer.flush()
    assert await read_text(handles[1]) == ""


async def test_running_producer_adopts_barrier_after_wait_for_and_unrelated_timeout(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport
) -> None:
    producer = handles[0].create_producer()
    await submit_through_wait_for(producer, 1)
    await transport.arrival.wait()
    with suppress(TimeoutError):
        async with asyncio.timeout(0):
            await asyncio.Event().wait()
    await handles[1].fence_appends()
    transport.release.set()
    await producer.flush()
    assert await read_text(handles[1]) == "submitted"


async def cancel_task_group_body(producer: AsyncProducer[str | bytes]) -> None:
    async def raise_error() -> None:
        raise ValueError

    with suppress(ExceptionGroup):
        async with asyncio.TaskGroup() as tasks:
            await producer.submit("submitted")
            tasks.create_task(raise_error())
            await asyncio.Event().wait()


async def time_out_between_calls(producer: AsyncProducer[str | bytes]) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(None) as timeout:
            await producer.submit("submitted")
            timeout.reschedule(0)
            await asyncio.Event().wait()


async def submit_in_finished_task(producer: AsyncProducer[str | bytes]) -> None:
    await asyncio.gather(producer.submit("submitted"))


async def submit_after_cancellation(producer: AsyncProducer[str | bytes]) -> None:
    async def submit_in_handler() -> None:
        with suppress(asyncio.CancelledError):
            task.cancel()
            await asyncio.Event().wait()
        await producer.submit("submitted")

    await (task := asyncio.create_task(submit_in_handler()))


@pytest.mark.parametrize(
    "abandon_producer",
    [cancel_task_group_body, time_out_between_calls, submit_in_finished_task, submit_after_cancellation],
)
async def test_refuse_continuation_beside_producer_that_misses_its_cancellation(
    handles: tuple[AsyncStream, AsyncStream],
    transport: GatedTransport,
    abandon_producer: ClosingCall,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(RUNNING_TIMEOUT_PATH, 0)
    stream, producer = handles[1], handles[0].create_producer()
    await abandon_producer(producer)
    assert await read_text(stream) == ""
    with pytest.raises(TailwaterError, match="stale_read"):
        await read_during_delay(stream.create_producer().append("submitted rest"), transport)
    await producer.flush()
    assert await read_text(stream) == "submitted"


@pytest.mark.parametrize(("value", "expected_text"), [("b", "ba"), ("ab", "a")])
async def test_wait_only_for_unsent_value_that_continuation_repeats(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport, value: str, expected_text: str
) -> None:
    for stream in handles:
        await read_text(stream)
    transport.is_delayed = lambda request: "stream-barrier" in request.headers
    other_append = asyncio.create_task(handles[0].create_producer().append("a"))
    await transport.arrival.wait()
    append = handles[1].create_producer().append(value)
    if value == "b":
        await append
        transport.release.set()
    else:
        with pytest.raises(TailwaterError, match="stale_read"):
            await read_during_delay(append, transport)
    await other_append
    assert await read_text(handles[1]) == expected_text


async def test_continue_beside_stalled_producer_of_deleted_stream(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(RUNNING_TIMEOUT_PATH, 0)
    old_append, stream = asyncio.create_task(handles[0].create_producer().append("a")), handles[1]
    await transport.arrival.wait()
    await stream.delete()
    await stream.create()
    await read_text(stream)
    await stream.create_producer().append("a")
    transport.release.set()
    with pytest.raises(TailwaterError, match="stream_recreated"):
        await old_append


async def test_refuse_blocking_continuation_beside_blocked_producer(
    endpoints: list[str], handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport
) -> None:
    await time_out_between_calls(handles[0].create_producer())
    try:
        with Client(endpoints) as client, pytest.raises(TailwaterError, match="stale_read"):
            assert read_blocking(client, handles[0].name) == ""
            client.get_stream(handles[0].name).create_producer().append("submitted rest")
    finally:
        transport.release.set()


async def test_exclude_cancelled_continuation_after_its_barrier(
    handles: tuple[AsyncStream, AsyncStream], transport: GatedTransport
) -> None:
    await read_text(handles[0])
    producer, has_append = handles[0].create_producer(), asyncio.Event()
    transport.is_delayed = lambda request: "stream-barrier" in request.headers
    await transport.cancel_append(producer)
    transport.is_delayed = lambda request: "producer-seq" in request.headers
    barrier_release, transport.release, transport.arrival = transport.release, asyncio.Event(), has_append
    barrier_release.set()
    await has_append.wait()
    assert await read_text(handles[1]) == ""
    transport.release.set()
    with pytest.raises(TailwaterError, match="producer_cancelled"):
        await producer.flush()
    assert await read_text(handles[1]) == ""
