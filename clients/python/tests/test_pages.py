"""Reads from the end."""

import asyncio
import gzip
import itertools
import random

import pytest
from aiohttp import web
from support import FaultProxy, HttpProxy

from tailwater import AsyncClient, Client, ResponseError, TailwaterError


def test_page_backward_through_trimmed_fork_and_follow_it(endpoints, stream):
    stream.create("application/json")
    messages = [{"index": index, "text": "é" * (index % 90)} for index in range(500)]
    producer = stream.create_message_producer()
    for message in messages:
        producer.submit(message)
    producer.flush()
    with Client(endpoints) as client:
        fork = client.get_stream(f"{stream.name}/fork")
        fork.fork_from(stream.name)
        start = fork.trim(fork.read_message_page(tail_messages=480).first_offset)
        pages = [fork.read_message_page(tail_messages=50, before=None)]
        with fork.create_message_producer() as fork_producer:
            fork_producer.append("new")
        while pages[0].has_earlier_data:
            pages.insert(0, fork.read_message_page(tail_messages=50, before=pages[0].first_offset))
        assert [len(page.data) for page in pages] == [30] + 9 * [50]
        assert [message for page in pages for message in page.data] == messages[20:]
        assert [page.is_up_to_date for page in pages] == 9 * [False] + [True]
        assert pages[0].first_offset == start
        assert [message for chunk in fork.read_messages(pages[-1].offset) for message in chunk.data] == [
            "new"
        ]
        last_page = fork.read_message_page(offset=pages[-1].offset)
        assert (last_page.data, last_page.close_reason) == (["new"], "completed")


def test_read_whole_characters(stream):
    stream.create()
    producer = stream.create_producer()
    producer.append("a€b😀".encode() + "€".encode()[:2])
    page = stream.read_text_page(tail_bytes=9)
    assert (page.data, page.has_earlier_data) == ("b😀", True)
    producer.append("€".encode()[2:])
    assert stream.read_text_page(offset=page.offset).data == "€"
    assert stream.read_text_page(max_bytes=3).data == "a"
    assert stream.read_byte_page(offset=2, before=5).data == b"\x82\xacb"


@pytest.mark.parametrize("byte_count", range(1, 8))
def test_read_whole_characters_from_other_media_type(stream, byte_count):
    text = "😀a€é😀😀b€"
    stream.create("application/x-ndjson")
    stream.create_producer("application/x-ndjson").append(text)
    pages = [stream.read_text_page(tail_bytes=byte_count)]
    while pages[0].has_earlier_data:
        pages.insert(0, stream.read_text_page(tail_bytes=byte_count, before=pages[0].first_offset))
    assert "".join(page.data for page in pages) == text
    pages = [stream.read_text_page(max_bytes=byte_count)]
    while pages[-1].data and not pages[-1].is_up_to_date:
        pages.append(stream.read_text_page(max_bytes=byte_count, offset=pages[-1].offset))
    assert "".join(page.data for page in pages) == text


@pytest.mark.parametrize("seed", range(12))
def test_concatenate_text_pages_of_invalid_utf8(stream, seed):
    generator = random.Random(seed)
    characters = [character.encode() for character in "aé€😀"] + [b"\xed\xa0\x80", b"\xc0\x80", b"\xff"]
    # Whole characters, their prefixes and their suffixes.
    parts = [part for data in characters for end in range(len(data)) for part in (data[:end], data[end:])]
    content = b"\x80" * (seed % 4) + b"".join(generator.choices(parts, k=60))
    stream.create()
    with stream.create_producer() as producer:
        producer.append(content)

    backward_pages = [stream.read_text_page(tail_bytes=3)]
    while backward_pages[0].has_earlier_data:
        options = {"tail_bytes": generator.randint(1, 8), "before": backward_pages[0].first_offset}
        backward_pages.insert(0, stream.read_text_page(**options))
    forward_pages = [stream.read_text_page(max_bytes=3)]
    while not forward_pages[-1].is_up_to_date and len(forward_pages) <= len(content):
        options = {"max_bytes": generator.randint(1, 8), "offset": forward_pages[-1].offset}
        forward_pages.append(stream.read_text_page(**options))
    divided_pages = [stream.read_text_page(before=1)]
    for before in range(2, len(content) + 1):
        divided_pages.append(stream.read_text_page(offset=divided_pages[-1].offset, before=before))
    for pages in (backward_pages, forward_pages, divided_pages):
        assert "".join(page.data for page in pages) == content.decode(errors="replace")


def test_refuse_invalid_bounds(stream):
    stream.create()
    stream.create_producer().append("text")
    for options in [
        {"tail_messages": 1},
        {"max_bytes": 0},
        {"offset": 0, "tail_bytes": 1},
        {"tail_bytes": 1.5},
    ]:
        with pytest.raises(ResponseError, match="invalid_query"):
            stream.read_text_page(**options)
    with pytest.raises(TypeError, match="tail_byte"):
        stream.read_text_page(tail_byte=1)
    with pytest.raises(TailwaterError, match="not_json_stream"):
        stream.read_message_page(tail_bytes=1)


def test_repeat_compressed_page_that_is_cut(endpoints, stream):
    stream.create()
    text = "".join(f"{index}\n" for index in range(50_000))
    stream.create_producer().append(text)

    async def read_pages():
        byte_limits = itertools.cycle([1500, 3000, 20_000])
        async with (
            FaultProxy(endpoints[0], lambda: next(byte_limits)) as proxy,
            AsyncClient([proxy.url]) as client,
        ):
            while proxy.cut_count < 5:
                page = await client.get_stream(stream.name).read_text_page(tail_bytes=20_000)
                assert page.data == text[-20_000:]

    asyncio.run(read_pages())


def test_repeat_page_that_a_proxy_ends_as_if_it_were_complete(endpoints, stream):
    stream.create()
    text = "".join(f"{index}\n" for index in range(50_000))
    stream.create_producer().append(text)
    is_truncated = iter([True, False])

    async def compress_response(request, forward_request):
        response = await forward_request()
        if "tail_bytes" not in request.query:
            return response
        body = gzip.compress(response.body)
        headers = response.headers.copy()
        headers["Content-Encoding"] = "gzip"
        return web.Response(headers=headers, body=body[: len(body) // 2] if next(is_truncated) else body)

    async def read_page():
        async with HttpProxy(endpoints[0], compress_response) as proxy, AsyncClient([proxy.url]) as client:
            return await client.get_stream(stream.name).read_text_page(tail_bytes=len(text))

    page = asyncio.run(read_page())
    assert len(page.data) == len(text) and page.data == text
