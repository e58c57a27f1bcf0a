# A bad sector that a compaction read first stopped the node

**Found by** an independent tester (a model).

**How it showed.** With EIO on the files of `rows/`, the node exited without a quarantine in 3 of 10 such faults. No byte was lost.

**Cause.** Only [reads of a snapshot](unreadable-row-block.md) took a repeated EIO for corruption. A compaction returned the raw error, and so did
the reads of the manifest and the tables at a start.

**Fix** (1f80d3c). All of them share one rule, which also [excludes an outage of the whole disk](transient-read-error-counts-as-corruption.md).

**Cost.** A step of a compaction runs up to four times. It is also repeated, into a new file, if its write fails with EIO.

**Test.** `report_bad_sector_in_merge_as_corruption_unless_whole_disk_fails` in `crates/storage/src/rows/lsm/table.rs` fails without the fix. It replaces
the tester's script, which passed once but had shown the bug only in some runs. The reads at a start have no test.
