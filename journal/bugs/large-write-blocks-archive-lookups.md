# One large append to an archived stream blocks all creations during a store stall

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** The store stalls. One client retries one append of 6 MiB to an archived stream whose table is not cached, and
honors `Retry-After`. A worker has 256 MiB, as by default on eight cores.

**Expected.** Only that append is refused.

**Observed.** 82 of 84 creations of new names got 503 `overloaded`, throughout the 25 s of the stall.

**Frequency.** 3 of 3. The control, with an append of 1 MiB: 0 of 2.

**Cause.** `wait_for_lookup` (`crates/replication/src/archive_lookups.rs`) compares the bytes that are already waiting with
the limits, without the new request. The large write is admitted, and alone exceeds the shard's whole budget of about 5 MiB,
for as long as its lookup waits. The half that is "for creations" is gone. Once a group has an archived stream, every name without
a local row needs a lookup.

**Elsewhere (by reading).** The budget is per shard, so the worker's other groups are affected, and so are reads of absent names
and requests for cached archived streams. Small writes to many different archived names have no partial limit at all.

**Fix** (bdd89f44). Requests whose lookup waits for the bucket move to a [cold budget](../cold-waits.md), and bulk writes have pools of their own.

**Cost.** Up to twice the memory for lookups. A bulk write that finds its cold pool full gets 503 instead of waiting.

**Test.** `admit_lookups_beside_those_that_wait_for_the_store` in `crates/replication/tests/scenarios/archive_lookups.rs` and the simulator's scenario `archive-stall-flood` fail without the fix. The tester's script had 0 of 242 creations refused.
