# A waiting Python task appends after a refused value

**Status: open.**

**Found by** an independent tester (a model).

**How it showed.** `gather` of appends of `[1, 2, 3, nan, 5, 6, 7, 8]` under `Semaphore(2)` stored all but the fourth value, whose call raised `ValueError`.

**Cause.** A value without an encoding does not fail the producer. Since 394c3b84 it excludes other tasks' values, but only for one iteration of the event loop.

**Why it is open.** The producer sees the same calls from a program that awaits a task, handles its error and deliberately continues in another, as every blocking caller does.
A permanent failure would remove the gap, but break those programs. It was not tried.

**Test.** `test_leave_no_gap_if_later_task_waits_for_semaphore` in `clients/python/tests/test_incarnations.py` is expected to fail.
