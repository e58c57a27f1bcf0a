# A blocking Python read failed running producers while an unrelated task was being cancelled

**Found by** an independent tester (a model), on real processes. It was a regression of f3554ef6, and in no release.

**How it showed.** A task spent 50 ms in a `finally` block after its cancellation, and a coroutine listed streams with the blocking client. In two runs, 32 and 37 of 50 other producers
failed with `producer_cancelled`, and their streams were closed as `failed`. After the fix, 0 of 50 did.

**Cause.** A [blocked event loop](blocking-read-waits-for-own-loop.md) delivers no cancellation, so the read counted that of any task for all of the loop's producers.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Count only the task of the last value | A cancellation above a `TaskGroup` or `wait_for` has not reached that task, so values would be stored twice again |
| Count only undelivered cancellations | Cancelling one answer and then listing would still fail all others |
| Follow the tasks that await the producer's task | It needs private attributes of asyncio, and misses `asyncio.wait` and anyio |
| Send the barrier, and let the producer decide later whether it was cancelled | Chosen. The read needs only the exclusion of the attempts so far, and a barrier does not fail a running producer |

**Fix.** The read records a tentative cancellation, and sends its barrier. When the loop continues, the producer neither adopts the new barrier index nor fails for 16 iterations. If a cancellation has
reached it by then, it fails as before. Otherwise it withdraws the tentative one, and retries with the new index. Each further read restarts that count.

**Cost.** While any task of the loop is being cancelled, such a read sends one barrier for each producer with unacknowledged values, which then repeats its appends. As for any barrier, the read
needs the producer's token or its own to allow `write`. Appends and other reads are unchanged.

**Test.** The `unrelated` cases of `test_blocking_read_excludes_only_values_of_cancelled_task` in `clients/python/tests/test_cancellation.py`. Its `outer` cases exclude the first option.
