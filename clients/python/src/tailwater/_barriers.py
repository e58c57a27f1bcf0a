"""Barriers, which exclude the unacknowledged attempts of failed producers.

A node may store such an attempt at any later time, so each read completes the stream's pending barriers
first. All clients of the process share them, because an application may replace its client after a failure.

A producer whose call was cancelled has a pending barrier too, until its values are acknowledged. That
producer may still be in use, so a read first waits for the values.
"""

import asyncio
import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from ._cluster import Cluster, logger
from ._connection import Connection
from ._errors import ABSENT_CODES, ResponseError, RetryTimeoutError, TailwaterError
from ._incarnation import fetch_name_state
from ._protocol import Incarnation, build_stream_path, get_addressable_name, get_stored_name, parse_offset
from ._retry import get_retry_after
from ._routing import RouteTable
from ._running_producers import (
    can_loop_run,
    deliver_cancellations,
    list_producer_names,
    wait_for_earlier_values,
)
from ._transport import Request

BACKGROUND_RETRY_INTERVAL_SECONDS = 1.0
POLL_INTERVAL_SECONDS = 0.05
# A read waits this long for the cancelled values of a producer that is not in use, and then excludes them.
UNUSED_PRODUCER_TIMEOUT_SECONDS = 1.0


@dataclass(eq=False)
class Cancellation:
    """The progress of a producer with a cancelled call. Reads of any thread poll it."""

    loop: asyncio.AbstractEventLoop
    is_in_use: Callable[[], bool]
    append_count: int
    """The number of appends at the last cancellation."""
    acknowledged_count: int
    has_closure: bool = False
    """Whether a closure had no outcome at the last cancellation. It counts as the last of the values."""
    is_stopped: bool = False
    """Whether the producer has failed, or a read or `fence_appends` has decided to exclude its values."""


@dataclass(frozen=True, eq=False)
class PendingBarrier:
    stored_name: str
    incarnation: Incarnation | None
    """Has the highest barrier index of the failed producer's attempts.

    `None` if a cancelled producer is not bound yet. It has sent nothing, so removing the barrier excludes it.
    """
    token: str | None
    """The failed producer's last token."""
    cluster_id: str | None
    routes: RouteTable
    """Identifies the failed producer's client."""
    earliest_time: float
    """The `time.monotonic` before which only a read or another producer sends the barrier."""
    cancellation: Cancellation | None


barriers_by_name: dict[str, frozenset[PendingBarrier]] = {}
# Guards changes of `barriers_by_name`. Each blocking client has its own thread.
barriers_lock = threading.RLock()


def forget_inherited_barriers() -> None:
    """A forked process cannot wait for its parent's producers, whose threads may have held the lock."""
    global barriers_lock
    barriers_lock = threading.RLock()
    for name, barriers in list(barriers_by_name.items()):
        barriers_by_name[name] = frozenset(filter(is_required, barriers))


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=forget_inherited_barriers)


def get_barriers(stored_name: str) -> frozenset[PendingBarrier]:
    return barriers_by_name.get(stored_name, frozenset())


def is_pending(barrier: PendingBarrier) -> bool:
    return barrier in get_barriers(barrier.stored_name)


def remove_barrier(barrier: PendingBarrier) -> bool:
    """Returns whether `barrier` was pending."""
    with barriers_lock:
        was_pending = is_pending(barrier)
        if remaining_barriers := get_barriers(barrier.stored_name) - {barrier}:
            barriers_by_name[barrier.stored_name] = remaining_barriers
        else:
            barriers_by_name.pop(barrier.stored_name, None)
        return was_pending


async def send_barrier(connection: Connection, name: str, incarnation: Incarnation) -> str:
    """Excludes the attempts with the barrier index of `incarnation` or a lower one. Returns the tail."""
    headers = {"stream-incarnation": incarnation.id, "stream-barrier": str(incarnation.barrier_index + 1)}
    request = Request("POST", build_stream_path(name), headers)
    return await connection.send_request(request, lambda headers, _: parse_offset(headers))


