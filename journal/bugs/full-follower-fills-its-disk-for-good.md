# A follower at its disk limit fills its own disk, and never recovers

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** Default memory budget. In an outage of the store, node 3 reaches its disk limit and drops entries, while 345 MiB are appended. Then node 2 is killed for 15 s, or nodes 1 and 2 merely reach `storage.hot_budget`. All faults end. No other program uses the disk.

**Expected.** Node 3 drops the uploaded bytes and catches up.

**Observed.** Free space falls from about 340 MiB to 0. After 80 s the peers have uploaded everything, but node 3 writes no checkpoint. `/readyz` passed in one run. Two runs instead stayed behind with 14 MiB free.

**Frequency.** Crash 2 of 3, hot budget 3 of 4; control 0 of 2. The passing runs kept 21-55 MiB.

**Cause** (by reading): once the other voters lack a quorum, `lacks_space_for_entries` (`crates/replication/src/repair.rs`) lets the follower take all entries in its leaders' log memory, without checking space. They go to both the WAL and hot files, while snapshots use the same reserve. The checkpoint then waits forever (`crates/replica-store/src/hot_files.rs`), and only a later one can free space. With 14 MiB free, `staging.rs` probably refuses the snapshots that would.

**Elsewhere.** Each further leader adds its own log memory.

**Test.** [`full_follower_fills_its_disk_for_good.py`](../../tests/known-bugs/slow/full_follower_fills_its_disk_for_good.py) is expected to fail. It passed in one run at 4966cee3. In both runs at 58bd5afe, the node was still behind after 80 s, with 92 and 5 MiB free. It covers the crash, not the hot budget.
