"""What the client assumes about aiohttp, and large values."""

import asyncio
from collections.abc import AsyncIterator

import pytest

from tailwater import Client, Stream
from tailwater._protocol import MAX_APPEND_BYTES
from tailwater._reader import receive_lines
from tailwater._transport import AiohttpTransport, NetworkError, Request, Response


@pytest.mark.anyio
async def test_send_request_once_if_reused_connection_closes() -> None:
    request_count = 0

    async def answer_first_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        nonlocal request_count
        while await reader.readuntil(b"\r\n\r\n") and (request_count := request_count + 1) == 1:
            writer.write(b"HTTP/1.1 204 No Content\r\n\r\n")
        writer.close()

    async def send_request() -> None:
        async with transport.open_response(url, Request("PUT", "/", {}), 60, 60) as response:
            await response.read_body()

    transport = AiohttpTransport(None)
    async with await asyncio.start_server(answer_first_request, "127.0.0.1") as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        await send_request()
        with pytest.raises(NetworkError) as raised:
            await send_request()
        await transport.close()
    assert (request_count, raised.value.is_request_unsent()) == (2, False)


@pytest.mark.anyio
async def test_join_line_of_many_chunks() -> None:
    """With a copy of the incomplete line for each chunk, this would copy 1.2 TB."""
    chunk, chunk_count = b"x" * 256, 100_000

    async def generate_chunks() -> AsyncIterator[bytes]:
        for data in [b"first\nsecond", *[chunk] * chunk_count, b"\n\nlast\nincomplete"]:
            yield data

    response = Response(200, {"content-type": "text/event-stream"}, generate_chunks())
    lines = [line async for line in receive_lines(response)]
    assert lines == [b"first", b"second" + chunk * chunk_count, b"", b"last"]


def test_deliver_largest_message(endpoints: list[str], stream: Stream) -> None:
    stream.create("application/json")
    messages = [1, "x" * (MAX_APPEND_BYTES - len('[""]')), 2]
    with stream.create_message_producer() as producer:
        for message in messages:
            producer.submit(message)
    assert [message for chunk in stream.read_messages() for message in chunk.data] == messages
    with Client(endpoints) as client:
        events = client.tail_streams({stream.name: "-1"})
        assert [message for event in events for message in event.data] == messages


def test_keep_text_encoding_after_truncated_character(endpoints: list[str], stream: Stream) -> None:
    stream.create("text/plain; charset=utf-8")
    with stream.create_producer("text/plain; charset=utf-8") as producer:
        for value in ("first ", "😀".encode()[:2], "\r\nsecond"):
            producer.append(value)
    with Client(endpoints) as client:
        for reader in (stream.read_text(), client.tail_streams({stream.name: "-1"})):
            assert "".join(item.data for item in reader) == "first \ufffd\r\nsecond"
