# A waiting Python task appends after a refused value

**Status: fixed.** A Python producer refuses all values after a refused one, unless it has `skips_refused_values`. [The barrier's entry](../append-barrier.md#two-regressions) has the reasons.
The rest of this file describes the code and the tests before ab445e6d.

**Found by** an independent tester (a model).

**How it showed.** `gather` of appends of `[1, 2, 3, nan, 5, 6, 7, 8]` under `Semaphore(2)` stored all but the fourth value, whose call raised `ValueError`.

**Cause.** A value without an encoding does not fail the producer. Since 394c3b84 it excluded other tasks' values, but only for one iteration of the event loop.

**Fix** (7faef51b, 977a315f). Each other task or thread that exists at the refusal gets `previous_value_refused` once, until the producer accepts a value.
The first version [refused too much](python-refusal-rejects-later-values.md). A permanent failure would have broken every loop that skips an invalid value.

**Still open.** A task that is created after the refusal, or a pool's thread that has itself received the error, still continues. A second tester showed that with `wait_for` in Python 3.11.
The producer sees exactly those calls from a program that handles the error, which is why the first version failed.
TypeScript has no task identity, so its documented rule stays: a value that follows after a wait is stored.

**Cost.** An independent task that shares the producer must pass its value again. A refusal lists all tasks.

**Test.** `test_leave_no_gap_if_later_task_waits_for_semaphore` in `clients/python/tests/test_incarnations.py` fails without the fix. The tester's script passes.
`test_leave_no_gap_if_later_task_appends_through_new_task` is expected to fail.
