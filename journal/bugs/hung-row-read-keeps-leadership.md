# A leader with a hung read of `rows/` keeps its groups

**Status: open.** **Found by** an independent tester (a model), on real processes.

**How it showed.** One sector of `rows/` hung on one of three nodes. A listing got 503 after 20 s, and the node stayed ready. In most runs a checkpoint later read that sector, and the node handed over. No data was lost.

**Cause.** Only WAL syncs, row loads, checkpoints and reads of hot files are timed. The row reads of queries, stored reads, uploads, snapshots and compactions are not.

**Fix.** None was attempted. `PendingReads::track_read` could cover the reads of a `GroupView`. That puts a node-wide lock in each row read, and most scans run on threads of low priority,
so a lack of CPU could count as a stalled disk and move leaders. There was no time to measure that.

**Test.** `report_unfinished_read_of_rows` in `crates/replica-store` is expected to fail. It shows that the read is not timed, not the outage.
