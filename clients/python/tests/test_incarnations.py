"""Attempts that a node executes after the client has abandoned them, and names that are used again."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from urllib.parse import quote

import httpx
import pytest
from support import HttpProxy, collect_text, discard_values, get_urls, run_cluster

from tailwater import (
    AsyncClient,
    ProducerIdentity,
    ResponseError,
    RetryPolicy,
    RetryTimeoutError,
    TailwaterError,
)
from tailwater._barriers import get_barriers

pytestmark = pytest.mark.anyio


class DelayingTransport(httpx.AsyncHTTPTransport):
    """Fails the next `delay_count` writes, and keeps them for `deliver_first_request`."""

    delay_count = 0
    on_delay = None
    refusal = None
    """The status and the error code for a copy of each delayed request."""
    exempt_methods = ("GET", "HEAD")

    def __init__(self):
        super().__init__()
        self.delayed_requests = []

    def create_client(self, endpoints, **options):
        return AsyncClient(endpoints, http_client=httpx.AsyncClient(transport=self), **options)

    async def handle_async_request(self, request):
        if self.delay_count == 0 or request.method in self.exempt_methods:
            return await super().handle_async_request(request)
        self.delay_count -= 1
        self.delayed_requests.append(request)
        if self.on_delay:
            await self.on_delay()
        if self.refusal:
            return httpx.Response(self.refusal[0], headers={"stream-error-code": self.refusal[1]})
        raise httpx.ReadTimeout("the request is delayed")

    async def deliver_first_request(self):
        async with httpx.AsyncClient() as client:
            request = self.delayed_requests[0]
            request.extensions["timeout"] = {}
            await client.send(request)


class ReadOnlyTransport(httpx.AsyncHTTPTransport):
    async def handle_async_request(self, request):
        return (
            httpx.Response(401) if request.method == "POST" else await super().handle_async_request(request)
        )


@pytest.fixture
def transport():
    return DelayingTransport()


@pytest.fixture
async def client(endpoints, transport):
    async with transport.create_client(endpoints) as client:
        yield client


@pytest.fixture
async def handles(endpoints, client, request):
    """Two handles to a stream. Only the writes of the first can be delayed."""
    async with AsyncClient(endpoints) as other_client:
        stream = client.get_stream(request.node.name)
        await stream.create()
        await stream.create_producer().append("old text")
        yield stream, other_client.get_stream(stream.name)


async def replace_stream(stream):
    await stream.delete()
    await stream.create()
    await stream.create_producer().append("new text")


async def read_state(stream):
    info = await stream.get_info()
    return info and (await collect_text(stream.read_text(live=False)), info.close_reason)


WRITES = {
    "delete": (lambda stream: stream.delete(), None),
    "trim": (lambda stream: stream.trim(4), ("text", None)),
    "close": (lambda stream: stream.close("cancelled"), ("new text", "cancelled")),
    "append": (lambda stream: stream.create_producer().append("!"), ("new text!", None)),
    "producer-close": (lambda stream: stream.create_producer().close(), ("new text", "completed")),
}


@pytest.mark.parametrize("kind", WRITES)
async def test_keep_late_attempt_out_of_next_incarnation(transport, handles, kind):
    transport.delay_count = 1
    await WRITES[kind][0](handles[0])
    await replace_stream(handles[0])
    await transport.deliver_first_request()
    assert await read_state(handles[1]) == ("new text", None)


@pytest.mark.parametrize("kind", WRITES)
async def test_write_to_stream_that_was_replaced_before_call(handles, kind):
    send_write, expected_state = WRITES[kind]
    await replace_stream(handles[1])
    await send_write(handles[0])
    assert await read_state(handles[1]) == expected_state


@pytest.mark.parametrize("is_fork", [False, True])
async def test_keep_late_creation_from_reviving_stream(transport, client, handles, is_fork):
    stream = client.get_stream(f"{handles[0].name}/new")
    transport.delay_count = 1
    await (stream.fork_from(handles[0].name) if is_fork else stream.create())
    await stream.delete()
    await transport.deliver_first_request()
    assert await stream.get_info() is None


@pytest.mark.parametrize("is_cached", [False, True])
async def test_keep_retried_deletion_out_of_next_incarnation(transport, client, handles, is_cached):
    async def lose_response():
        await transport.deliver_first_request()
        await replace_stream(handles[1])

    tasks = []

    async def start_replacement():
        tasks.append(tasks[0] if tasks else asyncio.create_task(lose_response()))
        transport.delay_count = int(not tasks[0].done())

    transport.delay_count, transport.on_delay = 1, start_replacement
    await (handles[0] if is_cached else client.get_stream(handles[0].name)).delete()
    assert await read_state(handles[1]) == ("new text", None)


async def test_stop_producer_without_values_at_next_incarnation(handles):
    producer = handles[0].create_producer()
    await replace_stream(handles[0])
    with pytest.raises(TailwaterError, match="stream_recreated"):
        await producer.append("old")
    assert await read_state(handles[1]) == ("new text", None)


async def test_bind_producer_to_stream_that_is_created_later(client):
    stream = client.get_stream("created-later")
    producer = stream.create_producer()
    await stream.create()
    await producer.append("text")
    assert await read_state(stream) == ("text", None)


@pytest.mark.parametrize("replaces_client", [False, True])
@pytest.mark.parametrize("identity", [None, ProducerIdentity("writer", 0)], ids=["random", "fixed"])
async def test_fence_failed_producer_before_read(endpoints, transport, handles, replaces_client, identity):
    policy = RetryPolicy()
    async with transport.create_client(endpoints, policy=policy) as client:
        stream = client.get_stream(handles[0].name)
        producer = stream.create_producer(identity=identity)
        await producer.append(" one")
        # Only this append has the short timeout, which other requests could exceed on an overloaded machine.
        object.__setattr__(policy, "retry_timeout", 0)
        transport.delay_count = float("inf")
        with pytest.raises(RetryTimeoutError):
            await producer.append(" two")
        object.__setattr__(policy, "retry_timeout", 60)
        if replaces_client:
            await client.close()
            stream = handles[1]
        transport.delay_count = 0
        assert await collect_text(stream.read_text(live=False)) == "old text one"
        await transport.deliver_first_request()
        await stream.create_producer(identity=identity and ProducerIdentity("writer", 1)).append(" two")
        assert await read_state(stream) == ("old text one two", None)


async def test_fence_failed_producer_through_other_endpoints(endpoints, transport, handles, tmp_path):
    policy = RetryPolicy()
    async with (
        transport.create_client(endpoints[:1], policy=policy) as client,
        AsyncClient(endpoints[1:]) as other_client,
    ):
        producer = client.get_stream(handles[0].name).create_producer()
        await producer.append(" one")
        object.__setattr__(policy, "retry_timeout", 0)
        transport.delay_count = float("inf")
        with pytest.raises(RetryTimeoutError):
            await producer.append(" two")

        # A client of another cluster neither waits for the fence nor sends it.
        mirror_transport = DelayingTransport()
        mirror_transport.delay_count = 1
        with run_cluster(tmp_path) as nodes:
            async with mirror_transport.create_client(get_urls(nodes)) as mirror_client:
                assert await read_state(mirror_client.get_stream(handles[0].name)) is None
        assert not mirror_transport.delayed_requests

        # A reader that cannot send the fence waits for it.
        http_client = httpx.AsyncClient(transport=ReadOnlyTransport())
        async with AsyncClient(
            endpoints[1:], http_client=http_client, policy=RetryPolicy(0.2)
        ) as reader_client:
            with pytest.raises(RetryTimeoutError):
                await read_state(reader_client.get_stream(handles[0].name))

        stream = other_client.get_stream(handles[0].name)
        assert await read_state(stream) == ("old text one", None)
        await transport.deliver_first_request()
        assert await read_state(stream) == ("old text one", None)


@asynccontextmanager
async def fail_write(
    endpoints, transport, name, send_write=lambda producer: producer.append(" two"), **options
):
    """Yields a producer whose write has failed. `transport` still delays its fence."""
    policy = RetryPolicy()
    async with transport.create_client(endpoints, policy=policy) as client:
        producer = client.get_stream(name).create_producer(**options)
        await producer.append(" one")
        object.__setattr__(policy, "retry_timeout", 0)
        transport.delay_count = float("inf")
        with pytest.raises(TailwaterError):
            await send_write(producer)
        object.__setattr__(policy, "retry_timeout", 60)
        yield producer


@pytest.mark.parametrize("refusal", [(503, "no_leader"), (401, "token_expired")], ids=["503", "401"])
async def test_fence_append_whose_copy_was_refused(endpoints, transport, handles, refusal):
    transport.refusal = refusal
    async with fail_write(endpoints, transport, handles[0].name):
        assert await read_state(handles[1]) == ("old text one", None)
        await transport.deliver_first_request()
        assert await read_state(handles[1]) == ("old text one", None)


@pytest.mark.parametrize("is_copy_early", [False, True])
async def test_fail_read_until_refused_copy_is_fenced(endpoints, transport, handles, is_copy_early):
    stream, other_stream = handles
    transport.refusal = (401, "token_expired")
    http_client = httpx.AsyncClient(transport=ReadOnlyTransport())
    async with fail_write(endpoints, transport, stream.name):
        async with AsyncClient(endpoints, http_client=http_client, policy=RetryPolicy(0.2)) as reader_client:
            with pytest.raises(RetryTimeoutError):
                await read_state(reader_client.get_stream(stream.name))
        if is_copy_early:
            await transport.deliver_first_request()
        await other_stream.fence_appends()
        text, _ = await read_state(stream)
        await transport.deliver_first_request()
        await other_stream.create_producer().append("old text one two three"[len(text) :])
        assert await read_state(stream) == ("old text one two three", None)


async def test_require_no_barrier_if_token_may_not_write(endpoints, transport, handles):
    transport.refusal = (401, "token_insufficient")
    async with fail_write(endpoints, transport, handles[0].name):
        assert await read_state(handles[0]) == ("old text one", None)


@pytest.mark.parametrize("header_name", ["Stream-Barrier-Index", "Stream-Creation-Token"])
async def test_send_no_write_after_incomplete_lookup(endpoints, handles, header_name):
    async def remove_header(_, forward_request):
        response = await forward_request()
        response.headers.pop(header_name, None)
        # Like the answer to a plain `HEAD` or `GET`.
        response.headers["Stream-Next-Offset"] = "1_1"
        return response

    async with HttpProxy(endpoints[0], remove_header) as proxy, AsyncClient([proxy.url]) as client:
        for send_write, _ in WRITES.values():
            with pytest.raises(TailwaterError, match=f"unsupported_node: .*{header_name}"):
                await send_write(client.get_stream(handles[0].name))
    assert await read_state(handles[1]) == ("old text", None)


class SlashMergingTransport(httpx.AsyncHTTPTransport):
    async def handle_async_request(self, request):
        request.url = request.url.copy_with(path=request.url.path.replace("//", "/"))
        return await super().handle_async_request(request)


@pytest.mark.parametrize("name", ["merged//name", "/merged", "merged//"])
async def test_refuse_name_whose_slashes_proxy_has_merged(endpoints, name):
    http_client = httpx.AsyncClient(transport=SlashMergingTransport())
    async with AsyncClient(endpoints) as client, AsyncClient(endpoints, http_client=http_client) as proxied:
        stream = client.get_stream(name)
        await stream.create()
        await stream.create_producer().append("text")
        for send_request in [read_state, *(send_write for send_write, _ in WRITES.values())]:
            with pytest.raises(ResponseError, match="name_changed_by_proxy"):
                await send_request(proxied.get_stream(name))
        assert await read_state(stream) == ("text", None)


async def test_leave_no_gap_after_refused_value(handles):
    producer = handles[1].create_producer()
    await asyncio.gather(*map(producer.append, [" one", 2, " three"]), return_exceptions=True)
    assert await read_state(handles[1]) == ("old text one", None)
    with pytest.raises(TailwaterError, match="previous_value_refused"):
        await producer.append(" two")
    await handles[1].create_producer().append(" two")
    assert await read_state(handles[1]) == ("old text one two", None)


@pytest.mark.parametrize("uses_new_task", [False, True])
async def test_leave_no_gap_if_later_task_waits_for_semaphore(handles, uses_new_task):
    producer, semaphore = handles[1].create_producer(), asyncio.Semaphore(1)

    async def append_value(value):
        async with semaphore:
            await (asyncio.shield(producer.append(value)) if uses_new_task else producer.append(value))

    with pytest.raises(TailwaterError, match="previous_value_refused"):
        async with producer:
            await asyncio.gather(*map(append_value, [" one", 2, " three"]), return_exceptions=True)
    assert await read_state(handles[1]) == ("old text one", "failed")


async def test_continue_after_refused_value_with_task_for_each_call(handles):
    producer = handles[1].create_producer(skips_refused_values=True)
    with pytest.raises(TypeError):
        await asyncio.shield(producer.append(1))
    await asyncio.shield(producer.append(" two"))
    await producer.append(" three")
    assert await read_state(handles[1]) == ("old text two three", None)


async def test_refuse_producer_after_barrier_that_proxy_refuses(endpoints, transport, handles):
    stream = handles[0]
    transport.refusal = (401, "token_expired")
    async with fail_write(endpoints, transport, stream.name):
        # The refusal of the barrier alone must keep the append from being sent.
        transport.refusal = (403, "http_error")
        transport.delayed_requests.clear()
        with pytest.raises(ResponseError):
            await stream.create_producer().append(" two")
        assert all("stream-barrier" in request.headers for request in transport.delayed_requests)


async def test_fence_failed_producer_before_listing(endpoints, transport, handles):
    name = handles[0].name
    async with fail_write(endpoints, transport, name), AsyncClient(endpoints) as client:
        streams = [info async for info in client.list_streams(name[:-1])]
        await transport.deliver_first_request()
        assert [info async for info in client.list_streams(name[:-1])] == streams


async def test_fence_failed_closure_in_background(endpoints, transport, handles):
    async with fail_write(endpoints, transport, handles[0].name, lambda producer: producer.close()):
        transport.delay_count = 0
        async with asyncio.timeout(120):
            while get_barriers(handles[0].name):  # noqa: ASYNC110
                await asyncio.sleep(0.01)
        await transport.deliver_first_request()
        assert await read_state(handles[1]) == ("old text one", None)


@pytest.mark.parametrize("case", ["stored", "fenced", "identity"])
async def test_repeat_failed_closure(endpoints, transport, handles, case):
    identity = ProducerIdentity("writer", 0) if case == "identity" else None
    async with fail_write(
        endpoints, transport, handles[0].name, lambda producer: producer.close(), identity=identity
    ) as producer:
        if case == "stored":
            await transport.deliver_first_request()
        await read_state(handles[1])
        transport.delay_count = 0
        await producer.close()
        assert await read_state(handles[1]) == ("old text one", "completed")


async def test_fence_unanswered_append_when_client_closes(endpoints, transport, handles):
    is_delayed = asyncio.Event()

    async def stall_request():
        is_delayed.set()
        await asyncio.Event().wait()

    transport.delay_count, transport.on_delay = 1, stall_request
    async with transport.create_client(endpoints[:1]) as client:
        await client.get_stream(handles[0].name).create_producer().submit(" two")
        await is_delayed.wait()
        await discard_values(client)
    await transport.deliver_first_request()
    http_client = httpx.AsyncClient(transport=ReadOnlyTransport())
    async with AsyncClient(endpoints[1:], http_client=http_client, policy=RetryPolicy(10)) as reader_client:
        assert await read_state(reader_client.get_stream(handles[0].name)) == ("old text", None)


async def test_require_no_fence_after_refused_connection(endpoints, handles):
    async def close_connection(_, forward_request):
        response = await forward_request()
        response.force_close()
        return response

    policy = RetryPolicy()
    async with AsyncExitStack() as stack:
        async with HttpProxy(endpoints[0], close_connection) as proxy:
            client = await stack.enter_async_context(AsyncClient([proxy.url], policy=policy))
            producer = client.get_stream(handles[0].name).create_producer()
            await producer.append(" one")
        object.__setattr__(policy, "retry_timeout", 0)
        with pytest.raises(RetryTimeoutError):
            await producer.append(" two")
        http_client = httpx.AsyncClient(transport=ReadOnlyTransport())
        reader_client = AsyncClient(endpoints, http_client=http_client, policy=RetryPolicy(10))
        await stack.enter_async_context(reader_client)
        assert await read_state(reader_client.get_stream(handles[0].name)) == ("old text one", None)


async def test_keep_token_of_failed_producer_from_other_endpoints(endpoints, transport, handles):
    authorizations = []

    class RecordingTransport(ReadOnlyTransport):
        async def handle_async_request(self, request):
            authorizations.append(request.headers.get("authorization"))
            return await super().handle_async_request(request)

    policy = RetryPolicy()
    http_client = httpx.AsyncClient(transport=RecordingTransport())
    async with (
        transport.create_client(endpoints[:1], policy=policy, token="write") as client,
        AsyncClient(
            endpoints, http_client=http_client, policy=RetryPolicy(0.2), token="read"
        ) as reader_client,
    ):
        producer = client.get_stream(handles[0].name).create_producer()
        await producer.append(" one")
        object.__setattr__(policy, "retry_timeout", 0)
        transport.delay_count = float("inf")
        with pytest.raises(RetryTimeoutError):
            await producer.append(" two")
        with pytest.raises(RetryTimeoutError):
            await read_state(reader_client.get_stream(handles[0].name))
    assert set(authorizations) == {"Bearer read"}


@pytest.mark.parametrize("operation", ["delete", "get_info", "create"])
async def test_fail_at_endpoint_with_wrong_path(endpoints, handles, operation):
    async with AsyncClient([f"{endpoints[0]}/v1"]) as client:
        with pytest.raises(TailwaterError, match="path_not_found"):
            await getattr(client.get_stream(handles[0].name), operation)()


@pytest.mark.parametrize("status", [401, 404])
async def test_fail_read_of_open_stream_if_every_fence_is_refused(endpoints, handles, status):
    class RefusingTransport(DelayingTransport):
        async def handle_async_request(self, request):
            if request.method == "POST" and self.delayed_requests:
                return httpx.Response(status)
            return await super().handle_async_request(request)

    transport, policy = RefusingTransport(), RetryPolicy()
    transport.delay_count = 1
    async with transport.create_client(endpoints, policy=policy) as client:
        stream = client.get_stream(handles[0].name)
        with pytest.raises(TailwaterError, match=str(status)):
            await stream.create_producer().append(" two")
        object.__setattr__(policy, "retry_timeout", 0.2)
        with pytest.raises(TailwaterError, match="cannot fence" if status == 401 else "404"):
            await read_state(stream)
        if status == 401:
            object.__setattr__(policy, "retry_timeout", 60)
            await transport.deliver_first_request()
            async with httpx.AsyncClient() as http_client:
                await http_client.post(transport.delayed_requests[0].url, headers={"stream-closed": "true"})
            assert await read_state(stream) == ("old text two", "completed")


@pytest.mark.parametrize("identity", [None, ProducerIdentity("writer", 0)], ids=["random", "fixed"])
async def test_bind_first_producer_to_created_incarnation(handles, identity):
    stream, other_stream = handles
    await stream.create()
    await replace_stream(other_stream)
    with pytest.raises(TailwaterError, match="stream_recreated"):
        await stream.create_producer(identity=identity).append("old")
    await stream.create_producer(identity=identity).append("!")
    assert await read_state(stream) == ("new text!", None)


@pytest.mark.parametrize("method", ["PUT", "DELETE"])
async def test_change_one_incarnation_after_closed_connection(endpoints, handles, method):
    other_stream = handles[1]
    await other_stream.delete()

    async def discard_first_response(request, forward_request):
        response = await forward_request()
        if request.method == method and len(proxy.get_requests(method)) == 1:
            await (other_stream.delete() if method == "PUT" else replace_stream(other_stream))
            request.transport.close()
        return response

    async with HttpProxy(endpoints[0], discard_first_response) as proxy, AsyncClient([proxy.url]) as client:
        stream = client.get_stream(other_stream.name)
        if method == "PUT":
            with pytest.raises(TailwaterError, match="stale_creation_token"):
                await stream.create()
        else:
            await stream.create()
            await stream.delete()
    assert await read_state(other_stream) == (None if method == "PUT" else ("new text", None))


async def test_revive_no_stream_when_a_proxy_repeats_a_creation(endpoints, handles):
    other_stream = handles[1]
    await other_stream.delete()

    async def repeat_first_creation(request, forward_request):
        if request.method == "PUT" and len(proxy.get_requests("PUT")) == 1:
            await forward_request()
            await other_stream.delete()
        return await forward_request()

    async with HttpProxy(endpoints[0], repeat_first_creation) as proxy, AsyncClient([proxy.url]) as client:
        with pytest.raises(TailwaterError, match="stale_creation_token"):
            await client.get_stream(other_stream.name).create()
    assert await read_state(other_stream) is None


async def test_create_after_removal_of_predecessor(transport, handles):
    stream, other_stream = handles
    transport.delay_count, transport.on_delay = 1, other_stream.delete
    await stream.create()
    assert await read_state(other_stream) == ("", None)


async def test_delete_during_first_append(transport, handles):
    stream, other_stream = handles
    is_delayed, is_replaced = asyncio.Event(), asyncio.Event()

    async def wait_for_replacement():
        is_delayed.set()
        await is_replaced.wait()

    transport.delay_count, transport.on_delay = float("inf"), wait_for_replacement
    transport.exempt_methods += ("DELETE",)
    producer = stream.create_producer()
    await producer.submit("old")
    await is_delayed.wait()
    await stream.delete()
    await replace_stream(other_stream)
    transport.delay_count = 0
    is_replaced.set()
    with pytest.raises(TailwaterError, match="stream_recreated"):
        await producer.flush()


async def test_fence_earlier_epochs_with_flush(handles):
    producer = handles[0].create_producer(identity=ProducerIdentity("job", 0))
    await producer.append(" one")
    successor = handles[1].create_producer(identity=ProducerIdentity("job", 1))
    await successor.flush()
    with pytest.raises(TailwaterError, match="stale_epoch"):
        await producer.append(" two")
    await successor.append(" two")
    assert await read_state(handles[1]) == ("old text one two", None)


async def test_return_no_earlier_offset_as_final(handles):
    identity = ProducerIdentity("job", 0)
    async with handles[0].create_producer(identity=identity) as producer:
        await producer.append("one")
        await producer.append("two")
    with pytest.raises(TailwaterError, match="stream_closed"):
        await handles[0].create_producer(identity=identity).close()


async def test_address_listed_name_with_trailing_slash(endpoints, client):
    async with httpx.AsyncClient(timeout=None) as http_client:
        (await http_client.put(f"{endpoints[0]}/v1/stream/{quote('user/7/', safe='')}")).raise_for_status()
    await client.get_stream("user/7").create()
    async for info in client.list_streams("user/7/"):
        await client.get_stream(info.name).delete()
    assert [info.name async for info in client.list_streams("user/7")] == ["user/7"]


@pytest.mark.parametrize("step_count", range(8))
@pytest.mark.parametrize("refusal", [(502, "http_error"), (401, "token_expired")], ids=["502", "401"])
async def test_fence_append_when_client_closes_during_retry(
    endpoints, transport, handles, refusal, step_count
):
    is_retrying = asyncio.Event()

    async def refuse_second_attempt():
        if transport.delay_count == 0:
            transport.refusal = refusal
            is_retrying.set()

    async def fetch_token(_):
        return "token"

    transport.delay_count, transport.on_delay = 2, refuse_second_attempt
    async with transport.create_client(endpoints, token=fetch_token) as client:
        await client.get_stream(handles[0].name).create_producer().submit(" two")
        await is_retrying.wait()
        for _ in range(step_count):
            await asyncio.sleep(0)
        # The last retry may have succeeded.
        with suppress(TailwaterError):
            await client.close(timeout_seconds=0)
    # Like another process, this reader does not send the pending fences.
    async with httpx.AsyncClient() as reader:
        url = transport.delayed_requests[0].url
        text = (await reader.get(url)).raise_for_status().text
        await transport.deliver_first_request()
        assert (await reader.get(url)).text == text
