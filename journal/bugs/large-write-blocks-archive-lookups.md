# One large append to an archived stream blocks all creations during a store stall

**Status: open.** No fix has been tried.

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

**Test.** [`large_write_blocks_archive_lookups.py`](../../tests/known-bugs/slow/large_write_blocks_archive_lookups.py) is expected to fail. The bug showed in its one run at f07b3f41: 82 of 85 creations were refused.
