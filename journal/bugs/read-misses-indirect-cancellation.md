# A Python read misses a cancellation that has not yet reached the producer

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), on real processes at b50170f8.

**How it shows.** A program cancels a task, reads without awaiting that task, and appends the missing text. Of 100 streams, 98-100 had a value twice if the task awaited `append` through `asyncio.wait_for` or a `TaskGroup`,
and 29-32 if another thread cancelled it. Release 0.3 has 99-100 in each case. With a direct `task.cancel()`, or if the program awaits the task, none did.

**Cause.** A read yields once, to its own loop. The producer registers its cancellation one iteration later for each level of tasks, or in another thread, and the read has then been sent.

**Options.** No number of iterations is enough. A read could be repeated if a cancellation was registered before its response, or wait for the unacknowledged values of all of the process's producers on its stream.

**Workaround.** Await the cancelled task before you read.

**Test.** `test_settle_append_whose_task_group_is_cancelled` in `clients/python/tests/test_cancellation.py` is expected to fail.
