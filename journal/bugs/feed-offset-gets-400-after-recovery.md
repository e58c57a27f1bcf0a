# A feed's saved offset got 400 instead of 410 just after a recovery

**Found by** an independent tester (a model), on real processes at 9521f151.

**How it showed.** A consumer that waited through `cluster recover` got 400 `offset_beyond_tail` in the first 20-40 ms after the group had a leader (6 of 6 runs).

**Cause.** The partition's old, shorter stream stayed readable until the leader's next pass replaced it.

**Fix** (a5defbe8). Until then, a read gets 503. An immediate 410 would send the consumer to the start of the old stream, and so to its closure.

**Test.** `start_new_incarnation_with_gap_after_recovery_of_the_partition` in `crates/streams/tests/state_machine/feeds.rs` fails without the fix. The tester's script passes.
