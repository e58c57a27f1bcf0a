# One dead name server cut the nodes off from the store

**Found by** an independent tester (a model), on real processes.

**How it showed.** Each look-up took 5 s. No connection succeeded, cold reads got 503, and finally appends did.

**Cause.** The connect timeout of 5 s includes the look-up, whose result was not kept.

**Fix** (5c622fc). The store's client uses the resolver of the peer links, whose look-ups outlive their attempt.

**Tests.** `connect_to_store_while_its_look_up_hangs` in `crates/server/src/transport/resolver.rs` fails without the fix.
`resolve_store_host_to_last_result_after_failed_look_up` tests only the adapter, and passes even if the store does not use it.
The tester's script passes: 22 of 22 cold reads and 120 of 120 appends succeed.
