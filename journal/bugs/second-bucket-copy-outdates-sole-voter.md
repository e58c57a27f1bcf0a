# Open: a bucket that is copied twice outdates a sole voter's new disk

**Found by** an independent tester (a model), on real processes.

**How it shows.** With one replica, the prefix is copied, a disk is replaced, and the prefix is copied again without deletions at the destination. There, the node's groups are unavailable. No data is lost.

**Cause.** The first copy keeps the replaced disk's position. The owner of a bucket deletes such a position without recording it, so it counts as a later directory's when it returns.

**Why it stays.** Recording it in `runs` was not tried. The same file decides whether a witness's position refutes the directory, so a copy that has rejoined only some groups could lose the evidence against it.

**Test.** `lead_on_new_disk_after_position_of_replaced_one_returns` in `crates/node/tests/lifecycle/sole_voters.rs` is expected to fail.

**Workaround.** Copy the bucket once, with all nodes stopped.
