import inspect
import threading
from contextlib import ExitStack, suppress
from queue import SimpleQueue

import pytest

import tailwater


def list_public_members(api_class):
    """Returns each member's name, with the parameters and defaults of a method."""
    return {
        name: inspect.isfunction(member)
        and [
            (parameter.name, parameter.default) for parameter in inspect.signature(member).parameters.values()
        ]
        for name, member in inspect.getmembers(api_class)
        if not name.startswith("_")
    }


@pytest.mark.parametrize("class_name", ["Client", "Stream", "Producer"])
def test_mirror_asyncio_api(class_name):
    expected = list_public_members(getattr(tailwater, f"Async{class_name}"))
    members = list_public_members(getattr(tailwater, class_name))
    assert {name: members.get(name) for name in expected} == expected


@pytest.mark.parametrize("uses_block", [True, False])
def test_close_stream_of_generator_that_ends_in_client_thread(endpoints, uses_block):
    """The listener stands for the garbage collector, which runs in whichever thread allocates."""

    def generate_values(stream):
        with stream.create_producer() if uses_block else ExitStack() as context:
            if not uses_block:
                context.callback(stream.close, "cancelled")
            yield

    def end_generator(_):
        with suppress(tailwater.TailwaterError):
            generator.close()

    # After a deadlock, closing the client would block too.
    client = tailwater.Client(endpoints)
    stream = client.get_stream(f"finalized/{uses_block}")
    stream.create()
    next(generator := generate_values(stream))
    chunks = SimpleQueue()

    def read_last_chunk():
        reader = client.get_stream(stream.name, on_connection_state=end_generator).read_text()
        chunks.put(list(reader)[-1])

    threading.Thread(target=read_last_chunk, daemon=True).start()
    assert chunks.get(timeout=60).close_reason == "cancelled"
    client.close()
