import asyncio
import json
import random
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import httpx
import pytest
from support import NODE_HEADERS, FaultProxy, collect_text, read_text

from tailwater import (
    AsyncClient,
    Client,
    Closure,
    FencedError,
    ProducerIdentity,
    RetryPolicy,
    RetryTimeoutError,
    StreamClosedError,
    TailwaterError,
)


def create_intercepted_client(endpoints, handle_request):
    """`handle_request` receives each `POST` request, and a function that forwards it to the cluster."""

    class InterceptingTransport(httpx.AsyncHTTPTransport):
        async def handle_async_request(self, request):
            if request.method != "POST":
                return await super().handle_async_request(request)
            return await handle_request(request, super().handle_async_request)

    return Client(endpoints, http_client=httpx.AsyncClient(transport=InterceptingTransport()))


def test_read_bytes_from_any_position(stream):
    expected = random.Random(1).randbytes(7_000_000)
    stream.create("application/octet-stream")
    with stream.create_producer("application/octet-stream") as producer:
        for start in range(0, len(expected), 100_000):
            producer.submit(expected[start : start + 100_000])
    assert producer.acknowledged_offset.endswith("_0000000007000000")
    for offset in (0, 1234, len(expected)):
        assert b"".join(chunk.data for chunk in stream.read_bytes(offset)) == expected[offset:]


def test_save_text_offsets_between_characters(stream):
    stream.create()
    producer = stream.create_producer()
    expected = "\ufeff a\r\né€😀\n\ndata: x"
    text, offset = "", "-1"
    for byte in expected.encode():
        producer.append(bytes([byte]))
        for chunk in stream.read_text(offset, live=False):
            text, offset = text + chunk.data, chunk.offset
    assert text == expected
    producer.append(b"\xe2")
    producer.close()
    assert read_text(stream, offset) == "\ufffd"


def test_deliver_submitted_values_without_flush(stream):
    stream.create()
    producer = stream.create_producer()
    offset = producer.append("old")
    reader = stream.read_text("now")
    assert next(reader).offset == offset
    with ThreadPoolExecutor() as executor:
        text = executor.submit(lambda: next(chunk.data for chunk in reader if chunk.data))
        producer.submit("new")
        assert text.result() == "new"


def test_keep_messages_whole_and_close_as_failed(stream):
    stream.create("application/json")
    expected = [{"text": "a\r\n\u2028😀"}, [1, [2]], [], None, "", 12345678901234567890]
    with pytest.raises(KeyError), stream.create_message_producer() as producer:
        for message in expected:
            producer.submit(message)
        raise KeyError
    chunks = list(stream.read_messages())
    assert [message for chunk in chunks for message in chunk.data] == expected
    assert chunks[-1].close_reason == "failed"


def test_report_closure_by_reader(stream):
    stream.create()
    producer = stream.create_producer()
    closure = Closure(producer.append("a"), "cancelled")
    assert stream.close("cancelled") == closure
    producer.submit("b")
    for operation in (producer.flush, producer.close):
        with pytest.raises(StreamClosedError) as raised:
            operation()
        assert raised.value.closure == closure
    assert producer.acknowledged_offset == closure.offset


def test_report_fencing_and_reused_epoch(stream):
    stream.create()
    producers = [stream.create_producer(identity=ProducerIdentity("writer", epoch)) for epoch in (1, 1, 1, 2)]
    producers[0].append("a")
    with pytest.raises(TailwaterError, match="epoch_in_use"):
        producers[1].append("x")
    with pytest.raises(TailwaterError, match="epoch_in_use"):
        producers[2].close()
    producers[3].append("b")
    with pytest.raises(FencedError) as raised:
        producers[0].append("y")
    assert (raised.value.current_epoch, read_text(stream)) == (2, "ab")


