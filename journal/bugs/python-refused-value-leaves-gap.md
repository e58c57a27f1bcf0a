# A refused value left a gap in a Python producer's stream

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** `asyncio.gather` of the appends of 1, NaN and 3 stored 1 and 3.

**Cause.** The refusal raised only in that value's task.

**Fix** (394c3b84). Other tasks get the same error during that iteration of the event loop.

**Cost.** An independent task's value can be refused too.

**Test.** `test_leave_no_gap_after_refused_value` in `clients/python/tests/test_incarnations.py` fails without the fix.
