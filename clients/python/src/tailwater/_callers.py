"""The tasks that pass values to a producer. Their states show whether it is cancelled or still in use."""

import asyncio
import sys
from weakref import WeakKeyDictionary

Task = asyncio.Task[object]


def find_waiting_task(task: Task) -> Task | None:
    """Returns the task that awaits `task` in `asyncio.wait_for`.

    Only Python 3.11 runs that function's coroutine in a second task, and has no public link between the two.
    That task's callback completes a future, whose callback is a method of the waiting task.
    """
    if sys.version_info >= (3, 12):
        return None
    release_waiter = getattr(asyncio.tasks, "_release_waiter", object())
    for callback, _ in getattr(task, "_callbacks", None) or ():
        if getattr(callback, "func", None) is release_waiter:
            for wakeup, _ in getattr(callback.args[0], "_callbacks", None) or ():
                if isinstance(waiting_task := getattr(wakeup, "__self__", None), asyncio.Task):
                    return waiting_task
    return None


def list_calling_tasks() -> list[Task]:
    """Returns the current task, and those that await it through nested calls of `asyncio.wait_for`."""
    tasks: list[Task] = []
    task = asyncio.current_task()
    while task and task not in tasks:
        tasks.append(task)
        task = find_waiting_task(task)
    return tasks


class CallerTasks:
    def __init__(self) -> None:
        # The tasks that have passed the last value, with their numbers of cancellations at that time.
        self._last_counts: dict[Task, int] = {}
        # The first of those, until a cancellation is recorded.
        self._last_task: Task | None = None
        # The tasks that have passed a value since their last cancellation.
        self._uncancelled_tasks: WeakKeyDictionary[Task, int] = WeakKeyDictionary()

    def record_value(self) -> None:
        task = asyncio.current_task()
        if task and task is self._last_task:
            self._last_counts[task] = task.cancelling()
            return
        self._last_task = task
        self._last_counts = {caller: caller.cancelling() for caller in list_calling_tasks()}
        self._uncancelled_tasks.update(self._last_counts)

    def record_cancelled_call(self) -> None:
        self._remove_tasks(list_calling_tasks())

    def detect_cancellation(self) -> bool:
        """Returns whether a task of the last value has been cancelled since."""
        is_cancelled = any(task.cancelling() > count for task, count in self._last_counts.items())
        if is_cancelled:
            self._remove_tasks(list(self._last_counts))
        return is_cancelled

    def has_running_task(self) -> bool:
        """Whether a task has passed a value, and has neither ended nor been cancelled. Thread-safe."""
        tasks = [reference() for reference in self._uncancelled_tasks.keyrefs()]
        return any(task and not task.done() and not task.cancelling() for task in tasks)

    def _remove_tasks(self, tasks: list[Task]) -> None:
        self._last_task = None
        for task in tasks:
            self._uncancelled_tasks.pop(task, None)
