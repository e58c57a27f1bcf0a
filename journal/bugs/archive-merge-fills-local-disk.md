# A merge of the archive fills a disk that holds the bucket, and blocks deletions

**Status: open.** No fix has been tried.

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** Plain use of one node with the default bucket, `objects/`. Its archive tables exceed the reserve: 210 MiB here, or
0.7 to 3 million typical streams. Appends fill the disk until they get 503. One small archived stream is deleted.

**Expected.** The reserve stays free, and deleting more streams frees the disk.

**Observed.** After half of the erasure deadline, the free space falls from 146 MiB to 0, and stays there. Every `DELETE` gets
503 `hot_budget_exhausted` for the following minute, which is a whole erasure deadline. So users cannot free the disk. Reads continue.

**Frequency.** 2 of 2. The control, without archiving: 0 of 1. A run takes about six minutes.

**Cause.** `RunWriter::upload_table` (`crates/tiering/src/maintenance/archive/run_writer.rs`) checks neither
`is_disk_full` nor `disk_space.try_reserve_bytes`, as `merge.rs` and `rewrite.rs` do for segments. The full merge writes a
second copy of all tables until ENOSPC, and its uploaded tables stay.

**Elsewhere (by reading).** New runs and merges by size use the same path. By default, replaced tables stay for 42 hours, so several
smaller merges add up.

This repeats [the same mistake of segments' merges](merges-fill-local-disk.md).

**Test.** [`archive_merge_fills_local_disk.py`](../../tests/known-bugs/slow/archive_merge_fills_local_disk.py) is expected to fail. The bug showed in its one run at 58bd5afe: the free space fell from 158 to 1 MiB, and all 60 deletions got 503.
