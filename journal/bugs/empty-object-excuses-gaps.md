# One empty object turned off the check for missing ones

**Found by** an independent tester (a model), on real processes.

**How it showed.** With one object of 0 bytes and four missing ones, a restore exited 0 with 9 of 72 bytes, and revived a deleted stream.

**Cause.** The number of empty objects was compared with the number of missing ranges, so each excused a gap of any length.

**Fix** (d012c53). An empty object is reported, and needs `--accept-loss`.

**Tests.** `continue_restore_after_object_that_was_replaced_with_empty_one` in `crates/node/tests/lifecycle/restore.rs` now requires the
report, and fails on the parent commit. The script passes.
