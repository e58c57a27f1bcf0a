# `cluster claim-bucket` did nothing in a cluster that owned its bucket

**Status:** the status has no `last_claim` any more, and a claim [discards no copy of a single node](../outdated-state.md).

**Found by** a model. The report is lost, so this entry rests on the commit and its test.

**How it showed.** The status advises the command after a copy has claimed a node's clean stop. It reported success, but did not discard that copy.

**Cause.** The command returned as soon as the status showed `owner`, before its first request.

**Fix** (f510702). It always sends the claim. In a cluster that was the owner, it waits until the new status field `last_claim` changes.

**Cost.** There too, the command now takes the time of a claim, and fails if objects are missing.

**Test.** `claim_bucket_that_the_cluster_already_owns` in `crates/cli/tests/cluster/lifecycle.rs` fails with the early return. It checks the claim, not the discarding of a copy.
