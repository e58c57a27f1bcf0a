# A stream expired early after a long-poll or an SSE response

**Found by** an independent tester (a model), on real processes, without a fault.

**How it showed.** With `Stream-TTL: 63`, a stream got 404 at 50 s after the last byte of a live read of 20 s.

**Cause.** A tail renewed the TTL at its start and after each third of the TTL, but not at its end. A fence and a repeated closure succeeded without a renewal too.

**Fix** (2aa40a4). When its last reader leaves, a subscription sends one more renewal, and stays until that is answered. The two writes renew the TTL as a duplicate does.
The tester's script passes. After a SIGTERM to the node of 500 tails, all their streams outlived the TTL in two runs, against 153 before.

**Cost.** One more empty read for each long-poll or SSE response that is its worker's only reader of a stream with a TTL. Released logs apply as before.
A fence or a repeated closure in the log of an unreleased version renews the TTL only on the replicas that replay it.

A node that crashes sends no final renewal, which was [another bug](ttl-shortened-by-crash-during-read.md).

**Tests.** `renew_ttl_after_the_last_reader_has_left` in `crates/router` and `renew_ttl_at_fence_and_repeated_closure` in `crates/replication` fail without the fix.
