# A failed producer's fence went to another cluster, and not to its own

**Found by** an independent tester (a model).

**How it showed.** A process wrote one name with one identity to two clusters. After a failure on the first, a read on the second fenced its healthy
producer. And a read with a read-only token and its own endpoint skipped the fence, so a value was stored twice.

**Cause.** Since 2276154 a client with other endpoint URLs sent the fence without knowing its cluster, and ignored a 401.

**Fix** (034d7ce). `HEAD` answers with `Stream-Cluster`. A client of another cluster ignores the fence. One of the same cluster that cannot send it
waits for the producer's client.

**Cost.** That read fails with `RetryTimeoutError` while the producer's client cannot reach any of its endpoints. The tester's script for this case
keeps the node paused, and so ends with that error.

**Tests.** "a reader that cannot send a fence waits for it" in `clients/typescript/test/incarnations.test.js` and
`test_fence_failed_producer_through_other_endpoints` in `clients/python/tests/test_incarnations.py` fail without it.
