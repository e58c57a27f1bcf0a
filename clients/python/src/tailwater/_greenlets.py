"""Lets an event loop run in a greenlet, which is what gevent and eventlet make of a thread.

asyncio keeps its running loop for each native thread. Other greenlets would find it there, so Django would
refuse their queries, and a second loop could not start.
"""

import asyncio
import importlib
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

# For each loop's greenlet, the running loop and the generator hooks that apply after its next switch.
inactive_states: dict[object, tuple[asyncio.AbstractEventLoop | None, Any]] = {}


def swap_state(greenlet: object) -> None:
    loop, hooks = inactive_states[greenlet]
    inactive_states[greenlet] = asyncio._get_running_loop(), sys.get_asyncgen_hooks()
    asyncio._set_running_loop(loop)
    sys.set_asyncgen_hooks(*hooks)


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
    inactive_states[greenlet] = None, (None, None)
    swap_state(greenlet)
    try:
        yield
    finally:
        swap_state(greenlet)
        del inactive_states[greenlet]
