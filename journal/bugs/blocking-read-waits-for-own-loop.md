# A blocking Python read waited for the event loop that it blocked

**Found by** an independent tester (a model), on real processes. It was a regression of b30fa7f9, which fixed [values that were stored twice](python-cancelled-block-stored-twice.md).

**How it showed.** A coroutine called the blocking `Client`, beside an `AsyncProducer` in a `with` block whose call was cancelled. The read blocked the loop for its retry timeout, and then failed.

**Cause.** `wait_for_cancelled_values` waited while the producer's loop `is_running()`, which stays true while that loop's thread is in the blocking client.

**Options.** None was measured.

| Option | Verdict |
|---|---|
| A loop that runs no callback for 1 s counts as stopped | Each such read takes 1 s, and a pause of a busy loop would fail its producer |
| A context variable names the caller's loop | The task that binds a new producer outlives the call that has started it |
| Each blocking call records its caller's loop and its client | Chosen |

**Fix.** A read of that client treats the loop as stopped, and sends the barrier. A blocked loop cannot deliver a cancellation either. So if any of its tasks has a pending one, the read excludes
the unacknowledged values of the loop's producers on its stream. At first that [also failed unrelated producers](unrelated-cancellation-fails-producer.md), which now retry.

**What remains.** A coroutine that waits for another thread's read, as with `Future.result()`, blocks its loop without the client's knowledge. Beside a cancelled call in a `with` block,
that read still waits for its retry timeout. Beside any other producer of that loop and stream, it waits 1 s.

**Test.** `test_blocking_read_in_coroutine` in `clients/python/tests/test_cancellation.py`.
