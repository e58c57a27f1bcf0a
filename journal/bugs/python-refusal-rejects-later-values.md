# After one `nan`, a Python producer refused every value under `wait_for`

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** A loop that skipped invalid values stored none after the first invalid one.

**Cause.** Since 7faef51b, only a task that had received the error could end the refusal. `wait_for` in Python 3.11 and `shield` run each call in a new task.

**Fix** (977a315f). Only tasks and threads that exist at the refusal are refused, with their own error code.

**Cost.** A task that starts later continues after the [gap](waiting-task-leaves-gap.md).

**Test.** `test_continue_after_refused_value_with_task_for_each_call` in `clients/python/tests/test_incarnations.py` fails without the fix. The tester's script passes.
