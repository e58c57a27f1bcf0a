**Status: open.**

# A Python producer misses a cancellation between its calls

**Found by** a test of a lead from an independent tester (a model).

**How it shows.** A task submits a value through `asyncio.wait_for` on Python 3.11, and is cancelled while it awaits something else. The value is stored after `fence_appends`, so a successor
that continues from a read stores it twice. It needs a producer without a `with` block, and an append that is delayed beyond the 1 s for which a read waits. An anyio cancel scope that ends
between two calls has the same effect, as `asyncio.timeout` has. A cancellation inside a call is noticed in all these forms.

**Cause.** The producer watches the task that has passed the last value. Before Python 3.12, `wait_for` runs `submit` in a task of its own, which then ends normally. A scope or timeout
resets its task's count of cancellations. Either way the producer looks like a running one, which a barrier must not fail.

| Option, not built | Why not |
|---|---|
| `submit` is a plain function that records its caller, and returns a coroutine | It does not cover a helper under `wait_for`, or a scope. A framework that tests for a coroutine function would never await the result, and lose the value |
| Find the waiting task through the callbacks of `wait_for` | Those are private |
| A barrier fails every producer whose last task has ended | It would fail running producers that use `wait_for` or `gather` |

**Workaround.** Use the producer as a `with` block, or flush it before you read.

**Test.** `test_fence_excludes_value_submitted_through_wait_for` in `test_cancellation.py` is expected to fail.
