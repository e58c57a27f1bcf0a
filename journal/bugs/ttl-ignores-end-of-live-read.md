# A stream expired early after a long-poll or an SSE response

**Found by** an independent tester (a model), on real processes, without a fault. It is **open** for a read that ends because its node crashes or is cut off.

**How it showed.** With `Stream-TTL: 63`, a stream got 404 at 50 s after the last byte of a live read of 20 s.

**Cause.** A tail renewed the TTL at its start and after each third of the TTL, but not at its end. A fence and a repeated closure succeeded without a renewal too.

**Fix** (2aa40a4). When its last reader leaves, a subscription sends one more renewal, and stays until that is answered. The two writes renew the TTL as a duplicate does.
The tester's script passes. After a SIGTERM to the node of 500 tails, all their streams outlived the TTL in two runs, against 153 before.

**Cost.** One more empty read for each long-poll or SSE response that is its worker's only reader of a stream with a TTL. Released logs apply as before.
A fence or a repeated closure in the log of an unreleased version renews the TTL only on the replicas that replay it.

**Open.** A node that crashes or reaches no leader sends no final renewal, and the stream can expire up to a third of its TTL early. Renewing every 5% of the TTL would cover that, with nearly seven times
the reads and log entries for each idle tail. Granting a tail its next third in advance would break the promise of an expiry at most 10% late. Neither was built.

**Tests.** `renew_ttl_after_the_last_reader_has_left` in `crates/router` and `renew_ttl_at_fence_and_repeated_closure` in `crates/replication` fail without the fix.
`renew_ttl_within_its_margin_in_case_of_a_crash` in `crates/router` is expected to fail.
