# In an outage of the store, a corrupt replica of a busy group is never repaired

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** The store is down. One stream gets 9 MB/s of text, beside 3,000 chat appends/s. Eight bytes of a follower's hot file are overwritten. Both peers are intact.

**Expected.** The follower replaces the replica within seconds.

**Observed.** The snapshot arrives at 1.5-4 MiB/s on average, is discarded on arrival, and the next one is larger. After 100 s, `damaged_replicas` was still 1, with none installed.

**Frequency.** 2 of 2; control (a wipe) 0 of 2. With 1,000 chat appends/s, 1 of 2; the other took 64 s.

**Cause** (by reading): the source counts a transfer only if `leader.catch_up` is set (`crates/replication/src/health/report.rs`), and a repair never sets it. So the pacer keeps `NORMAL_POLICY`, whose rate falls to the minimum between pages, as `journal/replica-copies.md` describes. Neither `MIN_WRITE_RATE_FACTOR` nor the deadline rate applies. Meanwhile the follower frees its log (`log_cache.rs`), so `is_repaired_by` (`repair.rs`) rejects the snapshot.

**Elsewhere.** The rebuild of a diverged replica takes the same path, and no upload ends it. So does every snapshot whose source is a follower.

**Test.** [`corrupt_replica_is_never_repaired_under_load.py`](../../tests/known-bugs/slow/corrupt_replica_is_never_repaired_under_load.py) is expected to fail. The bug showed in its one run at 4966cee3: the replica was corrupt after 102 s.