def test_stop_at_recreated_stream(stream):
    stream.create()
    producer = stream.create_producer()
    offset = producer.append("a")
    stream.delete()
    stream.delete()
    stream.create()
    with pytest.raises(TailwaterError, match="stream_recreated"):
        producer.append("b")
    with pytest.raises(TailwaterError, match="stream_recreated"):
        read_text(stream, offset)


def test_resend_appends_that_overtook_delayed_one(endpoints, stream):
    gap_event = asyncio.Event()

    async def delay_append(request, forward_request):
        # On a busy machine, two appends can share a batch. After a refusal, the client sends them singly.
        if request.url.path == "/v1/batch":
            return httpx.Response(404)
        if request.headers["Producer-Seq"] == "1":
            await gap_event.wait()
        response = await forward_request(request)
        if response.status_code == 409:
            gap_event.set()
        return response

    stream.create()
    with (
        create_intercepted_client(endpoints, delay_append) as client,
        client.get_stream(stream.name).create_producer() as producer,
    ):
        producer.append("0")
        for digit in "123456789":
            producer.submit(digit)
    assert read_text(stream) == "0123456789"


def test_retry_with_same_tuple(endpoints, stream):
    statuses, tuples = [503, 504, 200, None], []

    async def replace_response(request, forward_request):
        tuples.append([request.headers[f"Producer-{name}"] for name in ("Id", "Epoch", "Seq")])
        status = statuses.pop(0)
        response = None if status == 503 else await forward_request(request)
        return httpx.Response(status) if status else response

    stream.create()
    with create_intercepted_client(endpoints, replace_response) as client:
        client.get_stream(stream.name).create_producer().append("once")
    assert (tuples, read_text(stream)) == ([tuples[0]] * 4, "once")


@pytest.mark.parametrize("counts_fences", [False, True])
@pytest.mark.parametrize("code", ["shutting_down", "overloaded"])
def test_send_no_retry_before_retry_after(endpoints, stream, code, counts_fences):
    ports = []

    async def refuse_request(request, _):
        if counts_fences or "producer-fence" not in request.headers:
            ports.append(request.url.port)
        headers = {"Retry-After": "3600", "Content-Type": "application/problem+json"}
        return httpx.Response(503, headers=headers, json={"code": code, "detail": "", "status": 503})

    stream.create()
    with create_intercepted_client(endpoints, refuse_request) as client, pytest.raises(RetryTimeoutError):
        client.get_stream(stream.name).create_producer().append("a")
    assert len(ports) == len(set(ports)) == (1 if code == "overloaded" else len(endpoints))


def test_refuse_invalid_arguments(endpoints, stream):
    with pytest.raises(ValueError, match="list of HTTP URLs"):
        Client(endpoints[0])
    with Client(endpoints) as client, pytest.raises(ValueError, match="dot segment"):
        client.get_stream("..")
    with pytest.raises(TailwaterError, match="client_closed"):
        client.get_stream("a").create()
    stream.create()
    with stream.create_producer(skips_refused_values=True) as producer:
        with pytest.raises(ValueError, match="fewer than"):
            producer.append(bytes(9 << 20))
        with pytest.raises(TypeError):
            producer.append(5)
        producer.submit("")
        producer.submit("valid")
    with pytest.raises(TailwaterError, match="producer_closed"):
        producer.append("late")
    with pytest.raises(TailwaterError, match="not_json_stream"):
        list(stream.read_messages())
    assert read_text(stream) == "valid"


def test_close_as_failed_after_content_type_mismatch(stream):
    stream.create()
    with (
        pytest.raises(TailwaterError, match="content_type_mismatch"),
        stream.create_producer("text/html") as producer,
    ):
        producer.append("a")
    assert stream.get_info().close_reason == "failed"


def test_close_as_cancelled_after_task_cancellation(endpoints, stream):
    async def cancel_append():
        async with (
            AsyncClient(endpoints) as client,
            client.get_stream(stream.name).create_producer() as producer,
        ):
            asyncio.current_task().cancel()
            await producer.append("queued")

    stream.create()
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(cancel_append())
    assert (read_text(stream), list(stream.read_text())[-1].close_reason) == ("queued", "cancelled")


