# A resumed restore could skip another object's runs

**Found by** an independent reviewer (a model), by reading.

**How it showed.** Only in a test: the source changed while an object was partly indexed, and the restore went on without a report.

**Cause.** The saved run index was applied to whichever object the new plan put first.

**Fix** (d012c53). A resumed restore proposes all runs of the object again, and stops if that object no longer holds the partly indexed
segment.

**Tests.** `stop_restore_whose_partly_indexed_object_is_no_longer_next` in `crates/node/tests/lifecycle/restore.rs` fails on the parent
commit.
