# A follower at its disk limit fills its own disk, and never recovers

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** Default memory budget. In an outage of the store, node 3 reaches its disk limit and drops entries, while 345 MiB are appended. Then node 2 is killed for 15 s, or nodes 1 and 2 merely reach `storage.hot_budget`. All faults end. No other program uses the disk.

**Expected.** Node 3 drops the uploaded bytes and catches up.

**Observed.** Free space falls from about 340 MiB to 0. After 80 s the peers have uploaded everything, but node 3 writes no checkpoint. `/readyz` passed in one run. Two runs instead stayed behind with 14 MiB free.

**Frequency.** Crash 2 of 3, hot budget 3 of 4; control 0 of 2. The passing runs kept 21-55 MiB.

**Cause** (by reading): once the other voters lack a quorum, `lacks_space_for_entries` (`crates/replication/src/repair.rs`) lets the follower take all entries in its leaders' log memory, without checking space. They go to both the WAL and hot files, while snapshots use the same reserve. The checkpoint then waits forever (`crates/replica-store/src/hot_files.rs`), and only a later one can free space. With 14 MiB free, `staging.rs` probably refuses the snapshots that would.

**Elsewhere.** Each further leader adds its own log memory.

**Fix** (4c8a8ec7, 3485c438). Entries that add data, and snapshots, stop at [floors](../full-disks.md#dividing-the-reserve) that leave space for the next checkpoint
and for the snapshots that free fragments. On a low disk, a large snapshot has its own hot files, and the WAL keeps one spare file.

**Cost.** A follower compares each entry's size with a limit. With less free space than about half of its memory budget, a busy one drops entries until its next
checkpoint. A group whose backlog does not fit waits for the other voter.

**Tests.** `recover_full_follower_whose_missed_entries_do_not_fit` (`crates/node/tests/lifecycle/full_disks.rs`), the simulator's `finite-disks`,
`leave_space_for_the_next_checkpoint`, `free_discarded_snapshot_without_copying_other_fragments` and `shrink_to_two_small_files_on_a_low_disk` fail without it.
The tester's script passed in one run, with 140 MiB free at the end of the faults. It also passed in one run just before the fix, so that shows little.
