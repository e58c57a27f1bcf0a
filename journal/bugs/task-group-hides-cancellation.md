# A Python producer misses a `TaskGroup`'s cancellation of its body

**Found by** an independent tester (a model), on real processes.

**How it shows.** The body of an `asyncio.TaskGroup` submits a value, and awaits something else. A child raises, so the group cancels the body. The program reads, and appends what is missing. If the first
append is delayed by over 1 s, its value is stored twice (2 of 2 runs). It needs a producer without a `with` block. A child of the group that writes is not affected.

**Cause.** The group withdraws the cancellation when it exits, as [a timeout does](wait-for-hides-cancelled-task.md#a-timeout-between-two-calls). The task then has no trace of it, and the read sends no barrier.

**What failed.** A wrapper around the calling task's `cancel` method recorded each cancellation. The test below passed with it. But it also saw the timeout of an unrelated wait, so a barrier failed a running
producer in `test_running_producer_adopts_barrier_after_wait_for_and_unrelated_timeout`. Only the call stack would separate the two, and the wrapper changes the application's tasks. It was not kept.

**Fix.** The read is unchanged, since it cannot tell this producer from a stalled, running one. The [next producer](../safe-defaults.md) waits for the value, and fails with `stale_read` instead of repeating it.

**Test.** `test_refuse_continuation_beside_producer_that_misses_its_cancellation` in `test_cancellation.py`.