def test_close_although_exit_of_block_is_cancelled(endpoints, stream):
    async def cancel_exit(producer):
        async with producer:
            asyncio.current_task().cancel()
            try:
                await producer.append("queued")
            finally:
                # A cancel scope of anyio repeats its cancellation at every `await`.
                asyncio.current_task().cancel()

    async def read_until_closure():
        async with AsyncClient(endpoints) as client, asyncio.timeout(60):
            async_stream = client.get_stream(stream.name)
            with pytest.raises(asyncio.CancelledError):
                await asyncio.create_task(cancel_exit(async_stream.create_producer()))
            return [chunk.close_reason async for chunk in async_stream.read_text()][-1]

    stream.create()
    assert (asyncio.run(read_until_closure()), read_text(stream)) == ("cancelled", "queued")


def test_close_stream_before_client_after_cancelled_exit(endpoints, stream):
    async def cancel_exit():
        async with AsyncClient(endpoints) as client, client.get_stream(stream.name).create_producer():
            asyncio.current_task().cancel()

    stream.create()
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(cancel_exit())
    assert stream.get_info().close_reason


def test_replace_silent_connections(endpoints):
    async def copy_text():
        policy = RetryPolicy(idle_timeout=1)
        async with FaultProxy(endpoints[0]) as proxy, AsyncClient([proxy.url], policy=policy) as client:
            stream = client.get_stream("silent")
            await stream.create()
            async with stream.create_producer() as producer:
                await producer.append("before")
                reader = stream.read_text()
                assert (await anext(reader)).data == "before"
                await stream.create()
                proxy.silence_connections()
                await producer.submit(" after")
            return await collect_text(reader)

    assert asyncio.run(copy_text()) == " after"


@pytest.mark.parametrize("method_name", ["append", "submit"])
def test_close_as_failed_after_refused_value(stream, method_name):
    stream.create("application/json")
    with pytest.raises(TailwaterError, match="invalid_json"), stream.create_message_producer() as producer:
        producer.append("first")
        getattr(producer, method_name)(json.loads("[" * 300 + "]" * 300))
    assert stream.get_info().close_reason == "failed"


def test_leave_no_gap_if_thread_pool_continues_after_refused_value(stream):
    stream.create()
    producer = stream.create_producer()
    with ThreadPoolExecutor(1) as executor:
        futures = [executor.submit(producer.append, value) for value in ["one", 2, "three"]]
    assert [type(future.exception()) for future in futures] == [type(None), TypeError, TailwaterError]
    assert "".join(chunk.data for chunk in stream.read_text(live=False)) == "one"


def test_read_integer_above_conversion_limit(endpoints):
    digits = "9" * 5000
    headers = {"Content-Type": "application/json"}
    httpx.put(f"{endpoints[0]}/v1/stream/integer", headers=headers, content=f"[1,{digits}]", timeout=None)
    with Client(endpoints) as client:
        assert next(client.get_stream("integer").read_messages(live=False)).data == [1, Decimal(digits)]


def test_trim_header_values(endpoints):
    with Client(endpoints, token="from-a-file\n") as client:
        stream = client.get_stream("trimmed")
        stream.create()
        stream.create_producer(identity=ProducerIdentity("host\n", 0)).close()


def test_retry_after_upload_time_exceeds_retry_timeout():
    statuses = [502, 200]

    async def answer_request(request):
        status = statuses.pop(0) if request.content else 200
        await asyncio.sleep(0.2 if status == 502 else 0)
        return httpx.Response(status, headers=NODE_HEADERS)

    http_client = httpx.AsyncClient(transport=httpx.MockTransport(answer_request))
    with Client(["http://node.invalid"], policy=RetryPolicy(0.1), http_client=http_client) as client:
        client.get_stream("large").create_producer().append(bytes(8_000_000))
