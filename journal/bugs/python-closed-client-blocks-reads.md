# After a Python client closed with an append in flight, its process could not read that name

**Found by** an independent tester (a model), on real processes.

**How it showed.** A reader with another URL and a read token got `RetryTimeoutError` on every read, also after the stream was closed or created again.

**Cause.** Since 034d7ce such a reader waits for the background fence, which a closed client never sends.

**Fix** (4324d47). A closing client tries its fences, and a reader does not wait if the incarnation has ended.

**Cost.** In an outage, closing a client with a failed producer takes up to 2 s.

**Test.** `test_fence_unanswered_append_when_client_closes` in `clients/python/tests/test_incarnations.py` fails without the fix.
