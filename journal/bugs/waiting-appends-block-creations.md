# While the store stalls, waiting appends to archived streams make creations of new names fail

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** `storage.archive_cache=0B`, and a store that stalls. 1,200 writers each append 30 KB to their own archived stream, and obey `Retry-After`. Other clients create 20 new streams per second.

**Expected.** Only the appends to archived streams fail.

**Observed.** 77-84 of 500 creations get 503 `overloaded`. With bodies of 60 KB, 138 do; with 600 writers, 28 (one run each). All 500 appends to a local stream succeed.
The nodes had three cores in total; the threshold depends on the shard's memory budget.

**Frequency.** 4 of 4. Control, with the same stall and writers but bodies of 300 bytes: 0 of 3, without any failed creation.

**Cause.** `crates/replication/src/archive_lookups.rs` limits only large writes and single names to half of the budget, to reserve the rest for creations.
Writes of up to 64 KiB to different names are in neither class. They fill the whole budget, which then refuses every lookup, also those that need no object.

**Elsewhere (not tested).** Lookups of missing names, and requests for archived streams whose table is cached, pass the same check.

**Fix** (bdd89f44). Requests whose lookup waits for the bucket move to a [cold budget](../cold-waits.md), so the local one holds only lookups that need no object.

**Cost.** Up to twice the memory for lookups.

**Test.** `admit_lookups_beside_those_that_wait_for_the_store` in `crates/replication/tests/scenarios/archive_lookups.rs` and the simulator's scenario `archive-stall-flood` fail without the fix. In the tester's script, 0 of 500 creations failed.