def register_barrier(
    connection: Connection,
    incarnation: Incarnation | None,
    delay_seconds: float = 0,
    cancellation: Cancellation | None = None,
) -> PendingBarrier:
    cluster, stored_name = connection.cluster, get_stored_name(connection.name)
    start_time = time.monotonic() + delay_seconds
    barrier = PendingBarrier(
        stored_name,
        incarnation,
        connection.token,
        cluster.cluster_id,
        cluster.routes,
        start_time,
        cancellation,
    )
    with barriers_lock:
        barriers_by_name[stored_name] = get_barriers(stored_name) | {barrier}
    return barrier


def bind_barrier(
    barrier: PendingBarrier, connection: Connection, incarnation: Incarnation
) -> PendingBarrier | None:
    """Replaces the `barrier` of a producer that has sent no append. Returns `None` if it is excluded."""
    with barriers_lock:
        if not is_pending(barrier) or is_required(barrier):
            return None
        # Other threads must find one of the two at any time.
        bound_barrier = register_barrier(connection, incarnation, cancellation=barrier.cancellation)
        remove_barrier(barrier)
        return bound_barrier


async def stop_cancelled_producers(name: str) -> None:
    """Excludes the unbound ones. A read no longer waits for the others, but sends their barriers."""
    await deliver_cancellations([get_stored_name(name)])
    with barriers_lock:
        for barrier in get_barriers(get_stored_name(name)):
            if barrier.cancellation:
                barrier.cancellation.is_stopped = True
            if not barrier.incarnation:
                remove_barrier(barrier)


def start_barrier(connection: Connection, barrier: PendingBarrier) -> None:
    """Sends `barrier` in the background, from its `earliest_time` on."""
    if not (cluster := connection.cluster).is_closed:
        # Another connection keeps these retries out of the handle's `connection_state`.
        sender = Connection(connection.name, cluster, connection.token_provider or connection.token)
        cluster.start_task(send_background_barrier(barrier, sender))


async def send_final_barriers(cluster: Cluster, timeout_seconds: float) -> None:
    """Tries the barriers of a closing client. A later reader may lack its endpoints or its token."""
    with barriers_lock:
        barriers = [barrier for barriers in barriers_by_name.values() for barrier in barriers]

    async def send_final_barrier(barrier: PendingBarrier) -> None:
        await asyncio.sleep(barrier.earliest_time - time.monotonic())
        await send_pending_barrier(barrier, Connection(barrier.stored_name, cluster, barrier.token))

    requests = [send_final_barrier(barrier) for barrier in barriers if barrier.routes is cluster.routes]
    with suppress(asyncio.TimeoutError):
        await asyncio.wait_for(asyncio.gather(*requests, return_exceptions=True), timeout_seconds)


async def complete_barriers(connection: Connection, *names: str) -> None:
    """Precedes a read of the streams `names`."""
    await wait_for_earlier_values(map(get_stored_name, names))
    for name in names:
        await complete_pending_barriers(connection, name)


async def complete_pending_barriers(connection: Connection, name: str, is_binding: bool = False) -> None:
    """Returns when no failed producer or cancelled call of this process can append to the stream `name`.

    With `is_binding`, it skips unbound producers, whose bindings would otherwise wait for each other.
    """
    stored_name = get_stored_name(name)
    for barrier in get_barriers(stored_name):
        if barrier.cancellation and (
            await is_same_cluster(barrier, connection) if barrier.incarnation else not is_binding
        ):
            await wait_for_cancelled_values(barrier.cancellation, connection, name)
    with barriers_lock:
        for barrier in get_barriers(stored_name):
            if not barrier.incarnation and is_required(barrier):
                remove_barrier(barrier)
    for barrier in get_barriers(stored_name):
        if not (barrier.incarnation and is_required(barrier) and await is_same_cluster(barrier, connection)):
            continue
        await send_pending_barrier(barrier, connection)
        # The producer's token must not go to endpoints that its client does not have.
        if set(connection.cluster.routes.urls) <= set(barrier.routes.urls):
            await send_pending_barrier(barrier, Connection(name, connection.cluster, barrier.token))
        if is_pending(barrier) and await is_redundant(barrier, connection):
            remove_barrier(barrier)
        await wait_for_background_barrier(barrier, connection)


