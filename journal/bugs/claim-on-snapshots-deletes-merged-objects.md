# A claim on disk snapshots deleted the only copy of their bytes

**Found by** an independent tester (a model), on real processes.

**How it showed.** The original had merged its objects after the snapshots were taken. `cluster claim-bucket` exited 0, and 0 of 24 streams
were readable. A restore returned 24 streams before the command, and none after it.

**Cause.** The snapshots' manifests named the merges' inputs, which were gone. The sweep took the outputs for orphans.

**Fix** (d012c53). The command compares every manifest with the bucket first, and refuses without `--accept-loss`. Independently, a group
deletes no orphan while the bucket lacks an object of its manifest, and checks that before its first queued deletion in each leadership.

**Cost.** One listing for each group in a claim, in a sweep that finds an orphan, and before a leader's first deletion. A group with a
missing object erases nothing.

**Tests.** `keep_merged_objects_of_original_after_claim_on_snapshots` in `crates/node/tests/lifecycle/restore_branches.rs` fails on the
parent commit. The tester's script stops at the refusal, which its report names as a correct outcome.

With `--accept-loss` the merged objects stay in the bucket, but belong to a discarded copy, so a later restore does not use them either.
