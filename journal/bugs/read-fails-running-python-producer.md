**Status: open** for an idle producer without a `with` block, and otherwise fixed.

# A read failed a running Python producer after one of its callers was cancelled

**Found by** an independent tester (a model), with real processes.

**How it showed.** A side task shared a producer and was cancelled in `append`, while a viewer in the same process polled the stream. In 50 of 50 answers, the main task's next
`append` raised `producer_cancelled`.

**Cause.** The [fix for cancelled appends](python-cancelled-append-stored-twice.md) took every cancellation for the end of the producer, so the next read sent its barrier.

**Options.** None was measured.

| Option | Verdict |
|---|---|
| A later call withdraws the barrier | A read before that call still fails the producer, and a read after it can miss a cancelled value |
| A read always waits for the cancelled values | Built first. A program that gives up on a stalled append, as in `tests/producers`, would then wait for the producer's retry timeout |
| A read waits, but only 1 s for a producer that is not in use | Chosen |

**Fix.** A read waits for the values that were unacknowledged at the last cancellation before it. It sends the barrier if the producer has failed, if its event loop has stopped, or
after 1 s if it has neither a `with` block nor a waiting call. `fence_appends` does not wait. A new producer does not wait for one that has no incarnation yet, because two
of those would wait for each other.

**Cost.** Such a read takes at least 50 ms, the polling interval. If the producer is in use and its append stalls, the read fails at its own retry timeout. An idle producer
without a block looks like a dropped one, and a read still fails it if its cancelled append takes over 1 s.

A producer could also count as in use while another task that has passed it a value is alive. That was not built. On Python 3.11 `wait_for` makes every caller such a task, so a program that
gives up on a stalled append would again wait for the retry timeout. A complete fix must resume the producer after the barrier unless a successor has continued, as Rust does.

**Tests.** `test_read_does_not_fail_idle_producer_of_another_task` is expected to fail. The others are `test_read_waits_for_cancelled_append`, `test_read_never_excludes_producer_in_use` and `test_read_excludes_append_of_stopped_event_loop` in `test_cancellation.py`.
