"""The fences of failed producers.

A node may store an unanswered append at any later time, so a read shows what a failed producer has stored
only after its epoch is fenced. All clients of the process share the pending fences, because an application
may replace its client after a failure.
"""

import asyncio
import threading
import time
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from weakref import WeakSet

from ._caller import get_caller
from ._cluster import Cluster, logger
from ._connection import Connection
from ._errors import ABSENT_CODES, FencedError, ResponseError, RetryTimeoutError, TailwaterError
from ._incarnation import fetch_name_state
from ._protocol import build_stream_path, get_addressable_name, get_stored_name, parse_offset
from ._retry import get_retry_after
from ._routing import RouteTable
from ._transport import Request

BACKGROUND_RETRY_INTERVAL_SECONDS = 1.0
POLL_INTERVAL_SECONDS = 0.05
FINAL_FENCES_TIMEOUT_SECONDS = 2.0
OPTIONAL_FENCE_TIMEOUT_SECONDS = 2.0


@dataclass(frozen=True, eq=False)
class Fence:
    stored_name: str
    request: Request
    token: str | None
    """The failed producer's last token."""
    cluster_id: str | None
    routes: RouteTable
    """Identifies the failed producer's client."""
    refused_sequence: int | None
    """Set if every attempt of that append was refused. A read then proceeds if no token allows the fence."""
    earliest_time: float
    """The `time.monotonic` before which only a read or another producer sends the fence."""
    background_tasks: list[asyncio.Task[None]] = field(default_factory=list)
    """The task that sends the fence with the producer's token provider, if one was started."""
    copy_detection: threading.Event = field(default_factory=threading.Event)
    """Set when a producer has found a copy of the refused append in the stream."""
    later_read: threading.Event = field(default_factory=threading.Event)
    """Set if a read has followed the last `stale_read`."""
    stale_readers: WeakSet[object] = field(default_factory=WeakSet)
    """The callers whose last read has skipped the fence, until they get `stale_read`. See `fences_lock`."""


fences_by_name: dict[str, frozenset[Fence]] = {}
# The fences without which a read has proceeded, until a producer finds no copy, or no reader is stale.
skipped_fences_by_name: dict[str, frozenset[Fence]] = {}
# Guards changes of both, and of `stale_readers`. Each blocking client has its own thread.
fences_lock = threading.Lock()


def get_fences(stored_name: str) -> frozenset[Fence]:
    return fences_by_name.get(stored_name, frozenset())


def has_unsettled_producers(stored_name: str) -> bool:
    return stored_name in fences_by_name or stored_name in skipped_fences_by_name


def add_fence(registry: dict[str, frozenset[Fence]], fence: Fence) -> None:
    with fences_lock:
        registry[fence.stored_name] = registry.get(fence.stored_name, frozenset()) | {fence}


def remove_fence(registry: dict[str, frozenset[Fence]], fence: Fence) -> None:
    with fences_lock:
        if remaining_fences := registry.get(fence.stored_name, frozenset()) - {fence}:
            registry[fence.stored_name] = remaining_fences
        else:
            registry.pop(fence.stored_name, None)


def build_fence_request(name: str, producer_headers: Mapping[str, str]) -> Request:
    """Returns the request that ends the epoch in `producer_headers` and all earlier ones."""
    headers = {**producer_headers, "producer-fence": "true"}
    return Request("POST", build_stream_path(name), headers, expected_status=204)


def register_fence(
    connection: Connection,
    producer_headers: Mapping[str, str],
    refused_sequence: int | None,
    error: Exception,
) -> Fence:
    """The next `complete_fences` for the stream sends the fence. `error` is that of the failed append."""
    # The fence of an append that a node may have received does not wait for a proxy's `Retry-After`.
    delay = 0 if refused_sequence is None else get_retry_after(error)
    request = build_fence_request(connection.name, producer_headers)
    fence = Fence(
        get_stored_name(connection.name),
        request,
        connection.token,
        connection.cluster.cluster_id,
        connection.cluster.routes,
        refused_sequence,
        time.monotonic() + delay,
    )
    add_fence(fences_by_name, fence)
    return fence