async def complete_prefix_barriers(connection: Connection, prefix: str) -> None:
    """Like `complete_barriers`, for every stream whose stored name starts with `prefix`."""
    await wait_for_earlier_values(list_producer_names(prefix))
    with barriers_lock:
        stored_names = [name for name in barriers_by_name if name.startswith(prefix)]
    for stored_name in stored_names:
        await complete_pending_barriers(connection, get_addressable_name(stored_name))


def is_required(barrier: PendingBarrier) -> bool:
    return not barrier.cancellation or barrier.cancellation.is_stopped


async def wait_for_cancelled_values(cancellation: Cancellation, connection: Connection, name: str) -> None:
    """Returns when the values are acknowledged, or `cancellation.is_stopped` is set."""
    # Later cancellations must not prolong the wait.
    append_count, state = cancellation.append_count, connection.create_retry_state()
    while not cancellation.is_stopped and (
        cancellation.acknowledged_count < append_count or cancellation.has_closure
    ):
        is_overdue = time.monotonic() - state.start_time > min(UNUSED_PRODUCER_TIMEOUT_SECONDS, state.timeout)
        if not can_loop_run(cancellation.loop) or (is_overdue and not cancellation.is_in_use()):
            cancellation.is_stopped = True
        elif is_overdue and state.exceeds_timeout():
            detail = f"a cancelled append to stream {name!r} is unacknowledged; fence_appends excludes it"
            raise RetryTimeoutError("retry_timeout", detail)
        else:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def is_same_cluster(barrier: PendingBarrier, connection: Connection) -> bool:
    """Another cluster can have a stream with the same name and incarnation."""
    if not set(barrier.routes.urls).isdisjoint(connection.cluster.routes.urls):
        return True
    if not connection.cluster.cluster_id:
        await fetch_name_state(connection, get_addressable_name(barrier.stored_name))
    return barrier.cluster_id is not None and connection.cluster.cluster_id == barrier.cluster_id


async def wait_for_background_barrier(barrier: PendingBarrier, connection: Connection) -> None:
    """Also after its token has expired, a node can store an attempt that it has authenticated."""
    state = connection.create_retry_state()
    while is_pending(barrier):
        if state.exceeds_timeout():
            detail = f"this token cannot fence a failed producer of stream {barrier.stored_name!r}"
            raise RetryTimeoutError("retry_timeout", detail)
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def is_redundant(barrier: PendingBarrier, connection: Connection) -> bool:
    """Whether the producer's incarnation has had another barrier, or is closed, deleted or replaced."""
    name = get_addressable_name(barrier.stored_name)
    if (await fetch_name_state(connection, name)).incarnation != barrier.incarnation:
        return True
    try:
        request = Request("HEAD", build_stream_path(name), {})
        return await connection.send_request(request, lambda headers, _: "stream-closed" in headers)
    except ResponseError as error:
        if error.code in ABSENT_CODES:
            return True
        raise


async def send_pending_barrier(barrier: PendingBarrier, sender: Connection) -> None:
    """Leaves `barrier` pending if the token of `sender` does not allow it."""
    if not is_pending(barrier):
        return
    try:
        if barrier.incarnation:
            await send_barrier(sender, get_addressable_name(barrier.stored_name), barrier.incarnation)
    except ResponseError as error:
        if error.status == 401:
            return
        if error.code not in ABSENT_CODES:
            raise
    remove_barrier(barrier)


async def send_background_barrier(barrier: PendingBarrier, sender: Connection) -> None:
    await asyncio.sleep(barrier.earliest_time - time.monotonic())
    async with sender.cluster.background_barrier_lock:
        try:
            while True:
                try:
                    return await send_pending_barrier(barrier, sender)
                except RetryTimeoutError as error:
                    await asyncio.sleep(max(BACKGROUND_RETRY_INTERVAL_SECONDS, get_retry_after(error)))
        except TailwaterError as error:
            logger.info("the next read of stream %r fences its failed producer: %r", sender.name, error)
