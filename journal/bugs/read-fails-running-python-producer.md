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
after 1 s if the producer is not in use. `fence_appends` does not wait. A new producer does not wait for one that has no incarnation yet, because two
of those would wait for each other.

At first only a `with` block or a waiting call counted as use, so a read still failed an idle producer whose cancelled append took over 1 s. Now a task counts too if it has passed a value,
and has neither ended nor been cancelled since. That was first rejected, because on Python 3.11 `wait_for` would make every caller such a task. The producer now
[knows that caller](wait-for-hides-cancelled-task.md), and counts the cancellation for it too.

**Cost.** Such a read takes at least 50 ms, the polling interval. If the producer is in use and its append stalls, the read fails at its own retry timeout. That includes a task that passes
values itself, and then gives up on a call in another task, as under `gather`. It must call `fence_appends` to read at once.

If every task that has passed a value is cancelled or has ended, the producer looks like a dropped one, and the manual counts it as cancelled. Resuming it after the barrier, as Rust does, was
not built: a program that reads, resumes and then continues from the read would store a value twice.

**Tests.** `test_read_does_not_fail_idle_producer_of_another_task` fails without the second fix. The others are `test_read_excludes_value_after_timeout_of_only_caller`, `test_read_waits_for_cancelled_append`,
`test_read_never_excludes_producer_in_use` and `test_read_excludes_append_of_stopped_event_loop` in `test_cancellation.py`.
