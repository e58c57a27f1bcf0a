# A Python producer missed a cancellation between its calls

**Status: fixed** for `asyncio.wait_for`. A timeout or scope that ends between two calls is a [limit](#a-timeout-between-two-calls) of any client. A [`TaskGroup`](task-group-hides-cancellation.md) has the same effect.

**Found by** a test of a lead from an independent tester (a model).

**How it showed.** A task submitted a value through `asyncio.wait_for` on Python 3.11, and was cancelled while it awaited something else. The value was stored after `fence_appends`, so a successor
that continued from a read stored it twice. It needed a producer without a `with` block, and an append that was delayed beyond the 1 s for which a read waits.

**Cause.** The producer watched the task that had passed the last value. Before Python 3.12, `wait_for` runs `submit` in a task of its own, which then ends normally.

| Option | Verdict |
|---|---|
| `submit` is a plain function that records its caller, and returns a coroutine | It does not cover a helper under `wait_for`. A framework that tests for a coroutine function would never await the result, and lose the value |
| A barrier fails every producer whose last task has ended | It would fail running producers that use `wait_for` or `gather` |
| A barrier suspends an idle producer, which a successor then fails, as in Rust | A running producer's value would wait for its next call, and an independent producer would fail it |
| Find the waiting task through the callbacks of `wait_for` | Chosen. It was first rejected because those are private, but only Python 3.11 needs them, and that gets no more changes other than security fixes |

**Fix.** The producer also watches the tasks that await the calling one in `wait_for`, at any depth. If the private attributes are absent, it watches only the calling task, as before.

**Cost.** Recording a value's caller takes 0.35 µs instead of 0.32 µs, and 3 µs more if it is another task than the last value's.

**Test.** The four cases of `test_fence_excludes_value_submitted_through_wait_for` in `test_cancellation.py` fail without the fix.

## A timeout between two calls

`asyncio.timeout` and an anyio scope cancel their task, and then withdraw the cancellation. Two programs submit a value, and then let a timeout end another wait:

1. One has given up on the producer. It calls `fence_appends`, reads, and appends the missing value with a new producer.
2. One has only polled a queue of tokens. Another part of it fences, reads, and appends a value of its own.

They make the same calls, with the same cancellations. The first needs the delayed value excluded, and the second needs it stored, because a barrier must not fail a running producer.
Only a read that waits for the value suits both, and then [no process could read a stream while its producer is stalled](read-misses-indirect-cancellation.md). So the program must say which it is:
it uses a `with` block, or flushes before it reads. Otherwise its [next producer](../safe-defaults.md#producers-that-miss-their-cancellation) fails instead of repeating the value.
`test_running_producer_adopts_barrier_after_wait_for_and_unrelated_timeout` is the second program's producer.
