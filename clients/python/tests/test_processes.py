"""The client in programs with several threads or processes."""

import pickle
import subprocess
import sys

import pytest
from support import read_text

from tailwater import StreamClosedError

WORKER_PROGRAM = """
import sys, threading
from tailwater import Client

client = Client([sys.argv[1].replace("127.0.0.1", "localhost")], token=lambda _: "unused")

def append_text():
    threading.main_thread().join()
    client.get_stream(sys.argv[2]).create_producer().append("text")

threading.Thread(target=append_text).start()
"""


def test_serve_thread_after_main_thread_returns(endpoints, stream):
    stream.create()
    subprocess.run([sys.executable, "-c", WORKER_PROGRAM, endpoints[0], stream.name], check=True)
    assert read_text(stream) == "text"


def test_unpickle_error(stream):
    stream.create()
    closure = stream.close("cancelled")
    with pytest.raises(StreamClosedError) as raised:
        stream.create_producer().append("late")
    error = pickle.loads(pickle.dumps(raised.value))
    assert (str(error), error.code, error.closure) == (str(raised.value), "stream_closed", closure)
