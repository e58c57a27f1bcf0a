# A returning node never catches up if its snapshots fit only one at a time

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** 12 groups of about 60 MiB of rows each. Node 3 has 175-200 MiB of `disk_headroom_bytes`. It returns after more than `storage.catch_up_window`, and needs full snapshots. The link has 400 Mbit/s. There is no load.

**Expected.** It replaces one replica after another.

**Observed.** It fetches all snapshots at once, reaches its space limit, discards them all, and starts again. It received 1.5-3.6 GB in 50-90 s and installed none. `remedies` was empty, and status estimated a rebuild time. After a kill of node 1, 35 to 48 of 48 appends got 503 or 504.

**Frequency.** 4 of 4, and once with 5 million ordinary names; control 0 of 2. With 260 MiB of rows and 120 MiB of headroom, it caught up.

**Cause.** `crates/replica-store/src/snapshot/service.rs` bypasses `SpaceRetries` for every replica that exists, and for `may_use_reserve`. Up to 16 transfers then share the free space until `check_staging_space` (`staging.rs`) fails them all. `journal/full-disks.md` describes this livelock, and fixed it only for missing replicas.

**Elsewhere.** It needs 16 replicas to exceed the free space, so few groups or a few large ones. Deltas share `delta_budget_bytes` in the same way: 24 deltas with about 140 MB took 673 MB of transfers.

**Fix** (4c8a8ec7). Every snapshot that has filled the disk is [repeated alone](../full-disks.md#copies-that-do-not-fit), and so is a delta that has exhausted the deltas' memory.

**Cost.** The first, concurrent attempt is still discarded. A snapshot that does not fit alone is repeated after 2 s plus four times its duration.

**Tests.** `replace_one_of_two_replicas_whose_snapshots_do_not_fit_together` and `repeat_deltas_that_do_not_fit_together_only_once` in `crates/replica-store/tests/store`
fail without it. In one run of the tester's script, the node filled its headroom once, and was healthy after 21 s. The script also passed in one run just before the fix.
