# Open: erasure can fill a nearly full disk that also holds the bucket

**Found by** a developer (a model), as the remainder of [the same bug in merges](merges-fill-local-disk.md).

**How it shows.** With 2 MiB free on each node's disk, deleting streams that share objects with others makes the bucket grow by more than
2 MiB. A `file://` bucket on that disk would fill it. The test has an in-memory bucket and measures its growth; no real disk was filled.

**Cause.** A round writes a copy of each object's live bytes, and the inputs stay for the grace period. It ignores the disk's reserve.

**Not fixed.** No fix was tried. Stopping rounds like merges would leave no way to free space, so a round would have to wait for the
deletion of its inputs between rewrites. A bucket on another file system avoids the bug.

**Test.** `keep_erasure_within_free_space_of_disk` in `crates/node/tests/lifecycle/store_binding.rs` is expected to fail.
