# A restore repeated an erasure that a recovery had discarded

**Found by** an independent tester (a model), on real processes.

**How it showed.** The lost voters had erased a deleted and a trimmed stream, which the recovered cluster served in full. A restore exited 0
with 0 and 5,000 of their 20,000 bytes. After a restart of all nodes, it instead called an intact object missing.

**Cause.** Of overlapping objects the newest was taken, although the survivor referred to its input. Separately, an object of a later branch
overruled every one that it overlapped, even if it was not used itself.

**Fix** (84ba453). In an epoch that a recovery has ended, a rewrite gives way to its inputs if they are complete, since they hold all of its
bytes. Inputs from an earlier epoch or branch may be discarded objects, so that case is reported and needs `--accept-loss`. Only a chosen
object overrules. A reference list at the start of each epoch was rejected, because it would not help existing buckets.

**Cost.** The report can be a false alarm for a plain merge. If the lost voters have also deleted the inputs, the bytes are gone, and the
restore shows the stream as trimmed; the recovery's plan warns of that.

**Tests.** `restore_bytes_whose_erasure_a_recovery_has_discarded` and
`restore_object_of_earlier_branch_that_only_a_discarded_merge_overlaps` in `crates/node/tests/lifecycle/restore/recoveries.rs` fail on
d012c53. `restore_plan.rs` has unit tests of both rules.
