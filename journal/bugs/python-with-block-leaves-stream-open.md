# Python's `with` left a stream open after a refused value

**Found by** an independent tester (a model).

**How it showed.** A node or proxy refused a value with 400 or 413. The block raised, and live readers never ended.

**Cause.** `close` flushes first, which raised the producer's error again.

**Fix** (7986d0c). The block then sends the closure as `failed`, with the refused sequence number. After a `RetryTimeoutError` the stream stays open,
so that a new producer can continue it.

**Tests.** `test_close_as_failed_after_refused_value` in `clients/python/tests/test_client.py` fails without it.
