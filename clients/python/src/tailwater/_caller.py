"""Identifies the task or the thread of the application that makes a call."""

import asyncio
import threading
from contextvars import ContextVar

# Set by the blocking API, which runs each call in a new task.
blocking_thread: ContextVar[threading.Thread | None] = ContextVar("blocking_thread", default=None)


def get_caller() -> object:
    try:
        return blocking_thread.get() or asyncio.current_task() or threading.current_thread()
    except RuntimeError:
        # No event loop is running.
        return threading.current_thread()


def list_other_callers() -> list[object]:
    """Returns the other threads during a blocking call, and otherwise the other tasks of the running loop."""
    own_caller = get_caller()
    callers = threading.enumerate() if blocking_thread.get() else asyncio.all_tasks()
    return [caller for caller in callers if caller is not own_caller]
