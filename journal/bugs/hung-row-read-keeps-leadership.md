# A leader with a hung read of `rows/` kept its groups

**Found by** an independent tester (a model), on real processes.

**How it showed.** One sector of `rows/` hung on one of three nodes. A listing got 503 after 20 s, and the node stayed ready. In most runs a checkpoint later read that sector, and the node handed over. No data was lost.

**Cause.** Only WAL syncs, row loads, checkpoints and reads of hot files were timed. The row reads of queries, stored reads, uploads, snapshots and compactions were not.

**Fix** (eb70354a). The row store tracks its reads together with those of hot files. It first tries the page cache, and tracks only a read that needs the disk. Tracking all reads would have put a
node-wide lock in each, and a scan that lacks CPU time could have counted as a stalled disk.

**Result.** With a preloaded library that blocked the row reads of one node's queries, a listing got 200 after 3.1 s, and that node led no group. Without the fix it got 503 after 20 s. Each ran once.

**Cost.** One more system call for a block that is not in the page cache. On a file system without `RWF_NOWAIT`, every block has that call and is tracked.

**Test.** `report_unfinished_read_of_rows` in `crates/replica-store` fails without the fix.
