# Python's blocking client failed after the main thread had returned

**Found by** an independent tester (a model).

**How it showed.** A worker thread stored nothing if the client had a host name or a token function.

**Cause.** Python shuts down each `ThreadPoolExecutor` before it waits for other threads.

**Fix** (7986d0c). The client's event loop runs those calls in daemon threads.

**Tests.** `test_serve_thread_after_main_thread_returns` in `clients/python/tests/test_processes.py` fails without it.
