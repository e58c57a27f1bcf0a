# One dead name server cut the nodes off from the store

**Found by** an independent tester (a model), on real processes.

**How it showed.** Each look-up took 5 s. No connection succeeded, cold reads got 503, and finally appends did.

**Cause.** The connect timeout of 5 s includes the look-up, whose result was not kept.

**Fix** (0849437). The store's client uses the resolver of the peer links, whose look-ups outlive their attempt.

**Tests.** `resolve_store_host_to_last_result_after_failed_look_up` in `crates/server/src/transport/resolver.rs` tests the new adapter, and
so has no failing counterpart.
The tester's script passes: 22 of 22 cold reads and 120 of 120 appends succeed.
