# Erasure could fill a nearly full disk that also held the bucket

**Found by** a developer (a model), as the remainder of [the same bug in merges](merges-fill-local-disk.md).

**How it showed.** With 2 MiB free on each node's disk, deleting streams that share objects with others made the bucket grow by more than
2 MiB. The tests have an in-memory bucket and measure its growth; no real disk was filled.

**Cause.** A round writes a copy of each object's live bytes, and the inputs stay for the grace period. It ignored the free space.

**Fix** (30c15b4). With a `file://` or the default bucket, a rewrite reserves its output from the measured free space above a quarter of the disk's reserve.
A refused round continues after its inputs are deleted. Near the limit a group rewrites one object at a time, so that later outputs cannot starve the first.
Stopping at the reserve, like merges, would leave no way to free space. Skipping the grace period would take the inputs from a forced recovery.

**Cost.** On such a disk, erasure waits for `tiering.gc_grace` between steps, and can be overdue. It stops if an output exceeds half of that space.

**Tests.** `keep_erasure_within_free_space_of_disk` and `finish_erasure_in_steps_on_disk_that_holds_the_bucket` in
`crates/node/tests/lifecycle/store_binding.rs` fail without the fix.

**A regression.** A tester (a model) showed that with 80 MiB free, deleting 400 of 401 MiB erased nothing, even with the bucket on another file system. Since 0ac6c87, the
margin is at most 40 MiB, an output of at most an eighth of its input leaves only 4 MiB, and a bucket on another device has no limit.
`erase_mostly_deleted_object_on_nearly_full_disk_that_holds_the_bucket` in `disk_faults.rs` fails without that. The tester's script passes with 80 and 20 MiB free, and with a
separate bucket. A round commits in order, so a mostly live object that does not fit still holds up its group until space is freed.
