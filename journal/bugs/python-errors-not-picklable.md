# Python's errors could not be unpickled

**Found by** an independent tester (a model).

**How it showed.** A `StreamClosedError` in a `multiprocessing` worker hung the parent.

**Cause.** `pickle` passed only the message to constructors with two or three parameters.

**Fix** (7986d0c). `TailwaterError` defines `__reduce__`.

**Tests.** `test_unpickle_error` in `clients/python/tests/test_processes.py` fails without it.
