# In an outage of the store, a corrupt replica of a busy group is never repaired

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** The store is down. One stream gets 9 MB/s of text, beside 3,000 chat appends/s. Eight bytes of a follower's hot file are overwritten. Both peers are intact.

**Expected.** The follower replaces the replica within seconds.

**Observed.** The snapshot arrives at 1.5-4 MiB/s on average, is discarded on arrival, and the next one is larger. After 100 s, `damaged_replicas` was still 1, with none installed.

**Frequency.** 2 of 2; control (a wipe) 0 of 2. With 1,000 chat appends/s, 1 of 2; the other took 64 s.

**Cause** (by reading): the source counts a transfer only if `leader.catch_up` is set (`crates/replication/src/health/report.rs`), and a repair never sets it. So the pacer keeps `NORMAL_POLICY`, whose rate falls to the minimum between pages, as `journal/replica-copies.md` describes. Neither `MIN_WRITE_RATE_FACTOR` nor the deadline rate applies. Meanwhile the follower frees its log (`log_cache.rs`), so `is_repaired_by` (`repair.rs`) rejects the snapshot.

**Fix** (fc814d3b). Every replica that has a corrupt peer counts as a source, and measures its group's writes. Its pages carry the resulting minimum rate to the receiver.
That alone fails whenever the writes of one transfer exceed the log memory. So after a snapshot was too old for that reason, the replica [takes no entries](../catch-up.md#a-corrupt-replica) until the next has arrived.

**Test.** `repair_corrupt_follower_although_appends_overwrite_its_log_during_each_transfer` and `report_transfer_and_writes_at_each_source_of_a_repair` in `crates/replication/tests/scenarios/catch_up.rs` fail without the fix,
and so do 6 of 6 seeds of `slow-link-repair`. With it, the tester's script repaired the replica in 4 s, with one snapshot of 158 MiB, in one run.

**Cost.** During the second transfer, new entries are on one replica fewer. If the other follower lags too, commits wait 0.5 s once for each transfer.