def start_fence(
    connection: Connection,
    producer_headers: Mapping[str, str],
    refused_sequence: int | None,
    error: Exception,
) -> None:
    """Like `register_fence`, but also sends the fence in the background."""
    fence, cluster = register_fence(connection, producer_headers, refused_sequence, error), connection.cluster
    if not cluster.is_closed:
        # Another connection keeps these retries out of the handle's `connection_state`.
        sender = Connection(connection.name, cluster, connection.token_provider or connection.token)
        fence.background_tasks.append(cluster.start_task(send_background_fence(fence, sender)))


async def send_final_fences(cluster: Cluster) -> None:
    """Tries the fences of a closing client. A later reader may lack its endpoints or its token."""
    with fences_lock:
        own_fences = [
            fence for fences in fences_by_name.values() for fence in fences if fence.routes is cluster.routes
        ]

    async def send_final_fence(fence: Fence) -> None:
        await asyncio.sleep(fence.earliest_time - time.monotonic())
        await send_fence(fence, Connection(fence.stored_name, cluster, fence.token))

    requests = map(send_final_fence, own_fences)
    with suppress(asyncio.TimeoutError):
        await asyncio.wait_for(
            asyncio.gather(*requests, return_exceptions=True), FINAL_FENCES_TIMEOUT_SECONDS
        )


async def complete_fences(connection: Connection, name: str) -> None:
    """Returns when no failed producer of this process can append to the stream `name`."""
    for fence in get_fences(get_stored_name(name)):
        if not await is_same_cluster(fence, connection):
            continue
        await send_fence_if_allowed(fence, connection)
        # The producer's token must not go to endpoints that its client does not have.
        if set(connection.cluster.routes.urls) <= set(fence.routes.urls):
            await send_fence_if_allowed(fence, Connection(name, connection.cluster, fence.token))
        if fence.refused_sequence is not None:
            await wait_for_optional_fence(fence)
        else:
            await wait_for_background_fence(fence, connection)


async def prepare_read(connection: Connection) -> None:
    """Like `complete_fences`, for a read. That includes each copy that has caused a `stale_read`."""
    await complete_fences(connection, connection.name)
    for fence in skipped_fences_by_name.get(get_stored_name(connection.name), ()):
        if fence.copy_detection.is_set() and await is_same_cluster(fence, connection):
            with fences_lock:
                fence.later_read.set()
                fence.stale_readers.discard(get_caller())
            if not fence.stale_readers:
                remove_fence(skipped_fences_by_name, fence)


async def complete_prefix_fences(connection: Connection, prefix: str) -> None:
    """Like `complete_fences`, for every stream whose stored name starts with `prefix`."""
    with fences_lock:
        stored_names = [name for name in fences_by_name if name.startswith(prefix)]
    for stored_name in stored_names:
        await complete_fences(connection, get_addressable_name(stored_name))


async def is_same_cluster(fence: Fence, connection: Connection) -> bool:
    """In another cluster, `fence` could stop a healthy producer with the same identity."""
    if not set(fence.routes.urls).isdisjoint(connection.cluster.routes.urls):
        return True
    if not connection.cluster.cluster_id:
        await fetch_name_state(connection, get_addressable_name(fence.stored_name))
    return fence.cluster_id is not None and connection.cluster.cluster_id == fence.cluster_id


