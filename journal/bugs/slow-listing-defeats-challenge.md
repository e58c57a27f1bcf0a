# A slow store let a copy replace the running original

**Found by** an independent tester (a model), on real processes.

**How it showed.** With each LIST delayed by 4 s, `cluster claim-bucket` and `cluster recover` on a copy exited 0 beside the running original.
The tester saw it lose all its streams. A second script reproduced both exit statuses, and got refusals without the delay and with the fix.

**Cause.** The original finds a challenge by listing, and had a fixed 3 or 5 s to answer. Its silence let the copy delete at once.

**Fix** (37d78af). A challenge is extended by three times the challenger's own listing time, and a listing that stalls is hedged after 1 s.
A challenge that discards a copy lasts at least 15 s. No duration covers an original that is cut off from the bucket, so a wrong verdict is
now also less harmful: after a claim nothing is deleted for `tiering.gc_grace`, and a running cluster answers a foreign heartbeat at once,
which contests the bucket.

**Cost.** A recovery of the metadata group takes 10 s longer, and a claim that discards a copy 12 s. A refused claim returns after 60 s
instead of 30 s. The pause of deletions is kept in memory, so a restart of the copy ends it.

**Tests.** `refuse_claim_beside_running_cluster_with_slow_listings`, `refuse_recovery_beside_running_cluster_with_slow_or_stalled_listings`
and `delete_nothing_soon_after_claim_beside_cluster_without_store` in `crates/node/tests/lifecycle/ownership/copies.rs` fail on d012c53.
