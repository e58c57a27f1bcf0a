# A SIGTERM stop counted as a crash if the bucket answered in 1.1 s

**Found by** an independent tester (a model), on real processes.

**How it showed.** Beside a dead voter, a routine replacement of a container stopped all groups until `cluster trust-disk`.

**Cause.** The stop's probe took three sequential requests within 3 s.

**Fix** (50be295). Two PUTs run concurrently, and the refusal of either ends the probe, which so takes one round trip.

**Cost.** None. A store that takes over 3 s for one request still costs the clean stop.

**Test.** `record_clean_stop_with_slow_object_store` in `crates/node/tests/lifecycle/identity.rs` fails without the fix. The tester's script passes.
