# Under gevent, a Python client broke Django's queries

**Found by** an independent tester (a model), on real processes.

**How it showed.** After one use of `Client` in a gevent worker, every query raised `SynchronousOnlyOperation`, and a second client could not start.

**Cause.** gevent turns the client's thread into a greenlet, but asyncio keeps the running loop for each native thread.

**Fix.** A greenlet tracer swaps the running loop, the current task and the generator hooks at each switch. A native thread was not built, because the application's token function
would there use sockets of another gevent hub. Swapping only in the selector would miss a listener or a log handler that yields.
The first version did not swap the task, and hung on Python 3.14. It also let a forked child's copy of the greenlet read from its parent's sockets.

Of the same kind: an `AsyncClient` failed in a second `asyncio.run`, a `Client` was unusable after a fork, and an unreachable one kept its thread. All three now work.

**Test.** `test_runtimes.py`.
