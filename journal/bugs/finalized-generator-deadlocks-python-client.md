# The garbage collector deadlocked the blocking Python client

**Found by** an independent tester (a model), with real processes.

**How it showed.** A generator that yielded inside a producer's `with` block was abandoned in a reference cycle. A few conversations later, every thread that used the client hung.

**Cause.** The collector runs in the thread that allocates, usually the client's own. Leaving the block then waited for the event loop that it was blocking. A finalizer or signal handler
could also deadlock on the client's lock, or on that of a `concurrent.futures.Future`.

**Fix.** In a thread of any client, leaving a block only starts the closure. Other calls in the event loop's thread raise `called_from_client_thread`, and `close` of a stream or a producer
starts its closure first. The lock is reentrant, and a result arrives through a `SimpleQueue`, which the loop never waits for.

**Cost.** The error of such a closure is only logged.

**Test.** `test_close_stream_of_generator_that_ends_in_client_thread`.
