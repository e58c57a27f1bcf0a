from threading import Timer

import pytest
from support import read_text

from tailwater import Client, StreamInfo, TailwaterError


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (["Hi \ud83d", "\ude00"], "Hi 😀"),
        (["\ud83d", "", b"", "\ude00\ud83d", "\ude00\ud83d\ude00"], "😀😀😀"),
        (["\ude00a\ud83d", "b\ud83d", b"c", "\ud83d"], "\ufffda\ufffdb\ufffdc\ufffd"),
    ],
    ids=["split", "repeated", "unpaired"],
)
def test_join_split_surrogate_pairs(stream, values, expected):
    stream.create()
    with stream.create_producer() as producer:
        for value in values:
            producer.append(value)
    assert read_text(stream) == expected


def test_wait_for_creation(stream):
    with pytest.raises(TimeoutError):
        stream.wait_for_creation(timeout_seconds=0.2)
    creation = Timer(0.2, stream.create, ["application/json"])
    creation.start()
    assert stream.wait_for_creation().content_type == "application/json"
    creation.join()


def test_keep_surrogates_in_messages(stream):
    stream.create("application/json")
    expected = [{"delta": "Hi \\\ud83d"}, {"delta": "\ude00"}]
    with stream.create_message_producer() as producer:
        for message in expected:
            producer.submit(message)
    assert [message for chunk in stream.read_messages() for message in chunk.data] == expected


def test_describe_and_trim_stream(stream):
    assert stream.get_info() is None
    start = stream.create(ttl_seconds=600, writer_timeout_seconds=300)
    assert stream.get_info() == StreamInfo(stream.name, "text/plain", start, start, None, 600, None, 300)
    with stream.create_producer() as producer:
        middle, tail = producer.append("Hello "), producer.append("world")
    assert (stream.trim(6), read_text(stream)) == (middle, "world")
    info = stream.get_info()
    assert (info.start_offset, info.next_offset, info.close_reason) == (middle, tail, "completed")
    assert (stream.trim("now"), read_text(stream)) == (tail, "")
    with pytest.raises(TailwaterError, match="offset_trimmed"):
        read_text(stream, middle)


def test_fork_and_list_streams(endpoints, stream):
    stream.create()
    stream.create_producer().append("Hello world")
    prefix = f"{stream.name} +&"
    with Client(endpoints) as client:
        forks = [client.get_stream(f"{prefix}{index}") for index in range(3)]
        forks[0].fork_from(stream.name)
        forks[1].fork_from(stream.name, 0, ttl_seconds=600)
        assert forks[2].fork_from(stream.name, 3, sub_offset=2).endswith("_0000000000000005")
        assert list(map(read_text, forks)) == ["Hello world", "", "Hello"]
        expected = [fork.get_info() for fork in forks]
        assert expected[1].ttl_seconds == 600
        assert list(client.list_streams(prefix, page_size=2)) == expected
        assert list(client.list_streams(prefix, after=forks[0].name)) == expected[1:]
