"""Clients for Tailwater: `Client` blocks, and `AsyncClient` is for asyncio."""

from ._client import AsyncClient, AsyncStream
from ._connection import ConnectionState
from ._errors import FencedError, ResponseError, RetryTimeoutError, StreamClosedError, TailwaterError
from ._feeds import Feed, FeedEvent, FeedOptions
from ._pages import Page, PageOptions
from ._producer import AsyncProducer, ProducerIdentity
from ._protocol import CloseReason, Closure, MetadataPatch, StreamInfo
from ._reader import Chunk
from ._retry import RetryPolicy
from ._sync import Client, Producer, Stream
from ._tails import TailEvent

__all__ = [
    "AsyncClient",
    "AsyncProducer",
    "AsyncStream",
    "Chunk",
    "Client",
    "CloseReason",
    "Closure",
    "ConnectionState",
    "Feed",
    "FeedEvent",
    "FeedOptions",
    "FencedError",
    "MetadataPatch",
    "Page",
    "PageOptions",
    "Producer",
    "ProducerIdentity",
    "ResponseError",
    "RetryPolicy",
    "RetryTimeoutError",
    "Stream",
    "StreamClosedError",
    "StreamInfo",
    "TailEvent",
    "TailwaterError",
]
