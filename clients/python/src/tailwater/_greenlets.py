"""Lets an event loop run in a greenlet, which is what gevent and eventlet make of a thread.

asyncio keeps its running loop for each native thread. Other greenlets would find it there, so Django would
refuse their queries, and a second loop could not start.
"""

import asyncio
import importlib
import os
import selectors
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple


class ThreadState(NamedTuple):
    loop: asyncio.AbstractEventLoop | None = None
    task: asyncio.Task[Any] | None = None
    generator_hooks: Any = (None, None)


# For each loop's greenlet, the state that applies after its next switch.
inactive_states: dict[object, ThreadState] = {}


def swap_state(greenlet: object) -> None:
    new_state, loop = inactive_states[greenlet], asyncio._get_running_loop()
    # From Python 3.14 on, the current task also belongs to the native thread.
    if task := asyncio.current_task(loop) if loop else None:
        asyncio._leave_task(task.get_loop(), task)
    inactive_states[greenlet] = ThreadState(loop, task, sys.get_asyncgen_hooks())
    asyncio._set_running_loop(new_state.loop)
    if new_state.task:
        asyncio._enter_task(new_state.task.get_loop(), new_state.task)
    sys.set_asyncgen_hooks(*new_state.generator_hooks)


def create_greenlet_loop() -> asyncio.AbstractEventLoop:
    """The loop of another policy, such as uvloop's, would never yield to other greenlets."""
    process_id = os.getpid()

    # gevent may replace the base class after the import of this module.
    class ParentSelector(selectors.DefaultSelector):
        def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
            events = super().select(timeout)
            if os.getpid() != process_id:
                # Unlike a thread, a greenlet survives a fork. It would read from its parent's sockets.
                threading.Event().wait()
            return events

    return asyncio.SelectorEventLoop(ParentSelector())


class SwitchTracer:
    def __init__(self, previous_tracer: Any) -> None:
        self._previous_tracer = previous_tracer

    def __call__(self, event: str, greenlets: tuple[object, object]) -> None:
        for greenlet in greenlets:
            if greenlet in inactive_states:
                swap_state(greenlet)
        if self._previous_tracer:
            self._previous_tracer(event, greenlets)


traced_main_greenlets: set[object] = set()


@contextmanager
def isolate_asyncio_state() -> Iterator[None]:
    """Gives the current greenlet its own running loop."""
    module = importlib.import_module("greenlet")
    main_greenlet = greenlet = module.getcurrent()
    while main_greenlet.parent is not None:
        main_greenlet = main_greenlet.parent
    # Each native thread has its own tracer, and a second one would undo each swap.
    if main_greenlet not in traced_main_greenlets:
        traced_main_greenlets.add(main_greenlet)
        module.settrace(SwitchTracer(module.gettrace()))
    inactive_states[greenlet] = ThreadState()
    swap_state(greenlet)
    try:
        yield
    finally:
        swap_state(greenlet)
        del inactive_states[greenlet]