async def wait_for_optional_fence(fence: Fence) -> None:
    """The wait is bounded, because the producer's endpoints or token provider may never recover."""
    deadline = time.monotonic() + OPTIONAL_FENCE_TIMEOUT_SECONDS
    while fence in get_fences(fence.stored_name):
        if time.monotonic() > deadline or all(task.done() for task in fence.background_tasks):
            with fences_lock:
                fence.stale_readers.add(get_caller())
            add_fence(skipped_fences_by_name, fence)
            return
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def reject_stale_read(connection: Connection, creator: object) -> None:
    """For a new producer, after `complete_fences`.

    Raises `stale_read` if a read has skipped a fence, and a copy of the refused append is stored: the
    caller `creator` may be about to repeat that value, even if another caller has read the stream since.
    """
    for fence in skipped_fences_by_name.get(get_stored_name(connection.name), ()):
        if fence.later_read.is_set() and creator not in fence.stale_readers:
            continue
        if not await is_same_cluster(fence, connection):
            continue
        # Unlike a read, a producer must not proceed without the fence.
        await send_fence(fence, connection)
        if await probe_fenced_append(fence, connection):
            with fences_lock:
                fence.copy_detection.set()
                fence.later_read.clear()
                if creator is not None:
                    fence.stale_readers.discard(creator)
            detail = "a failed producer's append may have been stored after the last read; read again"
            raise TailwaterError("stale_read", detail)
        remove_fence(skipped_fences_by_name, fence)


async def probe_fenced_append(fence: Fence, connection: Connection) -> bool:
    """The fenced epoch stores nothing, and its refusal has an offset if the append is stored."""
    headers = {**fence.request.headers, "producer-seq": str(fence.refused_sequence)}
    del headers["producer-fence"]
    # This body is valid for every content type.
    request = Request("POST", fence.request.target, headers, b"0")
    try:
        await connection.send_request(request, lambda headers, _: parse_offset(headers))
    except FencedError as error:
        return "stream-next-offset" in error.headers
    except ResponseError as error:
        if error.code not in (*ABSENT_CODES, "stream_closed"):
            raise
        return False
    return True


async def wait_for_background_fence(fence: Fence, connection: Connection) -> None:
    """Also after its token has expired, a node can store an attempt that it has authenticated."""
    if fence not in get_fences(fence.stored_name) or await has_incarnation_ended(fence, connection):
        return
    state = connection.create_retry_state()
    while fence in get_fences(fence.stored_name):
        if state.exceeds_timeout():
            detail = f"this token cannot fence a failed producer of stream {fence.stored_name!r}"
            raise RetryTimeoutError("retry_timeout", detail)
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def has_incarnation_ended(fence: Fence, connection: Connection) -> bool:
    """Whether the failed producer's incarnation is closed, deleted or replaced."""
    incarnation = fence.request.headers.get("stream-incarnation")
    try:
        return await connection.send_request(
            Request("HEAD", fence.request.target, {}),
            lambda headers, _: "stream-closed" in headers or headers.get("stream-incarnation") != incarnation,
        )
    except ResponseError as error:
        if error.code in ABSENT_CODES:
            return True
        raise


async def send_fence_if_allowed(fence: Fence, sender: Connection) -> None:
    try:
        await send_fence(fence, sender)
    except ResponseError as error:
        if error.status != 401 and fence.refused_sequence is None:
            raise


async def send_fence(fence: Fence, sender: Connection) -> None:
    if fence not in get_fences(fence.stored_name):
        return
    try:
        await sender.send_request(fence.request, lambda *_: None)
    except ResponseError as error:
        if error.code not in ABSENT_CODES:
            raise
    remove_fence(fences_by_name, fence)


async def send_background_fence(fence: Fence, sender: Connection) -> None:
    await asyncio.sleep(fence.earliest_time - time.monotonic())
    async with sender.cluster.background_fence_lock:
        try:
            while fence in get_fences(fence.stored_name):
                try:
                    return await send_fence(fence, sender)
                except RetryTimeoutError as error:
                    await asyncio.sleep(max(BACKGROUND_RETRY_INTERVAL_SECONDS, get_retry_after(error)))
        except TailwaterError as error:
            logger.info("the next read of stream %r fences its failed producer: %r", sender.name, error)
