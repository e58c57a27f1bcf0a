# A blocking Python read waits for the event loop that it blocks

**Status: open.** No fix has been tried, and there is no test. It is a regression of b30fa7f9, which fixed [values that were stored twice](python-cancelled-block-stored-twice.md).

**Found by** an independent tester (a model), on real processes.

**How it shows.** A coroutine calls the blocking `Client`, beside an `AsyncProducer` in a `with` block whose call was cancelled. The read blocks the loop for its retry timeout, and then fails. No data is wrong.

**Cause.** `wait_for_cancelled_values` waits while the producer's loop `is_running()`, which stays true while that loop's thread is in the blocking client.

**Option.** The blocking client passes its caller's loop, and a read treats that loop as stopped.

**Workaround.** Read through `AsyncClient`, or through `asyncio.to_thread`.
