# A Python read missed a cancelled task's values while their event loop was stopped

**Found by** an independent tester (a model), on real processes. Release 0.3 has it too, and f3554ef6 had fixed it [only for running loops](read-misses-indirect-cancellation.md).

**How it showed.** A task submitted four values, and was cancelled while it awaited something else. Between two runs of an `asyncio.Runner`, the blocking client read the stream and appended the
missing text. The next run sent the old values, in 50 of 50 streams. After the fix, it did so in none.

**Cause.** A read asked a producer about the task of its last value only in a callback of that producer's loop. It missed a finished task in a blocked loop for the same reason.

**Fix.** For a loop that cannot run, the read asks in its own thread. A cancellation that is still on its way to that task counts as
[tentative](unrelated-cancellation-fails-producer.md), as in a blocked loop.

**Cost.** A read beside a producer of a stopped loop lists that loop's tasks.

**What remains.** A cancellation that is only scheduled, as by `loop.call_soon(task.cancel)`, does not exist until the loop continues. The manual lists that case as a blocked loop.

**Test.** The `awaited` and `outer` cases of `test_blocking_read_excludes_only_values_of_cancelled_task` in `clients/python/tests/test_cancellation.py`.
