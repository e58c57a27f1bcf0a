# Closing a Python client discarded submitted values

**Found by** an independent tester (a model), on real processes.

**How it showed.** A program left `with Client(...)` after 50 calls of `submit`. 8 to 49 values were stored, without an error or a warning.

**Cause.** `close` cancelled the remaining appends, and only a later call of their producer would have seen that. The ends of the interpreter and of `asyncio.run` did the same.

**Fix.** `close` waits for the values, and raises `values_not_stored` for a failure that no call has raised. The other ends wait 10 s and log it.

| End | Mechanism |
|---|---|
| `asyncio.run`, which cancels all tasks at once | A cancelled request is retried. One task exists while values are pending, and flushes when it is cancelled. A permanent task would hang programs that await `all_tasks`. An asynchronous generator's `finally` runs while the requests' own generators are being closed |
| The interpreter | `atexit`. The client stays open, and a later `submit` waits for its acknowledgement |
| A `multiprocessing` worker, which skips `atexit` | `multiprocessing.util.Finalize` |
| An event loop that only stops | Nothing can run, so the loss is logged at exit |

A dropped Rust producer had the same silence. Dropping is its documented cancellation, and `Drop` cannot wait, so it logs the loss.

**Test.** `test_closing.py`, and `report_appends_of_producer_that_is_dropped_without_flush` in `late_attempts.rs`.
